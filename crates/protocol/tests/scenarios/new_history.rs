//! P2: the outcome of the setpoints that are open when a single lane or its machine restarts.

use gerrow_protocol::message::Message;
use gerrow_record::{CommandState, Event, FaultPhase, GapCause, Process};

use crate::harness::*;

const LANE_MACHINE: [Process; 2] = [Process::SURFACES, Process::CONTROLLERS[0]];

fn start_aircraft() -> Aircraft {
    let mut aircraft = Aircraft::start_flying();
    aircraft.run_frames(50);
    aircraft
}

fn restart_machine(aircraft: &mut Aircraft) {
    let record_gap = |aircraft: &mut Aircraft, phase| {
        let event = Event::Unrecorded { cause: GapCause::HostDown, phase };
        aircraft.world.record_event(Process::SURFACES, event, &mut aircraft.script);
    };
    LANE_MACHINE.into_iter().for_each(|process| aircraft.kill_process(process));
    aircraft.get_host(Process::SURFACES).clear_progress();
    record_gap(aircraft, FaultPhase::Start);
    aircraft.run_frames(20);
    record_gap(aircraft, FaultPhase::End);
    LANE_MACHINE.into_iter().for_each(|process| aircraft.restart_process(process, Disk::Empty));
}

#[test]
fn p2_lane_that_crashes_after_a_missed_frame_continues_its_history() {
    let mut aircraft = start_aircraft();
    aircraft.drop_packets(|packet| matches!(packet.message, Message::Delivery(_)));
    aircraft.set_altitude("climb", 3500.0);
    assert_eq!(aircraft.run_frames(3), 3);
    aircraft.clear_filters();
    aircraft.restart_process(Process::SURFACES, Disk::Empty);
    aircraft.wait_for_state("climb", CommandState::Executed, 10);
}

#[test]
fn p2_setpoints_bound_while_the_machine_of_the_lane_is_down_are_closed() {
    let mut aircraft = start_aircraft();
    aircraft.set_altitude("climb", 3500.0);
    aircraft.set_altitude("descend", 2500.0);
    restart_machine(&mut aircraft);
    aircraft.wait_for_state("climb", CommandState::Lost, 120);
    aircraft.wait_for_state("descend", CommandState::Refused, 20);
}

#[test]
fn p2_setpoint_is_closed_once_a_paused_computer_can_answer() {
    let mut aircraft = start_aircraft();
    aircraft.set_altitude("climb", 3500.0);
    aircraft.pause_process(CHANNEL_C, 5000 * MILLISECOND_NS);
    restart_machine(&mut aircraft);
    aircraft.wait_for_state("climb", CommandState::Unknown, 120);
    aircraft.wait_for_state("climb", CommandState::Lost, 250);
}

/// Of the three computers that hold the intent, one restarts with the lane and one denies it.
#[test]
fn p2_setpoint_whose_execution_only_the_lost_machine_knew_is_never_closed() {
    let mut aircraft = start_aircraft();
    aircraft.drop_packets(|packet| match packet.message {
        Message::Intent(_) => [CHANNEL_A, Process::CONTROLLERS[1]].contains(&packet.receiver),
        _ => packet.sender == Process::SURFACES,
    });
    aircraft.set_altitude("climb", 3500.0);
    assert_eq!(aircraft.run_frames(1), 0);
    assert_eq!(aircraft.get_applied_record().setpoints.altitude_m, 3500.0);
    aircraft.clear_filters();
    aircraft.rewrite_packets(|packet| {
        if let (CHANNEL_C, Message::IntentReply(_, summary)) = (packet.sender, &mut packet.message) {
            summary.last_sequence = None;
        }
    });
    let delayed = aircraft.find_packet(
        |packet| matches!(&packet.message, Message::Status(status) if status.frame < aircraft.get_frame() - 10),
    );
    restart_machine(&mut aircraft);
    aircraft.send_message(Process::SURFACES, Process::CONTROLLERS[0], delayed.message);
    aircraft.run_frames(500);
    assert_eq!(aircraft.history.get_state("climb"), Some(CommandState::Unknown));
}

#[test]
fn p3_lost_intent_costs_no_frame_while_a_channel_and_a_controller_are_down() {
    let mut aircraft = start_aircraft();
    [CHANNEL_C, Process::CONTROLLERS[1]].into_iter().for_each(|process| aircraft.kill_process(process));
    aircraft.run_frames(50);
    let mut is_first = true;
    aircraft.drop_packets(move |packet| matches!(packet.message, Message::Intent(_)) && std::mem::take(&mut is_first));
    aircraft.set_altitude("climb", 3500.0);
    assert_eq!(aircraft.run_frames(1), 0);
    assert_eq!(aircraft.history.get_state("climb"), Some(CommandState::Executed));
}
