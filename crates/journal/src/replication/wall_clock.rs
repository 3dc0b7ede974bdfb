//! The replicas' common wall clock: the median of their machines' clocks.
//!
//! A time to live starts on the clock of one replica and is judged by another, so a replica whose clock differs from both
//! peers' uses the nearer of theirs. As for frame time, a reading is an interval that a delay only widens.
//!
//! A replica that has heard only one peer gets the third machine's clock from that peer. Readings never include a
//! correction, so no error feeds back.

use std::sync::atomic::{AtomicI64, Ordering};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use gerrow_gateway_core::MILLISECOND_NS;
use serde::{Deserialize, Serialize};

/// A wider reading has waited for a pause or a partition.
const MAX_WIDTH_NS: i64 = 1000 * MILLISECOND_NS;
/// Smaller differences are left alone, so that jitter moves no clock.
const TOLERANCE_NS: i64 = 10 * MILLISECOND_NS;
/// The median lies between any two clocks, so either of two that differ by at most this much is taken for it.
const MAX_AGREEMENT_DISTANCE_NS: i64 = 100 * MILLISECOND_NS;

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
    /// The bounds of the third machine's clock at the reading, if the sender has any.
    pub third_unix_bounds_ns: Option<(i64, i64)>,
}

#[derive(Default)]
pub struct PeerClocks {
    /// By replica index: the bounds of its Unix time minus this machine's monotonic time. They outlast the peer's failure.
    bounds_ns: [Option<(i64, i64)>; 3],
    /// Likewise for the peer that has not been heard: as the other peer relayed them, or else this machine's clock at the
    /// time when the other peer agreed with it.
    third_bounds_ns: Option<(i64, i64)>,
    correction_ns: i64,
}

impl PeerClocks {
    pub fn handle_reading(&mut self, sender: usize, reading: ClockReading, now_ns: i64) {
        let ClockReading { unix_ns, earliest_ns, third_unix_bounds_ns } = reading;
        if (now_ns - MAX_WIDTH_NS..=now_ns).contains(&earliest_ns) {
            let convert_bounds_ns = |(low, high)| (low - now_ns, high - earliest_ns);
            self.bounds_ns[sender] = Some(convert_bounds_ns((unix_ns, unix_ns)));
            // Each relay widens the bounds, so those that the peer got from this replica never replace their source.
            let candidates = self.third_bounds_ns.into_iter().chain(third_unix_bounds_ns.map(convert_bounds_ns));
            self.third_bounds_ns = candidates.min_by_key(|(low, high)| high - low);
        }
    }

    /// Returns the `third_unix_bounds_ns` of a reading for `receiver` at the monotonic time `now_ns`.
    pub fn find_third_unix_bounds_ns(&self, receiver: usize, now_ns: i64) -> Option<(i64, i64)> {
        let heard_bounds_ns = (0..3).filter(|&index| index != receiver).find_map(|index| self.bounds_ns[index]);
        heard_bounds_ns.or(self.third_bounds_ns).map(|(low, high)| (low + now_ns, high + now_ns))
    }

    /// Returns the bounds of the median, if both other machines' clocks are known.
    fn find_common_bounds_ns(&self) -> Option<(i64, i64)> {
        let mut peers = self.bounds_ns.into_iter().flatten().chain(self.third_bounds_ns);
        peers.next().zip(peers.next()).map(|(first, second)| (first.0.min(second.0), first.1.max(second.1)))
    }

    /// `own_ns` is this machine's Unix time minus its monotonic time.
    fn update_correction_ns(&mut self, own_ns: i64) -> i64 {
        if self.find_common_bounds_ns().is_none() && self.has_median(own_ns) {
            self.third_bounds_ns = Some((own_ns, own_ns));
        }
        let needed_ns = self.find_common_bounds_ns().map_or(0, |(low, high)| own_ns.clamp(low, high) - own_ns);
        if needed_ns.abs() <= TOLERANCE_NS {
            self.correction_ns = 0;
        } else if (needed_ns - self.correction_ns).abs() > TOLERANCE_NS {
            self.correction_ns = needed_ns;
        }
        self.correction_ns
    }

    /// Returns whether the median is known: from both other clocks, or from one that agrees with `own_ns`.
    fn has_median(&self, own_ns: i64) -> bool {
        let mut peers = self.bounds_ns.into_iter().flatten();
        self.find_common_bounds_ns().is_some()
            || peers.any(|(low, high)| (own_ns.clamp(low, high) - own_ns).abs() <= MAX_AGREEMENT_DISTANCE_NS)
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
        ClockReading { unix_ns, earliest_ns, third_unix_bounds_ns: None }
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

    /// Exchanges readings between the replicas 0 and 1, whose machines show `times_ms`. Returns their medians.
    fn exchange_readings(clocks: &mut [PeerClocks; 2], times_ms: [i64; 2]) -> [Option<i64>; 2] {
        let times_ns = times_ms.map(|time_ms| time_ms * MILLISECOND_NS);
        for (sender, receiver) in [(0, 1), (1, 0), (0, 1), (1, 0)] {
            let third_unix_bounds_ns = clocks[sender].find_third_unix_bounds_ns(receiver, 0);
            let reading = ClockReading { third_unix_bounds_ns, ..create_reading(times_ns[sender], 0) };
            clocks[receiver].handle_reading(sender, reading, 0);
            clocks[receiver].update_correction_ns(times_ns[receiver]);
        }
        [0, 1].map(|index| {
            let time_ms = (times_ns[index] + clocks[index].correction_ns) / MILLISECOND_NS;
            clocks[index].has_median(times_ns[index]).then_some(time_ms)
        })
    }

    /// Bugs 1042 and 911. Replica 2 is down, and only replica 0 has heard it.
    #[test]
    fn median_outlasts_a_rolling_restart_with_one_replica_down() {
        for times_ms in [[5000, 0], [5000, 90_000], [0, 90_000], [90_000, 0]] {
            let mut clocks = <[PeerClocks; 2]>::default();
            clocks[0].handle_reading(2, create_reading(5000 * MILLISECOND_NS, 0), 0);
            for restarted_index in [1, 0, 1, 0] {
                clocks[restarted_index] = PeerClocks::default();
                assert_eq!(exchange_readings(&mut clocks, times_ms), [Some(5000); 2], "{times_ms:?}");
            }
        }
    }

    #[test]
    fn two_replicas_have_no_median_until_they_have_agreed() {
        let mut clocks = <[PeerClocks; 2]>::default();
        assert_eq!(exchange_readings(&mut clocks, [5000, 90_000]), [None; 2]);
        assert_eq!(exchange_readings(&mut clocks, [5000, 5000]), [Some(5000); 2]);
        clocks[1] = PeerClocks::default();
        assert_eq!(exchange_readings(&mut clocks, [5000, 90_000]), [Some(5000); 2]);
    }

    #[test]
    #[should_panic(expected = "bug 911: neither replica has a common time")]
    fn two_replicas_that_differ_by_200_ms_have_a_common_time() {
        let medians = exchange_readings(&mut Default::default(), [5000, 5200]);
        assert_ne!(medians, [None; 2], "bug 911: neither replica has a common time");
    }

    #[test]
    fn delay_or_a_single_peer_moves_no_clock() {
        assert_eq!([200, 3000].map(|delay_ms| find_common_time_ms(&[5000; 3], 0, delay_ms)), [5000; 2]);
        assert_eq!(find_common_time_ms(&[5000, 90_000], 0, 0), 5000);
    }
}
