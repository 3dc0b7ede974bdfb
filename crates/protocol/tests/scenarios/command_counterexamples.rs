//! Traces that broke earlier designs of the uplink protocol. `CHANNEL_C` is the liar.

use gerrow_harness::DeviceMessage;
use gerrow_protocol::message::{Command, LogEntry, Message, Outcome, Receipt};
use gerrow_record::{CommandState, Event, FRAME_NS, Note, Process, reference};

use crate::harness::*;

fn is_command_delivery(packet: &Packet) -> bool {
    matches!(packet.message, Message::CommandDelivery(_))
}

/// Returns an aircraft whose cargo actuator has executed `cargo`, and has told nobody.
fn execute_without_receipt() -> Aircraft {
    let mut aircraft = Aircraft::start_flying();
    aircraft.drop_packets(|packet| packet.sender == Process::CARGO && !matches!(packet.message, Message::Heartbeat(_)));
    aircraft.submit_command("cargo", reference::RELEASE_CARGO, None, 2000);
    aircraft.wait_until(5, |aircraft| aircraft.history.list_executed_ids() == ["cargo"]);
    aircraft.clear_filters();
    aircraft
}

#[test]
fn p2_refusal_by_channels_is_no_proof() {
    let mut aircraft = Aircraft::start_flying();
    aircraft.kill_process(CHANNEL_B);
    aircraft.rewrite_packets(|packet| packet.delay_ns += if is_command_delivery(packet) { 3 * FRAME_NS } else { 0 });
    aircraft.release_cargo("cargo");
    aircraft.wait_until(5, |aircraft| aircraft.traffic.iter().any(is_command_delivery));
    aircraft.restart_process(CHANNEL_A, Disk::Empty);
    let command = aircraft.history.find_record("cargo").and_then(|record| record.signed.clone()).unwrap();
    for channel in [CHANNEL_A, CHANNEL_C] {
        let forged = LogEntry::sign_outcome(get_keys(channel), command.clone(), Outcome::Closed);
        let receipt = forged.receipt.map(|receipt| Receipt { signer: Process::CARGO, ..receipt });
        aircraft.send_message(
            channel,
            Process::GATEWAY,
            Message::Entry(LogEntry { command: command.clone(), receipt }),
        );
    }
    aircraft.wait_for_state("cargo", CommandState::Executed, 10);
}

#[test]
fn p2_actuator_that_restarts_empty_with_an_earlier_clock_does_not_execute_again() {
    let mut aircraft = execute_without_receipt();
    let delivery = aircraft.find_packet(is_command_delivery);
    // Its clock passes through the whole window again after it has synchronized.
    aircraft
        .rewrite_packets(|packet| packet.sent_ns -= if packet.receiver == Process::CARGO { 20 * FRAME_NS } else { 0 });
    aircraft.restart_process(Process::CARGO, Disk::Empty);
    for _ in 0..40 {
        aircraft.send_packet(delivery.clone());
        aircraft.run_frames(1);
    }
    assert_eq!(aircraft.history.discrete_actuation_count, 1);
}

#[test]
fn p3_successor_of_an_expired_command_waits_for_the_one_before() {
    let mut aircraft = Aircraft::start_flying();
    aircraft.drop_packets(|packet| packet.receiver == Process::CARGO && is_command_delivery(packet));
    aircraft.submit_command("c0", reference::RELEASE_CARGO, None, 5000);
    aircraft.submit_command("c1", reference::RESTART_ENGINE, None, 100);
    aircraft.submit_command("c2", reference::CUT_FUEL_VALVE, None, 10_000);
    aircraft.wait_for_state("c1", CommandState::Refused, 50);
    aircraft.run_frames(50);
    aircraft.clear_filters();
    aircraft.wait_for_state("c2", CommandState::Executed, 300);
    assert_eq!(aircraft.history.list_executed_ids(), ["c0", "c2"]);
}

#[test]
fn p2_actuator_that_restarts_empty_does_not_close_what_it_executed() {
    let mut aircraft = execute_without_receipt();
    aircraft.restart_process(Process::CARGO, Disk::Empty);
    aircraft.call_gateway(|uplink, _| uplink.cancel_command(&"cargo".parse().unwrap(), Some("day")));
    aircraft.run_frames(300);
    assert_eq!(aircraft.history.get_state("cargo"), Some(CommandState::Executed));
    assert_eq!(aircraft.history.discrete_actuation_count, 1);
}

