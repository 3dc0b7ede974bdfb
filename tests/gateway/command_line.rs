use std::io::{BufRead, BufReader, Write};
use std::net::TcpListener;
use std::process::{self, Stdio};

use gerrow_api::{self as api, Command, HistoryPage};
use gerrow_record::{CommandSpec, CommandState, Process, reference};
use serde_json::json;

use crate::fleet::{Fleet, GERROW, find_closed_address, format_output};

#[test]
fn non_repeatable_action_needs_a_confirmation_that_names_the_aircraft() {
    let fleet = Fleet::start_processes(2);
    let output = fleet.run_client(&["uplink", "1", "release-cargo"]);
    assert_eq!(output.status.code(), Some(2));
    assert!(format_output(&output).contains("add --yes"));

    // `script` from util-linux gives the client a terminal.
    let confirm_with = |answer: &str| {
        let mut command = process::Command::new("script");
        command.args(["--quiet", "--return", "--command", "\"$GERROW\" uplink 1 release-cargo", "/dev/null"]);
        command.env("GERROW", GERROW).env("GERROW_GATEWAY", &fleet.address);
        let mut child = command.stdin(Stdio::piped()).stdout(Stdio::null()).spawn().unwrap();
        let mut input = child.stdin.take().unwrap();
        writeln!(input, "{answer}").unwrap();
        child.wait().unwrap().code().unwrap()
    };
    let count_commands = || fleet.client.fetch_json::<HistoryPage>("/v1/commands").unwrap().commands.len();
    assert_eq!([confirm_with("yes"), confirm_with("0"), confirm_with("")], [2; 3]);
    assert_eq!(count_commands(), 0);
    assert_eq!((confirm_with("1"), count_commands()), (0, 1));
}

/// P2
#[test]
fn timeout_is_unknown_and_a_retry_with_the_printed_id_executes_once() {
    let fleet = Fleet::start_processes(1);
    let pause = fleet.pause_gateway();
    let arguments = ["uplink", "0", "release-cargo", "--yes", "--json", "--timeout-ms", "100"];
    let output = fleet.run_client(&arguments);
    drop(pause);
    assert!(output.status.code() == Some(2) && format_output(&output).contains("nothing was sent"));

    fleet.wait_until_flying();
    let pause = fleet.pause_processes(0, &Process::CONTROLLERS);
    let output = fleet.run_client(&arguments);
    drop(pause);
    let command: Command = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!((output.status.code(), command.state), (Some(3), CommandState::Unknown));
    assert!(output.stderr.starts_with(format!("id: {}\n", command.id).as_bytes()));

    fleet.wait_until_flying();
    let output = fleet.run_client(&["uplink", "0", "release-cargo", "--yes", "--id", command.id.as_str()]);
    assert!(output.status.success() && format_output(&output).contains("\nexecuted: "), "{}", format_output(&output));
    assert_eq!(fleet.run_client(&["cancel", command.id.as_str()]).status.code(), Some(1));
    assert_eq!(fleet.check_record()["commands"]["executed"], 1);
}

#[test]
fn exit_codes_tell_outcomes_from_bad_input() {
    let fleet = Fleet::start_processes(1);
    let status: api::Fleet = serde_json::from_slice(&fleet.run_client(&["status", "--json"]).stdout).unwrap();
    let pid = status.aircraft[0].processes[0].pid.unwrap();
    assert!(format_output(&fleet.run_client(&["status"])).contains(&format!("healthy   pid {pid}\n")));
    for (arguments, cause) in [
        (&["uplink", "0", "set-heading", "-5"][..], "outside 0 to 360"),
        (&["uplink", "0", "set-heading", "NaN"], "'NaN': expected a number"),
        (&["uplink", "7", "set-heading", "5"], "no aircraft 7"),
        (&["cancel", "absent"], "no command"),
    ] {
        let output = fleet.run_client(arguments);
        assert!(
            output.status.code() == Some(2) && format_output(&output).contains(cause),
            "{}",
            format_output(&output)
        );
    }

    let pause = fleet.pause_processes(0, &Process::CONTROLLERS);
    let arguments = ["uplink", "0", "set-heading", "5", "--id", "a"];
    assert_eq!(fleet.run_client(&[&arguments[..], &["--timeout-ms", "100"]].concat()).status.code(), Some(3));
    // The outcome is final only once a controller has stored it.
    assert_eq!(fleet.run_client(&["cancel", "a"]).status.code(), Some(3));
    drop(pause);
    let get_state = || fleet.client.get_command(&"a".parse().unwrap(), std::time::Duration::ZERO).unwrap().state;
    crate::wait::wait_until("the final state", || get_state().is_final().then_some(()));
    assert_eq!(fleet.run_client(&["cancel", "a"]).status.code(), Some(0));
    assert_eq!(fleet.run_client(&arguments).status.code(), Some(1));
}

