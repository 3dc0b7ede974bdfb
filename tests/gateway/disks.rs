//! A gateway that restarts on a stale or empty disk, alone or with others.

use std::path::Path;
use std::time::Duration;
use std::{fs, thread};

use gerrow_api::client::{Client, ClientError};
use gerrow_api::{AlertLevel, Command, CommandRequest, EventPage, GatewayInfo};
use gerrow_record::{CommandState, Process, Topology};
use rustix::process::{Signal, kill_process};

use crate::fleet::{Fleet, Pause, TIMEOUT, create_request, format_output, get_http_status, stop_threads};
use crate::wait::wait_until;

pub fn copy_directory(source: &Path, destination: &Path) {
    fs::create_dir(destination).unwrap();
    for entry in fs::read_dir(source).unwrap().map(Result::unwrap) {
        fs::copy(entry.path(), destination.join(entry.file_name())).unwrap();
    }
}

pub fn remove_directory(directory: &Path) {
    fs::remove_dir_all(directory).unwrap();
}

/// The directories of the journal and the devices, each with the name of its backup.
const BACKED_UP_DIRECTORIES: [(&str, &str); 2] = [("gateway-0", "journal"), ("aircraft-0/airframe", "airframe")];

fn back_up_journal_and_devices(data: &Path, backups: &Path) {
    BACKED_UP_DIRECTORIES.iter().for_each(|(name, backup)| copy_directory(&data.join(name), &backups.join(backup)));
}

fn restore_journal_and_devices(data: &Path, backups: &Path) {
    for (name, backup) in BACKED_UP_DIRECTORIES {
        remove_directory(&data.join(name));
        copy_directory(&backups.join(backup), &data.join(name));
    }
}

pub fn create_generated_request(fleet: &Fleet, name: &str, action: &str) -> CommandRequest {
    let id_prefix = wait_until("the prefix", || fleet.client.fetch_json::<GatewayInfo>("/v1/gateway").ok()?.id_prefix);
    CommandRequest { ttl_ms: Some(60_000), ..create_request(&(id_prefix + name), action, None) }
}

fn wait_until_unreachable(fleet: &Fleet) {
    wait_until("the aircraft's silence", || {
        (serde_json::json!(fleet.get_aircraft(0).mode) == "unreachable").then_some(())
    });
}

/// Repeats the request until its command is final.
#[track_caller]
fn wait_until_final(fleet: &Fleet, request: &CommandRequest) -> Command {
    wait_until(&request.id, || {
        fleet.client.submit_command(0, request, TIMEOUT).ok().filter(|command| command.state.is_final())
    })
}

/// Returns the message of the 503 for `request`, and asserts that nothing was stored.
#[track_caller]
fn assert_unproven(fleet: &Fleet, request: &CommandRequest) -> String {
    let result = fleet.client.submit_command(0, request, TIMEOUT);
    let Err(ClientError::Status { status: 503, message }) = result else { panic!("expected 503, got {result:?}") };
    assert_eq!(get_http_status(fleet.client.get_command(&request.id.parse().unwrap(), TIMEOUT)), 404);
    message
}

/// P2: the paused actuator keeps one chain incomplete.
#[test]
fn forgotten_id_with_another_body_or_aircraft_is_a_conflict() {
    let fleet = &Fleet::start_processes(2);
    let executed = fleet.run_uplink(0, "drop", "release-cargo", None);
    let pause = fleet.pause_processes(0, &[Process::ENGINE]);
    fleet.replace_gateway(remove_directory);
    thread::scope(|scope| {
        for (aircraft, action) in [(0, "cut-fuel-valve"), (1, "release-cargo")] {
            let request = create_request("drop", action, None);
            scope.spawn(move || {
                assert_eq!(get_http_status(fleet.client.submit_command(aircraft, &request, TIMEOUT)), 409)
            });
        }
        scope.spawn(|| {
            assert_eq!(fleet.client.get_command(&executed.id, TIMEOUT).unwrap().bound_frame, executed.bound_frame)
        });
        // The hold ends although one mark is still unread.
        assert_eq!(fleet.run_uplink(1, "new", "set-heading", Some(10.0)).state, CommandState::Executed);
    });
    drop(pause);
}

