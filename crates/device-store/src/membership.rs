//! The replicas of one version of an aircraft's configuration.
//!
//! A move takes two versions. The first is *joint*: reads and writes need a quorum of both the old replicas and the new
//! ones. The second drops the old ones, and may follow only once [`Membership::may_drop_leaving`].

use std::collections::BTreeSet;

use crate::Quorums;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Membership {
    pub current: Quorums,
    pub leaving: Option<Quorums>,
}

impl From<Quorums> for Membership {
    fn from(current: Quorums) -> Self {
        Self { current, leaving: None }
    }
}

impl Membership {
    pub(crate) fn iter_quorums(&self) -> impl Iterator<Item = &Quorums> {
        self.leaving.iter().chain([&self.current])
    }

    pub fn list_hosts(&self) -> BTreeSet<usize> {
        self.iter_quorums().flat_map(Quorums::list_hosts).collect()
    }

    /// `has_synced` tells which hosts have synced a snapshot that was written under this version.
    ///
    /// The new replicas must have the state. And a primary on a stale disk knows only the old ones, so enough of those must
    /// have seen this version, and therefore refuse its reads, that it can't recover from the rest.
    pub(crate) fn may_drop_leaving(&self, has_synced: impl Fn(usize) -> bool) -> bool {
        let is_fenced = |old: &Quorums| !old.allows_flight(|host| !has_synced(host)) || old.allows_flight(|_| false);
        (self.current.is_write_quorum(&has_synced) || self.current.list_hosts().is_empty())
            && self.leaving.iter().all(is_fenced)
    }
}
