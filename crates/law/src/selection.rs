//! Sensor selection: one value for each field out of up to three samples, of which one may be arbitrary.
//!
//! The median of three lies between two healthy values. Two samples have no majority, so the tie-breaker is a
//! prediction, which follows the earlier selections. That rule has two weaknesses, and the state here closes both:
//! a wrong value that is selected once could capture the prediction, so the prediction moves less than halfway
//! to each selection; and a stuck sensor always agrees with the past, so it is detected and left out.
//! A difference beyond a field's tolerance is the job of [`DisagreementMonitor`].

use arrayvec::ArrayVec;
use serde::{Deserialize, Serialize};

use crate::disagreement::{Candidates, DisagreementMonitor, create_mask};
use crate::{FieldRules, Numbers, RuleList, SensorFlags, Values};

/// Increment it with each change of behavior. A record replays with the revision that flew it.
pub(crate) const SELECTION_VERSION: u32 = 4;

/// Below 0.5, so that after one wrong selection the prediction is still nearer the healthy sensor.
const PREDICTION_GAIN: f32 = 0.3;

/// A sensor is frozen after this many rounds in which it repeated its sample, and every other sample changed.
const FROZEN_REPEAT_COUNT: u8 = 10;

// The parts of `SensorHistory::repeats`. They share a byte, so that every revision has the same layout.
const COUNT_MASK: u8 = 0b1111;
/// Shifted left by a sensor's index: that sensor has changed in this round.
const CHANGED_BIT: u8 = 0b1_0000;
/// The last frame had no valid sample.
const ABSENT_BIT: u8 = 0b1000_0000;

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
struct SensorHistory {
    /// Bytes, because a variable-length integer would change the size of the state from frame to frame.
    sample_hash: [u8; 4],
    repeats: u8,
}

impl SensorHistory {
    fn is_frozen(self) -> bool {
        self.repeats & COUNT_MASK >= FROZEN_REPEAT_COUNT
    }
}

/// The state of the selection of one group of fields.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Selector {
    /// Empty before the first selection.
    prediction: Values,
    histories: [SensorHistory; 3],
    #[serde(skip)]
    pub(crate) monitor: DisagreementMonitor,
    /// For each sensor, how many of its rounds ended only because each other sensor was absent.
    #[serde(skip)]
    pub(crate) unconfirmed_round_counts: [[u8; 3]; 3],
}

impl Selector {
    /// Returns `None` if no sample is both valid and not frozen.
    pub(crate) fn select_numbers(
        &mut self,
        fields: &RuleList,
        valid_samples: Candidates,
        version: u32,
    ) -> Option<(Numbers, SensorFlags)> {
        let frozen_count = self.count_frozen();
        let hashes = valid_samples.map(|sample| sample.map(|numbers| hash_numbers(fields, numbers)));
        match version {
            0..=2 => self.update_histories(hashes, version),
            3 => self.count_rounds(hashes),
            _ => self.count_confirmed_rounds(hashes),
        }

        let mut flags = SensorFlags::default();
        let mut candidates = [None; 3];
        for (sensor_index, valid_sample) in valid_samples.into_iter().enumerate() {
            match self.histories[sensor_index].is_frozen() {
                true => flags.frozen |= 1 << sensor_index,
                false => candidates[sensor_index] = valid_sample,
            }
        }
        if candidates.iter().all(Option::is_none) {
            return None;
        }
        // The prediction has followed the sensor that is now known to be frozen, so it is no evidence against the last one.
        if version >= 2
            && self.count_frozen() > frozen_count
            && let [only] = candidates.iter().flatten().collect::<ArrayVec<_, 3>>()[..]
        {
            (self.prediction, self.monitor) = (fields.encode_numbers(only), DisagreementMonitor::default());
        }
        let was_trusted = self.monitor.is_prediction_trusted();
        let mut prediction = fields.decode_words(&self.prediction);
        if version >= 1 {
            flags.disagreeing = self.monitor.filter_candidates(fields, &prediction, &mut candidates);
        }
        flags.used = create_mask(&candidates, |_| true);

        let candidates: ArrayVec<&[f64], 3> = candidates.into_iter().flatten().collect();
        let mut selection = Numbers::new();
        for (index, field) in fields.iter().enumerate() {
            selection.push(select_number(field, index, &candidates, prediction.get(index))?);
        }
        if !was_trusted && self.monitor.is_prediction_trusted() || prediction.len() != selection.len() {
            prediction.clone_from(&selection);
        }
        for (field, (predicted, &selected)) in fields.iter().zip(prediction.iter_mut().zip(&selection)) {
            *predicted = predict_number(field, *predicted, selected);
        }
        self.prediction = fields.encode_numbers(&prediction);
        Some((selection, flags))
    }

