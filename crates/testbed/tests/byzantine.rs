//! Each Byzantine mode and each trigger point, on the real state machines in the simulator.

use gerrow_checker::Report;
use gerrow_law::create_reference_law;
use gerrow_record::Process;
use gerrow_testbed::faults::{ByzantineMode, TriggerPoint};
use gerrow_testbed::scenario::{Overrides, Scenario};
use gerrow_testbed::simulator::Simulation;

/// Flies 2 aircraft for 8 s without loss, under one `[[fault]]` entry and 2 commands a second each.
fn simulate_fault(fault: &str) -> Report {
    let text =
        format!("aircraft = 2\nduration_s = 8\n[uplinks]\nper_hour = 14400\nnon_repeatable = 0.5\n[[fault]]\n{fault}");
    let scenario = Scenario::parse_text(&text, &Overrides::default()).unwrap();
    let report = Simulation::new(scenario, create_reference_law()).unwrap().check_fleet();
    assert_eq!(report.violations, [], "{fault}");
    assert_eq!(report.frames.missed, 0, "{fault}");
    assert_eq!(report.commands.counts.executed, report.commands.counts.submitted, "{fault}");
    assert_eq!(report.totals.healthy_channels_excluded, 0, "{fault}");
    report
}

fn simulate_mode(target: &str, mode: ByzantineMode) -> Report {
    let mode = mode.get_name();
    simulate_fault(&format!(
        "kind = 'byzantine'\ntarget = '{target}'\nmode = '{mode}'\naircraft = 'all'\nat_s = 0.5\nduration_ms = 6500"
    ))
}

fn get_count(report: &Report, group: &str, name: &str) -> u64 {
    report.counters.get(&format!("{group}.{name}")).copied().unwrap_or(0)
}

/// `process` stands for the role of `target`.
fn check_every_mode(target: &str, process: Process) {
    let mixed_report = simulate_mode(target, ByzantineMode::Random);
    for mode in ByzantineMode::ALL.into_iter().filter(|mode| mode.is_allowed_for(process)) {
        let name = mode.get_name();
        assert!(
            get_count(&simulate_mode(target, mode), "byzantine", name) >= 50,
            "{target} barely lied in mode {name}"
        );
        assert!(get_count(&mixed_report, "byzantine", name) > 0, "mode random left out {name} on {target}");
    }
}

#[test]
fn p1_lying_channel_costs_no_frame_and_no_command() {
    check_every_mode("channel", Process::CHANNELS[0]);
}

#[test]
fn p2_lying_active_controller_costs_no_frame_and_no_command() {
    check_every_mode("controller:active", Process::CONTROLLERS[0]);
}

#[test]
fn p2_lying_standby_controller_costs_no_frame_and_no_command() {
    check_every_mode("controller:standby", Process::CONTROLLERS[1]);
}

#[test]
fn p1_lying_sensor_costs_no_frame_and_no_command() {
    check_every_mode("sensor", Process::SENSORS[0]);
}

#[test]
fn p1_channel_that_computes_wrong_values_is_excluded_and_readmitted() {
    for mode in [ByzantineMode::WrongOutput, ByzantineMode::CorruptState, ByzantineMode::Random] {
        let totals = simulate_mode("channel", mode).totals;
        assert!(totals.exclusions >= 2 && totals.readmissions == totals.exclusions, "{mode:?}: {totals:?}");
    }
}

#[test]
fn f2_controller_stopped_at_each_trigger_point_costs_no_frame_and_no_command() {
    for kind in ["kill", "pause"] {
        let report = simulate_fault(&format!(
            "kind = '{kind}'\ntarget = 'controller:active'\ntrigger = 'command'\nper_minute = 120\nduration_ms = 30\noverlap = true"
        ));
        for point in TriggerPoint::ALL {
            assert!(get_count(&report, "trigger", point.get_name()) > 0, "no {kind} at {point:?}");
        }
    }
}
