//! P2: what a gateway may conclude from a stale or empty journal.

use gerrow_protocol::message::Message;
use gerrow_protocol::uplink::CommandRecord;
use gerrow_record::{CommandAction, CommandState, Event, FRAME_NS, Note, Process, Sequence, Topology};

use crate::harness::*;

/// Returns an aircraft that has executed `cargo`, and whose cargo actuator has since lost its disk.
fn execute_and_erase_actuator() -> Aircraft {
    let mut aircraft = Aircraft::start_flying();
    aircraft.release_cargo("cargo");
    aircraft.wait_for_state("cargo", CommandState::Executed, 10);
    aircraft.run_frames(5);
    aircraft.restart_process(Process::CARGO, Disk::Empty);
    aircraft
}

fn drop_log_pages(aircraft: &mut Aircraft, senders: &'static [Process]) {
    aircraft.drop_packets(|packet| senders.contains(&packet.sender) && matches!(packet.message, Message::LogPage(_)));
}

/// Returns the state that `cargo` reaches.
fn restart_gateway_with_cargo_queued(aircraft: &mut Aircraft) -> Option<CommandState> {
    aircraft.history.journal[0] = CommandRecord::new(aircraft.history.journal[0].spec.clone(), Some(10_000));
    aircraft.restart_process(Process::GATEWAY, Disk::Keep);
    aircraft.run_frames(200);
    aircraft.history.get_state("cargo")
}

#[test]
fn p2_executed_command_that_a_stale_journal_shows_as_queued_is_not_refused() {
    for (disk, expected) in [(Disk::Keep, CommandState::Executed), (Disk::Empty, CommandState::Unknown)] {
        let mut aircraft = execute_and_erase_actuator();
        Process::CONTROLLERS.into_iter().for_each(|controller| aircraft.restart_process(controller, disk));
        assert_eq!(restart_gateway_with_cargo_queued(&mut aircraft), Some(expected));
    }
    for erased in Process::CONTROLLERS {
        let mut aircraft = execute_and_erase_actuator();
        aircraft.drop_packets(move |packet| packet.receiver == erased && Process::CONTROLLERS.contains(&packet.sender));
        aircraft.restart_process(erased, Disk::Empty);
        assert_eq!(restart_gateway_with_cargo_queued(&mut aircraft), Some(CommandState::Executed));
    }
}

#[test]
fn p2_gateway_without_a_controller_log_does_not_sign_a_resubmitted_id() {
    let mut aircraft = execute_and_erase_actuator();
    drop_log_pages(&mut aircraft, &Process::CONTROLLERS);
    aircraft.restart_process(Process::GATEWAY, Disk::Empty);
    aircraft.release_cargo("cargo");
    aircraft.run_frames(250);
    aircraft.clear_filters();
    aircraft.wait_for_state("cargo", CommandState::Executed, 50);
    assert_eq!(aircraft.history.discrete_actuation_count, 1);
}

#[test]
fn p2_timeout_for_the_second_controller_log_does_not_run_during_a_link_outage() {
    let mut aircraft = execute_and_erase_actuator();
    // Only the second controller's disk holds the ID.
    aircraft
        .drop_packets(|packet| packet.receiver == Process::CONTROLLERS[0] && packet.sender == Process::CONTROLLERS[1]);
    aircraft.restart_process(Process::CONTROLLERS[0], Disk::Empty);
    let outage_end_ns = aircraft.get_frame_time_ns() + 3000 * MILLISECOND_NS;
    aircraft.drop_packets(move |packet| {
        let extra_ns = if packet.sender == Process::CONTROLLERS[1] { 600 * MILLISECOND_NS } else { 0 };
        matches!(packet.message, Message::LogPage(_)) && packet.sent_ns < outage_end_ns + extra_ns
    });
    aircraft.restart_process(Process::GATEWAY, Disk::Empty);
    aircraft.run_frames(150);
    aircraft.release_cargo("cargo");
    aircraft.wait_for_state("cargo", CommandState::Executed, 50);
    assert_eq!(aircraft.history.discrete_actuation_count, 1);
}

