//! A setting of many rows, such as a route. Commands, records and the surface hold only its digest.

use std::fmt;
use std::hash::{Hash, Hasher};
use std::marker::PhantomData;
use std::sync::Arc;

use arrayvec::ArrayVec;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::SettingValue;
use crate::definition::{ActionDefinition, Argument};
use crate::signals::SignalType;
use crate::{Digest, FieldList, LawError, Numbers, Signals};

/// The words of a table's rows, with their digest.
#[derive(Clone)]
pub struct TableContent {
    digest: Digest,
    words: Arc<[f32]>,
}

impl TableContent {
    pub const MAX_WORD_COUNT: usize = 4096;
    pub const EMPTY_DIGEST: Digest = Digest::GENESIS;

    pub fn new(words: Vec<f32>) -> Self {
        let hash = blake3::hash(&Vec::from_iter(words.iter().flat_map(|word| word.to_le_bytes())));
        let digest = if words.is_empty() { Self::EMPTY_DIGEST } else { Digest(hash.as_bytes().as_chunks().0[0]) };
        Self { digest, words: words.into() }
    }

    /// Returns whether `digest` names any rows.
    pub fn has_rows(digest: &Digest) -> bool {
        *digest != Self::EMPTY_DIGEST && !Self::is_lost(digest)
    }

    /// Returns what replaces `digest` when no computer of the aircraft has its rows any more. It has the same revision.
    pub fn mark_lost(mut digest: Digest) -> Digest {
        digest.0[4..].fill(u8::MAX);
        digest
    }

    pub fn is_lost(digest: &Digest) -> bool {
        *digest == Self::mark_lost(*digest)
    }

    pub fn get_digest(&self) -> Digest {
        self.digest
    }

    pub fn get_words(&self) -> &[f32] {
        &self.words
    }

    /// `action` is the one that sets this table.
    pub fn iter_rows(&self, action: &ActionDefinition) -> std::slice::ChunksExact<'_, f32> {
        self.words.chunks_exact(action.fields.count_words().max(1))
    }
}

impl PartialEq for TableContent {
    fn eq(&self, other: &Self) -> bool {
        self.digest == other.digest
    }
}

impl Eq for TableContent {}

impl Hash for TableContent {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.digest.hash(hasher);
    }
}

impl fmt::Debug for TableContent {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "table {} of {} words", self.digest, self.words.len())
    }
}

impl Serialize for TableContent {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        super::words::serialize_bits(&self.words, serializer)
    }
}

impl<'de> Deserialize<'de> for TableContent {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        super::words::deserialize_bits(deserializer).map(Self::new)
    }
}

/// A setting of up to `N` rows. A command replaces all of them in one frame.
pub struct Table<T, const N: usize> {
    digest: Digest,
    content: Option<TableContent>,
    field_types: ArrayVec<SignalType, { Argument::MAX_WORD_COUNT }>,
    row_type: PhantomData<fn() -> T>,
}

impl<T: Signals, const N: usize> Table<T, N> {
    pub const EMPTY: Self = Self {
        digest: TableContent::EMPTY_DIGEST,
        content: None,
        field_types: ArrayVec::new_const(),
        row_type: PhantomData,
    };

    pub fn len(&self) -> usize {
        self.content.as_ref().map_or(0, |content| content.words.len() / T::WORD_COUNT)
    }

    pub fn is_empty(&self) -> bool {
        self.content.is_none()
    }

    /// Returns whether it is empty only until the gateway has sent the rows again, after a restart of all five computers.
    pub fn is_lost(&self) -> bool {
        TableContent::is_lost(&self.digest)
    }

    /// Decodes only this row, so a frame's time doesn't depend on the table's length.
    pub fn get_row(&self, index: usize) -> Option<T> {
        let mut words = self.content.as_ref()?.words.chunks_exact(T::WORD_COUNT).nth(index)?;
        let decode_field =
            |field_type: &SignalType| field_type.decode_words(words.split_off(..field_type.count_words())?);
        T::read_numbers(&self.field_types.iter().map(decode_field).collect::<Option<Numbers>>()?)
    }

    pub fn iter_rows(&self) -> impl Iterator<Item = T> {
        (0..).map_while(|index| self.get_row(index))
    }

    /// Returns 31 bits of the rows' digest, or 0 for no rows. Equal rows have the same one, also while they are lost.
    pub fn get_revision(&self) -> u32 {
        (u32::from_le_bytes(self.digest.0.as_chunks().0[0]) >> 1)
            .max((self.digest != TableContent::EMPTY_DIGEST).into())
    }
}

impl<T: Signals, const N: usize> SettingValue for Table<T, N> {
    type Row = T;
    const MAX_ROW_COUNT: Option<usize> = Some(N);

    fn read_value(action: &ActionDefinition, reader: &mut super::SettingReader) -> Result<Self, LawError> {
        let argument = Argument::from_words(reader.take_words(action, Argument::DIGEST_WORD_COUNT)?);
        let digest = argument.get_digest().unwrap_or(TableContent::EMPTY_DIGEST);
        if !TableContent::has_rows(&digest) {
            return Ok(Self { digest, ..Self::EMPTY });
        }
        let content =
            reader.tables.iter().find(|table| table.digest == digest).ok_or(LawError::MissingTable(digest))?;
        let field_types = action.fields.iter().map(|field| field.signal_type).collect();
        Ok(Self { digest, content: Some(content.clone()), field_types, row_type: PhantomData })
    }

    fn list_numbers(&self) -> Numbers {
        Numbers::new()
    }
}
