//! P2: what a controller knows from its disk alone.

use gerrow_protocol::message::Message;
use gerrow_record::{CommandState, Process, reference};
use gerrow_uplink::Health;

use crate::harness::*;
use crate::id_memory::refuse_commands;

const CONTROLLER: Process = Process::CONTROLLERS[0];

/// Returns an aircraft that has executed `climb`, and then refused `refusal_count` setpoints.
fn store_history(refusal_count: usize) -> Aircraft {
    let mut aircraft = Aircraft::start_flying();
    aircraft.set_altitude("climb", 3500.0);
    aircraft.wait_for_state("climb", CommandState::Executed, 10);
    refuse_commands(&mut aircraft, reference::SET_HEADING, refusal_count);
    aircraft.run_frames(100);
    aircraft
}

/// Retries `climb` at a gateway with an empty journal, which only [`CONTROLLER`] can refill.
fn assert_history_is_fetched(aircraft: &mut Aircraft, refusal_count: usize) {
    aircraft.restart_process(Process::CONTROLLERS[1], Disk::Empty);
    aircraft.restart_process(Process::GATEWAY, Disk::Empty);
    aircraft.set_altitude("climb", 3500.0);
    aircraft.wait_for_state("climb", CommandState::Executed, 600);
    assert_eq!(aircraft.history.list_executed_ids(), ["climb"]);
    assert_eq!(aircraft.history.journal.len(), refusal_count + 1);
}

fn wait_for_refill(aircraft: &mut Aircraft) {
    aircraft.run_frames(100);
    aircraft
        .wait_until(1000, |aircraft| aircraft.get_status().processes[CONTROLLER.get_index()].health == Health::Healthy);
}

#[test]
fn p2_controller_gives_back_a_long_history_of_setpoints_from_its_own_disk_or_a_refill() {
    const REFUSAL_COUNT: usize = 13_000;
    for disk in [Disk::Keep, Disk::Empty] {
        let mut aircraft = store_history(REFUSAL_COUNT);
        aircraft.restart_process(CONTROLLER, disk);
        wait_for_refill(&mut aircraft);
        assert_history_is_fetched(&mut aircraft, REFUSAL_COUNT);
    }
}

#[test]
fn p2_controller_refills_the_records_of_a_lost_segment() {
    const REFUSAL_COUNT: usize = 9000;
    let mut aircraft = store_history(REFUSAL_COUNT);
    aircraft.kill_process(CONTROLLER);
    let disk = &mut aircraft.get_host(CONTROLLER).disk;
    // Each refusal has two records.
    assert!(disk.read_entries().len() < 2 * REFUSAL_COUNT, "the file was not rotated");
    disk.replace_entries(disk.read_entries());
    aircraft.restart_process(CONTROLLER, Disk::Keep);
    aircraft.run_frames(600);
    assert_history_is_fetched(&mut aircraft, REFUSAL_COUNT);
}

#[test]
fn p2_old_backup_neither_hides_an_evicted_receipt_nor_has_the_history_copied_again() {
    let mut aircraft = Aircraft::start_flying();
    aircraft.release_cargo("cargo");
    let backup = aircraft.back_up_journal();
    aircraft.wait_for_state("cargo", CommandState::Executed, 10);
    refuse_commands(&mut aircraft, reference::RELEASE_CARGO, 1000);
    aircraft.run_frames(100);
    let write_count = aircraft.get_host(CONTROLLER).disk.count_writes();
    // The gateway sends the controllers its head, which is the release without its receipt.
    aircraft.restore_journal(backup);
    aircraft.drop_packets(|packet| packet.sender == Process::CARGO && matches!(packet.message, Message::Entry(_)));
    aircraft.traffic.clear();
    aircraft.wait_for_state("cargo", CommandState::Executed, 200);
    aircraft.run_frames(200);
    assert!(!aircraft.traffic.iter().any(|packet| matches!(packet.message, Message::Denial(_))));
    let new_write_count = aircraft.get_host(CONTROLLER).disk.count_writes() - write_count;
    assert!(new_write_count < 20, "{new_write_count} writes");
    assert_eq!(aircraft.get_status().gaps, []);
}

#[test]
fn p2_refusal_is_final_only_once_a_controller_s_disk_has_it() {
    let mut aircraft = Aircraft::start_flying();
    aircraft.run_frames(100);
    Process::CONTROLLERS.into_iter().for_each(|process| aircraft.get_host(process).fsync_ns = 500 * MILLISECOND_NS);
    aircraft.submit_command("cargo", reference::RELEASE_CARGO, None, 0);
    aircraft.wait_for_state("cargo", CommandState::Refused, 100);
    // The aircraft loses power, and the devices and the gateway their disks.
    aircraft.world.restart_discrete_devices(Some(Default::default()));
    Process::CONTROLLERS.into_iter().for_each(|process| aircraft.restart_process(process, Disk::Keep));
    aircraft.restart_process(Process::GATEWAY, Disk::Empty);
    aircraft.release_cargo("cargo");
    aircraft.run_frames(300);
    assert_eq!(aircraft.history.get_state("cargo"), Some(CommandState::Refused));
}

#[test]
fn p2_controller_that_starts_with_an_empty_journal_is_healthy_only_after_its_refill() {
    for refusal_count in [300, 6000] {
        let mut aircraft = store_history(refusal_count);
        [Process::GATEWAY, CONTROLLER].into_iter().for_each(|process| aircraft.restart_process(process, Disk::Empty));
        aircraft.wait_until(1000, |aircraft| {
            let status = aircraft.get_status();
            status.gaps.is_empty() && status.processes[CONTROLLER.get_index()].health == Health::Healthy
        });
        assert_history_is_fetched(&mut aircraft, refusal_count);
    }
}

#[test]
fn p2_controller_is_starting_while_it_refills_an_old_segment() {
    const REFUSAL_COUNT: usize = 13_000;
    let mut aircraft = store_history(REFUSAL_COUNT);
    aircraft.kill_process(CONTROLLER);
    let disk = &mut aircraft.get_host(CONTROLLER).disk;
    disk.replace_entries(disk.read_entries());
    aircraft.restart_process(CONTROLLER, Disk::Keep);
    // The scrub has not reached the lost segment by then.
    aircraft.run_frames(100);
    for expected in [Health::Starting, Health::Healthy] {
        aircraft
            .wait_until(1000, |aircraft| aircraft.get_status().processes[CONTROLLER.get_index()].health == expected);
    }
    assert_history_is_fetched(&mut aircraft, REFUSAL_COUNT);
}

#[test]
fn p2_controller_without_an_old_segment_is_first_healthy_after_its_refill() {
    const REFUSAL_COUNT: usize = 13_000;
    let mut aircraft = store_history(REFUSAL_COUNT);
    let wait_for_health = |aircraft: &mut Aircraft, expected| {
        aircraft
            .wait_until(2000, |aircraft| aircraft.get_status().processes[CONTROLLER.get_index()].health == expected);
    };
    aircraft.kill_process(CONTROLLER);
    wait_for_health(&mut aircraft, Health::Silent);
    let disk = &mut aircraft.get_host(CONTROLLER).disk;
    disk.replace_entries(disk.read_entries());
    aircraft.restart_process(CONTROLLER, Disk::Keep);
    wait_for_health(&mut aircraft, Health::Healthy);
    assert_history_is_fetched(&mut aircraft, REFUSAL_COUNT);
}