    /// Selects an optional group, which is present if most of the sensors in `usable_mask` have it. A tie keeps the last
    /// frame's answer. The flags name only sensors that deliver the group.
    pub(crate) fn select_optional(
        &mut self,
        fields: &RuleList,
        valid_samples: Candidates,
        usable_mask: u8,
    ) -> (Option<Numbers>, SensorFlags) {
        let (was_present, valid_mask) = (!self.prediction.is_empty(), create_mask(&valid_samples, |_| true));
        let (numbers, flags) = self.select_numbers(fields, valid_samples, SELECTION_VERSION).unzip();
        let frozen = (0..3).map(|index| u8::from(self.histories[index].is_frozen()) << index).sum::<u8>() & valid_mask;
        let disagreeing = flags.map_or(0, |flags| flags.disagreeing) & valid_mask;
        let (present_count, absent_count) =
            ((valid_mask & !frozen).count_ones(), (usable_mask & !valid_mask).count_ones());
        // Without a prediction, nothing decides between two samples that disagree.
        let is_undecided = !was_present && present_count == 2 && disagreeing != 0;
        let is_present = present_count + u32::from(was_present) > absent_count && !is_undecided;
        let numbers = numbers.filter(|_| is_present);
        if numbers.is_none() {
            (self.prediction, self.monitor) = <_>::default();
        }
        (numbers, SensorFlags { frozen, disagreeing, ..<_>::default() })
    }

    fn count_frozen(&self) -> usize {
        self.histories.iter().filter(|history| history.is_frozen()).count()
    }

    /// A round lasts until every other present sensor has changed, so the sensors may differ in rate and phase. A second
    /// constant sensor is evidence that the quantities themselves are constant, and ends no round. A frozen one is no
    /// such evidence for a sensor that changed in its last round.
    fn count_confirmed_rounds(&mut self, hashes: [Option<[u8; 4]>; 3]) {
        let (mut changed_bits, mut constant_bits) = (0, 0);
        for (index, (history, hash)) in self.histories.iter_mut().zip(hashes).enumerate() {
            let Some(sample_hash) = hash else { continue };
            if sample_hash != history.sample_hash {
                changed_bits |= CHANGED_BIT << index;
                (*history, self.unconfirmed_round_counts[index]) = (SensorHistory { sample_hash, repeats: 0 }, [0; 3]);
            } else {
                constant_bits |= CHANGED_BIT << index;
            }
        }
        let ignored_bits: [u8; 3] = std::array::from_fn(|index| {
            let is_ignored =
                |&other: &usize| self.histories[other].is_frozen() && self.unconfirmed_round_counts[other][index] == 0;
            (0..3).filter(is_ignored).map(|other| CHANGED_BIT << other).sum()
        });
        for (index, (history, counts)) in self.histories.iter_mut().zip(&mut self.unconfirmed_round_counts).enumerate()
        {
            let (own_bit, constant_bits) = (CHANGED_BIT << index, constant_bits & !ignored_bits[index]);
            if changed_bits & own_bit != 0 || history.is_frozen() {
                continue;
            }
            let others = [(1, 2), (2, 1)].map(|(step, third_step)| ((index + step) % 3, (index + third_step) % 3));
            for (other, third) in others.into_iter().filter(|&(other, _)| hashes[other].is_some()) {
                let count = std::mem::take(&mut counts[other]);
                // `other` has returned unchanged, so those rounds show only that `third` has changed.
                if count > 0 && constant_bits & CHANGED_BIT << other != 0 {
                    history.repeats = (history.repeats & COUNT_MASK).saturating_sub(count) | CHANGED_BIT << third;
                }
            }
            history.repeats |= changed_bits;
            let other_bits = (changed_bits | constant_bits) & !own_bit;
            if hashes[index].is_some() && other_bits != 0 && history.repeats & other_bits == other_bits {
                for (other, _) in others {
                    counts[other] = counts[other].saturating_add((history.repeats & CHANGED_BIT << other == 0).into());
                }
                history.repeats = (history.repeats & COUNT_MASK) + 1;
            }
        }
    }

    /// The rule of revision 3, in which a sensor that returns unchanged clears the other sensors' counts.
    fn count_rounds(&mut self, hashes: [Option<[u8; 4]>; 3]) {
        let (mut present_bits, mut changed_bits, mut has_constant_return) = (0, 0, false);
        for (index, (history, hash)) in self.histories.iter().zip(hashes).enumerate() {
            let Some(hash) = hash else { continue };
            present_bits |= CHANGED_BIT << index;
            changed_bits |= if hash == history.sample_hash { 0 } else { CHANGED_BIT << index };
            has_constant_return |= hash == history.sample_hash && history.repeats & ABSENT_BIT != 0;
        }
        let was_absent = self.histories.map(|history| history.repeats & ABSENT_BIT != 0);
        for (index, (history, hash)) in self.histories.iter_mut().zip(hashes).enumerate() {
            let other_bits = present_bits & !(CHANGED_BIT << index);
            match hash {
                None => history.repeats |= ABSENT_BIT,
                Some(sample_hash) if sample_hash != history.sample_hash => {
                    *history = SensorHistory { sample_hash, repeats: 0 }
                }
                Some(_) if history.is_frozen() => history.repeats = FROZEN_REPEAT_COUNT,
                // The rounds that ended during that sensor's absence prove nothing.
                Some(_) if has_constant_return && !was_absent[index] => history.repeats = 0,
                Some(_) => {
                    history.repeats = history.repeats & !ABSENT_BIT | changed_bits;
                    if other_bits != 0 && history.repeats & other_bits == other_bits {
                        history.repeats = (history.repeats & COUNT_MASK) + 1;
                    }
                }
            }
        }
    }

