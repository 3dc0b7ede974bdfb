//! The journal's point queries. Each uses an index, so none slows down as the journal grows.

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::{Result, ensure};
use gerrow_api::{AircraftEvent, Command, Update};
use gerrow_record::{CommandAction, CommandId, Process};
use gerrow_uplink::{CommandRecord, JournalSummary, MAX_ISSUE_LEAD_MS, MAX_TTL_MS};
use rusqlite::{Connection, Params, Transaction, params};

use super::checksum::{Damage, decode_row};
use super::segments::Catalog;
use super::transaction::{RECORDED_EVENT_KEY, find_entry, find_last_position};
use super::{Entry, FILE_NAME, open_connection, query_rows};
use crate::read_unix_time_ms;

pub struct JournalReader {
    connection: Connection,
}

/// The journal as of one commit. Queries exist only on this type, so none can mix the rows of two commits.
///
/// It holds a read transaction, which keeps the write-ahead log from being reused, so drop it soon.
pub struct JournalView<'a> {
    pub(super) connection: Transaction<'a>,
}

impl JournalReader {
    /// The writer must have opened the journal.
    pub fn open_journal(data_directory: &Path) -> Result<Self> {
        Self::open_file(&data_directory.join(FILE_NAME))
    }

    pub fn open_file(path: &Path) -> Result<Self> {
        let connection = open_connection(path)?;
        connection.pragma_update(None, "query_only", true)?;
        Ok(Self { connection })
    }

    /// The view shows the last commit before its first query. It fails while another view of this reader exists.
    pub fn begin_read(&self) -> Result<JournalView<'_>> {
        Ok(JournalView { connection: self.connection.unchecked_transaction()? })
    }
}

