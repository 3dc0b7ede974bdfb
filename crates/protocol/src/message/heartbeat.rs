//! What each onboard process tells the gateway about itself.

use gerrow_law::Values;
use gerrow_record::{Frame, Process, Role, Sequence};
use serde::{Deserialize, Serialize};

use super::frame::FrameRecord;
use super::observation::ObservationPage;
use crate::config::BootId;

/// Returns the frames between two heartbeats of `process`. The gateway's decision to refuse commands rests on the
/// channels', so those are the most frequent.
pub(crate) fn get_heartbeat_interval_frames(process: Process) -> u64 {
    match process.get_role() {
        Role::Channel(_) => 10,
        Role::Controller(_) | Role::Surfaces => 20,
        _ => 40,
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Heartbeat {
    pub boot: BootId,
    /// Increases within a boot, so that a delayed or duplicated heartbeat is no sign of life.
    pub counter: u64,
    /// The nonce of the latest challenge, which proves that `boot` was current after the gateway chose it.
    pub nonce: u64,
    pub pid: u32,
    pub is_record_failing: bool,
    pub synchronized: bool,
    pub report: RoleReport,
    pub observations: ObservationPage,
}

/// In each `recent_*` mask, bit N stands for the frame N before the heartbeat's.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum RoleReport {
    Channel {
        recent_votes: u64,
        law_failed: bool,
    },
    /// Bit N of `excluded_channels` stands for `channel:N`.
    Controller {
        excluded_channels: u8,
        /// The highest in its log of each of `Process::ACTUATORS`.
        head_sequences: [Sequence; 4],
    },
    /// The latest sample, which reaches the ground also while no record is applied.
    Sensor {
        sample: Option<(Frame, Values)>,
    },
    Surfaces(Box<SurfacesReport>),
    DiscreteActuator,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SurfacesReport {
    pub frame: Frame,
    /// The history that a setpoint must name; `None` while the lane recovers.
    pub history: Option<Frame>,
    /// The lane's lock, which holds the samples, the setpoints and the output.
    pub applied: Option<FrameRecord>,
    /// Whether the lane knows of any output.
    pub has_flown: bool,
    pub safe_state: bool,
    pub active_controller: u8,
    pub recent_applied: u64,
    /// The frames missed since the aircraft's first output.
    pub missed_count: u64,
}
