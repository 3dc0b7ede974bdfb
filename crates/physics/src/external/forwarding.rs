//! P2: lets the airframe deny a command that it never passed to a model which is now lost.
//!
//! An actuator can do that only if it has kept running, and it often shares the server's machine. So the airframe passes a
//! barrier with each sequence number before it forwards that command for execution.

use gerrow_law::discrete::DiscreteRequest;
use gerrow_law::{MemoryId, Sequence};
use gerrow_record::Process;
use serde::{Deserialize, Serialize};

const MAX_MODEL_COUNT: usize = 4;

/// Only a start with proof may keep it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct ForwardingLog {
    /// The latest models that this history has seen blank, oldest first. No other history has forwarded to them.
    models: Vec<MemoryId>,
    pub forwarded_through: Sequence,
}

impl ForwardingLog {
    pub fn add_blank_model(&mut self, memory_id: MemoryId) {
        self.models.drain(..self.models.len().saturating_sub(MAX_MODEL_COUNT - 1));
        self.models.push(memory_id);
    }

    pub fn was_never_forwarded(&self, memory_id: MemoryId, sequence: Sequence) -> bool {
        sequence > self.forwarded_through && self.models.contains(&memory_id)
    }
}

/// What waits for the barrier with a [`ForwardingLog`].
#[derive(Clone, Default)]
pub(super) struct ForwardingBarrier {
    pub passed_through: Sequence,
    /// The latest request to execute a higher command.
    pub held_request: Option<(Process, DiscreteRequest)>,
}
