//! Three replicas' ports and their leader's interpreter, over a journal in memory whose commands execute in order.

use std::collections::HashMap;
use std::time::Duration;

use gerrow_api::ApiError;
use gerrow_protocol::journal_id::JournalId;
use gerrow_record::{CommandAction, CommandId, CommandSpec, CommandState};

use crate::{
    Arrival, ClientAddress, CommandFrame, CommandJournal, CommandPolicy, CommandSummary, Decision, HistoryState,
    Interpreter, LeaderRequest, LeaderResponse, Outcome, Port, PortSettings, Signing,
};

pub const STEP_MS: u64 = 10;
pub const START_UNIX_MS: u64 = 1_800_000_000_000;
pub const MAX_ALTITUDE_M: f32 = 10_000.0;

pub struct MemoryJournal {
    pub commands: Vec<CommandSummary>,
    pub values: HashMap<String, String>,
    /// Of every action but `fetched_action`, whose history is complete.
    pub history_state: HistoryState,
    pub fetched_action: Option<CommandAction>,
    /// A failover loses these, unless a submission commits them first.
    uncommitted_values: Vec<(String, String)>,
}

impl CommandJournal for MemoryJournal {
    fn list_commands(&self, aircraft: u32, action: CommandAction, limit: u32) -> Result<Vec<CommandSummary>, ApiError> {
        let matches =
            self.commands.iter().filter(|command| (command.aircraft, command.spec.action) == (aircraft, action));
        Ok(matches.rev().take(limit as usize).cloned().collect())
    }

    fn find_command(&self, id: &CommandId) -> Result<Option<CommandSummary>, ApiError> {
        Ok(self.commands.iter().find(|command| command.spec.id == *id).cloned())
    }

    fn get_history_state(&self, action: CommandAction) -> HistoryState {
        if self.fetched_action == Some(action) { HistoryState::Complete } else { self.history_state }
    }

    fn find_setting(&self, _: CommandAction) -> Option<gerrow_record::Argument> {
        None
    }

    fn find_value(&self, key: &str) -> Result<Option<String>, ApiError> {
        Ok(self.values.get(key).cloned())
    }

    fn put_value(&mut self, key: String, json: String) {
        self.uncommitted_values.push((key, json));
    }
}

pub struct SentDatagram {
    pub udp_port: u16,
    pub bytes: Vec<u8>,
}

struct ForwardedFrame {
    replica_index: usize,
    frame: CommandFrame,
    awaited_id: Option<CommandId>,
}

pub struct TestGateway {
    pub now_ms: u64,
    pub journal: MemoryJournal,
    pub executions: Vec<CommandSpec>,
    pub acceptance_times_ms: HashMap<CommandId, u64>,
    /// The state that each command gets, `latency_ms` after its acceptance.
    pub final_state: CommandState,
    pub latency_ms: u64,
    pub max_open_count: usize,
    /// Until when each replica's requests don't reach the leader.
    pub isolation_ends_ms: [u64; 3],
    /// The aircraft of each replica's port.
    aircraft: [u32; 3],
    ports: [Port; 3],
    journal_id: JournalId,
    term: u64,
    interpreter: Interpreter,
    forwarded_frames: Vec<ForwardedFrame>,
    /// The commands that only the aircraft has.
    unfetched_commands: Vec<CommandSummary>,
}

impl TestGateway {
    pub fn new(aircraft: [u32; 3], key: Option<[u8; 32]>, policy: CommandPolicy) -> Self {
        let create_port = |index: usize| {
            let other_receivers = aircraft.into_iter().filter(|&other| other != aircraft[index]).collect();
            let (aircraft, start_time) = (aircraft[index], Duration::from_millis(START_UNIX_MS - 1));
            let signing = key.map(|key| Signing::new(&key, aircraft, index as u8, start_time, 0));
            Port::new(PortSettings { aircraft, other_receivers, port_id: (index as u64) << 32, signing, policy })
        };
        let journal = MemoryJournal {
            commands: Vec::new(),
            values: HashMap::new(),
            history_state: HistoryState::Complete,
            fetched_action: None,
            uncommitted_values: Vec::new(),
        };
        Self {
            now_ms: START_UNIX_MS,
            journal,
            executions: Vec::new(),
            acceptance_times_ms: HashMap::new(),
            final_state: CommandState::Executed,
            latency_ms: 30,
            max_open_count: usize::MAX,
            isolation_ends_ms: [0; 3],
            aircraft,
            ports: std::array::from_fn(create_port),
            journal_id: JournalId(0),
            term: 0,
            interpreter: Interpreter::new(JournalId(0), 0),
            forwarded_frames: Vec::new(),
            unfetched_commands: Vec::new(),
        }
    }

