mod fleet;
mod sequences;

use std::time::Duration;

use gerrow_api::ApiError;
use gerrow_record::CommandState::{Executed, Refused};
use gerrow_record::reference::{CUT_FUEL_VALVE, RELEASE_CARGO, RESTART_ENGINE, SET_HEADING};
use gerrow_record::{Process, RejectionCause};
use gerrow_uplink::JournalId;

use self::fleet::{JOURNAL_ID, TestFleet};
use crate::operation::{BatchOrder, MAX_OVERTAKEN_IDS, Operation, Reply, SubmitRequest, Target};

const EARLIER_JOURNAL_ID: JournalId = JournalId(6);

/// Bug 622. The journal commits about 330 commands a second, and gets 8,000 at once.
#[test]
fn overload_is_refused_at_admission_and_every_admitted_command_executes() {
    let mut fleet = TestFleet::start_flying(1000);
    fleet.write_duration_ns = 750_000;
    let calls =
        Vec::from_iter((0..8000).map(|index| fleet.submit_command(index % 1000, &index.to_string(), SET_HEADING)));
    fleet.run_for_ms(100);
    fleet.submit_command(999, "cut", CUT_FUEL_VALVE);
    fleet.run_for_ms(2200);
    assert_eq!(fleet.get_state("cut"), Some(Executed));
    let get_frame = |id| fleet.find_row(id).unwrap().executed_frame.unwrap();
    assert!(get_frame("999") < get_frame("7999") && get_frame("7999") < get_frame("cut"));

    fleet.run_for_ms(6000);
    let statuses = Vec::from_iter(calls.iter().map(|call| call.take_status().unwrap()));
    let [accepted_count, refused_count] =
        [200, 429].map(|expected| statuses.iter().filter(|&&status| status == expected).count());
    assert!(accepted_count >= 1600 && accepted_count + refused_count == 8000, "{accepted_count}, {refused_count}");
    assert_eq!(fleet.count_rows(), (accepted_count + 1, accepted_count + 1));
}

#[test]
fn requests_for_a_full_queue_wait_for_slots_in_their_order() {
    let mut fleet = TestFleet::start_flying(1);
    let calls = Vec::from_iter((0..300).map(|index| fleet.submit_command(0, &index.to_string(), SET_HEADING)));
    fleet.run_for_ms(6000);
    let expected_statuses = Vec::from_iter((0..300).map(|index| Some(if index < 64 + 192 { 200 } else { 429 })));
    assert_eq!(Vec::from_iter(calls.iter().map(|call| call.take_status())), expected_statuses);
    assert!((0..256).map(|index| fleet.find_row(&index.to_string()).unwrap().executed_frame.unwrap()).is_sorted());
}

/// Bugs 25, 435 and 580.
#[test]
fn only_the_current_prefix_passes_a_gap_and_the_aircraft_is_listed_as_incomplete() {
    let mut fleet = TestFleet::new(2);
    fleet.unreachable_process = Some((1, Process::CARGO));
    let ids = [format!("{JOURNAL_ID}-a"), format!("{EARLIER_JOURNAL_ID}-a"), "a".into()];
    let [current, earlier, chosen] = ids.each_ref().map(|id| fleet.submit_command(1, id, RELEASE_CARGO));
    fleet.run_for_ms(500);
    assert_eq!([&current, &earlier, &chosen].map(|call| call.take_status()), [Some(200), None, None]);
    fleet.run_for_ms(5000);
    for (call, id) in [earlier, chosen].iter().zip(&ids[1..]) {
        let Some(Err(ApiError::UnprovenId { id_prefix, .. })) = call.take_reply() else {
            panic!("{id} is not unproven")
        };
        assert_eq!((id_prefix, fleet.get_state(id)), (JOURNAL_ID.format_id_prefix(), None));
    }

    let list_incomplete_aircraft = |fleet: &mut TestFleet, aircraft| {
        let call = fleet.send_request(Operation::GetRecovery { aircraft });
        fleet.run_for_ms(1);
        let Some(Ok(Reply::Recovery(status))) = call.take_reply() else { panic!("the reply is missing") };
        status.incomplete_aircraft
    };
    assert_eq!([None, Some(0)].map(|aircraft| list_incomplete_aircraft(&mut fleet, aircraft)), [vec![1], vec![]]);
    fleet.unreachable_process = None;
    fleet.run_for_ms(5000);
    assert!(list_incomplete_aircraft(&mut fleet, None).is_empty());
}

