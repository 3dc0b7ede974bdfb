//! One aircraft's flight: the cold start, the measured interval with its faults and uplinks, and the recovery.

use gerrow_checker::Promise;
use gerrow_law::{Field, FieldList};
use gerrow_record::{CommandAction, CommandSpec, Event, FRAME_NS, Frame};
use gerrow_uplink::{DEFAULT_TTL_MS, GapCause};
use rand::Rng;

use super::Simulation;
use super::aircraft::{Interruption, SimulatedAircraft};
use super::airframe::draw_airframe_faults;
use super::conditions::draw_cancellations;
use super::fleet::FleetMember;
use super::moves::FleetLink;
use crate::faults::{CommandTrigger, FaultState, TriggerSignal};
use crate::scenario::{FaultAction, FaultInjector, FaultKind, Observation, RestartDisk, convert_milliseconds_to_ns};
use gerrow_harness::Request;

const START_TIMEOUT_NS: i64 = 20_000_000_000;
/// The time from the end of the faults to full health.
const RECOVERY_TIMEOUT_NS: i64 = 30_000_000_000;
/// The interval of the probes, and the longest drawn round trip.
const MAX_WORKING_LINK_AGE_S: f64 = 4.0;

/// A violation that the simulator finds and the checker does not.
pub(super) struct Failure {
    pub promise: Promise,
    pub detail: String,
}

pub(super) struct Flight<'a, 'w> {
    pub simulation: &'a Simulation,
    pub number: u32,
    pub aircraft: &'a mut SimulatedAircraft<'w>,
    pub injector: FaultInjector<'a>,
    pub link: FleetLink,
    fault_counts: &'a mut [[u64; 2]],
}

impl<'a, 'w> Flight<'a, 'w> {
    pub fn new(
        simulation: &'a Simulation,
        number: u32,
        aircraft: &'a mut SimulatedAircraft<'w>,
        fault_counts: &'a mut [[u64; 2]],
        member: Option<FleetMember>,
    ) -> Self {
        let injector = FaultInjector::new(&simulation.scenario, simulation.schedule.list_occurrences(number));
        let injector = injector.with_end(simulation.scenario.get_aircraft_end_ns(number));
        Self { simulation, number, aircraft, injector, link: FleetLink::new(member), fault_counts }
    }

    pub fn is_added(&self) -> bool {
        self.number >= self.simulation.scenario.aircraft_count
    }

    pub fn observe_aircraft(&self) -> Observation {
        let SimulatedAircraft { world, environment, .. } = &*self.aircraft;
        let time_ns = world.get_now_ns() - environment.machines.origin_ns.expect("the measured interval has started");
        Observation { time_ns, frame: world.get_frame(), active_controller: environment.monitor.active_controller }
    }

