//! Changes of the fleet file that move an aircraft's data.

use std::fs;
use std::path::Path;

use tempfile::tempdir;

use crate::containment::fly_and_release;
use crate::identity::assert_refusal;
use crate::service::{Service, run_gerrow};
use crate::{format_host_command, list_executed_ids, list_hosts};

/// Writes the fleet file, and replaces its key files under the same secret. Each test has its own `base_port`.
fn configure_fleet(directory: &Path, base_port: u16, hosts: &[String]) {
    let gateway = format!("[[gateway]]\nhost = {:?}\nlisten = '127.0.0.1:0'\n", hosts[0]);
    fs::write(
        directory.join("fleet.toml"),
        format!("aircraft = 1\nbase_port = {base_port}\nhosts = {hosts:?}\n{gateway}"),
    )
    .unwrap();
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

/// P2: the procedure of docs/deployment.md, for an aircraft that keeps none of its machines.
#[test]
fn new_hosts_wait_until_the_data_has_moved_and_then_execute_no_id_again() {
    let (root, hosts) = (tempdir().unwrap(), list_hosts(7, 3));
    let (directory, old_host, new_hosts) = (root.path(), &hosts[0], &hosts[1..]);
    configure_fleet(directory, 7600, &hosts[..1]);
    fly_and_release(directory, &format_host_command("fleet.toml", old_host), &["first"]);
    configure_fleet(directory, 7600, new_hosts);
    let services = [0, 1].map(|index| start_host(directory, &new_hosts[index]));
    services.iter().for_each(|service| _ = service.wait_for_output("Waiting: this host lacks data"));
    services.into_iter().for_each(Service::stop_process);

    let move_data = "move-data fleet.toml old --output-directory new";
    fs::create_dir(directory.join("old")).unwrap();
    assert!(run_gerrow(directory, move_data, 2).contains(&format!("lacks {old_host}/data")));
    fs::rename(directory.join(old_host), directory.join("old").join(old_host)).unwrap();
    run_gerrow(directory, move_data, 0);
    for host in new_hosts {
        let data = directory.join(host).join("data");
        fs::remove_dir_all(&data)
            .and_then(|()| fs::rename(directory.join("new").join(host).join("data"), data))
            .unwrap();
    }
    let [first, second] = [0, 1].map(|index| start_host(directory, &new_hosts[index]));
    first.wait_until_healthy(None);
    assert_eq!(["first", "second"].map(|id| first.release_cargo(id)), ["executed"; 2]);
    assert_eq!(first.wait_for_json("/v1/commands/second", |_| true)["position"], 2);

    // A disk that is lost after the change needs no operator.
    let marker_path = directory.join(&new_hosts[0]).join("data/layout.toml");
    crate::wait::wait_until("the change's end", || {
        fs::read_to_string(&marker_path).unwrap().contains("is_complete = true").then_some(())
    });
    second.stop_process();
    fs::remove_dir_all(directory.join(&new_hosts[1]).join("data")).unwrap();
    let second = start_host(directory, &new_hosts[1]);
    second.wait_for_output("Started ");
    [first, second].into_iter().for_each(Service::stop_process);
    assert_eq!(list_executed_ids(directory, &new_hosts.join(" ")), ["second"]);
}

/// P2.
#[test]
fn added_host_needs_no_step_before_the_first_flight_and_is_refused_after_it() {
    let (root, hosts) = (tempdir().unwrap(), list_hosts(7, 3));
    let directory = root.path();
    configure_fleet(directory, 7700, &hosts[..1]);
    configure_fleet(directory, 7700, &hosts[..2]);
    let services = [0, 1].map(|index| start_host(directory, &hosts[index]));
    services[0].wait_until_healthy(None);
    assert_eq!(services[0].release_cargo("first"), "executed");
    services.into_iter().for_each(Service::stop_process);
    configure_fleet(directory, 7700, &[hosts[2].clone(), hosts[1].clone(), hosts[0].clone()]);
    assert_refusal(
        directory,
        &format_host_command("fleet.toml", &hosts[0]),
        &format!("data/gateway-0 (now on {})", hosts[2]),
    );
}

#[test]
fn only_host_starts_on_a_backup_from_after_its_move() {
    let (root, hosts) = (tempdir().unwrap(), list_hosts(7, 2));
    let (directory, command) = (root.path(), format_host_command("fleet.toml", &hosts[1]));
    configure_fleet(directory, 7800, &hosts[..1]);
    fly_and_release(directory, &format_host_command("fleet.toml", &hosts[0]), &["first"]);
    configure_fleet(directory, 7800, &hosts[1..]);
    run_gerrow(directory, "move-data fleet.toml . --output-directory new", 0);
    fs::rename(directory.join("new").join(&hosts[1]), directory.join(&hosts[1])).unwrap();
    fly_and_release(directory, &command, &["first"]);
    run_gerrow(directory, &format!("backup copy --data-directory {}", hosts[1]), 0);
    fs::remove_dir_all(directory.join(&hosts[1])).unwrap();
    run_gerrow(directory, &format!("restore copy --data-directory {}", hosts[1]), 0);
    fly_and_release(directory, &command, &["first", "second"]);
    assert_eq!(list_executed_ids(directory, &hosts[1]), ["second"]);
}

#[test]
fn move_carries_the_tokens_and_finds_a_retired_log() {
    let (root, hosts) = (tempdir().unwrap(), list_hosts(7, 2));
    let (directory, data) = (root.path(), root.path().join(&hosts[0]).join("data"));
    configure_fleet(directory, 7900, &hosts[..1]);
    fly_and_release(directory, &format_host_command("fleet.toml", &hosts[0]), &["first"]);
    run_gerrow(directory, &format!("token add night --rights view --token-file {}/tokens.json", hosts[0]), 0);
    fs::create_dir_all(data.join("retired-1/aircraft-0")).unwrap();
    fs::rename(data.join("aircraft-0/controller-1"), data.join("retired-1/aircraft-0/controller-1")).unwrap();
    configure_fleet(directory, 7900, &hosts[1..]);
    run_gerrow(directory, "move-data fleet.toml . --output-directory new", 0);
    assert!(
        run_gerrow(directory, &format!("token list --token-file new/{}/tokens.json", hosts[1]), 0).contains("night")
    );
}

#[test]
fn only_host_starts_on_a_backup_from_before_its_move() {
    let (root, hosts) = (tempdir().unwrap(), list_hosts(7, 2));
    let directory = root.path();
    configure_fleet(directory, 7950, &hosts[..1]);
    fly_and_release(directory, &format_host_command("fleet.toml", &hosts[0]), &["first"]);
    run_gerrow(directory, &format!("backup copy --data-directory {}", hosts[0]), 0);
    configure_fleet(directory, 7950, &hosts[1..]);
    run_gerrow(directory, &format!("restore copy --data-directory {}", hosts[1]), 0);
    fly_and_release(directory, &format_host_command("fleet.toml", &hosts[1]), &["first", "second"]);
    assert_eq!(list_executed_ids(directory, &hosts[1]), ["second"]);
}

#[test]
fn api_may_have_the_port_on_which_hosts_report_their_readiness() {
    let (root, hosts) = (tempdir().unwrap(), list_hosts(7, 2));
    let (directory, path) = (root.path(), root.path().join("fleet.toml"));
    configure_fleet(directory, 7650, &hosts[..1]);
    fs::read(directory.join(format!("keys/{}.keys", hosts[0]))).unwrap();
    configure_fleet(directory, 7650, &hosts[1..]);
    let api_address = format!("{}:{}", hosts[1], 7650 + 25);
    fs::write(&path, fs::read_to_string(&path).unwrap().replace("127.0.0.1:0", &api_address)).unwrap();
    fs::create_dir(directory.join("old")).unwrap();
    run_gerrow(directory, "move-data fleet.toml old --output-directory new --allow-missing", 0);
    fs::rename(directory.join("new").join(&hosts[1]), directory.join(&hosts[1])).unwrap();
    fly_and_release(directory, &format_host_command("fleet.toml", &hosts[1]), &["first"]);
}

/// The old machines have lost their `data/`, so only the stored layout shows whose token files they hold.
#[test]
fn gateway_gets_the_operators_and_revocations_of_each_gateway_whose_aircraft_it_takes() {
    for (new_gateways, expected) in
        [(&["b"][..], &[("b", "first second")][..]), (&["a", "c"], &[("a", "first former"), ("c", "second")])]
    {
        let root = tempdir().unwrap();
        let directory = root.path();
        for (number, gateways) in [&["a", "b"], new_gateways].into_iter().enumerate() {
            let tables = String::from_iter(gateways.iter().map(|host| format!("[[gateway]]\nhost = '{host}'\n")));
            fs::write(directory.join("fleet.toml"), format!("aircraft = 2\nhosts = ['a', 'b', 'c']\n{tables}"))
                .unwrap();
            run_gerrow(directory, &format!("keygen fleet.toml --output-directory keys-{number}"), 0);
        }
        let change_tokens =
            |host, change| run_gerrow(directory, &format!("token {change} --token-file old/{host}/tokens.json"), 0);
        change_tokens("a", "add former --rights view");
        fs::create_dir(directory.join("old/b")).unwrap();
        for name in ["tokens.json", "tokens.json.tracked"] {
            fs::copy(directory.join("old/a").join(name), directory.join("old/b").join(name)).unwrap();
        }
        change_tokens("a", "add first --rights view");
        change_tokens("b", "add second --rights view");
        change_tokens("b", "revoke former");
        run_gerrow(directory, "move-data fleet.toml old --output-directory new --allow-missing", 0);
        for (host, expected_names) in expected {
            let listing = run_gerrow(directory, &format!("token list --token-file new/{host}/tokens.json"), 0);
            let names = Vec::from_iter(["first", "former", "second"].into_iter().filter(|name| listing.contains(name)));
            assert_eq!(names.join(" "), *expected_names, "{new_gateways:?}");
        }
    }
}

#[test]
fn revocation_in_a_moved_file_is_confirmed_only_for_a_single_gateway() {
    for (new_hosts, expected_code) in [("['b']", 0), ("['b', 'c', 'd']", 3)] {
        let root = tempdir().unwrap();
        let directory = root.path();
        for (number, hosts) in ["['a']", new_hosts].into_iter().enumerate() {
            let text = format!("version = 2\naircraft = 1\nhosts = ['a', 'b', 'c', 'd']\n[[gateway]]\nhosts = {hosts}");
            fs::write(directory.join("fleet.toml"), text).unwrap();
            run_gerrow(directory, &format!("keygen fleet.toml --output-directory keys-{number}"), 0);
        }
        run_gerrow(directory, "token add former --rights view --token-file old/a/tokens.json", 0);
        run_gerrow(directory, "move-data fleet.toml old --output-directory new --allow-missing", 0);
        run_gerrow(directory, "token revoke former --token-file new/b/tokens.json", expected_code);
    }
}