/// Bug 1269.
#[test]
fn id_that_is_declared_as_generated_passes_a_gap_only_under_the_current_journal_id() {
    let mut fleet = TestFleet::new(1);
    fleet.unreachable_process = Some((0, Process::CARGO));
    let calls = [("current", JOURNAL_ID), ("earlier", EARLIER_JOURNAL_ID)].map(|(id, journal_id)| {
        let request = SubmitRequest { generated_under: Some(journal_id), ..fleet.create_request(0, id, RELEASE_CARGO) };
        fleet.send_request(Operation::Submit(request))
    });
    fleet.run_for_ms(5500);
    assert_eq!(calls.map(|call| call.take_status()), [Some(200), Some(503)]);
}

/// Bug 1500.
#[test]
fn generated_id_waits_for_the_fetch_only_if_a_forgotten_command_may_replace_it() {
    let mut fleet = TestFleet::new(1);
    fleet.run_for_ms(500);
    let cases = [(RESTART_ENGINE, 501), (SET_HEADING, 501), (RESTART_ENGINE, 500), (RELEASE_CARGO, 501)];
    let calls = cases.map(|(action, age_ms)| {
        let request = fleet.create_request(0, &format!("{JOURNAL_ID}-{action}-{age_ms}"), action);
        let issued_at_ms = Some(request.received_at_ms - age_ms);
        fleet.send_request(Operation::Submit(SubmitRequest { issued_at_ms, ..request }))
    });
    for expected in [[None, None, Some(200), Some(200)], [Some(200), Some(200), None, None]] {
        fleet.run_for_ms(1000);
        assert_eq!(calls.each_ref().map(|call| call.take_status()), expected);
    }
}

/// Bugs 130 and 632.
#[test]
fn withdrawn_request_is_performed_only_if_it_need_not_be_held() {
    let mut fleet = TestFleet::new(1);
    for (id, expected) in [("held", (Some(503), None)), ("prompt", (Some(200), Some(Executed)))] {
        let call = fleet.submit_command(0, id, RELEASE_CARGO);
        call.has_withdrawn.set(true);
        fleet.run_for_ms(3000);
        assert_eq!((call.take_status(), fleet.get_state(id)), expected);
    }
}

/// Bug 321.
#[test]
fn console_command_is_refused_behind_a_higher_counter_or_with_an_earlier_prefix() {
    // The higher counter is uncommitted in the first case, and committed in the second.
    for delay_ms in [0, 100] {
        let mut fleet = TestFleet::start_flying(2);
        let cases = [
            (0, format!("{JOURNAL_ID}-console-aa-10-x"), CUT_FUEL_VALVE, None),
            (0, format!("{JOURNAL_ID}-console-aa-9-x"), RESTART_ENGINE, Some(RejectionCause::Superseded)),
            (0, format!("{JOURNAL_ID}-console-aa-10-y"), CUT_FUEL_VALVE, None),
            (1, format!("{JOURNAL_ID}-console-aa-8-x"), RESTART_ENGINE, None),
            (0, format!("{JOURNAL_ID}-console-bb-1-x"), RELEASE_CARGO, None),
            (0, format!("{EARLIER_JOURNAL_ID}-console-aa-11-x"), RELEASE_CARGO, Some(RejectionCause::GatewayRestarted)),
        ];
        for (aircraft, id, action, _) in &cases {
            fleet.submit_command(*aircraft, id, *action);
            fleet.run_for_ms(delay_ms);
        }
        fleet.run_for_ms(3000);
        for (_, id, _, cause) in cases {
            let row = fleet.find_row(&id).unwrap();
            assert_eq!((row.state, row.rejection_cause), (cause.map_or(Executed, |_| Refused), cause), "{id}");
        }
    }
}

/// Bug 649. A leader that was replaced during a pause commits nothing, and its successor knows no ticket that it draws.
#[test]
fn ticket_is_published_only_after_its_commit() {
    let mut fleet = TestFleet::start_flying(1);
    let list_tickets = || Operation::Mavlink(Box::new(gerrow_mavlink::LeaderRequest::ListTickets { aircraft: 0 }));
    let calls = [(); 2].map(|()| fleet.send_request(list_tickets()));
    for expected in [None, Some(200)] {
        fleet.run_for_ms(1);
        assert_eq!(calls.each_ref().map(|call| call.take_status()), [expected; 2]);
    }
    let call = fleet.send_request(list_tickets());
    fleet.run_for_ms(1);
    assert_eq!(call.take_status(), Some(200));
}

