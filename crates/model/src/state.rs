//! One point of a schedule: the harness's world with the search's environment, advanced one step at a time.

use std::collections::VecDeque;
use std::rc::Rc;

use gerrow_checker::AircraftChecker;
use gerrow_harness::{
    Datagram, DeviceMessage, Pause, Request, World, WorldConfig, create_fault_event, create_untimed_manifest,
    describe_message,
};
use gerrow_law::create_reference_law;
use gerrow_protocol::config::Tuning;
use gerrow_protocol::node::{Action, Outbox, TrafficClass};
use gerrow_record::{FRAME_NS, FaultPhase, Frame, Process, ProcessSet};

use crate::adversary::{Adversary, Forgery};
use crate::deviation::{Deviation, Disk};
use crate::environment::{ExploredEnvironment, Links, Packet, Traffic};
use crate::event_log::EventLog;
use crate::node::SharedNode;
use crate::scenario::Scenario;
use crate::{HOP_NS, compute_hash, get_codec};

/// Frame 0 of every scenario. Periodic heartbeats were sent in the frame before. That frame is not one of those that
/// a lane confirms to the channels, which would spare them the reset after a long outage.
const FIRST_FRAME: Frame = Frame(90_000_000_041);
/// From the cold start to frame 0: long enough for the timers to converge, and for clock rounds to become rare.
pub const WARM_UP_FRAMES: u64 = 200;

/// Steps that are due at the same time are taken in this order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Step {
    FrameStart,
    Arrival,
    DeviceMessage,
    Poll(Process),
    /// The adversary has read something new, or a frame has begun.
    Eavesdrop,
}

#[derive(Clone)]
pub struct State<'a> {
    pub scenario: &'a Scenario,
    pub world: World<SharedNode>,
    pub environment: ExploredEnvironment,
    next_step: Step,
    next_frame: Frame,
    requests: Rc<Vec<Request>>,
}

impl<'a> State<'a> {
    /// Returns a flying aircraft at the start of the scenario's window.
    pub fn start_scenario(scenario: &'a Scenario) -> Result<Self, String> {
        let (next_frame, topology, law) = (FIRST_FRAME - WARM_UP_FRAMES, scenario.topology, create_reference_law());
        let environment = ExploredEnvironment {
            in_flight: VecDeque::new(),
            outages: Vec::new(),
            adversary: Rc::new(Adversary::new(topology)),
            is_adversary_listening: false,
            is_eavesdrop_due: false,
            log: EventLog::new(AircraftChecker::new(0, law.clone(), &create_untimed_manifest(&*law, topology))),
        };
        let keys = topology.iter_peers().map(|process| get_codec(topology, process).keys.clone()).collect();
        let config = WorldConfig { keys, law, tuning: Tuning::default(), seed: 0, epoch_ns: next_frame.get_start_ns() };
        let mut world = World::new(config).map_err(|error| error.to_string())?;
        world.devices.surface_host.fsync_ns = HOP_NS;
        let mut state =
            Self { scenario, world, environment, next_step: Step::FrameStart, next_frame, requests: Rc::default() };
        for process in topology.iter_peers() {
            state.world.get_instance_mut(process).fsync_ns = if process.is_onboard() { HOP_NS } else { 0 };
            state.world.start_process(process, &mut state.environment);
        }
        scenario.liars.iter().for_each(|&liar| state.record_fault("byzantine", "forge", liar, FaultPhase::Start));
        while state.get_frame() < FIRST_FRAME {
            state.take_step();
        }
        state.environment.log.check_safety()?;
        if !state.is_settled() {
            return Err(format!("the aircraft does not fly {WARM_UP_FRAMES} frames after a cold start"));
        }
        state.environment.log.judge_prefix(state.world.get_now_ns() - FRAME_NS);
        while !state.is_in_window() {
            state.take_step();
        }
        Ok(state)
    }

    pub fn get_frame(&self) -> Frame {
        FIRST_FRAME - WARM_UP_FRAMES + (self.world.get_now_ns() / FRAME_NS) as u64
    }

    pub fn get_next_step(&self) -> Step {
        self.next_step
    }

    pub fn get_arriving_packet(&self) -> &Packet {
        &self.environment.in_flight[0].1
    }

    /// Returns whether the schedule may deviate now.
    pub fn is_in_window(&self) -> bool {
        (FIRST_FRAME + self.scenario.window.start..self.get_window_end()).contains(&self.get_frame())
    }

    fn get_window_end(&self) -> Frame {
        FIRST_FRAME + self.scenario.window.end
    }

