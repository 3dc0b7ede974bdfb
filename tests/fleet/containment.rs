//! One failure must not stop more than itself.

use std::fs::{self, File};
use std::io::Write;
use std::path::Path;
use std::process::Command;

use rustix::process::Signal;
use tempfile::tempdir;

use crate::service::{Service, create_command, find_pid, run_gerrow, send_signal};
use crate::wait::wait_until;
use crate::{UP, format_host_command, list_executed_ids, list_hosts, write_fleet};

pub fn fly_and_release(directory: &Path, arguments: &str, ids: &[&str]) -> String {
    let service = Service::start_process(directory, arguments);
    service.wait_until_healthy(None);
    ids.iter().for_each(|id| assert_eq!(service.release_cargo(id), "executed"));
    let output = service.read_output();
    service.stop_process();
    output
}

/// P2.
#[test]
fn damaged_files_are_named_and_kept_and_no_id_executes_again() {
    const NAMES: [&str; 6] = [
        "data/aircraft-0/airframe/checkpoint",
        "data/aircraft-0/controller-1/entries",
        "data/gateway-0/journal.sqlite",
        "record/manifest.json",
        "fleet.secret",
        "fleet.id",
    ];
    let directory = tempdir().unwrap();
    fly_and_release(directory.path(), UP, &["first"]);
    for damage in ["truncated", "flipped", "unreadable"] {
        let damage_file = |name| {
            let path = directory.path().join("data").join(name);
            let mut bytes = fs::read(&path).unwrap();
            bytes[15] ^= 1;
            match damage {
                "truncated" => fs::write(&path, &bytes[..10]).unwrap(),
                "flipped" => fs::write(&path, bytes).unwrap(),
                // Root can't read a directory either.
                _ => fs::remove_file(&path).and_then(|()| fs::create_dir(&path)).unwrap(),
            }
            File::open(path).unwrap()
        };
        let damaged_files = NAMES.map(damage_file);
        let output = fly_and_release(directory.path(), UP, &["first", damage]);
        for (name, file) in NAMES.into_iter().zip(damaged_files) {
            assert!(output.contains(name), "{damage} {name}: {output}");
            assert!(rustix::fs::fstat(file).unwrap().st_nlink > 0, "{damage} {name} was deleted");
        }
    }
    assert_eq!(list_executed_ids(directory.path(), "data"), ["first", "truncated", "flipped", "unreadable"]);
}

#[test]
fn truncated_telemetry_and_checkpoint_are_named_at_the_start() {
    let directory = tempdir().unwrap();
    let service = Service::start_process(directory.path(), UP);
    service.wait_for_json("/v1/aircraft/0/telemetry", |telemetry| telemetry["points"][0].is_object());
    service.stop_process();
    let paths = fs::read_dir(directory.path().join("data/data/gateway-0")).unwrap().map(|entry| entry.unwrap().path());
    let path = paths.into_iter().find(|path| path.to_string_lossy().contains("telemetry-v")).unwrap();
    File::options().write(true).open(&path).unwrap().set_len(32).unwrap();
    // The cut falls into the zeros at the end of a page, so no checksum shows it.
    let checkpoint = "data/data/aircraft-0/airframe/checkpoint";
    File::options().write(true).open(directory.path().join(checkpoint)).unwrap().set_len(4000).unwrap();
    let service = Service::start_process(directory.path(), UP);
    assert!(service.wait_for_output(&path.file_name().unwrap().to_string_lossy()).contains("truncated"));
    assert!(service.wait_for_output(checkpoint).contains("check the disk"));
    service.wait_until_healthy(None);
    assert_eq!(fs::metadata(path).unwrap().len(), 32);
}

/// The full disk is a file system in a mount namespace.
#[test]
#[ignore = "needs user namespaces and unshare"]
fn fleet_starts_on_a_full_disk_and_executes_commands_once_it_has_space() {
    let directory = tempdir().unwrap();
    let create_namespace = |script: &str| {
        let mut command = Command::new("unshare");
        command.current_dir(directory.path()).args(["--user", "--map-root-user", "--mount", "sh", "-c"]);
        command.arg(format!("mount -t tmpfs -o size=8m tmpfs data && {script}")).arg(env!("CARGO_BIN_EXE_gerrow"));
        command
    };
    fly_and_release(directory.path(), "up --listen 127.0.0.1:0 --data-directory saved", &["first"]);
    fs::create_dir(directory.path().join("data")).unwrap();
    let probe = create_namespace("true").output();
    assert!(probe.as_ref().is_ok_and(|output| output.status.success()), "cannot mount a file system: {probe:?}");
    let script = format!("cp -a saved/. data && cat /dev/zero > data/filler; exec \"$0\" {UP}");
    let service = Service::start_command(directory.path(), create_namespace(&script));
    service.wait_for_output("aircraft flying");
    service.wait_for_output("No space left on device");
    service.wait_for_output("data/gateway-0");
    fs::remove_file(format!("/proc/{}/cwd/data/filler", service.supervisor.id())).unwrap();
    service.wait_until_healthy(None);
    assert_eq!(service.release_cargo("second"), "executed");
}

