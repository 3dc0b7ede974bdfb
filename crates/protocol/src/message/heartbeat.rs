//! What each onboard process tells the gateway about itself.

use gerrow_law::Values;
use gerrow_law::surface::Summary;
use gerrow_record::{Epoch, Frame, Process, ProcessSet, Role, Sequence};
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
    /// Set in the last heartbeat of a process that stops in order.
    pub is_stopping: bool,
    /// The peers that the process currently observes as silent. A sensor or an actuator names only computers.
    pub silent_peers: ProcessSet,
    pub report: RoleReport,
    pub observations: ObservationPage,
}

/// In each `recent_*` mask, bit N stands for the frame N before the heartbeat's.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum RoleReport {
    /// `law_failed` is about its latest computation. `failed_epoch` is the surface's epoch, if the law has failed on its reset.
    /// `failing_sequence` is the last command that changed the setpoints, if the law fails with those soon after each reset.
    Channel { recent_votes: u64, law_failed: bool, failed_epoch: Option<Epoch>, failing_sequence: Option<Sequence> },
    /// Bit N of `excluded_channels` stands for `channel:N`. The rest is about its log, with a head for each of
    /// `Process::ACTUATORS`.
    Controller { excluded_channels: u8, head_sequences: [Sequence; 4], lacks_parents: bool },
    /// The latest sample, which reaches the ground also while no record is applied.
    Sensor { sample: Option<(Frame, Values)> },
    /// What one lane knows about the surface.
    Surfaces(Box<LaneReport>),
    /// Its device is read by a request for the mark.
    DiscreteActuator { is_device_silent: bool },
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LaneReport {
    pub frame: Frame,
    /// The epoch in which the surface last lost its memory; `None` while the lane starts.
    pub first_epoch: Option<Epoch>,
    /// The last record that moved the surface, which holds the setpoints.
    pub summary: Option<Summary>,
    /// The last record that the lane knows to be chosen, which holds the samples and the output.
    pub applied: Option<FrameRecord>,
    /// The surface has reported the safe state, or is taken to be in it.
    pub safe_state: bool,
    /// The lane gets no report from the surface, so the other fields are old.
    pub is_surface_silent: bool,
    /// The surface fails to store its memory.
    pub is_storage_failing: bool,
    pub active_controller: u8,
    pub recent_applied: u64,
    /// The frames missed since the aircraft's first output.
    pub missed_count: u64,
    pub sensor_faults: SensorFaults,
}

/// The faults in a lane's recent records. Bit N of each mask stands for `sensor:N`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SensorFaults {
    pub invalid: u8,
    pub frozen: u8,
    pub disagreeing: u8,
    /// None of the records has its sample.
    pub absent: u8,
}

impl LaneReport {
    /// Returns whether the surface has fenced this boot of the lane, and the lane has reached its first frame.
    pub fn has_started(&self) -> bool {
        self.first_epoch.is_some()
    }

    /// Returns false if the lane may only have read a report that the surface sent to an earlier boot, however long ago.
    pub fn knows_surface_state(&self) -> bool {
        self.has_started() || self.safe_state
    }

    pub fn has_flown(&self) -> bool {
        self.summary.is_some()
    }

    /// Returns `first_epoch` once the surface has applied an output in or after it. It identifies the memory that holds
    /// `missed_count`.
    pub fn get_counter_epoch(&self) -> Option<Epoch> {
        self.first_epoch.filter(|&first_epoch| self.summary.is_some_and(|summary| summary.epoch >= first_epoch))
    }

    /// Returns the faults of the recent records and of `applied`, which this lane may only have learned of.
    pub fn get_sensor_faults(&self) -> SensorFaults {
        let (recent, last) =
            (self.sensor_faults, self.applied.as_ref().map(|record| record.sensor_flags).unwrap_or_default());
        SensorFaults {
            invalid: recent.invalid | last.invalid,
            frozen: recent.frozen | last.frozen,
            disagreeing: recent.disagreeing | last.disagreeing,
            ..recent
        }
    }

    /// Returns the epoch that a setpoint names unless the law fails on a reset. The surface has already moved in it, so
    /// no record carries the setpoint while the surface is safe, and a safe surface has closed every open one.
    pub fn get_flown_epoch(&self) -> Option<Epoch> {
        let (epoch, first_epoch) = (self.summary?.epoch, self.first_epoch?);
        (epoch >= first_epoch).then_some(epoch)
    }
}
