//! Concentrated clock faults in the simulator. A drawn seed has one of these combinations about once in 20,000.

use std::path::Path;

use gerrow_law::create_reference_law;
use gerrow_testbed::scenario::{Overrides, Scenario};
use gerrow_testbed::simulator::Campaign;

fn check_scenario(name: &str, seed_count: u64) {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("tests/clock_faults/{name}.toml"));
    let campaign = Campaign {
        scenario: Some(Scenario::load_file(&path, &Overrides::default()).unwrap()),
        overrides: Overrides::default(),
        seeds: (0..seed_count).into(),
        law: create_reference_law(),
        stops_at_failure: false,
    };
    let report = campaign.check_seeds(|| {}).unwrap().report;
    assert_eq!(report.violations, []);
    assert!(report.totals.faults_injected > seed_count && report.frames.applied > 100 * seed_count);
}

#[test]
fn p1_sensor_that_is_behind_on_a_slow_path_does_not_stay_left_out() {
    check_scenario("sensor-behind", 8);
}

#[test]
fn p4_small_steps_on_a_slow_path_make_no_sample_early() {
    check_scenario("sensor-ahead", 8);
}

#[test]
fn p4_steps_while_three_computers_are_down_make_no_sample_early() {
    check_scenario("computers-down", 12);
}

#[test]
fn p4_hosts_that_drift_apart_in_a_partition_apply_no_early_sample() {
    check_scenario("partitioned-hosts", 8);
}

#[test]
fn p4_computers_that_a_partition_kept_apart_agree_within_the_recovery_time() {
    check_scenario("split-computers", 18);
}

#[test]
fn p4_step_that_hides_a_lane_s_pause_is_not_blamed_on_the_sensors() {
    check_scenario("hidden-pause", 4);
}

#[test]
fn p4_computer_that_drifts_on_a_slow_path_does_not_move_frame_time() {
    check_scenario("drifting-computer", 4);
}

#[test]
fn p2_idle_actuator_that_corrects_its_clock_does_not_make_the_standby_send() {
    check_scenario("idle-actuator", 8);
}

#[test]
fn p3_one_sensor_flies_without_a_repair_in_every_frame() {
    check_scenario("one-sensor", 8);
}
