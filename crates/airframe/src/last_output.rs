//! The part of the surface's memory that changes in each frame. It is stored beside the checkpoint in the host's memory, so
//! that a restarted surface counts no applied frame as missed.

use gerrow_law::surface::{Summary, SurfaceMemory};
use serde::{Deserialize, Serialize};

use crate::checkpoint::{Checkpoint, Version};

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct LastOutput {
    /// The version of the checkpoint that precedes this output.
    pub checkpoint_version: Version,
    /// These are as in [`SurfaceMemory`].
    pub revision: u64,
    pub summary: Summary,
    pub missed_count: u64,
}

impl LastOutput {
    pub fn from_memory(memory: &SurfaceMemory, checkpoint_version: Version) -> Option<Self> {
        let &SurfaceMemory { revision, summary, missed_count, .. } = memory;
        Some(Self { checkpoint_version, revision, summary: summary?, missed_count })
    }

    /// Does nothing unless `checkpoint` precedes this output and has its revision, and so its setpoint commands.
    pub fn update_checkpoint(&self, checkpoint: &mut Checkpoint) {
        if let Some(memory) = &mut checkpoint.surface
            && (checkpoint.version, memory.revision) == (self.checkpoint_version, self.revision)
        {
            memory.epoch = memory.epoch.max(self.summary.epoch);
            (memory.summary, memory.missed_count) = (Some(self.summary), self.missed_count);
        }
    }
}
