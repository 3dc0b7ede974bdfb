//! What one host observes about a fault occurrence and the aircraft's other hosts can't.
//!
//! Two hosts that each observe which controller is active can disagree, and the fault then hits both controllers or
//! neither. So one host observes and announces. An announcement is resent until it is acknowledged: it may be late,
//! but the hosts never act on different answers (journal/fault-schedule.md).

use std::collections::{BTreeMap, BTreeSet};
use std::net::{Ipv4Addr, UdpSocket};

use anyhow::Context;
use gerrow_record::Process;
use serde::{Deserialize, Serialize};

use crate::fleet::{AddressBook, Fleet, ProcessId};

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
    /// The occurrence's seed.
    pub occurrence: u64,
    pub finding: Finding,
}

/// A datagram is the keyed hash of this message, followed by the message.
#[derive(Serialize, Deserialize)]
struct Message {
    sender: Ipv4Addr,
    is_acknowledgement: bool,
    announcement: Announcement,
}

struct ResendTimer {
    deadline_ns: i64,
    interval_ns: i64,
}

pub struct Announcer {
    addresses: AddressBook,
    own_address: Ipv4Addr,
    /// The same on every host.
    port: u16,
    socket: UdpSocket,
    key: [u8; 32],
    unacknowledged: BTreeMap<(Ipv4Addr, Announcement), ResendTimer>,
}

impl Announcer {
    /// Binds the UDP port after the fleet's. Returns `None` if the host shares no aircraft with another.
    pub fn bind_socket(fleet: &Fleet, host_index: usize, secret: &[u8]) -> anyhow::Result<Option<Self>> {
        let first_process = fleet.iter_processes(host_index).next().filter(|_| fleet.hosts.len() > 1);
        let Some(own_process) = first_process else { return Ok(None) };
        let addresses = AddressBook::resolve_hosts(fleet.clone())?;
        let own_address = *addresses.get_endpoint(own_process).prompt.ip();
        let port = u16::try_from(usize::from(fleet.base_port) + fleet.count_ports())
            .with_context(|| format!("--base-port is {}, which leaves no port for the runner", fleet.base_port))?;
        let socket = UdpSocket::bind((own_address, port))
            .with_context(|| format!("cannot bind the runner's UDP address {own_address}:{port}"))?;
        socket.set_nonblocking(true)?;
        let key = blake3::derive_key("gerrow runner announcements, version 1", secret);
        Ok(Some(Self { addresses, own_address, port, socket, key, unacknowledged: BTreeMap::new() }))
    }

    /// Sends `announcement` to every other host that runs one of the aircraft's processes or its gateway.
    pub fn send_announcement(&mut self, announcement: Announcement, time_ns: i64) {
        let processes = Process::iter_onboard().chain([Process::GATEWAY]);
        let ids = processes.map(|process| ProcessId { aircraft: announcement.aircraft, process });
        let mut receivers: BTreeSet<_> = ids.map(|id| *self.addresses.get_endpoint(id).prompt.ip()).collect();
        receivers.remove(&self.own_address);
        for receiver in receivers {
            self.send_message(receiver, announcement, false);
            let timer =
                ResendTimer { deadline_ns: time_ns + MIN_RESEND_INTERVAL_NS, interval_ns: MIN_RESEND_INTERVAL_NS };
            self.unacknowledged.insert((receiver, announcement), timer);
        }
    }

    pub fn get_deadline_ns(&self) -> Option<i64> {
        self.unacknowledged.values().map(|timer| timer.deadline_ns).min()
    }

    /// Resends what is due, and returns the announcements that have arrived. One may arrive more than once.
    pub fn exchange_announcements(&mut self, time_ns: i64) -> Vec<Announcement> {
        let (mut received, mut buffer) = (Vec::new(), [0; MAX_DATAGRAM_BYTES]);
        for _ in 0..MAX_DATAGRAMS_PER_POLL {
            let Ok(byte_count) = self.socket.recv(&mut buffer) else { break };
            let Some(Message { sender, is_acknowledgement, announcement }) = self.open_datagram(&buffer[..byte_count])
            else {
                continue;
            };
            if is_acknowledgement {
                self.unacknowledged.remove(&(sender, announcement));
            } else {
                self.send_message(sender, announcement, true);
                received.push(announcement);
            }
        }
        let mut unacknowledged = std::mem::take(&mut self.unacknowledged);
        for (&(receiver, announcement), timer) in &mut unacknowledged {
            if timer.deadline_ns <= time_ns {
                self.send_message(receiver, announcement, false);
                timer.interval_ns = MAX_RESEND_INTERVAL_NS.min(2 * timer.interval_ns);
                timer.deadline_ns = time_ns + timer.interval_ns;
            }
        }
        self.unacknowledged = unacknowledged;
        received
    }

    fn open_datagram(&self, datagram: &[u8]) -> Option<Message> {
        let (tag, bytes) = datagram.split_first_chunk::<{ blake3::OUT_LEN }>()?;
        (blake3::keyed_hash(&self.key, bytes) == *tag).then(|| postcard::from_bytes(bytes).ok())?
    }

    fn send_message(&self, receiver: Ipv4Addr, announcement: Announcement, is_acknowledgement: bool) {
        let message = Message { sender: self.own_address, is_acknowledgement, announcement };
        let bytes = postcard::to_stdvec(&message).expect("a message is serializable");
        let datagram = [blake3::keyed_hash(&self.key, &bytes).as_slice(), &bytes].concat();
        // A failed send is a lost datagram.
        let _ = self.socket.send_to(&datagram, (receiver, self.port));
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    const ANNOUNCEMENT: Announcement =
        Announcement { aircraft: 0, occurrence: u64::MAX, finding: Finding::ActiveController(1) };

    /// Calls `exchange_announcements` once a datagram has arrived.
    fn receive_announcements(announcer: &mut Announcer) -> Vec<Announcement> {
        announcer.socket.set_read_timeout(Some(Duration::from_secs(30))).unwrap();
        announcer.socket.set_nonblocking(false).unwrap();
        announcer.socket.peek(&mut [0; MAX_DATAGRAM_BYTES]).unwrap();
        announcer.socket.set_nonblocking(true).unwrap();
        announcer.exchange_announcements(0)
    }

    #[test]
    fn announcement_is_resent_until_a_host_with_the_secret_acknowledges_it() {
        let [second, third] = [(); 2].map(|()| rand::random_range(1..255));
        let fleet = Fleet::create_for_hosts([1, 2].map(|host| format!("127.{second}.{third}.{host}")).into(), 1, 1);
        let bind_host = |host_index, secret| Announcer::bind_socket(&fleet, host_index, secret).unwrap().unwrap();
        let (mut sender, mut foreign_host) = (bind_host(0, "secret".as_bytes()), bind_host(1, "other".as_bytes()));
        sender.send_announcement(ANNOUNCEMENT, 0);
        assert_eq!(receive_announcements(&mut foreign_host), []);
        drop(foreign_host);

        let mut receiver = bind_host(1, "secret".as_bytes());
        assert_eq!(sender.exchange_announcements(sender.get_deadline_ns().unwrap()), []);
        assert_eq!(receive_announcements(&mut receiver), [ANNOUNCEMENT]);
        assert_eq!(receive_announcements(&mut sender), []);
        assert_eq!(sender.get_deadline_ns(), None);
    }
}
