//! Compares configurations with the hosts that share an aircraft, so a host that has missed a change needs no gateway.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddrV4;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender};
use std::sync::{Arc, Mutex};
use std::time::Duration;
use std::{io, thread};

use gerrow_configuration::{HostRequest, exchange_with_host};
use gerrow_runtime::host_aliases::resolve_ipv4_address;
use rand::seq::SliceRandom;

use super::store::ConfigurationStore;

/// The time between two exchanges, after the first with each host.
const EXCHANGE_INTERVAL: Duration = Duration::from_millis(500);
const EXCHANGE_TIMEOUT: Duration = Duration::from_secs(1);

/// The status ports of the other hosts that keep one aircraft's configuration.
pub struct Contacts {
    /// On this host's side of the ground link.
    pub near: Vec<SocketAddrV4>,
    /// Asked only after a start, in case all of `near` have left the fleet.
    pub far: Vec<SocketAddrV4>,
}

/// Dropping it ends the thread.
#[derive(Default)]
pub struct Gossip {
    contacts: Arc<Mutex<BTreeMap<u32, Contacts>>>,
    stop_sender: Option<Sender<()>>,
}

impl Gossip {
    pub fn start_thread(&mut self, store: Arc<ConfigurationStore>) -> io::Result<()> {
        let (contacts, (stop_sender, stop)) = (self.contacts.clone(), mpsc::channel());
        thread::Builder::new().name("gossip".into()).spawn(move || run_rounds(&store, &contacts, &stop))?;
        self.stop_sender = Some(stop_sender);
        Ok(())
    }

    /// Returns the status ports of the aircraft's other hosts, those on this side of the ground link first.
    pub fn list_contacts(&self, aircraft: u32) -> Vec<SocketAddrV4> {
        let by_aircraft = self.contacts.lock().expect("no holder panics");
        let sides = by_aircraft.get(&aircraft).into_iter().flat_map(|contacts| [&contacts.near, &contacts.far]);
        let shuffle_side = |mut side: Vec<_>| {
            side.shuffle(&mut rand::rng());
            side
        };
        sides.cloned().flat_map(shuffle_side).collect()
    }

    /// `None` says that the aircraft has left this host.
    pub fn set_contacts(&self, aircraft: u32, contacts: Option<Contacts>) {
        let mut by_aircraft = self.contacts.lock().expect("no holder panics");
        by_aircraft.remove(&aircraft);
        by_aircraft.extend(contacts.map(|contacts| (aircraft, contacts)));
    }
}

fn run_rounds(store: &Arc<ConfigurationStore>, contacts: &Mutex<BTreeMap<u32, Contacts>>, stop: &Receiver<()>) {
    let is_stopped_within = |timeout| stop.recv_timeout(timeout) == Err(RecvTimeoutError::Disconnected);
    for is_first in std::iter::once(true).chain(std::iter::repeat(false)) {
        let mut aircraft_by_address: BTreeMap<_, BTreeSet<_>> = BTreeMap::new();
        for (&aircraft, Contacts { near, far }) in contacts.lock().expect("no holder panics").iter() {
            for &address in near.iter().chain(far.iter().filter(|_| is_first)) {
                aircraft_by_address.entry(address).or_default().insert(aircraft);
            }
        }
        let mut round = Vec::from_iter(aircraft_by_address);
        round.shuffle(&mut rand::rng());
        for (address, aircraft) in &round {
            // The next round tries again.
            let _ = exchange_configurations(store, *address, aircraft);
            if is_stopped_within(if is_first { Duration::ZERO } else { EXCHANGE_INTERVAL }) {
                return;
            }
        }
        if round.is_empty() && is_stopped_within(EXCHANGE_INTERVAL) {
            return;
        }
    }
}

fn exchange_configurations(
    store: &Arc<ConfigurationStore>,
    address: SocketAddrV4,
    aircraft: &BTreeSet<u32>,
) -> io::Result<()> {
    let keys = (&store.credentials.secret_key, &store.credentials.authority_key);
    let send_request =
        |request| exchange_with_host(resolve_ipv4_address(address).into(), keys, &request, EXCHANGE_TIMEOUT);
    let get_version = |&aircraft: &u32| (aircraft, store.get_configuration(aircraft).map_or(0, |own| own.version));
    let known_versions = aircraft.iter().map(get_version).collect();
    let report = send_request(HostRequest { known_versions, ..HostRequest::default() })?;
    store.add_configurations(&report.newer);
    let missed = report.aircraft.iter().filter_map(|peer| {
        Some(store.get_configuration(peer.aircraft).filter(|own| own.version > peer.version)?.get_signed().clone())
    });
    let configurations = Vec::from_iter(missed);
    if !configurations.is_empty() {
        send_request(HostRequest { configurations, ..HostRequest::default() })?;
    }
    Ok(())
}
