//! Short delays between processes of one host, served by the receiver.
//!
//! A datagram that its sender holds costs a wake-up there and one in the receiver. Where both read one clock, the
//! sender instead sends it at once behind a *prefix* with its due time (journal/decisions/fault-wrapper.md).

use std::ops::Range;

use gerrow_protocol::node::{Node, Outbox, TrafficClass, Wakeup};
use gerrow_record::Process;

use super::link::{DelayQueue, DelayedDatagram};

/// Long enough that a babbler's random bytes never start with it.
const PREFIX_MAGIC: &[u8] = b"\xffdelay";

/// Appends a copy of `datagram` with its prefix to `bytes`, and returns its range.
pub fn prefix_copy(due_ns: i64, class: TrafficClass, datagram: Range<usize>, bytes: &mut Vec<u8>) -> Range<usize> {
    let start = bytes.len();
    bytes.extend_from_slice(PREFIX_MAGIC);
    bytes.extend_from_slice(&due_ns.to_le_bytes());
    bytes.push((class == TrafficClass::Background).into());
    bytes.extend_from_within(datagram);
    start..bytes.len()
}

/// The datagrams that a process has received before their due times.
pub struct EarlyArrivals {
    receiver: Process,
    prompt: DelayQueue,
    background: DelayQueue,
}

impl EarlyArrivals {
    pub fn new(receiver: Process) -> Self {
        Self { receiver, prompt: DelayQueue::default(), background: DelayQueue::default() }
    }

    /// Returns false if `datagram` has no prefix.
    pub fn hold_datagram(&mut self, datagram: &[u8]) -> bool {
        let Some((due_ns, [is_background, bytes @ ..])) =
            datagram.strip_prefix(PREFIX_MAGIC).and_then(<[u8]>::split_first_chunk)
        else {
            return false;
        };
        let (class, queue) = match is_background {
            0 => (TrafficClass::Prompt, &mut self.prompt),
            _ => (TrafficClass::Background, &mut self.background),
        };
        let due_ns = i64::from_le_bytes(*due_ns);
        queue.push_datagram(DelayedDatagram { due_ns, receiver: self.receiver, class, bytes: bytes.to_vec() });
        true
    }

    /// Passes `node` the datagrams that are due, and polls it.
    pub fn poll_node(&mut self, node: &mut impl Node, host_ns: i64, outbox: &mut Outbox) -> Wakeup {
        while let Some(datagram) = self.background.pop_due(host_ns) {
            node.handle_queued_datagram(host_ns, Some(host_ns - datagram.due_ns), &datagram.bytes, outbox);
        }
        while let Some(datagram) = self.prompt.pop_due(host_ns) {
            node.handle_datagram(host_ns, &datagram.bytes, outbox);
        }
        let wakeup = node.poll(host_ns, outbox);
        let due_times_ns =
            [self.prompt.get_deadline_ns(), self.background.get_deadline_ns().filter(|_| wakeup.on_background)];
        Wakeup { deadline_ns: due_times_ns.into_iter().flatten().fold(wakeup.deadline_ns, i64::min), ..wakeup }
    }
}
