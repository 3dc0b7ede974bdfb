//! The stalls of the fault `slow`. They are a function of the schedule, so every aircraft and host computes the same.

use std::ops::Range;

use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;

use super::{FaultKind, Scenario, Schedule};

const STALL_NS: Range<i64> = 2_000_000..30_000_000;

/// The stalls of one occurrence. Times count from the start of the measured interval.
struct Stalls {
    host_index: usize,
    random: Xoshiro256PlusPlus,
    mean_gap_ns: f64,
    end_ns: i64,
    /// The current or the next stall.
    stall_ns: Range<i64>,
}

impl Stalls {
    fn find_stall_ns(&mut self, time_ns: i64) -> Option<Range<i64>> {
        while self.stall_ns.end <= time_ns && self.stall_ns.end < self.end_ns || self.stall_ns.is_empty() {
            let gap_ns = -libm::log(1.0 - self.random.random::<f64>()) * self.mean_gap_ns;
            let start_ns = self.stall_ns.end + gap_ns as i64;
            self.stall_ns = start_ns..start_ns + self.random.random_range(STALL_NS);
        }
        Some(self.stall_ns.start..self.stall_ns.end.min(self.end_ns))
            .filter(|stall| stall.start.max(time_ns) < stall.end)
    }
}

#[derive(Default)]
pub struct SlowHosts(Vec<Stalls>);

impl SlowHosts {
    pub fn new(scenario: &Scenario, schedule: &Schedule) -> Self {
        Self(Vec::from_iter(schedule.host_occurrences.iter().filter_map(|occurrence| {
            let FaultKind::Slow { share } = scenario.faults[occurrence.entry as usize].kind else { return None };
            Some(Stalls {
                host_index: occurrence.host_index?,
                random: Xoshiro256PlusPlus::seed_from_u64(occurrence.seed),
                mean_gap_ns: STALL_NS.start.midpoint(STALL_NS.end) as f64 * (1.0 - share) / share,
                end_ns: occurrence.start_ns + occurrence.duration_ns,
                stall_ns: occurrence.start_ns..occurrence.start_ns,
            })
        })))
    }

    /// Returns the host's stall that contains `time_ns`, or else its next one. `time_ns` never decreases.
    pub fn find_stall_ns(&mut self, host_index: usize, time_ns: i64) -> Option<Range<i64>> {
        let own = self.0.iter_mut().filter(|stalls| stalls.host_index == host_index && time_ns < stalls.end_ns);
        own.filter_map(|stalls| stalls.find_stall_ns(time_ns)).min_by_key(|stall_ns| stall_ns.start)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stalls_take_their_share_of_the_fault_and_hit_only_its_host() {
        let text = "aircraft = 2\nhosts = 6\nduration_s = 900
            fault = [{kind = 'slow', target = 'host:4', at_s = 100, duration_ms = 400_000}]";
        let scenario = Scenario::parse_text(text, &<_>::default()).unwrap();
        let law = gerrow_law::create_reference_law();
        let mut hosts = SlowHosts::new(&scenario, &Schedule::new(&scenario, law.get_description()));
        assert_eq!(hosts.find_stall_ns(3, 0), None);
        let (mut time_ns, mut total_ns) = (0, 0);
        while let Some(Range { start, end }) = hosts.find_stall_ns(4, time_ns) {
            assert!(start >= 100_000_000_000 && (STALL_NS.contains(&(end - start)) || end == 500_000_000_000));
            (time_ns, total_ns) = (end, total_ns + end - start);
        }
        assert!(time_ns <= 500_000_000_000 && (total_ns as f64 / 400e9 - 0.35).abs() < 0.01, "total_ns is {total_ns}");
    }
}
