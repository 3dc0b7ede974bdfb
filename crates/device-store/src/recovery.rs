//! How a starting primary chooses its snapshot, and what it can prove about it.

use std::collections::BTreeMap;
use std::sync::Arc;

use crate::replica::HeldCopy;
use crate::{BootOrder, Membership, Snapshot};

/// Without proof a command in flight stays `unknown`, so a slow host gets this long once the aircraft could fly.
const UNPROVEN_TIMEOUT_NS: i64 = 1_500_000_000;
/// The same, if neither this host's disk nor any replica has been read.
const BLANK_TIMEOUT_NS: i64 = 10_000_000_000;

/// What the primary's own host has kept.
#[derive(Clone, Default, Hash)]
pub struct LocalCopies {
    /// From the disk.
    pub stored: Option<Arc<Snapshot>>,
    /// From the supervisor's memory, where every snapshot is written first. No other boot can have run since.
    pub shared: Option<Arc<Snapshot>>,
    /// The same from the kernel's memory, which outlives the supervisor.
    pub successor: Option<Arc<Snapshot>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Proof {
    /// It is the last snapshot of the last boot.
    Local,
    /// It is no older than the last barrier that any boot has passed.
    Replicas,
}

pub struct Recovered {
    /// The proven snapshot, or else the newest. `None` if no host has one.
    pub chosen: Option<Arc<Snapshot>>,
    pub proof: Option<Proof>,
    /// All that were read. After a start without proof, `chosen` may not descend from each of them.
    pub copies: Vec<Arc<Snapshot>>,
}

#[derive(Clone, Hash)]
pub(crate) struct Recovery {
    membership: Membership,
    local: LocalCopies,
    /// By host.
    replies: BTreeMap<usize, HeldCopy>,
    /// Merged from all replies.
    boot_order: BootOrder,
    /// Since when the hosts that have replied have allowed a flight.
    majority_ns: Option<i64>,
}

impl Recovery {
    pub fn new(membership: Membership, local: LocalCopies) -> Self {
        Self { membership, local, replies: BTreeMap::new(), boot_order: BootOrder::default(), majority_ns: None }
    }

    pub fn replace_membership(&mut self, membership: Membership) {
        self.membership = membership;
    }

    pub fn handle_state(&mut self, host_index: usize, copy: HeldCopy, boot_order: BootOrder) {
        self.replies.insert(host_index, copy);
        self.boot_order.merge_edges(boot_order);
    }

    pub fn poll_result(&mut self, running_ns: i64) -> Option<Recovered> {
        let has_replied = |host_index| self.replies.contains_key(&host_index);
        if self.local.shared.is_none()
            && !self.membership.iter_quorums().all(|quorums| quorums.allows_flight(has_replied))
        {
            return None;
        }
        let proven = self.find_proven();
        let timeout_ns = match proven {
            Some(_) => 0,
            None if self.local.stored.is_none() && self.replies.is_empty() => BLANK_TIMEOUT_NS,
            None => UNPROVEN_TIMEOUT_NS,
        };
        let majority_ns = self.majority_ns.unwrap_or(running_ns);
        let is_complete =
            self.membership.list_hosts().into_iter().all(has_replied) || running_ns >= majority_ns + timeout_ns;
        let result = is_complete.then(|| Recovered {
            chosen: proven.map(|(copy, _)| copy).or(self.find_newest()).cloned(),
            proof: proven.map(|(_, proof)| proof),
            copies: self.iter_copies().cloned().collect(),
        });
        self.majority_ns = Some(majority_ns);
        result
    }

    fn find_newest(&self) -> Option<&Arc<Snapshot>> {
        let newest = self.iter_copies().max_by_key(|copy| copy.version)?;
        // Generation 0 is from a release whose numbers don't order two histories, so a replica's may be abandoned (bug 154).
        self.local.stored.as_ref().filter(|_| newest.version.generation == 0).or(Some(newest))
    }

    fn iter_copies(&self) -> impl Iterator<Item = &Arc<Snapshot>> {
        let LocalCopies { stored, shared, successor } = &self.local;
        [stored, shared, successor]
            .into_iter()
            .flatten()
            .chain(self.replies.values().filter_map(HeldCopy::get_snapshot))
    }

    fn find_proven(&self) -> Option<(&Arc<Snapshot>, Proof)> {
        // Since the supervisor ended, the primary may have run on another host.
        let is_newest = |successor: &&Arc<Snapshot>| self.iter_copies().all(|copy| copy.version <= successor.version);
        if let Some(last) = self.local.shared.as_ref().or(self.local.successor.as_ref().filter(is_newest)) {
            return Some((last, Proof::Local));
        }
        // A boot with a read quorum of its own comes first, since a later one that never acted may have had no proof.
        let copy = self.find_replicated(&BootOrder::default()).or_else(|| self.find_replicated(&self.boot_order))?;
        Some((copy, Proof::Replicas))
    }