impl JournalView<'_> {
    pub fn measure_log_bytes(&self) -> u64 {
        let metadata = self.connection.path().and_then(|path| std::fs::metadata(format!("{path}-wal")).ok());
        metadata.map_or(0, |metadata| metadata.len())
    }

    /// P2: an ID is absent only if two indexes lack it, since a page that has lost a write still has its checksum.
    pub fn find_command(&self, id: &CommandId) -> Result<Option<Command>> {
        let sql = "SELECT entry FROM commands INDEXED BY by_id WHERE id = ? ORDER BY number LIMIT 1";
        let command = self.query_commands(sql, [id.as_str()])?.pop();
        let sql = "SELECT 1 FROM commands INDEXED BY by_folded_id WHERE id = ?1 COLLATE NOCASE AND id = ?1";
        let is_consistent = match &command {
            Some(command) => command.id == *id,
            None => !self.connection.prepare_cached(sql)?.exists([id.as_str()])?,
        };
        ensure!(is_consistent, Damage("the index of IDs is wrong".into()));
        if command.is_some() {
            return Ok(command);
        }
        let sealed = Catalog::load(&self.connection)?.list_entries(id)?;
        let first_aircraft = sealed.last().map(|first| first.aircraft);
        Ok(sealed.into_iter().find(|entry| Some(entry.aircraft) == first_aircraft).map(Command::from))
    }

    /// As [`Self::find_command`], but prefers the row of `aircraft`. A journal that was merged from several gateways' can
    /// have one ID for several aircraft.
    pub fn find_aircraft_command(&self, id: &CommandId, aircraft: Option<u32>) -> Result<Option<Command>> {
        let first = self.find_command(id)?;
        let Some(aircraft) =
            aircraft.filter(|&aircraft| first.as_ref().is_some_and(|first| first.aircraft != aircraft))
        else {
            return Ok(first);
        };
        Ok(find_entry(&self.connection, aircraft, id)?.map(Command::from).or(first))
    }

    /// Returns the first `limit` commands whose latest change is after `event_id`, in the order of those changes. A
    /// command that has changed since it was sealed also occurs in its sealed state.
    pub fn list_changes(&self, event_id: u64, limit: u32) -> Result<Vec<Command>> {
        let sql = "SELECT entry FROM commands WHERE event_id > ? ORDER BY event_id LIMIT ?";
        let mut entries = Catalog::load(&self.connection)?.list_changes(event_id, limit as usize)?;
        entries.extend(query_rows(&self.connection, sql, params![i64::try_from(event_id).unwrap_or(i64::MAX), limit])?);
        entries.sort_by_key(|entry| entry.event_id);
        entries.dedup_by_key(|entry| entry.event_id);
        Ok(entries.into_iter().take(limit as usize).map(Command::from).collect())
    }

    /// Like [`Self::list_changes`], with the stored events in between.
    pub fn list_updates(&self, event_id: u64, limit: u32) -> Result<Vec<Update>> {
        let commands = self.list_changes(event_id, limit)?.into_iter();
        let events = self.list_events(event_id, limit)?.into_iter();
        let mut updates: BTreeMap<_, _> = events.map(|event| (event.event_id, Update::Event(event.into()))).collect();
        updates.extend(commands.map(|command| (command.event_id, Update::Command(command.into()))));
        Ok(updates.into_values().take(limit as usize).collect())
    }

    /// Returns the ID of the latest change or event, or 0.
    pub fn get_last_event_id(&self) -> Result<u64> {
        let sql = "SELECT entry FROM commands ORDER BY event_id DESC LIMIT 1";
        let command_event_id = self.query_commands(sql, [])?.pop().map_or(0, |command| command.event_id);
        let sql = "SELECT entry FROM events ORDER BY event_id DESC LIMIT 1";
        let event = query_rows::<AircraftEvent>(&self.connection, sql, [])?.pop();
        Ok(event.map_or(0, |event| event.event_id).max(command_event_id))
    }

    /// Returns the changes that an earlier leader may have committed without writing them to its flight record.
    pub fn list_unrecorded_changes(&self) -> Result<Vec<Command>> {
        let Some(event_id) = self.find_value(RECORDED_EVENT_KEY)? else { return Ok(Vec::new()) };
        self.list_changes(event_id.parse()?, u32::MAX)
    }

    /// Returns each aircraft's rows whose state is not final, in the order of acceptance. Their number has no bound, so
    /// they are read in one scan, which calls `report_progress` for each.
    pub fn read_open_commands(&self, mut report_progress: impl FnMut()) -> Result<BTreeMap<u32, Vec<CommandRecord>>> {
        let sql = "SELECT entry, number FROM commands INDEXED BY by_state
                   WHERE state IN ('queued', 'sent', 'bound', 'unknown')";
        let mut statement = self.connection.prepare_cached(sql)?;
        let (mut rows, mut entries) = (statement.query([])?, BTreeMap::<i64, Entry>::new());
        while let Some(row) = rows.next()? {
            entries.insert(row.get(1)?, decode_row(row)?);
            report_progress();
        }
        let mut commands = BTreeMap::<_, Vec<_>>::new();
        entries.into_values().for_each(|entry| commands.entry(entry.aircraft).or_default().push(entry.record));
        Ok(commands)
    }

    /// Returns the commands without an outcome.
    pub fn list_commands_in_flight(&self) -> Result<Vec<Command>> {
        self.query_commands(
            "SELECT entry FROM commands INDEXED BY by_state WHERE state IN ('queued', 'sent', 'bound')",
            [],
        )
    }

    /// Leaves `open` empty; see [`Self::read_open_commands`].
    pub fn read_summary(&self, aircraft: u32) -> Result<JournalSummary> {
        let ranked_setpoints = self.list_ranked_setpoints(aircraft, read_unix_time_ms())?;
        let last_position = find_last_position(&self.connection, aircraft)?;
        let mut summary = JournalSummary { ranked_setpoints, last_position, ..JournalSummary::default() };
        for action in CommandAction::iter_settings() {
            summary.executed_setpoints.extend(self.find_last_execution(aircraft, action)?.map(|entry| entry.record));
        }
        for (chain, actuator) in summary.chains.iter_mut().zip(Process::ACTUATORS) {
            *chain = self.read_chain(aircraft, actuator)?;
        }
        Ok(summary)
    }

    pub fn find_last_execution(&self, aircraft: u32, action: CommandAction) -> Result<Option<Entry>> {
        let sql = "SELECT entry FROM commands INDEXED BY by_sequence
                   WHERE aircraft = ? AND action = ? AND sequence IS NOT NULL AND state = 'executed'
                   ORDER BY sequence DESC LIMIT 1";
        Ok(query_rows(&self.connection, sql, params![aircraft, action.get_name()])?.pop())
    }

    /// Returns [`JournalSummary::ranked_setpoints`].
    fn list_ranked_setpoints(&self, aircraft: u32, now_unix_ms: u64) -> Result<Vec<CommandRecord>> {
        // Any command that was issued before an older superseding one has expired.
        let first_key = now_unix_ms.saturating_sub(u64::from(MAX_TTL_MS) + MAX_ISSUE_LEAD_MS) as i64 * 1000;
        let sql = "SELECT entry FROM commands INDEXED BY by_aircraft
                   WHERE aircraft = ? AND order_key >= ? AND action = ?";
        let mut entries = Vec::new();
        for action in CommandAction::iter_discrete().filter(|action| !action.get_definition().supersedes.is_empty()) {
            entries.extend(query_rows::<Entry>(
                &self.connection,
                sql,
                params![aircraft, first_key, action.get_name()],
            )?);
        }
        for action in CommandAction::iter_settings() {
            let sql = "SELECT entry FROM commands INDEXED BY by_setpoint_time
                       WHERE aircraft = ? AND action = ? AND setpoint_time_ms <= ? ORDER BY setpoint_time_ms DESC LIMIT 1";
            let parameters = params![aircraft, action.get_name(), (now_unix_ms + MAX_ISSUE_LEAD_MS) as i64];
            entries.extend(query_rows::<Entry>(&self.connection, sql, parameters)?);
            entries.extend(self.find_last_original(aircraft, action)?);
            entries.extend(self.find_replaced_setpoint(aircraft, action)?);
        }
        Ok(entries.into_iter().map(|entry| entry.record).collect())
    }

    /// Returns the last execution of `action` that is no restoration.
    fn find_last_original(&self, aircraft: u32, action: CommandAction) -> Result<Option<Entry>> {
        let sql = "SELECT entry FROM commands INDEXED BY by_sequence
                   WHERE aircraft = ? AND action = ? AND sequence IS NOT NULL AND state = 'executed'
                   ORDER BY sequence DESC";
        let mut statement = self.connection.prepare_cached(sql)?;
        let mut entries = statement.query_and_then(params![aircraft, action.get_name()], decode_row::<Entry>)?;
        entries.find(|entry| !entry.as_ref().is_ok_and(|entry| entry.record.restores.is_some())).transpose()
    }

    /// Returns the last execution of `action` with another value than the last one's. It reads at most 64 rows, so that a
    /// client which repeats one value doesn't delay a start.
    fn find_replaced_setpoint(&self, aircraft: u32, action: CommandAction) -> Result<Option<Entry>> {
        let sql = "SELECT entry FROM commands INDEXED BY by_sequence
                   WHERE aircraft = ? AND action = ? AND sequence IS NOT NULL AND state = 'executed'
                   ORDER BY sequence DESC LIMIT 64";
        let mut statement = self.connection.prepare_cached(sql)?;
        let mut entries = statement.query_and_then(params![aircraft, action.get_name()], decode_row::<Entry>)?;
        let last_value = entries.next().transpose()?.map(|last| last.record.spec.value);
        entries.find(|entry| !entry.as_ref().is_ok_and(|entry| Some(entry.record.spec.value) == last_value)).transpose()
    }

    pub(super) fn query_commands(&self, sql: &str, parameters: impl Params) -> Result<Vec<Command>> {
        Ok(query_rows::<Entry>(&self.connection, sql, parameters)?.into_iter().map(Command::from).collect())
    }
}
