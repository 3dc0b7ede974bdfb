//! The ground gateway: sockets, HTTP API, MAVLink and console.
//!
//! The driver thread owns the UDP socket and every aircraft's state machine. A second thread runs the journal's
//! replica, and a third writes it. HTTP and MAVLink run on Tokio, and reach them through a [`Gateway`].

#![forbid(unsafe_code)]

mod blocking;
mod changes;
mod config;
mod console;
mod driver;
mod fleet_record;
mod handle;
mod http;
mod mavlink;
mod metrics;
pub mod operators;
mod tail_numbers;
mod telemetry;

use std::net::SocketAddr;

use anyhow::{Context, Result, bail, ensure};
pub use config::{AircraftLink, ChangeAuthority, GatewayConfig, LinkUpdate};
use driver::{Driver, Recorder};
pub use gerrow_gateway_core::leader::UplinkNode;
pub use gerrow_gateway_core::operation::SlotPolicy;
use gerrow_gateway_core::{MILLISECOND_NS, status};
use gerrow_journal::replication::{self, CurrentLink, Membership, ReplicaLink};
use gerrow_journal::{self as journal, JournalReader, inbox, verify_journal_owner};
use gerrow_protocol::config::Fingerprint;
use gerrow_protocol::wire::WIRE_VERSION;
use gerrow_record::{TailNumbers, TimedEvent};
use gerrow_uplink::Uplink;
pub use handle::Gateway;
use operators::Authenticator;

/// Holds the replies to a command for each of 4,000 aircraft. Linux limits it to `net.core.rmem_max`.
const RECEIVE_BUFFER_BYTES: usize = 16 << 20;

/// Returns a line for each property that all replicas must share. The aircraft would ignore a leader with another
/// fingerprint, and a follower with other tail numbers would forward a command to the wrong one. `aircraft` is not empty.
fn format_group_name(aircraft: &[AircraftLink], tail_numbers: Option<&TailNumbers>, replica_count: usize) -> String {
    let naming = tail_numbers.map_or("key file allows live changes".into(), |tail_numbers| {
        let hash = blake3::hash(serde_json::json!(tail_numbers).to_string().as_bytes()).to_hex();
        format!("key file predates live changes, and [tail_numbers] has the hash {hash:.16}")
    });
    let (node, version) = (&aircraft[0].node, journal::VERSION);
    let Fingerprint { law, configuration } = node.fingerprint;
    let ([law, configuration], first_aircraft) = ([law, configuration].map(hex::encode), node.keys.get_aircraft());
    format!(
        "journal version is {version}\ncontrol law has the hash {law}\nwire version is {WIRE_VERSION}\n\
         first aircraft is {first_aircraft}\naircraft count is {}\nreplica count is {replica_count}\n\
         configuration has the hash {configuration}\n{naming}",
        aircraft.len()
    )
}

