//! What a discrete device stores, atomically with its effects.

use arrayvec::ArrayVec;
use gerrow_law::stored::{DecodeError, decode_versioned, encode_versioned};
use gerrow_law::{ChainRecordId, Frame, MemoryId, Sequence, SlotVersion};
use serde::{Deserialize, Serialize};

/// As many as the gateway can have in flight.
pub const MAX_OUTCOME_COUNT: usize = 64;
const MAX_SEALED_COUNT: usize = 4;
const FORMAT_VERSION: u8 = 1;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct DeviceMemory {
    /// Increases with every change.
    pub revision: u64,
    /// Only a command that names it can execute.
    pub memory_id: MemoryId,
    /// The latest memories that ended in a clean stop, oldest first. This memory has all their outcomes.
    pub sealed_ids: ArrayVec<MemoryId, MAX_SEALED_COUNT>,
    /// The highest of any request.
    pub slot_version: SlotVersion,
    /// No command up to this one starts any more.
    pub settled_through: Sequence,
    /// The invalidated commands above `settled_through`, in ascending order.
    #[serde(with = "sequence_deltas")]
    pub invalidated: Vec<Sequence>,
    /// The last [`MAX_OUTCOME_COUNT`] commands that started, in ascending order.
    #[serde(with = "outcome_deltas")]
    pub outcomes: Vec<StoredOutcome>,
    /// The highest command that has been removed from `outcomes`.
    pub evicted_through: Sequence,
    /// The highest record that has started, or to which the gateway has raised it.
    pub high_water_mark: Option<ChainRecordId>,
    /// Whether no earlier memory can have had a higher mark.
    pub is_mark_proven: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct StoredOutcome {
    pub sequence: Sequence,
    pub bound_frame: Frame,
    pub kind: OutcomeKind,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum OutcomeKind {
    /// Its effect is in progress.
    Started,
    /// The effect occurred `delay_frames` after the bound frame.
    Applied {
        delay_frames: u8,
    },
    Failed,
    /// The effect may have occurred.
    Unknown,
}

impl DeviceMemory {
    /// Returns the stored form, which begins with its format version. Later releases decode it.
    pub fn to_bytes(&self) -> Vec<u8> {
        encode_versioned(FORMAT_VERSION, self)
    }

    pub fn from_bytes(bytes: &[u8]) -> Result<Self, DecodeError> {
        decode_versioned(FORMAT_VERSION, bytes)
    }

    pub fn is_sealed(&self) -> bool {
        self.sealed_ids.contains(&self.memory_id)
    }

    /// Returns the command whose effect is in progress.
    pub fn get_started_outcome(&self) -> Option<&StoredOutcome> {
        self.outcomes.last().filter(|outcome| outcome.kind == OutcomeKind::Started)
    }

    pub fn find_outcome(&self, sequence: Sequence) -> Option<&StoredOutcome> {
        self.outcomes.iter().rfind(|outcome| outcome.sequence == sequence)
    }
}

/// Sequence and frame numbers count from 1970, so each is stored as its difference from the one before.
fn subtract_previous(previous: &mut u64, value: u64) -> u64 {
    value.wrapping_sub(std::mem::replace(previous, value))
}

fn add_previous(previous: &mut u64, delta: u64) -> u64 {
    *previous = previous.wrapping_add(delta);
    *previous
}

mod sequence_deltas {
    use serde::{Deserializer, Serializer};

    use super::*;

    pub fn serialize<S: Serializer>(sequences: &[Sequence], serializer: S) -> Result<S::Ok, S::Error> {
        let mut previous = 0;
        serializer.collect_seq(sequences.iter().map(|sequence| subtract_previous(&mut previous, sequence.0)))
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<Sequence>, D::Error> {
        let (deltas, mut previous) = (ArrayVec::<u64, MAX_OUTCOME_COUNT>::deserialize(deserializer)?, 0);
        Ok(deltas.into_iter().map(|delta| Sequence(add_previous(&mut previous, delta))).collect())
    }
}

mod outcome_deltas {
    use serde::{Deserializer, Serializer};

    use super::*;

    pub fn serialize<S: Serializer>(outcomes: &[StoredOutcome], serializer: S) -> Result<S::Ok, S::Error> {
        let (mut sequence, mut frame) = (0, 0);
        serializer.collect_seq(outcomes.iter().map(|outcome| {
            let sequence_delta = subtract_previous(&mut sequence, outcome.sequence.0);
            (sequence_delta, subtract_previous(&mut frame, outcome.bound_frame.0), outcome.kind)
        }))
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<StoredOutcome>, D::Error> {
        let deltas = ArrayVec::<(u64, u64, OutcomeKind), MAX_OUTCOME_COUNT>::deserialize(deserializer)?;
        let (mut sequence, mut frame) = (0, 0);
        let outcomes = deltas.into_iter().map(|(sequence_delta, frame_delta, kind)| StoredOutcome {
            sequence: Sequence(add_previous(&mut sequence, sequence_delta)),
            bound_frame: Frame(add_previous(&mut frame, frame_delta)),
            kind,
        });
        Ok(outcomes.collect())
    }
}
