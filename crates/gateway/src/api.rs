//! The JSON types of the HTTP API. Their comments are the descriptions in `/openapi.json`.

use std::collections::BTreeMap;
use std::sync::Arc;

use gerrow_law::Setpoints;
use gerrow_protocol::uplink::{AircraftMode, DEFAULT_TTL_MS, Health, MAX_ISSUE_LEAD_MS, MAX_TTL_MS};
use gerrow_record::{CommandAction, CommandId, CommandSpec, CommandState, InvalidCommand, Process};
use serde::{Deserialize, Deserializer, Serialize, de};
use utoipa::{IntoParams, ToSchema};

pub use crate::events::{AircraftEvent, Alert, EventKind, EventPage, EventQuery};
pub use crate::telemetry::{Telemetry, TelemetryPoint, TelemetryQuery};

/// The only error with status 400 that the link causes, and not the request.
pub const BODY_TIMEOUT_MESSAGE: &str = "the body did not arrive within 2s";

/// Why a request failed. Only `Unavailable` leaves open whether a command was stored.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum ApiError {
    #[error("{0}")]
    Invalid(String),
    #[error("{0}")]
    Unauthenticated(String),
    #[error("{0}")]
    Forbidden(String),
    #[error("{0}")]
    NotFound(String),
    #[error("{0}")]
    Conflict(String),
    #[error("{0}")]
    Overloaded(String),
    #[error("{0}")]
    Unavailable(String),
}

impl ApiError {
    /// Returns the error for a request that may have been stored, and so may still take effect.
    pub(crate) fn report_unknown_result(cause: impl std::fmt::Display) -> Self {
        Self::Unavailable(format!("{cause}; the result is unknown, so retry with the same ID"))
    }
}

impl From<InvalidCommand> for ApiError {
    fn from(error: InvalidCommand) -> Self {
        Self::Invalid(error.to_string())
    }
}

/// The body of every reply with a status of 400 or more.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct ErrorBody {
    pub error: String,
}

/// A submission. The same ID and body again return the same command.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct CommandRequest {
    /// Text of 1 to 64 bytes, chosen by the client.
    #[schema(min_length = 1, max_length = 64)]
    pub id: String,
    /// `set-altitude`, `set-heading`, `set-airspeed`, `release-cargo`, `restart-engine` or `cut-fuel-valve`.
    pub action: String,
    /// For a setpoint action only: meters, degrees or meters per second.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub value: Option<f32>,
    /// How long after `issued_at_ms` the command may execute: 1 to 120000, by default 10000.
    #[serde(default, skip_serializing_if = "Option::is_none", deserialize_with = "deserialize_integer")]
    #[schema(minimum = 1, maximum = 120000)]
    pub ttl_ms: Option<u32>,
    /// The Unix time of the client's first attempt, on the gateway's clock. The time to live starts there, and
    /// otherwise at the acceptance. It is not part of the body's comparison. More than 1000 ms ahead is an error.
    #[serde(default, skip_serializing_if = "Option::is_none", deserialize_with = "deserialize_integer")]
    pub issued_at_ms: Option<u64>,
    /// True if the client has just generated the ID, and no earlier attempt can have reached a gateway. It is not part
    /// of the body's comparison.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_new_id: bool,
}

/// JSON Schema counts `5.0` as an integer, and serde does not.
fn deserialize_integer<'de, D: Deserializer<'de>, T: TryFrom<u64>>(deserializer: D) -> Result<Option<T>, D::Error> {
    let convert_number = |number: f64| {
        let integer = T::try_from(number as u64).ok().filter(|_| number >= 0.0 && number.fract() == 0.0);
        integer.ok_or_else(|| de::Error::custom(format!("{number} is negative, fractional or too large")))
    };
    Option::deserialize(deserializer)?.map(convert_number).transpose()
}

pub fn read_unix_time_ms() -> u64 {
    crate::replication::read_common_time_ns() / 1_000_000
}

/// Takes a name such as `actuator:cargo` or `cargo`.
pub fn parse_actuator(name: &str) -> Result<Process, String> {
    let (names, text) = (Process::ACTUATORS.map(Process::get_name), name.trim().to_ascii_lowercase());
    let index = names.iter().position(|&known| known == text || known.strip_prefix("actuator:") == Some(&text));
    index
        .map(|index| Process::ACTUATORS[index])
        .ok_or_else(|| format!("actuator is {name:?}; expected one of {}", names.join(", ")))
}

