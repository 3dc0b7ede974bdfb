//! The production state machines under virtual time, network and disk. `docs/internals/verification.md` describes the model.
//!
//! A simulation is a pure function of its scenario and seed. Each aircraft is flown and checked by itself, on any
//! core. Those that affect each other through their hosts do so at a `rendezvous`.

mod aircraft;
mod airframe;
mod campaign;
mod conditions;
mod cores;
mod environment;
mod fleet;
mod flight;
mod ground;
mod machines;
mod monitor;
mod moves;
mod relays;
mod rendezvous;
mod widest_aircraft;

use std::panic::{self, AssertUnwindSafe};
use std::path::Path;
use std::sync::Arc;
use std::{fs, thread};

use anyhow::{Context, ensure};
use gerrow_airframe::{PhysicsSetup, StandaloneFlight};
use gerrow_checker::{AircraftChecker, Promise, Report, Violation};
use gerrow_configuration::Configuration;
use gerrow_fleet::Fleet;
use gerrow_law::Law;
use gerrow_protocol::keys::{KeyRing, derive_versioned_rings};
use gerrow_record::{
    DEFAULT_MAX_RECORD_BYTES, FlightKind, Manifest, Process, RecordWriter, TimedEvent, get_record_directory,
};
use rayon::prelude::*;

use self::aircraft::SimulatedAircraft;
pub use self::campaign::{Campaign, CampaignResult, SeedSet};
use self::fleet::{FleetMember, SharedFleet};
use self::flight::{Failure, Flight};
use self::rendezvous::Rendezvous;
pub use self::widest_aircraft::WidestAircraft;
use crate::scenario::{Fault, FaultKind, Occurrence, Overrides, RestartDisk, Scenario, Schedule, Target};

type Generator = rand_xoshiro::Xoshiro256PlusPlus;

/// The wall clock at virtual time 0, in January 2027.
const EPOCH_UNIX_NS: i64 = 1_800_000_000_000_000_000;
const SCENARIO_FILE_NAME: &str = "scenario.toml";
const BLOCK_INTERVAL_NS: i64 = 1_000_000_000;

/// One scenario with one seed.
pub struct Simulation {
    scenario: Scenario,
    fleet: Fleet,
    schedule: Schedule,
    /// The simulator writes one record for all hosts.
    manifest: Manifest,
    /// Tells the checker the simulated hosts.
    placed_manifest: Manifest,
    law: Arc<dyn Law>,
    /// With drawn conditions the client also cancels commands, and ends each flight with a new command for each
    /// actuator. A scenario file's report counts only what the file asks for.
    is_drawn: bool,
}

/// `process` is the gateway or a controller. A target that is drawn during the flight counts for every candidate.
fn may_hit_process(fault: &Fault, occurrence: &Occurrence, process: Process) -> bool {
    let is_candidate = |target: &Target| match *target {
        Target::Named(own) => own == process,
        Target::Host(_) => occurrence.host_processes.has_any(process),
        Target::AllLanes | Target::Lane | Target::Channel | Target::Sensor | Target::Actuator => false,
        Target::ActiveController | Target::StandbyController | Target::Controller | Target::Computer => {
            process != Process::GATEWAY
        }
    };
    fault.targets.iter().any(is_candidate) && (process == Process::GATEWAY || !occurrence.is_gateway_only)
}

impl Simulation {
    pub fn new(scenario: Scenario, law: Arc<dyn Law>) -> anyhow::Result<Self> {
        ensure!(scenario.airframe.external.is_none(), "`airframe.external` runs in real time; use `gerrow run`");
        scenario.validate_setpoints(law.get_description())?;
        let schedule = Schedule::new(&scenario, law.get_description());
        let manifest = scenario.create_manifest(FlightKind::Sim, law.get_description().clone(), &schedule);
        let (fleet, mut placed_manifest) = (scenario.create_fleet(), manifest.clone());
        fleet.describe_placement(&mut placed_manifest);
        let simulation = Self { fleet, scenario, schedule, manifest, placed_manifest, law, is_drawn: false };
        simulation.create_airframe(0)?;
        Ok(simulation)
    }

    /// Draws the scenario from `seed`, and applies `overrides` to it.
    pub fn draw(seed: u64, overrides: &Overrides, law: Arc<dyn Law>) -> anyhow::Result<Self> {
        let overrides = Overrides { seed: Some(seed), ..overrides.clone() };
        let scenario = Scenario::parse_text(&conditions::draw_scenario_text(seed), &overrides)
            .with_context(|| format!("the scenario of seed {seed}"))?;
        Ok(Self { is_drawn: true, ..Self::new(scenario, WidestAircraft::draw_law(seed, law))? })
    }

