//! `gerrow up`, `keygen` and `host` on real processes, with faults from outside.

mod containment;
mod devices;
mod host_loss;
mod identity;
mod layout;
mod moves;
#[path = "../support/physics.rs"]
mod physics;
mod record;
mod service;
mod tool_failures;
#[path = "../support/wait.rs"]
mod wait;

use std::fs;
use std::net::{Ipv4Addr, TcpListener, UdpSocket};
use std::path::Path;

use rustix::process::Signal;
use service::{Service, export_events, find_pid, read_process_fields, run_gerrow, send_signal};
use tempfile::tempdir;

const UP: &str = "up --listen 127.0.0.1:0 --data-directory data";

fn list_executed_ids(directory: &Path, records: &str) -> Vec<String> {
    let events = export_events(directory, records, "executed");
    events.iter().map(|event| event["id"].as_str().unwrap().to_owned()).collect()
}

/// Returns up to 8 loopback addresses that are unique to this process and `test_index`, which is below 8.
fn list_hosts(test_index: u32, host_count: u32) -> Vec<String> {
    let first_address = 127 << 24 | (1 + std::process::id() % 0x3_fff0) << 6 | test_index << 3;
    (0..host_count).map(|index| Ipv4Addr::from_bits(first_address | index).to_string()).collect()
}

/// Writes the fleet file and its keys.
fn write_fleet(directory: &Path, text: &str) {
    fs::write(directory.join("fleet.toml"), text).unwrap();
    run_gerrow(directory, "keygen fleet.toml --output-directory keys", 0);
}

/// Writes a fleet file of version 1.
fn prepare_fleet(directory: &Path, test_index: u32, host_count: u32) -> Vec<String> {
    let hosts = list_hosts(test_index, host_count);
    write_fleet(directory, &format!("aircraft = 2\nhosts = {hosts:?}\n[[gateway]]\nlisten = \"127.0.0.1:0\"\n"));
    hosts
}

fn format_host_command(fleet_file: &str, host: &str) -> String {
    format!("host {fleet_file} --name {host} --key-file keys/{host}.keys --data-directory {host}")
}

/// P2, F2.
#[test]
fn command_executes_once_while_any_computer_is_killed_or_stopped() {
    let directory = tempdir().unwrap();
    let service = Service::start_process(directory.path(), UP);
    let (mut expected_ids, mut killed_pid) = (Vec::new(), None);
    for signal in [Signal::KILL, Signal::STOP] {
        for name in ["channel:0", "channel:1", "channel:2", "controller:0", "controller:1"] {
            let pid = find_pid(&service.wait_until_healthy(killed_pid), name);
            let id = format!("{name}-{}", signal.as_raw());
            send_signal(pid, signal);
            assert_eq!(service.release_cargo(&id), "executed");
            expected_ids.push(id);
            if signal == Signal::STOP {
                send_signal(pid, Signal::CONT);
            } else {
                killed_pid = Some(pid);
            }
        }
    }
    service.stop_process();
    assert_eq!(list_executed_ids(directory.path(), "data"), expected_ids);
    println!("{}", run_gerrow(directory.path(), "check data", 0));
}

/// P5.
#[test]
fn two_stopped_channels_give_the_safe_state_until_one_returns() {
    let directory = tempdir().unwrap();
    let service = Service::start_process(directory.path(), UP);
    let aircraft = service.wait_until_healthy(None);
    let pids = ["channel:0", "channel:2"].map(|name| find_pid(&aircraft, name));
    pids.into_iter().for_each(|pid| send_signal(pid, Signal::STOP));
    service.wait_for_aircraft(|aircraft| aircraft["mode"] == "safe_state" && aircraft["accepts_commands"] == false);
    assert_eq!(service.release_cargo("during"), "refused");

    send_signal(pids[1], Signal::CONT);
    service.wait_for_aircraft(|aircraft| aircraft["mode"] == "flying" && aircraft["accepts_commands"] == true);
    assert_eq!(service.release_cargo("after"), "executed");
    service.stop_process();
    assert_eq!(list_executed_ids(directory.path(), "data"), ["after"]);
    run_gerrow(directory.path(), "check data", 0);
}

/// P2: the ID of the first flight is recognized in the second.
#[test]
fn second_start_continues_the_data_directory() {
    let directory = tempdir().unwrap();
    for ids in [&["first"][..], &["first", "second"]] {
        let service = Service::start_process(directory.path(), UP);
        service.wait_until_healthy(None);
        assert!(run_gerrow(directory.path(), UP, 2).contains("another fleet is running"));
        ids.iter().for_each(|id| assert_eq!(service.release_cargo(id), "executed"));
        service.stop_process();
    }
    assert_eq!(list_executed_ids(directory.path(), "data"), ["first", "second"]);
    run_gerrow(directory.path(), "check data", 0);
}

const SCHED_FIFO: &str = "1";
const SCHED_BATCH: &str = "3";

