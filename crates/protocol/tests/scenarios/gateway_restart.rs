//! P2 and P3: what a gateway may conclude from a stale or empty journal.

use gerrow_harness::Request;
use gerrow_protocol::message::{Message, SettledBelow};
use gerrow_record::{CommandAction, CommandSpec, CommandState, Event, FRAME_NS, Process, Topology, reference};

use crate::harness::*;

fn is_uplink(packet: &Packet) -> bool {
    matches!(packet.message, Message::Uplink { .. })
}

#[test]
fn p2_executed_command_that_a_stale_journal_shows_as_queued_is_not_refused() {
    let [first, second] = Process::CONTROLLERS;
    let cases = [
        (&[first][..], CommandState::Executed),
        (&[second], CommandState::Executed),
        (&[first, second], CommandState::Unknown),
    ];
    let actions = [reference::RELEASE_CARGO, reference::SET_HEADING];
    for (action, (erased, expected)) in actions.into_iter().flat_map(|action| cases.map(|case| (action, case))) {
        let mut aircraft = Aircraft::start_flying();
        aircraft.restart_process(Process::GATEWAY, Disk::Keep);
        aircraft.run_frames(1);
        let spec = CommandSpec {
            id: "command".parse().unwrap(),
            action,
            value: action.is_repeatable().then_some(90.0).into(),
        };
        aircraft.submit_request(Request { spec, table: None, ttl_ms: 10_000, is_new_id: true });
        let backup = aircraft.back_up_journal();
        aircraft.wait_for_state("command", CommandState::Executed, 100);
        erased.iter().for_each(|&controller| aircraft.restart_process(controller, Disk::Empty));
        aircraft.restore_journal(backup);
        assert_eq!(aircraft.history.get_state("command"), Some(CommandState::Queued));
        aircraft.run_frames(650);
        assert_eq!(aircraft.history.get_state("command"), Some(expected), "{action}, {erased:?}");
    }
}

#[test]
fn p2_no_timeout_and_no_later_boot_takes_a_record_that_was_not_fetched_for_absent() {
    let mut aircraft = Aircraft::start_flying();
    aircraft.release_cargo("cargo");
    aircraft.release_cargo("later");
    aircraft.wait_for_state("later", CommandState::Executed, 10);
    let is_old = |entry: &gerrow_protocol::message::ChainEntry| {
        entry.to_record().get_spec().is_some_and(|spec| spec.id.as_str() == "cargo")
    };
    aircraft.rewrite_packets(move |packet| {
        if let Message::Records(entries) = &mut packet.message {
            entries.retain(|entry| !is_old(entry));
        }
    });
    for disk in [Disk::Empty, Disk::Keep] {
        aircraft.restart_process(Process::GATEWAY, disk);
        aircraft.release_cargo("cargo");
        aircraft.run_frames(500);
        assert_eq!(["cargo", "later"].map(|id| aircraft.history.get_state(id)), [None, Some(CommandState::Executed)]);
    }
    aircraft.clear_filters();
    aircraft.wait_for_state("cargo", CommandState::Executed, 10);
}

#[test]
fn p2_typed_id_needs_only_one_of_the_second_controller_and_another_actuator() {
    let cases = [Process::CONTROLLERS[1], Process::CARGO].map(|dead| [(dead, Disk::Keep), (dead, Disk::Empty)]);
    for (dead, disk) in cases.into_iter().flatten() {
        let mut aircraft = Aircraft::start_flying();
        aircraft.kill_process(dead);
        aircraft.restart_process(Process::GATEWAY, disk);
        aircraft.set_altitude("climb", 3500.0);
        aircraft.wait_for_state("climb", CommandState::Executed, 100);
        aircraft.run_frames(200);
        aircraft.restart_process(Process::CARGO, Disk::Keep);
        aircraft.run_frames(25);
        aircraft.release_cargo("cargo");
        aircraft.wait_for_state("cargo", CommandState::Executed, 10);
    }
}

#[test]
fn p2_kept_journal_locks_out_no_typed_id_whatever_the_aircraft_has_lost() {
    let mut aircraft = Aircraft::start_flying();
    for (index, action) in CommandAction::iter_all().cycle().take(8).enumerate() {
        aircraft.submit_command(&index.to_string(), action, action.is_repeatable().then_some(150.0), 10_000);
        aircraft.wait_for_state(&index.to_string(), CommandState::Executed, 110);
        aircraft.world.restart_discrete_devices((index % 2 == 0).then(Default::default));
        Topology::ONE_LANE.iter_onboard().for_each(|process| aircraft.restart_process(process, Disk::Empty));
        aircraft.restart_process(Process::GATEWAY, Disk::Keep);
    }
}

