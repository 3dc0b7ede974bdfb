//! What a controller delivers, logs and takes as evidence against a channel.

use gerrow_record::Digest;
use gerrow_record::reference::{RELEASE_CARGO, SET_ALTITUDE};

use gerrow_record::FRAME_NS;

use super::*;
use crate::fixtures::*;
use crate::message::{Binding, ChainEntry, Command, FrameRecord, MAX_VOTES_PER_FRAME, Outcome, Proof, Vote};

const PEER: Process = Process::CONTROLLERS[1];

/// Returns the active controller.
fn start_controller() -> (Controller, TestProcess) {
    let mut controller = Controller::new(0, &create_config(Process::CONTROLLERS[0]));
    let mut process = TestProcess::new(Process::CONTROLLERS[0]);
    process.deliver_message(&mut controller, Process::SURFACES, Message::Status(create_status(FRAME, None)));
    (controller, process)
}

fn create_vote(record: FrameRecord) -> Vote {
    Vote { record, proof: Proof::default(), repair_round: 0 }
}

fn create_result(output: f32) -> FrameRecord {
    FrameRecord { output: [output].into_iter().collect(), ..create_record(FRAME, Digest::GENESIS) }
}

fn count_logged_heads(controller: &mut Controller, process: &mut TestProcess) -> usize {
    process.deliver_message(controller, Process::GATEWAY, Message::HeadRequest { nonce: 0, below: None });
    let Some(Message::Heads { marks, .. }) = process.take_messages(Process::GATEWAY).pop() else { panic!("no heads") };
    marks.len()
}

#[test]
fn p4_vote_counts_neither_from_a_clock_that_is_ahead_nor_from_before_a_jump() {
    for (sender_lead_ns, correction_ns, is_delivered) in [(0, 0, true), (FRAME_NS, 0, false), (0, FRAME_NS / 2, false)]
    {
        let (mut controller, mut process) = start_controller();
        let (mut context, vote) = (process.create_context(), Message::Vote(create_vote(create_result(0.0))));
        context.sender_lead_ns = sender_lead_ns;
        controller.handle_message(Process::CHANNELS[0], vote.clone(), &mut context);
        correct_clock(&mut process.endpoint.clock, correction_ns);
        process.deliver_message(&mut controller, Process::CHANNELS[1], vote);
        let deliveries = process.take_messages(Process::SURFACES);
        assert_eq!(!deliveries.is_empty(), is_delivered, "lead {sender_lead_ns} ns, correction {correction_ns} ns");
    }
}

/// Bug 1411.
#[test]
fn p4_votes_from_the_queue_are_delivered_only_with_one_that_was_read_on_arrival() {
    let ((mut controller, mut process), vote) = (start_controller(), Message::Vote(create_vote(create_result(0.0))));
    for (channel, max_queued_ns, is_delivered) in [(1, FRAME_NS, false), (2, FRAME_NS, false), (0, 0, true)] {
        let mut context = process.create_context();
        context.max_queued_ns = max_queued_ns;
        controller.handle_message(Process::CHANNELS[channel], vote.clone(), &mut context);
        controller.poll(&mut context);
        assert_eq!(!process.take_messages(Process::SURFACES).is_empty(), is_delivered, "channel {channel}");
    }
}

#[test]
fn p4_nothing_is_delivered_after_a_jump_past_a_floor_until_a_round_confirms_the_time() {
    for (has_round, delay_frames, is_delivered) in [(false, 0, false), (true, 2, true), (false, 10, true)] {
        let (mut controller, mut process) = start_controller();
        _ = process.endpoint.clock.jump_past(FRAME + 99, &mut process.outbox);
        process.now_ns += delay_frames * FRAME_NS + FRAME_NS / 2;
        let frame = process.create_context().get_frame();
        if has_round {
            correct_clock(&mut process.endpoint.clock, 0);
        }
        let vote = Message::Vote(create_vote(create_record(frame, Digest::GENESIS)));
        for &channel in &Process::CHANNELS[..2] {
            process.deliver_message(&mut controller, channel, vote.clone());
        }
        let deliveries = process.take_messages(Process::SURFACES);
        assert_eq!(!deliveries.is_empty(), is_delivered, "round {has_round}, after {delay_frames} frames");
    }
}

