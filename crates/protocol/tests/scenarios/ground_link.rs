//! The measured ground round trip, and its configured maximum.

use gerrow_protocol::message::Message;
use gerrow_record::{CommandAction, CommandState, FRAME_NS, Process, reference};

use crate::harness::*;

/// Returns an aircraft whose ground round trip equals its `max_ground_round_trip_ms`.
fn start_at_maximum(round_trip_frames: u64) -> Aircraft {
    let mut aircraft = Aircraft::new_stopped();
    aircraft.tuning.max_ground_round_trip_ms = 20 * round_trip_frames as u32;
    aircraft.start_all();
    aircraft.delay_ground_link(round_trip_frames);
    aircraft.restart_process(Process::GATEWAY, Disk::Keep);
    aircraft.run_frames(5 * round_trip_frames);
    aircraft
}

#[test]
fn status_shows_the_round_trip_and_accepts_no_commands_above_the_maximum() {
    for (round_trip_frames, expected) in [(0, true), (68, true), (100, false), (500, false)] {
        let mut aircraft = Aircraft::start_flying();
        aircraft.delay_ground_link(round_trip_frames);
        aircraft.run_frames(250 + 2 * round_trip_frames);
        let status = aircraft.get_status();
        let measured_frames = status.round_trip_ns.map(|round_trip_ns| (round_trip_ns / FRAME_NS) as u64);
        assert_eq!((measured_frames, status.accepts_commands), (Some(round_trip_frames), expected));
    }
}

#[test]
fn pause_of_one_process_is_no_long_round_trip() {
    for process in [Process::CARGO, Process::GATEWAY] {
        let mut aircraft = Aircraft::start_flying();
        aircraft.pause_process(process, 500 * FRAME_NS);
        for _ in 0..700 {
            aircraft.run_frames(1);
            assert!(aircraft.get_status().round_trip_ns.is_some_and(|round_trip_ns| round_trip_ns < FRAME_NS));
        }
    }
}

#[test]
fn p2_commands_execute_in_one_round_trip_at_the_configured_maximum() {
    for round_trip_frames in [100, 250, 500] {
        let mut aircraft = start_at_maximum(round_trip_frames);
        assert!(aircraft.get_status().accepts_commands);
        for action in CommandAction::iter_all() {
            aircraft.submit_command(action.get_name(), action, action.is_repeatable().then_some(120.0), 60_000);
            aircraft.wait_for_state(action.get_name(), CommandState::Executed, round_trip_frames + 2);
        }
    }
}

#[test]
fn p3_wait_behind_a_dead_actuator_follows_the_configured_maximum() {
    for round_trip_frames in [150, 500] {
        let mut aircraft = start_at_maximum(round_trip_frames);
        aircraft.kill_process(Process::CARGO);
        aircraft.submit_command("release", reference::RELEASE_CARGO, None, 60_000);
        aircraft.submit_command("cut", reference::CUT_FUEL_VALVE, None, 60_000);
        // The validity of a long link includes 50 frames for its queues.
        aircraft.wait_for_state("cut", CommandState::Executed, 2 * round_trip_frames + 50 + 30);
    }
}

#[test]
fn p2_start_waits_for_the_configured_validity() {
    let mut aircraft = Aircraft::new_stopped();
    aircraft.tuning.max_ground_round_trip_ms = 5000;
    aircraft.start_all();
    aircraft.drop_packets(|packet| packet.sender == Process::GATEWAY);
    aircraft.release_cargo("release");
    let delayed = aircraft.find_packet(|packet| matches!(packet.message, Message::Uplink { .. }));
    aircraft.restart_process(Process::GATEWAY, Disk::Empty);
    aircraft.clear_filters();
    aircraft.run_frames(240);
    assert!(aircraft.find_gap(Process::CARGO).is_some());
    Process::CHANNELS.into_iter().for_each(|receiver| aircraft.send_packet(Packet { receiver, ..delayed.clone() }));
    aircraft.release_cargo("release");
    aircraft.wait_for_state("release", CommandState::Executed, 100);
    assert_eq!(aircraft.history.list_executed_ids(), ["release"]);
}
