//! What an operator can command, and the states that a command passes through.

use std::fmt;
use std::hash::{Hash, Hasher};
use std::ops::RangeInclusive;
use std::str::FromStr;

use gerrow_law::Setpoints;
use serde::{Deserialize, Serialize};

use crate::Process;

#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum InvalidCommand {
    #[error("id has {0} bytes; expected 1 to 64")]
    IdLength(usize),
    #[error("unknown action `{0}`; expected one of {names}", names = CommandAction::ALL.map(CommandAction::get_name).join(", "))]
    UnknownAction(String),
    #[error("action {0} needs a value")]
    MissingValue(CommandAction),
    #[error("action {0} takes no value")]
    UnexpectedValue(CommandAction),
    #[error("value {value} of {action} is outside {} to {}", range.start(), range.end())]
    OutOfRange { action: CommandAction, value: f32, range: RangeInclusive<f32> },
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

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum CommandAction {
    SetAltitude,
    SetHeading,
    SetAirspeed,
    ReleaseCargo,
    RestartEngine,
    CutFuelValve,
}

impl CommandAction {
    pub const SETPOINTS: [Self; 3] = [Self::SetAltitude, Self::SetHeading, Self::SetAirspeed];
    pub const NON_REPEATABLE: [Self; 3] = [Self::ReleaseCargo, Self::RestartEngine, Self::CutFuelValve];
    pub const ALL: [Self; 6] = [
        Self::SetAltitude,
        Self::SetHeading,
        Self::SetAirspeed,
        Self::ReleaseCargo,
        Self::RestartEngine,
        Self::CutFuelValve,
    ];

    pub fn get_name(self) -> &'static str {
        match self {
            Self::SetAltitude => "set-altitude",
            Self::SetHeading => "set-heading",
            Self::SetAirspeed => "set-airspeed",
            Self::ReleaseCargo => "release-cargo",
            Self::RestartEngine => "restart-engine",
            Self::CutFuelValve => "cut-fuel-valve",
        }
    }

    pub fn get_actuator(self) -> Process {
        match self {
            Self::SetAltitude | Self::SetHeading | Self::SetAirspeed => Process::SURFACES,
            Self::ReleaseCargo => Process::CARGO,
            Self::RestartEngine => Process::ENGINE,
            Self::CutFuelValve => Process::FUEL,
        }
    }

    /// Returns the action's index in [`Self::SETPOINTS`], or `None` for a non-repeatable action.
    pub fn get_setpoint_index(self) -> Option<usize> {
        Self::SETPOINTS.iter().position(|&action| action == self)
    }

    /// Returns the values that a setpoint action accepts, or `None` for a non-repeatable action.
    pub fn get_value_range(self) -> Option<RangeInclusive<f32>> {
        match self {
            Self::SetAltitude => Some(0.0..=15_000.0),
            Self::SetHeading => Some(0.0..=360.0),
            Self::SetAirspeed => Some(30.0..=300.0),
            Self::ReleaseCargo | Self::RestartEngine | Self::CutFuelValve => None,
        }
    }
}

impl FromStr for CommandAction {
    type Err = InvalidCommand;

    fn from_str(name: &str) -> Result<Self, InvalidCommand> {
        let action = Self::ALL.into_iter().find(|action| action.get_name().eq_ignore_ascii_case(name));
        action.ok_or_else(|| InvalidCommand::UnknownAction(name.to_owned()))
    }
}

impl fmt::Display for CommandAction {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(self.get_name())
    }
}

/// What a client asked for.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CommandSpec {
    pub id: CommandId,
    pub action: CommandAction,
    pub value: Option<f32>,
}

impl CommandSpec {
    /// Checks that `value` is present exactly for a setpoint action, and within its range.
    pub fn validate_value(&self) -> Result<(), InvalidCommand> {
        let action = self.action;
        match (action.get_value_range(), self.value) {
            (None, None) => Ok(()),
            (None, Some(_)) => Err(InvalidCommand::UnexpectedValue(action)),
            (Some(_), None) => Err(InvalidCommand::MissingValue(action)),
            (Some(range), Some(value)) if range.contains(&value) => Ok(()),
            (Some(range), Some(value)) => Err(InvalidCommand::OutOfRange { action, value, range }),
        }
    }

    /// Changes the setpoint that this command names, if any.
    pub fn apply_to(&self, setpoints: &mut Setpoints) {
        match (self.action, self.value) {
            (CommandAction::SetAltitude, Some(value)) => setpoints.altitude_m = value,
            (CommandAction::SetHeading, Some(value)) => setpoints.heading_deg = value,
            (CommandAction::SetAirspeed, Some(value)) => setpoints.airspeed_m_s = value,
            _ => {}
        }
    }

    fn get_key(&self) -> (&CommandId, CommandAction, Option<u32>) {
        (&self.id, self.action, self.value.map(f32::to_bits))
    }
}

impl PartialEq for CommandSpec {
    fn eq(&self, other: &Self) -> bool {
        self.get_key() == other.get_key()
    }
}

impl Eq for CommandSpec {}

impl Hash for CommandSpec {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.get_key().hash(hasher);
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
