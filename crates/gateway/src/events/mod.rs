//! Stored events and alerts: the leader derives them from the aircraft's observations and statuses.

mod alerts;
mod causes;
mod collector;
mod correlator;
mod replicas;
#[cfg(test)]
mod tests;
mod types;

pub use alerts::AlertLatch;
pub use collector::Collector;
pub use replicas::ReplicaReporter;
pub use types::{AircraftEvent, Alert, EventKind, EventPage, EventQuery};
