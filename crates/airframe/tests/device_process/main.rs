//! The device process in real time, on one host and on several, with built-in and with external physics.

mod conformance;
mod hosts;
#[path = "../../../../tests/support/physics.rs"]
mod physics;
mod surface;
#[path = "../../../../tests/support/wait.rs"]
mod wait;

use std::fs;
use std::time::Duration;

use gerrow_law::discrete::ExecutionStatus::{Applied, Executable, Executed, Failed, Invalidated, Unknown};
use gerrow_law::driver::{SensorDriver, StorageHealth};
use gerrow_record::reference::{CUT_FUEL_VALVE, RELEASE_CARGO, RESTART_ENGINE};
use gerrow_record::{Digest, Event, Frame};
use hosts::{AIRCRAFT, AIRFRAME_HOST, Host, create_setup, start_hosts};
use physics::start_physics;
use serde_json::{Value, json};
use wait::wait_until;

const TIMEOUT: Duration = Duration::from_secs(20);
const TIMEOUT_NS: i64 = TIMEOUT.as_nanos() as i64;

#[test]
fn restart_keeps_the_position_the_hold_and_the_valve() {
    let [mut host] = start_hosts(None);
    assert_eq!(host.wait_for_quantities(|_| true).east_m, 0.0);
    let sensor = host.link.clone().into_sensor_driver(create_setup(), 1, AIRCRAFT, 0);
    assert_ne!(sensor.read_values(Frame(0)), sensor.read_values(Frame(2)), "a held aircraft still has noise");
    for (sequence, action) in [(1, RELEASE_CARGO), (2, RELEASE_CARGO), (2, RELEASE_CARGO), (3, CUT_FUEL_VALVE)] {
        assert!(matches!(host.start_actuator(action).execute_command(sequence), Executed { .. }));
    }
    host.start_lane(0).send_output((1000, 0), [0.0, 0.0, 0.35], TIMEOUT_NS);
    let before = host.wait_for_quantities(|quantities| quantities.east_m > 100.0);
    assert_eq!((before.mass_kg, before.running_engine_count), (58_000.0, 1.0));
    host.stop_process();
    let last_quantities = host.wait_for_quantities(|_| true);
    host.start_process();
    assert_eq!(host.wait_for_quantities(|_| true), last_quantities);
}

/// Every write fails while the checkpoint's path is a directory.
#[test]
fn p2_restart_after_write_errors_keeps_the_valve_and_reports_the_fuel_cut() {
    let [mut host] = start_hosts(None);
    host.start_actuator(RELEASE_CARGO).execute_command(1);
    let path = host.get_checkpoint_path();
    let [saved_path, link_path] = ["saved", "link"].map(|extension| path.with_extension(extension));
    fs::hard_link(&path, &saved_path).unwrap();
    std::os::unix::fs::symlink(".", &link_path).unwrap();
    fs::rename(link_path, &path).unwrap();
    let mut actuator = host.start_actuator(CUT_FUEL_VALVE);
    assert!(matches!(actuator.start_command(2), Applied { .. }));
    host.start_lane(0).send_output((1000, 0), [0.0, 0.0, 0.35], TIMEOUT_NS);
    // That takes about 100 steps, and a kill drops at most 64 from a working disk.
    host.wait_for_quantities(|quantities| quantities.east_m > 300.0 && quantities.running_engine_count == 1.0);
    host.stop_process();
    fs::rename(saved_path, path).unwrap();
    host.start_process();
    assert_eq!(host.wait_for_quantities(|_| true).running_engine_count, 1.0);
    assert!(matches!(actuator.execute_command(2), Executed { .. }));
    assert_eq!(actuator.query_device(3).status, Invalidated);
}

/// Opening a FIFO blocks, as a write to a stalled disk does.
#[test]
fn stalled_disk_stops_neither_an_effect_nor_the_outputs() {
    let [host] = start_hosts(None);
    let (mut lane, path) = (host.start_lane(0), host.get_checkpoint_path());
    let fifo_path = path.with_extension("fifo");
    rustix::fs::mkfifoat(rustix::fs::CWD, &fifo_path, rustix::fs::Mode::RWXU).unwrap();
    fs::rename(fifo_path, &path).unwrap();
    let result = std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| {
        assert!(matches!(host.start_actuator(CUT_FUEL_VALVE).start_command(1), Applied { .. }));
        lane.send_output((1000, 0), [0.0, 0.0, 0.35], TIMEOUT_NS);
        host.wait_for_quantities(|quantities| quantities.east_m > 100.0 && quantities.running_engine_count == 1.0);
    }));
    // The process can stop only once the blocked call has returned.
    let _reader = fs::File::options().read(true).write(true).open(&path).unwrap();
    fs::remove_file(path).unwrap();
    drop(host);
    assert!(result.is_ok());
}

