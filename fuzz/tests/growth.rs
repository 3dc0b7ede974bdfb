//! One fuzz input is too short to show slow growth, so this test compares a long flood with a short one.

use gerrow_fuzz::harness::mutation::{send_mutated_messages, start_with_varied_traffic};
use gerrow_fuzz::measure_heaps;
use gerrow_record::Process;

fn measure_after_flood(liar: Process, round_count: u32) -> Vec<(Process, usize)> {
    let mut aircraft = start_with_varied_traffic();
    let template_count = aircraft.traffic.len();
    let mut generator = blake3::Hasher::new().finalize_xof();
    let mut input = [0; 8192];
    for _ in 0..round_count {
        generator.fill(&mut input);
        input[0] = liar.get_index() as u8;
        send_mutated_messages(&mut aircraft, &input);
        // The search for a template is linear, so only the varied start and the latest frames are kept.
        let traffic = &mut aircraft.traffic;
        traffic.drain(template_count..traffic.len().saturating_sub(200).max(template_count));
    }
    measure_heaps(aircraft)
}

#[test]
fn no_heap_grows_with_the_length_of_a_flood() {
    for liar in [Process::CHANNELS[2], Process::CONTROLLERS[0], Process::SENSORS[0]] {
        let heaps = measure_after_flood(liar, 10).into_iter().zip(measure_after_flood(liar, 100));
        for ((process, short_bytes), (_, long_bytes)) in heaps {
            assert!(
                long_bytes <= short_bytes + 16_384,
                "{liar} grew {process} from {short_bytes} to {long_bytes} bytes"
            );
        }
    }
}
