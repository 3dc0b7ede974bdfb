//! An onboard process: authentication, clock synchronization and heartbeats around one role's state machine.

use std::hash::{Hash, Hasher};
use std::rc::Rc;
use std::sync::Arc;

use gerrow_law::Law;
use gerrow_record::{FRAME_NS, Frame, Process, ProcessSet, Role};

use crate::WorkingSet;
use crate::actuator::DiscreteActuator;
use crate::channel::{Channel, FailureCounter, LateFailures, ResetGuard, RunStore};
use crate::clock::{ClockOutput, FrameClock};
use crate::config::NodeConfig;
use crate::context::{Context, Endpoint, Machine};
use crate::controller::Controller;
use crate::keys::KeyRing;
use crate::lane::Lane;
use crate::lateness::LatenessProbe;
use crate::message::{
    Condition, HEARTBEAT_TIME_UNIT_NS, Heartbeat, Message, ProbeEcho, RoleReport, compute_heartbeat_stagger_frames,
    get_heartbeat_interval_frames,
};
use crate::node::{DiscreteReply, LogReply, Node, Outbox, SensorDriver, SurfaceReport, TrafficClass, Wakeup};
use crate::observer::Observer;
use crate::sensor::Sensor;
use crate::wire::{Authenticated, Codec, record_mismatch};

const STALE_FRAMES: u64 = 10;

/// Held inline, so that a wake-up finds all of a process's state in adjacent cache lines.
#[derive(Clone, Hash)]
#[expect(clippy::large_enum_variant, reason = "a process has only one")]
enum AnyMachine {
    Channel(Channel),
    Controller(Controller),
    Sensor(Sensor),
    Lane(Lane),
    DiscreteActuator(DiscreteActuator),
}

impl AnyMachine {
    fn as_machine(&mut self) -> &mut dyn Machine {
        match self {
            Self::Channel(machine) => machine,
            Self::Controller(machine) => machine,
            Self::Sensor(machine) => machine,
            Self::Lane(machine) => machine,
            Self::DiscreteActuator(machine) => machine,
        }
    }

