//! What the uplink state machine exchanges with the gateway's journal and API.

use gerrow_law::driver::Mark;
use gerrow_law::{Envelope, Setpoints, Values};
use gerrow_record::{CommandSpec, Frame, Process, Sequence};
use serde::{Deserialize, Serialize};

use crate::command_record::{ChainState, CommandRecord};
use crate::keys::KeyRing;
use crate::message::{ChainEntry, ChainRecord, Issuer, LaneReport, LogEntry, Origin};

pub const DEFAULT_TTL_MS: u32 = 10_000;
pub const MAX_TTL_MS: u32 = 120_000;
/// How far `issued_at_ms` may be ahead of the gateway's clock.
pub const MAX_ISSUE_LEAD_MS: u64 = 1000;

/// The queue length up to which any command is accepted. P3's order makes a fuel cut wait a frame for each.
pub const MAX_OPEN_COMMANDS: usize = crate::message::MAX_IN_FLIGHT_COMMANDS;
/// How many open commands each non-repeatable action may have even in a full queue.
pub const RESERVED_COMMAND_SLOTS: usize = 4;

/// Why a submission was not accepted. Nothing about it is stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SubmitError {
    #[error("the aircraft already has {MAX_OPEN_COMMANDS} commands in flight")]
    QueueFull,
    #[error("there is no proof that the ID is new: {0}")]
    IdUnproven(Gap),
}

/// Why the journal can't prove an ID new for an actuator.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("the command history of {actuator} is incomplete, since {cause}")]
pub struct Gap {
    pub actuator: Process,
    pub cause: GapCause,
    /// Whether the gateway has just started or is fetching records, so that the gap may end soon.
    pub is_progressing: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum GapCause {
    #[error("its device has not reported its mark since the gateway started")]
    MarkUnread,
    #[error("no controller has reported its newest records since the gateway started")]
    ControllersUnread,
    /// Sequence number 0 stands for the records that a blank or stale device may have had.
    #[error("{}", match sequence.0 {
        0 => "its device may have lost records, and only one controller's log has been read".to_owned(),
        number => format!("the journal lacks record {number}, and no controller has supplied it"),
    })]
    RecordMissing { sequence: Sequence },
    #[error("the journal lacks record {}, and a controller that may hold it does not answer", sequence.0)]
    ControllerUnheard { sequence: Sequence },
}

/// A client's request for a valid command whose ID the journal doesn't have.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Submission {
    pub spec: CommandSpec,
    pub ttl_ms: u32,
    pub operator: Option<String>,
    /// See [`Origin::position`].
    pub position: Option<u64>,
    /// The Unix time of the client's first attempt, if the client gave it.
    pub issued_at_ms: Option<u64>,
    /// The Unix time at which the request reached the gateway.
    pub received_at_ms: u64,
    /// The Unix time at which the submission is passed to the state machine.
    pub now_unix_ms: u64,
    /// Whether the client generated the ID for this attempt, which proves that no earlier command has it.
    pub is_new_id: bool,
    /// Whether only commands of this actuator can have the ID, so that no other actuator's gap can hide it.
    pub is_id_scoped: bool,
    /// The law's envelope and initial setpoints, if the altitude and the airspeed are to be checked against each other.
    pub envelope: Option<(Envelope, Setpoints)>,
}

impl Submission {
    /// Returns a submission that arrives at `now_unix_ms`, with no `issued_at_ms` and no proof that its ID is new.
    pub fn new(spec: CommandSpec, ttl_ms: u32, now_unix_ms: u64) -> Self {
        Self {
            spec,
            ttl_ms,
            operator: None,
            position: None,
            issued_at_ms: None,
            received_at_ms: now_unix_ms,
            now_unix_ms,
            is_new_id: false,
            is_id_scoped: false,
            envelope: None,
        }
    }
}

