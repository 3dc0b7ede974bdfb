//! The *base layout*: the values of the fleet file, at the first `gerrow keygen`, that decide where data is stored.
//!
//! P2: it never changes, since three blank memories look like a first flight, in which every old ID is new. Signed
//! configurations override it for one aircraft at a time. See `journal/decisions/fixed-base-layout.md`.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use gerrow_changes::FleetFile;
use gerrow_configuration::GatewayReplicas;
use gerrow_record::Topology;
use serde::{Deserialize, Serialize};

use crate::{ApiAddress, Fleet, GatewaySettings, Placement};

/// Followed by its index, the name of a host that a key file omits. A configuration that has the host supplies the name.
const UNNAMED_HOST_PREFIX: &str = "unnamed_host_";

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Layout {
    pub aircraft_count: u32,
    /// In lower case.
    pub hosts: Vec<String>,
    pub onboard_host_count: usize,
    pub airframe_host_indexes: Vec<usize>,
    pub surface_lanes: Topology,
    #[serde(default)]
    pub placement: Placement,
    pub gateway_host_indexes: Vec<Vec<usize>>,
}

impl Layout {
    pub fn new(fleet: &Fleet) -> Self {
        Self {
            aircraft_count: fleet.aircraft_count,
            hosts: fleet.hosts.iter().map(|host| host.to_ascii_lowercase()).collect(),
            onboard_host_count: fleet.onboard_host_count,
            airframe_host_indexes: fleet.airframe_host_indexes.clone(),
            surface_lanes: fleet.topology,
            placement: fleet.placement,
            gateway_host_indexes: fleet.gateways.iter().map(|gateway| gateway.host_indexes.clone()).collect(),
        }
    }

    pub fn compute_id(&self) -> String {
        hex::encode(&blake3::hash(&postcard::to_stdvec(self).expect("a vector can't be full")).as_bytes()[..8])
    }

    /// Returns the fleet with this layout and `topology`, and with the other values of `file`.
    pub fn apply_to(self, file: &Fleet, topology: Topology) -> Fleet {
        // A gateway that `gerrow apply` has removed has no table, and no host starts it.
        let absent = GatewaySettings::new(Vec::new(), ApiAddress::LoopbackPort(0));
        let tables = file.gateways.iter().chain(std::iter::repeat(&absent));
        let mut fleet = Fleet {
            aircraft_count: self.aircraft_count,
            hosts: self.hosts,
            onboard_host_count: self.onboard_host_count,
            airframe_host_indexes: self.airframe_host_indexes,
            topology,
            placement: self.placement,
            gateways: (self.gateway_host_indexes.into_iter().zip(tables))
                .map(|(host_indexes, table)| GatewaySettings { host_indexes, ..table.clone() })
                .collect(),
            tail_numbers: file.tail_numbers.select_below(self.aircraft_count),
            retired_aircraft: file.retired_aircraft.range(..self.aircraft_count).copied().collect(),
            ..file.clone()
        };
        fleet.live.base_topology = Some(self.surface_lanes);
        fleet
    }
}

/// What a key file says about the fleet.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct FleetDescription {
    pub layout_id: String,
    /// Without its `hosts` and `airframe_host_indexes`, with which the key files would grow quadratically.
    pub layout: Layout,
    pub host_count: usize,
    /// They have the highest indexes.
    pub airframe_host_count: usize,
    /// By host index, the gateways' hosts, and those with which this host shares an aircraft in the base layout.
    pub host_names: BTreeMap<usize, String>,
    pub topology: Topology,
    pub gateway_count: usize,
    /// By gateway index, the replicas that `gerrow keygen` has assigned since the base layout.
    pub gateway_replicas: BTreeMap<usize, GatewayReplicas>,
}

impl FleetDescription {
    /// Returns the base layout, with the other values of `file`.
    pub fn restore_fleet(&self, file: &Fleet, is_gateway_host: bool) -> Result<Fleet> {
        let [lane_count, key_lane_count] = [file.topology, self.topology].map(|topology| topology.get_lanes().len());
        ensure!(
            (lane_count, file.placement) == (key_lane_count, self.layout.placement),
            "the keys belong to a fleet file with `surface_lanes = {key_lane_count}` and `placement = {}`; use that file, or \
             this host's key file from `gerrow keygen` for the new one",
            toml::Value::try_from(self.layout.placement)?
        );
        ensure!(
            !is_gateway_host || file.gateways.len() >= self.gateway_count,
            "the keys belong to a fleet file with {} [[gateway]] tables, and this one has {}; use that file, or this host's \
             key file from `gerrow keygen --remove-gateways`",
            self.gateway_count,
            file.gateways.len()
        );
        let spellings = BTreeMap::from_iter(file.hosts.iter().map(|name| (name.to_ascii_lowercase(), name)));
        let get_name = |index| match self.host_names.get(&index) {
            Some(name) => spellings.get(name).copied().unwrap_or(name).clone(),
            None => format!("{UNNAMED_HOST_PREFIX}{index}"),
        };
        let layout = Layout {
            hosts: (0..self.host_count).map(get_name).collect(),
            airframe_host_indexes: (self.host_count - self.airframe_host_count..self.host_count).collect(),
            ..self.layout.clone()
        };
        let mut fleet = layout.apply_to(file, self.topology);
        let added_tables = file.gateways.iter().take(self.gateway_count).skip(fleet.gateways.len());
        added_tables.for_each(|table| fleet.add_gateway(table.clone()));
        fleet.live.gateway_count = Some(self.gateway_count);
        let host_names = spellings.into_keys().collect();
        fleet.live.file = Some(FleetFile { host_names, tail_numbers: file.tail_numbers.clone() });
        Ok(fleet)
    }
}

pub(crate) fn is_unnamed_host(name: &str) -> bool {
    name.starts_with(UNNAMED_HOST_PREFIX)
}
