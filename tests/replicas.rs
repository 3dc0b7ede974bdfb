//! A gateway of three replicas, each under its own `gerrow host`.

#[path = "replicas/health.rs"]
mod health;
#[path = "replicas/metrics.rs"]
mod metrics;
#[allow(dead_code)]
#[path = "fleet/service.rs"]
mod service;
#[path = "support/wait.rs"]
mod wait;

use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::net::{Ipv4Addr, TcpStream};
use std::path::PathBuf;
use std::time::Duration;

use gerrow_api::client::{Client, ClientError};
use gerrow_api::{Aircraft, Command, CommandRequest, EventPage, HistoryPage, Telemetry};
use gerrow_journal::JournalWriter;
use gerrow_journal::test_support::{HistoryGenerator, format_generated_id};
use gerrow_record::CommandState;
use rustix::process::{Pid, Resource, Rlimit, Signal, prlimit};
use tempfile::TempDir;

use crate::service::{Service, export_events, run_gerrow, send_signal};
use crate::wait::wait_until;

const API_PORT: u16 = 8180;
const OUTCOME_TIMEOUT: Duration = Duration::from_secs(30);

/// Hosts 0 to 2 run the replicas, and host 3 runs one aircraft.
struct Group {
    services: [Option<Service>; 4],
    hosts: [String; 4],
    directory: TempDir,
}

impl Group {
    fn prepare_files(test_index: u32) -> Self {
        let first_address = 127 << 24 | (std::process::id() & 0x1_ffff) << 7 | test_index << 2;
        let hosts = [0, 1, 2, 3].map(|index| Ipv4Addr::from_bits(first_address | index).to_string());
        let (directory, (replicas, onboard)) = (tempfile::tempdir().unwrap(), hosts.split_at(3));
        let text = format!(
            "version = 2\naircraft = 1\nbase_port = 7300\nhosts = {onboard:?}\ngateway_hosts = {replicas:?}\n\
             [[gateway]]\nhosts = {replicas:?}\nport = {API_PORT}\n"
        );
        fs::write(directory.path().join("fleet.toml"), text).unwrap();
        // The old journals are signed under a secret of zeros.
        let secret_path = directory.path().join("keys/fleet.secret");
        fs::create_dir(directory.path().join("keys")).and_then(|()| fs::write(&secret_path, "0".repeat(64))).unwrap();
        fs::set_permissions(secret_path, std::os::unix::fs::PermissionsExt::from_mode(0o600)).unwrap();
        run_gerrow(directory.path(), "keygen fleet.toml --output-directory keys", 0);
        Self { services: Default::default(), hosts, directory }
    }

    fn spawn_hosts(&mut self, indexes: impl IntoIterator<Item = usize>) {
        for index in indexes {
            let host = &self.hosts[index];
            let arguments =
                format!("host fleet.toml --name {host} --key-file keys/{host}.keys --data-directory {host}");
            // With SIGXFSZ ignored, a file size limit fails writes as a full disk does.
            let mut command = std::process::Command::new("sh");
            command.args(["-c", &format!("trap '' XFSZ; exec \"$0\" {arguments}"), env!("CARGO_BIN_EXE_gerrow")]);
            command.current_dir(&self.directory);
            self.services[index] = Some(Service::start_command(self.directory.path(), command));
        }
    }

    /// Also waits until every running replica answers.
    fn start_hosts(&mut self, indexes: impl IntoIterator<Item = usize>) {
        self.spawn_hosts(indexes);
        for index in self.list_running_replicas() {
            let fetch_aircraft = || self.create_client(index).fetch_json::<Aircraft>("/v1/aircraft/0").ok();
            wait_until("a flying aircraft", || fetch_aircraft().filter(|aircraft| aircraft.alert_reasons.is_empty()));
            self.fetch_history(index);
        }
    }

