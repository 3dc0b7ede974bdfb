//! Counts of the commands' stages. They change in the commands' own transactions, so a restart never sets them back.

use std::collections::BTreeMap;

use anyhow::Result;
use gerrow_record::CommandState;
use rusqlite::Connection;
use serde::{Deserialize, Serialize};

use super::values::{find_value, insert_value};
use super::{Committed, StoredValue, get_state_name};

#[derive(Default, Serialize, Deserialize)]
pub struct StageCounts {
    /// The commands that have entered each state, by its name.
    pub by_state: BTreeMap<String, u64>,
    pub restored_setpoint_count: u64,
}

impl StageCounts {
    pub const KEY: &str = "counts/stages";
}

pub fn count_stages(connection: &Connection, committed: &[Committed]) -> Result<()> {
    if committed.is_empty() {
        return Ok(());
    }
    let stored = find_value(connection, StageCounts::KEY)?;
    let mut counts: StageCounts = stored.as_deref().map(serde_json::from_str).transpose()?.unwrap_or_default();
    for Committed { command, first_new_stage, .. } in committed {
        for stage in &command.stages[*first_new_stage..] {
            *counts.by_state.entry(get_state_name(stage.state).into()).or_default() += 1;
            counts.restored_setpoint_count +=
                u64::from(stage.state == CommandState::Executed && command.restores.is_some());
        }
    }
    insert_value(connection, &StoredValue { key: StageCounts::KEY.into(), json: serde_json::to_string(&counts)? })
}
