//! The replicas' common wall clock: the median of their machines' clocks.
//!
//! A time to live starts on the clock of one replica and is judged by another, so a replica whose clock differs from both
//! peers' uses the nearer of theirs. As for frame time, a reading is an interval that a delay only widens.
//!
//! A replica that has heard only one peer adopts that peer's common clock, if the peer is a *reference*: one that has heard
//! both others, or else the leader.

use std::sync::atomic::{AtomicI64, Ordering};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use gerrow_gateway_core::MILLISECOND_NS;
use serde::{Deserialize, Serialize};

/// A wider reading has waited for a pause or a partition.
const MAX_WIDTH_NS: i64 = 1000 * MILLISECOND_NS;
/// Smaller differences are left alone, so that jitter moves no clock.
const TOLERANCE_NS: i64 = 10 * MILLISECOND_NS;

/// A process runs one replica.
static CORRECTION_NS: AtomicI64 = AtomicI64::new(0);

pub(super) fn read_machine_time_ns() -> i64 {
    UNIX_EPOCH.elapsed().unwrap_or_default().as_nanos() as i64
}

/// Returns the Unix time on the replicas' common clock.
pub fn read_common_time_ns() -> u64 {
    read_machine_time_ns().saturating_add(CORRECTION_NS.load(Ordering::Relaxed)).max(0) as u64
}

#[cfg(any(test, feature = "test-support"))]
pub fn set_correction_ns(correction_ns: i64) {
    CORRECTION_NS.store(correction_ns, Ordering::Relaxed);
}

