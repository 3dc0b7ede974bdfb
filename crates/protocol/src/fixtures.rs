//! For unit tests: one process whose clock the test sets, and authentic messages of its peers.

use std::sync::LazyLock;

use gerrow_law::driver::Mark;
use gerrow_law::{Setpoints, create_reference_law};
use gerrow_record::{CommandAction, CommandSpec, Digest, Epoch, Event, Frame, Process, Sequence, Topology};

use crate::clock::{ClockOutput, FrameClock};
use crate::config::{BootId, Fingerprint, NodeConfig, Tuning};
use crate::context::{Context, Endpoint, Machine};
use crate::keys::{KeyRing, derive_key_rings};
use crate::message::{
    Ancestry, CertifiedRecord, Command, FrameRecord, Incarnation, Lock, LogEntry, Message, Outcome, SignedCommand,
    Status,
};
use crate::node::{Action, Actuation, Outbox, TrafficClass};
use crate::wire::{Codec, decode_unauthenticated};

/// The frame in which each test starts.
pub const FRAME: Frame = Frame(1000);
pub const EPOCH: Epoch = Epoch(900);
/// The boot of every process.
pub const BOOT: BootId = BootId(EPOCH.0.to_le_bytes());
/// It names both [`BOOT`] and [`EPOCH`], so it suits the commands of every actuator.
pub const INCARNATION: Incarnation = Incarnation(BOOT.0);
/// The parent of every command on its chain.
pub const PARENT: Mark = Mark { sequence: Sequence(0), digest: Digest([1; 16]) };

/// Returns the keys of a process of an aircraft with three lanes.
pub fn get_keys(process: Process) -> &'static KeyRing {
    static KEY_RINGS: LazyLock<Vec<KeyRing>> = LazyLock::new(|| derive_key_rings(&[0; 32], 0, Topology::THREE_LANES));
    &KEY_RINGS[process.get_index()]
}

pub fn create_config(process: Process) -> NodeConfig {
    NodeConfig {
        keys: get_keys(process).clone(),
        fingerprint: Fingerprint::default(),
        tuning: Tuning::default(),
        boot: BOOT,
        pid: 0,
        clock_offset_ns: 0,
        stored_entries: Vec::new(),
        last_recorded_frame: None,
    }
}

pub fn create_codec(process: Process) -> Codec {
    Codec { keys: get_keys(process).clone(), fingerprint: Fingerprint::default() }
}

pub fn create_spec(id: &str, action: CommandAction) -> CommandSpec {
    CommandSpec { id: id.parse().unwrap(), action, value: action.get_setpoint_index().map(|_| 100.0) }
}

/// Returns a command without a predecessor whose ID is its sequence number, and which expires at `FRAME + 20`.
pub fn create_command(sequence: u64, action: CommandAction) -> Command {
    Command {
        spec: create_spec(&sequence.to_string(), action),
        sequence: Sequence(sequence),
        ancestry: Ancestry::Parent(PARENT),
        expiry: FRAME + 20,
        is_last_version: true,
        predecessor: None,
        incarnation: INCARNATION,
    }
}

pub fn sign_command(command: Command) -> SignedCommand {
    SignedCommand::new(get_keys(Process::GATEWAY), command)
}

/// Returns an entry with the receipt of the command's actuator, if there is an `outcome`.
pub fn create_entry(command: Command, outcome: Option<Outcome>) -> LogEntry {
    let command = sign_command(command);
    match outcome {
        Some(outcome) => LogEntry::sign_outcome(get_keys(command.get_actuator()), command, outcome),
        None => LogEntry { command, receipt: None },
    }
}

pub fn create_execution(frame: Frame) -> Outcome {
    Outcome::Executed { bound_frame: frame, executed_frame: frame }
}

/// Returns a record of [`EPOCH`] without samples.
pub fn create_record(frame: Frame, parent: Digest) -> FrameRecord {
    FrameRecord {
        frame,
        epoch: EPOCH,
        parent,
        is_ordinary: false,
        inputs: Default::default(),
        state_digest: Digest::GENESIS,
        setpoints: Setpoints { altitude_m: 0.0, heading_deg: 0.0, airspeed_m_s: 0.0 },
        setpoint_history: Default::default(),
        output: Default::default(),
        sensor_flags: Default::default(),
    }
}

pub fn certify_record(record: FrameRecord) -> CertifiedRecord {
    CertifiedRecord { digest: record.compute_digest(), record, controller: 0 }
}

/// Returns the status of a lane that is locked on `lock`.
pub fn create_status(frame: Frame, lock: Option<FrameRecord>) -> Status {
    let lock = lock.map_or(Lock::Reported(EPOCH, None), |record| Lock::Chosen(certify_record(record)));
    Status { frame, repair_round: 0, lock, deliveries: Default::default() }
}

