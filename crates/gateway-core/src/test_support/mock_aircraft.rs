//! The ground link of a healthy aircraft, which runs no frames and so costs a few microseconds for each.
//!
//! It sends authenticated heartbeats at the real rates, answers for its marks and logs, and binds and executes one
//! command in each frame.

use std::collections::{BTreeMap, HashSet};

use gerrow_law::{ChainRecordId, MemoryId, Setpoints, Values};
use gerrow_protocol::config::BootId;
use gerrow_protocol::keys::KeyRing;
use gerrow_protocol::message::{
    Binding, ChainEntry, FrameRecord, HEARTBEAT_TIME_UNIT_NS, Heartbeat, LaneReport, LogEntry, MarkPage, Message,
    Outcome, ProbeEcho, RoleReport, SignedCommand, compute_heartbeat_stagger_frames, get_chain_index,
};
use gerrow_protocol::node::{Outbox, TrafficClass};
use gerrow_protocol::wire::{Codec, peek_header};
use gerrow_record::{CommandId, Epoch, Frame, Process, Role, Sequence};

/// Of a channel. A controller and a lane send half as often, and the others a quarter.
const HEARTBEAT_INTERVAL_FRAMES: u64 = 10;
const MAX_RECEIPTS: usize = 128;

struct Peer {
    codec: Codec,
    heartbeat_count: u64,
    /// Of the gateway's last challenge.
    nonce: Option<u64>,
    /// The nonce and the arrival of the gateway's unanswered probe.
    probe: Option<(u64, i64)>,
}

pub struct MockAircraft {
    /// The datagrams to the gateway.
    pub outbox: Outbox,
    pub execution_count: usize,
    pub executed_ids: HashSet<CommandId>,
    /// By process index.
    peers: Vec<Peer>,
    frame_time_ns: i64,
    record: FrameRecord,
    /// By chain, of the device and of the controllers.
    marks: [Option<ChainRecordId>; 4],
    heads: [Option<ChainRecordId>; 4],
    pending: BTreeMap<Sequence, SignedCommand>,
    receipts: BTreeMap<Sequence, LogEntry>,
    settled_below: Sequence,
}

fn create_values(count: usize) -> Values {
    [3000.0, 90.0, 150.0].into_iter().chain(std::iter::repeat(0.125)).take(count).collect()
}

/// Returns the value whose every field is zero, empty or absent.
fn decode_zeros<T: serde::de::DeserializeOwned>() -> T {
    postcard::from_bytes(&[0; 1024]).expect("zeros encode a value")
}

fn find_chain_index(process: Process) -> usize {
    get_chain_index(process.get_lane().map_or(process, |_| Process::SURFACES))
}

impl MockAircraft {
    /// `keys` has one ring for each process index.
    pub fn new(keys: Vec<KeyRing>) -> Self {
        let create_peer = |keys| Peer {
            codec: Codec { keys, fingerprint: Default::default() },
            heartbeat_count: 0,
            nonce: None,
            probe: None,
        };
        let setpoints = Setpoints { altitude_m: 3000.0, heading_deg: 90.0, airspeed_m_s: 150.0 }.into();
        let mut record = FrameRecord { epoch: Epoch(1), setpoints, output: create_values(4), ..decode_zeros() };
        (record.inputs.samples.sensor_mask, record.selected_sample) = (0b111, create_values(7));
        Self {
            outbox: Outbox::default(),
            execution_count: 0,
            executed_ids: HashSet::new(),
            peers: keys.into_iter().map(create_peer).collect(),
            frame_time_ns: 0,
            record,
            marks: [None; 4],
            heads: [None; 4],
            pending: BTreeMap::new(),
            receipts: BTreeMap::new(),
            settled_below: Sequence(0),
        }
    }

