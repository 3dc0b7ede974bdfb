//! Plans the changes of a flying fleet, and coordinates their steps. It has no I/O and no clock.
//!
//! An operator's [`Change`] becomes a *task* for each aircraft that it concerns. A task names a goal, and not the way to
//! it, so it can resume from any configuration. Each *step* toward the goal is one new version of the aircraft's
//! configuration, and an aircraft has one open step at a time. See `journal/decisions/change-coordinator.md`.

#![forbid(unsafe_code)]

mod balancer;
mod coordinator;
mod deployment;
mod gateways;
mod key_files;
mod placement;
mod planner;
mod records;
mod steps;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::ops::Range;

pub use balancer::Balancer;
pub use coordinator::{Action, Coordinator, FleetFile, FleetView, HistoryState, Submission};
use gerrow_configuration::{Configuration, GatewayReplicas, PublicKey};
use gerrow_protocol::keys::VerifyingKeys;
use gerrow_record::{LawHash, ProcessSet};
pub use planner::Change;
pub use records::{Host, Inventory, Records};
use serde::{Deserialize, Serialize};

/// How many gateways a fleet can have beyond those of its base layout.
pub const MAX_ADDED_GATEWAY_COUNT: usize = 16;

/// What the gateway's key file and fleet file specify. No change alters it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Settings {
    pub gateway_index: usize,
    /// For each gateway of the base layout, the hosts of its replicas there.
    pub gateway_hosts: Vec<Vec<usize>>,
    /// `None` for that of the base layout.
    pub gateway_count: Option<usize>,
    /// By gateway index, the replicas that `gerrow keygen` has assigned since the base layout.
    pub gateway_replicas: BTreeMap<usize, GatewayReplicas>,
    /// Has the current secret, number of lanes and grouping of processes. `None` selects the first base configuration.
    pub template: Option<Configuration>,
    /// By host index. It is empty unless the fleet has had an earlier secret.
    pub public_keys: BTreeMap<usize, PublicKey>,
    /// By aircraft, those of the key files. It is empty unless the fleet has had an earlier secret.
    pub base_verifying_keys: BTreeMap<u32, VerifyingKeys>,
    /// Whether each gateway has the keys of every aircraft.
    pub has_shared_gateway_keys: bool,
    pub max_aircraft_count: u32,
    /// The port rows that the base layout leaves unused.
    pub free_port_rows: Range<usize>,
    /// The onboard processes that are wired to their host.
    pub pinned: ProcessSet,
    /// The [`Balancer`] then only measures.
    pub are_automatic_moves_disabled: bool,
    /// The last in this replica's key file.
    pub authority_generation: u8,
    /// Of the gateway's own executable; see [`gerrow_api::changes::BuildDescription`].
    pub law_hash: LawHash,
    pub interface_hash: String,
    /// See [`gerrow_api::changes::DesiredFleet::fixed_settings`].
    pub fixed_settings: BTreeMap<String, String>,
}

impl Settings {
    /// Returns the number of gateways that this one connects to, itself included.
    pub fn count_gateways(&self) -> usize {
        self.gateway_count.unwrap_or(self.gateway_hosts.len())
    }

    pub fn is_added_gateway(&self, gateway_index: usize) -> bool {
        gateway_index >= self.gateway_hosts.len()
    }
}
