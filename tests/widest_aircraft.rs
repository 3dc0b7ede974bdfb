//! A program whose declaration is at every limit of words flies on real processes.

use std::path::Path;
use std::process::{Command, ExitCode};

use gerrow_testbed::simulator::WidestAircraft;
use serde_json::Value;

/// Set in the environment of the program under test.
const PROGRAM_VARIABLE: &str = "GERROW_TEST_PROGRAM";
const SCENARIO: &str = r#"
aircraft = 1
duration_s = 6
surface_lanes = 3
command = [{ aircraft = 0, at_s = 1, action = "set-altitude", value = 3500 }]
fault = [
  { kind = "kill", target = "channel:0", at_s = 1, duration_ms = 200 },
  { kind = "kill", target = ["channel:0", "channel:1", "channel:2"], disk = "empty", at_s = 3, duration_ms = 300 },
]
"#;

fn run_program(program: &Path, directory: &Path, arguments: &str) -> String {
    let mut command = Command::new(program);
    let output = command.env(PROGRAM_VARIABLE, "").current_dir(directory).args(arguments.split(' ')).output().unwrap();
    assert!(output.status.success(), "{arguments}: {output:?}");
    String::from_utf8(output.stdout).unwrap()
}

fn main() -> ExitCode {
    if std::env::var_os(PROGRAM_VARIABLE).is_some() {
        return gerrow::run_aircraft(WidestAircraft);
    }
    let (program, directory) = (&std::env::current_exe().unwrap(), tempfile::tempdir().unwrap());
    let directory = directory.path();
    std::fs::write(directory.join("scenario.toml"), SCENARIO).unwrap();
    run_program(program, directory, "run scenario.toml --output-directory flown");
    assert!(run_program(program, directory, "replay flown --export frames.jsonl").contains("bit for bit"));
    let frames = std::fs::read_to_string(directory.join("frames.jsonl")).unwrap();
    let frames = Vec::from_iter(frames.lines().map(|line| serde_json::from_str::<Value>(line).unwrap()));
    let last = frames.last().unwrap();
    assert!(last["sensors"]["scales_15"].is_f64() && last["sensors"]["link_age"].is_f64(), "{last}");
    assert_eq!(last["output"]["spoilers_15"], last["sensors"]["strains_15"]);
    let resets = frames.iter().filter(|frame| frame["reset"] == true);
    assert!(
        resets.filter_map(|frame| frame["telemetry"]["frame_count"].as_u64()).max() > Some(1),
        "no reset kept frame_count"
    );

    // The reference program's campaign flies the same aircraft.
    let reference = Path::new(env!("CARGO_BIN_EXE_gerrow"));
    run_program(reference, directory, "sim --seeds 15 --output-directory drawn");
    run_program(reference, directory, "check drawn");
    assert!(run_program(reference, directory, "export drawn --named-fields").contains("peak_strains_13"));
    println!("test widest_aircraft ... ok");
    ExitCode::SUCCESS
}
