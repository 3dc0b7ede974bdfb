//! Edits of the fleet file that would move an aircraft's data, if the base layout were not fixed.

use std::fs;
use std::net::Ipv4Addr;
use std::path::Path;

use tempfile::tempdir;

use crate::containment::fly_and_release;
use crate::identity::assert_refusal;
use crate::service::{Service, run_gerrow};
use crate::{format_host_command, list_executed_ids, list_hosts};

/// The host with the lowest address runs the gateway.
fn write_fleet_file(directory: &Path, base_port: u16, hosts: &[String]) {
    let gateway_host = hosts.iter().min_by_key(|host| host.parse::<Ipv4Addr>().unwrap()).unwrap();
    let gateway = format!("[[gateway]]\nhost = {gateway_host:?}\nlisten = '127.0.0.1:0'\n");
    let text = format!("aircraft = 1\nbase_port = {base_port}\nhosts = {hosts:?}\n{gateway}");
    fs::write(directory.join("fleet.toml"), text).unwrap();
}

/// Writes the fleet file, and replaces its key files under the same secret. Each test has its own `base_port`.
fn configure_fleet(directory: &Path, base_port: u16, hosts: &[String]) {
    write_fleet_file(directory, base_port, hosts);
    let has_keys = fs::rename(directory.join("keys/fleet.secret"), directory.join("secret")).is_ok()
        || directory.join("secret").exists();
    let _ = fs::remove_dir_all(directory.join("keys"));
    run_gerrow(
        directory,
        &format!("keygen fleet.toml --output-directory keys {}", if has_keys { "--secret-file secret" } else { "" }),
        0,
    );
}

fn start_host(directory: &Path, host: &str) -> Service {
    Service::start_process(directory, &format_host_command("fleet.toml", host))
}

/// P2.
#[test]
fn added_and_reordered_hosts_start_nothing_and_no_id_executes_again() {
    let (root, hosts) = (tempdir().unwrap(), list_hosts(7, 3));
    let (directory, command) = (root.path(), format_host_command("fleet.toml", &hosts[0]));
    configure_fleet(directory, 7600, &hosts[..1]);
    fly_and_release(directory, &command, &["first"]);
    configure_fleet(directory, 7600, &[hosts[2].clone(), hosts[1].clone(), hosts[0].clone()]);
    let services = [1, 2].map(|index| start_host(directory, &hosts[index]));
    services.iter().for_each(|service| _ = service.wait_for_output("Started 0 processes"));
    fly_and_release(directory, &command, &["first", "second"]);
    services.into_iter().for_each(Service::stop_process);
    let executed_ids = list_executed_ids(directory, &hosts[0]);
    assert_eq!(executed_ids, ["first", "second"]);
}

/// P2.
#[test]
fn keygen_gives_no_blank_host_the_place_of_one_that_has_flown() {
    let (root, hosts) = (tempdir().unwrap(), list_hosts(7, 2));
    let directory = root.path();
    configure_fleet(directory, 7650, &hosts[..1]);
    write_fleet_file(directory, 7650, &hosts[1..]);
    let keygen = "keygen fleet.toml --output-directory new";
    let keygen_with_secret = format!("{keygen} --secret-file keys/fleet.secret");
    assert_refusal(directory, keygen, "Give the fleet's secret with --secret-file");
    assert_refusal(directory, &keygen_with_secret, &format!("gateway 0 has its only journal on {}", hosts[0]));
    fs::remove_file(directory.join("fleet.toml.layouts")).unwrap();
    assert_refusal(directory, &keygen_with_secret, &format!("{}.keys is for another fleet file", hosts[0]));
}

/// P2.
#[test]
fn host_that_has_flown_refuses_the_keys_of_another_base_layout() {
    let (root, hosts) = (tempdir().unwrap(), list_hosts(7, 2));
    let (directory, command) = (root.path(), format_host_command("fleet.toml", &hosts[0]));
    configure_fleet(directory, 7700, &hosts[..1]);
    fly_and_release(directory, &command, &["first"]);
    fs::remove_file(directory.join("fleet.toml.layouts")).unwrap();
    configure_fleet(directory, 7700, &hosts);
    assert_refusal(directory, &command, "of aircraft 0 was on another host");
    fs::remove_file(directory.join("fleet.toml.layouts")).unwrap();
    configure_fleet(directory, 7700, &hosts[..1]);
    fly_and_release(directory, &command, &["first", "second"]);
    assert_eq!(list_executed_ids(directory, &hosts[0]), ["first", "second"]);
}

/// P2.
#[test]
fn changed_fleet_file_without_its_secret_is_a_new_fleet_that_a_flown_host_refuses() {
    let (root, hosts) = (tempdir().unwrap(), list_hosts(7, 2));
    let (directory, command) = (root.path(), format_host_command("fleet.toml", &hosts[0]));
    configure_fleet(directory, 7950, &hosts[..1]);
    fly_and_release(directory, &command, &["first"]);
    write_fleet_file(directory, 7950, &hosts);
    fs::rename(directory.join("keys"), directory.join("earlier-keys")).unwrap();
    run_gerrow(directory, "keygen fleet.toml --output-directory keys", 0);
    assert_refusal(directory, &command, "belongs to another fleet");
    assert!(["id", "layouts"].iter().all(|name| directory.join(format!("fleet.toml.{name}.earlier-1")).exists()));
}

/// P2.
#[test]
fn only_host_starts_on_a_backup_from_before_a_change_of_the_fleet_file() {
    let (root, hosts) = (tempdir().unwrap(), list_hosts(7, 2));
    let (directory, command) = (root.path(), format_host_command("fleet.toml", &hosts[0]));
    configure_fleet(directory, 7800, &hosts[..1]);
    fly_and_release(directory, &command, &["first"]);
    run_gerrow(directory, &format!("backup copy --data-directory {}", hosts[0]), 0);
    configure_fleet(directory, 7800, &hosts);
    fs::remove_dir_all(directory.join(&hosts[0])).unwrap();
    run_gerrow(directory, &format!("restore copy --data-directory {}", hosts[0]), 0);
    fly_and_release(directory, &command, &["first", "second"]);
    assert_eq!(list_executed_ids(directory, &hosts[0]), ["second"]);
}

#[test]
fn api_may_have_the_default_status_port() {
    let (root, hosts) = (tempdir().unwrap(), list_hosts(7, 1));
    let (directory, path) = (root.path(), root.path().join("fleet.toml"));
    configure_fleet(directory, 7900, &hosts);
    let status_port = gerrow_fleet::Fleet::read_file(&path).unwrap().get_status_port();
    let api_address = format!("{}:{status_port}", hosts[0]);
    fs::write(&path, fs::read_to_string(&path).unwrap().replace("127.0.0.1:0", &api_address)).unwrap();
    fly_and_release(directory, &format_host_command("fleet.toml", &hosts[0]), &["first"]);
}
