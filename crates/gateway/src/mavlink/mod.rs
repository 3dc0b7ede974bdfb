//! The sockets and tasks of the MAVLink adapter: each aircraft is a system on its own UDP port.

mod port;
mod socket;

use std::collections::BTreeMap;
use std::io::ErrorKind;
use std::net::{IpAddr, SocketAddr};
use std::ops::Range;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use gerrow_journal::InvalidSettings;
use gerrow_mavlink::{CommandPolicy, Port, PortSettings, SYSTEM_ID_COUNT, Signing};
use gerrow_runtime::print_warning;
use serde::Deserialize;
use tokio::task::JoinHandle;

use self::port::{PortTask, read_machine_time};
use self::socket::Socket;
use crate::{Gateway, GatewayConfig};

/// Binds one UDP port for each aircraft and spawns its task, if MAVLink is enabled. It is called inside the Tokio runtime.
pub fn start_adapter(gateway: &Gateway, config: &GatewayConfig, requires_token: bool) -> Result<()> {
    let Some(base_port) = config.mavlink_base_port else { return Ok(()) };
    let (listen_ip, signing_key) = (config.listen_address.ip(), config.mavlink_signing_key);
    ensure!(
        signing_key.is_some() || listen_ip.to_canonical().is_loopback(),
        InvalidSettings(format!("MAVLink on {listen_ip}, which is not a loopback address, requires a signing key"))
    );
    ensure!(base_port > 0, InvalidSettings("the MAVLink base port is 0; expected 1 to 65535".to_owned()));
    // An added gateway can get any aircraft but the first.
    let Range { start, end } = if config.base_aircraft.is_empty() {
        1..config.access.fleet_aircraft_count
    } else {
        config.base_aircraft.clone()
    };
    ensure!(
        signing_key.is_some() || start == 0 || end <= SYSTEM_ID_COUNT,
        InvalidSettings(format!(
            "MAVLink system IDs repeat after {SYSTEM_ID_COUNT} aircraft, so several gateways require a signing key"
        ))
    );
    let policy = match signing_key {
        None if requires_token => {
            print_warning!(
                "gateway: operator tokens are required and MAVLink has no signing key, so it gets only telemetry"
            );
            CommandPolicy::TelemetryOnly
        }
        None if !config.mavlink_unsigned_setpoints => CommandPolicy::NonRepeatableOnly,
        _ => CommandPolicy::AllCommands,
    };
    let (gateway, data_directory) = (gateway.clone(), config.data_directory.clone());
    let mut changes = gateway.subscribe_served_aircraft();
    let mut adapter =
        Adapter { gateway, data_directory, listen_ip, base_port, signing_key, policy, ports: BTreeMap::new() };
    // An aircraft that a change has brought must not keep the gateway from starting.
    for (aircraft, other_receivers) in adapter.plan_ports().extract_if(start..end, |_, _| true) {
        adapter.open_port(aircraft, other_receivers)?;
    }
    changes.mark_changed();
    tokio::spawn(async move {
        while changes.changed().await.is_ok() {
            adapter.follow_served_aircraft().await;
        }
    });
    Ok(())
}

struct Adapter {
    gateway: Gateway,
    data_directory: PathBuf,
    listen_ip: IpAddr,
    base_port: u16,
    signing_key: Option<[u8; 32]>,
    policy: CommandPolicy,
    /// By aircraft, each with its [`PortSettings::other_receivers`].
    ports: BTreeMap<u32, (Vec<u32>, JoinHandle<()>)>,
}

impl Adapter {
    /// Returns each served aircraft with its [`PortSettings::other_receivers`].
    fn plan_ports(&self) -> BTreeMap<u32, Vec<u32>> {
        let served = self.gateway.list_active_aircraft();
        let list_receivers = |aircraft: u32| {
            let is_receiver = |&other: &u32| other != aircraft && other % SYSTEM_ID_COUNT == aircraft % SYSTEM_ID_COUNT;
            let candidates = if self.signing_key.is_none() { &served[..] } else { &[] };
            candidates.iter().copied().filter(is_receiver).collect()
        };
        served.iter().map(|&aircraft| (aircraft, list_receivers(aircraft))).collect()
    }

    async fn follow_served_aircraft(&mut self) {
        let planned = self.plan_ports();
        let outdated = self.ports.extract_if(.., |aircraft, (receivers, _)| planned.get(aircraft) != Some(receivers));
        for (_, (_, task)) in Vec::from_iter(outdated) {
            task.abort();
            // Its socket is closed once it has ended.
            let _ = task.await;
        }
        let has_other_gateways = self.gateway.get_group().membership.gateways.len() > 1;
        for (aircraft, other_receivers) in planned {
            if self.ports.contains_key(&aircraft) {
                continue;
            }
            if self.signing_key.is_none() && has_other_gateways && aircraft >= SYSTEM_ID_COUNT {
                print_warning!(
                    "gateway: aircraft {aircraft} gets no MAVLink port, since its system ID needs a signing key"
                );
            } else if let Err(error) = self.open_port(aircraft, other_receivers) {
                print_warning!("gateway: {error:#}");
            }
        }
    }

    fn open_port(&mut self, aircraft: u32, other_receivers: Vec<u32>) -> Result<()> {
        let Self { base_port, policy, .. } = *self;
        let port_number = u16::try_from(u64::from(base_port) + u64::from(aircraft)).with_context(|| {
            InvalidSettings(format!("the MAVLink base port {base_port} plus aircraft {aircraft} exceeds 65535"))
        })?;
        let address = SocketAddr::new(self.listen_ip, port_number);
        let socket = Socket::bind_address(address).with_context(|| {
            InvalidSettings(format!(
                "cannot bind the MAVLink port {address} of aircraft {aircraft}; choose another base port"
            ))
        })?;
        let link_id = self.gateway.get_group().membership.own_index as u8;
        let signing = self.signing_key.map(|key| {
            let stored_timestamp = read_version_1_timestamp(&self.data_directory, aircraft);
            Signing::new(&key, aircraft, link_id, read_machine_time(), stored_timestamp)
        });
        let port_id = getrandom::u64().expect("the kernel provides random numbers");
        let port =
            Port::new(PortSettings { aircraft, other_receivers: other_receivers.clone(), port_id, signing, policy })
                .with_telemetry(self.gateway.get_law());
        let task = tokio::spawn(PortTask { gateway: self.gateway.clone(), aircraft }.serve_clients(socket, port));
        self.ports.insert(aircraft, (other_receivers, task));
        Ok(())
    }
}

/// Returns the highest signature timestamp in the file that a gateway with a journal of version 1 kept beside that, or 0.
fn read_version_1_timestamp(data_directory: &Path, aircraft: u32) -> u64 {
    #[derive(Deserialize)]
    struct Contents {
        signature_timestamp: u64,
    }
    let path = data_directory.join(format!("mavlink-{aircraft}.json"));
    match std::fs::read(&path).and_then(|bytes| Ok(serde_json::from_slice::<Contents>(&bytes)?)) {
        Ok(contents) => contents.signature_timestamp,
        Err(error) if error.kind() == ErrorKind::NotFound => 0,
        Err(error) => {
            print_warning!("gateway: cannot read the signature timestamp in {}: {error}", path.display());
            0
        }
    }
}
