//! The JSON types of the HTTP API, and its client. The types' comments are the descriptions in `/openapi.json`.

#![forbid(unsafe_code)]

mod batch;
pub mod changes;
#[cfg(feature = "client")]
pub mod client;
mod dictionary;
mod events;
mod gateways;
mod links;
mod position;
#[cfg(feature = "server")]
mod response;
mod telemetry;
mod value;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use gerrow_law::{SettingWords, TableContent};
use gerrow_record::{CommandAction, CommandId, CommandSpec, CommandState, InvalidCommand, Process, TailNumber};
use gerrow_uplink::{AircraftMode, CommandRecord, DEFAULT_TTL_MS, Gap, Health, MAX_TTL_MS};
use serde::{Deserialize, Deserializer, Serialize, de};
use serde_json::Value;
use utoipa::{IntoParams, ToSchema};

pub use crate::batch::{
    BatchCommand, BatchReply, BatchRequest, BatchResult, ID_PREFIX_HEADER, MAX_BATCH_BYTES, MAX_BATCH_COMMANDS,
};
pub use crate::dictionary::{ActionEntry, Dictionary, FieldEntry, SetpointEntry, TableRows};
pub use crate::events::{AircraftEvent, Alert, EventKind, EventPage, EventQuery};
pub use crate::gateways::{GatewayRoster, OtherGateway, UnreachableGateway};
pub use crate::position::{AircraftPosition, FleetPositions, Navigation, Position};
pub use crate::telemetry::{Telemetry, TelemetryPoint, TelemetryQuery};
pub use links::{LinkHealth, LinkState};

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
    /// The ID is absent, and `gap` may hide it. One that starts with `id_prefix` needs no proof.
    #[error("{message}")]
    UnprovenId { message: String, id_prefix: String, gap: Gap },
}

impl ApiError {
    pub fn get_status(&self) -> u16 {
        match self {
            Self::Invalid(_) => 400,
            Self::Unauthenticated(_) => 401,
            Self::Forbidden(_) => 403,
            Self::NotFound(_) => 404,
            Self::Conflict(_) => 409,
            Self::Overloaded(_) => 429,
            Self::Unavailable(_) | Self::UnprovenId { .. } => 503,
        }
    }

    /// Returns the error for a request that may have been stored, and so may still take effect.
    pub fn report_unknown_result(cause: impl std::fmt::Display) -> Self {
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
    /// Present if nothing was stored because the ID can't be proven unused: the `id_prefix` of `/v1/gateway`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub id_prefix: Option<String>,
}

impl From<ApiError> for ErrorBody {
    fn from(error: ApiError) -> Self {
        match error {
            ApiError::UnprovenId { message, id_prefix, .. } => Self { error: message, id_prefix: Some(id_prefix) },
            error => Self { error: error.to_string(), id_prefix: None },
        }
    }
}

/// A submission. The same ID and body again return the same command.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct CommandRequest {
    /// Text of 1 to 64 bytes, chosen by the client. One that starts with the `id_prefix` of `/v1/gateway` waits for no gap.
    #[schema(min_length = 1, max_length = 64)]
    pub id: String,
    /// The name of an action of `/v1/dictionary`.
    pub action: String,
    /// In the `shape` that the dictionary gives the action.
    #[serde(default, skip_serializing_if = "Value::is_null")]
    pub value: Value,
    /// How long after `issued_at_ms` the command may execute: 1 to 120000, by default 10000.
    #[serde(default, skip_serializing_if = "Option::is_none", deserialize_with = "deserialize_integer")]
    #[schema(minimum = 1, maximum = 120000)]
    pub ttl_ms: Option<u32>,
    /// The Unix time of the client's first attempt, on the gateway's clock. The time to live starts there, and
    /// otherwise at the acceptance. It is not part of the body's comparison. More than 1000 ms ahead is an error.
    #[serde(default, skip_serializing_if = "Option::is_none", deserialize_with = "deserialize_integer")]
    pub issued_at_ms: Option<u64>,
    /// Ignored. Start a generated ID with `id_prefix` instead.
    #[schema(deprecated)]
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

/// Each command's aircraft and ID.
pub type CommandKeys = BTreeSet<(u32, CommandId)>;

/// Returns the name that the API, the metrics and the `state` column use.
pub fn get_state_name(state: CommandState) -> &'static str {
    match state {
        CommandState::Queued => "queued",
        CommandState::Sent => "sent",
        CommandState::Bound => "bound",
        CommandState::Executed => "executed",
        CommandState::Refused => "refused",
        CommandState::Lost => "lost",
        CommandState::Failed => "failed",
        CommandState::Unknown => "unknown",
    }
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
    /// Returns what the client asks for. The range of a scalar setting depends on the aircraft, and is not checked here.
    pub fn parse_spec(&self) -> Result<CommandSpec, ApiError> {
        Ok(self.parse_command()?.0)
    }

    /// Like [`Self::parse_spec`], with the rows of a table.
    pub fn parse_command(&self) -> Result<(CommandSpec, Option<TableContent>), ApiError> {
        let (id, action) = (self.id.parse()?, self.action.parse::<CommandAction>()?);
        let (value, table) = action.get_definition().parse_request(&self.value).map_err(InvalidCommand::from)?;
        let spec = CommandSpec { id, action, value };
        if action.get_definition().get_scalar_field().and(value.get_scalar()).is_none_or(f32::is_infinite) {
            spec.validate_value()?;
        }
        Ok((spec, table))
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
    /// As in the request, except that a table is its digest, or null if it is empty.
    #[serde(with = "value")]
    pub value: Value,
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
    /// It increases with each change.
    pub event_id: u64,
    /// Whether this journal has it from the aircraft, and not from a client. No reply includes it.
    #[serde(skip)]
    pub is_fetched: bool,
}

impl Command {
    /// Returns what a client knows of a command that no gateway has confirmed.
    pub fn create_unknown(aircraft: u32, spec: CommandSpec) -> Self {
        Self { state: CommandState::Unknown, ..Self::from_record(aircraft, CommandRecord::new(spec, None)) }
    }

