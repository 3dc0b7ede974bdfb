//! Every uplink and fault occurrence of a run, as a pure function of the scenario and its seed.
//!
//! Hosts and the simulator compute the same schedule without communicating, so only integer arithmetic, basic
//! floating-point operations and `libm` are used. Times count from the start of the measured interval.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use gerrow_law::LawDescription;
use gerrow_record::{CommandId, CommandSpec, ProcessSet};
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;

use super::placement::place_faults;
use super::traffic::draw_submissions;
use super::{MAX_HOST_SKEW_NS, Scenario};
use crate::faults::TriggerPoint;

#[derive(Clone, Debug, PartialEq)]
pub struct Schedule {
    /// By aircraft number.
    pub aircraft: Vec<AircraftSchedule>,
    /// For each `[[fault]]` entry, the occurrences that found no free aircraft or no command.
    pub skipped_counts: Vec<u64>,
    /// One for each fault of a host, without `host_processes`. It also hits a process that moves there.
    pub host_occurrences: Vec<Occurrence>,
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct AircraftSchedule {
    /// In the order of submission.
    pub submissions: Vec<Submission>,
    /// Sorted by start.
    pub occurrences: Vec<Occurrence>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Submission {
    pub time_ns: i64,
    pub spec: CommandSpec,
    /// The rows whose digest `spec` has.
    pub table: Option<gerrow_law::TableContent>,
    pub is_resubmission: bool,
}

/// One fault on one aircraft.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Occurrence {
    /// The index of the `[[fault]]` entry.
    pub entry: u32,
    /// With a trigger, this is when the fault is armed, shortly before the command is submitted.
    pub start_ns: i64,
    /// Counts from the fault's start. Every fault ends with the measured interval at the latest.
    pub duration_ns: i64,
    pub trigger: Option<Trigger>,
    /// Selects the random targets, and identifies the occurrence in a `FaultState`.
    pub seed: u64,
    /// The occurrence stops this aircraft's gateway and was drawn for another aircraft, so it hits only the gateway.
    pub is_gateway_only: bool,
    pub host_index: Option<usize>,
    /// This aircraft's processes on that host.
    pub host_processes: ProcessSet,
}

impl Occurrence {
    /// Identifies the fault of a host among the occurrences of all aircraft.
    fn get_host_arrival(&self) -> Option<(i64, u32, usize)> {
        Some((self.start_ns, self.entry, self.host_index?))
    }
}

/// The command for which an occurrence waits.
#[derive(Clone, Debug, PartialEq)]
pub struct Trigger {
    pub id: CommandId,
    pub point: TriggerPoint,
    /// When the client submits the command.
    pub command_ns: i64,
    /// Counts from the occurrence's start. If the command has not gone out by then,
    /// the occurrence is skipped, since it could overlap a later one.
    pub timeout_ns: i64,
}

impl Schedule {
    /// `scenario` must have passed [`Scenario::validate_values`].
    pub fn new(scenario: &Scenario, law: &LawDescription) -> Self {
        let create_aircraft_schedule = |submissions| AircraftSchedule { submissions, occurrences: Vec::new() };
        let mut aircraft: Vec<_> = draw_submissions(scenario, law).into_iter().map(create_aircraft_schedule).collect();
        for (number, AircraftSchedule { submissions, .. }) in (0..).zip(&mut aircraft) {
            let end_ns = scenario.get_aircraft_end_ns(number);
            submissions.retain(|submission| submission.time_ns < end_ns || end_ns == scenario.get_duration_ns());
        }
        let skipped_counts = place_faults(scenario, &mut aircraft);
        aircraft.resize(scenario.count_all_aircraft() as usize, AircraftSchedule::default());
        let occurrences = aircraft.iter().flat_map(|aircraft| &aircraft.occurrences);
        let by_arrival = BTreeMap::from_iter(occurrences.filter_map(|hit| Some((hit.get_host_arrival()?, hit))));
        let remove_processes = |hit: &Occurrence| Occurrence { host_processes: ProcessSet::default(), ..hit.clone() };
        Self { host_occurrences: by_arrival.into_values().map(remove_processes).collect(), aircraft, skipped_counts }
    }

    /// Returns the occurrences of `aircraft` and of the hosts that it does not use at first, sorted by start.
    pub fn list_occurrences(&self, aircraft: u32) -> Vec<Occurrence> {
        let mut occurrences = self.aircraft[aircraft as usize].occurrences.clone();
        let own_arrivals = BTreeSet::from_iter(occurrences.iter().map(Occurrence::get_host_arrival));
        let is_other = |occurrence: &&Occurrence| !own_arrivals.contains(&occurrence.get_host_arrival());
        occurrences.extend(self.host_occurrences.iter().filter(is_other).cloned());
        occurrences.sort_by_key(|occurrence| occurrence.start_ns);
        occurrences
    }

    /// Arms each trigger `MAX_HOST_SKEW_NS` before its command, even if the occurrence arrives later than that. A host
    /// whose clock is behind the client's would otherwise arm it after the command has gone out.
    pub fn advance_triggers(&mut self) {
        for AircraftSchedule { occurrences, .. } in &mut self.aircraft {
            for Occurrence { start_ns, trigger, .. } in &mut *occurrences {
                let Some(trigger) = trigger else { continue };
                let advance_ns = *start_ns - (trigger.command_ns - MAX_HOST_SKEW_NS).max(0);
                *start_ns -= advance_ns;
                trigger.timeout_ns += advance_ns;
            }
            occurrences.sort_by_key(|occurrence| occurrence.start_ns);
        }
    }
}

/// Returns an independent generator for each purpose and index, so that editing one entry leaves the others' draws.
pub(crate) fn create_random_stream(seed: u64, purpose: &str, index: usize) -> Xoshiro256PlusPlus {
    let mut hasher = blake3::Hasher::new();
    hasher.update(&seed.to_le_bytes()).update(&(index as u64).to_le_bytes()).update(purpose.as_bytes());
    Xoshiro256PlusPlus::from_seed(hasher.finalize().into())
}

pub(super) fn draw_poisson_arrivals(random: &mut impl Rng, rate_hz: f64, interval_ns: Range<i64>) -> Vec<i64> {
    let mut arrivals = Vec::new();
    let mut time_ns = interval_ns.start as f64;
    loop {
        time_ns -= libm::log(1.0 - random.random::<f64>()) / rate_hz * 1e9;
        if rate_hz <= 0.0 || time_ns >= interval_ns.end as f64 {
            return arrivals;
        }
        arrivals.push(time_ns as i64);
    }
}
