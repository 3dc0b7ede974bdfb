//! What a gateway is given when it starts.

use std::net::{IpAddr, SocketAddr};
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use gerrow_law::LawDescription;
use gerrow_protocol::config::NodeConfig;
use gerrow_record::Process;
use serde::{Deserialize, Serialize};

use crate::FleetId;

pub struct GatewayConfig {
    /// `None` with a key file that is older than fleet IDs.
    pub fleet_id: Option<FleetId>,
    /// Consecutive aircraft, in ascending order.
    pub aircraft: Vec<AircraftLink>,
    /// Names the fields of samples and outputs.
    pub law: LawDescription,
    /// The UDP address on which the gateway talks to all of its aircraft.
    pub link_address: SocketAddr,
    /// The TCP address of the HTTP API. The MAVLink ports use the same IP address.
    pub listen_address: SocketAddr,
    /// Every replica of the journal, in the same order on each. It is empty or has one element for a group of one.
    pub replicas: Vec<ReplicaLink>,
    /// The index of this process in `replicas`.
    pub replica_index: usize,
    /// Holds the journal and the MAVLink adapter's state.
    pub data_directory: PathBuf,
    /// The file of `gerrow token`. Tokens are required if it exists, and beyond loopback.
    pub token_file: PathBuf,
    /// The host's [`crate::operators::UsedTokens`].
    pub token_usage_file: PathBuf,
    /// Aircraft N speaks MAVLink on this port plus N.
    pub mavlink_base_port: Option<u16>,
    pub mavlink_signing_key: Option<[u8; 32]>,
    /// The ring that receives the gateway's events, which tells whether they reach the flight record.
    pub recorder_ring: Option<gerrow_runtime::recorder::Ring>,
    /// Also record `Submitted`, `Acknowledged` and `Reported` as [`Process::CLIENT`], for clients without a recorder.
    pub record_client_events: bool,
    /// Set it, from a signal handler for example, to stop the gateway within 100 ms.
    pub stop_requested: Arc<AtomicBool>,
}

pub struct AircraftLink {
    /// Holds the gateway's keys for this aircraft. Local time is `CLOCK_MONOTONIC`.
    pub node: NodeConfig,
    /// By process index: the address of the prompt socket, then that of the background socket.
    pub addresses: [[SocketAddr; 2]; Process::PEER_COUNT],
}

impl AircraftLink {
    pub(crate) fn get_host(&self, process: Process) -> IpAddr {
        self.addresses[process.get_index()][0].ip()
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub struct ReplicaLink {
    /// Its machine, as the fleet file names it.
    pub host: String,
    /// The TCP address on which the replica listens to its peers.
    pub address: SocketAddr,
    /// The base URL of its HTTP API.
    pub url: String,
    /// The key that it shares with this process.
    pub key: [u8; 32],
}

/// An error in the user's settings, which no restart fixes.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct InvalidSettings(pub String);