    /// Starts two empty replicas, and asserts that their logs and their API name the third.
    fn start_waiting_replicas(&mut self, indexes: [usize; 2], absent_index: usize) {
        self.spawn_hosts(indexes);
        let expected = format!("waiting for the replica on {},", self.hosts[absent_index]);
        for index in indexes {
            self.get_service(index).wait_for_output(&expected);
            wait_until("a 503 that names the absent replica", || {
                let error = self.submit_release(index, "drop").unwrap_err();
                (matches!(error, ClientError::Status { status: 503, .. }) && error.to_string().contains(&expected))
                    .then_some(())
            });
        }
    }

    fn kill_host(&mut self, index: usize) {
        self.signal_gateway(index, Signal::STOP);
        self.services[index] = None;
        wait_until("the gateway's exit", || fs::File::open(self.get_journal_directory(index)).ok()?.try_lock().ok());
    }

    fn signal_gateway(&self, index: usize, signal: Signal) {
        for pid in self.get_service(index).list_children() {
            send_signal(pid, signal);
            // `kill` returns before the threads stop, and one of them could still read the test's next request.
            let is_stopped = || {
                let mut threads = fs::read_dir(format!("/proc/{pid}/task")).unwrap();
                threads.all(|thread| {
                    let thread_id = thread.unwrap().file_name().to_str().unwrap().parse().unwrap();
                    service::read_process_fields(thread_id).is_none_or(|fields| fields[0] == "T")
                })
            };
            wait_until("the pause", || (signal != Signal::STOP || is_stopped()).then_some(()));
        }
    }

    fn get_service(&self, index: usize) -> &Service {
        self.services[index].as_ref().unwrap()
    }

    fn list_running_replicas(&self) -> Vec<usize> {
        (0..3).filter(|&index| self.services[index].is_some()).collect()
    }

    fn get_journal_directory(&self, index: usize) -> PathBuf {
        self.directory.path().join(&self.hosts[index]).join("data/gateway-0")
    }

    fn get_url(&self, index: usize) -> String {
        format!("http://{}:{API_PORT}", self.hosts[index])
    }

    fn create_client(&self, index: usize) -> Client {
        Client::new(&self.get_url(index), None)
    }

    /// Returns the leader, and then the other two.
    fn find_roles(&self) -> [usize; 3] {
        let fetch_metrics = |index| ureq::get(self.get_url(index) + "/metrics").call()?.body_mut().read_to_string();
        let is_leader =
            |&index: &usize| fetch_metrics(index).is_ok_and(|text| text.contains("\ngerrow_replica_is_leader 1"));
        let leader = wait_until("a leader", || self.list_running_replicas().into_iter().find(is_leader));
        [0, 1, 2].map(|offset| (leader + offset) % 3)
    }

    fn submit_release(&self, index: usize, id: &str) -> Result<Command, ClientError> {
        let request = CommandRequest {
            id: id.into(),
            action: "release-cargo".into(),
            ttl_ms: Some(60_000),
            ..Default::default()
        };
        self.create_client(index).submit_command(0, &request, OUTCOME_TIMEOUT)
    }

    #[track_caller]
    fn release_cargo(&self, index: usize, id: &str) -> Command {
        let command = wait_until(id, || self.submit_release(index, id).ok().filter(|command| command.state.is_final()));
        assert_eq!(command.state, CommandState::Executed, "{command:?}");
        command
    }

    /// Returns the replica's first successful answer, oldest command first.
    fn fetch_history(&self, index: usize) -> Vec<Command> {
        let page: HistoryPage = wait_until("the history", || self.create_client(index).fetch_json("/v1/commands").ok());
        page.commands.into_iter().rev().collect()
    }

    /// Stops the aircraft.
    fn list_executed_ids(mut self) -> Vec<String> {
        self.services[3].take().unwrap().stop_process();
        let events = export_events(self.directory.path(), &self.hosts[3], "executed");
        events.iter().map(|event| event["id"].as_str().unwrap().to_owned()).collect()
    }