#[test]
fn p3_window_and_expiry_are_checked_again_after_a_slow_reply_of_the_device() {
    let mut aircraft = Aircraft::start_flying();
    let is_reply = |message: &DeviceMessage| matches!(message, DeviceMessage::Reply(..));
    aircraft.device_filter = Box::new(move |message| vec![i64::from(is_reply(message)) * 500 * MILLISECOND_NS]);
    aircraft.submit_command("short", reference::RELEASE_CARGO, None, 200);
    aircraft.wait_for_state("short", CommandState::Lost, 200);
    aircraft.run_frames(100);
    let overrun_count = aircraft.history.count_notes(Note::IntentOverrun);
    // No later binding arrives during this query, so the window passes and the expiry does not.
    aircraft.release_cargo("long");
    aircraft.run_frames(1);
    aircraft.drop_packets(is_command_delivery);
    aircraft.run_frames(50);
    assert_eq!(aircraft.history.count_notes(Note::IntentOverrun), overrun_count + 1);
    assert_eq!(aircraft.history.discrete_actuation_count, 0);
    aircraft.clear_filters();
    aircraft.device_filter = Box::new(|_| vec![0]);
    aircraft.wait_for_state("long", CommandState::Executed, 10);
}

#[test]
fn p2_id_resubmitted_to_a_gateway_that_restarted_empty_executes_once() {
    let mut aircraft = Aircraft::start_flying();
    aircraft.release_cargo("cargo");
    aircraft.wait_for_state("cargo", CommandState::Executed, 10);
    aircraft.restart_process(Process::GATEWAY, Disk::Empty);
    aircraft.release_cargo("cargo");
    aircraft.set_altitude("next", 3500.0);
    aircraft.wait_for_state("next", CommandState::Executed, 200);
    assert_eq!(aircraft.history.get_state("cargo"), Some(CommandState::Executed));
    assert_eq!(aircraft.history.discrete_actuation_count, 1);
}

#[test]
fn p2_id_that_executed_with_another_value_keeps_that_value() {
    for liar in Process::CONTROLLERS {
        let mut aircraft = Aircraft::start_flying();
        aircraft.set_altitude("climb", 3500.0);
        aircraft.wait_for_state("climb", CommandState::Executed, 10);
        aircraft.rewrite_packets(move |packet| match &mut packet.message {
            Message::Heads { marks, .. } if packet.sender == liar => marks.clear(),
            Message::Records(entries) if packet.sender == liar => entries.clear(),
            _ => {}
        });
        aircraft.restart_process(Process::GATEWAY, Disk::Empty);
        aircraft.set_altitude("climb", 3600.0);
        aircraft.run_frames(200);
        let record = aircraft.history.find_record("climb").unwrap();
        assert_eq!((record.spec.value, record.state), (3500.0.into(), CommandState::Executed));
        assert_eq!(aircraft.get_applied_setpoints().altitude_m, 3500.0);
    }
}

#[test]
fn p2_forgotten_command_has_expired_before_the_next_boot_signs_or_refuses() {
    let mut aircraft = Aircraft::start_flying();
    aircraft.drop_packets(|packet| matches!(packet.message, Message::Uplink { .. } | Message::Inquiry { .. }));
    let mut previous: Option<Command> = None;
    for id in ["first", "second", "third"] {
        aircraft.submit_new_id(id, reference::RELEASE_CARGO);
        aircraft.wait_for_state(id, CommandState::Sent, 100);
        let command = aircraft.history.find_record(id).and_then(|record| record.signed.clone()).unwrap().body;
        let frame = aircraft.get_frame();
        assert!(previous.is_none_or(|previous| previous.sequence < command.sequence && previous.expiry + 1 < frame));
        previous = Some(command);
        aircraft.restart_process(Process::GATEWAY, Disk::Empty);
    }
}

#[test]
fn p2_executed_id_is_not_refused_by_a_gateway_whose_earlier_boot_missed_its_mark() {
    let mut aircraft = Aircraft::start_flying();
    aircraft.release_cargo("cargo");
    aircraft.wait_for_state("cargo", CommandState::Executed, 10);
    aircraft.drop_packets(|packet| packet.involves_process(Process::CARGO));
    aircraft.rewrite_packets(|packet| {
        if let Message::Heads { marks, .. } = &mut packet.message {
            marks.clear();
        }
    });
    aircraft.restart_process(Process::GATEWAY, Disk::Empty);
    aircraft.submit_command("climb", reference::SET_ALTITUDE, Some(3500.0), 4000);
    aircraft.wait_for_state("climb", CommandState::Executed, 100);
    aircraft.clear_filters();
    aircraft.restart_process(Process::GATEWAY, Disk::Keep);
    aircraft.run_frames(100);
    aircraft.kill_process(CHANNEL_A);
    aircraft.kill_process(CHANNEL_B);
    aircraft.run_frames(100);
    aircraft.release_cargo("cargo");
    aircraft.wait_for_state("cargo", CommandState::Executed, 200);
}

