//! Frame numbers, sequence numbers and digests, by which processes and devices name what they act on.

use std::fmt;
use std::ops::{Add, Sub};

use serde::{Deserialize, Deserializer, Serialize, Serializer};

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

/// The gateway's number for a signed command. It increases for each aircraft, with gaps; 0 is never assigned.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Sequence(pub u64);

/// A BLAKE3 hash truncated to 128 bits. Text formats hold it as hexadecimal.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Digest(pub [u8; 16]);

impl Digest {
    /// The parent of an aircraft's first record.
    pub const GENESIS: Self = Self([0; 16]);
}

impl fmt::Display for Digest {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(&hex::encode(self.0))
    }
}

impl fmt::Debug for Digest {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

impl Serialize for Digest {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() { hex::serialize(self.0, serializer) } else { self.0.serialize(serializer) }
    }
}

impl<'de> Deserialize<'de> for Digest {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        if deserializer.is_human_readable() {
            hex::deserialize(deserializer).map(Self)
        } else {
            Deserialize::deserialize(deserializer).map(Self)
        }
    }
}
