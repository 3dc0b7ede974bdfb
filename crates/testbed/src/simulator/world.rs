//! One aircraft's processes under virtual time: the counterpart of the Linux runtime.
//!
//! Each process knows when it wakes next, so the event loop is a minimum over 13 numbers, with no global queue. A
//! wake-up takes no virtual time; its cost is part of the hop delay and of the timer latency.

use std::cell::RefCell;
use std::mem;
use std::ops::Range;
use std::rc::Rc;

use gerrow_protocol::config::{BootId, Fingerprint, NodeConfig, guess_clock_offset_ns};
use gerrow_protocol::keys::derive_key_rings;
use gerrow_protocol::node::{Action, Actuation, Node, Outbox, TrafficClass};
use gerrow_record::{Event, FRAME_NS, Process, TimedEvent};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use super::disk::Write;
use super::ground::{Ground, HeldDatagram};
use super::host::{EPOCH_UNIX_NS, Host, HostClock};
use super::monitor::Monitor;
use super::{Generator, Simulation};
use crate::faults::{CommandTrigger, FaultState};
use crate::scenario::RestartDisk;
use gerrow_airframe::SimulatedAirframe;

/// From a send to the receiver's read, on loopback.
const HOP_DELAY_NS: Range<i64> = 70_000..130_000;
/// From a timer's expiry or a datagram's arrival to the read of the sockets, in which more datagrams may arrive.
const WAKE_LATENCY_NS: i64 = 25_000;
const TIMER_JITTER_NS: Range<i64> = 0..40_000;
/// From the creation of a process to its first poll.
const START_TIME_NS: Range<i64> = 1_000_000..8_000_000;

pub(super) struct World<'a> {
    simulation: &'a Simulation,
    aircraft: u32,
    pub now_ns: i64,
    pub random: Generator,
    hosts: [Host; gerrow_record::Topology::ONE_LANE.count_peers()],
    /// [`Host::get_wake_ns`] of each host.
    wake_times_ns: [i64; gerrow_record::Topology::ONE_LANE.count_peers()],
    airframe: Rc<RefCell<SimulatedAirframe>>,
    pub ground: Ground,
    pub monitor: Monitor,
    /// The start of the measured interval, while the scenario's disk faults apply.
    pub window_start_ns: Option<i64>,
    /// The process that is killed between two actions of one of its next outboxes.
    pub pending_kill: Option<Process>,
    /// The process that ran last, to which a panic is attributed.
    pub running_process: Process,
    outbox: Outbox,
    next_pid: u32,
    sink: &'a mut dyn FnMut(TimedEvent),
}

/// Why [`World::run_until`] returned.
pub(super) enum Interruption {
    Deadline,
    Trigger(CommandTrigger),
    /// The process of the pending kill has performed its last action.
    OutboxCut,
    Switchover,
}

impl<'a> World<'a> {
    pub fn new(simulation: &'a Simulation, aircraft: u32, sink: &'a mut dyn FnMut(TimedEvent)) -> Self {
        let scenario = &simulation.scenario;
        let secret = [scenario.seed, aircraft.into()].map(u64::to_le_bytes).concat();
        let mut random = Generator::from_seed(blake3::hash(&secret).into());
        let mut draw_choice = |choices: &[i64]| *choices.choose(&mut random).expect("no list of choices is empty");
        let max_wall_error_ns = draw_choice(&[0, 50_000_000, 50_000_000, 5_000_000_000]);
        let max_start_ns = draw_choice(&[0, FRAME_NS, 50 * FRAME_NS]);
        let hosts = <[_; _]>::try_from(derive_key_rings(&secret, aircraft, gerrow_record::Topology::ONE_LANE))
            .expect("one ring for each peer")
            .map(|keys| {
                let clock = HostClock::draw(max_wall_error_ns, &mut random);
                Host::new(keys, clock, scenario.get_link_state(), random.random_range(0..=max_start_ns))
            });
        let airframe = simulation.create_airframe(aircraft).expect("Simulation::new has created an airframe");
        Self {
            simulation,
            aircraft,
            now_ns: 0,
            random,
            wake_times_ns: hosts.each_ref().map(Host::get_wake_ns),
            hosts,
            airframe: Rc::new(RefCell::new(airframe)),
            ground: Ground::default(),
            monitor: Monitor::new(EPOCH_UNIX_NS),
            window_start_ns: None,
            pending_kill: None,
            running_process: Process::RUNNER,
            outbox: Outbox::default(),
            next_pid: 1,
            sink,
        }
    }

