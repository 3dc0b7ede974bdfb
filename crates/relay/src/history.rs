//! Holds the telemetry that the gateway may have missed, and sends it again behind the live traffic.
//!
//! The telemetry is every second periodic heartbeat of a lane. It keeps its tag, and its send time is its position in the plots.

use std::collections::VecDeque;

use gerrow_protocol::MILLISECOND_NS;

use crate::body::HeardPackets;

/// About 15 minutes, since the two relays take turns.
const MAX_ENTRY_COUNT: usize = 600;
/// Both relays together then catch up at two to three times the speed of the flight, in about 6 kbit/s.
const SEND_INTERVAL_NS: i64 = 500 * MILLISECOND_NS;

struct Entry {
    datagram: Vec<u8>,
    /// The sender ID and the number of the packet that was to carry it, if there was a connection.
    packet: Option<(u64, u64)>,
}

#[derive(Default)]
pub struct History {
    last_period: Option<u64>,
    unconfirmed: VecDeque<Entry>,
    missed: VecDeque<Vec<u8>>,
    next_send_ns: Option<i64>,
}

impl History {
    /// Takes a lane's heartbeat of the channels' heartbeat `period`.
    pub fn add_heartbeat(&mut self, period: u64, datagram: &[u8], packet: Option<(u64, u64)>) {
        if period.is_multiple_of(4) && self.last_period.replace(period) != Some(period) {
            if self.unconfirmed.len() + self.missed.len() == MAX_ENTRY_COUNT && self.missed.pop_front().is_none() {
                self.unconfirmed.pop_front();
            }
            self.unconfirmed.push_back(Entry { datagram: datagram.to_vec(), packet });
        }
    }

    /// Takes what the gateway has heard of the packets of `sender_id`.
    pub fn handle_acknowledgement(&mut self, sender_id: u64, heard: HeardPackets) {
        let get_own_number = |entry: &Entry| entry.packet.filter(|packet| packet.0 == sender_id).map(|packet| packet.1);
        while let Some(entry) = self.unconfirmed.pop_front_if(|entry| get_own_number(entry) <= Some(heard.last_number))
        {
            if get_own_number(&entry) < Some(heard.last_number.saturating_sub(heard.run_length)) {
                self.missed.push_back(entry.datagram);
            }
        }
    }

    pub fn take_due_datagram(&mut self, now_ns: i64) -> Option<Vec<u8>> {
        let datagram = self.missed.pop_front_if(|_| Some(now_ns) >= self.next_send_ns)?;
        self.next_send_ns = Some(now_ns + SEND_INTERVAL_NS);
        Some(datagram)
    }
}
