//! What replicas show and do when a link, a disk, a replica or the whole fleet fails.

use std::process::Command as ChildCommand;

use gerrow_api::{AlertLevel, Fleet, ReplicaHealth};
use gerrow_uplink::AircraftMode;
use serde_json::Value;

use super::*;

impl Group {
    fn fetch_aircraft(&self, index: usize) -> Value {
        wait_until("the aircraft", || self.create_client(index).fetch_json("/v1/aircraft/0").ok())
    }

    fn set_altitude(&self, index: usize, altitude_m: f32) {
        let (id, action) = (format!("climb-{altitude_m}"), "set-altitude".into());
        let request =
            CommandRequest { id, action, value: altitude_m.into(), ttl_ms: Some(60_000), ..Default::default() };
        let command =
            wait_until("the setpoint", || self.create_client(index).submit_command(0, &request, OUTCOME_TIMEOUT).ok());
        assert_eq!(command.state, CommandState::Executed);
    }

    fn wait_for_metric(&self, index: usize, line: &str) {
        let fetch_metrics =
            || ureq::get(self.get_url(index) + "/metrics").call().ok()?.body_mut().read_to_string().ok();
        wait_until(line, || fetch_metrics().filter(|text| text.lines().any(|other| other == line)));
    }

    fn wait_for_event(&self, index: usize, kind: &str, expected_cause: &str) {
        let fetch_page =
            || self.create_client(index).fetch_json::<EventPage>(&format!("/v1/history/events?kind={kind}")).ok();
        wait_until(expected_cause, || {
            fetch_page()?.events.into_iter().find(|event| event.cause.contains(expected_cause))
        });
    }

    /// Runs `gerrow backup` or `gerrow restore` on the host `index`.
    fn run_backup_command(&self, name: &str, index: usize, expected_code: i32) {
        run_gerrow(
            self.directory.path(),
            &format!("{name} backup.sqlite --data-directory {}", self.hosts[index]),
            expected_code,
        );
    }
}

#[test]
fn full_and_stopped_replicas_are_reported_and_a_full_one_shows_no_aircraft() {
    let mut group = Group::prepare_files(8);
    group.start_hosts(0..4);
    let [leader, follower, _] = group.find_roles();
    let host = group.hosts[follower].clone();
    let wait_for_health = |group: &Group, expected, name: &str| {
        wait_until(name, || {
            let fleet: Fleet = group.create_client(leader).fetch_json("/v1/aircraft").ok()?;
            (fleet.replica_states[follower].health == expected).then_some(())
        });
        let urls = format!("{},{}", group.get_url(follower), group.get_url(leader));
        let text = run_gerrow(group.directory.path(), &format!("status --gateway {urls}"), 0);
        assert!(text.contains(&format!("{host:<18} {name}")) && text.contains("aircraft 0: flying"), "{text}");
        group.wait_for_metric(leader, &format!("gerrow_replica_healthy{{host=\"{host}\"}} 0"));
    };
    let pid = Pid::from_raw(group.get_service(follower).list_children()[0] as i32);
    prlimit(pid, Resource::Fsize, Rlimit { current: Some(0), maximum: None }).unwrap();
    wait_until("a 503", || {
        let result = group.create_client(follower).fetch_json::<Aircraft>("/v1/aircraft/0");
        assert!(!result.as_ref().is_ok_and(|aircraft| aircraft.mode == AircraftMode::Unreachable));
        result.err().filter(|error| matches!(error, ClientError::Status { status: 503, .. }))
    });
    wait_for_health(&group, ReplicaHealth::DiskStalled, "disk_stalled");
    group.wait_for_event(leader, "replica_failed", &format!("{host} can't write its journal"));
    group.kill_host(follower);
    wait_for_health(&group, ReplicaHealth::Unreachable, "unreachable");
    group.wait_for_event(leader, "replica_failed", &format!("{host} is not heard"));
    group.start_hosts([follower]);
    group.wait_for_event(leader, "replica_recovered", &host);
}

#[test]
fn resumed_replica_shows_no_setpoint_from_before_its_pause() {
    let mut group = Group::prepare_files(9);
    group.start_hosts(0..4);
    for (role, altitude_m) in [(0, 4100.0), (1, 4200.0)] {
        let roles = group.find_roles();
        group.signal_gateway(roles[role], Signal::STOP);
        group.set_altitude(roles[2], altitude_m);
        std::thread::sleep(Duration::from_millis(2500));
        // The request waits in the socket, and so races with everything that the replica does on resuming.
        let client = group.create_client(roles[role]);
        let request = std::thread::spawn(move || client.fetch_json::<Value>("/v1/aircraft/0"));
        std::thread::sleep(Duration::from_millis(50));
        group.signal_gateway(roles[role], Signal::CONT);
        let first = request.join().unwrap().ok();
        for aircraft in first.into_iter().chain((0..20).map(|_| group.fetch_aircraft(roles[role]))) {
            assert_eq!(aircraft["setpoints"]["altitude_m"], altitude_m, "{aircraft}");
        }
    }
}

