//! Scripted scenarios on the real state machines. Every run also checks the safety clauses of P1 to P4.

extern crate gerrow_law as gerrow;

mod authenticated_input;
mod clock_errors;
mod clocks;
mod command_counterexamples;
mod common_failures;
mod declared_signals;
mod devices;
mod failing_law;
mod frame_counterexamples;
mod fuel_cuts;
mod gateway_restart;
mod ground_link;
mod harness;
mod id_memory;
mod id_memory_under_load;
mod lane_moves;
mod lanes;
mod limits;
mod migration;
mod observations;
mod old_records;
mod overload;
mod rejoin;
mod renewal;
mod sensor_health;
mod shared_core;
mod stalled_disks;
mod surface;
mod traffic;
