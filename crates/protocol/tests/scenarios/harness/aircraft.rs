//! The event loop, and the faults that a test can cause.

use std::collections::BTreeMap;
use std::mem;
use std::sync::Arc;

use gerrow_law::{Law, create_reference_law};
use gerrow_protocol::OnboardNode;
use gerrow_protocol::config::{BootId, Fingerprint, NodeConfig, Tuning};
use gerrow_protocol::message::{FrameRecord, Message, Status};
use gerrow_protocol::node::{Action, Actuation, Outbox, SensorDriver, TrafficClass, Wakeup};
use gerrow_protocol::uplink::{AircraftStatus, Uplink};
use gerrow_protocol::wire::{Codec, decode_unauthenticated};
use gerrow_record::{CommandAction, CommandSpec, CommandState, Digest, Event, FRAME_NS, Frame, Process, Sequence};

use super::history::History;
use super::host::{Disk, Host, Machine, NoisyTransducer};
use super::{HOP_NS, MILLISECOND_NS, Packet, get_keys, hash_integer};

/// A frame of the year 2027.
const DEFAULT_FIRST_FRAME: Frame = Frame(90_000_000_000);
const START_TIMEOUT_FRAMES: u64 = 500;

type Filter = Box<dyn FnMut(Packet) -> Vec<Packet>>;

pub struct Aircraft {
    pub history: History,
    /// Every message that a state machine has sent, before the filters.
    pub traffic: Vec<Packet>,
    /// The least `last_sequence` that a starting gateway reads from its journal.
    pub first_sequence: Sequence,
    /// The law of each process that starts from now on.
    pub law: Arc<dyn Law>,
    /// The tuning of each process that starts from now on.
    pub tuning: Tuning,
    hosts: [Host; gerrow_record::Topology::ONE_LANE.count_peers()],
    now_ns: i64,
    /// Wall time minus virtual time.
    epoch_ns: i64,
    /// The frame time of `surfaces` minus virtual time.
    frame_offset_ns: i64,
    in_flight: BTreeMap<(i64, u64), (Process, TrafficClass, Vec<u8>)>,
    datagram_count: u64,
    boot_count: u64,
    filters: Vec<Filter>,
    airframe: gerrow_airframe::SimulatedAirframe,
}

impl Aircraft {
    /// Returns an aircraft with no running process, whose wall clocks are at `first_frame`.
    pub fn new_at(first_frame: Frame) -> Self {
        Self {
            history: History::default(),
            traffic: Vec::new(),
            first_sequence: Sequence(0),
            hosts: Default::default(),
            law: create_reference_law(),
            tuning: Tuning::default(),
            now_ns: 0,
            epoch_ns: first_frame.get_start_ns(),
            frame_offset_ns: first_frame.get_start_ns(),
            in_flight: BTreeMap::new(),
            datagram_count: 0,
            boot_count: 0,
            filters: Vec::new(),
            airframe: gerrow_airframe::SimulatedAirframe::new(
                create_reference_law().get_description(),
                <_>::default(),
                0,
                0,
                first_frame,
            )
            .unwrap(),
        }
    }

    pub fn new_stopped() -> Self {
        Self::new_at(DEFAULT_FIRST_FRAME)
    }

    /// Returns an aircraft that flies and accepts commands, 1 ms before a frame boundary.
    pub fn start_flying() -> Self {
        let mut aircraft = Self::new_stopped();
        aircraft.start_all();
        aircraft
    }

    /// Like [`Self::start_flying`], on a network where every message takes `hop_ns`.
    pub fn start_with_hop(hop_ns: i64) -> Self {
        let mut aircraft = Self::new_stopped();
        aircraft.rewrite_packets(move |packet| packet.delay_ns = hop_ns);
        aircraft.start_all();
        aircraft.run_frames(100);
        aircraft
    }

    /// Starts the processes that are not running, and waits until the aircraft flies and accepts commands.
    pub fn start_all(&mut self) {
        for process in Process::iter_peers() {
            if self.get_host(process).machine.is_none() {
                self.restart_process(process, Disk::Keep);
            }
        }
        self.wait_until(START_TIMEOUT_FRAMES, |aircraft| {
            aircraft.get_status().accepts_commands && aircraft.is_flying()
        });
        self.run_frames(10);
    }

