//! The flight protocol as state machines without I/O.
//!
//! [`OnboardNode`] is a channel, a controller, a sensor or an actuator, and `gerrow_uplink::Uplink` is the gateway's side
//! of one aircraft. Both implement [`node::Node`], so the Linux runtime and the simulator drive the same code.
//! Identical channels would hit one assertion together, so input is rejected and never asserted on.

#![forbid(unsafe_code)]

mod actuator;
mod channel;
mod clock;
pub mod command_record;
pub mod config;
mod congestion;
mod context;
mod controller;
#[doc(hidden)]
pub mod fixtures;
mod frame_sets;
pub mod journal_id;
pub mod keys;
mod lane;
mod lane_view;
pub mod lateness;
mod link_age;
pub mod message;
pub mod migration;
pub mod node;
mod observer;
mod onboard;
mod redundancy;
mod rounds;
mod sensor;
mod tables;
#[cfg(test)]
mod tests;
mod trigger;
pub mod wire;
mod withdrawals;
mod working_set;

pub use channel::{FailureCounter, LawRun, ResetFailure, RunStore};
pub use clock::MonotonicTime;
pub use controller::decode_stored_entry;
pub use gerrow_law::driver::SAFE_STATE_MISSED_FRAMES;
pub use onboard::OnboardNode;
pub use working_set::WorkingSet;

/// P3: a command executes at most this many frames after the frame to which it is bound.
pub const EXECUTION_WINDOW_FRAMES: u64 = 5;
/// From a command's deadline to the first frame of a successor. The frame between them covers their actuators' clock error.
pub const RELEASE_DELAY_FRAMES: u64 = 2;

pub const MILLISECOND_NS: i64 = 1_000_000;
