//! The token file of a machine that joins another fleet.

use std::fs;

use tempfile::tempdir;

use crate::service::{Service, run_gerrow, wait_for_exit};
use crate::{format_host_command, list_hosts, write_fleet};

/// Each fleet gets an operator in a new file while it runs, and is killed.
#[test]
fn reused_machine_keeps_only_a_token_file_that_its_earlier_gateway_has_not_used() {
    let (root, host) = (tempdir().unwrap(), list_hosts(7, 8).remove(7));
    let (directory, host_directory) = (root.path(), root.path().join(&host));
    let run_token = |arguments| run_gerrow(directory, &format!("token {arguments} --token-file operators.json"), 0);
    let replace_file = |arguments| {
        let _ = fs::remove_file(directory.join("operators.json"));
        run_token(arguments);
    };
    for (is_replaced, is_upgrade) in [(true, false), (false, false), (true, false), (true, true)] {
        if is_upgrade {
            let paths = ["tokens.json.gateways", "tokens.json.used", "../operators.json.used"];
            paths.iter().try_for_each(|path| fs::remove_file(host_directory.join(path))).unwrap();
        }
        if is_replaced {
            replace_file("add current --rights view");
        }
        let gateway = "[[gateway]]\nlisten = '127.0.0.1:0'\ntoken_file = 'operators.json'";
        write_fleet(directory, &format!("aircraft = 1\nbase_port = 7450\nhosts = [{host:?}]\n{gateway}"));
        let service = Service::start_process(directory, &format_host_command("fleet.toml", &host));
        let url = format!("http://{}/v1/operator", service.wait_for_output("http://"));
        crate::wait::wait_until(&url, || {
            matches!(ureq::get(&url).call(), Err(ureq::Error::StatusCode(401))).then_some(())
        });
        let listing = run_token("list");
        assert!(listing.contains("current") == is_replaced && !listing.contains("former"), "{listing}");
        replace_file("add former --rights view");
        let child_pids = service.list_children();
        drop(service);
        child_pids.into_iter().for_each(wait_for_exit);
        [host_directory.join("data"), directory.join("keys")].iter().try_for_each(fs::remove_dir_all).unwrap();
        ["fleet.toml.id", "fleet.toml.layouts"]
            .iter()
            .try_for_each(|name| fs::remove_file(directory.join(name)))
            .unwrap();
    }
}