/// P2
#[test]
fn aircraft_takes_no_command_until_it_is_heard_after_a_start() {
    let fleet = Fleet::start_processes(1);
    let executed = fleet.run_uplink(0, "drop", "release-cargo", None);
    let pause = fleet.pause_processes(0, &Topology::ONE_LANE.iter_onboard().collect::<Vec<_>>());
    fleet.replace_gateway(remove_directory);
    let typed = create_request("drop", "release-cargo", None);
    assert!(assert_unproven(&fleet, &typed).contains("has not reported its mark"));
    let generated = create_generated_request(&fleet, "generated", "cut-fuel-valve");
    assert!(assert_unproven(&fleet, &generated).contains("has not heard the aircraft"));
    assert_eq!(get_http_status(fleet.client.waive_gap(0, Process::CARGO)), 409);
    drop(pause);
    assert_eq!(wait_until_final(&fleet, &typed).executed_frame, executed.executed_frame);
    assert_eq!(wait_until_final(&fleet, &generated).state, CommandState::Executed);
    assert_eq!(fleet.check_record()["commands"]["executed"], 2);
}

/// P2: only the controllers remember.
#[test]
fn gateway_that_loses_its_disk_together_with_the_devices_recovers_every_outcome() {
    for is_stale in [true, false] {
        let fleet = Fleet::start_processes(1);
        let (root, airframe_directory) =
            (fleet.directory.path(), fleet.directory.path().join("data/aircraft-0/airframe"));
        let restart_machine = |change_disk: &dyn Fn(&Path, &Path)| {
            let pid = fleet.find_child("airframe");
            stop_threads(pid);
            fleet.replace_gateway(|directory| {
                change_disk(directory, &root.join("journal-backup"));
                change_disk(&airframe_directory, &root.join("airframe-backup"));
                kill_process(pid, Signal::KILL).unwrap();
            });
        };
        let mut requests = vec![create_request("kept", "release-cargo", None)];
        wait_until_final(&fleet, &requests[0]);
        restart_machine(&copy_directory);
        fleet.wait_until_flying();
        requests.extend(
            ["release-cargo", "cut-fuel-valve", "restart-engine"].map(|action| create_request(action, action, None)),
        );
        requests.push(CommandRequest { issued_at_ms: Some(1), ..create_request("expired", "release-cargo", None) });
        let list_outcomes = |requests: &[CommandRequest]| {
            let commands = requests.iter().map(|request| wait_until_final(&fleet, request));
            commands.map(|command| (command.state, command.executed_frame)).collect::<Vec<_>>()
        };
        let outcomes = list_outcomes(&requests);
        assert_eq!(outcomes.iter().filter(|(_, frame)| frame.is_some()).count(), 4, "{outcomes:?}");

        restart_machine(&|directory, backup| {
            remove_directory(directory);
            if is_stale {
                copy_directory(backup, directory);
            }
        });
        // It forks the chain, since it waits for no record.
        let generated = wait_until_final(&fleet, &create_generated_request(&fleet, "generated", "release-cargo"));
        requests[4].issued_at_ms = None;
        assert_eq!(list_outcomes(&requests), outcomes);
        fleet.restart_gateway(false);
        assert_eq!(list_outcomes(&requests), outcomes);
        assert_eq!(fleet.run_uplink(0, "later", "release-cargo", None).state, CommandState::Executed);
        let expected_count = 5 + u64::from(generated.state == CommandState::Executed);
        assert_eq!(fleet.check_record()["commands"]["executed"], expected_count);
    }
}

/// P2: the controllers restart too, and only their disks remember.
#[test]
fn machine_that_returns_with_a_stale_journal_and_stale_devices_repeats_no_effect() {
    let (mut fleet, backups) = (Fleet::start_processes(1), tempfile::tempdir().unwrap());
    fleet.restart_fleet(|data| back_up_journal_and_devices(data, backups.path()));
    fleet.wait_until_flying();
    let executed = fleet.run_uplink(0, "drop", "release-cargo", None);
    fleet.restart_fleet(|data| restore_journal_and_devices(data, backups.path()));
    assert_eq!(
        wait_until_final(&fleet, &create_request("drop", "release-cargo", None)).executed_frame,
        executed.executed_frame
    );
    assert_eq!(fleet.check_record()["commands"]["executed"], 1);
}

