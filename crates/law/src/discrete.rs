//! What a discrete actuator and its device tell each other.
//!
//! The actuator stores nothing. The device decides whether a command executes, and remembers that together with the
//! effect. `gerrow::device::DiscreteDevice` is the device's side as a state machine without I/O.

use serde::{Deserialize, Serialize};

use crate::{ChainRecordId, Digest, FRAME_NS, Frame, MemoryId, Sequence, SlotVersion, Values};

/// Matches a reply to its request. The device only copies it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RequestId {
    /// Drawn at random at each start of the actuator.
    pub boot: [u8; 8],
    /// Increases with each request of a boot. A retransmission repeats it.
    pub number: u64,
}

/// Every operation is idempotent, so requests may be lost, duplicated, delayed or reordered.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct DiscreteRequest {
    pub id: RequestId,
    /// The device stores the highest, and executes nothing for a lower one.
    pub slot_version: SlotVersion,
    /// The memory that the gateway has named, or [`MemoryId::NONE`].
    pub memory_id: MemoryId,
    /// The command whose status the reply has, or `Sequence(0)`.
    pub sequence: Sequence,
    pub operation: DiscreteOperation,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum DiscreteOperation {
    /// Only asks for a reply.
    Query,
    /// Starts the effect if the command is [`ExecutionStatus::Executable`], its deadline has not passed, and no other effect
    /// of the device is in progress. That invalidates every lower sequence number, and raises the high-water mark.
    Execute(DiscreteActuation),
    /// Makes an executable command [`ExecutionStatus::Invalidated`].
    Invalidate,
    /// Raises the high-water mark to `record`, unless `deadline_ns` has passed. If the request names the device's memory and
    /// the mark is then `record`, the mark is proven.
    RaiseMark { record: ChainRecordId, deadline_ns: i64 },
}

impl DiscreteOperation {
    /// Returns the deadline, for a driver whose device has another clock.
    pub fn get_deadline_mut(&mut self) -> Option<&mut i64> {
        match self {
            Self::Execute(DiscreteActuation { deadline_ns, .. }) | Self::RaiseMark { deadline_ns, .. } => {
                Some(deadline_ns)
            }
            Self::Query | Self::Invalidate => None,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct DiscreteActuation {
    /// Of the command's record on the actuator's chain.
    pub digest: Digest,
    /// The client's ID of the command.
    pub command_id: String,
    /// The name of one of the actuator's declared effects, such as `release-cargo`.
    pub effect: String,
    /// In the layout of that effect's declaration.
    pub arguments: Values,
    pub bound_frame: Frame,
    /// The last frame in which the command may execute.
    pub last_frame: Frame,
    /// The end of `last_frame`.
    pub deadline_ns: i64,
}

impl DiscreteActuation {
    /// Returns the frame of an effect that starts at `time_ns`, or `None` if the deadline has passed by then.
    pub fn find_execution_frame(&self, time_ns: i64) -> Option<Frame> {
        let remaining_ns = u64::try_from(self.deadline_ns.saturating_sub(time_ns).saturating_sub(1)).ok()?;
        Some(self.bound_frame.max(self.last_frame - remaining_ns / FRAME_NS as u64))
    }
}

/// The device's state at some time after it got the request `id`. A device may send several for one request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct DiscreteReply {
    pub id: RequestId,
    /// The device's current memory.
    pub memory_id: MemoryId,
    /// Of the request's `memory_id` and `sequence`.
    pub status: ExecutionStatus,
    /// The highest record that the device has started, or to which the gateway has raised it.
    pub high_water_mark: Option<ChainRecordId>,
    /// The high-water mark that survives a power cut.
    pub durable_mark: Option<ChainRecordId>,
    /// False from a start on memory that may be stale until [`DiscreteOperation::RaiseMark`] proves the mark.
    pub is_mark_proven: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ExecutionStatus {
    /// It has not executed, and still can.
    Executable,
    /// It can't start again, and the device has no final answer yet.
    InProgress,
    /// The effect has occurred, and a power cut could still erase the device's record of it.
    Applied { bound_frame: Frame, executed_frame: Frame },
    /// The effect has occurred, and the device's record of it is durable.
    Executed { bound_frame: Frame, executed_frame: Frame },
    /// The device tried, and the effect did not occur. It will not try again.
    Failed,
    /// The named memory has not executed it, and never will.
    Invalidated,
    /// The named memory has stored its outcome durably, and no longer lists outcomes that old.
    Evicted,
    /// The named memory is lost, or the device can't tell whether the effect occurred.
    Unknown,
}
