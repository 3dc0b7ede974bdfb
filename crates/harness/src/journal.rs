//! What the gateway's driver keeps in SQLite, in memory.

use std::collections::{BTreeMap, VecDeque};
use std::convert::Infallible;

use gerrow_law::driver::Mark;
use gerrow_protocol::message::ChainRecord;
use gerrow_protocol::node::{Outbox, TrafficClass};
use gerrow_protocol::uplink::{ChainWrite, CommandRecord, JournalSummary, StoredChain, StoredRecord, Uplink};
use gerrow_record::{CommandAction, CommandId, CommandState, Process};

/// A datagram that may not leave before the first `write_count` writes are durable.
#[derive(Clone, Hash)]
pub(super) struct HeldDatagram {
    pub write_count: usize,
    pub receiver: Process,
    pub class: TrafficClass,
    pub bytes: Vec<u8>,
}

#[derive(Clone, Hash)]
struct Row {
    /// The index in the order of acceptance.
    index: usize,
    latest: CommandRecord,
    committed: Option<CommandRecord>,
}

#[derive(Clone, Default, Hash)]
pub(super) struct Journal {
    rows: BTreeMap<CommandId, Row>,
    /// Each with whether it is committed.
    chain_records: BTreeMap<Mark, (ChainRecord, bool)>,
    chains: BTreeMap<Process, StoredChain>,
    pub held_datagrams: VecDeque<HeldDatagram>,
}

impl Journal {
    pub fn from_writes<'a>(writes: impl Iterator<Item = &'a ChainWrite>) -> Self {
        let mut journal = Self::default();
        for write in writes {
            journal.store_write(write.clone());
            journal.commit_write(write);
        }
        journal
    }

    pub fn create_summary(&self, generation: Option<u64>, now_unix_ms: u64) -> JournalSummary {
        let chains = Process::ACTUATORS.map(|actuator| self.chains.get(&actuator).cloned().unwrap_or_default());
        let records = self.list_records();
        let ranked_setpoints = records.iter().filter(|record| record.spec.value.is_some()).cloned().collect();
        let (closed, open): (Vec<_>, _) = records.into_iter().partition(|record| record.state.is_final());
        let executed_setpoints = CommandAction::SETPOINTS.map(|action| {
            let executed = closed.iter().filter(|record| record.state == CommandState::Executed);
            executed.filter(|record| record.spec.action == action).max_by_key(|record| record.get_sequence()).cloned()
        });
        JournalSummary {
            open,
            executed_setpoints,
            ranked_setpoints,
            chains,
            generation,
            now_unix_ms,
            ..Default::default()
        }
    }

    /// Returns the part of `write` that changed the journal, if any.
    pub fn store_write(&mut self, mut write: ChainWrite) -> Option<ChainWrite> {
        write.command.take_if(|command| !self.store_record(command));
        let chain = self.chains.entry(write.actuator).or_default();
        if let Some(record) = &write.record {
            let mark = record.compute_mark();
            chain.head = chain.head.max(Some(mark));
            self.chain_records.entry(mark).or_insert_with(|| (record.clone(), false));
        }
        write.state.iter().for_each(|state| chain.state.clone_from(state));
        (write.command.is_some() || write.record.is_some() || write.state.is_some()).then_some(write)
    }

    pub fn commit_write(&mut self, write: &ChainWrite) {
        if let Some(record) = &write.record {
            self.chain_records.get_mut(&record.compute_mark()).expect("the record was stored").1 = true;
        }
        if let Some(command) = &write.command {
            self.rows.get_mut(&command.spec.id).expect("the row was stored").committed = Some(command.clone());
        }
    }

    /// Returns the latest record of `id`, which may be uncommitted.
    pub fn find_record(&self, id: &CommandId) -> Option<&CommandRecord> {
        self.rows.get(id).map(|row| &row.latest)
    }

    /// Returns whether `record` changed the journal.
    fn store_record(&mut self, record: &CommandRecord) -> bool {
        let (id, index) = (&record.spec.id, self.rows.len());
        match self.rows.get_mut(id) {
            Some(row) if !record.supersedes(&row.latest) => return false,
            Some(row) => row.latest.clone_from(record),
            None => drop(self.rows.insert(id.clone(), Row { index, latest: record.clone(), committed: None })),
        }
        true
    }

    pub fn list_records(&self) -> Vec<CommandRecord> {
        let mut rows: Vec<_> = self.rows.values().collect();
        rows.sort_unstable_by_key(|row| row.index);
        rows.iter().map(|row| row.latest.clone()).collect()
    }

    /// Lets `uplink` search the committed records. Returns whether it asked.
    pub fn serve_lookups(&self, uplink: &mut Uplink, outbox: &mut Outbox) -> bool {
        let mut find_record = |mark| {
            let committed = self.chain_records.get(&mark).filter(|(_, is_committed)| *is_committed);
            Ok::<_, Infallible>(committed.map(|(record, _)| StoredRecord {
                command: record.get_spec().and_then(|spec| self.rows.get(&spec.id)?.committed.clone()),
                record: record.clone(),
            }))
        };
        uplink.needs_journal() && uplink.read_journal(outbox, &mut find_record).is_ok()
    }
}

/// Returns the write that stores only `command`.
pub fn create_row_write(command: CommandRecord) -> ChainWrite {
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
                mark: Some(Mark { sequence: Sequence(number), digest: Digest::GENESIS }),
                ..CommandRecord::new(CommandSpec { id, action: CommandAction::SetAltitude, value: Some(100.0) }, None)
            })
        });
        let summary = Journal::from_writes(writes.iter()).create_summary(None, 0);
        assert_eq!(summary.executed_setpoints.map(|record| record?.get_sequence()), [Some(Sequence(5)), None, None]);
    }
}