#[test]
fn one_channel_can_neither_grow_a_tally_without_bound_nor_start_a_repair() {
    let mut tally = Tally::default();
    (0..50).for_each(|index| {
        tally.add_vote(0, Vote { repair_round: 9, ..create_vote(create_result(index as f32)) }, true)
    });
    assert_eq!((tally.candidates.len(), tally.get_repair_round()), (MAX_VOTES_PER_FRAME, 0));
    tally.add_vote(1, Vote { repair_round: 2, ..create_vote(create_result(-1.0)) }, true);
    assert_eq!((tally.candidates.len(), tally.get_repair_round()), (MAX_VOTES_PER_FRAME + 1, 2));
}

#[test]
fn f1_channel_is_excluded_only_if_both_others_agree_on_another_result_of_its_inputs() {
    let other_inputs = FrameRecord { epoch: Default::default(), ..create_result(1.0) };
    for (records, is_excluded) in [
        ([1.0, 0.0, 0.0].map(create_result), true),
        ([1.0, 0.0, 2.0].map(create_result), false),
        ([other_inputs, create_result(0.0), create_result(0.0)], false),
    ] {
        for suspect in 0..3 {
            let (mut tally, mut exclusions) = (Tally::default(), Exclusions::default());
            (0..3).for_each(|index| tally.add_vote((suspect + index) % 3, create_vote(records[index].clone()), true));
            exclusions.judge_frame(&tally, &mut Default::default());
            let excluded: Vec<_> = (0..3).filter(|&channel| exclusions.is_excluded(channel)).collect();
            assert_eq!(excluded, is_excluded.then_some(suspect).as_slice());
        }
    }
}

#[test]
fn p2_command_is_logged_and_delivered_only_if_two_channels_bind_it_to_one_plausible_frame() {
    for (bindings, expected) in [
        ([(0, FRAME + 1, 1), (1, FRAME + 1, 1)], 1),
        ([(0, FRAME + 2, 1), (1, FRAME + 2, 1)], 0),
        ([(0, FRAME, 1), (0, FRAME, 1)], 0),
        ([(0, FRAME, 1), (1, FRAME - 1, 1)], 0),
        ([(0, FRAME, 1), (1, FRAME, 2)], 0),
    ] {
        let (mut controller, mut process) = start_controller();
        for (index, frame, sequence) in bindings {
            let channel = Process::CHANNELS[index];
            let binding = Binding::new(get_keys(channel), frame, sign_command(create_command(sequence, RELEASE_CARGO)));
            process.deliver_message(&mut controller, channel, Message::Binding(binding));
        }
        let counts = [count_logged_heads(&mut controller, &mut process), process.take_messages(Process::CARGO).len()];
        assert_eq!(counts, [expected; 2], "{bindings:?}");
    }
}

#[test]
fn p2_standby_s_takeover_ends_with_the_command_s_window() {
    for (next_frame, is_delivered) in [(FRAME + 5, true), (FRAME + 6, false)] {
        let (mut controller, mut process) = (Controller::new(1, &create_config(PEER)), TestProcess::new(PEER));
        process.deliver_message(&mut controller, Process::SURFACES, Message::Status(create_status(FRAME, None)));
        // Returns whether the standby delivers within `step_count` takeover times of the bindings.
        let mut bind_command = |frame, step_count| {
            process.set_frame(frame);
            for channel in Process::CHANNELS {
                let binding = Binding::new(get_keys(channel), frame, sign_command(create_command(1, RELEASE_CARGO)));
                process.deliver_message(&mut controller, channel, Message::Binding(binding));
            }
            for _ in 0..step_count {
                process.now_ns += FRAME_NS * 2 / 5;
                controller.poll(&mut process.create_context());
            }
            process.take_messages(Process::CARGO).iter().any(|message| matches!(message, Message::CommandDelivery(_)))
        };
        assert!(bind_command(FRAME, 2));
        assert_eq!(bind_command(next_frame, 1), is_delivered, "next_frame {next_frame}");
    }
}

