//! Replicates the snapshots of one value, as opaque bytes, from a [`Primary`] to a [`Replica`] on each of several hosts.
//! There is no I/O here.
//!
//! Any disk may be a restored copy, so only volatile memory proves that a snapshot is current. The primary therefore has
//! a *barrier*: its user shows nothing of a snapshot until a write quorum has received it. That takes a round trip and no
//! disk (journal/bugs/001-release-repeats-after-stale-replica.md).

#![forbid(unsafe_code)]

mod boot_order;
mod membership;
mod primary;
mod quorum;
mod recovery;
mod replica;
mod writer;

use std::sync::Arc;

use serde::{Deserialize, Serialize};

pub use self::boot_order::BootOrder;
pub use self::membership::Membership;
pub use self::primary::{Primary, Replication};
pub use self::quorum::Quorums;
pub use self::recovery::{LocalCopies, Proof, Recovered};
pub use self::replica::{Replica, ReplicaReply, ReplicaRequest};
pub use self::writer::MIN_RETRY_NS;

/// Orders the snapshots of one value.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Version {
    /// Above that of every snapshot that the boot has read.
    pub generation: u64,
    /// Counts the snapshots of the boot, from 1.
    pub number: u64,
    /// Drawn at random at each start of the primary.
    pub boot: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Snapshot {
    pub version: Version,
    /// Whether a later snapshot may take it back, so that it must not reach a disk.
    pub is_tentative: bool,
    pub bytes: Vec<u8>,
}

/// A snapshot for this host's disk. One that `is_synced` ends in a call of `handle_synced`.
#[derive(Clone, Debug)]
pub struct DiskWrite {
    pub snapshot: Arc<Snapshot>,
    pub is_synced: bool,
}
