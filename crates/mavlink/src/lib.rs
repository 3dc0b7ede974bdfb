//! The gateway's MAVLink 2 adapter, without I/O or a clock.
//!
//! Each replica has a [`Port`] for each aircraft, which verifies frames and forwards every command to the leader. Only the
//! leader's [`Interpreter`] decides what a frame means, in the step in which its command is accepted.

#![forbid(unsafe_code)]

// The derives of the tests name it as users do.
#[cfg(test)]
extern crate gerrow_law as gerrow;

mod addressing;
mod forwarding;
mod ids;
mod leader;
mod mission_items;
mod port;
mod request;
#[cfg(test)]
mod tests;

pub use addressing::SYSTEM_ID_COUNT;
pub use forwarding::{CommandFrame, LeaderRequest, LeaderResponse, Outcome, Reply, SettingFrame};
pub use ids::is_reserved_id;
pub use leader::{CommandJournal, CommandSummary, Decision, HistoryState, Interpreter, format_tickets_key};
pub use port::{Arrival, ClientAddress, CommandPolicy, Job, JobResult, Port, PortSettings, Signing};
