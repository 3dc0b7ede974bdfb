//! A fleet: which processes exist, on which host each runs, and at which address.
//!
//! Placement and ports are arithmetic on the aircraft number, so every host derives them from the same few values
//! and no coordinator is needed.

mod addresses;
mod file;
mod keys;
pub mod supervisor;

use std::collections::BTreeSet;
use std::fmt;
use std::net::{Ipv4Addr, SocketAddr};
use std::ops::Range;
use std::path::PathBuf;

use anyhow::{Context, ensure};
use gerrow_law::LawDescription;
use gerrow_protocol::config::{Fingerprint, Tuning};
use gerrow_record::Process;

pub use addresses::AddressBook;
pub use file::{DisabledRelays, read_bounded_file};
pub use keys::{HostKeys, read_hexadecimal_key, read_or_create_secret};

pub const MAX_AIRCRAFT_COUNT: u32 = 100_000;
/// With 12 hosts or more, 4,000 aircraft then stay below port 16384.
pub const DEFAULT_BASE_PORT: u16 = 6000;
/// Above the well-known UDP ports, MAVLink's included, which other programs bind on every address.
const LOCAL_BASE_PORT: u16 = 16_384;

/// A gateway receives about 1/70 of the datagrams that its aircraft send and receive. With this many hosts for each
/// gateway, sharing one would add more to that host's load than giving it up adds to every other's.
const MIN_HOSTS_PER_GATEWAY_HOST: usize = 10;

/// About this many aircraft with the same placement share a phase, so that their datagrams between two machines share
/// packets and wake-ups (journal/packet-sharing.md).
const PHASE_GROUP_SIZE: u32 = 8;

/// An aircraft's computers that each have a machine to themselves. `controller:0` is with the sensors and actuators: the
/// aircraft can't fly without that machine anyway, and a frame then crosses the network twice instead of three times.
const REMOTE_COMPUTERS: [Process; 4] =
    [Process::CHANNELS[0], Process::CHANNELS[1], Process::CHANNELS[2], Process::CONTROLLERS[1]];

/// Adds the defaults for several hosts to the `tuning` table of a parsed fleet or scenario `file`. Between machines a
/// frame has time for one repair at most, so the first attempt must mask a slow or dead machine and a loss.
pub fn add_multi_host_tuning(file: &mut toml::Table) {
    if let Some(tuning) = file.entry("tuning").or_insert(toml::Table::new().into()).as_table_mut() {
        tuning.entry("sample_receivers").or_insert(3.into());
        tuning.entry("exchange_receivers").or_insert(2.into());
        tuning.entry("standby_delivers").or_insert(true.into());
        tuning.entry("duplicate_deliveries").or_insert(false.into());
    }
}

/// Returns the aircraft that share a gateway with `aircraft`.
pub fn compute_gateway_aircraft(aircraft: u32, aircraft_count: u32, gateway_count: u32) -> Range<u32> {
    let range_length = aircraft_count.div_ceil(gateway_count);
    let first = aircraft / range_length * range_length;
    first..aircraft_count.min(first + range_length)
}

/// One process as seen from one aircraft. A gateway has one for each of its aircraft.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ProcessId {
    pub aircraft: u32,
    pub process: Process,
}

