//! Every uplink and fault occurrence of a run, as a pure function of the scenario and its seed.
//!
//! Hosts and the simulator compute the same schedule without communicating, so only integer arithmetic, basic
//! floating-point operations and `libm` are used. Times count from the start of the measured interval.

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
    /// This aircraft's processes on the host that the occurrence hits.
    pub host_processes: ProcessSet,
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
        let skipped_counts = place_faults(scenario, &mut aircraft);
        Self { aircraft, skipped_counts }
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
pub(super) fn create_random_stream(seed: u64, purpose: &str, index: usize) -> Xoshiro256PlusPlus {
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
