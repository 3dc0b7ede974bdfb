//! What a process is given when it starts.

use gerrow_record::{FRAME_NS, Frame, Process};
use serde::{Deserialize, Serialize};

use crate::keys::KeyRing;
use crate::message::get_heartbeat_interval_frames;
use crate::{EXECUTION_WINDOW_FRAMES, MILLISECOND_NS};

/// Identifies one start of one process. It is drawn at random and never stored.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct BootId(pub [u8; 8]);

impl BootId {
    /// The bytes that all fences of one boot have in common.
    const FENCE_PREFIX_BYTES: usize = 5;

    /// Returns the `boot` of a lane's requests to its surface, after `fence_count` fences in flight.
    pub fn derive_fence_id(self, fence_count: u64) -> [u8; 8] {
        u64::from_le_bytes(self.0).wrapping_add(fence_count << (8 * Self::FENCE_PREFIX_BYTES)).to_le_bytes()
    }

    pub fn owns_fence_id(self, fence_id: [u8; 8]) -> bool {
        fence_id.starts_with(&self.0[..Self::FENCE_PREFIX_BYTES])
    }
}

/// Hashes of what all of an aircraft's processes must have in common. A peer that differs is refused.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Fingerprint {
    pub law: [u8; 4],
    pub configuration: [u8; 4],
}

#[derive(Clone, Debug)]
pub struct NodeConfig {
    pub keys: KeyRing,
    pub fingerprint: Fingerprint,
    pub tuning: Tuning,
    pub boot: BootId,
    pub pid: u32,
    /// The first guess at frame time minus local time; see [`guess_clock_offset_ns`].
    pub clock_offset_ns: i64,
    /// The entries of the process's file, oldest first.
    pub stored_entries: Vec<Vec<u8>>,
    /// A lane only: the last frame that its flight record shows as applied or missed.
    pub last_recorded_frame: Option<Frame>,
}

/// Returns the first guess at frame time minus local time: the wall clock, delayed by the aircraft's phase so that
/// the fleet's frames are spread over the 20 ms. Clock synchronization corrects a wrong guess.
pub fn guess_clock_offset_ns(wall_minus_local_ns: i64, phase_index: u32, phase_count: u32) -> i64 {
    wall_minus_local_ns - FRAME_NS * i64::from(phase_index) / i64::from(phase_count.max(1))
}

/// The longest hop for which a frame has time: three lanes need four hops, and clocks differ by up to another.
pub const MAX_HOP_DELAY_NS: i64 = FRAME_NS / 5;

/// How far a healthy sender's clock may be ahead of the receiver's.
pub(crate) const MAX_CLOCK_LEAD_NS: i64 = 2 * MILLISECOND_NS;

/// It keeps the wait behind a dead actuator below 2 s (journal/decisions/short-expiry.md).
const DEFAULT_GROUND_ROUND_TRIP_MS: u32 = 1400;

/// What a deployment states about its bus and its ground link.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Tuning {
    /// The time within which a datagram normally arrives and is processed. Every timeout of a frame follows from it.
    pub hop_delay_us: u32,
    /// The longest ground round trip with which commands work.
    pub max_ground_round_trip_ms: u32,
}

impl Default for Tuning {
    fn default() -> Self {
        Self { hop_delay_us: 1000, max_ground_round_trip_ms: DEFAULT_GROUND_ROUND_TRIP_MS }
    }
}

impl Tuning {
    /// Between hosts, a request for input that is only late delays other aircraft (journal/measurements/lanes-on-separate-machines.md).
    pub const SEVERAL_HOSTS: Self =
        Self { hop_delay_us: (MAX_HOP_DELAY_NS / 1000) as u32, max_ground_round_trip_ms: DEFAULT_GROUND_ROUND_TRIP_MS };

    pub fn validate_ranges(&self) -> Result<(), String> {
        for (key, value, max) in [
            ("hop_delay_us", self.hop_delay_us, Self::SEVERAL_HOSTS.hop_delay_us),
            ("max_ground_round_trip_ms", self.max_ground_round_trip_ms, 10_000),
        ] {
            if !(100..=max).contains(&value) {
                return Err(format!("tuning.{key} is {value}; expected 100 to {max}"));
            }
        }
        Ok(())
    }

    pub fn get_max_ground_round_trip_ns(&self) -> i64 {
        i64::from(self.max_ground_round_trip_ms) * MILLISECOND_NS
    }

    /// Returns by how much the longest ground round trip exceeds the default.
    pub fn get_excess_round_trip_ms(&self) -> u32 {
        self.max_ground_round_trip_ms.saturating_sub(DEFAULT_GROUND_ROUND_TRIP_MS)
    }

    /// Extends `timeout_ns`, which covers the default ground round trip, to the configured one.
    pub fn extend_ground_timeout_ns(&self, timeout_ns: i64) -> i64 {
        timeout_ns + i64::from(self.get_excess_round_trip_ms()) * MILLISECOND_NS
    }

    /// Returns how long a signed version of a command is valid, from the frame that the aircraft last reported. That report
    /// can be a heartbeat interval old, and the version must arrive with an execution window left. It bounds both the wait
    /// behind an unresponsive actuator and that of a restarted gateway.
    pub fn get_validity_frames(&self) -> u64 {
        let round_trip_ns = i64::from(self.max_ground_round_trip_ms.max(DEFAULT_GROUND_ROUND_TRIP_MS)) * MILLISECOND_NS;
        (round_trip_ns as u64).div_ceil(FRAME_NS as u64)
            + get_heartbeat_interval_frames(Process::CHANNELS[0])
            + EXECUTION_WINDOW_FRAMES
            + self.get_slow_link_allowance_frames()
    }

    /// Returns the part of the validity that covers the transmission and the queues of a slow link, and one lost heartbeat.
    /// The default round trip leaves no room for it.
    pub fn get_slow_link_allowance_frames(&self) -> u64 {
        (i64::from(2 * self.get_excess_round_trip_ms().min(500)) * MILLISECOND_NS / FRAME_NS) as u64
    }

    /// An expiry that is further ahead comes from a wrong clock. No channel binds that version, and no command waits for it.
    pub fn get_max_expiry_lead_frames(&self) -> u64 {
        2 * self.get_validity_frames()
    }
}
