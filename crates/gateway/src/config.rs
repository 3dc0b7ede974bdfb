//! What a gateway is given when it starts.

use std::net::{Ipv4Addr, SocketAddr, SocketAddrV4};
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use gerrow_changes::{FleetFile, Inventory, Settings};
use gerrow_configuration::{Authority, AuthorityKey, Configuration};
use gerrow_journal::FleetId;
use gerrow_journal::replication::{MemberId, ReplicaLink};
use gerrow_law::LawDescription;
use gerrow_protocol::config::NodeConfig;
use gerrow_record::TailNumbers;
use serde::{Deserialize, Serialize};

pub struct GatewayConfig {
    /// `None` with a key file that is older than fleet IDs.
    pub fleet_id: Option<FleetId>,
    /// The gateway's aircraft before any change. It is empty for an added gateway.
    pub base_aircraft: Range<u32>,
    /// Those of `base_aircraft`, or aircraft 0 if that is empty, and then those that it has gained.
    pub aircraft: Vec<AircraftLink>,
    /// Of the whole fleet, before any change.
    pub tail_numbers: TailNumbers,
    /// Names the fields of samples and outputs.
    pub law: LawDescription,
    /// The UDP address on which the gateway talks to all of its aircraft.
    pub link_address: SocketAddr,
    /// The TCP address of the HTTP API. The MAVLink ports use the same IP address.
    pub listen_address: SocketAddr,
    /// The replicas of each of the fleet's gateways, in the same order on each. A key file of version 1 gives empty lists.
    pub gateways: Vec<Vec<ReplicaLink>>,
    /// This process, by its indexes in `gateways`.
    pub member: MemberId,
    /// Whether a change has given this machine the place of another replica.
    pub is_replacement: bool,
    /// Holds the journal and the MAVLink adapter's state.
    pub data_directory: PathBuf,
    pub access: crate::operators::AccessConfig,
    /// Aircraft N speaks MAVLink on this port plus N.
    pub mavlink_base_port: Option<u16>,
    pub mavlink_signing_key: Option<[u8; 32]>,
    /// Whether setpoints need no signing key. A link that reorders frames can then undo one.
    pub mavlink_unsigned_setpoints: bool,
    /// `None` with a key file that predates live changes.
    pub changes: Option<ChangeAuthority>,
    /// Returns, without waiting, what has changed since the last call.
    pub take_link_updates: Box<dyn FnMut() -> Option<LinkUpdate> + Send + Sync>,
    /// The ring that receives the gateway's events, which tells whether they reach the flight record.
    pub recorder_ring: Option<gerrow_runtime::recorder::Ring>,
    /// Also record `Submitted`, `Acknowledged` and `Reported` as [`Process::CLIENT`], for clients without a recorder.
    pub record_client_events: bool,
    /// Set it, from a signal handler for example, to stop the gateway within 100 ms.
    pub stop_requested: Arc<AtomicBool>,
}

/// What a gateway needs to change its aircraft in flight. It describes the base layout.
#[derive(Clone, Serialize, Deserialize)]
pub struct ChangeAuthority {
    pub authority: Authority,
    /// The root keys of the fleet's other secrets.
    pub earlier_root_keys: Vec<AuthorityKey>,
    /// Identifies the base layout. The records of another are ignored.
    pub layout_id: String,
    /// Version 0 of this gateway's aircraft.
    pub base_configurations: Vec<Configuration>,
    pub settings: Settings,
    pub inventory: Inventory,
    /// Without one, the tail numbers of each start replace the stored ones.
    pub fleet_file: Option<FleetFile>,
    /// By host index, its address or [alias](gerrow_runtime::host_aliases).
    pub host_addresses: Vec<Ipv4Addr>,
    /// The same on every host.
    pub status_port: u16,
}

pub struct LinkUpdate {
    /// Those whose aircraft have a newer configuration.
    pub aircraft: Vec<AircraftLink>,
    /// Replaces [`GatewayConfig::gateways`].
    pub gateways: Vec<Vec<ReplicaLink>>,
}

pub struct AircraftLink {
    /// Holds the gateway's keys for this aircraft. Local time is `CLOCK_MONOTONIC`.
    pub node: NodeConfig,
    /// False for an aircraft that is retired, or another gateway's.
    pub is_served: bool,
    /// Where each relay is expected until it has been heard.
    pub relay_addresses: [SocketAddrV4; 2],
}
