//! P2 and P3: when a discrete actuator passes a command to its device, and which receipt it signs.

use gerrow_law::driver::{DiscreteOperation, DiscreteReply, ExecutionStatus};
use gerrow_record::CommandAction::{CutFuelValve, ReleaseCargo, SetAltitude};
use gerrow_record::{Frame, Process, Sequence};

use super::DiscreteActuator;
use super::ledger::Ledger;
use crate::fixtures::*;
use crate::message::{Binding, Command, CommandDelivery, Message, Outcome};
use crate::node::Actuation;
use crate::role::Machine;

fn create_delivery(frame: Frame, channel_count: usize) -> Message {
    let command = sign_command(create_command(1, ReleaseCargo));
    let tags = Process::CHANNELS.map(|channel| {
        (channel.get_index() < channel_count).then(|| Binding::new(get_keys(channel), frame, command.clone()).tag)
    });
    Message::CommandDelivery(CommandDelivery { frame, command, tags })
}

/// Returns the deadline of the actuation that `message` causes.
fn find_deadline_ns(sender: Process, message: Message) -> Option<i64> {
    let mut actuator = DiscreteActuator::new(&create_config(Process::CARGO));
    let mut process = TestProcess::new(Process::CARGO);
    process.deliver_message(&mut actuator, sender, message);
    actuator.handle_synced(1);
    run_device(&mut actuator, &mut process)
}

/// Replies to each query that nothing has executed, and returns the deadline of the first actuation.
fn run_device(actuator: &mut DiscreteActuator, process: &mut TestProcess) -> Option<i64> {
    loop {
        let Actuation::Discrete(request) = process.take_actuations().pop()? else { unreachable!() };
        if matches!(request.operation, DiscreteOperation::Execute(_)) {
            return Actuation::Discrete(request).get_deadline_mut().copied();
        }
        let status = ExecutionStatus::NotExecuted;
        let reply = DiscreteReply { id: request.id, status, fencing_token: 1, last_sequence: None };
        actuator.handle_device_reply(reply, &mut process.create_context());
        actuator.poll(&mut process.create_context());
    }
}

#[test]
fn command_is_actuated_only_with_two_bindings_from_a_controller_within_its_window() {
    let controller = Process::CONTROLLERS[0];
    assert_eq!(find_deadline_ns(controller, create_delivery(FRAME - 5, 2)), Some((FRAME + 1).get_start_ns()));
    assert_eq!(find_deadline_ns(controller, create_delivery(FRAME - 6, 2)), None);
    assert_eq!(find_deadline_ns(controller, create_delivery(FRAME + 1, 2)), None);
    assert_eq!(find_deadline_ns(controller, create_delivery(FRAME, 1)), None);
    assert_eq!(find_deadline_ns(Process::CHANNELS[0], create_delivery(FRAME, 2)), None);
}

#[test]
fn only_the_gateway_closes_a_command_and_a_channel_s_inquiry_is_ignored() {
    for (sender, actuator_boot, is_closed) in [
        (Process::GATEWAY, BOOT, true),
        (Process::CONTROLLERS[0], BOOT, false),
        (Process::CHANNELS[0], Default::default(), false),
    ] {
        let mut actuator = DiscreteActuator::new(&create_config(Process::CARGO));
        let mut process = TestProcess::new(Process::CARGO);
        let command = sign_command(Command { actuator_boot, ..create_command(1, ReleaseCargo) });
        process.deliver_message(&mut actuator, sender, Message::Inquiry { command, close: true });
        assert_eq!(process.take_receipts(Process::GATEWAY), is_closed.then_some((1, Outcome::Closed)).as_slice());
        let [Actuation::Discrete(query)] = &process.take_actuations()[..] else { panic!("expected one query") };
        assert_eq!(query.sequence.0, 0, "the inquiry of {sender} reached the device");
    }
}

