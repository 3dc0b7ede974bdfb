//! Many submissions in one request.

use gerrow_record::AircraftName;
use serde::{Deserialize, Deserializer, Serialize, de};
use serde_json::Value;
use utoipa::ToSchema;

use crate::{ApiError, Command, CommandRequest, ErrorBody, deserialize_integer};

pub const MAX_BATCH_COMMANDS: usize = 8192;
pub const MAX_BATCH_BYTES: usize = 2 << 20;
/// Holds the `id_prefix` that the client had read before it first sent any ID of the batch.
pub const ID_PREFIX_HEADER: &str = "gerrow-id-prefix";

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct BatchRequest {
    #[schema(max_items = 8192)]
    pub commands: Vec<BatchCommand>,
}

/// An aircraft, and the fields of a `CommandRequest`.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct BatchCommand {
    #[serde(deserialize_with = "deserialize_name")]
    #[schema(value_type = Value)]
    pub aircraft: AircraftName,
    pub id: String,
    pub action: String,
    #[serde(default, skip_serializing_if = "Value::is_null")]
    pub value: Value,
    #[serde(default, skip_serializing_if = "Option::is_none", deserialize_with = "deserialize_integer")]
    #[schema(format = Int64, maximum = 4294967295u32)]
    pub ttl_ms: Option<u32>,
    #[serde(default, skip_serializing_if = "Option::is_none", deserialize_with = "deserialize_integer")]
    #[schema(format = "uint64")]
    pub issued_at_ms: Option<u64>,
}

/// Takes `5.0` for 5, as [`deserialize_integer`] does.
fn deserialize_name<'de, D: Deserializer<'de>>(deserializer: D) -> Result<AircraftName, D::Error> {
    let value = Value::deserialize(deserializer)?;
    match deserialize_integer(&value) {
        Ok(Some(number)) => Ok(AircraftName::Number(number)),
        _ => AircraftName::deserialize(value).map_err(de::Error::custom),
    }
}

impl BatchCommand {
    pub fn new(aircraft: u32, CommandRequest { id, action, value, ttl_ms, issued_at_ms, .. }: CommandRequest) -> Self {
        Self { aircraft: AircraftName::Number(aircraft), id, action, value, ttl_ms, issued_at_ms }
    }
}

impl From<BatchCommand> for (AircraftName, CommandRequest) {
    fn from(BatchCommand { aircraft, id, action, value, ttl_ms, issued_at_ms }: BatchCommand) -> Self {
        (aircraft, CommandRequest { id, action, value, ttl_ms, issued_at_ms, ..CommandRequest::default() })
    }
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct BatchReply {
    pub results: Vec<BatchResult>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct BatchResult {
    /// The HTTP status that the submission alone would have.
    pub status: u16,
    /// Present with status 200.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub command: Option<Command>,
    /// Present with any other status.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub error: Option<String>,
    /// As in `ErrorBody`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub id_prefix: Option<String>,
}

impl From<Result<Command, ApiError>> for BatchResult {
    fn from(result: Result<Command, ApiError>) -> Self {
        match result {
            Ok(command) => Self { status: 200, command: Some(command), error: None, id_prefix: None },
            Err(error) => {
                let (status, ErrorBody { error, id_prefix }) = (error.get_status(), error.into());
                Self { status, command: None, error: Some(error), id_prefix }
            }
        }
    }
}