    pub fn get_host(&mut self, process: Process) -> &mut Host {
        &mut self.hosts[process.get_index()]
    }

    pub fn kill_process(&mut self, process: Process) {
        let host = self.get_host(process);
        (host.machine, host.paused_until_ns, host.synced_write_count) = (None, 0, 0);
        host.inbox.clear();
        host.pending_writes.clear();
    }

    pub fn restart_process(&mut self, process: Process, disk: Disk) {
        self.kill_process(process);
        if disk == Disk::Empty {
            self.get_host(process).stored_entries.clear();
            self.history.journal.retain(|_| process != Process::GATEWAY);
        }
        if process == Process::SURFACES {
            // Applied records form one history for each boot.
            self.history.last_applied_digest = Digest::GENESIS;
        }
        self.boot_count += 1;
        let host = &mut self.hosts[process.get_index()];
        let local_ns = host.read_clock_ns(self.now_ns);
        let config = NodeConfig {
            keys: get_keys(process).clone(),
            fingerprint: Fingerprint::default(),
            tuning: self.tuning,
            boot: BootId(hash_integer(self.boot_count).to_le_bytes()),
            pid: self.boot_count as u32,
            clock_offset_ns: self.epoch_ns + self.now_ns + host.wall_clock_error_ns - local_ns,
            stored_entries: host.stored_entries.clone(),
            last_recorded_frame: self.history.last_recorded_frame.filter(|_| process == Process::SURFACES),
        };
        host.wakeup.deadline_ns = self.now_ns;
        host.machine = Some(if process == Process::GATEWAY {
            let mut journal = self.history.summarize_journal();
            journal.last_sequence = journal.last_sequence.max(self.first_sequence);
            Machine::Gateway(Box::new(Uplink::new(config, journal, local_ns)))
        } else {
            let is_sensor = Process::SENSORS.contains(&process);
            let transducer =
                is_sensor.then(|| std::rc::Rc::new(NoisyTransducer(process)) as std::rc::Rc<dyn SensorDriver>);
            Machine::Onboard(Box::new(OnboardNode::new(config, self.law.clone(), transducer, local_ns)))
        });
    }

    pub fn pause_process(&mut self, process: Process, duration_ns: i64) {
        self.get_host(process).paused_until_ns = self.now_ns + duration_ns;
    }

    pub fn step_clock(&mut self, process: Process, step_ns: i64) {
        self.get_host(process).clock_step_ns += step_ns;
        self.get_host(process).wakeup.deadline_ns = self.now_ns;
    }

    /// Adds a filter, which replaces each message by any number of messages.
    pub fn add_filter(&mut self, filter: impl FnMut(Packet) -> Vec<Packet> + 'static) {
        self.filters.push(Box::new(filter));
    }

    pub fn drop_packets(&mut self, mut predicate: impl FnMut(&Packet) -> bool + 'static) {
        self.add_filter(move |packet| if predicate(&packet) { vec![] } else { vec![packet] });
    }

    pub fn rewrite_packets(&mut self, mut rewrite: impl FnMut(&mut Packet) + 'static) {
        self.add_filter(move |mut packet| {
            rewrite(&mut packet);
            vec![packet]
        });
    }

    /// Drops each message with a probability of 1%, in a pattern that `seed` selects.
    pub fn drop_one_percent(&mut self, seed: u64) {
        let mut packet_index = seed << 32;
        self.drop_packets(move |_| {
            packet_index += 1;
            hash_integer(packet_index).is_multiple_of(100)
        });
    }

    pub fn clear_filters(&mut self) {
        self.filters.clear();
    }

    /// Sends a message with the keys of `sender`, past the filters.
    pub fn send_message(&mut self, sender: Process, receiver: Process, message: Message) {
        let sent_ns = self.get_frame_time_ns();
        self.send_packet(Packet { sender, receiver, class: TrafficClass::Prompt, sent_ns, delay_ns: HOP_NS, message });
    }

