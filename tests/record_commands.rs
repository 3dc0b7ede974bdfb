//! `check`, `export`, `replay` and `explain`, on the record of a short simulated flight.

use std::fs;
use std::io::Read;
use std::path::{Path, PathBuf};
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

fn get_segment_path(directory: &TempDir) -> PathBuf {
    directory.path().join("out/record/aircraft-0/00000000.segment")
}

fn edit_file(path: &Path, edit: impl FnOnce(&mut Vec<u8>)) {
    let mut bytes = fs::read(path).unwrap();
    edit(&mut bytes);
    fs::write(path, bytes).unwrap();
}

/// A directory can't be read or written as a file, even by root.
fn make_inaccessible(path: &Path) {
    fs::remove_file(path).unwrap();
    fs::create_dir(path).unwrap();
}

const DAMAGES: [fn(&Path); 3] = [
    |path| edit_file(path, |bytes| bytes.truncate(bytes.len() / 2)),
    |path| edit_file(path, |bytes| bytes[600] ^= 1),
    make_inaccessible,
];

#[test]
fn every_tool_names_a_damaged_segment_and_claims_nothing_about_it() {
    for damage_file in DAMAGES {
        let directory = record_flight();
        damage_file(&get_segment_path(&directory));
        for (arguments, code) in
            [("check out", 1), ("replay out", 2), ("export out", 0), ("explain out --command absent", 2)]
        {
            let text = run_gerrow(&directory, arguments, code);
            assert!(text.contains("Not in the record: aircraft 0") && text.contains("00000000.segment"), "{arguments}");
            assert!(
                !["bit for bit", "has no command", "P1     held"].iter().any(|claim| text.contains(claim)),
                "{arguments}"
            );
        }
    }
}

#[test]
fn damaged_manifest_is_named_and_costs_no_frame() {
    for (damage_file, name) in
        DAMAGES.into_iter().flat_map(|damage| [(damage, "manifest.json"), (damage, "manifest.copy.json")])
    {
        let directory = record_flight();
        damage_file(&directory.path().join("out/record").join(name));
        let text = run_gerrow(&directory, "check out", 0);
        assert!(text.contains("1000 on 2 aircraft") && text.contains(name) && !text.contains("unverified"), "{text}");
    }
}

#[test]
fn check_gives_its_verdict_when_it_cannot_write_the_report() {
    let directory = record_flight();
    make_inaccessible(&directory.path().join("out/report.json"));
    let text = run_gerrow(&directory, "check out", 0);
    assert!(text.contains("P1     held") && text.contains("cannot write out/report.json"), "{text}");
    run_gerrow(&directory, "check out --report-directory other", 0);
    assert!(directory.path().join("other/report.json").is_file());
}

/// `expected.json` has what the release that wrote the record reported and exported for it.
#[test]
fn version_1_record_opens_whole() {
    let (directory, fixture) =
        (tempdir().unwrap(), Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures/record-v1"));
    std::os::unix::fs::symlink(&fixture, directory.path().join("old")).unwrap();
    run_gerrow(&directory, "check old --report-directory out", 0);
    let read_json = |path: PathBuf| fs::read_to_string(path).unwrap().parse::<Value>().unwrap();
    let (mut actual, expected) =
        (read_json(directory.path().join("out/report.json")), read_json(fixture.join("expected.json")));
    let export = run_gerrow(&directory, "export old", 0);
    for event in export.lines().map(|line| line.parse::<Value>().unwrap()) {
        let count = &mut actual["events"][event["event"].as_str().unwrap()];
        *count = (count.as_u64().unwrap_or(0) + 1).into();
    }
    for (section, counts) in expected.as_object().unwrap() {
        counts
            .as_object()
            .unwrap()
            .iter()
            .for_each(|(name, count)| assert_eq!(&actual[section][name], count, "{name}"));
    }
    assert!(export.contains(r#""reset":true"#) && run_gerrow(&directory, "replay old", 0).contains("bit for bit"));
    assert!(run_gerrow(&directory, "explain old --command uplink-0", 0).contains("acknowledged"));

    let html = fs::read_to_string(directory.path().join("out/report.html")).unwrap();
    assert!(
        html.contains("seed 3") && html.contains("<td>channel:1</td><td>byzantine (wrong_output)</td><td>200 ms</td>")
    );
    let text = run_gerrow(&directory, "explain old --aircraft 0 --time 2027-01-15T09:00:06+01:00", 0);
    assert!(
        text.contains("Frame 90000000300 of aircraft 0 was missed")
            && text.contains("from channel:0, channel:1, channel:2"),
        "{text}"
    );
}
