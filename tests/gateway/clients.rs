//! What every client may send, and what it is shown.

use std::fs::File;
use std::net::TcpListener;
use std::process::{self, Stdio};

use gerrow_api::{Command, CommandRequest, GatewayInfo};
use gerrow_record::{CommandState, Process};
use gerrow_uplink::AircraftMode;
use rustix::process::{Signal, kill_process};
use serde_json::{Value, json};

use crate::fleet::{Fleet, GERROW, TIMEOUT, create_request, find_closed_address, format_output, get_http_status};
use crate::wait::wait_until;

fn create_unwritable_outputs() -> [Stdio; 2] {
    [std::io::pipe().unwrap().1.into(), File::create("/dev/full").unwrap().into()]
}

fn run_with_output(arguments: &[&str], output: Stdio) -> Option<i32> {
    let [error_output, _] = create_unwritable_outputs();
    process::Command::new(GERROW).args(arguments).stdout(output).stderr(error_output).status().unwrap().code()
}

#[test]
fn value_that_the_law_will_not_fly_is_refused_with_the_range() {
    let fleet = Fleet::start_processes(1);
    let assert_refused = |action, value, cause| {
        let output = fleet.run_client(&["uplink", "0", action, value]);
        assert!(output.status.code() == Some(2) && format_output(&output).contains(cause), "{output:?}");
    };
    assert_refused("set-altitude", "3.500", "outside 100 to 10000 m");
    assert_refused("set-altitude", "15000", "outside 100 to 10000 m");
    assert_refused("set-airspeed", "999", "outside 105 to 250 m/s");
    assert_refused("set-airspeed", "251", "outside 105 to 250 m/s");
    assert_refused("set-airspeed", "90", "outside 105 to 250 m/s");
    for text in ["22,5", "27O", "3.5km", "250 kt", ""] {
        assert_refused("set-heading", text, "expected a number");
    }
    let first = fleet.run_uplink(0, "a", "set-airspeed", Some(105.0));
    assert_eq!(first.state, CommandState::Executed);
    let assert_conflict = |id, action, value, range| {
        let command = fleet.run_uplink(0, id, action, Some(value));
        assert_eq!(command.state, CommandState::Refused);
        assert!(command.reason.as_ref().unwrap().contains(range), "{command:?}");
    };
    assert_conflict("b", "set-altitude", 3001.0, "outside 100 to 3000 m");
    assert_eq!(fleet.run_uplink(0, "c", "set-airspeed", Some(140.0)).state, CommandState::Executed);
    assert_eq!(fleet.run_uplink(0, "d", "set-altitude", Some(10_000.0)).state, CommandState::Executed);
    assert_conflict("e", "set-airspeed", 139.0, "outside 140 to 250 m/s");
    assert_eq!(fleet.run_uplink(0, "a", "set-airspeed", Some(105.0)), first);
}

/// P3
#[test]
fn time_to_live_starts_at_the_issue_time() {
    let fleet = Fleet::start_processes(1);
    let now_ms = fleet.client.fetch_json::<GatewayInfo>("/v1/gateway").unwrap().time_unix_ms;
    let submit_release = |id, time_ms| {
        let request = CommandRequest { issued_at_ms: Some(time_ms), ..create_request(id, "release-cargo", None) };
        fleet.client.submit_command(0, &request, TIMEOUT)
    };
    assert_eq!(submit_release("expired", now_ms - 10_001).unwrap().state, CommandState::Refused);
    assert_eq!(submit_release("expired", now_ms).unwrap().state, CommandState::Refused);
    assert_eq!(get_http_status(submit_release("ahead", now_ms + 3_600_000)), 400);
    assert_eq!(submit_release("current", now_ms).unwrap().state, CommandState::Executed);
}

#[test]
fn command_line_fails_over_from_replicas_that_are_down_or_paused() {
    let fleet = Fleet::start_processes(1);
    let paused = TcpListener::bind("127.0.0.1:0").unwrap();
    let down = find_closed_address();
    let urls = format!("{},{down}, {}", paused.local_addr().unwrap(), fleet.address);
    let output = fleet.run_client(&["uplink", "0", "release-cargo", "--yes", "--json", "--gateway", &urls]);
    assert_eq!(serde_json::from_slice::<Command>(&output.stdout).unwrap().state, CommandState::Executed);
}

