//! The leader's side of the adapter. Its memory lasts for one term, and no execution depends on an earlier leader's.

mod frames;
mod history;
mod journal;
mod parameter_order;
mod rules;
mod settings;
mod tickets;
mod timestamps;

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use gerrow_api::{ApiError, get_state_name};
use gerrow_law::TableContent;
use gerrow_protocol::journal_id::JournalId;
use gerrow_record::{CommandId, CommandSpec, CommandState};
use rand::SeedableRng;
use rand::rngs::StdRng;

use self::frames::{FrameLog, FrameState};
use self::history::History;
pub use self::journal::{CommandJournal, CommandSummary, HistoryState};
use self::parameter_order::ParameterOrder;
use self::rules::{MAX_LINK_DELAY_MS, Rules, Verdict};
use self::tickets::Tickets;
pub use self::tickets::format_tickets_key;
use self::timestamps::Timestamps;
use crate::forwarding::{CommandFrame, CommandResult, LeaderRequest, LeaderResponse, Outcome, Reply};
use crate::ids::format_operator;
use crate::request::{Request, iter_ticket_actions};

#[derive(Debug)]
#[must_use]
pub enum Decision {
    Respond(LeaderResponse),
    /// The gateway submits this before any other command, with the default time to live from `received_at_ms`. It repeats
    /// the request after the commit, or instead of repeating a submission that it holds.
    Submit {
        spec: CommandSpec,
        table: Option<TableContent>,
        operator: String,
        received_at_ms: u64,
        /// Less than the default time to live after `received_at_ms`, and not before it.
        issued_at_ms: u64,
    },
    /// The gateway repeats the request when [`HistoryState::Fetching`] may have ended.
    Hold,
}

#[derive(Clone)]
struct AircraftState {
    history: History,
    tickets: Tickets,
    frames: FrameLog,
    parameter_order: ParameterOrder,
}

#[derive(Clone)]
pub struct Interpreter {
    journal_id: JournalId,
    random: StdRng,
    timestamps: Timestamps,
    /// Only the aircraft whose ports have had a client in this term.
    aircraft: BTreeMap<u32, AircraftState>,
    /// The accepted commands that a read of the journal may not show yet.
    uncommitted: BTreeMap<CommandId, CommandSummary>,
}

impl Interpreter {
    /// `seed` is drawn for each term.
    pub fn new(journal_id: JournalId, seed: u64) -> Self {
        let random = StdRng::seed_from_u64(seed);
        Self {
            journal_id,
            random,
            timestamps: Timestamps::default(),
            aircraft: BTreeMap::new(),
            uncommitted: BTreeMap::new(),
        }
    }

    /// The gateway calls this for every command of any client, in the step in which it accepts that.
    pub fn observe_acceptance(&mut self, command: CommandSummary) {
        self.uncommitted.insert(command.spec.id.clone(), command.clone());
        self.update_history(command);
    }

    /// The gateway calls this for every committed change of any command, which includes the fetched ones.
    pub fn observe_commit(&mut self, command: CommandSummary) {
        self.uncommitted.remove(&command.spec.id);
        self.update_history(command);
    }

    /// The gateway calls this whenever it loads the aircraft from the journal, which a transfer fills without
    /// [`Self::observe_commit`].
    pub fn invalidate_aircraft(&mut self, aircraft: u32) {
        self.aircraft.remove(&aircraft);
        self.timestamps.invalidate_aircraft(aircraft);
    }

    fn update_history(&mut self, command: CommandSummary) {
        let Some(state) = self.aircraft.get_mut(&command.aircraft) else { return };
        if state.history.find_command(command.spec.action, &command.spec.id).is_none() {
            state.tickets.handle_new_command(&command);
        }
        state.history.insert_command(command);
    }

    /// `now_ns` is on a monotonic clock.
    pub fn handle_request(
        &mut self,
        journal: &mut dyn CommandJournal,
        request: &LeaderRequest,
        now_ns: i64,
    ) -> Result<Decision, ApiError> {
        match request {
            LeaderRequest::Announce(frame) => {
                let state = self.load_aircraft(journal, frame.aircraft)?;
                if state.frames.find_index(frame.id).is_none() && !state.frames.is_copy(frame, now_ns) {
                    state.add_frame(frame, now_ns);
                }
                Ok(Decision::Respond(LeaderResponse::IGNORED))
            }
            LeaderRequest::Interpret(frame) => self.interpret_frame(journal, frame, now_ns),
            LeaderRequest::Conclude(frame, outcome) => {
                self.conclude_frame(journal, frame, outcome, now_ns).map(Decision::Respond)
            }
            LeaderRequest::ChangeSetting(frame) => self.interpret_change(journal, frame),
            LeaderRequest::ListTickets { aircraft } => {
                let AircraftState { history, tickets, .. } = self.load_aircraft(journal, *aircraft)?;
                let publish_ticket = |action| (action, tickets.publish_ticket(journal, history, action));
                let tickets = iter_ticket_actions().map(publish_ticket).collect();
                Ok(Decision::Respond(LeaderResponse::Finished { reply: None, tickets }))
            }
        }
    }

