//! The names of an aircraft's processes.

use std::fmt;
use std::str::FromStr;

use gerrow_law::definition::get_definition;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

use crate::Topology;

/// The installed definition renames the discrete actuators that it has.
const NAMES: [&str; 25] = [
    "channel:0",
    "channel:1",
    "channel:2",
    "controller:0",
    "controller:1",
    "sensor:0",
    "sensor:1",
    "sensor:2",
    "actuator:surfaces",
    "actuator:spare:0",
    "actuator:spare:1",
    "actuator:spare:2",
    "gateway",
    "actuator:surfaces",
    "actuator:surfaces",
    "airframe",
    "client",
    "runner",
    "probe",
    "relay",
    "device:0",
    "device:1",
    "device:2",
    "relay:0",
    "relay:1",
];

/// The number that binary formats hold, by index. A new process gets the next free one.
const STORED_CODES: [u8; NAMES.len()] =
    [0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 18, 19, 13, 14, 15, 16, 17, 20, 21, 22, 23, 24];

/// The labels that tell the lanes apart, which share the name `actuator:surfaces`.
const LANE_LABELS: [&str; 3] = ["lane:0", "lane:1", "lane:2"];

/// One process, as seen from one aircraft. Text formats hold its label and binary formats its stored code.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Process(u8);

/// The job of a process, with its index among the processes of that job.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    Channel(usize),
    Controller(usize),
    Sensor(usize),
    /// A lane; see [`Process::get_lane`].
    Surfaces,
    /// One of the declared actuators, such as `cargo`.
    DiscreteActuator,
    Gateway,
    /// The airframe, a device, the client, the runner, the stall probe or a relay.
    OffBus,
}

impl Process {
    pub const CHANNELS: [Self; 3] = [Self(0), Self(1), Self(2)];
    pub const CONTROLLERS: [Self; 2] = [Self(3), Self(4)];
    pub const COMPUTERS: [Self; 5] = [Self(0), Self(1), Self(2), Self(3), Self(4)];
    pub const SENSORS: [Self; 3] = [Self(5), Self(6), Self(7)];
    /// The first lane, which also stands for all lanes as the actuator of a setpoint.
    pub const SURFACES: Self = Self(8);
    /// An aircraft has the first, or all three; see [`Topology`](crate::Topology).
    pub const LANES: [Self; 3] = [Self::SURFACES, Self(13), Self(14)];
    /// The discrete actuators, by their names in the reference declaration.
    pub const CARGO: Self = Self(9);
    pub const ENGINE: Self = Self(10);
    pub const FUEL: Self = Self(11);
    pub const ACTUATORS: [Self; 4] = [Self::SURFACES, Self::CARGO, Self::ENGINE, Self::FUEL];
    pub const GATEWAY: Self = Self(12);
    pub const AIRFRAME: Self = Self(15);
    pub const CLIENT: Self = Self(16);
    pub const RUNNER: Self = Self(17);
    pub const PROBE: Self = Self(18);
    /// The device of each lane, on that lane's host.
    pub const DEVICES: [Self; 3] = [Self(20), Self(21), Self(22)];
    /// The ends of the ground link, each on the host of the controller with its index.
    pub const RELAYS: [Self; 2] = [Self(23), Self(24)];

    /// The onboard processes and the gateway have the indexes below this.
    pub const PEER_COUNT: usize = 15;
    pub const COUNT: usize = NAMES.len();

    pub fn from_index(index: usize) -> Option<Self> {
        (index < Self::COUNT).then_some(Self(index as u8))
    }

    pub fn get_index(self) -> usize {
        usize::from(self.0)
    }

    pub fn get_name(self) -> &'static str {
        let index = Self::ACTUATORS.iter().position(|&actuator| actuator == self && self != Self::SURFACES);
        index.and_then(|index| get_definition().actuators.get(index)).map_or(NAMES[self.get_index()], String::as_str)
    }

    /// Returns the name, or for the second and the third lane a label that no other process has.
    pub fn get_label(self) -> &'static str {
        self.get_lane().filter(|&lane| lane > 0).map_or(self.get_name(), |lane| LANE_LABELS[lane])
    }

    pub fn get_lane(self) -> Option<usize> {
        Self::LANES.iter().position(|&lane| lane == self)
    }

    pub fn is_onboard(self) -> bool {
        !matches!(self.get_role(), Role::Gateway | Role::OffBus)
    }

    pub fn get_role(self) -> Role {
        match self.get_index() {
            index @ 0..3 => Role::Channel(index),
            index @ 3..5 => Role::Controller(index - 3),
            index @ 5..8 => Role::Sensor(index - 5),
            8 | 13 | 14 => Role::Surfaces,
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
#[error("unknown process name `{0}`; expected one of {names}", names = Vec::from_iter(Topology::ONE_LANE.iter_peers().map(Process::get_name).chain(LANE_LABELS)).join(", "))]
pub struct UnknownProcess(String);

impl FromStr for Process {
    type Err = UnknownProcess;

    fn from_str(name: &str) -> Result<Self, UnknownProcess> {
        let index = (0..Self::COUNT).find(|&index| Self(index as u8).get_name().eq_ignore_ascii_case(name));
        let lane = LANE_LABELS.iter().position(|known| known.eq_ignore_ascii_case(name));
        index
            .and_then(Self::from_index)
            .or(lane.map(|lane| Self::LANES[lane]))
            .ok_or_else(|| UnknownProcess(name.to_owned()))
    }
}

impl fmt::Display for Process {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(self.get_label())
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
            serializer.serialize_str(self.get_label())
        } else {
            serializer.serialize_u8(STORED_CODES[self.get_index()])
        }
    }
}

impl<'de> Deserialize<'de> for Process {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        if deserializer.is_human_readable() {
            String::deserialize(deserializer)?.parse().map_err(de::Error::custom)
        } else {
            let code = u8::deserialize(deserializer)?;
            let index = STORED_CODES.iter().position(|&known| known == code);
            index.and_then(Self::from_index).ok_or_else(|| de::Error::custom("process code out of range"))
        }
    }
}