    pub fn run_frame(&mut self, frame: Frame) {
        (self.record.frame, self.frame_time_ns) = (frame, frame.get_start_ns());
        self.pending.retain(|&sequence, command| command.body.expiry >= frame && sequence >= self.settled_below);
        let is_settled = |sequence| sequence < self.settled_below || self.receipts.contains_key(&sequence);
        if let Some(first) =
            self.pending.first_entry().filter(|first| first.get().body.predecessor.is_none_or(is_settled))
        {
            let command = first.remove();
            self.execute_command(command);
        }
        let phase = frame.0 + compute_heartbeat_stagger_frames(self.peers[0].codec.keys.get_aircraft());
        for index in (0..self.peers.len()).filter(|_| phase.is_multiple_of(HEARTBEAT_INTERVAL_FRAMES)) {
            let process = self.peers[index].codec.keys.get_process();
            let multiple = match process.get_role() {
                Role::Channel(_) => 1,
                Role::Controller(_) | Role::Surfaces => 2,
                _ => 4,
            };
            if phase.is_multiple_of(multiple * HEARTBEAT_INTERVAL_FRAMES) {
                self.send_heartbeat(process, TrafficClass::Background);
            }
        }
    }

    /// Ignores a datagram that is not authentic. `process` adopts the gateway's fingerprint.
    pub fn handle_datagram(&mut self, frame_time_ns: i64, process: Process, datagram: &[u8]) {
        let codec = &mut self.peers[process.get_index()].codec;
        let Some(header) = peek_header(datagram) else { return };
        (codec.fingerprint, self.frame_time_ns) =
            (header.fingerprint, frame_time_ns - frame_time_ns % HEARTBEAT_TIME_UNIT_NS);
        let Ok(authenticated) = codec.open_datagram(datagram) else { return };
        if let Some(reply) = self.handle_message(process, authenticated.message) {
            self.send_message(process, &reply);
        }
    }

    fn handle_message(&mut self, process: Process, message: Message) -> Option<Message> {
        match message {
            Message::Challenge { nonce } => {
                self.peers[process.get_index()].nonce = Some(nonce);
                self.send_heartbeat(process, TrafficClass::Prompt);
                None
            }
            Message::GroundProbe { nonce, .. } => {
                self.peers[process.get_index()].probe = Some((nonce, self.frame_time_ns));
                None
            }
            Message::MarkRequest { nonce, raise } => {
                let mark = &mut self.marks[find_chain_index(process)];
                *mark =
                    raise.filter(|raise| raise.last_frame >= self.record.frame).map(|raise| raise.record).max(*mark);
                Some(Message::MarkReply { nonce, mark: *mark, unproven_memory: None })
            }
            Message::HeadRequest { nonce, below } => {
                let heads = self.heads.into_iter().flatten().filter(|&head| below.is_none_or(|below| head < below));
                let mut marks: MarkPage = Box::new(heads.collect());
                marks.sort_by(|left, right| right.cmp(left));
                Some(Message::Heads { nonce, marks })
            }
            Message::RecordRequest(_) => Some(Message::Records(Default::default())),
            Message::Records(entries) => self.store_entries(&entries),
            Message::Uplink { command, settled_below } => {
                self.settled_below = self.settled_below.max(settled_below.sequence);
                if !self.receipts.contains_key(&command.body.sequence) {
                    self.pending.insert(command.body.sequence, command);
                }
                None
            }
            Message::Inquiry { command, invalidation } if process.is_actuator() => {
                let receipt = self.receipts.get(&command.body.sequence).cloned();
                receipt
                    .or_else(|| invalidation.map(|_| self.settle_command(command, Outcome::Closed)))
                    .map(Message::Entry)
            }
            _ => None,
        }
    }

    /// Returns a controller's confirmation of the verdicts among `entries`.
    fn store_entries(&mut self, entries: &[ChainEntry]) -> Option<Message> {
        let mut held = MarkPage::default();
        for entry in entries {
            let record = entry.to_record();
            let (head, id) = (&mut self.heads[get_chain_index(record.get_actuator())], record.compute_mark());
            *head = Some(id).max(*head);
            held.extend((entry.get_signed().is_none() && record.get_spec().is_some()).then_some(id));
        }
        (!held.is_empty()).then_some(Message::RecordsHeld(held))
    }