    fn load_aircraft(&mut self, journal: &dyn CommandJournal, aircraft: u32) -> Result<&mut AircraftState, ApiError> {
        Ok(match self.aircraft.entry(aircraft) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => {
                let mut history = History::load_commands(journal, aircraft)?;
                for command in self.uncommitted.values().filter(|command| command.aircraft == aircraft) {
                    history.insert_command(command.clone());
                }
                let random = StdRng::from_rng(&mut self.random);
                let tickets = Tickets::load_tickets(journal, &history, aircraft, self.journal_id, random)?;
                entry.insert(AircraftState {
                    history,
                    tickets,
                    frames: FrameLog::default(),
                    parameter_order: ParameterOrder::default(),
                })
            }
        })
    }

    fn interpret_frame(
        &mut self,
        journal: &mut dyn CommandJournal,
        frame: &CommandFrame,
        now_ns: i64,
    ) -> Result<Decision, ApiError> {
        let frames = &self.load_aircraft(journal, frame.aircraft)?.frames;
        let known_index = frames.find_index(frame.id);
        if known_index.is_none() {
            let is_copy = frames.is_copy(frame, now_ns);
            match self.timestamps.admit_frame(journal, frame.into())? {
                _ if is_copy => return Ok(Decision::Respond(LeaderResponse::IGNORED)),
                Some(timestamp) => return Ok(Decision::Respond(LeaderResponse::StaleTimestamp(timestamp))),
                None => {}
            }
        }
        let (journal_id, other_receiver) = (self.journal_id, self.find_other_receiver(journal, frame, now_ns)?);
        let state = self.load_aircraft(journal, frame.aircraft)?;
        let index = known_index.unwrap_or_else(|| state.add_frame(frame, now_ns));
        let Some(verdict) = state.decide_frame(journal, journal_id, frame, index)? else {
            return Ok(Decision::Respond(LeaderResponse::IGNORED));
        };
        let reply = match (verdict, other_receiver) {
            (Verdict::Hold, _) => return Ok(Decision::Hold),
            (Verdict::Join { id, denial }, _) => {
                state.frames.set_state(index, FrameState::Joined { id: id.clone(), denial });
                return Ok(Decision::Respond(LeaderResponse::Pending(id)));
            }
            (Verdict::Reply(reply), _) => reply,
            (Verdict::Submit(_), Some(other)) => Reply::new(
                CommandResult::Denied,
                format!(
                    "aircraft {other} has the same system ID and got the same command; use another source ID for it"
                ),
            ),
            (Verdict::Submit(_), None) if state.frames.is_overtaken_in_gateway(index) => {
                Reply::new(CommandResult::TemporarilyRejected, "a later setpoint has overtaken it")
            }
            (Verdict::Submit(spec), None) => {
                state.frames.set_state(index, FrameState::Submitting(spec.id.clone()));
                let operator = format_operator(frame.sender, frame.address.ip());
                let received_at_ms = frame.arrival_unix_ms;
                return Ok(Decision::Submit {
                    spec,
                    table: None,
                    operator,
                    received_at_ms,
                    issued_at_ms: received_at_ms,
                });
            }
        };
        Ok(Decision::Respond(state.finish_frame(journal, frame, index, reply, now_ns)))
    }

    /// Submits nothing. A frame that an earlier leader has interpreted is interpreted again, since that one may have been
    /// deposed before the frame arrived.
    fn conclude_frame(
        &mut self,
        journal: &mut dyn CommandJournal,
        frame: &CommandFrame,
        outcome: &Result<Outcome, Reply>,
        now_ns: i64,
    ) -> Result<LeaderResponse, ApiError> {
        if self.load_aircraft(journal, frame.aircraft)?.frames.find_index(frame.id).is_none()
            && outcome.is_ok()
            && let Decision::Respond(response @ LeaderResponse::Finished { .. }) =
                self.interpret_frame(journal, frame, now_ns)?
        {
            return Ok(response);
        }
        let state = self.load_aircraft(journal, frame.aircraft)?;
        let Some(index) = state.frames.find_index(frame.id) else {
            return Ok(ApiError::Unavailable("the gateway's leader has changed".into()).into());
        };
        let reply = match (outcome, state.frames.get_state(index)) {
            (_, FrameState::Acknowledged { .. } | FrameState::Unacknowledged) => return Ok(LeaderResponse::IGNORED),
            (Ok(outcome), FrameState::Joined { id, denial }) if *id == outcome.id => {
                let denial = denial.clone().filter(|_| outcome.state == CommandState::Executed);
                denial.unwrap_or_else(|| describe_outcome(outcome))
            }
            (Ok(outcome), _) => Reply::report_unknown(format!("the journal lacks {}", outcome.id)),
            (Err(error), FrameState::Submitting(_)) if !state.has_submitted_equal_frame(frame, now_ns) => error.clone(),
            (Err(error), _) => Reply { result: None, ..error.clone() },
        };
        Ok(state.finish_frame(journal, frame, index, reply, now_ns))
    }

    /// System IDs repeat, and a client sends a command on every link on which it has seen the target's. Returns another
    /// aircraft that has received the frame's request, unless a ticket makes that valid for only one.
    fn find_other_receiver(
        &mut self,
        journal: &dyn CommandJournal,
        frame: &CommandFrame,
        now_ns: i64,
    ) -> Result<Option<u32>, ApiError> {
        let (action, value) = match frame.request {
            Ok(Request::Setpoint { action, value }) => (action, value.into()),
            Ok(Request::NonRepeatable { action, value, ticket: None }) => (action, value),
            Ok(Request::NonRepeatable { .. }) | Err(_) => return Ok(None),
        };
        for &other in &frame.other_receivers {
            let AircraftState { history, frames, .. } = self.load_aircraft(journal, other)?;
            let is_copy = |command: &CommandSummary| {
                (command.sender, command.spec.value) == (Some(frame.sender), value)
                    && command.acceptance_unix_ms.abs_diff(frame.arrival_unix_ms) <= MAX_LINK_DELAY_MS
            };
            if frames.iter_equal(frame, now_ns - frame.socket_delay_ns).next().is_some()
                || history.iter_commands(action).any(is_copy)
            {
                return Ok(Some(other));
            }
        }
        Ok(None)
    }
}

