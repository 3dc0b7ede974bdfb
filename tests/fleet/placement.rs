//! The upgrade of a fleet file from six machines for each aircraft to three.

use std::fs;

use tempfile::tempdir;

use crate::service::{Service, run_gerrow};
use crate::{format_host_command, list_executed_ids, list_hosts};

/// P2.
#[test]
fn version_3_of_the_fleet_file_keeps_every_outcome_and_setpoint_of_version_2() {
    let directory = tempdir().unwrap();
    let (root, hosts) = (directory.path(), list_hosts(8, 6));
    let write_file = |version: u32| {
        let gateway = format!("[[gateway]]\nhost = '{}'\nlisten = '127.0.0.1:0'", hosts[0]);
        let text = format!("version = {version}\naircraft = 1\nhosts = {hosts:?}\n{gateway}");
        fs::write(root.join("fleet.toml"), text).unwrap();
    };
    let fly_fleet = |heading_id: Option<&str>| {
        let start_host = |host: &String| Service::start_process(root, &format_host_command("fleet.toml", host));
        let services: Vec<_> = hosts.iter().map(start_host).collect();
        services[0].wait_until_healthy(None);
        assert_eq!(services[0].release_cargo("cargo"), "executed");
        let initial_setpoints = services[0].wait_until_healthy(None)["setpoints"].clone();
        heading_id.inspect(|id| assert_eq!(services[0].set_heading(id), "executed"));
        let aircraft = services[0]
            .wait_for_aircraft(|aircraft| heading_id.is_none() || aircraft["setpoints"] != initial_setpoints);
        services.into_iter().for_each(Service::stop_process);
        let executed_ids = list_executed_ids(root, &hosts.join(" "));
        (aircraft["setpoints"].clone(), executed_ids.iter().filter(|&id| id == "cargo").count())
    };
    write_file(2);
    run_gerrow(root, "keygen fleet.toml --output-directory keys", 0);
    let (setpoints, effect_count) = fly_fleet(Some("turn"));
    assert_eq!(effect_count, 1);

    write_file(3);
    assert!(run_gerrow(root, &format_host_command("fleet.toml", &hosts[3]), 2).contains("gerrow keygen"));
    fs::rename(root.join("keys"), root.join("old-keys")).unwrap();
    run_gerrow(root, "keygen fleet.toml --secret-file old-keys/fleet.secret --output-directory keys", 0);
    // Another placement starts a new record.
    assert_eq!(fly_fleet(None), (setpoints, 0));
}
