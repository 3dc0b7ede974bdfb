//! A fleet: which processes exist, on which host each runs, and at which address.

mod addresses;
mod desired;
mod file;
mod identity;
mod keys;
mod layout;
mod live;
mod placement;
mod registry;
mod secret;
pub mod supervisor;

use std::collections::BTreeSet;
use std::fmt;
use std::net::{Ipv4Addr, SocketAddr};
use std::ops::Range;
use std::path::PathBuf;

use anyhow::ensure;
pub use gerrow_configuration::{FileHash, MAX_RELEASE_BYTES};
use gerrow_law::LawDescription;
use gerrow_protocol::config::{Fingerprint, Tuning};
use gerrow_record::{LawHash, Process, TailNumbers, Topology};
use gerrow_relay::MAX_LINK_COUNT;

pub use addresses::AddressBook;
pub use file::{DisabledRelays, read_bounded_file};
pub use identity::{read_fleet_id, read_or_create_fleet_id};
pub use keys::{GatewayKeys, HostKeys};
pub use live::{LiveConfigurations, MAX_ADDED_HOST_COUNT};
pub use placement::{Placement, compute_gateway_aircraft};
pub use registry::KeyRegistry;
pub use secret::{peek_mirrored_secret, read_hexadecimal_key, read_mirrored_secret, read_or_create_secret};

pub const MAX_AIRCRAFT_COUNT: u32 = 100_000;
/// With 12 hosts or more, 4,000 aircraft then stay below port 16384.
pub const DEFAULT_BASE_PORT: u16 = 6000;
/// Above the well-known UDP ports, MAVLink's included, which other programs bind on every address.
const LOCAL_BASE_PORT: u16 = 16_384;

/// The replicas of a gateway that survives the loss of one.
const REPLICA_COUNT: usize = 3;
/// The fewest onboard hosts on which an aircraft's five computers are apart.
const MIN_REDUNDANT_HOST_COUNT: usize = 5;

/// The keys of `[tuning]` in 0.1.0, which chose the message pattern.
const REMOVED_TUNING_KEYS: [&str; 9] = [
    "sample_receivers",
    "exchange_receivers",
    "agree_before_computing",
    "vote_to_standby",
    "standby_delivers",
    "confirm_to_channels",
    "use_background_lane",
    "duplicate_deliveries",
    "sign_votes",
];

/// Names the upgrade step for a removed key in the `tuning` table of a parsed fleet or scenario `file`.
pub fn refuse_removed_tuning(file: &toml::Table) -> anyhow::Result<()> {
    match REMOVED_TUNING_KEYS.iter().find(|key| file.get("tuning").and_then(|tuning| tuning.get(key)).is_some()) {
        Some(key) => {
            anyhow::bail!("tuning.{key} was removed, since surface_lanes sets the message pattern; delete the key")
        }
        None => Ok(()),
    }
}

/// Adds the default for several hosts to the `tuning` table of a parsed fleet or scenario `file`.
pub fn add_multi_host_tuning(file: &mut toml::Table) {
    if let Some(tuning) = file.entry("tuning").or_insert(toml::Table::new().into()).as_table_mut() {
        tuning.entry("hop_delay_us").or_insert(Tuning::SEVERAL_HOSTS.hop_delay_us.into());
    }
}

/// One process as seen from one aircraft. A gateway has one for each of its aircraft.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ProcessId {
    pub aircraft: u32,
    pub process: Process,
}

impl fmt::Display for ProcessId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        if Process::RELAYS.contains(&self.process) {
            return self.process.fmt(formatter);
        }
        write!(formatter, "{} of aircraft {}", self.process, self.aircraft)
    }
}

