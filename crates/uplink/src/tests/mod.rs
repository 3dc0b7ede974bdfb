//! A gateway whose aircraft the test plays.

mod envelope;
mod monitor;
mod outcomes;
mod provenance;
mod queue;
mod recovery;
mod setpoints;

use std::collections::BTreeMap;

use gerrow_law::driver::Mark;
use gerrow_record::reference::{CUT_FUEL_VALVE, RELEASE_CARGO, SET_ALTITUDE};
use gerrow_record::{CommandAction, CommandState, Digest, FRAME_NS, Sequence, Topology};

use super::*;
use gerrow_protocol::config::BootId;
use gerrow_protocol::fixtures::*;
use gerrow_protocol::message::{
    Ancestry, ChainRecord, Command, Incarnation, LaneReport, LogEntry, Outcome, RoleReport, SignedCommand,
};
use gerrow_protocol::node::Action;

const VALIDITY_FRAMES: u64 = 85;
const CHANNEL: Process = Process::CHANNELS[0];

/// Its local time, its Unix time and frame time are equal.
struct TestGateway {
    uplink: Uplink,
    outbox: Outbox,
    now_ns: i64,
    journal: BTreeMap<String, CommandRecord>,
    /// What each running process sends in every frame.
    heartbeats: BTreeMap<Process, Heartbeat>,
    records: BTreeMap<Mark, ChainRecord>,
    /// The mark of each device that replies to a request for it.
    marks: BTreeMap<Process, Option<Mark>>,
    /// The log of each controller that replies to a request for it. Each entry is a head, in descending order.
    logs: BTreeMap<Process, Vec<ChainEntry>>,
    /// The messages to which the aircraft has not replied.
    sent: Vec<(Process, Message)>,
}

fn create_heartbeat(process: Process) -> Heartbeat {
    let surfaces = LaneReport {
        frame: FRAME,
        first_epoch: Some(EPOCH),
        summary: Some(create_record(FRAME, Digest::GENESIS).create_summary(Digest::GENESIS)),
        applied: Some(create_record(FRAME, Digest::GENESIS)),
        safe_state: false,
        is_surface_silent: false,
        is_storage_failing: false,
        sensor_faults: Default::default(),
        active_controller: 0,
        recent_applied: 0,
        missed_frames: None,
    };
    Heartbeat {
        echo: None,
        boot: BOOT,
        counter: 0,
        nonce: 0,
        pid: 0,
        is_record_failing: false,
        synchronized: true,
        is_stopping: false,
        peer_lateness_ms: None,
        silent_peers: Default::default(),
        report: process.get_lane().map_or(
            RoleReport::DiscreteActuator {
                memory_id: Some(gerrow_law::MemoryId(INCARNATION.0)),
                is_device_silent: false,
            },
            |_| RoleReport::Surfaces(Box::new(surfaces)),
        ),
        observations: Default::default(),
    }
}

/// Returns `journal` as a new leader reads it, after an earlier one has verified every chain.
fn complete_journal(journal: JournalSummary) -> JournalSummary {
    let chain = StoredChain {
        head: Some(PARENT),
        state: ChainState { verified_journal_id: Some(journal.identity.journal_id), ..Default::default() },
    };
    JournalSummary { chains: std::array::from_fn(|_| chain.clone()), ..journal }
}

impl TestGateway {
    /// Returns a gateway in [`FRAME`] that knows the boot of every process.
    fn new(journal: JournalSummary) -> Self {
        let now_ns = (FRAME - 2).get_start_ns();
        let records = journal.open.iter().map(|record| (record.spec.id.to_string(), record.clone())).collect();
        let journal = JournalSummary { now_unix_ms: (now_ns / MILLISECOND_NS) as u64, ..journal };
        let mut gateway = Self {
            uplink: Uplink::new(create_config(Process::GATEWAY), journal, now_ns),
            outbox: Outbox::default(),
            now_ns,
            journal: records,
            heartbeats: Topology::ONE_LANE
                .iter_onboard()
                .chain(Process::LANES)
                .map(|process| (process, create_heartbeat(process)))
                .collect(),
            records: BTreeMap::new(),
            marks: Process::ACTUATORS.map(|actuator| (actuator, None)).into(),
            logs: Process::CONTROLLERS.map(|controller| (controller, Vec::new())).into(),
            sent: Vec::new(),
        };
        gateway.run_frames(2);
        gateway
    }

    fn with_complete_journal() -> Self {
        Self::new(complete_journal(JournalSummary::default()))
    }

    fn get_unix_ms(&self) -> u64 {
        (self.now_ns / MILLISECOND_NS) as u64
    }

    fn get_signed(&self, id: &str) -> Option<Command> {
        self.journal[id].signed.clone().map(|command| command.body)
    }

    fn get_heartbeat(&mut self, process: Process) -> &mut Heartbeat {
        self.heartbeats.get_mut(&process).unwrap()
    }

    fn update_lanes(&mut self, update_report: impl Fn(usize, &mut LaneReport)) {
        for (index, lane) in Process::LANES.into_iter().enumerate() {
            let RoleReport::Surfaces(report) = &mut self.get_heartbeat(lane).report else { unreachable!() };
            update_report(index, report);
        }
    }

