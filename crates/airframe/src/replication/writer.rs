//! The airframe's side of the replication: what each replica has acknowledged, and what to send to it next.

use std::collections::{BTreeMap, BTreeSet};

use super::quorum::Quorums;
use super::replica::ReplicaRequest;
use crate::checkpoint::Checkpoint;

/// A request is repeated after as long as it has been outstanding, within these bounds.
const MIN_RETRY_NS: i64 = 5_000_000;
const MAX_RETRY_NS: i64 = 100_000_000;
/// A replica that is silent for this long gets only the small read requests.
const SILENCE_TIMEOUT_NS: i64 = 1_000_000_000;

#[derive(Default)]
struct Progress {
    /// Whether this boot has the replica's own checkpoint, and so may replace it.
    is_read: bool,
    received_number: u64,
    synced_number: u64,
    /// When the oldest unanswered request was sent.
    unanswered_ns: Option<i64>,
    /// When the current request was first sent, and when to repeat it. `None` if it is unsent.
    timer: Option<(i64, i64)>,
}

pub(super) struct ReplicaWriter {
    quorums: Quorums,
    has_barriers: bool,
    boot: u64,
    replicas: BTreeMap<usize, Progress>,
    /// The hosts whose replica this boot has never read.
    pub unread_hosts: BTreeSet<usize>,
    newest: Option<Box<Checkpoint>>,
    /// The number of the checkpoint that a write quorum must have received, and of the one that it must have synced.
    pub barrier_number: u64,
    pub sync_number: u64,
}

impl ReplicaWriter {
    pub fn new(quorums: Quorums, boot: u64) -> Self {
        let unread_hosts = BTreeSet::from_iter(quorums.list_hosts());
        let replicas = quorums.list_hosts().into_iter().map(|host_index| (host_index, Progress::default())).collect();
        Self {
            has_barriers: quorums.has_barriers(),
            quorums,
            boot,
            replicas,
            unread_hosts,
            newest: None,
            barrier_number: 0,
            sync_number: 0,
        }
    }

    pub fn replace_checkpoint(&mut self, checkpoint: &Checkpoint) {
        if !self.replicas.is_empty() {
            self.newest = Some(Box::new(checkpoint.clone()));
            self.replicas.values_mut().filter(|replica| replica.is_read).for_each(|replica| replica.timer = None);
        }
    }

    /// Discards what the replica has acknowledged, since it may have restarted.
    pub fn mark_read(&mut self, host_index: usize, is_read: bool) {
        self.unread_hosts.retain(|&unread| !is_read || unread != host_index);
        if let Some(replica) = self.replicas.get_mut(&host_index).filter(|replica| replica.is_read != is_read) {
            *replica = Progress { is_read, ..Progress::default() };
        }
    }

    pub fn handle_acknowledgement(&mut self, host_index: usize, received_number: u64, synced_number: u64) {
        if let Some(replica) = self.replicas.get_mut(&host_index) {
            replica.received_number = replica.received_number.max(received_number);
            (replica.synced_number, replica.unanswered_ns) = (replica.synced_number.max(synced_number), None);
        }
    }

    pub fn is_barrier_passed(&self) -> bool {
        let has_received = |host_index| self.replicas[&host_index].received_number >= self.barrier_number;
        !self.has_barriers || self.quorums.is_write_quorum(has_received)
    }

    pub fn is_synced(&self) -> bool {
        let has_synced = |host_index| self.replicas[&host_index].synced_number >= self.sync_number;
        self.replicas.is_empty() || self.quorums.is_write_quorum(has_synced)
    }

    /// Yields the requests that are due, each with its host. `is_awaited` says that the airframe waits for a quorum.
    pub fn poll_requests(&mut self, is_awaited: bool, now_ns: i64) -> impl Iterator<Item = (usize, ReplicaRequest)> {
        let Self { boot, sync_number, ref newest, .. } = *self;
        self.replicas.iter_mut().filter_map(move |(&host_index, replica)| {
            if replica.timer.is_some_and(|(_, retry_ns)| now_ns < retry_ns) {
                return None;
            }
            replica.is_read &= replica.unanswered_ns.is_none_or(|sent_ns| now_ns - sent_ns < SILENCE_TIMEOUT_NS);
            let is_behind = |newest: &Checkpoint| {
                replica.received_number < newest.version.number || replica.synced_number < sync_number
            };
            let request = if replica.is_read {
                let checkpoint = Box::new(newest.as_deref().filter(|newest| is_behind(newest))?.clone());
                ReplicaRequest::Write { checkpoint, sync_number, is_awaited }
            } else {
                ReplicaRequest::Read { boot }
            };
            let first_ns = replica.timer.map_or(now_ns, |(first_ns, _)| first_ns);
            let min_retry_ns = if is_awaited { MIN_RETRY_NS } else { MAX_RETRY_NS };
            replica.timer = Some((first_ns, now_ns + (now_ns - first_ns).clamp(min_retry_ns, MAX_RETRY_NS)));
            replica.unanswered_ns.get_or_insert(now_ns);
            Some((host_index, request))
        })
    }
}
