//! P1 and P4: from which lock, in which history and from which frame a restarted lane continues.

use super::*;
use crate::keys::{Purpose, hash_bytes};

/// Returns the frames until the recovery ends and whether it keeps the history, if `peers` report in every frame.
fn run_recovery(lock_frame: Frame, peers: &[LaneState], computer_count: usize) -> Option<(u64, bool)> {
    let (mut recovery, mut process) = (Recovery::new(None), TestProcess::new(Process::SURFACES));
    Process::COMPUTERS.into_iter().take(computer_count).for_each(|computer| recovery.count_answer(computer));
    (0..20).find_map(|frame_count| {
        process.set_frame(FRAME + frame_count);
        for (peer, state) in PEERS.into_iter().zip(peers) {
            recovery.handle_peer_state(peer, &LaneState { frame: state.frame + frame_count, ..state.clone() });
        }
        match recovery.poll(lock_frame, &mut process.create_context()) {
            Progress::Waiting { .. } => None,
            progress => Some((frame_count, matches!(progress, Progress::SameHistory))),
        }
    })
}

#[test]
fn history_continues_only_with_the_current_state_of_both_peers() {
    let (complete, stale) = (|| create_state(FRAME), create_state(FRAME - 100));
    let recovering = || LaneState { is_recovering: true, ..complete() };
    assert_eq!(run_recovery(FRAME - 1, &[complete(), complete()], 0), Some((2, true)));
    assert_eq!(run_recovery(FRAME - 1, &[complete(), recovering()], 5), Some((2, false)));
    assert_eq!(run_recovery(FRAME - 1, &[complete(), recovering()], 3), Some((3, false)));
    assert_eq!(run_recovery(FRAME - 1, &[complete(), recovering()], 2), None);
    assert_eq!(run_recovery(FRAME - 1, &[complete(), stale], 5), Some((7, false)));
    assert_eq!(run_recovery(FRAME - 1, &[], 5), None);
}

#[test]
fn computer_restores_a_lock_only_during_the_recovery_and_with_this_lane_s_seal() {
    for (is_recovering, sealer, expected) in
        [(true, Process::SURFACES, true), (true, PEERS[0], false), (false, Process::SURFACES, false)]
    {
        let (mut lane, mut process) = start_lane();
        lane.recovery = is_recovering.then(|| Recovery::new(None));
        let sealed = SealedLock::new(get_keys(sealer), create_first_record(FRAME - 1), None);
        process.deliver_message(&mut lane, Process::CHANNELS[0], Message::Recovery(Some(sealed)));
        assert_eq!(lane.agreement.get_lock().is_some(), expected, "is_recovering {is_recovering}, sealer {sealer}");
    }
}

#[test]
fn lock_is_stored_once_for_each_change_of_a_setpoint_and_restored_from_the_file() {
    let (mut lane, mut process) = start_lane();
    for frame in [FRAME - 2, FRAME - 1, FRAME] {
        let mut record = create_record(frame, Digest::GENESIS);
        record.setpoint_origins[0].frame = frame.min(FRAME - 1);
        lane.agreement.learn_chosen(certify_record(record));
        lane.poll(&mut process.create_context());
    }
    let stored_entries = take_actions(&mut process.outbox.actions, |action| match action {
        Action::Append(entry) => Some(entry.clone()),
        _ => None,
    });
    assert_eq!(stored_entries.len(), 2);
    let restarted = Lane::new(0, &NodeConfig { stored_entries, ..create_config(Process::SURFACES) });
    assert_eq!(restarted.agreement.get_lock_frame(), FRAME - 1);
}

#[test]
fn version_1_confirmation_is_restored_only_with_this_lane_s_seal() {
    let mut record = FrameRecord { history: Frame(0), ..create_record(FRAME, Digest::GENESIS) };
    record.setpoints.altitude_m = 3500.0;
    let result = (record.state_digest, record.setpoints, record.setpoint_sequences, &record.output);
    let bytes = postcard::to_stdvec(&(record.frame, record.parent, &record.inputs, result)).unwrap();
    for (sealer, expected) in [(Process::SURFACES, Some(&record)), (PEERS[0], None)] {
        let seal = get_keys(sealer).compute_tag(sealer, Purpose::Seal, hash_bytes(&bytes));
        let (_, sealed) = LockFile::load_entries(&[[&[1], &bytes[..], &seal.0].concat()], get_keys(Process::SURFACES));
        assert_eq!(sealed.as_ref().map(|sealed| &sealed.lock.record), expected);
    }
}

#[test]
fn new_history_is_later_than_every_used_frame_even_if_the_clock_is_behind() {
    let (mut lane, mut process) =
        (Lane::new(0, &create_config(Process::SURFACES)), TestProcess::new(Process::SURFACES));
    lane.agreement.learn_chosen(create_first_record(FRAME + 100));
    for computer in Process::COMPUTERS {
        process.deliver_message(&mut lane, computer, Message::Recovery(None));
    }
    process.set_frame(FRAME + 10);
    process.deliver_message(&mut lane, PEERS[0], Message::LaneState(Box::new(create_state(FRAME + 10))));
    assert_eq!(lane.agreement.get_history(), FRAME + 101);
}

#[test]
fn first_history_waits_15_frames_for_the_clocks_to_converge() {
    let recovering = LaneState { is_recovering: true, ..create_state(FRAME) };
    assert_eq!(run_recovery(Frame(0), &[recovering.clone(), recovering], 5), Some((2 + 15, false)));
}

#[test]
fn single_lane_keeps_its_history_only_if_its_lock_is_its_last_output() {
    for (last_applied_frame, expected) in [(Some(FRAME - 1), true), (Some(FRAME), false), (None, false)] {
        let (mut recovery, mut process) = (Recovery::new(last_applied_frame), create_single_lane());
        let [_, progress] = [FRAME, FRAME + 2].map(|frame| {
            process.set_frame(frame);
            recovery.poll(FRAME - 1, &mut process.create_context())
        });
        assert_eq!(matches!(progress, Progress::SameHistory), expected, "{last_applied_frame:?}");
    }
}

#[test]
fn file_is_rewritten_at_16384_entries() {
    let (keys, mut outbox) = (get_keys(Process::SURFACES), Default::default());
    let (mut file, _) = LockFile::load_entries(&vec![Vec::new(); 16_383], keys);
    (0..3).for_each(|_| file.store_lock(&SealedLock::new(keys, create_first_record(FRAME), None), &mut outbox));
    assert!(matches!(outbox.actions[..], [Action::Append(_), Action::Rewrite(_), Action::Append(_)]));
}

#[test]
fn newer_base_that_a_late_lane_brings_to_a_history_is_recorded() {
    let (mut lane, mut process) = start_lane();
    for (peer, base) in PEERS.into_iter().zip([FRAME - 10, FRAME - 5].map(create_first_record)) {
        let state = LaneState { history: FRAME, lock: Some(base.clone()), ..create_state(FRAME) };
        process.deliver_message(&mut lane, peer, Message::LaneState(Box::new(state)));
        let is_base = |event: &Event| matches!(event, Event::Recovered { digest, .. } if *digest == base.digest);
        assert!(process.take_events().iter().any(is_base), "the base of frame {} is not recorded", base.record.frame);
    }
}
