//! A law that fails on one setpoint fails in every channel.

use gerrow_law::{Autopilot, AutopilotOutput, AutopilotSensors, ControlLaw, SensorFlags, Setpoints, create_law};
use gerrow_protocol::message::Message;
use gerrow_record::{CommandAction, CommandState, Process, RejectionCause, Topology, reference};

use crate::harness::*;

/// Takes a heading from 200 to 220 at first, and fails with it from the 50th frame on, and this many frames after any reset.
struct LateFailingLaw(u32);

impl ControlLaw for LateFailingLaw {
    const NAME: &'static str = "late-failing";
    const VERSION: u32 = 1;
    const SAFE_OUTPUT: AutopilotOutput = Autopilot::SAFE_OUTPUT;
    const INITIAL_SETPOINTS: Setpoints = Autopilot::INITIAL_SETPOINTS;
    /// The frames that are left until the failure.
    type State = u32;
    type Sensors = AutopilotSensors;
    type Output = AutopilotOutput;

    fn initialize_state(&self, _: &AutopilotOutput, _: &Setpoints) -> u32 {
        self.0
    }

    fn compute_output(
        &self,
        left: &mut u32,
        _: &AutopilotSensors,
        _: SensorFlags,
        setpoints: &Setpoints,
    ) -> Self::Output {
        let is_failing = (200.0..=220.0).contains(&setpoints.heading_deg);
        let throttle = if is_failing && *left == 0 { f32::NAN } else { 0.5 };
        *left = if is_failing { left.saturating_sub(1) } else { 50 };
        AutopilotOutput { throttle, ..Self::SAFE_OUTPUT }
    }
}

/// Fails on one sample with any setpoints, and in `initialize_state` with an altitude above 4,000 m.
struct RestrictedLaw;

impl ControlLaw for RestrictedLaw {
    const NAME: &'static str = "restricted";
    const VERSION: u32 = 1;
    const SAFE_OUTPUT: AutopilotOutput = Autopilot::SAFE_OUTPUT;
    const INITIAL_SETPOINTS: Setpoints = Autopilot::INITIAL_SETPOINTS;
    /// The throttle.
    type State = f32;
    type Sensors = AutopilotSensors;
    type Output = AutopilotOutput;

    fn initialize_state(&self, _: &AutopilotOutput, setpoints: &Setpoints) -> f32 {
        assert!(setpoints.altitude_m <= 4000.0);
        setpoints.altitude_m / 4000.0
    }

    fn compute_output(&self, state: &mut f32, _: &AutopilotSensors, flags: SensorFlags, _: &Setpoints) -> Self::Output {
        AutopilotOutput { throttle: if flags.used.count_ones() > 1 { *state } else { f32::NAN }, ..Self::SAFE_OUTPUT }
    }
}

fn execute_setpoint(aircraft: &mut Aircraft, id: &str, action: CommandAction, value: f32) {
    aircraft.submit_command(id, action, Some(value), 10_000);
    aircraft.wait_for_state(id, CommandState::Executed, 100);
}

fn wait_for_safe_state(aircraft: &mut Aircraft) {
    aircraft.wait_until(100, |aircraft| aircraft.get_status().surfaces.is_some_and(|report| report.safe_state));
}

#[test]
fn setpoint_on_which_the_law_fails_later_is_rolled_back_and_no_other() {
    for topology in [Topology::ONE_LANE, Topology::THREE_LANES] {
        let mut aircraft = Aircraft::start_with_law(topology, create_law(LateFailingLaw(0)));
        execute_setpoint(&mut aircraft, "good", reference::SET_HEADING, 120.0);
        aircraft.run_frames(30);
        execute_setpoint(&mut aircraft, "bad", reference::SET_HEADING, 210.0);
        execute_setpoint(&mut aircraft, "climb", reference::SET_ALTITUDE, 3500.0);
        wait_for_safe_state(&mut aircraft);
        aircraft.wait_until(250, |aircraft| aircraft.is_flying());
        assert_eq!(aircraft.run_frames(200), 0);
        let Setpoints { heading_deg, altitude_m, .. } = aircraft.get_applied_setpoints();
        assert_eq!((heading_deg, altitude_m), (120.0, 3500.0));
        let rollbacks =
            aircraft.history.journal.iter().filter(|record| record.spec.id.as_str().starts_with("rollback-"));
        let outcomes: Vec<_> = rollbacks.map(|record| (record.spec.action, record.state)).collect();
        let expected =
            [(reference::SET_ALTITUDE, CommandState::Refused), (reference::SET_HEADING, CommandState::Executed)];
        assert_eq!(outcomes, expected);
    }
}