    pub fn run_phases(&mut self) -> Result<(), Failure> {
        let scenario = &self.simulation.scenario;
        // The scenario's links may be too bad to fly on, and then the measured interval must still take place.
        if !self.is_added() && self.wait_until_healthy("the start", START_TIMEOUT_NS).is_err() {
            self.aircraft.add_count("simulator.starts_on_perfect_links", 1);
            self.aircraft.set_fault_states(&FaultState::default());
            self.wait_until_healthy("the start", START_TIMEOUT_NS)?;
            self.aircraft.set_fault_states(&scenario.get_link_state());
        }
        let last_frame = self.fly_window();
        let deadline_ns = self.aircraft.world.get_now_ns() + RECOVERY_TIMEOUT_NS;
        let is_retiring = scenario.get_aircraft_end_ns(self.number) < scenario.get_duration_ns();
        while !is_retiring && self.link.is_changing && self.aircraft.world.get_now_ns() < deadline_ns {
            self.run_until(self.aircraft.world.get_now_ns() + FRAME_NS);
        }

        self.aircraft.environment.monitor.reset_progress();
        let timeout_ns = RECOVERY_TIMEOUT_NS + convert_milliseconds_to_ns(scenario.uplinks.ttl_ms.into());
        self.wait_until_healthy("the last fault", timeout_ns)?;
        // The frame clock goes back when every computer restarts on a host whose wall clock is behind.
        let remaining_ns = self.aircraft.world.get_boundary_ns(last_frame + 2) - self.aircraft.world.get_now_ns();
        // A backward step can hide a pause, and without a majority that noticed it, any computer or lane can set the time.
        let excused_ns = remaining_ns.min(self.aircraft.hidden_ns);
        self.wait_until("the recovery", timeout_ns.max(excused_ns), |aircraft| {
            let is_behind = |&&lane: &&_| aircraft.world.get_instance(lane).last_recorded_frame < Some(last_frame);
            let lane = aircraft.world.get_topology().get_lanes().iter().find(is_behind)?;
            Some((Promise::P4, format!("{lane} has not reached frame {last_frame}")))
        })?;
        // A backlog is signed only now, and each batch of it may wait for its expiry.
        self.wait_until("the recovery", 4 * timeout_ns, |aircraft| {
            let id = aircraft.world.get_client().unreported_ids.first().map_or("a resubmission", |id| id.as_str());
            (!aircraft.world.get_client().is_idle()).then(|| (Promise::P2, format!("{id} has no reported outcome")))
        })?;
        if self.simulation.is_drawn {
            self.wait_for_link()?;
            self.submit_probes()?;
        }
        Ok(())
    }

    /// Runs frame by frame until `find_defect` returns `None`. `origin` names the moment of the call.
    fn wait_until(
        &mut self,
        origin: &str,
        timeout_ns: i64,
        mut find_defect: impl FnMut(&mut SimulatedAircraft) -> Option<(Promise, String)>,
    ) -> Result<(), Failure> {
        let deadline_ns = self.aircraft.world.get_now_ns() + timeout_ns;
        while let Some((promise, defect)) = find_defect(self.aircraft) {
            if self.aircraft.world.get_now_ns() >= deadline_ns {
                let detail = format!("liveness: {} s after {origin}, {defect}", timeout_ns / 1_000_000_000);
                return Err(Failure { promise, detail });
            }
            self.run_until(self.aircraft.world.get_now_ns() + FRAME_NS);
        }
        Ok(())
    }

    fn wait_until_healthy(&mut self, origin: &str, timeout_ns: i64) -> Result<(), Failure> {
        self.wait_until(origin, timeout_ns, find_defect)
    }

    /// Requires that a law with the link's age learns that the link works.
    fn wait_for_link(&mut self) -> Result<(), Failure> {
        let fields = &self.simulation.law.get_description().sensor_fields;
        let Some(index) = fields.iter().position(Field::is_link_age) else { return Ok(()) };
        self.wait_until("the recovery", RECOVERY_TIMEOUT_NS, |aircraft| {
            let status = aircraft.world.get_uplink().map(|(uplink, local_ns)| uplink.get_status(local_ns));
            let record = status.and_then(|status| status.surfaces?.applied);
            let age_s = record.map(|record| fields.decode_words(&record.selected_sample)[index]);
            let is_working = age_s.is_some_and(|age_s| age_s <= MAX_WORKING_LINK_AGE_S);
            (!is_working).then(|| (Promise::P5, format!("the law's link age is {age_s:?} s")))
        })
    }

    /// Requires that every gap ends. An operator waives one only if the faults can have destroyed each copy of its record.
    fn close_gaps(&mut self) -> Result<(), Failure> {
        self.wait_until("the recovery", RECOVERY_TIMEOUT_NS, |aircraft| {
            let gap = aircraft.world.get_uplink()?.0.iter_gaps().next()?;
            if let (GapCause::RecordMissing { sequence }, false) = (gap.cause, gap.is_progressing)
                && aircraft.may_lose_record(sequence)
                && aircraft.world.get_uplink()?.0.waive_gap(gap.actuator)
            {
                aircraft.add_count("simulator.gaps_waived", 1);
            }
            Some((Promise::P2, gap.to_string()))
        })
    }

