//! `gerrow run` on real processes.

#[path = "support/wait.rs"]
mod wait;

use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Output, Stdio};
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::thread::sleep;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use tempfile::TempDir;
use wait::wait_until;

const TRAFFIC: &str = "
    bus.loss = 0.01
    ground_link.loss = 0.01
    uplinks = {per_hour = 36000, non_repeatable = 0.5, resubmit = 0.2, ttl_ms = 3000}
";

/// The fleets of this file take turns, so that two cores are enough for each.
static FLEET_LOCK: Mutex<()> = Mutex::new(());

fn lock_fleet() -> MutexGuard<'static, ()> {
    FLEET_LOCK.lock().unwrap_or_else(PoisonError::into_inner)
}

struct Workspace(TempDir);

impl Workspace {
    fn new(scenario: &str) -> Self {
        let workspace = Self(TempDir::new().unwrap());
        fs::write(workspace.get_path("scenario.toml"), scenario).unwrap();
        workspace
    }

    fn get_path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    fn create_command(&self, arguments: &[&str]) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_gerrow"));
        command.current_dir(self.0.path()).args(arguments).stdout(Stdio::piped()).stderr(Stdio::piped());
        command
    }

    fn start_run(&self, output_directory: &str, arguments: &[&str]) -> Child {
        let mut command = self.create_command(&["run", "scenario.toml", "--output-directory", output_directory]);
        command.args(arguments).spawn().unwrap()
    }

    fn complete_run(&self, arguments: &[&str]) -> Output {
        self.start_run("out", arguments).wait_with_output().unwrap()
    }

    fn read_report(&self, output_directory: &str) -> Value {
        let bytes = fs::read(self.get_path(output_directory).join("report.json")).unwrap();
        let report: Value = serde_json::from_slice(&bytes).unwrap();
        // The checker excuses what a suspension costs, and no scenario of this file overloads its host.
        assert_eq!(report["counters"]["suspended_processes"], Value::Null);
        report
    }
}

#[track_caller]
fn assert_exit_code(output: &Output, expected_code: i32) {
    let (stdout, stderr) = (String::from_utf8_lossy(&output.stdout), String::from_utf8_lossy(&output.stderr));
    assert_eq!(output.status.code(), Some(expected_code), "{stdout}{stderr}");
}

#[track_caller]
fn assert_refusal(output: &Output, expected_text: &str) {
    assert_exit_code(output, 2);
    let stderr = String::from_utf8_lossy(&output.stderr);
    assert!(stderr.contains(expected_text), "{stderr}");
}

fn get_count(report: &Value, pointer: &str) -> u64 {
    report.pointer(pointer).and_then(Value::as_u64).unwrap_or_else(|| panic!("no count at {pointer}"))
}

/// Returns the injected and the skipped count of each fault entry.
fn list_fault_counts(report: &Value) -> Vec<[u64; 2]> {
    let entries = report["faults"].as_array().unwrap().iter();
    entries.map(|entry| ["/injected", "/skipped"].map(|pointer| get_count(entry, pointer))).collect()
}

/// Returns the processes whose working directory is `directory`, which a run's children inherit.
fn list_processes_in(directory: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir("/proc").unwrap().flatten().map(|entry| entry.path());
    paths.filter(|path| fs::read_link(path.join("cwd")).is_ok_and(|current| current == directory)).collect()
}

