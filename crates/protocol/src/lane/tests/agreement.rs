//! P1 and P4: which record a lane accepts, locks and applies.

use super::*;

#[test]
fn record_is_accepted_only_once_in_a_frame_as_a_child_of_the_lock_in_its_history() {
    let (mut agreement, lock) = (Agreement::default(), create_first_record(FRAME - 1));
    agreement.learn_chosen(lock.clone());
    let child = create_record(FRAME, lock.digest);
    for (record, expected) in [
        (create_record(FRAME, Digest::GENESIS), Err(Refusal::WrongParent)),
        (FrameRecord { history: HISTORY + 1, ..child.clone() }, Err(Refusal::WrongParent)),
        (child.clone(), Ok(())),
        (FrameRecord { is_ordinary: true, ..child }, Err(Refusal::Late)),
    ] {
        assert_eq!(agreement.accept_record(certify_record(record), 2), expected);
    }
    agreement.count_acceptance(lock.digest);
    agreement.learn_chosen(certify_record(create_record(FRAME - 1, lock.digest)));
    assert_eq!(agreement.get_lock(), Some(&lock));
}

#[test]
fn record_is_applied_only_in_its_frame_and_locked_at_most_one_frame_later() {
    for (state_frame, frame, expected) in [
        (FRAME, FRAME, (FRAME, 1)),
        (FRAME, FRAME + 1, (FRAME, 0)),
        (FRAME + 1, FRAME + 1, (FRAME, 0)),
        (FRAME + 1, FRAME + 2, (Frame(0), 0)),
        (FRAME + 2, FRAME + 1, (Frame(0), 0)),
    ] {
        let (mut lane, mut process) = start_lane();
        process.deliver_message(&mut lane, Process::CONTROLLERS[0], create_delivery(create_first_record(FRAME)));
        process.set_frame(frame);
        let state = LaneState { accepted: Some(create_first_record(FRAME)), ..create_state(state_frame) };
        lane.handle_peer_state(PEERS[0], state, &mut process.create_context());
        let actual = (lane.agreement.get_lock_frame(), process.take_actuations().len());
        assert_eq!(actual, expected, "state_frame {state_frame}, frame {frame}");
    }
}

#[test]
fn peer_state_older_than_the_previous_frame_is_ignored() {
    for (age_frames, is_locked) in [(1, true), (2, false), (3, false)] {
        let (mut lane, mut process) = start_lane();
        let state = LaneState { lock: Some(create_first_record(FRAME - 5)), ..create_state(FRAME - age_frames) };
        lane.handle_peer_state(PEERS[0], state, &mut process.create_context());
        assert_eq!(lane.agreement.get_lock().is_some(), is_locked, "age_frames {age_frames}");
    }
}

#[test]
fn frame_is_open_only_while_it_is_current_unmarked_and_of_normal_length() {
    let (mut lane, mut process) = start_lane();
    assert_eq!(lane.check_frame(FRAME, &process.create_context()), Ok(()));
    assert_eq!(lane.check_frame(FRAME + 1, &process.create_context()), Err(Refusal::Early));
    let mut context = process.create_context();
    context.sender_lead_ns = FRAME_NS;
    assert_eq!(lane.check_frame(FRAME, &context), Err(Refusal::Early));
    process.now_ns -= 1;
    assert_eq!(lane.check_frame(FRAME, &process.create_context()), Err(Refusal::Starting));
    process.set_frame(FRAME + 1);
    correct_clock(&mut process.endpoint.clock, -FRAME_NS / 2);
    assert_eq!(lane.check_frame(FRAME, &process.create_context()), Err(Refusal::Late));
    process.set_frame(FRAME + 1);
    assert_eq!(lane.check_frame(FRAME, &process.create_context()), Err(Refusal::Late));

    lane.shut_down(&mut process.create_context());
    assert_eq!(process.take_events(), [Event::Missed { frame: FRAME, count: 1 }]);
    process.set_frame(FRAME);
    assert_eq!(lane.check_frame(FRAME, &process.create_context()), Err(Refusal::Late));
}

#[test]
fn status_goes_to_a_channel_only_after_the_recovery_and_at_a_limited_rate() {
    for (recovery, expected_count) in [(Some(Recovery::new(None)), 0), (None, 12)] {
        let (mut lane, mut process) = start_lane();
        lane.recovery = recovery;
        for _ in 0..20 {
            lane.handle_message(Process::CHANNELS[0], Message::StatusRequest, &mut process.create_context());
        }
        assert_eq!(process.take_messages(Process::CHANNELS[0]).len(), expected_count);
    }
}
