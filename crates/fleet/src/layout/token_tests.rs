//! Which operators a gateway has after sequences of starts, moves and restores.

use std::fs;
use std::path::{Path, PathBuf};

use gerrow_gateway::FleetId;
use gerrow_gateway::operators::{Operator, Rights, TokenFile, UsedTokens};
use tempfile::TempDir;

use super::tests::{create_config, create_history, parse_fleet, write_manifest};
use super::{LayoutHistory, restore_completed_generation, transfer_data};
use crate::Fleet;
use crate::identity::write_fleet_id;
use crate::supervisor::relocation::inspect_directory;

const HOST_COUNT: usize = 7;
const NO_OPERATORS: [&str; 0] = [];

/// The data directories of the hosts `h0` to `h6`. They hold no journals or logs.
struct Deployment {
    root: TempDir,
    fleet_id: FleetId,
    layouts: Vec<Fleet>,
    /// The name of each host's `token_file`, if the fleet file sets one.
    token_file_name: Option<&'static str>,
}

impl Deployment {
    fn new(gateways: &[&[usize]]) -> Self {
        let root = tempfile::tempdir_in("/dev/shm").unwrap();
        let mut deployment = Self { root, fleet_id: FleetId(0), layouts: Vec::new(), token_file_name: None };
        deployment.replace_fleet(gateways);
        deployment
    }

    fn replace_fleet(&mut self, gateways: &[&[usize]]) {
        (0..HOST_COUNT).for_each(|host| self.delete_files(host, "data"));
        (self.fleet_id, self.layouts) = (FleetId(self.fleet_id.0 + 1), Vec::new());
        write_fleet_id(&self.root.path().join("fleet.toml.id"), self.fleet_id).unwrap();
        self.add_layout(gateways);
    }

    fn add_layout(&mut self, gateways: &[&[usize]]) {
        let format_hosts =
            |hosts: &[usize]| format!("hosts = {:?}\n", Vec::from_iter(hosts.iter().map(|host| format!("h{host}"))));
        let tables = String::from_iter(gateways.iter().map(|hosts| format!("[[gateway]]\n{}", format_hosts(hosts))));
        let hosts = format_hosts(&Vec::from_iter(0..HOST_COUNT));
        let path = self.root.path().join("fleet.toml");
        fs::write(&path, format!("version = 2\naircraft = 2\n{hosts}{tables}")).unwrap();
        self.layouts.push(parse_fleet(2, 0..HOST_COUNT, &tables));
        self.create_history().write_file(&LayoutHistory::get_path(&path)).unwrap();
    }

    fn create_history(&self) -> LayoutHistory {
        create_history(&Vec::from_iter(&self.layouts)).0
    }

    fn get_directory(&self, host: usize) -> PathBuf {
        self.root.path().join(format!("hosts/h{host}"))
    }

    fn get_token_path(&self, host: usize) -> PathBuf {
        self.get_directory(host).join(self.token_file_name.unwrap_or("tokens.json"))
    }

    /// Deletes the file `pattern`, which may end with `*`.
    fn delete_files(&self, host: usize, pattern: &str) {
        fs::create_dir_all(self.get_directory(host)).unwrap();
        for path in list_files(&self.get_directory(host), pattern) {
            fs::remove_file(&path).or_else(|_| fs::remove_dir_all(&path)).unwrap();
        }
    }

    fn start_host(&self, host: usize) {
        let mut config = create_config(self.layouts.last().unwrap(), host, &self.root);
        config.directory = self.get_directory(host);
        config.keys.fleet_id = Some(self.fleet_id);
        config.keys.generation = Some(self.create_history().compute_generation());
        for gateway in &mut config.fleet.gateways {
            gateway.token_file = self.token_file_name.map(|_| self.get_token_path(host));
        }
        let mut inspection = inspect_directory(&config).unwrap();
        inspection.retire_tokens(&config).unwrap();
        inspection.marker.set_complete();
        inspection.marker.write_file(&config.directory).unwrap();
        write_manifest(&config.fleet, host, &config.directory);
    }

    fn start_hosts(&self, stopped_host: Option<usize>) {
        (0..HOST_COUNT).filter(|&host| Some(host) != stopped_host).for_each(|host| self.start_host(host));
    }