/// Converts a time on this machine's clock, such as a socket's timestamp, to the common clock.
pub fn convert_to_common_time(machine_time: SystemTime) -> SystemTime {
    let correction_ns = CORRECTION_NS.load(Ordering::Relaxed);
    let distance = Duration::from_nanos(correction_ns.unsigned_abs());
    if correction_ns < 0 { machine_time - distance } else { machine_time + distance }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ClockReading {
    /// The sender's machine's clock.
    pub unix_ns: i64,
    /// A time on the receiver's monotonic clock that is not after the reading.
    pub earliest_ns: i64,
    /// What the sender adds to `unix_ns`, if it is a reference.
    pub reference_correction_ns: Option<i64>,
}

#[derive(Default)]
pub struct PeerClocks {
    /// By replica index: the bounds of its Unix time minus this machine's monotonic time. They outlast the peer's failure.
    bounds_ns: [Option<(i64, i64)>; 3],
    /// Likewise for the common time of a reference.
    reference_bounds_ns: [Option<(i64, i64)>; 3],
    correction_ns: i64,
}

impl PeerClocks {
    pub fn handle_reading(&mut self, sender: usize, reading: ClockReading, now_ns: i64) {
        let ClockReading { unix_ns, earliest_ns, reference_correction_ns } = reading;
        if (now_ns - MAX_WIDTH_NS..=now_ns).contains(&earliest_ns) {
            let compute_bounds_ns =
                |correction_ns| (unix_ns + correction_ns - now_ns, unix_ns + correction_ns - earliest_ns);
            self.bounds_ns[sender] = Some(compute_bounds_ns(0));
            self.reference_bounds_ns[sender] = reference_correction_ns.map(compute_bounds_ns);
        }
    }

    pub fn count_heard_peers(&self) -> usize {
        self.bounds_ns.iter().flatten().count()
    }

    /// Returns the `reference_correction_ns` of this replica's readings. `is_leader` implies that it has a common clock.
    pub fn find_reference_correction_ns(&self, is_leader: bool) -> Option<i64> {
        (is_leader || self.count_heard_peers() >= 2).then_some(self.correction_ns)
    }

    /// Returns the bounds of the common clock, if the peers' readings give any.
    fn find_common_bounds_ns(&self) -> Option<(i64, i64)> {
        let mut peers = self.bounds_ns.into_iter().flatten();
        let both = peers.next().zip(peers.next()).map(|(first, second)| (first.0.min(second.0), first.1.max(second.1)));
        both.or_else(|| self.reference_bounds_ns.into_iter().flatten().next())
    }

    /// `own_ns` is this machine's Unix time minus its monotonic time.
    fn update_correction_ns(&mut self, own_ns: i64) -> i64 {
        let needed_ns = self.find_common_bounds_ns().map_or(0, |(low, high)| own_ns.clamp(low, high) - own_ns);
        if needed_ns.abs() <= TOLERANCE_NS {
            self.correction_ns = 0;
        } else if (needed_ns - self.correction_ns).abs() > TOLERANCE_NS {
            self.correction_ns = needed_ns;
        }
        self.correction_ns
    }

    /// Returns whether the median is known: from both peers, from a reference, or from one that agrees with `own_ns`.
    fn has_median(&self, own_ns: i64) -> bool {
        let mut peers = self.bounds_ns.into_iter().flatten();
        self.find_common_bounds_ns().is_some()
            || peers.any(|(low, high)| (low - TOLERANCE_NS..=high + TOLERANCE_NS).contains(&own_ns))
    }

    /// Returns whether the common clock is now known to be the median.
    pub fn publish_correction(&mut self) -> bool {
        let before_ns = gerrow_runtime::clock::read_monotonic_ns();
        let unix_ns = read_machine_time_ns();
        // A pause between the two readings would look like an error of this clock.
        if gerrow_runtime::clock::read_monotonic_ns() - before_ns >= MILLISECOND_NS {
            return false;
        }
        CORRECTION_NS.store(self.update_correction_ns(unix_ns - before_ns), Ordering::Relaxed);
        self.has_median(unix_ns - before_ns)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_reading(unix_ns: i64, earliest_ns: i64) -> ClockReading {
        ClockReading { unix_ns, earliest_ns, reference_correction_ns: None }
    }

    /// Returns the common time of the replica `own_index`, when the machines' clocks show `times_ms`.
    fn find_common_time_ms(times_ms: &[i64], own_index: usize, delay_ms: i64) -> i64 {
        let (mut clocks, own_ns) = (PeerClocks::default(), times_ms[own_index] * MILLISECOND_NS);
        for (index, time_ms) in times_ms.iter().enumerate().filter(|&(index, _)| index != own_index) {
            let reading = create_reading(time_ms * MILLISECOND_NS, -delay_ms * MILLISECOND_NS);
            clocks.handle_reading(index, reading, delay_ms * MILLISECOND_NS);
        }
        (own_ns + clocks.update_correction_ns(own_ns)) / MILLISECOND_NS
    }

    #[test]
    fn every_replica_takes_the_median_clock() {
        for times_ms in [[5000, 5000, 0], [5000, 5000, 90_000], [0, 5000, 90_000]] {
            assert_eq!([0, 1, 2].map(|index| find_common_time_ms(&times_ms, index, 0)), [5000; 3], "{times_ms:?}");
        }
    }

    #[test]
    fn one_peer_gives_the_median_only_if_it_agrees() {
        let (mut clocks, peer_ns) = (PeerClocks::default(), 5000 * MILLISECOND_NS);
        clocks.handle_reading(1, create_reading(peer_ns, 0), 0);
        assert_eq!([peer_ns, 0].map(|own_ns| clocks.has_median(own_ns)), [true, false]);
        clocks.handle_reading(2, create_reading(peer_ns, 0), 0);
        assert!(clocks.has_median(0));
    }

    /// Bug 1042. The peer's machine shows 90 s, and the restarted replica's shows 0.
    #[test]
    fn replica_with_one_peer_adopts_its_median_or_the_leaders_clock() {
        let peer_ns = 90_000 * MILLISECOND_NS;
        for (heard_count, is_leader, expected_ms) in [(2, false, Some(5000)), (1, true, Some(90_000)), (1, false, None)]
        {
            let (mut peer_clocks, mut clocks) = (PeerClocks::default(), PeerClocks::default());
            for (index, time_ms) in [(0, 0), (2, 5000)].into_iter().take(heard_count) {
                peer_clocks.handle_reading(index, create_reading(time_ms * MILLISECOND_NS, 0), 0);
            }
            peer_clocks.update_correction_ns(peer_ns);
            let reference_correction_ns = peer_clocks.find_reference_correction_ns(is_leader);
            clocks.handle_reading(1, ClockReading { reference_correction_ns, ..create_reading(peer_ns, 0) }, 0);
            let time_ms = clocks.update_correction_ns(0) / MILLISECOND_NS;
            assert_eq!(clocks.has_median(0).then_some(time_ms), expected_ms);
        }
    }

    #[test]
    fn delay_or_a_single_peer_moves_no_clock() {
        assert_eq!([200, 3000].map(|delay_ms| find_common_time_ms(&[5000; 3], 0, delay_ms)), [5000; 2]);
        assert_eq!(find_common_time_ms(&[5000, 90_000], 0, 0), 5000);
    }
}
