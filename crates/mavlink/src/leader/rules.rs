//! Which command a frame stands for.
//!
//! P2 for non-repeatable actions rests on two rules, which read no clock and no sequence number:
//!
//! 1. A ticket names one command ID, and so do all frames without a ticket. The journal executes an ID at most once.
//! 2. A request is valid only if it was issued after every command that supersedes it: its ticket was published after
//!    them, or there are none.
//!
//! Setpoints have no identity, so an equal one counts as a retransmission for a bounded time.

use gerrow_api::ApiError;
use gerrow_protocol::journal_id::JournalId;
use gerrow_record::{Argument, CommandAction, CommandId, CommandSpec};

use super::history::History;
use super::journal::{CommandJournal, CommandSummary, HistoryState};
use super::tickets::{Tickets, find_use};
use crate::forwarding::{CommandFrame, CommandResult, FrameOrder, Reply};
use crate::ids::{Ticket, format_setpoint_id, format_setpoint_suffix, format_ticketless_id, is_reserved_id};
use crate::request::Request;

/// How long after a result a link can deliver a retransmission with `confirmation` 0.
pub const MAX_LINK_DELAY_MS: u64 = 5_000;
/// How long after a result a client can repeat its request for lack of an acknowledgement.
const MAX_RETRY_DELAY_MS: u64 = 60_000;

pub enum Verdict {
    Submit(CommandSpec),
    /// The frame gets this command's result. With a `denial`, an execution is reported as that instead.
    Join {
        id: CommandId,
        denial: Option<Reply>,
    },
    Reply(Reply),
    /// The journal is fetching commands on which the verdict depends.
    Hold,
}

pub struct Rules<'a> {
    pub journal: &'a dyn CommandJournal,
    pub journal_id: JournalId,
    pub history: &'a History,
    pub tickets: &'a Tickets,
    pub frame: &'a CommandFrame,
}

fn deny_request(text: String) -> Verdict {
    Verdict::Reply(Reply::new(CommandResult::Denied, text))
}

fn reject_setpoint(cause: &str) -> Reply {
    Reply::new(CommandResult::TemporarilyRejected, format!("{cause}; send it again with confirmation 0 after 5 s"))
}