#[test]
fn every_kind_of_fault_leaves_p1_to_p5_intact() {
    let _fleet = lock_fleet();
    let workspace = Workspace::new(&format!(
        "aircraft = 3\nduration_s = 6\n{TRAFFIC}
        fault = [
            {{kind = 'byzantine', target = 'channel', mode = 'wrong_output', aircraft = [0], at_s = 0.5, duration_ms = 1000}},
            {{kind = 'kill', target = 'channel', disk = 'empty', aircraft = [1], at_s = 0.5, duration_ms = 300}},
            {{kind = 'pause', target = 'computer', aircraft = [2], at_s = 0.5, duration_ms = 30}},
            {{kind = 'partition', target = 'controller:active', aircraft = [0], at_s = 3, duration_ms = 500}},
            {{kind = 'clock', target = 'channel', step_ms = 5000, aircraft = [1], at_s = 3, duration_ms = 500}},
            {{kind = 'kill', target = 'controller:active', trigger = 'command', aircraft = [2], at_s = 2, duration_ms = 300}},
        ]"
    ));
    assert_exit_code(&workspace.complete_run(&[]), 0);
    let report = workspace.read_report("out");
    assert_eq!(get_count(&report, "/frames/total"), 3 * 6 * 50);
    assert_eq!(get_count(&report, "/faults_injected") + get_count(&report, "/faults_skipped"), 6);
    assert!(get_count(&report, "/faults_injected") >= 5);
    assert!(get_count(&report, "/commands/executed") > 30);
    assert!(report["cpu_us_per_aircraft_frame"]["computers"].as_f64().unwrap() > 0.0);
    assert!(workspace.get_path("out/report.html").exists());
}

#[test]
fn restarts_of_the_gateway_and_the_actuators_execute_nothing_twice() {
    let _fleet = lock_fleet();
    let workspace = Workspace::new(&format!(
        "aircraft = 2\nduration_s = 7\ngateways = 2\n{TRAFFIC}
        fault = [
            {{kind = 'kill', target = 'gateway', disk = 'stale', aircraft = [0], at_s = 3, duration_ms = 300}},
            {{kind = 'kill', target = 'gateway', disk = 'empty', aircraft = [0], at_s = 5, duration_ms = 300}},
            {{kind = 'kill', target = ['actuator:cargo', 'actuator:surfaces'], disk = 'stale', aircraft = [1], at_s = 3, duration_ms = 300}},
        ]"
    ));
    assert_exit_code(&workspace.complete_run(&[]), 0);
    let report = workspace.read_report("out");
    assert_eq!(get_count(&report, "/faults_injected"), 3);
    assert_eq!(get_count(&report, "/commands/executed_twice"), 0, "P2");
    assert!(get_count(&report, "/commands/executed") > 20);
}

#[test]
fn resubmission_retried_across_the_loss_of_every_log_executes_once() {
    let _fleet = lock_fleet();
    // The pause holds one request of each aircraft, so its first attempt precedes the loss and its retry follows it.
    let workspace = Workspace::new(
        "aircraft = 4\nduration_s = 4
        uplinks = {per_hour = 72000, non_repeatable = 1, resubmit = 1, ttl_ms = 3000}
        fault = [
            {kind = 'pause', target = 'gateway', aircraft = [0], at_s = 2, duration_ms = 800, overlap = true},
            {kind = 'kill', target = ['gateway', 'controller:0', 'controller:1', 'actuator:cargo', 'actuator:engine', 'actuator:fuel'], disk = 'empty', aircraft = 'all', at_s = 2.7, duration_ms = 300, overlap = true},
        ]",
    );
    assert_exit_code(&workspace.complete_run(&[]), 0);
    let report = workspace.read_report("out");
    assert_eq!(get_count(&report, "/commands/executed_twice"), 0, "P2");
    assert!(get_count(&report, "/commands/executed") > 0);
}

#[test]
fn bad_input_exits_with_2_and_names_the_cause() {
    let workspace = Workspace::new("aircraft = 1\nduration_s = 1\nbus.los = 0.1");
    assert_refusal(&workspace.complete_run(&[]), "unknown field `los`");
    assert!(!workspace.get_path("out").exists());

    let workspace = Workspace::new("aircraft = 1\nduration_s = 1");
    assert_refusal(&workspace.complete_run(&["--aircraft", "0"]), "`aircraft` is 0");
    assert_refusal(&workspace.complete_run(&["--set", "tuning.speed=1"]), "--set tuning.speed=1");
    assert_refusal(&workspace.complete_run(&["--hosts", "127.0.0.1,127.0.0.2"]), "--host-index");
    assert_refusal(&workspace.complete_run(&["--set", "bus.loss=1"]), "bus.loss is 1");
}

