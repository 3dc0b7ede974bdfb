//! P1 and P4: which record a lane accepts, locks and applies.

use super::*;

#[test]
fn record_is_accepted_only_once_in_a_frame_as_a_child_of_the_lock_in_its_epoch() {
    let (mut agreement, lock) = (Agreement::default(), create_first_record(FRAME - 1));
    agreement.learn_lock(Lock::Chosen(lock.clone()));
    let child = create_record(FRAME, lock.digest);
    for (record, expected) in [
        (create_record(FRAME, Digest::GENESIS), Err(Refusal::WrongParent)),
        (FrameRecord { epoch: Epoch(EPOCH.0 + 1), ..child.clone() }, Err(Refusal::WrongParent)),
        (child.clone(), Ok(())),
        (FrameRecord { is_ordinary: true, ..child }, Err(Refusal::Late)),
    ] {
        assert_eq!(agreement.accept_record(certify_record(record), 2), expected);
    }
    agreement.count_acceptance(lock.digest);
    agreement.learn_lock(Lock::Chosen(certify_record(create_record(FRAME - 1, lock.digest))));
    assert_eq!(agreement.get_lock(), &Lock::Chosen(lock));
    assert_eq!(agreement.get_applicable(), None);
}

#[test]
fn later_epoch_outranks_any_frame() {
    let (mut agreement, base) = (Agreement::default(), Lock::Reported(Epoch(EPOCH.0 + 1), None));
    for lock in [Lock::Chosen(create_first_record(FRAME)), base.clone(), Lock::Chosen(create_first_record(FRAME + 1))] {
        agreement.learn_lock(lock);
    }
    assert_eq!(agreement.get_lock(), &base);
}

#[test]
fn chosen_record_is_applied_only_in_its_frame() {
    for (frame, expected_count) in [(FRAME, 1), (FRAME + 1, 0)] {
        let (mut lane, mut process) = start_lane();
        process.deliver_message(&mut lane, Process::CONTROLLERS[0], create_delivery(create_first_record(FRAME)));
        process.set_frame(frame);
        let state = LaneState { accepted: Some(create_first_record(FRAME)), ..LaneState::default() };
        lane.handle_peer_state(PEERS[0], state, &mut process.create_context());
        assert_eq!((lane.agreement.get_lock().get_frame(), process.take_actuations().len()), (FRAME, expected_count));
    }
}

#[test]
fn p4_lock_from_a_peer_that_is_ahead_is_not_applied_at_the_next_report() {
    let (mut lane, mut process) = start_lane();
    let state = LaneState { lock: Lock::Chosen(create_first_record(FRAME)), ..LaneState::default() };
    let mut context = process.create_context();
    context.sender_lead_ns = FRAME_NS / 2;
    lane.handle_peer_state(PEERS[0], state, &mut context);
    deliver_report(&mut lane, &mut process, &SurfaceReport { number: 2, ..create_report() });
    assert_eq!((lane.agreement.get_lock().get_frame(), process.take_actuations().len()), (FRAME, 0));
}

#[test]
fn frame_is_open_only_while_it_is_current_unmarked_and_of_normal_length() {
    let (mut lane, mut process) = start_lane();
    assert_eq!(lane.frames.check_frame(FRAME, &process.create_context()), Ok(()));
    assert_eq!(lane.frames.check_frame(FRAME + 1, &process.create_context()), Err(Refusal::Early));
    let mut context = process.create_context();
    context.sender_lead_ns = FRAME_NS;
    assert_eq!(lane.frames.check_frame(FRAME, &context), Err(Refusal::Early));
    process.now_ns -= 1;
    assert_eq!(lane.frames.check_frame(FRAME, &process.create_context()), Err(Refusal::Starting));
    process.set_frame(FRAME + 1);
    correct_clock(&mut process.endpoint.clock, -FRAME_NS / 2);
    assert_eq!(lane.frames.check_frame(FRAME, &process.create_context()), Err(Refusal::Late));
    process.set_frame(FRAME + 1);
    assert_eq!(lane.frames.check_frame(FRAME, &process.create_context()), Err(Refusal::Late));

    lane.shut_down(&mut process.create_context());
    assert_eq!(process.take_events(), [Event::Missed { frame: FRAME, count: 1 }]);
    process.set_frame(FRAME);
    assert_eq!(lane.frames.check_frame(FRAME, &process.create_context()), Err(Refusal::Late));
}

#[test]
fn status_goes_to_a_channel_only_after_the_start_and_at_a_limited_rate() {
    for ((mut lane, mut process), expected_count) in [(boot_lane(), 0), (start_lane(), 12)] {
        for _ in 0..20 {
            lane.handle_message(Process::CHANNELS[0], Message::StatusRequest, &mut process.create_context());
        }
        assert_eq!(process.take_messages(Process::CHANNELS[0]).len(), expected_count);
    }
}