    /// Returns the physics of `aircraft` before its first actuation.
    pub fn create_airframe(&self, aircraft: u32) -> anyhow::Result<StandaloneFlight> {
        Ok(StandaloneFlight::new(PhysicsSetup::from_law(&*self.law), self.scenario.seed, aircraft)?)
    }

    fn iter_occurrences(&self, aircraft: u32) -> impl Iterator<Item = (&Fault, &Occurrence)> {
        let occurrences = self.schedule.aircraft[aircraft as usize].occurrences.iter();
        occurrences.map(|occurrence| (&self.scenario.faults[occurrence.entry as usize], occurrence))
    }

    fn may_lose_journal(&self, aircraft: u32) -> bool {
        self.iter_occurrences(aircraft).any(|(fault, occurrence)| {
            matches!(fault.kind, FaultKind::Kill { disk } if disk != RestartDisk::Keep)
                && may_hit_process(fault, occurrence, Process::GATEWAY)
        })
    }

    /// Returns whether `aircraft` can lose its journal while no controller is certain to run and to be reachable. P2 then
    /// relies on the devices' memory alone.
    fn may_lose_journal_and_logs(&self, aircraft: u32) -> bool {
        let may_lose_log = |controller| {
            self.iter_occurrences(aircraft).any(|(fault, occurrence)| {
                let is_partition = matches!(fault.kind, FaultKind::Partition { .. });
                may_hit_process(fault, occurrence, controller)
                    || is_partition && may_hit_process(fault, occurrence, Process::GATEWAY)
            })
        };
        self.may_lose_journal(aircraft) && Process::CONTROLLERS.into_iter().all(may_lose_log)
    }

    /// A replicated journal is simulated as one disk with the committed writes, and a new leader as a restart.
    fn is_journal_replicated(&self) -> bool {
        self.fleet.gateways[0].host_indexes.len() > 1
    }

    fn derive_secret(&self, aircraft: u32) -> Vec<u8> {
        [self.scenario.seed, aircraft.into()].map(u64::to_le_bytes).concat()
    }

    /// Returns the keys of each process under `configuration`, or else at version 0.
    fn derive_rings(&self, aircraft: u32, configuration: Option<&Configuration>) -> Vec<KeyRing> {
        let slot_versions =
            std::array::from_fn(|index| configuration.map_or(0, |current| current.slots[index].slot_version));
        let key_epochs = configuration.map_or((0, None), Configuration::get_key_epochs);
        let version = configuration.map_or(0, |current| current.version);
        derive_versioned_rings(
            &self.derive_secret(aircraft),
            aircraft,
            self.fleet.topology,
            version,
            &slot_versions,
            key_epochs,
        )
    }

    fn are_aircraft_coupled(&self) -> bool {
        let Scenario { machines, changes, .. } = &self.scenario;
        let may_move = self.fleet.has_automatic_moves && self.fleet.onboard_host_count > self.fleet.count_units();
        may_move || !changes.is_empty() || machines.get_core_count().is_some()
    }

    /// Flies and checks every aircraft.
    pub fn check_fleet(&self) -> Report {
        self.merge_reports(self.fly_fleet(|aircraft, member| self.fly_aircraft(aircraft, member, |_| {}))).0
    }

    /// Returns the result of `fly_aircraft` for each aircraft.
    fn fly_fleet<T: Send>(&self, fly_aircraft: impl Fn(u32, Option<FleetMember>) -> T + Sync) -> Vec<T> {
        let (numbers, fly_aircraft) = (0..self.scenario.count_all_aircraft(), &fly_aircraft);
        if !self.are_aircraft_coupled() {
            return numbers.into_par_iter().map(|aircraft| fly_aircraft(aircraft, None)).collect();
        }
        thread::scope(|scope| {
            let mut rendezvous = Rendezvous::new();
            let threads = Vec::from_iter(numbers.map(|aircraft| {
                let member = rendezvous.add_member(aircraft);
                scope.spawn(move || fly_aircraft(aircraft, Some(member)))
            }));
            let mut fleet = SharedFleet::new(self);
            rendezvous.serve_members(|updates| fleet.handle_updates(updates));
            threads
                .into_iter()
                .map(|thread| thread.join().unwrap_or_else(|panic| panic::resume_unwind(panic)))
                .collect()
        })
    }

