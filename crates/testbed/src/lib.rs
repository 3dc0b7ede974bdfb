//! Everything around the flight software: the process supervisor, scenarios, fault injection and
//! the simulator.

#![forbid(unsafe_code)]

pub mod faults;
pub mod fleet;
pub mod runner;
pub mod scenario;
pub mod simulator;
pub mod supervisor;