fn read_scheduling_policy(pid: u32) -> String {
    const POLICY_FIELD_INDEX: usize = 38;
    read_process_fields(pid).unwrap().swap_remove(POLICY_FIELD_INDEX)
}

fn has_realtime_priority(pid: u32) -> bool {
    read_scheduling_policy(pid) == SCHED_FIFO
}

/// Which of the two cases runs depends on the user's privileges.
#[test]
fn processes_have_realtime_priority_or_the_supervisor_warns_once() {
    let directory = tempdir().unwrap();
    let service = Service::start_process(directory.path(), UP);
    let pid = find_pid(&service.wait_until_healthy(None), "channel:0");
    assert_eq!(service.read_output().matches("real-time priority").count(), usize::from(!has_realtime_priority(pid)));
}

#[test]
fn fleet_on_several_hosts_has_normal_priority_and_no_warning_about_it() {
    let directory = tempdir().unwrap();
    let hosts = prepare_fleet(directory.path(), 4, 2);
    let start_host = |host: &String| Service::start_process(directory.path(), &format_host_command("fleet.toml", host));
    let services: Vec<_> = hosts.iter().map(start_host).collect();
    let pid = find_pid(&services[0].wait_until_healthy(None), "channel:0");
    assert_eq!(read_scheduling_policy(pid), SCHED_BATCH);
    for service in services {
        assert!(!service.list_children().into_iter().any(has_realtime_priority));
        assert!(!service.read_output().contains("real-time"));
    }
}

#[test]
fn only_sigint_and_sigterm_stop_a_fleet() {
    let directory = tempdir().unwrap();
    let service = Service::start_process(directory.path(), UP);
    service.wait_until_healthy(None);
    let children = service.list_children();
    children.iter().for_each(|&pid| send_signal(pid, Signal::HUP));
    for (signal, name) in [
        (Signal::HUP, "SIGHUP"),
        (Signal::QUIT, "SIGQUIT"),
        (Signal::USR1, "SIGUSR1"),
        (Signal::ABORT, "SIGABRT"),
        (Signal::BUS, "SIGBUS"),
        (Signal::FPE, "SIGFPE"),
        (Signal::ILL, "SIGILL"),
        (Signal::SEGV, "SIGSEGV"),
        (Signal::SYS, "SIGSYS"),
        (Signal::TRAP, "SIGTRAP"),
    ] {
        send_signal(service.supervisor.id(), signal);
        service.wait_for_output(&format!("Ignored {name}"));
    }
    assert_eq!(service.release_cargo("after"), "executed");
    assert_eq!(service.list_children(), children);
    service.stop_process();
}

#[test]
fn no_process_outlives_a_killed_supervisor() {
    let directory = tempdir().unwrap();
    let mut service = Service::start_process(directory.path(), UP);
    send_signal(find_pid(&service.wait_until_healthy(None), "active"), Signal::STOP);
    let children = service.list_children();
    assert_eq!(children.len(), 16);

    service.supervisor.kill().unwrap();
    children.into_iter().for_each(service::wait_for_exit);
}

/// P2, P4: six hosts whose wall clocks differ by up to 75 ms, one of which is restarted.
#[test]
fn fleet_flies_across_hosts_and_through_a_host_restart() {
    let directory = tempdir().unwrap();
    let hosts = prepare_fleet(directory.path(), 0, 6);
    let start_host = |index: usize| {
        let offset_ms = 15 * index as i32 - 40;
        let arguments = format!("{} --clock-offset-ms {offset_ms}", format_host_command("fleet.toml", &hosts[index]));
        Service::start_process(directory.path(), &arguments)
    };
    let mut services: Vec<_> = (0..6).map(start_host).collect();
    let old_pid = find_pid(&services[0].wait_until_healthy(None), "controller:1");
    services.remove(3).stop_process();
    assert_eq!(services[0].release_cargo("without"), "executed");
    services.insert(3, start_host(3));
    services[0].wait_until_healthy(Some(old_pid));
    assert_eq!(services[0].release_cargo("with"), "executed");
    services.into_iter().rev().for_each(Service::stop_process);
    assert_eq!(list_executed_ids(directory.path(), &hosts.join(" ")), ["without", "with"]);
    run_gerrow(directory.path(), &format!("check {}", hosts.join(" ")), 0);
}

#[test]
fn mismatched_configuration_is_refused_with_its_reason() {
    let directory = tempdir().unwrap();
    let hosts = prepare_fleet(directory.path(), 1, 2);
    let text = fs::read_to_string(directory.path().join("fleet.toml")).unwrap();
    let changed_value = gerrow_protocol::config::Tuning::SEVERAL_HOSTS.hop_delay_us - 1;
    fs::write(directory.path().join("other.toml"), format!("{text}[tuning]\nhop_delay_us = {changed_value}\n"))
        .unwrap();
    let services = [("fleet.toml", &hosts[0]), ("other.toml", &hosts[1])]
        .map(|(fleet_file, host)| Service::start_process(directory.path(), &format_host_command(fleet_file, host)));
    for service in &services {
        assert!(service.wait_for_output(" refuses ").contains("different configuration"));
    }
}