impl CommandRequest {
    /// A time in the future would extend the time to live.
    pub fn validate_issue_time(&self, now_ms: u64) -> Result<(), ApiError> {
        let issued_at_ms = self.issued_at_ms.unwrap_or(now_ms);
        if issued_at_ms > now_ms + MAX_ISSUE_LEAD_MS {
            return Err(ApiError::Invalid(format!(
                "issued_at_ms is {issued_at_ms}; expected at most {MAX_ISSUE_LEAD_MS} ms after the gateway's {now_ms}"
            )));
        }
        Ok(())
    }

    /// Returns what the client asks for. The range of the value depends on the aircraft, and is not checked here.
    pub fn parse_spec(&self) -> Result<CommandSpec, ApiError> {
        // Adding 0 turns -0 into 0, since values are compared bitwise.
        let value = self.value.map(|value| value + 0.0);
        let spec = CommandSpec { id: self.id.parse()?, action: self.action.parse()?, value };
        match spec.validate_value() {
            Err(InvalidCommand::OutOfRange { value, .. }) if value.is_finite() => Ok(spec),
            result => Ok(result.map(|()| spec)?),
        }
    }

    pub fn get_ttl_ms(&self) -> Result<u32, ApiError> {
        match self.ttl_ms.unwrap_or(DEFAULT_TTL_MS) {
            ttl_ms @ 1..=MAX_TTL_MS => Ok(ttl_ms),
            ttl_ms => Err(ApiError::Invalid(format!("ttl_ms is {ttl_ms}; expected 1 to {MAX_TTL_MS}"))),
        }
    }
}

/// A command, as the journal holds it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Command {
    #[schema(value_type = String)]
    pub id: CommandId,
    pub aircraft: u32,
    #[schema(value_type = String)]
    pub action: CommandAction,
    pub value: Option<f32>,
    /// Null for a command that an earlier release accepted, and that the gateway learned from the aircraft's logs.
    pub ttl_ms: Option<u32>,
    /// `queued`, `sent`, `bound` or `unknown`, or one of the final states `executed`, `refused`, `lost` and `failed`.
    #[schema(value_type = String)]
    pub state: CommandState,
    pub bound_frame: Option<u64>,
    /// The first frame to which two channels bound it, also if that binding has lapsed.
    pub first_bound_frame: Option<u64>,
    /// Also null for an executed command whose device has lost the frame, which is at most 5 after `bound_frame`.
    pub executed_frame: Option<u64>,
    pub reason: Option<String>,
    /// The position among its aircraft's accepted submissions, from 1; null for a restoration, and where it is unknown
    /// after the loss of a journal. An open command's becomes null if it turns out to contradict an earlier command's.
    pub position: Option<u64>,
    /// Who submitted it.
    pub operator: Option<String>,
    pub cancel_requested: bool,
    pub cancelled_by: Option<String>,
    /// The reverted setpoint command that the gateway repeats with this one.
    #[schema(value_type = Option<String>)]
    pub restores: Option<CommandId>,
    /// The states that it has had, oldest first.
    pub stages: Vec<Stage>,
    /// The `Last-Event-ID` of its latest change.
    pub event_id: u64,
    /// Whether this journal has it from the aircraft, and not from a client. No reply includes it.
    #[serde(skip)]
    pub is_fetched: bool,
}

impl Command {
    /// Returns what a client knows of a command that no gateway has confirmed.
    pub fn create_unknown(aircraft: u32, CommandSpec { id, action, value }: CommandSpec) -> Self {
        Self {
            id,
            aircraft,
            action,
            value,
            ttl_ms: None,
            state: CommandState::Unknown,
            bound_frame: None,
            first_bound_frame: None,
            executed_frame: None,
            reason: None,
            position: None,
            is_fetched: false,
            operator: None,
            cancel_requested: false,
            cancelled_by: None,
            restores: None,
            stages: Vec::new(),
            event_id: 0,
        }
    }

    pub fn get_spec(&self) -> CommandSpec {
        CommandSpec { id: self.id.clone(), action: self.action, value: self.value }
    }

