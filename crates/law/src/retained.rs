//! What outlives a safe state: the law's `Retained`, and the outputs that hold.
//!
//! Both are part of each record's summary, which the surface stores. So a reset continues from the last record that moved the
//! surface, even if every channel has restarted.

use serde::{Deserialize, Serialize};

use crate::signals::{check_members, check_word_count};
use crate::{Aircraft, Field, FieldList, Law, LawDescription, LawError, Numbers};
use crate::{Samples, SettingValues, ShortValues, Signals, Step, Values};

/// How long a safe state must have lasted before a reset that fails drops `Retained`. The gateway's rollbacks come first.
const RETAINED_TIMEOUT_FRAMES: u64 = 500;

/// The words of the retained fields and then of the held outputs, if there are any. They follow a hash of those fields, so that
/// a law with other fields doesn't misread them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RetainedState(Option<(u32, ShortValues)>);

impl RetainedState {
    pub fn is_empty(&self) -> bool {
        self.0.is_none()
    }
}

/// One law's encoding of [`RetainedState`].
#[derive(Clone, Debug)]
pub struct RetainedLayout {
    id: u32,
    /// The retained fields, and then the held outputs.
    fields: Vec<Field>,
    retained_count: usize,
    output_fields: Vec<Field>,
    safe_output: Values,
}

impl RetainedLayout {
    pub fn new(law: &LawDescription) -> Self {
        let held_fields = law.output_fields.iter().filter(|field| field.is_held);
        let fields: Vec<_> = law.retained_fields.iter().chain(held_fields).cloned().collect();
        let encode_field = |Field { name, signal_type, unit, variants, is_held, .. }: &Field| {
            postcard::to_stdvec(&(name, signal_type, unit, variants, is_held)).expect("a field has a known length")
        };
        let mix_byte = |hash: u32, byte| (hash ^ u32::from(byte)).wrapping_mul(0x0100_0193);
        Self {
            id: fields.iter().flat_map(encode_field).fold(0, mix_byte),
            fields,
            retained_count: law.retained_fields.len(),
            output_fields: law.output_fields.clone(),
            safe_output: law.safe_output.clone(),
        }
    }

    pub(crate) fn encode_state(&self, retained: &[f64], output: &[f64]) -> RetainedState {
        if self.fields.is_empty() {
            return RetainedState(None);
        }
        let held = self.output_fields.iter().zip(output).filter_map(|(field, number)| field.is_held.then_some(number));
        let words = self.fields.encode_numbers(retained.iter().chain(held).copied());
        RetainedState(Some((self.id, words.iter().copied().collect())))
    }

    /// Returns `None` before the first output, and for the state of a law with other fields or wider ranges.
    fn decode_state(&self, state: &RetainedState) -> Option<Numbers> {
        let (layout_id, words) = state.0?;
        let numbers = self.fields.decode_words(&words);
        let is_valid = self.fields.iter().zip(&numbers).all(|(field, &number)| field.accepts_number(number));
        (is_valid && layout_id == self.id && numbers.len() == self.fields.len()).then_some(numbers)
    }

    /// Returns the number of each of the law's `retained_fields`.
    pub fn find_retained_numbers(&self, state: &RetainedState) -> Option<Numbers> {
        Some(self.decode_state(state)?.into_iter().take(self.retained_count).collect())
    }

    /// Returns what the surface holds in a safe state that follows the record with `state`.
    pub fn compute_safe_output(&self, state: &RetainedState) -> Values {
        let mut held = self.decode_state(state).unwrap_or_default().into_iter().skip(self.retained_count);
        let pairs = self.output_fields.iter().zip(self.output_fields.decode_words(&self.safe_output));
        let select_number =
            |(field, safe): (&Field, f64)| if field.is_held { held.next().unwrap_or(safe) } else { safe };
        self.output_fields.encode_numbers(pairs.map(select_number))
    }
}

impl std::hash::Hash for RetainedLayout {
    fn hash<H: std::hash::Hasher>(&self, hasher: &mut H) {
        self.id.hash(hasher);
    }
}

/// The start of a reset: the last record that moved the surface.
#[derive(Clone, Copy, Debug, Default)]
pub struct ResetBase {
    pub retained: RetainedState,
    pub age_frames: u64,
}

impl ResetBase {
    /// Returns the state before the reset's step, and that step.
    ///
    /// The law may fail on every reset with a retained value, which no command can change. So that must not last for ever.
    pub fn compute_reset(
        &self,
        law: &dyn Law,
        samples: &Samples,
        setpoints: &SettingValues,
        next_state: &mut Vec<u8>,
    ) -> Result<(Vec<u8>, Step), LawError> {
        let mut compute_step =
            |state: Vec<u8>| law.compute_step(&state, samples, setpoints, next_state).map(|step| (state, step));
        match law.resume_state(&self.retained, setpoints).and_then(&mut compute_step) {
            Err(LawError::Failed(_)) if self.age_frames > RETAINED_TIMEOUT_FRAMES && !self.retained.is_empty() => {
                let safe_output = RetainedLayout::new(law.get_description()).compute_safe_output(&self.retained);
                law.initialize_state(&safe_output, setpoints).and_then(compute_step)
            }
            result => result,
        }
    }
}

/// Stops the build unless `A::Retained` and the held outputs fit together.
pub(crate) const fn check_retained_size<A: Aircraft>() {
    const LIMIT: &str = "16 words of retained state and held outputs";
    check_word_count::<A::Retained>(ShortValues::CAPACITY, LIMIT);
    check_members(A::Output::HELD_MEMBERS, ShortValues::CAPACITY - A::Retained::WORD_COUNT, LIMIT);
}