    fn assert_executions(self, commands: &[Command]) {
        assert_eq!(self.list_executed_ids(), commands.iter().map(|command| command.id.as_str()).collect::<Vec<_>>());
    }
}

/// P2.
#[test]
fn commands_flow_and_stay_known_when_the_leader_pauses_or_loses_its_disk() {
    let mut group = Group::prepare_files(0);
    group.start_hosts(0..4);
    let mut commands = vec![group.release_cargo(0, "first")];
    for fault in ["paused", "kept", "empty", "damaged"] {
        let [leader, follower, other] = group.find_roles();
        let events =
            BufReader::new(ureq::get(group.get_url(other) + "/v1/events").call().unwrap().into_body().into_reader());
        if fault == "paused" {
            group.signal_gateway(leader, Signal::STOP)
        } else {
            group.kill_host(leader)
        }
        commands.push(group.release_cargo(follower, fault));
        assert!(events.lines().map_while(Result::ok).any(|line| line.contains(fault) && line.contains("\"executed\"")));
        let path = group.get_journal_directory(leader).join("journal.sqlite");
        match fault {
            "empty" => fs::remove_dir_all(group.get_journal_directory(leader)).unwrap(),
            "damaged" => fs::write(&path, "").unwrap(),
            _ => {}
        }
        if fault == "paused" {
            group.signal_gateway(leader, Signal::CONT)
        } else {
            group.start_hosts([leader])
        }
        assert_eq!(group.fetch_history(leader), commands, "{fault}");
        assert_eq!(group.release_cargo(leader, "first"), commands[0]);
        let output = group.get_service(leader).read_output();
        assert_eq!(output.contains("journal.sqlite is damaged"), fault == "damaged", "{output}");
    }
    group.assert_executions(&commands);
}

/// P2: an ID stays known for ever.
#[test]
fn oldest_sealed_id_stays_known_on_a_replica_that_had_a_damaged_segment_or_an_empty_disk() {
    let mut group = Group::prepare_files(27);
    group.start_hosts(0..4);
    let (replicas, first) = (group.find_roles(), group.release_cargo(0, "first"));
    replicas.into_iter().for_each(|index| assert_eq!(group.fetch_history(index).len(), 1));
    replicas.into_iter().for_each(|index| group.services[index].take().unwrap().stop_process());
    for index in replicas {
        let (mut writer, _) = JournalWriter::open_journal(&group.get_journal_directory(index)).unwrap();
        HistoryGenerator::new(7..8).append_segments(&mut writer, 3, 500);
    }
    let files = fs::read_dir(group.get_journal_directory(0).join("journal-segments")).unwrap();
    let paths = Vec::from_iter(files.map(|file| file.unwrap().path()));
    let intact = Vec::from_iter(paths.iter().map(|path| fs::read(path).unwrap()));
    fs::write(&paths[0], [&[0; 100], &intact[0][100..]].concat()).unwrap();
    group.start_hosts(0..3);
    wait_until("the repair", || (fs::read(&paths[0]).ok()? == intact[0]).then_some(()));
    let output = group.get_service(0).read_output();
    assert!(output.contains(&format!("{} is damaged", paths[0].file_name().unwrap().display())), "{output}");
    group.kill_host(1);
    fs::remove_dir_all(group.get_journal_directory(1)).unwrap();
    group.start_hosts([1]);
    for index in 0..3 {
        for id in [0, 500, 1000].map(format_generated_id) {
            let client = group.create_client(index);
            let old = wait_until("the sealed command", || client.get_command(&id, Duration::ZERO).ok());
            let mut request = serde_json::to_value(&old).unwrap();
            request.as_object_mut().unwrap().retain(|key, _| ["id", "action", "value"].contains(&key.as_str()));
            let request: CommandRequest = serde_json::from_value(request).unwrap();
            assert_eq!(wait_until("the retry", || client.submit_command(7, &request, Duration::ZERO).ok()), old);
        }
        assert_eq!(group.release_cargo(index, "first"), first);
    }
    group.assert_executions(&[first]);
}

