//! The scenario tests' aircraft, with a measure of each state machine's heap.

use std::alloc::System;

use cap::Cap;
use gerrow_record::Process;

#[path = "../../crates/protocol/tests/scenarios/harness/mod.rs"]
pub mod harness;

#[global_allocator]
static ALLOCATOR: Cap<System> = Cap::new(System, usize::MAX);

/// Drops each state machine, and returns the bytes that it held. No other thread may allocate meanwhile.
pub fn measure_heaps(mut aircraft: harness::Aircraft) -> Vec<(Process, usize)> {
    let topology = aircraft.world.get_topology();
    let measure_heap = |process| {
        let allocated_bytes = ALLOCATOR.allocated();
        aircraft.get_host(process).node = None;
        (process, allocated_bytes - ALLOCATOR.allocated())
    };
    topology.iter_peers().map(measure_heap).collect()
}
