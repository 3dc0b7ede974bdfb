//! The rules of the simulated devices, under virtual time.

use gerrow_airframe::SimulatedAirframe;
use gerrow_law::create_reference_law;
use gerrow_law::driver::ExecutionStatus::{self, Executed, NotExecuted, Unknown};
use gerrow_law::driver::{Closure, DiscreteActuation, DiscreteOperation, DiscreteRequest, Mark, RequestId};
use gerrow_record::{FRAME_NS, Frame, Process, Sequence};

/// The end of frame 15, for a command that is bound to frame 10.
const DEADLINE_NS: i64 = 16 * FRAME_NS;

struct Cargo {
    airframe: SimulatedAirframe,
    request_count: u64,
}

impl Cargo {
    fn new() -> Self {
        Self { airframe: create_airframe(), request_count: 0 }
    }

    fn create_request(&mut self, boot: u8, sequence: u64, operation: DiscreteOperation) -> DiscreteRequest {
        self.request_count += 1;
        let id = RequestId { boot: [boot; 8], number: self.request_count };
        DiscreteRequest { id, sequence: Sequence(sequence), operation }
    }

    fn query_device(&mut self, boot: u8, sequence: u64, command_boot: u8) -> (ExecutionStatus, u64) {
        let stale_query =
            DiscreteOperation::Query { command_boot: [0; 8], actuated_through: Sequence(0), fencing_token: u64::MAX };
        let token_request = self.create_request(boot, 0, stale_query);
        let fencing_token = self.airframe.handle_request(Process::CARGO, &token_request, 0).fencing_token;
        let query =
            DiscreteOperation::Query { command_boot: [command_boot; 8], actuated_through: Sequence(0), fencing_token };
        let request = self.create_request(boot, sequence, query);
        let reply = self.airframe.handle_request(Process::CARGO, &request, 0);
        assert_eq!(
            self.airframe.handle_request(Process::CARGO, &request, 0),
            reply,
            "a retransmission changes nothing"
        );
        (reply.status, reply.fencing_token)
    }

    /// Passes on a request of the gateway, which closes `closed` if that is given.
    fn request_mark(&mut self, boot: u8, closed: Option<u64>) {
        let fencing_token = self.query_device(boot, 0, boot).1;
        let mark = closed.map(|sequence| Mark { sequence: Sequence(sequence), digest: gerrow_record::Digest([1; 16]) });
        let closure = mark.map(|mark| Closure { fencing_token, mark, deadline_ns: i64::MAX });
        let request = self.create_request(boot, 0, DiscreteOperation::Mark(closure));
        self.airframe.handle_request(Process::CARGO, &request, 0);
    }

    fn prepare_release(&mut self, boot: u8, sequence: u64) -> DiscreteRequest {
        let actuation = DiscreteActuation {
            digest: gerrow_record::Digest([1; 16]),
            fencing_token: self.query_device(boot, sequence, boot).1,
            command_id: sequence.to_string(),
            action: "release-cargo".to_owned(),
            bound_frame: Frame(10),
            last_frame: Frame(15),
            deadline_ns: DEADLINE_NS,
        };
        self.create_request(boot, sequence, DiscreteOperation::Execute(actuation))
    }

    /// Returns the number of effects.
    fn deliver_request(&mut self, request: &DiscreteRequest, arrival_ns: i64) -> usize {
        self.airframe.handle_request(Process::CARGO, request, arrival_ns);
        self.airframe.confirm_effect(false);
        self.airframe.take_events().count()
    }

    fn release_cargo(&mut self, boot: u8, sequence: u64, arrival_ns: i64) -> usize {
        let request = self.prepare_release(boot, sequence);
        self.deliver_request(&request, arrival_ns)
    }
}

fn create_airframe() -> SimulatedAirframe {
    SimulatedAirframe::new(create_reference_law().get_description(), 1, 0, Frame(0)).unwrap()
}