    pub fn send_packet(&mut self, Packet { sender, receiver, class, sent_ns, delay_ns, message }: Packet) {
        let mut outbox = Outbox::default();
        let codec = Codec { keys: get_keys(sender).clone(), fingerprint: Fingerprint::default() };
        codec.send_message(sent_ns, [receiver], class, &message, &mut outbox);
        self.datagram_count += 1;
        self.in_flight.insert((self.now_ns + delay_ns, self.datagram_count), (receiver, class, outbox.bytes));
    }

    /// Submits a command without the validation of the gateway's API.
    pub fn submit_order(&mut self, id: &str, action: CommandAction, value: Option<f32>, ttl_ms: u32) {
        let order = CommandSpec { id: id.parse().unwrap(), action, value };
        if !self.history.submitted_ids.contains(&order.id) {
            self.history.submitted_ids.push(order.id.clone());
        }
        if self.history.find_record(id).is_none() {
            self.call_gateway(|uplink, local_ns| {
                uplink.submit_command(local_ns, gerrow_protocol::uplink::Submission::new(order, ttl_ms, 0))
            })
            .unwrap();
            self.poll_process(Process::GATEWAY);
        }
    }

    pub fn release_cargo(&mut self, id: &str) {
        self.submit_order(id, CommandAction::ReleaseCargo, None, 10_000);
    }

    pub fn set_altitude(&mut self, id: &str, altitude_m: f32) {
        self.submit_order(id, CommandAction::SetAltitude, Some(altitude_m), 10_000);
    }

    pub fn get_status(&mut self) -> AircraftStatus {
        self.call_gateway(|uplink, local_ns| uplink.get_status(local_ns))
    }

    pub fn call_gateway<T>(&mut self, call: impl FnOnce(&mut Uplink, i64) -> T) -> T {
        let host = &mut self.hosts[Process::GATEWAY.get_index()];
        let local_ns = host.read_clock_ns(self.now_ns);
        let Some(Machine::Gateway(uplink)) = &mut host.machine else { panic!("the gateway is not running") };
        call(uplink, local_ns)
    }

    pub fn get_frame_time_ns(&self) -> i64 {
        self.now_ns + self.frame_offset_ns
    }

    pub fn get_frame(&self) -> Frame {
        Frame::from_time_ns(self.get_frame_time_ns())
    }

    pub fn is_flying(&self) -> bool {
        self.history.applied_frames.contains(&self.get_frame())
    }

    /// Returns the last packet that a state machine sent and that satisfies `predicate`.
    pub fn find_packet(&self, predicate: impl Fn(&Packet) -> bool) -> Packet {
        self.traffic.iter().rfind(|packet| predicate(packet)).expect("no packet satisfies the predicate").clone()
    }

    pub fn get_surfaces_status(&self) -> Status {
        let Message::Status(status) = self.find_packet(|packet| matches!(packet.message, Message::Status(_))).message
        else {
            unreachable!()
        };
        status
    }

    pub fn get_applied_record(&self) -> FrameRecord {
        self.get_surfaces_status().sealed.expect("no record was applied").lock.record
    }

    pub fn get_active_controller(&self) -> Process {
        Process::CONTROLLERS[self.get_surfaces_status().deliveries.get_active_controller()]
    }

    /// Runs to 1 ms before the end of each of `frame_count` frames, and returns how many of them had no output.
    pub fn run_frames(&mut self, frame_count: u64) -> usize {
        let mut missed_count = 0;
        for _ in 0..frame_count {
            // The margin keeps a small clock correction from counting one frame twice.
            let phase_ns = (self.get_frame_time_ns() + 2 * MILLISECOND_NS).rem_euclid(FRAME_NS);
            self.run_for(FRAME_NS + MILLISECOND_NS - phase_ns);
            missed_count += usize::from(!self.is_flying());
        }
        missed_count
    }

    /// Runs until `condition` holds at the end of a frame, and returns how many frames that took.
    #[track_caller]
    pub fn wait_until(&mut self, timeout_frames: u64, mut condition: impl FnMut(&mut Self) -> bool) -> u64 {
        let is_done = |_: &u64| {
            self.run_frames(1);
            condition(self)
        };
        match (1..=timeout_frames).find(is_done) {
            Some(frame_count) => frame_count,
            None => panic!("the condition is still false after {timeout_frames} frames"),
        }
    }