#[test]
fn a_run_replaces_only_an_earlier_run() {
    let _fleet = lock_fleet();
    let workspace = Workspace::new(
        "aircraft = 1\nduration_s = 0.2\ncommand = [{aircraft = 0, at_s = 0, action = 'release-cargo', id = 'drop'}]",
    );
    let foreign_file = workspace.get_path("out/record/notes.txt");
    fs::create_dir_all(foreign_file.parent().unwrap()).unwrap();
    fs::write(&foreign_file, "keep").unwrap();
    assert_refusal(&workspace.complete_run(&[]), "--output-directory");

    let unrelated_file = workspace.get_path("out/notes.txt");
    fs::rename(&foreign_file, &unrelated_file).unwrap();
    fs::remove_dir(foreign_file.parent().unwrap()).unwrap();
    assert_exit_code(&workspace.complete_run(&[]), 0);
    let user_files = ["", "record", "record/aircraft-0", "data", "data/gateway-0", "data/aircraft-0/actuator-cargo"]
        .map(|directory| workspace.get_path("out").join(directory).join("entries.txt"));
    user_files.iter().for_each(|path| fs::write(path, "keep").unwrap());
    assert_exit_code(&workspace.complete_run(&["--duration-s", "0.4"]), 0);
    // Data that remained from the first run would keep the ID from executing again.
    assert_eq!(get_count(&workspace.read_report("out"), "/commands/executed"), 1);
    assert!(user_files.iter().all(|path| path.exists()));
    assert_eq!(get_count(&workspace.read_report("out"), "/frames/total"), 20);
    assert_eq!(fs::read_to_string(unrelated_file).unwrap(), "keep");
}

#[test]
fn a_run_keeps_a_file_from_during_the_last_run_and_a_saved_record() {
    let _fleet = lock_fleet();
    let workspace = Workspace::new("aircraft = 1\nduration_s = 2");
    let [notes, saved] = ["out/data/notes.txt", "out/violations/saved"].map(|path| workspace.get_path(path));
    let runner = workspace.start_run("out", &[]);
    wait_until("the data directory", || fs::write(&notes, "keep").ok());
    let process_notes = ["gateway-0/journal.sqlite.copy", "aircraft-0/controller-0/notes.txt"]
        .map(|path| workspace.get_path(&format!("out/data/{path}")));
    process_notes.iter().for_each(|path| wait_until("a process's directory", || fs::write(path, "keep").ok()));
    runner.wait_with_output().unwrap();
    // A file that the list lacked would be the next run's stale disk.
    let inventory = fs::read_to_string(workspace.get_path("out/data/run-files.json")).unwrap();
    for directory in ["gateway-0", "aircraft-0/controller-0", "aircraft-0/airframe"] {
        for file in fs::read_dir(workspace.get_path(&format!("out/data/{directory}"))).unwrap().map(Result::unwrap) {
            let is_listed = inventory.contains(&format!("\"{directory}/{}\"", file.file_name().display()));
            assert_eq!(is_listed, !process_notes.contains(&file.path()), "{file:?}");
        }
    }
    fs::create_dir_all(saved.join("record")).unwrap();
    let saved_manifest = saved.join("record/manifest.json");
    fs::copy(workspace.get_path("out/record/manifest.json"), &saved_manifest).unwrap();
    workspace.complete_run(&["--duration-s", "0.2"]);
    assert!(workspace.get_path("out/report.json").exists());
    assert_eq!([notes.exists(), saved_manifest.exists()], [true; 2]);
    assert_eq!(process_notes.map(|path| path.exists()), [true; 2]);
}

