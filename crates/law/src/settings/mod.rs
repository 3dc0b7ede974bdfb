//! Settings: the inputs of a law that operators command, and that the surface stores.

mod table;
mod words;

use arrayvec::ArrayVec;
use serde::{Deserialize, Serialize};

pub use self::table::{Table, TableContent};
pub use self::words::SettingWords;
use crate::definition::{ActionDefinition, AircraftDefinition, Argument};
use crate::signals::decode_words;
use crate::{Digest, FieldList, FieldRules, LawError, MemberSize, Numbers, Setpoints, Signals};

pub const MAX_SETTING_COUNT: usize = 8;
pub const MAX_TABLE_COUNT: usize = 2;

/// A struct with one member for each setting. Implement it with `#[derive(Settings)]`.
///
/// ```
/// # extern crate gerrow_law as gerrow;
/// #[derive(gerrow::Settings)]
/// struct Targets { #[signal(range = 0..=1)] schedule: gerrow::Table<f64, 2048> }
/// # fn main() {}
/// ```
///
/// A table has at most 4,096 words:
/// ```compile_fail,E0080
/// # extern crate gerrow_law as gerrow;
/// #[derive(gerrow::Settings)]
/// struct Targets { #[signal(range = 0..=1)] schedule: gerrow::Table<f64, 2049> }
/// # fn main() {}
/// ```
///
/// All settings together have at most 32:
/// ```compile_fail,E0080
/// # extern crate gerrow_law as gerrow;
/// #[derive(gerrow::Settings)]
/// struct Targets { first: [u8; 16], second: [u8; 16], third: bool }
/// # fn main() {}
/// ```
pub trait Settings: Sized {
    /// The number of words of each setting.
    const MEMBERS: &'static [MemberSize];

    fn list_actions() -> Vec<ActionDefinition>;

    fn read_settings(reader: &mut SettingReader) -> Result<Self, LawError>;

    /// Returns [`SettingValue::list_numbers`] of each setting.
    fn list_numbers(&self) -> Vec<Numbers>;
}

/// The type of one setting: any [`Signals`], or a [`Table`] of them.
pub trait SettingValue: Sized {
    type Row: Signals;
    /// `None` unless it is a table.
    const MAX_ROW_COUNT: Option<usize>;

    /// Takes the setting of `action` from `reader`.
    fn read_value(action: &ActionDefinition, reader: &mut SettingReader) -> Result<Self, LawError>;

    /// Returns the value of each field, and nothing for a table.
    fn list_numbers(&self) -> Numbers;
}

impl<T: Signals> SettingValue for T {
    type Row = T;
    const MAX_ROW_COUNT: Option<usize> = None;

    fn read_value(action: &ActionDefinition, reader: &mut SettingReader) -> Result<Self, LawError> {
        let rules = reader.rules.split_off(..T::FIELD_COUNT).expect("each field of a setting has rules");
        let words = reader.take_words(action, T::WORD_COUNT)?;
        T::read_numbers(&decode_words(rules.iter().map(|rules| rules.signal_type), words))
            .ok_or_else(|| describe_invalid_words(action))
    }

    fn list_numbers(&self) -> Numbers {
        self.to_numbers()
    }
}

fn describe_invalid_words(action: &ActionDefinition) -> LawError {
    LawError::Failed(format!("the stored value of {} is not of its declared type", action.name))
}

/// The settings as a [`Law`](crate::Law) takes them.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SettingValues {
    #[serde(with = "words::exact")]
    pub words: SettingWords,
    /// The contents of the digests in `words`.
    pub tables: ArrayVec<TableContent, MAX_TABLE_COUNT>,
}

pub(crate) use words::exact as exact_setting_words;

impl SettingValues {
    /// Takes the tables of `words` that `find_table` has.
    pub fn new<'a>(words: SettingWords, find_table: impl FnMut(Digest) -> Option<&'a TableContent>) -> Self {
        Self { tables: words.iter_table_digests().filter_map(find_table).cloned().collect(), words }
    }

    pub fn has_all_tables(&self) -> bool {
        self.words.iter_table_digests().count() == self.tables.len()
    }
}

impl From<SettingWords> for SettingValues {
    fn from(words: SettingWords) -> Self {
        Self { words, tables: ArrayVec::new() }
    }
}

impl From<Setpoints> for SettingValues {
    fn from(setpoints: Setpoints) -> Self {
        SettingWords::from(setpoints).into()
    }
}

/// Decodes the settings in the order of their declaration.
pub struct SettingReader<'a> {
    actions: std::slice::Iter<'a, ActionDefinition>,
    rules: &'a [FieldRules],
    words: &'a [f32],
    tables: &'a [TableContent],
}

impl<'a> SettingReader<'a> {
    /// `rules` are from [`AircraftDefinition::list_setting_rules`].
    pub(crate) fn new(definition: &'a AircraftDefinition, rules: &'a [FieldRules], values: &'a SettingValues) -> Self {
        Self { actions: definition.actions.iter(), rules, words: &values.words, tables: &values.tables }
    }

    pub fn read_next<T: SettingValue>(&mut self) -> Result<T, LawError> {
        let action = self.actions.next().expect("each setting has an action");
        T::read_value(action, self)
    }

    fn take_words(&mut self, action: &ActionDefinition, word_count: usize) -> Result<&'a [f32], LawError> {
        self.words.split_off(..word_count).ok_or_else(|| describe_invalid_words(action))
    }
}

/// Returns the words of initial `settings`, whose tables are empty.
pub(crate) fn encode_initial_settings(definition: &AircraftDefinition, settings: &impl Settings) -> SettingWords {
    let encode_value = |(action, numbers): (&ActionDefinition, Numbers)| match action.is_table() {
        true => Argument::from(TableContent::EMPTY_DIGEST).to_vec(),
        false => action.fields.encode_numbers(numbers).to_vec(),
    };
    SettingWords::new(
        definition,
        &Vec::from_iter(definition.actions.iter().zip(settings.list_numbers()).flat_map(encode_value)),
    )
}