    /// Runs the processes until `deadline_ns`, or until something happens that the fault injector must know.
    pub fn run_until(&mut self, deadline_ns: i64) -> Interruption {
        loop {
            let wake_times_ns = self.wake_times_ns.iter().copied().enumerate();
            let (index, wake_ns) = wake_times_ns.min_by_key(|&(_, wake_ns)| wake_ns).expect("there are 13 hosts");
            let wake_ns = wake_ns.saturating_add(WAKE_LATENCY_NS);
            self.now_ns = self.now_ns.max(wake_ns.min(deadline_ns));
            if wake_ns > deadline_ns {
                return Interruption::Deadline;
            }
            if let Some(interruption) = self.wake_process(Process::from_index(index).expect("a host's index")) {
                return interruption;
            }
        }
    }

    pub fn record_event(&mut self, process: Process, event: Event) {
        self.monitor.observe_event(process, self.now_ns, &event);
        (self.sink)(TimedEvent { process, time_ns: self.now_ns, event });
    }

    pub fn add_count(&mut self, name: &str, increment: u64) {
        if increment > 0 {
            self.record_event(Process::RUNNER, Event::Counter { name: name.to_owned(), increment });
        }
    }

    /// Calls `change` with the host of `process` and the virtual time, and reschedules the host.
    pub fn change_host<T>(&mut self, process: Process, change: impl FnOnce(&mut Host, i64) -> T) -> T {
        let host = &mut self.hosts[process.get_index()];
        let result = change(host, self.now_ns);
        self.wake_times_ns[process.get_index()] = host.get_wake_ns();
        result
    }

    pub fn set_fault_states(&mut self, state: &FaultState) {
        for process in Process::iter_peers() {
            self.change_host(process, |host, now_ns| host.set_fault_state(now_ns, state.clone()));
        }
    }

    /// Every kill is a power loss: the host's unsynced writes may be lost.
    pub fn kill_process(&mut self, process: Process) {
        let lost_count = self.hosts[process.get_index()].disk.lose_unsynced_writes(self.now_ns, &mut self.random);
        self.add_count("simulator.unsynced_writes_lost", lost_count as u64);
        self.change_host(process, |host, _| host.kill_node());
    }

    pub fn restart_process(&mut self, process: Process, restart_disk: RestartDisk) {
        self.hosts[process.get_index()].disk.prepare_restart(restart_disk, &mut self.random);
        let start_time_ns = self.random.random_range(START_TIME_NS);
        self.change_host(process, |host, now_ns| host.deadline_ns = now_ns + start_time_ns);
    }

    /// Lets each process record what is still unrecorded.
    pub fn shut_down_processes(&mut self) {
        for process in Process::iter_peers() {
            let (host, mut outbox) = (&mut self.hosts[process.get_index()], Outbox::default());
            if let Some(node) = &mut host.node {
                node.shut_down(host.clock.read_monotonic_ns(self.now_ns), &mut outbox);
                self.perform_actions(process, &mut outbox);
            }
        }
    }

