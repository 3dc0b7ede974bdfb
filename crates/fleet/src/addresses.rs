//! The UDP address of each process.

use std::net::{Ipv4Addr, SocketAddr, SocketAddrV4, ToSocketAddrs};

use anyhow::{Context, bail, ensure};
use gerrow_record::Process;
use gerrow_runtime::{Endpoint, Routes};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use crate::{ApiAddress, Fleet, ProcessId};

/// A host's ports, from `base_port` on: each gateway's ground link, two for each onboard process of each row,
/// and two for the device process. In each *row* of as many aircraft as there are onboard hosts, a host
/// runs each process once.
impl Fleet {
    pub fn count_ports(&self) -> usize {
        self.get_row_offset((self.aircraft_count as usize).div_ceil(self.onboard_host_count)) + 2
    }

    fn get_row_offset(&self, row: usize) -> usize {
        self.gateways.len() + row * 2 * (self.topology.count_peers() - 1)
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

/// Stands for every address of a host whose name has not resolved. The kernel sends nothing to port 0, so each user of
/// an address sees such a host as one that is down.
const UNRESOLVED_ADDRESS: SocketAddrV4 = SocketAddrV4::new(Ipv4Addr::UNSPECIFIED, 0);

/// A valid fleet with the addresses of its hosts.
#[derive(Clone, Debug)]
pub struct AddressBook {
    pub fleet: Fleet,
    host_addresses: Vec<Option<Ipv4Addr>>,
}

impl AddressBook {
    pub fn resolve_hosts(fleet: Fleet) -> anyhow::Result<Self> {
        let mut book = Self::create_unresolved(fleet)?;
        book.resolve_remaining_hosts()?.into_iter().next().map_or(Ok(book), Err)
    }

    pub fn create_unresolved(fleet: Fleet) -> anyhow::Result<Self> {
        fleet.validate_ranges()?;
        Ok(Self { host_addresses: vec![None; fleet.hosts.len()], fleet })
    }

    /// Returns the errors of the lookups that failed. If the addresses contradict each other, it fails and keeps none.
    pub fn resolve_remaining_hosts(&mut self) -> anyhow::Result<Vec<anyhow::Error>> {
        let hosts = self.fleet.hosts.par_iter().zip(&self.host_addresses);
        let results: Vec<_> = hosts.map(|(host, address)| address.map_or_else(|| resolve_host(host), Ok)).collect();
        let resolved: Vec<_> = self
            .fleet
            .hosts
            .iter()
            .zip(&results)
            .filter_map(|(host, result)| Some((host, *result.as_ref().ok()?)))
            .collect();
        let is_loopback = resolved.iter().all(|(_, address)| address.is_loopback());
        for (index, (host, address)) in resolved.iter().enumerate() {
            ensure!(
                !address.is_unspecified() && address.is_loopback() == is_loopback,
                "host {host} resolves to {address}, which the other hosts can't reach; give its IPv4 address instead"
            );
            if let Some((other, _)) = resolved[..index].iter().find(|(_, earlier)| earlier == address) {
                bail!("hosts {other} and {host} both resolve to {address}");
            }
        }
        self.host_addresses = results.iter().map(|result| result.as_ref().ok().copied()).collect();
        Ok(results.into_iter().filter_map(Result::err).collect())
    }

    pub fn list_unresolved_hosts(&self) -> Vec<usize> {
        (0..self.host_addresses.len()).filter(|&host_index| self.host_addresses[host_index].is_none()).collect()
    }

    pub fn get_host_address(&self, host_index: usize) -> Ipv4Addr {
        *self.get_socket_address(host_index, 0).ip()
    }

    fn get_socket_address(&self, host_index: usize, port_offset: usize) -> SocketAddrV4 {
        self.host_addresses[host_index]
            .map_or(UNRESOLVED_ADDRESS, |ip| SocketAddrV4::new(ip, self.fleet.base_port + port_offset as u16))
    }

    /// Returns the endpoint of an onboard process, or of a gateway's replica: the one on host `own_host_index` if there
    /// is one, and otherwise the first.
    pub fn get_endpoint(&self, id: ProcessId, own_host_index: usize) -> Endpoint {
        let fleet = &self.fleet;
        let offsets = match fleet.topology.iter_onboard().position(|process| process == id.process) {
            Some(index) => {
                let offset = fleet.get_row_offset(id.aircraft as usize / fleet.onboard_host_count) + 2 * index;
                [offset, offset + 1]
            }
            None => [fleet.get_gateway_index(id.aircraft); 2],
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
        Routes { peers, gateway_replicas: self.list_replicas(aircraft).iter().map(|replica| replica.link).collect() }
    }

    /// Returns the replicas of the aircraft's gateway.
    pub fn list_replicas(&self, aircraft: u32) -> Vec<ReplicaAddresses> {
        let (gateway_index, gateway) = (self.fleet.get_gateway_index(aircraft), self.fleet.get_gateway(aircraft));
        let get_addresses = |&host_index: &usize| ReplicaAddresses {
            host_index,
            link: self.get_socket_address(host_index, gateway_index),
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
        let [prompt, background] =
            [2, 1].map(|offset| self.get_socket_address(host_index, self.fleet.count_ports() - offset));
        Endpoint { prompt, background }
    }
}

fn resolve_host(host: &str) -> anyhow::Result<Ipv4Addr> {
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
