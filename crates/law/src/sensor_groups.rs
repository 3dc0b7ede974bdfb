//! Sensor selection for each group of fields that is valid or absent by itself.
//!
//! The required fields decide which samples are usable, and the law runs only if one is. Each optional group is then
//! selected among those samples. Its presence is voted too, so one faulty sensor neither invents a value nor hides one.

use crate::disagreement::create_mask;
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

    /// Returns the group's part of `sample`, if that is within its ranges.
    fn find_valid_numbers(&self, sample: &[f64]) -> Option<Numbers> {
        let mut numbers = Numbers::new();
        let members = sample.iter().enumerate().filter(|&(index, _)| self.has_field(index));
        for (field, (_, &number)) in self.fields.iter().zip(members) {
            numbers.push(field.contains_number(number).then_some(number)?);
        }
        Some(numbers)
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
        let decoded = samples.each_ref().map(|sample| {
            sample.as_deref().filter(|words| words.len() == word_count).map(|words| self.fields.decode_words(words))
        });
        let find_valid = |group: &Group, sensor_mask: u8| {
            [0, 1, 2].map(|index| {
                group.find_valid_numbers(decoded[index].as_ref().filter(|_| sensor_mask >> index & 1 == 1)?)
            })
        };
        let mut selection = Numbers::from_elem(f64::NAN, self.fields.len());
        let mut add_numbers = |group: &Group, numbers: &[f64]| {
            let slots = selection.iter_mut().enumerate().filter(|&(index, _)| group.has_field(index));
            slots.zip(numbers).for_each(|((_, slot), &number)| *slot = number);
        };

        let valid = find_valid(&self.required, 0b111);
        let valid = valid.each_ref().map(Option::as_deref);
        let (numbers, mut flags) = state.required.select_numbers(&self.required.fields, valid, version)?;
        add_numbers(&self.required, &numbers);
        let valid_mask = create_mask(&valid, |_| true);
        flags.invalid = (0..3).map(|index| u8::from(samples[index].is_some()) << index).sum::<u8>() & !valid_mask;
        flags.frozen &= !flags.invalid;

        let usable_mask = valid_mask & !flags.frozen;
        for (group, selector) in self.optional.iter().zip(&mut state.optional) {
            let valid = find_valid(group, usable_mask);
            let (numbers, group_flags) =
                selector.select_optional(&group.fields, valid.each_ref().map(Option::as_deref), usable_mask);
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
