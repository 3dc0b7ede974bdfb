//! P1 and P4: which samples, records and states a channel takes.

use gerrow_law::MAX_STATE_BYTES;

use super::*;
use crate::keys::hash_bytes;
use crate::message::{FrameRecord, STATE_CHUNK_BYTES, Sample, StateChunk};

fn create_sample(sensor: usize, frame: Frame, value: f32) -> Sample {
    Sample::new(get_keys(Process::SENSORS[sensor]), frame, [value].into_iter().collect())
}

fn create_sample_set() -> SampleSet {
    let mut samples = SampleSet::default();
    samples.start_frame(FRAME);
    samples
}

#[test]
fn sample_counts_neither_from_a_clock_that_is_ahead_nor_from_before_a_jump() {
    for (sender_lead_ns, correction_ns, expected_mask) in [(0, 0, 1), (FRAME_NS, 0, 0), (0, FRAME_NS / 2, 0)] {
        let (mut channel, mut process) = start_channel();
        let mut context = process.create_context();
        context.sender_lead_ns = sender_lead_ns;
        channel.handle_message(Process::SENSORS[0], Message::Sample(create_sample(0, FRAME, 0.0)), &mut context);
        correct_clock(&mut process.endpoint.clock, correction_ns);
        channel.poll(&mut process.create_context());
        assert_eq!(channel.samples.get_held_mask(), expected_mask, "{sender_lead_ns}, {correction_ns}");
    }
}

#[test]
fn relayed_sample_needs_its_sensor_s_tag_for_the_current_frame() {
    for (sensor, frame, expected_mask) in [(0, FRAME, 1), (1, FRAME, 0), (0, FRAME - 1, 0)] {
        let (mut samples, keys) = (create_sample_set(), get_keys(Process::CHANNELS[0]));
        samples.add_peer_samples(1, [Some(create_sample(sensor, frame, 0.0)), None, None], keys);
        assert_eq!(samples.get_held_mask(), expected_mask, "sensor {sensor}, frame {frame}");
    }
}

#[test]
fn conflicting_sample_is_disputed_only_if_neither_peer_has_it_or_its_sensor_has_tagged_another() {
    for (tagging_sensor, peer_values, expected_mask) in [
        (0, [Some(1.0), None], 0b10),
        (0, [Some(1.0), Some(0.0)], 0),
        (0, [None, None], 0),
        (1, [Some(1.0), None], 0b10),
        (1, [Some(1.0), Some(0.0)], 0b10),
        (1, [Some(0.0), Some(0.0)], 0),
    ] {
        let (mut samples, keys) = (create_sample_set(), get_keys(Process::CHANNELS[0]));
        samples.add_direct_sample(1, create_sample(1, FRAME, 0.0), true);
        for (peer, value) in (1..).zip(peer_values) {
            let sample = value.map(|value| create_sample(tagging_sensor, FRAME, value));
            samples.add_peer_samples(peer, [None, sample, None], keys);
        }
        assert_eq!(samples.get_disputed_mask(), expected_mask, "sensor {tagging_sensor}, {peer_values:?}");
    }
}

#[test]
fn timely_sensor_of_the_last_frame_is_expected_even_if_the_parent_omits_it() {
    let mut samples = create_sample_set();
    samples.start_frame(FRAME + 1);
    samples.mark_timely(2);
    samples.start_frame(FRAME + 2);
    assert_eq!(samples.get_expected_mask(Some(0)), 0b100);
}

#[test]
fn late_sensor_is_expected_in_one_of_16_frames_and_a_silent_one_never() {
    let mut samples = create_sample_set();
    samples.start_frame(FRAME + 1);
    let expected_masks = (1..=32).map(|offset| {
        samples.add_direct_sample(1, create_sample(1, FRAME + offset, 0.0), true);
        samples.start_frame(FRAME + offset + 1);
        samples.get_expected_mask(Some(0))
    });
    assert_eq!(expected_masks.filter(|&mask| mask != 0).collect::<Vec<_>>(), [0b010; 2]);
}

#[test]
fn peer_s_parent_is_taken_only_if_it_is_recent_recomputable_and_within_the_rate_limit() {
    let base = compute_record(None, FRAME - 8);
    let compute_child = |frame| compute_record(Some(&base), frame).record;
    for (record, spent_count, expected) in [
        (compute_child(FRAME - 6), 0, true),
        (compute_child(FRAME - 6), 12, false),
        (compute_child(FRAME - 7), 0, false),
        (compute_child(FRAME), 0, false),
        (FrameRecord { output: Default::default(), ..compute_child(FRAME - 6) }, 0, false),
    ] {
        let (Channel { mut parents, .. }, mut process) = start_channel();
        parents.states.insert_computed(base.clone());
        let context = &mut process.create_context();
        assert!((0..spent_count).all(|_| context.admit_costly_operation(PEER)));
        let (digest, [values, ..]) = (record.compute_digest(), base.samples.clone().unwrap());
        parents.handle_peer_parent(1, FRAME, record.create_derivation(digest), context);
        parents.handle_sample(
            (0, 1),
            &Sample::new(get_keys(Process::SENSORS[0]), record.frame, values.unwrap()),
            context,
        );
        assert_eq!(parents.states.get_computed(digest).is_some(), expected, "{record:?}");
        assert_eq!(process.take_events().len(), usize::from(expected));
    }
}

