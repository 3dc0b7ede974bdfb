//! One aircraft and its gateway under virtual time, advanced one step at a time.

use std::collections::VecDeque;
use std::rc::Rc;

use gerrow_protocol::node::{Action, Outbox, TrafficClass};
use gerrow_protocol::wire::decode_unauthenticated;
use gerrow_record::{CommandSpec, FRAME_NS, Frame, Process};

use crate::adversary::Adversary;
use crate::deviation::{Class, Deviation, OUTAGE_FRAMES};
use crate::host::{Datagram, Disk, Host, Traffic};
use crate::invariants::{Goal, Invariants, Verdict};
use crate::scenario::Scenario;
use crate::trace::{describe_action, describe_step};
use crate::{HOP_NS, compute_hash, get_codec};

/// Frame 0 of every scenario. Periodic heartbeats were sent in the frame before. That frame is not one of the
/// 1 in 16 that `surfaces` confirms to the channels, which would spare them the reset after a long outage.
const FIRST_FRAME: Frame = Frame(90_000_000_041);
/// From the cold start to frame 0: long enough for the timers to converge, and for clock rounds to become rare.
const WARM_UP_FRAMES: u64 = 200;
/// The most frames that a schedule continues after its window and any outage.
const TAIL_FRAMES: u64 = 10;
/// How long a starting gateway waits for a controller's log.
const GATEWAY_TIMEOUT_NS: i64 = 100 * FRAME_NS;

/// Steps that are due at the same time are taken in this order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Step {
    FrameStart,
    Arrival,
    Poll(Process),
    /// The adversary has read something new, or a frame has begun.
    Eavesdrop,
}

#[derive(Clone)]
pub struct World<'a> {
    pub scenario: &'a Scenario,
    pub now_ns: i64,
    next_step: Step,
    next_frame: Frame,
    pub hosts: [Host; gerrow_record::Topology::ONE_LANE.count_peers()],
    /// By arrival time, and then in the order of sending.
    in_flight: VecDeque<(i64, Datagram)>,
    /// What the client has submitted, with `ttl_ms`.
    submissions: Rc<Vec<(CommandSpec, u32)>>,
    pub adversary: Rc<Adversary>,
    is_eavesdrop_due: bool,
    pub invariants: Invariants,
    /// Kept only while a counterexample is replayed.
    pub trace: Option<Vec<String>>,
}

impl<'a> World<'a> {
    /// Returns a flying aircraft at the start of the scenario's window.
    pub fn start_scenario(scenario: &'a Scenario) -> Result<Self, String> {
        let next_frame = FIRST_FRAME - WARM_UP_FRAMES;
        let now_ns = next_frame.get_start_ns();
        let start_host = |index| {
            let process = Process::from_index(index).expect("index is below PEER_COUNT");
            Host::start_process(process, 0, Vec::new(), None, now_ns)
        };
        let mut world = Self {
            scenario,
            now_ns,
            next_step: Step::FrameStart,
            next_frame,
            hosts: std::array::from_fn(start_host),
            in_flight: VecDeque::new(),
            submissions: Rc::default(),
            adversary: Rc::default(),
            is_eavesdrop_due: false,
            invariants: Invariants::new(scenario.liars),
            trace: None,
        };
        while world.get_frame() < FIRST_FRAME {
            world.take_step()?;
        }
        if !world.is_settled() {
            return Err(format!("the aircraft does not fly {WARM_UP_FRAMES} frames after a cold start"));
        }
        while !world.is_in_window() {
            world.take_step()?;
        }
        world.invariants.goals.clear();
        Ok(world)
    }

    pub fn get_frame(&self) -> Frame {
        Frame::from_time_ns(self.now_ns)
    }

    pub fn get_next_step(&self) -> Step {
        self.next_step
    }

    pub fn get_host(&self, process: Process) -> &Host {
        &self.hosts[process.get_index()]
    }

    fn get_host_mut(&mut self, process: Process) -> &mut Host {
        &mut self.hosts[process.get_index()]
    }

    pub fn get_arriving_datagram(&self) -> &Datagram {
        &self.in_flight[0].1
    }

    /// Returns whether the schedule may deviate now.
    pub fn is_in_window(&self) -> bool {
        (FIRST_FRAME + self.scenario.window.start..self.get_window_end()).contains(&self.get_frame())
    }

    fn get_window_end(&self) -> Frame {
        FIRST_FRAME + self.scenario.window.end
    }

    /// Returns, at a frame boundary, whether the aircraft flies, every command is final and no fault is in progress.
    fn is_settled(&self) -> bool {
        let is_idle = |host: &Host| {
            host.paused_until_ns.is_none() && !host.is_isolated(self.now_ns) && host.pending_writes.is_empty()
        };
        self.invariants.last_applied_frame == Some(self.get_frame() - 1)
            && self.invariants.iter_open_ids().next().is_none()
            && self.in_flight.is_empty()
            && self.hosts.iter().all(is_idle)
    }

