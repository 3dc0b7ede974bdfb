//! Encodes each execution as its difference from the one before. Both numbers count from 1970, so in postcard a full list
//! shrinks from 833 bytes to about 250.

use arrayvec::ArrayVec;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::{Execution, MAX_EXECUTION_COUNT};
use crate::{Frame, Sequence};

type List<T> = ArrayVec<T, MAX_EXECUTION_COUNT>;

pub fn serialize<S: Serializer>(executions: &List<Execution>, serializer: S) -> Result<S::Ok, S::Error> {
    let deltas = executions.iter().scan((0, 0), |last, &Execution { sequence, frame }| {
        let (last_sequence, last_frame) = std::mem::replace(last, (sequence.0, frame.0));
        Some((sequence.0.wrapping_sub(last_sequence), frame.0.wrapping_sub(last_frame)))
    });
    List::from_iter(deltas).serialize(serializer)
}

pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<List<Execution>, D::Error> {
    let add_delta = |sum: &mut (u64, u64), delta: (u64, u64)| {
        *sum = (sum.0.wrapping_add(delta.0), sum.1.wrapping_add(delta.1));
        Some(Execution { sequence: Sequence(sum.0), frame: Frame(sum.1) })
    };
    Ok(List::deserialize(deserializer)?.into_iter().scan((0, 0), add_delta).collect())
}
