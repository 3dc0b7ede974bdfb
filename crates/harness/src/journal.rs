//! The committed state of the gateway's journal, in memory instead of SQLite, so that a model checker can clone it.

use std::collections::BTreeMap;

use gerrow_api::{ApiError, Command};
use gerrow_gateway_core::journal::{Applied, ChainChange, Change, Committed, Journal, Transaction};
use gerrow_law::ChainRecordId;
use gerrow_protocol::message::ChainRecord;
use gerrow_record::{CommandAction, CommandId, CommandState, Process};
use gerrow_uplink::{ChainWrite, CommandRecord, JournalId, JournalIdentity, JournalSummary, StoredChain, StoredRecord};

#[derive(Clone, Default)]
pub(super) struct MemoryJournal {
    /// Each with its index in the order of acceptance.
    rows: BTreeMap<CommandId, (usize, CommandRecord)>,
    chain_records: BTreeMap<ChainRecordId, ChainRecord>,
    chains: BTreeMap<Process, StoredChain>,
    /// A scenario names its commands in advance, so the prefix of each generated ID is here, and not in its text.
    pub id_prefixes: BTreeMap<CommandId, JournalId>,
}

impl Journal for MemoryJournal {
    fn find_command(&self, id: &CommandId, _: Option<u32>) -> Result<Option<Command>, ApiError> {
        Ok(self.find_row(id).map(|record| Command::from_record(0, record.clone())))
    }

    fn list_commands(&self, _: u32, action: CommandAction, limit: u32) -> Result<Vec<Command>, ApiError> {
        let records = self.list_records().into_iter().rev().filter(|record| record.spec.action == action);
        Ok(records.take(limit as usize).map(|record| Command::from_record(0, record)).collect())
    }

    fn find_record(&self, _: u32, id: ChainRecordId) -> Result<Option<StoredRecord>, ApiError> {
        Ok(self.chain_records.get(&id).map(|record| StoredRecord {
            command: record.get_spec().and_then(|spec| self.find_row(&spec.id)).cloned(),
            record: record.clone(),
        }))
    }

    /// No scenario has a client that stores values.
    fn find_value(&self, _: &str) -> Result<Option<String>, ApiError> {
        Ok(None)
    }

    fn is_generated_under(&self, id: &CommandId, journal_id: JournalId) -> bool {
        self.id_prefixes.get(id) == Some(&journal_id)
    }
}

impl MemoryJournal {
    pub fn create_empty_successor(&self) -> Self {
        Self { id_prefixes: self.id_prefixes.clone(), ..Self::default() }
    }

    pub fn create_summary(&self, identity: JournalIdentity, now_unix_ms: u64) -> JournalSummary {
        let chains = Process::ACTUATORS.map(|actuator| self.chains.get(&actuator).cloned().unwrap_or_default());
        let records = self.list_records();
        let last_position = records.iter().filter_map(|record| record.get_origin()?.position).max().unwrap_or(0);
        let is_ranked = |record: &&CommandRecord| {
            record.spec.action.is_repeatable() || !record.spec.action.get_definition().supersedes.is_empty()
        };
        let ranked_setpoints = records.iter().filter(is_ranked).cloned().collect();
        let (closed, open): (Vec<_>, _) = records.into_iter().partition(|record| record.state.is_final());
        let executed_setpoints = CommandAction::iter_settings().filter_map(|action| {
            let executed = closed.iter().filter(|record| record.state == CommandState::Executed);
            executed.filter(|record| record.spec.action == action).max_by_key(|record| record.get_sequence()).cloned()
        });
        JournalSummary {
            open,
            executed_setpoints: executed_setpoints.collect(),
            ranked_setpoints,
            chains,
            identity,
            last_position,
            now_unix_ms,
            ..Default::default()
        }
    }

    /// Returns the row of `write`, if that has changed the journal.
    pub fn apply_write<'a>(&mut self, write: &'a ChainWrite) -> Option<&'a CommandRecord> {
        let chain = self.chains.entry(write.actuator).or_default();
        if let Some(record) = &write.record {
            let id = record.compute_mark();
            chain.head = chain.head.max(Some(id));
            self.chain_records.insert(id, record.clone());
        }
        write.state.iter().for_each(|state| chain.state.clone_from(state));
        let record = write.command.as_ref()?;
        let index = match self.rows.get(&record.spec.id) {
            Some((index, stored)) => record.supersedes(stored).then_some(*index)?,
            None => self.rows.len(),
        };
        self.rows.insert(record.spec.id.clone(), (index, record.clone()));
        Some(record)
    }

    pub fn find_row(&self, id: &CommandId) -> Option<&CommandRecord> {
        self.rows.get(id).map(|(_, record)| record)
    }

    pub fn list_records(&self) -> Vec<CommandRecord> {
        let mut rows: Vec<_> = self.rows.values().collect();
        rows.sort_unstable_by_key(|(index, _)| index);
        rows.into_iter().map(|(_, record)| record.clone()).collect()
    }
}

/// Returns the changes of commands and chains in `transaction`.
pub fn list_writes(transaction: Transaction) -> Vec<ChainWrite> {
    let rows = transaction.writes.into_iter().filter_map(|write| match write.change {
        Change::Submitted { record, .. } | Change::Record(record) => Some(create_row_write(*record)),
        Change::Cancelled { .. } => None,
    });
    let convert_change =
        |ChainChange { actuator, record, state, .. }| ChainWrite { actuator, record, command: None, state };
    rows.chain(transaction.chain_changes.into_iter().map(convert_change)).collect()
}

/// Returns the effect of a transaction that has changed `records`.
pub fn create_applied(records: Vec<CommandRecord>) -> Applied {
    let convert_record =
        |record| Committed { command: Command::from_record(0, record), first_new_stage: 0, is_current: false };
    Applied { commands: records.into_iter().map(convert_record).collect(), ..Applied::default() }
}

/// Returns the write that stores only `command`.
fn create_row_write(command: CommandRecord) -> ChainWrite {
    ChainWrite { actuator: command.spec.action.get_actuator(), record: None, command: Some(command), state: None }
}

#[cfg(test)]
mod tests {
    use gerrow_record::{CommandSpec, Digest, Sequence};

    use super::*;

    #[test]
    fn summary_has_the_latest_execution_of_each_setpoint() {
        let writes = [5, 4].map(|number| {
            let id = number.to_string().parse().unwrap();
            create_row_write(CommandRecord {
                state: CommandState::Executed,
                mark: Some(ChainRecordId { sequence: Sequence(number), digest: Digest::GENESIS }),
                ..CommandRecord::new(
                    CommandSpec { id, action: gerrow_record::reference::SET_ALTITUDE, value: 100.0.into() },
                    None,
                )
            })
        });
        let mut journal = MemoryJournal::default();
        assert!(writes.iter().all(|write| journal.apply_write(write).is_some()));
        let summary = journal.create_summary(Default::default(), 0);
        assert_eq!(
            Vec::from_iter(summary.executed_setpoints.iter().map(CommandRecord::get_sequence)),
            [Some(Sequence(5))]
        );
    }
}
