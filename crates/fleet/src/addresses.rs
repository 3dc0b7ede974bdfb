//! The UDP address of each process.

use std::collections::HashMap;
use std::fmt::Display;
use std::net::{Ipv4Addr, SocketAddr, SocketAddrV4, ToSocketAddrs};

use anyhow::{Context, bail, ensure};
use gerrow_record::Process;
use gerrow_runtime::host_aliases::get_alias;
use gerrow_runtime::{Endpoint, RelayAddresses, Routes};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use crate::{ApiAddress, Fleet, ProcessId};

/// A relay's prompt and background ports, and that of its ground link.
const RELAY_PORT_COUNT: usize = 3;

/// A host's ports, from `base_port` on: each gateway's ground link, three for each relay, two for each onboard process of each row,
/// and two for the device process. In each *row*, a host runs each process for at most one aircraft.
/// The rows that the base layout lacks follow the device process's ports.
impl Fleet {
    pub fn count_ports(&self) -> usize {
        self.get_row_offset(self.count_port_rows()) + 2
    }

    /// Returns the TCP port on which each supervisor answers the other hosts.
    pub fn get_status_port(&self) -> u16 {
        let is_api_port = |port: &u16| {
            self.get_base_gateways().iter().any(|gateway| match gateway.api_address {
                ApiAddress::Fixed(api) => api.port() == *port,
                ApiAddress::HostPort(api_port) | ApiAddress::LoopbackPort(api_port) => api_port == *port,
            })
        };
        let device_port = self.base_port + (self.count_ports() - 2) as u16;
        (0..=device_port).rfind(|port| !is_api_port(port)).expect("there are more ports than gateways")
    }

    /// Returns the number of rows of the base layout.
    pub(crate) fn count_port_rows(&self) -> usize {
        (self.aircraft_count as usize).div_ceil(self.onboard_host_count)
    }

    /// Returns the number of rows whose ports are below 65536, also after a change to three lanes.
    pub fn count_usable_port_rows(&self) -> usize {
        let port_count = (1 << 16) - usize::from(self.base_port) - self.get_row_offset(0) - 2;
        self.count_port_rows().max(port_count / (2 * (Process::PEER_COUNT - 1)))
    }

    /// An added gateway has the port of gateway 0, with which it shares no host.
    fn get_gateway_offset(&self, gateway_index: usize) -> usize {
        if gateway_index < self.get_base_gateways().len() { gateway_index } else { 0 }
    }

    /// Returns whether the fleet file gives the host by name, so that its address can change.
    pub(crate) fn is_named_host(&self, host_index: usize) -> bool {
        self.get_host_name(host_index).parse::<Ipv4Addr>().is_err()
    }

    fn get_row_offset(&self, row: usize) -> usize {
        self.get_base_gateways().len()
            + Process::RELAYS.len() * RELAY_PORT_COUNT
            + row * 2 * (self.topology.count_peers() - 1)
    }
}

/// The addresses of one replica of a gateway.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaAddresses {
    pub host_index: usize,
    /// UDP to the aircraft, and TCP to the other replicas.
    pub link: SocketAddrV4,
    pub api: SocketAddr,
}

/// A valid fleet with the address, or the [alias](gerrow_runtime::host_aliases), of each host.
#[derive(Clone, Debug)]
pub struct AddressBook {
    pub fleet: Fleet,
    /// By host index. Any other host has the address that its name spells, or else an alias.
    host_addresses: HashMap<usize, Ipv4Addr>,
    /// Of the base layout.
    port_row_count: usize,
    port_count: usize,
}

impl AddressBook {
    fn new(fleet: Fleet, host_addresses: HashMap<usize, Ipv4Addr>) -> Self {
        Self { port_row_count: fleet.count_port_rows(), port_count: fleet.count_ports(), fleet, host_addresses }
    }

    /// Resolves every name once, so the book has no alias.
    pub fn resolve_hosts(fleet: Fleet) -> anyhow::Result<Self> {
        fleet.validate_ranges()?;
        let host_addresses = fleet.hosts.par_iter().map(|host| resolve_host(host)).collect::<Result<Vec<_>, _>>()?;
        validate_addresses(&Vec::from_iter(fleet.hosts.iter().map(String::as_str).zip(host_addresses.clone())))?;
        Ok(Self::new(fleet, host_addresses.into_iter().enumerate().collect()))
    }

    /// Returns the book of host `own_index` of a valid fleet, with an alias for each other named host.
    pub(crate) fn create_with_aliases(fleet: Fleet, own_index: usize, own_address: Ipv4Addr) -> Self {
        Self::new(fleet, [(own_index, own_address)].into())
    }

    pub fn get_host_address(&self, host_index: usize) -> Ipv4Addr {
        let parse_name = || self.fleet.get_host_name(host_index).parse().unwrap_or(get_alias(host_index));
        self.host_addresses.get(&host_index).copied().unwrap_or_else(parse_name)
    }

    fn get_socket_address(&self, host_index: usize, port_offset: usize) -> SocketAddrV4 {
        SocketAddrV4::new(self.get_host_address(host_index), self.fleet.base_port + port_offset as u16)
    }

    /// Returns the endpoint of an onboard process, or of a gateway's replica: the one on host `own_host_index` if there
    /// is one, and otherwise the first.
    pub fn get_endpoint(&self, id: ProcessId, own_host_index: usize) -> Endpoint {
        let fleet = &self.fleet;
        let offsets = match fleet.topology.iter_onboard().position(|process| process == id.process) {
            Some(index) => {
                let row = fleet.get_slot(id).port_row;
                let trailing_port_count = self.port_count - fleet.get_row_offset(self.port_row_count);
                let skipped_count = if row < self.port_row_count { 0 } else { trailing_port_count };
                let offset = fleet.get_row_offset(row) + skipped_count + 2 * index;
                [offset, offset + 1]
            }
            None => [fleet.get_gateway_offset(fleet.get_gateway_index(id.aircraft)); 2],
        };
        let host_index = if fleet.is_on_host(id, own_host_index) { own_host_index } else { fleet.get_host(id) };
        let [prompt, background] = offsets.map(|offset| self.get_socket_address(host_index, offset));
        Endpoint { prompt, background }
    }

