//! Authenticated arbitrary messages from one computer or sensor, to every state machine of a flying aircraft.

#![no_main]

use gerrow_fuzz::harness::mutation::check_mutated_messages;
use gerrow_fuzz::measure_heaps;

const MAX_NODE_HEAP_BYTES: usize = 256 * 1024;

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let (aircraft, _) = check_mutated_messages(input);
    for (process, heap_bytes) in measure_heaps(aircraft) {
        assert!(heap_bytes < MAX_NODE_HEAP_BYTES, "{process} holds {heap_bytes} bytes");
    }
});
