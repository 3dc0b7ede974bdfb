//! Frame numbers.

use std::fmt;
use std::ops::{Add, Sub};

use serde::{Deserialize, Serialize};

/// The length of a frame: 50 Hz.
pub const FRAME_NS: i64 = 20_000_000;

/// A frame number: an aircraft's frame time divided by [`FRAME_NS`].
///
/// Arithmetic saturates, because a lying peer can send any number.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Frame(pub u64);

impl Frame {
    /// Returns the frame that contains `frame_time_ns`.
    pub fn from_time_ns(frame_time_ns: i64) -> Self {
        Self((frame_time_ns.max(0) / FRAME_NS) as u64)
    }

    /// Returns the frame time of this frame's boundary.
    pub fn get_start_ns(self) -> i64 {
        i64::try_from(self.0).unwrap_or(i64::MAX).saturating_mul(FRAME_NS)
    }

    /// Returns how many frames `self` is after `earlier`, or 0.
    pub fn count_since(self, earlier: Self) -> u64 {
        self.0.saturating_sub(earlier.0)
    }
}

impl Add<u64> for Frame {
    type Output = Self;

    fn add(self, frame_count: u64) -> Self {
        Self(self.0.saturating_add(frame_count))
    }
}

impl Sub<u64> for Frame {
    type Output = Self;

    fn sub(self, frame_count: u64) -> Self {
        Self(self.0.saturating_sub(frame_count))
    }
}

impl fmt::Display for Frame {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}
