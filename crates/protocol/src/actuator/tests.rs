//! P2 and P3: when a discrete actuator passes a command to its device, and which receipt it signs.

use gerrow_devices::{DiscreteDevice, EffectResult, MemoryFreshness};
use gerrow_law::MemoryId;
use gerrow_law::discrete::DiscreteRequest;
use gerrow_record::reference::{CUT_FUEL_VALVE, RELEASE_CARGO};
use gerrow_record::{Frame, Process};

use super::DiscreteActuator;
use crate::config::BootId;
use crate::context::Machine;
use crate::fixtures::*;
use crate::message::{
    Binding, Command, CommandDelivery, Incarnation, Invalidation, Message, Outcome, RoleReport, SignedCommand,
};
use crate::node::Actuation;

fn create_delivery(frame: Frame, channel_count: usize) -> Message {
    bind_command(sign_command(create_command(1, RELEASE_CARGO)), frame, channel_count)
}

fn bind_command(command: SignedCommand, frame: Frame, channel_count: usize) -> Message {
    let tags = Process::CHANNELS.map(|channel| {
        (channel.get_index() < channel_count).then(|| Binding::new(get_keys(channel), frame, command.clone()).tag)
    });
    Message::CommandDelivery(CommandDelivery { frame, command, tags })
}

const CONTROLLER: Process = Process::CONTROLLERS[0];
const NEW_MEMORY: MemoryId = MemoryId([2; 8]);

/// The cargo actuator, with a device whose effects take no time.
struct Bench {
    actuator: DiscreteActuator,
    process: TestProcess,
    device: DiscreteDevice,
    /// The deadline of each effect so far.
    deadlines_ns: Vec<i64>,
}

impl Bench {
    fn new() -> Self {
        let device = DiscreteDevice::start(None, MemoryFreshness::Unproven, MemoryId(INCARNATION.0));
        Self {
            actuator: Default::default(),
            process: TestProcess::new(Process::CARGO),
            device,
            deadlines_ns: Vec::new(),
        }
    }

    fn take_requests(&mut self) -> Vec<DiscreteRequest> {
        let get_request =
            |actuation| if let Actuation::Discrete(request) = actuation { request } else { unreachable!() };
        self.process.take_actuations().into_iter().map(get_request).collect()
    }

    fn answer_request(&mut self, request: &DiscreteRequest) {
        if let Some(actuation) = self.device.handle_request(request, 0) {
            self.deadlines_ns.push(actuation.deadline_ns);
            self.device.finish_effect(EffectResult::Applied(FRAME));
        }
        self.actuator.handle_device_reply(self.device.create_reply(request), &mut self.process.create_context());
        self.actuator.poll(&mut self.process.create_context());
    }

    /// Returns the receipts that the gateway gets until the device has answered every request.
    fn send_message(&mut self, sender: Process, message: Message) -> Vec<(u64, Outcome)> {
        self.process.deliver_message(&mut self.actuator, sender, message);
        loop {
            let requests = self.take_requests();
            if requests.is_empty() {
                return self.process.take_receipts(Process::GATEWAY);
            }
            requests.iter().for_each(|request| self.answer_request(request));
        }
    }

    fn invalidate_command(&mut self, sole_boot: Option<BootId>) -> Vec<(u64, Outcome)> {
        self.send_message(Process::GATEWAY, create_inquiry(Some(Invalidation { sole_boot })))
    }
}

fn create_inquiry(invalidation: Option<Invalidation>) -> Message {
    Message::Inquiry { command: sign_command(create_command(1, RELEASE_CARGO)), invalidation }
}

/// Returns the deadline of the actuation that `message` causes.
fn find_deadline_ns(sender: Process, message: Message) -> Option<i64> {
    let mut bench = Bench::new();
    bench.send_message(sender, message);
    bench.deadlines_ns.pop()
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
        let mut bench = Bench::new();
        while bench.process.create_context().admit_costly_operation(controller) {}
        bench.process.deliver_message(&mut bench.actuator, controller, create_delivery(bound_frame, 2));
        let is_queried = bench.take_requests().iter().any(|request| request.sequence.0 == 1);
        assert_eq!(is_queried, expected, "bound_frame {bound_frame}");
    }
}

#[test]
fn p2_only_the_gateway_invalidates_a_command_and_that_outlasts_the_actuator() {
    for (sender, is_invalidated) in [(Process::GATEWAY, true), (CONTROLLER, false), (Process::CHANNELS[0], false)] {
        let mut bench = Bench::new();
        let receipts = bench.send_message(sender, create_inquiry(Some(Invalidation::default())));
        assert_eq!(receipts, is_invalidated.then_some((1, Outcome::Closed)).as_slice());
        bench.actuator = DiscreteActuator::default();
        bench.send_message(CONTROLLER, create_delivery(FRAME, 2));
        assert_eq!(bench.deadlines_ns.is_empty(), is_invalidated, "{sender}");
    }
}