    /// Runs `move-data` on each host's `data/` and its files `token_pattern`, and installs the output.
    fn move_data(&self, token_pattern: &str) {
        let work_directory = tempfile::tempdir_in(&self.root).unwrap();
        let [input, output] = ["old", "new"].map(|name| work_directory.path().join(name));
        for host in 0..HOST_COUNT {
            for path in ["data", token_pattern].map(|pattern| list_files(&self.get_directory(host), pattern)).concat() {
                let destination = input.join(format!("h{host}")).join(path.file_name().unwrap());
                super::transfer::copy_directory(&path, &destination).unwrap();
            }
        }
        transfer_data(&self.root.path().join("fleet.toml"), &input, &output, true).unwrap();
        for host in 0..HOST_COUNT {
            self.delete_files(host, "data");
            for path in list_files(&output.join(format!("h{host}")), "*") {
                fs::rename(&path, self.get_directory(host).join(path.file_name().unwrap())).unwrap();
            }
        }
    }

    fn restore_first_backup(&self, host: usize) {
        self.delete_files(host, "data");
        let generation = self.create_history().compute_generation().layouts[0].generation.clone();
        restore_completed_generation(&self.get_directory(host), Some(generation), Some(self.fleet_id)).unwrap();
    }

    fn add_operator(&self, host: usize, name: &str) {
        let operator = Operator { name: name.into(), rights: Rights::Hazardous };
        TokenFile::update_file(&self.get_token_path(host), |tokens| tokens.add_operator(operator)).unwrap();
    }

    fn list_operators(&self, host: usize) -> Vec<String> {
        let tokens = TokenFile::read_file(&self.get_token_path(host)).unwrap().expect("a token is still required");
        tokens.iter_operators().map(|operator| operator.name.clone()).collect()
    }
}

fn list_files(directory: &Path, pattern: &str) -> Vec<PathBuf> {
    let is_match = |name: &str| pattern.strip_suffix('*').map_or(name == pattern, |prefix| name.starts_with(prefix));
    let entries = fs::read_dir(directory).unwrap().map(Result::unwrap);
    entries.filter(|entry| is_match(entry.file_name().to_str().unwrap())).map(|entry| entry.path()).collect()
}

/// Returns a fleet that has flown with the operator `first` on host 1.
fn create_flown_fleet(gateways: &[&[usize]], token_file_name: Option<&'static str>) -> Deployment {
    let deployment = Deployment { token_file_name, ..Deployment::new(gateways) };
    deployment.add_operator(1, "first");
    deployment.start_hosts(None);
    deployment
}

#[test]
fn host_from_another_fleet_retires_a_used_token_file_and_keeps_a_new_one() {
    for token_file_name in [None, Some("operators.json")] {
        for case in 0..16 {
            let [is_replaced, is_upgrade, is_idle_first, is_moved] = [1, 2, 4, 8].map(|bit| case & bit != 0);
            // An earlier release's configured file can't be told from a copy for the moved gateway.
            if is_upgrade && is_moved && !is_idle_first && token_file_name.is_some() {
                continue;
            }
            let mut deployment = create_flown_fleet(&[&[1]], token_file_name);
            if is_upgrade {
                deployment.delete_files(1, "tokens.json.*");
            }
            deployment.replace_fleet(&[&[2]]);
            deployment.start_hosts((!is_idle_first).then_some(1));
            deployment.add_layout(&[&[1, 2, 3]]);
            if is_moved {
                deployment.move_data("tokens.json*");
            }
            if is_replaced {
                let path = deployment.get_token_path(1);
                fs::remove_file(&path).unwrap();
                deployment.add_operator(1, "second");
                UsedTokens::create_or_extend_file(&UsedTokens::get_path(&path), &TokenFile::default()).unwrap();
            }
            deployment.start_host(1);
            let expected = Vec::from_iter(is_replaced.then_some("second"));
            assert_eq!(deployment.list_operators(1), expected, "{token_file_name:?}, case {case:04b}");
        }
    }
}

