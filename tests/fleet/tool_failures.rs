//! The operator's tools when a system call fails. `strace` injects the errors.

use std::path::Path;
use std::process::Command;

use tempfile::{TempDir, tempdir};

use crate::containment::fly_and_release;
use crate::service::run_gerrow;
use crate::{format_host_command, list_hosts, write_fleet};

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
        (
            "keygen fleet.toml --secret-file keys/fleet.secret --output-directory new",
            "read:error=EIO",
            "fleet.toml.layouts",
        ),
        (&backup, "getdents64:error=EIO", &format!("{host}/data/gateway-0")),
    ] {
        let command = create_failing_command(root.path(), arguments, injection, Some(name));
        let message = assert_exit_code(command, 2);
        assert!(message.contains(name.split("/data").next().unwrap()) && message.contains("(os error 5)"), "{message}");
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