#[test]
fn lost_fleet_stays_unreachable_with_an_alert_across_a_change_of_leader() {
    let mut group = Group::prepare_files(10);
    group.start_hosts(0..4);
    let [leader, follower, _] = group.find_roles();
    group.services[3] = None;
    let fetch_aircraft = |group: &Group| serde_json::from_value::<Aircraft>(group.fetch_aircraft(follower)).unwrap();
    wait_until("the alert", || {
        let aircraft = fetch_aircraft(&group);
        assert!(!aircraft.mode.is_initial(), "{:?}", aircraft.mode);
        aircraft.unacknowledged_alert.filter(|alert| alert.mode == AircraftMode::Unreachable)
    });
    let age_ms = fetch_aircraft(&group).data_age_ms.unwrap();
    group.kill_host(leader);
    wait_until("3 s more of silence", || {
        let aircraft = fetch_aircraft(&group);
        assert_eq!((aircraft.mode, aircraft.alert), (AircraftMode::Unreachable, AlertLevel::Critical));
        (aircraft.data_age_ms.unwrap() > age_ms + 3000).then_some(())
    });
}

/// P2: the backup lacks the second command, and every journal is lost.
#[test]
fn restored_backup_is_a_stale_journal_and_no_command_executes_twice() {
    let mut group = Group::prepare_files(11);
    group.start_hosts(0..4);
    let first = group.release_cargo(0, "first");
    group.run_backup_command("backup", 0, 0);
    group.run_backup_command("restore", 0, 2);
    let second = group.release_cargo(0, "second");
    for index in 0..3 {
        group.kill_host(index);
        fs::remove_dir_all(group.directory.path().join(&group.hosts[index])).unwrap();
    }
    group.run_backup_command("restore", 1, 0);
    group.start_hosts(0..3);
    assert_eq!(group.release_cargo(2, "second").executed_frame, second.executed_frame);
    assert_eq!(group.fetch_history(2)[0], first);
    group.assert_executions(&[first, second]);
}

/// It runs itself in a private network namespace, where it can drop packets.
#[test]
#[ignore = "needs user namespaces, unshare and ip"]
fn commands_pass_through_a_follower_while_the_leader_cannot_reach_the_aircraft() {
    const VARIABLE_NAME: &str = "GERROW_TEST_IN_NAMESPACE";
    if std::env::var_os(VARIABLE_NAME).is_none() {
        let create_command = || {
            let mut command = ChildCommand::new("unshare");
            command.args(["--net", "--map-root-user"]).env(VARIABLE_NAME, "1");
            command
        };
        let probe = create_command().args(["ip", "rule"]).output();
        assert!(probe.as_ref().is_ok_and(|output| output.status.success()), "no network namespace: {probe:?}");
        let test_name = "health::commands_pass_through_a_follower_while_the_leader_cannot_reach_the_aircraft";
        let output = create_command()
            .arg(std::env::current_exe().unwrap())
            .args(["--ignored", "--exact", test_name])
            .output()
            .unwrap();
        let text = String::from_utf8_lossy(&output.stdout);
        return assert!(text.contains("ok. 1 passed"), "{text}");
    }
    let run_ip =
        |arguments: &str| assert!(ChildCommand::new("ip").args(arguments.split(' ')).status().unwrap().success());
    // The rule for the local table has priority 0, so it would match before any other.
    ["link set lo up", "rule add pref 32000 lookup local", "rule del pref 0"].into_iter().for_each(run_ip);
    let mut group = Group::prepare_files(12);
    group.start_hosts(0..4);
    let mut commands = Vec::new();
    for id in ["uplink-down", "downlink-down"] {
        let [leader, ..] = group.find_roles();
        let (sender, receiver) = if id == "uplink-down" { (leader, 3) } else { (3, leader) };
        run_ip(&format!("rule add pref 10 from {} to {} blackhole", group.hosts[sender], group.hosts[receiver]));
        group.wait_for_metric(leader, "gerrow_relayed_hosts 1");
        wait_until("an aircraft without an alert", || (group.fetch_aircraft(leader)["alert"] == "none").then_some(()));
        commands.push(group.release_cargo(leader, id));
        run_ip("rule del pref 10");
        group.wait_for_metric(leader, "gerrow_relayed_hosts 0");
    }
    for host in &group.hosts[..3] {
        run_ip(&format!("rule add pref 10 from {host} to {} blackhole", group.hosts[3]));
    }
    wait_until("an alert when no replica can send", || {
        let aircraft = group.fetch_aircraft(0);
        let has_reason = aircraft["unacknowledged_alert"]["reasons"].to_string().contains("don't arrive");
        (has_reason && aircraft["alert"] == "critical" && aircraft["accepts_commands"] == false).then_some(())
    });
    group.assert_executions(&commands);
}

/// The aircraft would ignore such a replica as their leader.
#[test]
fn replica_with_another_configuration_is_refused_by_name_and_the_others_go_on() {
    let mut group = Group::prepare_files(17);
    group.start_hosts([0, 1, 2, 3]);
    group.kill_host(2);
    let path = group.directory.path().join("fleet.toml");
    fs::write(&path, fs::read_to_string(&path).unwrap() + "[tuning]\nhop_delay_us = 3000\n").unwrap();
    group.spawn_hosts([2]);
    for index in 0..3 {
        group.get_service(index).wait_for_output("is refused: its configuration has the hash");
    }
    let error = group.submit_release(2, "drop").unwrap_err();
    assert!(matches!(error, ClientError::Status { status: 503, .. }), "{error}");
    group.release_cargo(0, "drop");
}
