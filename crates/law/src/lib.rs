//! The `ControlLaw` trait, sensor selection and the reference autopilot.

#![forbid(unsafe_code)]

mod autopilot;
mod control_law;
mod disagreement;
pub mod driver;
mod envelope;
mod fields;
mod identifiers;
mod interface;
mod selection;
pub mod surface;
mod values;

pub use autopilot::{Autopilot, AutopilotOutput, AutopilotSensors, AutopilotState, create_reference_law};
pub use control_law::{ControlLaw, FRAME_S, create_law};
pub use envelope::Envelope;
pub use fields::{FieldRange, Fields, subtract_wrapping};
pub use identifiers::{Digest, FRAME_NS, Frame, Sequence};
pub use interface::{
    Field, Law, LawDescription, LawError, MAX_LAW_STATE_BYTES, MAX_STATE_BYTES, SensorFlags, Step, select_replay_law,
};
/// The pinned mathematics library. Unlike the standard library's, its results are the same on every machine.
pub use libm;
pub use values::{MAX_FIELD_COUNT, Samples, Setpoints, Values};
