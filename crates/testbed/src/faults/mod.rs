//! Fault injection around a state machine. Real processes and the simulator use the same wrapper.
//!
//! A node's actions pass through three stages: the Byzantine mode rewrites them, the command trigger may cut them
//! short, and the link drops, damages or delays the datagrams that remain. Kills and pauses are the driver's job.

mod arrivals;
mod byzantine;
mod clock;
mod counters;
mod ground_link;
mod link;
mod node;
mod state;
#[cfg(test)]
mod tests;
mod trigger;

pub use arrivals::EarlyArrivals;
pub use ground_link::GroundLinkEmulator;
pub(crate) use link::corrupt_bytes;
pub use node::FaultyNode;
pub use state::{ByzantineMode, ClockFault, CommandTrigger, FaultState, LinkConditions, TriggerPoint, TriggerSignal};

type Generator = rand_xoshiro::Xoshiro256PlusPlus;

fn convert_ms_to_ns(duration_ms: f64) -> i64 {
    (duration_ms * 1e6) as i64
}