#[test]
fn p2_import_without_a_controller_log_does_not_hide_that_log_from_the_next_boot() {
    let mut aircraft = execute_and_erase_actuator();
    // `surfaces` holds a sequence number above that of `cargo`.
    aircraft.set_altitude("climb", 3500.0);
    aircraft.wait_for_state("climb", CommandState::Executed, 50);
    drop_log_pages(&mut aircraft, &Process::CONTROLLERS);
    aircraft.restart_process(Process::GATEWAY, Disk::Empty);
    aircraft.run_frames(150);
    aircraft.clear_filters();
    aircraft.restart_process(Process::GATEWAY, Disk::Keep);
    aircraft.run_frames(50);
    aircraft.release_cargo("cargo");
    aircraft.wait_for_state("cargo", CommandState::Executed, 50);
    assert_eq!(aircraft.history.discrete_actuation_count, 1);
}

#[test]
fn p2_typed_id_waits_for_the_log_of_a_dead_controller_and_a_setpoint_does_not() {
    let mut aircraft = Aircraft::start_flying();
    aircraft.kill_process(Process::CONTROLLERS[1]);
    aircraft.kill_process(Process::CARGO);
    aircraft.restart_process(Process::GATEWAY, Disk::Keep);
    aircraft.run_frames(200);
    aircraft.restart_process(Process::CARGO, Disk::Keep);
    aircraft.run_frames(25);
    aircraft.set_altitude("climb", 3500.0);
    aircraft.wait_for_state("climb", CommandState::Executed, 10);
    aircraft.release_cargo("cargo");
    aircraft.run_frames(200);
    assert_eq!(aircraft.history.get_state("cargo"), Some(CommandState::Queued));
    aircraft.restart_process(Process::CONTROLLERS[1], Disk::Keep);
    aircraft.wait_for_state("cargo", CommandState::Executed, 25);
}

#[test]
fn p2_higher_numbers_of_an_earlier_boot_do_not_close_new_commands() {
    let mut aircraft = Aircraft::start_flying();
    // The first boot numbers from a higher frame than the second, as when the aircraft's time has gone back.
    for first_sequence in [Sequence(1 << 60), Sequence(0)] {
        aircraft.first_sequence = first_sequence;
        aircraft.restart_process(Process::GATEWAY, Disk::Empty);
        let id = first_sequence.0.to_string();
        aircraft.release_cargo(&id);
        aircraft.wait_for_state(&id, CommandState::Executed, 100);
    }
}

#[test]
fn p2_closure_under_an_old_sequence_number_does_not_hide_the_execution_under_a_new_one() {
    const CLOSURE_HOLDER: Process = Process::CONTROLLERS[1];
    for is_journal_empty in [false, true] {
        let mut aircraft = Aircraft::start_flying();
        aircraft.drop_packets(|packet| match packet.message {
            Message::Uplink { .. } => true,
            Message::Entry(_) | Message::LogPage(_) => packet.receiver != CLOSURE_HOLDER,
            _ => false,
        });
        aircraft.submit_command("cargo", CommandAction::ReleaseCargo, None, 200);
        aircraft.run_frames(20);
        assert_eq!(aircraft.history.count_notes(Note::CommandClosed), 1);
        let stale_journal = aircraft.history.journal.clone();

        // While the only process with the closure hides it, the ID is signed again and executes.
        aircraft.clear_filters();
        aircraft.rewrite_packets(|packet| {
            if let Message::LogPage(page) = &mut packet.message {
                page.entries.retain(|_| packet.sender != CLOSURE_HOLDER);
            }
        });
        aircraft.restart_process(Process::CARGO, Disk::Empty);
        aircraft.restart_process(Process::GATEWAY, Disk::Empty);
        aircraft.release_cargo("cargo");
        aircraft.wait_for_state("cargo", CommandState::Executed, 200);

        aircraft.kill_process(Process::GATEWAY);
        aircraft.clear_filters();
        aircraft.restart_process(CLOSURE_HOLDER, Disk::Keep);
        aircraft.restart_process(Process::CARGO, Disk::Empty);
        aircraft.run_frames(20);
        // The answer to the gateway's inquiry, which is the closure, overtakes the logs.
        aircraft.rewrite_packets(|packet| {
            packet.delay_ns += if matches!(packet.message, Message::LogPage(_)) { 5 * FRAME_NS } else { 0 }
        });
        aircraft.history.journal = if is_journal_empty { Vec::new() } else { stale_journal };
        aircraft.restart_process(Process::GATEWAY, Disk::Keep);
        aircraft.wait_for_state("cargo", CommandState::Executed, 200);
    }
}