/// P2: nothing is refused for a fault of one replica.
#[test]
fn gap_that_stays_open_holds_no_other_typed_id_after_a_change_of_the_leader() {
    let mut group = Group::prepare_files(20);
    group.start_hosts(0..4);
    group.release_cargo(0, "forgotten");
    group.services[3].take().unwrap().stop_process();
    (0..3).for_each(|index| group.kill_host(index));
    let onboard = group.directory.path().join(&group.hosts[3]).join("data/aircraft-0");
    let journals = (0..3).map(|index| group.get_journal_directory(index));
    for directory in journals.chain(["controller-0", "controller-1"].map(|name| onboard.join(name))) {
        fs::remove_dir_all(directory).unwrap();
    }
    group.spawn_hosts(0..4);
    let fetch_aircraft = || group.create_client(0).fetch_json::<Aircraft>("/v1/aircraft/0").ok();
    wait_until("the gap", || fetch_aircraft()?.gaps.into_iter().find(|gap| gap.is_waivable));
    // A new epoch holds typed IDs for its first 5 s.
    std::thread::sleep(Duration::from_secs(5));
    let [leader, follower, _] = group.find_roles();
    group.signal_gateway(leader, Signal::STOP);
    let request =
        CommandRequest { id: "cut".into(), action: "cut-fuel-valve".into(), ttl_ms: Some(3000), ..Default::default() };
    let command = group.create_client(follower).submit_command(0, &request, OUTCOME_TIMEOUT);
    group.signal_gateway(leader, Signal::CONT);
    assert_eq!(command.unwrap().state, CommandState::Executed);
}

#[test]
fn leader_with_a_full_disk_resigns_and_later_catches_up() {
    let mut group = Group::prepare_files(4);
    group.start_hosts(0..4);
    let [leader, follower, _] = group.find_roles();
    let pid = Pid::from_raw(group.get_service(leader).list_children()[0] as i32);
    let first = group.release_cargo(follower, "first");
    prlimit(pid, Resource::Fsize, Rlimit { current: Some(0), maximum: None }).unwrap();
    let commands = [first, group.release_cargo(follower, "second")];
    let error = group.create_client(leader).get_command(&commands[1].id, Duration::ZERO).unwrap_err();
    assert!(matches!(error, ClientError::Status { status: 503, .. }), "{error}");
    prlimit(pid, Resource::Fsize, Rlimit { current: None, maximum: None }).unwrap();
    assert_eq!(group.fetch_history(leader), commands);
    group.assert_executions(&commands);
}

/// P2: the replica that joins last has the most advanced of three rebuilt journals.
#[test]
fn replicas_that_lose_different_rows_of_one_journal_all_hold_every_command() {
    let mut group = Group::prepare_files(22);
    group.start_hosts(0..4);
    let replicas = group.find_roles();
    let commands = ["first", "second", "third"].map(|id| group.release_cargo(replicas[0], id));
    replicas.into_iter().for_each(|index| assert_eq!(group.fetch_history(index).len(), 3));
    replicas.into_iter().for_each(|index| group.kill_host(index));
    for (index, lost_id) in replicas.into_iter().zip(["first", "second", "none"]) {
        let directory = group.get_journal_directory(index);
        let journal = rusqlite::Connection::open(directory.join("journal.sqlite")).unwrap();
        journal.execute("UPDATE commands SET entry = x'00' WHERE id = ?", [lost_id]).unwrap();
        fs::write(directory.join("journal-damage.txt"), "a row is damaged").unwrap();
    }
    group.start_hosts([replicas[0], replicas[1]]);
    let check_retries = |group: &Group, index: usize| {
        for command in &commands {
            assert_eq!(group.release_cargo(index, command.id.as_str()).executed_frame, command.executed_frame);
        }
    };
    check_retries(&group, replicas[0]);
    group.start_hosts([replicas[2]]);
    let histories = replicas.map(|index| group.fetch_history(index));
    assert!(histories.iter().all(|history| history.len() == 3 && *history == histories[0]), "{histories:?}");
    check_retries(&group, replicas[2]);
}

