//! The events of a flight record. Stored as postcard, so new variants go at the end of each enum.

use gerrow_law::driver::SAFE_STATE_MISSED_FRAMES;
use gerrow_law::surface::{Epoch, EpochCause, Summary, SurfaceChange};
use gerrow_law::{RetainedState, Samples, SensorFlags, SettingWords, ShortValues, TableContent, Values};
use serde::{Deserialize, Serialize};

use crate::{CommandAction, CommandId, CommandSpec, CommandState, Digest, Frame, Process, Sequence, recorded_command};

/// The inputs of a voted record.
///
/// The record's setpoints are its parent's, changed by `command`. Its state before the step is its parent's, or
/// with `reset` the law's initial state for the parent's output and setpoints. [`Digest::GENESIS`] has the law's
/// safe output and initial setpoints.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Inputs {
    pub samples: Samples,
    #[serde(with = "recorded_command::optional_spec")]
    pub command: Option<CommandSpec>,
    pub reset: bool,
    /// For a reset: the parent's retained state, if it has any.
    pub retained: Option<Box<RetainedState>>,
    /// For a reset: bit N is set if setting N is a table whose rows the aircraft has lost.
    pub lost_table_mask: u8,
}

/// Why `actuator:surfaces` refused a record.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Refusal {
    /// Fewer than two channels authenticated it.
    NoQuorum,
    /// Its frame is over, or already applied or marked missed.
    Late,
    /// Its frame has not begun.
    Early,
    WrongParent,
    /// It is a reset outside the safe state, or one that changes the setpoints.
    InvalidReset,
    /// Its setpoint command is forged, expired, closed, executed or meant for another boot.
    InvalidCommand,
    /// The actuator has not recovered its last record or synchronized its clock.
    Starting,
}

/// A rare path that a process took. Reports count these; no promise is judged by them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Note {
    /// F1: a channel resumed after its peers had moved on to a later frame.
    FrameSkew,
    /// F3: a sample addressed to a channel did not reach it in a frame in which a peer held it.
    SampleMissed,
    /// F3: a channel first learned an uplink from a peer.
    UplinkRelayed,
    /// `actuator:surfaces` held no record at its repair timeout and said so.
    RepairRequested,
    /// A channel voted for a second record in one frame.
    RepairVote,
    /// A channel voted for a record that leaves out a disputed input.
    FallbackVote,
    ResetVote,
    /// A channel recomputed a parent for which it had not voted.
    ParentRecomputed,
    StateFetched,
    /// The standby controller delivered a non-repeatable command.
    StandbyDelivery,
    /// An actuator closed a command without executing it.
    CommandClosed,
    /// An actuator's window or the expiry passed while the intent was being written.
    IntentOverrun,
    /// A process moved its frame clock to a far-off majority.
    ClockJump,
    /// The gateway restored a setpoint that a restart of `actuator:surfaces` had reverted.
    SetpointRestored,
    /// The runtime muted a peer that exceeded its datagram rate.
    PeerMuted,
    /// A controller learned its role. Recorded only if both deliver first attempts, so that sends don't show it.
    BecameActive,
    BecameStandby,
    /// A starting process could not decode one entry of its command log, which stays in the file.
    LogEntryUndecodable,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FaultPhase {
    Start,
    End,
}

/// Why events are absent from a record.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum GapCause {
    /// The writer deleted its oldest segments.
    SizeBound,
    /// The disk was full or failed.
    WriteFailed,
    /// The writer was not running: its host failed or restarted, or it has not yet written this far.
    HostDown,
    /// Blocks that were written are corrupt or missing. Nothing in the record explains this.
    Damaged,
    /// The reader was not given the host's directory.
    HostMissing,
    /// The record ends before the scenario does.
    Interrupted,
    /// A process's ring was full.
    Overflow,
}

/// The start or the end of an injected fault, on one process of one aircraft.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FaultEvent {
    pub kind: String,
    /// The Byzantine mode; `keep`, `stale` or `empty` for a kill; `step` or `drift` for a clock fault.
    pub mode: Option<String>,
    pub target: Process,
    pub phase: FaultPhase,
    /// The index of the scenario's `[[fault]]` entry.
    pub entry: u32,
    /// The aircraft's frame at that moment, by which the records of different hosts are aligned.
    pub frame: Frame,
    /// `before_logging`, `before_sending` or `before_confirmation` for a fault that a command triggered.
    pub trigger_point: Option<String>,
    /// The processes that a partition cuts off from the target.
    pub peers: Vec<Process>,
    pub one_way: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[expect(clippy::large_enum_variant, reason = "a box would allocate in every frame")]
