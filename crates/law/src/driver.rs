//! The interfaces between the onboard processes and their devices.
//!
//! A process can pause between its last check and its action, so it can neither enforce a deadline nor prove an
//! effect. The device does both. Every `deadline_ns` that a driver gets is on the host's `CLOCK_BOOTTIME`. No method
//! may block.

use std::io;
use std::os::fd::AsFd;

use serde::{Deserialize, Serialize};

pub use crate::surface::{SurfaceReport, SurfaceRequest, SurfacesActuation};
use crate::{Digest, FRAME_NS, Frame, Sequence, Values};

/// P5: after this many frames in a row without an output, the surface goes to the safe output.
pub const SAFE_STATE_MISSED_FRAMES: u64 = 5;

/// No closure's deadline is this long after the gateway sent it. One whose deadline is less than this after the device's
/// start may be older than what the device has forgotten, so it raises the mark and does not prove it.
pub const MAX_CLOSURE_LIFETIME_NS: i64 = 90 * FRAME_NS;

/// Opens an aircraft's own devices. Each sensor or actuator process calls one method, once, as it starts. An error ends
/// that process, which the supervisor starts again.
pub trait DriverFactory {
    fn open_sensor(&self, aircraft: u32, sensor_index: usize) -> io::Result<Box<dyn SensorDriver>>;

    fn open_surfaces(&self, aircraft: u32, lane: usize) -> io::Result<Box<dyn SurfacesDriver>>;

    /// `actuator` is the process's name, such as `actuator:cargo`.
    fn open_discrete(&self, aircraft: u32, actuator: &str) -> io::Result<Box<dyn DiscreteDriver>>;
}

/// One sensor's connection to its transducers.
pub trait SensorDriver {
    /// Returns the law's sensor fields for `frame`, or `None` while there is no current measurement.
    fn read_values(&self, frame: Frame) -> Option<Values>;
}

/// One lane's connection to the surface, which must follow the rules of [`Surface`](crate::surface::Surface).
///
/// Actuations, requests and reports may be lost, duplicated, delayed or reordered.
pub trait SurfacesDriver {
    /// The device must discard an actuation that arrives after its deadline.
    fn send_actuation(&mut self, actuation: &SurfacesActuation);

    fn send_request(&mut self, request: &SurfaceRequest);

    /// Returns a report that no earlier call has returned; the newest is enough. The lane calls this whenever it wakes,
    /// and wakes every 2 ms while it waits for one.
    fn receive_report(&mut self) -> Option<SurfaceReport>;

    /// Returns whether the device fails to store its memory. That raises an alert and an event, and changes no output.
    fn is_storage_failing(&self) -> bool {
        false
    }
}

/// A discrete actuator's connection to its valve or release. The descriptor is readable while a reply waits.
///
/// Requests and replies may be lost, duplicated, delayed or reordered.
pub trait DiscreteDriver: AsFd {
    fn send_request(&mut self, request: &DiscreteRequest);

    fn receive_reply(&mut self) -> Option<DiscreteReply>;
}

/// Names a record of an actuator's hash chain. A device stores the highest that it has executed or closed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Mark {
    pub sequence: Sequence,
    pub digest: Digest,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RequestId {
    /// Drawn at random at each start of the actuator.
    pub boot: [u8; 8],
    /// Increases with each request of a boot. A retransmission repeats it.
    pub number: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct DiscreteRequest {
    pub id: RequestId,
    pub sequence: Sequence,
    pub operation: DiscreteOperation,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum DiscreteOperation {
    /// Asks whether the sequence number has executed. The device first replaces its fencing token, so that no actuation
    /// in flight, of this boot or an earlier one, can falsify the reply. A repeated query leaves the token as it is.
    ///
    /// Only a device that can lose its memory needs the fields. It knows every execution of a boot above the
    /// `actuated_through` of the first query that it remembers from that boot and that had the current `fencing_token`.
    /// Any other may be older than an actuation that it has forgotten, so until then it replies `InProgress`.
    Query {
        /// The only boot that can have actuated the sequence number.
        command_boot: [u8; 8],
        /// The highest sequence number that the requesting boot has actuated.
        actuated_through: Sequence,
        /// That of the latest reply. A repeated query may have a newer one.
        fencing_token: u64,
    },
    /// The device executes it only if the fencing token is current, the deadline has not passed, and the sequence
    /// number is above all that it has executed. A token is valid for one actuation.
    /// It raises the mark to the sequence number and the actuation's `digest`.
    Execute(DiscreteActuation),
    /// Asks for the mark, which must be durable before the reply. The device first raises it to the closure's, if that
    /// has the current fencing token and its deadline has not passed. The token stays, and no execution is prevented.
    Mark(Option<Closure>),
}

impl DiscreteOperation {
    /// Returns the deadline, for a driver whose device has another clock.
    pub fn get_deadline_mut(&mut self) -> Option<&mut i64> {
        match self {
            Self::Execute(DiscreteActuation { deadline_ns, .. }) | Self::Mark(Some(Closure { deadline_ns, .. })) => {
                Some(deadline_ns)
            }
            Self::Query { .. } | Self::Mark(None) => None,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Closure {
    pub fencing_token: u64,
    pub mark: Mark,
    pub deadline_ns: i64,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct DiscreteActuation {
    pub fencing_token: u64,
    /// Of the command's record on the actuator's chain.
    pub digest: Digest,
    /// The client's ID of the command.
    pub command_id: String,
    /// The command's name, such as `release-cargo`.
    pub action: String,
    pub bound_frame: Frame,
    /// The last frame in which the command may execute.
    pub last_frame: Frame,
    /// The end of `last_frame`.
    pub deadline_ns: i64,
}

impl DiscreteActuation {
    /// Returns the frame that contains `time_ns`, or `None` if the deadline has passed by then.
    pub fn find_execution_frame(&self, time_ns: i64) -> Option<Frame> {
        let remaining_ns = u64::try_from(self.deadline_ns.saturating_sub(time_ns).saturating_sub(1)).ok()?;
        Some(self.last_frame - remaining_ns / FRAME_NS as u64)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct DiscreteReply {
    pub id: RequestId,
    /// Of the request's sequence number.
    pub status: ExecutionStatus,
    /// For the next actuation.
    pub fencing_token: u64,
    /// `None` if the device has neither executed nor closed a record, or has lost its memory.
    pub mark: Option<Mark>,
    /// Whether the device has started on memory that is empty or may be stale, and has accepted no closure at or above `mark`
    /// that was [sent since](MAX_CLOSURE_LIFETIME_NS). Always false for a device that can't lose its memory.
    pub is_mark_unproven: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum ExecutionStatus {
    /// Only an actuation with the reply's fencing token, or a later one, can execute it.
    NotExecuted,
    /// It started before its deadline, and its effect is not yet confirmed.
    InProgress,
    Executed {
        bound_frame: Frame,
        executed_frame: Frame,
    },
    /// The device tried, and the effect did not occur. It will not try again.
    Failed,
    /// The device's memory does not reach back to it.
    Unknown,
}

/// The `executed_frame` of a simulated device's effect that occurred in its window, in a frame that no copy has stored.
pub const UNKNOWN_EXECUTED_FRAME: Frame = Frame(0);
