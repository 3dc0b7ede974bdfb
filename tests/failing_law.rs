//! A program whose law fails on single setpoints, on real processes.

#[expect(dead_code, reason = "this file uses a part of the fleet tests' support code")]
#[path = "fleet/service.rs"]
mod service;
#[path = "support/wait.rs"]
mod wait;

use std::path::Path;
use std::process::{Command, ExitCode};
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU32, Ordering};

use std::time::Duration;

use gerrow::{ControlLaw, SensorFlags, Setpoints, define_fields};
use rustix::process::Signal;
use service::{Service, find_pid, run_gerrow, send_signal};

/// Set in the environment of the program under test.
const PROGRAM_VARIABLE: &str = "GERROW_TEST_FAILING_LAW";

/// Each failure, and whether it ends the process. Its index is the heading that causes it.
const FAILURES: [(&str, bool); 5] =
    [("panic", false), ("invalid output", false), ("abort", true), ("endless loop", true), ("deadlock", true)];

/// Added to the heading of a failure, which then begins once the file `FAILURE_FILE_NAME` exists.
const LATE_HEADING_DEG: usize = 200;
const FAILURE_FILE_NAME: &str = "fail-now";
/// While this file exists too, that failure spares the first `SPARED_FRAME_COUNT` frames after each reset.
const DELAY_FILE_NAME: &str = "fail-after-reset";
const SPARED_FRAME_COUNT: u32 = 3;
/// With this heading, the law then sleeps through a frame in each call.
const OVERRUN_HEADING_DEG: usize = 300;
/// With this heading, the law prints `LINE_BYTES` in each call.
const PRINTING_HEADING_DEG: usize = 310;
const LINE_BYTES: usize = 5000;
/// While this file exists, the law aborts if it has only one sample.
const SENSOR_FILE_NAME: &str = "needs-two-sensors";

/// If set, the law prints in its first frames, and aborts after this many calls.
const CALL_LIMIT_VARIABLE: &str = "GERROW_TEST_CALL_LIMIT";
static CALL_COUNT: AtomicU32 = AtomicU32::new(0);
/// With this limit, the law's output also depends on the input of its process's first call.
const FIRST_INPUT_LIMIT: u32 = u32::MAX - 1;
static FIRST_ROLL_DEG: OnceLock<f32> = OnceLock::new();

define_fields! { struct Sensors { roll_deg: -180.0..=180.0 wrapping } }
define_fields! { struct Output { throttle: 0.0..=1.0 } }

struct FailingLaw;

impl ControlLaw for FailingLaw {
    const NAME: &'static str = "failing-law";
    const VERSION: u32 = 1;
    const SAFE_OUTPUT: Output = Output { throttle: 0.35 };
    const INITIAL_SETPOINTS: Setpoints = Setpoints { altitude_m: 3000.0, heading_deg: 90.0, airspeed_m_s: 150.0 };

    /// The frames since the reset.
    type State = u32;
    type Sensors = Sensors;
    type Output = Output;

    fn initialize_state(&self, _: &Output, _: &Setpoints) -> u32 {
        0
    }

    fn compute_output(
        &self,
        frame_count: &mut u32,
        sensors: &Sensors,
        flags: SensorFlags,
        setpoints: &Setpoints,
    ) -> Output {
        if let Ok(limit) = std::env::var(CALL_LIMIT_VARIABLE) {
            match CALL_COUNT.fetch_add(1, Ordering::Relaxed) {
                count if count == limit.parse::<u32>().unwrap() => std::process::abort(),
                count if count < 20 => println!("call {count}"),
                _ => {}
            }
            let first_roll_deg = *FIRST_ROLL_DEG.get_or_init(|| sensors.roll_deg);
            let offset = if limit == FIRST_INPUT_LIMIT.to_string() { first_roll_deg / 1000.0 } else { 0.0 };
            return Output { throttle: 0.4 + offset };
        }
        let heading_deg = setpoints.heading_deg as usize;
        *frame_count += 1;
        if heading_deg == PRINTING_HEADING_DEG {
            println!("{}", "x".repeat(LINE_BYTES));
        }
        if *frame_count <= SPARED_FRAME_COUNT && Path::new(DELAY_FILE_NAME).exists() {
            return Output { throttle: 0.4 };
        }
        let is_late = Path::new(FAILURE_FILE_NAME).exists();
        if is_late && heading_deg == OVERRUN_HEADING_DEG {
            std::thread::sleep(Duration::from_millis(25));
        } else if Path::new(SENSOR_FILE_NAME).exists() && flags.used.count_ones() == 1 {
            std::process::abort();
        }
        let late_index = heading_deg.checked_sub(LATE_HEADING_DEG).filter(|_| is_late);
        match FAILURES.get(late_index.unwrap_or(heading_deg)).map(|&(name, _)| name) {
            Some("panic") => panic!("planted failure"),
            Some("invalid output") => Output { throttle: f32::NAN },
            Some("abort") => std::process::abort(),
            Some("endless loop") => loop {
                std::hint::spin_loop();
            },
            Some(_) => loop {
                std::thread::park();
            },
            None => Output { throttle: 0.4 },
        }
    }
}

