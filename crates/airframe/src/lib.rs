//! The physics between actuators and sensors. It is not on the bus and is never faulted.
//!
//! The simulator owns one [`SimulatedAirframe`] for each aircraft. Real processes share an [`AirframeLink`]: the
//! actuators write to it, [`run_airframe`] steps the physics, and each sensor reads through a [`LinkTransducer`].

#![forbid(unsafe_code)]

mod determinism;
mod discrete;
mod external;
mod link;
mod model;
mod noise;
mod process;
mod signals;
mod simulated;
mod surface;

pub use determinism::{TraceFrame, TraceRecorder};
pub use link::{AirframeLink, LINK_WORD_COUNT, LinkTransducer};
pub use process::{AirframeConfig, run_airframe};
pub use signals::{Controls, FieldMapping, Quantities, UnknownField};
pub use simulated::SimulatedAirframe;