    #[track_caller]
    pub fn wait_for_state(&mut self, id: &str, expected: CommandState, timeout_frames: u64) {
        self.wait_until(timeout_frames, |aircraft| aircraft.history.get_state(id) == Some(expected));
    }

    pub fn run_for(&mut self, duration_ns: i64) {
        let end_ns = self.now_ns + duration_ns;
        loop {
            let (poll_ns, index) = self.hosts.iter().map(Host::get_due_ns).zip(0..).min().unwrap();
            let arrival = self.in_flight.first_entry().filter(|entry| entry.key().0 <= poll_ns.min(end_ns));
            if let Some(((arrival_ns, _), (receiver, class, datagram))) = arrival.map(|entry| entry.remove_entry()) {
                self.now_ns = self.now_ns.max(arrival_ns);
                let host = &mut self.hosts[receiver.get_index()];
                host.inbox.extend(host.machine.is_some().then_some(datagram));
                if class == TrafficClass::Prompt || host.wakeup.on_background || receiver == Process::GATEWAY {
                    host.wakeup.deadline_ns = self.now_ns;
                }
            } else if poll_ns <= end_ns {
                self.now_ns = self.now_ns.max(poll_ns);
                self.poll_process(Process::from_index(index).unwrap());
            } else {
                self.now_ns = end_ns;
                self.airframe.check_timeout(self.get_frame());
                if self.airframe.take_events().count() > 0 {
                    self.history.surfaces_output = self.law.get_description().safe_output.clone();
                }
                return;
            }
        }
    }

    fn poll_process(&mut self, process: Process) {
        let host = &mut self.hosts[process.get_index()];
        let (local_ns, has_synced) = (host.read_clock_ns(self.now_ns), host.complete_writes(self.now_ns));
        let node = host.machine.as_mut().expect("only a running process is polled").get_node();
        let mut outbox = Outbox::default();
        for datagram in mem::take(&mut host.inbox) {
            node.handle_datagram(local_ns, &datagram, &mut outbox);
        }
        if has_synced {
            node.handle_synced(local_ns, host.synced_write_count, &mut outbox);
        }
        let wakeup = node.poll(local_ns, &mut outbox);
        assert!(wakeup.deadline_ns > local_ns, "{process} returned a deadline that is not after now_ns");
        host.wakeup =
            Wakeup { deadline_ns: self.now_ns.saturating_add(wakeup.deadline_ns.saturating_sub(local_ns)), ..wakeup };
        for action in outbox.actions {
            self.perform_action(process, action, &outbox.bytes);
        }
    }

    fn perform_action(&mut self, sender: Process, action: Action, bytes: &[u8]) {
        match action {
            Action::Send { receiver, class, datagram } => {
                let (header, message) = decode_unauthenticated(&bytes[datagram]).expect("a node's datagram decodes");
                let packet = Packet { sender, receiver, class, sent_ns: header.sent_ns, delay_ns: HOP_NS, message };
                self.traffic.push(packet.clone());
                let apply_filter =
                    |packets: Vec<_>, filter: &mut Filter| packets.into_iter().flat_map(filter).collect();
                for packet in self.filters.iter_mut().fold(vec![packet], apply_filter) {
                    self.send_packet(packet);
                }
            }
            Action::Record(event) => {
                if let (Process::SURFACES, Event::Clock { frame_time_ns }) = (sender, &event) {
                    self.frame_offset_ns = frame_time_ns - self.now_ns;
                }
                self.history.check_event(sender, event);
            }
            Action::Actuate(Actuation::Surfaces(actuation)) => {
                let local_ns = self.hosts[sender.get_index()].read_clock_ns(self.now_ns);
                self.airframe.handle_actuation(0, &actuation, local_ns);
                self.airframe.take_events().for_each(drop);
                self.history.surfaces_output = actuation.output;
                self.frame_offset_ns =
                    (actuation.frame + 1).get_start_ns() - (actuation.deadline_ns - local_ns + self.now_ns);
            }
            Action::Actuate(_) => self.history.discrete_actuation_count += 1,
            Action::Append(_) | Action::Rewrite(_) => {
                let host = &mut self.hosts[sender.get_index()];
                host.pending_writes.push_back((self.now_ns + host.fsync_ns, action));
            }
            Action::Journal(record) => self.history.store_record(*record),
        }
    }
}
