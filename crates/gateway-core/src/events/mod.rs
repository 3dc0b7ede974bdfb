//! Stored events and alerts: the leader derives them from the aircraft's observations and statuses.

mod alerts;
mod causes;
mod collector;
mod correlator;
mod replicas;
#[cfg(test)]
mod tests;

pub use alerts::AlertLatch;
pub use collector::Collector;
use gerrow_api::{AircraftEvent, Alert, EventKind};
pub use replicas::ReplicaReporter;