    /// Returns what a client is shown of an open row to which a lost commit may have given an outcome.
    pub(crate) fn into_unconfirmed(self) -> Self {
        let reason = Some("it was open when the gateway started, and its state is not yet confirmed".into());
        Self { state: CommandState::Unknown, bound_frame: None, reason, ..self }
    }

    /// Applies [`Self::into_unconfirmed`] if the row is still open and is one of `unconfirmed_ids`.
    pub(crate) fn mask_state(self, unconfirmed_ids: &crate::journal::CommandKeys) -> Self {
        let is_unconfirmed = !self.has_outcome() && unconfirmed_ids.contains(&(self.aircraft, self.id.clone()));
        if is_unconfirmed { self.into_unconfirmed() } else { self }
    }

    /// Returns whether the state is final or `unknown`, so that a client stops waiting.
    pub fn has_outcome(&self) -> bool {
        self.state.is_final() || self.state == CommandState::Unknown
    }
}

/// When the gateway learned of a state.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Stage {
    #[schema(value_type = String)]
    pub state: CommandState,
    pub time_unix_us: u64,
}

/// Selects commands. All given conditions must hold.
#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct HistoryQuery {
    /// The start of the ID. This and `operator` ignore surrounding spaces and the case of ASCII letters.
    pub search: Option<String>,
    pub aircraft: Option<u32>,
    #[param(value_type = Option<String>)]
    pub state: Option<CommandState>,
    #[param(value_type = Option<String>)]
    pub action: Option<CommandAction>,
    pub operator: Option<String>,
    /// The earliest Unix time of the first stage, included.
    pub since_ms: Option<u64>,
    /// The latest Unix time of the first stage, included.
    pub until_ms: Option<u64>,
    /// The `next` of the previous page.
    pub before: Option<u64>,
    /// 1 to 500, by default 50.
    #[param(minimum = 1, maximum = 500)]
    pub limit: Option<u32>,
}

/// Commands, newest first.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct HistoryPage {
    pub commands: Vec<Command>,
    /// The `before` of the next page, or null at the end. A page can be short or empty before the end.
    pub next: Option<u64>,
    /// Present only with `Prefer: wait=0`, while the journal may lack commands that the aircraft will supply.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_recovering: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct GatewayInfo {
    /// The clock of `issued_at_ms`.
    pub time_unix_ms: u64,
    /// Why this replica does not know the replicas' common clock yet. If it is present, take the time from another replica.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub clock_error: Option<String>,
    /// The URL of each replica of this gateway.
    pub replicas: Vec<String>,
    /// As in `/v1/aircraft`. This reply needs no majority.
    #[serde(default)]
    pub replica_states: Vec<ReplicaState>,
    pub actions: Vec<ActionInfo>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct ActionInfo {
    #[schema(value_type = String)]
    pub name: CommandAction,
    pub is_repeatable: bool,
    /// The widest range of its value, or null if it takes none. An aircraft's `setpoint_ranges` are the current ones.
    pub range: Option<ValueRange>,
}

/// Both limits are included.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct ValueRange {
    pub min: f32,
    pub max: f32,
    pub unit: String,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Fleet {
    pub aircraft: Vec<Aircraft>,
    /// The gateway's replicas, as the one that replies sees them.
    #[serde(default)]
    pub replica_states: Vec<ReplicaState>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ReplicaState {
    /// Its machine, as the fleet file names it.
    pub host: String,
    pub health: ReplicaHealth,
    pub is_leader: bool,
}

/// `disk_slow`: its last three synced writes each took over 100 ms. `disk_stalled`: its disk is full, failing or hung,
/// and has completed no write for 1 s. `unreachable`: it has been silent for 1 s.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ReplicaHealth {
    Healthy,
    CatchingUp,
    DiskSlow,
    DiskStalled,
    Unreachable,
}