impl Rules<'_> {
    pub fn decide_request(&self, request: Request) -> Result<Verdict, ApiError> {
        match request {
            Request::Setpoint { action, value } => Ok(self.decide_setpoint(action, value)),
            Request::NonRepeatable { action, value, ticket: Some(ticket) } => {
                Ok(self.decide_ticket(action, value, ticket))
            }
            Request::NonRepeatable { action, value, ticket: None } => self.decide_ticketless(action, value),
        }
    }

    fn decide_ticket(&self, action: CommandAction, value: Argument, ticket: Ticket) -> Verdict {
        if let Some(command) = find_use(self.history, action, ticket) {
            self.join_action(command, value, None)
        } else if let Some(id) = self.tickets.find_command_id(action, ticket) {
            Verdict::Submit(CommandSpec { id: id.clone(), action, value })
        } else if self.tickets.is_revoked(action, ticket) {
            deny_request(format!("a later command superseded ticket {ticket}"))
        } else {
            // A journal that this one knows nothing of may have accepted it.
            Verdict::Reply(Reply::report_unknown(format!("ticket {ticket} is not current")))
        }
    }

    fn decide_ticketless(&self, action: CommandAction, value: Argument) -> Result<Verdict, ApiError> {
        let aircraft = self.frame.aircraft;
        let id = format_ticketless_id(aircraft, action);
        let mut uses = self.history.iter_commands(action).map(|command| &command.spec.id);
        if let Some(other_id) = uses.find(|other_id| **other_id != id && is_reserved_id(other_id.as_str())) {
            return Ok(deny_request(format!("{action} needs a ticket after {other_id}")));
        }
        let stored = match self.history.find_command(action, &id) {
            Some(command) => Some(command.clone()),
            None => self.journal.find_command(&id)?,
        };
        if let Some(command) = stored {
            if (command.aircraft, command.spec.action) != (aircraft, action) {
                return Ok(deny_request(format!("{action} needs a ticket, since another command has the ID {id}")));
            }
            let is_old = !self.is_recent(&command, MAX_RETRY_DELAY_MS);
            return Ok(self.join_action(&command, value, is_old.then(|| "executed over 60 s ago".to_owned())));
        }
        for superseding in CommandAction::iter_all().filter(|other| other.supersedes(action)) {
            if let Some(command) = self.history.iter_commands(superseding).next() {
                return Ok(deny_request(format!("{action} needs a ticket after {superseding} {}", command.spec.id)));
            }
            match self.journal.get_history_state(superseding) {
                HistoryState::Complete => {}
                HistoryState::Fetching => return Ok(Verdict::Hold),
                HistoryState::Incomplete => {
                    return Ok(Verdict::Reply(Reply::report_unknown(format!("the journal may lack a {superseding}"))));
                }
            }
        }
        Ok(Verdict::Submit(CommandSpec { id, action, value }))
    }

    /// An execution answers a repeat only while its effect stands, and only for the client that requested it.
    fn join_action(&self, command: &CommandSummary, value: Argument, denial_cause: Option<String>) -> Verdict {
        let CommandSpec { id, action, .. } = &command.spec;
        if command.spec.value != value {
            return deny_request(format!("{id} has another argument"));
        }
        let mut inverse_actions = CommandAction::iter_all().filter(|other| other.is_inverse_of(*action));
        let cause = match inverse_actions.find_map(|inverse| self.history.find_successor(command, inverse)) {
            Some(inverse) => Some(format!("preceded {} {}", inverse.spec.action, inverse.spec.id)),
            None if command.sender != Some(self.frame.sender) => Some("executed for another client".to_owned()),
            None => denial_cause,
        };
        let denial = cause.map(|cause| Reply::new(CommandResult::Denied, format!("not repeated: {id} {cause}")));
        Verdict::Join { id: id.clone(), denial }
    }

    fn decide_setpoint(&self, action: CommandAction, value: f32) -> Verdict {
        let frame = self.frame;
        let window_ms = if frame.confirmation > 0 { MAX_RETRY_DELAY_MS } else { MAX_LINK_DELAY_MS };
        let own_commands = self.history.iter_commands(action).filter(|command| command.sender == Some(frame.sender));
        let suffix = format_setpoint_suffix(frame.id);
        if let Some(command) = own_commands.clone().find(|command| command.spec.id.as_str().ends_with(&suffix)) {
            return Verdict::Join { id: command.spec.id.clone(), denial: None };
        }
        let mut recent_commands = own_commands.filter(|command| self.is_recent(command, window_ms));
        // A signature proves that the frame was sent after the sender's latest command, and so repeats no earlier one.
        let follows_latest = matches!(frame.order, FrameOrder::Signed { .. }) && frame.confirmation == 0;
        let mut candidates = recent_commands.clone().take(if follows_latest { 1 } else { usize::MAX });
        if let Some(original) = candidates.find(|command| command.spec.value == value.into()) {
            let successor = self.history.find_successor(original, action);
            let denial =
                successor.map(|later| reject_setpoint(&format!("{} superseded an equal request", later.spec.id)));
            return Verdict::Join { id: original.spec.id.clone(), denial };
        }
        if frame.order == FrameOrder::Overtaken && recent_commands.next().is_some() {
            return Verdict::Reply(reject_setpoint("a later setpoint may have overtaken it"));
        }
        let may_lack_original = match self.journal.get_history_state(action) {
            HistoryState::Complete => false,
            HistoryState::Fetching => return Verdict::Hold,
            HistoryState::Incomplete => frame.confirmation > 0,
        };
        if may_lack_original
            || self.history.find_horizon(action).is_some_and(|oldest| self.is_recent(oldest, window_ms))
        {
            return Verdict::Reply(reject_setpoint("it may repeat a superseded request"));
        }
        Verdict::Submit(CommandSpec { id: format_setpoint_id(self.journal_id, frame.id), action, value: value.into() })
    }

    fn is_recent(&self, command: &CommandSummary, window_ms: u64) -> bool {
        command.is_recent(self.frame.arrival_unix_ms, window_ms)
    }
}