impl From<&Submission> for CommandRecord {
    fn from(submission: &Submission) -> Self {
        let Submission { ref spec, ttl_ms, issued_at_ms, received_at_ms, position, .. } = *submission;
        let issuer = Issuer::from_operator(submission.operator.as_deref(), &spec.id);
        Self::from_origin(spec.clone(), Origin { received_at_ms, issued_at_ms, ttl_ms, issuer, position })
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct StoredChain {
    /// The highest mark of the chain's records in the journal.
    pub head: Option<Mark>,
    pub state: ChainState,
}

/// Searches the committed records of one aircraft.
pub type FindRecord<'a, E> = &'a mut dyn FnMut(Mark) -> Result<Option<StoredRecord>, E>;

/// The journal's answer to a mark.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct StoredRecord {
    pub record: ChainRecord,
    /// The aircraft's row with the record's ID.
    pub command: Option<CommandRecord>,
}

impl StoredRecord {
    pub(super) fn into_entry(self, keys: &KeyRing) -> ChainEntry {
        let (mark, command) = (self.record.compute_mark(), self.command.as_ref());
        let outcome = command.filter(|command| command.mark == Some(mark)).and_then(CommandRecord::get_final_outcome);
        let mut versions = command.into_iter().flat_map(|command| command.signed.iter().chain(&command.unsettled));
        match versions.find(|version| outcome.is_none() && version.body.compute_mark() == mark) {
            Some(version) if version.verify_signature(keys) => {
                ChainEntry::Signed(LogEntry { command: version.clone(), receipt: None })
            }
            _ => ChainEntry::seal_record(keys, self.record, outcome),
        }
    }
}

/// What a starting gateway, or a new leader, reads from its journal for one aircraft.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct JournalSummary {
    /// The rows whose state is not final, in the order of acceptance.
    pub open: Vec<CommandRecord>,
    /// For each of `CommandAction::SETPOINTS`, the executed row with the highest sequence number.
    pub executed_setpoints: [Option<CommandRecord>; 3],
    /// Further setpoint rows, in any order. For each action they include the executed row with the highest sequence
    /// number that is no restoration, a recent one with the value before the current one, and the row with the latest issue
    /// time that is not in the future. The fuel cuts of the last [`MAX_TTL_MS`] are included too.
    pub ranked_setpoints: Vec<CommandRecord>,
    /// One for each of `Process::ACTUATORS`.
    pub chains: [StoredChain; 4],
    /// Replicas only: a number that stays the same as long as each leader is proven to have all that its predecessors
    /// committed, and then increases.
    pub generation: Option<u64>,
    /// See [`Submission::envelope`]. An inherited command is checked with this.
    pub envelope: Option<(Envelope, Setpoints)>,
    /// How far a client's clock may be ahead. An issue time less than this after the start may be from before it.
    pub issue_lead_ms: u64,
    /// The Unix time at which the summary is passed to the state machine.
    pub now_unix_ms: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum AircraftMode {
    Starting,
    Flying,
    SafeState,
    Unreachable,
    /// The gateway has started, and has not yet heard a lane or caught up with the aircraft's commands.
    Connecting,
}

impl AircraftMode {
    /// Returns whether a process may be unheard only because it or the gateway has just started.
    pub fn is_initial(self) -> bool {
        matches!(self, Self::Starting | Self::Connecting)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Health {
    Healthy,
    /// It is running, and its clock is not yet synchronized, or a controller's log has not caught up with the journal.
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
    pub surfaces: Option<LaneReport>,
    /// The highest count that a lane has reported. It stays while the aircraft is unreachable.
    pub missed_frame_count: Option<u64>,
    /// The processes whose events are not reaching the flight record.
    pub unrecorded: Vec<Process>,
    /// The actuators that take only generated IDs.
    pub gaps: Vec<Gap>,
    /// The processes that are heard, but whose machines answer no probe. The node's host fills it in.
    pub unresponsive: Vec<Process>,
}
