//! The ground gateway: journal, HTTP API, MAVLink and console.
//!
//! The driver thread owns the UDP socket and every aircraft's state machine. A second thread runs the journal's
//! replica, and a third writes it. HTTP and MAVLink run on Tokio, and reach them through a [`Gateway`].

#![forbid(unsafe_code)]

pub mod api;
pub mod client;
mod config;
mod console;
mod driver;
mod events;
mod handle;
mod http;
mod inbox;
mod journal;
mod mavlink;
mod metrics;
pub mod operators;
mod replication;
pub mod setpoints;
mod status;
mod telemetry;

use std::net::SocketAddr;

use anyhow::{Context, Result, bail, ensure};
use gerrow_protocol::config::Fingerprint;
use gerrow_protocol::uplink::Uplink;
use gerrow_record::TimedEvent;

pub use config::{AircraftLink, GatewayConfig, InvalidSettings, ReplicaLink};
pub use driver::UplinkNode;
use driver::{Committer, Driver, Effects};
pub use handle::{Gateway, SlotPolicy};
use journal::JournalReader;
pub use journal::{
    BackupOrigin, BackupSummary, FleetId, adopt_journal, apply_stored_entries, back_up_journal, count_journal_commands,
    get_state_name, merge_journals, read_backup_origin, restore_journal, verify_journal_owner, verify_owner,
};
use operators::Authenticator;
use replication::Membership;
pub use replication::request_bootstrap;

const MILLISECOND_NS: i64 = 1_000_000;

/// Returns a line for each property that all replicas must share. The aircraft would ignore a leader with another
/// fingerprint. `aircraft` is not empty.
fn format_group_name(aircraft: &[AircraftLink], replica_count: usize) -> String {
    let (node, version) = (&aircraft[0].node, journal::VERSION);
    let Fingerprint { law, build, configuration } = node.fingerprint;
    let ([law, build, configuration], first_aircraft) =
        ([law, build, configuration].map(hex::encode), node.keys.get_aircraft());
    format!(
        "journal version is {version}\ncontrol law has the hash {law}\nbuild has the hash {build}\n\
         first aircraft is {first_aircraft}\naircraft count is {}\nreplica count is {replica_count}\n\
         configuration has the hash {configuration}",
        aircraft.len()
    )
}

/// Runs the gateway on the calling thread until `config.stop_requested` is set.
///
/// `wrap_uplink` turns an aircraft's state machine into the node that is driven. `record_event` writes an event of an
/// aircraft to the flight recorder, `Event::Started` included, and must not block.
pub fn run_gateway<N: UplinkNode>(
    config: GatewayConfig,
    mut wrap_uplink: impl FnMut(u32, Uplink) -> N,
    mut record_event: impl FnMut(u32, TimedEvent),
) -> Result<()> {
    let mut numbers = config.aircraft.iter().map(|link| link.node.keys.get_aircraft()).peekable();
    let first_aircraft = *numbers.peek().context("a gateway needs at least one aircraft")?;
    ensure!(numbers.zip(first_aircraft..).all(|(number, expected)| number == expected), "aircraft must be consecutive");
    let listen_ip = config.listen_address.ip();
    let authenticator =
        Authenticator::new(config.token_file, listen_ip.to_canonical().is_loopback(), config.replicas.len() > 1)?
            .track_usage(config.token_usage_file);
    let authenticator = std::sync::Arc::new(authenticator);
    let SocketAddr::V4(link_address) = config.link_address else {
        bail!("link_address is {}; expected an IPv4 address", config.link_address);
    };
    let socket = gerrow_runtime::bind_socket(link_address)?;

    let directory = config.data_directory;
    let describe_failure = || {
        format!(
            "cannot use {} (if its disk is full or failing, free space or repair it)",
            directory.join("journal.sqlite").display()
        )
    };
    // The journal may have been replaced since the supervisor checked it.
    let find_keys =
        |aircraft: u32| Some(&config.aircraft.get(aircraft.checked_sub(first_aircraft)? as usize)?.node.keys);
    verify_journal_owner(&directory, config.fleet_id, find_keys)?;
    let is_replicated = config.replicas.len() > 1;
    let (mut writer, verification_results) =
        journal::open_for_gateway(&directory, is_replicated, &config.stop_requested).with_context(describe_failure)?;
    if let Some(Err(error)) = config.fleet_id.map(|id| writer.set_fleet_id(id)) {
        gerrow_runtime::print_warning!("gateway: cannot store the fleet ID in the journal: {error:#}");
    }
    let reader = JournalReader::open_journal(&directory).with_context(describe_failure)?;
    let (inbox_sender, inbox) = inbox::create_inbox()?;
    let group_name = format_group_name(&config.aircraft, config.replicas.len());
    let membership = Membership { replicas: config.replicas, own_index: config.replica_index, group_name };
    let (group, replica_threads) = replication::start_replica(membership, writer, inbox_sender)?;
    let statuses = config.aircraft.iter().map(driver::create_initial_status);
    let gateway = Gateway::new(first_aircraft, statuses, config.law, directory.clone(), group.clone());

    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(2).thread_name("api").enable_all().build()?;
    let _context = runtime.enter();
    if let Some(base_port) = config.mavlink_base_port {
        mavlink::start_adapter(
            gateway.clone(),
            &authenticator,
            &directory,
            listen_ip,
            base_port,
            config.mavlink_signing_key,
        )?;
    }
    http::start_server(config.listen_address, gateway.clone(), authenticator)?;

    tokio::spawn(telemetry::store_telemetry(gateway.clone(), directory.clone()));

    let records_client_events = config.record_client_events;
    let committer = Committer::default();
    let effects = Effects {
        socket,
        routes: Default::default(),
        group,
        committer,
        recorder: &mut record_event,
        recorder_ring: config.recorder_ring,
        records_client_events,
    };
    let driver = Driver::new(&gateway, config.aircraft, &mut wrap_uplink, effects, reader);
    match driver.run_until_stopped(&inbox, &verification_results, &config.stop_requested) {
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
