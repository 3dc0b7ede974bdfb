//! An aircraft's machines: the delay of a hop between two of its processes, and the stalls of shared machines.
//!
//! The profiles are measurements of `benchmarks/host-probe` (journal/simulated-machines.md).

use std::ops::Range;

use gerrow_record::Process;
use rand::Rng;
use rand::seq::IndexedRandom;

use super::Generator;
use crate::scenario::{MachineConditions, MachineProfile, convert_milliseconds_to_ns, convert_seconds_to_ns};

/// From a send to the receiver's read.
const LOOPBACK_DELAY_NS: Range<i64> = 70_000..130_000;

/// Pairs of a duration in milliseconds and how often it is exceeded: a share, or a rate for each second.
type Tail = &'static [(f64, f64)];

struct Measurements {
    /// Of the datagrams that met no stall of the network.
    hop_delays: Tail,
    /// A core stall stops the aircraft's processes on one machine.
    core_stalls: Tail,
    /// A network stall holds the datagrams to and from one machine, whose processes run on.
    network_stalls: Tail,
    /// Each measured machine's rate of stalls, over the mean.
    rate_factors: [f64; 12],
}

const FOUR_CORES: Measurements = Measurements {
    hop_delays: &[(0.23, 1.0), (0.44, 0.99), (0.64, 0.9), (1.1, 0.5), (2.25, 0.1), (4.7, 0.01), (10.0, 0.0001)],
    core_stalls: &[(1.0, 4.4), (2.0, 0.75), (4.0, 0.04), (8.0, 0.0015), (12.0, 0.0002)],
    network_stalls: &[(10.0, 0.14), (16.0, 0.028), (32.0, 0.009), (81.0, 0.0004)],
    rate_factors: [0.01, 0.04, 0.12, 0.31, 0.36, 0.53, 0.62, 0.84, 1.28, 2.02, 2.92, 2.94],
};

const TWO_CORES: Measurements = Measurements {
    hop_delays: &[(0.26, 1.0), (0.47, 0.99), (0.71, 0.9), (1.28, 0.5), (2.69, 0.1), (5.6, 0.01), (10.0, 0.0001)],
    core_stalls: &[(1.0, 5.3), (2.0, 1.46), (4.0, 0.19), (8.0, 0.037), (16.0, 0.0023), (32.0, 0.0008), (58.0, 0.0004)],
    network_stalls: &[(10.0, 0.46), (16.0, 0.11), (32.0, 0.019), (64.0, 0.003), (133.0, 0.0004)],
    rate_factors: [0.04, 0.05, 0.14, 0.15, 0.28, 0.33, 0.43, 0.77, 0.84, 1.58, 2.08, 5.31],
};

/// Interpolates between the points of `tail` by a power law.
fn draw_duration_ns(tail: Tail, random: &mut Generator) -> i64 {
    let frequency = tail[0].1 * random.random::<f64>();
    let duration_ms = match tail.array_windows().find(|[_, (_, low_frequency)]| *low_frequency <= frequency) {
        Some(&[(short_ms, high), (long_ms, low)]) => {
            short_ms * libm::exp(libm::log(long_ms / short_ms) * libm::log(high / frequency) / libm::log(high / low))
        }
        None => tail[tail.len() - 1].0,
    };
    convert_milliseconds_to_ns(duration_ms)
}

/// A Poisson sequence of stalls.
struct Stalls {
    tail: Tail,
    rate_hz: f64,
    /// The current or the next stall.
    interval_ns: Range<i64>,
}

impl Stalls {
    fn new(tail: Tail, rate_factor: f64) -> Self {
        Self { tail, rate_hz: tail[0].1 * rate_factor, interval_ns: 0..0 }
    }