    fn get_machine(&self) -> &dyn Machine {
        match self {
            Self::Channel(machine) => machine,
            Self::Controller(machine) => machine,
            Self::Sensor(machine) => machine,
            Self::Lane(machine) => machine,
            Self::DiscreteActuator(machine) => machine,
        }
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum HeartbeatCause {
    Period,
    Request,
    Stop,
}

/// A channel, a controller, a sensor or an actuator. Clones of a sensor share its driver.
#[derive(Clone)]
pub struct OnboardNode {
    endpoint: Endpoint,
    machine: AnyMachine,
    observer: Observer,
    lateness_probe: LatenessProbe,
    pid: u32,
    is_record_failing: bool,
    is_storage_failing: bool,
    heartbeat_count: u64,
    heartbeat_period: Option<u64>,
    challenge_nonce: u64,
    /// The nonce of the gateway's unanswered probe, and the local time of its arrival.
    ground_probe: Option<(u64, i64)>,
    mismatched_peers: ProcessSet,
    /// The time of the last poll, unless a background datagram wakes this process.
    unwatched_since_ns: Option<i64>,
}

impl OnboardNode {
    /// Panics if `config.keys` are not those of an onboard process, or if a sensor gets no `driver`.
    pub fn new(config: NodeConfig, law: Arc<dyn Law>, driver: Option<Rc<dyn SensorDriver>>, now_ns: i64) -> Self {
        let (process, topology) = (config.keys.get_process(), config.keys.get_topology());
        let machine = match process.get_role() {
            Role::Channel(_) => AnyMachine::Channel(Channel::new(config.tuning)),
            Role::Controller(index) => AnyMachine::Controller(Controller::new(index, &config)),
            Role::Sensor(_) => {
                AnyMachine::Sensor(Sensor::new(driver.expect("a sensor has a driver"), law.get_description()))
            }
            Role::DiscreteActuator => AnyMachine::DiscreteActuator(DiscreteActuator::default()),
            Role::Surfaces => AnyMachine::Lane(Lane::new(process.get_lane().expect("a lane has an index"), &config)),
            Role::Gateway | Role::OffBus => panic!("{process} is not an onboard process"),
        };
        let endpoint = Endpoint {
            codec: Codec { keys: config.keys, fingerprint: config.fingerprint },
            law,
            clock: FrameClock::new(process, topology, config.boot, config.clock_offset_ns, now_ns),
            tuning: config.tuning,
            boot: config.boot,
            is_heartbeat_due: false,
            input_delays: topology.has_redundant_lanes().then(Box::default),
            costly_operations: Default::default(),
        };
        Self {
            endpoint,
            machine,
            observer: Observer::new(process, topology),
            lateness_probe: LatenessProbe::default(),
            pid: config.pid,
            is_record_failing: false,
            is_storage_failing: false,
            heartbeat_count: 0,
            heartbeat_period: None,
            challenge_nonce: 0,
            ground_probe: None,
            mismatched_peers: ProcessSet::default(),
            unwatched_since_ns: None,
        }
    }

    /// Lets a channel outlast a law that crashes, hangs or overruns on the reset. The other roles ignore `counter`.
    pub fn with_failure_counter(mut self, counter: Rc<dyn FailureCounter>) -> Self {
        if let AnyMachine::Channel(channel) = &mut self.machine {
            channel.reset_guard = ResetGuard(Some(counter));
        }
        self
    }

    /// Lets a channel outlast a law that crashes or hangs soon after each reset. The other roles ignore `store`.
    pub fn with_run_store(mut self, store: Option<impl RunStore + 'static>) -> Self {
        if let (AnyMachine::Channel(channel), Some(store)) = (&mut self.machine, store) {
            channel.late_failures = LateFailures::new(Rc::new(store));
        }
        self
    }

    fn send_heartbeat(&mut self, now_ns: i64, cause: HeartbeatCause, outbox: &mut Outbox) {
        let (mut context, machine) = (Context::new(&mut self.endpoint, now_ns, outbox), self.machine.as_machine());
        let mut report = machine.create_report(context.get_frame());
        if let RoleReport::Surfaces(report) = &mut report
            && report.has_flown()
        {
            report.clear_digests();
            report.sensor_faults = self.observer.get_sensor_faults();
            report.is_storage_failing = self.is_storage_failing;
            self.observer.set_own_condition(Condition::SurfaceUnreachable, report.is_surface_silent);
        }
        self.heartbeat_count += 1;
        let heartbeat = Heartbeat {
            boot: context.endpoint.boot,
            counter: self.heartbeat_count,
            nonce: self.challenge_nonce,
            pid: self.pid,
            is_record_failing: self.is_record_failing,
            synchronized: context.get_clock().is_synchronized() && machine.is_ready(),
            is_stopping: cause == HeartbeatCause::Stop,
            echo: self.ground_probe.take().and_then(|(nonce, arrival_ns)| {
                Some(ProbeEcho { nonce, delay_us: ((context.get_now_ns() - arrival_ns) / 1000).try_into().ok()? })
            }),
            silent_peers: self.observer.get_silent_peers(),
            peer_lateness_ms: (cause != HeartbeatCause::Stop)
                .then(|| self.lateness_probe.restart_probe(self.heartbeat_count, &mut context))
                .flatten(),
            observations: self.observer.take_page(&report),
            report,
        };
        let message = Message::Heartbeat(heartbeat);
        let class = if cause == HeartbeatCause::Period { TrafficClass::Background } else { TrafficClass::Prompt };
        let sent_ns =
            context.get_clock().get_frame_time_ns().div_euclid(HEARTBEAT_TIME_UNIT_NS) * HEARTBEAT_TIME_UNIT_NS;
        context.endpoint.codec.send_message(sent_ns, [Process::GATEWAY], class, &message, context.outbox);
        // An idle actuator sends little else, and its silence must be observed also while no gateway listens.
        if context.get_process().get_role() == Role::DiscreteActuator {
            context.send_in_class(Process::CONTROLLERS, TrafficClass::Background, &message);
        }
    }
}

/// Covers the role's state and the boot, by which a model checker recognizes a state that it has seen. It leaves out
/// the clock, the heartbeats, the observations, the input's delays and the rate limits.
impl Hash for OnboardNode {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        (&self.machine, self.endpoint.boot).hash(hasher);
    }
}

impl Node for OnboardNode {
    fn handle_datagram(&mut self, now_ns: i64, datagram: &[u8], outbox: &mut Outbox) {
        self.handle_queued_datagram(now_ns, None, datagram, outbox);
    }

