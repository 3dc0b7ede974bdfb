//! The MAVLink 2 adapter: each aircraft is a system on its own UDP port.

mod addressing;
mod attempts;
mod backlog;
mod call_store;
mod calls;
mod codec;
mod commands;
mod link;
mod port;
mod queue;
mod repeats;
mod request;
mod round_trips;
#[cfg(test)]
mod simulation;
mod socket;
mod telemetry;
#[cfg(test)]
mod tests;
mod transactions;

use std::net::{IpAddr, SocketAddr};
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use gerrow_runtime::print_warning;

use self::addressing::SYSTEM_ID_COUNT;
use self::attempts::AttemptStore;
pub use self::attempts::is_attempt_id;
use self::codec::{Codec, Signing};
use self::commands::Commander;
use self::port::Port;
use crate::operators::Authenticator;
use crate::{Gateway, InvalidSettings};

/// Binds one UDP port for each aircraft and spawns the adapter's tasks. It is called inside the Tokio runtime.
pub fn start_adapter(
    gateway: Gateway,
    authenticator: &Arc<Authenticator>,
    data_directory: &Path,
    listen_ip: IpAddr,
    base_port: u16,
    signing_key: Option<[u8; 32]>,
) -> Result<()> {
    ensure!(
        signing_key.is_some() || listen_ip.to_canonical().is_loopback(),
        InvalidSettings(format!("MAVLink on {listen_ip}, which is not a loopback address, requires a signing key"))
    );
    ensure!(base_port > 0, InvalidSettings("the MAVLink base port is 0; expected 1 to 65535".to_owned()));
    let Range { start, end } = gateway.get_aircraft_range();
    ensure!(
        signing_key.is_some() || start == 0 || end <= SYSTEM_ID_COUNT,
        InvalidSettings(format!(
            "MAVLink system IDs repeat after {SYSTEM_ID_COUNT} aircraft, so several gateways require a signing key"
        ))
    );
    if signing_key.is_none() && authenticator.requires_token() {
        print_warning!(
            "gateway: operator tokens are required and MAVLink has no signing key, so it gets only telemetry"
        );
    }
    for aircraft in start..end {
        let port_number = u16::try_from(u64::from(base_port) + u64::from(aircraft)).with_context(|| {
            InvalidSettings(format!("the MAVLink base port {base_port} plus aircraft {aircraft} exceeds 65535"))
        })?;
        let address = SocketAddr::new(listen_ip, port_number);
        let socket = socket::bind_socket(address).with_context(|| {
            InvalidSettings(format!(
                "cannot bind the MAVLink port {address} of aircraft {aircraft}; choose another base port"
            ))
        })?;
        let attempts = AttemptStore::new(data_directory, aircraft);
        let signing = signing_key.map(|key| Signing::new(&key, aircraft, attempts.get_signature_timestamp()));
        // A signed message is valid for one aircraft only.
        let id_index = aircraft % SYSTEM_ID_COUNT;
        let is_ambiguous = signing.is_none() && id_index + SYSTEM_ID_COUNT < end;
        let commander = Commander { gateway: gateway.clone(), aircraft, attempts };
        let replica_index = gateway.get_group().membership.own_index as u32;
        let port =
            Port::new(commander, replica_index, socket, Codec::new(aircraft, signing), authenticator, is_ambiguous);
        tokio::spawn(port.serve_clients());
    }
    Ok(())
}
