//! The UDP address of each process.

use std::collections::BTreeMap;
use std::net::{Ipv4Addr, SocketAddr, SocketAddrV4, ToSocketAddrs};

use anyhow::{Context, bail, ensure};
use gerrow_record::Process;
use gerrow_runtime::relay::{RELAY_PORT_COUNT, RelayConfig, Route, get_proxy};
use gerrow_runtime::{Endpoint, Peers};

use super::{Fleet, ProcessId};

/// A valid fleet with its host names resolved.
#[derive(Clone, Debug)]
pub struct AddressBook {
    pub fleet: Fleet,
    host_addresses: Vec<Ipv4Addr>,
}

impl AddressBook {
    pub fn resolve_hosts(fleet: Fleet) -> anyhow::Result<Self> {
        fleet.validate_ranges()?;
        let host_addresses = fleet.hosts.iter().map(|host| resolve_host(host)).collect::<anyhow::Result<Vec<_>>>()?;
        let is_loopback = host_addresses.iter().all(Ipv4Addr::is_loopback);
        for (index, (host, address)) in fleet.hosts.iter().zip(&host_addresses).enumerate() {
            ensure!(
                !address.is_unspecified() && address.is_loopback() == is_loopback,
                "host {host} resolves to {address}, which the other hosts can't reach; give its IPv4 address instead"
            );
            if let Some(other) = host_addresses[..index].iter().position(|earlier| earlier == address) {
                bail!("hosts {} and {host} both resolve to {address}", fleet.hosts[other]);
            }
        }
        Ok(Self { fleet, host_addresses })
    }

    /// Returns the endpoint of an onboard process or a gateway.
    pub fn get_endpoint(&self, id: ProcessId) -> Endpoint {
        let fleet = &self.fleet;
        let offsets = if id.process == Process::GATEWAY {
            [fleet.get_gateway_index(id.aircraft); 2]
        } else {
            // In each row of as many aircraft as there are hosts, a host runs each process name once.
            let row = id.aircraft as usize / fleet.onboard_host_count;
            [0, 1]
                .map(|class| fleet.gateways.len() + 2 * (row * Process::ONBOARD_COUNT + id.process.get_index()) + class)
        };
        let host_address = self.host_addresses[fleet.get_host(id)];
        let [prompt, background] =
            offsets.map(|offset| SocketAddrV4::new(host_address, fleet.base_port + offset as u16));
        Endpoint { prompt, background }
    }

    /// Returns where the process reaches each peer. The ground link has few datagrams, and takes no relay.
    pub fn get_peers(&self, id: ProcessId) -> Peers {
        list_peers(id.aircraft).map(|peer| {
            let is_relayed = self.fleet.uses_relays
                && self.fleet.get_host(peer) != self.fleet.get_host(id)
                && ![id.process, peer.process].contains(&Process::GATEWAY);
            if is_relayed { get_proxy(self.get_trunk(id), peer.process) } else { self.get_endpoint(peer) }
        })
    }

    /// Returns the configuration of each relay of the host that has a process to serve.
    pub fn list_relays(&self, host_index: usize) -> Vec<RelayConfig> {
        let (fleet, mut relays) = (&self.fleet, BTreeMap::new());
        for id in fleet.iter_processes(host_index).filter(|id| fleet.uses_relays && id.process != Process::GATEWAY) {
            let trunk = self.get_trunk(id);
            let get_route = |peer| match self.get_trunk(peer) {
                other if other == trunk => Route::Local(self.get_endpoint(peer)),
                other => Route::Remote(other),
            };
            let relay = relays.entry(trunk).or_insert_with(|| RelayConfig { trunk, routes: BTreeMap::new() });
            relay.routes.entry(id.aircraft).or_insert_with(|| list_peers(id.aircraft).map(get_route));
        }
        relays.into_values().collect()
    }

    /// Returns the trunk address of the relay that serves the onboard process.
    fn get_trunk(&self, id: ProcessId) -> SocketAddrV4 {
        let offset = self.fleet.count_bus_ports() + self.fleet.get_relay_index(id) * RELAY_PORT_COUNT;
        SocketAddrV4::new(self.host_addresses[self.fleet.get_host(id)], self.fleet.base_port + offset as u16)
    }
}

/// Returns the aircraft's first `COUNT` processes.
fn list_peers<const COUNT: usize>(aircraft: u32) -> [ProcessId; COUNT] {
    std::array::from_fn(|index| ProcessId { aircraft, process: Process::from_index(index).expect("a peer's index") })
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
    use std::collections::HashMap;

    use super::*;
    use crate::fleet::tests::create_fleet;

    #[test]
    fn addresses_are_distinct_and_ports_stay_low() {
        for (host_count, aircraft_count) in
            [(1, 400), (3, 7), (5, 400), (10, 4000), (12, 4000), (49, 4000), (200, 4000)]
        {
            let fleet =
                Fleet { uses_relays: ![1, 10].contains(&host_count), ..create_fleet(host_count, aircraft_count) };
            let book = AddressBook::resolve_hosts(fleet).unwrap();
            let mut owners = HashMap::new();
            for aircraft in 0..aircraft_count {
                for (index, endpoint) in
                    book.get_peers(ProcessId { aircraft, process: Process::GATEWAY })[..13].iter().enumerate()
                {
                    let is_gateway = index == Process::GATEWAY.get_index();
                    let owner =
                        (index, if is_gateway { book.fleet.get_gateway_aircraft(aircraft).start } else { aircraft });
                    for address in [endpoint.prompt, endpoint.background] {
                        assert!(address.port() < 16_384);
                        assert_eq!(*owners.entry(address).or_insert(owner), owner);
                    }
                }
            }
            assert_eq!(owners.len(), 24 * aircraft_count as usize + 2);
            for relay in (0..host_count).flat_map(|host_index| book.list_relays(host_index)) {
                for address in relay.iter_addresses() {
                    assert!(address.port() < 16_384 && owners.insert(address, (0, 0)).is_none());
                }
            }
        }
    }
}