    /// The rule of revisions 0 to 2, which counts single frames.
    fn update_histories(&mut self, hashes: [Option<[u8; 4]>; 3], version: u32) {
        let sample_count = hashes.iter().flatten().count();
        let repeated_count =
            self.histories.iter().zip(hashes).filter(|(history, hash)| *hash == Some(history.sample_hash)).count();
        // A frame in which no sample changes is no evidence either way, since sensors may update at a lower rate.
        let has_evidence = if version >= 2 { sample_count > repeated_count } else { sample_count > 1 };
        for (history, hash) in self.histories.iter_mut().zip(hashes) {
            let Some(sample_hash) = hash else { continue };
            if sample_hash != history.sample_hash {
                *history = SensorHistory { sample_hash, repeats: 0 };
            } else if has_evidence && !history.is_frozen() {
                // A second constant sensor is evidence that the quantities themselves are constant.
                history.repeats = if repeated_count == 1 { history.repeats + 1 } else { 0 };
            }
        }
    }
}

fn predict_number(field: &FieldRules, predicted: f64, selected: f64) -> f64 {
    let correction = field.round_result(f64::from(PREDICTION_GAIN) * field.subtract_numbers(selected, predicted));
    // No value lies between two variants.
    if field.has_variants { selected } else { field.limit_number(predicted + correction) }
}

fn select_number(field: &FieldRules, index: usize, candidates: &[&[f64]], prediction: Option<&f64>) -> Option<f64> {
    match candidates {
        [first, second, third] if field.has_variants => {
            Some(select_variant([first[index], second[index], third[index]], prediction))
        }
        [first, second, third] => Some(select_median(field, [first[index], second[index], third[index]])),
        [first, second] => Some(select_nearer(field, [first[index], second[index]], prediction)),
        [only] => Some(only[index]),
        _ => prediction.copied(),
    }
}

/// The median is the value outside the most distant pair. Unlike sorting, this definition also holds on a circle.
fn select_median(field: &FieldRules, [first, second, third]: [f64; 3]) -> f64 {
    let measure_distance = |left, right| field.subtract_numbers(left, right).abs();
    let without_first = measure_distance(second, third);
    let without_second = measure_distance(first, third);
    let without_third = measure_distance(first, second);
    if without_first >= without_second && without_first >= without_third {
        first
    } else if without_second >= without_third {
        second
    } else {
        third
    }
}

fn select_nearer(field: &FieldRules, [first, second]: [f64; 2], prediction: Option<&f64>) -> f64 {
    let measure_error = |value| prediction.map(|&predicted| field.subtract_numbers(value, predicted).abs());
    if measure_error(second) < measure_error(first) { second } else { first }
}

/// Variants have no order, so the median of three different ones could be the faulty sensor's.
fn select_variant([first, second, third]: [f64; 3], prediction: Option<&f64>) -> f64 {
    match prediction {
        _ if second == third => second,
        Some(&last) if first != second && first != third => last,
        _ => first,
    }
}

/// FNV-1a over 32-bit words, rotated so that high bits reach low ones. A change of one field always changes it.
fn hash_numbers(fields: &RuleList, numbers: &[f64]) -> [u8; 4] {
    let mix_value = |hash: u32, value: &f32| (hash ^ value.to_bits()).wrapping_mul(0x0100_0193).rotate_left(13);
    fields.encode_numbers(numbers).iter().fold(0x811c_9dc5, mix_value).to_le_bytes()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{MAX_FIELD_COUNT, MAX_LAW_STATE_BYTES, MAX_STATE_BYTES};

    #[test]
    fn largest_selector_fits_beside_the_largest_law_state() {
        let selector = Selector { prediction: [0.0; MAX_FIELD_COUNT].into_iter().collect(), ..Selector::default() };
        let count_bytes = |selector: &Selector| {
            postcard::to_stdvec(&(selector, selector.monitor, selector.unconfirmed_round_counts)).unwrap().len()
        };
        let byte_count = count_bytes(&selector) + MAX_FIELD_COUNT * count_bytes(&Selector::default());
        assert_eq!(byte_count, MAX_STATE_BYTES - MAX_LAW_STATE_BYTES - 4 * crate::ShortValues::CAPACITY);
    }
}
