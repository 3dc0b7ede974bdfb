//! Compares configurations with the hosts that share an aircraft, so a host that has missed a change needs no gateway.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddrV4;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender};
use std::sync::{Arc, Mutex, Weak};
use std::time::Duration;
use std::{io, thread};

use gerrow_configuration::{HostRequest, SignedConfiguration, exchange_with_host};
use gerrow_runtime::host_aliases::resolve_ipv4_address;
use rand::seq::{IndexedRandom, SliceRandom};

use super::store::ConfigurationStore;

/// The time between two exchanges, after the first with each host.
const EXCHANGE_INTERVAL: Duration = Duration::from_millis(500);
/// The longest time between two exchanges with a gateway. Each takes about 1 kB of the ground link.
const MAX_FAR_INTERVAL: Duration = Duration::from_secs(60);
/// For the connection and for the reply, each of which takes a round trip of the ground link.
const FAR_EXCHANGE_TIMEOUT: Duration = Duration::from_secs(10);
const EXCHANGE_TIMEOUT: Duration = Duration::from_secs(1);

/// The status ports of the other hosts that keep one aircraft's configuration.
pub struct Contacts {
    /// On this host's side of the ground link.
    pub near: Vec<SocketAddrV4>,
    /// Asked only after a start, in case all of `near` have left the fleet.
    pub far: Vec<SocketAddrV4>,
    /// Whether `far` are a gateway's hosts, which after the loss of their disks learn only from `near` that they serve the
    /// aircraft. One of them is then also asked from time to time.
    pub is_far_dependent: bool,
}

/// Dropping it ends the threads.
#[derive(Default)]
pub struct Gossip {
    contacts: Arc<Mutex<BTreeMap<u32, Contacts>>>,
    /// Of the aircraft to compare at once.
    announcements: Option<Sender<u32>>,
}

impl Gossip {
    pub fn start_thread(&mut self, store: Arc<ConfigurationStore>) -> io::Result<()> {
        let (contacts, (sender, announcements)) = (self.contacts.clone(), mpsc::channel());
        let (far_contacts, far_store) = (Arc::downgrade(&contacts), store.clone());
        thread::Builder::new().name("gossip-far".into()).spawn(move || run_far_rounds(&far_contacts, &far_store))?;
        // The next round repeats a failed exchange.
        let exchange =
            move |address, aircraft: &_| _ = exchange_configurations(&store, address, aircraft, EXCHANGE_TIMEOUT);
        let run_thread = move || run_rounds(&contacts, &announcements, EXCHANGE_INTERVAL, exchange);
        thread::Builder::new().name("gossip".into()).spawn(run_thread)?;
        self.announcements = Some(sender);
        Ok(())
    }