#[test]
fn p2_higher_numbers_of_a_forgotten_boot_do_not_close_new_commands() {
    let mut aircraft = Aircraft::start_flying();
    // As when that boot saw a frame from a wrong clock. Only the channels get its command.
    aircraft.drop_packets(|packet| packet.receiver.is_actuator() && !matches!(packet.message, Message::Delivery(_)));
    aircraft.release_cargo("forgotten");
    let Message::Uplink { mut command, .. } = aircraft.find_packet(is_uplink).message else { unreachable!() };
    (command.body.sequence.0, command.body.expiry) = (1 << 60, aircraft.get_frame() - 1);
    let command = gerrow_protocol::message::SignedCommand::new(get_keys(Process::GATEWAY), command.body);
    for channel in [CHANNEL_A, CHANNEL_B] {
        let settled_below = command.body.sequence;
        let settled_below = SettledBelow::new(get_keys(Process::GATEWAY), settled_below);
        aircraft.send_message(Process::GATEWAY, channel, Message::Uplink { command: command.clone(), settled_below });
    }
    aircraft.clear_filters();
    aircraft.restart_process(Process::GATEWAY, Disk::Empty);
    aircraft.submit_new_id("cut", reference::CUT_FUEL_VALVE);
    aircraft.wait_for_state("cut", CommandState::Executed, 100);
}

#[test]
fn p2_closure_of_one_record_of_an_id_does_not_hide_the_execution_of_another() {
    let mut aircraft = Aircraft::start_flying();
    aircraft.drop_packets(|packet| is_uplink(packet) || matches!(packet.message, Message::Records(_)));
    aircraft.submit_command("cargo", reference::RELEASE_CARGO, None, 200);
    let backup = aircraft.back_up_journal();
    aircraft.restart_process(Process::GATEWAY, Disk::Empty);
    aircraft.clear_filters();
    aircraft.release_cargo("cargo");
    aircraft.wait_for_state("cargo", CommandState::Executed, 200);
    // The answer to the gateway's inquiry, which is the closure, overtakes the records.
    aircraft.rewrite_packets(|packet| {
        packet.delay_ns += if matches!(packet.message, Message::Records(_)) { 50 * FRAME_NS } else { 0 }
    });
    aircraft.restore_journal(backup);
    aircraft.wait_for_state("cargo", CommandState::Executed, 200);
}

#[test]
fn p2_closure_for_one_boot_does_not_hide_the_execution_by_the_next() {
    let mut aircraft = Aircraft::start_flying();
    aircraft.drop_packets(is_uplink);
    aircraft.release_cargo("cargo");
    let backup = aircraft.back_up_journal();
    aircraft.restart_process(Process::CARGO, Disk::Keep);
    aircraft.clear_filters();
    aircraft.wait_for_state("cargo", CommandState::Executed, 20);
    let is_closure = |packet: &Packet| matches!(&packet.message, Message::Entry(entry) if entry.receipt.is_some() && entry.get_final_outcome().is_none());
    let closure = aircraft.find_packet(is_closure).message;
    aircraft.drop_packets(|packet| matches!(packet.message, Message::Inquiry { .. } | Message::Entry(_)));
    aircraft.restore_journal(backup);
    for _ in 0..150 {
        aircraft.send_message(Process::CONTROLLERS[0], Process::GATEWAY, closure.clone());
        aircraft.run_frames(1);
    }
    aircraft.clear_filters();
    aircraft.wait_for_state("cargo", CommandState::Executed, 20);
}

#[test]
fn p2_delayed_closure_of_a_forgotten_boot_does_not_move_the_mark() {
    for action in [reference::RELEASE_CARGO, reference::SET_HEADING] {
        let mut aircraft = Aircraft::start_flying();
        aircraft.drop_packets(|packet| matches!(packet.message, Message::MarkRequest { .. } | Message::Records(_)));
        aircraft.submit_command("refused", action, action.is_repeatable().then_some(90.0), 0);
        let mut closure = aircraft.find_packet(|packet| matches!(packet.message, Message::MarkRequest { .. }));
        let Message::MarkRequest { raise: Some(raise), .. } = &mut closure.message else { panic!("no closure") };
        // As when that boot's numbers were higher than the next one's.
        raise.record.sequence.0 += 1 << 40;
        aircraft.restart_process(Process::GATEWAY, Disk::Empty);
        aircraft.clear_filters();
        aircraft.run_frames(100);
        aircraft.send_packet(closure);
        aircraft.restart_process(Process::GATEWAY, Disk::Keep);
        aircraft.wait_until(100, |aircraft| aircraft.get_status().gaps.is_empty());
    }
}

