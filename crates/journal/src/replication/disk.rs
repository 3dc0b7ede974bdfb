//! Judges a replica's disk by the time that its writes take. A full disk is one whose write never ends.

use std::collections::VecDeque;

use gerrow_gateway_core::MILLISECOND_NS;
use serde::{Deserialize, Serialize};

const STALL_TIMEOUT_NS: i64 = 1000 * MILLISECOND_NS;
/// A command waits for two commits, so this latency adds ten frames to it.
const SLOW_LATENCY_NS: i64 = 100 * MILLISECOND_NS;
/// Only this many slow writes in a row make a disk slow, so that one late fsync moves no leadership.
const LATENCY_SAMPLE_COUNT: usize = 3;
/// Similar disks must not pass the leadership back and forth.
const MIN_LATENCY_RATIO: i64 = 4;

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct DiskStatus {
    /// Whether writes are outstanding, and none has ended within [`STALL_TIMEOUT_NS`].
    pub is_stalled: bool,
    /// Of the last [`LATENCY_SAMPLE_COUNT`] synced writes.
    min_latency_ns: i64,
    max_latency_ns: i64,
}

impl DiskStatus {
    pub fn is_slow(self) -> bool {
        self.min_latency_ns > SLOW_LATENCY_NS
    }

    /// Returns whether a leader with this disk should yield to a replica with `other`.
    pub fn is_worse_than(self, other: Self) -> bool {
        !other.is_stalled
            && (self.is_stalled || self.is_slow() && self.min_latency_ns > MIN_LATENCY_RATIO * other.max_latency_ns)
    }
}

#[derive(Default)]
pub struct DiskMonitor {
    /// Each outstanding write's number, and whether it needs an fsync.
    writes: VecDeque<(u64, bool)>,
    /// When the disk began the oldest of `writes`.
    busy_since_ns: i64,
    latencies_ns: [i64; LATENCY_SAMPLE_COUNT],
}

impl DiskMonitor {
    pub fn start_write(&mut self, number: u64, is_synced: bool, now_ns: i64) {
        if self.writes.is_empty() {
            self.busy_since_ns = now_ns;
        }
        self.writes.push_back((number, is_synced));
    }

    pub fn finish_writes(&mut self, last_number: u64, now_ns: i64) {
        let finished_count = self.writes.partition_point(|&(number, _)| number <= last_number);
        if self.writes.drain(..finished_count).any(|(_, is_synced)| is_synced) {
            self.latencies_ns.rotate_right(1);
            self.latencies_ns[0] = now_ns - self.busy_since_ns;
        }
        self.busy_since_ns = now_ns;
    }

    pub fn get_status(&self, now_ns: i64) -> DiskStatus {
        DiskStatus {
            is_stalled: !self.writes.is_empty() && now_ns - self.busy_since_ns > STALL_TIMEOUT_NS,
            min_latency_ns: self.latencies_ns.into_iter().min().unwrap_or(0),
            max_latency_ns: self.latencies_ns.into_iter().max().unwrap_or(0),
        }
    }
}