impl fmt::Display for ProcessId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} of aircraft {}", self.process, self.aircraft)
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct GatewaySettings {
    pub host_index: usize,
    /// The address of the HTTP API. For port 0 the supervisor picks a free port and keeps it across restarts.
    pub listen_address: SocketAddr,
    /// By default `tokens.json` in the host's directory.
    pub token_file: Option<PathBuf>,
    pub mavlink_base_port: Option<u16>,
    /// Holds the 32-byte key as hexadecimal.
    pub mavlink_signing_key_file: Option<PathBuf>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Fleet {
    pub aircraft_count: u32,
    /// Host names or IPv4 addresses.
    pub hosts: Vec<String>,
    /// The first this many hosts run onboard processes; the others run only gateways.
    pub onboard_host_count: usize,
    /// Each host's lowest UDP port.
    pub base_port: u16,
    /// They own consecutive, equal ranges of aircraft.
    pub gateways: Vec<GatewaySettings>,
    pub tuning: Tuning,
}

impl Fleet {
    /// Returns a fleet on a random loopback address, so that it can't clash with another on this machine.
    pub fn create_local(aircraft_count: u32, gateway_count: u32) -> Self {
        let [second, third, fourth] = [(); 3].map(|()| rand::random_range(1..255));
        let address = Ipv4Addr::new(127, second, third, fourth);
        let mut fleet = Self::create_for_hosts(vec![address.to_string()], aircraft_count, gateway_count);
        fleet.gateways.iter_mut().for_each(|gateway| gateway.listen_address.set_ip(address.into()));
        Self { base_port: LOCAL_BASE_PORT, ..fleet }
    }

    /// Returns a fleet whose gateways have their API on a free loopback port. They get the last of `hosts` to
    /// themselves if there are enough, and are otherwise spread over all.
    pub fn create_for_hosts(hosts: Vec<String>, aircraft_count: u32, gateway_count: u32) -> Self {
        let has_gateway_hosts = hosts.len() >= MIN_HOSTS_PER_GATEWAY_HOST * gateway_count as usize;
        let onboard_host_count = hosts.len() - if has_gateway_hosts { gateway_count as usize } else { 0 };
        let create_gateway = |index: u32| GatewaySettings {
            host_index: if has_gateway_hosts {
                onboard_host_count + index as usize
            } else {
                index as usize * hosts.len() / gateway_count as usize
            },
            listen_address: (Ipv4Addr::LOCALHOST, 0).into(),
            token_file: None,
            mavlink_base_port: None,
            mavlink_signing_key_file: None,
        };
        let gateways = (0..gateway_count).map(create_gateway).collect();
        let tuning = Tuning::default();
        Self { aircraft_count, hosts, onboard_host_count, base_port: DEFAULT_BASE_PORT, gateways, tuning }
    }

    /// The other methods may panic unless this succeeds.
    pub fn validate_ranges(&self) -> anyhow::Result<()> {
        let Self { aircraft_count, base_port, .. } = *self;
        ensure!(
            (1..=MAX_AIRCRAFT_COUNT).contains(&aircraft_count),
            "aircraft is {aircraft_count}; expected 1 to {MAX_AIRCRAFT_COUNT}"
        );
        ensure!((1..=self.hosts.len()).contains(&self.onboard_host_count), "hosts is empty; expected at least one");
        ensure!(!self.gateways.is_empty(), "the fleet has no gateway; expected at least one");
        for (index, host) in self.hosts.iter().enumerate() {
            let is_name_character = |character: char| character.is_ascii_alphanumeric() || "-_.".contains(character);
            let is_name = host.starts_with(char::is_alphanumeric) && host.chars().all(is_name_character);
            ensure!(is_name, "host {host:?} is not a host name or an IPv4 address");
            ensure!(self.find_host(host) == Some(index), "host {host} is listed twice");
        }
        let port_count = self.count_ports();
        ensure!(
            base_port > 0 && usize::from(base_port) + port_count <= 1 << 16,
            "each host needs {port_count} UDP ports from base port {base_port}, which do not fit between 1 and 65535; \
             use another base port, fewer aircraft or more hosts"
        );
        self.tuning.validate_ranges().map_err(anyhow::Error::msg)
    }

    pub fn find_host(&self, name: &str) -> Option<usize> {
        self.hosts.iter().position(|host| host.eq_ignore_ascii_case(name))
    }

    /// Returns the index of the host that runs the process. The airframe is with the sensors and actuators.
    pub fn get_host(&self, id: ProcessId) -> usize {
        if id.process == Process::GATEWAY {
            return self.gateways[self.get_gateway_index(id.aircraft)].host_index;
        }
        // Consecutive aircraft start on consecutive hosts, so each host gets an equal number of each process, with
        // phases from all over the frame. The stride keeps a fleet with fewer aircraft than hosts spread out.
        let unit = REMOTE_COMPUTERS.iter().position(|&remote| remote == id.process).unwrap_or(REMOTE_COMPUTERS.len());
        let stride = (self.onboard_host_count / (REMOTE_COMPUTERS.len() + 1)).max(1);
        (id.aircraft as usize + unit * stride) % self.onboard_host_count
    }

    /// Returns the aircraft's phase in the frame, as an index and the number of phases.
    pub fn get_phase(&self, aircraft: u32) -> (u32, u32) {
        let phase_count = self.count_groups_per_host() * self.onboard_host_count as u32;
        (aircraft % phase_count, phase_count.min(self.aircraft_count))
    }

    /// Returns into how many phase groups the aircraft with one placement are divided.
    fn count_groups_per_host(&self) -> u32 {
        let host_count = self.onboard_host_count as u32;
        let group_size = if host_count == 1 { 1 } else { PHASE_GROUP_SIZE };
        (self.aircraft_count / host_count).div_ceil(group_size).max(1)
    }

    /// Returns whether the process is on the host of its aircraft's sensors and actuators.
    pub fn is_with_actuators(&self, id: ProcessId) -> bool {
        self.get_host(id) == self.get_host(ProcessId { process: Process::SURFACES, ..id })
    }

    /// Returns the value of `Manifest::placement`.
    pub fn list_placement(&self) -> Vec<[u32; gerrow_record::Topology::ONE_LANE.count_peers()]> {
        let place_aircraft = |aircraft| {
            std::array::from_fn(|index| {
                Process::from_index(index).map_or(0, |process| self.get_host(ProcessId { aircraft, process }) as u32)
            })
        };
        if self.hosts.len() == 1 { Vec::new() } else { (0..self.aircraft_count).map(place_aircraft).collect() }
    }

    /// Returns the host's processes in ascending order, with a gateway once for each of its aircraft.
    pub fn iter_processes(&self, host_index: usize) -> impl Iterator<Item = ProcessId> {
        let processes = Process::iter_onboard().chain([Process::GATEWAY, Process::AIRFRAME]);
        (0..self.aircraft_count)
            .flat_map(move |aircraft| processes.clone().map(move |process| ProcessId { aircraft, process }))
            .filter(move |&id| self.get_host(id) == host_index)
    }

    /// Returns the aircraft that have a process on the host.
    pub fn list_aircraft(&self, host_index: usize) -> BTreeSet<u32> {
        self.iter_processes(host_index).map(|id| id.aircraft).collect()
    }

    pub fn get_gateway_index(&self, aircraft: u32) -> usize {
        aircraft as usize / self.get_gateway_aircraft(0).len()
    }

    /// Returns the aircraft that share a gateway with `aircraft`.
    pub fn get_gateway_aircraft(&self, aircraft: u32) -> Range<u32> {
        compute_gateway_aircraft(aircraft, self.aircraft_count, self.gateways.len() as u32)
    }

    /// Returns how many UDP ports from `base_port` on a host may use.
    pub fn count_ports(&self) -> usize {
        let row_count = (self.aircraft_count as usize).div_ceil(self.onboard_host_count);
        self.gateways.len() + row_count * 2 * Process::ONBOARD_COUNT
    }

    /// Returns the hashes of this executable, of `law` and of the values that all hosts must share.
    pub fn compute_fingerprint(&self, law: &LawDescription) -> anyhow::Result<Fingerprint> {
        let truncate_hash = |hash: blake3::Hash| std::array::from_fn(|index| hash.as_bytes()[index]);
        let executable = std::fs::File::open("/proc/self/exe").context("cannot read this executable")?;
        let gateway_hosts: Vec<_> = self.gateways.iter().map(|gateway| gateway.host_index).collect();
        let Self { aircraft_count, onboard_host_count, base_port, tuning, .. } = *self;
        let configuration = (aircraft_count, onboard_host_count, base_port, gateway_hosts, tuning);
        Ok(Fingerprint {
            build: truncate_hash(blake3::Hasher::new().update_reader(executable)?.finalize()),
            law: truncate_hash(blake3::hash(&postcard::to_stdvec(law)?)),
            configuration: truncate_hash(blake3::hash(&postcard::to_stdvec(&configuration)?)),
        })
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use std::collections::{HashMap, HashSet};

    use super::*;

    pub(crate) fn create_fleet(host_count: usize, aircraft_count: u32) -> Fleet {
        let hosts = (0..host_count).map(|index| format!("127.0.1.{}", index + 1)).collect();
        Fleet::create_for_hosts(hosts, aircraft_count, 2)
    }

    #[test]
    fn computers_are_apart_and_the_load_is_balanced() {
        for host_count in 5..=64 {
            let fleet = create_fleet(host_count, 400);
            for (aircraft, hosts) in (0..).zip(fleet.list_placement()) {
                assert_eq!(hosts[..5].iter().collect::<HashSet<_>>().len(), 5);
                let airframe_host = fleet.get_host(ProcessId { aircraft, process: Process::AIRFRAME }) as u32;
                assert_eq!(hosts[5..Process::ONBOARD_COUNT], [airframe_host; 7]);
                assert_eq!(hosts[Process::CONTROLLERS[0].get_index()], airframe_host);
            }
            let host_count = fleet.onboard_host_count;
            for host_index in 0..host_count {
                let count = fleet.iter_processes(host_index).filter(|id| id.process != Process::GATEWAY).count();
                assert!((13 * (400 / host_count)..=13 * 400usize.div_ceil(host_count)).contains(&count));
            }
        }
    }

    #[test]
    fn aircraft_share_a_phase_only_with_the_same_placement() {
        assert_eq!(create_fleet(1, 400).get_phase(399), (399, 400));
        for (host_count, aircraft_count) in [(6, 4), (6, 400), (50, 400), (500, 4000)] {
            let fleet = create_fleet(host_count, aircraft_count);
            let mut groups = HashMap::<_, Vec<_>>::new();
            for (aircraft, hosts) in (0..).zip(fleet.list_placement()) {
                groups.entry(fleet.get_phase(aircraft).0).or_default().push(hosts[0]);
            }
            assert_eq!(groups.len() as u32, fleet.get_phase(0).1);
            assert!(groups.values().all(|hosts| hosts.len() <= 9 && hosts.iter().all(|&host| host == hosts[0])));
        }
    }

    #[test]
    fn impossible_fleets_are_refused() {
        let get_error = |fleet: Fleet| fleet.validate_ranges().unwrap_err().to_string();
        assert!(get_error(create_fleet(1, 0)).contains("aircraft is 0"));
        assert!(get_error(create_fleet(0, 1)).contains("hosts is empty"));
        assert!(get_error(create_fleet(1, 4000)).contains("96002 UDP ports"));
        assert!(get_error(Fleet::create_for_hosts(vec!["a".into(), "A".into()], 1, 1)).contains("listed twice"));
        assert!(get_error(Fleet::create_for_hosts(vec!["../a".into()], 1, 1)).contains("not a host name"));
    }
}
