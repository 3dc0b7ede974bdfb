//! One process with its clock and its disk.

use std::collections::VecDeque;

use gerrow_law::Values;
use gerrow_protocol::OnboardNode;
use gerrow_protocol::node::{Action, Node, SensorDriver, Wakeup};
use gerrow_protocol::uplink::Uplink;
use gerrow_record::{Frame, Process};

use super::{MILLISECOND_NS, hash_integer};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Disk {
    Keep,
    Empty,
}

pub enum Machine {
    Onboard(Box<OnboardNode>),
    Gateway(Box<Uplink>),
}

impl Machine {
    pub fn get_node(&mut self) -> &mut dyn Node {
        match self {
            Self::Onboard(node) => node.as_mut(),
            Self::Gateway(node) => node.as_mut(),
        }
    }
}

pub struct Host {
    pub machine: Option<Machine>,
    /// The deadline is in virtual time.
    pub wakeup: Wakeup,
    pub paused_until_ns: i64,
    pub inbox: Vec<Vec<u8>>,
    /// The local clock minus virtual time, before drift.
    pub clock_step_ns: i64,
    pub drift_ppm: i64,
    /// The error of the wall clock, which gives the first guess of the frame time.
    pub wall_clock_error_ns: i64,
    pub fsync_ns: i64,
    pub stored_entries: Vec<Vec<u8>>,
    /// With the time at which each becomes durable. A kill loses them.
    pub pending_writes: VecDeque<(i64, Action)>,
    pub synced_write_count: u64,
}

impl Default for Host {
    fn default() -> Self {
        Self {
            machine: None,
            wakeup: Wakeup { deadline_ns: 0, on_background: false },
            paused_until_ns: 0,
            inbox: Vec::new(),
            clock_step_ns: 0,
            drift_ppm: 0,
            wall_clock_error_ns: 0,
            fsync_ns: MILLISECOND_NS,
            stored_entries: Vec::new(),
            pending_writes: VecDeque::new(),
            synced_write_count: 0,
        }
    }
}

impl Host {
    pub fn read_clock_ns(&self, now_ns: i64) -> i64 {
        now_ns + self.clock_step_ns + now_ns * self.drift_ppm / 1_000_000
    }

    /// Returns the virtual time of the next poll.
    pub fn get_due_ns(&self) -> i64 {
        let sync_ns = self.pending_writes.front().map_or(i64::MAX, |&(due_ns, _)| due_ns);
        self.machine.as_ref().map_or(i64::MAX, |_| self.wakeup.deadline_ns.min(sync_ns).max(self.paused_until_ns))
    }

    /// Makes the writes that are due durable, and returns whether there were any.
    pub fn complete_writes(&mut self, now_ns: i64) -> bool {
        let previous_count = self.synced_write_count;
        while let Some((_, action)) = self.pending_writes.pop_front_if(|(due_ns, _)| *due_ns <= now_ns) {
            match action {
                Action::Append(entry) => self.stored_entries.push(entry),
                Action::Rewrite(entries) => self.stored_entries = entries,
                _ => unreachable!("only writes are queued"),
            }
            self.synced_write_count += 1;
        }
        self.synced_write_count > previous_count
    }
}

/// Level flight, with different noise for each sensor.
pub struct NoisyTransducer(pub Process);

impl SensorDriver for NoisyTransducer {
    fn read_values(&self, frame: Frame) -> Option<Values> {
        let noise = (hash_integer(frame.0 * 16 + self.0.get_index() as u64) % 1000) as f32 * 1e-4;
        Some([3000.0, 90.0, 150.0, 0.0, 2.0, 0.0, 0.0, 0.0].into_iter().map(|value| value + noise).collect())
    }
}