/// Bug 1014.
#[test]
fn fuel_cut_waits_for_no_other_aircraft_after_a_start() {
    let mut fleet = TestFleet::new(2);
    fleet.unreachable_process = Some((1, Process::CARGO));
    fleet.run_for_ms(2500);
    fleet.submit_command(0, "cut", CUT_FUEL_VALVE);
    fleet.submit_command(0, "drop", RELEASE_CARGO);
    fleet.run_for_ms(100);
    assert_eq!(["cut", "drop"].map(|id| fleet.get_state(id)), [Some(Executed), None]);
}

/// Bug 825. The fuel cut has a reserved slot, and would otherwise pass the setpoint that waits for one.
#[test]
fn command_of_a_batch_is_accepted_only_after_its_predecessors() {
    let mut fleet = TestFleet::start_flying(1);
    (0..63).for_each(|index| _ = fleet.submit_command(0, &index.to_string(), SET_HEADING));
    let calls = [
        fleet.submit_successor(0, "accepted", SET_HEADING, &["62"]),
        fleet.submit_successor(0, "held", SET_HEADING, &["62", "accepted"]),
        fleet.submit_successor(0, "cut", CUT_FUEL_VALVE, &["held", "accepted"]),
    ];
    fleet.run_for_ms(1000);
    assert_eq!(calls.map(|call| call.take_status()), [200, 200, 503].map(Some));
    let call = fleet.submit_successor(0, "cut", CUT_FUEL_VALVE, &["held"]);
    fleet.run_for_ms(100);
    assert_eq!(call.take_status(), Some(200));
}

/// Bug 933. The first retry arrives before the commit of the cuts.
#[test]
fn retry_of_an_engine_restart_that_a_fuel_cut_has_overtaken_is_refused() {
    let mut fleet = TestFleet::start_flying(2);
    for (id, indexes) in [("first-cut", 0..3), ("second-cut", 3..MAX_OVERTAKEN_IDS + 1)] {
        let overtaken_ids = indexes.map(|index| index.to_string().parse().unwrap()).collect();
        fleet.submit_in_batch(0, id, CUT_FUEL_VALVE, BatchOrder { overtaken_ids, ..BatchOrder::default() });
    }
    fleet.submit_command(0, "1", RESTART_ENGINE);
    fleet.run_for_ms(1000);
    let cases = [
        (0, "2", RESTART_ENGINE, Refused),
        (0, "3", RESTART_ENGINE, Refused),
        (0, "4", RELEASE_CARGO, Executed),
        (1, "5", RESTART_ENGINE, Executed),
        (0, "new", RESTART_ENGINE, Executed),
        // MAX_OVERTAKEN_IDS has evicted it.
        (0, "0", RESTART_ENGINE, Executed),
    ];
    for (aircraft, id, action, expected_state) in cases {
        fleet.submit_command(aircraft, id, action);
        fleet.run_for_ms(1000);
        assert_eq!(fleet.get_state(id), Some(expected_state), "{id}");
    }
    assert_eq!(["first-cut", "second-cut", "1"].map(|id| fleet.get_state(id)), [Executed, Executed, Refused].map(Some));
}

/// Bug 1270.
#[test]
fn unconfirmed_row_ahead_of_a_fuel_cut_is_held_no_longer_than_a_new_command() {
    let mut earlier = TestFleet::start_flying(1);
    earlier.unreachable_process = Some((0, Process::CARGO));
    earlier.submit_command(0, "drop", RELEASE_CARGO);
    earlier.run_for_ms(3);
    let mut fleet = TestFleet::start_flying(1);
    fleet.insert_row(0, earlier.find_row("drop").unwrap().clone());
    let protective_waiter = Some((Target { aircraft: 0, actuator: Process::FUEL }, Duration::from_millis(500)));
    let calls = [protective_waiter, None].map(|protective_waiter| {
        fleet.submit_in_batch(0, "drop", RELEASE_CARGO, BatchOrder { protective_waiter, ..BatchOrder::default() })
    });
    fleet.run_for_ms(700);
    assert_eq!(calls.map(|call| call.take_status()), [Some(200), None]);
}