#[test]
fn an_interrupted_or_killed_runner_leaves_no_process() {
    let _fleet = lock_fleet();
    let scenario = "aircraft = 1\nduration_s = 60\nfault = [{kind = 'pause', target = 'channel', at_s = 0}]";
    for (signal, expected_code) in [(Signal::INT, Some(130)), (Signal::KILL, None)] {
        let workspace = Workspace::new(scenario);
        let directory = workspace.0.path().canonicalize().unwrap();
        let mut runner = workspace.start_run("out", &[]);
        let is_stopped = |path: &PathBuf| fs::read_to_string(path.join("stat")).is_ok_and(|stat| stat.contains(") T "));
        wait_until("a paused process", || list_processes_in(&directory).into_iter().find(is_stopped));
        kill_process(Pid::from_child(&runner), signal).unwrap();
        assert_eq!(runner.wait().unwrap().code(), expected_code);
        wait_until("every process to exit", || list_processes_in(&directory).is_empty().then_some(()));
        if signal == Signal::INT {
            assert_exit_code(&workspace.create_command(&["check", "out"]).output().unwrap(), 0);
            assert!(get_count(&workspace.read_report("out"), "/frames/unchecked") > 1000);
        }
    }
}

/// Five hosts on this machine, with wall clocks up to 80 ms apart.
struct Cluster {
    workspace: Workspace,
    start_time: SystemTime,
}

impl Cluster {
    const CLOCK_OFFSETS_MS: [i32; 5] = [0, 35, -20, 10, -45];

    fn new(scenario: &str) -> Self {
        let workspace = Workspace::new(scenario);
        fs::write(workspace.get_path("secret"), "a secret that all hosts of this test share").unwrap();
        Self { workspace, start_time: SystemTime::now() + Duration::from_secs(4) }
    }

    fn start_host(&self, index: usize) -> Child {
        // Addresses that no concurrent test run uses keep the fixed ports free.
        let subnet = format!("127.{}.{}", 1 + std::process::id() / 250 % 250, std::process::id() % 250);
        let hosts = [1, 2, 3, 4, 5].map(|host| format!("{subnet}.{host}")).join(",");
        let start_time = self.start_time.duration_since(UNIX_EPOCH).unwrap().as_secs_f64();
        let offset_ms = Self::CLOCK_OFFSETS_MS[index];
        let arguments = format!(
            "--hosts {hosts} --host-index {index} --start-time {start_time} --secret-file secret \
             --clock-offset-ms {offset_ms}"
        );
        self.workspace.start_run(&format!("host-{index}"), &arguments.split(' ').collect::<Vec<_>>())
    }

    fn complete_and_check(&self, hosts: [Child; 5]) -> Value {
        hosts.into_iter().for_each(|host| assert_exit_code(&host.wait_with_output().unwrap(), 0));
        let joint_report = self.workspace.read_report("host-4");
        let check = ["check", "host-0", "host-1", "host-2", "host-3", "host-4"];
        assert_exit_code(&self.workspace.create_command(&check).output().unwrap(), 0);
        let report = self.workspace.read_report("host-0");
        for field in ["frames", "frame_latency_us", "commands", "faults", "process_count"] {
            assert_eq!(joint_report[field], report[field]);
        }
        report
    }
}

#[test]
fn hosts_with_offset_clocks_fly_one_fleet() {
    let _fleet = lock_fleet();
    let cluster = Cluster::new(&format!(
        "aircraft = 2\nduration_s = 7\n{TRAFFIC}
        fault = [
            {{kind = 'kill', target = 'controller:active', aircraft = 'all', at_s = 1, duration_ms = 500}},
            {{kind = 'kill', target = 'controller:0', aircraft = 'all', at_s = 3, duration_ms = 500}},
            {{kind = 'kill', target = 'controller:1', aircraft = 'all', at_s = 5, duration_ms = 500}},
        ]"
    ));
    let report = cluster.complete_and_check(std::array::from_fn(|index| cluster.start_host(index)));
    assert_eq!(get_count(&report, "/frames/total"), 2 * 7 * 50);
    assert_eq!(list_fault_counts(&report), [[2, 0]; 3]);
    assert_eq!(get_count(&report, "/faults_injected"), 6);
    assert!(get_count(&report, "/commands/executed") > 35);
}

