//! One aircraft's emulated ground link. Both relays share its rate, so the gateway's end emulates both directions.

use std::mem;

use gerrow_protocol::node::Outbox;
use gerrow_relay::{Direction, IP_OVERHEAD_BYTES};
use rand::SeedableRng;

use super::counters::{FLUSH_INTERVAL_NS, record_count};
use super::link::{Observation, corrupt_bytes, draw_event, draw_loss};
use super::{Generator, LinkConditions};

/// A packet that would wait longer for its transmission is dropped.
const MAX_QUEUE_NS: i64 = 1_000_000_000;

pub struct GroundLinkEmulator {
    generator: Generator,
    /// By direction, like the next two.
    observations: [Option<Observation>; 2],
    queue_ends_ns: [i64; 2],
    byte_counts: [u64; 2],
    packet_count: u64,
    dropped_count: u64,
    flush_ns: i64,
}

impl GroundLinkEmulator {
    pub fn new(seed: u64, now_ns: i64) -> Self {
        Self {
            generator: Generator::seed_from_u64(seed),
            observations: [None; 2],
            queue_ends_ns: [now_ns; 2],
            byte_counts: [0; 2],
            packet_count: 0,
            dropped_count: 0,
            flush_ns: now_ns,
        }
    }

    /// Calls `deliver` with each copy of `packet` that arrives, and its time of arrival.
    pub fn transmit_packet(
        &mut self,
        now_ns: i64,
        conditions: &LinkConditions,
        direction: Direction,
        packet: &[u8],
        mut deliver: impl FnMut(&[u8], i64),
    ) {
        let (index, byte_count, generator) =
            (direction as usize, packet.len() + IP_OVERHEAD_BYTES, &mut self.generator);
        self.byte_counts[index] += byte_count as u64;
        self.packet_count += 1;
        let start_ns = self.queue_ends_ns[index].max(now_ns);
        let is_queued = start_ns - now_ns <= MAX_QUEUE_NS;
        if is_queued {
            let duration_ns = conditions.rate_kbit_s.map_or(0.0, |rate_kbit_s| byte_count as f64 * 8e6 / rate_kbit_s);
            self.queue_ends_ns[index] = start_ns + duration_ns as i64;
        }
        if !is_queued || draw_loss(now_ns, conditions, &mut self.observations[index], generator) {
            self.dropped_count += 1;
            return;
        }
        for _ in 0..=u8::from(draw_event(conditions.duplicate, generator)) {
            let mut copy = packet.to_vec();
            if draw_event(conditions.corrupt, generator) {
                corrupt_bytes(&mut copy, generator);
            }
            deliver(&copy, self.queue_ends_ns[index] + conditions.draw_delay_ns(generator));
        }
    }

    /// Records what has been sent, the dropped packets included.
    pub fn flush_if_due(&mut self, now_ns: i64, outbox: &mut Outbox) {
        if now_ns - self.flush_ns >= FLUSH_INTERVAL_NS {
            let duration_ns = now_ns - mem::replace(&mut self.flush_ns, now_ns);
            let [from_aircraft, to_aircraft] = mem::take(&mut self.byte_counts);
            record_count("ground_link", "bytes_from_aircraft", from_aircraft, outbox);
            record_count("ground_link", "bytes_to_aircraft", to_aircraft, outbox);
            record_count("ground_link", "packets", mem::take(&mut self.packet_count), outbox);
            record_count("ground_link", "duration_us", duration_ns as u64 / 1000, outbox);
            record_count("datagrams", "dropped", mem::take(&mut self.dropped_count), outbox);
        }
    }
}
