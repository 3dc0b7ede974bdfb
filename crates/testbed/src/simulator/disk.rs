//! One process's disk, as the list of all writes to it. A crash, a stale copy and an empty disk are prefixes of it.

use std::ops::Range;

use gerrow_protocol::uplink::CommandRecord;
use rand::Rng;

use super::Generator;
use crate::scenario::{DiskConditions, RestartDisk, convert_milliseconds_to_ns, convert_seconds_to_ns};

pub(super) enum Write {
    Append(Vec<u8>),
    Rewrite(Vec<Vec<u8>>),
    Journal(Box<CommandRecord>),
}

/// An fsync of the writes with indexes in `writes`.
pub(super) struct Fsync {
    pub writes: Range<usize>,
    pub start_ns: i64,
    pub end_ns: i64,
}

#[derive(Default)]
pub(super) struct Disk {
    pub writes: Vec<Write>,
    pub durable_count: usize,
    /// The writes of earlier boots.
    pub inherited_count: usize,
    fsync: Option<Fsync>,
}

impl Disk {
    pub fn get_deadline_ns(&self) -> i64 {
        self.fsync.as_ref().map_or(i64::MAX, |fsync| fsync.end_ns)
    }

    /// Starts one fsync for all waiting writes, unless one is in progress. A write to a full disk is retried until
    /// it succeeds. `window_start_ns` is the origin of `conditions.full_s`.
    pub fn start_fsync(
        &mut self,
        now_ns: i64,
        window_start_ns: Option<i64>,
        conditions: &DiskConditions,
        random: &mut Generator,
    ) {
        if self.fsync.is_some() || self.durable_count == self.writes.len() {
            return;
        }
        let intervals = window_start_ns.into_iter().flat_map(|origin_ns| {
            conditions.full_s.iter().map(move |ends_s| ends_s.map(|time_s| origin_ns + convert_seconds_to_ns(time_s)))
        });
        let full_ends_ns = intervals.filter(|&[start_ns, _]| start_ns <= now_ns).map(|[_, end_ns]| end_ns);
        let is_slow = window_start_ns.is_some() && random.random_bool(conditions.slow_fsync);
        let duration_ms = if is_slow { conditions.slow_fsync_ms } else { conditions.fsync_ms };
        let end_ns = full_ends_ns.fold(now_ns, i64::max) + convert_milliseconds_to_ns(duration_ms);
        self.fsync = Some(Fsync { writes: self.durable_count..self.writes.len(), start_ns: now_ns, end_ns });
    }

    /// Returns the fsync that has ended by `now_ns`, if any.
    pub fn finish_fsync(&mut self, now_ns: i64) -> Option<Fsync> {
        let fsync = self.fsync.take_if(|fsync| fsync.end_ns <= now_ns)?;
        self.durable_count = fsync.writes.end;
        Some(fsync)
    }

    /// Keeps a random prefix of the unsynced writes, and returns how many are lost. A torn entry fails its checksum,
    /// so it is lost with all that follow it.
    pub fn lose_unsynced_writes(&mut self, now_ns: i64, random: &mut Generator) -> usize {
        self.finish_fsync(now_ns);
        self.fsync = None;
        let write_count = self.writes.len();
        self.keep_prefix(random.random_range(self.durable_count..=write_count));
        write_count - self.writes.len()
    }

    pub fn prepare_restart(&mut self, restart_disk: RestartDisk, random: &mut Generator) {
        let write_count = self.writes.len();
        let lost_count = match restart_disk {
            RestartDisk::Keep => 0,
            // Log-uniform, since a copy that lacks only the last few writes is the hardest to tell from a good one.
            RestartDisk::Stale | RestartDisk::Damaged => libm::pow(write_count as f64 + 1.0, random.random()) as usize,
            RestartDisk::Empty => write_count,
        };
        self.keep_prefix(write_count.saturating_sub(lost_count));
    }

    fn keep_prefix(&mut self, write_count: usize) {
        self.writes.truncate(write_count);
        (self.durable_count, self.inherited_count) = (write_count, write_count);
    }

    /// Returns the entries of an onboard process's file.
    pub fn read_entries(&self) -> Vec<Vec<u8>> {
        let first_index = self.writes.iter().rposition(|write| matches!(write, Write::Rewrite(_))).unwrap_or(0);
        let entries = self.writes[first_index..].iter().flat_map(|write| match write {
            Write::Append(entry) => std::slice::from_ref(entry),
            Write::Rewrite(entries) => entries,
            Write::Journal(_) => &[],
        });
        entries.cloned().collect()
    }

    /// Returns the gateway's records among the writes with these `indexes`.
    pub fn iter_records(&self, indexes: Range<usize>) -> impl Iterator<Item = &CommandRecord> {
        self.writes[indexes].iter().filter_map(|write| match write {
            Write::Journal(record) => Some(&**record),
            _ => None,
        })
    }
}
