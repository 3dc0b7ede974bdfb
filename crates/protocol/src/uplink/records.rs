//! What the uplink state machine exchanges with the gateway's journal and API.

use gerrow_law::Values;
use gerrow_record::{CommandId, CommandSpec, CommandState, Frame, Process, Sequence};
use serde::{Deserialize, Serialize};

use crate::message::{SignedCommand, SurfacesReport};

pub const DEFAULT_TTL_MS: u32 = 10_000;

/// A restarted gateway waits this long for an actuator that it can't reach, so it is kept short.
pub const MAX_TTL_MS: u32 = 120_000;

/// The most commands of one aircraft that may be queued or in flight. An aircraft executes 50 a second.
pub const MAX_OPEN_COMMANDS: usize = 256;

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the aircraft already has {MAX_OPEN_COMMANDS} commands in flight")]
pub struct QueueFull;

/// One row of the gateway's journal.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct CommandRecord {
    pub order: CommandSpec,
    /// `None` for a command that the gateway learned from the aircraft's logs.
    pub ttl_ms: Option<u32>,
    pub state: CommandState,
    pub bound_frame: Option<Frame>,
    pub executed_frame: Option<Frame>,
    pub reason: Option<String>,
    pub signed: Option<SignedCommand>,
    pub cancel_requested: bool,
    /// The reverted setpoint command that the gateway repeats with this one.
    pub restores: Option<CommandId>,
}

impl CommandRecord {
    /// Returns the record of a queued command.
    pub fn new(order: CommandSpec, ttl_ms: Option<u32>) -> Self {
        Self {
            order,
            ttl_ms,
            state: CommandState::Queued,
            bound_frame: None,
            executed_frame: None,
            reason: None,
            signed: None,
            cancel_requested: false,
            restores: None,
        }
    }

    /// Returns whether the journal must replace `stored`, which has the same ID, with this record. An ID never
    /// changes its order, since a client would take the other order's outcome for its own.
    pub fn supersedes(&self, stored: &Self) -> bool {
        !stored.state.is_final() && self.order == stored.order && self != stored
    }

    pub fn get_sequence(&self) -> Option<Sequence> {
        self.signed.as_ref().map(|command| command.body.sequence)
    }
}

/// What a starting gateway reads from its journal for one aircraft. The journal may be stale or empty.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct JournalSummary {
    /// The records whose state is not final, in the order of acceptance.
    pub open: Vec<CommandRecord>,
    /// The highest sequence number in any record.
    pub last_sequence: Sequence,
    /// For each of `CommandAction::SETPOINTS`, the executed record with the highest sequence number.
    pub executed_setpoints: [Option<CommandRecord>; 3],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum AircraftMode {
    Starting,
    Flying,
    SafeState,
    Unreachable,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Health {
    Healthy,
    /// It is running, and its clock is not yet synchronized.
    Starting,
    /// An excluded channel, a channel whose law fails, or a sensor whose samples are invalid, frozen or in disagreement.
    Faulty,
    /// Its heartbeats have stopped.
    Silent,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ProcessStatus {
    pub process: Process,
    pub pid: Option<u32>,
    pub health: Health,
    /// True for the active controller only.
    pub active: bool,
    /// The time since its last heartbeat.
    pub age_ns: Option<i64>,
    /// For a channel, bit N is set if it voted N frames before its last heartbeat.
    pub recent_votes: u64,
    /// For a sensor that is not silent, its latest sample.
    pub sample: Option<(Frame, Values)>,
    /// Why the gateway refuses this process, if it runs another build, law or configuration.
    pub mismatch: Option<&'static str>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct AircraftStatus {
    pub mode: AircraftMode,
    /// The gateway's estimate of the aircraft's frame time; never ahead of it.
    pub frame_time_ns: Option<i64>,
    /// Whether a new command would be signed at once.
    pub accepts_commands: bool,
    /// One for each onboard process, by process index.
    pub processes: Vec<ProcessStatus>,
    pub surfaces: Option<SurfacesReport>,
}
