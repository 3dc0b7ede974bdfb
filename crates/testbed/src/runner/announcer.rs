//! What one host observes about a fault occurrence and the aircraft's other hosts can't.
//!
//! Two hosts that each observe which controller is active can disagree, and the fault then hits both controllers or
//! neither. So one host observes and announces. An announcement is resent until it is acknowledged: it may be late,
//! but the hosts never act on different answers (journal/decisions/fault-schedule.md).

use std::collections::BTreeMap;
use std::net::{Ipv4Addr, SocketAddrV4, UdpSocket};

use anyhow::Context;
use gerrow_fleet::AddressBook;
use serde::{Deserialize, Serialize};

const MIN_RESEND_INTERVAL_NS: i64 = 10_000_000;
const MAX_RESEND_INTERVAL_NS: i64 = 1_000_000_000;
const MAX_DATAGRAM_BYTES: usize = 128;
/// Keeps a flood of datagrams from delaying the faults.
const MAX_DATAGRAMS_PER_POLL: usize = 1024;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Finding {
    /// The index of the controller that was active at the start of the occurrence.
    ActiveController(usize),
    TriggerFired,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Announcement {
    pub aircraft: u32,
    pub occurrence_seed: u64,
    pub finding: Finding,
}

/// A datagram is the keyed hash of this message, followed by the message.
#[derive(Serialize, Deserialize)]
struct Message {
    sender: Ipv4Addr,
    is_acknowledgement: bool,
    announcement: Announcement,
}

struct Transport {
    socket: UdpSocket,
    /// Every host has the same port.
    own_address: SocketAddrV4,
    key: [u8; 32],
}

impl Transport {
    fn send_message(&self, receiver: Ipv4Addr, announcement: Announcement, is_acknowledgement: bool) {
        let message = Message { sender: *self.own_address.ip(), is_acknowledgement, announcement };
        let bytes = postcard::to_stdvec(&message).expect("a message is serializable");
        let datagram = [blake3::keyed_hash(&self.key, &bytes).as_slice(), &bytes].concat();
        // A failed send is a lost datagram.
        let _ = self.socket.send_to(&datagram, (receiver, self.own_address.port()));
    }

    /// Returns the authentic messages among the queued datagrams.
    fn receive_messages(&self) -> impl Iterator<Item = Message> {
        let mut buffer = [0; MAX_DATAGRAM_BYTES];
        let receive_message = move |_| {
            let byte_count = self.socket.recv(&mut buffer).ok()?;
            Some(self.verify_datagram(&buffer[..byte_count]))
        };
        (0..MAX_DATAGRAMS_PER_POLL).map_while(receive_message).flatten()
    }

    fn verify_datagram(&self, datagram: &[u8]) -> Option<Message> {
        let (tag, bytes) = datagram.split_first_chunk::<{ blake3::OUT_LEN }>()?;
        (blake3::keyed_hash(&self.key, bytes) == *tag).then(|| postcard::from_bytes(bytes).ok())?
    }
}

struct SendTimer {
    deadline_ns: i64,
    /// From the next send to the one after it.
    interval_ns: i64,
}

pub struct Announcer {
    transport: Transport,
    /// By receiver and announcement.
    unacknowledged: BTreeMap<(Ipv4Addr, Announcement), SendTimer>,
}

impl Announcer {
    pub fn bind_socket(own_address: SocketAddrV4, secret: &[u8]) -> anyhow::Result<Self> {
        let socket = UdpSocket::bind(own_address)
            .with_context(|| format!("cannot bind the runner's UDP address {own_address}"))?;
        socket.set_nonblocking(true)?;
        let key = blake3::derive_key("gerrow runner announcements, version 1", secret);
        Ok(Self { transport: Transport { socket, own_address, key }, unacknowledged: BTreeMap::new() })
    }

    /// Sends `announcement` to every other host that runs one of the aircraft's processes or its gateway.
    pub fn send_announcement(&mut self, addresses: &AddressBook, announcement: Announcement, time_ns: i64) {
        let hosts = addresses.fleet.list_hosts(announcement.aircraft);
        let receivers = hosts.into_iter().map(|host_index| addresses.get_host_address(host_index));
        for receiver in receivers.filter(|receiver| receiver != self.transport.own_address.ip()) {
            let timer = SendTimer { deadline_ns: time_ns, interval_ns: MIN_RESEND_INTERVAL_NS };
            self.unacknowledged.insert((receiver, announcement), timer);
        }
        self.send_due_announcements(time_ns);
    }

    pub fn get_deadline_ns(&self) -> Option<i64> {
        self.unacknowledged.values().map(|timer| timer.deadline_ns).min()
    }

    /// Resends what is due, and returns the announcements that have arrived. One may arrive more than once.
    pub fn exchange_announcements(&mut self, time_ns: i64) -> Vec<Announcement> {
        let mut received = Vec::new();
        for Message { sender, is_acknowledgement, announcement } in self.transport.receive_messages() {
            if is_acknowledgement {
                self.unacknowledged.remove(&(sender, announcement));
            } else {
                self.transport.send_message(sender, announcement, true);
                received.push(announcement);
            }
        }
        self.send_due_announcements(time_ns);
        received
    }

    fn send_due_announcements(&mut self, time_ns: i64) {
        for (&(receiver, announcement), timer) in &mut self.unacknowledged {
            if timer.deadline_ns <= time_ns {
                self.transport.send_message(receiver, announcement, false);
                timer.deadline_ns = time_ns + timer.interval_ns;
                timer.interval_ns = MAX_RESEND_INTERVAL_NS.min(2 * timer.interval_ns);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use gerrow_fleet::Fleet;

    use super::*;
    use crate::runner::list_runner_addresses;

    const ANNOUNCEMENT: Announcement =
        Announcement { aircraft: 0, occurrence_seed: u64::MAX, finding: Finding::ActiveController(1) };

    /// Calls `exchange_announcements` once a datagram has arrived.
    fn receive_announcements(announcer: &mut Announcer) -> Vec<Announcement> {
        let socket = &announcer.transport.socket;
        socket.set_read_timeout(Some(Duration::from_secs(30))).unwrap();
        socket.set_nonblocking(false).unwrap();
        socket.peek(&mut [0; MAX_DATAGRAM_BYTES]).unwrap();
        socket.set_nonblocking(true).unwrap();
        announcer.exchange_announcements(0)
    }

    #[test]
    fn announcement_is_resent_until_a_host_with_the_secret_acknowledges_it() {
        let [second, third] = [(); 2].map(|()| rand::random_range(1..255));
        let fleet = Fleet::create_for_hosts(
            [1, 2].map(|host| format!("127.{second}.{third}.{host}")).into(),
            1,
            1,
            Default::default(),
        );
        let book = AddressBook::resolve_hosts(fleet).unwrap();
        let addresses = list_runner_addresses(&book).unwrap();
        let bind_host = |index: usize, secret| Announcer::bind_socket(addresses[index], secret).unwrap();
        let (mut sender, mut foreign_host) = (bind_host(0, "secret".as_bytes()), bind_host(1, "other".as_bytes()));
        sender.send_announcement(&book, ANNOUNCEMENT, 0);
        assert_eq!(receive_announcements(&mut foreign_host), []);
        drop(foreign_host);

        let mut receiver = bind_host(1, "secret".as_bytes());
        assert_eq!(sender.exchange_announcements(sender.get_deadline_ns().unwrap()), []);
        assert_eq!(receive_announcements(&mut receiver), [ANNOUNCEMENT]);
        assert_eq!(receive_announcements(&mut sender), []);
        assert_eq!(sender.get_deadline_ns(), None);
    }
}
