//! P2 and P3: when a discrete actuator passes a command to its device, and which receipt it signs.

use gerrow_law::driver::{DiscreteOperation, DiscreteReply, ExecutionStatus};
use gerrow_record::CommandAction::{CutFuelValve, ReleaseCargo};
use gerrow_record::{Frame, Process};

use super::DiscreteActuator;
use crate::context::Machine;
use crate::fixtures::*;
use crate::message::{Binding, Command, CommandDelivery, Incarnation, Message, Outcome, SignedCommand};
use crate::node::Actuation;

fn create_delivery(frame: Frame, channel_count: usize) -> Message {
    bind_command(sign_command(create_command(1, ReleaseCargo)), frame, channel_count)
}

fn bind_command(command: SignedCommand, frame: Frame, channel_count: usize) -> Message {
    let tags = Process::CHANNELS.map(|channel| {
        (channel.get_index() < channel_count).then(|| Binding::new(get_keys(channel), frame, command.clone()).tag)
    });
    Message::CommandDelivery(CommandDelivery { frame, command, tags })
}

/// Returns the deadline of the actuation that `message` causes.
fn find_deadline_ns(sender: Process, message: Message) -> Option<i64> {
    let mut actuator = DiscreteActuator::default();
    let mut process = TestProcess::new(Process::CARGO);
    process.deliver_message(&mut actuator, sender, message);
    run_device(&mut actuator, &mut process, ExecutionStatus::NotExecuted)
}

/// Replies to each query with `status`, and returns the deadline of the first actuation.
fn run_device(actuator: &mut DiscreteActuator, process: &mut TestProcess, status: ExecutionStatus) -> Option<i64> {
    loop {
        let Actuation::Discrete(request) = process.take_actuations().pop()? else { unreachable!() };
        if matches!(request.operation, DiscreteOperation::Execute(_)) {
            return Actuation::Discrete(request).get_deadline_mut().copied();
        }
        let reply = DiscreteReply { id: request.id, status, fencing_token: 1, mark: None, is_mark_unproven: false };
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
fn p2_rate_limit_drops_no_first_delivery_inside_its_window() {
    let controller = Process::CONTROLLERS[0];
    for (bound_frame, expected) in [(FRAME, true), (FRAME - 6, false)] {
        let (mut actuator, mut process) = (DiscreteActuator::default(), TestProcess::new(Process::CARGO));
        while process.create_context().admit_costly_operation(controller) {}
        // A command for an earlier boot is queried even outside its window, once its signature is verified.
        let command = sign_command(Command { incarnation: Default::default(), ..create_command(1, ReleaseCargo) });
        process.deliver_message(&mut actuator, controller, bind_command(command, bound_frame, 2));
        let [Actuation::Discrete(query)] = &process.take_actuations()[..] else { panic!("expected one query") };
        assert_eq!(query.sequence.0 == 1, expected, "bound_frame {bound_frame}");
    }
}

#[test]
fn only_the_gateway_closes_a_command_and_a_channel_s_inquiry_is_ignored() {
    for (sender, incarnation, is_closed) in [
        (Process::GATEWAY, INCARNATION, true),
        (Process::CONTROLLERS[0], INCARNATION, false),
        (Process::CHANNELS[0], Default::default(), false),
    ] {
        let mut actuator = DiscreteActuator::default();
        let mut process = TestProcess::new(Process::CARGO);
        let command = sign_command(Command { incarnation, ..create_command(1, ReleaseCargo) });
        process.deliver_message(&mut actuator, sender, Message::Inquiry { command, close: true });
        assert_eq!(process.take_receipts(Process::GATEWAY), is_closed.then_some((1, Outcome::Closed)).as_slice());
        let [Actuation::Discrete(query)] = &process.take_actuations()[..] else { panic!("expected one query") };
        assert_eq!(query.sequence.0, 0, "the inquiry of {sender} reached the device");
    }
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
fn command_needs_the_gateway_s_signature_for_this_actuator() {
    let mut forged = sign_command(create_command(1, ReleaseCargo));
    forged.body.expiry = FRAME + 100;
    let probe = SignedCommand::create_probe(create_command(1, ReleaseCargo), 0);
    for command in [forged, probe, sign_command(create_command(1, CutFuelValve))] {
        assert_eq!(find_deadline_ns(Process::CONTROLLERS[0], bind_command(command, FRAME, 3)), None);
    }
}

#[test]
fn execution_closes_every_earlier_command_and_replaces_the_closure_for_an_earlier_boot() {
    let (mut actuator, mut process) = (DiscreteActuator::default(), TestProcess::new(Process::CARGO));
    let old = Command { incarnation: Default::default(), ..create_command(5, ReleaseCargo) };
    let executed = ExecutionStatus::Executed { bound_frame: FRAME, executed_frame: FRAME };
    let mut inquire = |command: Command, status| {
        process.deliver_message(
            &mut actuator,
            Process::GATEWAY,
            Message::Inquiry { command: sign_command(command), close: false },
        );
        run_device(&mut actuator, &mut process, status);
        process.take_receipts(Process::GATEWAY)
    };
    assert_eq!(inquire(old.clone(), ExecutionStatus::NotExecuted), [(5, Outcome::Closed)]);
    let other_boot = Command { incarnation: Incarnation([1; 8]), ..old.clone() };
    assert_eq!(inquire(other_boot, executed), [(5, create_execution(FRAME))]);
    assert_eq!(inquire(old, executed), [(5, create_execution(FRAME))]);
    assert_eq!(inquire(create_command(4, ReleaseCargo), ExecutionStatus::NotExecuted), [(4, Outcome::Closed)]);
    assert_eq!(inquire(create_command(6, ReleaseCargo), ExecutionStatus::NotExecuted), []);
}

#[test]
fn device_is_silent_after_about_3_s_of_requests_until_it_replies() {
    let (mut actuator, mut process) = (DiscreteActuator::default(), TestProcess::new(Process::CARGO));
    let silent_report = crate::message::RoleReport::DiscreteActuator { is_device_silent: true };
    let frame_count = (0..200).find(|&offset| {
        process.set_frame(FRAME + offset);
        actuator.poll(&mut process.create_context());
        actuator.create_report(FRAME + offset) == silent_report
    });
    assert!(matches!(frame_count, Some(130..=150)), "frame_count {frame_count:?}");
    run_device(&mut actuator, &mut process, ExecutionStatus::NotExecuted);
    assert_ne!(actuator.create_report(FRAME + 200), silent_report);
}