    /// Returns, at a frame boundary, whether every lane flies, every command is final and no fault is in progress.
    fn is_settled(&self) -> bool {
        let (topology, previous_frame) = (self.scenario.topology, Some(self.get_frame() - 1));
        let mut instances = topology.iter_peers().map(|process| self.world.get_instance(process));
        topology.get_lanes().iter().all(|&lane| self.world.get_instance(lane).last_applied_frame == previous_frame)
            && self.world.get_client().is_idle()
            && self.world.list_journal_records().iter().all(|record| record.state.is_final())
            && self.environment.in_flight.is_empty()
            && self.environment.outages.is_empty()
            && self.world.devices.in_flight.is_empty()
            && instances.all(|instance| instance.pause.is_none() && instance.disk.get_fsync_end_ns().is_none())
    }

    /// Returns, at a frame boundary, whether the schedule ends here.
    pub fn is_finished(&self) -> bool {
        let (frame, window_end) = (self.get_frame(), self.get_window_end());
        frame >= window_end + self.scenario.tail_frames || frame >= window_end && self.is_settled()
    }

    /// Identifies the state at a frame boundary. Within a frame, the machines' rate limits would be missing from it.
    pub fn compute_state_hash(&self) -> u128 {
        let ExploredEnvironment { in_flight, outages, adversary, log, .. } = &self.environment;
        compute_hash(&(&self.world, in_flight, outages, self.is_in_window().then_some(adversary), log))
    }

    /// Takes the next step of the default schedule.
    pub fn take_step(&mut self) {
        match self.next_step {
            Step::FrameStart => self.start_frame(),
            Step::Arrival => self.deliver_packet(),
            Step::DeviceMessage => self.world.take_step(gerrow_harness::Step::DeviceMessage, &mut self.environment),
            Step::Poll(process) => self.world.take_step(gerrow_harness::Step::Wakeup(process), &mut self.environment),
            Step::Eavesdrop => self.environment.is_eavesdrop_due = false,
        }
        self.select_next_step();
    }

    /// Takes `deviation`, which is one of [`crate::deviation::list_deviations`], before the next step.
    pub fn take_deviation(&mut self, deviation: &Deviation) {
        self.apply_deviation(deviation);
        self.select_next_step();
    }

    fn select_next_step(&mut self) {
        let now_ns = self.world.get_now_ns();
        let local = self.world.find_next_step().map(|(time_ns, step)| match step {
            gerrow_harness::Step::DeviceMessage => (time_ns, Step::DeviceMessage),
            gerrow_harness::Step::Wakeup(process) => (time_ns.max(now_ns), Step::Poll(process)),
        });
        let arrival = self.environment.find_next_arrival_ns().map(|arrival_ns| (arrival_ns, Step::Arrival));
        let eavesdrop = self.environment.is_eavesdrop_due.then_some((now_ns, Step::Eavesdrop));
        let boundary_ns = self.next_frame.count_since(FIRST_FRAME - WARM_UP_FRAMES) as i64 * FRAME_NS;
        let (time_ns, step) =
            [local, arrival, eavesdrop].into_iter().flatten().fold((boundary_ns, Step::FrameStart), Ord::min);
        self.world.advance_time(time_ns, &mut self.environment);
        self.next_step = step;
    }

    fn start_frame(&mut self) {
        let (frame, now_ns) = (self.next_frame, self.world.get_now_ns());
        self.next_frame = frame + 1;
        self.environment.outages.retain(|&(_, end_ns)| end_ns > now_ns);
        self.environment.is_adversary_listening =
            !self.scenario.liars.is_empty() && (FIRST_FRAME - 2..self.get_window_end()).contains(&frame);
        if self.environment.is_adversary_listening {
            Rc::make_mut(&mut self.environment.adversary).start_frame(frame);
            self.environment.is_eavesdrop_due = true;
        }
        let script = self.scenario.script.iter().filter(|(offset, _)| FIRST_FRAME + *offset == frame);
        script.for_each(|(_, deviation)| self.apply_deviation(deviation));
    }

    fn deliver_packet(&mut self) {
        let (Packet { sender, receiver, class, traffic, bytes }, now_ns) =
            (self.environment.take_packet(), self.world.get_now_ns());
        if let (Traffic::Clock | Traffic::Heartbeat, _) | (Traffic::Forgery, Process::GATEWAY) = (traffic, receiver) {
            self.get_node(receiver).add_unhashed_input(now_ns, &bytes);
        }
        self.world.deliver_datagram(Datagram { sender, receiver, class, bytes: &bytes }, now_ns);
    }

    fn get_node(&mut self, process: Process) -> &mut SharedNode {
        self.world.get_instance_mut(process).node.as_mut().expect("a restart takes no time")
    }

