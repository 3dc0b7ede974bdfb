//! The flight protocol as state machines without I/O.

#![forbid(unsafe_code)]

pub mod config;
pub mod keys;
pub mod message;
pub mod node;
pub mod uplink;
pub mod wire;
