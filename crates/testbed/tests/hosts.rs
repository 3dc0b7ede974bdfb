//! Slow and overloaded hosts, in the simulator.

use gerrow_checker::Report;
use gerrow_law::create_reference_law;
use gerrow_testbed::scenario::{Overrides, Scenario};
use gerrow_testbed::simulator::Simulation;
use rayon::prelude::*;

/// Of one aircraft's processes on one host, without faults.
const DRAIN_DURATION_MS: u32 = 1200;

fn check_scenario(text: &str) -> Report {
    let scenario = Scenario::parse_text(text, &Overrides::default()).unwrap();
    let report = Simulation::new(scenario, create_reference_law()).unwrap().check_fleet();
    assert_eq!(report.violations, [], "{text}");
    report
}

#[test]
fn one_slow_host_costs_no_frame_and_two_cost_some() {
    let count_missed = |hosts: &[usize]| {
        let format_fault =
            |index| format!("[[fault]]\nkind = 'slow'\ntarget = 'host:{index}'\nat_s = 0\noverlap = true\n");
        let faults = String::from_iter(hosts.iter().map(format_fault));
        check_scenario(&format!("aircraft = 1\nhosts = 6\nduration_s = 20\n{faults}")).frames.missed
    };
    assert_eq!(count_missed(&[0]), 0);
    assert!((1..100).contains(&count_missed(&[0, 1])));
}

#[test]
fn aircraft_share_their_hosts_cores_deterministically() {
    let check_fleet =
        |count| check_scenario(&format!("aircraft = {count}\nhosts = 6\nduration_s = 2\nmachines.cores = 0.5"));
    assert_eq!(check_fleet(2).frames.missed, 0);
    let overloaded = check_fleet(24);
    assert!(overloaded.frames.missed > 100, "{:?}", overloaded.frames);
    assert_eq!(overloaded.frames, check_fleet(24).frames);
}

/// Eight onboard hosts, each with one share of six of the aircraft.
const FLEET: &str = "aircraft = 8\nhosts = 9\nuplinks = {per_hour = 20000, non_repeatable = 0.5}\n";

#[test]
fn slow_host_loses_its_frame_path_and_a_dead_one_everything() {
    for (keys, expected) in [("kind = 'slow'", 11), ("kind = 'kill'", 14), ("kind = 'pause', duration_ms = 1000", 0)] {
        let report =
            check_scenario(&format!("{FLEET}duration_s = 14\nfault = [{{{keys}, target = 'host:2', at_s = 1}}]"));
        assert_eq!((report.changes.moved_processes, report.frames.missed), (expected, 0), "{keys}");
    }
}

#[test]
fn p1_byzantine_processes_of_every_aircraft_move_nothing() {
    for mode in ["late", "omit", "random"] {
        let keys = format!("kind = 'byzantine', mode = '{mode}', target = ['channel:0', 'sensor:0'], aircraft = 'all'");
        let report = check_scenario(&format!("{FLEET}duration_s = 7\nfault = [{{{keys}, at_s = 0}}]"));
        assert_eq!(report.changes.moved_processes, 0, "{mode}");
    }
}

#[test]
fn scripted_changes_complete_and_cost_no_frame_or_command() {
    let report = check_scenario(&format!(
        "{FLEET}duration_s = 10\nchange = [{{at_s = 1, kind = 'drain', host = 2}}, {{at_s = 2, kind = 'rotate_keys'}},
            {{at_s = 3, kind = 'add_aircraft'}}, {{at_s = 4, kind = 'retire_aircraft', aircraft = 0}}]"
    ));
    let changes = report.changes;
    assert_eq!((changes.requested, changes.completed, changes.moved_processes), (4, 4, 14));
    assert_eq!((report.frames.missed, report.commands.counts.executed), (0, report.commands.counts.submitted));
    assert!((3800..4050).contains(&report.frames.total), "{:?}", report.frames);
}

#[test]
fn invalid_entries_name_their_key() {
    for (entry, expected) in [
        ("change = [{at_s = 1, kind = 'drain'}]", "`host`"),
        ("change = [{at_s = 1, kind = 'drain', host = 8}]", "`host` is 8"),
        ("change = [{at_s = 1, kind = 'rotate_keys', host = 1}]", "`host`"),
        ("change = [{at_s = 9, kind = 'add_aircraft'}]", "`at_s` is 9"),
        ("change = [{at_s = 1, kind = 'retire_aircraft', aircraft = 8}]", "`aircraft` is 8"),
        ("fault = [{at_s = 1, kind = 'slow', target = 'channel'}]", "`target`"),
        ("fault = [{at_s = 1, kind = 'slow', target = 'host', share = 2}]", "`share` is 2"),
    ] {
        let error =
            Scenario::parse_text(&format!("{FLEET}duration_s = 5\n{entry}"), &Overrides::default()).unwrap_err();
        assert!(format!("{error:#}").contains(expected), "{error:#}");
    }
}

#[test]
fn deployment_restarts_each_process_and_costs_no_frame_or_command() {
    let text = "aircraft = 1\nhosts = 9\nduration_s = 12\nuplinks = {per_hour = 20000, non_repeatable = 0.5}";
    let report = check_scenario(&format!("{text}\nchange = [{{at_s = 1, kind = 'deploy'}}]"));
    assert_eq!((report.changes.completed, report.rejoin_frames.get_count()), (1, 3));
    assert_eq!((report.frames.missed, report.commands.counts.executed), (0, report.commands.counts.submitted));
}

#[test]
fn drain_completes_after_a_fault_at_any_of_its_steps() {
    let faults = ["'kill'", "'kill', disk = 'empty'", "'partition'", "'partition', one_way = true"];
    // The drained host, the first free one, a peer, and the coordinator's gateway.
    let targets = ["host:0", "host:6", "host:1", "gateway"];
    let cases = faults.iter().flat_map(|fault| targets.map(|target| (fault, target)));
    cases.collect::<Vec<_>>().into_par_iter().for_each(|(fault, target)| {
        for offset_ms in (0..DRAIN_DURATION_MS).step_by(80) {
            let at_s = 0.2 + f64::from(offset_ms) / 1000.0;
            let text = format!(
                "aircraft = 1\nhosts = 9\nduration_s = 2\nuplinks = {{per_hour = 20000, non_repeatable = 0.5}}
                change = [{{at_s = 0.2, kind = 'drain', host = 0}}]
                fault = [{{kind = {fault}, target = '{target}', at_s = {at_s}, duration_ms = 500}}]"
            );
            let Report { changes, frames, .. } = check_scenario(&text);
            assert!(changes.completed == 1 && changes.moved_processes > 0, "{text}");
            assert_eq!(frames.safe_state, 0, "{text}");
        }
    });
}
