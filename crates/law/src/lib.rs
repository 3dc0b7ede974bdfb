//! The `ControlLaw` trait, sensor selection and the reference autopilot.

#![forbid(unsafe_code)]

mod interface;
mod values;

pub use interface::{Field, Law, LawDescription, LawError, MAX_STATE_BYTES, SensorFlags, Step};
pub use values::{MAX_FIELD_COUNT, Samples, Setpoints, Values};