    fn handle_queued_datagram(&mut self, now_ns: i64, queued_ns: Option<i64>, datagram: &[u8], outbox: &mut Outbox) {
        let context = &mut Context::new(&mut self.endpoint, now_ns, outbox);
        let Authenticated { sender, sent_ns, message } = match context.endpoint.codec.open_datagram(datagram) {
            Ok(authenticated) => authenticated,
            Err(rejection) => return record_mismatch(rejection, &mut self.mismatched_peers, context.outbox),
        };
        let synchronized = context.get_clock().is_synchronized();
        let action_count = context.outbox.actions.len();
        self.observer.observe_message(sender, &message, context.get_frame());
        if let (Role::DiscreteActuator, Message::Heartbeat(heartbeat)) = (sender.get_role(), &message)
            && heartbeat.silent_peers.has_any(context.get_process())
        {
            // The peers would report this controller as silent until their next clock rounds, in up to 8 s.
            let probe = Message::ClockProbe { nonce: 0, boot: context.endpoint.boot };
            context.send_message(context.get_topology().iter_onboard(), &probe);
        }
        match message {
            Message::ClockProbe { nonce, .. } => {
                let boot = context.endpoint.boot;
                context.send_message([sender], &Message::ClockReply { nonce, synchronized, boot });
            }
            Message::ClockHint => _ = context.endpoint.clock.accept_hint(),
            Message::ClockReply { nonce, synchronized, .. } => {
                self.lateness_probe.handle_reply(sender, nonce, context.get_now_ns());
                context.endpoint.clock.handle_reply(sender, nonce, sent_ns, synchronized);
            }
            Message::ClockFloor { floor } if sender.get_role() == Role::Surfaces => {
                send_clock_output(context.endpoint.clock.jump_past(floor, context.outbox), context);
            }
            Message::Challenge { nonce } if sender == Process::GATEWAY => {
                self.challenge_nonce = nonce;
                context.endpoint.is_heartbeat_due = true;
            }
            Message::GroundProbe { nonce, is_urgent } if sender == Process::GATEWAY => {
                self.ground_probe = Some((nonce, context.get_now_ns()));
                context.endpoint.is_heartbeat_due |= is_urgent;
            }
            Message::ObservationRequest { boot, first_index } => {
                if sender == Process::GATEWAY && boot == context.endpoint.boot {
                    self.observer.rewind_pages(first_index);
                }
            }
            // The backlog of a long pause is of no use, and would hold the core for several milliseconds.
            Message::Sample(_)
            | Message::Exchange(_)
            | Message::Vote(_)
            | Message::Delivery(_)
            | Message::Status(_)
                if context.get_frame() > Frame::from_time_ns(sent_ns) + STALE_FRAMES
                    && !context.get_clock().is_verified() => {}
            message => {
                context.sender_lead_ns = sent_ns.saturating_sub(context.get_clock().get_frame_time_ns());
                let is_deferred = queued_ns.is_some() && context.get_topology().has_redundant_lanes();
                let unwatched_since_ns = self.unwatched_since_ns.filter(|_| is_deferred);
                context.max_queued_ns = unwatched_since_ns.map_or(0, |since_ns| context.get_now_ns() - since_ns);
                if sender.is_onboard()
                    && context.get_clock().is_from_future(context.sender_lead_ns)
                    && context.endpoint.clock.accept_hint()
                {
                    context.send_message([sender], &Message::ClockHint);
                }
                let delay_ns = context.sender_lead_ns.saturating_add(queued_ns.unwrap_or(0)).saturating_neg();
                let frame = context.get_frame();
                context
                    .endpoint
                    .input_delays
                    .iter_mut()
                    .for_each(|delays| delays.observe_message(sender, delay_ns, frame));
                self.machine.as_machine().handle_message(sender, message, context);
            }
        }
        self.observer.observe_actions(&context.outbox.actions[action_count..]);
    }

    fn handle_log_reply(&mut self, now_ns: i64, reply: LogReply, outbox: &mut Outbox) {
        self.machine.as_machine().handle_log_reply(reply, &mut Context::new(&mut self.endpoint, now_ns, outbox));
    }

    fn handle_device_reply(&mut self, now_ns: i64, reply: DiscreteReply, outbox: &mut Outbox) {
        self.machine.as_machine().handle_device_reply(reply, &mut Context::new(&mut self.endpoint, now_ns, outbox));
    }

    fn handle_surface_report(&mut self, now_ns: i64, report: &SurfaceReport, outbox: &mut Outbox) {
        let action_count = outbox.actions.len();
        let mut context = Context::new(&mut self.endpoint, now_ns, outbox);
        self.machine.as_machine().handle_surface_report(report, &mut context);
        self.observer.observe_surface_report(report, context.endpoint.boot, context.get_frame());
        self.observer.observe_actions(&outbox.actions[action_count..]);
    }

