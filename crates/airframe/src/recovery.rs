//! How a starting airframe catches up. It can't tell a stale disk from a good one, so it first asks the hosts that keep
//! a replica of its checkpoint. Without evidence that its checkpoint is current, its devices deny no actuation by a boot
//! that may have outlived it, and its surface says which epochs it may have forgotten (journal/whole-host-restart.md).

use gerrow_law::surface::{Freshness, SurfaceMemory};

use crate::checkpoint::Checkpoint;
use crate::local_replica::LocalReplica;

/// The replicas are on the channels' hosts, so an aircraft that waits for all of them could hardly fly.
const FIRST_REPLY_TIMEOUT_NS: i64 = 10_000_000_000;
/// A single replica may be stale, so a slow host gets longer.
const MAJORITY_TIMEOUT_NS: i64 = 1_500_000_000;
const OTHER_REPLIES_TIMEOUT_NS: i64 = 200_000_000;

pub(crate) struct Recovery {
    newest: Option<Checkpoint>,
    /// The hosts that have not replied.
    pub awaited_hosts: Vec<usize>,
    host_count: usize,
    /// The hosts that have sent a checkpoint.
    replica_count: usize,
    /// Whether this host's memory, which no restore takes back, shows that the stored checkpoint is the last one.
    is_current: bool,
    /// From the host's shared memory, where every change is written first.
    surface: Option<SurfaceMemory>,
    deadline_ns: i64,
}

impl Recovery {
    /// If the host's shared memory has outlived the process, it has the revision of the last effect or start, and `surface`.
    pub fn new(
        stored: Option<Checkpoint>,
        (last_revision, surface): (Option<u64>, Option<SurfaceMemory>),
        replica_hosts: Vec<usize>,
        running_ns: i64,
    ) -> Self {
        let is_current =
            stored.as_ref().zip(last_revision).is_some_and(|(stored, last)| stored.devices.revision >= last);
        Self {
            newest: stored,
            host_count: replica_hosts.len(),
            replica_count: 0,
            awaited_hosts: replica_hosts,
            is_current,
            surface,
            deadline_ns: running_ns + FIRST_REPLY_TIMEOUT_NS,
        }
    }

    pub fn handle_reply(&mut self, host_index: usize, replica: Option<Checkpoint>, running_ns: i64) {
        self.replica_count += usize::from(replica.is_some() && self.awaited_hosts.contains(&host_index));
        self.awaited_hosts.retain(|&awaited| awaited != host_index);
        self.newest = replica.into_iter().chain(self.newest.take()).max_by_key(Checkpoint::get_rank);
        // An airframe that has moved to this host may have its only replica on the last one to start.
        if self.newest.is_some() {
            let has_proof = self.surface.is_some() || self.has_majority();
            let timeout_ns = if has_proof { OTHER_REPLIES_TIMEOUT_NS } else { MAJORITY_TIMEOUT_NS };
            self.deadline_ns = self.deadline_ns.min(running_ns + timeout_ns);
        }
    }

    /// Takes the last checkpoint of the previous start from `replica`, if that continues the stored one.
    pub fn read_local_replica(&mut self, replica: &LocalReplica) {
        if let Some(last) = self.newest.as_ref().and_then(|stored| replica.read_successor(stored)) {
            self.surface = self.surface.take().or_else(|| last.surface.clone());
            (self.newest, self.is_current) = (Some(last), true);
        }
    }

    pub fn get_session(&self) -> Option<u32> {
        self.newest.as_ref().map(|checkpoint| checkpoint.session)
    }

    fn has_majority(&self) -> bool {
        2 * self.replica_count > self.host_count
    }

    pub fn is_complete(&self, running_ns: i64) -> bool {
        self.awaited_hosts.is_empty() || running_ns >= self.deadline_ns
    }

    /// Returns the newest checkpoint that any host has, or else `initial`, and what is known about its surface's memory.
    pub fn take_checkpoint(&mut self, initial: Checkpoint, unix_time_us: u64) -> (Checkpoint, Freshness) {
        let mut checkpoint = self.newest.take().unwrap_or(initial);
        // P2: no replica has acknowledged anything, so each may lack an execution.
        if !self.is_current && !checkpoint.have_actuators_stopped {
            checkpoint.devices.forget_boots();
        } else if !self.is_current {
            // P2: a backup of a clean stop lacks what later boots have executed.
            checkpoint.devices.distrust_marks();
        }
        // A replica that was away may have a higher revision, and must not replace this history when it returns.
        checkpoint.devices.revision = unix_time_us.max(checkpoint.devices.revision + 1);
        let freshness = match self.surface.take() {
            Some(surface) => {
                checkpoint.surface = Some(surface);
                Freshness::Current
            }
            // Even if the replicas agree: every host may have been restored from a backup.
            None if checkpoint.is_final => Freshness::Final,
            None => Freshness::Unproven,
        };
        (checkpoint, freshness)
    }
}