#[test]
fn exit_code_tells_the_outcome_when_the_output_cannot_be_written() {
    let fleet = Fleet::start_processes(1);
    let uplink = ["uplink", "0", "release-cargo", "--yes", "--gateway", &fleet.address];
    let directory = tempfile::tempdir().unwrap();
    let [scenario, output_directory] =
        ["a.toml", "output"].map(|name| directory.path().join(name).display().to_string());
    std::fs::write(&scenario, "aircraft = 1\nduration_s = 1\n").unwrap();
    let simulation = ["sim", &scenario, "--output-directory", &output_directory];
    for arguments in [&uplink[..], &simulation, &["determinism", "--frames", "10"]] {
        assert_eq!(create_unwritable_outputs().map(|output| run_with_output(arguments, output)), [Some(0); 2]);
    }
    assert_eq!(fleet.check_record()["commands"]["executed"], 2);
}

#[test]
fn operator_gets_no_token_that_was_not_printed() {
    let fleet = Fleet::start_processes(1);
    fleet.require_tokens();
    let directory = fleet.directory.path().to_str().unwrap();
    let add_token =
        |output| run_with_output(&["token", "add", "ada", "--rights", "view", "--data-directory", directory], output);
    let [_, full_disk] = create_unwritable_outputs();
    assert_eq!([full_disk, Stdio::null(), Stdio::null()].map(add_token), [Some(2), Some(0), Some(2)]);
}

/// P5
#[test]
fn safe_state_shows_current_values_and_its_missed_frames_stay_counted() {
    let fleet = Fleet::start_processes(1);
    let wait_for_mode = |mode| wait_until("the mode", || (fleet.get_aircraft(0).mode == mode).then_some(()));
    let fetch_detail = || fleet.client.fetch_json::<Value>("/v1/aircraft/0").unwrap();
    fleet.run_uplink(0, "a", "release-cargo", None);
    let pause = fleet.pause_processes(0, &Process::CHANNELS[..2]);
    wait_for_mode(AircraftMode::SafeState);
    let first = fetch_detail();
    assert_eq!(first["output"], json!({"elevator": 0.0, "aileron": 0.0, "throttle": 0.35}));
    let east_m = first["samples"]["east_m"].as_f64().unwrap_or(0.0);
    wait_until("a new position", || (fetch_detail()["samples"]["east_m"].as_f64()? > east_m + 200.0).then_some(()));
    drop(pause);
    fleet.wait_until_flying();

    let mut last_count = Some(5);
    let mut assert_not_lower = || {
        let count = fleet.get_aircraft(0).missed_frame_count;
        assert!(count >= std::mem::replace(&mut last_count, count), "missed_frame_count fell to {count:?}");
    };
    assert_not_lower();
    let pid = fleet.get_pid(0, Process::SURFACES);
    let _pause = fleet.pause_processes(0, &[Process::SURFACES]);
    wait_for_mode(AircraftMode::Unreachable);
    assert_not_lower();
    fleet.replace_gateway(|_| {});
    let fetch_counts =
        || Some(fleet.send_request("GET /metrics", "", "").1).filter(|text| text.contains("commands_total"));
    let metrics = wait_until("the counts", fetch_counts);
    assert!(!metrics.contains("missed_frames_total{") && metrics.contains("commands_total{state=\"executed\"} 1\n"));
    kill_process(pid, Signal::KILL).unwrap();
    fleet.wait_until_flying();
    assert_not_lower();
}

#[test]
fn search_finds_any_id_and_a_wrong_method_gets_an_error_body() {
    let fleet = Fleet::start_processes(1);
    for id in ["a\0b", "a\0c", "A\0bcd", " b", "b"] {
        fleet.run_uplink(0, id, "set-heading", Some(1.0));
    }
    let search_ids = |text: &str| {
        let page: Value = fleet.client.fetch_json(&format!("/v1/commands?search={text}")).unwrap();
        page["commands"].as_array().unwrap().iter().map(|command| command["id"].clone()).collect::<Vec<_>>()
    };
    assert_eq!(search_ids("a%00b"), ["A\0bcd", "a\0b"]);
    assert_eq!(search_ids("%20b"), [" b"]);
    assert_eq!(search_ids("%20%20b%20"), ["b"]);
    let (status, body) = fleet.send_request("GET /v1/aircraft/0/commands", "", "");
    assert!(status == 405 && body.starts_with(r#"{"error":"#), "{status} {body}");
}
