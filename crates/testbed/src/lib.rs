//! Scenarios, fault injection, the runner and the simulator. A flight build leaves this crate out.

#![forbid(unsafe_code)]

// The derives name it.
extern crate gerrow_law as gerrow;

pub mod faults;
pub mod runner;
pub mod scenario;
pub mod simulator;
