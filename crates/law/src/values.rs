//! The numbers that enter and leave a law. Channels vote on bits, so equality here is bitwise.

use std::hash::{Hash, Hasher};
use std::ops::{Deref, DerefMut};

use arrayvec::ArrayVec;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

/// The most 32-bit words that a sample can have, and so the most fields.
pub const MAX_FIELD_COUNT: usize = 48;
/// The most words that a law's output can have.
pub const MAX_OUTPUT_WORD_COUNT: usize = 24;
/// More values go on the heap. Records and events are copied often, so a small law must not pay for the limit.
pub(crate) const INLINE_COUNT: usize = 16;

/// The words of one sample or one output. Only an `f32` field's word is its value: see [`FieldList`](crate::FieldList).
#[derive(Debug, Default, Serialize)]
#[serde(transparent)]
pub struct Values(SmallVec<[f32; INLINE_COUNT]>);

impl Values {
    pub(crate) fn from_words(words: &[f32]) -> Self {
        Self(SmallVec::from_slice(words))
    }
}

impl Clone for Values {
    fn clone(&self) -> Self {
        Self::from_words(self)
    }
}

impl<'de> Deserialize<'de> for Values {
    fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Ok(Self::from_words(&ArrayVec::<f32, MAX_FIELD_COUNT>::deserialize(deserializer)?))
    }
}

/// One frame's sample of each sensor; `None` where the channels hold none.
pub type Samples = [Option<Values>; 3];

impl Deref for Values {
    type Target = [f32];

    fn deref(&self) -> &[f32] {
        &self.0
    }
}

impl DerefMut for Values {
    fn deref_mut(&mut self) -> &mut [f32] {
        &mut self.0
    }
}

/// Panics if the iterator yields more than [`MAX_FIELD_COUNT`] values.
impl FromIterator<f32> for Values {
    fn from_iter<I: IntoIterator<Item = f32>>(values: I) -> Self {
        let values = Self(values.into_iter().collect());
        assert!(values.len() <= MAX_FIELD_COUNT, "{} values exceed MAX_FIELD_COUNT", values.len());
        values
    }
}

impl PartialEq for Values {
    fn eq(&self, other: &Self) -> bool {
        self.iter().map(|value| value.to_bits()).eq(other.iter().map(|value| value.to_bits()))
    }
}

impl Eq for Values {}

impl Hash for Values {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.iter().for_each(|value| value.to_bits().hash(hasher));
    }
}

/// Like [`Values`], for the few words of retained state or of telemetry.
#[derive(Clone, Copy, Default)]
pub struct ShortValues {
    word_count: u8,
    words: [f32; Self::CAPACITY],
}

impl ShortValues {
    pub const CAPACITY: usize = 16;
}

impl Deref for ShortValues {
    type Target = [f32];

    fn deref(&self) -> &[f32] {
        &self.words[..self.word_count.into()]
    }
}

/// Panics if the iterator yields more than [`ShortValues::CAPACITY`] values.
impl FromIterator<f32> for ShortValues {
    fn from_iter<I: IntoIterator<Item = f32>>(words: I) -> Self {
        let mut values = Self::default();
        for word in words {
            values.words[usize::from(values.word_count)] = word;
            values.word_count += 1;
        }
        values
    }
}

impl PartialEq for ShortValues {
    fn eq(&self, other: &Self) -> bool {
        self.iter().map(|word| word.to_bits()).eq(other.iter().map(|word| word.to_bits()))
    }
}

impl Eq for ShortValues {}

impl Hash for ShortValues {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.iter().for_each(|word| word.to_bits().hash(hasher));
    }
}

impl std::fmt::Debug for ShortValues {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        (**self).fmt(formatter)
    }
}

impl Serialize for ShortValues {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        (**self).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for ShortValues {
    fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Ok(ArrayVec::<f32, { Self::CAPACITY }>::deserialize(deserializer)?.into_iter().collect())
    }
}

/// Serializes words whose bits must survive JSON, which has no NaN or infinity: those are hexadecimal text.
pub(crate) mod exact_words {
    use serde::{Deserializer, Serializer};

    use super::*;

    #[derive(Serialize, Deserialize)]
    #[serde(untagged)]
    enum Word {
        Finite(f32),
        Bits(#[serde(with = "hex")] [u8; 4]),
    }

    pub fn serialize<S: Serializer>(words: &Values, serializer: S) -> Result<S::Ok, S::Error> {
        let convert_word =
            |&word: &f32| if word.is_finite() { Word::Finite(word) } else { Word::Bits(word.to_be_bytes()) };
        if serializer.is_human_readable() {
            serializer.collect_seq(words.iter().map(convert_word))
        } else {
            words.serialize(serializer)
        }
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Values, D::Error> {
        if !deserializer.is_human_readable() {
            return Values::deserialize(deserializer);
        }
        let words = ArrayVec::<Word, MAX_FIELD_COUNT>::deserialize(deserializer)?.into_iter().map(|word| match word {
            Word::Finite(word) => word,
            Word::Bits(bytes) => f32::from_be_bytes(bytes),
        });
        Ok(words.collect())
    }
}

/// The reference aircraft's settings, and the flight condition in which a simulated airframe starts.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, crate::Settings)]
pub struct Setpoints {
    #[setting(action = "set-altitude", role = Altitude, confirm_above = 1000)]
    #[signal(unit = "m", range = 0..=15_000)]
    pub altitude_m: f32,
    #[setting(action = "set-heading", role = Heading, confirm_above = 45)]
    #[signal(unit = "degrees", range = 0..=360, wrapping)]
    pub heading_deg: f32,
    #[setting(action = "set-airspeed", role = Airspeed, confirm_above = 25)]
    #[signal(unit = "m/s", range = 30..=300)]
    pub airspeed_m_s: f32,
}

impl Setpoints {
    fn to_bits(self) -> [u32; 3] {
        [self.altitude_m, self.heading_deg, self.airspeed_m_s].map(f32::to_bits)
    }
}

impl PartialEq for Setpoints {
    fn eq(&self, other: &Self) -> bool {
        self.to_bits() == other.to_bits()
    }
}

impl Eq for Setpoints {}

impl Hash for Setpoints {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.to_bits().hash(hasher);
    }
}
