//! What the uplink state machine exchanges with the gateway's journal and API.

use gerrow_law::driver::Mark;
use gerrow_law::{Envelope, SettingWords, TableContent, Values};
use gerrow_record::{CommandSpec, Frame, Process, RejectionCause, Sequence};
use serde::{Deserialize, Serialize};

use gerrow_protocol::command_record::{ChainState, CommandRecord};
use gerrow_protocol::journal_id::JournalIdentity;
use gerrow_protocol::keys::KeyRing;
use gerrow_protocol::lateness::LatenessSample;
use gerrow_protocol::message::{ChainEntry, ChainRecord, Issuer, LaneReport, LogEntry, MissedFrames, Origin};

pub const DEFAULT_TTL_MS: u32 = 10_000;
pub const MAX_TTL_MS: u32 = 120_000;
/// How far `issued_at_ms` may be ahead of the gateway's clock.
pub const MAX_ISSUE_LEAD_MS: u64 = 1000;

/// The queue length up to which any command is accepted. P3's order makes a protective command wait a frame for each.
pub const MAX_OPEN_COMMANDS: usize = gerrow_protocol::message::MAX_IN_FLIGHT_COMMANDS;
/// How many open commands each actuator may have even in a full queue. A dead one is passed only for an accepted command.
pub const RESERVED_COMMAND_SLOTS: usize = 4;

/// Why a submission was not accepted. Nothing about it is stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SubmitError {
    #[error("the aircraft already has {MAX_OPEN_COMMANDS} commands in flight")]
    QueueFull,
    #[error("there is no proof that the ID is new: {0}")]
    IdUnproven(Gap),
    /// A command's position and deadline need the aircraft's frame.
    #[error("the gateway has not heard the aircraft since it started")]
    AircraftUnheard,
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
    #[error("its device may have lost records, and only one controller's log has been read")]
    MarkUnproven,
    #[error("the journal lacks record {}, and no controller has supplied it", sequence.0)]
    RecordMissing { sequence: Sequence },
    #[error("the journal lacks record {}, and a controller that may hold it does not answer", sequence.0)]
    ControllerUnresponsive { sequence: Sequence },
}

/// A client's request for a valid command whose ID the journal doesn't have.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Submission {
    pub spec: CommandSpec,
    /// The rows whose digest `spec` has.
    pub table: Option<TableContent>,
    pub ttl_ms: u32,
    pub operator: Option<String>,
    /// The Unix time of the client's first attempt, if the client gave it.
    pub issued_at_ms: Option<u64>,
    /// The Unix time at which the request reached the gateway.
    pub received_at_ms: u64,
    /// The Unix time at which the submission is passed to the state machine.
    pub now_unix_ms: u64,
    /// Whether the ID has the prefix of the current journal ID, which proves that no lost commit has it.
    pub is_new_id: bool,
    /// Whether only commands of this actuator can have the ID, so that no other actuator's gap can hide it.
    pub is_id_scoped: bool,
    /// Why the gateway stores it only to refuse it, if it does.
    pub rejection_cause: Option<RejectionCause>,
    /// The law's envelope and initial setpoints, if the altitude and the airspeed are to be checked against each other.
    pub envelope: Option<(Envelope, SettingWords)>,
}

impl Submission {
    /// Returns a submission that arrives at `now_unix_ms`, with no `issued_at_ms` and no proof that its ID is new.
    pub fn new(spec: CommandSpec, ttl_ms: u32, now_unix_ms: u64) -> Self {
        Self {
            spec,
            table: None,
            ttl_ms,
            operator: None,
            issued_at_ms: None,
            received_at_ms: now_unix_ms,
            now_unix_ms,
            is_new_id: false,
            is_id_scoped: false,
            rejection_cause: None,
            envelope: None,
        }
    }

    /// Returns its row, with `position` as in [`Origin::position`].
    pub fn create_record(&self, position: u64) -> CommandRecord {
        let Self { ref spec, ttl_ms, issued_at_ms, received_at_ms, .. } = *self;
        let (issuer, position) = (Issuer::from_operator(self.operator.as_deref(), &spec.id), Some(position));
        let origin = Origin { received_at_ms, issued_at_ms, ttl_ms, issuer, position };
        CommandRecord { table: self.table.clone(), ..CommandRecord::from_origin(spec.clone(), origin) }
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
    pub(crate) fn into_entry(self, keys: &KeyRing) -> ChainEntry {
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
    /// For each setting that has one, the executed row with the highest sequence number.
    pub executed_setpoints: Vec<CommandRecord>,
    /// Further setpoint rows, in any order. For each action they include the executed row with the highest sequence
    /// number that is no restoration, a recent one with the value before the current one, and the row with the latest issue
    /// time that is not in the future. The non-repeatable commands of the last [`MAX_TTL_MS`] that supersede another action
    /// are included too.
    pub ranked_setpoints: Vec<CommandRecord>,
    /// One for each of `Process::ACTUATORS`.
    pub chains: [StoredChain; 4],
    pub identity: JournalIdentity,
    /// The highest [`Origin::position`] of any row, or 0.
    pub last_position: u64,
    /// See [`Submission::envelope`]. An inherited command is checked with this.
    pub envelope: Option<(Envelope, SettingWords)>,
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
    /// Why the gateway refuses this process, if it runs another wire version, law or configuration.
    pub mismatch: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AircraftStatus {
    pub mode: AircraftMode,
    /// The gateway's estimate of the aircraft's frame time; never ahead of it.
    pub frame_time_ns: Option<i64>,
    /// Whether a new command would be signed at once.
    pub accepts_commands: bool,
    /// The measured ground round trip.
    pub round_trip_ns: Option<i64>,
    /// The longest one with which commands work.
    pub max_round_trip_ns: i64,
    /// Whether the gateway's own overload has kept it from renewing this status for a long time. The driver sets it.
    pub is_outdated: bool,
    /// One for each onboard process, by process index.
    pub processes: Vec<ProcessStatus>,
    pub surfaces: Option<LaneReport>,
    /// The lane that sent `surfaces`.
    pub reporting_lane: Option<Process>,
    /// The latest reading that a lane has reported. It stays while the aircraft is unreachable.
    pub missed_frames: Option<MissedFrames>,
    /// The latest of each lane.
    pub lateness_samples: [Option<LatenessSample>; 3],
    /// The processes whose events are not reaching the flight record.
    pub unrecorded: Vec<Process>,
    /// The actuators that take only generated IDs.
    pub gaps: Vec<Gap>,
    /// The paths of the ground link. The node's host fills it in.
    pub links: Vec<gerrow_relay::LinkStatus>,
}
