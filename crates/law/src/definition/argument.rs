//! The value of one command, and its validation.

use std::ops::Deref;

use serde::{Deserialize, Serialize};

use super::{ActionDefinition, ValueShape};
use crate::{Digest, Field, FieldList, ShortValues};

/// The words of an action's fields, or of a table's digest. In postcard, zero or one word has the bytes of an
/// `Option<f32>`, which the signatures of earlier releases cover.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Argument(ShortValues);

/// Names the action, the field and the cause.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct InvalidArgument(pub(super) String);

impl Argument {
    pub const MAX_WORD_COUNT: usize = ShortValues::CAPACITY;
    pub const DIGEST_WORD_COUNT: usize = size_of::<Digest>() / 4;

    pub fn from_words(words: &[f32]) -> Self {
        Self(words.iter().copied().take(Self::MAX_WORD_COUNT).collect())
    }

    /// Returns the value of an action that has a [scalar field](ActionDefinition::get_scalar_field).
    pub fn get_scalar(&self) -> Option<f32> {
        if let [value] = self[..] { Some(value) } else { None }
    }

    /// Returns the value of an action that sets a table.
    pub fn get_digest(&self) -> Option<Digest> {
        let words: [f32; Self::DIGEST_WORD_COUNT] = self[..].try_into().ok()?;
        words.map(f32::to_le_bytes).as_flattened().try_into().ok().map(Digest)
    }
}

impl Deref for Argument {
    type Target = [f32];

    fn deref(&self) -> &[f32] {
        &self.0
    }
}

impl From<f32> for Argument {
    fn from(value: f32) -> Self {
        Self::from_words(&[value])
    }
}

impl From<Option<f32>> for Argument {
    fn from(value: Option<f32>) -> Self {
        Self::from_words(value.as_slice())
    }
}

impl From<Digest> for Argument {
    fn from(digest: Digest) -> Self {
        Self(digest.0.as_chunks().0.iter().copied().map(f32::from_le_bytes).collect())
    }
}

impl ActionDefinition {
    /// Checks the length of `argument`, and each field's range.
    pub fn validate_argument(&self, argument: &Argument) -> Result<(), InvalidArgument> {
        let (name, count, expected_count) = (&self.name, argument.len(), self.count_words());
        match (count, expected_count) {
            (1.., 0) => Err(InvalidArgument(format!("action {name} takes no value"))),
            (0, 1..) => Err(InvalidArgument(format!("action {name} needs a value"))),
            _ if count != expected_count => {
                Err(InvalidArgument(format!("the value of {name} has {count} words; expected {expected_count}")))
            }
            _ if self.is_table() => Ok(()),
            _ => self.validate_row(argument),
        }
    }

    pub(super) fn validate_row(&self, words: &[f32]) -> Result<(), InvalidArgument> {
        let mut numbers = self.fields.iter().zip(self.fields.decode_words(words));
        let invalid = numbers.find(|(field, number)| !field.accepts_number(*number));
        invalid.map_or(Ok(()), |(field, number)| Err(self.describe_out_of_range(field, number)))
    }

    pub(super) fn describe_out_of_range(&self, field: &Field, number: f64) -> InvalidArgument {
        let (subject, number) = (self.get_field_label(field), field.shorten_number(number));
        let unit = field.unit.as_ref().map(|unit| format!(" {unit}")).unwrap_or_default();
        InvalidArgument(format!("{subject} {number} of {} is outside {} to {}{unit}", self.name, field.min, field.max))
    }

    pub(super) fn get_field_label<'a>(&self, field: &'a Field) -> &'a str {
        if self.shape == ValueShape::Single { "value" } else { &field.name }
    }

    /// Returns a valid value, or a table's row. `draw_fraction` gives each field's position in its range, from 0 to 1.
    pub fn draw_row(&self, mut draw_fraction: impl FnMut() -> f64) -> Argument {
        let numbers = self.fields.iter().map(|field| {
            let (min, max) = field.get_range();
            (min + (max - min) * draw_fraction()).clamp(min, max)
        });
        Argument::from_words(&self.fields.encode_numbers(numbers))
    }
}