pub fn encode_datagram(sender: Process, receiver: Process, sent_ns: i64, message: &Message) -> Vec<u8> {
    let mut outbox = Outbox::default();
    create_codec(sender).send_message(sent_ns, [receiver], TrafficClass::Prompt, message, &mut outbox);
    outbox.bytes
}

/// Removes the messages to `receiver` from `outbox`, and returns them.
pub fn take_messages(outbox: &mut Outbox, receiver: Process) -> Vec<Message> {
    take_actions(&mut outbox.actions, |action| match action {
        Action::Send { receiver: actual, datagram, .. } if *actual == receiver => {
            Some(decode_unauthenticated(&outbox.bytes[datagram.clone()]).unwrap().1)
        }
        _ => None,
    })
}

/// Removes the actions for which `convert` returns a value, and returns those values.
pub fn take_actions<T>(actions: &mut Vec<Action>, convert: impl Fn(&Action) -> Option<T>) -> Vec<T> {
    let mut values = Vec::new();
    actions.retain(|action| convert(action).map(|value| values.push(value)).is_none());
    values
}

/// What surrounds a role's state machine. Its local time equals frame time.
pub struct TestProcess {
    pub endpoint: Endpoint,
    pub outbox: Outbox,
    /// A direct change is a step of the local clock.
    pub now_ns: i64,
}

impl TestProcess {
    /// Returns a process at the start of [`FRAME`].
    pub fn new(process: Process) -> Self {
        let endpoint = Endpoint {
            codec: create_codec(process),
            clock: create_clock(process, FRAME.get_start_ns()),
            tuning: Tuning::default(),
            boot: BOOT,
            law: create_reference_law(),
            peer_boots: Default::default(),
            is_heartbeat_due: false,
            costly_operations: Default::default(),
        };
        Self { endpoint, outbox: Outbox::default(), now_ns: FRAME.get_start_ns() }
    }

    pub fn create_context(&mut self) -> Context<'_> {
        Context::new(&mut self.endpoint, self.now_ns, &mut self.outbox)
    }

    /// Replaces the clock by a verified one at the start of `frame`.
    pub fn set_frame(&mut self, frame: Frame) {
        self.now_ns = frame.get_start_ns();
        self.endpoint.clock = create_clock(self.endpoint.codec.keys.get_process(), self.now_ns);
    }

    /// Passes `message` to `machine`, and polls it.
    pub fn deliver_message(&mut self, machine: &mut impl Machine, sender: Process, message: Message) {
        machine.handle_message(sender, message, &mut self.create_context());
        machine.poll(&mut self.create_context());
    }

    pub fn take_messages(&mut self, receiver: Process) -> Vec<Message> {
        take_messages(&mut self.outbox, receiver)
    }

    /// Removes the messages to `receiver`, and returns the sequence number and the outcome of each receipt in them.
    pub fn take_receipts(&mut self, receiver: Process) -> Vec<(u64, Outcome)> {
        let get_receipt = |message| match message {
            Message::Entry(entry) => Some((entry.get_sequence().0, entry.get_outcome()?)),
            _ => None,
        };
        self.take_messages(receiver).into_iter().filter_map(get_receipt).collect()
    }

    pub fn take_events(&mut self) -> Vec<Event> {
        take_actions(&mut self.outbox.actions, |action| match action {
            Action::Record(event) => Some(event.clone()),
            _ => None,
        })
    }

    pub fn take_actuations(&mut self) -> Vec<Actuation> {
        take_actions(&mut self.outbox.actions, |action| match action {
            Action::Actuate(actuation) => Some(actuation.clone()),
            _ => None,
        })
    }
}

/// Returns a verified clock whose frame time is `now_ns`.
pub fn create_clock(process: Process, now_ns: i64) -> FrameClock {
    let mut clock = FrameClock::new(process, Topology::THREE_LANES, BOOT, 0, now_ns);
    correct_clock(&mut clock, 0);
    assert!(clock.is_verified());
    clock
}

/// Runs a round in which every witness replies at once that it is `offset_ns` ahead.
pub fn correct_clock(clock: &mut FrameClock, offset_ns: i64) {
    if clock.is_verified() {
        clock.accept_hint();
    }
    let Some(ClockOutput::Probe(nonce)) = clock.poll_round(&mut Outbox::default()) else { panic!("no round is due") };
    for witness in clock.iter_witnesses() {
        clock.handle_reply(witness, nonce, clock.get_frame_time_ns() + offset_ns, true);
    }
    _ = clock.poll_round(&mut Outbox::default());
}
