//! All settings of an aircraft as 32-bit words, as records and the surface hold them.

use std::fmt;
use std::hash::{Hash, Hasher};
use std::ops::Deref;

use arrayvec::ArrayVec;
use serde::de::{Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use serde_json::Value;

use crate::definition::{ActionRole, AircraftDefinition, Argument, get_definition};
use crate::{Digest, Setpoints, TableContent};

/// The arguments of the settings' latest commands, in the order of their declaration.
///
/// Text formats hold an object with a key for each setting. Binary formats hold the reference's three words bare, as every release
/// has stored [`Setpoints`], and any others as [`ESCAPE_BITS`], `layout_id` and a list.
#[derive(Clone, Copy, Default)]
pub struct SettingWords {
    /// See [`AircraftDefinition::compute_layout_id`].
    layout_id: u32,
    word_count: u8,
    words: [f32; Self::CAPACITY],
}

/// A NaN, which no setpoint was.
const ESCAPE_BITS: u32 = 0x7fff_ffff;

impl SettingWords {
    pub const CAPACITY: usize = 32;

    /// Takes at most [`Self::CAPACITY`] of `words`, which are those of the first settings of `definition`.
    pub fn new(definition: &AircraftDefinition, words: &[f32]) -> Self {
        Self::from_parts(definition.compute_layout_id(words), words)
    }

    pub fn from_parts(layout_id: u32, words: &[f32]) -> Self {
        let word_count = words.len().min(Self::CAPACITY);
        let mut settings = Self { layout_id, word_count: word_count as u8, ..Self::default() };
        settings.words[..word_count].copy_from_slice(&words[..word_count]);
        settings
    }

    /// Returns no words if there is no such setting.
    pub fn get_value(&self, setting_index: usize) -> Argument {
        let words = get_definition().iter_settings().nth(setting_index).and_then(|(_, indexes)| self.get(indexes));
        Argument::from_words(words.unwrap_or_default())
    }

    /// Ignores a `value` of the wrong length.
    pub fn set_value(&mut self, setting_index: usize, value: &Argument) {
        if let Some((_, indexes)) = get_definition().iter_settings().nth(setting_index)
            && let Some(words) = self.words[..self.word_count.into()].get_mut(indexes)
            && words.len() == value.len()
        {
            words.copy_from_slice(value);
            self.layout_id = get_definition().compute_layout_id(self);
        }
    }

    /// Appends the settings of `initial` that were declared after these words were stored. Returns `initial` if the words have
    /// another meaning in `definition`, or are more.
    pub fn complete_with(self, initial: &Self, definition: &AircraftDefinition) -> Self {
        match initial.get(self.len()..) {
            Some(appended) if self.layout_id == definition.compute_layout_id(&self) => {
                Self::new(definition, &[&self[..], appended].concat())
            }
            _ => *initial,
        }
    }

    /// Yields the index and the digest of each table that has rows.
    pub fn iter_tables(&self) -> impl Iterator<Item = (usize, Digest)> {
        let actions = if crate::definition::has_installed_tables() { &get_definition().actions[..] } else { &[] };
        let tables = actions.iter().enumerate().filter(|(_, action)| action.is_table());
        tables
            .filter_map(|(index, _)| Some((index, self.get_value(index).get_digest().filter(TableContent::has_rows)?)))
    }

    /// Marks each table as lost whose setting's index is a bit of `setting_mask`.
    pub fn lose_tables(mut self, setting_mask: u8) -> Self {
        let original = self;
        for (index, digest) in original.iter_tables().filter(|(index, _)| setting_mask >> index & 1 == 1) {
            self.set_value(index, &TableContent::mark_lost(digest).into());
        }
        self
    }

    pub fn iter_table_digests(&self) -> impl Iterator<Item = Digest> {
        self.iter_tables().map(|(_, digest)| digest)
    }

    /// Returns the settings that have the roles of the three setpoints, and 0 for a role that none has.
    pub fn find_setpoints(&self, definition: &AircraftDefinition) -> Setpoints {
        let find_value = |role| {
            let (_, indexes) = definition.iter_settings().find(|(action, _)| action.role == Some(role))?;
            self.get(indexes.start).copied()
        };
        let [altitude_m, heading_deg, airspeed_m_s] = [ActionRole::Altitude, ActionRole::Heading, ActionRole::Airspeed]
            .map(|role| find_value(role).unwrap_or(0.0));
        Setpoints { altitude_m, heading_deg, airspeed_m_s }
    }
}

/// For the reference declaration.
impl From<Setpoints> for SettingWords {
    fn from(Setpoints { altitude_m, heading_deg, airspeed_m_s }: Setpoints) -> Self {
        Self::from_parts(0, &[altitude_m, heading_deg, airspeed_m_s])
    }
}

impl Deref for SettingWords {
    type Target = [f32];

    fn deref(&self) -> &[f32] {
        &self.words[..self.word_count.into()]
    }
}

impl PartialEq for SettingWords {
    fn eq(&self, other: &Self) -> bool {
        self.layout_id == other.layout_id
            && self.iter().map(|word| word.to_bits()).eq(other.iter().map(|word| word.to_bits()))
    }
}

impl Eq for SettingWords {}

impl Hash for SettingWords {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.iter().for_each(|word| word.to_bits().hash(hasher));
    }
}

