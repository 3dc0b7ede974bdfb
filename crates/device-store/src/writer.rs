//! The primary's side of the replication: what each replica has acknowledged, and what to send to it next.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use crate::{Membership, Quorums, ReplicaRequest, Snapshot};

/// A request is repeated after as long as it has been outstanding, within these bounds.
pub const MIN_RETRY_NS: i64 = 5_000_000;
const MAX_RETRY_NS: i64 = 100_000_000;
/// A replica that is silent for this long gets only the small read requests.
const SILENCE_TIMEOUT_NS: i64 = 1_000_000_000;

#[derive(Clone, Default, Hash)]
struct Progress {
    /// Whether this boot has the replica's own snapshot, and so may replace it.
    is_read: bool,
    received_number: u64,
    synced_number: u64,
    /// When the oldest unanswered request was sent.
    unanswered_ns: Option<i64>,
    /// When the current request was first sent, and when to repeat it. `None` if it is unsent.
    timer: Option<(i64, i64)>,
}

#[derive(Clone, Hash)]
pub(crate) struct ReplicaWriter {
    pub membership: Membership,
    /// Those of `membership` for which a barrier waits, and those for which a sync does.
    barrier_quorums: Vec<Quorums>,
    sync_quorums: Vec<Quorums>,
    boot: u64,
    replicas: BTreeMap<usize, Progress>,
    /// The hosts whose replica this boot has never read.
    pub unread_hosts: BTreeSet<usize>,
    newest: Option<Arc<Snapshot>>,
    /// The number of the snapshot that a write quorum must have received, and of the one that it must have synced.
    pub barrier_number: u64,
    pub sync_number: u64,
}

impl ReplicaWriter {
    pub fn new(membership: Membership, boot: u64) -> Self {
        let mut writer = Self {
            membership: membership.clone(),
            barrier_quorums: Vec::new(),
            sync_quorums: Vec::new(),
            boot,
            replicas: BTreeMap::new(),
            unread_hosts: BTreeSet::new(),
            newest: None,
            barrier_number: 0,
            sync_number: 0,
        };
        writer.replace_membership(membership);
        writer
    }

    pub fn replace_membership(&mut self, membership: Membership) {
        let hosts = membership.list_hosts();
        self.unread_hosts.extend(hosts.iter().filter(|host_index| !self.replicas.contains_key(host_index)));
        self.unread_hosts.retain(|host_index| hosts.contains(host_index));
        self.replicas = hosts
            .iter()
            .map(|host_index| (*host_index, self.replicas.remove(host_index).unwrap_or_default()))
            .collect();
        self.barrier_quorums = membership.iter_quorums().filter(|quorums| quorums.has_barriers()).cloned().collect();
        self.sync_quorums =
            membership.iter_quorums().filter(|quorums| !quorums.list_hosts().is_empty()).cloned().collect();
        self.membership = membership;
    }

    /// `number` is that of a snapshot of the current membership.
    pub fn may_drop_leaving(&self, number: u64) -> bool {
        self.membership.may_drop_leaving(|host_index| self.replicas[&host_index].synced_number >= number)
    }

    pub fn replace_snapshot(&mut self, snapshot: &Arc<Snapshot>) {
        if !self.replicas.is_empty() {
            self.newest = Some(snapshot.clone());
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
        self.barrier_quorums.iter().all(|quorums| quorums.is_write_quorum(has_received))
    }

    pub fn is_synced(&self, number: u64) -> bool {
        let has_synced = |host_index| self.replicas[&host_index].synced_number >= number;
        self.sync_quorums.iter().all(|quorums| quorums.is_write_quorum(has_synced))
    }

    /// Yields the requests that are due, each with its host. `is_awaited` says that the primary waits for a quorum.
    pub fn poll_requests(&mut self, is_awaited: bool, now_ns: i64) -> impl Iterator<Item = (usize, ReplicaRequest)> {
        let Self { boot, sync_number, ref newest, .. } = *self;
        self.replicas.iter_mut().filter_map(move |(&host_index, replica)| {
            if replica.timer.is_some_and(|(_, retry_ns)| now_ns < retry_ns) {
                return None;
            }
            replica.is_read &= replica.unanswered_ns.is_none_or(|sent_ns| now_ns - sent_ns < SILENCE_TIMEOUT_NS);
            let is_behind = |newest: &Snapshot| {
                replica.received_number < newest.version.number || replica.synced_number < sync_number
            };
            let request = if replica.is_read {
                let snapshot = newest.clone().filter(|newest| is_behind(newest))?;
                ReplicaRequest::Write { snapshot, sync_number, is_awaited }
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
