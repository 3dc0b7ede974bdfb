//! The reference autopilot through the command line.

#[expect(dead_code, reason = "this file uses a part of the fleet tests' support code")]
#[path = "fleet/service.rs"]
mod service;
#[path = "support/wait.rs"]
mod wait;

use gerrow::{AutopilotSensors, Fields};
use rustix::process::Signal;
use serde_json::Value;
use service::{Service, export_events, find_pid, run_gerrow, send_signal};
use tempfile::tempdir;
use wait::wait_until;

const START_ALTITUDE_M: f32 = 3000.0;
const TARGET_ALTITUDE_M: f32 = 3015.0;
const TOLERANCE_M: f32 = 3.0;
const SETTLED_FRAME_COUNT: u64 = 150;

/// Waits until the aircraft is above `min_altitude_m`, and returns the frame and the altitude.
fn wait_for_altitude(gateway: &str, min_altitude_m: f32) -> (u64, f32) {
    wait_until(&format!("an altitude above {min_altitude_m} m"), || {
        let aircraft: Value = ureq::get(format!("{gateway}/v1/aircraft/0")).call().ok()?.body_mut().read_json().ok()?;
        let altitude_m = aircraft["samples"]["altitude_m"].as_f64()? as f32;
        (altitude_m > min_altitude_m).then_some((aircraft["applied_frame"].as_u64()?, altitude_m))
    })
}

/// P1, P5.
#[test]
fn aircraft_climbs_and_settles_while_a_channel_is_killed() {
    let directory = tempdir().unwrap();
    let service = Service::start_process(directory.path(), "up --listen 127.0.0.1:0 --data-directory data");
    let pid = find_pid(&service.wait_until_healthy(None), "channel:1");
    let gateway = format!("http://{}", service.wait_for_output("http://"));
    run_gerrow(directory.path(), &format!("uplink 0 set-altitude {TARGET_ALTITUDE_M} --gateway {gateway}"), 0);

    let (_, altitude_m) = wait_for_altitude(&gateway, START_ALTITUDE_M + TOLERANCE_M);
    assert!(altitude_m < TARGET_ALTITUDE_M - TOLERANCE_M, "the climb is already over at {altitude_m} m");
    send_signal(pid, Signal::KILL);
    service.wait_until_healthy(Some(pid));

    let (arrival_frame, _) = wait_for_altitude(&gateway, TARGET_ALTITUDE_M - TOLERANCE_M / 2.0);
    service.wait_for_aircraft(|aircraft| aircraft["frame"].as_u64() > Some(arrival_frame + SETTLED_FRAME_COUNT));
    service.stop_process();
    run_gerrow(directory.path(), "check data", 0);

    let mut samples = export_events(directory.path(), "data", "sample");
    samples.retain(|sample| sample["frame"].as_u64() > Some(arrival_frame + SETTLED_FRAME_COUNT / 2));
    assert!(!samples.is_empty());
    for sample in samples {
        let values: Vec<f32> = serde_json::from_value(sample["values"].clone()).unwrap();
        let sensors = AutopilotSensors::from_values(&values).unwrap();
        assert!((sensors.altitude_m - TARGET_ALTITUDE_M).abs() < TOLERANCE_M, "{sensors:?}");
        assert!(sensors.climb_rate_m_s.abs() < 1.0, "{sensors:?}");
    }
}

#[test]
fn determinism_check_passes_and_names_a_bad_argument() {
    let directory = tempdir().unwrap();
    assert!(run_gerrow(directory.path(), "determinism --frames 5000", 0).contains("5000 frames are identical"));
    assert!(run_gerrow(directory.path(), "determinism --frames 0", 2).contains("--frames"));
    assert!(run_gerrow(directory.path(), "determinism --against ./absent", 2).contains("can't start ./absent"));
}