    /// Returns, at a frame boundary, whether the schedule ends here.
    pub fn is_finished(&self) -> bool {
        let (frame, window_end) = (self.get_frame(), self.get_window_end());
        let outage_frames = if self.scenario.classes.contains(&Class::Outage) { OUTAGE_FRAMES } else { 0 };
        frame >= window_end + outage_frames + TAIL_FRAMES || frame >= window_end && self.is_settled()
    }

    /// Identifies the state at a frame boundary. Within a frame, the machines' rate limits would be missing from it.
    pub fn compute_state_hash(&self) -> u128 {
        let adversary = self.is_in_window().then_some(&self.adversary);
        compute_hash(&(self.now_ns, &self.hosts, &self.in_flight, adversary, &self.invariants))
    }

    fn extend_trace(&mut self, describe: impl FnOnce(&Self) -> Option<String>) {
        if let Some(mut trace) = self.trace.take() {
            let frame_index = self.get_frame().count_since(FIRST_FRAME);
            let offset_ms = (self.now_ns % FRAME_NS) as f64 / 1e6;
            trace.extend(describe(self).map(|line| format!("frame {frame_index} +{offset_ms:4.1} ms  {line}")));
            self.trace = Some(trace);
        }
    }

    /// Takes the next step of the default schedule.
    pub fn take_step(&mut self) -> Verdict {
        match self.next_step {
            Step::FrameStart => self.start_frame()?,
            Step::Arrival => {
                let (datagram, now_ns) = (self.take_datagram(), self.now_ns);
                self.get_host_mut(datagram.receiver).receive_datagram(datagram, now_ns);
            }
            Step::Poll(process) => self.poll_process(process, true)?,
            Step::Eavesdrop => self.is_eavesdrop_due = false,
        }
        self.select_next_step();
        Ok(())
    }

    /// Takes `deviation`, which is one of [`crate::deviation::list_deviations`], before the next step.
    pub fn take_deviation(&mut self, deviation: &Deviation) -> Verdict {
        self.extend_trace(|world| Some(format!("DEVIATION at {}: {deviation:?}", describe_step(world))));
        self.apply_deviation(deviation)?;
        self.select_next_step();
        Ok(())
    }

    fn select_next_step(&mut self) {
        // Skipping the datagrams that are lost anyway keeps the search from branching on them.
        while let Some(&(arrival_ns, Datagram { receiver, .. })) = self.in_flight.front()
            && self.get_host(receiver).is_isolated(arrival_ns)
        {
            self.in_flight.pop_front();
        }
        let polls = self.hosts.iter().map(|host| (host.get_due_ns(), Step::Poll(host.process)));
        let arrival = self.in_flight.front().map(|&(arrival_ns, _)| (arrival_ns, Step::Arrival));
        let eavesdrop = self.is_eavesdrop_due.then_some((self.now_ns, Step::Eavesdrop));
        let frame_start = (self.next_frame.get_start_ns(), Step::FrameStart);
        (self.now_ns, self.next_step) = polls.chain(arrival).chain(eavesdrop).fold(frame_start, Ord::min);
    }

    fn start_frame(&mut self) -> Verdict {
        let (frame, now_ns) = (self.next_frame, self.now_ns);
        self.next_frame = frame + 1;
        self.invariants.start_frame();
        for host in &mut self.hosts {
            host.isolated_until_ns.take_if(|until_ns| *until_ns <= now_ns);
        }
        if self.is_adversary_listening() {
            Rc::make_mut(&mut self.adversary).start_frame(frame);
            self.is_eavesdrop_due = true;
        }
        let mut script = self.scenario.script.iter().filter(|(offset, _)| FIRST_FRAME + *offset == frame);
        script.try_for_each(|(_, deviation)| self.apply_deviation(deviation))
    }

    fn is_adversary_listening(&self) -> bool {
        !self.scenario.liars.is_empty() && (FIRST_FRAME - 2..self.get_window_end()).contains(&self.get_frame())
    }

    fn apply_deviation(&mut self, deviation: &Deviation) -> Verdict {
        let now_ns = self.now_ns;
        match *deviation {
            Deviation::Lose => _ = self.take_datagram(),
            Deviation::Delay { delay_ns } => {
                let datagram = self.take_datagram();
                self.schedule_arrival(datagram, delay_ns);
            }
            Deviation::Duplicate { delay_ns } => self.schedule_arrival(self.get_arriving_datagram().clone(), delay_ns),
            Deviation::Isolate { process, duration_ns } => {
                self.get_host_mut(process).isolated_until_ns = Some(now_ns + duration_ns);
                self.apply_resubmission_exceptions();
            }
            Deviation::Pause { process, duration_ns } => {
                self.get_host_mut(process).paused_until_ns = Some(now_ns + duration_ns);
            }
            Deviation::DelaySync { process, delay_ns } => {
                self.get_host_mut(process).pending_writes[0].0 = now_ns + delay_ns
            }
            Deviation::Restart(process, disk) => self.restart_process(process, disk),
            Deviation::RestartDuringPoll(process, disk) => {
                self.poll_process(process, false)?;
                self.restart_process(process, disk);
            }
            Deviation::Forge(ref forgery) => {
                let (sender, receivers, mut outbox) =
                    (forgery.sender, forgery.receivers.iter().copied(), Outbox::default());
                get_codec(sender).send_message(now_ns, receivers, TrafficClass::Prompt, &forgery.message, &mut outbox);
                for action in outbox.actions {
                    let Action::Send { receiver, class, datagram } = action else { unreachable!("a codec only sends") };
                    let bytes = outbox.bytes[datagram].into();
                    self.schedule_arrival(Datagram { sender, receiver, class, traffic: Traffic::Forgery, bytes }, 0);
                }
            }
            Deviation::Cancel(ref id) => {
                self.get_host_mut(Process::GATEWAY).call_uplink(now_ns, |uplink| uplink.cancel_command(id));
            }
            Deviation::Submit { ref order, ttl_ms } => {
                Rc::make_mut(&mut self.submissions).push((order.clone(), ttl_ms));
                self.submit_order(order, ttl_ms);
            }
        }
        Ok(())
    }

