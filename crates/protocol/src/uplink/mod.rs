//! The gateway's side of the protocol, for one aircraft.

mod records;

pub use records::{
    AircraftMode, AircraftStatus, CommandRecord, DEFAULT_TTL_MS, Health, JournalSummary, MAX_OPEN_COMMANDS, MAX_TTL_MS,
    ProcessStatus, QueueFull,
};
