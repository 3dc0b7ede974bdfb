//! Bug 1261: the commands of one batch and aircraft are one request.

use std::time::Duration;

use gerrow_record::CommandState::{Executed, Refused};
use gerrow_record::reference::{CUT_FUEL_VALVE, RELEASE_CARGO, RESTART_ENGINE, SET_HEADING};
use gerrow_record::{CommandAction, Process};

use super::fleet::TestFleet;
use crate::operation::{SubmitRequest, Target};

/// Returns a request for each of `actions`, with its index as the ID, and a fuel cut.
fn create_requests(fleet: &TestFleet, actions: &[CommandAction]) -> Vec<SubmitRequest> {
    let waiter = (Target { aircraft: 0, actuator: Process::FUEL }, Duration::from_millis(500));
    let requests = actions.iter().enumerate().map(|(index, &action)| {
        let mut request = fleet.create_request(0, &index.to_string(), action);
        request.batch_order.protective_waiter = Some(waiter);
        request
    });
    requests.chain([fleet.create_request(0, "cut", CUT_FUEL_VALVE)]).collect()
}

#[test]
fn rejections_share_one_hold_and_their_retries_do_not_undo_the_fuel_cut() {
    let mut fleet = TestFleet::start_flying(1);
    fleet.unreachable_process = Some((0, Process::CARGO));
    (0..500).for_each(|index| _ = fleet.submit_command(0, &format!("heading-{index}"), SET_HEADING));
    let requests = create_requests(&fleet, &[RESTART_ENGINE; 120]);
    let call = fleet.submit_sequence(requests, false);
    fleet.run_for_ms(520);
    let statuses = call.take_sequence_statuses().unwrap();
    assert_eq!((statuses[0], statuses[119], statuses[120]), (200, 429, 200));
    fleet.run_for_ms(7000);
    fleet.submit_command(0, "119", RESTART_ENGINE);
    fleet.run_for_ms(1000);
    assert_eq!(["0", "cut", "119"].map(|id| fleet.get_state(id)), [Executed, Executed, Refused].map(Some));
}

#[test]
fn each_request_has_its_own_result_and_the_accepted_ones_keep_their_order() {
    let mut fleet = TestFleet::start_flying(1);
    let mut requests = create_requests(&fleet, &[SET_HEADING, RELEASE_CARGO, SET_HEADING]);
    requests[1].issued_at_ms = Some(i64::MAX as u64);
    requests.splice(1..1, [requests[0].clone(), fleet.create_request(0, "0", RELEASE_CARGO)]);
    for _ in 0..2 {
        let call = fleet.submit_sequence(requests.clone(), false);
        fleet.run_for_ms(1000);
        assert_eq!(call.take_sequence_statuses().unwrap(), [200, 200, 409, 400, 200, 200]);
    }
    assert!(["0", "2", "cut"].map(|id| fleet.find_row(id).unwrap().executed_frame.unwrap()).is_sorted());
}

#[test]
fn repetition_at_a_new_leader_accepts_no_command_behind_its_successor() {
    let mut fleet = TestFleet::start_flying(1);
    fleet.submit_command(0, "1", SET_HEADING);
    fleet.run_for_ms(100);
    let requests = create_requests(&fleet, &[RELEASE_CARGO, SET_HEADING, SET_HEADING]);
    let call = fleet.submit_sequence(requests, true);
    fleet.run_for_ms(1000);
    assert_eq!(call.take_sequence_statuses().unwrap(), [503, 200, 200, 200]);
    assert_eq!(["0", "cut"].map(|id| fleet.get_state(id)), [None, Some(Executed)]);
}

/// Bug 1521. The setpoints have taken every slot but the reserved ones.
#[test]
fn fuel_cut_supersedes_the_undated_engine_restarts_that_arrived_earlier_and_are_held() {
    let mut fleet = TestFleet::start_flying(1);
    let create_restart = |fleet: &TestFleet, id: &str| fleet.create_request(0, id, RESTART_ENGINE);
    (0..64).for_each(|index| _ = fleet.submit_command(0, &format!("first-{index}"), RESTART_ENGINE));
    fleet.submit_command(0, "single", RESTART_ENGINE);
    fleet.submit_sequence(vec![create_restart(&fleet, "held"), create_restart(&fleet, "behind-held")], false);
    fleet.run_for_ms(1);
    fleet.submit_sequence(vec![fleet.create_request(0, "cut", CUT_FUEL_VALVE), create_restart(&fleet, "next")], false);
    fleet.submit_command(0, "later", RESTART_ENGINE);
    fleet.run_for_ms(6000);
    assert_eq!(["single", "held", "behind-held"].map(|id| fleet.get_state(id)), [Some(Refused); 3]);
    assert_eq!(["cut", "next", "later"].map(|id| fleet.get_state(id)), [Some(Executed); 3]);
}

#[test]
fn submission_of_an_earlier_build_is_decoded() {
    let request = TestFleet::new(1).create_request(0, "cut", CUT_FUEL_VALVE);
    let bytes = postcard::to_stdvec(&request).unwrap();
    let decoded: SubmitRequest = postcard::from_bytes(bytes.strip_suffix(&[0, 0]).unwrap()).unwrap();
    assert_eq!(postcard::to_stdvec(&decoded).unwrap(), bytes);
}
