//! An aircraft's actions and actuators, as data.
//!
//! Code that orders, validates or displays commands reads an action's declared properties, and never compares its name.
//! A program flies one declaration, which it [installs](install_definition) before it parses any name.

mod action;
mod argument;
mod compatibility;
mod json;
mod reference;

use std::ops::Range;
use std::sync::OnceLock;

use serde::{Deserialize, Serialize};

pub use self::action::{ActionDefinition, ActionRole, Actions, SettingDefinition, ValueShape};
pub use self::argument::{Argument, InvalidArgument};
pub use self::reference::ReferenceActions;
use crate::adapter::contain_panic;
use crate::settings::SettingReader;
use crate::{Aircraft, Setpoints, SettingValues, Settings};

/// The process that applies the law's output, and executes the settings.
pub const SURFACES_ACTUATOR: &str = "actuator:surfaces";

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AircraftDefinition {
    /// The names of their processes: [`SURFACES_ACTUATOR`], and then the discrete ones in the order of their first actions.
    pub actuators: Vec<String>,
    /// The settings come first, so a setting's index is that of its action.
    pub actions: Vec<ActionDefinition>,
    /// `None` in a definition that was read from a file.
    #[serde(skip)]
    conflict_finder: Option<ConflictFinder>,
}

type ConflictFinder = fn(&AircraftDefinition, &SettingValues) -> Option<&'static str>;

impl AircraftDefinition {
    pub fn new<S: Settings, A: Actions>() -> Self {
        let (actions, mut actuators) =
            ([S::list_actions(), A::list_actions()].concat(), vec![SURFACES_ACTUATOR.to_owned()]);
        for action in &actions {
            if !actuators.contains(&action.actuator) {
                actuators.push(action.actuator.clone());
            }
        }
        Self { actuators, actions, conflict_finder: None }
    }

    pub fn from_aircraft<A: Aircraft>() -> Self {
        let find_conflict: ConflictFinder = |definition, values| {
            let rules = definition.list_setting_rules();
            let settings = A::Settings::read_settings(&mut SettingReader::new(definition, &rules, values)).ok()?;
            contain_panic(|| Ok(A::validate_settings(&settings).err()))
                .unwrap_or(Some("validate_settings has panicked"))
        };
        Self { conflict_finder: Some(find_conflict), ..Self::new::<A::Settings, A::Actions>() }
    }

    /// Returns the error of [`Aircraft::validate_settings`]. There is none while `values` lacks a table's content.
    pub fn find_conflict(&self, values: &SettingValues) -> Option<&'static str> {
        self.conflict_finder?(self, values)
    }

    /// Returns the rules of the fields of all settings that are no table.
    pub(crate) fn list_setting_rules(&self) -> crate::RuleList {
        let actions = self.iter_settings().map(|(action, _)| action).filter(|action| !action.is_table());
        actions.flat_map(|action| &action.fields).collect()
    }

    pub fn has_tables(&self) -> bool {
        self.actions.iter().any(ActionDefinition::is_table)
    }

    /// Yields the action of each setting, with the indexes of its words in [`SettingWords`](crate::SettingWords).
    pub fn iter_settings(&self) -> impl Iterator<Item = (&ActionDefinition, Range<usize>)> {
        self.actions.iter().take_while(|action| action.setting.is_some()).scan(0, |end_index, action| {
            let start_index = std::mem::replace(end_index, *end_index + action.count_words());
            Some((action, start_index..*end_index))
        })
    }
}

/// The declaration of every `ControlLaw`, and of the releases that stored none.
impl Default for AircraftDefinition {
    fn default() -> Self {
        Self::new::<Setpoints, ReferenceActions>()
    }
}

impl PartialEq for AircraftDefinition {
    fn eq(&self, other: &Self) -> bool {
        self.actions == other.actions
    }
}

static INSTALLED_DEFINITION: OnceLock<AircraftDefinition> = OnceLock::new();

/// Makes `definition` the one by which this process names actions, settings and actuators.
///
/// # Panics
///
/// If the process already uses another.
pub fn install_definition(definition: &AircraftDefinition) {
    let installed = INSTALLED_DEFINITION.get_or_init(|| definition.clone());
    assert!(installed == definition, "this process already uses another declaration of actions");
}

/// As `get_definition().has_tables()`, without reading the actions in each frame.
pub fn has_installed_tables() -> bool {
    static HAS_TABLES: OnceLock<bool> = OnceLock::new();
    *HAS_TABLES.get_or_init(|| get_definition().has_tables())
}

/// Returns the installed definition. Without one, it installs the default.
pub fn get_definition() -> &'static AircraftDefinition {
    INSTALLED_DEFINITION.get_or_init(AircraftDefinition::default)
}