#[test]
fn setpoint_is_rolled_back_after_a_restart_of_the_gateway_also_on_an_empty_disk() {
    for disk in [Disk::Keep, Disk::Empty] {
        let mut aircraft = Aircraft::start_with_law(Topology::THREE_LANES, create_law(LateFailingLaw(0)));
        for (id, heading_deg) in [("old", 110.0), ("good", 120.0), ("bad", 210.0), ("repeated", 210.0)] {
            execute_setpoint(&mut aircraft, id, reference::SET_HEADING, heading_deg);
        }
        aircraft.kill_process(Process::GATEWAY);
        assert!(aircraft.run_frames(100) >= 50);
        aircraft.restart_process(Process::GATEWAY, disk);
        aircraft.wait_until(250, |aircraft| aircraft.is_flying());
        assert_eq!(aircraft.run_frames(200), 0);
        assert_eq!(aircraft.get_applied_setpoints().heading_deg, 120.0);
    }
}

#[test]
fn rollback_that_an_outage_has_closed_is_submitted_again() {
    let mut aircraft = Aircraft::start_with_law(Topology::THREE_LANES, create_law(LateFailingLaw(0)));
    execute_setpoint(&mut aircraft, "good", reference::SET_HEADING, 120.0);
    execute_setpoint(&mut aircraft, "bad", reference::SET_HEADING, 210.0);
    wait_for_safe_state(&mut aircraft);
    aircraft.run_frames(30);
    aircraft.drop_packets(|packet| matches!(packet.message, Message::Sample(_)));
    aircraft.run_frames(250);
    aircraft.clear_filters();
    aircraft.wait_until(300, |aircraft| aircraft.is_flying());
    assert_eq!(aircraft.run_frames(100), 0);
    assert_eq!(aircraft.get_applied_setpoints().heading_deg, 120.0);
}

#[test]
fn p2_setpoint_is_not_rolled_back_after_a_failure_that_the_samples_caused() {
    for topology in [Topology::ONE_LANE, Topology::THREE_LANES] {
        let mut aircraft = Aircraft::start_with_law(topology, create_law(RestrictedLaw));
        execute_setpoint(&mut aircraft, "harmless", reference::SET_HEADING, 120.0);
        for (sensor_count, frame_count) in [(2, 20), (3, 80)] {
            aircraft.drop_packets(move |packet| {
                Process::SENSORS[..sensor_count].contains(&packet.sender)
                    && matches!(packet.message, Message::Sample(_))
            });
            aircraft.run_frames(frame_count);
        }
        assert_eq!(aircraft.history.journal.len(), 2, "expected an open rollback");
        aircraft.clear_filters();
        aircraft.run_frames(20);
        assert_eq!(aircraft.run_frames(300), 0);
        assert_eq!(aircraft.get_applied_setpoints().heading_deg, 120.0);
        assert!(aircraft.history.journal[1].state.is_final());
    }
}

#[test]
fn altitude_on_which_the_initialization_fails_is_rolled_back_although_an_airspeed_has_followed() {
    let mut aircraft = Aircraft::start_with_law(Topology::THREE_LANES, create_law(RestrictedLaw));
    execute_setpoint(&mut aircraft, "good", reference::SET_ALTITUDE, 2000.0);
    execute_setpoint(&mut aircraft, "bad", reference::SET_ALTITUDE, 4200.0);
    execute_setpoint(&mut aircraft, "faster", reference::SET_AIRSPEED, 155.0);
    assert_eq!(aircraft.run_frames(50), 0);
    [CHANNEL_A, CHANNEL_B].into_iter().for_each(|channel| aircraft.pause_process(channel, 300 * MILLISECOND_NS));
    wait_for_safe_state(&mut aircraft);
    aircraft.wait_until(250, |aircraft| aircraft.is_flying());
    aircraft.run_frames(20);
    let Setpoints { altitude_m, airspeed_m_s, .. } = aircraft.get_applied_setpoints();
    assert_eq!((altitude_m, airspeed_m_s), (2000.0, 155.0));
}

fn delay_ground_link(aircraft: &mut Aircraft, round_trip_ms: i64) {
    aircraft.rewrite_packets(move |packet| {
        if [packet.sender, packet.receiver].contains(&Process::GATEWAY) {
            packet.delay_ns += round_trip_ms * MILLISECOND_NS / 2;
        }
    });
}

