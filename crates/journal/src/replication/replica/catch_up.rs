//! When a replica that has started begins to catch up, and for which peers it waits until then.

use raft::INVALID_ID;

use super::{ABSENCE_NS, Replica};
use crate::replication::recovery::{Phase, Recovery, Status, get_epoch, is_journal_missing, plan_recovery};

impl Replica {
    /// Returns the absent peers without which this empty replica forms no group.
    pub fn list_awaited_peers(&self, now_ns: i64) -> Vec<usize> {
        let statuses = self.list_recovery_statuses(now_ns);
        let is_waiting = self.is_recovery_due(&statuses, now_ns) && self.is_peer_required(&statuses);
        let absent = self.iter_peers().zip(statuses).filter(|(_, status)| is_waiting && status.is_none());
        absent.map(|(index, _)| index).collect()
    }

    /// Stops waiting for the peer `index`. Returns false, with no effect, unless it is the only awaited peer.
    pub fn bootstrap_without_peer(&mut self, index: usize, now_ns: i64, now_unix_ms: u64) -> bool {
        let is_applicable = self.list_awaited_peers(now_ns) == [index];
        if is_applicable {
            self.start_catch_up(plan_recovery(self.get_term(), &self.list_recovery_statuses(now_ns), now_unix_ms));
        }
        is_applicable
    }

    /// A peer with a stalled disk can't lead, so nobody could get the entries that only it has. It counts as absent.
    fn list_recovery_statuses(&self, now_ns: i64) -> Vec<Option<Status>> {
        let statuses = self.list_statuses(now_ns);
        let writable = statuses.iter().flatten().filter(|status| !status.disk.is_stalled);
        let available = writable.map(|status| status.last).fold(self.get_last_position(), Ord::max);
        statuses.into_iter().map(|status| status.filter(|status| status.last <= available)).collect()
    }

    pub(super) fn advance_recovery(&mut self, now_ns: i64, now_unix_ms: u64) {
        let statuses = self.list_statuses(now_ns);
        self.contact_since_ns = statuses.iter().any(Option::is_some).then(|| self.contact_since_ns.unwrap_or(now_ns));
        // When a partition ends, one peer is heard before the other.
        let has_probed = statuses.iter().all(Option::is_some)
            || self.contact_since_ns.is_some_and(|since_ns| now_ns - since_ns >= ABSENCE_NS);
        let statuses = self.list_recovery_statuses(now_ns);
        if !has_probed || !self.is_recovery_due(&statuses, now_ns) || self.is_peer_required(&statuses) {
            return;
        }
        // The peers of an earlier epoch can't admit this replica, so it doesn't wait for them.
        let is_working =
            |status: &Status| status.has_working_leader && get_epoch(status.term) >= get_epoch(self.get_term());
        let recovery = plan_recovery(self.get_term(), &statuses, now_unix_ms);
        if !recovery.is_new_epoch || !statuses.iter().flatten().any(is_working) {
            self.start_catch_up(recovery);
        }
    }

    /// Returns whether this empty replica must wait for an absent peer. That may still follow the machine which this one replaces.
    fn is_peer_required(&self, statuses: &[Option<Status>]) -> bool {
        let is_joining =
            self.config.is_replacement && self.phase == Phase::Probing && self.get_last_position().index == 0;
        is_joining && statuses.iter().any(Option::is_none) || is_journal_missing(self.get_last_position(), statuses)
    }

    fn is_recovery_due(&self, statuses: &[Option<Status>], now_ns: i64) -> bool {
        match self.phase {
            Phase::Probing => statuses.iter().all(Option::is_some) || now_ns - self.started_ns >= ABSENCE_NS,
            // The only replica that had the required log has become absent, or has lost it.
            Phase::CatchingUp { required } => {
                self.get_last_position() < required && statuses.iter().flatten().all(|status| status.last < required)
            }
            Phase::Member | Phase::Downloading => false,
        }
    }

    fn start_catch_up(&mut self, recovery: Recovery) {
        self.phase = Phase::CatchingUp { required: recovery.required };
        self.node.raft.become_follower(recovery.term, INVALID_ID);
        self.node.raft.vote = self.node.raft.id;
    }
}
