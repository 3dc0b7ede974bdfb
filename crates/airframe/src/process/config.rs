//! What a host's device process is given.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::path::PathBuf;

use gerrow_record::{Process, Topology};
use gerrow_runtime::Endpoint;
use serde::{Deserialize, Serialize};

use crate::link::AirframeLink;
use crate::network::DeviceKey;

#[derive(Clone, Serialize, Deserialize)]
pub struct DeviceProcessConfig {
    /// Seeds the turbulence.
    pub seed: u64,
    /// Stored in the checkpoint files.
    pub fleet_id: Option<u128>,
    /// The UDP address of external physics, which then replaces the built-in model.
    pub external: Option<SocketAddr>,
    pub host_index: usize,
    /// By host index, this host included.
    pub peers: BTreeMap<usize, PeerHost>,
    /// The aircraft that have a process or their airframe on this host.
    pub aircraft: BTreeMap<u32, AircraftPlacement>,
}

impl DeviceProcessConfig {
    pub fn get_endpoint(&self) -> Endpoint {
        self.peers[&self.host_index].endpoint
    }
}

/// A change of a running device process.
pub struct DeviceUpdate {
    /// The hosts of `aircraft`, by host index.
    pub peers: BTreeMap<usize, PeerHost>,
    /// `None` for an aircraft that has left this host.
    pub aircraft: BTreeMap<u32, Option<(AircraftPlacement, AirframeLink)>>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct PeerHost {
    /// Discrete actuators send to the prompt address, and the other hosts to the background address.
    pub endpoint: Endpoint,
    pub key: DeviceKey,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct AircraftPlacement {
    /// Of the aircraft's configuration.
    pub version: u64,
    pub topology: Topology,
    pub airframe_host: usize,
    /// The host index of each onboard process.
    pub hosts: BTreeMap<Process, usize>,
    /// The host indexes of the two groups of replicas.
    pub replicas: [Vec<usize>; 2],
    /// The earlier ones, while replicas move.
    pub leaving_replicas: Option<[Vec<usize>; 2]>,
    /// For the airframe's checkpoint, or a replica of it.
    pub data_directory: PathBuf,
}

impl AircraftPlacement {
    /// Returns the hosts whose device processes talk to the airframe's.
    pub(super) fn list_linked_hosts(&self) -> BTreeSet<usize> {
        let replica_hosts = self.leaving_replicas.iter().chain([&self.replicas]).flatten().flatten().copied();
        replica_hosts.chain(self.list_hosts(&[&Process::SENSORS, self.topology.get_lanes()].concat())).collect()
    }

    /// Returns the distinct hosts of `processes`.
    pub(super) fn list_hosts(&self, processes: &[Process]) -> Vec<usize> {
        let mut hosts: Vec<_> = processes.iter().map(|process| self.hosts[process]).collect();
        hosts.sort_unstable();
        hosts.dedup();
        hosts
    }
}
