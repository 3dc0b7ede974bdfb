//! The flight recorder's event types and file format, and the identifiers that they share with the protocol.

#![forbid(unsafe_code)]

mod command;
mod event;
mod frame;
mod process;

pub use command::{CommandAction, CommandId, CommandState, InvalidCommand, Order, Sequence};
pub use event::{Digest, Event, FaultEvent, FaultPhase, Inputs, Note, Refusal, TimedEvent};
pub use frame::{FRAME_NS, Frame};
pub use process::{Process, Role, UnknownProcess};