/// P2: only the device's mark shows that something has happened.
#[test]
fn gap_is_shown_and_blocks_only_the_typed_ids_of_its_actuator_until_it_is_waived() {
    let mut fleet = Fleet::start_processes(1);
    fleet.run_uplink(0, "drop", "release-cargo", None);
    fleet.restart_fleet(|data| {
        for name in ["gateway-0", "aircraft-0/controller-0", "aircraft-0/controller-1"] {
            remove_directory(&data.join(name));
        }
    });
    let wait_for_event = |fleet: &Fleet, kind: &str| {
        let fetch_page = || fleet.client.fetch_json::<EventPage>(&format!("/v1/history/events?kind={kind}")).ok();
        wait_until(kind, || fetch_page()?.events.into_iter().find(|event| event.process == Process::CARGO))
    };
    let has_gap =
        |fleet: &Fleet| fleet.get_aircraft(0).gaps.iter().any(|gap| gap.actuator == Process::CARGO && gap.is_waivable);
    let typed = create_request("drop", "release-cargo", None);
    for id in ["generated", "after-restart"] {
        wait_until("the gap", || has_gap(&fleet).then_some(()));
        assert!(assert_unproven(&fleet, &typed).contains("`gerrow waive 0 actuator:cargo`"));
        assert_eq!(
            wait_until_final(&fleet, &create_generated_request(&fleet, id, "release-cargo")).state,
            CommandState::Executed
        );
        fleet.replace_gateway(|_| {});
    }
    wait_until("the gap", || has_gap(&fleet).then_some(()));
    assert!(wait_for_event(&fleet, "gap_opened").cause.contains("the journal lacks record"));
    let aircraft = wait_until("the alert", || {
        Some(fleet.get_aircraft(0)).filter(|aircraft| aircraft.unacknowledged_alert.is_some())
    });
    assert_eq!(aircraft.alert, AlertLevel::Critical);
    assert!(format_output(&fleet.run_client(&["status"])).contains("history of actuator:cargo is incomplete"));
    let gauge = format!("gerrow_aircraft_gaps{{aircraft=\"0\"}} {}", aircraft.gaps.len());
    assert!(fleet.send_request("GET /metrics", "", "").1.contains(&gauge));

    // The fuel valve has had no command, so its chain needs no waiver.
    assert_eq!(fleet.run_uplink(0, "cut", "cut-fuel-valve", None).state, CommandState::Executed);
    assert_eq!(fleet.run_client(&["waive", "0", "cargo"]).status.code(), Some(2));
    assert!(has_gap(&fleet));
    for _ in 0..2 {
        assert!(fleet.run_client(&["waive", "0", "cargo", "--yes"]).status.success());
    }
    assert!(wait_for_event(&fleet, "gap_waived").cause.starts_with("loopback waived"));
    wait_for_event(&fleet, "gap_closed");
    fleet.replace_gateway(|_| {});
    assert_eq!(fleet.run_uplink(0, "typed", "release-cargo", None).state, CommandState::Executed);

    fleet.require_tokens();
    let client = Client::new(&fleet.address, Some(&fleet.run_token(&["add", "pilot", "--rights", "command"])));
    assert_eq!(get_http_status(client.waive_gap(0, Process::CARGO)), 403);
}

/// P2
#[test]
fn clean_restart_of_the_fleet_leaves_no_command_unknown_and_locks_no_id_out() {
    let mut fleet = Fleet::start_processes(1);
    let actions =
        [("set-heading", Some(20.0)), ("release-cargo", None), ("cut-fuel-valve", None), ("restart-engine", None)];
    let create_requests =
        |round: u32| actions.map(|(action, value)| create_request(&format!("{action}-{round}"), action, value));
    let requests: Vec<_> = (0..6).flat_map(create_requests).collect();
    requests.iter().for_each(|request| drop(fleet.client.submit_command(0, request, Duration::ZERO).unwrap()));
    fleet.restart_fleet(|_| {});
    let commands: Vec<_> = requests.iter().map(|request| wait_until_final(&fleet, request)).collect();
    fleet.wait_until_flying();
    for request in create_requests(6) {
        assert_eq!(fleet.client.submit_command(0, &request, TIMEOUT).unwrap().state, CommandState::Executed);
    }
    let executed_count = commands.iter().filter(|command| command.state == CommandState::Executed).count();
    assert_eq!(fleet.check_record()["commands"]["executed"], executed_count + actions.len());
}

/// Returns once `request` is sent to an aircraft that can't execute it before the result is dropped.
fn send_without_controllers(fleet: &Fleet, request: &CommandRequest) -> Pause {
    let pause = fleet.pause_processes(0, &Process::CONTROLLERS);
    let is_sent = |command: &Command| matches!(command.state, CommandState::Sent | CommandState::Bound);
    wait_until(&request.id, || fleet.client.submit_command(0, request, Duration::ZERO).ok().filter(is_sent));
    pause
}