    fn set_condition(&mut self, condition: Condition, is_active: bool) {
        if condition == Condition::RecordFailing {
            self.is_record_failing = is_active;
        } else if condition == Condition::StorageFailing {
            self.is_storage_failing = is_active;
        }
        self.observer.set_own_condition(condition, is_active);
    }

    fn list_working_set(&self, set: &mut WorkingSet) {
        let machine = self.machine.get_machine();
        set.add_other_fields(self, &self.machine);
        set.add_value(machine);
        machine.list_heap(set);
        if let AnyMachine::Channel(_) = self.machine {
            set.add_value(&*self.endpoint.law);
        }
    }

    fn replace_keys(&mut self, keys: &KeyRing) {
        self.endpoint.codec.keys = keys.clone();
    }

    fn poll(&mut self, now_ns: i64, outbox: &mut Outbox) -> Wakeup {
        let mut context = Context::new(&mut self.endpoint, now_ns, outbox);
        let was_synchronized = context.get_clock().is_synchronized();
        send_clock_output(context.endpoint.clock.poll_round(context.outbox), &mut context);
        let synchronized = context.get_clock().is_synchronized();
        if synchronized {
            let action_count = context.outbox.actions.len();
            self.machine.as_machine().poll(&mut context);
            self.observer.observe_frame(context.get_frame(), context.endpoint.boot);
            self.observer.observe_actions(&context.outbox.actions[action_count..]);
            // The lanes see no sample while all three are invalid.
            if let AnyMachine::Sensor(sensor) = &self.machine {
                self.observer.set_own_condition(Condition::SensorInvalid, sensor.has_invalid_sample());
            }
        }

        // An aircraft's heartbeats share a frame, so a relay sends them in one packet. The timer is half a frame
        // late, so a process that works in every frame never wakes for it.
        // Redundant lanes wait for the timer. They then report the same record, which the relay sends once.
        let has_peer_lanes = context.get_process().get_lane().is_some() && context.get_topology().has_redundant_lanes();
        let delay_ns = if has_peer_lanes { FRAME_NS / 2 } else { 0 };
        let frame = Frame::from_time_ns(context.get_clock().get_frame_time_ns() - delay_ns);
        let interval_frames = get_heartbeat_interval_frames(context.get_process());
        let stagger_frames = compute_heartbeat_stagger_frames(context.get_keys().get_aircraft());
        let period = (frame.0 + stagger_frames) / interval_frames;
        context.wake_in_frame(Frame((period + 1) * interval_frames - stagger_frames), FRAME_NS / 2);
        let is_requested = std::mem::take(&mut context.endpoint.is_heartbeat_due) || synchronized != was_synchronized;
        let is_new_period = self.heartbeat_period.replace(period) != Some(period);
        if is_new_period {
            self.observer.finish_interval(interval_frames as u16);
        }
        let deadline_ns = context.endpoint.clock.schedule_wakeup(context.deadline_ns);
        let wakeup = Wakeup { deadline_ns, on_background: context.wakes_on_background };
        self.unwatched_since_ns = (!wakeup.on_background).then_some(context.get_now_ns());
        if is_new_period || is_requested {
            let cause = if is_requested { HeartbeatCause::Request } else { HeartbeatCause::Period };
            self.send_heartbeat(now_ns, cause, outbox);
        }
        wakeup
    }

    fn shut_down(&mut self, now_ns: i64, outbox: &mut Outbox) {
        self.machine.as_machine().shut_down(&mut Context::new(&mut self.endpoint, now_ns, outbox));
        self.send_heartbeat(now_ns, HeartbeatCause::Stop, outbox);
    }
}

fn send_clock_output(output: Option<ClockOutput>, context: &mut Context) {
    match output {
        Some(ClockOutput::Probe(nonce)) => {
            let probe = Message::ClockProbe { nonce, boot: context.endpoint.boot };
            context.send_message(context.get_clock().iter_witnesses(), &probe)
        }
        // The aircraft's time may have changed, and an idle actuator would not notice.
        Some(ClockOutput::Jump) if context.get_process().is_computer() => {
            context.send_message(context.get_topology().iter_onboard(), &Message::ClockHint)
        }
        _ => {}
    }
}
