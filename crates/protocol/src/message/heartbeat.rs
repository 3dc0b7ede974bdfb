//! What each onboard process tells the gateway about itself.

pub use gerrow_law::surface::MissedFrames;
use gerrow_law::surface::Summary;
use gerrow_law::{MemoryId, Values};
use gerrow_record::{Digest, Epoch, Frame, Process, ProcessSet, Role, Sequence};
use postcard::experimental::serialized_size;
use serde::{Deserialize, Serialize};

use super::frame::FrameRecord;
use super::observation::ObservationPage;
use crate::config::BootId;
use crate::wire::MAX_MESSAGE_BYTES;

/// Returns the frames between two heartbeats of `process`. The gateway's decision to refuse commands rests on the
/// channels', so those are the most frequent.
pub fn get_heartbeat_interval_frames(process: Process) -> u64 {
    match process.get_role() {
        Role::Channel(_) => 10,
        Role::Controller(_) | Role::Surfaces => 20,
        _ => 40,
    }
}

/// Returns by how many frames the heartbeat periods of `aircraft` are shifted. It is a hash, because the numbers of the
/// aircraft on one core are multiples of the core count apart.
pub fn compute_heartbeat_stagger_frames(aircraft: u32) -> u64 {
    u64::from(aircraft.wrapping_mul(0x9e37_79b9) >> 24)
}

/// A heartbeat's send time is rounded down to a multiple of this, which lets the ground link encode it in one byte.
pub const HEARTBEAT_TIME_UNIT_NS: i64 = 250_000;

/// The answer to a [`Message::GroundProbe`](super::Message::GroundProbe).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ProbeEcho {
    pub nonce: u64,
    /// From the probe's arrival to the heartbeat.
    pub delay_us: u32,
}

/// The ground link sends only the bytes that have changed. It relies on `counter` being first and `report` last.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Heartbeat {
    /// Increases within a boot, so that a delayed or duplicated heartbeat is no sign of life.
    pub counter: u64,
    pub boot: BootId,
    /// The nonce of the latest challenge, which proves that `boot` was current after the gateway chose it.
    pub nonce: u64,
    pub pid: u32,
    pub is_record_failing: bool,
    pub synchronized: bool,
    /// Set in the last heartbeat of a process that stops in order.
    pub is_stopping: bool,
    /// The peers that the process currently observes as silent. A sensor or an actuator names only computers.
    pub silent_peers: ProcessSet,
    /// See [`crate::lateness`].
    pub peer_lateness_ms: Option<u8>,
    pub observations: ObservationPage,
    pub echo: Option<ProbeEcho>,
    pub report: RoleReport,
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
    Sensor { sample: Option<(Frame, Values)>, is_invalid: bool },
    /// What one lane knows about the surface.
    Surfaces(Box<LaneReport>),
    /// `memory_id` is that of its device, once that has replied to this boot.
    DiscreteActuator { memory_id: Option<MemoryId>, is_device_silent: bool },
}

impl RoleReport {
    /// Returns how many observations a datagram holds beside this report, which grows with the law's declaration.
    pub(crate) fn count_fitting_observations(&self) -> usize {
        const MAX_OTHER_FIELD_BYTES: usize = 64;
        const MAX_OBSERVATION_BYTES: usize = 20;
        let report_bytes = serialized_size(self).expect("a report has a known length");
        (MAX_MESSAGE_BYTES - MAX_OTHER_FIELD_BYTES).saturating_sub(report_bytes) / MAX_OBSERVATION_BYTES
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LaneReport {
    pub frame: Frame,
    /// The epoch in which the surface last lost its memory; `None` while the lane starts.
    pub first_epoch: Option<Epoch>,
    /// The last record that moved the surface, which holds the setpoints.
    pub summary: Option<Summary>,
    /// The last record that the lane knows to be chosen, without its command. It holds the sensor values and the output.
    pub applied: Option<FrameRecord>,
    /// The surface has reported the safe state, or is taken to be in it.
    pub safe_state: bool,
    /// The lane gets no report from the surface, so the other fields are old.
    pub is_surface_silent: bool,
    /// The surface fails to store its memory.
    pub is_storage_failing: bool,
    pub active_controller: u8,
    pub recent_applied: u64,
    pub missed_frames: Option<MissedFrames>,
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
    /// Zeroes the digests, which change in every frame and which the ground doesn't read. They would double the link's rate.
    pub(crate) fn clear_digests(&mut self) {
        self.summary.iter_mut().for_each(|summary| summary.digest = Digest::default());
        if let Some(record) = &mut self.applied {
            (record.parent, record.inputs.samples.digest, record.state_digest) = Default::default();
        }
    }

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
