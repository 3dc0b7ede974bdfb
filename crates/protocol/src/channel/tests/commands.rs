//! P2 and P3: which command is eligible.

use gerrow_record::Sequence;
use gerrow_record::reference::{RELEASE_CARGO, SET_ALTITUDE};

use super::*;
use crate::message::{Ancestry, Command, Issuer, LogEntry, MAX_IN_FLIGHT_COMMANDS, Origin, Outcome};

/// Returns an entry for the successor of the command `sequence - 1`.
fn create_successor(sequence: u64, outcome: Option<Outcome>) -> LogEntry {
    create_entry(
        Command { predecessor: Some(Sequence(sequence - 1)), ..create_command(sequence, RELEASE_CARGO) },
        outcome,
    )
}

/// Returns the sequence number that is eligible in [`FRAME`] after `sender` has sent `entries`.
fn find_eligible(sender: Process, entries: impl IntoIterator<Item = LogEntry>) -> Option<u64> {
    let (mut channel, mut process) = start_channel();
    entries.into_iter().for_each(|entry| channel.commands.handle_entry(sender, entry, &mut process.create_context()));
    channel.commands.find_eligible(FRAME).map(|command| command.body.sequence.0)
}

#[test]
fn command_is_eligible_only_after_its_predecessor_s_execution() {
    for (outcome, expected) in
        [(create_execution(FRAME), Some(2)), (create_execution(FRAME + 1), None), (Outcome::Closed, None)]
    {
        assert_eq!(find_eligible(PEER, [create_successor(1, Some(outcome)), create_successor(2, None)]), expected);
    }
}

#[test]
fn p3_predecessor_is_skipped_only_two_frames_after_its_deadline_and_once_it_is_released() {
    let executed = Some(create_execution(FRAME - 9));
    for (first_outcome, expiry, is_last_version, expected) in [
        (executed, FRAME - 2, true, Some(3)),
        (executed, FRAME - 1, true, None),
        (executed, FRAME - 2, false, None),
        (None, FRAME - 2, true, Some(1)),
    ] {
        let first = create_entry(create_command(1, RELEASE_CARGO), first_outcome);
        let second = Command { expiry, is_last_version, ..create_successor(2, None).command.body };
        let entries = [first, create_entry(second, None), create_successor(3, None)];
        assert_eq!(find_eligible(PEER, entries), expected, "{first_outcome:?}, {expiry}, {is_last_version}");
    }
}

#[test]
fn command_is_not_eligible_after_a_later_one_s_execution() {
    let entries =
        [create_entry(create_command(1, RELEASE_CARGO), None), create_successor(3, Some(create_execution(FRAME)))];
    assert_eq!(find_eligible(PEER, entries.clone()), None);
    assert_eq!(find_eligible(PEER, entries.into_iter().rev()), None);
}

#[test]
fn command_that_is_expired_forged_or_out_of_range_is_not_eligible() {
    let create = |expiry| create_entry(Command { expiry, ..create_command(1, SET_ALTITUDE) }, None);
    assert_eq!(find_eligible(PEER, [create(FRAME)]), Some(1));
    let mut entry = create(FRAME - 1);
    assert_eq!(find_eligible(PEER, [entry.clone()]), None);
    entry.command.body.expiry = FRAME;
    assert_eq!(find_eligible(PEER, [entry.clone()]), None);
    entry.command.body.spec.value = f32::MAX.into();
    assert_eq!(find_eligible(Process::GATEWAY, [entry]), None);
}

#[test]
fn queue_evicts_its_oldest_entry_past_the_limit() {
    let max_count = 8 * MAX_IN_FLIGHT_COMMANDS as u64;
    for (entry_count, expected) in [(max_count, Some(1)), (max_count + 1, None)] {
        let successors = (2..=entry_count).map(|sequence| create_successor(sequence, None));
        let entries = [create_entry(create_command(1, RELEASE_CARGO), None)].into_iter().chain(successors);
        assert_eq!(find_eligible(Process::GATEWAY, entries), expected);
    }
}

#[test]
fn record_carries_a_setpoint_only_if_it_is_newer_than_the_parent_s_and_names_its_epoch() {
    for (sequence, epoch, expected) in [(6, EPOCH, true), (5, EPOCH, false), (4, EPOCH, false), (6, Epoch(901), false)]
    {
        let ((mut channel, mut process), mut computed) = (start_channel(), compute_record(None, FRAME - 1));
        computed.record.setpoint_history.sequences[2] = Sequence(5);
        let parent = Parent { digest: computed.digest, epoch, needs_reset: false };
        channel.parents.states.insert_computed(computed);
        let entry = create_entry(create_command(sequence, SET_ALTITUDE), None);
        process.deliver_message(&mut channel, PEER, Message::Entry(entry));
        assert_eq!(channel.find_setpoint(parent).is_some(), expected, "sequence {sequence}, epoch {epoch}");
    }
}

#[test]
fn p3_only_a_setpoint_follows_the_parent_s_last_setpoint_without_its_receipt() {
    for (action, last_sequence, expected) in
        [(SET_ALTITUDE, 5, true), (SET_ALTITUDE, 4, false), (RELEASE_CARGO, 5, false)]
    {
        let (mut channel, mut process) = start_channel();
        let entry = create_entry(Command { predecessor: Some(Sequence(5)), ..create_command(6, action) }, None);
        process.deliver_message(&mut channel, PEER, Message::Entry(entry));
        assert_eq!(channel.commands.find_setpoint(FRAME, Sequence(last_sequence)).is_some(), expected, "{action}");
        assert_eq!(channel.commands.find_eligible(FRAME), None);
    }
}

