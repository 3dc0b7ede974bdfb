//! The postcard layout of [`SurfaceMemory`] in the releases up to b92710e, which stored no format version.

use arrayvec::ArrayVec;
use serde::Deserialize;

use super::{Epoch, Execution, FrameFloor, KnownEpochs, MAX_EXECUTION_COUNT, SetpointHistory, Summary, SurfaceMemory};
use crate::driver::Mark;
use crate::{Digest, Frame, Sequence, Setpoints};

type UnversionedHistory = ([Sequence; 3], [Sequence; 5], Option<Mark>);

#[derive(Deserialize)]
pub struct UnversionedSurfaceMemory {
    revision: u64,
    epoch: Epoch,
    known_epochs: KnownEpochs,
    summary: Option<(Epoch, Frame, Digest, Setpoints, UnversionedHistory)>,
    #[serde(with = "super::execution_deltas")]
    executions: ArrayVec<Execution, MAX_EXECUTION_COUNT>,
    mark: Option<Mark>,
    is_mark_unproven: bool,
    _missed_count: u64,
    frame_floor: FrameFloor,
}

impl From<UnversionedSurfaceMemory> for SurfaceMemory {
    fn from(stored: UnversionedSurfaceMemory) -> Self {
        let convert_summary =
            |(epoch, frame, digest, setpoints, (sequences, recent, mark)): (_, _, _, Setpoints, UnversionedHistory)| {
                Summary {
                    epoch,
                    frame,
                    digest,
                    setpoints: setpoints.into(),
                    history: SetpointHistory { recent, mark, ..SetpointHistory::from_sequences(&sequences) },
                    retained: <_>::default(),
                }
            };
        Self {
            revision: stored.revision,
            epoch: stored.epoch,
            known_epochs: stored.known_epochs,
            summary: stored.summary.map(convert_summary),
            executions: stored.executions,
            mark: stored.mark,
            is_mark_unproven: stored.is_mark_unproven,
            frame_floor: stored.frame_floor,
        }
    }
}
