//! A set of one aircraft's processes.

use std::ops::{BitAnd, BitOr, Not};

use serde::{Deserialize, Serialize};

use crate::Process;

/// Bit N stands for the process with index N.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ProcessSet(u32);

impl ProcessSet {
    pub const CHANNELS: Self = Self(0b111);
    pub const CONTROLLERS: Self = Self(0b11 << 3);
    pub const COMPUTERS: Self = Self(0b11111);
    pub const SENSORS: Self = Self(0b111 << 5);
    pub const LANES: Self = Self(0b110_0001 << 8);
    pub const ACTUATORS: Self = Self(0b110_1111 << 8);

    pub fn count_members(self) -> u32 {
        self.0.count_ones()
    }

    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    pub fn has_any(self, other: impl Into<Self>) -> bool {
        !(self & other).is_empty()
    }

    /// Returns whether `process` was not yet a member.
    pub fn insert_process(&mut self, process: Process) -> bool {
        !std::mem::replace(self, *self | process).has_any(process)
    }

    pub fn remove_process(&mut self, process: Process) {
        *self = *self & !Self::from(process);
    }

    /// Returns whether the other processes include two channels and a controller.
    pub fn leaves_quorum(self) -> bool {
        (self & Self::CHANNELS).count_members() <= 1 && (self & Self::CONTROLLERS).count_members() <= 1
    }
}

impl From<Process> for ProcessSet {
    fn from(process: Process) -> Self {
        Self(1 << process.get_index())
    }
}

impl FromIterator<Process> for ProcessSet {
    fn from_iter<I: IntoIterator<Item = Process>>(processes: I) -> Self {
        processes.into_iter().fold(Self::default(), BitOr::bitor)
    }
}

impl<T: Into<ProcessSet>> BitOr<T> for ProcessSet {
    type Output = Self;

    fn bitor(self, other: T) -> Self {
        Self(self.0 | other.into().0)
    }
}

impl<T: Into<ProcessSet>> BitAnd<T> for ProcessSet {
    type Output = Self;

    fn bitand(self, other: T) -> Self {
        Self(self.0 & other.into().0)
    }
}

impl Not for ProcessSet {
    type Output = Self;

    fn not(self) -> Self {
        Self(!self.0)
    }
}
