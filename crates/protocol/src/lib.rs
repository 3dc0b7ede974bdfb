//! The flight protocol as state machines without I/O.
//!
//! [`OnboardNode`] is a channel, a controller, a sensor or an actuator, and [`uplink::Uplink`] is the gateway's side
//! of one aircraft. Both implement [`node::Node`], so the Linux runtime and the simulator drive the same code.
//! Identical channels would hit one assertion together, so input is rejected and never asserted on.

#![forbid(unsafe_code)]

mod actuator;
mod channel;
mod clock;
mod command_record;
pub mod config;
mod context;
mod controller;
#[cfg(test)]
mod fixtures;
mod frame_sets;
pub mod keys;
mod lane;
mod lane_view;
pub mod message;
pub mod migration;
pub mod node;
mod observer;
mod onboard;
mod rounds;
mod sensor;
#[cfg(test)]
mod tests;
pub mod uplink;
pub mod wire;
mod withdrawals;

pub use channel::{FailureCounter, LawRun, ResetFailure, RunStore};
pub use controller::decode_stored_entry;
pub use gerrow_law::driver::SAFE_STATE_MISSED_FRAMES;
pub use onboard::OnboardNode;

/// P3: a command executes at most this many frames after the frame to which it is bound.
pub const EXECUTION_WINDOW_FRAMES: u64 = 5;

/// An expiry that is further ahead comes from a wrong clock. No channel binds that version, and no command waits for it.
const MAX_EXPIRY_LEAD_FRAMES: u64 = 2 * uplink::VALIDITY_FRAMES;

const MILLISECOND_NS: i64 = 1_000_000;
