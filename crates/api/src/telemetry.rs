//! The points of an aircraft's plots.

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use crate::{ApiError, NamedValues, Position, UnreachableGateway};

const MAX_DURATION_MS: u64 = 3_600_000;

#[derive(Clone, Copy, Debug, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct TelemetryQuery {
    /// The latest Unix time, included; by default the present.
    until_ms: Option<u64>,
    /// How far back from `until_ms`: at most 3600000, by default 60000.
    #[param(maximum = 3600000)]
    duration_ms: Option<u64>,
}

impl TelemetryQuery {
    pub fn resolve_times_ms(self, now_ms: u64) -> Result<RangeInclusive<u64>, ApiError> {
        let (until_ms, duration_ms) = (self.until_ms.unwrap_or(now_ms), self.duration_ms.unwrap_or(60_000));
        if duration_ms > MAX_DURATION_MS {
            return Err(ApiError::Invalid(format!("duration_ms is {duration_ms}; expected at most {MAX_DURATION_MS}")));
        }
        Ok(until_ms.saturating_sub(duration_ms)..=until_ms)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Telemetry {
    /// Oldest first.
    pub points: Vec<TelemetryPoint>,
    /// How long the gateway keeps a point.
    pub retention_s: u64,
    /// Those whose points are missing, if they have served the aircraft before a transfer.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub unreachable_gateways: Vec<UnreachableGateway>,
}

/// The numeric setpoints, the samples that follow them, and the law's telemetry, as far as they were known.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct TelemetryPoint {
    pub time_unix_ms: u64,
    #[schema(value_type = BTreeMap<String, f32>)]
    pub samples: NamedValues,
    #[schema(value_type = BTreeMap<String, f32>)]
    pub setpoints: NamedValues,
    #[schema(value_type = BTreeMap<String, f64>)]
    pub telemetry: NamedValues,
    pub position: Option<Position>,
}
