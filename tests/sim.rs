//! `gerrow sim` as a user runs it.

use std::fs;
use std::path::Path;
use std::process::{Command, Output};

use serde_json::Value;

const SCENARIO: &str = r#"
aircraft = 3
duration_s = 5
bus = { loss = 0.05, jitter_ms = 1 }
uplinks = { per_hour = 20000, non_repeatable = 0.5 }
fault = [
    { kind = "kill", target = "computer", per_minute = 100, duration_ms = 200, disk = "stale" },
    { kind = "byzantine", target = "channel:1", mode = "random", at_s = 1, overlap = true },
]
"#;

fn run_gerrow(directory: &Path, thread_count: u32, arguments: &str) -> Output {
    let mut command = Command::new(env!("CARGO_BIN_EXE_gerrow"));
    command.current_dir(directory).env("RAYON_NUM_THREADS", thread_count.to_string()).args(arguments.split(' '));
    command.output().unwrap()
}

fn run_successfully(directory: &Path, thread_count: u32, arguments: &str) -> Vec<u8> {
    let output = run_gerrow(directory, thread_count, arguments);
    assert!(
        output.status.success(),
        "{arguments}: {}",
        String::from_utf8_lossy(&[output.stdout, output.stderr].concat())
    );
    output.stdout
}

fn create_directory() -> tempfile::TempDir {
    let directory = tempfile::tempdir().unwrap();
    fs::write(directory.path().join("scenario.toml"), SCENARIO).unwrap();
    directory
}

fn read_report(directory: &Path) -> Value {
    serde_json::from_slice(&fs::read(directory.join("out/report.json")).unwrap()).unwrap()
}

#[test]
fn the_same_seed_gives_a_byte_identical_export_on_any_number_of_cores() {
    let directory = create_directory();
    let export_seed = |seed: u64, thread_count| {
        let arguments = format!("sim scenario.toml --seeds {seed} --output-directory out");
        run_successfully(directory.path(), thread_count, &arguments);
        run_successfully(directory.path(), thread_count, "export out")
    };
    let first = export_seed(7, 1);
    assert!(first != export_seed(8, 1));
    assert!(first == export_seed(7, 3));
}

#[test]
fn check_finds_the_simulations_counts_in_its_record() {
    let directory = create_directory();
    run_successfully(directory.path(), 2, "sim scenario.toml --output-directory out");
    let simulated = read_report(directory.path());
    run_successfully(directory.path(), 2, "check out");
    let checked = read_report(directory.path());
    assert_eq!(simulated["frames"]["total"], 750);
    for field in ["frames", "commands", "datagrams", "faults", "faults_injected", "notes"] {
        assert_eq!(simulated[field], checked[field], "{field}");
    }
}

#[test]
fn a_range_of_seeds_adds_up() {
    let directory = create_directory();
    run_successfully(directory.path(), 2, "sim scenario.toml --seeds 4..7 --output-directory out");
    let report = read_report(directory.path());
    assert_eq!(report["frames"]["total"], 2250);
    assert_eq!(report["counters"]["simulator.seeds"], 3);
}

#[test]
fn a_list_of_seeds_runs_each_seed_once() {
    let directory = create_directory();
    run_successfully(directory.path(), 2, "sim scenario.toml --seeds 9,4..7,5,6..=7,9 --output-directory out");
    let report = read_report(directory.path());
    assert_eq!(report["frames"]["total"], 3750);
    assert_eq!(report["counters"]["simulator.seeds"], 5);
}

#[test]
fn bad_input_exits_with_2_and_keeps_a_foreign_record() {
    let directory = create_directory();
    let segment_path = directory.path().join("flown/record/segment");
    fs::create_dir_all(segment_path.parent().unwrap()).unwrap();
    fs::write(&segment_path, "irreplaceable").unwrap();
    for (arguments, expected) in [
        ("sim --seeds 5..5 --output-directory out", "the range is empty"),
        ("sim --seeds x --output-directory out", "expected a seed"),
        ("sim --seeds 1,,2 --output-directory out", "expected a seed"),
        ("sim missing.toml --output-directory out", "missing.toml"),
        ("sim scenario.toml --set bus.loss=2 --output-directory out", "bus.loss"),
        ("sim scenario.toml --output-directory flown", "not a simulation's record"),
    ] {
        let output = run_gerrow(directory.path(), 1, arguments);
        assert_eq!(output.status.code(), Some(2), "{arguments}");
        assert!(String::from_utf8_lossy(&output.stderr).contains(expected), "{arguments}");
    }
    assert!(segment_path.exists());
}

/// Bug 1480: this fault's symptoms are intermittent, and they filled the buckets of requests only after about 12 s.
#[test]
fn replaying_sensor_costs_three_lanes_no_frame_in_a_minute() {
    const REPLAY_SCENARIO: &str = r#"
aircraft = 1
hosts = 7
gateway_hosts = 1
gateway_replicas = 1
airframe_hosts = 0
automatic_moves = false
duration_s = 60
bus = { loss = 0, delay_ms = 0.3, jitter_ms = 0 }
fault = [{ kind = "byzantine", target = "sensor:1", mode = "replay", at_s = 1 }]
"#;
    let directory = tempfile::tempdir().unwrap();
    fs::write(directory.path().join("scenario.toml"), REPLAY_SCENARIO).unwrap();
    run_successfully(directory.path(), 2, "sim scenario.toml --seeds 0..2 --output-directory out");
    let frames = &read_report(directory.path())["frames"];
    assert_eq!((frames["total"].as_u64(), frames["missed"].as_u64()), (Some(6000), Some(0)));
}

/// Eight aircraft for each of six onboard hosts. A host has one core for them, as if its packets took the other.
#[test]
#[should_panic(expected = "bug 763: over 1% of the frames are missed")]
fn small_machines_fly_eight_aircraft_each() {
    let directory = tempfile::tempdir().unwrap();
    let scenario = "aircraft = 48\nhosts = 8\nduration_s = 3\nbus = { loss = 0.01 }\n\
                    machines = { profile = \"shared_two_cores\", cores = 1 }";
    fs::write(directory.path().join("scenario.toml"), scenario).unwrap();
    run_gerrow(directory.path(), 2, "sim scenario.toml --output-directory out");
    let frames = &read_report(directory.path())["frames"];
    let [missed_count, total_count] = ["missed", "total"].map(|field| frames[field].as_u64().unwrap());
    assert!(missed_count * 100 <= total_count, "bug 763: over 1% of the frames are missed: {frames}");
}

/// Any change of the protocol's timing can hide these bugs from their seeds.
fn assert_seed_passes(seed: u64, bug_number: u32) {
    let directory = tempfile::tempdir().unwrap();
    let output = run_gerrow(directory.path(), 2, &format!("sim --seeds {seed} --output-directory out"));
    let text = String::from_utf8_lossy(&output.stdout);
    assert!(text.contains("seeds: 1, failing:"), "{output:?}");
    assert!(output.status.success(), "bug {bug_number}: {text}");
}

#[test]
#[should_panic(expected = "bug 937")]
fn command_executes_within_five_frames_of_its_first_binding_after_restarts_of_the_airframe() {
    assert_seed_passes(9_702_321, 937);
}

#[test]
#[should_panic(expected = "bug 1710")]
fn channel_that_votes_is_not_reported_as_silent() {
    assert_seed_passes(9_704_552, 1710);
}
