//! `check`, `export`, `replay` and `explain`, on the record of a short simulated flight.

use std::fs;
use std::io::Read;
use std::path::Path;
use std::process::{Command, Output, Stdio};

use serde_json::Value;
use tempfile::{TempDir, tempdir};

fn create_command(directory: &Path, arguments: &str) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_gerrow"));
    command.current_dir(directory).args(arguments.split(' '));
    command
}

/// Returns the standard output and error of a command that must exit with `code`.
#[track_caller]
fn run_gerrow(directory: &TempDir, arguments: &str, code: i32) -> String {
    let Output { status, stdout, stderr } = create_command(directory.path(), arguments).output().unwrap();
    let text = String::from_utf8([stdout, stderr].concat()).unwrap();
    assert_eq!(status.code(), Some(code), "{arguments}: {text}");
    text
}

fn record_flight() -> TempDir {
    let directory = tempdir().unwrap();
    let scenario = "aircraft = 2\nduration_s = 10\n[bus]\nloss = 0.01\n[uplinks]\nper_hour = 20000\n";
    fs::write(directory.path().join("scenario.toml"), scenario).unwrap();
    run_gerrow(&directory, "sim scenario.toml --output-directory out", 0);
    directory
}

#[test]
fn record_on_disk_gives_the_simulators_report_and_explains_its_commands() {
    let directory = record_flight();
    let read_report =
        || fs::read_to_string(directory.path().join("out/report.json")).unwrap().parse::<Value>().unwrap();
    let expected = read_report();
    run_gerrow(&directory, "check out", 0);
    ["frames", "commands", "frame_latency_us"].iter().for_each(|key| assert_eq!(read_report()[key], expected[key]));
    assert!(run_gerrow(&directory, "replay out", 0).contains("bit for bit"));

    let export = run_gerrow(&directory, "export out", 0);
    assert_eq!(export, run_gerrow(&directory, "export out --format JSONL", 0));
    let executed: Value = export.lines().find(|line| line.contains(r#""executed""#)).unwrap().parse().unwrap();
    let (id, aircraft, frame) = (executed["id"].as_str().unwrap(), &executed["aircraft"], &executed["frame"]);
    assert!(run_gerrow(&directory, &format!("explain out --command {id}"), 0).contains(&format!("in frame {frame}")));
    assert!(run_gerrow(&directory, &format!("explain out --aircraft {aircraft} --frame {frame}"), 0).contains(id));
}

#[test]
fn damaged_record_exits_1_and_bad_input_exits_2() {
    let directory = record_flight();
    assert!(run_gerrow(&directory, "check absent", 2).contains("absent/record/manifest.json"));
    assert!(run_gerrow(&directory, "export out --aircraft 2", 2).contains("has 2 aircraft"));
    assert!(run_gerrow(&directory, "explain out --command absent", 2).contains("no command with the ID"));
    assert!(run_gerrow(&directory, "explain out --frame 1", 2).contains("--aircraft"));
    fs::remove_dir_all(directory.path().join("out/record/aircraft-1")).unwrap();
    assert!(run_gerrow(&directory, "check out", 1).contains("corrupt or missing"));
}

#[test]
fn export_is_quiet_when_its_reader_stops() {
    let directory = record_flight();
    for arguments in ["export out", "export out --format mcap"] {
        let mut child =
            create_command(directory.path(), arguments).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
        child.stdout.take().unwrap().read_exact(&mut [0]).unwrap();
        let output = child.wait_with_output().unwrap();
        assert_eq!((output.status.code(), output.stderr), (Some(0), vec![]));
    }
}