#[test]
fn p3_lost_receipt_is_requested_within_half_a_frame_of_the_binding() {
    let mut aircraft = Aircraft::start_flying();
    let mut is_first = true;
    aircraft.drop_packets(move |packet| {
        packet.receiver == Process::GATEWAY
            && matches!(packet.message, Message::Entry(_))
            && std::mem::take(&mut is_first)
    });
    aircraft.set_altitude("climb", 3500.0);
    aircraft.run_for(4 * MILLISECOND_NS);
    assert_eq!(aircraft.history.list_executed_ids(), ["climb"]);
    // The commit of a binding waits for the receipt.
    assert_eq!(aircraft.history.get_state("climb"), Some(CommandState::Sent));
    aircraft.run_for(FRAME_NS / 2 - MILLISECOND_NS);
    assert_eq!(aircraft.history.get_state("climb"), Some(CommandState::Executed));
}

#[test]
fn p2_two_lost_heartbeats_of_a_started_actuator_cost_no_command() {
    let mut aircraft = Aircraft::start_flying();
    aircraft.drop_packets(|packet| packet.receiver == Process::CARGO && packet.sender.is_computer());
    aircraft.restart_process(Process::CARGO, Disk::Keep);
    aircraft.run_frames(50);
    aircraft.clear_filters();
    let mut lost_count = 0;
    aircraft.drop_packets(move |packet| {
        let is_heartbeat = matches!(&packet.message, Message::Heartbeat(heartbeat) if heartbeat.synchronized);
        let is_lost = packet.sender == Process::CARGO && is_heartbeat && lost_count < 2;
        lost_count += u32::from(is_lost);
        is_lost
    });
    aircraft.release_cargo("cargo");
    aircraft.wait_for_state("cargo", CommandState::Executed, 25);
}

#[test]
fn p3_receipt_that_only_one_channel_holds_releases_the_successor() {
    let mut aircraft = Aircraft::start_flying();
    aircraft.kill_process(CHANNEL_C);
    aircraft.drop_packets(|packet| {
        let has_receipt = matches!(packet.message, Message::Entry(LogEntry { receipt: Some(_), .. }));
        let is_hidden =
            packet.receiver == Process::GATEWAY || (packet.receiver == CHANNEL_B && packet.sender != CHANNEL_A);
        has_receipt && is_hidden
    });
    aircraft.release_cargo("c0");
    aircraft.submit_command("c1", reference::CUT_FUEL_VALVE, None, 10_000);
    aircraft.wait_until(10, |aircraft| aircraft.history.list_executed_ids() == ["c0", "c1"]);
}

#[test]
fn p3_command_that_the_active_controller_withholds_executes_within_5_frames() {
    let mut aircraft = Aircraft::start_flying();
    let active = aircraft.get_active_controller();
    aircraft.drop_packets(move |packet| packet.sender == active && is_command_delivery(packet));
    aircraft.release_cargo("cargo");
    assert_eq!(aircraft.run_frames(10), 0);
    assert!(matches!(aircraft.history.count_frames_to_execution("cargo"), Some(0..=5)));
    assert_eq!(aircraft.get_active_controller(), active);
}

#[test]
fn p3_closures_that_only_one_channel_holds_do_not_delay_the_successor() {
    let mut aircraft = Aircraft::start_flying();
    aircraft.kill_process(CHANNEL_C);
    aircraft.drop_packets(|packet| match &packet.message {
        Message::Binding(binding) => binding.command.body.spec.id.as_str() != "last",
        Message::Entry(_) => packet.receiver == CHANNEL_B && packet.sender != CHANNEL_A,
        _ => false,
    });
    let cancelled_ids = ["0", "1", "2", "3", "4", "5"];
    cancelled_ids.into_iter().chain(["last"]).for_each(|id| aircraft.release_cargo(id));
    aircraft.run_frames(1);
    for id in cancelled_ids {
        assert!(aircraft.call_gateway(|uplink, _| uplink.cancel_command(&id.parse().unwrap(), Some("day"))));
    }
    aircraft.wait_for_state("last", CommandState::Executed, 5);
    assert_eq!(aircraft.history.list_executed_ids(), ["last"]);
}

#[test]
fn p3_channel_relays_the_release_of_a_cancelled_command_s_successor() {
    let mut aircraft = Aircraft::start_flying();
    // Only B hears the gateway, and nobody gets the first command.
    aircraft.drop_packets(|packet| match &packet.message {
        Message::Uplink { command, .. } if packet.sender == Process::GATEWAY => {
            packet.receiver != CHANNEL_B || command.body.spec.id.as_str() == "first"
        }
        _ => false,
    });
    ["first", "second"].into_iter().for_each(|id| aircraft.release_cargo(id));
    aircraft.run_frames(2);
    assert!(aircraft.call_gateway(|uplink, _| uplink.cancel_command(&"first".parse().unwrap(), Some("day"))));
    aircraft
        .wait_until(150, |aircraft| aircraft.history.count_events(|event| matches!(event, Event::Bound { .. })) > 0);
    // The next renewal would name no predecessor, but it can be 20 frames away.
    aircraft.wait_for_state("second", CommandState::Executed, 1);
    assert_eq!(aircraft.history.list_executed_ids(), ["second"]);
}
