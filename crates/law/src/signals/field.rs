//! One named value of a sample or an output.

use serde::{Deserialize, Serialize};
use serde_json::Value;

use super::rules::{decode_words, encode_numbers};
use super::{FieldRules, Numbers, SignalRole, SignalType};
use crate::{FieldRange, Values};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Field {
    /// A member's or an element's name follows its parent's, as in `gps_latitude` and `throttles_0`.
    pub name: String,
    pub min: f64,
    pub max: f64,
    /// Whether `min` and `max` are the same point of a circle.
    #[serde(default)]
    pub is_wrapping: bool,
    /// Two sensors disagree if their values differ by more.
    #[serde(default)]
    pub tolerance: Option<f64>,
    #[serde(default)]
    pub signal_type: SignalType,
    #[serde(default)]
    pub unit: Option<String>,
    /// The name of each value of an enum or a boolean.
    #[serde(default)]
    pub variants: Vec<String>,
    /// The name of the innermost `Option` around it. A group is valid or absent as a whole, and is selected by itself.
    #[serde(default)]
    pub group: Option<String>,
    #[serde(default)]
    pub role: Option<SignalRole>,
    /// Whether this output keeps its last value in the safe state.
    #[serde(default)]
    pub is_held: bool,
}

/// Ignores `role`, `is_wrapping` and `tolerance`, which flight records before version 5 lack, and the last digits of a limit, which
/// parsing JSON can change.
impl PartialEq for Field {
    fn eq(&self, other: &Self) -> bool {
        let get_key = |field: &Self| (field.min as f32, field.max as f32, field.signal_type, field.is_held);
        (&self.name, &self.unit, &self.variants, &self.group)
            == (&other.name, &other.unit, &other.variants, &other.group)
            && get_key(self) == get_key(other)
    }
}

impl From<&FieldRange> for Field {
    fn from(&FieldRange { name, min, max, is_wrapping, tolerance }: &FieldRange) -> Self {
        let tolerance = tolerance.is_finite().then(|| widen_decimal(tolerance));
        let role = SignalRole::from_field_name(name);
        Self { min: widen_decimal(min), max: widen_decimal(max), is_wrapping, tolerance, role, ..Self::new(name) }
    }
}

/// Returns the `f64` that prints as `value` does, such as 0.1 and not 0.10000000149011612.
pub fn widen_decimal(value: f32) -> f64 {
    value.to_string().parse().ok().filter(|&wide: &f64| wide as f32 == value).unwrap_or(value.into())
}

impl Field {
    /// Returns an `f32` field without limits.
    pub fn new(name: &str) -> Self {
        Self {
            name: name.to_owned(),
            min: f64::MIN,
            max: f64::MAX,
            is_wrapping: false,
            tolerance: None,
            signal_type: SignalType::F32,
            unit: None,
            variants: Vec::new(),
            group: None,
            role: None,
            is_held: false,
        }
    }

    /// Returns the template for the member `name` of the struct that has this template.
    pub fn create_member(&self, name: &str) -> Self {
        let separator = if self.name.is_empty() { "" } else { "_" };
        Self {
            group: self.group.clone(),
            role: self.role,
            is_held: self.is_held,
            ..Self::new(&[&self.name, separator, name].concat())
        }
    }

    pub fn with_variants(self, names: &[&str]) -> Self {
        let variants = names.iter().copied().map(str::to_owned).collect();
        Self { signal_type: SignalType::U32, min: 0.0, max: names.len() as f64 - 1.0, variants, ..self }
    }

    /// Returns whether the sensor's process writes it, so that no driver or physics needs to.
    pub fn is_link_age(&self) -> bool {
        self.role == Some(SignalRole::LinkAge)
    }

    pub fn is_float(&self) -> bool {
        matches!(self.signal_type, SignalType::F32 | SignalType::F64)
    }

    /// See [`FieldRules::round_result`].
    pub fn round_result(&self, number: f64) -> f64 {
        self.signal_type.round_result(number)
    }