#[test]
fn file_with_a_used_revocation_or_without_a_valid_usage_file_is_retired() {
    for is_usage_lost in [false, true] {
        let mut deployment = create_flown_fleet(&[&[1]], None);
        let path = deployment.get_token_path(1);
        if is_usage_lost {
            fs::write(UsedTokens::get_path(&path), "").unwrap();
        } else {
            TokenFile::update_file(&path, |tokens| tokens.revoke_operator("first")).unwrap();
            deployment.add_operator(1, "first");
        }
        deployment.replace_fleet(&[&[1]]);
        deployment.start_host(1);
        assert_eq!(deployment.list_operators(1), NO_OPERATORS);
    }
}

#[test]
fn move_after_a_restore_judges_the_token_file_by_its_own_last_use() {
    for (token_pattern, is_disk_new) in [("tokens.json", false), ("tokens.json*", false), ("tokens.json*", true)] {
        let mut deployment = create_flown_fleet(&[&[1]], None);
        for host in [2, 1] {
            deployment.add_layout(&[&[host]]);
            deployment.move_data(token_pattern);
            deployment.start_hosts(None);
        }
        if is_disk_new {
            ["tokens.json.*", "record"].iter().for_each(|pattern| deployment.delete_files(1, pattern));
        }
        deployment.restore_first_backup(1);
        deployment.add_layout(&[&[3]]);
        deployment.move_data(token_pattern);
        deployment.start_host(3);
        assert_eq!(deployment.list_operators(3), ["first"], "{token_pattern}, {is_disk_new}");
    }
}

#[test]
fn move_takes_no_operator_from_a_replica_that_has_not_run_its_gateway() {
    for case in ["idle", "restored", "other fleet", "other fleet, restored"] {
        let mut deployment = create_flown_fleet(&[&[1, 2, 3], &[4, 5, 6]], None);
        if case.starts_with("other fleet") {
            deployment.replace_fleet(&[&[0, 2, 3], &[4, 5, 6]]);
        } else {
            deployment.add_layout(&[&[0, 2, 3], &[4, 5, 6]]);
        }
        deployment.start_hosts(None);
        deployment.add_layout(&[&[0, 2, 3], &[4, 5, 1]]);
        deployment.start_hosts(Some(1));
        if case.ends_with("restored") {
            deployment.restore_first_backup(1);
        }
        deployment.move_data(if case.starts_with("other fleet") { "tokens.json*" } else { "tokens.json" });
        assert_eq!(deployment.list_operators(4), NO_OPERATORS, "{case}");
    }
}

#[test]
fn token_file_that_a_move_has_not_replaced_is_kept_only_for_the_same_gateway() {
    for (gateways, expected) in [([&[1][..], &[3]], &["first"][..]), ([&[3], &[1]], &[])] {
        for move_count in 1..=2 {
            let mut deployment = create_flown_fleet(&[&[1], &[2]], None);
            deployment.add_layout(&gateways);
            ["absent", "tokens.json"][..move_count].iter().for_each(|pattern| deployment.move_data(pattern));
            deployment.start_host(1);
            assert_eq!(deployment.list_operators(1), expected, "{gateways:?}, {move_count} moves");
        }
    }
}

#[test]
fn configured_token_file_is_kept_when_its_gateway_returns() {
    let mut deployment = create_flown_fleet(&[&[1]], Some("operators.json"));
    for host in [2, 1] {
        deployment.add_layout(&[&[host]]);
        deployment.move_data("tokens.json*");
        deployment.start_hosts(None);
    }
    assert_eq!(deployment.list_operators(1), ["first"]);
}

#[test]
fn moved_token_file_keeps_its_owner_when_data_is_lost_before_the_first_start() {
    let mut deployment = create_flown_fleet(&[&[1], &[2]], None);
    deployment.add_layout(&[&[2], &[1]]);
    deployment.move_data("tokens.json*");
    deployment.delete_files(2, "data");
    deployment.start_host(2);
    assert_eq!(deployment.list_operators(2), ["first"]);
}

#[test]
fn host_without_data_that_missed_a_move_retires_its_operators() {
    let mut deployment = create_flown_fleet(&[&[1, 2, 3]], None);
    deployment.delete_files(1, "data");
    deployment.add_layout(&[&[4, 5, 6]]);
    deployment.add_layout(&[&[1, 5, 6]]);
    deployment.start_host(1);
    assert_eq!(deployment.list_operators(1), NO_OPERATORS);
}

