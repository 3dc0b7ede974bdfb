//! Remembers which of two disagreeing sensors moved away.
//!
//! Two samples have no majority. The only evidence is the frame in which one of them left the prediction, and the
//! prediction forgets it within three frames. So the verdict is latched until another sensor confirms the suspect.

use serde::{Deserialize, Serialize};

use crate::FieldRange;

/// While only suspects deliver, the law gets the prediction for this many frames, and then their samples.
const MAX_HOLD_FRAMES: u8 = 25;

pub(crate) type Candidates<'a> = [Option<&'a [f32]>; 3];

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct DisagreementMonitor {
    /// Bit N stands for `sensor:N`.
    suspects: u8,
    /// Consecutive frames with samples of suspects only.
    hold_frame_count: u8,
}

impl DisagreementMonitor {
    /// Returns whether the last frame had a sample that was not a suspect's.
    pub(crate) fn is_prediction_trusted(self) -> bool {
        self.hold_frame_count == 0
    }

    /// Removes the `candidates` that must not be selected, possibly all. Returns the mask of the disagreeing sensors.
    pub(crate) fn filter_candidates(
        &mut self,
        ranges: &[FieldRange],
        prediction: &[f32],
        candidates: &mut Candidates,
    ) -> u8 {
        let differ = |left: &[f32], right: &[f32]| {
            let mut fields = ranges.iter().zip(left.iter().zip(right));
            fields.any(|(range, (&left, &right))| range.subtract_values(left, right).abs() > range.tolerance)
        };
        let present = create_mask(candidates, |_| true);
        let count_agreeing =
            |sample: &[f32]| candidates.iter().flatten().filter(|other| !differ(sample, other)).count();
        let confirmed = create_mask(candidates, |sample| count_agreeing(sample) > 1);
        // A prediction that is old, or that has followed a suspect, is no evidence.
        if self.is_prediction_trusted() && confirmed != present {
            self.suspects |= create_mask(candidates, |sample| differ(sample, prediction));
        }
        self.suspects &= !confirmed;

        let trusted = present & !self.suspects;
        self.hold_frame_count = if trusted == 0 { self.hold_frame_count.saturating_add(1) } else { 0 };
        // The median of three needs no verdict.
        let selectable = if present == 0b111 || self.hold_frame_count > MAX_HOLD_FRAMES { present } else { trusted };
        for (index, candidate) in candidates.iter_mut().enumerate() {
            candidate.take_if(|_| selectable >> index & 1 == 0);
        }
        let undecided = if selectable.count_ones() > 1 { selectable & !confirmed } else { 0 };
        self.suspects | undecided
    }
}

pub(crate) fn create_mask(candidates: &Candidates, is_included: impl Fn(&[f32]) -> bool) -> u8 {
    candidates.iter().rfold(0, |mask, candidate| mask << 1 | u8::from(candidate.is_some_and(&is_included)))
}