impl AircraftState {
    /// Also a frame that repeats a command revokes tickets: it may get `ACCEPTED`, and no earlier request may then undo it.
    fn add_frame(&mut self, frame: &CommandFrame, now_ns: i64) -> usize {
        if let Ok(request) = frame.request {
            self.tickets.revoke_superseded(request.get_action());
        }
        self.frames.add_frame(frame, now_ns)
    }

    /// Returns `None` for a frame whose sender has a result, or is about to get one.
    fn decide_frame(
        &self,
        journal: &dyn CommandJournal,
        journal_id: JournalId,
        frame: &CommandFrame,
        index: usize,
    ) -> Result<Option<Verdict>, ApiError> {
        Ok(match (self.frames.get_state(index), &frame.request) {
            (FrameState::Acknowledged { .. } | FrameState::Unacknowledged, _) => None,
            (FrameState::Joined { id, denial }, _) => Some(Verdict::Join { id: id.clone(), denial: denial.clone() }),
            (FrameState::Submitting(id), _) if self.is_own_command(frame, id) => {
                Some(Verdict::Join { id: id.clone(), denial: None })
            }
            _ if self.frames.has_crossed_acknowledgement(index) => None,
            _ if self
                .frames
                .find_misattributed_result(index)
                .is_some_and(|result| result != CommandResult::Accepted) =>
            {
                None
            }
            (_, Err(denial)) => Some(Verdict::Reply(denial.clone())),
            (_, Ok(request)) => {
                let rules = Rules { journal, journal_id, history: &self.history, tickets: &self.tickets, frame };
                Some(rules.decide_request(*request)?)
            }
        })
    }

    fn is_own_command(&self, frame: &CommandFrame, id: &CommandId) -> bool {
        let command =
            frame.request.as_ref().ok().and_then(|request| self.history.find_command(request.get_action(), id));
        command.is_some_and(|command| command.sender == Some(frame.sender))
    }

    fn has_submitted_equal_frame(&self, frame: &CommandFrame, now_ns: i64) -> bool {
        self.frames.iter_equal(frame, now_ns).any(|other| match &other.state {
            FrameState::Submitting(id) | FrameState::Joined { id, .. } => self.is_own_command(frame, id),
            _ => false,
        })
    }

    fn finish_frame(
        &mut self,
        journal: &mut dyn CommandJournal,
        frame: &CommandFrame,
        index: usize,
        mut reply: Reply,
        now_ns: i64,
    ) -> LeaderResponse {
        let mut tickets = Vec::new();
        if let Ok(Request::NonRepeatable { action, .. }) = frame.request {
            for other in iter_ticket_actions().filter(|&other| other == action || action.supersedes(other)) {
                let ticket = self.tickets.publish_ticket(journal, &self.history, other);
                tickets.push((other, ticket));
                if other == action && reply.result != Some(CommandResult::Accepted) {
                    reply.text += &format!("; a new {action} takes ticket {ticket} in param7");
                }
            }
        }
        self.frames.set_state(index, FrameState::Unacknowledged);
        if self.frames.has_crossed_acknowledgement(index) {
            return LeaderResponse::IGNORED;
        }
        let may_send = reply.result.is_none_or(|result| self.frames.claim_acknowledgement(index, result, now_ns));
        LeaderResponse::Finished { reply: may_send.then_some(reply), tickets }
    }
}

pub(crate) fn describe_outcome(Outcome { id, state, reason }: &Outcome) -> Reply {
    let (state, result) = match *state {
        CommandState::Executed => (*state, Some(CommandResult::Accepted)),
        state if state.is_final() => (state, Some(CommandResult::Failed)),
        _ => (CommandState::Unknown, None),
    };
    let reason = reason.as_ref().map(|reason| format!(": {reason}")).unwrap_or_default();
    Reply { result, text: format!("{id} {}{reason}", get_state_name(state)) }
}