    /// Requires that a command with a typed ID executes for each actuator.
    fn submit_probes(&mut self) -> Result<(), Failure> {
        // The gateway's view of the aircraft lags, and a command for an actuator's earlier boot can't execute.
        let settled_ns = self.aircraft.world.get_now_ns() + 100 * FRAME_NS;
        while !matches!(self.run_until(settled_ns), Interruption::Deadline) {}
        let initial = self.simulation.law.get_description().initial_settings;
        let first_setting = CommandAction::iter_settings().zip([initial.get_value(0)]);
        let actions = CommandAction::iter_discrete().map(|action| (action, action.get_definition().draw_row(|| 0.0)));
        // Long enough to outlive the expiry of any earlier command that is still `unknown`.
        let ttl_ms = self.simulation.scenario.uplinks.ttl_ms + DEFAULT_TTL_MS;
        self.close_gaps()?;
        for (action, value) in actions.chain(first_setting) {
            let id = format!("probe-{}-{action}", self.number).try_into().expect("the ID has under 64 bytes");
            let spec = CommandSpec { id, action, value };
            self.aircraft.environment.monitor.open_probe_ids.insert(spec.id.clone());
            self.aircraft.world.submit_command(
                Request { spec, table: None, ttl_ms, is_new_id: false },
                &mut self.aircraft.environment,
            );
        }
        self.wait_until("its submission", convert_milliseconds_to_ns(ttl_ms.into()), |aircraft| {
            aircraft
                .environment
                .monitor
                .open_probe_ids
                .first()
                .map(|id| (Promise::P2, format!("{id} is not acknowledged")))
        })
    }

    /// Flies the measured interval, and returns its last frame.
    fn fly_window(&mut self) -> Frame {
        let Simulation { scenario, schedule, .. } = self.simulation;
        let schedule = &schedule.aircraft[self.number as usize];
        let first_frame = self.aircraft.world.get_frame() + 1;
        let frame_count = scenario.count_aircraft_frames(self.number);
        let mut last_frame = (!self.is_added()).then(|| self.record_window(frame_count));
        let start_ns = self.aircraft.world.get_boundary_ns(first_frame);
        self.aircraft.environment.window_start_ns = Some(start_ns);
        self.aircraft.environment.machines.origin_ns = Some(start_ns);
        self.link.rendezvous_ns = self.link.member.as_ref().map(|_| start_ns);
        let mut submissions = schedule.submissions.iter().peekable();
        let cancellable = if self.simulation.is_drawn { &schedule.submissions[..] } else { &[] };
        let mut cancellations =
            draw_cancellations(cancellable, &mut self.aircraft.environment.random).into_iter().peekable();
        let (interval_s, duration_ns) = (scenario.devices.surface_restart_interval_s, frame_count as i64 * FRAME_NS);
        let mut airframe_faults = draw_airframe_faults(
            interval_s,
            duration_ns - FRAME_NS,
            self.aircraft.world.get_quorums(),
            &mut self.aircraft.environment.random,
        )
        .into_iter()
        .peekable();
        // While a stop is pending, the injector waits until this time, and so do the triggers that have fired.
        let (mut deferral_ns, mut fired_occurrences) = (None, Vec::new());

        while let Some(injector_ns) = deferral_ns.or(self.injector.get_deadline_ns()) {
            let requests_ns = [
                submissions.peek().map(|next| next.time_ns),
                cancellations.peek().map(|next| next.0),
                airframe_faults.peek().map(|next| next.0),
                last_frame.is_none().then(|| self.observe_aircraft().time_ns + FRAME_NS),
            ];
            let interruption = self.run_until(start_ns + requests_ns.into_iter().flatten().fold(injector_ns, i64::min));
            let observation @ Observation { time_ns, .. } = self.observe_aircraft();
            if last_frame.is_none() && find_defect(self.aircraft).is_none() {
                last_frame = Some(self.record_window(((duration_ns - time_ns) / FRAME_NS).max(0) as u64));
            }
            let SimulatedAircraft { world, environment, .. } = &mut *self.aircraft;
            while let Some(submission) = submissions.next_if(|submission| submission.time_ns <= time_ns) {
                let (spec, ttl_ms) = (submission.spec.clone(), scenario.uplinks.ttl_ms);
                let is_new_id = world.get_client().is_generated_id(&spec.id);
                world.submit_command(Request { spec, table: submission.table.clone(), ttl_ms, is_new_id }, environment);
            }
            while let Some((_, id)) = cancellations.next_if(|&(due_ns, _)| due_ns <= time_ns) {
                self.aircraft.world.cancel_command(id, &mut self.aircraft.environment);
                self.aircraft.add_count("simulator.cancellations", 1);
            }
            while let Some(fault) = airframe_faults.next_if(|&(due_ns, ..)| due_ns <= time_ns) {
                self.aircraft.perform_airframe_fault(fault);
            }
            let stops = match interruption {
                Interruption::Trigger(CommandTrigger { occurrence, signal, .. }) => {
                    fired_occurrences.push(occurrence);
                    // Otherwise the controller has stopped at its trigger point.
                    if signal == TriggerSignal::Continue {
                        self.injector.list_triggered_stops(occurrence)
                    } else {
                        Vec::new()
                    }
                }
                _ => self.injector.list_due_stops(observation),
            };
            // Half of the pauses and kills wait up to one frame, to take effect between two actions.
            let is_deferred = deferral_ns.is_none() && !stops.is_empty() && self.aircraft.environment.random.random();
            deferral_ns = is_deferred.then_some(time_ns + FRAME_NS);
            self.aircraft.pending_stops = stops.into_iter().filter(|_| is_deferred).collect();
            if !is_deferred {
                for occurrence in fired_occurrences.drain(..) {
                    let actions = self.injector.handle_trigger(occurrence, observation);
                    self.perform_fault_actions(actions);
                }
                let actions = self.injector.poll(observation);
                self.perform_fault_actions(actions);
            }
        }
        self.aircraft.environment.window_start_ns = None;
        last_frame.unwrap_or_else(|| self.record_window(0).min(Frame(0)))
    }

