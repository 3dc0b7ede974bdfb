//! The journal's point queries. Each uses an index, so none slows down as the journal grows.

use std::path::Path;

use anyhow::Result;
use gerrow_protocol::uplink::JournalSummary;
use gerrow_record::{CommandAction, CommandId};
use rusqlite::{Connection, Params, params};

use super::{open_connection, query_entries};
use crate::api::Command;

pub struct JournalReader {
    pub(super) connection: Connection,
}

impl JournalReader {
    /// The writer must have opened the journal.
    pub fn open_journal(data_directory: &Path) -> Result<Self> {
        let connection = open_connection(data_directory)?;
        connection.pragma_update(None, "query_only", true)?;
        Ok(Self { connection })
    }

    pub fn find_command(&self, id: &CommandId) -> Result<Option<Command>> {
        let sql = "SELECT entry FROM commands WHERE id = ? ORDER BY number LIMIT 1";
        Ok(self.query_commands(sql, [id.as_str()])?.pop())
    }

    /// Returns the first `limit` commands whose latest change is after `event_id`, in the order of those changes.
    pub fn list_changes(&self, event_id: u64, limit: u32) -> Result<Vec<Command>> {
        let sql = "SELECT entry FROM commands WHERE event_id > ? ORDER BY event_id LIMIT ?";
        self.query_commands(sql, params![i64::try_from(event_id).unwrap_or(i64::MAX), limit])
    }

    /// Returns the ID of the latest change, or 0.
    pub fn get_last_event_id(&self) -> Result<u64> {
        let sql = "SELECT entry FROM commands ORDER BY event_id DESC LIMIT 1";
        Ok(self.query_commands(sql, [])?.pop().map_or(0, |command| command.event_id))
    }

    /// Returns the commands that the last transaction changed.
    pub fn list_last_transaction(&self) -> Result<Vec<Command>> {
        let mut commands = Vec::new();
        for event_id in (0..=self.get_last_event_id()? as i64).rev() {
            let sql = "SELECT entry FROM commands WHERE event_id = ?";
            let Some(command) = self.query_commands(sql, [event_id])?.pop() else { break };
            commands.push(command);
        }
        commands.reverse();
        Ok(commands)
    }

    pub fn read_summary(&self, aircraft: u32) -> Result<JournalSummary> {
        let sql = "SELECT entry FROM commands INDEXED BY by_state
                   WHERE state IN ('queued', 'sent', 'bound', 'unknown') AND aircraft = ? ORDER BY number";
        let open = query_entries(&self.connection, sql, [aircraft])?.into_iter().map(|entry| entry.record).collect();
        let mut summary = JournalSummary { open, ..JournalSummary::default() };
        for action in CommandAction::ALL {
            let find_last_record = |only_executed: bool| {
                let sql = "SELECT entry FROM commands INDEXED BY by_sequence
                           WHERE aircraft = ? AND action = ? AND sequence IS NOT NULL AND (NOT ? OR state = 'executed')
                           ORDER BY sequence DESC LIMIT 1";
                let entries = query_entries(&self.connection, sql, params![aircraft, action.get_name(), only_executed]);
                entries.map(|mut entries| entries.pop().map(|entry| entry.record))
            };
            let sequence = find_last_record(false)?.and_then(|record| record.get_sequence());
            summary.last_sequence = summary.last_sequence.max(sequence.unwrap_or_default());
            if let Some(index) = action.get_setpoint_index() {
                summary.executed_setpoints[index] = find_last_record(true)?;
            }
        }
        Ok(summary)
    }

    pub(super) fn query_commands(&self, sql: &str, parameters: impl Params) -> Result<Vec<Command>> {
        Ok(query_entries(&self.connection, sql, parameters)?.into_iter().map(Command::from).collect())
    }
}
