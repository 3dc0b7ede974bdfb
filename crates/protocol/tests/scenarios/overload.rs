//! Busy cores, long queues and slow paths.

use std::collections::BTreeSet;

use gerrow_protocol::message::Message;
use gerrow_record::{CommandState, Event, FRAME_NS, Note, Process};

use crate::harness::*;

fn count_repair_requests(aircraft: &Aircraft) -> usize {
    let get_round = |packet: &Packet| match &packet.message {
        Message::Status(status) if status.is_repair_request() => Some((status.frame, status.repair_round)),
        _ => None,
    };
    aircraft.traffic.iter().filter_map(get_round).collect::<BTreeSet<_>>().len()
}

#[test]
fn p4_repairs_become_rare_while_every_first_attempt_is_late() {
    let mut aircraft = Aircraft::start_flying();
    aircraft.rewrite_packets(|packet| {
        if matches!(packet.message, Message::Delivery(_)) {
            packet.delay_ns = 9 * MILLISECOND_NS;
        }
    });
    assert_eq!(aircraft.run_frames(50), 0);
    aircraft.traffic.clear();
    assert_eq!(aircraft.run_frames(500), 0);
    assert!((1..=75).contains(&count_repair_requests(&aircraft)), "{}", count_repair_requests(&aircraft));
}

#[test]
fn p4_repairs_that_do_not_help_yield_to_first_attempts() {
    let mut aircraft = Aircraft::start_flying();
    aircraft.drop_packets(|packet| matches!(packet.message, Message::Delivery(_)));
    aircraft.run_frames(20);
    aircraft.traffic.clear();
    aircraft.run_frames(40);
    assert!((1..=3).contains(&count_repair_requests(&aircraft)), "{}", count_repair_requests(&aircraft));
    aircraft.clear_filters();
    aircraft.wait_until(1, |aircraft| aircraft.is_flying());
}

#[test]
fn actuator_does_not_record_each_late_delivery_of_a_long_pause() {
    // With one lane, a controller that has become the standby gets too few statuses for a backlog.
    let mut aircraft = Aircraft::start_with_lanes();
    aircraft.pause_process(Process::CARGO, 50 * FRAME_NS);
    aircraft.release_cargo("cargo");
    aircraft.wait_for_state("cargo", CommandState::Executed, 60);
    let is_delivery = |packet: &&Packet| matches!(packet.message, Message::CommandDelivery(_));
    let backlog: Vec<_> = aircraft.traffic.iter().filter(is_delivery).cloned().collect();
    assert!(backlog.len() > 200, "{}", backlog.len());
    aircraft.history.events.clear();
    backlog.into_iter().for_each(|packet| aircraft.send_packet(packet));
    aircraft.run_frames(1);
    let event_count = aircraft.history.count_events(|event| matches!(event, Event::DuplicateSuppressed { .. }));
    assert!((1..=50).contains(&event_count), "{event_count}");
}

#[test]
fn f1_controller_discards_the_backlog_of_a_long_pause() {
    // With one lane, a controller that has become the standby gets too few statuses for a backlog.
    let mut aircraft = Aircraft::start_with_lanes();
    let paused = aircraft.get_active_controller();
    aircraft.pause_process(paused, 100 * FRAME_NS);
    aircraft.history.events.clear();
    assert_eq!(aircraft.run_frames(101), 0);
    let is_confirmed =
        |(process, event): &&(Process, Event)| *process == paused && matches!(event, Event::Confirmed { .. });
    let confirmed_count = aircraft.history.events.iter().filter(is_confirmed).count();
    assert!((1..=12).contains(&confirmed_count), "confirmed_count {confirmed_count}");
}

#[test]
fn p3_gateway_sends_8_commands_at_a_time_and_loses_none_of_the_rest() {
    let mut aircraft = Aircraft::start_flying();
    aircraft.drop_packets(|packet| matches!(packet.message, Message::Uplink { .. }));
    (0..100).for_each(|index| aircraft.set_altitude(&index.to_string(), 3000.0 + index as f32));
    aircraft.run_frames(10);
    let get_sequence = |packet: &Packet| match &packet.message {
        Message::Uplink { command, .. } => Some(command.body.sequence),
        _ => None,
    };
    assert_eq!(aircraft.traffic.iter().filter_map(get_sequence).collect::<BTreeSet<_>>().len(), 8);
    aircraft.clear_filters();
    aircraft.wait_for_state("99", CommandState::Executed, 200);
    assert_eq!(aircraft.history.executed_ids, aircraft.history.submitted_ids);
}

#[test]
fn p4_late_sensor_on_a_path_with_4_ms_hops_costs_only_the_first_frames() {
    let mut aircraft = Aircraft::start_with_hop(SLOW_HOP_NS);
    aircraft.rewrite_packets(|packet| {
        if packet.sender == Process::SENSORS[2] && matches!(packet.message, Message::Sample(_)) {
            packet.delay_ns += FRAME_NS;
        }
    });
    let missed_count = aircraft.run_frames(100);
    assert!(missed_count <= 10, "missed_count {missed_count}");
}

#[test]
fn f2_dead_active_controller_on_a_path_with_4_ms_hops_costs_at_most_one_frame() {
    let mut aircraft = Aircraft::start_with_hop(SLOW_HOP_NS);
    let dead = aircraft.get_active_controller();
    aircraft.kill_process(dead);
    let missed_count = aircraft.run_frames(100);
    assert!(missed_count <= 1, "missed_count {missed_count}");
    assert_ne!(aircraft.get_active_controller(), dead);
}

#[test]
fn p1_dead_channel_costs_no_frame_and_soon_no_repair_and_no_further_sample() {
    let mut aircraft = Aircraft::start_flying();
    for dead in [CHANNEL_B, Process::CHANNELS[2], CHANNEL_A, CHANNEL_B] {
        aircraft.kill_process(dead);
        assert_eq!(aircraft.run_frames(20), 0, "{dead}");
        aircraft.history.events.clear();
        aircraft.traffic.clear();
        assert_eq!(aircraft.run_frames(300), 0, "{dead}");

        assert_eq!(aircraft.history.count_notes(Note::RepairRequested), 0, "{dead}");
        let sample_count =
            aircraft.traffic.iter().filter(|packet| matches!(packet.message, Message::Sample(_))).count();
        assert_eq!(sample_count, 300 * 9, "{dead}");
        aircraft.restart_process(dead, Disk::Empty);
        aircraft.run_frames(20);
    }
}

#[test]
fn p1_dead_channel_on_a_path_with_2_ms_hops_and_1_percent_loss_costs_no_frame() {
    let mut aircraft = Aircraft::start_with_hop(2 * MILLISECOND_NS);
    aircraft.kill_process(CHANNEL_B);
    aircraft.drop_one_percent(0);
    assert_eq!(aircraft.run_frames(1000), 0);
}

#[test]
fn p4_stall_of_the_shared_core_starts_no_repair() {
    let mut aircraft = Aircraft::start_flying();
    for stall_ms in [4, 9, 15] {
        aircraft.run_for(2 * FRAME_NS - aircraft.get_frame_time_ns() % FRAME_NS - MILLISECOND_NS);
        aircraft.traffic.clear();
        for process in gerrow_record::Topology::ONE_LANE.iter_onboard() {
            aircraft.pause_process(process, (1 + stall_ms) * MILLISECOND_NS);
        }
        assert_eq!((aircraft.run_frames(3), count_repair_requests(&aircraft)), (0, 0), "{stall_ms} ms");
    }
}
