//! Remembers which of two disagreeing sensors moved away.
//!
//! Two samples have no majority. The only evidence is the frame in which one of them left the prediction, and the
//! prediction forgets it within three frames. So the verdict is latched until another sensor confirms the suspect.

use serde::{Deserialize, Serialize};

use crate::FieldRules;

/// While only suspects deliver, the law gets the prediction for this many frames, and then their samples.
const MAX_HOLD_FRAMES: u8 = 25;

pub(crate) type Candidates<'a> = [Option<&'a [f64]>; 3];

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
        fields: &[FieldRules],
        prediction: &[f64],
        candidates: &mut Candidates,
    ) -> u8 {
        let differ = |left: &[f64], right: &[f64]| {
            let mut triples = fields.iter().zip(left.iter().zip(right));
            triples.any(|(field, (&left, &right))| field.subtract_numbers(left, right).abs() > field.tolerance)
        };
        let present = create_mask(candidates, |_| true);
        let confirmed = [(0, 1), (0, 2), (1, 2)].into_iter().fold(0, |confirmed, (first, second)| {
            let pair_mask = 1 << first | 1 << second;
            let pair = candidates[first].zip(candidates[second]).filter(|_| pair_mask & !confirmed != 0);
            if pair.is_some_and(|(left, right)| !differ(left, right)) { confirmed | pair_mask } else { confirmed }
        });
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

pub(crate) fn create_mask(candidates: &Candidates, is_included: impl Fn(&[f64]) -> bool) -> u8 {
    candidates.iter().rfold(0, |mask, candidate| mask << 1 | u8::from(candidate.is_some_and(&is_included)))
}
