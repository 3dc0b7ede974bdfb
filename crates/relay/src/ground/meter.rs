//! Measures one path's round trip, loss and rate.

use gerrow_protocol::MILLISECOND_NS;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::IP_OVERHEAD_BYTES;
use crate::body::RelayBody;

/// The counts are halved whenever they cover this long.
const WINDOW_NS: i64 = 20_000 * MILLISECOND_NS;
const MAX_UNACKNOWLEDGED_COUNT: usize = 1024;

/// One relay's use of one link. Each pair has the direction from the aircraft first, and covers the last 10 to 20 s.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LinkStatus {
    pub link_index: u8,
    pub relay_index: u8,
    pub is_silent: bool,
    /// Another path has been heard for so long that a silence of this one is no outage of the whole aircraft.
    pub is_other_path_heard: bool,
    /// The relay is heard, but acknowledges no packet through any replica.
    pub is_unresponsive: bool,
    pub is_congested: bool,
    pub round_trip_ms: Option<u32>,
    pub loss_per_thousand: [u16; 2],
    /// In IP bytes.
    pub bytes_per_second: [u32; 2],
}

#[derive(Clone, Copy, Default)]
struct Counts {
    sent_packets: f64,
    received_packets: f64,
    bytes: f64,
}

pub struct Meter {
    /// The number and the send time of the last acknowledged packet, and of later ones.
    send_times_ns: SmallVec<[(u64, i64); 4]>,
    pub acknowledged_number: u64,
    /// The relay's packet number and [`RelayBody::received_count`] in its connection's previous packet.
    previous: Option<(u64, u8)>,
    /// The newest is first.
    samples_ns: [Option<i64>; 3],
    /// From the aircraft, and to it.
    counts: [Counts; 2],
    window_start_ns: i64,
}

impl Meter {
    pub fn new(now_ns: i64) -> Self {
        let (send_times_ns, samples_ns, counts) = Default::default();
        Self { send_times_ns, acknowledged_number: 0, previous: None, samples_ns, counts, window_start_ns: now_ns }
    }

    fn advance_window(&mut self, now_ns: i64) {
        while now_ns - self.window_start_ns > WINDOW_NS {
            self.window_start_ns += (now_ns - self.window_start_ns) / 2;
            for Counts { sent_packets, received_packets, bytes } in &mut self.counts {
                [sent_packets, received_packets, bytes].into_iter().for_each(|count| *count /= 2.0);
            }
        }
    }

    pub fn count_sent_packet(&mut self, now_ns: i64, number: u64, byte_count: usize) {
        self.advance_window(now_ns);
        self.counts[1].bytes += (byte_count + IP_OVERHEAD_BYTES) as f64;
        if self.send_times_ns.len() < MAX_UNACKNOWLEDGED_COUNT {
            self.send_times_ns.push((number, now_ns));
        }
    }

    pub fn count_received_packet(&mut self, now_ns: i64, byte_count: usize) {
        self.advance_window(now_ns);
        self.counts[0].bytes += (byte_count + IP_OVERHEAD_BYTES) as f64;
        self.counts[0].received_packets += 1.0;
    }

    pub fn begin_connection(&mut self) {
        self.previous = None;
    }

    /// Takes the relay's newest packet, and returns its sample of the round trip.
    pub fn handle_acknowledgement(&mut self, now_ns: i64, number: u64, body: &RelayBody) -> Option<i64> {
        let acknowledged_count = body.acknowledged_number.saturating_sub(self.acknowledged_number);
        self.acknowledged_number += acknowledged_count;
        if let Some((previous_number, previous_count)) = self.previous.replace((number, body.received_count)) {
            self.counts[0].sent_packets += (number - previous_number) as f64;
            self.counts[1].sent_packets += acknowledged_count as f64;
            self.counts[1].received_packets += f64::from(body.received_count.wrapping_sub(previous_count));
        } else {
            self.counts[0].sent_packets += 1.0;
        }
        let earlier_count = self.send_times_ns.partition_point(|&(number, _)| number < body.acknowledged_number);
        self.send_times_ns.drain(..earlier_count);
        let &(_, sent_ns) = self.send_times_ns.first().filter(|(number, _)| *number == body.acknowledged_number)?;
        let delay_ms = Some(body.acknowledgement_delay_ms).filter(|&delay_ms| delay_ms < u16::MAX)?;
        self.samples_ns.rotate_right(1);
        self.samples_ns[0] = Some((now_ns - sent_ns - i64::from(delay_ms) * MILLISECOND_NS).max(0));
        self.samples_ns[0]
    }

    /// Returns the lowest of the latest samples, so that one pause changes nothing.
    pub fn get_round_trip_ns(&self) -> Option<i64> {
        self.samples_ns.iter().flatten().min().copied()
    }

    /// Returns the send time of the first packet after the acknowledged one.
    pub fn find_unacknowledged_ns(&self) -> Option<i64> {
        self.send_times_ns.iter().find(|&&(number, _)| number > self.acknowledged_number).map(|&(_, sent_ns)| sent_ns)
    }

    /// Returns a status with only the measurements set.
    pub fn create_status(&self, now_ns: i64) -> LinkStatus {
        let duration_s = ((now_ns - self.window_start_ns) as f64 / 1e9).max(1.0);
        let compute_loss = |counts: Counts| (1000.0 * (1.0 - counts.received_packets / counts.sent_packets)) as u16;
        LinkStatus {
            round_trip_ms: self.get_round_trip_ns().map(|round_trip_ns| (round_trip_ns / MILLISECOND_NS) as u32),
            loss_per_thousand: self.counts.map(compute_loss),
            bytes_per_second: self.counts.map(|counts| (counts.bytes / duration_s) as u32),
            ..LinkStatus::default()
        }
    }
}