#[test]
fn p2_reordered_log_pages_do_not_delay_the_catch_up() {
    let count_catch_up_frames = |max_jitter_ns: u64| {
        let mut aircraft = Aircraft::start_flying();
        (0..100).for_each(|index| aircraft.set_altitude(&index.to_string(), 3000.0 + index as f32));
        aircraft.wait_for_state("99", CommandState::Executed, 200);
        aircraft.rewrite_packets(move |packet| {
            if let Message::LogPage(page) = &packet.message {
                packet.delay_ns += (hash_integer(page.after.change_number) % (max_jitter_ns + 1)) as i64;
            }
        });
        aircraft.restart_process(Process::GATEWAY, Disk::Empty);
        aircraft.wait_until(1000, |aircraft| aircraft.history.journal.len() == 100)
    };
    let [ordered_count, reordered_count] = [0, HOP_NS as u64].map(count_catch_up_frames);
    assert!(reordered_count <= ordered_count + 1, "{reordered_count} frames; {ordered_count} in order");
}

/// Restarts every process on an empty disk, and calls `submit_retry` while all are down. The devices keep their state.
fn retry_after_loss_of_all_disks(aircraft: &mut Aircraft, submit_retry: impl FnOnce(&mut Aircraft)) {
    Topology::ONE_LANE.iter_peers().for_each(|process| aircraft.kill_process(process));
    submit_retry(aircraft);
    aircraft.run_frames(25);
    Topology::ONE_LANE.iter_onboard().for_each(|process| aircraft.restart_process(process, Disk::Empty));
    aircraft.run_frames(50);
    aircraft.restart_process(Process::GATEWAY, Disk::Empty);
}

#[test]
fn p2_retry_of_a_setpoint_does_not_execute_again_after_every_copy_of_its_outcome_is_lost() {
    let mut aircraft = Aircraft::start_flying();
    aircraft.set_altitude("climb", 3500.0);
    aircraft.wait_for_state("climb", CommandState::Executed, 10);
    retry_after_loss_of_all_disks(&mut aircraft, |aircraft| aircraft.set_altitude("climb", 3500.0));
    aircraft.run_frames(650);
    assert_eq!(aircraft.history.count_events(|event| matches!(event, Event::Executed { .. })), 1);
    assert_eq!(aircraft.history.get_state("climb"), Some(CommandState::Unknown));
}

#[test]
fn p2_retry_of_a_refused_command_does_not_execute_after_every_copy_of_its_outcome_is_lost() {
    let mut aircraft = Aircraft::start_flying();
    aircraft.submit_command("cargo", CommandAction::ReleaseCargo, None, 0);
    aircraft.wait_for_state("cargo", CommandState::Refused, 50);
    retry_after_loss_of_all_disks(&mut aircraft, |aircraft| aircraft.release_cargo("cargo"));
    aircraft.run_frames(650);
    assert_eq!(aircraft.history.discrete_actuation_count, 0);
    assert_eq!(aircraft.history.get_state("cargo"), Some(CommandState::Unknown));
}

#[test]
fn p3_second_boot_on_a_stale_journal_does_not_resume_an_overtaken_command() {
    let mut aircraft = Aircraft::start_flying();
    aircraft.restart_process(Process::GATEWAY, Disk::Keep);
    aircraft.set_altitude("earlier", 3500.0);
    aircraft.run_frames(2);
    assert_eq!(aircraft.history.get_state("earlier"), Some(CommandState::Queued));
    let stale_journal = aircraft.history.journal.clone();
    aircraft.restart_process(Process::GATEWAY, Disk::Empty);
    aircraft.set_altitude("later", 2500.0);
    aircraft.wait_for_state("later", CommandState::Executed, 150);
    aircraft.run_frames(10);

    // The first boot on the stale journal imports `later`, and ends before it has settled `earlier`.
    aircraft.history.journal = stale_journal;
    aircraft.restart_process(Process::GATEWAY, Disk::Keep);
    aircraft.wait_for_state("later", CommandState::Executed, 150);
    aircraft.restart_process(Process::GATEWAY, Disk::Keep);
    aircraft.run_frames(650);
    assert_eq!(aircraft.history.list_executed_ids(), ["later"]);
}
