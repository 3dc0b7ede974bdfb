//! Named, typed signals in 32-bit words. A driver finds its signals by name when it opens, so it doesn't depend on their
//! order, number or types.

use std::io;

use serde::{Deserialize, Serialize};

use crate::{Field, Values};

const ABSENT_I32: u32 = i32::MIN.cast_unsigned();
const ABSENT_U32: u32 = u32::MAX;

/// An absent value is NaN, `i32::MIN` or `u32::MAX`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[non_exhaustive]
pub enum SignalType {
    #[default]
    F32,
    /// Two words, the low one first.
    F64,
    I32,
    /// Also a boolean, or the index of an enum's variant.
    U32,
}

impl SignalType {
    pub const fn count_words(self) -> usize {
        if matches!(self, Self::F64) { 2 } else { 1 }
    }

    #[inline]
    pub(super) fn round_result(self, number: f64) -> f64 {
        if self == Self::F32 { (number as f32).into() } else { number }
    }

    /// Returns the number at the start of `words`, which is NaN if it is absent, or `None` if they are too few.
    pub(crate) fn decode_words(self, words: &[f32]) -> Option<f64> {
        Some(match (self, words.first()?.to_bits()) {
            (Self::F32, bits) => f32::from_bits(bits).into(),
            (Self::F64, low_bits) => f64::from_bits(u64::from(words.get(1)?.to_bits()) << 32 | u64::from(low_bits)),
            (Self::I32, ABSENT_I32) | (Self::U32, ABSENT_U32) => f64::NAN,
            (Self::I32, bits) => bits.cast_signed().into(),
            (Self::U32, bits) => bits.into(),
        })
    }

    /// Yields the words of the nearest value of this type.
    pub(super) fn encode_number(self, number: f64) -> impl Iterator<Item = f32> {
        let bits: u64 = match self {
            Self::F32 => (number as f32).to_bits().into(),
            Self::F64 => number.to_bits(),
            // A number that the type can't hold must not become a valid one.
            Self::I32 => round_to_integer(number).map_or(ABSENT_I32, i32::cast_unsigned).into(),
            Self::U32 => round_to_integer(number).unwrap_or(ABSENT_U32).into(),
        };
        (0..self.count_words()).map(move |offset| f32::from_bits((bits >> (32 * offset)) as u32))
    }
}

fn round_to_integer<T: TryFrom<i64>>(number: f64) -> Option<T> {
    number.is_finite().then(|| T::try_from(libm::round(number) as i64).ok())?
}

#[derive(Clone, Debug, PartialEq)]
pub struct Signal {
    pub name: String,
    pub signal_type: SignalType,
    word_index: usize,
}

impl Signal {
    /// Returns `None` if the value is absent.
    pub fn read_value(&self, words: &Values) -> Option<f64> {
        self.signal_type.decode_words(words.get(self.word_index..)?).filter(|value| !value.is_nan())
    }

    /// Writes the nearest value of the signal's type. `words` must be from [`SignalLayout::create_words`] of its layout.
    pub fn write_value(&self, words: &mut Values, value: f64) {
        self.signal_type
            .encode_number(value)
            .enumerate()
            .for_each(|(offset, word)| words[self.word_index + offset] = word);
    }
}

/// The signals of a sample, an output, or the arguments of an effect.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct SignalLayout(Vec<Signal>);

impl SignalLayout {
    /// Returns an error that names the first signal that doesn't fit in [`Values`].
    pub fn new<'a>(signals: impl IntoIterator<Item = (&'a str, SignalType)>) -> io::Result<Self> {
        let mut layout = Self::default();
        for (name, signal_type) in signals {
            layout.0.push(Signal { name: name.to_owned(), signal_type, word_index: layout.count_words() });
            if layout.count_words() > crate::MAX_FIELD_COUNT {
                let message = format!("signal `{name}` exceeds the limit of {} words", crate::MAX_FIELD_COUNT);
                return Err(io::Error::new(io::ErrorKind::InvalidInput, message));
            }
        }
        Ok(layout)
    }

    pub fn from_fields(fields: &[Field]) -> io::Result<Self> {
        Self::new(fields.iter().map(|field| (field.name.as_str(), field.signal_type)))
    }

    pub fn get_signals(&self) -> &[Signal] {
        &self.0
    }

    pub fn find_signal(&self, name: &str) -> io::Result<&Signal> {
        self.0.iter().find(|signal| signal.name == name).ok_or_else(|| {
            let names = Vec::from_iter(self.0.iter().map(|signal| signal.name.as_str())).join(", ");
            io::Error::new(io::ErrorKind::NotFound, format!("no signal is named `{name}`; the signals are: {names}"))
        })
    }

    /// Returns words in which each signal is absent.
    pub fn create_words(&self) -> Values {
        let mut words = Values::from_iter(std::iter::repeat_n(0.0, self.count_words()));
        self.0.iter().for_each(|signal| signal.write_value(&mut words, f64::NAN));
        words
    }

    fn count_words(&self) -> usize {
        self.0.last().map_or(0, |last| last.word_index + last.signal_type.count_words())
    }
}
