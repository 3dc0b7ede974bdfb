use std::thread;
use std::time::Duration;

use gerrow_api::{AlertLevel, CommandRequest, HistoryPage};
use gerrow_record::{CommandState, Process};
use gerrow_uplink::AircraftMode;
use rustix::process::{Resource, Rlimit, prlimit};
use serde_json::Value;

use crate::fleet::{Fleet, TIMEOUT, create_request, get_http_status};
use crate::wait::wait_until;

/// P2
#[test]
fn one_id_executes_once_across_retries_and_gateway_restarts() {
    let fleet = Fleet::start_processes(2);
    let id = "flight/7?<b>ü %2F";
    let commands: Vec<_> = thread::scope(|scope| {
        let threads = [(); 8].map(|()| scope.spawn(|| fleet.run_uplink(0, id, "release-cargo", None)));
        threads.map(|thread| thread.join().unwrap()).into()
    });
    let command = &commands[0];
    assert!(commands.iter().all(|other| other == command));
    assert_eq!((command.state, command.position.is_some()), (CommandState::Executed, true));
    assert_eq!(command.stages[0].state, CommandState::Queued);
    assert!(command.stages.is_sorted_by_key(|stage| stage.time_unix_us));
    assert_eq!(fleet.send_request("GET /v1/commands/flight/7%3F%3Cb%3E%C3%BC%20%252F", "", "").0, 200);

    let request = create_request(id, "release-cargo", None);
    let other_ttl = CommandRequest { ttl_ms: Some(5), ..request.clone() };
    for (aircraft, request) in [(1, request), (0, create_request(id, "restart-engine", None)), (0, other_ttl)] {
        assert_eq!(get_http_status(fleet.client.submit_command(aircraft, &request, Duration::ZERO)), 409);
    }

    fleet.restart_gateway(true);
    assert_eq!(fleet.run_uplink(0, id, "release-cargo", None), *command);
    assert!(fleet.run_uplink(0, "second", "release-cargo", None).position > command.position);
    fleet.restart_gateway(false);
    assert_eq!(fleet.run_uplink(0, id, "release-cargo", None).executed_frame, command.executed_frame);

    let counts = &fleet.check_record()["commands"];
    assert_eq!([&counts["submitted"], &counts["acknowledged"], &counts["executed"]], [2, 2, 2]);
}

/// P3
#[test]
fn opposite_commands_of_two_operators_get_their_own_outcomes_in_order() {
    let fleet = &Fleet::start_processes(1);
    let send_commands = |name: &str, altitude_m| -> Vec<_> {
        (0..10).map(|index| fleet.run_uplink(0, &format!("{name}-{index}"), "set-altitude", Some(altitude_m))).collect()
    };
    let (climbs, descents) = thread::scope(|scope| {
        let climbs = scope.spawn(|| send_commands("climb", 4000.0));
        let descents = send_commands("descend", 2000.0);
        (climbs.join().unwrap(), descents)
    });
    assert!(climbs.iter().all(|command| command.id.as_str().starts_with("climb") && command.value == 4000.0));
    let mut commands = [climbs, descents].concat();
    assert!(commands.iter().all(|command| command.state == CommandState::Executed));
    commands.sort_by_key(|command| command.executed_frame);
    assert!(commands.iter().map(|command| command.position.unwrap()).is_sorted_by(|earlier, later| earlier < later));

    let last = &commands[19];
    let detail = wait_until("a report after the last command", || {
        let detail: Value = fleet.client.fetch_json("/v1/aircraft/0").unwrap();
        (detail["applied_frame"].as_u64() >= last.executed_frame).then_some(detail)
    });
    assert_eq!(detail["setpoints"]["altitude_m"], last.value.as_f64().unwrap());
    assert!(detail["samples"]["altitude_m"].is_number(), "{detail}");
    let page: HistoryPage = fleet.client.fetch_json("/v1/commands?search=climb&state=executed&limit=7").unwrap();
    assert_eq!((page.commands.len(), page.commands[0].id.as_str()), (7, "climb-9"));
}

