//! What the surface remembers, and what waits for its barrier.

use super::*;

/// Returns the counters before and after an outage of 10 frames.
fn count_missed_frames_around(restart: Restart) -> [gerrow_law::surface::MissedFrames; 2] {
    let mut flight = start_flight(0, SEPARATE_HOST, External);
    flight.has_setpoints = false;
    // The last checkpoint is then 0.9 s old.
    flight.advance_time(1700);
    let earlier = flight.report.as_ref().unwrap().missed_frames.unwrap();
    flight.world.stop_host(AIRFRAME_HOST, restart);
    flight.advance_time(200);
    flight.world.start_hosts();
    flight.advance_time(500);
    [earlier, flight.report.unwrap().missed_frames.unwrap()]
}

#[test]
fn killed_surface_continues_its_counter_and_counts_no_applied_frame_as_missed() {
    let [earlier, later] = count_missed_frames_around(Restart::Process);
    assert!(later.first_frame == earlier.first_frame && (10..=12).contains(&later.count), "{earlier:?}, {later:?}");
}

#[test]
fn surface_counts_no_applied_frame_as_missed_after_a_power_cut() {
    let [earlier, later] = count_missed_frames_around(Restart::KeptDisk);
    // The new counter has the two frames between the start and the first output.
    assert!(later.first_frame >= earlier.first_frame + 95 && later.count == 2, "{earlier:?}, {later:?}");
}

fn check_frames_after_wall_clock_step(restart: Restart) {
    let mut flight = start_flight(0, ONE_HOST, External);
    flight.has_setpoints = false;
    // The last checkpoint is then 0.9 s old.
    flight.advance_time(1700);
    let last = flight.report.take().unwrap();
    flight.world.stop_host(AIRFRAME_HOST, restart);
    flight.world.wall_clock_error_ns = -500_000_000;
    flight.world.start_hosts();
    flight.advance_time(30);
    assert!(flight.report.unwrap().clock_frame >= last.summary.unwrap().frame, "frame numbers repeat");
}

#[test]
fn p4_killed_surface_passes_its_last_frame_although_the_wall_clock_has_stepped_back() {
    check_frames_after_wall_clock_step(Restart::Process);
}

/// An expected failure: see journal/bugs/107-frame-numbers-repeat.md.
#[test]
#[should_panic = "frame numbers repeat"]
fn p4_surface_passes_its_last_frame_after_a_power_cut_although_the_wall_clock_has_stepped_back() {
    check_frames_after_wall_clock_step(Restart::KeptDisk);
}

#[test]
fn p5_setpoint_without_a_quorum_is_taken_back_and_the_physics_gets_the_safe_output() {
    let mut flight = start_flight(0, SEPARATE_HOST, External);
    cut_links(&mut flight.world, 1..=6);
    let (step, throttles) = (flight.world.server.step, flight.world.throttles.clone());
    flight.advance_time(2000);
    let server = &flight.world.server;
    assert!(
        !server.controls.1 && server.step > step + 90 && flight.world.throttles == throttles,
        "{}",
        server.step - step
    );
    flight.world.cuts.clear();
    flight.advance_time(300);
    assert!(flight.world.server.controls.1);
}

#[test]
fn p2_setpoint_that_was_taken_back_stays_denied_when_only_a_copy_with_it_is_left() {
    let mut flight = start_flight(0, SEPARATE_HOST, External);
    flight.world.cuts.extend((1..=6).map(|host| (host, AIRFRAME_HOST)));
    flight.advance_until(|flight| flight.world.hosts[&AIRFRAME_HOST].shared.0.as_ref().unwrap().is_tentative);
    flight.advance_time(20);
    flight.world.back_up_disks();
    flight.has_setpoints = false;
    cut_links(&mut flight.world, [1]);
    flight.advance_time(200);
    flight.world.cuts.retain(|&link| link == (AIRFRAME_HOST, 1));
    flight.advance_time(200);
    let denying = flight.report.take().unwrap();
    [AIRFRAME_HOST, 2, 3, 4, 5, 6].into_iter().for_each(|host| flight.world.stop_host(host, Restart::StaleDisk));
    flight.world.cuts.clear();
    flight.world.start_hosts();
    flight.advance_time(200);
    assert!(flight.report.unwrap().executions.iter().all(|execution| denying.executions.contains(execution)));
}

#[test]
fn p2_setpoint_is_durable_only_after_its_sync_and_other_frames_store_nothing() {
    let mut flight = start_flight(0, ONE_HOST, BuiltIn);
    flight.world.hosts.get_mut(&AIRFRAME_HOST).unwrap().is_disk_stalled = true;
    flight.advance_time(1000);
    flight.has_setpoints = false;
    let is_durable = |flight: &Flight| {
        let report = flight.report.as_ref().unwrap();
        report.durable_sequence == report.executions.last().unwrap().sequence
    };
    let count_snapshots =
        |flight: &Flight| flight.world.hosts[&AIRFRAME_HOST].shared.0.as_ref().unwrap().version.number;
    flight.advance_time(100);
    let snapshot_count = count_snapshots(&flight);
    assert!(!is_durable(&flight));
    flight.world.hosts.get_mut(&AIRFRAME_HOST).unwrap().is_disk_stalled = false;
    flight.advance_time(3000);
    assert!(is_durable(&flight));
    assert_eq!(count_snapshots(&flight), snapshot_count + 3, "one for each second");
}