    /// Leaves out the stages and the event ID, which only a journal has.
    pub fn from_record(aircraft: u32, record: CommandRecord) -> Self {
        let origin = record.get_origin().cloned();
        Self {
            value: record.spec.format_value(),
            id: record.spec.id,
            aircraft,
            action: record.spec.action,
            ttl_ms: record.ttl_ms,
            state: record.state,
            bound_frame: record.bound_frame.map(|frame| frame.0),
            first_bound_frame: record.first_bound_frame.map(|frame| frame.0),
            // Version 4 stored frame 0 for an execution whose frame is unknown.
            executed_frame: record
                .executed_frame
                .filter(|&frame| record.state.is_final() && frame.0 > 0)
                .map(|frame| frame.0),
            reason: record.reason,
            position: origin.as_ref().and_then(|origin| origin.position),
            operator: origin.as_ref().and_then(|origin| Some(origin.get_operator()?.to_owned())),
            cancel_requested: record.cancel_requested,
            cancelled_by: record.cancelled_by,
            restores: record.restores,
            stages: Vec::new(),
            event_id: 0,
            is_fetched: record.accepted_by.is_none(),
        }
    }

    /// Returns the value as it follows the action in a message, with a space before it.
    pub fn format_value_suffix(&self) -> String {
        match (&self.value, self.value.as_f64()) {
            (Value::Null, _) => String::new(),
            (_, Some(number)) => format!(" {number}"),
            (value, None) => format!(" {value}"),
        }
    }

    pub fn get_spec(&self) -> CommandSpec {
        let value = self.action.get_definition().parse_argument(&self.value).unwrap_or_default();
        CommandSpec { id: self.id.clone(), action: self.action, value }
    }

    /// Returns what a client is shown of an open row to which a lost commit may have given an outcome.
    pub fn into_unconfirmed(self) -> Self {
        let reason = Some("it was open when the gateway started, and its state is not yet confirmed".into());
        Self { state: CommandState::Unknown, bound_frame: None, reason, ..self }
    }

    /// Applies [`Self::into_unconfirmed`] if the row is still open and is one of `unconfirmed_ids`.
    pub fn mask_state(self, unconfirmed_ids: &CommandKeys) -> Self {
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
    /// The aircraft of this search of which the journal may lack commands or outcomes, since it has not caught up from them.
    #[serde(default)]
    pub incomplete_aircraft: Vec<u32>,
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
    /// The start of each generated command ID. It changes when the journal may have lost a commit. Null without a leader.
    #[serde(default)]
    pub id_prefix: Option<String>,
    /// With `aircraft_count`, a range that has this gateway's aircraft. After a change of the fleet it may have others too.
    #[serde(default)]
    pub first_aircraft: u32,
    #[serde(default)]
    pub aircraft_count: u32,
    /// The numbers of this gateway's aircraft that are not retired, in ascending order.
    #[serde(default)]
    pub active_aircraft: Vec<u32>,
    /// The position of this gateway's `[[gateway]]` table in the fleet file, from 0.
    #[serde(default)]
    pub gateway_index: usize,
    /// The number of the fleet's gateways.
    #[serde(default)]
    pub gateway_count: usize,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub other_gateways: Vec<OtherGateway>,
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
    /// Those whose aircraft are missing.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub unreachable_gateways: Vec<UnreachableGateway>,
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
    /// Null if it has none. Every request takes it in place of `number`.
    #[serde(default)]
    #[schema(value_type = Option<String>)]
    pub tail_number: Option<TailNumber>,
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
    /// The actuators that take only an ID with the current `id_prefix`, since the journal may lack some of their commands.
    #[serde(default)]
    pub gaps: Vec<GapState>,
    pub healthy_channel_count: u32,
    pub active_controller: Option<u8>,
    /// Null outside the safe state.
    pub safe_state_cause: Option<String>,
    /// The frames missed since `missed_since_frame`, as the aircraft counts them; null before its first report.
    pub missed_frame_count: Option<u64>,
    /// The frame in which that counter started. A restart of the surface's machine starts a new one.
    pub missed_since_frame: Option<u64>,
    /// The time since the last report of `actuator:surfaces`, the source of the mode and the counts.
    pub data_age_ms: Option<u64>,
    /// Whether the events of some process are not reaching the flight record.
    pub record_failing: bool,
    /// The value of each action of `/v1/dictionary` that has a `setting`, under that name.
    #[schema(value_type = Option<Object>)]
    pub setpoints: Option<SettingWords>,
    pub processes: Vec<ProcessState>,
    /// Each relay on each link.
    #[serde(default)]
    pub links: Vec<LinkState>,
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

/// Values by the law's field names. A boolean or a variant is its index. JSON holds an absent or infinite value as null.
pub type NamedValues = BTreeMap<String, f64>;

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
    /// The law's telemetry and retained state in the last applied record.
    #[schema(value_type = BTreeMap<String, f64>)]
    pub telemetry: NamedValues,
    pub navigation: Navigation,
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
    /// From the sensor's latest heartbeat. Empty if it has none, or if the law got no sample of it.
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
