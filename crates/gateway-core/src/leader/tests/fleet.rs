//! A leader with mocked aircraft and a journal in memory, under virtual time.

use std::cell::Cell;
use std::collections::{BTreeMap, VecDeque};
use std::rc::Rc;

use gerrow_api::{ApiError, Command, CommandRequest};
use gerrow_law::ChainRecordId;
use gerrow_protocol::config::{BootId, NodeConfig};
use gerrow_protocol::keys::derive_key_rings;
use gerrow_protocol::message::ChainRecord;
use gerrow_protocol::node::Action;
use gerrow_record::{CommandAction, CommandId, CommandState, FRAME_NS, Frame, Process, Topology};
use gerrow_uplink::{CommandRecord, JournalId, JournalIdentity, JournalSummary, StoredRecord, Uplink};

use crate::events::AlertLatch;
use crate::journal::{Applied, Change, Committed, Journal, Transaction, ValueEdit};
use crate::leader::{Context, Leader, LeaderConfig, Output, Requester};
use crate::operation::{BatchOrder, Operation, Reply, SubmitRequest, Successors};
use crate::test_support::MockAircraft;
use crate::{MILLISECOND_NS, Time};

pub const JOURNAL_ID: JournalId = JournalId(7);

/// The client's end of one request.
#[derive(Clone, Default)]
pub struct Call {
    reply: Rc<Cell<Option<Result<Reply, ApiError>>>>,
    pub has_withdrawn: Rc<Cell<bool>>,
}

impl Call {
    pub fn take_reply(&self) -> Option<Result<Reply, ApiError>> {
        self.reply.take()
    }

    pub fn take_sequence_statuses(&self) -> Option<Vec<u16>> {
        let Ok(Reply::Sequence(results)) = self.take_reply()? else { panic!("the reply is no sequence") };
        Some(results.into_iter().map(|result| result.map_or_else(|error| error.get_status(), |_| 200)).collect())
    }

    pub fn take_status(&self) -> Option<u16> {
        Some(self.take_reply()?.map_or_else(|error| error.get_status(), |_| 200))
    }
}

impl Requester for Call {
    fn has_withdrawn(&self) -> bool {
        self.has_withdrawn.get()
    }
}

#[derive(Default)]
struct MemoryJournal {
    rows: BTreeMap<CommandId, (u32, CommandRecord)>,
    records: BTreeMap<(u32, ChainRecordId), ChainRecord>,
    values: BTreeMap<String, String>,
}

impl Journal for MemoryJournal {
    fn find_command(&self, id: &CommandId, _: Option<u32>) -> Result<Option<Command>, ApiError> {
        Ok(self.rows.get(id).map(|(aircraft, record)| Command::from_record(*aircraft, record.clone())))
    }

    fn list_commands(&self, aircraft: u32, action: CommandAction, limit: u32) -> Result<Vec<Command>, ApiError> {
        let rows = self.rows.values().filter(|row| (row.0, row.1.spec.action) == (aircraft, action));
        let mut commands: Vec<_> = rows.map(|(_, record)| Command::from_record(aircraft, record.clone())).collect();
        commands.sort_by_key(|command| std::cmp::Reverse(command.position));
        commands.truncate(limit as usize);
        Ok(commands)
    }

    fn find_record(&self, aircraft: u32, id: ChainRecordId) -> Result<Option<StoredRecord>, ApiError> {
        let find_row = |record: &ChainRecord| Some(self.rows.get(&record.get_spec()?.id)?.1.clone());
        Ok(self
            .records
            .get(&(aircraft, id))
            .map(|record| StoredRecord { command: find_row(record), record: record.clone() }))
    }

    fn find_value(&self, key: &str) -> Result<Option<String>, ApiError> {
        Ok(self.values.get(key).cloned())
    }
}

