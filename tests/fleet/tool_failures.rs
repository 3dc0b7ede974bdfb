//! The operator's tools when a system call fails. `strace` injects the errors.

use std::fs;
use std::path::Path;
use std::process::Command;

use tempfile::{TempDir, tempdir};

use crate::containment::fly_and_release;
use crate::service::{Service, run_gerrow};
use crate::{format_host_command, list_hosts, write_fleet};

const MOVE_DATA: &str = "move-data fleet.toml . --output-directory new";

/// `injection` has the form `CALL:error=ERRNO`. If `path` is given, only calls on that file fail. The tracer is detached, so
/// the child is `gerrow` itself.
fn create_failing_command(directory: &Path, arguments: &str, injection: &str, path: Option<&str>) -> Command {
    let mut command = Command::new("strace");
    command.current_dir(directory).args(["-D", "-o", "/dev/null", "-e", &format!("inject={injection}")]);
    if let Some(path) = path {
        command.arg("-P").arg(directory.join(path).canonicalize().unwrap());
    }
    command.arg(env!("CARGO_BIN_EXE_gerrow")).args(arguments.split_whitespace());
    command
}

/// Asserts the exit code of `command`, and returns its standard error.
#[track_caller]
fn assert_exit_code(mut command: Command, expected_code: i32) -> String {
    let output = command.output().expect("strace is installed");
    let message = String::from_utf8(output.stderr).unwrap();
    assert_eq!(output.status.code(), Some(expected_code), "{command:?}: {message}");
    message
}

/// Returns the directory and the only host of a fleet that has flown. Each test has its own `base_port`.
fn create_flown_fleet(base_port: u16) -> (TempDir, String) {
    let (root, host) = (tempdir().unwrap(), list_hosts(7, 8).remove(7));
    let gateway = "[[gateway]]\nlisten = '127.0.0.1:0'";
    write_fleet(root.path(), &format!("aircraft = 1\nbase_port = {base_port}\nhosts = [{host:?}]\n{gateway}"));
    fly_and_release(root.path(), &format_host_command("fleet.toml", &host), &["first"]);
    (root, host)
}

#[test]
#[ignore = "needs strace"]
fn tool_fails_and_writes_no_output_if_a_source_is_unreadable() {
    let (root, host) = create_flown_fleet(7300);
    let backup = format!("backup new --data-directory {host}");
    for (arguments, injection, name) in [
        (MOVE_DATA, "getdents64:error=EIO:when=3+", "aircraft-0/airframe"),
        (MOVE_DATA, "read:error=EIO", "layout.toml"),
        (&backup, "read:error=EIO", "layout.toml"),
    ] {
        let command = create_failing_command(root.path(), arguments, injection, Some(&format!("{host}/data/{name}")));
        let message = assert_exit_code(command, 2);
        assert!(message.contains(name) && message.contains("(os error 5)"), "{message}");
        assert!(!root.path().join("new").exists());
    }
}

#[test]
#[ignore = "needs strace"]
fn full_disk_is_not_reported_as_a_damaged_backup_or_journal() {
    let (root, host) = create_flown_fleet(7350);
    run_gerrow(root.path(), &format!("backup copy --data-directory {host}"), 0);
    for arguments in ["restore copy --data-directory restored", &format!("backup second --data-directory {host}")] {
        let message =
            assert_exit_code(create_failing_command(root.path(), arguments, "pwrite64:error=ENOSPC", None), 2);
        assert!(
            message.contains("disk is full") && !message.contains("intact") && !message.contains("damaged"),
            "{message}"
        );
    }
}

#[test]
#[ignore = "needs strace"]
fn revocation_exits_with_2_only_if_the_file_is_unchanged() {
    let root = tempdir().unwrap();
    run_gerrow(root.path(), "token add day --rights view --token-file tokens.json", 0);
    // The first call syncs the new file, and the second its directory.
    for (call_number, expected_code) in [(1, 2), (2, 3)] {
        let (arguments, injection) =
            ("token revoke day --token-file tokens.json", format!("fsync:error=EIO:when={call_number}"));
        assert_exit_code(create_failing_command(root.path(), arguments, &injection, None), expected_code);
        let listing = run_gerrow(root.path(), "token list --token-file tokens.json", 0);
        assert_eq!(listing.contains("day"), expected_code == 2);
    }
}

/// The warning about the injected failure shows when the host syncs.
#[test]
#[ignore = "needs strace"]
fn moved_data_is_synced_before_it_appears_and_before_a_process_starts_on_it() {
    let (root, host) = create_flown_fleet(7400);
    let create_command = |arguments: &str| create_failing_command(root.path(), arguments, "syncfs:error=EIO", None);
    assert_exit_code(create_command(MOVE_DATA), 2);
    run_gerrow(root.path(), MOVE_DATA, 0);
    let host_directory = root.path().join(&host);
    fs::remove_dir_all(&host_directory).unwrap();
    fs::rename(root.path().join("new").join(&host), host_directory).unwrap();
    let service = Service::start_command(root.path(), create_command(&format_host_command("fleet.toml", &host)));
    service.wait_for_output("Started ");
    assert!(service.read_output().split_once("Started ").unwrap().0.contains(&format!("cannot sync {host}")));
    service.stop_process();
}

#[test]
#[ignore = "needs strace"]
fn start_that_cannot_record_its_gateways_leaves_no_record_of_another_fleet() {
    let (root, host) = create_flown_fleet(7250);
    let record_path = root.path().join(&host).join("tokens.json.gateways");
    fs::write(&record_path, "indexes = [0]\nfleet_id = 'other'\nhas_local_fleet_id = false").unwrap();
    let arguments = format_host_command("fleet.toml", &host);
    let service = Service::start_command(
        root.path(),
        create_failing_command(root.path(), &arguments, "/^rename:error=ENOSPC", None),
    );
    service.wait_for_output("Started ");
    assert!(!record_path.exists());
    service.stop_process();
}

#[test]
#[ignore = "needs strace, and root to attach it"]
fn gateway_accepts_a_new_token_while_the_sync_of_the_used_tokens_is_stalled() {
    let (root, host) = create_flown_fleet(7200);
    let service = Service::start_process(root.path(), &format_host_command("fleet.toml", &host));
    service.wait_until_healthy(None);
    let is_gateway =
        |pid: &u32| fs::read(format!("/proc/{pid}/cmdline")).is_ok_and(|line| line.ends_with(b"gateway\0"));
    let pid = service.list_children().into_iter().find(is_gateway).unwrap();
    let mut command = Command::new("strace");
    command.args(["-f", "-o", "/dev/null", "-e", "inject=fsync:delay_enter=60s", "-p", &pid.to_string(), "-P"]);
    command.arg(root.path().join(&host).join("tokens.json.used").canonicalize().unwrap());
    let tracer = Service::start_command(root.path(), command);
    tracer.wait_for_output("attached");
    // It prints a warning unless the gateway has read the file within 5 s.
    let output = run_gerrow(root.path(), &format!("token add day --rights view --token-file {host}/tokens.json"), 0);
    assert!(!output.contains("warning"), "{output}");
}
