//! Assigns each fault arrival to aircraft under the overlap rule.
//!
//! The rule is chronological: an occurrence with `overlap = false` may not start while an earlier one on its aircraft
//! is in progress or ended under 50 frames ago. Placing arrivals in time order would skip the ones that have the
//! fewest aircraft to choose from, because skewed traffic puts the commands on a few aircraft and random pauses would
//! keep those busy. So the most constrained arrivals are placed first, and each later one is checked in both
//! directions: it must not start inside an earlier occurrence, nor cover the start of one already placed.

use std::collections::{BTreeMap, BTreeSet};

use gerrow_fleet::ProcessId;
use gerrow_record::{FRAME_NS, ProcessSet};
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;

use super::schedule::{create_random_stream, draw_poisson_arrivals};
use super::{
    AircraftChoice, AircraftSchedule, Fault, MAX_HOST_SKEW_NS, Occurrence, Scenario, Target, Timing, Trigger,
    convert_milliseconds_to_ns, convert_seconds_to_ns,
};
use crate::faults::TriggerPoint;

const RECOVERY_NS: i64 = 50 * FRAME_NS;
/// The time allowed from a command's arrival at the aircraft to its delivery, with resends and queueing.
const DELIVERY_ALLOWANCE_NS: i64 = 20 * FRAME_NS;
/// Uniform draws before a linear search for a free aircraft.
const RANDOM_ATTEMPT_COUNT: usize = 8;
/// How many later commands a triggered arrival considers, which bounds the work on an overloaded schedule.
const MAX_COMMAND_LOOKAHEAD: usize = 4096;

/// A start time, with the entry's index to order occurrences that start together.
type StartKey = (i64, u32);

/// The faults already placed on one aircraft.
#[derive(Clone, Default)]
struct Reservations {
    /// The union of the occurrences' intervals, recovery included, as disjoint intervals from start to end.
    busy_intervals: BTreeMap<StartKey, i64>,
    /// The starts of the occurrences with `overlap = false`.
    exclusive_starts: BTreeSet<StartKey>,
}

impl Reservations {
    fn is_free(&self, start: StartKey, end_ns: i64) -> bool {
        let previous_interval = self.busy_intervals.range(..=start).next_back();
        let next_start = self.exclusive_starts.range(start..).next();
        previous_interval.is_none_or(|(_, &busy_end_ns)| busy_end_ns <= start.0)
            && next_start.is_none_or(|&(next_start_ns, _)| next_start_ns >= end_ns)
    }

    fn reserve_interval(&mut self, mut start: StartKey, mut end_ns: i64, is_exclusive: bool) {
        if is_exclusive {
            self.exclusive_starts.insert(start);
        }
        while let Some((&other_start, &other_end_ns)) = self.busy_intervals.range(..(end_ns, 0)).next_back()
            && other_end_ns > start.0
        {
            self.busy_intervals.remove(&other_start);
            (start, end_ns) = (start.min(other_start), end_ns.max(other_end_ns));
        }
        self.busy_intervals.insert(start, end_ns);
    }
}

struct Arrival<'a> {
    fault: &'a Fault,
    entry: u32,
    time_ns: i64,
    seed: u64,
}

impl Arrival<'_> {
    /// The trigger is armed ahead of its command, because the client may be on a host whose clock is ahead.
    fn get_arming_time_ns(&self, command_ns: i64) -> i64 {
        self.time_ns.max(command_ns - MAX_HOST_SKEW_NS)
    }
}

/// A non-repeatable command that no occurrence waits for yet: its time, aircraft and index in the submissions.
type FreeCommand = (i64, u32, usize);

struct Placement<'a> {
    scenario: &'a Scenario,
    fleet: &'a mut [AircraftSchedule],
    reservations: Vec<Reservations>,
    free_commands: BTreeSet<FreeCommand>,
    trigger_timeout_ns: i64,
    /// For each host, the onboard processes that each aircraft has there.
    host_processes: Vec<BTreeMap<u32, ProcessSet>>,
}