    fn execute_command(&mut self, command: SignedCommand) {
        let (actuator, frame, body) = (command.get_actuator(), self.record.frame, &command.body);
        for ids in [&mut self.marks, &mut self.heads] {
            ids[get_chain_index(actuator)] = Some(body.compute_mark()).max(ids[get_chain_index(actuator)]);
        }
        body.spec.apply_to(&mut self.record.setpoints);
        if let Some(index) = body.spec.action.get_setpoint_index() {
            self.record.setpoint_history.sequences[index] = body.sequence;
        }
        self.execution_count += 1;
        self.executed_ids.insert(body.spec.id.clone());
        for channel in Process::CHANNELS {
            let binding = Binding::new(&self.peers[channel.get_index()].codec.keys, frame, command.clone());
            self.send_message(channel, &Message::Binding(binding));
        }
        let outcome = Outcome::Executed { bound_frame: frame, executed_frame: frame };
        let receipt = Message::Entry(self.settle_command(command, outcome));
        for process in self.peers[0].codec.keys.get_topology().iter_actuator_processes(actuator) {
            self.send_message(process, &receipt);
        }
    }

    fn settle_command(&mut self, command: SignedCommand, outcome: Outcome) -> LogEntry {
        let (sequence, keys) = (command.body.sequence, &self.peers[command.get_actuator().get_index()].codec.keys);
        let receipt = LogEntry::sign_outcome(keys, command, outcome);
        self.pending.remove(&sequence);
        self.receipts.insert(sequence, receipt.clone());
        if self.receipts.len() > MAX_RECEIPTS {
            self.receipts.pop_first();
        }
        receipt
    }

    fn create_report(&self, process: Process) -> RoleReport {
        let FrameRecord { frame, parent, ref selected_sample, .. } = self.record;
        match process.get_role() {
            Role::Channel(_) => RoleReport::Channel {
                recent_votes: u64::MAX,
                law_failed: false,
                failed_epoch: None,
                failing_sequence: None,
            },
            Role::Controller(_) => {
                let head_sequences = self.heads.map(|head| head.map(|head| head.sequence).unwrap_or_default());
                RoleReport::Controller { excluded_channels: 0, lacks_parents: false, head_sequences }
            }
            Role::Sensor(_) => RoleReport::Sensor { sample: Some((frame, selected_sample.clone())), is_invalid: false },
            Role::Surfaces => RoleReport::Surfaces(Box::new(LaneReport {
                frame,
                first_epoch: Some(self.record.epoch),
                summary: Some(self.record.create_summary(parent)),
                applied: Some(self.record.clone()),
                recent_applied: u64::MAX,
                ..decode_zeros()
            })),
            _ => RoleReport::DiscreteActuator { memory_id: Some(MemoryId([1; 8])), is_device_silent: false },
        }
    }

    /// A process learns the gateway's fingerprint from its first challenge.
    fn send_heartbeat(&mut self, process: Process, class: TrafficClass) {
        let peer = &mut self.peers[process.get_index()];
        let Some(nonce) = peer.nonce else { return };
        peer.heartbeat_count += 1;
        let echo = peer.probe.take().map(|(nonce, arrival_ns)| ProbeEcho {
            nonce,
            delay_us: ((self.frame_time_ns - arrival_ns).max(0) / 1000) as u32,
        });
        let (counter, report) = (peer.heartbeat_count, self.create_report(process));
        let heartbeat = Heartbeat {
            boot: BootId([1; 8]),
            counter,
            nonce,
            pid: u32::MAX,
            synchronized: true,
            echo,
            report,
            ..decode_zeros()
        };
        let (codec, message) = (&self.peers[process.get_index()].codec, Message::Heartbeat(heartbeat));
        codec.send_message(self.frame_time_ns, [Process::GATEWAY], class, &message, &mut self.outbox);
    }

    fn send_message(&mut self, sender: Process, message: &Message) {
        let codec = &self.peers[sender.get_index()].codec;
        codec.send_message(self.frame_time_ns, [Process::GATEWAY], TrafficClass::Prompt, message, &mut self.outbox);
    }
}
