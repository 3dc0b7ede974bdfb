//! Each host's lateness, from the samples of all its aircraft.

use std::collections::{BTreeMap, HashMap, VecDeque};

use gerrow_configuration::Configuration;
use gerrow_protocol::lateness::LatenessSample;
use gerrow_record::Process;

use super::SECOND_NS;

/// A sample's weight falls to 1/e in this time.
const DECAY_TIME_NS: i64 = 5 * SECOND_NS;
const MIN_WEIGHT: f64 = 10.0;
/// Late samples that are closer together may be of one stall.
const INCIDENT_GAP_NS: i64 = SECOND_NS / 2;
const MIN_INCIDENT_COUNT: usize = 4;
/// An incident also counts until the host has been probed at this many separate times. In a small fleet those can be 2 s apart,
/// so [`DECAY_TIME_NS`] alone has no room for [`MIN_INCIDENT_COUNT`].
const MIN_PROBE_TIME_COUNT: usize = 2 * MIN_INCIDENT_COUNT;
const MIN_AIRCRAFT_COUNT: usize = 2;

#[derive(Clone, Copy, Default)]
struct WeightedSum {
    weight: f64,
    total_ms: f64,
}

#[derive(Default)]
struct HostSamples {
    /// By the host index of the lane that measured.
    by_observer: BTreeMap<usize, WeightedSum>,
    /// The last [`MIN_PROBE_TIME_COUNT`] times of samples that are at least [`INCIDENT_GAP_NS`] apart.
    probe_times_ns: VecDeque<i64>,
    incident_times_ns: Vec<i64>,
    /// By aircraft, the time of its last late sample.
    late_aircraft: BTreeMap<u32, i64>,
}

impl HostSamples {
    fn compute_mean_ms(&self, is_trusted: impl Fn(usize) -> bool) -> Option<f64> {
        let sums = self.by_observer.iter().filter(|&(&index, _)| is_trusted(index)).map(|(_, sum)| sum);
        let weight: f64 = sums.clone().map(|sum| sum.weight).sum();
        (weight >= MIN_WEIGHT).then(|| sums.map(|sum| sum.total_ms).sum::<f64>() / weight)
    }
}

#[derive(Default)]
pub struct LatenessTable {
    hosts: BTreeMap<usize, HostSamples>,
    /// By aircraft, each lane's last sample.
    counted: HashMap<u32, [Option<LatenessSample>; 3]>,
}

impl LatenessTable {
    pub fn age_samples(&mut self, elapsed_ns: i64, now_ns: i64) {
        let factor = (1.0 - elapsed_ns as f64 / DECAY_TIME_NS as f64).max(0.0);
        for host in self.hosts.values_mut() {
            host.by_observer.retain(|_, sum| {
                *sum = WeightedSum { weight: sum.weight * factor, total_ms: sum.total_ms * factor };
                sum.weight > 0.01
            });
            let first_probe_ns = host.probe_times_ns.front().filter(|_| !host.by_observer.is_empty()).copied();
            let start_ns = first_probe_ns.unwrap_or(now_ns).min(now_ns - DECAY_TIME_NS);
            host.incident_times_ns.retain(|&time_ns| time_ns >= start_ns);
            host.late_aircraft.retain(|_, time_ns| *time_ns >= start_ns);
        }
    }

    /// Ignores a sample that it has already counted.
    pub fn add_samples(&mut self, current: &Configuration, samples: [Option<LatenessSample>; 3], now_ns: i64) {
        let counted = self.counted.insert(current.aircraft, samples).unwrap_or_default();
        for ((lane, sample), counted) in Process::LANES.into_iter().zip(samples).zip(counted) {
            let Some(LatenessSample { subject, lateness_ms, .. }) = sample.filter(|_| sample != counted) else {
                continue;
            };
            let [observer_index, host_index] = [lane, subject].map(|process| current.get_slot(process).host_index);
            if observer_index == host_index {
                continue;
            }
            let host = self.hosts.entry(host_index).or_default();
            let sum = host.by_observer.entry(observer_index).or_default();
            *sum = WeightedSum { weight: sum.weight + 1.0, total_ms: sum.total_ms + f64::from(lateness_ms) };
            if host.probe_times_ns.back().is_none_or(|time_ns| now_ns - time_ns >= INCIDENT_GAP_NS) {
                host.probe_times_ns.push_back(now_ns);
                host.probe_times_ns.drain(..host.probe_times_ns.len().saturating_sub(MIN_PROBE_TIME_COUNT));
            }
            if lateness_ms > 0 {
                host.late_aircraft.insert(current.aircraft, now_ns);
                if host.incident_times_ns.last().is_none_or(|time_ns| now_ns - time_ns >= INCIDENT_GAP_NS) {
                    host.incident_times_ns.push(now_ns);
                }
            }
        }
    }

    /// Returns the mean lateness of each host that has enough samples. A round trip is late through either of its ends, so
    /// the samples of an observer that is itself much later count only if there are too few others.
    pub fn compute_lateness_ms(&self) -> BTreeMap<usize, f64> {
        let means_ms = self.hosts.iter().filter_map(|(&index, host)| Some((index, host.compute_mean_ms(|_| true)?)));
        let means_ms = BTreeMap::from_iter(means_ms);
        BTreeMap::from_iter(means_ms.iter().map(|(&index, &mean_ms)| {
            let is_trusted = |observer| means_ms.get(&observer).is_none_or(|&other_ms| other_ms <= 1.5 * mean_ms);
            (index, self.hosts[&index].compute_mean_ms(is_trusted).unwrap_or(mean_ms))
        }))
    }

    /// Returns whether several aircraft have found the host late, and not only during one stall.
    pub fn is_persistently_late(&self, host_index: usize) -> bool {
        self.hosts.get(&host_index).is_some_and(|host| {
            host.incident_times_ns.len() >= MIN_INCIDENT_COUNT && host.late_aircraft.len() >= MIN_AIRCRAFT_COUNT
        })
    }
}
