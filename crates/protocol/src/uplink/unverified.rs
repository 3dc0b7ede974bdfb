//! P2: controllers' entries whose signatures the gateway can't verify, as after a change of the secret or of the lanes.
//!
//! No earlier key is trusted. At most one controller lies, so what both say is true. One controller's record is authentic
//! too if a known mark has its digest, but its outcome is not (journal/bug-044-old-entries-taken-for-forgeries.md).

use std::collections::BTreeMap;

use gerrow_law::driver::Mark;
use gerrow_record::Digest;

use crate::message::{ChainEntry, ChainRecord, Outcome};
use crate::migration::is_gap_marker;

/// For each controller. Its answers to two rounds of requests fit.
const MAX_ENTRIES: usize = 512;

#[derive(Clone, Debug, Default, Hash)]
pub struct UnverifiedEntries {
    statements: [BTreeMap<Mark, (ChainRecord, Option<Outcome>)>; 2],
}

impl UnverifiedEntries {
    /// Returns the record and the final outcome of `entry` once the other controller has sent the same.
    pub fn add_entry(&mut self, controller: usize, entry: &ChainEntry) -> Option<(ChainRecord, Option<Outcome>)> {
        if is_gap_marker(entry) {
            return None;
        }
        let statement = (entry.to_record(), entry.get_final_outcome());
        let mark = statement.0.compute_mark();
        if self.statements[1 - controller].get(&mark) == Some(&statement) {
            return self.statements[1 - controller].remove(&mark);
        }
        // A chain is fetched from its head backwards.
        if self.statements[controller].len() == MAX_ENTRIES {
            self.statements[controller].pop_last();
        }
        self.statements[controller].insert(mark, statement);
        None
    }

    /// Returns the record that has the digest of `mark`. A command from before the chains has none.
    pub fn find_record(&self, mark: Mark) -> Option<&ChainRecord> {
        let (record, _) = self.statements.iter().find_map(|statements| statements.get(&mark))?;
        (mark.digest != Digest::GENESIS).then_some(record)
    }
}