/// Where a gateway's replica serves its HTTP API. For port 0 the supervisor picks a free port and keeps it across
/// restarts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ApiAddress {
    Fixed(SocketAddr),
    /// This port on its host's address.
    HostPort(u16),
    /// This port on its host's address if that is a loopback address, and otherwise on 127.0.0.1.
    LoopbackPort(u16),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct GatewaySettings {
    /// The host of each replica: one or three.
    pub host_indexes: Vec<usize>,
    pub api_address: ApiAddress,
    /// Requires tokens on loopback too.
    pub requires_tokens: bool,
    /// Where an earlier release kept the tokens; by default `tokens.json` in the host's directory.
    pub token_file: Option<PathBuf>,
    /// The token of a scenario's client.
    pub runner_token: Option<String>,
    pub mavlink_base_port: Option<u16>,
    /// Holds the 32-byte key as hexadecimal.
    pub mavlink_signing_key_file: Option<PathBuf>,
    pub mavlink_unsigned_setpoints: bool,
}

impl GatewaySettings {
    pub fn new(host_indexes: Vec<usize>, api_address: ApiAddress) -> Self {
        Self {
            host_indexes,
            api_address,
            requires_tokens: false,
            token_file: None,
            runner_token: None,
            mavlink_base_port: None,
            mavlink_signing_key_file: None,
            mavlink_unsigned_setpoints: false,
        }
    }
}

/// How a scenario uses a plain list of hosts. Each `None` gets a default that follows from their number.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct HostAllocation {
    pub topology: Option<Topology>,
    /// Of each gateway.
    pub replica_count: Option<usize>,
    /// Hosts that run only gateways.
    pub gateway_host_count: Option<usize>,
    /// Hosts that run only airframes.
    pub airframe_host_count: Option<usize>,
}

impl HostAllocation {
    pub fn get_topology(&self, host_count: usize, gateway_count: u32) -> Topology {
        self.topology.unwrap_or(get_default_topology(self.get_gateway_hosts(host_count, gateway_count).start))
    }

    fn count_replicas(&self, host_count: usize) -> usize {
        self.replica_count.unwrap_or(get_default_replica_count(host_count))
    }

