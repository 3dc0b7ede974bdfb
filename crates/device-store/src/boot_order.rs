//! The order of the primary's boots in time, as far as its replicas have observed it.
//!
//! Generations don't give that order: a boot that has not read a replica can have a lower one than that replica's snapshot.

use std::collections::{BTreeSet, VecDeque};

use serde::{Deserialize, Serialize};

/// Bounds a replica's reply. A dropped edge can cost a start its proof, and never gives it one.
const MAX_EDGE_COUNT: usize = 16;

#[derive(Clone, Debug, Default, Hash, Serialize, Deserialize)]
pub struct BootOrder {
    /// Each is a boot that has written a replica's snapshot, and a later boot that has read it.
    edges: VecDeque<(u64, u64)>,
}

impl BootOrder {
    pub fn record_read(&mut self, writer_boot: u64, reader_boot: u64) {
        if writer_boot != reader_boot && !self.edges.contains(&(writer_boot, reader_boot)) {
            self.edges.push_front((writer_boot, reader_boot));
            self.edges.truncate(MAX_EDGE_COUNT);
        }
    }

    pub fn merge_edges(&mut self, mut other: Self) {
        other.edges.retain(|edge| !self.edges.contains(edge));
        self.edges.extend(other.edges);
    }

    /// Returns `last_boot`, and every boot that is known to precede it.
    pub fn list_boots_through(&self, last_boot: u64) -> BTreeSet<u64> {
        let (mut boots, mut pending) = (BTreeSet::new(), vec![last_boot]);
        while let Some(boot) = pending.pop() {
            if boots.insert(boot) {
                pending.extend(self.edges.iter().filter(|(_, reader)| *reader == boot).map(|(writer, _)| writer));
            }
        }
        boots
    }
}