fn start_fleet(directory: &Path) -> Service {
    let mut command = Command::new(std::env::current_exe().unwrap());
    command.env(PROGRAM_VARIABLE, "1").env("RUST_BACKTRACE", "1").current_dir(directory);
    command.args("up --aircraft 1 --surface-lanes 3 --listen 127.0.0.1:0 --data-directory data".split(' '));
    Service::start_command(directory, command)
}

fn execute_heading(directory: &Path, service: &Service, heading_deg: usize) {
    let address = service.wait_for_output("http://");
    run_gerrow(directory, &format!("uplink 0 set-heading {heading_deg} --gateway http://{address}"), 0);
}

/// Waits until the gateway has submitted a rollback, and the channels have refused it.
fn wait_for_refused_rollback(service: &Service) {
    service.wait_for_json("/v1/commands", |page| {
        let is_rollback = |command: &&serde_json::Value| command["id"].as_str().unwrap().starts_with("rollback-");
        let states = Vec::from_iter(
            page["commands"].as_array().unwrap().iter().filter(is_rollback).map(|command| &command["state"]),
        );
        assert!(states.iter().all(|&state| state != "executed"), "{page}");
        states.iter().any(|&state| state == "refused")
    });
}

/// P5: the setpoint is refused with its cause, and the aircraft flies on and takes the next one.
fn check_failure(heading_deg: usize, name: &str, ends_process: bool) {
    let directory = tempfile::tempdir().unwrap();
    let service = start_fleet(directory.path());
    let count_missed_frames = || service.wait_until_healthy(None)["missed_frame_count"].as_u64().unwrap();
    let initial_count = count_missed_frames();
    let set_heading = |heading_deg, exit_code| {
        let address = service.wait_for_output("http://");
        let arguments = format!("uplink 0 set-heading {heading_deg} --gateway http://{address}");
        run_gerrow(directory.path(), &arguments, exit_code)
    };
    let output = set_heading(heading_deg, 1);
    assert!(output.contains("refused") && output.contains("control law"), "{name}: {output}");
    set_heading(100, 0);
    let missed_count = count_missed_frames() - initial_count;
    assert!(missed_count < if ends_process { 100 } else { 5 }, "{name}: {missed_count} missed frames");
    println!("test failing_law: {name} ... ok, with {missed_count} missed frames");
}

/// P5: the law takes the setpoint and then fails with it, also on each reset. The gateway restores the initial heading, which
/// after a restart of the fleet only its journal shows to be the previous one.
fn check_late_failure(index: usize, name: &str, has_restart: bool) {
    let directory = tempfile::tempdir().unwrap();
    let mut service = start_fleet(directory.path());
    service.wait_until_healthy(None);
    execute_heading(directory.path(), &service, LATE_HEADING_DEG + index);
    if has_restart {
        service.stop_process();
        service = start_fleet(directory.path());
    }
    std::fs::write(directory.path().join(FAILURE_FILE_NAME), "").unwrap();
    service.wait_for_aircraft(|aircraft| {
        aircraft["mode"] == "flying"
            && aircraft["setpoints"]["heading_deg"] == 90.0
            // A restarted fleet's counter begins with its surface's start.
            && (has_restart || aircraft["missed_frame_count"] != 0)
    });
    service.wait_for_json("/v1/commands", |page| {
        let mut commands = page["commands"].as_array().unwrap().iter();
        commands
            .any(|command| command["id"].as_str().unwrap().starts_with("rollback-") && command["state"] == "executed")
    });
    assert_eq!(service.release_cargo("after"), "executed");
    println!("test failing_law: late {name} ... ok");
}

/// P5: the law computes each reset, and fails a few frames later.
fn check_failure_after_each_reset(index: usize, name: &str) {
    let directory = tempfile::tempdir().unwrap();
    let service = start_fleet(directory.path());
    service.wait_until_healthy(None);
    execute_heading(directory.path(), &service, LATE_HEADING_DEG + index);
    service.wait_for_aircraft(|aircraft| aircraft["setpoints"]["heading_deg"] == (LATE_HEADING_DEG + index) as f64);
    for file_name in [DELAY_FILE_NAME, FAILURE_FILE_NAME] {
        std::fs::write(directory.path().join(file_name), "").unwrap();
    }
    service.wait_for_aircraft(|aircraft| aircraft["mode"] == "flying" && aircraft["setpoints"]["heading_deg"] == 90.0);
    assert_eq!(service.release_cargo("after"), "executed");
    println!("test failing_law: {name} after each reset ... ok");
}