#[test]
fn p2_reordered_pages_do_not_delay_the_import() {
    let count_import_frames = |max_jitter_ns: u64| {
        let mut aircraft = Aircraft::start_flying();
        for index in 0..100 {
            aircraft.set_altitude(&index.to_string(), 3000.0 + index as f32);
            aircraft.run_frames(1);
        }
        aircraft.wait_for_state("99", CommandState::Executed, 200);
        let mut draws = (0..).map(hash_integer);
        aircraft.rewrite_packets(move |packet| {
            if let Message::Records(_) = packet.message {
                packet.delay_ns += (draws.next().unwrap() % (max_jitter_ns + 1)) as i64;
            }
        });
        aircraft.restart_process(Process::GATEWAY, Disk::Empty);
        aircraft.wait_until(1000, |aircraft| aircraft.history.journal.len() == 100)
    };
    let [ordered_count, reordered_count] = [0, HOP_NS as u64].map(count_import_frames);
    assert!(reordered_count <= ordered_count + 1, "{reordered_count} frames; {ordered_count} in order");
}

#[test]
fn p2_retry_does_not_execute_after_every_copy_of_its_outcome_is_lost() {
    for (action, value, ttl_ms) in
        [(reference::SET_ALTITUDE, Some(3500.0), 10_000), (reference::CUT_FUEL_VALVE, None, 0)]
    {
        let mut aircraft = Aircraft::start_flying();
        aircraft.submit_command("command", action, value, ttl_ms);
        aircraft.wait_until(10, |aircraft| aircraft.history.get_state("command").is_some_and(CommandState::is_final));
        Topology::ONE_LANE.iter_peers().for_each(|process| aircraft.restart_process(process, Disk::Empty));
        aircraft.run_frames(150);
        aircraft.submit_command("command", action, value, 10_000);
        aircraft.run_frames(500);
        let signature_count = aircraft.history.count_events(|event| matches!(event, Event::Signed { .. }));
        assert_eq!((signature_count, aircraft.history.get_state("command")), (usize::from(ttl_ms > 0), None));
        let gaps = aircraft.get_status().gaps;
        assert_eq!(Vec::from_iter(gaps.iter().map(|gap| gap.actuator)), [action.get_actuator()]);
    }
}

#[test]
fn p3_second_boot_on_a_stale_journal_does_not_resume_an_overtaken_command() {
    let mut aircraft = Aircraft::start_flying();
    aircraft.restart_process(Process::GATEWAY, Disk::Keep);
    aircraft.run_frames(1);
    aircraft.submit_new_id("earlier", reference::RELEASE_CARGO);
    let backup = aircraft.back_up_journal();
    aircraft.restart_process(Process::GATEWAY, Disk::Empty);
    aircraft.set_altitude("later", 2500.0);
    aircraft.wait_for_state("later", CommandState::Executed, 150);
    aircraft.run_frames(10);

    // The first boot on the stale journal imports `later`, and ends before it has settled `earlier`.
    aircraft.restore_journal(backup);
    aircraft.drop_packets(|packet| packet.sender == Process::CARGO);
    aircraft.wait_for_state("later", CommandState::Executed, 150);
    aircraft.clear_filters();
    aircraft.restart_process(Process::GATEWAY, Disk::Keep);
    aircraft.wait_for_state("earlier", CommandState::Refused, 150);
    assert_eq!(aircraft.history.list_executed_ids(), ["later"]);
}