    /// As [`Self::check_fleet`], and writes the record and `scenario.toml` into `directory`.
    pub fn record_fleet(&self, directory: &Path) -> anyhow::Result<Report> {
        remove_simulated_record(directory)?;
        self.manifest.write_file(directory)?;
        let record_aircraft = |aircraft, member| -> anyhow::Result<_> {
            let mut writer =
                RecordWriter::open_directory(directory, self.scenario.count_all_aircraft(), DEFAULT_MAX_RECORD_BYTES)?;
            let (mut block_start_ns, mut last_ns) = (0, 0);
            let flown = self.fly_aircraft(aircraft, member, |event| {
                if event.time_ns >= block_start_ns + BLOCK_INTERVAL_NS {
                    writer.write_block(aircraft, event.time_ns);
                    block_start_ns = event.time_ns;
                }
                writer.append_event(aircraft, event);
                last_ns = event.time_ns;
            });
            ensure!(writer.finish_record(last_ns) == 0, "cannot write the record into {}", directory.display());
            Ok(flown)
        };
        let (report, manifest) =
            self.merge_reports(self.fly_fleet(record_aircraft).into_iter().collect::<Result<_, _>>()?);
        manifest.write_file(directory)?;
        if let Some(text) = &self.scenario.text {
            let path = get_record_directory(directory).join(SCENARIO_FILE_NAME);
            fs::write(&path, text).with_context(|| format!("cannot write {}", path.display()))?;
        }
        Ok(report)
    }

    /// Flies and checks one aircraft as if it were alone, and shows each event to `observe_event` in time order.
    pub fn check_aircraft(&self, aircraft: u32, observe_event: impl FnMut(&TimedEvent)) -> FlownAircraft {
        self.fly_aircraft(aircraft, None, observe_event)
    }

    fn fly_aircraft(
        &self,
        aircraft: u32,
        member: Option<FleetMember>,
        mut observe_event: impl FnMut(&TimedEvent),
    ) -> FlownAircraft {
        let mut checker = AircraftChecker::new(aircraft, Arc::clone(&self.law), &self.placed_manifest);
        let mut sink = |event| {
            observe_event(&event);
            checker.observe_event(event);
        };
        let mut simulated = SimulatedAircraft::new(self, aircraft, &mut sink);
        let mut fault_counts = vec![[0; 2]; self.scenario.faults.len()];
        // After a panic only the clock and the checker are used, and a node can reach neither.
        let result = panic::catch_unwind(AssertUnwindSafe(|| {
            let result = Flight::new(self, aircraft, &mut simulated, &mut fault_counts, member).run_phases();
            simulated.finish_record();
            result
        }));
        let (frame, process) = (simulated.world.get_frame(), simulated.running_process);
        let (mut report, failure) = match result {
            Ok(result) => (checker.finish_report(), result.err()),
            // The record stops in mid-flight, so the checker's verdict on its end would only add noise.
            Err(payload) => {
                let message = payload.downcast_ref::<String>().map(String::as_str);
                let message = message.or(payload.downcast_ref::<&str>().copied()).unwrap_or_default();
                let detail = format!("panic while {process} was running: {message}");
                (Report::default(), Some(Failure { promise: Promise::P1, detail }))
            }
        };
        let excluded_count = report.totals.healthy_channels_excluded;
        let exclusion = (excluded_count > 0).then(|| Failure {
            promise: Promise::P5,
            detail: format!("F1: a healthy channel was excluded {excluded_count} times"),
        });
        for Failure { promise, detail } in failure.into_iter().chain(exclusion) {
            report.add_violation(Violation { seed: None, frame, aircraft, promise, detail });
        }
        FlownAircraft { report, fault_counts }
    }

    /// Returns the fleet's report and its final manifest.
    fn merge_reports(&self, fleet: Vec<FlownAircraft>) -> (Report, Manifest) {
        let (mut report, mut manifest) = (Report::default(), self.manifest.clone());
        for flown in fleet {
            report.merge_report(flown.report);
            for (entry, [injected, skipped]) in manifest.faults.iter_mut().zip(flown.fault_counts) {
                entry.injected += injected;
                entry.skipped += skipped;
            }
        }
        manifest.dropped_block_count = Some(0);
        report.apply_manifests([&manifest]);
        report.set_seed(self.scenario.seed);
        (report, manifest)
    }
}

pub struct FlownAircraft {
    pub report: Report,
    /// For each `[[fault]]` entry, the occurrences that were injected and those whose trigger never fired.
    fault_counts: Vec<[u64; 2]>,
}

/// A simulated record can be computed again from its seed. Any other record is irreplaceable, so it is refused.
fn remove_simulated_record(directory: &Path) -> anyhow::Result<()> {
    let path = get_record_directory(directory);
    // An earlier removal leaves only this file.
    let mut entries = fs::read_dir(&path).into_iter().flatten().flatten();
    if entries.any(|entry| entry.file_name() != SCENARIO_FILE_NAME) {
        let is_simulated = Manifest::read_file(directory).is_ok_and(|manifest| manifest.kind == FlightKind::Sim);
        ensure!(is_simulated, "{} is not a simulation's record; choose another --output-directory", path.display());
        crate::runner::remove_record(directory).with_context(|| format!("cannot replace {}", path.display()))?;
    }
    Ok(())
}

#[cfg(test)]
mod tests;