#[test]
fn version_names_the_commit() {
    let source_directory = Path::new(env!("CARGO_MANIFEST_DIR"));
    let git_arguments = ["--git-dir=.git", "rev-parse", "HEAD"];
    let output = std::process::Command::new("git").current_dir(source_directory).args(git_arguments).output();
    let expected_commit = match output.ok().filter(|output| output.status.success()) {
        Some(output) => String::from_utf8_lossy(&output.stdout[..7]).into_owned(),
        None => include_str!("../../.git-commit").replace("$Format", "unknown")[..7].to_owned(),
    };
    let expected = format!("gerrow {} (commit {expected_commit})\n", env!("CARGO_PKG_VERSION"));
    assert_eq!(run_gerrow(source_directory, "--version", 0), expected);
}

#[test]
fn start_errors_say_what_to_change() {
    let directory = tempdir().unwrap();
    let hosts = prepare_fleet(directory.path(), 2, 2);
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let _socket = UdpSocket::bind((hosts[0].as_str(), 6000)).unwrap();
    let wrong_keys = format!("host fleet.toml --name {} --key-file keys/{}.keys", hosts[0], hosts[1]);
    for (arguments, expected) in [
        (format!("up --listen {}", listener.local_addr().unwrap()), "choose another with `--listen`"),
        (format_host_command("fleet.toml", &hosts[0]), "6000 is in use"),
        (wrong_keys, "belong to another host"),
        ("up --aircraft 0".to_owned(), "aircraft is 0"),
        ("keygen fleet.toml --output-directory keys".to_owned(), "exists"),
    ] {
        let output = run_gerrow(directory.path(), &arguments, 2);
        assert!(output.contains(expected), "{output}");
    }
}

#[test]
fn port_clash_stops_the_start_and_names_both_users() {
    let hosts = list_hosts(2, 8).split_off(5);
    let _listener = TcpListener::bind((hosts[1].as_str(), 6000)).unwrap();
    for (tables, host, expected) in [
        ("[[gateway]]\n[[gateway]]", 0, ["the API of gateway 0 and the API of gateway 1", "`port`"]),
        ("[[gateway]]\nport = 6000", 0, ["the replication of gateway 0 and the API of gateway 0", "`port`"]),
        ("[[gateway]]\nport = 0", 1, ["the replication of gateway 0 cannot listen", "`base_port`"]),
        ("[[gateway]]\nport = 0\nmavlink_base_port = 5999", 0, ["ports 5999 to 6000 overlap", "MAVLink base port"]),
    ] {
        let directory = tempdir().unwrap();
        write_fleet(directory.path(), &format!("version = 2\naircraft = 2\nhosts = {hosts:?}\n{tables}"));
        let mut service = Service::start_process(directory.path(), &format_host_command("fleet.toml", &hosts[host]));
        assert_eq!(wait::wait_until("the exit", || service.supervisor.try_wait().unwrap()).code(), Some(2));
        let output = service.read_output();
        assert!(expected.iter().all(|text| output.contains(text)), "{output}");
    }
}

/// A gateway on its own host, whose wall clock is 5 s ahead, must not make the merged record put effects before causes.
#[test]
fn gateway_host_is_aligned_by_frame_time() {
    let directory = tempdir().unwrap();
    let hosts = prepare_fleet(directory.path(), 3, 7).split_off(5);
    let [onboard, ground] = &hosts[..] else { unreachable!() };
    let text = format!(
        "aircraft = 1\nhosts = ['{onboard}']\ngateway_hosts = ['{ground}']\n\
         [[gateway]]\nhost = '{ground}'\nlisten = '127.0.0.1:0'\n"
    );
    fs::write(directory.path().join("fleet.toml"), text).unwrap();
    fs::remove_dir_all(directory.path().join("keys")).unwrap();
    run_gerrow(directory.path(), "keygen fleet.toml --output-directory keys", 0);
    let services = [(ground, 0), (onboard, -5000)].map(|(host, offset_ms)| {
        let arguments = format!("{} --clock-offset-ms={offset_ms}", format_host_command("fleet.toml", host));
        Service::start_process(directory.path(), &arguments)
    });
    services[0].wait_until_healthy(None);
    assert_eq!(services[0].release_cargo("cargo"), "executed");
    services.into_iter().for_each(Service::stop_process);
    let timeline = run_gerrow(directory.path(), &format!("explain {} --command cargo", hosts.join(" ")), 0);
    let find_time_ms = |event: &str| -> f64 {
        let line = timeline.lines().find(|line| line.split_whitespace().nth(2) == Some(event)).unwrap();
        line.split_whitespace().next().unwrap().parse().unwrap()
    };
    let delay_ms = find_time_ms("executed") - find_time_ms("signed");
    assert!(delay_ms > -100.0, "{timeline}");
}