impl MemoryJournal {
    fn apply_transaction(&mut self, transaction: Transaction) -> Applied {
        let mut applied = Applied { edit_results: vec![true; transaction.edits.len()], ..Applied::default() };
        for write in transaction.writes {
            if let Change::Submitted { record, .. } | Change::Record(record) = write.change {
                let command = Command::from_record(write.aircraft, (*record).clone());
                applied.commands.push(Committed { command, first_new_stage: 0, is_current: true });
                self.rows.insert(write.id, (write.aircraft, *record));
            }
        }
        for change in transaction.chain_changes {
            self.records.extend(change.record.map(|record| ((change.aircraft, record.compute_mark()), record)));
        }
        for edit in transaction.edits {
            let ValueEdit::Put(values) = edit else { unreachable!("the tests only put values") };
            self.values.extend(values.into_iter().map(|value| (value.key, value.json)));
        }
        applied
    }
}

pub struct TestFleet {
    pub aircraft: Vec<MockAircraft>,
    /// The process to which no datagram gets through, with its aircraft.
    pub unreachable_process: Option<(usize, Process)>,
    /// The journal commits one transaction at a time, and needs this long for each of its writes.
    pub write_duration_ns: i64,
    leader: Leader<Call>,
    nodes: Vec<Uplink>,
    journal: MemoryJournal,
    /// Each with the end of its commit.
    commits: VecDeque<(i64, Transaction)>,
    now: Time,
}

impl TestFleet {
    /// Returns a gateway that has just started on an empty journal.
    pub fn new(aircraft_count: u32) -> Self {
        let (law, start_ns) = (gerrow_law::create_reference_law(), Frame(90_000_000_000).get_start_ns());
        let (envelope, initial_settings) = (law.get_description().envelope, law.get_description().initial_settings);
        let config = LeaderConfig {
            random_seed: 0,
            journal_id: JOURNAL_ID,
            epoch_start_ns: start_ns,
            envelope,
            initial_settings,
        };
        let (mut leader, mut nodes, mut aircraft) = (Leader::new(config, None), Vec::new(), Vec::new());
        let now = Time { monotonic_ns: start_ns, unix_us: start_ns as u64 / 1000 };
        for number in 0..aircraft_count {
            let keys = derive_key_rings(&[0; 32], number, Topology::ONE_LANE);
            let config = NodeConfig {
                keys: keys[Process::GATEWAY.get_index()].clone(),
                fingerprint: Default::default(),
                tuning: Default::default(),
                boot: BootId([2; 8]),
                pid: 0,
                clock_offset_ns: 0,
                stored_entries: Vec::new(),
                last_recorded_frame: None,
            };
            let summary = JournalSummary {
                identity: JournalIdentity::new(JOURNAL_ID),
                now_unix_ms: now.get_unix_ms(),
                ..Default::default()
            };
            leader.add_aircraft(number as usize, number, &summary, AlertLatch::new(number, None));
            nodes.push(Uplink::new(config, summary, start_ns));
            aircraft.push(MockAircraft::new(keys));
        }
        let (journal, commits) = Default::default();
        Self { aircraft, unreachable_process: None, write_duration_ns: 0, leader, nodes, journal, commits, now }
    }

    /// Returns a gateway that has verified every chain.
    pub fn start_flying(aircraft_count: u32) -> Self {
        let mut fleet = Self::new(aircraft_count);
        fleet.run_for_ms(2500);
        fleet
    }

    pub fn send_request(&mut self, operation: Operation) -> Call {
        let (call, mut context) =
            (Call::default(), Context { now: self.now, nodes: &mut self.nodes, journal: &self.journal });
        self.leader.handle_request(&mut context, operation, call.clone());
        call
    }

    pub fn submit_command(&mut self, aircraft: u32, id: &str, action: CommandAction) -> Call {
        self.submit_successor(aircraft, id, action, &[])
    }

    pub fn submit_successor(
        &mut self,
        aircraft: u32,
        id: &str,
        action: CommandAction,
        predecessor_ids: &[&str],
    ) -> Call {
        let predecessor_ids = predecessor_ids.iter().map(|id| id.parse().unwrap()).collect();
        self.submit_in_batch(aircraft, id, action, BatchOrder { predecessor_ids, ..BatchOrder::default() })
    }

