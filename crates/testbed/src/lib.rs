//! Scenarios, fault injection, the runner and the simulator. A flight build leaves this crate out.

#![forbid(unsafe_code)]

pub mod faults;
pub mod runner;
pub mod scenario;
pub mod simulator;
