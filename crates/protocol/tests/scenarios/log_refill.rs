//! P2: what the controllers' logs prove while, and after, the gateway refills them.

use gerrow_protocol::message::Message;
use gerrow_record::{CommandAction, CommandState, Event, Process};

use crate::harness::*;

/// Returns an aircraft that has executed `cargo-N` and `climb-N` for each N below 200.
fn execute_commands() -> Aircraft {
    let mut aircraft = Aircraft::start_flying();
    for index in 0..200 {
        aircraft.release_cargo(&format!("cargo-{index}"));
        aircraft.set_altitude(&format!("climb-{index}"), 3500.0);
        aircraft.run_frames(3);
    }
    aircraft.run_frames(10);
    aircraft
}

fn erase_logs(aircraft: &mut Aircraft) {
    for process in Process::CONTROLLERS.into_iter().chain([Process::CARGO]) {
        aircraft.restart_process(process, Disk::Empty);
    }
}

/// Returns an aircraft whose logs have only the journal's first and last records.
fn start_refill() -> Aircraft {
    let mut aircraft = execute_commands();
    erase_logs(&mut aircraft);
    aircraft.run_frames(10);
    aircraft.release_cargo("last-cargo");
    aircraft.set_altitude("last-climb", 3000.0);
    aircraft.wait_for_state("last-climb", CommandState::Executed, 10);
    aircraft.kill_process(Process::GATEWAY);
    aircraft.restart_process(Process::CARGO, Disk::Empty);
    aircraft.run_frames(100);
    aircraft
}

#[test]
fn p2_stale_journal_that_ends_after_a_partial_refill_proves_no_id_new() {
    for restarted in [&[][..], &Process::CONTROLLERS] {
        let mut aircraft = start_refill();
        restarted.iter().for_each(|&controller| aircraft.restart_process(controller, Disk::Keep));
        aircraft.history.journal.truncate(240);
        for index in [125, 126] {
            aircraft.restart_process(Process::GATEWAY, Disk::Keep);
            let ids = [format!("cargo-{index}"), format!("climb-{index}")];
            aircraft.release_cargo(&ids[0]);
            aircraft.set_altitude(&ids[1], 3500.0);
            aircraft.run_frames(650);
            assert_eq!(ids.map(|id| aircraft.history.get_state(&id)), [Some(CommandState::Unknown); 2]);
            let generated_id = format!("generated-{index}");
            aircraft.submit_new_id(&generated_id, CommandAction::ReleaseCargo);
            aircraft.wait_for_state(&generated_id, CommandState::Executed, 10);
            erase_logs(&mut aircraft);
            aircraft.run_frames(150);
        }
    }
}

#[test]
fn p2_kept_journal_completes_a_partial_refill() {
    let mut aircraft = start_refill();
    for (id, disk) in [("first", Disk::Keep), ("second", Disk::Empty)] {
        aircraft.restart_process(Process::GATEWAY, disk);
        aircraft.release_cargo(id);
        aircraft.wait_for_state(id, CommandState::Executed, 150);
        aircraft.run_frames(50);
    }
}

#[test]
fn p2_kept_journal_that_was_written_while_an_actuator_was_down_completes_a_partial_refill() {
    let mut aircraft = execute_commands();
    aircraft.kill_process(Process::CARGO);
    aircraft.restart_process(Process::GATEWAY, Disk::Keep);
    aircraft.set_altitude("last-climb", 3000.0);
    aircraft.wait_for_state("last-climb", CommandState::Executed, 200);
    Process::CONTROLLERS.into_iter().for_each(|controller| aircraft.restart_process(controller, Disk::Empty));
    aircraft.run_frames(30);
    aircraft.restart_process(Process::GATEWAY, Disk::Keep);
    aircraft.restart_process(Process::CARGO, Disk::Keep);
    aircraft.release_cargo("typed");
    aircraft.wait_for_state("typed", CommandState::Executed, 150);
}

#[test]
fn p2_copy_of_the_other_controllers_complete_log_proves_an_id_new() {
    let mut aircraft = execute_commands();
    aircraft.drop_packets(|packet| packet.sender == Process::GATEWAY && has_journal_records(packet));
    for controller in Process::CONTROLLERS {
        aircraft.restart_process(controller, Disk::Empty);
        aircraft.run_frames(50);
    }
    aircraft.restart_process(Process::GATEWAY, Disk::Empty);
    aircraft.release_cargo("typed");
    aircraft.wait_for_state("typed", CommandState::Executed, 150);
}

fn has_journal_records(packet: &Packet) -> bool {
    matches!(&packet.message, Message::JournalEntries(message) if !message.entries.is_empty())
}

#[test]
fn p2_gap_outlives_the_disks_that_held_its_marker() {
    let mut aircraft = Aircraft::start_flying();
    aircraft.release_cargo("old");
    aircraft.run_frames(20);
    erase_logs(&mut aircraft);
    aircraft.restart_process(Process::GATEWAY, Disk::Empty);
    aircraft.submit_new_id("generated", CommandAction::ReleaseCargo);
    aircraft.wait_for_state("generated", CommandState::Executed, 100);
    aircraft.run_frames(20);
    erase_logs(&mut aircraft);
    aircraft.run_frames(50);
    aircraft.restart_process(Process::GATEWAY, Disk::Keep);
    aircraft.release_cargo("old");
    aircraft.run_frames(650);
    assert_eq!(aircraft.history.get_state("old"), Some(CommandState::Unknown));
    assert_eq!(aircraft.history.list_executed_ids(), ["old", "generated"]);
}

#[test]
fn controller_records_no_confirmation_for_the_entries_that_it_copies() {
    let mut aircraft = execute_commands();
    let is_confirmation = |event: &Event| matches!(event, Event::Confirmed { id: Some(_), .. });
    let expected_count = aircraft.history.count_events(is_confirmation);
    assert!(expected_count >= 400);
    aircraft.restart_process(Process::CONTROLLERS[0], Disk::Empty);
    aircraft.run_frames(100);
    assert!(aircraft.get_host(Process::CONTROLLERS[0]).disk.read_entries().len() >= 400);
    assert_eq!(aircraft.history.count_events(is_confirmation), expected_count);
}