fn create_open_requests() -> [CommandRequest; 2] {
    [("release-cargo", None), ("set-heading", Some(20.0))]
        .map(|(action, value)| CommandRequest { ttl_ms: Some(60_000), ..create_request(action, action, value) })
}

/// P2: the second start has the journal and the devices of the first, and can't tell that from a clean restart.
#[test]
fn command_that_is_sent_at_a_clean_stop_has_one_outcome_after_the_restart_and_after_a_restore() {
    for request in create_open_requests() {
        let (mut fleet, backups) = (Fleet::start_processes(1), tempfile::tempdir().unwrap());
        let _pause = send_without_controllers(&fleet, &request);
        fleet.restart_fleet(|data| back_up_journal_and_devices(data, backups.path()));
        let command = wait_until_final(&fleet, &request);
        fleet.wait_until_flying();
        assert_eq!(fleet.run_uplink(0, "later", "cut-fuel-valve", None).state, CommandState::Executed);

        fleet.restart_fleet(|data| restore_journal_and_devices(data, backups.path()));
        let restored = wait_until_final(&fleet, &request);
        assert_eq!((restored.state, restored.executed_frame), (command.state, command.executed_frame));
        assert_eq!(fleet.check_record()["commands"]["executed"], 1 + u64::from(command.executed_frame.is_some()));
    }
}

/// P2
#[test]
fn executed_command_is_not_shown_as_open_by_a_stale_journal() {
    for request in create_open_requests() {
        let fleet = &Fleet::start_processes(1);
        let backup_directory = fleet.directory.path().join("backup");
        let pause = send_without_controllers(fleet, &request);
        let gateway_pause = fleet.pause_gateway();
        copy_directory(&fleet.get_journal_directory(), &backup_directory);
        drop((gateway_pause, pause));
        let executed = wait_until_final(fleet, &request);
        assert_eq!(executed.state, CommandState::Executed);

        fleet.replace_gateway(|directory| {
            remove_directory(directory);
            copy_directory(&backup_directory, directory);
        });
        thread::scope(|scope| {
            let found = scope.spawn(|| fleet.client.get_command(&executed.id, Duration::ZERO));
            let resubmitted = fleet.client.submit_command(0, &request, Duration::ZERO);
            for command in [found.join().unwrap(), resubmitted] {
                assert_eq!(command.unwrap().executed_frame, executed.executed_frame);
            }
        });
    }
}

/// P2: the backup has the command as `queued`, and only the aircraft knows that it has executed since.
#[test]
fn queued_command_of_a_stale_journal_is_unknown_while_its_aircraft_is_unreachable() {
    let fleet = Fleet::start_processes(1);
    let (backup_directory, [request, _]) = (fleet.directory.path().join("backup"), create_open_requests());
    let onboard: Vec<_> = Topology::ONE_LANE.iter_onboard().map(|process| fleet.get_pid(0, process)).collect();
    let pause = Pause::new(onboard.clone());
    wait_until_unreachable(&fleet);
    assert_eq!(fleet.client.submit_command(0, &request, Duration::ZERO).unwrap().state, CommandState::Queued);
    fleet.replace_gateway(|directory| copy_directory(directory, &backup_directory));
    drop(pause);
    let outcome = wait_until_final(&fleet, &request);

    let pause = Pause::new(onboard);
    fleet.replace_gateway(|directory| {
        remove_directory(directory);
        copy_directory(&backup_directory, directory);
    });
    let unconfirmed = fleet.client.get_command(&outcome.id, TIMEOUT).unwrap();
    assert_eq!(unconfirmed.state, CommandState::Unknown);
    assert_eq!(fleet.client.submit_command(0, &request, Duration::ZERO).unwrap(), unconfirmed);
    drop(pause);
    let recovered = wait_until_final(&fleet, &request);
    assert_eq!((recovered.state, recovered.executed_frame), (outcome.state, outcome.executed_frame));
}

