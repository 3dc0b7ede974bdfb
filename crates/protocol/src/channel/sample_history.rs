//! The samples of the recent frames, from which a channel recomputes a record that names them only by their digest.
//!
//! That digest proves the samples, so they need not be authentic or on time.

use gerrow_law::{Samples, Values};
use gerrow_record::Frame;
use smallvec::SmallVec;

use super::states::MAX_PARENT_AGE_FRAMES;
use crate::WorkingSet;
use crate::message::SampleDigest;

/// From the oldest parent to the next frame.
const FRAME_COUNT: usize = MAX_PARENT_AGE_FRAMES as usize + 2;

#[derive(Clone, Debug)]
struct Candidate {
    sensor: u8,
    /// The channel that first had these values. Each can add one candidate, so that a liar can displace no other.
    channel: u8,
    values: Values,
}

#[derive(Clone, Debug, Default)]
pub struct SampleHistory(Box<[(Frame, SmallVec<[Candidate; 3]>); FRAME_COUNT]>);

impl SampleHistory {
    /// Returns whether `values` are new. `frame` must be that of a possible parent, the current one or the next.
    pub fn insert_sample(&mut self, frame: Frame, (sensor, channel): (usize, usize), values: &Values) -> bool {
        let (sensor, channel) = (sensor as u8, channel as u8);
        let (held_frame, candidates) = &mut self.0[frame.0 as usize % FRAME_COUNT];
        if std::mem::replace(held_frame, frame) != frame {
            candidates.clear();
        }
        let is_new =
            !candidates.iter().any(|held| held.sensor == sensor && (held.channel == channel || held.values == *values));
        if is_new {
            candidates.push(Candidate { sensor, channel, values: values.clone() });
        }
        is_new
    }

    /// Adds the memory for the samples of `frame`.
    pub fn list_heap(&self, frame: Frame, set: &mut WorkingSet) {
        set.add_value(&self.0[frame.0 as usize % FRAME_COUNT]);
    }

    pub fn find_samples(&self, frame: Frame, expected: SampleDigest) -> Option<Samples> {
        let (_, candidates) = Some(&self.0[frame.0 as usize % FRAME_COUNT]).filter(|held| held.0 == frame)?;
        let iter_choices = |sensor: usize| {
            let is_used = expected.has_sensor(sensor);
            let held = candidates.iter().filter(move |held| is_used && usize::from(held.sensor) == sensor);
            held.map(|held| Some(&held.values)).chain((!is_used).then_some(None))
        };
        iter_choices(0)
            .flat_map(|first| iter_choices(1).map(move |second| (first, second)))
            .flat_map(|(first, second)| iter_choices(2).map(move |third| [first, second, third]))
            .map(|choices| choices.map(Option::<&Values>::cloned))
            .find(|samples| SampleDigest::new(samples) == expected)
    }
}

/// Leaves out the order of arrival, so that a model checker recognizes equivalent states.
impl std::hash::Hash for SampleHistory {
    fn hash<H: std::hash::Hasher>(&self, hasher: &mut H) {
        for (frame, candidates) in self.0.iter() {
            let counts = [0, 1, 2].map(|sensor| candidates.iter().filter(|held| held.sensor == sensor).count());
            (frame, counts).hash(hasher);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn p1_liar_s_values_hide_no_combination_of_the_other_channels_samples() {
        let (mut history, frame) = (SampleHistory::default(), Frame(100));
        let create_values = |value: f32| Values::from_iter([value]);
        for (sensor, channel, value, is_new) in [
            (0, 1, 9.0, true),
            (0, 1, 8.0, false),
            (0, 0, 1.0, true),
            (0, 2, 1.0, false),
            (1, 0, 2.0, true),
            (2, 2, 3.0, true),
        ] {
            assert_eq!(history.insert_sample(frame, (sensor, channel), &create_values(value)), is_new);
        }
        for (values, is_found) in [
            ([Some(1.0), Some(2.0), Some(3.0)], true),
            ([Some(1.0), None, Some(3.0)], true),
            ([Some(8.0), None, None], false),
        ] {
            let samples = values.map(|value| value.map(create_values));
            let digest = SampleDigest::new(&samples);
            assert_eq!(history.find_samples(frame, digest), is_found.then_some(samples));
            assert_eq!(history.find_samples(frame + FRAME_COUNT as u64, digest), None);
        }
    }
}
