//! The ground gateway: journal, HTTP API, MAVLink and console.

#![forbid(unsafe_code)]
#![allow(dead_code)]

pub mod api;
mod config;
mod console;
mod handle;
mod mavlink;
pub mod operators;

use std::borrow::BorrowMut;

use gerrow_protocol::node::Node;
use gerrow_record::TimedEvent;

pub use config::{AircraftLink, GatewayConfig};
pub use handle::Gateway;

/// Runs the gateway on the calling thread until `config.stop_requested` is set.
///
/// `wrap_uplink` turns an aircraft's state machine into the node that is driven. `record_event` writes an event of an
/// aircraft to the flight recorder, `Event::Started` included, and must not block.
pub fn run_gateway<U, N: Node + BorrowMut<U>>(
    _config: GatewayConfig,
    _wrap_uplink: impl FnMut(u32, U) -> N,
    _record_event: impl FnMut(u32, TimedEvent),
) -> anyhow::Result<()> {
    anyhow::bail!("the driver is not implemented")
}