/// Fills in the occurrences of `fleet`, and returns the skipped count of each entry.
pub(super) fn place_faults(scenario: &Scenario, fleet: &mut [AircraftSchedule]) -> Vec<u64> {
    let link = &scenario.ground_link;
    let max_delivery_delay_ns = convert_milliseconds_to_ns(link.delay_ms + link.jitter_ms) + DELIVERY_ALLOWANCE_NS;
    let mut placement = Placement {
        scenario,
        reservations: vec![Reservations::default(); fleet.len()],
        free_commands: list_trigger_commands(fleet, scenario.get_duration_ns() - max_delivery_delay_ns),
        fleet,
        trigger_timeout_ns: MAX_HOST_SKEW_NS + max_delivery_delay_ns,
        host_processes: list_host_processes(scenario),
    };
    let mut skipped_counts = vec![0; scenario.faults.len()];
    for arrival in draw_arrivals(scenario) {
        let mut random = Xoshiro256PlusPlus::seed_from_u64(arrival.seed);
        let choices: Vec<Option<u32>> = match &arrival.fault.aircraft {
            AircraftChoice::Random => vec![None],
            AircraftChoice::All => (0..scenario.aircraft_count).map(Some).collect(),
            AircraftChoice::Listed(numbers) => numbers.iter().copied().map(Some).collect(),
        };
        let mut placed = BTreeMap::new();
        if arrival.fault.hits_host() {
            placed = placement.place_host_arrival(&arrival, &choices, &mut random).unwrap_or_default();
            skipped_counts[arrival.entry as usize] += u64::from(placed.is_empty());
        } else {
            for choice in choices {
                match placement.place_arrival(&arrival, choice, &mut random) {
                    Some((aircraft, occurrence)) => drop(placed.insert(aircraft, occurrence)),
                    None => skipped_counts[arrival.entry as usize] += 1,
                }
            }
        }
        if arrival.fault.stops_gateway() {
            add_gateway_only_occurrences(scenario, &mut placed);
        }
        for (aircraft, occurrence) in placed {
            placement.fleet[aircraft as usize].occurrences.push(occurrence);
        }
    }
    for aircraft in fleet {
        aircraft.occurrences.sort_by_key(|occurrence| (occurrence.start_ns, occurrence.entry));
    }
    skipped_counts
}

/// Returns every entry's arrivals, the most constrained first.
fn draw_arrivals(scenario: &Scenario) -> Vec<Arrival<'_>> {
    let mut arrivals = Vec::new();
    for (index, fault) in scenario.faults.iter().enumerate() {
        let mut random = create_random_stream(scenario.seed, "fault", index);
        let times_ns = match fault.timing {
            Timing::Once { at_s } => vec![convert_seconds_to_ns(at_s)],
            Timing::Poisson { per_minute, start_s, end_s } => {
                let end_ns = convert_seconds_to_ns(end_s.unwrap_or(f64::MAX).min(scenario.duration_s));
                draw_poisson_arrivals(&mut random, per_minute / 60.0, convert_seconds_to_ns(start_s)..end_ns)
            }
        };
        let create_arrival = |time_ns| Arrival { fault, entry: index as u32, time_ns, seed: random.random() };
        arrivals.extend(times_ns.into_iter().map(create_arrival));
    }
    arrivals.sort_by_key(|&Arrival { fault, entry, time_ns, .. }| {
        let is_recurring = matches!(fault.timing, Timing::Poisson { .. });
        let has_free_choice = !fault.is_triggered && fault.aircraft == AircraftChoice::Random;
        (!fault.overlap, is_recurring, !fault.hits_host(), has_free_choice, time_ns, entry)
    });
    arrivals
}

