//! The flight recorder's event types and file format, and the identifiers that they share with the protocol.

#![forbid(unsafe_code)]

mod alignment;
mod archive;
mod block;
mod command;
mod entry;
mod event;
mod late_blocks;
mod layout;
mod manifest;
pub mod named_spec;
mod process;
mod process_set;
mod reader;
mod rejection;
mod segments;
mod series;
mod topology;
mod writer;

pub use command::{CommandAction, CommandId, CommandSpec, CommandState, InvalidCommand};
pub use entry::{decode_entry, encode_entry};
pub use event::{Event, FaultEvent, FaultPhase, GapCause, Inputs, Note, Refusal, TimedEvent};
pub use gerrow_law::surface::{Epoch, EpochCause};
pub use gerrow_law::{Digest, FRAME_NS, Frame, Sequence};
pub use layout::{FORMAT_VERSION, RecordError, get_record_directory};
pub use manifest::{Conditions, FaultEntry, FlightKind, LinkQuality, Manifest};
pub use process::{Process, Role, UnknownProcess};
pub use process_set::ProcessSet;
pub use reader::{AircraftReader, ClockId, Record, RecordedEvent};
pub use rejection::RejectionCause;
pub use topology::{InvalidLaneCount, Topology};
pub use writer::{DEFAULT_MAX_RECORD_BYTES, RecordWriter};