    fn start_process(&mut self, process: Process) {
        let Simulation { scenario, law, .. } = self.simulation;
        let host = &mut self.hosts[process.get_index()];
        let wall_minus_local_ns = host.clock.read_wall_ns(self.now_ns) - host.clock.read_monotonic_ns(self.now_ns);
        let pid = self.aircraft * 100_000 + self.next_pid;
        self.next_pid += 1;
        let config = NodeConfig {
            keys: host.keys.clone(),
            fingerprint: Fingerprint::default(),
            tuning: scenario.tuning,
            boot: BootId(self.random.random()),
            pid,
            clock_offset_ns: guess_clock_offset_ns(wall_minus_local_ns, self.aircraft, scenario.aircraft_count),
            stored_entries: host.disk.read_entries(),
            last_recorded_frame: self.monitor.last_recorded_frame.filter(|_| process == Process::SURFACES),
        };
        let mut client_events = Vec::new();
        let journal = (process == Process::GATEWAY).then(|| self.ground.open_journal(&host.disk, &mut client_events));
        host.start_node(self.now_ns, config, journal, law, &self.airframe, self.random.random());
        self.record_event(process, Event::Started { pid });
        client_events.into_iter().for_each(|event| self.record_event(Process::CLIENT, event));
    }

    fn wake_process(&mut self, process: Process) -> Option<Interruption> {
        self.running_process = process;
        if self.hosts[process.get_index()].node.is_none() {
            self.start_process(process);
        }
        let mut outbox = mem::take(&mut self.outbox);
        self.finish_fsync(process, &mut outbox);
        let trigger = self.poll_node(process, &mut outbox);

        let is_cut = self.pending_kill == Some(process)
            && trigger.is_none()
            && !outbox.actions.is_empty()
            && self.random.random();
        if is_cut {
            // The drivers send and commit after they have performed the other actions.
            outbox.actions.sort_by_key(|action| matches!(action, Action::Send { .. } | Action::Journal(_)));
            outbox.actions.truncate(self.random.random_range(0..=outbox.actions.len()));
            self.add_count("simulator.outboxes_cut", 1);
        }
        let previous_controller = self.monitor.active_controller;
        self.perform_actions(process, &mut outbox);
        self.outbox = outbox;
        if !is_cut {
            self.transmit_delayed_datagrams(process);
        }
        let (host, conditions) = (&mut self.hosts[process.get_index()], &self.simulation.scenario.disk);
        host.disk.start_fsync(self.now_ns, self.window_start_ns, conditions, &mut self.random);
        self.wake_times_ns[process.get_index()] = host.get_wake_ns();
        match trigger {
            Some(trigger) => Some(Interruption::Trigger(trigger)),
            None if is_cut => Some(Interruption::OutboxCut),
            None => (self.monitor.active_controller != previous_controller).then_some(Interruption::Switchover),
        }
    }

    /// Passes the waiting inputs to the node and polls it. Returns the trigger that fired, if any.
    fn poll_node(&mut self, process: Process, outbox: &mut Outbox) -> Option<CommandTrigger> {
        if process == Process::GATEWAY {
            let (uplink, local_ns) = self.hosts[process.get_index()].get_uplink(self.now_ns)?;
            let mut client_events = Vec::new();
            self.ground.accept_requests(uplink, local_ns, &mut client_events);
            client_events.into_iter().for_each(|event| self.record_event(Process::CLIENT, event));
        }
        let host = &mut self.hosts[process.get_index()];
        let host_ns = host.clock.read_monotonic_ns(self.now_ns);
        let node = host.node.as_mut()?;
        let drops = host.inbox.drain_datagrams(self.now_ns, |bytes| node.handle_datagram(host_ns, bytes, outbox));
        let wakeup = node.poll(host_ns, outbox);
        let timeout_ns = wakeup.deadline_ns.saturating_sub(host_ns);
        host.deadline_ns = timeout_ns.saturating_add(self.now_ns + self.random.random_range(TIMER_JITTER_NS));
        host.wakes_on_background = wakeup.on_background;
        let trigger = node.take_fired_trigger();
        self.add_count("simulator.receive_overflows", drops.overflow_count);
        self.add_count("simulator.peers_muted", drops.newly_muted_count);
        trigger
    }

