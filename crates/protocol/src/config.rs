//! What a process is given when it starts.

use gerrow_record::{FRAME_NS, Frame};
use serde::{Deserialize, Serialize};

use crate::keys::KeyRing;

/// Identifies one start of one process. It is drawn at random and never stored.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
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
    /// `actuator:surfaces` only: the last frame that its flight record shows as applied or missed.
    pub last_recorded_frame: Option<Frame>,
}

/// Returns the first guess at frame time minus local time: the wall clock, delayed by the aircraft's phase so that
/// the fleet's frames are spread over the 20 ms. Clock synchronization corrects a wrong guess.
pub fn guess_clock_offset_ns(wall_minus_local_ns: i64, aircraft: u32, aircraft_count: u32) -> i64 {
    wall_minus_local_ns - FRAME_NS * i64::from(aircraft) / i64::from(aircraft_count.max(1))
}

/// The message pattern of a frame's first attempt. No setting affects a promise, and a repair always uses every path.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Tuning {
    /// How many channels each sensor sends to, 1 to 3. The reserve is left out first, and gets the sample in the exchange.
    pub sample_receivers: u8,
    /// How many peers each channel sends its exchange to, 1 or 2.
    pub exchange_receivers: u8,
    /// Vote only after a peer has reported the same inputs. It avoids votes that match nobody, but adds a hop and a
    /// wake-up, so it is off; turn it on for a law that is costly to compute twice (journal/repair-timer.md).
    pub agree_before_computing: bool,
    /// Send first votes to the standby controller too. It can then deliver as soon as a repair starts. That costs three
    /// datagrams a frame, so it is off; turn it on if switchovers are frequent (journal/repair-timer.md).
    pub vote_to_standby: bool,
    /// The standby controller delivers first attempts too, unless they hold a command. It gets the votes for that.
    /// Where there is time for one repair at most, this masks a lost delivery and a stall of a controller's machine. It
    /// costs four datagrams and a wake-up, so it is the default only with several hosts (journal/separate-machines.md).
    pub standby_delivers: bool,
    /// Confirm every frame to the channels, not only a repaired one and every 16th. A channel then never guesses its
    /// parent. That costs three datagrams a frame, so it is off; turn it on at high loss (journal/repair-timer.md).
    pub confirm_to_channels: bool,
    /// Send what normally can't change the outcome on the background socket.
    pub use_background_lane: bool,
    /// Send each delivery twice.
    pub duplicate_deliveries: bool,
    /// Authenticate votes with Ed25519 signatures in place of MACs. A third party could then verify a vote. A signature
    /// and its check take about 70 µs, so it is off; turn it on to measure that cost (journal/disputed-samples.md).
    pub sign_votes: bool,
}

impl Default for Tuning {
    fn default() -> Self {
        Self {
            sample_receivers: 2,
            exchange_receivers: 1,
            agree_before_computing: false,
            vote_to_standby: false,
            standby_delivers: false,
            confirm_to_channels: false,
            use_background_lane: true,
            duplicate_deliveries: true,
            sign_votes: false,
        }
    }
}

impl Tuning {
    pub fn validate_ranges(&self) -> Result<(), String> {
        let Self { sample_receivers, exchange_receivers, .. } = *self;
        match (sample_receivers, exchange_receivers) {
            (1..=3, 1..=2) => Ok(()),
            _ => Err(format!(
                "tuning.sample_receivers is {sample_receivers} and tuning.exchange_receivers is {exchange_receivers}; \
                 expected 1 to 3 and 1 to 2"
            )),
        }
    }
}