pub enum Event {
    /// Every process, at each start.
    Started { pid: u32 },
    /// The recorder dropped events of this process. The supervisor writes 0, since the process counts them later.
    Gap { event_count: u64 },
    /// Every bus process, when its frame clock is first set and at each correction. `frame_time_ns` is the clock's
    /// reading at the event's time.
    Clock { frame_time_ns: i64 },
    /// A sensor.
    Sample { frame: Frame, values: Values },
    /// A channel, once for each distinct record. `round` counts its earlier votes in the frame.
    Vote {
        frame: Frame,
        round: u8,
        digest: Digest,
        parent: Digest,
        inputs: Inputs,
        output: Values,
        /// For a reset or a setpoint, from format version 5 on: a hash of the epoch and of the command as it was signed.
        /// `digest` covers both, and `inputs` has neither.
        version: Option<u32>,
    },
    /// A channel, once a minute: the law state after the record `digest`, from which a truncated record is replayed.
    Checkpoint { frame: Frame, digest: Digest, output: Values, setpoints: SettingWords, state: Vec<u8> },
    /// A channel, in each frame in which it votes for the command.
    Bound { id: CommandId, frame: Frame },
    /// A channel whose law returned an error.
    LawFailed { frame: Frame, reason: String },
    /// A controller, for each delivery. With `id`, it is a non-repeatable command and `frame` is the bound frame.
    Sent { frame: Frame, id: Option<CommandId> },
    /// A controller, when it first sees the confirmation of a frame, or the execution receipt of `id`.
    Confirmed { frame: Frame, id: Option<CommandId> },
    /// `actuator:surfaces`, when the controller `subject` delivers in place of the other.
    Switchover { frame: Frame, subject: Process },
    /// A controller.
    Excluded { frame: Frame, subject: Process },
    /// A controller.
    Readmitted { frame: Frame, subject: Process },
    /// `actuator:surfaces`.
    Applied {
        frame: Frame,
        digest: Digest,
        parent: Digest,
        output: Values,
        controller: u8,
        offset_us: u32,
        sensor_flags: SensorFlags,
    },
    /// `actuator:surfaces`: the `count` frames from `frame` on had no output.
    Missed { frame: Frame, count: u64 },
    /// `actuator:surfaces`: `frame` is the first frame in, or out of, the safe state.
    SafeState { frame: Frame, entered: bool },
    /// A lane, after `HistoryJoined`: the record from which it continues, unless that is the genesis.
    Recovered { frame: Frame, digest: Digest, output: Values, setpoints: SettingWords },
    /// `actuator:surfaces`, once for each frame and reason.
    RecordRefused { frame: Frame, controller: u8, reason: Refusal },
    /// An actuator.
    Executed { id: CommandId, frame: Frame, bound_frame: Frame },
    /// An actuator that refused a repeated delivery.
    DuplicateSuppressed { id: CommandId, frame: Frame },
    /// The gateway, when it signs a command: a client's, or its own that restores a setpoint.
    Signed {
        #[serde(with = "recorded_command::spec")]
        spec: CommandSpec,
        sequence: Sequence,
        expiry: Frame,
    },
    /// The client. `position` counts its aircraft's accepted submissions; a resubmission repeats it.
    Submitted {
        #[serde(with = "recorded_command::spec")]
        spec: CommandSpec,
        position: u64,
    },
    /// The client. `frame` is the bound frame.
    Acknowledged { id: CommandId, frame: Frame },
    /// The client, on learning the state `refused`, `lost` or `unknown`.
    Reported { id: CommandId, state: CommandState, reason: String },
    /// The runner.
    Fault(Box<FaultEvent>),
    /// The stall probe, recorded for each aircraft whose `actuator:surfaces` shares its core or host: it did not
    /// run for `duration_us` before the event's time.
    Stall { duration_us: u64 },
    /// The runner: the scenario's measured interval covers `frame_count` frames from `first_frame`.
    Window { first_frame: Frame, frame_count: u64 },
    /// Any bus process, once for each peer that runs another wire version, law or configuration.
    PeerRefused { peer: Process, reason: String },
    /// Any bus process.
    Note { frame: Frame, note: Note },
    /// The testbed: an increment of a named count, such as `datagrams.sent`.
    Counter { name: String, increment: u64 },
    /// The reader, at the start and at the end of an interval in which the files hold nothing of this process.
    Unrecorded { cause: GapCause, phase: FaultPhase },
    /// Any bus process, when an fsync that took 20 ms or more returns.
    SlowSync { duration_us: u64 },
    /// The simulator's client, when it asks the gateway to cancel a command.
    Cancelled { id: CommandId },
    /// The stall probe: like `Stall`, for a computer on another host than `actuator:surfaces`.
    PeerStall { subject: Process, duration_us: u64 },
    /// A lane's device. The event's time is the output's arrival, which was before its deadline.
    OutputAccepted { frame: Frame, digest: Digest },
    /// A lane's device. The event's time is the output's arrival, which was `late_us` after its deadline.
    OutputDiscarded { frame: Frame, late_us: u64 },
    /// The airframe: `frame` is the first frame in which the surface is at the safe output, or follows the lanes.
    SafeOutput { frame: Frame, entered: bool },
    /// The airframe: a discrete device starts a command's effect, in `frame` by the clock of its actuator.
    Effect {
        id: CommandId,
        #[serde(with = "recorded_command::action")]
        action: CommandAction,
        sequence: Sequence,
        frame: Frame,
        bound_frame: Frame,
    },
    /// The airframe: the effect that started last did not occur.
    EffectFailed { sequence: Sequence },
    /// A lane, once a boot and at each change: its later outputs are of the history that began in frame `history`.
    HistoryJoined { history: Frame },
    /// The airframe: a majority of the lanes has moved the surface to the output of this record.
    SurfaceMoved { frame: Frame, digest: Digest, epoch: Epoch },
    /// The airframe: the surface holds the safe output until a descendant of a reset on the record `digest` moves it.
    /// Without such a record, `frame` is 0, `digest` is [`Digest::GENESIS`] and `setpoints` is `None`.
    EpochBegan { epoch: Epoch, cause: EpochCause, frame: Frame, digest: Digest, setpoints: Option<SettingWords> },
    /// A lane, when a report gives it a new fencing token. `frame` is that of the surface's last output, or 0.
    Fenced { fencing_token: u64, epoch: Epoch, frame: Frame },
    /// The airframe, before it confirms an effect that an earlier boot started. A kill can precede that boot's `Effect`.
    EffectInherited { sequence: Sequence, frame: Frame, bound_frame: Frame },
    /// The airframe: its process stops in order, so its timers end here.
    Stopped { pid: u32 },
    /// A lane, after each `Applied`, if the law declares telemetry, retained state or held outputs.
    Telemetry { frame: Frame, telemetry: ShortValues, retained: RetainedState },
    /// Each supervisor of the aircraft, when it installs a configuration that puts `subject` on `host`, and again at its
    /// start and each minute. The highest `slot_version` is current.
    Moved { subject: Process, host: u32, slot_version: u64 },
    /// A lane that runs a deployed release, after `Started`, and its supervisor each minute: the outputs of `subject` are
    /// those of this law, and not of the manifest's.
    LawDeployed { subject: Process, law_hash: crate::LawHash },
    /// The supervisor of `subject`, which stops it while its host is overloaded.
    Suspended { subject: Process, phase: FaultPhase },
    /// A channel, before its first vote with these rows in a boot, in an epoch, and in a checkpoint's interval.
    /// The gateway, when it refuses a command for a conflict that may be with these rows.
    Table { action: CommandAction, content: TableContent },
}