impl fmt::Debug for SettingWords {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        (**self).fmt(formatter)
    }
}

impl Serialize for SettingWords {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match self[..] {
            _ if serializer.is_human_readable() => {
                serializer.collect_map(get_definition().iter_settings().filter_map(|(action, indexes)| {
                    let value = action.format_argument(&Argument::from_words(self.get(indexes)?));
                    Some((&action.setting.as_ref()?.name, value))
                }))
            }
            [first, second, third] if self.layout_id == 0 && first.to_bits() != ESCAPE_BITS => {
                (first, (second, third)).serialize(serializer)
            }
            _ => (f32::from_bits(ESCAPE_BITS), (self.layout_id, &self[..])).serialize(serializer),
        }
    }
}

impl<'de> Deserialize<'de> for SettingWords {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        if !deserializer.is_human_readable() {
            return deserializer.deserialize_tuple(2, BinaryVisitor);
        }
        let (members, mut words) = (Value::deserialize(deserializer)?, Vec::new());
        for (action, _) in get_definition().iter_settings() {
            let Some(value) = action.setting.as_ref().and_then(|setting| members.get(&setting.name)) else { break };
            words.extend_from_slice(&action.parse_argument(value).map_err(D::Error::custom)?);
        }
        Ok(Self::new(get_definition(), &words))
    }
}

struct BinaryVisitor;

impl<'de> Visitor<'de> for BinaryVisitor {
    type Value = SettingWords;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("the words of the settings")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut elements: A) -> Result<SettingWords, A::Error> {
        let words = match elements.next_element::<f32>()? {
            Some(first) if first.to_bits() == ESCAPE_BITS => {
                let parts = elements.next_element::<(u32, ArrayVec<f32, { SettingWords::CAPACITY }>)>()?;
                parts.map(|(layout_id, words)| SettingWords::from_parts(layout_id, &words))
            }
            Some(first) => {
                elements.next_element()?.map(|(second, third)| SettingWords::from_parts(0, &[first, second, third]))
            }
            None => None,
        };
        words.ok_or_else(|| A::Error::invalid_length(0, &self))
    }
}

/// JSON has no NaN, so text formats hold each word's bits.
pub(super) fn serialize_bits<S: Serializer>(words: &[f32], serializer: S) -> Result<S::Ok, S::Error> {
    match serializer.is_human_readable() {
        true => serializer.collect_seq(words.iter().map(|word| word.to_bits())),
        false => words.serialize(serializer),
    }
}

pub(super) fn deserialize_bits<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<f32>, D::Error> {
    match deserializer.is_human_readable() {
        true => Ok(Vec::deserialize(deserializer)?.into_iter().map(f32::from_bits).collect()),
        false => Vec::deserialize(deserializer),
    }
}

/// For `#[serde(with)]`: a form that doesn't depend on the installed definition.
pub(crate) mod exact {
    use super::*;

    pub fn serialize<S: Serializer>(words: &SettingWords, serializer: S) -> Result<S::Ok, S::Error> {
        (words.layout_id, Vec::from_iter(words.iter().map(|word| word.to_bits()))).serialize(serializer)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<SettingWords, D::Error> {
        let (layout_id, bits) = <(u32, Vec<u32>)>::deserialize(deserializer)?;
        Ok(SettingWords::from_parts(layout_id, &Vec::from_iter(bits.into_iter().map(f32::from_bits))))
    }
}