#[test]
fn executed_id_is_a_duplicate_only_with_the_same_action() {
    let (mut ledger, mut process) = (Ledger::new(&create_config(Process::CARGO)), TestProcess::new(Process::CARGO));
    let executed = sign_command(create_command(1, ReleaseCargo));
    ledger.issue_receipt(executed, create_execution(FRAME), &mut process.create_context());
    let duplicate = Outcome::Duplicate { bound_frame: FRAME, executed_frame: FRAME };
    for (action, expected) in [(ReleaseCargo, duplicate), (CutFuelValve, Outcome::Closed)] {
        let resubmission = Command { spec: create_spec("1", action), ..create_command(2, action) };
        assert_eq!(ledger.find_outcome(&resubmission, false), Some(expected));
    }
}

#[test]
fn execution_closes_every_earlier_command() {
    let (mut ledger, mut process) = (Ledger::new(&create_config(Process::CARGO)), TestProcess::new(Process::CARGO));
    let executed = sign_command(create_command(5, ReleaseCargo));
    ledger.issue_receipt(executed, create_execution(FRAME), &mut process.create_context());
    let outcomes = [4, 6].map(|sequence| ledger.find_outcome(&create_command(sequence, ReleaseCargo), false));
    assert_eq!(outcomes, [Some(Outcome::Closed), None]);
}

#[test]
fn command_needs_the_gateway_s_signature_for_this_actuator_even_if_its_sequence_number_is_logged() {
    let (mut ledger, mut process) = (Ledger::new(&create_config(Process::CARGO)), TestProcess::new(Process::CARGO));
    let (context, command) = (&mut process.create_context(), sign_command(create_command(1, ReleaseCargo)));
    ledger.log.append_entry(create_entry(command.body.clone(), None), context.outbox);
    ledger.mark_gap(Sequence(2), context);
    let gap_marker = ledger.log.get_entry(Sequence(2)).unwrap().command.clone();
    assert_eq!(gap_marker.get_actuator(), Process::CARGO);
    let mut forged = command.clone();
    forged.body.expiry = FRAME + 100;
    let commands = [command, forged, gap_marker, sign_command(create_command(3, CutFuelValve))];
    let results = commands.map(|command| ledger.verify_command(Process::CONTROLLERS[0], &command, context));
    assert_eq!(results, [true, false, false, false]);
}

#[test]
fn binding_covers_the_frame_and_the_command() {
    let Message::CommandDelivery(delivery) = create_delivery(FRAME - 1, 3) else { unreachable!() };
    let command = sign_command(create_command(2, ReleaseCargo));
    for forged in [CommandDelivery { frame: FRAME, ..delivery.clone() }, CommandDelivery { command, ..delivery }] {
        assert_eq!(find_deadline_ns(Process::CONTROLLERS[0], Message::CommandDelivery(forged)), None);
    }
}

#[test]
fn log_is_not_served_before_the_device_has_reported_its_last_sequence_number() {
    let mut actuator = DiscreteActuator::new(&create_config(Process::CARGO));
    let mut process = TestProcess::new(Process::CARGO);
    process.deliver_message(&mut actuator, Process::GATEWAY, Message::LogRequest(Default::default()));
    assert_eq!(process.take_messages(Process::GATEWAY), []);
}

#[test]
fn setpoint_s_receipt_is_served_only_if_a_lane_sent_it_and_nothing_stronger_is_known() {
    let mut actuator = DiscreteActuator::new(&create_config(Process::CARGO));
    let mut process = TestProcess::new(Process::CARGO);
    let create = |outcome| create_entry(create_command(1, SetAltitude), Some(outcome));
    for (sender, outcome) in [
        (Process::SURFACES, Outcome::Closed),
        (Process::SURFACES, Outcome::Indeterminate),
        (Process::CONTROLLERS[0], Outcome::Failed),
    ] {
        process.deliver_message(&mut actuator, sender, Message::Entry(create(outcome)));
    }
    assert_eq!(run_device(&mut actuator, &mut process), None);
    process.deliver_message(&mut actuator, Process::GATEWAY, Message::LogRequest(Default::default()));
    let [Message::LogPage(page)] = &process.take_messages(Process::GATEWAY)[..] else { panic!("expected one page") };
    assert_eq!(page.entries[..], [create(Outcome::Closed)]);
}
