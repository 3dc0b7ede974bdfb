//! Finds a clash of the gateways' ports before any process starts. Later it would only cause a restart loop.

use std::mem::ManuallyDrop;
use std::net::{SocketAddr, SocketAddrV4, TcpListener};
use std::ops::Range;

use anyhow::{Context, ensure};
use socket2::{Domain, Socket, Type};

use super::launch::GatewayLaunch;
use crate::AddressBook;

/// Holds the TCP ports of one host's gateways, so that the kernel detects a clash between any two of them.
#[derive(Default)]
pub struct PortProbe {
    listeners: Vec<(TcpListener, String)>,
}

impl PortProbe {
    /// Returns the address of the API of gateway `index` on this host, with a free port in place of port 0.
    pub fn bind_gateway(
        &mut self,
        addresses: &AddressBook,
        index: usize,
        replica_index: usize,
    ) -> anyhow::Result<SocketAddr> {
        let replicas = addresses.list_gateway_replicas(index);
        let (link, api) = (SocketAddr::from(replicas[replica_index].link), replicas[replica_index].api);
        if replicas.len() > 1 || addresses.fleet.gateways.len() > 1 {
            let advice = "change `base_port` in the fleet file";
            self.bind_listener(link, format!("the replication of gateway {index}"), advice)?;
        }
        let advice = "choose another with `--listen`, or with `port` or `listen` in the fleet file's [[gateway]] table";
        self.bind_listener(api, format!("the API of gateway {index}"), advice)
    }

    fn bind_listener(&mut self, address: SocketAddr, purpose: String, advice: &str) -> anyhow::Result<SocketAddr> {
        let address = if address.port() == 0 { reserve_free_port(address).context(purpose.clone())? } else { address };
        let listener = TcpListener::bind(address).with_context(|| {
            let has_port = |listener: &TcpListener| listener.local_addr().is_ok_and(|own| own.port() == address.port());
            match self.listeners.iter().find(|(listener, _)| has_port(listener)) {
                Some((_, other)) => format!("{other} and {purpose} both have the TCP address {address} ({advice})"),
                None => format!("{purpose} cannot listen on {address} ({advice})"),
            }
        })?;
        let bound_address = listener.local_addr()?;
        self.listeners.push((listener, purpose));
        Ok(bound_address)
    }
}

/// Keeps the port until this process ends, so that the kernel assigns it to nobody while the gateway starts or restarts.
/// With `SO_REUSEADDR`, a socket that does not listen lets the gateway bind the same address.
fn reserve_free_port(address: SocketAddr) -> anyhow::Result<SocketAddr> {
    let socket = Socket::new(Domain::for_address(address), Type::STREAM, None)?;
    socket.set_reuse_address(true)?;
    socket.bind(&address.into()).with_context(|| format!("cannot listen on {address}"))?;
    Ok(ManuallyDrop::new(TcpListener::from(socket)).local_addr()?)
}

/// Fails if the gateway that serves `aircraft` would take `address`, which another process of its host binds.
pub fn check_mavlink_ports(gateway: &GatewayLaunch, aircraft: Range<u32>, address: SocketAddrV4) -> anyhow::Result<()> {
    let Some(base_port) = gateway.mavlink_base_port.map(u32::from) else { return Ok(()) };
    let (ip, first, last) = (gateway.listen_address.ip(), base_port + aircraft.start, base_port + aircraft.end - 1);
    ensure!(
        !((ip == *address.ip() || ip.is_unspecified()) && (first..=last).contains(&address.port().into())),
        "the MAVLink ports {first} to {last} overlap the fleet's UDP address {address}; choose another MAVLink base port"
    );
    Ok(())
}
