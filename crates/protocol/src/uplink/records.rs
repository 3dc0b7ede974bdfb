//! What the uplink state machine exchanges with the gateway's journal and API.

use gerrow_law::{Envelope, Setpoints, Values};
use gerrow_record::{CommandAction, CommandSpec, CommandState, Frame, Process, Sequence};
use serde::{Deserialize, Serialize};

use crate::command_record::CommandRecord;
use crate::message::SurfacesReport;

pub const DEFAULT_TTL_MS: u32 = 10_000;
pub const MAX_TTL_MS: u32 = 120_000;

/// The queue length up to which any command is accepted. P3's order makes a fuel cut wait a frame for each.
pub const MAX_OPEN_COMMANDS: usize = crate::message::MAX_IN_FLIGHT_COMMANDS;
/// How many open commands each non-repeatable action may have even in a full queue.
pub const RESERVED_COMMAND_SLOTS: usize = 4;

/// The number of records in a full answer to [`super::Uplink::get_journal_request`].
pub const JOURNAL_PAGE_RECORDS: usize = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the aircraft already has {MAX_OPEN_COMMANDS} commands in flight")]
pub struct QueueFull;

/// A client's request for a valid command whose ID the journal doesn't have.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Submission {
    pub spec: CommandSpec,
    pub ttl_ms: u32,
    /// The Unix time of the client's first attempt, if the client gave it.
    pub issued_at_ms: Option<u64>,
    /// The Unix time at which the request reached the gateway.
    pub received_at_ms: u64,
    /// The Unix time at which the submission is passed to the state machine.
    pub now_unix_ms: u64,
    /// Whether the client generated the ID for this attempt, which proves that no earlier command has it.
    pub is_new_id: bool,
    /// The law's envelope and initial setpoints, if the altitude and the airspeed are to be checked against each other.
    pub envelope: Option<(Envelope, Setpoints)>,
}

impl Submission {
    /// Returns a submission that arrives at `now_unix_ms`, with no `issued_at_ms` and no proof that its ID is new.
    pub fn new(spec: CommandSpec, ttl_ms: u32, now_unix_ms: u64) -> Self {
        Self {
            spec,
            ttl_ms,
            issued_at_ms: None,
            received_at_ms: now_unix_ms,
            now_unix_ms,
            is_new_id: false,
            envelope: None,
        }
    }
}

impl From<&Submission> for CommandRecord {
    fn from(submission: &Submission) -> Self {
        let received_at_ms = submission.received_at_ms;
        Self {
            issued_at_ms: Some(submission.issued_at_ms.unwrap_or(received_at_ms).min(received_at_ms)),
            ..Self::new(submission.spec.clone(), Some(submission.ttl_ms))
        }
    }
}

/// What a starting gateway, or a new leader, reads from its journal for one aircraft.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct JournalSummary {
    /// The records whose state is not final, in the order of acceptance.
    pub open: Vec<CommandRecord>,
    /// The highest sequence number in any record.
    pub last_sequence: Sequence,
    /// [`CommandRecord::complete_through`] of the record that has `last_sequence`.
    pub complete_through: Sequence,
    /// For each of `CommandAction::SETPOINTS`, the executed record with the highest sequence number.
    pub executed_setpoints: [Option<CommandRecord>; 3],
    /// Whether the journal is known to hold every record that an earlier boot made durable. Otherwise it may be stale
    /// or empty.
    pub is_complete: bool,
    /// Whether a durable record is on more than one machine. Otherwise a refusal waits until the controllers have it.
    pub is_replicated: bool,
    /// The Unix time at which the summary is passed to the state machine.
    pub now_unix_ms: u64,
}

impl JournalSummary {
    /// Summarizes a single gateway's journal, whose `records` are in the order of acceptance.
    pub fn from_records<'a>(records: impl Iterator<Item = &'a CommandRecord> + Clone, now_unix_ms: u64) -> Self {
        let last = records.clone().max_by_key(|record| record.get_sequence());
        let find_executed = |action| {
            let executed = records.clone().filter(|record| record.state == CommandState::Executed);
            executed.filter(|record| record.spec.action == action).max_by_key(|record| record.get_sequence()).cloned()
        };
        Self {
            open: records.clone().filter(|record| !record.state.is_final()).cloned().collect(),
            last_sequence: last.and_then(CommandRecord::get_sequence).unwrap_or_default(),
            complete_through: last.map(|record| record.complete_through).unwrap_or_default(),
            executed_setpoints: CommandAction::SETPOINTS.map(find_executed),
            is_complete: false,
            is_replicated: false,
            now_unix_ms,
        }
    }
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

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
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
    pub mismatch: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AircraftStatus {
    pub mode: AircraftMode,
    /// The gateway's estimate of the aircraft's frame time; never ahead of it.
    pub frame_time_ns: Option<i64>,
    /// Whether a new command would be signed at once.
    pub accepts_commands: bool,
    /// One for each onboard process, by process index.
    pub processes: Vec<ProcessStatus>,
    pub surfaces: Option<SurfacesReport>,
    /// The highest count that a lane has reported. It stays while the aircraft is unreachable.
    pub missed_frame_count: Option<u64>,
    /// The processes whose events are not reaching the flight record.
    pub unrecorded: Vec<Process>,
    /// The processes that are heard, but whose machines answer no probe. The node's host fills it in.
    pub unresponsive: Vec<Process>,
}