#[test]
fn binding_covers_the_frame_and_the_command() {
    let Message::CommandDelivery(delivery) = create_delivery(FRAME - 1, 3) else { unreachable!() };
    let command = sign_command(create_command(2, RELEASE_CARGO));
    for forged in [CommandDelivery { frame: FRAME, ..delivery.clone() }, CommandDelivery { command, ..delivery }] {
        assert_eq!(find_deadline_ns(Process::CONTROLLERS[0], Message::CommandDelivery(forged)), None);
    }
}

#[test]
fn command_needs_the_gateway_s_signature_for_this_actuator() {
    let mut forged = sign_command(create_command(1, RELEASE_CARGO));
    forged.body.expiry = FRAME + 100;
    let probe = SignedCommand::create_probe(create_command(1, RELEASE_CARGO), 0);
    for command in [forged, probe, sign_command(create_command(1, CUT_FUEL_VALVE))] {
        assert_eq!(find_deadline_ns(Process::CONTROLLERS[0], bind_command(command, FRAME, 3)), None);
    }
}

#[test]
fn p2_denial_for_a_sealed_memory_is_not_repeated_after_the_next_memory_s_effect() {
    let mut bench = Bench::new();
    bench.device = DiscreteDevice::start(Some(bench.device.seal_memory()), MemoryFreshness::Unproven, NEW_MEMORY);
    assert_eq!(bench.invalidate_command(None), [(1, Outcome::Closed)]);
    let renewed = sign_command(Command { incarnation: Incarnation(NEW_MEMORY.0), ..create_command(1, RELEASE_CARGO) });
    assert_eq!(bench.send_message(CONTROLLER, bind_command(renewed, FRAME, 2)), []);
    assert_eq!(bench.invalidate_command(None), []);
    assert_eq!(bench.invalidate_command(None), [(1, Outcome::Applied { bound_frame: FRAME, executed_frame: FRAME })]);
}

#[test]
fn p2_command_of_a_lost_memory_is_denied_only_by_its_sole_boot_that_never_actuated_it() {
    for (sole_boot, is_actuated, expected) in [
        (Some(BOOT), false, Outcome::Closed),
        (Some(BOOT), true, Outcome::Indeterminate),
        (Some(BootId([9; 8])), false, Outcome::Indeterminate),
        (None, false, Outcome::Indeterminate),
    ] {
        let mut bench = Bench::new();
        if is_actuated {
            bench.send_message(CONTROLLER, create_delivery(FRAME, 2));
        }
        bench.device = DiscreteDevice::start(None, MemoryFreshness::Unproven, NEW_MEMORY);
        assert_eq!(bench.send_message(CONTROLLER, create_delivery(FRAME, 2)), []);
        assert_eq!(bench.invalidate_command(sole_boot).last(), Some(&(1, expected)), "{sole_boot:?}, {is_actuated}");
    }
}

#[test]
fn delayed_reply_does_not_bring_back_an_earlier_memory_id() {
    let mut bench = Bench::new();
    bench.process.deliver_message(&mut bench.actuator, Process::GATEWAY, create_inquiry(None));
    let [first, second] = &bench.take_requests()[..] else { panic!("expected two queries") };
    let delayed = bench.device.create_reply(second);
    bench.device = DiscreteDevice::start(None, MemoryFreshness::Unproven, NEW_MEMORY);
    bench.answer_request(first);
    bench.actuator.handle_device_reply(delayed, &mut bench.process.create_context());
    let expected = RoleReport::DiscreteActuator { memory_id: Some(NEW_MEMORY), is_device_silent: false };
    assert_eq!(bench.actuator.create_report(FRAME), expected);
}

#[test]
fn device_is_silent_after_about_3_s_of_requests_until_it_replies() {
    let mut bench = Bench::new();
    let silent_report = RoleReport::DiscreteActuator { memory_id: None, is_device_silent: true };
    let frame_count = (0..200).find(|&offset| {
        bench.process.set_frame(FRAME + offset);
        bench.actuator.poll(&mut bench.process.create_context());
        bench.actuator.create_report(FRAME + offset) == silent_report
    });
    assert!(matches!(frame_count, Some(130..=150)), "frame_count {frame_count:?}");
    let request = bench.take_requests().remove(0);
    bench.answer_request(&request);
    assert!(matches!(
        bench.actuator.create_report(FRAME),
        RoleReport::DiscreteActuator { is_device_silent: false, .. }
    ));
}
