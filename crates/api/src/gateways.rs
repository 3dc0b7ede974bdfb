//! What a replica says about the fleet's other gateways.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::GatewayInfo;

/// Another gateway, as this replica last heard it.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct OtherGateway {
    pub index: usize,
    pub hosts: Vec<String>,
    /// Empty until it has been reached.
    pub active_aircraft: Vec<u32>,
    /// The start of each generated ID for its aircraft. Null until it has been reached.
    pub id_prefix: Option<String>,
    /// Why it is unreachable, or null.
    pub error: Option<String>,
}

/// A gateway whose part of a reply is missing.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct UnreachableGateway {
    pub index: usize,
    pub hosts: Vec<String>,
    pub error: String,
}

impl std::fmt::Display for UnreachableGateway {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(formatter, "gateway {} ({}) does not reply: {}", self.index, self.hosts.join(", "), self.error)
    }
}

impl GatewayInfo {
    /// Returns the `id_prefix` of the gateway that serves `aircraft`, or else this one's.
    pub fn get_id_prefix(&self, aircraft: u32) -> Option<&str> {
        let owner = self.other_gateways.iter().find(|gateway| gateway.active_aircraft.contains(&aircraft));
        owner.map_or(&self.id_prefix, |gateway| &gateway.id_prefix).as_deref()
    }
}
