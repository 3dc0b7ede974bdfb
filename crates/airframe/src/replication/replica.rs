//! A copy of an airframe's checkpoint on another host, and the messages that keep it current.

use gerrow_record::ProcessSet;
use serde::{Deserialize, Serialize};

use super::BootOrder;
use crate::checkpoint::{Checkpoint, Version};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum ReplicaRequest {
    /// From then on, only this `boot` of the airframe may write.
    Read { boot: u64 },
    Write {
        checkpoint: Box<Checkpoint>,
        /// A checkpoint with this number or a higher one must be synced.
        sync_number: u64,
        /// Whether the airframe waits for the acknowledgement.
        is_awaited: bool,
    },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum ReplicaReply {
    State {
        boot: u64,
        checkpoint: Option<Box<Checkpoint>>,
        /// Whether an airframe has sent `checkpoint` to this process. One from the disk may be a restored copy.
        is_live: bool,
        boot_order: BootOrder,
    },
    /// The numbers are those of checkpoints of `boot`, or 0.
    Acknowledgement { boot: u64, received_number: u64, synced_number: u64 },
    /// The write was refused, since its boot has not read this process's checkpoint.
    Unread,
}

impl ReplicaReply {
    /// Gives the airframe the result of [`Replica::create_final_copy`], so that it outlasts this host's disk.
    pub fn from_final_copy(copy: Box<Checkpoint>) -> Self {
        Self::State { boot: copy.version.boot, checkpoint: Some(copy), is_live: false, boot_order: <_>::default() }
    }
}

/// A checkpoint for the disk, and whether to sync it.
pub(crate) type DiskWrite = (Box<Checkpoint>, bool);

pub(crate) struct Replica {
    checkpoint: Option<Box<Checkpoint>>,
    is_live: bool,
    reader_boot: Option<u64>,
    boot_order: BootOrder,
    /// Of the last write that this process has synced.
    synced: Option<Version>,
}

impl Replica {
    pub fn new(stored: Option<Checkpoint>) -> Self {
        Self {
            checkpoint: stored.map(Box::new),
            is_live: false,
            reader_boot: None,
            boot_order: <_>::default(),
            synced: None,
        }
    }

    pub fn handle_request(&mut self, request: ReplicaRequest) -> (ReplicaReply, Option<DiskWrite>) {
        match request {
            ReplicaRequest::Read { boot } => {
                self.reader_boot = Some(boot);
                if let Some(held) = self.checkpoint.as_ref().filter(|_| self.is_live) {
                    self.boot_order.record_read(held.version.boot, boot);
                }
                let (checkpoint, boot_order) = (self.checkpoint.clone(), self.boot_order.clone());
                (ReplicaReply::State { boot, checkpoint, is_live: self.is_live, boot_order }, None)
            }
            ReplicaRequest::Write { checkpoint, sync_number, .. } => {
                let (version, held_version) = (checkpoint.version, self.checkpoint.as_ref().map(|held| held.version));
                if self.reader_boot != Some(version.boot) || Some(version) < held_version {
                    return (ReplicaReply::Unread, None);
                }
                let is_new = !std::mem::replace(&mut self.is_live, true) || Some(version) != held_version;
                let write = (is_new && !checkpoint.is_tentative)
                    .then(|| (checkpoint.clone(), self.get_synced_number(version.boot) < sync_number));
                self.checkpoint = Some(checkpoint);
                (self.create_acknowledgement(version), write)
            }
        }
    }

    pub fn handle_synced(&mut self, version: Version) -> ReplicaReply {
        self.synced = Some(version);
        self.create_acknowledgement(version)
    }

    /// Returns the copy to sync when this host stops with `actuators`, unless a later boot of the airframe may have served them.
    pub fn create_final_copy(&self, actuators: ProcessSet) -> Option<Box<Checkpoint>> {
        let is_last_boot = |held: &&Checkpoint| self.is_live && self.reader_boot == Some(held.version.boot);
        let held = self.checkpoint.as_deref().filter(is_last_boot).filter(|_| !actuators.is_empty())?;
        Some(Box::new(Checkpoint { stopped_actuators: held.stopped_actuators | actuators, ..held.clone() }))
    }

    fn get_synced_number(&self, boot: u64) -> u64 {
        self.synced.filter(|synced| synced.boot == boot).map_or(0, |synced| synced.number)
    }

    fn create_acknowledgement(&self, Version { boot, number, .. }: Version) -> ReplicaReply {
        ReplicaReply::Acknowledgement { boot, received_number: number, synced_number: self.get_synced_number(boot) }
    }
}