#[test]
fn p2_open_command_executes_once_after_a_restart_of_the_gateway_and_its_actuator() {
    for action in [reference::CUT_FUEL_VALVE, reference::SET_HEADING] {
        let mut aircraft = Aircraft::start_flying();
        aircraft.run_frames(150);
        aircraft.drop_packets(is_uplink);
        aircraft.submit_command("command", action, action.is_repeatable().then_some(90.0), 60_000);
        aircraft.run_frames(2);
        let backup = aircraft.back_up_journal();
        // The second start is on a journal that still has the command as open.
        for is_restored in [false, true] {
            aircraft.world.start_surface(gerrow_harness::SurfaceRestart::Killed);
            aircraft.restart_process(action.get_actuator(), Disk::Keep);
            match is_restored {
                true => aircraft.restore_journal(backup.clone()),
                false => aircraft.restart_process(Process::GATEWAY, Disk::Keep),
            }
            aircraft.clear_filters();
            aircraft.wait_for_state("command", CommandState::Executed, 200);
            aircraft.run_frames(100);
            assert_eq!(aircraft.history.list_executed_ids(), ["command"], "{action}");
        }
    }
}

/// Keeps a command for `action` open, and restarts the gateway after each of `frame_counts`.
fn assert_open_command_resumes(aircraft: &mut Aircraft, action: CommandAction, frame_counts: &[u64]) {
    aircraft.drop_packets(is_uplink);
    aircraft.submit_command("command", action, action.is_repeatable().then_some(90.0), 60_000);
    for &frame_count in frame_counts {
        aircraft.run_frames(frame_count);
        aircraft.restart_process(Process::GATEWAY, Disk::Keep);
        aircraft.clear_filters();
        aircraft.drop_packets(is_uplink);
    }
    aircraft.run_frames(150);
    aircraft.clear_filters();
    aircraft.wait_for_state("command", CommandState::Executed, 50);
}

#[test]
fn p2_periodic_closure_does_not_prevent_the_resumption_of_an_open_command() {
    for action in [reference::CUT_FUEL_VALVE, reference::SET_HEADING] {
        let mut aircraft = Aircraft::start_flying();
        aircraft.run_frames(150);
        assert_open_command_resumes(&mut aircraft, action, &[600, 150]);
    }
}

#[test]
fn p2_retransmitted_closure_does_not_prevent_the_resumption_of_a_later_command() {
    for action in [reference::CUT_FUEL_VALVE, reference::SET_HEADING] {
        let mut aircraft = Aircraft::start_flying();
        aircraft.run_frames(150);
        aircraft.drop_packets(|packet| matches!(packet.message, Message::MarkReply { .. }));
        aircraft.traffic.clear();
        let is_closure = |packet: &Packet| {
            packet.receiver == action.get_actuator()
                && matches!(packet.message, Message::MarkRequest { raise: Some(_), .. })
        };
        aircraft.wait_until(510, |aircraft| aircraft.traffic.drain(..).any(|packet| is_closure(&packet)));
        assert_open_command_resumes(&mut aircraft, action, &[5]);
    }
}

#[test]
fn p2_device_that_loses_its_memory_gets_a_closure_although_a_command_is_open() {
    let mut aircraft = Aircraft::start_flying();
    aircraft.run_frames(150);
    aircraft.drop_packets(is_uplink);
    aircraft.submit_command("cut", reference::CUT_FUEL_VALVE, None, 60_000);
    aircraft.world.restart_discrete_devices(Some(Default::default()));
    aircraft.traffic.clear();
    aircraft.run_frames(530);
    let is_closure = |packet: &Packet| matches!(packet.message, Message::MarkRequest { raise: Some(_), .. });
    assert!(aircraft.traffic.iter().any(|packet| packet.receiver == Process::FUEL && is_closure(packet)));
}

#[test]
fn p2_first_command_executes_after_four_restarts_that_the_gateway_saw_and_many_that_it_missed() {
    let mut aircraft = Aircraft::new_stopped();
    // The unread log withholds the closure, after which the device could answer for any boot.
    aircraft.drop_packets(|packet| packet.sender == Process::CONTROLLERS[1] && packet.receiver == Process::GATEWAY);
    aircraft.start_all();
    let restart_actuator = |aircraft: &mut Aircraft| {
        aircraft.restart_process(Process::CARGO, Disk::Keep);
        aircraft.run_frames(20);
    };
    aircraft.run_frames(200);
    (0..4).for_each(|_| restart_actuator(&mut aircraft));
    aircraft.drop_packets(|packet| packet.involves_process(Process::GATEWAY));
    aircraft.submit_new_id("cargo", reference::RELEASE_CARGO);
    (0..9).for_each(|_| restart_actuator(&mut aircraft));
    aircraft.clear_filters();
    aircraft.wait_for_state("cargo", CommandState::Executed, 150);
}

