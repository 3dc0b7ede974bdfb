//! One aircraft's flight: the cold start, the measured interval with its faults and uplinks, and the recovery.

use gerrow_checker::Promise;
use gerrow_protocol::uplink::DEFAULT_TTL_MS;
use gerrow_record::{CommandAction, CommandId, CommandSpec, Event, FRAME_NS, Frame, Process};
use rand::Rng;

use super::Simulation;
use super::conditions::draw_cancellations;
use super::host::Host;
use super::world::{Interruption, World};
use crate::faults::FaultState;
use crate::scenario::{FaultAction, FaultInjector, Observation, convert_milliseconds_to_ns};

const START_TIMEOUT_NS: i64 = 20_000_000_000;
/// The time from the end of the faults to full health.
const RECOVERY_TIMEOUT_NS: i64 = 30_000_000_000;

/// A violation that the simulator finds and the checker does not.
pub(super) struct Failure {
    pub promise: Promise,
    pub detail: String,
}

pub(super) struct Flight<'a, 'w> {
    simulation: &'a Simulation,
    aircraft: u32,
    world: &'a mut World<'w>,
    fault_counts: &'a mut [[u64; 2]],
}

impl<'a, 'w> Flight<'a, 'w> {
    pub fn new(
        simulation: &'a Simulation,
        aircraft: u32,
        world: &'a mut World<'w>,
        fault_counts: &'a mut [[u64; 2]],
    ) -> Self {
        Self { simulation, aircraft, world, fault_counts }
    }

    pub fn run_phases(&mut self) -> Result<(), Failure> {
        let scenario = &self.simulation.scenario;
        // The scenario's links may be too bad to fly on, and then the measured interval must still take place.
        if self.wait_until_healthy("the start", START_TIMEOUT_NS).is_err() {
            self.world.add_count("simulator.starts_on_perfect_links", 1);
            self.world.set_fault_states(&FaultState::default());
            self.wait_until_healthy("the start", START_TIMEOUT_NS)?;
            self.world.set_fault_states(&scenario.get_link_state());
        }
        let last_frame = self.fly_window();

        self.world.monitor.reset_progress();
        let timeout_ns = RECOVERY_TIMEOUT_NS + convert_milliseconds_to_ns(scenario.uplinks.ttl_ms.into());
        self.wait_until_healthy("the last fault", timeout_ns)?;
        // The frame clock goes back when every computer restarts on a host whose wall clock is behind.
        let remaining_ns = self.world.monitor.get_boundary_ns(last_frame + 2) - self.world.now_ns;
        let excused_ns = remaining_ns.min(self.sum_hidden_ns());
        self.wait_until("the recovery", timeout_ns.max(excused_ns), |world| {
            let is_behind = world.monitor.last_recorded_frame < Some(last_frame);
            is_behind.then(|| (Promise::P4, format!("actuator:surfaces has not reached frame {last_frame}")))
        })?;
        // A backlog is signed only now, and each batch of it may wait for its expiry.
        self.wait_until("the recovery", 4 * timeout_ns, |world| {
            let id = world.ground.unreported_ids.first().map_or("a resubmission", |id| id.as_str());
            (!world.ground.is_idle()).then(|| (Promise::P2, format!("{id} has no reported outcome")))
        })?;
        if self.simulation.is_drawn {
            self.submit_probes()?;
        }
        Ok(())
    }

    /// Returns how much time the aircraft's clock may have lost for good. A backward step can hide a pause, and without a
    /// majority that noticed it, any computer or `surfaces` can set the time.
    fn sum_hidden_ns(&mut self) -> i64 {
        let authorities = Process::COMPUTERS.into_iter().chain([Process::SURFACES]);
        authorities.map(|process| self.world.change_host(process, |host, _| host.hidden_ns)).sum()
    }

    /// Runs frame by frame until `find_defect` returns `None`. `origin` names the moment of the call.
    fn wait_until(
        &mut self,
        origin: &str,
        timeout_ns: i64,
        mut find_defect: impl FnMut(&mut World) -> Option<(Promise, String)>,
    ) -> Result<(), Failure> {
        let deadline_ns = self.world.now_ns + timeout_ns;
        while let Some((promise, defect)) = find_defect(self.world) {
            if self.world.now_ns >= deadline_ns {
                let detail = format!("liveness: {} s after {origin}, {defect}", timeout_ns / 1_000_000_000);
                return Err(Failure { promise, detail });
            }
            self.world.run_until(self.world.now_ns + FRAME_NS);
        }
        Ok(())
    }

    fn wait_until_healthy(&mut self, origin: &str, timeout_ns: i64) -> Result<(), Failure> {
        self.wait_until(origin, timeout_ns, |world| {
            let status = world.change_host(Process::GATEWAY, |host, now_ns| {
                host.get_uplink(now_ns).map(|(uplink, local_ns)| uplink.get_status(local_ns))
            });
            world.monitor.find_defect(status)
        })
    }

