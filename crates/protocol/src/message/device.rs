//! What the gateway has an actuator tell its device.

use gerrow_law::{ChainRecordId, Frame, MemoryId};
use serde::{Deserialize, Serialize};

use crate::config::BootId;

/// Ends a command's chance to execute in the incarnation that it names.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Invalidation {
    /// A boot of the actuator that ran before the command was signed for its incarnation. While that boot still runs, no
    /// other can have passed the command on, so it can deny the command even if the device has lost its memory.
    pub sole_boot: Option<BootId>,
}

/// Raises a device's high-water mark to `record`, unless `last_frame` has passed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct MarkRaise {
    pub record: ChainRecordId,
    pub last_frame: Frame,
    /// The device's memory, as the gateway knew it before it read `record` as the chain's head. If that is the current
    /// memory, no earlier one has started a higher record, and the mark is proven.
    pub memory_id: MemoryId,
}

impl MarkRaise {
    /// Returns whether a device with these marks has taken the raise, and not yet stored it durably.
    pub fn awaits_sync(&self, high_water_mark: Option<ChainRecordId>, durable_mark: Option<ChainRecordId>) -> bool {
        durable_mark < Some(self.record) && Some(self.record) <= high_water_mark
    }
}
