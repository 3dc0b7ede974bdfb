//! A law that fails on one setpoint fails in every channel.

use gerrow_protocol::message::Message;
use gerrow_record::{CommandAction, CommandState, Process, RejectionCause};

use crate::harness::*;

#[test]
fn p5_setpoint_that_crashes_every_channel_is_refused_and_not_sent_again() {
    let mut aircraft = Aircraft::start_with_lanes();
    aircraft.drop_packets(|packet| matches!(packet.message, Message::Uplink { .. }));
    aircraft.submit_command("fatal", CommandAction::SetHeading, Some(180.0), 10_000);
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