    /// Returns the newest copy for which a read quorum of live replicas has only its boot, or earlier ones in `boot_order`.
    fn find_replicated(&self, boot_order: &BootOrder) -> Option<&Arc<Snapshot>> {
        // A later boot that had acted would have replaced the snapshot of one of these replicas.
        let has_read_quorum = |copy: &&Arc<Snapshot>| {
            let boots = boot_order.list_boots_through(copy.version.boot);
            let is_live = |host_index| matches!(self.replies.get(&host_index), Some(HeldCopy::Live(held)) if boots.contains(&held.version.boot));
            self.membership.iter_quorums().all(|quorums| quorums.has_barriers() && quorums.is_read_quorum(is_live))
        };
        self.iter_copies().filter(has_read_quorum).max_by_key(|copy| copy.version)
    }
}

#[cfg(test)]
mod tests {
    use super::HeldCopy::{Absent, Live, Stored};
    use super::*;
    use crate::{Quorums, Version};

    fn create_snapshot(boot: u64) -> Arc<Snapshot> {
        Arc::new(Snapshot {
            version: Version { generation: boot, number: 1, boot },
            is_tentative: false,
            bytes: vec![],
        })
    }

    fn create_recovery(shared: Option<u64>, successor: Option<u64>, replicas: &[HeldCopy]) -> Recovery {
        let [stored, shared, successor] = [Some(1), shared, successor].map(|boot| boot.map(create_snapshot));
        let quorums = Quorums([vec![Some(1), Some(2), Some(3)], vec![None]]);
        let mut recovery = Recovery::new(quorums.into(), LocalCopies { stored, shared, successor });
        for (host_index, copy) in (1..).zip(replicas) {
            recovery.handle_state(host_index, copy.clone(), BootOrder::default());
        }
        recovery
    }

    #[test]
    fn own_snapshot_of_generation_0_yields_only_to_a_later_generation() {
        let create_numbered = |generation, number| {
            Arc::new(Snapshot { version: Version { generation, number, boot: 0 }, is_tentative: false, bytes: vec![] })
        };
        for (replica_generation, expected_number) in [(0, 5), (1, 9)] {
            let mut recovery =
                create_recovery(None, None, &[Absent, Absent, Stored(create_numbered(replica_generation, 9))]);
            recovery.local.stored = Some(create_numbered(0, 5));
            assert_eq!(recovery.poll_result(0).unwrap().chosen.unwrap().version.number, expected_number);
        }
    }

    #[test]
    fn p2_only_volatile_memory_proves_a_snapshot() {
        let (first, second) = (|| create_snapshot(1), || create_snapshot(2));
        for (shared, successor, replicas, expected) in [
            (Some(1), None, [Absent, Absent], (1, Some(Proof::Local))),
            (None, Some(1), [Stored(first()), Stored(first())], (1, Some(Proof::Local))),
            (None, Some(1), [Stored(first()), Stored(second())], (2, None)),
            (None, None, [Live(first()), Live(first())], (1, Some(Proof::Replicas))),
            (None, None, [Live(first()), Stored(first())], (1, None)),
            (None, None, [Live(first()), Live(second())], (2, None)),
            (None, None, [Absent, Absent], (1, None)),
        ] {
            let mut recovery = create_recovery(shared, successor, &replicas);
            recovery.poll_result(0);
            let Recovered { chosen, proof, .. } = recovery.poll_result(UNPROVEN_TIMEOUT_NS).unwrap();
            assert_eq!((chosen.unwrap().version.boot, proof), expected, "{shared:?} {successor:?} {replicas:?}");
        }
    }

    #[test]
    fn p2_replicas_of_two_boots_prove_the_later_reader_whatever_its_generation() {
        for (edges, is_second_live, expected_boot) in [
            (&[][..], true, None),
            (&[(1, 2)], true, Some(2)),
            (&[(1, 2)], false, None),
            (&[(2, 1)], true, Some(1)),
            (&[(1, 3), (3, 2)], true, Some(2)),
            (&[(1, 3), (2, 3)], true, None),
        ] {
            let second = if is_second_live { Live } else { Stored }(create_snapshot(2));
            let mut recovery = create_recovery(None, None, &[Live(create_snapshot(1)), second]);
            edges.iter().for_each(|&(writer, reader)| recovery.boot_order.record_read(writer, reader));
            assert_eq!(recovery.find_proven().map(|(copy, _)| copy.version.boot), expected_boot, "{edges:?}");
        }
    }

    #[test]
    fn p2_start_waits_for_a_majority_without_a_timeout_and_then_for_proof_with_one() {
        let mut recovery = create_recovery(None, None, &[Live(create_snapshot(1))]);
        assert!([0, 100 * BLANK_TIMEOUT_NS].iter().all(|&running_ns| recovery.poll_result(running_ns).is_none()));
        for (copy, expected) in [(Stored(create_snapshot(1)), false), (Live(create_snapshot(1)), true)] {
            recovery.handle_state(2, copy, BootOrder::default());
            assert_eq!(recovery.poll_result(100 * BLANK_TIMEOUT_NS).is_some(), expected);
        }
    }
}
