//! The state of an aircraft's ground link.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum LinkHealth {
    Connecting,
    Healthy,
    Congested,
    /// The gateway hears the relay, which gets none of its packets.
    OneWay,
    Silent,
}

/// One relay's use of one link. The losses and rates cover the last 10 to 20 s.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct LinkState {
    /// The index in the fleet file's `ground_interfaces`, or 0.
    pub link: u8,
    /// 0 or 1.
    pub relay: u8,
    pub health: LinkHealth,
    pub round_trip_ms: Option<u32>,
    /// The share of the packets, from 0 to 1.
    pub loss_from_aircraft: f64,
    pub loss_to_aircraft: f64,
    /// In IP bytes that have arrived.
    pub kbit_s_from_aircraft: f64,
    /// In IP bytes that were sent.
    pub kbit_s_to_aircraft: f64,
}
