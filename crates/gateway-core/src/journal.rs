//! What the core reads from the journal, and the transactions by which it writes.

use std::ops::Range;

use gerrow_api::{AircraftEvent, Alert, ApiError, Command};
use gerrow_law::ChainRecordId;
use gerrow_protocol::message::ChainRecord;
use gerrow_record::{CommandAction, CommandId, Process};
use gerrow_uplink::{ChainState, CommandRecord, JournalId, StoredRecord};
use serde::{Deserialize, Serialize};

/// The committed state. It may already have a transaction whose [`Applied`] the core has yet to get.
pub trait Journal {
    /// Prefers the row of `aircraft`, since a journal that was merged from several can have one ID for several aircraft.
    fn find_command(&self, id: &CommandId, aircraft: Option<u32>) -> Result<Option<Command>, ApiError>;

    /// Returns the latest `limit` commands, newest first. Of old ones it may have only the last in each state, the last
    /// execution with another value, and those that MAVLink may still repeat.
    fn list_commands(&self, aircraft: u32, action: CommandAction, limit: u32) -> Result<Vec<Command>, ApiError>;

    fn find_record(&self, aircraft: u32, id: ChainRecordId) -> Result<Option<StoredRecord>, ApiError>;

    /// Returns the JSON text of a [`StoredValue`].
    fn find_value(&self, key: &str) -> Result<Option<String>, ApiError>;

    /// P2: returns whether a client generated `id` after `journal_id` was drawn, so that no lost commit has it.
    fn is_generated_under(&self, id: &CommandId, journal_id: JournalId) -> bool {
        journal_id.is_prefix_of(id)
    }
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Transaction {
    pub time_unix_us: u64,
    /// The last change whose client events were in the leader's flight record when it proposed this.
    pub recorded_event_id: u64,
    pub writes: Vec<Write>,
    pub chain_changes: Vec<ChainChange>,
    pub edits: Vec<ValueEdit>,
    pub events: Vec<AircraftEvent>,
    pub alerts: Vec<Alert>,
}

/// One change of the command `id` of `aircraft`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Write {
    pub aircraft: u32,
    pub id: CommandId,
    pub time_unix_us: u64,
    pub change: Change,
}

#[derive(Clone, Debug, Hash, Serialize, Deserialize)]
pub enum Change {
    /// A client submitted an ID that the journal does not hold.
    Submitted {
        record: Box<CommandRecord>,
        operator: String,
    },
    /// It replaces the row as [`CommandRecord::supersedes`] allows.
    Record(Box<CommandRecord>),
    Cancelled {
        operator: String,
    },
}

#[derive(Clone, Debug, Hash, Serialize, Deserialize)]
pub struct ChainChange {
    pub aircraft: u32,
    pub actuator: Process,
    pub record: Option<ChainRecord>,
    pub state: Option<ChainState>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct StoredValue {
    pub key: String,
    pub json: String,
}

impl StoredValue {
    pub fn encode_json(key: String, value: &impl Serialize) -> Self {
        Self { key, json: serde_json::to_string(value).expect("stored types have string keys") }
    }
}

#[derive(Clone, Debug, Hash, Serialize, Deserialize)]
pub enum ValueEdit {
    Put(Vec<StoredValue>),
    Delete(Range<String>),
    CompareAndSwap {
        expected_json: Option<String>,
        value: StoredValue,
    },
    /// Rows of an aircraft that comes from another gateway, in the journal's own encoding.
    ImportRows(Vec<u8>),
}

/// A command after a transaction.
#[derive(Debug)]
pub struct Committed {
    pub command: Command,
    /// The index of the first stage that the transaction added.
    pub first_new_stage: usize,
    /// Whether it was accepted under the current journal ID, so that no lost commit can have given it an outcome.
    pub is_current: bool,
}

/// The effect of a committed transaction.
#[derive(Debug, Default)]
pub struct Applied {
    /// The changed commands, in the order of their event IDs.
    pub commands: Vec<Committed>,
    /// For each edit, whether it took effect.
    pub edit_results: Vec<bool>,
    /// Their event IDs follow those of `commands`.
    pub events: Vec<AircraftEvent>,
    pub alerts: Vec<Alert>,
}