/// P2
#[test]
fn cancellation_is_stored_while_the_state_of_its_command_is_unconfirmed() {
    let fleet = Fleet::start_processes(1);
    let pause = fleet.pause_processes(0, &Topology::ONE_LANE.iter_onboard().collect::<Vec<_>>());
    wait_until_unreachable(&fleet);
    let request = create_generated_request(&fleet, "drop", "release-cargo");
    fleet.client.submit_command(0, &request, Duration::ZERO).unwrap();
    fleet.replace_gateway(|_| {});
    assert_eq!(fleet.run_client(&["cancel", &request.id, "--timeout-ms", "1"]).status.code(), Some(3));
    drop(pause);
    assert_eq!(wait_until_final(&fleet, &request).reason.as_deref(), Some("cancelled"));
}

/// P2
#[test]
fn command_that_is_sent_when_the_whole_host_is_killed_has_an_outcome() {
    for request in create_open_requests() {
        let mut fleet = Fleet::start_processes(1);
        let _pause = send_without_controllers(&fleet, &request);
        fleet.kill_supervisor();
        fleet.restart_fleet(|_| {});
        let command = wait_until_final(&fleet, &request);
        // The device's proven mark lets the command resume.
        assert_eq!(command.state, CommandState::Executed, "{:?}: {:?}", command.id, command.reason);
        fleet.wait_until_flying();
        assert_eq!(
            fleet.run_uplink(0, "later", &request.action, request.value.as_f64().map(|value| value as f32)).state,
            CommandState::Executed
        );
        assert_eq!(fleet.check_record()["commands"]["executed"], 2);
    }
}

/// P2, P3
#[test]
fn stale_journal_learns_the_outcomes_that_it_lacks_and_repeats_nothing() {
    let fleet = Fleet::start_processes(1);
    let backup_directory = fleet.directory.path().join("backup");
    let kept = fleet.run_uplink(0, "kept", "release-cargo", None);
    let pause = fleet.pause_processes(0, &Process::CONTROLLERS);
    let body = r#"{"id": "in-flight", "action": "restart-engine", "ttl_ms": 60000}"#;
    assert_eq!(fleet.send_request("POST /v1/aircraft/0/commands", "", body).0, 200);
    fleet.replace_gateway(|directory| copy_directory(directory, &backup_directory));
    drop(pause);
    let in_flight = wait_until("a final state", || {
        let command = fleet.client.get_command(&"in-flight".parse().unwrap(), TIMEOUT).ok();
        command.filter(|command| command.state.is_final())
    });
    fleet.wait_until_flying();
    let forgotten = fleet.run_uplink(0, "forgotten", "cut-fuel-valve", None);
    assert_eq!(forgotten.state, CommandState::Executed);

    fleet.replace_gateway(|directory| {
        remove_directory(directory);
        copy_directory(&backup_directory, directory);
    });
    assert_eq!(fleet.run_uplink(0, "forgotten", "cut-fuel-valve", None).executed_frame, forgotten.executed_frame);
    assert_eq!(fleet.run_uplink(0, "kept", "release-cargo", None), kept);
    assert_eq!(fleet.client.get_command(&in_flight.id, TIMEOUT).unwrap().executed_frame, in_flight.executed_frame);
    assert_eq!(fleet.run_uplink(0, "later", "release-cargo", None).state, CommandState::Executed);
    assert_eq!(fleet.check_record()["commands"]["executed"], 3 + u64::from(in_flight.executed_frame.is_some()));
}

#[test]
fn fetched_setpoint_keeps_its_operator_and_times_and_supersedes_an_older_one() {
    let fleet = Fleet::start_processes(1);
    let later_ms = gerrow_journal::read_unix_time_ms();
    let create_heading = |id, issued_at_ms| CommandRequest {
        issued_at_ms: Some(issued_at_ms),
        ttl_ms: Some(120_000),
        ..create_request(id, "set-heading", Some(200.0))
    };
    let accepted = wait_until_final(&fleet, &create_heading("later", later_ms));
    for (id, change_disk) in [("after-loss", remove_directory as fn(&Path)), ("after-restart", |_| {})] {
        fleet.replace_gateway(change_disk);
        let earlier = wait_until_final(&fleet, &create_heading(id, later_ms - 1));
        assert_eq!(earlier.reason.as_deref(), Some("a fuel cut or a setpoint that was issued later has replaced it"));
    }
    let fetched = fleet.client.get_command(&accepted.id, TIMEOUT).unwrap();
    assert_eq!((fetched.state, fetched.operator, fetched.ttl_ms), (accepted.state, accepted.operator, Some(120_000)));
    assert!((1000 * later_ms..=accepted.stages[0].time_unix_us).contains(&fetched.stages[0].time_unix_us));
}
