//! What a process is given when it starts.

use gerrow_record::{FRAME_NS, Frame};
use serde::{Deserialize, Serialize};

use crate::MILLISECOND_NS;
use crate::keys::KeyRing;

/// Identifies one start of one process. It is drawn at random and never stored.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct BootId(pub [u8; 8]);

/// Hashes of what all of an aircraft's processes must have in common. A peer that differs is refused.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Fingerprint {
    pub build: [u8; 4],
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

/// What a deployment states about its bus. It affects how many frames are missed, and never a promise.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Tuning {
    /// The time within which a datagram normally arrives and is processed. Every timeout of a frame follows from it.
    pub hop_delay_us: u32,
}

impl Default for Tuning {
    fn default() -> Self {
        Self { hop_delay_us: 1000 }
    }
}

impl Tuning {
    /// Between hosts, a request for input that is only late delays other aircraft (journal/lanes-on-separate-machines.md).
    pub const SEVERAL_HOSTS: Self = Self { hop_delay_us: (MAX_HOP_DELAY_NS / 1000) as u32 };

    pub fn validate_ranges(&self) -> Result<(), String> {
        let (delay_us, max_us) = (i64::from(self.hop_delay_us), MAX_HOP_DELAY_NS / 1000);
        let is_valid = (100..=max_us).contains(&delay_us);
        is_valid.then_some(()).ok_or(format!("tuning.hop_delay_us is {delay_us}; expected 100 to {max_us}"))
    }
}