    /// Returns the hosts that run only gateways. The onboard hosts precede them, and the airframe hosts follow.
    fn get_gateway_hosts(&self, host_count: usize, gateway_count: u32) -> Range<usize> {
        let total_replica_count = gateway_count as usize * self.count_replicas(host_count);
        // A sixth of the hosts, while six remain. The airframes come first, since physics stops with its machine.
        let reserved_count = (host_count / 6).min(host_count.saturating_sub(6));
        let default_count = if total_replica_count < reserved_count { total_replica_count } else { 0 };
        let count = self.gateway_host_count.unwrap_or(default_count);
        let end = host_count.saturating_sub(self.airframe_host_count.unwrap_or(reserved_count.saturating_sub(count)));
        end.saturating_sub(count)..end
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Fleet {
    pub aircraft_count: u32,
    /// Those that the fleet file lists.
    pub retired_aircraft: BTreeSet<u32>,
    pub tail_numbers: TailNumbers,
    /// The network interface of each ground link of a relay. With none, it has one link, from its host's address.
    pub ground_interfaces: Vec<String>,
    /// Host names or IPv4 addresses.
    pub hosts: Vec<String>,
    /// The first this many hosts run onboard processes; the others run only gateways and airframes.
    pub onboard_host_count: usize,
    /// If it is empty, each airframe is on one of its aircraft's onboard hosts.
    pub airframe_host_indexes: Vec<usize>,
    pub topology: Topology,
    pub placement: Placement,
    /// Each host's lowest UDP port.
    pub base_port: u16,
    /// Those of the base layout own consecutive, equal ranges of its aircraft. Any added ones follow.
    pub gateways: Vec<GatewaySettings>,
    pub tuning: Tuning,
    /// Whether the gateways move processes off slow and dead hosts. Only they read it.
    pub has_automatic_moves: bool,
    pub live: LiveConfigurations,
}

fn get_default_topology(onboard_host_count: usize) -> Topology {
    if onboard_host_count >= MIN_REDUNDANT_HOST_COUNT { Topology::THREE_LANES } else { Topology::ONE_LANE }
}

fn get_default_replica_count(host_count: usize) -> usize {
    if host_count >= REPLICA_COUNT { REPLICA_COUNT } else { 1 }
}

impl Fleet {
    /// Returns a fleet on a random loopback address, so that it can't clash with another on this machine.
    pub fn create_local(aircraft_count: u32, gateway_count: u32, topology: Option<Topology>) -> Self {
        let [second, third, fourth] = [(); 3].map(|()| rand::random_range(1..255));
        let hosts = vec![Ipv4Addr::new(127, second, third, fourth).to_string()];
        let allocation = HostAllocation { topology, ..HostAllocation::default() };
        Self { base_port: LOCAL_BASE_PORT, ..Self::create_for_hosts(hosts, aircraft_count, gateway_count, allocation) }
    }

    /// Returns a fleet whose gateways have their API on a free loopback port.
    pub fn create_for_hosts(
        hosts: Vec<String>,
        aircraft_count: u32,
        gateway_count: u32,
        allocation: HostAllocation,
    ) -> Self {
        let (host_count, replica_count) = (hosts.len(), allocation.count_replicas(hosts.len()));
        let gateway_hosts = allocation.get_gateway_hosts(host_count, gateway_count);
        let onboard_host_count = gateway_hosts.start;
        let candidates = if gateway_hosts.is_empty() { 0..onboard_host_count } else { gateway_hosts.clone() };
        let create_gateway = |index| {
            let host_indexes = candidates.clone().cycle().skip(index * replica_count).take(replica_count).collect();
            GatewaySettings::new(host_indexes, ApiAddress::LoopbackPort(0))
        };
        Self {
            aircraft_count,
            hosts,
            onboard_host_count,
            airframe_host_indexes: (gateway_hosts.end..host_count).collect(),
            topology: allocation.get_topology(host_count, gateway_count),
            placement: Placement::default(),
            base_port: DEFAULT_BASE_PORT,
            gateways: (0..gateway_count as usize).map(create_gateway).collect(),
            tuning: Tuning::default(),
            has_automatic_moves: true,
            live: LiveConfigurations::default(),
            tail_numbers: TailNumbers::default(),
            retired_aircraft: BTreeSet::new(),
            ground_interfaces: Vec::new(),
        }
    }

    /// The other methods may panic unless this succeeds.
    pub fn validate_ranges(&self) -> anyhow::Result<()> {
        let Self { aircraft_count, base_port, .. } = *self;
        ensure!(
            (1..=MAX_AIRCRAFT_COUNT).contains(&aircraft_count),
            "aircraft is {aircraft_count}; expected 1 to {MAX_AIRCRAFT_COUNT}"
        );
        ensure!(
            (1..=self.hosts.len()).contains(&self.onboard_host_count),
            "hosts is empty, or has only gateway and airframe hosts; expected at least one onboard host"
        );
        let link_count = self.ground_interfaces.len();
        ensure!(
            link_count <= MAX_LINK_COUNT,
            "ground_interfaces has {link_count} names; expected at most {MAX_LINK_COUNT}"
        );
        for name in &self.ground_interfaces {
            ensure!(
                (1..=15).contains(&name.len()),
                "ground_interfaces has {name:?}; expected an interface name of 1 to 15 bytes"
            );
        }
        for (aircraft, tail_number) in self.tail_numbers.iter_entries() {
            ensure!(
                aircraft < aircraft_count,
                "the tail number {tail_number} is for aircraft {aircraft}; the fleet has {aircraft_count}, numbered from 0"
            );
        }
        if let Some(aircraft) = self.retired_aircraft.range(aircraft_count..).next() {
            anyhow::bail!("retired_aircraft lists {aircraft}; the fleet has {aircraft_count}, numbered from 0");
        }
        ensure!(
            self.placement == Placement::SixMachines || self.topology.has_redundant_lanes(),
            "placement is \"three_machines\", which needs `surface_lanes = 3`"
        );
        ensure!(!self.gateways.is_empty(), "the fleet has no gateway; expected at least one");
        let mut lowercase_names = BTreeSet::new();
        for host in &self.hosts {
            let is_name_character = |character: char| character.is_ascii_alphanumeric() || "-_.".contains(character);
            let is_name = host.starts_with(char::is_alphanumeric) && host.chars().all(is_name_character);
            ensure!(is_name, "host {host:?} is not a host name or an IPv4 address");
            ensure!(lowercase_names.insert(host.to_ascii_lowercase()), "host {host} is listed twice");
        }
        for GatewaySettings { host_indexes, .. } in self.get_base_gateways() {
            let is_repeated = (1..host_indexes.len()).any(|index| host_indexes[..index].contains(&host_indexes[index]));
            ensure!(
                matches!(host_indexes.len(), 1 | REPLICA_COUNT) && !is_repeated,
                "a gateway's hosts are {:?}; expected 1 or {REPLICA_COUNT} different hosts",
                host_indexes.iter().map(|&index| &self.hosts[index]).collect::<Vec<_>>()
            );
        }
        let port_count = self.count_ports();
        ensure!(
            base_port > 0 && usize::from(base_port) + port_count <= 1 << 16,
            "each host needs {port_count} UDP ports from base port {base_port}, which do not fit between 1 and 65535; \
             use another base port, fewer aircraft or more hosts"
        );
        self.tuning.validate_ranges().map_err(anyhow::Error::msg)
    }

    /// Returns the highest index, since a removed host's name may be used again.
    pub fn find_host(&self, name: &str) -> Option<usize> {
        let added_hosts = self.live.added_hosts.iter().map(|(&index, host)| (index, host));
        Some(self.hosts.iter().enumerate().chain(added_hosts).rfind(|(_, host)| host.eq_ignore_ascii_case(name))?.0)
    }

    /// Returns the hashes of `law` and of the values that all hosts must share.
    pub fn compute_fingerprint(&self, law: &LawDescription) -> anyhow::Result<Fingerprint> {
        let truncate_hash = |hash: blake3::Hash| std::array::from_fn(|index| hash.as_bytes()[index]);
        let gateway_hosts: Vec<_> = self.get_base_gateways().iter().map(|gateway| &gateway.host_indexes).collect();
        let Self { aircraft_count, onboard_host_count, topology, base_port, tuning, .. } = *self;
        let configuration = (
            aircraft_count,
            onboard_host_count,
            &self.airframe_host_indexes,
            (topology, self.placement),
            base_port,
            gateway_hosts,
            tuning,
        );
        Ok(Fingerprint {
            law: LawHash::compute_from(law).0.to_le_bytes(),
            configuration: truncate_hash(blake3::hash(&postcard::to_stdvec(&configuration)?)),
        })
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use super::*;

    pub(crate) fn create_fleet(host_count: usize, aircraft_count: u32, topology: Topology) -> Fleet {
        let hosts = (0..host_count).map(|index| format!("127.0.1.{}", index + 1)).collect();
        Fleet::create_for_hosts(
            hosts,
            aircraft_count,
            1,
            HostAllocation { topology: Some(topology), ..HostAllocation::default() },
        )
    }

    #[test]
    fn impossible_fleets_are_refused() {
        let default = HostAllocation::default();
        for (hosts, aircraft_count, allocation, expected) in [
            ("a", 0, default, "aircraft is 0"),
            ("", 1, default, "hosts is empty"),
            ("a", 4000, default, "96009 UDP ports"),
            ("a A", 1, default, "listed twice"),
            ("../a", 1, default, "not a host name"),
            ("a b", 1, HostAllocation { airframe_host_count: Some(9), ..default }, "at least one onboard host"),
            ("a b c", 1, HostAllocation { gateway_host_count: Some(2), ..default }, "3 different hosts"),
        ] {
            let fleet = Fleet::create_for_hosts(
                hosts.split_whitespace().map(String::from).collect(),
                aircraft_count,
                1,
                allocation,
            );
            let error = fleet.validate_ranges().unwrap_err().to_string();
            assert!(error.contains(expected), "{error}");
        }
    }
}
