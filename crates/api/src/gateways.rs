//! What a replica says about the fleet's other gateways.

use std::collections::BTreeSet;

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

/// One gateway's aircraft, after every change that it has confirmed.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct GatewayRoster {
    /// Also those that have yet to start.
    pub active_aircraft: BTreeSet<u32>,
    /// Those that it has given to another gateway, which may have retired them since.
    pub transferred_aircraft: BTreeSet<u32>,
    pub retired_aircraft: BTreeSet<u32>,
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
