//! The arithmetic of a field, apart from its names.
//!
//! A process wakes with cold caches, so a frame costs the memory that it reads. The rules of a field take a fifth of a
//! [`Field`], and a list of them needs no allocation of its own (journal/measurements/cheaper-frame.md).

use std::ops::Deref;

use arrayvec::ArrayVec;
use smallvec::SmallVec;

use super::{Field, Numbers, SignalType};
use crate::values::INLINE_COUNT;
use crate::{MAX_FIELD_COUNT, Values};

/// The limits and the tolerance are values of `signal_type`.
#[derive(Clone, Copy, Debug)]
pub struct FieldRules {
    min: f64,
    max: f64,
    /// Infinite if the field has none.
    pub(crate) tolerance: f64,
    pub signal_type: SignalType,
    pub is_wrapping: bool,
    pub(crate) has_variants: bool,
    is_optional: bool,
}

impl From<&Field> for FieldRules {
    fn from(field: &Field) -> Self {
        let (min, max) = field.get_range();
        Self {
            min,
            max,
            tolerance: field.round_result(field.tolerance.unwrap_or(f64::INFINITY)),
            signal_type: field.signal_type,
            is_wrapping: field.is_wrapping,
            has_variants: !field.variants.is_empty(),
            is_optional: field.group.is_some(),
        }
    }
}

impl FieldRules {
    /// Rounds the result of one operation on two values of this field. For `f32`, that gives the bits of `f32` arithmetic,
    /// since `f64` has over twice its digits.
    #[inline]
    pub fn round_result(&self, number: f64) -> f64 {
        self.signal_type.round_result(number)
    }

    /// Returns false for NaN too.
    #[inline]
    pub fn contains_number(&self, number: f64) -> bool {
        (self.min..=self.max).contains(&number)
    }

    /// Returns whether `number` is within the range, or is absent and may be.
    #[inline]
    pub fn accepts_number(&self, number: f64) -> bool {
        self.contains_number(number) || number.is_nan() && self.is_optional
    }

    /// Returns `minuend - subtrahend`, along the shorter arc for a wrapping field.
    #[inline]
    pub fn subtract_numbers(&self, minuend: f64, subtrahend: f64) -> f64 {
        let difference = self.round_result(minuend - subtrahend);
        match self.is_wrapping.then(|| self.round_result(self.get_span() / 2.0)) {
            Some(half) if difference > half => self.round_result(difference - self.get_span()),
            Some(half) if difference < -half => self.round_result(difference + self.get_span()),
            _ => difference,
        }
    }

    /// Brings a number that is less than one span outside the range into it, by wrapping or by clamping.
    pub fn limit_number(&self, number: f64) -> f64 {
        match self.round_result(number) {
            number if self.is_wrapping && number < self.min => self.round_result(number + self.get_span()),
            number if self.is_wrapping && number > self.max => self.round_result(number - self.get_span()),
            number => number,
        }
        .clamp(self.min, self.max)
    }

    #[inline]
    pub fn get_span(&self) -> f64 {
        self.round_result(self.max - self.min)
    }
}

/// The rules of a list of fields, with the conversions of [`FieldList`](super::FieldList).
#[derive(Clone, Debug, Default)]
pub struct RuleList(SmallVec<[FieldRules; INLINE_COUNT]>);

impl<'a> FromIterator<&'a Field> for RuleList {
    fn from_iter<I: IntoIterator<Item = &'a Field>>(fields: I) -> Self {
        Self(fields.into_iter().map(FieldRules::from).collect())
    }
}

impl Deref for RuleList {
    type Target = [FieldRules];

    #[inline]
    fn deref(&self) -> &[FieldRules] {
        &self.0
    }
}

impl RuleList {
    fn iter_types(&self) -> impl Iterator<Item = SignalType> {
        self.iter().map(|rules| rules.signal_type)
    }

    pub fn count_words(&self) -> usize {
        self.iter_types().map(SignalType::count_words).sum()
    }

    pub fn decode_words(&self, words: &[f32]) -> Numbers {
        decode_words(self.iter_types(), words)
    }

    pub fn encode_numbers(&self, numbers: &[f64]) -> Values {
        encode_numbers(self.iter_types(), numbers.iter().copied())
    }

    /// Returns whether [`LawDescription::validate_sample`](crate::LawDescription::validate_sample) accepts `words`.
    pub fn is_valid_sample(&self, words: &[f32]) -> bool {
        let is_valid = |(rules, &number): (&FieldRules, &f64)| rules.is_optional || rules.contains_number(number);
        words.len() == self.count_words() && self.iter().zip(&self.decode_words(words)).all(is_valid)
    }
}

pub(crate) fn decode_words(signal_types: impl Iterator<Item = SignalType>, mut words: &[f32]) -> Numbers {
    let mut numbers = Numbers::new();
    for signal_type in signal_types {
        let Some(number) = signal_type.decode_words(words) else { break };
        numbers.push(number);
        words = &words[signal_type.count_words()..];
    }
    numbers
}

pub(super) fn encode_numbers(
    signal_types: impl Iterator<Item = SignalType>,
    numbers: impl IntoIterator<Item = f64>,
) -> Values {
    // A law's step does this a dozen times, and collecting a `flat_map` takes five times the instructions.
    let mut words = ArrayVec::<f32, MAX_FIELD_COUNT>::new();
    for (signal_type, number) in signal_types.zip(numbers) {
        signal_type.encode_number(number).for_each(|word| words.push(word));
    }
    Values::from_words(&words)
}