/// With `is_log_unread`, only controller 1 gets the cancellation, and it is cut off from the restore on.
fn restore_backup_after_cancellation(has_actuator_restarted: bool, is_log_unread: bool) -> Aircraft {
    let mut aircraft = Aircraft::start_flying();
    aircraft.run_frames(150);
    aircraft.drop_packets(|packet| packet.receiver == Process::CARGO);
    aircraft.submit_command("cargo", reference::RELEASE_CARGO, None, 100_000);
    aircraft.run_frames(2);
    let backup = aircraft.back_up_journal();
    aircraft.drop_packets(move |packet| is_log_unread && packet.involves_process(Process::CONTROLLERS[0]));
    assert!(aircraft.call_gateway(|uplink, _| uplink.cancel_command(&"cargo".parse().unwrap(), Some("day"))));
    aircraft.run_frames(20);
    aircraft.kill_process(Process::GATEWAY);
    // The channels forget the withdrawal, after its last version has expired.
    aircraft.run_frames(100);
    let restarted = Process::CHANNELS.into_iter().chain(has_actuator_restarted.then_some(Process::CARGO));
    restarted.for_each(|process| aircraft.restart_process(process, Disk::Keep));
    aircraft.clear_filters();
    aircraft.drop_packets(move |packet| is_log_unread && packet.involves_process(Process::CONTROLLERS[1]));
    aircraft.restore_journal(backup);
    aircraft
}

#[test]
fn p2_cancelled_command_is_not_resumed_from_a_backup() {
    for has_actuator_restarted in [false, true] {
        let mut aircraft = restore_backup_after_cancellation(has_actuator_restarted, false);
        aircraft.wait_until(300, |aircraft| aircraft.history.get_state("cargo").is_some_and(CommandState::is_final));
        assert_eq!(aircraft.history.discrete_actuation_count, 0, "{has_actuator_restarted}");
    }
}

fn check_cancellation_in_unread_log(has_actuator_restarted: bool) {
    let mut aircraft = restore_backup_after_cancellation(has_actuator_restarted, true);
    aircraft.run_frames(400);
    assert_eq!(aircraft.history.discrete_actuation_count, 0, "the cancelled command has executed");
    aircraft.clear_filters();
    aircraft.wait_until(500, |aircraft| aircraft.history.get_state("cargo").is_some_and(CommandState::is_final));
    assert_eq!(aircraft.history.discrete_actuation_count, 0);
}

#[test]
fn p2_command_is_not_resumed_for_a_new_boot_while_a_log_is_unread() {
    check_cancellation_in_unread_log(true);
}

#[test]
fn p2_open_command_executes_after_a_gateway_restart_with_one_controller_down() {
    let mut aircraft = Aircraft::start_flying();
    aircraft.run_frames(150);
    aircraft.kill_process(Process::CONTROLLERS[1]);
    aircraft.drop_packets(|packet| matches!(packet.message, Message::Uplink { .. }));
    aircraft.submit_command("cut", reference::CUT_FUEL_VALVE, None, 100_000);
    aircraft.run_frames(2);
    aircraft.restart_process(Process::GATEWAY, Disk::Keep);
    // The version from before the restart expires.
    aircraft.run_frames(100);
    aircraft.clear_filters();
    aircraft.wait_until(300, |aircraft| aircraft.history.get_state("cut").is_some_and(CommandState::is_final));
    assert_eq!(aircraft.history.get_state("cut"), Some(CommandState::Executed));
}

#[test]
fn p2_cancellation_in_an_unread_log_holds_for_the_same_boot() {
    check_cancellation_in_unread_log(false);
}

#[test]
fn closed_setpoint_that_no_controller_can_store_does_not_narrow_the_envelope() {
    let mut aircraft = Aircraft::start_flying();
    aircraft.drop_packets(|packet| matches!(packet.message, Message::RecordsHeld(_)));
    aircraft.drop_packets(
        |packet| matches!(&packet.message, Message::Uplink { command, .. } if command.body.spec.id.as_str() == "climb"),
    );
    aircraft.submit_command("climb", reference::SET_ALTITUDE, Some(9000.0), 500);
    aircraft.wait_for_state("climb", CommandState::Unknown, 300);
    aircraft.submit_command("slow", reference::SET_AIRSPEED, Some(110.0), 10_000);
    aircraft.wait_for_state("slow", CommandState::Executed, 20);
}