    fn apply_deviation(&mut self, deviation: &Deviation) {
        let (now_ns, environment) = (self.world.get_now_ns(), &mut self.environment);
        match *deviation {
            Deviation::Reschedule { ref delays_ns } if self.next_step == Step::DeviceMessage => {
                let (_, message) = self.world.devices.in_flight.pop_front().expect("a device message is due");
                delays_ns
                    .iter()
                    .for_each(|delay_ns| self.world.devices.schedule_message(now_ns + delay_ns, message.clone()));
            }
            Deviation::Reschedule { ref delays_ns } => {
                let packet = environment.take_packet();
                delays_ns.iter().for_each(|delay_ns| environment.schedule_arrival(now_ns + delay_ns, packet.clone()));
            }
            Deviation::FailEffect => self.world.devices.in_flight[0].1 = DeviceMessage::EffectEnd { has_failed: true },
            Deviation::Isolate { process, duration_ns } => {
                let (own, others) = (ProcessSet::from(process), !ProcessSet::from(process));
                let directions = [Links { senders: own, receivers: others }, Links { senders: others, receivers: own }];
                environment.outages.extend(directions.map(|links| (links, now_ns + duration_ns)));
            }
            Deviation::Disconnect { links, duration_ns } => environment.outages.push((links, now_ns + duration_ns)),
            Deviation::Pause { process, duration_ns } => {
                self.get_node(process).add_unhashed_input(now_ns + duration_ns, &[]);
                self.world.get_instance_mut(process).pause = Some(Pause::Until { end_ns: now_ns + duration_ns });
            }
            Deviation::DelaySync { process, delay_ns } => {
                self.world.get_instance_mut(process).disk.delay_fsync(delay_ns)
            }
            Deviation::Restart(process, disk) => self.restart_process(process, disk),
            Deviation::RestartSurface(restart) => {
                self.world.start_surface(restart);
                for phase in [FaultPhase::Start, FaultPhase::End] {
                    self.record_fault("kill", restart.get_disk_mode(), Process::AIRFRAME, phase);
                }
            }
            Deviation::Interrupt { process, sends_last, action_count, ref fault } => {
                self.world.poll_process(process, environment);
                let actions = &mut self.world.get_instance_mut(process).outbox.actions;
                actions.sort_by_key(|action| sends_last && matches!(action, Action::Send { .. }));
                self.world.perform_actions(process, ..action_count, environment);
                self.apply_deviation(fault);
            }
            Deviation::Forge(ref forgery) => self.send_forgery(forgery),
            Deviation::Cancel(ref id) => self.world.cancel_command(id.clone(), environment),
            Deviation::Submit(ref request) => {
                Rc::make_mut(&mut self.requests).push(Request { is_new_id: false, ..request.clone() });
                self.world.submit_command(request.clone(), environment);
            }
        }
    }

    fn send_forgery(&mut self, &Forgery { sender, ref receivers, ref message, .. }: &Forgery) {
        if let Some(event) = describe_message(message) {
            self.world.record_event(sender, event, &mut self.environment);
        }
        let (now_ns, class) = (self.world.get_now_ns(), TrafficClass::Prompt);
        let sent_ns = self.get_frame().get_start_ns() + now_ns % FRAME_NS;
        for &receiver in receivers.iter().filter(|&&receiver| receiver != sender) {
            let mut outbox = Outbox::default();
            get_codec(self.scenario.topology, sender).send_message(sent_ns, [receiver], class, message, &mut outbox);
            let packet = Packet { sender, receiver, class, traffic: Traffic::Forgery, bytes: outbox.bytes.into() };
            self.environment.schedule_arrival(now_ns, packet);
        }
    }

    fn record_fault(&mut self, kind: &str, mode: &str, process: Process, phase: FaultPhase) {
        let event = create_fault_event(kind, Some(mode), process, phase, self.get_frame());
        self.world.record_event(Process::RUNNER, event, &mut self.environment);
    }

    /// After a restart of the gateway, the client submits every command again.
    fn restart_process(&mut self, process: Process, disk: Disk) {
        self.world.kill_process(process, 0);
        let stored = &mut self.world.get_instance_mut(process).disk;
        let (mode, kept_count) = match disk {
            Disk::Keep => ("keep", stored.count_writes()),
            Disk::Stale => ("stale", stored.count_writes() / 2),
            Disk::Empty => ("empty", 0),
        };
        stored.keep_prefix(kept_count);
        [FaultPhase::Start, FaultPhase::End]
            .into_iter()
            .for_each(|phase| self.record_fault("kill", mode, process, phase));
        self.world.start_process(process, &mut self.environment);
        if process == Process::GATEWAY {
            self.requests.iter().for_each(|request| self.world.submit_command(request.clone(), &mut self.environment));
        }
    }
}
