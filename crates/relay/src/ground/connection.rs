//! What the gateway keeps in order to decode the packets of one sender ID of a relay.

use std::collections::VecDeque;
use std::sync::Arc;

use gerrow_protocol::MILLISECOND_NS;
use gerrow_record::ProcessSet;

use crate::body::{HeardPackets, RelayBody};
use crate::heartbeats::HeartbeatList;
use crate::packet::Opener;

/// A baseline lasts this long, unless a packet has the heartbeats of more processes.
const BASELINE_INTERVAL_NS: i64 = 2000 * MILLISECOND_NS;
/// Covers the baselines that are offered in the longest round trip.
const MAX_BASELINE_COUNT: usize = 12;

struct Baseline {
    number: u64,
    heartbeats: Arc<HeartbeatList>,
    sender_count: u32,
    received_ns: i64,
}

pub struct Connection {
    pub opener: Opener,
    /// That of the first packet since the last silence.
    pub resumed_number: u64,
    /// Those that the relay may be using, by ascending packet number.
    baselines: VecDeque<Baseline>,
    /// Of the packets since the last baseline, the latest with the most senders.
    candidate: Option<Baseline>,
}

impl Connection {
    pub fn new(opener: Opener) -> Self {
        Self { resumed_number: opener.highest_number, opener, baselines: VecDeque::new(), candidate: None }
    }

    pub fn get_heard_packets(&self) -> HeardPackets {
        let last_number = self.opener.highest_number;
        HeardPackets { last_number, run_length: last_number - self.resumed_number }
    }

    /// Returns the heartbeats of the packet `number`, which are not yet authenticated.
    pub fn decode_heartbeats(&mut self, now_ns: i64, number: u64, body: &RelayBody) -> Option<Arc<HeartbeatList>> {
        let heartbeats: Arc<_> = if body.baseline_distance == 0 {
            HeartbeatList::decode_heartbeats(&HeartbeatList::default(), body.heartbeats)?.into()
        } else {
            let baseline_number = number.checked_sub(body.baseline_distance)?;
            let index = self.baselines.iter().position(|baseline| baseline.number == baseline_number)?;
            let heartbeats = HeartbeatList::decode_heartbeats(&self.baselines[index].heartbeats, body.heartbeats)?;
            // A packet that this one has overtaken can need the previous baseline.
            self.baselines.drain(..index.saturating_sub(1));
            heartbeats.into()
        };
        let sender_count =
            ProcessSet::from_iter(heartbeats.iter_heartbeats().map(|heartbeat| heartbeat.sender)).count_members();
        let min_count = self.candidate.as_ref().map_or(1, |candidate| candidate.sender_count);
        if number == self.opener.highest_number && sender_count >= min_count {
            self.candidate =
                Some(Baseline { number, heartbeats: Arc::clone(&heartbeats), sender_count, received_ns: now_ns });
        }
        Some(heartbeats)
    }

    /// Returns the number of the packet that the relay should use as its baseline, or 0.
    pub fn offer_baseline(&mut self, now_ns: i64) -> u64 {
        let last = self.baselines.back();
        let is_better = |candidate: &mut Baseline| {
            last.is_none_or(|last| {
                let interval_count = if candidate.sender_count < last.sender_count { 4 } else { 1 };
                candidate.sender_count > last.sender_count
                    || now_ns - last.received_ns >= interval_count * BASELINE_INTERVAL_NS
            })
        };
        if let Some(candidate) = self.candidate.take_if(is_better) {
            // A relay that doesn't hear the gateway goes on using one of the first two.
            if self.baselines.len() == MAX_BASELINE_COUNT {
                self.baselines.remove(2);
            }
            self.baselines.push_back(candidate);
        }
        self.baselines.back().map_or(0, |baseline| baseline.number)
    }

    /// Returns whether an offer would save more than its packet costs.
    pub fn is_offer_due(&self) -> bool {
        let last_count = self.baselines.back().map_or(0, |baseline| baseline.sender_count);
        self.candidate.as_ref().is_some_and(|candidate| candidate.sender_count > last_count + 2)
    }
}
