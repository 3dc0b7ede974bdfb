//! The rows that the channels have recorded. Each table's digest is computed here, so no channel is believed.

use std::collections::VecDeque;

use gerrow_law::{SettingValues, SettingWords, TableContent};

/// Far more than are staged while the checker's judgment lags behind its reading.
const MAX_TABLE_COUNT: usize = 256;

/// The latest is first.
#[derive(Clone, Default)]
pub struct Tables(VecDeque<TableContent>);

impl Tables {
    pub fn insert_table(&mut self, table: TableContent) {
        self.0.retain(|known| *known != table);
        self.0.push_front(table);
        self.0.truncate(MAX_TABLE_COUNT);
    }

    /// Returns `None` if the record lacks one of the tables of `words`.
    pub fn resolve_settings(&self, words: SettingWords) -> Option<SettingValues> {
        let find_table = |digest| self.0.iter().find(|table| table.get_digest() == digest);
        Some(SettingValues::new(words, find_table)).filter(SettingValues::has_all_tables)
    }
}