    /// Starts the aircraft's measured interval with the next frame, and returns its last one.
    fn record_window(&mut self, frame_count: u64) -> Frame {
        let first_frame = self.aircraft.world.get_frame() + 1;
        self.aircraft.record_event(Event::Window { first_frame, frame_count });
        first_frame + frame_count - 1
    }

    pub fn perform_fault_actions(&mut self, actions: Vec<FaultAction>) {
        for action in actions {
            match action {
                FaultAction::SetState(process, state) => self.aircraft.set_fault_state(process, *state),
                FaultAction::Pause(process) => self.aircraft.set_paused(process, true),
                FaultAction::Resume(process) => self.aircraft.set_paused(process, false),
                FaultAction::Kill(process) => self.aircraft.kill_process(process),
                FaultAction::Restart(process, restart_disk) => self.aircraft.restart_process(process, restart_disk),
                FaultAction::Record(_, mut event) => {
                    event.frame = self.aircraft.world.get_frame();
                    let fault = &self.simulation.scenario.faults[event.entry as usize];
                    let is_replacement = self.simulation.is_drawn
                        && fault.hits_host()
                        && fault.kind == FaultKind::Kill { disk: RestartDisk::Empty };
                    if is_replacement && event.target.get_lane().is_some() {
                        self.aircraft.lose_flight_record(event.target, event.phase);
                    }
                    self.aircraft.record_event(Event::Fault(event));
                }
                FaultAction::Count { entry, is_injected, .. } => {
                    self.fault_counts[entry][usize::from(!is_injected)] += 1
                }
            }
        }
    }
}

fn find_defect(aircraft: &mut SimulatedAircraft) -> Option<(Promise, String)> {
    let status = aircraft.world.get_uplink().map(|(uplink, local_ns)| uplink.get_status(local_ns));
    aircraft.environment.monitor.find_defect(aircraft.world.get_topology(), status)
}