    pub fn get_time(&self) -> Duration {
        Duration::from_millis(self.now_ms)
    }

    pub fn reload_aircraft(&mut self, aircraft: u32) {
        self.interpreter.invalidate_aircraft(aircraft);
    }

    pub fn change_leader(&mut self) {
        self.term += 1;
        self.journal.uncommitted_values.clear();
        self.interpreter = Interpreter::new(self.journal_id, self.term);
    }

    /// Only the commands that have an outcome can be fetched again.
    pub fn lose_journal(&mut self) {
        self.unfetched_commands.extend(self.journal.commands.drain(..).filter(|command| command.state.is_final()));
        self.journal.values.clear();
        self.journal.history_state = HistoryState::Fetching;
        self.journal_id.0 += 1;
        self.forwarded_frames.clear();
        let policy = CommandPolicy::AllCommands;
        let port_id = |index: usize| (self.journal_id.0 * 3 + index as u64) << 32;
        self.ports = std::array::from_fn(|index| {
            Port::new(PortSettings {
                aircraft: self.aircraft[index],
                other_receivers: Vec::new(),
                port_id: port_id(index),
                signing: None,
                policy,
            })
        });
        self.change_leader();
    }

    pub fn fetch_commands(&mut self) {
        self.unfetched_commands.iter().for_each(|command| self.interpreter.observe_commit(command.clone()));
        self.journal.commands.splice(..0, self.unfetched_commands.drain(..));
        self.journal.history_state = HistoryState::Complete;
    }

    pub fn submit_http_command(&mut self, action: CommandAction, value: Option<f32>) {
        let id = format!("{}-http-{}", self.journal_id, self.journal.commands.len()).parse().unwrap();
        self.accept_command(0, CommandSpec { id, action, value: value.into() }, "dispatch");
    }

    pub fn handle_datagram(&mut self, replica_index: usize, udp_port: u16, datagram: &[u8]) {
        // Each of a client's links has its own IP address.
        let address =
            ClientAddress { remote: ([10, 0, 0, replica_index as u8], udp_port).into(), local_ip: [0; 4].into() };
        let arrival = Arrival { address, time: self.get_time(), common_unix_ms: self.now_ms };
        for frame in self.ports[replica_index].handle_datagram(arrival.time, arrival, datagram, || None) {
            if self.aircraft[2] > 0 {
                let _ = self.call_leader(LeaderRequest::Announce(frame.clone()));
            }
            self.forwarded_frames.push(ForwardedFrame { replica_index, frame, awaited_id: None });
        }
    }

    pub fn broadcast_heartbeats(&mut self) {
        let now = self.get_time();
        let Decision::Respond(response) = self.call_leader(LeaderRequest::ListTickets { aircraft: 0 }) else {
            panic!()
        };
        for port in &mut self.ports {
            port.broadcast_heartbeat(now, None);
            port.handle_response(now, None, response.clone());
        }
    }

    pub fn take_datagrams(&mut self) -> Vec<SentDatagram> {
        let mut datagrams = Vec::new();
        for port in &mut self.ports {
            port.drain_datagrams(|address, bytes| {
                datagrams.push(SentDatagram { udp_port: address.remote.port(), bytes: bytes.to_vec() });
            });
        }
        datagrams
    }