/// Calls `check` for each topology, number of frames until the failure and ground round trip, once `headings_deg` have executed.
fn check_late_failures(headings_deg: [f32; 2], check: impl Fn(&mut Aircraft, &str)) {
    for topology in [Topology::ONE_LANE, Topology::THREE_LANES] {
        for frame_count in [1, 2, 20, 140] {
            for round_trip_ms in [0, 100, 600, 1200] {
                let mut aircraft = Aircraft::start_with_law(topology, create_law(LateFailingLaw(frame_count)));
                execute_setpoint(&mut aircraft, "previous", reference::SET_HEADING, headings_deg[0]);
                execute_setpoint(&mut aircraft, "bad", reference::SET_HEADING, headings_deg[1]);
                execute_setpoint(&mut aircraft, "climb", reference::SET_ALTITUDE, 3500.0);
                delay_ground_link(&mut aircraft, round_trip_ms);
                check(
                    &mut aircraft,
                    &format!("{topology:?}, frame_count {frame_count}, round_trip_ms {round_trip_ms}"),
                );
            }
        }
    }
}

#[test]
fn setpoint_on_which_the_law_fails_just_after_each_reset_is_rolled_back() {
    check_late_failures([120.0, 210.0], |aircraft, case| {
        aircraft.run_frames(1400);
        assert_eq!(aircraft.run_frames(200), 0, "the law still fails: {case}");
        let Setpoints { heading_deg, altitude_m, .. } = aircraft.get_applied_setpoints();
        assert_eq!((heading_deg, altitude_m), (120.0, 3500.0), "{case}");
        assert!(aircraft.history.journal.iter().all(|record| record.state.is_final()), "{case}");
    });
}

#[test]
fn correction_executes_although_each_epoch_ends_within_the_ground_round_trip() {
    // The law fails with the previous heading too, so no rollback executes.
    check_late_failures([215.0, 210.0], |aircraft, case| {
        aircraft.run_frames(600);
        aircraft.submit_command("correction", reference::SET_HEADING, Some(100.0), 10_000);
        aircraft.run_frames(600);
        assert_eq!(aircraft.history.get_state("correction"), Some(CommandState::Executed), "{case}");
        assert_eq!(aircraft.run_frames(200), 0, "{case}");
        let Setpoints { heading_deg, altitude_m, .. } = aircraft.get_applied_setpoints();
        assert_eq!((heading_deg, altitude_m), (100.0, 3500.0), "{case}");
    });
}

#[test]
fn no_reset_is_withheld_for_setpoints_with_which_the_law_fails_too() {
    let mut aircraft = Aircraft::start_with_law(Topology::THREE_LANES, create_law(LateFailingLaw(20)));
    execute_setpoint(&mut aircraft, "previous", reference::SET_HEADING, 215.0);
    execute_setpoint(&mut aircraft, "bad", reference::SET_HEADING, 210.0);
    delay_ground_link(&mut aircraft, 600);
    for index in 0..20 {
        let missed_count = aircraft.run_frames(52);
        assert!(missed_count <= 14, "missed_count {missed_count} in interval {index}");
        if index >= 10 {
            aircraft.set_altitude(&format!("climb-{index}"), 3000.0 + index as f32);
        }
    }
    assert_eq!(aircraft.history.journal[2].rejection_cause, Some(RejectionCause::LawFailed));
}

#[test]
fn p2_setpoint_is_not_rolled_back_after_failures_that_the_samples_caused_soon_after_each_reset() {
    let mut aircraft = Aircraft::start_with_law(Topology::THREE_LANES, create_law(RestrictedLaw));
    execute_setpoint(&mut aircraft, "harmless", reference::SET_HEADING, 120.0);
    for _ in 0..15 {
        aircraft.drop_packets(|packet| {
            Process::SENSORS[..2].contains(&packet.sender) && matches!(packet.message, Message::Sample(_))
        });
        aircraft.run_frames(10);
        aircraft.clear_filters();
        aircraft.run_frames(3);
        assert_eq!(aircraft.run_frames(30), 0);
    }
    assert_eq!(aircraft.run_frames(300), 0);
    assert_eq!(aircraft.get_applied_setpoints().heading_deg, 120.0);
    assert_eq!(aircraft.history.journal[1].state, CommandState::Refused);
}