/// P2: only the aircraft and the absent replica know the first command.
#[test]
fn two_bootstrapped_replicas_catch_up_from_the_aircraft_and_the_third_keeps_its_journal() {
    let mut group = Group::prepare_files(1);
    group.start_hosts(0..4);
    let [leader, follower, other] = group.find_roles();
    let first = group.release_cargo(leader, "first");
    for index in [follower, other] {
        group.kill_host(index);
        fs::remove_dir_all(group.get_journal_directory(index)).unwrap();
    }
    let error = group.submit_release(leader, "without-majority").unwrap_err().to_string();
    assert!(error.contains("no majority: 1 of its 3 replicas"), "{error}");
    assert!(group.create_client(leader).get_command(&first.id, Duration::ZERO).is_err());

    group.kill_host(leader);
    group.start_waiting_replicas([follower, other], leader);
    for (absent_index, exit_code) in [(other, 2), (leader, 0)] {
        let arguments =
            format!("bootstrap --without {} --data-directory {}", group.hosts[absent_index], group.hosts[follower]);
        run_gerrow(group.directory.path(), &arguments, exit_code);
    }
    assert_eq!(group.release_cargo(follower, "first").executed_frame, first.executed_frame);
    let second = group.release_cargo(other, "second");
    group.start_hosts([leader]);
    assert_eq!(group.fetch_history(leader)[1], second);
    assert_eq!(group.fetch_history(other).len(), 2);

    // Only the kept journal has the first command's operator and times, and only the aircraft has the second then.
    let line = group.get_service(leader).wait_for_output("earlier journal has 1 commands");
    let kept_path = line.split_once("kept as ").unwrap().1.split_once(';').unwrap().0;
    for index in 0..3 {
        group.kill_host(index);
    }
    [follower, other].into_iter().for_each(|index| fs::remove_dir_all(group.get_journal_directory(index)).unwrap());
    run_gerrow(group.directory.path(), &format!("restore {kept_path} --data-directory {}", group.hosts[leader]), 0);
    group.start_hosts(0..3);
    assert_eq!(group.release_cargo(other, "first"), first);
    assert_eq!(group.release_cargo(other, "second").executed_frame, second.executed_frame);
    group.assert_executions(&[first, second]);
}