/// P2.
#[test]
fn larger_fleet_starts_a_new_record_and_remembers_its_commands() {
    let directory = tempdir().unwrap();
    fly_and_release(directory.path(), UP, &["first"]);
    let output = fly_and_release(directory.path(), &format!("{UP} --aircraft 2"), &["first", "second"]);
    assert!(output.contains("earlier-records"), "{output}");
    assert_eq!(list_executed_ids(directory.path(), "data"), ["first", "second"]);
}

#[test]
fn blocked_output_does_not_stop_restarts() {
    let directory = tempdir().unwrap();
    let (_reader, mut writer) = std::io::pipe().unwrap();
    writer.write_all(&vec![0; rustix::pipe::fcntl_getpipe_size(&writer).unwrap()]).unwrap();
    let supervisor = create_command(directory.path(), UP).stdout(writer.try_clone().unwrap()).stderr(writer).spawn();
    let service = Service { supervisor: supervisor.unwrap(), log_path: "/dev/null".into() };
    let is_channel = |pid| fs::read(format!("/proc/{pid}/cmdline")).is_ok_and(|line| line.ends_with(b"channel:0\0"));
    let mut killed_pid = None;
    for _ in 0..3 {
        let find_new_channel =
            || service.list_children().into_iter().find(|&pid| is_channel(pid) && Some(pid) != killed_pid);
        let pid = wait_until("a new channel:0", find_new_channel);
        send_signal(pid, Signal::KILL);
        killed_pid = Some(pid);
    }
    service.stop_process();
}

#[test]
fn restart_is_logged_with_its_time_and_cause() {
    let directory = tempdir().unwrap();
    let service = Service::start_process(directory.path(), UP);
    send_signal(find_pid(&service.wait_until_healthy(None), "channel:1"), Signal::KILL);
    assert!(service.wait_for_output("Z channel:1 of aircraft 0 ended").contains("SIGKILL"));
}

/// The name has an empty label, so its lookup fails without a query to a name server.
#[test]
fn aircraft_flies_while_the_name_of_one_host_does_not_resolve() {
    let (directory, mut hosts) = (tempdir().unwrap(), list_hosts(6, 5));
    hosts[1] = "absent..invalid".to_owned();
    write_fleet(directory.path(), &format!("aircraft = 1\nhosts = {hosts:?}\n[[gateway]]\nlisten = '127.0.0.1:0'"));
    let services = [0, 2, 3, 4]
        .map(|index| Service::start_process(directory.path(), &format_host_command("fleet.toml", &hosts[index])));
    services[0].wait_for_output("cannot resolve host absent..invalid");
    services[0].wait_for_aircraft(|aircraft| aircraft["mode"] == "flying" && aircraft["accepts_commands"] == true);
    assert_eq!(services[0].release_cargo("cargo"), "executed");
}

/// The resolver rejects a name with an empty label without asking a name server.
#[test]
fn sigterm_stops_a_host_whose_own_name_does_not_resolve() {
    let directory = tempdir().unwrap();
    write_fleet(directory.path(), "aircraft = 1\nhosts = ['absent..invalid']");
    let mut service = Service::start_process(directory.path(), &format_host_command("fleet.toml", "absent..invalid"));
    service.wait_for_output("cannot resolve host absent..invalid");
    send_signal(service.supervisor.id(), Signal::TERM);
    assert!(wait_until("the supervisor's exit", || service.supervisor.try_wait().unwrap()).success());
}

#[test]
fn keygen_refuses_a_missing_secret_file() {
    let directory = tempdir().unwrap();
    write_fleet(directory.path(), "aircraft = 1\nhosts = ['a']");
    let output =
        run_gerrow(directory.path(), "keygen fleet.toml --output-directory new --secret-file keys/flet.secret", 2);
    assert!(output.contains("keys/flet.secret") && !directory.path().join("new").exists(), "{output}");
}

#[test]
fn keygen_refuses_a_new_fleet_with_a_gateway_without_aircraft() {
    let directory = tempdir().unwrap();
    let text = "aircraft = 4\nhosts = ['a', 'b', 'c']\n[[gateway]]\n[[gateway]]\n[[gateway]]\n";
    fs::write(directory.path().join("fleet.toml"), text).unwrap();
    let output = run_gerrow(directory.path(), "keygen fleet.toml --output-directory keys", 2);
    assert!(output.contains("3 [[gateway]] tables, and 2 ranges of 2"), "{output}");
    assert!(!directory.path().join("keys").exists());
}

#[test]
fn systemd_unit_overrides_the_defaults_that_leave_a_host_down() {
    let unit = include_str!("../../deploy/gerrow.service");
    for setting in ["StartLimitIntervalSec=0", "Restart=always", "OOMPolicy=continue"] {
        assert!(unit.lines().any(|line| line == setting), "{setting}");
    }
}