    fn finish_fsync(&mut self, process: Process, outbox: &mut Outbox) {
        let host = &mut self.hosts[process.get_index()];
        let Some(fsync) = host.disk.finish_fsync(self.now_ns) else { return };
        if process == Process::GATEWAY {
            let records = host.disk.iter_records(fsync.writes.clone());
            let events: Vec<_> = records.filter_map(|record| self.ground.publish_record(record)).collect();
            events.into_iter().for_each(|event| self.record_event(Process::CLIENT, event));
            while let Some(held) = self.ground.held_datagrams.pop_front_if(|held| held.write_count <= fsync.writes.end)
            {
                self.deliver_datagram(process, held.receiver, held.class, held.delay_ns, &held.bytes);
            }
        } else if let Some(node) = &mut host.node {
            let write_count = (fsync.writes.end - host.disk.inherited_count) as u64;
            node.handle_synced(host.clock.read_monotonic_ns(self.now_ns), write_count, outbox);
        }
        let duration_ns = fsync.end_ns - fsync.start_ns;
        if duration_ns >= FRAME_NS {
            self.record_event(process, Event::SlowSync { duration_us: duration_ns as u64 / 1000 });
        }
    }

    fn perform_actions(&mut self, process: Process, outbox: &mut Outbox) {
        for action in outbox.actions.drain(..) {
            let writes = &mut self.hosts[process.get_index()].disk.writes;
            match action {
                Action::Send { receiver, class, datagram } => {
                    self.send_datagram(process, receiver, class, 0, &outbox.bytes[datagram]);
                }
                Action::Record(event) => self.record_event(process, event),
                Action::Actuate(Actuation::Surfaces(actuation)) => {
                    let arrival_ns = self.hosts[process.get_index()].clock.read_monotonic_ns(self.now_ns);
                    let mut airframe = self.airframe.borrow_mut();
                    airframe.handle_actuation(0, &actuation, arrival_ns);
                    airframe.take_events().for_each(drop);
                }
                Action::Actuate(Actuation::Unchecked(action)) => {
                    self.airframe.borrow_mut().apply_action(self.monitor.get_frame(self.now_ns), action);
                }
                Action::Actuate(Actuation::Discrete(_)) => {}
                Action::Append(entry) => writes.push(Write::Append(entry)),
                Action::Rewrite(entries) => writes.push(Write::Rewrite(entries)),
                Action::Journal(record) => {
                    writes.extend(self.ground.store_record(&record).then_some(Write::Journal(record)));
                }
            }
        }
        outbox.clear();
    }

    /// Sends what the scenario's links delay. Such datagrams stay in flight when their sender stops.
    fn transmit_delayed_datagrams(&mut self, process: Process) {
        loop {
            let host = &mut self.hosts[process.get_index()];
            let Some(datagram) = host.node.as_mut().and_then(|node| node.take_delayed_datagrams().next()) else {
                return;
            };
            let delay_ns = (datagram.due_ns - host.clock.read_monotonic_ns(self.now_ns)).max(0);
            self.send_datagram(process, datagram.receiver, datagram.class, delay_ns, &datagram.bytes);
        }
    }

    fn send_datagram(&mut self, sender: Process, receiver: Process, class: TrafficClass, delay_ns: i64, bytes: &[u8]) {
        let disk = &self.hosts[sender.get_index()].disk;
        if sender == Process::GATEWAY && disk.durable_count < disk.writes.len() {
            let (write_count, bytes) = (disk.writes.len(), bytes.to_vec());
            self.ground.held_datagrams.push_back(HeldDatagram { write_count, receiver, class, delay_ns, bytes });
        } else {
            self.deliver_datagram(sender, receiver, class, delay_ns, bytes);
        }
    }

    fn deliver_datagram(
        &mut self,
        sender: Process,
        receiver: Process,
        class: TrafficClass,
        delay_ns: i64,
        bytes: &[u8],
    ) {
        let arrival_ns = self.now_ns + delay_ns + self.random.random_range(HOP_DELAY_NS) - WAKE_LATENCY_NS;
        let class = if receiver == Process::GATEWAY { TrafficClass::Prompt } else { class };
        self.change_host(receiver, |host, now_ns| host.inbox.push_datagram(now_ns, sender, class, arrival_ns, bytes));
    }
}
