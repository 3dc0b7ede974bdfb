//! Simulated devices, and the built-in or external physics behind them. They are not on the bus.
//!
//! The simulator owns one [`SimulatedAirframe`] for each aircraft. On real processes, each host has one
//! [`DeviceProcess`], which sensors and lanes reach through an [`AirframeLink`], and discrete actuators through a
//! [`UdpDiscreteDriver`]. Both drive [`gerrow_law::surface::Surface`] and the state machine of `discrete`.

#![forbid(unsafe_code)]

mod checkpoint;
mod clock_reading;
mod determinism;
mod discrete;
mod discrete_driver;
mod external;
mod last_output;
mod link;
mod link_drivers;
mod local_replica;
mod mailbox;
mod model;
mod network;
mod noise;
mod process;
mod real_time;
mod recovery;
mod replication;
mod signals;
mod simulated;

pub use checkpoint::{
    CheckpointOwner, adopt_checkpoint, merge_checkpoints, read_checkpoint_owner, read_checkpoint_rank,
};
pub use determinism::{TraceFrame, TraceMessage, TraceRecorder, find_concurrent_difference};
pub use discrete_driver::{DiscreteDriverConfig, UdpDiscreteDriver};
pub use link::{AirframeLink, LINK_BYTES};
pub use link_drivers::SurfacesDriverConfig;
pub use network::DeviceKey;
pub use process::{AircraftPlacement, DeviceProcess, DeviceProcessConfig, PeerHost};
pub use signals::{Controls, FieldMapping, Quantities, UnknownField};
pub use simulated::{DiscreteBackup, SimulatedAirframe};