/// P2, P5: a law that overruns blocks neither a discrete command nor a correction. Sleep is no evidence against the setpoint.
fn check_late_overrun() {
    let directory = tempfile::tempdir().unwrap();
    let service = start_fleet(directory.path());
    service.wait_until_healthy(None);
    execute_heading(directory.path(), &service, OVERRUN_HEADING_DEG);
    std::fs::write(directory.path().join(FAILURE_FILE_NAME), "").unwrap();
    wait_for_refused_rollback(&service);
    assert_eq!(service.release_cargo("meanwhile"), "executed");
    execute_heading(directory.path(), &service, 100);
    service.wait_until_healthy(None);
    println!("test failing_law: late overrun ... ok");
}

/// P2: the channels omit the reset after its crashes, so the rollback is the first that they compute on the restored sensors.
fn check_crash_on_samples(computes_reset: bool) {
    let directory = tempfile::tempdir().unwrap();
    if computes_reset {
        std::fs::write(directory.path().join(DELAY_FILE_NAME), "").unwrap();
    }
    let service = start_fleet(directory.path());
    let aircraft = service.wait_until_healthy(None);
    execute_heading(directory.path(), &service, 120);
    std::fs::write(directory.path().join(SENSOR_FILE_NAME), "").unwrap();
    let pids = ["sensor:0", "sensor:1"].map(|name| find_pid(&aircraft, name));
    pids.into_iter().for_each(|pid| send_signal(pid, Signal::STOP));
    // Each channel crashes in flight, and in two resets.
    wait::wait_until("nine crashes", || (service.read_output().matches("SIGABRT").count() >= 9).then_some(()));
    if computes_reset {
        wait_for_refused_rollback(&service);
        assert_eq!(service.release_cargo("meanwhile"), "executed");
    }
    pids.into_iter().for_each(|pid| send_signal(pid, Signal::CONT));
    service.wait_until_healthy(None);
    // It executes after any rollback.
    assert_eq!(service.release_cargo("after"), "executed");
    let page = service.wait_for_json("/v1/commands?action=set-heading&state=executed", |_| true);
    assert_eq!(page["commands"].as_array().unwrap().len(), 1, "{page}");
    println!("test failing_law: crash on samples ... ok");
}

/// Bug 1035: the three channels print 3 MB while nothing reads their pipe.
fn check_printing_with_stopped_supervisor() {
    let directory = tempfile::tempdir().unwrap();
    let service = start_fleet(directory.path());
    service.wait_until_healthy(None);
    execute_heading(directory.path(), &service, PRINTING_HEADING_DEG);
    send_signal(service.supervisor.id(), Signal::STOP);
    std::thread::sleep(Duration::from_secs(4));
    service.wait_for_aircraft(|aircraft| aircraft["mode"] == "flying");
    assert_eq!(service.set_heading("meanwhile"), "executed");
    send_signal(service.supervisor.id(), Signal::CONT);
    service.wait_for_output("output of the processes was dropped");
    println!("test failing_law: printing with a stopped supervisor ... ok");
}

/// `determinism` gives a verdict on a law that prints, names the frame in which one crashes, and finds a stored first input.
fn check_determinism_verdicts() {
    for (call_limit, exit_code, expected) in [
        (u32::MAX, 0, "100 frames are identical"),
        (60, 1, "in frame 30, the law ends"),
        (FIRST_INPUT_LIMIT, 1, "in a restarted process"),
    ] {
        let mut command = Command::new(std::env::current_exe().unwrap());
        command.env(PROGRAM_VARIABLE, "1").env(CALL_LIMIT_VARIABLE, call_limit.to_string());
        let output = command.args(["determinism", "--frames", "100"]).output().unwrap();
        let text = String::from_utf8_lossy(&output.stdout);
        assert!(output.status.code() == Some(exit_code) && text.contains(expected), "{output:?}");
    }
    println!("test failing_law: determinism ... ok");
}

fn main() -> ExitCode {
    if std::env::var_os(PROGRAM_VARIABLE).is_some() {
        return gerrow::run_command_line(FailingLaw);
    }
    check_determinism_verdicts();
    check_printing_with_stopped_supervisor();
    check_late_overrun();
    check_crash_on_samples(false);
    check_crash_on_samples(true);
    for (heading_deg, (name, ends_process)) in FAILURES.into_iter().enumerate() {
        check_failure(heading_deg, name, ends_process);
        check_failure_after_each_reset(heading_deg, name);
        if ends_process {
            check_late_failure(heading_deg, name, name == "abort");
        }
    }
    ExitCode::SUCCESS
}
