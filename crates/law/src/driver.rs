//! The interfaces between the onboard processes and their devices.
//!
//! A process can pause between its last check and its action, so it can neither enforce a deadline nor prove an
//! effect. The device does both. Every `deadline_ns` that a driver gets is on the host's `CLOCK_BOOTTIME`. No method
//! may block.

use std::io;
use std::os::fd::AsFd;

pub use crate::ChainRecordId as Mark;
pub use crate::discrete::{DiscreteReply, DiscreteRequest};
pub use crate::signals::{Signal, SignalLayout, SignalType};
pub use crate::surface::{SurfaceReport, SurfaceRequest, SurfacesActuation};
use crate::{Frame, SlotVersion, Values};

/// P5: after this many frames in a row without an output, the surface goes to the safe output.
pub const SAFE_STATE_MISSED_FRAMES: u64 = 5;

/// Identifies the process for which a driver is opened.
#[derive(Clone, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub struct Slot {
    pub aircraft: u32,
    pub version: SlotVersion,
}

impl Slot {
    /// Returns the first version of a slot of `aircraft`.
    pub fn new(aircraft: u32) -> Self {
        Self { aircraft, version: SlotVersion::default() }
    }
}

/// An effect that a discrete actuator can be commanded to have.
#[derive(Clone, Debug, PartialEq)]
pub struct EffectDeclaration {
    pub name: String,
    pub arguments: SignalLayout,
}

/// Whether a device can store its memory.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub enum StorageHealth {
    /// It has neither completed nor failed a write since it started.
    #[default]
    Unknown,
    Working,
    Failing,
}

/// Opens an aircraft's own devices. Each sensor or actuator process calls one method, once, as it starts. An error ends
/// that process, which the supervisor starts again.
pub trait DriverFactory {
    /// `signals` is the layout of each sample.
    fn open_sensor(
        &self,
        slot: &Slot,
        sensor_index: usize,
        signals: &SignalLayout,
    ) -> io::Result<Box<dyn SensorDriver>>;

    /// `signals` is the layout of each output.
    fn open_surfaces(&self, slot: &Slot, lane: usize, signals: &SignalLayout) -> io::Result<Box<dyn SurfacesDriver>>;

    /// `actuator` is the process's name, such as `actuator:cargo`. Return an error if the device lacks one of `effects`.
    fn open_discrete(
        &self,
        slot: &Slot,
        actuator: &str,
        effects: &[EffectDeclaration],
    ) -> io::Result<Box<dyn DiscreteDriver>>;
}

/// One sensor's connection to its transducers.
pub trait SensorDriver {
    /// Returns the sample for `frame`, or `None` while there is no current measurement.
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

    /// `Failing` raises an alert and an event, and changes no output.
    fn get_storage_health(&self) -> StorageHealth {
        StorageHealth::Working
    }
}

/// A discrete actuator's connection to its valve or release, which must follow the rules of [`discrete`](crate::discrete).
/// The descriptor is readable while a reply waits.
///
/// Requests and replies may be lost, duplicated, delayed or reordered.
pub trait DiscreteDriver: AsFd {
    fn send_request(&mut self, request: &DiscreteRequest);

    fn receive_reply(&mut self) -> Option<DiscreteReply>;
}