    /// Gives the aircraft's other hosts its configuration at once. A process in a new slot is heard only by hosts that have
    /// that, and the gateway can fail before it has reached them.
    pub fn announce_configuration(&self, aircraft: u32) {
        self.announcements.iter().for_each(|sender| _ = sender.send(aircraft));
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

/// Gives `configurations` to one host from a new thread, so that no exchange with a dead host delays that. The periodic
/// exchanges make up for a failure.
pub fn push_configurations(
    store: Arc<ConfigurationStore>,
    address: SocketAddrV4,
    configurations: Vec<SignedConfiguration>,
) {
    let _ = thread::Builder::new().name("gossip-push".into()).spawn(move || {
        let keys = (&store.credentials.secret_key, &store.credentials.authority_key);
        let request = HostRequest { configurations, ..HostRequest::default() };
        exchange_with_host(resolve_ipv4_address(address).into(), keys, &request, EXCHANGE_TIMEOUT)
    });
}

/// Returns, in random order, each address that `select_addresses` yields, with the aircraft for which it does.
fn plan_round(
    contacts: &Mutex<BTreeMap<u32, Contacts>>,
    select_addresses: impl Fn(u32, &Contacts) -> Vec<SocketAddrV4>,
) -> Vec<(SocketAddrV4, BTreeSet<u32>)> {
    let mut aircraft_by_address: BTreeMap<_, BTreeSet<_>> = BTreeMap::new();
    for (&aircraft, contacts) in contacts.lock().expect("no holder panics").iter() {
        for address in select_addresses(aircraft, contacts) {
            aircraft_by_address.entry(address).or_default().insert(aircraft);
        }
    }
    let mut round = Vec::from_iter(aircraft_by_address);
    round.shuffle(&mut rand::rng());
    round
}

/// Runs until `announcements` disconnects.
fn run_rounds(
    contacts: &Mutex<BTreeMap<u32, Contacts>>,
    announcements: &Receiver<u32>,
    interval: Duration,
    exchange: impl Fn(SocketAddrV4, &BTreeSet<u32>),
) {
    let is_stopped_within = |timeout| {
        let result = announcements.recv_timeout(timeout);
        let announced = BTreeSet::from_iter(result.into_iter().chain(announcements.try_iter()));
        let select_announced = |aircraft, Contacts { near, .. }: &Contacts| {
            if announced.contains(&aircraft) { near.clone() } else { Vec::new() }
        };
        plan_round(contacts, select_announced).iter().for_each(|(address, aircraft)| exchange(*address, aircraft));
        result == Err(RecvTimeoutError::Disconnected)
    };
    for is_first in std::iter::once(true).chain(std::iter::repeat(false)) {
        let round = plan_round(contacts, |_, Contacts { near, far, .. }| {
            near.iter().chain(far.iter().filter(|_| is_first)).copied().collect()
        });
        for (address, aircraft) in &round {
            exchange(*address, aircraft);
            if is_stopped_within(if is_first { Duration::ZERO } else { interval }) {
                return;
            }
        }
        if round.is_empty() && is_stopped_within(interval) {
            return;
        }
    }
}

/// Runs until `contacts` is dropped. It has its own thread, so that a gateway that doesn't answer delays no announcement.
fn run_far_rounds(contacts: &Weak<Mutex<BTreeMap<u32, Contacts>>>, store: &Arc<ConfigurationStore>) {
    let select_replica = |_, Contacts { far, is_far_dependent, .. }: &Contacts| {
        Vec::from_iter(far.choose(&mut rand::rng()).filter(|_| *is_far_dependent).copied())
    };
    while let Some(round) = contacts.upgrade().map(|contacts| plan_round(&contacts, select_replica)) {
        for (address, aircraft) in round {
            let _ = exchange_configurations(store, address, &aircraft, FAR_EXCHANGE_TIMEOUT);
        }
        // An aircraft's hosts start together, and should take turns.
        thread::sleep(MAX_FAR_INTERVAL.mul_f64(rand::random()));
    }
}

fn exchange_configurations(
    store: &Arc<ConfigurationStore>,
    address: SocketAddrV4,
    aircraft: &BTreeSet<u32>,
    timeout: Duration,
) -> io::Result<()> {
    let keys = (&store.credentials.secret_key, &store.credentials.authority_key);
    let send_request = |request| exchange_with_host(resolve_ipv4_address(address).into(), keys, &request, timeout);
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

#[cfg(test)]
mod tests {
    use std::cell::RefCell;
    use std::net::Ipv4Addr;

    use super::*;

    #[test]
    fn p5_announcement_reaches_every_near_host_before_the_next_periodic_exchange() {
        let list_addresses =
            |ports: &[u16]| Vec::from_iter(ports.iter().map(|&port| SocketAddrV4::new(Ipv4Addr::LOCALHOST, port)));
        let contacts = Mutex::new(BTreeMap::from([
            (0, Contacts { near: list_addresses(&[1, 2, 3]), far: list_addresses(&[9]), is_far_dependent: false }),
            (1, Contacts { near: list_addresses(&[3, 4]), far: list_addresses(&[9]), is_far_dependent: false }),
        ]));
        let ((sender, announcements), exchanges) = (mpsc::channel(), RefCell::new(Vec::new()));
        sender.send(0).unwrap();
        drop(sender);
        run_rounds(&contacts, &announcements, Duration::MAX, |address, aircraft| {
            exchanges.borrow_mut().push((address.port(), Vec::from_iter(aircraft.iter().copied())))
        });
        let mut exchanges = exchanges.into_inner();
        // One periodic exchange comes before the announced ones, and one after them.
        assert_eq!(exchanges.len(), 5);
        exchanges[1..4].sort();
        assert_eq!(exchanges[1..4], [(1, vec![0]), (2, vec![0]), (3, vec![0])]);
    }
}
