//! An aircraft's latest commands of each action, in memory, so that a flood of frames causes no read of the journal.

use std::collections::{HashMap, VecDeque};

use gerrow_api::ApiError;
use gerrow_record::{CommandAction, CommandId};

use super::journal::{CommandJournal, CommandSummary};

/// Of one action: ten seconds of setpoints at the rate at which an aircraft executes them.
const MAX_COMMAND_COUNT: usize = 500;

/// By action, the commands in their order of execution.
#[derive(Clone, Default)]
pub struct History(HashMap<CommandAction, VecDeque<CommandSummary>>);

impl History {
    pub fn load_commands(journal: &dyn CommandJournal, aircraft: u32) -> Result<Self, ApiError> {
        let mut history = Self::default();
        for action in CommandAction::iter_all() {
            for command in journal.list_commands(aircraft, action, MAX_COMMAND_COUNT as u32)?.into_iter().rev() {
                history.insert_command(command);
            }
        }
        Ok(history)
    }

    /// Replaces an earlier state of `command`.
    pub fn insert_command(&mut self, command: CommandSummary) {
        let commands = self.0.entry(command.spec.action).or_default();
        if let Some(known) = commands.iter_mut().rfind(|known| known.spec.id == command.spec.id) {
            *known = command;
            return;
        }
        if commands.len() == MAX_COMMAND_COUNT {
            commands.pop_front();
        }
        let index = commands.iter().rposition(|known| command.may_follow(known)).map_or(0, |index| index + 1);
        commands.insert(index, command);
    }

    /// Returns the newest first.
    pub fn iter_commands(&self, action: CommandAction) -> impl Iterator<Item = &CommandSummary> + Clone {
        self.0.get(&action).into_iter().flatten().rev()
    }

    pub fn find_command(&self, action: CommandAction, id: &CommandId) -> Option<&CommandSummary> {
        self.iter_commands(action).find(|command| command.spec.id == *id)
    }

    /// Returns the oldest command in memory, if the journal may have older ones.
    pub fn find_horizon(&self, action: CommandAction) -> Option<&CommandSummary> {
        self.0.get(&action).filter(|commands| commands.len() == MAX_COMMAND_COUNT)?.front()
    }

    /// Returns a command of `action` that may take effect after `command` with another value, or that may hide such a one.
    pub fn find_successor(&self, command: &CommandSummary, action: CommandAction) -> Option<&CommandSummary> {
        let is_change =
            |other: &CommandSummary| (action, other.spec.value) != (command.spec.action, command.spec.value);
        let changes = self.iter_commands(action).filter(|other| other.may_have_effect() && is_change(other));
        changes.chain(self.find_horizon(action)).find(|other| other.may_follow(command))
    }
}
