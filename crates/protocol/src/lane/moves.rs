//! P1: how the lanes stay in agreement while one moves to another host.
//!
//! The old process may go on running, and confirm records to any lane that has not got the new configuration. Its slot then
//! has two votes. So the new process has the surface void each token that is not raised to the new version, and a lock
//! that may rest on the old process's word must never reach a lane with a valid token:
//!
//! 1. A lane that has the new version takes no lock from a lane whose grant is older.
//! 2. A lane that gets a new token of a newer version discards its lock.
//! 3. A lane that has moved skips the frames that its predecessor can have used, and accepts only in an epoch in which the
//!    surface has shown its token.
//!
//! `move-model` explores these rules exhaustively.

use gerrow_law::surface::{LaneGrant, SurfaceReport};
use gerrow_record::Frame;

use super::Lane;
use crate::context::Context;
use crate::message::{CertifiedRecord, LaneState, Lock};

/// Returns the lock and the acceptance to take from a peer. An acceptance is its own word, so it counts at any version.
pub(super) fn select_evidence(state: LaneState, context: &Context) -> (Lock, Option<CertifiedRecord>) {
    match state.lock {
        lock if state.granted_version >= context.get_keys().get_lane_versions().latest => (lock, state.accepted),
        Lock::Chosen(record) if state.has_accepted_lock => (Lock::default(), state.accepted.or(Some(record))),
        _ => (Lock::default(), state.accepted),
    }
}

impl Lane {
    /// Called once the link has taken `report`, before its lock is learned.
    pub(super) fn follow_grant(&mut self, earlier: Option<LaneGrant>, report: &SurfaceReport, context: &Context) {
        let Some(grant) = self.link.get_grant().filter(|&grant| report.grants[self.index] == Some(grant)) else {
            return;
        };
        let granted_epoch = (context.get_keys().get_lane_versions().own > 0).then_some(report.epoch);
        if earlier.is_none_or(|earlier| earlier.fencing_token != grant.fencing_token)
            && (earlier.map_or(0, |earlier| earlier.version) < grant.version
                || self.agreement.granted_epoch != granted_epoch)
        {
            self.agreement.discard_lock(granted_epoch.map_or(Frame(0), |_| context.get_frame() + 1));
        }
        self.agreement.granted_epoch = granted_epoch;
    }
}