fn list_host_processes(scenario: &Scenario) -> Vec<BTreeMap<u32, ProcessSet>> {
    let fleet = scenario.create_fleet();
    let mut hosts = vec![BTreeMap::<_, ProcessSet>::new(); scenario.host_count];
    for aircraft in 0..scenario.aircraft_count {
        for process in scenario.get_topology().iter_onboard() {
            let processes = hosts[fleet.get_host(ProcessId { aircraft, process })].entry(aircraft).or_default();
            *processes = *processes | process;
        }
    }
    hosts
}

fn list_trigger_commands(fleet: &[AircraftSchedule], end_ns: i64) -> BTreeSet<FreeCommand> {
    let mut commands = BTreeSet::new();
    for (aircraft, schedule) in (0..).zip(fleet) {
        for (index, submission) in schedule.submissions.iter().enumerate() {
            let is_non_repeatable = submission.spec.action.get_setpoint_index().is_none();
            if is_non_repeatable && !submission.is_resubmission && submission.time_ns < end_ns {
                commands.insert((submission.time_ns, aircraft, index));
            }
        }
    }
    commands
}

/// Copies an arrival's occurrence to the other aircraft of each gateway that it stops. The copies reserve nothing:
/// a gateway is outside the frame path, and a fleet is never free of faults all at once.
fn add_gateway_only_occurrences(scenario: &Scenario, placed: &mut BTreeMap<u32, Occurrence>) {
    let mut covered_end = 0;
    for (aircraft, occurrence) in placed.clone() {
        if aircraft >= covered_end {
            let gateway_aircraft = scenario.get_gateway_aircraft(aircraft);
            covered_end = gateway_aircraft.end;
            for other in gateway_aircraft {
                placed.entry(other).or_insert_with(|| Occurrence { is_gateway_only: true, ..occurrence.clone() });
            }
        }
    }
}