    /// Requires that a new command for each actuator executes.
    fn submit_probes(&mut self) -> Result<(), Failure> {
        // The gateway's view of the aircraft lags, and a command for an actuator's earlier boot can't execute.
        let settled_ns = self.world.now_ns + 100 * FRAME_NS;
        while !matches!(self.world.run_until(settled_ns), Interruption::Deadline) {}
        let altitude_m = self.simulation.law.get_description().initial_setpoints.altitude_m;
        let actions = CommandAction::NON_REPEATABLE.map(|action| (action, None));
        // Long enough to outlive the expiry of any earlier command that is still `unknown`.
        let ttl_ms = self.simulation.scenario.uplinks.ttl_ms + DEFAULT_TTL_MS;
        for (action, value) in actions.into_iter().chain([(CommandAction::SetAltitude, Some(altitude_m))]) {
            let id = format!("probe-{}-{action}", self.aircraft).try_into().expect("the ID has under 64 bytes");
            let order = CommandSpec { id, action, value };
            self.world.monitor.open_probe_ids.insert(order.id.clone());
            self.submit_order(order, ttl_ms, false);
        }
        self.wait_until("its submission", convert_milliseconds_to_ns(ttl_ms.into()), |world| {
            world.monitor.open_probe_ids.first().map(|id| (Promise::P2, format!("{id} is not acknowledged")))
        })
    }

    fn submit_order(&mut self, order: CommandSpec, ttl_ms: u32, is_resubmission: bool) {
        let event = self.world.ground.submit_order(order, ttl_ms, is_resubmission);
        self.send_request(event);
    }

    fn cancel_command(&mut self, id: CommandId) {
        let event = self.world.ground.cancel_command(id);
        self.send_request(event);
    }

    /// Records the client's `event`, and wakes the gateway.
    fn send_request(&mut self, event: Event) {
        self.world.record_event(Process::CLIENT, event);
        self.world.change_host(Process::GATEWAY, |host, now_ns| {
            if host.node.is_some() {
                host.deadline_ns = now_ns;
            }
        });
    }

    /// Flies the measured interval, and returns its last frame.
    fn fly_window(&mut self) -> Frame {
        let Simulation { scenario, schedule, .. } = self.simulation;
        let schedule = &schedule.aircraft[self.aircraft as usize];
        let first_frame = self.get_frame() + 1;
        self.world
            .record_event(Process::RUNNER, Event::Window { first_frame, frame_count: scenario.get_frame_count() });
        let start_ns = self.world.monitor.get_boundary_ns(first_frame);
        self.world.window_start_ns = Some(start_ns);
        let mut injector = FaultInjector::new(scenario, schedule.occurrences.clone());
        let mut submissions = schedule.submissions.iter().peekable();
        let cancellable = if self.simulation.is_drawn { &schedule.submissions[..] } else { &[] };
        let mut cancellations = draw_cancellations(cancellable, &mut self.world.random).into_iter().peekable();
        // Actions that wait for the kill among them to take effect inside an outbox, for at most one frame.
        let mut deferred: Option<(Vec<FaultAction>, i64)> = None;

        while let Some(injector_ns) = injector.get_deadline_ns() {
            let submission_ns = submissions.peek().map_or(i64::MAX, |submission| submission.time_ns);
            let request_ns = cancellations.peek().map_or(submission_ns, |&(time_ns, _)| time_ns.min(submission_ns));
            let deferral_ns = deferred.as_ref().map_or(i64::MAX, |&(_, deadline_ns)| deadline_ns);
            let interruption = self.world.run_until(start_ns + injector_ns.min(request_ns).min(deferral_ns));
            if let Some((actions, _)) = deferred.take() {
                self.world.pending_kill = None;
                self.perform_fault_actions(actions);
            }
            let time_ns = self.world.now_ns - start_ns;
            let active_controller = self.world.monitor.active_controller;
            let observation = Observation { time_ns, frame: self.get_frame(), active_controller };
            if let Interruption::Trigger(trigger) = interruption {
                self.perform_fault_actions(injector.handle_trigger(trigger.occurrence, observation));
            }
            while let Some(submission) = submissions.next_if(|submission| submission.time_ns <= time_ns) {
                self.submit_order(submission.order.clone(), scenario.uplinks.ttl_ms, submission.is_resubmission);
            }
            while let Some((_, id)) = cancellations.next_if(|&(due_ns, _)| due_ns <= time_ns) {
                self.cancel_command(id);
                self.world.add_count("simulator.cancellations", 1);
            }
            let actions = injector.poll(observation);
            self.world.pending_kill = actions.iter().find_map(|action| match action {
                FaultAction::Kill(process) if self.world.random.random() => Some(*process),
                _ => None,
            });
            match self.world.pending_kill {
                Some(_) => deferred = Some((actions, time_ns + FRAME_NS)),
                None => self.perform_fault_actions(actions),
            }
        }
        self.world.pending_kill = None;
        self.perform_fault_actions(deferred.map(|(actions, _)| actions).unwrap_or_default());
        self.world.window_start_ns = None;
        first_frame + scenario.get_frame_count() - 1
    }

    fn perform_fault_actions(&mut self, actions: Vec<FaultAction>) {
        for action in actions {
            match action {
                FaultAction::SetState(process, state) => {
                    self.world.change_host(process, |host, now_ns| host.set_fault_state(now_ns, *state));
                }
                FaultAction::Pause(process) => self.world.change_host(process, Host::pause_node),
                FaultAction::Resume(process) => self.world.change_host(process, Host::resume_node),
                FaultAction::Kill(process) => self.world.kill_process(process),
                FaultAction::Restart(process, restart_disk) => self.world.restart_process(process, restart_disk),
                FaultAction::Record(_, mut event) => {
                    event.frame = self.get_frame();
                    self.world.record_event(Process::RUNNER, Event::Fault(event));
                }
                FaultAction::Count { entry, is_injected, .. } => {
                    self.fault_counts[entry][usize::from(!is_injected)] += 1
                }
            }
        }
    }

    fn get_frame(&self) -> Frame {
        self.world.monitor.get_frame(self.world.now_ns)
    }
}