impl Event {
    /// Returns the airframe's events for a change of its surface.
    pub fn describe_change(change: SurfaceChange) -> impl Iterator<Item = Self> {
        let (safe_output, event) = match change {
            SurfaceChange::Moved { summary: Summary { epoch, frame, digest, .. }, was_safe } => {
                (was_safe.then_some((frame, false)), Self::SurfaceMoved { frame, digest, epoch })
            }
            SurfaceChange::EpochBegan { epoch, cause, base } => {
                let (frame, digest) = base.map_or((Frame(0), Digest::GENESIS), |base| (base.frame, base.digest));
                let safe_output =
                    (cause == EpochCause::Timeout).then_some((frame + SAFE_STATE_MISSED_FRAMES + 1, true));
                (
                    safe_output,
                    Self::EpochBegan { epoch, cause, frame, digest, setpoints: base.map(|base| base.setpoints) },
                )
            }
        };
        safe_output.map(|(frame, entered)| Self::SafeOutput { frame, entered }).into_iter().chain([event])
    }

    /// Returns the command that the event is about.
    pub fn get_command_id(&self) -> Option<&CommandId> {
        use Event::*;
        match self {
            Submitted { spec, .. } | Signed { spec, .. } => Some(&spec.id),
            Sent { id, .. } | Confirmed { id, .. } => id.as_ref(),
            Bound { id, .. } | Executed { id, .. } | Effect { id, .. } | DuplicateSuppressed { id, .. } => Some(id),
            Acknowledged { id, .. } | Reported { id, .. } | Cancelled { id } => Some(id),
            _ => None,
        }
    }
}

/// An event with its author and its host's monotonic time.
#[derive(Clone, Debug, PartialEq)]
pub struct TimedEvent {
    pub process: Process,
    pub time_ns: i64,
    pub event: Event,
}
