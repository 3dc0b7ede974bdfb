//! The declaration of one action that an operator can command.

use serde::{Deserialize, Serialize};

use super::SURFACES_ACTUATOR;
use crate::{Field, FieldList};

/// The actions that must never execute twice. Implement it with `#[derive(Actions)]`, or use `()` for none.
///
/// ```
/// # extern crate gerrow_law as gerrow;
/// #[derive(gerrow::Actions)]
/// enum Effect { #[action(actuator = "winch")] LowerHook { #[signal(range = 0..=9)] lengths: [f64; 8] } }
/// # fn main() {}
/// ```
///
/// An action's arguments have at most 16 words:
/// ```compile_fail,E0080
/// # extern crate gerrow_law as gerrow;
/// #[derive(gerrow::Actions)]
/// enum Effect { #[action(actuator = "winch")] LowerHook { #[signal(range = 0..=9)] lengths: [f64; 9] } }
/// # fn main() {}
/// ```
pub trait Actions {
    fn list_actions() -> Vec<ActionDefinition>;
}

impl Actions for () {
    fn list_actions() -> Vec<ActionDefinition> {
        Vec::new()
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ActionDefinition {
    /// The name in the API, on the command line and in all stored data.
    pub name: String,
    /// The name of its process.
    pub actuator: String,
    /// `None` for an action that has a physical effect at each execution.
    pub setting: Option<SettingDefinition>,
    pub shape: ValueShape,
    /// For a table, the fields of one row.
    pub fields: Vec<Field>,
    /// A command of this action protects the aircraft, so its deadline is never lowered for a later command.
    pub is_protective: bool,
    /// The actions whose effect this one reverses, and whose earlier requests must never execute after it.
    pub supersedes: Vec<String>,
    pub role: Option<ActionRole>,
}

/// An input of the law to which an action assigns its value. That is idempotent, so the gateway can restore it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SettingDefinition {
    pub name: String,
    /// An operator must confirm a change that is larger than this.
    pub confirmation_threshold: Option<f32>,
}

/// The JSON form of an action's value.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ValueShape {
    None,
    /// A number, a boolean or a variant's name.
    Single,
    /// An object with a key for each field.
    Struct,
    /// An array of such objects. A signed command has only its digest.
    Table {
        max_row_count: usize,
    },
}

/// What an action means to the console, and to a standard protocol, such as MAVLink, that has its own message for it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ActionRole {
    Altitude,
    Heading,
    Airspeed,
    Mode,
    Route,
    /// Values of one airframe, such as its mass. They need `hazardous` rights, and are never rolled back.
    Parameters,
    PayloadRelease,
    EngineStart,
    EngineStop,
}

impl ActionDefinition {
    /// `fields` were declared from a template without a name. `max_row_count` is given for a table.
    ///
    /// # Panics
    ///
    /// If two fields have the same name.
    pub fn from_setting(
        name: &str,
        setting: SettingDefinition,
        mut fields: Vec<Field>,
        max_row_count: Option<usize>,
    ) -> Self {
        let shape = match (max_row_count, &fields[..]) {
            (Some(max_row_count), _) => ValueShape::Table { max_row_count },
            (None, [field]) if field.name.is_empty() => ValueShape::Single,
            (None, _) => ValueShape::Struct,
        };
        for field in fields.iter_mut().filter(|field| field.name.chars().next().is_none_or(char::is_numeric)) {
            field.name = format!("{}_{}", setting.name, field.name).trim_end_matches('_').to_owned();
        }
        Self { setting: Some(setting), shape, ..Self::new(name, SURFACES_ACTUATOR, fields) }
    }

    /// # Panics
    ///
    /// If two fields have the same name.
    pub fn new(name: &str, actuator: &str, fields: Vec<Field>) -> Self {
        for (index, Field { name: field_name, .. }) in fields.iter().enumerate() {
            let is_unique = fields[..index].iter().all(|other| other.name != *field_name);
            assert!(is_unique, "two fields of {name} are named `{field_name}`");
        }
        Self {
            name: name.to_owned(),
            actuator: actuator.to_owned(),
            setting: None,
            shape: if fields.is_empty() { ValueShape::None } else { ValueShape::Struct },
            fields,
            is_protective: false,
            supersedes: Vec::new(),
            role: None,
        }
    }

    /// Returns the length of its [`Argument`](super::Argument).
    pub fn count_words(&self) -> usize {
        if self.is_table() { super::Argument::DIGEST_WORD_COUNT } else { self.fields.count_words() }
    }

    pub fn is_table(&self) -> bool {
        matches!(self.shape, ValueShape::Table { .. })
    }

    /// Returns the field of a value that is one required `f32`.
    pub fn get_scalar_field(&self) -> Option<&Field> {
        let is_scalar = |field: &&Field| field.is_float() && field.group.is_none() && self.count_words() == 1;
        self.fields.first().filter(is_scalar).filter(|_| self.shape == ValueShape::Single)
    }

    /// Returns whether it needs `hazardous` rights, and a confirmation.
    pub fn is_hazardous(&self) -> bool {
        self.setting.is_none() || self.role == Some(ActionRole::Parameters)
    }

    /// Returns the text of its control in a user interface, such as `Altitude` or `Release cargo`.
    pub fn format_label(&self) -> String {
        let name = self.name.strip_prefix("set-").filter(|_| self.setting.is_some()).unwrap_or(&self.name);
        let mut characters = name.chars().map(|character| if character == '-' { ' ' } else { character });
        characters.next().into_iter().flat_map(char::to_uppercase).chain(characters).collect()
    }
}
