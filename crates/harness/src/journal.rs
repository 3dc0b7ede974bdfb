//! What the gateway's driver keeps in SQLite, in memory.

use std::collections::{BTreeMap, VecDeque};

use gerrow_protocol::node::TrafficClass;
use gerrow_protocol::uplink::{CommandRecord, JOURNAL_PAGE_RECORDS, Uplink};
use gerrow_record::{CommandId, Process};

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
    pub held_datagrams: VecDeque<HeldDatagram>,
}

impl Journal {
    pub fn from_records<'a>(records: impl Iterator<Item = &'a CommandRecord>) -> Self {
        let mut journal = Self::default();
        for record in records {
            journal.store_record(record);
            journal.commit_record(record);
        }
        journal
    }

    /// Returns the latest record of `id`, which may be uncommitted.
    pub fn find_record(&self, id: &CommandId) -> Option<&CommandRecord> {
        self.rows.get(id).map(|row| &row.latest)
    }

    /// Returns whether `record` changed the journal.
    pub fn store_record(&mut self, record: &CommandRecord) -> bool {
        let (id, index) = (&record.spec.id, self.rows.len());
        match self.rows.get_mut(id) {
            Some(row) if !record.supersedes(&row.latest) => return false,
            Some(row) => row.latest.clone_from(record),
            None => drop(self.rows.insert(id.clone(), Row { index, latest: record.clone(), committed: None })),
        }
        true
    }

    pub fn commit_record(&mut self, record: &CommandRecord) {
        self.rows.get_mut(&record.spec.id).expect("the record was stored").committed = Some(record.clone());
    }

    pub fn list_records(&self) -> Vec<CommandRecord> {
        let mut rows: Vec<_> = self.rows.values().collect();
        rows.sort_unstable_by_key(|row| row.index);
        rows.iter().map(|row| row.latest.clone()).collect()
    }

    /// Passes `uplink` the page of committed records for which it asks. Returns whether it asked.
    pub fn serve_page(&self, uplink: &mut Uplink) -> bool {
        let Some(after) = uplink.get_journal_request() else { return false };
        let committed = self.rows.values().filter_map(|row| row.committed.as_ref());
        let mut records: Vec<_> = committed.filter(|record| record.get_sequence() > Some(after)).collect();
        records.sort_by_key(|record| record.get_sequence());
        uplink.handle_journal_page(after, &records.into_iter().take(JOURNAL_PAGE_RECORDS).cloned().collect::<Vec<_>>());
        true
    }
}
