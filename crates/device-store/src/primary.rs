//! The host that writes the snapshots: it first recovers the last one, and then numbers and replicates new ones.

use std::sync::Arc;

use crate::recovery::Recovery;
use crate::writer::ReplicaWriter;
use crate::{DiskWrite, LocalCopies, Membership, Recovered, ReplicaReply, ReplicaRequest, Snapshot, Version};

/// What waits for a snapshot. This host syncs all but the first kind.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Replication {
    Background,
    SyncedLocally,
    /// See [`Primary::is_barrier_passed`].
    Barrier,
    /// See [`Primary::is_durable`].
    Durable,
}

/// The snapshot that a joint membership must sync.
#[derive(Clone, Copy, PartialEq, Hash)]
enum Transfer {
    Unneeded,
    Unwritten,
    Written { number: u64 },
}

impl Transfer {
    fn begin_for(membership: &Membership) -> Self {
        if membership.leaving.is_some() { Self::Unwritten } else { Self::Unneeded }
    }
}

#[derive(Clone, Hash)]
pub struct Primary {
    /// `None` once [`Self::poll_recovery`] has returned its result.
    recovery: Option<Box<Recovery>>,
    writer: ReplicaWriter,
    transfer: Transfer,
    /// Of the last snapshot.
    version: Version,
    /// The numbers of the last snapshot that this host must sync, and of the last that it has.
    local_sync_number: u64,
    synced_number: u64,
}

impl Primary {
    /// `boot` must be drawn at random.
    pub fn new(membership: Membership, local: LocalCopies, boot: u64) -> Self {
        Self {
            recovery: Some(Box::new(Recovery::new(membership.clone(), local))),
            transfer: Transfer::begin_for(&membership),
            writer: ReplicaWriter::new(membership, boot),
            version: Version { generation: 0, number: 0, boot },
            local_sync_number: 0,
            synced_number: 0,
        }
    }

    pub fn get_version(&self) -> Version {
        self.version
    }

    pub fn replace_membership(&mut self, membership: Membership) {
        if membership != self.writer.membership {
            self.transfer = Transfer::begin_for(&membership);
            self.recovery.iter_mut().for_each(|recovery| recovery.replace_membership(membership.clone()));
            self.writer.replace_membership(membership);
        }
    }

    /// Returns whether the next membership may omit the replicas that are leaving.
    pub fn are_replicas_current(&self) -> bool {
        match self.transfer {
            Transfer::Unneeded => true,
            Transfer::Unwritten => false,
            Transfer::Written { number } => self.writer.may_drop_leaving(number),
        }
    }

    /// Returns what to continue from, once, when enough replicas have replied. No write may precede that.
    pub fn poll_recovery(&mut self, running_ns: i64) -> Option<Recovered> {
        let recovered = self.recovery.as_mut()?.poll_result(running_ns)?;
        self.recovery = None;
        self.version.generation = recovered.copies.iter().map(|copy| copy.version.generation).max().unwrap_or(0) + 1;
        Some(recovered)
    }

    /// The caller must put the snapshot where a restart of its process finds it, and then on the disk unless it is tentative.
    pub fn write_snapshot(&mut self, bytes: Vec<u8>, is_tentative: bool, replication: Replication) -> DiskWrite {
        self.version.number += 1;
        let number = self.version.number;
        match replication {
            Replication::Background => {}
            Replication::SyncedLocally => self.local_sync_number = number,
            Replication::Barrier => (self.local_sync_number, self.writer.barrier_number) = (number, number),
            Replication::Durable => (self.local_sync_number, self.writer.sync_number) = (number, number),
        }
        if self.transfer == Transfer::Unwritten && !is_tentative {
            (self.transfer, self.writer.sync_number) = (Transfer::Written { number }, number);
        }
        let snapshot = Arc::new(Snapshot { version: self.version, is_tentative, bytes });
        self.writer.replace_snapshot(&snapshot);
        DiskWrite { snapshot, is_synced: self.synced_number < self.local_sync_number }
    }

    /// Returns the snapshot of another boot that a replica has sent after the recovery. Nothing replaces it until
    /// [`Self::supersede_copy`].
    pub fn handle_reply(&mut self, host_index: usize, reply: ReplicaReply) -> Option<Arc<Snapshot>> {
        match reply {
            ReplicaReply::State { boot, copy, boot_order } if boot == self.version.boot => {
                if let Some(recovery) = &mut self.recovery {
                    recovery.handle_state(host_index, copy, boot_order);
                } else if let Some(late) = copy.get_snapshot().filter(|late| late.version.boot != boot) {
                    self.writer.mark_read(host_index, false);
                    return Some(late.clone());
                }
                self.writer.mark_read(host_index, true);
            }
            ReplicaReply::Acknowledgement { boot, received_number, synced_number } if boot == self.version.boot => {
                self.writer.handle_acknowledgement(host_index, received_number, synced_number);
            }
            ReplicaReply::Unread => self.writer.mark_read(host_index, false),
            ReplicaReply::State { .. } | ReplicaReply::Acknowledgement { .. } => {}
        }
        None
    }

    /// Lets the next snapshot, which the caller must write at once, replace the copy with `version` on that host.
    pub fn supersede_copy(&mut self, host_index: usize, version: Version) {
        self.version.generation = self.version.generation.max(version.generation + 1);
        self.writer.mark_read(host_index, true);
    }

    pub fn handle_synced(&mut self, version: Version) {
        self.synced_number = self.synced_number.max(version.number);
    }

    pub fn has_read_all_replicas(&self) -> bool {
        self.writer.unread_hosts.is_empty()
    }

    /// Returns whether every recovery with proof will find the last snapshot with [`Replication::Barrier`], or a later one.
    pub fn is_barrier_passed(&self) -> bool {
        self.writer.is_barrier_passed()
    }

    /// Returns whether this host and a write quorum have synced the snapshot `number`, or a later one.
    pub fn is_durable(&self, number: u64) -> bool {
        self.synced_number >= number && self.writer.is_synced(number)
    }

    /// Returns whether it waits for replicas, and so repeats its requests after [`MIN_RETRY_NS`](crate::MIN_RETRY_NS).
    pub fn is_waiting(&self) -> bool {
        self.recovery.is_some() || !self.is_barrier_passed() || !self.writer.is_synced(self.writer.sync_number)
    }

    /// Yields the requests that are due, each with its host.
    pub fn poll_requests(&mut self, now_ns: i64) -> impl Iterator<Item = (usize, ReplicaRequest)> {
        self.writer.poll_requests(self.is_waiting(), now_ns)
    }
}
