//! Sensor selection for each group of fields that is valid or absent by itself.
//!
//! The required fields decide which samples are usable, and the law runs only if one is. Each optional group is then
//! selected among those samples. Its presence is voted too, so one faulty sensor neither invents a value nor hides one.

use crate::disagreement::{Candidates, create_mask};
use crate::selection::{SELECTION_VERSION, Selector};
use crate::{Field, Numbers, RuleList, Samples, SensorFlags};

#[derive(Clone)]
struct Group {
    fields: RuleList,
    /// Bit N is set if it has sensor field N.
    field_mask: u64,
}

impl Group {
    fn has_field(&self, field_index: usize) -> bool {
        self.field_mask >> field_index & 1 == 1
    }

    /// Returns the group's part of each sample in `sensor_mask`, if that is within its ranges. `parts` is their storage.
    fn find_valid_numbers<'a>(
        &self,
        samples: &[Numbers; 3],
        sensor_mask: u8,
        parts: &'a mut [Numbers; 3],
    ) -> Candidates<'a> {
        let mut valid = [None; 3];
        for (index, part) in parts.iter_mut().enumerate().filter(|&(index, _)| sensor_mask >> index & 1 == 1) {
            part.clear();
            let members = samples[index].iter().enumerate().filter(|&(field_index, _)| self.has_field(field_index));
            let is_valid = self.fields.iter().zip(members).all(|(field, (_, &number))| {
                part.push(number);
                field.contains_number(number)
            });
            valid[index] = is_valid.then_some(part.as_slice());
        }
        valid
    }
}

/// The part of the replicated state that sensor selection owns.
#[derive(Clone, Debug, Default)]
pub(crate) struct SelectionState {
    pub required: Selector,
    pub optional: Vec<Selector>,
}

#[derive(Clone)]
pub(crate) struct SensorGroups {
    pub fields: RuleList,
    required: Group,
    optional: Vec<Group>,
}

impl SensorGroups {
    pub fn new(fields: &[Field]) -> Self {
        let create_group = |name: &Option<String>| Group {
            fields: fields.iter().filter(|field| field.group == *name).collect(),
            field_mask: fields.iter().rfold(0, |mask, field| mask << 1 | u64::from(field.group == *name)),
        };
        let names: std::collections::BTreeSet<_> =
            fields.iter().map(|field| &field.group).filter(|name| name.is_some()).collect();
        Self {
            fields: fields.iter().collect(),
            required: create_group(&None),
            optional: names.into_iter().map(create_group).collect(),
        }
    }

    pub fn create_state(&self) -> SelectionState {
        SelectionState { required: Selector::default(), optional: vec![Selector::default(); self.optional.len()] }
    }

    /// Returns `None` if no sample is both valid and not frozen. The fields of an absent group are NaN.
    pub fn select_numbers(
        &self,
        state: &mut SelectionState,
        samples: &Samples,
        version: u32,
    ) -> Option<(Numbers, SensorFlags)> {
        let word_count = self.fields.count_words();
        // These are filled in place, since `array::map` copies each element several times.
        let mut decoded = [Numbers::new(), Numbers::new(), Numbers::new()];
        let (mut parts, mut decoded_mask) = ([Numbers::new(), Numbers::new(), Numbers::new()], 0);
        for (index, sample) in samples.iter().enumerate() {
            if let Some(words) = sample.as_deref().filter(|words| words.len() == word_count) {
                decoded[index] = self.fields.decode_words(words);
                decoded_mask |= 1 << index;
            }
        }
        let mut selection = Numbers::from_elem(f64::NAN, self.fields.len());
        let mut add_numbers = |group: &Group, numbers: &[f64]| {
            let slots = selection.iter_mut().enumerate().filter(|&(index, _)| group.has_field(index));
            slots.zip(numbers).for_each(|((_, slot), &number)| *slot = number);
        };

        let valid = self.required.find_valid_numbers(&decoded, decoded_mask, &mut parts);
        let (numbers, mut flags) = state.required.select_numbers(&self.required.fields, valid, version)?;
        add_numbers(&self.required, &numbers);
        let valid_mask = create_mask(&valid, |_| true);
        flags.invalid = (0..3).map(|index| u8::from(samples[index].is_some()) << index).sum::<u8>() & !valid_mask;
        flags.frozen &= !flags.invalid;

        let usable_mask = valid_mask & !flags.frozen;
        for (group, selector) in self.optional.iter().zip(&mut state.optional) {
            let valid = group.find_valid_numbers(&decoded, usable_mask, &mut parts);
            let (numbers, group_flags) = selector.select_optional(&group.fields, valid, usable_mask);
            add_numbers(group, &numbers.unwrap_or_default());
            (flags.frozen, flags.disagreeing) =
                (flags.frozen | group_flags.frozen, flags.disagreeing | group_flags.disagreeing);
        }
        Some((selection, flags))
    }
}

/// Returns what the law selects from `samples` in the first frame after a reset.
pub fn select_without_history(fields: &[Field], samples: &Samples) -> Option<Numbers> {
    let groups = SensorGroups::new(fields);
    groups.select_numbers(&mut groups.create_state(), samples, SELECTION_VERSION).map(|(numbers, ..)| numbers)
}
