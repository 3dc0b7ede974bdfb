//! The current ticket of each non-repeatable action of one aircraft.

use std::collections::VecDeque;

use gerrow_api::ApiError;
use gerrow_protocol::journal_id::JournalId;
use gerrow_record::{CommandAction, CommandId};
use rand::Rng;
use rand::rngs::StdRng;
use serde::{Deserialize, Serialize};

use super::history::History;
use super::journal::{CommandJournal, CommandSummary, load_value, store_value};
use crate::ids::{Ticket, format_ticket_id, is_reserved_id, parse_ticket};

const MAX_REVOKED_COUNT: usize = 64;
const NONCE_LIMIT: u32 = 1 << 28;

#[derive(Clone, Serialize, Deserialize)]
struct CurrentTicket {
    action: CommandAction,
    ticket: Ticket,
    /// The ID of the command that the ticket submits.
    id: CommandId,
    /// The adapter's latest command of `action` when the ticket was drawn. Any later one ends the ticket's validity.
    predecessor_id: Option<CommandId>,
}

#[derive(Clone)]
pub struct Tickets {
    key: String,
    journal_id: JournalId,
    random: StdRng,
    current: Vec<CurrentTicket>,
    /// The unused tickets that this leader has withdrawn, newest first. No other leader accepts them.
    revoked: VecDeque<(CommandAction, Ticket)>,
}

/// Returns the key of the journal's value that holds the current tickets of `aircraft`.
pub fn format_tickets_key(aircraft: u32) -> String {
    format!("mavlink/tickets-v1/{aircraft}")
}

fn find_latest_use(history: &History, action: CommandAction) -> Option<&CommandId> {
    history.iter_commands(action).map(|command| &command.spec.id).find(|id| is_reserved_id(id.as_str()))
}

impl Tickets {
    /// Keeps the previous leader's tickets where that is safe, so that a failover drops no request. A repeated frame revokes
    /// a ticket without a commit, so the ticket of an action that can be superseded is never kept.
    pub fn load_tickets(
        journal: &dyn CommandJournal,
        history: &History,
        aircraft: u32,
        journal_id: JournalId,
        random: StdRng,
    ) -> Result<Self, ApiError> {
        let key = format_tickets_key(aircraft);
        let mut current: Vec<CurrentTicket> = load_value(journal, &key)?.unwrap_or_default();
        current.retain(|stored| {
            journal_id.is_prefix_of(&stored.id)
                && stored.predecessor_id.as_ref() == find_latest_use(history, stored.action)
                && !CommandAction::iter_all().any(|other| other.supersedes(stored.action))
        });
        Ok(Self { key, journal_id, random, current, revoked: VecDeque::new() })
    }

    /// Returns the current ticket of `action`, and draws one if it has none.
    pub fn publish_ticket(
        &mut self,
        journal: &mut dyn CommandJournal,
        history: &History,
        action: CommandAction,
    ) -> Ticket {
        if let Some(current) = self.current.iter().find(|current| current.action == action) {
            return current.ticket;
        }
        let ticket = loop {
            let ticket = Ticket(self.random.random_range(1..=Ticket::MAX));
            if find_use(history, action, ticket).is_none() && !self.is_revoked(action, ticket) {
                break ticket;
            }
        };
        let id = format_ticket_id(self.journal_id, self.random.random_range(0..NONCE_LIMIT), ticket);
        self.current.push(CurrentTicket {
            action,
            ticket,
            id,
            predecessor_id: find_latest_use(history, action).cloned(),
        });
        store_value(journal, self.key.clone(), &self.current);
        ticket
    }

    /// Returns the ID under which `ticket` submits, if it is current.
    pub fn find_command_id(&self, action: CommandAction, ticket: Ticket) -> Option<&CommandId> {
        let current = self.current.iter().find(|current| (current.action, current.ticket) == (action, ticket));
        current.map(|current| &current.id)
    }

    pub fn is_revoked(&self, action: CommandAction, ticket: Ticket) -> bool {
        self.revoked.contains(&(action, ticket))
    }

    /// Ends the validity of the tickets that a new `command` uses up or supersedes.
    pub fn handle_new_command(&mut self, command: &CommandSummary) {
        if is_reserved_id(command.spec.id.as_str()) {
            self.current.retain(|current| current.action != command.spec.action);
        }
        self.revoke_superseded(command.spec.action);
    }

    /// Makes sure that no request executes which was issued before this call, and which `action` supersedes.
    pub fn revoke_superseded(&mut self, action: CommandAction) {
        for revoked in self.current.extract_if(.., |current| action.supersedes(current.action)) {
            self.revoked.push_front((revoked.action, revoked.ticket));
        }
        self.revoked.truncate(MAX_REVOKED_COUNT);
    }
}

/// Returns the command that `ticket` has submitted, under any journal ID.
pub fn find_use(history: &History, action: CommandAction, ticket: Ticket) -> Option<&CommandSummary> {
    history.iter_commands(action).find(|command| parse_ticket(command.spec.id.as_str()) == Some(ticket))
}
