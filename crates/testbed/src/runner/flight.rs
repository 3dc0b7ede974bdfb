//! The phases of a run between the launch of the processes and their stop.

use std::collections::{BTreeMap, HashSet};
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::JoinHandle;

use anyhow::{Context, bail, ensure};
use gerrow_fleet::ProcessId;
use gerrow_fleet::supervisor::{CpuTime, RuntimeOptions, Supervisor};
use gerrow_record::{Event, FRAME_NS, FaultEvent, FaultPhase, Frame, Manifest, Process, Record};
use gerrow_runtime::clock::read_monotonic_ns;
use gerrow_runtime::process::{read_cpu_time_ns, set_realtime_priority};
use rayon::prelude::*;

use super::announcer::Announcer;
use super::api::{ApiAccess, GatewayApi};
use super::client::{Client, ClientPlan};
use super::directory::{History, read_history};
use super::driver::FaultDriver;
use super::observer::estimate_frame;
use super::operator::Operator;
use super::probe::StallProbe;
use super::{Interrupted, Phase, RunConfig, RunMeasurements, sleep_until};
use crate::scenario::{
    ClientLedger, Schedule, SlowHosts, Submission, convert_milliseconds_to_ns, convert_seconds_to_ns,
};

const SECOND_NS: i64 = 1_000_000_000;
/// The longest sleep, which bounds the reaction to a signal, an unexpected exit or a new configuration.
const TICK_NS: i64 = FRAME_NS;
const START_TIMEOUT_NS: i64 = 60 * SECOND_NS;
/// How long aircraft that fly wait for a gateway to receive their heartbeats, which a ground link may never deliver.
const CONTACT_TIMEOUT_NS: i64 = 5 * SECOND_NS;
/// The time from the end of the start-up to the measured interval, in which the client connects.
const LEAD_NS: i64 = 5 * FRAME_NS;
/// A channel restarted at the end of the measured interval gets more than the 50 frames of P5.
const MIN_SETTLING_NS: i64 = 75 * FRAME_NS;
/// Added to the time to live of the last command, for a gateway's restart and the closure of what expired.
const SETTLING_MARGIN_NS: i64 = 5 * SECOND_NS;
/// Above competing load, so that faults end on time, and below every process of the frame path.
const DRIVER_PRIORITY: i32 = 1;

pub struct Flight<'a> {
    pub config: &'a RunConfig,
    pub api_access: &'a ApiAccess,
    pub is_interrupted: &'a AtomicBool,
    pub report_phase: &'a dyn Fn(Phase),
    pub launch_ns: i64,
    /// The start of the measured interval on the monotonic clock, if the hosts have agreed on one.
    pub start_ns: Option<i64>,
    /// Whether the output directory holds this host's earlier record of the flight.
    pub is_resumed: bool,
}

