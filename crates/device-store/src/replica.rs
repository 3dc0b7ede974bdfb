//! A copy of the primary's snapshot on another host, and the messages that keep it current.
//!
//! The transport may lose them. It must not reorder them, or deliver one to a later process than it was sent to.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{BootOrder, DiskWrite, Snapshot, Version};

#[derive(Clone, Debug, Hash, Serialize, Deserialize)]
pub enum ReplicaRequest {
    /// From then on, only this `boot` of the primary may write.
    Read { boot: u64 },
    Write {
        snapshot: Arc<Snapshot>,
        /// A snapshot with this number or a higher one must be synced.
        sync_number: u64,
        /// Whether the primary waits for the acknowledgement.
        is_awaited: bool,
    },
}

#[derive(Clone, Debug, Hash, Serialize, Deserialize)]
pub enum ReplicaReply {
    State {
        boot: u64,
        copy: HeldCopy,
        boot_order: BootOrder,
    },
    /// The numbers are those of snapshots of `boot`, or 0.
    Acknowledgement {
        boot: u64,
        received_number: u64,
        synced_number: u64,
    },
    /// The write was refused, since its boot has not read this process's snapshot.
    Unread,
}

#[derive(Clone, Debug, Hash, Serialize, Deserialize)]
pub enum HeldCopy {
    Absent,
    /// From the disk, which may be a restored copy.
    Stored(Arc<Snapshot>),
    /// A primary has sent it to this process.
    Live(Arc<Snapshot>),
}

impl HeldCopy {
    pub fn get_snapshot(&self) -> Option<&Arc<Snapshot>> {
        match self {
            Self::Absent => None,
            Self::Stored(snapshot) | Self::Live(snapshot) => Some(snapshot),
        }
    }
}

#[derive(Clone, Hash)]
pub struct Replica {
    copy: HeldCopy,
    reader_boot: Option<u64>,
    /// The highest version of the aircraft's configuration that it has seen.
    configuration_version: u64,
    boot_order: BootOrder,
    /// Of the last write that this process has synced.
    synced: Option<Version>,
}

impl Replica {
    pub fn new(stored: Option<Arc<Snapshot>>) -> Self {
        let copy = stored.map_or(HeldCopy::Absent, HeldCopy::Stored);
        Self { copy, reader_boot: None, configuration_version: 0, boot_order: BootOrder::default(), synced: None }
    }

    pub fn observe_configuration(&mut self, version: u64) {
        self.configuration_version = self.configuration_version.max(version);
    }

    /// Returns whether to handle `request` of a primary with that version of the configuration. One that has missed a
    /// version may know only replicas that have left, so it must not recover.
    pub fn admit_request(&mut self, request: &ReplicaRequest, configuration_version: u64) -> bool {
        self.observe_configuration(configuration_version);
        configuration_version == self.configuration_version || matches!(request, ReplicaRequest::Write { .. })
    }

    pub fn handle_request(&mut self, request: ReplicaRequest) -> (ReplicaReply, Option<DiskWrite>) {
        match request {
            ReplicaRequest::Read { boot } => {
                self.reader_boot = Some(boot);
                if let HeldCopy::Live(held) = &self.copy {
                    self.boot_order.record_read(held.version.boot, boot);
                }
                (ReplicaReply::State { boot, copy: self.copy.clone(), boot_order: self.boot_order.clone() }, None)
            }
            ReplicaRequest::Write { snapshot, sync_number, .. } => {
                let (version, held_version) = (snapshot.version, self.copy.get_snapshot().map(|held| held.version));
                if self.reader_boot != Some(version.boot) || Some(version) < held_version {
                    return (ReplicaReply::Unread, None);
                }
                let is_repeated = matches!(&self.copy, HeldCopy::Live(held) if held.version == version);
                let is_synced = self.get_synced_number(version.boot) < sync_number;
                self.copy = HeldCopy::Live(snapshot.clone());
                let write = (!is_repeated && !snapshot.is_tentative).then_some(DiskWrite { snapshot, is_synced });
                (self.create_acknowledgement(version), write)
            }
        }
    }

    pub fn handle_synced(&mut self, version: Version) -> ReplicaReply {
        self.synced = Some(version);
        self.create_acknowledgement(version)
    }

    fn get_synced_number(&self, boot: u64) -> u64 {
        self.synced.filter(|synced| synced.boot == boot).map_or(0, |synced| synced.number)
    }

    fn create_acknowledgement(&self, Version { boot, number, .. }: Version) -> ReplicaReply {
        ReplicaReply::Acknowledgement { boot, received_number: number, synced_number: self.get_synced_number(boot) }
    }
}