    /// Returns the minimum and the maximum, as values of this field.
    pub fn get_range(&self) -> (f64, f64) {
        (self.round_result(self.min), self.round_result(self.max))
    }

    /// Returns false for NaN too.
    pub fn contains_number(&self, number: f64) -> bool {
        FieldRules::from(self).contains_number(number)
    }

    /// See [`FieldRules::accepts_number`].
    pub fn accepts_number(&self, number: f64) -> bool {
        FieldRules::from(self).accepts_number(number)
    }

    /// See [`FieldRules::subtract_numbers`].
    pub fn subtract_numbers(&self, minuend: f64, subtrahend: f64) -> f64 {
        FieldRules::from(self).subtract_numbers(minuend, subtrahend)
    }

    /// See [`FieldRules::limit_number`].
    pub fn limit_number(&self, number: f64) -> f64 {
        FieldRules::from(self).limit_number(number)
    }

    pub fn get_span(&self) -> f64 {
        FieldRules::from(self).get_span()
    }

    /// Returns the `f64` that prints with only the digits that this field has.
    pub fn shorten_number(&self, number: f64) -> f64 {
        if self.signal_type == SignalType::F32 { widen_decimal(number as f32) } else { number }
    }

    /// Returns a number, a boolean, a variant's name, or null for a number that is absent or infinite.
    pub fn convert_to_json(&self, number: f64) -> Value {
        match self.variants.get(number as usize).filter(|_| !number.is_nan()) {
            Some(name) => name.parse().map_or_else(|_| name.as_str().into(), Value::Bool),
            None if self.is_float() || number.is_nan() => self.shorten_number(number).into(),
            None => (number as i64).into(),
        }
    }

    /// The inverse of [`Self::convert_to_json`]. Returns `None` for a value of another type.
    pub fn parse_json(&self, value: &Value) -> Option<f64> {
        match value {
            Value::Null => Some(f64::NAN),
            Value::Number(number) if self.variants.is_empty() => {
                number.as_f64().filter(|number| self.is_float() || number.fract() == 0.0)
            }
            _ => {
                (0..self.variants.len()).map(|index| index as f64).find(|&index| self.convert_to_json(index) == *value)
            }
        }
    }

    pub fn format_number(&self, number: f64) -> String {
        match self.variants.get(number as usize).filter(|_| !number.is_nan()) {
            Some(name) => name.clone(),
            None if self.is_float() => format!("{:?}", self.shorten_number(number)),
            None => number.to_string(),
        }
    }

    /// Says that `number` is outside the range.
    pub fn describe_invalid(&self, number: f64) -> String {
        format!("{} is {}; expected {} to {}", self.name, self.shorten_number(number), self.min, self.max)
    }
}

/// Conversions between the words of a sample or an output, and the numbers of its fields.
pub trait FieldList {
    fn count_words(&self) -> usize;

    /// Returns the number of each field that `words` are long enough for.
    fn decode_words(&self, words: &[f32]) -> Numbers;

    /// Writes the nearest value of each field's type.
    fn encode_numbers(&self, numbers: impl IntoIterator<Item = f64>) -> Values;

    /// Returns the first field whose bits differ, with both values as text.
    fn find_difference(&self, first: &[f32], second: &[f32]) -> Option<(&Field, String, String)>;
}

impl FieldList for [Field] {
    fn count_words(&self) -> usize {
        self.iter().map(|field| field.signal_type.count_words()).sum()
    }

    fn decode_words(&self, words: &[f32]) -> Numbers {
        decode_words(self.iter().map(|field| field.signal_type), words)
    }

    fn encode_numbers(&self, numbers: impl IntoIterator<Item = f64>) -> Values {
        encode_numbers(self.iter().map(|field| field.signal_type), numbers)
    }

    fn find_difference(&self, first: &[f32], second: &[f32]) -> Option<(&Field, String, String)> {
        let mut triples = self.iter().zip(self.decode_words(first).into_iter().zip(self.decode_words(second)));
        let (field, (first, second)) = triples.find(|(_, (first, second))| first.to_bits() != second.to_bits())?;
        Some((field, field.format_number(first), field.format_number(second)))
    }
}