    fn create_submission(&self, id: &str, action: CommandAction) -> Submission {
        Submission::new(create_spec(id, action), DEFAULT_TTL_MS, self.get_unix_ms())
    }

    fn submit_action(&mut self, id: &str, action: CommandAction) {
        self.submit_command(self.create_submission(id, action));
    }

    fn submit_command(&mut self, submission: Submission) {
        self.uplink.submit_command(self.now_ns, submission).unwrap();
        self.poll_uplink();
    }

    fn receive_message(&mut self, sender: Process, message: &Message) {
        let datagram = encode_datagram(sender, Process::GATEWAY, self.now_ns, message);
        self.uplink.handle_datagram(self.now_ns, &datagram, &mut self.outbox);
    }

    fn poll_uplink(&mut self) {
        let mut find_record = |mark| {
            let find_row = |record: &ChainRecord| self.journal.get(record.get_spec()?.id.as_str()).cloned();
            Ok::<_, ()>(
                self.records
                    .get(&mark)
                    .map(|record| StoredRecord { record: record.clone(), command: find_row(record) }),
            )
        };
        self.uplink.read_journal(&mut self.outbox, &mut find_record).unwrap();
        _ = self.uplink.poll(self.now_ns, &mut self.outbox);
        let mut outbox = std::mem::take(&mut self.outbox);
        for process in get_keys(Process::GATEWAY).get_topology().iter_onboard() {
            for message in take_messages(&mut outbox, process) {
                self.answer_message(process, message);
            }
        }
        for action in outbox.actions {
            let (record, command) = match action {
                Action::Journal(command) => (None, Some(*command)),
                Action::JournalChain(write) => (write.record, write.command),
                _ => continue,
            };
            self.records.extend(record.map(|record| (record.compute_mark(), record)));
            let is_new = |row: &CommandRecord| {
                self.journal.get(row.spec.id.as_str()).is_none_or(|stored| row.supersedes(stored))
            };
            let command = command.filter(is_new);
            self.journal.extend(command.map(|command| (command.spec.id.to_string(), command)));
        }
    }

    fn answer_message(&mut self, process: Process, message: Message) {
        let actuator = process.get_lane().map_or(process, |_| Process::SURFACES);
        let reply = match (
            message,
            self.heartbeats.get_mut(&process),
            self.marks.get_mut(&actuator),
            self.logs.get(&process),
        ) {
            (Message::Challenge { nonce }, Some(heartbeat), ..) => return heartbeat.nonce = nonce,
            (Message::MarkRequest { nonce, raise }, _, Some(mark), _) => {
                *mark = raise.map(|raise| raise.record).max(*mark);
                Message::MarkReply { nonce, mark: *mark, unproven_memory: None }
            }
            (Message::HeadRequest { nonce, .. }, .., Some(log)) => Message::Heads {
                nonce,
                marks: Box::new(log.iter().map(|entry| entry.to_record().compute_mark()).collect()),
            },
            (Message::RecordRequest(_), .., Some(log)) => Message::Records(Box::new(log.iter().cloned().collect())),
            (Message::Inquiry { command, .. }, .., Some(_)) if command.is_probe() => Message::Denial(command),
            (Message::Records(entries), .., Some(_)) => {
                let marks = entries.iter().map(|entry| entry.to_record().compute_mark()).collect();
                self.sent.push((process, Message::Records(entries)));
                Message::RecordsHeld(Box::new(marks))
            }
            (message, ..) => return self.sent.push((process, message)),
        };
        self.receive_message(process, &reply);
    }

    /// Has `actuator` report another memory of its device.
    fn replace_memory(&mut self, actuator: Process, memory_id: [u8; 8]) {
        let memory_id = Some(gerrow_law::MemoryId(memory_id));
        self.get_heartbeat(actuator).report = RoleReport::DiscreteActuator { memory_id, is_device_silent: false };
    }

    fn run_frames(&mut self, frame_count: u64) {
        for _ in 0..frame_count {
            self.now_ns += FRAME_NS;
            self.heartbeats.values_mut().for_each(|heartbeat| heartbeat.counter += 1);
            for (process, mut heartbeat) in self.heartbeats.clone() {
                // Unless the test sets its report, a controller holds every record.
                if Process::CONTROLLERS.contains(&process)
                    && matches!(heartbeat.report, RoleReport::DiscreteActuator { .. })
                {
                    let head_sequences = self.uplink.chains.each_ref().map(Chain::get_head_sequence);
                    heartbeat.report =
                        RoleReport::Controller { excluded_channels: 0, head_sequences, lacks_parents: false };
                }
                self.receive_message(process, &Message::Heartbeat(heartbeat));
            }
            self.poll_uplink();
        }
    }

    /// Returns the number of frames after which `condition` first holds, or `None` if that is over 600.
    fn wait_until(&mut self, condition: impl Fn(&Self) -> bool) -> Option<u64> {
        (0..=600).find(|&frame_count| {
            self.run_frames(frame_count.min(1));
            condition(self)
        })
    }

    fn wait_for_rejection(&mut self, id: &str) -> Option<(u64, RejectionCause)> {
        self.wait_until(|gateway| gateway.journal[id].rejection_cause.is_some()).zip(self.journal[id].rejection_cause)
    }
}