    /// A lane that the aircraft lacks gets the endpoint of the first.
    pub fn get_routes(&self, aircraft: u32, own_host_index: usize) -> Routes {
        let peers = std::array::from_fn(|index| {
            let process = self.fleet.topology.iter_peers().nth(index).unwrap_or(Process::SURFACES);
            self.get_endpoint(ProcessId { aircraft, process }, own_host_index)
        });
        let relays = [0, 1].map(|index| {
            self.get_relay_addresses(
                self.fleet.get_host(ProcessId { aircraft, process: Process::CONTROLLERS[index] }),
                index,
            )
        });
        Routes {
            peers,
            relays,
            gateway_replicas: self.list_replicas(aircraft).iter().map(|replica| replica.link).collect(),
        }
    }

    pub fn get_relay_addresses(&self, host_index: usize, relay_index: usize) -> RelayAddresses {
        let first_offset = self.fleet.get_base_gateways().len() + relay_index * RELAY_PORT_COUNT;
        let [prompt, background, ground] =
            [0, 1, 2].map(|index| self.get_socket_address(host_index, first_offset + index));
        RelayAddresses { bus: Endpoint { prompt, background }, ground }
    }

    /// Returns the replicas of the aircraft's gateway.
    pub fn list_replicas(&self, aircraft: u32) -> Vec<ReplicaAddresses> {
        self.list_gateway_replicas(self.fleet.get_gateway_index(aircraft))
    }

    pub(crate) fn list_gateway_replicas(&self, gateway_index: usize) -> Vec<ReplicaAddresses> {
        let gateway = &self.fleet.gateways[gateway_index];
        let get_addresses = |&host_index: &usize| ReplicaAddresses {
            host_index,
            link: self.get_socket_address(host_index, self.fleet.get_gateway_offset(gateway_index)),
            api: match (gateway.api_address, self.get_host_address(host_index)) {
                (ApiAddress::Fixed(address), _) => address,
                (ApiAddress::LoopbackPort(port), ip) if !ip.is_loopback() => (Ipv4Addr::LOCALHOST, port).into(),
                (ApiAddress::HostPort(port) | ApiAddress::LoopbackPort(port), ip) => (ip, port).into(),
            },
        };
        gateway.host_indexes.iter().map(get_addresses).collect()
    }

    /// Returns the endpoint of the process that serves the host's devices and airframes.
    pub fn get_device_endpoint(&self, host_index: usize) -> Endpoint {
        let [prompt, background] = [2, 1].map(|offset| self.get_socket_address(host_index, self.port_count - offset));
        Endpoint { prompt, background }
    }
}

/// Fails unless `hosts`, each with its address, can all reach each other.
pub(crate) fn validate_addresses(hosts: &[(impl Display, Ipv4Addr)]) -> anyhow::Result<()> {
    let is_loopback = hosts.iter().all(|(_, address)| address.is_loopback());
    let mut hosts_by_address = HashMap::new();
    for (host, address) in hosts {
        ensure!(
            address.octets()[0] != 0 && address.is_loopback() == is_loopback,
            "host {host} resolves to {address}, which the other hosts can't reach; give its IPv4 address instead"
        );
        if let Some(other) = hosts_by_address.insert(address, host) {
            bail!("hosts {other} and {host} both resolve to {address}");
        }
    }
    Ok(())
}

pub(crate) fn resolve_host(host: &str) -> anyhow::Result<Ipv4Addr> {
    let addresses = (host, 0).to_socket_addrs().with_context(|| format!("cannot resolve host {host}"))?;
    let ipv4_addresses = addresses.filter_map(|address| match address {
        SocketAddr::V4(address) => Some(*address.ip()),
        SocketAddr::V6(_) => None,
    });
    // Resolvers may rotate a name's addresses, and every host must pick the same one.
    let chosen = ipv4_addresses.min_by_key(|&address| (address.is_loopback(), address));
    chosen.with_context(|| format!("host {host} has no IPv4 address"))
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use gerrow_record::Topology;

    use super::*;
    use crate::tests::create_fleet;

    #[test]
    fn addresses_are_distinct_and_ports_stay_low() {
        for (host_count, aircraft_count) in [(1, 300), (3, 7), (5, 400), (14, 4000), (49, 4000), (200, 4000)] {
            for topology in [Topology::ONE_LANE, Topology::THREE_LANES] {
                let book = AddressBook::resolve_hosts(create_fleet(host_count, aircraft_count, topology)).unwrap();
                let ids = (0..aircraft_count)
                    .flat_map(|aircraft| topology.iter_onboard().map(move |process| ProcessId { aircraft, process }));
                let addresses: Vec<_> = (ids.map(|id| book.get_endpoint(id, 0)))
                    .chain((0..host_count).map(|host_index| book.get_device_endpoint(host_index)))
                    .flat_map(|endpoint| [endpoint.prompt, endpoint.background])
                    .chain(book.list_replicas(0).iter().map(|replica| replica.link))
                    .collect();
                assert!(addresses.iter().all(|address| address.port() < 16_384));
                assert_eq!(addresses.iter().collect::<HashSet<_>>().len(), addresses.len());
            }
        }
    }
}
