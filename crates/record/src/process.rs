//! The names of an aircraft's processes.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

const NAMES: [&str; 18] = [
    "channel:0",
    "channel:1",
    "channel:2",
    "controller:0",
    "controller:1",
    "sensor:0",
    "sensor:1",
    "sensor:2",
    "actuator:surfaces",
    "actuator:cargo",
    "actuator:engine",
    "actuator:fuel",
    "gateway",
    "airframe",
    "client",
    "runner",
    "probe",
    "relay",
];

/// One process, as seen from one aircraft. Text formats hold its name and binary formats its index.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Process(u8);

/// The job of a process, with its index among the processes of that job.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    Channel(usize),
    Controller(usize),
    Sensor(usize),
    Surfaces,
    /// `cargo`, `engine` or `fuel`.
    DiscreteActuator,
    Gateway,
    /// The airframe, the client, the runner, the stall probe or the relay.
    OffBus,
}

impl Process {
    pub const CHANNELS: [Self; 3] = [Self(0), Self(1), Self(2)];
    pub const CONTROLLERS: [Self; 2] = [Self(3), Self(4)];
    pub const COMPUTERS: [Self; 5] = [Self(0), Self(1), Self(2), Self(3), Self(4)];
    pub const SENSORS: [Self; 3] = [Self(5), Self(6), Self(7)];
    pub const SURFACES: Self = Self(8);
    pub const CARGO: Self = Self(9);
    pub const ENGINE: Self = Self(10);
    pub const FUEL: Self = Self(11);
    pub const ACTUATORS: [Self; 4] = [Self::SURFACES, Self::CARGO, Self::ENGINE, Self::FUEL];
    pub const GATEWAY: Self = Self(12);
    pub const AIRFRAME: Self = Self(13);
    pub const CLIENT: Self = Self(14);
    pub const RUNNER: Self = Self(15);
    pub const PROBE: Self = Self(16);
    pub const RELAY: Self = Self(17);

    /// The processes on an aircraft's bus have the indexes below this.
    pub const ONBOARD_COUNT: usize = 12;
    /// The onboard processes and the gateway have the indexes below this.
    pub const PEER_COUNT: usize = 13;
    pub const COUNT: usize = NAMES.len();

    pub fn from_index(index: usize) -> Option<Self> {
        (index < Self::COUNT).then_some(Self(index as u8))
    }

    /// Returns the channels, controllers, sensors and actuators.
    pub fn iter_onboard() -> impl Iterator<Item = Self> + Clone {
        (0..Self::ONBOARD_COUNT as u8).map(Self)
    }

    /// Returns the onboard processes and the gateway.
    pub fn iter_peers() -> impl Iterator<Item = Self> + Clone {
        (0..Self::PEER_COUNT as u8).map(Self)
    }

    pub fn get_index(self) -> usize {
        usize::from(self.0)
    }

    pub fn get_name(self) -> &'static str {
        NAMES[self.get_index()]
    }

    pub fn get_role(self) -> Role {
        match self.get_index() {
            index @ 0..3 => Role::Channel(index),
            index @ 3..5 => Role::Controller(index - 3),
            index @ 5..8 => Role::Sensor(index - 5),
            8 => Role::Surfaces,
            9..12 => Role::DiscreteActuator,
            12 => Role::Gateway,
            _ => Role::OffBus,
        }
    }

    pub fn is_computer(self) -> bool {
        matches!(self.get_role(), Role::Channel(_) | Role::Controller(_))
    }

    pub fn is_actuator(self) -> bool {
        matches!(self.get_role(), Role::Surfaces | Role::DiscreteActuator)
    }
}

#[derive(Debug, thiserror::Error)]
#[error("unknown process name `{0}`; expected one of {names}", names = NAMES[..=Process::PEER_COUNT].join(", "))]
pub struct UnknownProcess(String);

impl FromStr for Process {
    type Err = UnknownProcess;

    fn from_str(name: &str) -> Result<Self, UnknownProcess> {
        let index = NAMES.iter().position(|known| known.eq_ignore_ascii_case(name));
        index.and_then(Self::from_index).ok_or_else(|| UnknownProcess(name.to_owned()))
    }
}

impl fmt::Display for Process {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(self.get_name())
    }
}

impl fmt::Debug for Process {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

impl Serialize for Process {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() {
            serializer.serialize_str(self.get_name())
        } else {
            serializer.serialize_u8(self.0)
        }
    }
}

impl<'de> Deserialize<'de> for Process {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        if deserializer.is_human_readable() {
            String::deserialize(deserializer)?.parse().map_err(de::Error::custom)
        } else {
            let index = u8::deserialize(deserializer)?;
            Self::from_index(index.into()).ok_or_else(|| de::Error::custom("process index out of range"))
        }
    }
}
