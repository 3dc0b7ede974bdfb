//! Counts of the commands' stages, which change in the commands' own transactions.
//!
//! They start again at 0 whenever the journal may have lost a commit. Prometheus takes any lower value for a reset, and
//! would count all of it as new commands.

use std::collections::BTreeMap;

use anyhow::Result;
use gerrow_record::CommandState;
use gerrow_uplink::{JournalId, JournalIdentity};
use rusqlite::Connection;
use serde::{Deserialize, Serialize};

use super::identity::find_identity;
use super::values::{find_value, insert_value};
use super::{Committed, JournalView, StoredValue, get_state_name};

const KEY: &str = "counts/stages";

#[derive(Default, Serialize, Deserialize)]
pub struct StageCounts {
    /// The commands that have entered each state, by its name.
    pub by_state: BTreeMap<String, u64>,
    pub restored_setpoint_count: u64,
    /// The counts cover the changes after this event ID, which is near the Unix time in microseconds.
    #[serde(default)]
    pub start_event_id: u64,
    lineage_id: Option<JournalId>,
}

impl JournalView<'_> {
    /// Returns `None` until a leader of `epoch` has decided whether the counts go on.
    pub fn find_stage_counts(&self, epoch: u64) -> Result<Option<StageCounts>> {
        let is_current = find_identity(&self.connection)?.is_some_and(|stored| stored.epoch == Some(epoch));
        Ok(self.decode_value(KEY)?.filter(|_| is_current))
    }
}

/// `committed` are the changes after `previous_event_id`.
pub fn count_stages(
    connection: &Connection,
    identity: Option<JournalIdentity>,
    previous_event_id: u64,
    committed: &[Committed],
) -> Result<()> {
    let (stored, lineage_id) = (find_value(connection, KEY)?, identity.map(|identity| identity.lineage_id));
    let mut counts = match stored.as_deref().map(serde_json::from_str::<StageCounts>).transpose()? {
        Some(counts) if counts.lineage_id == lineage_id && committed.is_empty() => return Ok(()),
        Some(counts) if counts.lineage_id == lineage_id => counts,
        _ => StageCounts { start_event_id: previous_event_id, lineage_id, ..StageCounts::default() },
    };
    for Committed { command, first_new_stage, .. } in committed {
        // The lost journal has counted the stages with which a command is fetched.
        let is_counted = command.is_fetched && *first_new_stage == 0;
        for stage in command.stages[*first_new_stage..].iter().filter(|_| !is_counted) {
            *counts.by_state.entry(get_state_name(stage.state).into()).or_default() += 1;
            counts.restored_setpoint_count +=
                u64::from(stage.state == CommandState::Executed && command.restores.is_some());
        }
    }
    insert_value(connection, &StoredValue::encode_json(KEY.into(), &counts))
}
