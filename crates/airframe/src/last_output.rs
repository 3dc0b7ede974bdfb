//! The part of the surface's memory that changes in each frame. It is stored beside the checkpoint in the host's memory, so
//! that a restarted surface continues its counter of missed frames.

use gerrow_device_store::Version;
use gerrow_law::surface::{MissedFrames, Summary, SurfaceMemory};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct LastOutput {
    /// The version of the checkpoint that precedes this output.
    pub checkpoint_version: Version,
    /// These are as in [`SurfaceMemory`].
    pub revision: u64,
    pub summary: Summary,
    pub missed_frames: MissedFrames,
}

impl LastOutput {
    pub fn from_memory(
        memory: &SurfaceMemory,
        missed_frames: Option<MissedFrames>,
        checkpoint_version: Version,
    ) -> Option<Self> {
        let &SurfaceMemory { revision, summary, .. } = memory;
        Some(Self { checkpoint_version, revision, summary: summary?, missed_frames: missed_frames? })
    }

    /// Does nothing unless `memory` is of the checkpoint that precedes this output, and has its revision, and so its setpoint
    /// commands.
    pub fn update_memory(&self, checkpoint_version: Version, memory: &mut SurfaceMemory) {
        if (checkpoint_version, memory.revision) == (self.checkpoint_version, self.revision) {
            memory.epoch = memory.epoch.max(self.summary.epoch);
            memory.summary = Some(self.summary);
        }
    }
}