/// `warning`: redundancy is reduced. `critical`: the aircraft is in the safe state, unreachable or without an actuator,
/// or the journal has lost some of its commands.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum AlertLevel {
    None,
    Warning,
    Critical,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Aircraft {
    pub number: u32,
    /// `starting`, `flying`, `safe_state`, `unreachable`, or `connecting` just after the gateway's start.
    #[schema(value_type = String)]
    pub mode: AircraftMode,
    /// The gateway's estimate of the current frame; null before the first contact.
    pub frame: Option<u64>,
    pub alert: AlertLevel,
    pub alert_reasons: Vec<String>,
    /// The latest critical condition, past or present, until an operator acknowledges it.
    pub unacknowledged_alert: Option<Alert>,
    pub accepts_commands: bool,
    /// The actuators that take only an ID with `is_new_id`, since the journal may lack some of their commands.
    #[serde(default)]
    pub gaps: Vec<GapState>,
    pub healthy_channel_count: u32,
    pub active_controller: Option<u8>,
    /// Null outside the safe state.
    pub safe_state_cause: Option<String>,
    /// The frames missed in this flight, as the aircraft counts them; null before its first report.
    pub missed_frame_count: Option<u64>,
    /// The time since the last report of `actuator:surfaces`, the source of the mode and the counts.
    pub data_age_ms: Option<u64>,
    /// Whether the events of some process are not reaching the flight record.
    pub record_failing: bool,
    /// `altitude_m`, `heading_deg` and `airspeed_m_s`.
    #[schema(value_type = Option<BTreeMap<String, f32>>)]
    pub setpoints: Option<Setpoints>,
    pub processes: Vec<ProcessState>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct GapState {
    #[schema(value_type = String)]
    pub actuator: Process,
    pub cause: String,
    /// Whether the gateway has just started or is fetching records. Otherwise the gap raises an alert.
    pub is_recovering: bool,
    /// Whether records are missing that no controller supplies.
    pub is_waivable: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ProcessState {
    #[schema(value_type = String)]
    pub name: Process,
    /// 0 to 2 for `actuator:surfaces`, otherwise null.
    pub lane: Option<usize>,
    pub pid: Option<u32>,
    /// `healthy`, `starting`, `faulty` or `silent`.
    #[schema(value_type = String)]
    pub health: Health,
    /// True for the active controller only.
    pub active: bool,
    /// The time since its last heartbeat.
    pub age_ms: Option<u64>,
}

/// Values by the law's field names. JSON holds a NaN or an infinity as null.
pub type NamedValues = BTreeMap<String, f32>;

/// An aircraft with its last applied record.
#[derive(Clone, Debug, Serialize, ToSchema)]
pub struct AircraftDetail {
    #[serde(flatten)]
    pub summary: Aircraft,
    /// One for each channel, then one for `actuator:surfaces`.
    pub recent_frames: Vec<FrameStrip>,
    /// The frame of the last applied record.
    pub applied_frame: Option<u64>,
    /// The frame of `samples`. They come from the last applied record in flight, and otherwise from the sensors.
    pub sample_frame: Option<u64>,
    pub sample_age_ms: Option<u64>,
    /// For each field, the median of the sensors in use.
    #[schema(value_type = BTreeMap<String, f32>)]
    pub samples: NamedValues,
    pub sensors: Vec<SensorState>,
    /// By action, the values that the law flies. The minimum airspeed depends on the altitude setpoint.
    pub setpoint_ranges: BTreeMap<String, ValueRange>,
    /// What the surfaces hold: the safe output in the safe state.
    #[schema(value_type = BTreeMap<String, f32>)]
    pub output: NamedValues,
}

/// The 64 frames up to a process's last heartbeat.
#[derive(Clone, Debug, Serialize, ToSchema)]
pub struct FrameStrip {
    #[schema(value_type = String)]
    pub process: Process,
    /// Oldest first: `1` where the channel voted or the actuator applied an output, otherwise `0`.
    pub frames: String,
    pub age_ms: Option<u64>,
}

#[derive(Clone, Debug, Serialize, ToSchema)]
pub struct SensorState {
    #[schema(value_type = String)]
    pub name: Process,
    pub used: bool,
    pub invalid: bool,
    pub frozen: bool,
    pub disagreeing: bool,
    /// Empty if there is no sample of this sensor.
    #[schema(value_type = BTreeMap<String, Option<f32>>)]
    pub values: NamedValues,
}

/// A change that subscribers are told of.
#[derive(Clone, Debug)]
pub enum Update {
    /// A durable change of a command.
    Command(Arc<Command>),
    /// A new stored event.
    Event(Arc<AircraftEvent>),
    /// A change of an aircraft's mode or unacknowledged alert, or of a process's health, pid or activity.
    Aircraft(Arc<Aircraft>),
    /// The journal has been replaced with the leader's, so any command may have changed.
    Reload,
}
