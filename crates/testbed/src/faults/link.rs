//! Loss, duplication, corruption, delay and partitions, applied by the sender.

use std::collections::BTreeMap;
use std::iter;
use std::ops::Range;

use gerrow_protocol::node::{Action, Outbox, TrafficClass};
use gerrow_record::Process;
use rand::Rng;
use rand::seq::IndexedMutRandom;

use super::arrivals::prefix_copy;
use super::counters::Counters;
use super::{FaultState, Generator, LinkConditions};

/// A link that holds this many datagrams drops the next, as a router's queue does.
const MAX_DELAYED_DATAGRAMS: usize = 16_384;
/// A datagram that is delayed for longer could reach the receiver's next boot, so the receiver can't hold it.
const MAX_RECEIVER_DELAY_MS: f64 = 10.0;

/// A datagram in flight.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct DelayedDatagram {
    pub due_ns: i64,
    pub receiver: Process,
    pub class: TrafficClass,
    pub bytes: Vec<u8>,
}

/// Datagrams by due time, and then in the order of insertion.
#[derive(Debug, Default)]
pub struct DelayQueue {
    datagrams: BTreeMap<(i64, u64), DelayedDatagram>,
    insertion_count: u64,
}

impl DelayQueue {
    /// Returns false if the queue is full.
    pub fn push_datagram(&mut self, datagram: DelayedDatagram) -> bool {
        let has_room = self.datagrams.len() < MAX_DELAYED_DATAGRAMS;
        if has_room {
            self.insertion_count += 1;
            self.datagrams.insert((datagram.due_ns, self.insertion_count), datagram);
        }
        has_room
    }

    pub fn get_deadline_ns(&self) -> Option<i64> {
        self.datagrams.first_key_value().map(|(&(due_ns, _), _)| due_ns)
    }

    pub fn pop_due(&mut self, now_ns: i64) -> Option<DelayedDatagram> {
        self.datagrams.first_entry().filter(|entry| entry.key().0 <= now_ns).map(|entry| entry.remove())
    }

    pub fn release_due(&mut self, now_ns: i64, outbox: &mut Outbox) {
        while let Some(datagram) = self.pop_due(now_ns) {
            outbox.send_datagram(datagram.receiver, datagram.class, &datagram.bytes);
        }
    }
}

/// The state of one link direction when it was last used.
#[derive(Clone, Copy, Debug)]
pub struct Observation {
    time_ns: i64,
    is_down: bool,
}

pub fn draw_event(probability: f64, generator: &mut Generator) -> bool {
    probability > 0.0 && generator.random::<f64>() < probability
}

/// With bursts, a link direction is a two-state Markov process. Its state relaxes exponentially to the mean
/// loss, so one draw for each datagram samples it exactly, without timers.
pub fn draw_loss(
    host_ns: i64,
    conditions: &LinkConditions,
    observation: &mut Option<Observation>,
    generator: &mut Generator,
) -> bool {
    let &LinkConditions { loss, loss_burst_ms, .. } = conditions;
    if loss_burst_ms <= 0.0 || loss >= 1.0 {
        return draw_event(loss, generator);
    }
    let probability = observation.map_or(loss, |previous| {
        let elapsed_ms = (host_ns - previous.time_ns) as f64 / 1e6;
        loss + (f64::from(previous.is_down) - loss) * libm::exp(-elapsed_ms / (loss_burst_ms * (1.0 - loss)))
    });
    observation.insert(Observation { time_ns: host_ns, is_down: draw_event(probability, generator) }).is_down
}

/// Flips up to 8 bits.
pub fn corrupt_bytes(bytes: &mut [u8], generator: &mut Generator) {
    if let Some(byte) = bytes.choose_mut(generator) {
        *byte ^= generator.random_range(1..=u8::MAX);
    }
}

/// The outgoing links of one process.
#[derive(Debug)]
pub struct Links {
    sender: Process,
    generator: Generator,
    observations: Box<[Option<Observation>; Process::COUNT]>,
    pub delayed: DelayQueue,
}

impl Links {
    pub fn new(sender: Process, generator: Generator) -> Self {
        let observations = Box::new([None; Process::COUNT]);
        Self { sender, generator, observations, delayed: DelayQueue::default() }
    }

    /// Applies `state` to the sends among the actions from `first_index` on.
    pub fn filter_actions(
        &mut self,
        host_ns: i64,
        state: &FaultState,
        first_index: usize,
        outbox: &mut Outbox,
        counters: &mut Counters,
    ) {
        let Outbox { actions, bytes } = outbox;
        let mut duplicates = Vec::new();
        // In place, because an action has several hundred bytes.
        let removed_actions = actions.extract_if(first_index.., |action| {
            let Action::Send { receiver, class, datagram } = action else { return false };
            let (receiver, class) = (*receiver, *class);
            let conditions = state.get_link(self.sender, receiver);
            counters.sent_datagrams += 1;
            if state.blocked_receivers.has_any(receiver)
                || draw_loss(host_ns, conditions, &mut self.observations[receiver.get_index()], &mut self.generator)
            {
                counters.dropped_datagrams += 1;
                return true;
            }
            let mut duplicate = draw_event(conditions.duplicate, &mut self.generator).then(|| datagram.clone());
            let max_delay_ms = conditions.delay_ms + conditions.jitter_ms;
            let is_held =
                max_delay_ms > if state.local_receivers.has_any(receiver) { MAX_RECEIVER_DELAY_MS } else { 0.0 };
            for copy in iter::once(datagram).chain(&mut duplicate) {
                if draw_event(conditions.corrupt, &mut self.generator) {
                    *copy = self.corrupt_copy(copy.clone(), bytes);
                }
                if max_delay_ms == 0.0 {
                    continue;
                }
                let due_ns = host_ns + conditions.draw_delay_ns(&mut self.generator);
                if is_held {
                    let bytes = bytes[copy.clone()].to_vec();
                    let is_queued = self.delayed.push_datagram(DelayedDatagram { due_ns, receiver, class, bytes });
                    counters.dropped_datagrams += u64::from(!is_queued);
                } else {
                    *copy = prefix_copy(due_ns, class, copy.clone(), bytes);
                }
            }
            if let Some(datagram) = duplicate.filter(|_| !is_held) {
                duplicates.push(Action::Send { receiver, class, datagram });
            }
            is_held
        });
        removed_actions.for_each(drop);
        actions.append(&mut duplicates);
    }

    /// Appends a copy of `datagram` with up to 8 flipped bits to `bytes`, and returns its range.
    fn corrupt_copy(&mut self, datagram: Range<usize>, bytes: &mut Vec<u8>) -> Range<usize> {
        let start = bytes.len();
        bytes.extend_from_within(datagram);
        corrupt_bytes(&mut bytes[start..], &mut self.generator);
        start..bytes.len()
    }
}
