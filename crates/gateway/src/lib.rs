//! The ground gateway: journal, HTTP API, MAVLink and console.
//!
//! The driver thread owns the UDP socket and every aircraft's state machine. A second thread commits to the journal.
//! HTTP and MAVLink run on Tokio, and reach both through a [`Gateway`].

#![forbid(unsafe_code)]

pub mod api;
pub mod client;
mod config;
mod console;
mod driver;
mod handle;
mod http;
mod journal;
mod mavlink;
mod metrics;
pub mod operators;
mod setpoints;
mod status;

use std::net::SocketAddr;

use anyhow::{Context, Result, bail, ensure};
use gerrow_protocol::uplink::Uplink;
use gerrow_record::TimedEvent;
use gerrow_runtime::clock::read_monotonic_ns;

pub use config::{AircraftLink, GatewayConfig};
pub use driver::UplinkNode;
use driver::{Committer, Driver, Effects, Slot};
pub use handle::Gateway;
pub use journal::get_state_name;
use journal::{JournalReader, JournalWriter};
use operators::Authenticator;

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
    let authenticator = Authenticator::new(config.token_file, listen_ip.to_canonical().is_loopback())?;
    let SocketAddr::V4(link_address) = config.link_address else {
        bail!("link_address is {}; expected an IPv4 address", config.link_address);
    };
    let socket = gerrow_runtime::bind_socket(link_address)?;

    let directory = config.data_directory;
    let describe_failure = || format!("cannot use the journal in {}", directory.display());
    let writer = JournalWriter::open_journal(&directory).with_context(describe_failure)?;
    let reader = JournalReader::open_journal(&directory).with_context(describe_failure)?;
    let mut slots = Vec::new();
    for (link, aircraft) in config.aircraft.into_iter().zip(first_aircraft..) {
        let summary = reader.read_summary(aircraft).with_context(describe_failure)?;
        let uplink = Uplink::new(link.node, summary, read_monotonic_ns());
        slots.push(Slot::new(wrap_uplink(aircraft, uplink), link.addresses));
    }

    let (inbox_sender, inbox) = driver::create_inbox()?;
    let committer = Committer::spawn_thread(writer, inbox_sender.clone())?;
    let statuses = slots.iter().map(Slot::get_status);
    let gateway = Gateway::new(first_aircraft, statuses, config.law, directory.clone(), inbox_sender);

    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(2).thread_name("api").enable_all().build()?;
    let _context = runtime.enter();
    if let Some(base_port) = config.mavlink_base_port {
        mavlink::start_adapter(gateway.clone(), &directory, listen_ip, base_port, config.mavlink_signing_key)?;
    }
    http::start_server(config.listen_address, gateway.clone(), authenticator)?;

    let records_client_events = config.record_client_events;
    let effects = Effects { socket, committer, recorder: &mut record_event, records_client_events };
    Driver::new(&gateway, slots, effects, reader).run_until_stopped(&inbox, &config.stop_requested)
}