#[test]
fn p2_p3_sequence_number_executes_once_in_order_and_before_its_deadline() {
    let mut cargo = Cargo::new();
    assert_eq!(cargo.release_cargo(1, 5, DEADLINE_NS), 0);
    assert_eq!(cargo.release_cargo(1, 5, 12 * FRAME_NS), 1);
    assert_eq!([5, 4, 6].map(|sequence| cargo.release_cargo(2, sequence, DEADLINE_NS - 1)), [0, 0, 1]);
    for (sequence, frame) in [(5, 12), (6, 15)] {
        let expected = Executed { bound_frame: Frame(10), executed_frame: Frame(frame) };
        assert_eq!(cargo.query_device(3, sequence, 1).0, expected);
    }
}

#[test]
fn p2_query_fences_an_actuation_in_flight() {
    for querying_boot in [1, 2] {
        let mut cargo = Cargo::new();
        let delayed = cargo.prepare_release(1, 5);
        assert_eq!(cargo.query_device(querying_boot, 5, 1).0, NotExecuted);
        assert_eq!(cargo.deliver_request(&delayed, DEADLINE_NS - 1), 0);
    }
}

#[test]
fn p2_evicted_execution_is_unknown_and_never_repeated() {
    let mut cargo = Cargo::new();
    assert_eq!((1..=65).map(|index| cargo.release_cargo(1, 2 * index, DEADLINE_NS - 1)).sum::<usize>(), 65);
    assert_eq!([2, 3].map(|sequence| cargo.query_device(2, sequence, 1).0), [Unknown, NotExecuted]);
    assert_eq!(cargo.release_cargo(2, 2, DEADLINE_NS - 1), 0);
}

#[test]
fn p2_command_is_denied_after_any_number_of_restarts_of_its_actuator() {
    // The gateway's last request came through boot 11. Before its first command it closes nothing.
    for (closed, command_boot) in [(None, 11), (None, 14), (Some(4), 50)] {
        let mut cargo = Cargo::new();
        (1..=10).for_each(|boot| _ = cargo.query_device(boot, 0, boot));
        cargo.request_mark(11, closed);
        (12..100).for_each(|boot| _ = cargo.query_device(boot, 0, boot));
        assert_eq!(cargo.query_device(99, 5, command_boot).0, NotExecuted);
        assert_eq!(cargo.query_device(99, 4, 50).0, Unknown, "it may be from before the device's memory");
        cargo.airframe.restart_discrete_devices(Some(cargo.airframe.back_up_discrete_devices()), 1 << 32);
        assert_eq!(cargo.query_device(99, 5, command_boot).0, Unknown);
    }
}

#[test]
fn p2_commands_in_flight_at_a_restart_of_their_actuator_outlive_any_number_of_later_executions() {
    let mut cargo = Cargo::new();
    assert_eq!([3, 5].map(|sequence| cargo.release_cargo(1, sequence, 12 * FRAME_NS)), [1, 1]);
    assert!((7..500).all(|sequence| cargo.release_cargo(2, sequence, 12 * FRAME_NS) == 1));
    let executed = Executed { bound_frame: Frame(10), executed_frame: Frame(12) };
    let statuses = [3, 5, 6, 7].map(|sequence| cargo.query_device(2, sequence, 1).0);
    assert_eq!(statuses, [Unknown, executed, NotExecuted, Unknown]);
}

/// An expected failure: see journal/bug-011-actuator-restarts-leave-unknown.md.
#[test]
#[should_panic = "the command is unknown"]
fn p2_first_command_is_denied_after_four_restarts_that_the_gateway_saw_and_four_that_it_missed() {
    let mut cargo = Cargo::new();
    cargo.request_mark(1, None);
    (2..=9).for_each(|boot| _ = cargo.query_device(boot, 0, boot));
    assert_eq!(cargo.query_device(9, 5, 5).0, NotExecuted, "the command is unknown");
}

/// An expected failure: see journal/bug-104-evicted-execution-stays-unknown.md.
#[test]
#[should_panic = "the command is unknown"]
fn p2_execution_without_a_receipt_outlives_three_more_restarts_and_64_executions() {
    let mut cargo = Cargo::new();
    assert!((1..=5).all(|boot| cargo.release_cargo(boot, boot.into(), 12 * FRAME_NS) == 1));
    assert!((6..70).all(|sequence| cargo.release_cargo(5, sequence, 12 * FRAME_NS) == 1));
    assert_ne!(cargo.query_device(5, 1, 1).0, Unknown, "the command is unknown");
}