/// P2: the first attempt waits in a paused replica's socket, while its retry executes and the others lose their disks.
#[test]
fn id_prefix_does_not_outlive_its_retry_in_a_paused_replica() {
    let mut group = Group::prepare_files(6);
    group.start_hosts(0..4);
    let [leader, follower, paused] = group.find_roles();
    group.release_cargo(paused, "first");
    let info: gerrow_api::GatewayInfo =
        Client::new(&format!("{}:{API_PORT}", group.hosts[paused]), None).fetch_json("/v1/gateway").unwrap();
    let id = info.id_prefix.unwrap() + "generated";
    group.signal_gateway(paused, Signal::STOP);
    let body = format!(r#"{{"id": "{id}", "action": "release-cargo", "ttl_ms": 60000, "is_new_id": true}}"#);
    let mut stream = TcpStream::connect((group.hosts[paused].as_str(), API_PORT)).unwrap();
    let headers = format!("Host: {}\r\nContent-Length: {}", group.hosts[paused], body.len());
    write!(stream, "POST /v1/aircraft/0/commands?wait_ms=20000 HTTP/1.0\r\n{headers}\r\n\r\n{body}").unwrap();
    let retry = group.release_cargo(leader, &id);
    for index in [leader, follower] {
        group.kill_host(index);
        fs::remove_dir_all(group.get_journal_directory(index)).unwrap();
    }
    group.start_waiting_replicas([leader, follower], paused);
    let arguments = format!("bootstrap --without {} --data-directory {}", group.hosts[paused], group.hosts[leader]);
    // Without its records, the group can't recognize the ID.
    let onboard_pids = group.get_service(3).list_children();
    onboard_pids.iter().for_each(|&pid| send_signal(pid, Signal::STOP));
    run_gerrow(group.directory.path(), &arguments, 0);
    group.fetch_history(leader);
    group.signal_gateway(paused, Signal::CONT);
    let reply = std::io::read_to_string(stream).unwrap();
    onboard_pids.iter().for_each(|&pid| send_signal(pid, Signal::CONT));
    assert!(reply.contains(" 503 ") && reply.contains("nothing was stored"), "{reply}");
    assert_eq!(group.release_cargo(paused, &id).executed_frame, retry.executed_frame);
    assert_eq!(group.list_executed_ids(), ["first", &id]);
}

#[test]
fn old_journal_reaches_every_replica_whether_its_host_starts_first_or_last() {
    let version_1 = (&include_bytes!("../crates/journal/fixtures/journal-v1.sqlite")[..], &["cut", "restart"][..]);
    let version_2 =
        (&include_bytes!("../crates/journal/fixtures/journal-v2.sqlite")[..], &["late", "restart", "cut"][..]);
    for (test_index, is_last, (journal, last_ids)) in
        [(2, false, version_1), (3, true, version_1), (13, false, version_2), (14, true, version_2)]
    {
        let mut group = Group::prepare_files(test_index);
        fs::create_dir_all(group.get_journal_directory(0)).unwrap();
        fs::write(group.get_journal_directory(0).join("journal.sqlite"), journal).unwrap();
        if is_last {
            group.start_waiting_replicas([1, 2], 0);
            group.start_hosts([3, 0]);
        } else {
            group.start_hosts([3, 0, 1]);
            group.start_hosts([2]);
        }
        for index in 0..3 {
            let list_submitted_ids = || {
                let submitted = group.fetch_history(index).into_iter().filter(|command| command.operator.is_some());
                Some(submitted.map(|command| command.id.to_string()).collect::<Vec<_>>()).filter(|ids| !ids.is_empty())
            };
            assert_eq!(
                wait_until("the old commands", list_submitted_ids),
                [&["climb", "drop", "Kurs Süd"], last_ids].concat()
            );
            let stored = group.fetch_history(index).remove(1);
            let request = CommandRequest {
                id: "drop".into(),
                action: "release-cargo".into(),
                ttl_ms: stored.ttl_ms,
                ..Default::default()
            };
            assert_eq!(group.create_client(index).submit_command(0, &request, OUTCOME_TIMEOUT).unwrap(), stored);
        }
        assert!(!group.list_executed_ids().contains(&"drop".into()));
    }
}

/// P2: the aircraft's logs are gone, so only the late journal knows the commands.
#[test]
fn single_gateway_that_joins_its_new_replicas_last_loses_nothing() {
    let mut group = Group::prepare_files(5);
    let (root, hosts) = (group.directory.path().to_owned(), group.hosts.clone());
    let replicated_text = fs::read_to_string(root.join("fleet.toml")).unwrap();
    let configure_fleet = |text: &str, old_keys: &str| {
        fs::write(root.join("fleet.toml"), text).unwrap();
        fs::rename(root.join("keys"), root.join(old_keys)).unwrap();
        run_gerrow(&root, "keygen fleet.toml --output-directory keys --secret-file keys-1/fleet.secret", 0);
    };
    // The fleet begins with the single gateway.
    fs::remove_file(root.join("fleet.toml.layouts")).unwrap();
    hosts.iter().for_each(|host| fs::remove_file(root.join(format!("keys/{host}.keys"))).unwrap());
    configure_fleet(&replicated_text.replace(&format!("{:?}", &hosts[..3]), &format!("{:?}", &hosts[..1])), "keys-1");
    group.start_hosts([0, 3]);
    let client = group.create_client(0);
    let request = CommandRequest {
        id: "climb".into(),
        action: "set-altitude".into(),
        value: 4500.0.into(),
        ..Default::default()
    };
    group.release_cargo(0, "drop");
    assert_eq!(client.submit_command(0, &request, OUTCOME_TIMEOUT).unwrap().state, CommandState::Executed);
    let fetch_aircraft =
        || wait_until("the aircraft", || client.fetch_json::<serde_json::Value>("/v1/aircraft/0").ok());
    send_signal(service::find_pid(&fetch_aircraft(), "channel:0"), Signal::KILL);
    let fetch_events = || client.fetch_json::<serde_json::Value>("/v1/history/events?kind=restarted").ok();
    let event = wait_until("an event", || fetch_events()?["events"].get(0).cloned());
    let commands = group.fetch_history(0);
    [0, 3].into_iter().for_each(|index| group.services[index].take().unwrap().stop_process());
    fs::remove_dir_all(root.join(&hosts[3])).unwrap();

    configure_fleet(&replicated_text, "keys-2");
    group.spawn_hosts([3]);
    group.start_waiting_replicas([1, 2], 0);
    group.start_hosts([0]);
    for index in 0..3 {
        assert_eq!(group.release_cargo(index, "drop"), commands[0]);
        assert_eq!(group.fetch_history(index)[..2], commands);
    }
    assert!(wait_until("the events", fetch_events)["events"].as_array().unwrap().contains(&event));
    wait_until("the restored altitude", || (fetch_aircraft()["setpoints"]["altitude_m"] == 4500.0).then_some(()));
    assert!(!group.list_executed_ids().contains(&"drop".into()));
}

#[test]
fn events_alerts_and_telemetry_outlast_the_leader() {
    let mut group = Group::prepare_files(7);
    group.start_hosts(0..4);
    let [leader, follower, other] = group.find_roles();
    let client = group.create_client(other);
    let fetch_aircraft = || wait_until("the aircraft", || client.fetch_json::<Aircraft>("/v1/aircraft/0").ok());
    let wait_for_events = |kind: &str| {
        let fetch_page = || client.fetch_json::<EventPage>(&format!("/v1/history/events?kind={kind}")).ok();
        wait_until(kind, || fetch_page().filter(|page| !page.events.is_empty())).events
    };
    let channels = fetch_aircraft().processes[..2].to_vec();
    for (signal, kind) in [(Signal::STOP, "safe_state_entered"), (Signal::CONT, "safe_state_left")] {
        channels.iter().for_each(|channel| send_signal(channel.pid.unwrap(), signal));
        wait_for_events(kind);
    }
    let (entered, alert) =
        (wait_for_events("safe_state_entered").remove(0), fetch_aircraft().unacknowledged_alert.unwrap());

    group.kill_host(leader);
    group.release_cargo(follower, "after");
    assert!(fetch_aircraft().unacknowledged_alert.unwrap().time_unix_us >= alert.time_unix_us);
    // A busy machine can cause further alerts.
    wait_until("the acknowledgement", || {
        let Some(alert) = fetch_aircraft().unacknowledged_alert else { return Some(()) };
        let url = format!("{}/v1/aircraft/0/alerts/{}/acknowledgement", group.get_url(follower), alert.time_unix_us);
        ureq::post(url).send_empty().ok().and(None)
    });
    wait_for_events("alert_acknowledged");
    send_signal(channels[0].pid.unwrap(), Signal::KILL);
    wait_for_events("restarted");
    let copies = wait_for_events("safe_state_entered").into_iter().filter(|event| event.frame == entered.frame);
    assert_eq!(copies.count(), 1);
    let points = client.fetch_json::<Telemetry>("/v1/aircraft/0/telemetry?duration_ms=600000").unwrap().points;
    assert!(points.iter().any(|point| point.time_unix_ms.abs_diff(entered.time_unix_us / 1000) < 5000));
}
