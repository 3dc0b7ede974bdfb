//! What an operator can command, and the states that a command passes through.

use std::fmt;
use std::str::FromStr;

use gerrow_law::definition::InvalidArgument;
use gerrow_law::{Argument, Digest, SettingWords, TableContent};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use serde_json::Value;

use crate::CommandAction;

#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum InvalidCommand {
    #[error("id has {0} bytes; expected 1 to 64")]
    IdLength(usize),
    #[error("unknown action `{0}`; expected one of {names}", names = Vec::from_iter(CommandAction::iter_all().map(CommandAction::get_name)).join(", "))]
    UnknownAction(String),
    #[error(transparent)]
    Argument(#[from] InvalidArgument),
}

/// The client's name for a command: text of 1 to 64 bytes.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct CommandId(String);

impl CommandId {
    pub fn as_str(&self) -> &str {
        &self.0
    }
}

impl TryFrom<String> for CommandId {
    type Error = InvalidCommand;

    fn try_from(text: String) -> Result<Self, InvalidCommand> {
        if (1..=64).contains(&text.len()) { Ok(Self(text)) } else { Err(InvalidCommand::IdLength(text.len())) }
    }
}

impl FromStr for CommandId {
    type Err = InvalidCommand;

    fn from_str(text: &str) -> Result<Self, InvalidCommand> {
        text.to_owned().try_into()
    }
}

impl fmt::Display for CommandId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

/// What a client asked for. Text formats hold its value as the API does.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct CommandSpec {
    pub id: CommandId,
    pub action: CommandAction,
    pub value: Argument,
}

impl CommandSpec {
    /// Checks `value` against the action's declaration.
    pub fn validate_value(&self) -> Result<(), InvalidCommand> {
        Ok(self.action.get_definition().validate_argument(&self.value)?)
    }

    pub fn format_value(&self) -> Value {
        self.action.get_definition().format_argument(&self.value)
    }

    /// Returns the digest of the rows that this command activates, if it has any.
    pub fn get_table_digest(&self) -> Option<Digest> {
        self.value
            .get_digest()
            .filter(|digest| self.action.get_definition().is_table() && TableContent::has_rows(digest))
    }

    /// Changes the setting that this command names, if any.
    pub fn apply_to(&self, settings: &mut SettingWords) {
        if let Some(index) = self.action.get_setpoint_index() {
            settings.set_value(index, &self.value);
        }
    }
}

#[derive(Serialize, Deserialize)]
struct EncodedSpec<Id, V> {
    id: Id,
    action: CommandAction,
    value: V,
}

impl Serialize for CommandSpec {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let (id, action) = (&self.id, self.action);
        match serializer.is_human_readable() {
            true => EncodedSpec { id, action, value: self.format_value() }.serialize(serializer),
            false => EncodedSpec { id, action, value: &self.value }.serialize(serializer),
        }
    }
}

impl<'de> Deserialize<'de> for CommandSpec {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        if !deserializer.is_human_readable() {
            return EncodedSpec::deserialize(deserializer).map(|EncodedSpec { id, action, value }| Self {
                id,
                action,
                value,
            });
        }
        let EncodedSpec { id, action, value } = EncodedSpec::<_, Value>::deserialize(deserializer)?;
        Ok(Self { id, action, value: action.get_definition().parse_argument(&value).map_err(de::Error::custom)? })
    }
}

/// What the gateway knows about a command.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum CommandState {
    /// Accepted and not yet signed.
    Queued,
    /// Signed and on its way to the channels.
    Sent,
    /// Two channels bound it to a frame.
    Bound,
    /// The actuator signed a receipt. This is the acknowledgement.
    Executed,
    /// Never signed, or closed with no binding seen.
    Refused,
    /// Bound, then closed.
    Lost,
    /// There is no proof either way; proof that arrives later replaces this state.
    Unknown,
    /// Its device tried once and reported a failure.
    Failed,
}

impl CommandState {
    pub const ALL: [Self; 8] =
        [Self::Queued, Self::Sent, Self::Bound, Self::Executed, Self::Refused, Self::Lost, Self::Unknown, Self::Failed];

    pub fn is_final(self) -> bool {
        matches!(self, Self::Executed | Self::Refused | Self::Lost | Self::Failed)
    }
}
