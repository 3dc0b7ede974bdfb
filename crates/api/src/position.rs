//! Where the aircraft are.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// WGS 84.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Position {
    pub latitude_deg: f64,
    /// From -180 to 180.
    pub longitude_deg: f64,
}

/// The sensor fields that have a role, whatever the law calls them. Each is null if it is undeclared or absent.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Navigation {
    pub position: Option<Position>,
    pub altitude_m: Option<f32>,
    /// From 0 to 360.
    pub heading_deg: Option<f32>,
    pub airspeed_m_s: Option<f32>,
    pub climb_rate_m_s: Option<f32>,
    pub roll_deg: Option<f32>,
    pub pitch_deg: Option<f32>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct AircraftPosition {
    pub number: u32,
    #[serde(flatten)]
    pub position: Position,
    pub altitude_m: Option<f32>,
    pub heading_deg: Option<f32>,
    pub age_ms: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct FleetPositions {
    /// Only those that have reported a position to this replica since its start, each with its latest.
    pub aircraft: Vec<AircraftPosition>,
}
