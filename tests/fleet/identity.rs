//! Starts on the data of another fleet, and on a fleet's own data after a change of its keys.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use tempfile::tempdir;

use crate::containment::fly_and_release;
use crate::service::{Service, run_gerrow};
use crate::{list_executed_ids, list_hosts, write_fleet};

fn read_files(path: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    match fs::read_dir(path) {
        Ok(entries) => entries.flat_map(|entry| read_files(&entry.unwrap().path())).collect(),
        Err(_) => [(path.to_owned(), fs::read(path).unwrap())].into(),
    }
}

#[track_caller]
pub fn assert_refusal(directory: &Path, arguments: &str, expected_text: &str) {
    let files = read_files(directory);
    let mut service = Service::start_process(directory, arguments);
    let status = crate::wait::wait_until("the supervisor's exit", || service.supervisor.try_wait().unwrap());
    let output = service.read_output();
    assert!(status.code() == Some(2) && output.contains(expected_text), "{output}");
    fs::remove_file(&service.log_path).unwrap();
    assert!(read_files(directory) == files);
}

/// P2.
#[test]
fn host_refuses_foreign_data_and_keeps_its_own_under_a_new_secret() {
    let (root, host) = (tempdir().unwrap(), list_hosts(5, 8).remove(7));
    let directory = root.path();
    write_fleet(directory, &format!("aircraft = 1\nhosts = [{host:?}]\n[[gateway]]\nlisten = \"127.0.0.1:0\"\n"));
    fs::copy(directory.join("fleet.toml"), directory.join("other.toml")).unwrap();
    run_gerrow(directory, "keygen other.toml --output-directory other-keys", 0);
    run_gerrow(directory, "keygen fleet.toml --output-directory new-keys", 0);
    let [own, other, rotated] = ["keys", "other-keys", "new-keys"]
        .map(|keys| format!("host fleet.toml --name {host} --key-file {keys}/{host}.keys --data-directory state"));
    fly_and_release(directory, &own, &["first"]);
    assert_refusal(directory, &other, "state belongs to another fleet: its fleet ID is");

    let up = "up --listen 127.0.0.1:0 --data-directory state";
    assert_refusal(directory, up, "state belongs to another fleet: its fleet ID is");

    // Earlier builds stored no ID, so the onboard logs' signatures decide.
    let data = directory.join("state/data");
    fs::remove_file(data.join("fleet.id")).unwrap();
    assert_refusal(directory, &other, "state belongs to another fleet: its commands were not signed");
    fs::rename(data.join("aircraft-0"), directory.join("moved")).unwrap();
    assert_refusal(directory, &other, "journal.sqlite belongs to another fleet: its fleet ID is");
    fs::rename(directory.join("moved"), data.join("aircraft-0")).unwrap();
    fly_and_release(directory, &own, &["first"]);

    fly_and_release(directory, &rotated, &["first", "second"]);
    run_gerrow(directory, &format!("{other} --adopt-data"), 0);
    assert_refusal(directory, &own, "state belongs to another fleet");
    fly_and_release(directory, &other, &["second", "third"]);
    assert_eq!(list_executed_ids(directory, "state"), ["first", "second", "third"]);
}

/// P2.
#[test]
fn up_refuses_a_restored_journal_of_another_fleet() {
    let directory = tempdir().unwrap();
    let [own, other] = ["own", "other"].map(|name| format!("up --listen 127.0.0.1:0 --data-directory {name}"));
    fly_and_release(directory.path(), &other, &["drop"]);
    fly_and_release(directory.path(), &own, &[]);
    let [own_path, other_path] = ["own", "other"].map(|name| directory.path().join(name).join("data/gateway-0"));
    fs::remove_dir_all(&own_path).and_then(|()| fs::rename(other_path, own_path)).unwrap();
    assert_refusal(directory.path(), &own, "journal.sqlite belongs to another fleet");
}

#[test]
fn keygen_refuses_a_damaged_fleet_id() {
    let directory = tempdir().unwrap();
    write_fleet(directory.path(), "aircraft = 1\nhosts = ['a']");
    fs::write(directory.path().join("fleet.toml.id"), "1 0").unwrap();
    assert_refusal(
        directory.path(),
        "keygen fleet.toml --output-directory new",
        "fleet.toml.id is damaged. Restore it",
    );
}

/// P2.
#[test]
fn up_refuses_a_controllers_log_of_another_fleet() {
    let directory = tempdir().unwrap();
    let [own, other] = ["own", "other"].map(|name| format!("up --listen 127.0.0.1:0 --data-directory {name}"));
    fly_and_release(directory.path(), &other, &["drop"]);
    fly_and_release(directory.path(), &own, &["own-drop"]);
    let [own_path, other_path] =
        ["own", "other"].map(|name| directory.path().join(name).join("data/aircraft-0/controller-1/entries"));
    fs::copy(other_path, own_path).unwrap();
    assert_refusal(directory.path(), &own, "controller-1 belongs to another fleet");
    run_gerrow(directory.path(), &format!("{own} --adopt-data"), 0);
    Service::start_process(directory.path(), &own).wait_for_output("Started ");
}

#[test]
fn up_refuses_a_checkpoint_of_another_fleet_or_aircraft() {
    let directory = tempdir().unwrap();
    let [own, other] =
        ["own", "other"].map(|name| format!("up --aircraft 2 --listen 127.0.0.1:0 --data-directory {name}"));
    for arguments in [&own, &other] {
        let service = Service::start_process(directory.path(), arguments);
        service.wait_for_output("2 aircraft flying");
        service.stop_process();
    }
    let get_path =
        |name, aircraft| directory.path().join(format!("{name}/data/aircraft-{aircraft}/airframe/checkpoint"));
    for (source, expected_text) in [
        (get_path("own", 1), "airframe holds the checkpoint of aircraft 1; expected aircraft 0"),
        (get_path("other", 0), "airframe belongs to another fleet"),
    ] {
        fs::copy(source, get_path("own", 0)).unwrap();
        assert_refusal(directory.path(), &own, expected_text);
    }
    run_gerrow(directory.path(), &format!("{own} --adopt-data"), 0);
    fly_and_release(directory.path(), &own, &["drop"]);
}