    /// Returns the end of the stall that contains `now_ns`, which never decreases.
    fn find_end_ns(&mut self, now_ns: i64, random: &mut Generator) -> Option<i64> {
        while self.interval_ns.end <= now_ns {
            let gap_s = -libm::log(1.0 - random.random::<f64>()) / self.rate_hz;
            let start_ns = self.interval_ns.end + convert_seconds_to_ns(gap_s);
            self.interval_ns = start_ns..start_ns + draw_duration_ns(self.tail, random);
        }
        self.interval_ns.contains(&now_ns).then_some(self.interval_ns.end)
    }
}

struct SharedMachine {
    core_stalls: Stalls,
    network_stalls: Stalls,
}

pub(super) struct Machines {
    conditions: MachineConditions,
    measurements: Option<&'static Measurements>,
    /// By process index: the lowest process index on its machine, which stands for the machine.
    machine_indexes: Vec<usize>,
    /// By machine index; empty without a profile.
    shared: Vec<SharedMachine>,
}

impl Machines {
    /// `hosts` has the host of each process, by process index.
    pub fn new(conditions: MachineConditions, hosts: &[usize], random: &mut Generator) -> Self {
        let measurements = conditions.profile.map(|profile| match profile {
            MachineProfile::SharedTwoCores => &TWO_CORES,
            MachineProfile::SharedFourCores => &FOUR_CORES,
        });
        let mut draw_machine = |measurements: &Measurements| {
            let &rate_factor = measurements.rate_factors.choose(random).expect("there are 12 factors");
            SharedMachine {
                core_stalls: Stalls::new(measurements.core_stalls, rate_factor),
                network_stalls: Stalls::new(measurements.network_stalls, rate_factor),
            }
        };
        let shared = hosts.iter().filter_map(|_| measurements.map(&mut draw_machine)).collect();
        let machine_indexes = hosts.iter().filter_map(|host| hosts.iter().position(|other| other == host)).collect();
        Self { conditions, measurements, machine_indexes, shared }
    }

    pub fn get_machine_index(&self, process: Process) -> usize {
        self.machine_indexes[process.get_index()]
    }

    /// Returns when `process` can run again, if its machine is stalled.
    pub fn find_stall_end_ns(&mut self, process: Process, now_ns: i64, random: &mut Generator) -> Option<i64> {
        let machine_index = self.get_machine_index(process);
        self.shared.get_mut(machine_index)?.core_stalls.find_end_ns(now_ns, random)
    }

    pub fn draw_arrival_ns(&mut self, endpoints: [Process; 2], now_ns: i64, random: &mut Generator) -> i64 {
        let indexes @ [first, second] = endpoints.map(|process| self.get_machine_index(process));
        if first == second {
            return now_ns + random.random_range(LOOPBACK_DELAY_NS);
        }
        let Some(measurements) = self.measurements else {
            let [min_ns, max_ns] = self.conditions.get_hop_range_ms().map(convert_milliseconds_to_ns);
            return now_ns + random.random_range(min_ns..=max_ns);
        };
        let stall_ends_ns = indexes.map(|index| self.shared[index].network_stalls.find_end_ns(now_ns, random));
        stall_ends_ns.into_iter().flatten().fold(now_ns, i64::max) + draw_duration_ns(measurements.hop_delays, random)
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;

    #[test]
    fn drawn_stalls_have_the_measured_rates() {
        let (mut stalls, mut random) = (Stalls::new(TWO_CORES.network_stalls, 1.0), Generator::seed_from_u64(1));
        let mut durations_ns = Vec::new();
        while stalls.interval_ns.end < convert_seconds_to_ns(1e6) {
            stalls.find_end_ns(stalls.interval_ns.end, &mut random);
            durations_ns.push(stalls.interval_ns.end - stalls.interval_ns.start);
        }
        for &(duration_ms, expected_hz) in TWO_CORES.network_stalls {
            let count = durations_ns.iter().filter(|&&ns| ns >= convert_milliseconds_to_ns(duration_ms)).count();
            assert!((count as f64 / 1e6 / expected_hz - 1.0).abs() < 0.15, "{count} stalls of {duration_ms} ms");
        }
    }
}
