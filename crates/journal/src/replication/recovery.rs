//! What a replica must learn from its peers before it takes part in Raft.
//!
//! Raft assumes that a replica remembers its votes and the entries that it acknowledged. A replica can't tell a stale
//! disk from a good one, so each boot assumes that it has forgotten both. Whatever it acknowledged is also in a peer's
//! log, and whoever it voted for has that term. It therefore takes the peers' highest term without a vote in it, and
//! supports no candidate, itself included, whose log is behind the most advanced of theirs.
//!
//! That restores everything if all peers are members. Otherwise a committed entry may be gone, and the replica starts a
//! new *epoch*. The epoch is the high part of the term and follows the wall clock, so no forgotten term is reused. In
//! each epoch, some leader compares the journal with the devices' marks.
//!
//! A new epoch deposes the leader, so a replica starts none while it hears no peer, or while a peer sees commits.
//!
//! Two empty replicas can't tell a first start from two replaced disks, or from a single gateway that gets replicas.
//! They start no epoch without the third, whose journal they would outvote.

use gerrow_api::ReplicaHealth;
use serde::{Deserialize, Serialize};

use super::disk::DiskStatus;
use crate::LogPosition;

const EPOCH_SHIFT: u32 = 20;

pub fn get_epoch(term: u64) -> u64 {
    term >> EPOCH_SHIFT
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Phase {
    /// It waits for its peers' statuses, and ignores Raft's messages.
    Probing,
    /// It waits until its log has reached `required`.
    CatchingUp { required: LogPosition },
    /// It has caught up in this boot, so it holds every entry that it has acknowledged.
    Member,
    /// It replaces its journal with the leader's, and then boots again.
    Downloading,
}

/// What a replica tells its peers on each tick.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Status {
    pub phase: Phase,
    pub term: u64,
    /// The last entry that can count toward a commit: a leader's last, and otherwise the last on disk.
    pub last: LogPosition,
    pub committed: LogPosition,
    /// Whether a [witness](crate::witness) proves that it has every entry that it has acknowledged.
    pub is_witnessed: bool,
    /// Whether it has copied the telemetry of the peers that it hears. Only its health depends on that.
    pub has_telemetry: bool,
    pub disk: DiskStatus,
    /// Whether it has a leader whose entries commit.
    pub has_working_leader: bool,
    /// The sender's monotonic time.
    pub sent_ns: i64,
    /// The latest `sent_ns` that the sender has from the receiver.
    pub echoed_ns: Option<i64>,
}

impl Status {
    pub fn get_health(&self) -> ReplicaHealth {
        match self.phase {
            _ if self.disk.is_stalled => ReplicaHealth::DiskStalled,
            _ if !self.has_telemetry => ReplicaHealth::CatchingUp,
            Phase::Member if self.disk.is_slow() => ReplicaHealth::DiskSlow,
            Phase::Member => ReplicaHealth::Healthy,
            _ => ReplicaHealth::CatchingUp,
        }
    }
}

pub struct Recovery {
    pub is_new_epoch: bool,
    pub term: u64,
    pub required: LogPosition,
}

/// `peers` holds a status that was sent after this boot began, or `None` for an absent peer.
pub fn plan_recovery(own_term: u64, peers: &[Option<Status>], now_unix_ms: u64) -> Recovery {
    let statuses = || peers.iter().flatten();
    let peer_term = statuses().map(|status| status.term).max();
    let is_lossless = peers.iter().all(|peer| peer.is_some_and(|status| status.phase == Phase::Member))
        && peer_term.is_some_and(|term| get_epoch(term) >= get_epoch(own_term));
    let term = own_term.max(peer_term.unwrap_or(0));
    Recovery {
        is_new_epoch: !is_lossless,
        term: if is_lossless { term } else { (get_epoch(term) + 1).max(now_unix_ms) << EPOCH_SHIFT },
        required: statuses().map(|status| status.last).max().unwrap_or_default(),
    }
}

/// Returns whether an absent peer may hold the only journal. `peers` is as for [`plan_recovery`].
pub fn is_journal_missing(own_last: LogPosition, peers: &[Option<Status>]) -> bool {
    let empty = LogPosition::default();
    // An empty peer reaches this phase only if it has found all replicas empty, or an operator has excluded one.
    let is_waiting = |status: &Status| status.last == empty && status.phase != Phase::CatchingUp { required: empty };
    own_last == empty && peers.iter().any(Option::is_none) && peers.iter().flatten().all(is_waiting)
}
