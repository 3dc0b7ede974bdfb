//! A gateway that restarts on a stale or empty disk.

use std::fs;
use std::path::Path;
use std::thread;

use gerrow_record::{CommandState, Process, Topology};

use crate::fleet::{Fleet, TIMEOUT, create_request, get_http_status};
use crate::wait::wait_until;

fn copy_directory(source: &Path, destination: &Path) {
    fs::create_dir(destination).unwrap();
    for entry in fs::read_dir(source).unwrap().map(Result::unwrap) {
        fs::copy(entry.path(), destination.join(entry.file_name())).unwrap();
    }
}

fn remove_directory(directory: &Path) {
    fs::remove_dir_all(directory).unwrap();
}

/// P2: the paused actuator delays the import, so the requests arrive before it.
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
        // The hold ends although one log is still missing.
        assert_eq!(fleet.run_uplink(1, "new", "set-heading", Some(10.0)).state, CommandState::Executed);
    });
    drop(pause);
}

/// P2: the aircraft is unreachable for the whole hold, so the gateway accepts the ID.
#[test]
fn accepted_command_is_refused_when_a_late_import_shows_its_id_with_another_body() {
    let fleet = Fleet::start_processes(1);
    fleet.run_uplink(0, "drop", "release-cargo", None);
    let pause = fleet.pause_processes(0, &Topology::ONE_LANE.iter_onboard().collect::<Vec<_>>());
    fleet.replace_gateway(remove_directory);
    let body = r#"{"id": "drop", "action": "cut-fuel-valve", "ttl_ms": 60000}"#;
    assert_eq!(fleet.send_request("POST /v1/aircraft/0/commands", "", body).0, 200);
    drop(pause);
    let command = wait_until("a final state", || {
        fleet.client.get_command(&"drop".parse().unwrap(), TIMEOUT).ok().filter(|command| command.state.is_final())
    });
    assert_eq!((command.action.get_name(), command.state), ("cut-fuel-valve", CommandState::Refused));
    assert!(command.reason.unwrap().contains("already names another command"));
    assert_eq!(fleet.check_record()["commands"]["executed"], 1);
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
