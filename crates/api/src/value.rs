//! A command's value, whose type depends on its action.

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use serde_json::Value;

/// For `#[serde(with)]`. The replicas exchange postcard, which holds JSON only as text.
pub fn serialize<S: Serializer>(value: &Value, serializer: S) -> Result<S::Ok, S::Error> {
    if serializer.is_human_readable() { value.serialize(serializer) } else { value.to_string().serialize(serializer) }
}

pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Value, D::Error> {
    match deserializer.is_human_readable() {
        true => Value::deserialize(deserializer),
        false => String::deserialize(deserializer)?.parse().map_err(de::Error::custom),
    }
}