#[test]
fn p3_command_is_not_delivered_after_its_window_or_its_expiry() {
    for (frame, expiry, expected) in
        [(FRAME - 5, FRAME, true), (FRAME - 6, FRAME, false), (FRAME - 1, FRAME - 1, false)]
    {
        let (mut controller, mut process) = start_controller();
        let command = sign_command(Command { expiry, ..create_command(1, RELEASE_CARGO) });
        for channel in Process::CHANNELS {
            let binding = Binding::new(get_keys(channel), frame, command.clone());
            process.deliver_message(&mut controller, channel, Message::Binding(binding));
        }
        let is_delivered = matches!(process.take_messages(Process::CARGO)[..], [Message::CommandDelivery(_)]);
        assert_eq!(is_delivered, expected, "frame {frame}, expiry {expiry}");
    }
}

#[test]
fn p2_no_computer_can_add_a_log_entry() {
    let entry = create_entry(create_command(1, RELEASE_CARGO), Some(Outcome::Closed));
    let page = Message::Records(Box::new([ChainEntry::Signed(entry.clone())].into_iter().collect()));
    for (message, trusted) in [(Message::Entry(entry), Process::CARGO), (page, Process::GATEWAY)] {
        let (mut controller, mut process) = start_controller();
        for (sender, expected) in [(PEER, 0), (Process::CHANNELS[0], 0), (trusted, 1)] {
            process.deliver_message(&mut controller, sender, message.clone());
            assert_eq!(count_logged_heads(&mut controller, &mut process), expected, "{sender}");
        }
    }
}

#[test]
fn p2_bindings_of_a_setpoint_cause_no_delivery() {
    let (mut controller, mut process) = start_controller();
    for channel in Process::CHANNELS {
        let binding = Binding::new(get_keys(channel), FRAME, sign_command(create_command(1, SET_ALTITUDE)));
        process.deliver_message(&mut controller, channel, Message::Binding(binding));
    }
    assert_eq!(process.take_messages(Process::SURFACES), []);
}

#[test]
fn p1_report_names_a_channel_whose_wrong_vote_arrives_a_frame_late() {
    let (mut controller, mut process) = start_controller();
    for (index, frame, output) in [(0, FRAME - 1, 0.0), (1, FRAME, 0.0), (2, FRAME + 1, 1.0)] {
        process.set_frame(frame);
        let vote = Message::Vote(create_vote(create_result(output)));
        process.deliver_message(&mut controller, Process::CHANNELS[index], vote);
    }
    process.set_frame(FRAME + 2);
    controller.poll(&mut process.create_context());
    assert_eq!(
        controller.create_report(FRAME + 2),
        RoleReport::Controller { excluded_channels: 0b100, head_sequences: Default::default(), lacks_parents: false }
    );
}

#[test]
fn p2_frame_that_was_confirmed_is_not_delivered_when_its_lock_is_forgotten() {
    for confirmation_frame in [FRAME, FRAME + 1] {
        let (mut controller, mut process) = start_controller();
        process.set_frame(confirmation_frame);
        let status = Message::Status(create_status(FRAME, Some(create_result(0.0))));
        process.deliver_message(&mut controller, Process::SURFACES, status);
        controller.lanes = LaneView::default();
        process.set_frame(FRAME);
        for channel in Process::CHANNELS {
            process.deliver_message(&mut controller, channel, Message::Vote(create_vote(create_result(0.0))));
        }
        assert_eq!(process.take_messages(Process::SURFACES), []);
    }
}
