//! Which processes an aircraft has.

use serde::{Deserialize, Serialize};

use crate::Process;

/// An aircraft's set of bus processes. Every format holds it as the number of lanes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(try_from = "u8", into = "u8")]
pub struct Topology {
    lane_count: u8,
}

#[derive(Debug, thiserror::Error)]
#[error("surface_lanes is {0}; expected 1 or 3")]
pub struct InvalidLaneCount(u8);

impl Topology {
    pub const ONE_LANE: Self = Self { lane_count: 1 };
    pub const THREE_LANES: Self = Self { lane_count: 3 };

    /// Returns the processes of `actuator:surfaces`.
    pub fn get_lanes(self) -> &'static [Process] {
        &Process::LANES[..usize::from(self.lane_count)]
    }

    /// Returns how many lanes are a majority.
    pub fn get_lane_majority(self) -> usize {
        usize::from(self.lane_count) / 2 + 1
    }

    /// Returns whether the lanes are several, and so meant for separate machines.
    pub fn has_redundant_lanes(self) -> bool {
        self.lane_count > 1
    }

    /// Returns whether `process` is one of the aircraft's bus processes or the gateway.
    pub fn has_peer(self, process: Process) -> bool {
        process.get_index() < self.count_peers()
    }

    /// The onboard processes and the gateway have the indexes below this.
    pub const fn count_peers(self) -> usize {
        Process::PEER_COUNT - Process::LANES.len() + self.lane_count as usize
    }

    /// Returns the onboard processes and the gateway, by index.
    pub fn iter_peers(self) -> impl Iterator<Item = Process> + Clone {
        (0..self.count_peers()).filter_map(Process::from_index)
    }

    /// Returns the channels, controllers, sensors, lanes and discrete actuators.
    pub fn iter_onboard(self) -> impl Iterator<Item = Process> + Clone {
        self.iter_peers().filter(|&process| process != Process::GATEWAY)
    }

    /// Returns the processes that make up `actuator`: all lanes for `actuator:surfaces`, and otherwise itself.
    pub fn iter_actuator_processes(self, actuator: Process) -> impl Iterator<Item = Process> + Clone {
        let is_lane = |process: Process| process.get_lane().is_some();
        self.iter_onboard().filter(move |process| *process == actuator || is_lane(*process) && is_lane(actuator))
    }
}

impl Default for Topology {
    fn default() -> Self {
        Self::ONE_LANE
    }
}

impl TryFrom<u8> for Topology {
    type Error = InvalidLaneCount;

    fn try_from(lane_count: u8) -> Result<Self, InvalidLaneCount> {
        matches!(lane_count, 1 | 3).then_some(Self { lane_count }).ok_or(InvalidLaneCount(lane_count))
    }
}

impl From<Topology> for u8 {
    fn from(topology: Topology) -> Self {
        topology.lane_count
    }
}