/// Runs the gateway on the calling thread until `config.stop_requested` is set.
///
/// `wrap_uplink` turns an aircraft's state machine into the node that is driven. `record_event` writes an event of an
/// aircraft to the flight recorder, `Event::Started` included, and must not block.
pub fn run_gateway<N: UplinkNode + Send>(
    mut config: GatewayConfig,
    mut wrap_uplink: impl FnMut(u32, Uplink) -> N,
    mut record_event: impl FnMut(u32, TimedEvent),
) -> Result<()> {
    ensure!(!config.aircraft.is_empty(), "a gateway needs at least one aircraft");
    let listen_ip = config.listen_address.ip();
    let SocketAddr::V4(link_address) = config.link_address else {
        bail!("link_address is {}; expected an IPv4 address", config.link_address);
    };
    let socket = gerrow_runtime::bind_socket(link_address)?;
    socket2::SockRef::from(&*socket).set_recv_buffer_size(RECEIVE_BUFFER_BYTES)?;

    let directory = config.data_directory.clone();
    let describe_failure = || {
        format!(
            "cannot use {} (if its disk is full or failing, free space or repair it)",
            directory.join("journal.sqlite").display()
        )
    };
    // The journal may have been replaced since the supervisor checked it.
    let find_keys =
        |aircraft| config.aircraft.iter().map(|link| &link.node.keys).find(|keys| keys.get_aircraft() == aircraft);
    verify_journal_owner(&directory, config.fleet_id, find_keys)?;
    let share_links = |links: &Vec<ReplicaLink>| Vec::from_iter(links.iter().cloned().map(CurrentLink::from));
    let gateways = Vec::from_iter(config.gateways.iter().map(share_links));
    let replicas = gateways[config.member.gateway_index].clone();
    let is_replicated = replicas.len() > 1;
    let is_upgrade = !is_replicated
        && fleet_record::mark_import_as_due(&directory, &config.access.token_file).with_context(describe_failure)?;
    let (mut writer, verification_results) =
        journal::open_for_gateway(&directory, is_replicated, &config.stop_requested).with_context(describe_failure)?;
    if let Some(Err(error)) = config.fleet_id.map(|id| writer.set_fleet_id(id)) {
        gerrow_runtime::print_warning!("gateway: cannot store the fleet ID in the journal: {error:#}");
    }
    let reader = JournalReader::open_journal(&directory).with_context(describe_failure)?;
    let (inbox_sender, inbox) = inbox::create_inbox()?;
    // The change service keeps the tail numbers in the journal.
    let unshared_tail_numbers = config.changes.is_none().then_some(&config.tail_numbers);
    let group_name =
        format_group_name(&config.aircraft[..config.base_aircraft.len().max(1)], unshared_tail_numbers, replicas.len());
    let membership = Membership {
        replicas,
        own_index: config.member.replica_index,
        group_name,
        gateways,
        is_replacement: config.is_replacement,
        gateway_index: config.member.gateway_index,
        instances: Default::default(),
    };
    let (group, replica_threads) = replication::start_replica(membership, writer, inbox_sender)?;
    let statuses = config.aircraft.iter().filter(|link| link.is_served);
    let statuses = statuses.map(|link| (link.node.keys.get_aircraft(), driver::create_initial_status(link)));
    let gateway = Gateway::new(
        config.base_aircraft.clone(),
        statuses,
        config.tail_numbers.clone(),
        config.law.clone(),
        directory.clone(),
        group,
    );

    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(2).thread_name("api").enable_all().build()?;
    let _context = runtime.enter();
    blocking::start_first_thread()?;
    if let Some(changes) = config.changes.take() {
        changes::start_service(
            &gateway,
            changes,
            JournalReader::open_journal(&directory).with_context(describe_failure)?,
        )?;
    }
    let authenticator = Authenticator::start_tasks(gateway.clone(), &config.access, listen_ip, &directory, is_upgrade);
    mavlink::start_adapter(&gateway, &config, authenticator.requires_token())?;
    http::start_server(config.listen_address, gateway.clone(), authenticator)?;

    tokio::spawn(telemetry::store_telemetry(gateway.clone(), directory.clone()));
    tokio::spawn(tail_numbers::publish_tail_numbers(gateway.clone()));

    let records_client_events = config.record_client_events;
    let recorder = Recorder { write_event: &mut record_event, ring: config.recorder_ring, records_client_events };
    let driver = Driver::new(&gateway, config.aircraft, &mut wrap_uplink, socket, recorder, reader)?;
    match driver.run_until_stopped(&inbox, &verification_results, config.take_link_updates, &config.stop_requested) {
        Ok(true) => replica_threads.stop_threads(),
        // The journal's thread may be waiting for a hung disk.
        Ok(false) => {}
        Err(error) if journal::is_damage(&error) => {
            journal::mark_as_damaged(&directory, &error).with_context(describe_failure)?;
            bail!("the journal in {} is damaged ({error:#}); the next start rebuilds it", directory.display());
        }
        Err(error) => return Err(error.context(describe_failure())),
    }
    Ok(())
}