#[test]
fn slow_hosts_stall_their_processes_until_the_fault_ends() {
    let _fleet = lock_fleet();
    let keys = "kind = 'slow', share = 1, at_s = 0.5, duration_ms = 1000, overlap = true";
    let cluster = Cluster::new(&format!(
        "aircraft = 1\nduration_s = 4\nuplinks.ttl_ms = 100
        fault = [{{target = 'host:0', {keys}}}, {{target = 'host:1', {keys}}}]"
    ));
    let report = cluster.complete_and_check(std::array::from_fn(|index| cluster.start_host(index)));
    assert_eq!(list_fault_counts(&report), [[1, 0]; 2]);
    assert!((25..170).contains(&get_count(&report, "/frames/missed")), "{}", report["frames"]);
}

#[test]
fn hosts_inject_or_skip_each_triggered_fault_once() {
    let _fleet = lock_fleet();
    // The last entry's command never goes out, since both controllers are down.
    let cluster = Cluster::new(
        "aircraft = 4\nduration_s = 4\nuplinks.ttl_ms = 1000
        command = [
            {aircraft = 0, at_s = 1, action = 'release-cargo'},
            {aircraft = 1, at_s = 1, action = 'release-cargo'},
            {aircraft = 2, at_s = 1, action = 'release-cargo'},
            {aircraft = 3, at_s = 1, action = 'release-cargo'},
        ]
        fault = [
            {kind = 'kill', target = 'controller:active', trigger = 'command', aircraft = [1], at_s = 1, duration_ms = 500},
            {kind = 'kill', target = 'controller:standby', trigger = 'command', aircraft = [0], at_s = 1, duration_ms = 500},
            {kind = 'kill', target = 'channel', trigger = 'command', aircraft = [2], at_s = 1, duration_ms = 500},
            {kind = 'pause', target = ['controller:0', 'controller:1'], aircraft = [3], at_s = 0.5, duration_ms = 2000, overlap = true},
            {kind = 'kill', target = 'channel', trigger = 'command', aircraft = [3], at_s = 1, overlap = true},
        ]",
    );
    let report = cluster.complete_and_check(std::array::from_fn(|index| cluster.start_host(index)));
    assert_eq!(list_fault_counts(&report), [[1, 0], [1, 0], [1, 0], [1, 0], [0, 1]]);
}

#[test]
fn commands_flow_while_a_gateway_replica_is_down_and_lanes_and_hosts_fail() {
    let _fleet = lock_fleet();
    let cluster = Cluster::new(
        "aircraft = 1\nduration_s = 9\nuplinks.ttl_ms = 3000
        command = [{aircraft = 0, at_s = 3, action = 'set-heading', value = 10}]
        fault = [
            {kind = 'kill', target = 'gateway', at_s = 0.5, overlap = true},
            {kind = 'kill', target = 'lane', at_s = 1, duration_ms = 300, overlap = true},
            {kind = 'pause', target = 'host:3', at_s = 7, duration_ms = 300, overlap = true},
        ]",
    );
    let report = cluster.complete_and_check(std::array::from_fn(|index| cluster.start_host(index)));
    assert_eq!(list_fault_counts(&report), [[1, 0]; 3]);
    assert_eq!(get_count(&report, "/commands/executed"), 1);
    // The killed replica returns 6 s after the submission.
    assert!(get_count(&report, "/uplink_latency_us/max") < 6_000_000);
    assert!(get_count(&report, "/frames/lane_missed") >= 28);
}