impl Flight<'_> {
    /// Runs every phase, and sets the manifest's process count and CPU times.
    pub fn fly_schedule(
        &self,
        supervisor: &mut Supervisor,
        announcer: Option<Announcer>,
        schedule: Schedule,
        manifest: &mut Manifest,
    ) -> anyhow::Result<RunMeasurements> {
        let scenario = &self.config.scenario;
        let probe = StallProbe::start_process(supervisor)?;
        manifest.process_count += 1;
        let start_up_ns = self.wait_until_flying(supervisor)?;
        let start_ns = self.start_ns.unwrap_or_else(|| read_monotonic_ns() + LEAD_NS);
        let options = RuntimeOptions::read_environment(supervisor.get_fleet())?;
        let mut driver = FaultDriver::new(
            scenario,
            supervisor,
            announcer,
            (SlowHosts::new(scenario, &schedule), manifest.host_index as usize),
            &probe,
            start_ns,
        );
        let clients = self.load_schedule(&mut driver, schedule, manifest.host_index as usize, start_ns)?;
        let operators = self.start_operators(driver.get_supervisor(), start_ns);
        if options.uses_realtime {
            // The supervisor has warned if it is not permitted.
            let _ = set_realtime_priority(DRIVER_PRIORITY);
        }

        let measure_cpu_time = |driver: &FaultDriver| {
            let time = driver.get_supervisor().measure_cpu_time();
            CpuTime { total_ns: time.total_ns + read_cpu_time_ns(probe.get_pid()).unwrap_or(0), ..time }
        };
        let duration_ns = scenario.get_duration_ns();
        self.drive_faults(&mut driver, start_ns, 0, |_| false)?;
        let first_cpu_time = measure_cpu_time(&driver);
        self.drive_faults(&mut driver, start_ns, duration_ns, |_| false)?;
        let last_cpu_time = measure_cpu_time(&driver);
        manifest.cpu_computers_us = last_cpu_time.computers_ns.saturating_sub(first_cpu_time.computers_ns) / 1000;
        manifest.cpu_total_us = last_cpu_time.total_ns.saturating_sub(first_cpu_time.total_ns) / 1000;

        // A host can't see the others' commands, so with several hosts each waits for the whole time.
        let is_settled = |supervisor: &Supervisor| {
            self.start_ns.is_none()
                && clients.iter().all(Client::is_settled)
                && operators.iter().all(JoinHandle::is_finished)
                && supervisor.list_inactive_aircraft().is_empty()
        };
        let link = &scenario.ground_link;
        let command_timeout_ns =
            convert_milliseconds_to_ns(f64::from(scenario.uplinks.ttl_ms) + 2.0 * (link.delay_ms + link.jitter_ms));
        self.drive_faults(&mut driver, start_ns, duration_ns + MIN_SETTLING_NS, |_| false)?;
        self.drive_faults(&mut driver, start_ns, duration_ns + command_timeout_ns + SETTLING_MARGIN_NS, is_settled)?;
        Ok(RunMeasurements {
            start_up_s: start_up_ns.map(|time_ns| time_ns as f64 / 1e9),
            mean_pss_kib: driver.get_supervisor().measure_mean_pss_kib(),
            unexpected_exit_count: driver.unexpected_exit_count,
        })
    }

    /// Returns how long after the launch the host's aircraft were flying, or `None` if the common start time came first.
    fn wait_until_flying(&self, supervisor: &mut Supervisor) -> anyhow::Result<Option<i64>> {
        let gateways = supervisor.iter_processes().filter(|id| id.process == Process::GATEWAY);
        let apis: Vec<_> = gateways.filter_map(|id| self.api_access.connect_gateway(supervisor, id.aircraft)).collect();
        let has_contact = |api: &GatewayApi| {
            api.fetch_fleet().is_ok_and(|fleet| fleet.aircraft.iter().all(|aircraft| aircraft.accepts_commands))
        };
        // A gateway's start takes the validity and a few round trips.
        let excess_round_trip_ns = self.config.scenario.tuning.extend_ground_timeout_ns(0);
        let contact_timeout_ns = CONTACT_TIMEOUT_NS + 8 * excess_round_trip_ns;
        let mut start_up_ns = None;
        loop {
            (self.report_phase)(Phase::Starting);
            if let Some((id, status)) = supervisor.reap_exited().pop() {
                bail!("{id} could not start ({status})");
            }
            supervisor.shed_overload();
            let (now_ns, inactive) = (read_monotonic_ns(), supervisor.list_inactive_aircraft());
            let elapsed_ns = now_ns - self.launch_ns;
            start_up_ns = start_up_ns.or(inactive.is_empty().then_some(elapsed_ns));
            match (self.start_ns, start_up_ns) {
                (Some(_), Some(_)) => return Ok(start_up_ns),
                (Some(start_ns), None) if now_ns >= start_ns - LEAD_NS => {
                    if self.launch_ns < start_ns {
                        gerrow_runtime::print_warning!(
                            "warning: {} aircraft are not flying at --start-time; choose a later one",
                            inactive.len()
                        );
                    }
                    return Ok(None);
                }
                (None, Some(flying_ns))
                    if elapsed_ns > flying_ns + contact_timeout_ns || apis.iter().all(has_contact) =>
                {
                    return Ok(start_up_ns);
                }
                (None, None) => ensure!(
                    elapsed_ns < START_TIMEOUT_NS,
                    "{} aircraft, such as aircraft {}, are not flying after {} s; use fewer aircraft, more cores or \
                     a [bus] with less loss and delay",
                    inactive.len(),
                    inactive[0],
                    START_TIMEOUT_NS / SECOND_NS
                ),
                _ => {}
            }
            self.sleep_unless_interrupted(now_ns + 2 * FRAME_NS)?;
        }
    }

    /// Gives the faults of the host's aircraft to `driver`, records their windows, and starts a client for each of
    /// the host's gateways. A host that joins late leaves out what it has missed.
    fn load_schedule(
        &self,
        driver: &mut FaultDriver,
        mut schedule: Schedule,
        host_index: usize,
        start_ns: i64,
    ) -> anyhow::Result<Vec<Client>> {
        let RunConfig { scenario, output_directory, share, .. } = self.config;
        let local_aircraft = driver.get_supervisor().get_fleet().list_aircraft(host_index);
        let mut histories = BTreeMap::new();
        if self.is_resumed {
            let record = Record::open_directories(&[output_directory])?;
            let read_entry = |&aircraft: &u32| Ok((aircraft, read_history(&record, aircraft)?));
            histories = local_aircraft.par_iter().map(read_entry).collect::<anyhow::Result<_>>()?;
        }
        let join_ns = self.measure_join_ns(start_ns);
        let mut plans: BTreeMap<_, BTreeMap<_, _>> = BTreeMap::new();
        for aircraft in 0..scenario.count_all_aircraft() {
            let mut occurrences = schedule.list_occurrences(aircraft);
            occurrences.retain(|occurrence| occurrence.start_ns >= join_ns);
            if !local_aircraft.contains(&aircraft) {
                driver.add_remote_aircraft(aircraft, occurrences);
                continue;
            }
            let submissions = std::mem::take(&mut schedule.aircraft[aircraft as usize].submissions);
            // Frame numbers follow Unix time, so every host records the same window, and any one's record has it.
            let first_frame = match share {
                Some(share) => Frame::from_time_ns(convert_seconds_to_ns(share.start_time_unix_s)),
                None => estimate_frame(driver.get_supervisor(), aircraft, start_ns)
                    .context("a flying aircraft has no clock")?,
            };
            driver.record_event(
                aircraft,
                Event::Window { first_frame, frame_count: scenario.count_aircraft_frames(aircraft) },
            );
            let History { client_events, unended_faults } = histories.remove(&aircraft).unwrap_or_default();
            for fault in unended_faults {
                let frame = first_frame + (join_ns / FRAME_NS) as u64;
                driver.record_event(
                    aircraft,
                    Event::Fault(Box::new(FaultEvent { phase: FaultPhase::End, frame, ..fault })),
                );
            }
            driver.add_aircraft(aircraft, occurrences);
            let gateway = driver.get_supervisor().normalize_id(ProcessId { aircraft, process: Process::GATEWAY });
            if driver.get_supervisor().is_primary_host(gateway) {
                plans
                    .entry(gateway.aircraft)
                    .or_default()
                    .insert(aircraft, create_client_plan(submissions, client_events, join_ns));
            }
        }
        let events = driver.get_supervisor().get_event_sender();
        let start_client = |(first_aircraft, plans)| {
            let api = self.api_access.connect_gateway(driver.get_supervisor(), first_aircraft)?;
            Some(Client::start_workers(api, plans, scenario.uplinks.ttl_ms, start_ns, events.clone()))
        };
        Ok(plans.into_iter().filter_map(start_client).collect())
    }

    /// Returns how much of the measured interval this host has missed.
    fn measure_join_ns(&self, start_ns: i64) -> i64 {
        if self.launch_ns > start_ns { read_monotonic_ns() - start_ns } else { 0 }
    }

    /// Starts one for each gateway whose first replica is on this host.
    fn start_operators(&self, supervisor: &Supervisor, start_ns: i64) -> Vec<JoinHandle<()>> {
        let is_own_gateway = |&id: &ProcessId| id.process == Process::GATEWAY && supervisor.is_primary_host(id);
        let start_operator = |ProcessId { aircraft, .. }| {
            let (api, times_ns) =
                (self.api_access.connect_gateway(supervisor, aircraft)?, (start_ns, self.measure_join_ns(start_ns)));
            Some(Operator::start_thread(&self.config.scenario, supervisor, (aircraft, api), times_ns))
        };
        supervisor.iter_processes().filter(is_own_gateway).filter_map(start_operator).collect()
    }

    /// Runs `driver` until `is_done`, or until `end_ns` after the start of the measured interval.
    fn drive_faults(
        &self,
        driver: &mut FaultDriver,
        start_ns: i64,
        end_ns: i64,
        is_done: impl Fn(&Supervisor) -> bool,
    ) -> anyhow::Result<()> {
        loop {
            let time_ns = read_monotonic_ns() - start_ns;
            driver.perform_due_work(time_ns)?;
            if time_ns >= end_ns || is_done(driver.get_supervisor()) {
                return Ok(());
            }
            (self.report_phase)(match time_ns {
                ..0 => Phase::Starting,
                elapsed_ns if elapsed_ns < self.config.scenario.get_duration_ns() => Phase::Flying { elapsed_ns },
                _ => Phase::Settling,
            });
            self.sleep_unless_interrupted(
                start_ns + driver.get_deadline_ns().unwrap_or(end_ns).min(end_ns).min(time_ns + TICK_NS),
            )?;
        }
    }

    fn sleep_unless_interrupted(&self, deadline_ns: i64) -> Result<(), Interrupted> {
        sleep_until(deadline_ns);
        if self.is_interrupted.load(Ordering::Relaxed) { Err(Interrupted) } else { Ok(()) }
    }
}

fn create_client_plan(mut submissions: Vec<Submission>, earlier_events: Vec<Event>, join_ns: i64) -> ClientPlan {
    let missed = submissions.iter().take_while(|submission| submission.time_ns < join_ns);
    let missed_ids: HashSet<_> = missed.map(|submission| submission.spec.id.clone()).collect();
    submissions.retain(|submission| !missed_ids.contains(&submission.spec.id));
    ClientPlan { ledger: ClientLedger::restore_from_events(earlier_events, missed_ids.len() as u64), submissions }
}
