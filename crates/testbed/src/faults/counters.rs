//! Counts that prove that the faults occurred.

use std::mem;

use gerrow_protocol::node::Outbox;
use gerrow_record::Event;

use super::ByzantineMode;

pub const FLUSH_INTERVAL_NS: i64 = 1_000_000_000;

#[derive(Debug, Default)]
pub struct Counters {
    pub sent_datagrams: u64,
    pub dropped_datagrams: u64,
    /// By index in [`ByzantineMode::ALL`].
    pub altered_messages: [u64; ByzantineMode::ALL.len()],
    next_flush_ns: i64,
}

impl Counters {
    /// Sets no timer of its own: every node is polled several times a second.
    pub fn flush_if_due(&mut self, host_ns: i64, outbox: &mut Outbox) {
        if host_ns >= self.next_flush_ns {
            self.next_flush_ns = host_ns + FLUSH_INTERVAL_NS;
            self.flush_counts(outbox);
        }
    }

    pub fn flush_counts(&mut self, outbox: &mut Outbox) {
        record_count("datagrams", "sent", mem::take(&mut self.sent_datagrams), outbox);
        record_count("datagrams", "dropped", mem::take(&mut self.dropped_datagrams), outbox);
        for (mode, count) in ByzantineMode::ALL.into_iter().zip(mem::take(&mut self.altered_messages)) {
            record_count("byzantine", mode.get_name(), count, outbox);
        }
    }
}

pub fn record_count(group: &str, name: &str, increment: u64, outbox: &mut Outbox) {
    if increment > 0 {
        outbox.record_event(Event::Counter { name: [group, name].join("."), increment });
    }
}