/// Runs `gerrow uplink` against a server that sends `replies` and then repeats the last. Returns the exit code and the
/// number of POST requests.
fn run_uplink_with_replies(replies: Vec<(u16, serde_json::Value)>) -> (Option<i32>, usize) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let (sender, request_lines) = std::sync::mpsc::channel();
    std::thread::spawn(move || {
        for (index, mut stream) in listener.incoming().flatten().enumerate() {
            let (status, body) = &replies[index.min(replies.len() - 1)];
            _ = sender.send(BufReader::new(&stream).lines().map_while(Result::ok).next().unwrap_or_default());
            let body = body.to_string();
            _ = write!(
                stream,
                "HTTP/1.1 {status} -\r\nConnection: close\r\nContent-Length: {}\r\n\r\n{body}",
                body.len()
            );
            _ = std::io::copy(&mut stream, &mut std::io::sink());
        }
    });
    let arguments = ["uplink", "0", "release-cargo", "--yes", "--gateway", &address];
    let output = std::process::Command::new(GERROW).args(arguments).args(["--timeout-ms", "5000"]).output().unwrap();
    (output.status.code(), request_lines.try_iter().filter(|line| line.starts_with("POST")).count())
}

fn create_time_reply() -> (u16, serde_json::Value) {
    (200, json!({"time_unix_ms": 100_000, "id_prefix": "a-", "replicas": [], "actions": []}))
}

#[test]
fn invalid_token_after_an_outage_is_unknown_only_if_the_command_was_sent() {
    let [unavailable, unauthorized] = [503, 401].map(|status| (status, json!({"error": ""})));
    assert_eq!(run_uplink_with_replies(vec![unavailable.clone(), unauthorized.clone()]), (Some(2), 0));
    assert_eq!(run_uplink_with_replies(vec![create_time_reply(), unavailable, unauthorized]).0, Some(3));
}

#[test]
fn unknown_command_is_polled_without_a_resubmission() {
    let spec = CommandSpec { id: "drop".parse().unwrap(), action: reference::RELEASE_CARGO, value: <_>::default() };
    let unknown = Command::create_unknown(0, spec);
    let refused = Command { state: CommandState::Refused, ..unknown.clone() };
    let replies = vec![create_time_reply(), (200, json!(unknown)), (404, json!({"error": ""})), (200, json!(refused))];
    assert_eq!(run_uplink_with_replies(replies), (Some(1), 1));
}

#[test]
fn retry_with_an_id_is_unknown_unless_the_gateway_judges_the_command() {
    let fleet = Fleet::start_processes(1);
    let run_release = |options: &[&str]| {
        fleet.run_client(&[&["uplink", "0", "release-cargo", "--yes"], options].concat()).status.code()
    };
    assert_eq!(run_release(&["--id", "drop"]), Some(0));
    let down = find_closed_address();
    assert_eq!(run_release(&["--gateway", &down, "--timeout-ms", "300", "--id", "drop"]), Some(3));
    assert_eq!(run_release(&["--gateway", &down]), Some(2));
    assert_eq!(run_release(&["--id", "drop", "--ttl-ms", "9000"]), Some(2));
    fleet.require_tokens();
    assert_eq!([run_release(&["--id", "drop"]), run_release(&[])], [Some(3), Some(2)]);
}

/// P2
#[test]
fn uplink_to_several_aircraft_has_an_outcome_for_each_and_its_retry_executes_nothing_again() {
    let fleet = Fleet::start_processes(3);
    let run_release = |aircraft: &str, options: &[&str]| {
        let output = fleet
            .run_client(&[&["uplink", aircraft, "release-cargo", "--json", "--ttl-ms", "60000"], options].concat());
        (output.status.code().unwrap(), serde_json::from_slice::<serde_json::Value>(&output.stdout).unwrap_or_default())
    };
    assert_eq!([run_release("all", &[]).0, run_release("1-3", &["--yes"]).0], [2, 2]);
    let pause = fleet.pause_processes(2, &Process::CONTROLLERS);
    let (exit_code, first) = run_release("0,2", &["--yes", "--timeout-ms", "100"]);
    drop(pause);
    assert_eq!((exit_code, &first["commands"][1]["state"]), (3, &json!("unknown")));

    let id = first["id"].as_str().unwrap();
    let (exit_code, retry) = run_release("all", &["--yes", "--id", id]);
    assert_eq!((exit_code, &retry["commands"][2]["id"]), (0, &json!(id.replace("{aircraft}", "2"))), "{retry}");
    let (exit_code, single_retry) = run_release("2", &["--yes", "--id", id]);
    assert_eq!((exit_code, &single_retry["id"]), (0, &retry["commands"][2]["id"]), "{single_retry}");
    assert_eq!(run_release("0,2", &["--yes", "--id", "drop"]).0, 2);
    // An aircraft that is absent now, as after its retirement, says nothing about the earlier run.
    assert_eq!(run_release("0,3", &["--yes", "--id", id]).0, 3);
    let down = find_closed_address();
    assert_eq!(
        [&["--id", id][..], &[]].map(|id| run_release("0,2", &[&["--yes", "--gateway", &down], id].concat()).0),
        [3, 2]
    );
    assert_eq!(fleet.check_record()["commands"]["executed"], 3);
}
