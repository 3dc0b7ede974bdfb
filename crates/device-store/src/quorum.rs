//! Which sets of replica hosts suffice for a write, and for a read.
//!
//! The replicas are in two groups, at first on the channels' hosts and on the lanes'. A write needs a quorum of either group, and a
//! read one of each. A flight needs a majority of both, so an aircraft that can fly has a write quorum.

use std::collections::BTreeSet;

/// The hosts of three channels, or of the lanes. `None` is the primary's own host, which is no replica.
pub type Group = Vec<Option<usize>>;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Quorums(pub [Group; 2]);

impl Quorums {
    /// For a fleet on one host.
    pub fn without_replicas() -> Self {
        Self([vec![None], vec![None]])
    }

    pub fn list_hosts(&self) -> Vec<usize> {
        let hosts: BTreeSet<_> = self.0.iter().flatten().flatten().copied().collect();
        hosts.into_iter().collect()
    }

    /// Two of a group of three hosts, or one of a smaller group.
    pub fn is_write_quorum(&self, has_host: impl Fn(usize) -> bool) -> bool {
        self.iter_counts(has_host).any(|(count, host_count)| count >= host_count.div_ceil(2).max(1))
    }

    /// Intersects every write quorum.
    pub fn is_read_quorum(&self, has_host: impl Fn(usize) -> bool) -> bool {
        self.iter_counts(has_host).all(|(count, host_count)| count + host_count.div_ceil(2).max(1) > host_count)
    }

    /// Returns whether these hosts and the primary's own have a majority of the channels and of the lanes.
    pub fn allows_flight(&self, has_host: impl Fn(usize) -> bool) -> bool {
        self.0.iter().all(|group| 2 * group.iter().filter(|host| host.is_none_or(&has_host)).count() > group.len())
    }

    /// Returns whether the primary waits for a write quorum before it acts. It must not if that can fail while a flight
    /// goes on after one fault: of the hosts, or of one device process, which only its lanes need.
    pub fn has_barriers(&self) -> bool {
        let [_, lanes] = &self.0;
        let is_tolerated = |failed: usize| {
            let has_lanes = 2 * lanes.iter().filter(|&&host| host != Some(failed)).count() > lanes.len();
            !has_lanes || self.is_write_quorum(|host| host != failed)
        };
        !self.allows_flight(|_| false) && self.list_hosts().into_iter().all(is_tolerated)
    }

    /// Yields, for each group, the number of its hosts that satisfy `has_host`, and of all its hosts.
    fn iter_counts(&self, has_host: impl Fn(usize) -> bool) -> impl Iterator<Item = (usize, usize)> {
        self.0.iter().map(move |group| {
            let is_first = |&(index, host): &(usize, &Option<usize>)| !group[..index].contains(host);
            let hosts = group.iter().enumerate().filter(is_first).filter_map(|(_, host)| *host);
            (hosts.clone().filter(|&host| has_host(host)).count(), hosts.count())
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn quorums_intersect_and_a_flight_has_a_write_quorum_in_every_placement_on_five_hosts() {
        let has_host = |set: u32| move |host: usize| set >> host & 1 == 1;
        for (placement, lane_count) in (0..5usize.pow(6)).flat_map(|placement| [(placement, 1), (placement, 3)]) {
            let get_host = |index: u32| (placement / 5usize.pow(index) % 5).checked_sub(1);
            let quorums = Quorums([(0..3).map(get_host).collect(), (3..3 + lane_count).map(get_host).collect()]);
            for set in 0..16 {
                let (is_write_quorum, allows_flight) =
                    (quorums.is_write_quorum(has_host(set)), quorums.allows_flight(has_host(set)));
                assert!(!is_write_quorum || !quorums.is_read_quorum(has_host(!set)), "{quorums:?} {set:b}");
                assert!(is_write_quorum || !allows_flight || !quorums.has_barriers(), "{quorums:?} {set:b}");
                assert!(allows_flight || !quorums.is_read_quorum(has_host(set)), "{quorums:?} {set:b}");
            }
        }
    }
}