#[test]
fn invalid_input_is_refused_with_its_cause_and_stores_nothing() {
    let fleet = Fleet::start_processes(1);
    let long_id = format!(r#"{{"id": "{}", "action": "release-cargo"}}"#, "x".repeat(65));
    for (aircraft, body, cause) in [
        ("0", r#"{"id": "", "action": "release-cargo"}"#, "0 bytes"),
        ("0", &long_id, "65 bytes"),
        ("0", r#"{"id": "a", "action": "land"}"#, "unknown action"),
        ("0", r#"{"id": "a", "action": "set-heading"}"#, "needs a value"),
        ("0", r#"{"id": "a", "action": "set-heading", "value": 1e99}"#, "outside"),
        ("0", r#"{"id": "a", "action": "set-heading", "value": "north"}"#, "value"),
        ("0", r#"{"id": "a", "action": "release-cargo", "value": 1}"#, "takes no value"),
        ("0", r#"{"id": "a", "action": "release-cargo", "ttl_ms": 0}"#, "ttl_ms"),
        ("0", r#"{"id": "a", "action": "release-cargo", "ttl": 5}"#, "unknown field"),
        ("0", r#"{"id": "a", "#, "EOF"),
        ("1", r#"{"id": "a", "action": "release-cargo"}"#, "no aircraft 1"),
        ("-1", r#"{"id": "a", "action": "release-cargo"}"#, "-1"),
    ] {
        let (status, reply) = fleet.send_request(&format!("POST /v1/aircraft/{aircraft}/commands"), "", body);
        assert!(status == 400 && reply.contains(cause), "{body} gave {status} {reply}");
    }
    assert_eq!(fleet.send_request("GET /v1/commands/a", "", "").0, 404);
    assert_eq!(fleet.send_request("GET /v1/commands?limit=0", "", "").0, 400);
    let body = "\u{feff}{\"id\": \"a\",\r\n\"action\": \"SET-HEADING\", \"value\": 90}\r\n";
    assert_eq!(fleet.send_request("POST /v1/aircraft/0/commands", "", body).0, 200);
}

/// P2: a cancelled command never executes.
#[test]
fn cancellation_stops_only_a_command_that_has_not_executed() {
    let fleet = Fleet::start_processes(1);
    let executed = fleet.run_uplink(0, "executed", "set-heading", Some(10.0));
    assert_eq!(get_http_status(fleet.client.cancel_command(&executed.id)), 409);

    let pause = fleet.pause_processes(0, &Process::CONTROLLERS);
    let request = create_request("cancelled", "cut-fuel-valve", None);
    let id = fleet.client.submit_command(0, &request, Duration::ZERO).unwrap().id;
    assert_eq!(fleet.client.cancel_command(&id).unwrap().cancelled_by.as_deref(), Some("loopback"));
    let get_reason = || fleet.client.get_command(&id, TIMEOUT).unwrap().reason.unwrap_or_default();
    wait_until("the closure", || get_reason().starts_with("not executed: cancelled").then_some(()));
    drop(pause);
    wait_until("the final state", || (get_reason() == "cancelled").then_some(()));
    fleet.wait_until_flying();
    assert_eq!(fleet.run_uplink(0, "later", "set-heading", Some(20.0)).state, CommandState::Executed);
    assert_eq!(fleet.check_record()["commands"]["executed"], 2);
}

/// P2: no command leaves the gateway before it is durable.
#[test]
fn full_disk_refuses_commands_and_loses_none() {
    let fleet = Fleet::start_processes(1);
    let before = fleet.run_uplink(0, "before", "release-cargo", None);
    let limit_file_size = |current| {
        prlimit(Some(fleet.get_gateway_pid()), Resource::Fsize, Rlimit { current, maximum: None }).unwrap();
    };
    limit_file_size(Some(0));
    for id in ["first", "second"] {
        let error = fleet.client.submit_command(0, &create_request(id, "cut-fuel-valve", None), TIMEOUT).unwrap_err();
        assert!(error.to_string().starts_with("cannot write the journal"), "{error}");
    }
    assert_eq!(fleet.run_uplink(0, "before", "release-cargo", None), before);
    assert!(fleet.send_request("GET /metrics", "", "").1.contains("gerrow_journal_failing 1"));

    limit_file_size(None);
    let first =
        wait_until("the journal to recover", || fleet.client.get_command(&"first".parse().unwrap(), TIMEOUT).ok());
    assert_eq!((first.state, first.reason.as_deref()), (CommandState::Refused, Some("cancelled")));
    assert_eq!(fleet.run_uplink(0, "after", "restart-engine", None).state, CommandState::Executed);
    assert_eq!(fleet.check_record()["commands"]["executed"], 2);
}

/// F1, P5
#[test]
fn lost_redundancy_raises_an_alert_and_a_short_pause_does_not() {
    let fleet = Fleet::start_processes(1);
    for index in 0..30 {
        let pause = (index % 10 == 0).then(|| fleet.pause_processes(0, &[Process::COMPUTERS[index / 6]]));
        thread::sleep(Duration::from_millis(30));
        drop(pause);
        assert_eq!(fleet.get_aircraft(0).alert_reasons, [""; 0]);
    }

    let _first = fleet.pause_processes(0, &Process::CHANNELS[..1]);
    let aircraft =
        wait_until("an alert", || Some(fleet.get_aircraft(0)).filter(|state| state.alert == AlertLevel::Warning));
    assert_eq!((aircraft.healthy_channel_count, aircraft.alert_reasons), (2, vec!["channel:0 is silent".into()]));

    let _second = fleet.pause_processes(0, &Process::CHANNELS[1..2]);
    let aircraft = wait_until("the safe state", || {
        Some(fleet.get_aircraft(0))
            .filter(|state| state.mode == AircraftMode::SafeState && state.healthy_channel_count == 1)
    });
    assert_eq!(aircraft.alert, AlertLevel::Critical);
    assert_eq!(aircraft.safe_state_cause.as_deref(), Some("fewer than two healthy channels"));
    assert_eq!(fleet.run_uplink(0, "refused", "release-cargo", None).state, CommandState::Refused);
}

/// To a gateway whose clock has gone back, a retry's `issued_at_ms` is in the future.
#[test]
fn issue_time_in_the_future_is_an_error_only_for_a_new_command() {
    let fleet = Fleet::start_processes(1);
    let command = fleet.run_uplink(0, "drop", "release-cargo", None);
    let submit_command = |id| {
        let issued_at_ms = Some(gerrow_journal::read_unix_time_ms() + 600_000);
        let request = CommandRequest { issued_at_ms, ..create_request(id, "release-cargo", None) };
        fleet.client.submit_command(0, &request, TIMEOUT)
    };
    assert_eq!(submit_command("drop").unwrap(), command);
    assert_eq!(get_http_status(submit_command("new")), 400);
    let _pause = fleet.pause_processes(0, &Process::CONTROLLERS);
    fleet.replace_gateway(|directory| std::fs::remove_dir_all(directory).unwrap());
    // The request is held during the recovery, for longer than the client's timeout without a wait.
    assert_eq!(get_http_status(submit_command("drop")), 503);
}

#[test]
fn open_command_of_a_removed_aircraft_is_unknown_and_is_not_resumed() {
    let mut fleet = Fleet::start_processes(2);
    assert_eq!(fleet.run_uplink(1, "first", "release-cargo", None).state, CommandState::Executed);
    let pause = fleet.pause_processes(1, &Process::CHANNELS);
    let request = CommandRequest { ttl_ms: Some(120_000), ..create_request("drop", "release-cargo", None) };
    assert!(!fleet.client.submit_command(1, &request, Duration::ZERO).unwrap().has_outcome());
    fleet.kill_supervisor();
    // The paused processes must not run again before the kernel has killed them.
    std::mem::forget(pause);
    let get_state = |fleet: &Fleet| Some(fleet.client.fetch_json::<Value>("/v1/commands/drop").ok()?["state"].take());
    fleet.aircraft_count = 1;
    fleet.restart_fleet(|_| ());
    wait_until("the state `unknown`", || get_state(&fleet).filter(|state| state == "unknown"));
    assert_eq!(fleet.run_uplink(1, "first", "release-cargo", None).state, CommandState::Executed);
    fleet.aircraft_count = 2;
    fleet.restart_fleet(|_| ());
    fleet.wait_until_flying();
    assert_eq!(fleet.run_uplink(1, "second", "release-cargo", None).state, CommandState::Executed);
    let state = get_state(&fleet).unwrap();
    assert!(state == "unknown" || state == "refused", "{state}");
}