#[test]
fn surviving_hosts_agree_on_a_verdict_when_the_first_host_dies() {
    let _fleet = lock_fleet();
    let cluster = Cluster::new("aircraft = 2\nduration_s = 2\nuplinks.ttl_ms = 100");
    let [mut first, others @ ..] = [0, 1, 2, 3, 4].map(|index| cluster.start_host(index));
    wait_until("the time of the kill", || (cluster.start_time + Duration::from_secs(1)).elapsed().ok());
    first.kill().and_then(|()| first.wait()).unwrap();
    for output in others.map(|host| host.wait_with_output().unwrap()) {
        assert_exit_code(&output, 0);
        assert!(String::from_utf8_lossy(&output.stdout).contains("Hosts [0] did not answer"));
    }
    let report = cluster.workspace.read_report("host-1");
    assert_eq!(report, cluster.workspace.read_report("host-4"));
    assert_eq!(get_count(&report, "/frames/total"), 2 * 2 * 50);
    assert!(get_count(&report, "/frames/applied") > 50);
}

/// All aircraft share one core. With real-time priority, a spinning process that kept it would stop them all.
#[test]
fn spinning_computers_are_restarted_and_stop_no_other_aircraft() {
    let _fleet = lock_fleet();
    let workspace = Workspace::new(
        "aircraft = 3\nduration_s = 5
        fault = [
            {kind = 'spin', target = 'channel:0', aircraft = [0], at_s = 0.5},
            {kind = 'spin', target = ['channel:0', 'channel:1', 'channel:2'], aircraft = [1], at_s = 1},
            {kind = 'pause', target = 'channel:1', aircraft = [2], at_s = 0.5},
        ]",
    );
    let mut command = workspace.create_command(&["run", "scenario.toml", "--output-directory", "out"]);
    let output = command.env("GERROW_CORES", "1").output().unwrap();
    assert_exit_code(&output, 0);
    let stderr = String::from_utf8_lossy(&output.stderr);
    assert!(stderr.contains("channel:0 of aircraft 0 is hung") && !stderr.contains("of aircraft 2"), "{stderr}");
    let exported = workspace.create_command(&["export", "out"]).output().unwrap().stdout;
    let events: Vec<Value> = serde_json::Deserializer::from_slice(&exported).into_iter().map(Result::unwrap).collect();
    let count_events = |aircraft: u32, process: &str, name: &str| {
        events
            .iter()
            .filter(|event| event["aircraft"] == aircraft && event["process"] == process && event["event"] == name)
            .count()
    };
    assert!(count_events(0, "channel:0", "started") > 1);
    assert_eq!(
        [0, 1, 2].map(|aircraft| count_events(aircraft, "actuator:surfaces", "missed") > 150),
        [false, true, false]
    );
}

#[test]
fn hosts_restarted_on_kept_and_empty_disks_rejoin() {
    let _fleet = lock_fleet();
    let cluster = Cluster::new(&format!("aircraft = 2\nduration_s = 8\n{TRAFFIC}"));
    let mut hosts = std::array::from_fn(|index| cluster.start_host(index));
    // Host 0 has the gateway and the client; host 3 has only computers.
    for (index, at_s, is_disk_lost) in [(0, 2, false), (3, 5, true)] {
        wait_until("the time of the kill", || (cluster.start_time + Duration::from_secs(at_s)).elapsed().ok());
        let directory = cluster.workspace.get_path(&format!("host-{index}"));
        hosts[index].kill().unwrap();
        hosts[index].wait().unwrap();
        sleep(Duration::from_millis(500));
        if is_disk_lost {
            fs::remove_dir_all(directory).unwrap();
        }
        hosts[index] = cluster.start_host(index);
    }
    let report = cluster.complete_and_check(hosts);
    assert_eq!(get_count(&report, "/frames/total"), 2 * 8 * 50);
    assert!(get_count(&report, "/frames/applied") > 400);
    assert!(get_count(&report, "/rejoin_frames/max") <= 50, "P5");
    assert!(get_count(&report, "/commands/executed") > 30);
}
