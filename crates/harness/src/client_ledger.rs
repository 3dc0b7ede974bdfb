//! The client's bookkeeping: from the command states that it learns to the events that it records.

use std::collections::{BTreeMap, BTreeSet};

use gerrow_record::{CommandId, CommandSpec, CommandState, Event, Frame};

/// One aircraft's commands, as their client knows them.
#[derive(Clone, Debug, Default, Hash)]
pub struct ClientLedger {
    entries: BTreeMap<CommandId, LedgerEntry>,
    open_ids: BTreeSet<CommandId>,
    next_position: u64,
}

#[derive(Clone, Copy, Debug, Hash)]
struct LedgerEntry {
    position: u64,
    /// The last of `executed`, `refused`, `lost` and `unknown` that was recorded.
    outcome: Option<CommandState>,
}

impl ClientLedger {
    /// Continues a client that was restarted, from the events that it had recorded. `next_position` must be above
    /// every position that it used, also in events that were lost.
    pub fn restore_from_events(events: impl IntoIterator<Item = Event>, next_position: u64) -> Self {
        let mut ledger = Self::default();
        for event in events {
            match event {
                Event::Submitted { spec, position } => {
                    ledger.next_position = position;
                    ledger.register_submission(&spec);
                }
                Event::Acknowledged { id, .. } => drop(ledger.observe_state(&id, CommandState::Executed, None, None)),
                Event::Reported { id, state, .. } => drop(ledger.observe_state(&id, state, None, None)),
                _ => {}
            }
        }
        Self { next_position, ..ledger }
    }

    pub fn has_submission(&self, id: &CommandId) -> bool {
        self.entries.contains_key(id)
    }

    /// Returns whether the next submission of `id` has `is_new_id`. Every second ID stands for one that a person typed.
    pub fn is_generated_id(&self, id: &CommandId) -> bool {
        !self.has_submission(id) && self.next_position.is_multiple_of(2)
    }

    /// Returns the `Submitted` event of a submission or a resubmission. The client must deliver an aircraft's
    /// submissions to the gateway in the order of these calls.
    pub fn register_submission(&mut self, spec: &CommandSpec) -> Event {
        let entry = self.entries.entry(spec.id.clone()).or_insert_with(|| {
            self.open_ids.insert(spec.id.clone());
            self.next_position += 1;
            LedgerEntry { position: self.next_position - 1, outcome: None }
        });
        Event::Submitted { spec: spec.clone(), position: entry.position }
    }

    /// Returns the event for a state that the gateway reported, if it is a new outcome of a submitted command.
    ///
    /// A final state that contradicts an earlier one is returned too, so that the checker can judge it.
    pub fn observe_state(
        &mut self,
        id: &CommandId,
        state: CommandState,
        bound_frame: Option<Frame>,
        reason: Option<&str>,
    ) -> Option<Event> {
        let entry = self.entries.get_mut(id)?;
        // Replies and the event stream race, so `unknown` can arrive after the proof that replaced it.
        let is_first_unknown = state == CommandState::Unknown && entry.outcome.is_none();
        if entry.outcome == Some(state) || !(state.is_final() || is_first_unknown) {
            return None;
        }
        entry.outcome = Some(state);
        if state.is_final() {
            self.open_ids.remove(id);
        }
        let id = id.clone();
        Some(match state {
            CommandState::Executed => Event::Acknowledged { id, frame: bound_frame.unwrap_or_default() },
            _ => Event::Reported { id, state, reason: reason.unwrap_or_default().to_owned() },
        })
    }

    /// Returns the event for a command that the gateway accepted and no longer has, after it lost its disk.
    pub fn observe_absence(&mut self, id: &CommandId) -> Option<Event> {
        self.observe_state(id, CommandState::Unknown, None, Some("the gateway has no record of the command"))
    }

    /// Returns the commands that have no final state, `unknown` ones included.
    pub fn iter_open_ids(&self) -> impl Iterator<Item = &CommandId> {
        self.open_ids.iter()
    }
}
