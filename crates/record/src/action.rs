//! The actions that an operator can command. Their properties come from the installed definition.

use std::fmt;
use std::str::FromStr;

use gerrow_law::definition::{ActionDefinition, ActionRole, get_definition};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

use crate::{InvalidCommand, Process};

/// An action of the [installed definition](get_definition). Every format holds its name.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct CommandAction(u8);

/// The actions of the reference declaration, for tests and models that fly it.
pub mod reference {
    use super::CommandAction;

    pub const SET_ALTITUDE: CommandAction = CommandAction(0);
    pub const SET_HEADING: CommandAction = CommandAction(1);
    pub const SET_AIRSPEED: CommandAction = CommandAction(2);
    pub const RELEASE_CARGO: CommandAction = CommandAction(3);
    pub const RESTART_ENGINE: CommandAction = CommandAction(4);
    pub const CUT_FUEL_VALVE: CommandAction = CommandAction(5);
}

impl CommandAction {
    /// Yields the settings, and then the discrete actions.
    pub fn iter_all() -> impl Iterator<Item = Self> + Clone {
        (0..get_definition().actions.len() as u8).map(Self)
    }

    pub fn iter_settings() -> impl Iterator<Item = Self> + Clone {
        Self::iter_all().filter(|action| action.is_repeatable())
    }

    pub fn iter_discrete() -> impl Iterator<Item = Self> + Clone {
        Self::iter_all().filter(|action| !action.is_repeatable())
    }

    pub fn find_by_role(role: ActionRole) -> Option<Self> {
        Self::iter_all().find(|action| action.get_role() == Some(role))
    }

    pub fn get_definition(self) -> &'static ActionDefinition {
        &get_definition().actions[usize::from(self.0)]
    }

    pub fn get_name(self) -> &'static str {
        &self.get_definition().name
    }

    pub fn get_role(self) -> Option<ActionRole> {
        self.get_definition().role
    }

    pub fn get_actuator(self) -> Process {
        let index = get_definition().actuators.iter().position(|name| *name == self.get_definition().actuator);
        Process::ACTUATORS[index.expect("the definition lists each action's actuator")]
    }

    /// Returns the action's index among the settings, or `None` for a non-repeatable action.
    pub fn get_setpoint_index(self) -> Option<usize> {
        self.is_repeatable().then_some(self.0.into())
    }

    /// Returns whether a second execution of a command has no further effect.
    pub fn is_repeatable(self) -> bool {
        self.get_definition().setting.is_some()
    }

    /// See [`ActionDefinition::is_protective`].
    pub fn is_protective(self) -> bool {
        self.get_definition().is_protective
    }

    /// Returns whether an earlier request for `other` must never execute after a command of this action.
    pub fn supersedes(self, other: Self) -> bool {
        self.get_definition().supersedes.contains(&other.get_definition().name)
    }

    /// Returns whether each of the two actions reverses the effect of the other.
    pub fn is_inverse_of(self, other: Self) -> bool {
        self.supersedes(other) || other.supersedes(self)
    }
}

impl FromStr for CommandAction {
    type Err = InvalidCommand;

    fn from_str(name: &str) -> Result<Self, InvalidCommand> {
        let action = Self::iter_all().find(|action| action.get_name().eq_ignore_ascii_case(name));
        action.ok_or_else(|| InvalidCommand::UnknownAction(name.to_owned()))
    }
}

impl fmt::Display for CommandAction {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(self.get_name())
    }
}

impl fmt::Debug for CommandAction {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

impl Serialize for CommandAction {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(self.get_name())
    }
}

impl<'de> Deserialize<'de> for CommandAction {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_str(NameVisitor)
    }
}

struct NameVisitor;

impl de::Visitor<'_> for NameVisitor {
    type Value = CommandAction;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("the name of an action")
    }

    fn visit_str<E: de::Error>(self, name: &str) -> Result<CommandAction, E> {
        name.parse().map_err(E::custom)
    }
}

#[cfg(test)]
mod tests {
    use super::reference::*;
    use super::*;

    #[test]
    fn reference_constants_have_their_declared_names_and_actuators() {
        let expected = [
            (SET_ALTITUDE, "set-altitude", "actuator:surfaces"),
            (SET_HEADING, "set-heading", "actuator:surfaces"),
            (SET_AIRSPEED, "set-airspeed", "actuator:surfaces"),
            (RELEASE_CARGO, "release-cargo", "actuator:cargo"),
            (RESTART_ENGINE, "restart-engine", "actuator:engine"),
            (CUT_FUEL_VALVE, "cut-fuel-valve", "actuator:fuel"),
        ];
        let actual =
            CommandAction::iter_all().map(|action| (action, action.get_name(), action.get_actuator().get_name()));
        assert_eq!(Vec::from_iter(actual), expected);
    }

    #[test]
    fn only_a_fuel_cut_is_protective_and_it_supersedes_an_engine_restart() {
        for action in CommandAction::iter_all() {
            assert_eq!(action.is_protective(), action == CUT_FUEL_VALVE);
            for other in CommandAction::iter_all() {
                assert_eq!(action.supersedes(other), (action, other) == (CUT_FUEL_VALVE, RESTART_ENGINE));
            }
        }
    }
}
