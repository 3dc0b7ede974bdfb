//! The UDP address of each process.

use std::net::{Ipv4Addr, SocketAddr, SocketAddrV4, ToSocketAddrs};

use anyhow::{Context, bail, ensure};
use gerrow_record::Process;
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

    pub fn get_peers(&self, aircraft: u32) -> Peers {
        list_peers(aircraft).map(|peer| self.get_endpoint(peer))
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
    use crate::tests::create_fleet;

    #[test]
    fn addresses_are_distinct_and_ports_stay_low() {
        for (host_count, aircraft_count) in
            [(1, 400), (3, 7), (5, 400), (10, 4000), (12, 4000), (49, 4000), (200, 4000)]
        {
            let fleet = create_fleet(host_count, aircraft_count);
            let book = AddressBook::resolve_hosts(fleet).unwrap();
            let mut owners = HashMap::new();
            for aircraft in 0..aircraft_count {
                for (index, endpoint) in book.get_peers(aircraft)[..13].iter().enumerate() {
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
        }
    }
}