#[test]
fn channel_computes_a_limited_number_of_records_in_a_frame() {
    let (mut channel, mut process) = start_channel();
    channel.parents.lanes.update_status(
        Process::SURFACES,
        create_status(FRAME, None),
        FRAME,
        gerrow_record::Topology::ONE_LANE,
    );
    for epoch in (0..50).map(Epoch) {
        let parent = Parent { digest: Digest::GENESIS, epoch, needs_reset: true };
        channel.cast_votes(parent, &mut process.create_context());
    }
    assert_eq!(channel.attempts.len(), MAX_VOTES_PER_FRAME);
}

#[test]
fn transfer_yields_only_the_state_that_the_record_names() {
    let state: Vec<_> = (0..=2 * STATE_CHUNK_BYTES).map(|index| (index % 251) as u8).collect();
    let (state_digest, state_bytes) = (hash_bytes(&state), state.len() as u32);
    let create_chunk = |index: u8| {
        let bytes = state.chunks(STATE_CHUNK_BYTES).nth(index.into()).unwrap().to_vec();
        StateChunk { state_digest, state_bytes, index, bytes }
    };
    let corrupt = StateChunk { bytes: vec![0; STATE_CHUNK_BYTES], ..create_chunk(0) };
    let mut transfer = transfer::Transfer::new(FrameRecord { state_digest, ..create_record(FRAME, Digest::GENESIS) });
    for chunk in [corrupt.clone(), create_chunk(1), create_chunk(2)] {
        assert!(transfer.add_chunk(1, &chunk).is_none());
    }
    for chunk in [
        create_chunk(0),
        create_chunk(2),
        StateChunk { state_digest: Digest::GENESIS, ..corrupt.clone() },
        StateChunk { state_bytes: MAX_STATE_BYTES as u32 + 1, ..corrupt.clone() },
        StateChunk { index: 3, ..corrupt.clone() },
        StateChunk { index: 2, ..corrupt },
    ] {
        assert!(transfer.add_chunk(2, &chunk).is_none());
    }
    assert_eq!(transfer.add_chunk(2, &create_chunk(1)).unwrap().state, state);
}

#[test]
fn largest_state_is_transferred_whole_and_at_most_three_times_in_a_frame() {
    let ((mut channel, mut process), mut computed) = (start_channel(), compute_record(None, FRAME));
    computed.state = vec![7; MAX_STATE_BYTES];
    computed.record.state_digest = hash_bytes(&computed.state);
    let mut transfer = transfer::Transfer::new(computed.record.clone());
    let request = Message::StateRequest { state_digest: computed.record.state_digest, chunk_mask: u64::MAX };
    channel.parents.states.insert_computed(computed);
    (0..20).for_each(|_| channel.handle_message(PEER, request.clone(), &mut process.create_context()));
    let is_last = |message: &_| matches!(message, Message::StateChunk(chunk) if transfer.add_chunk(0, chunk).is_some());
    assert_eq!(process.take_messages(PEER).into_iter().filter(is_last).count(), 3);
}

#[test]
fn cache_keeps_only_the_records_that_can_be_a_parent() {
    let mut cache = states::StateCache::default();
    let records = [FRAME - 7, FRAME - 6, FRAME + 1, FRAME + 2].map(|frame| compute_record(None, frame));
    records.iter().for_each(|computed| cache.insert_computed(computed.clone()));
    cache.prune_records(FRAME);
    assert_eq!(records.map(|computed| cache.get_computed(computed.digest).is_some()), [false, true, true, false]);
}

#[test]
fn transfer_alternates_between_the_peers_so_that_one_cannot_block_it() {
    let mut transfer = transfer::Transfer::new(create_record(FRAME, Digest::GENESIS));
    let mut process = TestProcess::new(Process::CHANNELS[0]);
    for expected in [[0, 1, 0], [0, 0, 1], [0, 1, 0]] {
        (0..2).for_each(|_| transfer.request_chunks(&mut process.create_context()));
        assert_eq!(Process::CHANNELS.map(|channel| process.take_messages(channel).len()), expected);
        process.now_ns += FRAME_NS;
    }
}
