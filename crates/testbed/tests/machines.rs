//! Faults of lanes and of whole machines, in the simulator.

use std::ops::Range;
use std::path::Path;

use gerrow_checker::Report;
use gerrow_law::create_reference_law;
use gerrow_record::{Event, FaultPhase, Process, ProcessSet, TimedEvent};
use gerrow_testbed::scenario::{Overrides, Scenario};
use gerrow_testbed::simulator::{Campaign, Simulation};
use rayon::prelude::*;

fn load_scenario(assignments: &[&str]) -> Scenario {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios/simulated/machine-down.toml");
    let assignments = assignments.iter().map(|&assignment| assignment.to_owned()).collect();
    Scenario::load_file(&path, &Overrides { assignments, ..Overrides::default() }).unwrap()
}

fn check_seeds(assignments: &[&str], seeds: Range<u64>) -> Report {
    let (scenario, overrides) = (Some(load_scenario(assignments)), Overrides::default());
    let campaign =
        Campaign { scenario, overrides, seeds: seeds.into(), law: create_reference_law(), stops_at_failure: false };
    let report = campaign.check_seeds(|| {}).unwrap().report;
    assert_eq!(report.violations, [], "{assignments:?}");
    report
}

fn collect_events(assignments: &[&str], aircraft: u32) -> Vec<TimedEvent> {
    let (simulation, mut events) =
        (Simulation::new(load_scenario(assignments), create_reference_law()).unwrap(), Vec::new());
    let report = simulation.check_aircraft(aircraft, |event| events.push(event.clone())).report;
    assert_eq!(report.violations, [], "{assignments:?}");
    events
}

#[test]
fn a_host_fault_hits_each_onboard_process_of_exactly_one_of_six_aircraft() {
    let mut all_targets = Vec::new();
    for aircraft in 0..6 {
        let get_target = |timed: TimedEvent| match timed.event {
            Event::Fault(fault) if fault.phase == FaultPhase::Start => Some(fault.target),
            _ => None,
        };
        let targets: Vec<_> =
            collect_events(&["duration_s = 1"], aircraft).into_iter().filter_map(get_target).collect();
        for class in [ProcessSet::COMPUTERS, ProcessSet::SENSORS, ProcessSet::LANES] {
            assert!(targets.iter().filter(|&&target| class.has_any(target)).count() <= 1, "{targets:?}");
        }
        all_targets.extend(targets);
    }
    all_targets.sort();
    assert_eq!(all_targets, Vec::from_iter(load_scenario(&[]).get_topology().iter_onboard()));
}

#[test]
fn one_machine_down_costs_under_10_frames_per_million_and_never_two_in_a_row() {
    let Report { frames, commands, .. } = check_seeds(&[], 0..15);
    assert_eq!(frames.total, 900_000);
    assert!(frames.missed * 100_000 < frames.total && frames.longest_missed_run <= 1, "{frames:?}");
    assert_eq!(commands.counts.acknowledged, commands.counts.submitted);
}

#[test]
fn without_loss_no_fault_of_one_machine_costs_a_frame_or_a_setpoint() {
    let kinds = [
        "'pause'",
        "'spin'",
        "'partition'",
        "'partition', one_way = true",
        "'clock', step_ms = 5000",
        "'clock', step_ms = -5000",
        "'kill'",
        "'kill', disk = 'stale'",
        "'kill', disk = 'damaged'",
        "'kill', disk = 'empty'",
    ];
    kinds.into_par_iter().for_each(|kind| {
        let fault = format!("fault = [{{kind = {kind}, target = 'host', per_minute = 120, duration_ms = 700}}]");
        let report = check_seeds(&["duration_s = 8", "bus.loss = 0", "uplinks.per_hour = 30000", &fault], 0..1);
        let counts = report.commands.counts;
        assert!(report.totals.faults_injected >= 12 && counts.submitted > 30, "{kind}");
        assert_eq!((report.frames.missed, counts.acknowledged), (0, counts.submitted), "{kind}");
    });
}

#[test]
fn p5_two_lanes_down_hold_the_safe_output_until_one_returns() {
    for (returning, absent) in [(0, 1), (0, 2), (1, 0), (1, 2), (2, 0), (2, 1)] {
        for disk in ["keep", "empty"] {
            let faults = format!(
                "fault = [{{kind = 'kill', target = 'lane:{absent}', at_s = 1}},
                    {{kind = 'kill', target = 'lane:{returning}', at_s = 2, duration_ms = 1000, disk = '{disk}', overlap = true}}]"
            );
            let events = collect_events(&["aircraft = 1", "duration_s = 5", &faults], 0);
            let start_ns = events.iter().find(|timed| matches!(timed.event, Event::Window { .. })).unwrap().time_ns;
            let changes =
                events.iter().filter(|timed| timed.time_ns > start_ns).filter_map(|timed| match timed.event {
                    Event::SafeOutput { entered, .. } => Some((entered, (timed.time_ns - start_ns) / 1_000_000)),
                    _ => None,
                });
            let changes_ms = Vec::from_iter(changes);
            assert!(matches!(changes_ms[..], [(true, 2100..2200), (false, 3000..3400)]), "{faults}: {changes_ms:?}");
        }
    }
}

#[test]
fn p4_the_device_discards_the_output_of_a_lane_that_paused_before_its_actuation() {
    let fault = "fault = [{kind = 'pause', target = 'lane', per_minute = 600, duration_ms = 30, overlap = true}]";
    let events = collect_events(&["aircraft = 1", "duration_s = 200", fault], 0);
    let is_discarded = |timed: &&TimedEvent| matches!(timed.event, Event::OutputDiscarded { .. });
    let devices: ProcessSet = events.iter().filter(is_discarded).map(|timed| timed.process).collect();
    assert_eq!(devices, ProcessSet::from_iter(Process::DEVICES));
}

#[test]
fn a_sensor_that_tags_two_values_is_left_out_although_a_channel_is_down() {
    let faults = "fault = [{kind = 'kill', target = 'channel', aircraft = 'all', at_s = 0},
        {kind = 'byzantine', mode = 'replay', target = 'sensor', aircraft = 'all', at_s = 0, overlap = true}]";
    assert_eq!(check_seeds(&["duration_s = 10", "bus.loss = 0", faults], 0..1).frames.safe_state, 0);
}