#[test]
fn stalled_disk_is_reported_to_a_lane_on_another_host_until_a_write_succeeds() {
    let hosts = start_hosts::<4>(None);
    let (driver, path) = (hosts[1].open_surfaces_driver(0), hosts[AIRFRAME_HOST].get_checkpoint_path());
    hosts[AIRFRAME_HOST].start_actuator(RELEASE_CARGO).execute_command(1);
    let fifo_path = path.with_extension("fifo");
    rustix::fs::mkfifoat(rustix::fs::CWD, &fifo_path, rustix::fs::Mode::RWXU).unwrap();
    fs::rename(fifo_path, &path).unwrap();
    let mut lane = hosts[1].start_lane(0);
    let mut wait_for_state = |health| {
        wait_until("the disk's state", || {
            lane.request_report(None);
            (driver.get_storage_health() == health).then_some(())
        })
    };
    let result = std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| wait_for_state(StorageHealth::Failing)));
    let _reader = fs::File::options().read(true).write(true).open(&path).unwrap();
    fs::remove_file(path).unwrap();
    assert!(result.is_ok());
    wait_for_state(StorageHealth::Working);
}

#[test]
fn p4_p5_physics_gets_only_timely_outputs_of_two_lanes_and_then_the_safe_output() {
    let (address, physics) = start_physics();
    let hosts = start_hosts::<4>(Some(address));
    hosts.iter().for_each(|host| _ = host.wait_for_quantities(|quantities| quantities.altitude_m == 2.0));
    let mut lanes = [0, 1, 2].map(|lane| hosts[1 + lane].start_lane(lane));
    lanes[0].send_output((999, 0), [1.0; 3], TIMEOUT_NS);
    lanes[1].send_output((999, 0), [1.0; 3], -1);
    let discarded = wait_until("the late output's event", || hosts[2].take_events().pop());
    assert!(matches!(discarded, Event::OutputDiscarded { frame: Frame(999), .. }));
    let accepted = wait_until("the timely output's event", || hosts[1].take_events().pop());
    assert_eq!(accepted, Event::OutputAccepted { frame: Frame(999), digest: Digest::GENESIS });

    let requests = wait_until("step 7", || {
        [0, 2].into_iter().for_each(|lane| lanes[lane].send_output((1000, 0), [0.25, -0.5, 1.0], TIMEOUT_NS));
        Some(physics.lock().unwrap().advances.clone())
            .filter(|requests| requests.iter().any(|request| request["step"] == 7))
    });
    let get_controls = |step: u64| &requests.iter().find(|request| request["step"] == step).unwrap()["controls"];
    for step in 1..=6 {
        assert_eq!(*get_controls(step), json!({"elevator": 0.25, "aileron": -0.5, "throttle": 1.0}));
    }
    assert_eq!((get_controls(7), &get_controls(7)["aileron"]), (get_controls(0), &json!(0.0)));
    let expected =
        [(1000, false), (1006, true)].map(|(frame, entered)| Event::SafeOutput { frame: Frame(frame), entered });
    let [mut airframe_host, ..] = hosts;
    airframe_host.stop_process();
    let changes = airframe_host.take_events().into_iter().filter(|event| matches!(event, Event::SafeOutput { .. }));
    assert_eq!(changes.collect::<Vec<_>>(), expected);
}

#[test]
fn sensors_sample_through_a_short_outage_of_the_airframe_and_fall_silent_in_a_long_one() {
    let mut hosts = start_hosts::<4>(None);
    hosts[1].wait_for_quantities(|_| true);
    let stop_time = std::time::Instant::now();
    hosts[AIRFRAME_HOST].stop_process();
    wait_until("silent sensors", || hosts[1].link.read_quantities().is_none().then_some(()));
    assert!(stop_time.elapsed() > Duration::from_millis(1200));
    hosts[AIRFRAME_HOST].start_process();
    hosts[1].wait_for_quantities(|_| true);
}

#[test]
fn p2_stale_empty_or_damaged_disk_neither_repeats_nor_forgets_an_effect() {
    let [mut host, _replicas @ ..] = start_hosts::<4>(None);
    host.start_actuator(CUT_FUEL_VALVE).execute_command(1);
    let (path, stale_bytes) = (host.get_checkpoint_path(), fs::read(host.get_checkpoint_path()).unwrap());
    for (index, bytes) in (1..).zip([stale_bytes, Vec::new(), vec![7; 9000]]) {
        let mut actuator = host.start_actuator(RELEASE_CARGO);
        let status = actuator.execute_command(10 * index);
        host.stop_process();
        fs::write(&path, bytes).unwrap();
        host.start_process();

        assert_eq!(actuator.query_device(10 * index + 1).status, Invalidated);
        assert!(matches!(status, Executed { .. }) && actuator.execute_command(10 * index) == status);
        let quantities = host.wait_for_quantities(|_| true);
        assert_eq!((quantities.mass_kg, quantities.running_engine_count), (60_000.0 - 1000.0 * index as f32, 1.0));
    }
    assert!(fs::read(path.with_extension("damaged-2")).unwrap() == [7; 9000]);
}

