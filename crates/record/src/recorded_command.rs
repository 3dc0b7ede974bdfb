//! For `#[serde(with)]`: actions and commands in the flight record, which up to format version 4 held an action's index.

use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{Argument, CommandAction, CommandId, CommandSpec};

#[derive(Serialize, Deserialize)]
enum RecordedAction {
    SetAltitude,
    SetHeading,
    SetAirspeed,
    ReleaseCargo,
    RestartEngine,
    CutFuelValve,
    /// The only variant that is written.
    Named(CommandAction),
}

impl RecordedAction {
    fn resolve_name<E: Error>(self) -> Result<CommandAction, E> {
        let name = match self {
            Self::SetAltitude => "set-altitude",
            Self::SetHeading => "set-heading",
            Self::SetAirspeed => "set-airspeed",
            Self::ReleaseCargo => "release-cargo",
            Self::RestartEngine => "restart-engine",
            Self::CutFuelValve => "cut-fuel-valve",
            Self::Named(action) => return Ok(action),
        };
        name.parse().map_err(E::custom)
    }
}

#[derive(Serialize, Deserialize)]
pub struct RecordedSpec(#[serde(with = "spec")] pub CommandSpec);

pub mod action {
    use super::*;

    pub fn serialize<S: Serializer>(&action: &CommandAction, serializer: S) -> Result<S::Ok, S::Error> {
        match serializer.is_human_readable() {
            true => action.serialize(serializer),
            false => RecordedAction::Named(action).serialize(serializer),
        }
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<CommandAction, D::Error> {
        match deserializer.is_human_readable() {
            true => CommandAction::deserialize(deserializer),
            false => RecordedAction::deserialize(deserializer)?.resolve_name(),
        }
    }
}

pub mod spec {
    use super::*;

    pub fn serialize<S: Serializer>(spec: &CommandSpec, serializer: S) -> Result<S::Ok, S::Error> {
        match serializer.is_human_readable() {
            true => spec.serialize(serializer),
            false => (&spec.id, RecordedAction::Named(spec.action), &spec.value).serialize(serializer),
        }
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<CommandSpec, D::Error> {
        if deserializer.is_human_readable() {
            return CommandSpec::deserialize(deserializer);
        }
        let (id, action, value) = <(CommandId, RecordedAction, Argument)>::deserialize(deserializer)?;
        Ok(CommandSpec { id, action: action.resolve_name()?, value })
    }
}

pub mod optional_spec {
    use super::*;

    pub fn serialize<S: Serializer>(spec: &Option<CommandSpec>, serializer: S) -> Result<S::Ok, S::Error> {
        spec.clone().map(RecordedSpec).serialize(serializer)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Option<CommandSpec>, D::Error> {
        Ok(Option::deserialize(deserializer)?.map(|RecordedSpec(spec)| spec))
    }
}
