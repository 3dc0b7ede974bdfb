//! The MAVLink 2 adapter: each aircraft is system 1 on its own UDP port, since system IDs have 8 bits.

mod attempts;
mod codec;
mod port;
mod request;
mod telemetry;

use std::net::{IpAddr, SocketAddr};
use std::path::Path;

use anyhow::{Context, Result, ensure};

use self::attempts::AttemptFile;
use self::codec::{Codec, Signing};
use self::port::Port;
use crate::Gateway;

const SYSTEM_ID: u8 = 1;
const COMPONENT_ID: u8 = 1;

/// Binds one UDP port for each aircraft and spawns the adapter's tasks. It is called inside the Tokio runtime.
pub fn start_adapter(
    gateway: Gateway,
    data_directory: &Path,
    listen_ip: IpAddr,
    base_port: u16,
    signing_key: Option<[u8; 32]>,
) -> Result<()> {
    ensure!(
        signing_key.is_some() || listen_ip.to_canonical().is_loopback(),
        "MAVLink on {listen_ip}, which is not a loopback address, requires a signing key"
    );
    ensure!(base_port > 0, "the MAVLink base port is 0; expected 1 to 65535");
    for aircraft in gateway.get_aircraft_range() {
        let port_number = u16::try_from(u64::from(base_port) + u64::from(aircraft))
            .with_context(|| format!("the MAVLink base port {base_port} plus aircraft {aircraft} exceeds 65535"))?;
        let address = SocketAddr::new(listen_ip, port_number);
        let socket = std::net::UdpSocket::bind(address).with_context(|| {
            format!("cannot bind the MAVLink port {address} of aircraft {aircraft}; choose another base port")
        })?;
        socket.set_nonblocking(true)?;
        let attempts = AttemptFile::load_file(data_directory, aircraft)?;
        let signing = signing_key.map(|key| Signing::new(&key, aircraft, attempts.get_signature_timestamp()));
        let port = Port::new(gateway.clone(), aircraft, socket.try_into()?, Codec::new(signing), attempts);
        tokio::spawn(port.serve_clients());
    }
    Ok(())
}
