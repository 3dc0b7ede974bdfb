//! An aircraft's simulated devices and physics, with the replication of their state. They are not on the bus.
//!
//! [`Airframe`] is all of that without I/O. The simulator drives it under virtual time. On real processes, each host's
//! [`DeviceProcess`] does, which sensors and lanes reach through an [`AirframeLink`], and discrete actuators through a
//! [`UdpDiscreteDriver`].

#![forbid(unsafe_code)]

mod airframe;
mod checkpoint;
mod determinism;
mod discrete_driver;
mod lane_message;
mod last_output;
mod link;
mod link_drivers;
mod local_replica;
mod mailbox;
mod network;
mod process;

pub use airframe::{Airframe, AirframeAction, AirframeConfig, AnyPhysics};
pub use checkpoint::{CheckpointOwner, adopt_checkpoint, read_checkpoint_owner};
pub use determinism::{TraceFrame, TraceMessage, TraceRecorder, find_concurrent_difference};
pub use discrete_driver::{DiscreteDriverConfig, UdpDiscreteDriver};
pub use gerrow_physics::{DeviceMemories, PhysicsSetup, SignalError, StandaloneFlight};
pub use lane_message::{LaneMessage, check_arrival};
pub use last_output::LastOutput;
pub use link::{AirframeLink, LINK_BYTES};
pub use link_drivers::SurfacesDriverConfig;
pub use network::DeviceKey;
pub use process::{AircraftPlacement, DeviceProcess, DeviceProcessConfig, DeviceUpdate, IncompatiblePhysics, PeerHost};