    pub fn advance_time(&mut self, duration_ms: u64) {
        for _ in 0..duration_ms / STEP_MS {
            self.commit_values();
            for forwarded in std::mem::take(&mut self.forwarded_frames) {
                self.advance_frame(forwarded);
            }
            self.now_ms += STEP_MS;
            let open = self.journal.commands.iter_mut().filter(|command| command.state == CommandState::Queued);
            for command in open.filter(|command| command.acceptance_unix_ms + self.latency_ms <= self.now_ms) {
                (command.state, command.end_unix_ms) = (self.final_state, self.now_ms);
                self.executions.extend((command.state == CommandState::Executed).then(|| command.spec.clone()));
                self.interpreter.observe_commit(command.clone());
            }
        }
    }

    fn commit_values(&mut self) {
        self.journal.values.extend(self.journal.uncommitted_values.drain(..));
    }

    fn call_leader(&mut self, request: LeaderRequest) -> Decision {
        let now_ns = (self.now_ms - START_UNIX_MS) as i64 * 1_000_000;
        self.interpreter.handle_request(&mut self.journal, &request, now_ns).unwrap()
    }

    fn advance_frame(&mut self, mut forwarded: ForwardedFrame) {
        let is_connected = self.now_ms >= self.isolation_ends_ms[forwarded.replica_index];
        match is_connected.then(|| self.fetch_response(&forwarded)).flatten() {
            Some(LeaderResponse::Pending(id)) => forwarded.awaited_id = Some(id),
            Some(response) => {
                let now = self.get_time();
                return self.ports[forwarded.replica_index].handle_response(now, Some(&forwarded.frame), response);
            }
            None => {}
        }
        self.forwarded_frames.push(forwarded);
    }

    fn fetch_response(&mut self, ForwardedFrame { frame, awaited_id, .. }: &ForwardedFrame) -> Option<LeaderResponse> {
        let outcome = match awaited_id {
            Some(id) => {
                let state = self.journal.find_command(id).unwrap().unwrap().state;
                Ok((state != CommandState::Queued).then(|| Outcome { id: id.clone(), state, reason: None })?)
            }
            None => match self.call_leader(LeaderRequest::Interpret(frame.clone())) {
                Decision::Respond(response) => return Some(response),
                Decision::Hold => return None,
                Decision::Submit { spec, operator, .. } => {
                    Err(self.submit_command(frame.aircraft, spec, &operator).err()?.into())
                }
            },
        };
        let Decision::Respond(response) = self.call_leader(LeaderRequest::Conclude(frame.clone(), outcome)) else {
            panic!()
        };
        Some(response)
    }

    /// Also returns `Ok` for a submission that is held.
    fn submit_command(&mut self, aircraft: u32, spec: CommandSpec, operator: &str) -> Result<(), ApiError> {
        assert!(self.journal.find_command(&spec.id).unwrap().is_none(), "{} is submitted again", spec.id);
        let open_count = self.journal.commands.iter().filter(|command| command.state == CommandState::Queued).count();
        match self.journal.get_history_state(spec.action) {
            _ if spec.value.get_scalar() > Some(MAX_ALTITUDE_M) => {
                return Err(ApiError::Invalid("out of range".into()));
            }
            _ if open_count >= self.max_open_count => return Err(ApiError::Overloaded("no slot".into())),
            _ if self.journal_id.is_prefix_of(&spec.id) => self.accept_command(aircraft, spec, operator),
            HistoryState::Complete => self.accept_command(aircraft, spec, operator),
            HistoryState::Fetching => {}
            HistoryState::Incomplete => return Err(ApiError::Unavailable("the ID is unproven".into())),
        }
        Ok(())
    }

    fn accept_command(&mut self, aircraft: u32, spec: CommandSpec, operator: &str) {
        self.acceptance_times_ms.insert(spec.id.clone(), self.now_ms);
        let position = self.now_ms * 1000 + self.journal.commands.len() as u64;
        let command = CommandSummary::new(aircraft, spec, Some(operator), Some(position), self.now_ms);
        self.interpreter.observe_acceptance(command.clone());
        self.interpreter.observe_commit(command.clone());
        self.journal.commands.push(command);
        self.commit_values();
    }
}
