//! For `#[serde(with)]`: encodes a [`CommandSpec`] with its action's name. Postcard would write the variant index, which
//! changes its meaning when the list of actions does.

use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{CommandId, CommandSpec};

pub fn serialize<S: Serializer>(spec: &CommandSpec, serializer: S) -> Result<S::Ok, S::Error> {
    (&spec.id, spec.action.get_name(), spec.value).serialize(serializer)
}

pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<CommandSpec, D::Error> {
    let (id, name, value) = <(CommandId, &str, Option<f32>)>::deserialize(deserializer)?;
    Ok(CommandSpec { id, action: name.parse().map_err(D::Error::custom)?, value })
}
