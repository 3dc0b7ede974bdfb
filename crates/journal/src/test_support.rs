//! Journals and writes for tests, also those of other crates.

mod history;

use anyhow::Result;
use gerrow_api::HistoryQuery;
use gerrow_protocol::keys::SignatureBytes;
use gerrow_protocol::message::{self, SignedCommand};
use gerrow_record::{CommandAction, CommandSpec, CommandState, Frame, Sequence};
use gerrow_uplink::CommandRecord;
use tempfile::TempDir;

pub use self::history::{HistoryGenerator, format_generated_id};
use crate::{Applied, ChainChange, Change, Committed, JournalReader, JournalWriter, LogWrite, Transaction, Write};

pub fn create_journal() -> (TempDir, JournalWriter, JournalReader) {
    let directory = tempfile::tempdir().unwrap();
    let writer = JournalWriter::open_journal(directory.path()).unwrap().0;
    let reader = JournalReader::open_journal(directory.path()).unwrap();
    (directory, writer, reader)
}

impl JournalWriter {
    /// Appends and applies one entry, as a group of one does.
    pub fn commit_transaction(&mut self, transaction: &Transaction) -> Result<Applied> {
        let base = self.state.applied;
        let (term, data) = (base.term.max(1), postcard::to_stdvec(transaction)?.into());
        let entry = raft::eraftpb::Entry { term, index: base.index + 1, data, ..Default::default() };
        self.append_entries(&[LogWrite { number: 0, term, base, entries: vec![entry.clone()], ..Default::default() }])?;
        Ok(self.apply_entries(&[&entry])?.remove(0))
    }

    pub fn commit_writes(&mut self, writes: &[Write]) -> Result<Vec<Committed>> {
        let create_change = |write: &Write| {
            let Change::Record(command) = &write.change else { return None };
            let record = command.signed.as_ref()?.body.to_record();
            Some(ChainChange {
                aircraft: write.aircraft,
                actuator: record.get_actuator(),
                record: Some(record),
                state: None,
            })
        };
        Ok(self
            .commit_transaction(&Transaction {
                chain_changes: writes.iter().filter_map(create_change).collect(),
                writes: writes.to_vec(),
                recorded_event_id: self.state.last_event_id,
                ..Transaction::default()
            })?
            .commands)
    }
}

pub fn create_spec(id: &str, action: CommandAction) -> CommandSpec {
    CommandSpec { id: id.parse().unwrap(), action, value: action.get_definition().draw_row(|| 0.0) }
}

pub fn create_submission(aircraft: u32, spec: &CommandSpec, operator: &str) -> Write {
    let change =
        Change::Submitted { record: Box::new(CommandRecord::new(spec.clone(), Some(500))), operator: operator.into() };
    Write { aircraft, id: spec.id.clone(), time_unix_us: 1, change }
}

pub fn create_transition(aircraft: u32, spec: &CommandSpec, state: CommandState, sequence: u64) -> Write {
    let body = message::Command {
        spec: spec.clone(),
        sequence: Sequence(sequence),
        expiry: Frame(9),
        predecessor: None,
        ancestry: message::Ancestry::Version2,
        version: 1,
        is_last_version: false,
        released_frame_count: 0,
        incarnation: Default::default(),
    };
    let mark = Some(body.compute_mark());
    let signed = Some(SignedCommand { body, signature: SignatureBytes([[7; 32]; 2]) });
    let record = CommandRecord { state, signed, mark, ..CommandRecord::new(spec.clone(), None) };
    Write { aircraft, id: spec.id.clone(), time_unix_us: 2, change: Change::Record(Box::new(record)) }
}

/// Commits `command_count` commands with skewed aircraft, and rare states and operators.
pub fn fill_journal(writer: &mut JournalWriter, command_count: u64) {
    for start in (0..command_count).step_by(5000) {
        let writes = (start..command_count.min(start + 5000)).flat_map(|index| {
            let hash = index.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 16;
            let aircraft = if hash % 2 == 0 { 0 } else { (hash / 2 % 400) as u32 };
            let spec =
                create_spec(&format!("op-{hash:012x}"), Vec::from_iter(CommandAction::iter_all())[(hash % 6) as usize]);
            let state = if index % 9973 == 5 { CommandState::Lost } else { CommandState::Executed };
            let operator = if index < 3 { "night" } else { "day" };
            [create_submission(aircraft, &spec, operator), create_transition(aircraft, &spec, state, index + 1)]
        });
        writer.commit_writes(&writes.collect::<Vec<_>>()).unwrap();
    }
}

pub fn list_queries() -> Vec<HistoryQuery> {
    let queries = serde_json::json!([
        {}, {"aircraft": 0}, {"aircraft": 7}, {"state": "lost"}, {"state": "executed", "action": "set-heading"},
        {"search": "op-"}, {"search": "op-0"}, {"search": "op-0a1"}, {"search": "op-000000000000"}, {"search": "%"},
        {"search": "' OR 1=1 --"}, {"operator": "night"}, {"operator": "day", "aircraft": 7, "search": "op-1"},
        {"search": " OP-0A1 "}, {"operator": "Night "},
        // Each condition matches many commands, and together they match few.
        {"aircraft": 0, "action": "set-heading", "state": "executed", "operator": "day", "search": "op-"},
    ]);
    serde_json::from_value(queries).unwrap()
}