#[test]
fn p2_device_that_lost_its_only_copy_does_not_deny_an_effect() {
    let [mut host] = start_hosts(None);
    let mut actuator = host.start_actuator(RELEASE_CARGO);
    actuator.execute_command(1);
    host.stop_process();
    fs::remove_file(host.get_checkpoint_path()).unwrap();
    host.start_process();
    assert_eq!(actuator.query_device(1).status, Unknown);
}

#[test]
fn p2_only_copy_settles_commands_if_it_is_current_and_denies_no_effect_if_it_is_stale() {
    for (restart_process, has_shared_memory) in
        [(Host::resume_process as fn(&mut Host), true), (Host::start_process, false)]
    {
        let [mut host] = start_hosts(None);
        let (mut actuator, path) = (host.start_actuator(RELEASE_CARGO), host.get_checkpoint_path());
        actuator.execute_command(1);
        host.stop_process();
        let stale_bytes = fs::read(&path).unwrap();
        host.resume_process();
        assert_eq!(actuator.query_device(2).status, Invalidated);
        let mut actuator = host.start_actuator(RELEASE_CARGO);
        let executed = actuator.execute_command(2);
        assert!(matches!(executed, Executed { .. }));
        host.stop_process();
        fs::write(&path, stale_bytes).unwrap();
        restart_process(&mut host);
        let status = wait_until("the outcome", || {
            Some(actuator.query_device(2).status).filter(|status| !matches!(status, Applied { .. }))
        });
        assert_eq!(status, if has_shared_memory { executed } else { Unknown });
    }
}

#[test]
fn p3_invalid_replies_silence_the_sensors_and_the_server_decides_each_outcome() {
    let (address, physics) = start_physics();
    let [host] = start_hosts(Some(address));
    let [mut cargo, mut fuel, mut engine] =
        [RELEASE_CARGO, CUT_FUEL_VALVE, RESTART_ENGINE].map(|action| host.start_actuator(action));
    let faults: [fn(&mut Value); 3] = [
        |reply| reply["version"] = json!(1),
        |reply| reply["request_number"] = json!(u64::MAX),
        |reply| reply["model"]["quantities"]["pitch_deg"] = json!(91.0),
    ];
    for fault in faults {
        host.wait_for_quantities(|_| true);
        assert_eq!(cargo.send_actuation(1, -1), Executable);
        physics.lock().unwrap().alter_reply = fault;
        wait_until("silent sensors", || host.link.read_quantities().is_none().then_some(()));
        cargo.send_execute(1, TIMEOUT_NS);
        let request_count = physics.lock().unwrap().advances.len();
        wait_until("10 requests", || (physics.lock().unwrap().advances.len() > request_count + 10).then_some(()));
        physics.lock().unwrap().alter_reply = |_| {};
    }
    assert!(matches!(fuel.execute_command(2), Executed { .. }));
    physics.lock().unwrap().server.fails_effects = true;
    assert_eq!(engine.execute_command(3), Failed);
    assert_eq!(physics.lock().unwrap().get_levels(), Some((0, true)));
}

#[test]
fn p3_effect_that_reaches_the_server_after_its_deadline_stays_executable() {
    let (address, physics) = start_physics();
    let [host] = start_hosts(Some(address));
    let mut cargo = host.start_actuator(RELEASE_CARGO);
    physics.lock().unwrap().delay_ns = 100_000_000;
    (0..10).for_each(|_| assert_eq!(cargo.send_actuation(1, 100_000_000), Executable));
    physics.lock().unwrap().delay_ns = 0;
    assert!(matches!(cargo.execute_command(1), Executed { .. }));
    assert_eq!(physics.lock().unwrap().get_levels(), Some((1, false)));
}

#[test]
fn p3_deadline_on_the_clock_of_an_earlier_device_process_counts_as_past() {
    let (address, _physics) = start_physics();
    let [mut host] = start_hosts(Some(address));
    let mut cargo = host.start_actuator(RELEASE_CARGO);
    host.stop_process();
    host.start_process();
    host.wait_for_quantities(|_| true);
    // The first send may only collect the error of an earlier datagram.
    (0..2).for_each(|_| cargo.send_execute(1, TIMEOUT_NS));
    assert_eq!(cargo.query_device(1).status, Executable);
}

#[test]
fn server_of_version_1_is_refused_at_the_start() {
    let (address, physics) = start_physics();
    physics.lock().unwrap().alter_reply = |reply| reply["version"] = json!(1);
    let [mut host] = start_hosts(Some(address));
    assert!(host.wait_for_failure().contains("its protocol version is 1; expected 2"));
}