    fn take_datagram(&mut self) -> Datagram {
        self.in_flight.pop_front().expect("the next step is an arrival").1
    }

    fn schedule_arrival(&mut self, datagram: Datagram, delay_ns: i64) {
        let arrival_ns = self.now_ns + delay_ns;
        let index = self.in_flight.partition_point(|&(other_ns, _)| other_ns <= arrival_ns);
        self.in_flight.insert(index, (arrival_ns, datagram));
    }

    /// Deduplicates by ID, as the gateway's driver does.
    fn submit_order(&mut self, order: &CommandSpec, ttl_ms: u32) {
        let (now_ns, gateway) = (self.now_ns, self.get_host_mut(Process::GATEWAY));
        if !gateway.has_id_on_disk(&order.id) {
            let result = gateway.call_uplink(now_ns, |uplink| {
                uplink.submit_command(now_ns, gerrow_protocol::uplink::Submission::new(order.clone(), ttl_ms, 0))
            });
            result.expect("a scenario has few commands");
            self.invariants.accept_order(order);
        }
    }

    /// After a restart of the gateway, the client submits every command again.
    fn restart_process(&mut self, process: Process, disk: Disk) {
        if (process, disk) == (Process::SURFACES, Disk::Empty) {
            // The flight record is lost with the disk.
            self.invariants.last_recorded_frame = None;
        }
        let last_recorded_frame = self.invariants.last_recorded_frame.filter(|_| process == Process::SURFACES);
        self.hosts[process.get_index()].restart_process(disk, last_recorded_frame, self.now_ns);
        self.apply_resubmission_exceptions();
        if process == Process::GATEWAY {
            self.submissions.clone().iter().for_each(|(order, ttl_ms)| self.submit_order(order, *ttl_ms));
        }
    }

    fn apply_resubmission_exceptions(&mut self) {
        let healthy_hosts = self.hosts.iter().filter(|host| !self.scenario.liars.contains(&host.process));
        let is_unreachable =
            |host: &Host| host.process.is_computer() && host.is_isolated(self.now_ns + GATEWAY_TIMEOUT_NS);
        self.invariants.forget_ids(|id| {
            let mut holders = healthy_hosts.clone().filter(|host| host.has_history_on_disk(id)).peekable();
            match holders.peek() {
                None => Some(Goal::ResubmissionForgotten),
                Some(_) => holders.all(is_unreachable).then_some(Goal::ResubmissionUnreachable),
            }
        });
    }

    fn poll_process(&mut self, process: Process, may_send: bool) -> Verdict {
        let (now_ns, frame) = (self.now_ns, self.get_frame());
        let may_send = may_send && !self.get_host(process).is_isolated(now_ns);
        let outbox = self.get_host_mut(process).poll_machine(now_ns);
        for action in outbox.actions {
            self.extend_trace(|_| describe_action(&action).map(|line| format!("{process}: {line}")));
            match action {
                Action::Send { .. } if !may_send => {}
                Action::Send { receiver, class, datagram } => {
                    self.send_datagram(process, receiver, class, &outbox.bytes[datagram])
                }
                Action::Record(event) => self.invariants.check_event(process, event, frame)?,
                Action::Actuate(actuation) => self.invariants.check_actuation(actuation)?,
                Action::Append(entry) => self.get_host_mut(process).append_entry(entry, now_ns),
                Action::Rewrite(_) => unreachable!("a scenario has too few commands for a log to be compacted"),
                Action::Journal(record) => {
                    self.get_host_mut(process).store_record(&record);
                    self.invariants.check_report(&record, frame)?;
                }
            }
        }
        Ok(())
    }

    fn send_datagram(&mut self, sender: Process, receiver: Process, class: TrafficClass, bytes: &[u8]) {
        let (_, message) = decode_unauthenticated(bytes).expect("every datagram decodes");
        let traffic = Traffic::classify_message(&message);
        if self.is_adversary_listening() {
            self.is_eavesdrop_due |= Rc::make_mut(&mut self.adversary).observe_message(sender, message);
        }
        self.schedule_arrival(Datagram { sender, receiver, class, traffic, bytes: bytes.into() }, HOP_NS);
    }
}
