//! The journal's current identity, and where each earlier journal ID ended.
//!
//! An event ID is meaningful only together with a journal ID: a restored backup assigns the same numbers to other changes.

use anyhow::Result;
use gerrow_uplink::{JournalId, JournalIdentity};
use rusqlite::Connection;
use serde::{Deserialize, Serialize};

use crate::values::{find_value, insert_value};
use crate::{JournalView, StoredValue, ValueEdit};

pub const KEY_PREFIX: &str = "journal-ids/";
const CURRENT_KEY: &str = "journal-ids/current";

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct StoredIdentity {
    pub identity: JournalIdentity,
    /// The Raft epoch for which it was drawn. `None` once a rebuild may have lost rows.
    pub epoch: Option<u64>,
}

fn format_end_key(journal_id: JournalId) -> String {
    format!("{KEY_PREFIX}end-{journal_id}")
}

pub fn find_identity(connection: &Connection) -> Result<Option<StoredIdentity>> {
    Ok(find_value(connection, CURRENT_KEY)?.map(|json| serde_json::from_str(&json)).transpose()?)
}

/// Keeps the rebuilt journal of `connection` from continuing its journal ID or its lineage.
pub fn end_lineage(connection: &Connection) -> Result<()> {
    let Some(stored) = find_identity(connection)? else { return Ok(()) };
    let identity = JournalIdentity { lineage_id: JournalId(getrandom::u64()?), ..stored.identity };
    insert_value(connection, &StoredValue::encode_json(CURRENT_KEY.into(), &StoredIdentity { identity, epoch: None }))
}

impl JournalView<'_> {
    /// Returns `None` until a leader of this release has committed.
    pub fn find_journal_id(&self) -> Result<Option<JournalId>> {
        Ok(find_identity(&self.connection)?.map(|stored| stored.identity.journal_id))
    }

    /// Returns the identity under which a new leader in `epoch` serves. If that is new, it also returns the edit that must
    /// be in the leader's first transaction. `is_witnessed` says that the journal has every commit of the earlier epochs.
    pub fn plan_identity(&self, epoch: u64, is_witnessed: bool) -> Result<(JournalIdentity, Option<ValueEdit>)> {
        let stored = find_identity(&self.connection)?;
        if let Some(stored) = stored.filter(|stored| stored.epoch == Some(epoch)) {
            return Ok((stored.identity, None));
        }
        let (journal_id, previous) = (JournalId(getrandom::u64()?), stored.map(|stored| stored.identity));
        let lineage_id = previous.filter(|_| is_witnessed).map_or(journal_id, |previous| previous.lineage_id);
        let identity = JournalIdentity { journal_id, lineage_id };
        let mut values =
            vec![StoredValue::encode_json(CURRENT_KEY.into(), &StoredIdentity { identity, epoch: Some(epoch) })];
        if let Some(previous) = previous {
            values.push(StoredValue::encode_json(format_end_key(previous.journal_id), &self.get_last_event_id()?));
        }
        Ok((identity, Some(ValueEdit::Put(values))))
    }

    /// Returns the event ID after which a stream must resume whose client has all changes of `journal_id` up to `event_id`.
    pub fn resolve_stream_id(&self, journal_id: JournalId, event_id: u64) -> Result<u64> {
        if find_identity(&self.connection)?.is_some_and(|stored| stored.identity.journal_id == journal_id) {
            return Ok(if event_id > self.get_last_event_id()? { 0 } else { event_id });
        }
        Ok(self.decode_value(&format_end_key(journal_id))?.map_or(0, |last_event_id: u64| last_event_id.min(event_id)))
    }
}
