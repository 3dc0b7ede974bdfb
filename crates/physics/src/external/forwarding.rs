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

    pub fn has_seen_blank(&self, memory_id: MemoryId) -> bool {
        self.models.contains(&memory_id)
    }
}

/// What has really been sent for execution. `ForwardingLog::forwarded_through` also counts the running model's commands,
/// and those that missed their window during the barrier.
#[derive(Clone, Default)]
pub(super) struct SentCommands {
    /// The model that this boot last sent a command to, and the highest of its commands.
    latest: Option<(MemoryId, Sequence)>,
    /// Bounds those of the other models, and all that another boot may have sent.
    earlier_through: Sequence,
}

impl SentCommands {
    pub fn inherit_log(&mut self, log: &ForwardingLog) {
        self.earlier_through = self.earlier_through.max(log.forwarded_through);
    }

    pub fn add_command(&mut self, memory_id: MemoryId, sequence: Sequence) {
        self.earlier_through = self.get_bound_except(memory_id);
        let own = self.latest.filter(|(id, _)| *id == memory_id);
        self.latest = Some((memory_id, own.map_or(sequence, |(_, highest)| highest.max(sequence))));
    }

    /// No higher command was sent to any model but `memory_id`.
    pub fn get_bound_except(&self, memory_id: MemoryId) -> Sequence {
        let other = self.latest.filter(|(id, _)| *id != memory_id);
        other.map_or(self.earlier_through, |(_, sequence)| sequence.max(self.earlier_through))
    }
}

/// What waits for the barrier with a [`ForwardingLog`].
#[derive(Clone, Default)]
pub(super) struct ForwardingBarrier {
    pub passed_through: Sequence,
    /// The latest request to execute a higher command.
    pub held_request: Option<(Process, DiscreteRequest)>,
}