#[test]
fn entry_is_not_taken_from_a_sensor_which_has_no_rate_limit() {
    let (mut channel, mut process) = start_channel();
    let entry = create_entry(create_command(1, RELEASE_CARGO), None);
    process.deliver_message(&mut channel, Process::SENSORS[0], Message::Entry(entry));
    assert_eq!(channel.commands.find_eligible(FRAME), None);
}

#[test]
fn peer_that_relays_a_settled_command_gets_its_receipt() {
    for (sequence, expected) in [(1, &[][..]), (2, &[(2, Outcome::Closed)])] {
        let (mut channel, mut process) = start_channel();
        process.deliver_message(
            &mut channel,
            Process::CARGO,
            Message::Entry(create_successor(2, Some(Outcome::Closed))),
        );
        process.deliver_message(&mut channel, PEER, Message::Entry(create_successor(sequence, None)));
        assert_eq!(process.take_receipts(PEER), expected);
    }
}

#[test]
fn command_is_agreed_only_if_both_peers_have_relayed_it() {
    let ((mut channel, mut process), entry) = (start_channel(), create_successor(1, None));
    for (peer, expected) in [(PEER, false), (Process::CHANNELS[2], true)] {
        process.deliver_message(&mut channel, peer, Message::Entry(entry.clone()));
        assert_eq!(channel.commands.is_agreed(&entry.command), expected);
    }
}

#[test]
fn withdrawn_command_is_not_bound_and_only_a_setpoint_follows_it_without_a_release() {
    for (first, second, is_skipped) in
        [(SET_ALTITUDE, SET_ALTITUDE, true), (RELEASE_CARGO, SET_ALTITUDE, false), (SET_ALTITUDE, RELEASE_CARGO, false)]
    {
        let (mut channel, mut process) = start_channel();
        let successor = Command { predecessor: Some(Sequence(1)), ..create_command(2, second) };
        for command in [create_command(1, first), successor] {
            process.deliver_message(&mut channel, PEER, Message::Entry(create_entry(command, None)));
        }
        for (sender, is_withdrawn, frame) in [(PEER, false, FRAME + 1), (Process::GATEWAY, true, FRAME + 10)] {
            process.take_messages(Process::GATEWAY);
            process.set_frame(frame);
            process.deliver_message(&mut channel, sender, Message::Withdrawal(vec![Sequence(1)]));
            let messages = process.take_messages(Process::GATEWAY);
            let is_bound = messages.iter().any(|message| matches!(message, Message::Binding(_)))
                || channel.commands.find_setpoint(frame, Sequence(0)).is_some_and(|next| next.body.sequence.0 == 1);
            assert_eq!(is_bound, !is_withdrawn);
            assert_eq!(messages.contains(&Message::ReceiptOverdue(Sequence(1))), is_withdrawn);
        }
        let setpoint = channel.commands.find_setpoint(FRAME, Sequence(0)).map(|command| command.body.sequence);
        assert_eq!(setpoint, is_skipped.then_some(Sequence(2)), "{first}, {second}");
    }
}

#[test]
fn setpoint_fails_without_a_binding_when_the_law_overruns_with_it_twice_in_a_row() {
    for (durations_ms, binding_count, has_failed) in [([30, 30, 30], 0, true), ([30, 15, 30], 1, false)] {
        let (mut channel, mut process) = start_channel();
        let entry = create_entry(create_command(1, SET_ALTITUDE), None);
        process.deliver_message(&mut channel, PEER, Message::Entry(entry.clone()));
        for (index, duration_ms) in (0..).zip(durations_ms) {
            process.set_frame(FRAME + 2 * index);
            channel.commands.announce_binding(FRAME + 2 * index, entry.command.clone(), &mut process.create_context());
            process.now_ns += duration_ms * crate::MILLISECOND_NS;
            channel.poll(&mut process.create_context());
        }
        let messages = process.take_messages(Process::GATEWAY);
        assert_eq!(messages.iter().filter(|message| matches!(message, Message::Binding(_))).count(), binding_count);
        assert_eq!(messages.contains(&Message::SetpointFailed(Sequence(1))), has_failed);
    }
}

#[test]
fn law_that_continues_from_its_parent_gets_no_rollback() {
    for (issuer, expected) in [(Issuer::Operator(None), true), (Issuer::Rollback, false)] {
        let ((mut channel, mut process), computed) = (start_channel(), compute_record(None, FRAME - 1));
        let parent = Parent { digest: computed.digest, epoch: EPOCH, needs_reset: false };
        channel.parents.states.insert_computed(computed);
        channel.failed_epoch = Some(EPOCH);
        let origin = Origin { received_at_ms: 0, issued_at_ms: None, ttl_ms: 1000, issuer, position: None };
        let ancestry = Ancestry::ParentAndOrigin(PARENT, Box::new(origin));
        let entry = create_entry(Command { ancestry, ..create_command(6, SET_ALTITUDE) }, None);
        process.deliver_message(&mut channel, PEER, Message::Entry(entry));
        assert_eq!(channel.find_setpoint(parent).is_some(), expected);
    }
}