#[test]
fn replica_that_joins_another_gateway_in_a_move_retires_its_configured_token_file() {
    let mut deployment = create_flown_fleet(&[&[1, 2, 3], &[4, 5, 6]], Some("operators.json"));
    deployment.add_layout(&[&[0, 2, 3], &[4, 5, 1]]);
    deployment.move_data("tokens.json*");
    deployment.start_host(1);
    assert_eq!(deployment.list_operators(1), NO_OPERATORS);
}

#[test]
fn replaced_replica_that_returns_in_a_move_or_merge_retires_its_configured_token_file() {
    for gateways in [&[&[0, 2, 3][..], &[4, 5, 1]][..], &[&[4, 5, 1]]] {
        let mut deployment = create_flown_fleet(&[&[1, 2, 3], &[4, 5, 6]], Some("operators.json"));
        deployment.add_layout(&[&[0, 2, 3], &[4, 5, 6]]);
        deployment.start_hosts(Some(1));
        deployment.add_layout(gateways);
        deployment.move_data("tokens.json*");
        deployment.start_host(1);
        assert_eq!(deployment.list_operators(1), NO_OPERATORS, "{gateways:?}");
    }
}

#[test]
fn default_token_file_is_retired_although_the_new_fleet_configures_another() {
    let mut deployment = create_flown_fleet(&[&[1]], None);
    deployment.replace_fleet(&[&[1]]);
    for token_file_name in [Some("operators.json"), None] {
        deployment.token_file_name = token_file_name;
        deployment.start_host(1);
    }
    assert_eq!(deployment.list_operators(1), NO_OPERATORS);
}

#[test]
fn token_files_that_are_copied_to_a_new_host_after_a_move_keep_their_operators() {
    let mut deployment = create_flown_fleet(&[&[1]], None);
    deployment.add_layout(&[&[2]]);
    deployment.move_data("absent");
    for path in list_files(&deployment.get_directory(1), "tokens.json*") {
        fs::copy(&path, deployment.get_directory(2).join(path.file_name().unwrap())).unwrap();
    }
    deployment.start_host(2);
    assert_eq!(deployment.list_operators(2), ["first"]);
}

#[test]
fn move_takes_a_token_file_that_was_replaced_after_a_restore() {
    let mut deployment = create_flown_fleet(&[&[1]], None);
    deployment.replace_fleet(&[&[1]]);
    deployment.restore_first_backup(1);
    deployment.delete_files(1, "tokens.json*");
    deployment.add_operator(1, "second");
    deployment.move_data("tokens.json*");
    assert_eq!(deployment.list_operators(1), ["second"]);
}

/// Returns the operators of a gateway whose host loses `data/` between a release without records and this one.
fn list_operators_after_upgrade_without_data(deployment: Deployment, host: usize) -> Vec<String> {
    deployment.add_operator(host, "first");
    deployment.start_host(host);
    ["data", "tokens.json.*"].iter().for_each(|pattern| deployment.delete_files(host, pattern));
    deployment.start_host(host);
    deployment.list_operators(host)
}

#[test]
fn up_keeps_its_operators_after_an_upgrade_without_data() {
    let deployment = Deployment { layouts: vec![parse_fleet(1, [0], "")], ..Deployment::new(&[&[0]]) };
    write_fleet_id(&deployment.get_directory(0).join("fleet.id"), deployment.fleet_id).unwrap();
    assert_eq!(list_operators_after_upgrade_without_data(deployment, 0), ["first"]);
}

/// An expected failure (journal/bug-427-first-start-retires-valid-operator.md).
#[test]
#[should_panic(expected = "the gateway keeps its operators")]
fn host_keeps_its_operators_after_an_upgrade_without_data() {
    let operators = list_operators_after_upgrade_without_data(Deployment::new(&[&[1]]), 1);
    assert_eq!(operators, ["first"], "the gateway keeps its operators");
}

/// An expected failure (journal/bug-429-other-fleets-operator-is-not-retired.md).
#[test]
#[should_panic(expected = "the first fleet's operators are retired")]
fn configured_token_file_of_another_fleet_is_retired_without_the_data_directory() {
    let mut deployment = create_flown_fleet(&[&[1]], Some("../operators.json"));
    deployment.delete_files(1, "*");
    deployment.replace_fleet(&[&[1]]);
    deployment.start_host(1);
    assert_eq!(deployment.list_operators(1), NO_OPERATORS, "the first fleet's operators are retired");
}
