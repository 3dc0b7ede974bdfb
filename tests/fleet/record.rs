//! Failures of the flight record's files stop nothing, and are never silent.

use std::fs;

use tempfile::tempdir;

use crate::UP;
use crate::service::{Service, run_gerrow};
use crate::wait::wait_until;

#[test]
fn full_airframe_disk_raises_an_alert_and_an_event_until_it_is_repaired() {
    let directory = tempdir().unwrap();
    let service = Service::start_process(directory.path(), UP);
    service.wait_until_healthy(None);
    let [checkpoint, backup, link] =
        ["data/data/aircraft-0/airframe/checkpoint", "backup", "link"].map(|name| directory.path().join(name));
    wait_until("the first checkpoint", || fs::hard_link(&checkpoint, &backup).ok());
    std::os::unix::fs::symlink("/dev/full", &link).unwrap();
    for (source, kind, has_alert) in [(link, "disk_failed", true), (backup, "recovered", false)] {
        fs::rename(source, &checkpoint).unwrap();
        service.wait_for_aircraft(|aircraft| aircraft["alert_reasons"].to_string().contains("checkpoint") == has_alert);
        let path = format!("/v1/history/events?kind={kind}");
        service.wait_for_json(&path, |page| page["events"].to_string().contains("checkpoint"));
    }
    service.stop_process();
}

#[test]
fn full_record_disk_raises_an_alert_and_a_metric_and_fails_the_check() {
    let directory = tempdir().unwrap();
    let service = Service::start_process(directory.path(), UP);
    service.wait_until_healthy(None);
    let [segment, kept, link] =
        ["data/record/aircraft-0/00000000.segment", "kept", "link"].map(|name| directory.path().join(name));
    wait_until("the first segment", || fs::hard_link(&segment, &kept).ok());
    std::os::unix::fs::symlink("/dev/full", &link).unwrap();
    fs::rename(&link, &segment).unwrap();

    let aircraft = service.wait_for_aircraft(|aircraft| aircraft["record_failing"] == true);
    assert!(
        aircraft["alert"] != "none" && aircraft["alert_reasons"].to_string().contains("flight record"),
        "{aircraft}"
    );
    let url = format!("http://{}/metrics", service.wait_for_output("http://"));
    let metrics = ureq::get(url).call().unwrap().body_mut().read_to_string().unwrap();
    assert!(metrics.contains(r#"gerrow_aircraft_record_failing{aircraft="0"} 1"#), "{metrics}");
    assert!(service.wait_for_output("00000000.segment").contains("No space left"));
    assert_eq!(service.release_cargo("unrecorded"), "executed");

    fs::rename(&kept, &segment).unwrap();
    service.wait_for_aircraft(|aircraft| aircraft["record_failing"] == false);
    service.stop_process();
    let text = run_gerrow(directory.path(), "check data", 1);
    assert!(text.contains("P2     partly checked") && text.contains("disk was full"), "{text}");
}

#[test]
fn record_with_no_intact_manifest_is_kept_and_a_new_one_starts() {
    let directory = tempdir().unwrap();
    let fly_once = || {
        let service = Service::start_process(directory.path(), UP);
        service.wait_until_healthy(None);
        let output = service.read_output();
        service.stop_process();
        output
    };
    fly_once();
    for name in ["manifest.json", "manifest.copy.json"] {
        fs::write(directory.path().join("data/record").join(name), "{").unwrap();
    }
    let output = fly_once();
    assert!(output.contains("manifest.json") && output.contains("kept in"), "{output}");
    assert!(directory.path().join("data/earlier-records/0/record/aircraft-0/00000000.segment").is_file());
    // Bug 1019: that record may hold a violation.
    let text = run_gerrow(directory.path(), "check data", 1);
    assert!(
        text.contains("that record was not read") && text.contains("has segments and no readable manifest"),
        "{text}"
    );
    run_gerrow(directory.path(), "replay data", 2);
    fs::remove_dir_all(directory.path().join("data/earlier-records/0/record/aircraft-0")).unwrap();
    assert!(run_gerrow(directory.path(), "check data", 0).contains("that record was not read"));
}

#[test]
fn archive_of_a_stopped_fleet_passes_the_check() {
    let directory = tempdir().unwrap();
    let service = Service::start_process(directory.path(), &format!("{UP} --archive-directory archive"));
    service.wait_until_healthy(None);
    assert_eq!(service.release_cargo("archived"), "executed");
    service.stop_process();
    let name = fs::read_to_string(directory.path().join("data/record/archive-name")).unwrap();
    let [archived, original] =
        [&format!("archive/{name}"), "data"].map(|path| run_gerrow(directory.path(), &format!("export {path}"), 0));
    assert!(archived == original && archived.contains("\"archived\""));
    run_gerrow(directory.path(), &format!("check archive/{name}"), 0);
}
