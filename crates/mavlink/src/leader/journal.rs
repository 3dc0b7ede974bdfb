//! What the interpreter reads from the leader's journal, and writes to it.

use gerrow_api::{ApiError, Command};
use gerrow_record::{Argument, CommandAction, CommandId, CommandSpec, CommandState};
use gerrow_uplink::DEFAULT_TTL_MS;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::addressing::Sender;
use crate::ids::parse_operator;

/// Whether the journal has all commands of one actuator.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum HistoryState {
    Complete,
    /// The missing commands are being fetched, and the current request may wait for them.
    Fetching,
    Incomplete,
}

pub trait CommandJournal {
    /// Returns the latest `limit` committed commands, newest first.
    fn list_commands(&self, aircraft: u32, action: CommandAction, limit: u32) -> Result<Vec<CommandSummary>, ApiError>;

    /// Returns a committed command of any aircraft.
    fn find_command(&self, id: &CommandId) -> Result<Option<CommandSummary>, ApiError>;

    /// Returns the state for the aircraft of the current request.
    fn get_history_state(&self, action: CommandAction) -> HistoryState;

    /// Returns the value that the aircraft of the current request has for the setting of `action`, if it has reported one.
    fn find_setting(&self, action: CommandAction) -> Option<Argument>;

    /// Returns the JSON text of a value.
    fn find_value(&self, key: &str) -> Result<Option<String>, ApiError>;

    /// Adds a JSON value to the transaction that the next submission joins.
    fn put_value(&mut self, key: String, json: String);
}

pub fn load_value<T: DeserializeOwned>(journal: &dyn CommandJournal, key: &str) -> Result<Option<T>, ApiError> {
    let decoded = journal.find_value(key)?.map(|json| serde_json::from_str(&json)).transpose();
    decoded.map_err(|error| ApiError::Unavailable(format!("cannot decode the journal's {key}: {error}")))
}

pub fn store_value(journal: &mut dyn CommandJournal, key: String, value: &impl Serialize) {
    journal.put_value(key, serde_json::to_string(value).expect("the adapter's values have only text keys"));
}

/// The parts of a command, from any client, that the interpreter's rules read.
#[derive(Clone, Debug)]
pub struct CommandSummary {
    pub(crate) aircraft: u32,
    pub(crate) spec: CommandSpec,
    /// `None` unless a MAVLink client submitted it.
    pub(crate) sender: Option<Sender>,
    pub(crate) state: CommandState,
    pub(crate) position: Option<u64>,
    pub(crate) acceptance_unix_ms: u64,
    /// The time of its latest state, or its expiry if that is earlier.
    pub(crate) end_unix_ms: u64,
}

impl CommandSummary {
    /// Describes a command that has been accepted, and is not yet committed.
    pub fn new(aircraft: u32, spec: CommandSpec, operator: Option<&str>, position: Option<u64>, unix_ms: u64) -> Self {
        let (sender, state) = (operator.and_then(parse_operator), CommandState::Queued);
        Self { aircraft, spec, sender, state, position, acceptance_unix_ms: unix_ms, end_unix_ms: unix_ms }
    }

    pub(crate) fn may_have_effect(&self) -> bool {
        self.state == CommandState::Executed || !self.state.is_final()
    }

    pub(crate) fn is_open(&self) -> bool {
        !self.state.is_final() && self.state != CommandState::Unknown
    }

    /// A frame can wait in its replica for its whole time to live, while a later transmission is accepted.
    pub(crate) fn is_recent(&self, arrival_unix_ms: u64, window_ms: u64) -> bool {
        let times_ms = self.acceptance_unix_ms.saturating_sub(window_ms + u64::from(DEFAULT_TTL_MS))
            ..=self.end_unix_ms + window_ms;
        self.is_open() || times_ms.contains(&arrival_unix_ms)
    }

    pub(crate) fn may_follow(&self, other: &Self) -> bool {
        match self.position.zip(other.position) {
            Some((position, other_position)) => position > other_position,
            None => self.spec.id != other.spec.id && self.acceptance_unix_ms >= other.acceptance_unix_ms,
        }
    }
}

impl From<&Command> for CommandSummary {
    fn from(command: &Command) -> Self {
        let [first_ms, last_ms] = [command.stages.first(), command.stages.last()]
            .map(|stage| stage.map_or(0, |stage| stage.time_unix_us / 1000));
        Self {
            state: command.state,
            // The last stage of a fetched command has the time of the fetch.
            end_unix_ms: last_ms.min(first_ms + u64::from(DEFAULT_TTL_MS)),
            ..Self::new(command.aircraft, command.get_spec(), command.operator.as_deref(), command.position, first_ms)
        }
    }
}
