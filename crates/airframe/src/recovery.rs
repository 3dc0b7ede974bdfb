//! How a starting airframe catches up. It can't tell a stale disk from a good one, so it first asks the hosts that keep
//! a replica of its checkpoint.

use crate::checkpoint::{Checkpoint, StoredCheckpoint};

/// The replicas are on the channels' hosts, so an aircraft that waits for all of them could hardly fly.
const FIRST_REPLY_TIMEOUT_NS: i64 = 10_000_000_000;
const OTHER_REPLIES_TIMEOUT_NS: i64 = 200_000_000;

pub(crate) struct Recovery {
    stored: StoredCheckpoint,
    /// The hosts that have not replied.
    pub awaited_hosts: Vec<usize>,
    has_reply: bool,
    deadline_ns: i64,
}

impl Recovery {
    pub fn new(stored: StoredCheckpoint, replica_hosts: Vec<usize>, running_ns: i64) -> Self {
        Self {
            stored,
            awaited_hosts: replica_hosts,
            has_reply: false,
            deadline_ns: running_ns + FIRST_REPLY_TIMEOUT_NS,
        }
    }

    pub fn handle_reply(&mut self, host_index: usize, replica: Option<Checkpoint>, running_ns: i64) {
        self.awaited_hosts.retain(|&awaited| awaited != host_index);
        self.has_reply = true;
        self.deadline_ns = self.deadline_ns.min(running_ns + OTHER_REPLIES_TIMEOUT_NS);
        self.stored.is_damaged &= replica.is_none();
        self.stored.newest = replica.into_iter().chain(self.stored.newest.take()).max_by_key(Checkpoint::get_rank);
    }

    pub fn is_complete(&self, running_ns: i64) -> bool {
        self.awaited_hosts.is_empty() || running_ns >= self.deadline_ns
    }

    /// Returns the newest checkpoint that any host has, or else `initial`.
    pub fn take_checkpoint(&mut self, initial: Checkpoint, unix_time_us: u64) -> Checkpoint {
        let mut checkpoint = self.stored.newest.take().unwrap_or(initial);
        if self.stored.is_damaged || !(self.has_reply || self.awaited_hosts.is_empty()) {
            checkpoint.devices.forget_boots();
        }
        // A replica that was away may have a higher revision, and must not replace this history when it returns.
        checkpoint.devices.revision = unix_time_us.max(checkpoint.devices.revision + 1);
        checkpoint
    }
}