#[test]
fn operator_s_setpoint_ends_the_safe_state_of_a_failing_law_or_is_refused_within_2_s() {
    for topology in [Topology::ONE_LANE, Topology::THREE_LANES] {
        let mut aircraft = Aircraft::start_with_law(topology, create_law(LateFailingLaw(0)));
        // The law fails with the previous heading too, so no rollback executes.
        execute_setpoint(&mut aircraft, "previous", reference::SET_HEADING, 215.0);
        execute_setpoint(&mut aircraft, "bad", reference::SET_HEADING, 210.0);
        aircraft.kill_process(Process::GATEWAY);
        aircraft.restart_process(Process::GATEWAY, Disk::Keep);
        assert!(aircraft.run_frames(300) >= 250);
        aircraft.submit_command("no better", reference::SET_HEADING, Some(205.0), 10_000);
        aircraft.wait_for_state("no better", CommandState::Refused, 100);
        assert_eq!(aircraft.history.find_record("no better").unwrap().rejection_cause, Some(RejectionCause::LawFailed));
        execute_setpoint(&mut aircraft, "correction", reference::SET_HEADING, 100.0);
        assert_eq!(aircraft.run_frames(100), 0);
        assert_eq!(aircraft.get_applied_setpoints().heading_deg, 100.0);
    }
}

#[test]
fn p5_setpoint_that_crashes_every_channel_is_refused_and_not_sent_again() {
    let mut aircraft = Aircraft::start_with_lanes();
    aircraft.drop_packets(|packet| matches!(packet.message, Message::Uplink { .. }));
    aircraft.submit_command("fatal", reference::SET_HEADING, Some(180.0), 10_000);
    aircraft.set_altitude("next", 3500.0);
    aircraft.run_frames(1);
    Process::CHANNELS.into_iter().for_each(|channel| aircraft.kill_process(channel));
    Process::CHANNELS.into_iter().for_each(|channel| aircraft.restart_process(channel, Disk::Keep));
    aircraft.run_frames(5);
    aircraft.clear_filters();
    aircraft.wait_for_state("fatal", CommandState::Refused, 150);
    assert_eq!(aircraft.history.find_record("fatal").unwrap().rejection_cause, Some(RejectionCause::LawFailed));
    aircraft.wait_for_state("next", CommandState::Executed, 50);
}

#[test]
fn p2_one_channel_cannot_have_a_setpoint_refused() {
    let mut aircraft = Aircraft::start_with_lanes();
    aircraft.drop_packets(|packet| matches!(packet.message, Message::Uplink { .. }));
    aircraft.set_altitude("climb", 3500.0);
    aircraft.run_frames(1);
    let sequence = aircraft.history.find_record("climb").unwrap().get_sequence().unwrap();
    aircraft.send_message(CHANNEL_A, Process::GATEWAY, Message::SetpointFailed(sequence));
    aircraft.kill_process(CHANNEL_A);
    aircraft.restart_process(CHANNEL_A, Disk::Keep);
    aircraft.run_frames(20);
    aircraft.clear_filters();
    aircraft.wait_for_state("climb", CommandState::Executed, 50);
}

/// Bug 1001. The lanes choose a reset with the correction, and the surface gets none of their first actuations.
#[test]
fn p2_corrections_have_true_outcomes_although_the_surface_misses_their_records() {
    for topology in [Topology::ONE_LANE, Topology::THREE_LANES] {
        for (headings_deg, loss_frames) in [(&[100.0][..], 20), (&[100.0], 7), (&[100.0, 110.0], 7), (&[100.0], 3)] {
            let mut aircraft = Aircraft::start_with_law(topology, create_law(LateFailingLaw(0)));
            // The law fails with the previous heading too, so no rollback executes.
            execute_setpoint(&mut aircraft, "previous", reference::SET_HEADING, 215.0);
            execute_setpoint(&mut aircraft, "bad", reference::SET_HEADING, 210.0);
            assert!(aircraft.run_frames(300) >= 250);
            topology.get_lanes().iter().skip(2).for_each(|&lane| aircraft.kill_process(lane));
            aircraft.disconnected_lane = Some(Process::LANES[0]);
            for &heading_deg in headings_deg {
                aircraft.submit_command(&heading_deg.to_string(), reference::SET_HEADING, Some(heading_deg), 10_000);
            }
            aircraft.wait_until(300, |aircraft| aircraft.get_applied_setpoints().heading_deg < 200.0);
            aircraft.run_frames(loss_frames);
            aircraft.disconnected_lane = None;
            aircraft.run_frames(700);
            assert_eq!(Some(&aircraft.get_applied_setpoints().heading_deg), headings_deg.last());
            for heading_deg in headings_deg {
                let state = aircraft.history.get_state(&heading_deg.to_string());
                assert_eq!(state, Some(CommandState::Executed), "{topology:?}, loss_frames {loss_frames}");
            }
        }
    }
}