    pub fn submit_in_batch(&mut self, aircraft: u32, id: &str, action: CommandAction, batch_order: BatchOrder) -> Call {
        let request = SubmitRequest { batch_order: Box::new(batch_order), ..self.create_request(aircraft, id, action) };
        self.send_request(Operation::Submit(request))
    }

    pub fn submit_sequence(&mut self, mut requests: Vec<SubmitRequest>, is_repeated: bool) -> Call {
        let first = requests.remove(0);
        let successors = Some(Box::new(Successors {
            requests,
            is_repeated,
            age: Default::default(),
            failed_requests: Default::default(),
        }));
        self.send_request(Operation::Submit(SubmitRequest { successors, ..first }))
    }

    pub fn create_request(&self, aircraft: u32, id: &str, action: CommandAction) -> SubmitRequest {
        let value = action.is_repeatable().then_some(180.0);
        let request = CommandRequest {
            id: id.into(),
            action: action.to_string(),
            value: value.into(),
            ..CommandRequest::default()
        };
        SubmitRequest { received_at_ms: self.now.get_unix_ms(), ..SubmitRequest::parse(aircraft, &request).unwrap() }
    }

    /// Stores the row of an earlier boot, which the uplink can't confirm.
    pub fn insert_row(&mut self, aircraft: u32, record: CommandRecord) {
        self.journal.rows.insert(record.spec.id.clone(), (aircraft, record));
    }

    pub fn find_row(&self, id: &str) -> Option<&CommandRecord> {
        self.journal.rows.get(&id.parse().unwrap()).map(|(_, record)| record)
    }

    pub fn get_state(&self, id: &str) -> Option<CommandState> {
        self.find_row(id).map(|record| record.state)
    }

    /// Counts all rows, and the executed ones.
    pub fn count_rows(&self) -> (usize, usize) {
        let executed = self.journal.rows.values().filter(|(_, record)| record.state == CommandState::Executed);
        (self.journal.rows.len(), executed.count())
    }

    pub fn run_for_ms(&mut self, duration_ms: u64) {
        (0..duration_ms).for_each(|_| self.run_millisecond());
    }

    fn run_millisecond(&mut self) {
        self.now = Time { monotonic_ns: self.now.monotonic_ns + MILLISECOND_NS, unix_us: self.now.unix_us + 1000 };
        let Self { leader, nodes, journal, commits, now, .. } = self;
        let now_ns = now.monotonic_ns;
        while let Some((_, transaction)) = commits.pop_front_if(|(end_ns, _)| *end_ns <= now_ns) {
            let applied = journal.apply_transaction(transaction);
            leader.handle_commit(&mut Context { now: *now, nodes, journal }, &applied);
        }
        let mut context = Context { now: *now, nodes, journal };
        for (index, aircraft) in self.aircraft.iter_mut().enumerate() {
            if now_ns % FRAME_NS == 0 {
                aircraft.run_frame(Frame::from_time_ns(now_ns));
            }
            for action in aircraft.outbox.actions.drain(..) {
                let Action::Send { datagram, .. } = action else { continue };
                leader.handle_datagram(&mut context, index, &aircraft.outbox.bytes[datagram]);
            }
            aircraft.outbox.clear();
        }
        while leader.get_deadline_ns() <= now_ns {
            leader.poll(&mut context);
            if let Some(transaction) = leader.start_commit(*now) {
                let start_ns = commits.back().map_or(now_ns, |&(end_ns, _)| end_ns);
                commits.push_back((start_ns + transaction.writes.len() as i64 * self.write_duration_ns, transaction));
            }
        }
        while let Some(output) = leader.pop_output() {
            match output {
                Output::Send(datagram) if Some((datagram.index, datagram.receiver)) != self.unreachable_process => {
                    self.aircraft[datagram.index].handle_datagram(now_ns, datagram.receiver, &datagram.bytes);
                }
                Output::Reply(call, result) => call.reply.set(Some(result)),
                Output::Send(_) | Output::Record { .. } => {}
            }
        }
    }
}
