//! The flight recorder's event types and file format, and the identifiers that they share with the protocol.

#![forbid(unsafe_code)]

mod action;
mod alignment;
mod archive;
mod block;
mod command;
mod entry;
mod event;
mod host_gaps;
mod incidents;
mod late_blocks;
mod law_hash;
mod layout;
mod manifest;
mod mirror;
mod process;
mod process_set;
mod reader;
mod recorded_command;
mod rejection;
mod segments;
mod series;
mod tail_number;
mod topology;
mod trimming;
mod volume;
mod writer;

pub use action::{CommandAction, reference};
pub use command::{CommandId, CommandSpec, CommandState, InvalidCommand};
pub use entry::{decode_entry, encode_entry};
pub use event::{Event, FaultEvent, FaultPhase, GapCause, Inputs, Note, Refusal, TimedEvent};
pub use gerrow_law::surface::{Epoch, EpochCause};
pub use gerrow_law::{Argument, Digest, FRAME_NS, Frame, Sequence};
pub use incidents::IncidentScanner;
pub use law_hash::LawHash;
pub use layout::{FORMAT_VERSION, RecordError, get_record_directory};
pub use manifest::{Conditions, FaultEntry, FlightKind, LinkQuality, Manifest};
pub use mirror::RecordMirror;
pub use process::{Process, Role, UnknownProcess};
pub use process_set::ProcessSet;
pub use reader::{AircraftReader, ClockId, Record, RecordedEvent};
pub use rejection::RejectionCause;
pub use tail_number::{AircraftName, InvalidTailNumber, TailNumber, TailNumberHistory, TailNumbers};
pub use topology::{InvalidLaneCount, Topology};
pub use volume::Volume;
pub use writer::{DEFAULT_MAX_RECORD_BYTES, RecordWriter};