impl Placement<'_> {
    /// Places `arrival` on the aircraft `choice`, or on any if `choice` is `None`.
    fn place_arrival(
        &mut self,
        arrival: &Arrival,
        choice: Option<u32>,
        random: &mut impl Rng,
    ) -> Option<(u32, Occurrence)> {
        let (aircraft, start_ns, trigger) = if arrival.fault.is_triggered {
            let (command_ns, aircraft, index) = self.take_command(arrival, choice)?;
            let trigger = Trigger {
                id: self.fleet[aircraft as usize].submissions[index].spec.id.clone(),
                point: *TriggerPoint::ALL.choose(random)?,
                command_ns,
                timeout_ns: self.trigger_timeout_ns,
            };
            match arrival.fault.stops_gateway() {
                // The gateway's other aircraft can't see the trigger, so all are hit when the command should go out.
                true => (aircraft, self.estimate_delivery_ns(command_ns), None),
                false => (aircraft, arrival.get_arming_time_ns(command_ns), Some(trigger)),
            }
        } else {
            (self.find_aircraft(arrival, choice, random)?, arrival.time_ns, None)
        };
        Some((aircraft, Occurrence { trigger, ..self.reserve_occurrence(arrival, aircraft, start_ns, random) }))
    }

    /// Places `arrival` on every aircraft of a host that runs a process of one of `choices`.
    fn place_host_arrival(
        &mut self,
        arrival: &Arrival,
        choices: &[Option<u32>],
        random: &mut impl Rng,
    ) -> Option<BTreeMap<u32, Occurrence>> {
        let (mut choice, mut start_ns) = (*choices.choose(random)?, arrival.time_ns);
        choice.take_if(|_| arrival.fault.aircraft == AircraftChoice::All);
        if arrival.fault.is_triggered {
            // The host's other aircraft can't see the trigger, so all are hit when the command should go out.
            let (command_ns, aircraft, _) = self.take_command(arrival, choice)?;
            (choice, start_ns) = (Some(aircraft), self.estimate_delivery_ns(command_ns));
        }
        let is_usable = |&(index, processes): &(usize, &BTreeMap<u32, ProcessSet>)| {
            [None, Some(index)].iter().any(|&index| arrival.fault.targets.contains(&Target::Host(index)))
                && choice.map_or(!processes.is_empty(), |aircraft| processes.contains_key(&aircraft))
                && processes.keys().all(|&aircraft| self.is_available(arrival, aircraft, start_ns))
        };
        let (index, processes) = self.host_processes.iter().enumerate().filter(is_usable).choose_stable(random)?;
        let (host_index, processes) = (Some(index), processes.clone());
        let create_occurrence = |(aircraft, host_processes)| {
            (
                aircraft,
                Occurrence {
                    host_index,
                    host_processes,
                    ..self.reserve_occurrence(arrival, aircraft, start_ns, random)
                },
            )
        };
        Some(processes.into_iter().map(create_occurrence).collect())
    }

    fn reserve_occurrence(
        &mut self,
        arrival: &Arrival,
        aircraft: u32,
        start_ns: i64,
        random: &mut impl Rng,
    ) -> Occurrence {
        let Arrival { fault, entry, .. } = *arrival;
        let end_ns = self.get_reservation_end_ns(fault, start_ns);
        self.reservations[aircraft as usize].reserve_interval((start_ns, entry), end_ns, !fault.overlap);
        let duration_ns = self.get_fault_duration_ns(fault, start_ns);
        Occurrence { entry, start_ns, duration_ns, seed: random.random(), ..Occurrence::default() }
    }

    fn estimate_delivery_ns(&self, command_ns: i64) -> i64 {
        command_ns + convert_milliseconds_to_ns(self.scenario.ground_link.delay_ms) + FRAME_NS
    }

    fn take_command(&mut self, arrival: &Arrival, choice: Option<u32>) -> Option<FreeCommand> {
        let is_usable = |&(time_ns, aircraft, _): &FreeCommand| {
            self.is_available(arrival, aircraft, arrival.get_arming_time_ns(time_ns))
        };
        let command = match choice {
            None => {
                self.free_commands.range((arrival.time_ns, 0, 0)..).take(MAX_COMMAND_LOOKAHEAD).copied().find(is_usable)
            }
            Some(aircraft) => {
                let submissions = &self.fleet[aircraft as usize].submissions;
                let first = submissions.partition_point(|submission| submission.time_ns < arrival.time_ns);
                let commands = (first..submissions.len()).map(|index| (submissions[index].time_ns, aircraft, index));
                commands
                    .take(MAX_COMMAND_LOOKAHEAD)
                    .filter(|command| self.free_commands.contains(command))
                    .find(is_usable)
            }
        }?;
        self.free_commands.take(&command)
    }

    fn find_aircraft(&self, arrival: &Arrival, choice: Option<u32>, random: &mut impl Rng) -> Option<u32> {
        let is_usable = |&aircraft: &u32| self.is_available(arrival, aircraft, arrival.time_ns);
        if choice.is_some() {
            return choice.filter(is_usable);
        }
        let aircraft_count = self.scenario.aircraft_count;
        let draws: [u32; RANDOM_ATTEMPT_COUNT] = std::array::from_fn(|_| random.random_range(0..aircraft_count));
        draws.into_iter().chain(draws[0]..aircraft_count).chain(0..draws[0]).find(is_usable)
    }

    fn is_available(&self, arrival: &Arrival, aircraft: u32, start_ns: i64) -> bool {
        let end_ns = self.get_reservation_end_ns(arrival.fault, start_ns);
        arrival.fault.overlap || self.reservations[aircraft as usize].is_free((start_ns, arrival.entry), end_ns)
    }

    fn get_fault_duration_ns(&self, fault: &Fault, start_ns: i64) -> i64 {
        fault.duration_ms.map_or(i64::MAX, convert_milliseconds_to_ns).min(self.scenario.get_duration_ns() - start_ns)
    }

    fn get_reservation_end_ns(&self, fault: &Fault, start_ns: i64) -> i64 {
        let delay_ns = if fault.is_triggered { self.trigger_timeout_ns } else { 0 };
        start_ns + delay_ns + self.get_fault_duration_ns(fault, start_ns) + RECOVERY_NS
    }
}
