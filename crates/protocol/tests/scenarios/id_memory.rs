//! P2: an ID and its outcome outlive the loss of any one machine's disks.

use gerrow_protocol::decode_stored_entry;
use gerrow_protocol::message::{Command, JournalEntries, LogEntry, Message, Outcome, SignedCommand};
use gerrow_protocol::uplink::CommandRecord;
use gerrow_protocol::v1::CommandRecordV1;
use gerrow_record::{CommandAction, CommandSpec, CommandState, Event, Note, Process, RejectionCause, Sequence};

use crate::harness::*;

const FIRST_CONTROLLER: Process = Process::CONTROLLERS[0];
const SECOND_CONTROLLER: Process = Process::CONTROLLERS[1];

/// Restarts the gateway, the first controller and the cargo actuator on empty disks, as when they share a machine.
fn replace_machine(aircraft: &mut Aircraft) {
    for process in [Process::GATEWAY, FIRST_CONTROLLER, Process::CARGO] {
        aircraft.restart_process(process, Disk::Empty);
    }
}

fn read_log(aircraft: &mut Aircraft, process: Process) -> Vec<LogEntry> {
    let stored = aircraft.get_host(process).disk.read_entries();
    stored.iter().filter_map(|bytes| decode_stored_entry(bytes)).map(|(entry, _)| entry).collect()
}

fn count_signatures(aircraft: &Aircraft) -> usize {
    aircraft.history.count_events(|event| matches!(event, Event::Signed { .. }))
}

/// Returns an aircraft that refused `cargo` while two channels were paused.
fn refuse_release() -> Aircraft {
    let mut aircraft = Aircraft::start_flying();
    [CHANNEL_A, CHANNEL_B].into_iter().for_each(|channel| aircraft.pause_process(channel, 3000 * MILLISECOND_NS));
    aircraft.run_frames(50);
    aircraft.release_cargo("cargo");
    aircraft.wait_for_state("cargo", CommandState::Refused, 60);
    aircraft.run_frames(100);
    aircraft
}

fn assert_release_stays_refused(aircraft: &mut Aircraft, expected: RejectionCause) {
    aircraft.release_cargo("cargo");
    aircraft.run_frames(200);
    let record = aircraft.history.find_record("cargo").unwrap();
    assert_eq!((record.state, record.reason.clone()), (CommandState::Refused, Some(expected.to_string())));
    assert_eq!(count_signatures(aircraft), 0);
}

/// Gives the first controller a refusal for each of `sequences`, with the sequence number as its ID.
fn log_refusals(aircraft: &mut Aircraft, action: CommandAction, sequences: std::ops::RangeInclusive<u64>) {
    let is_heartbeat =
        |packet: &Packet| packet.sender == FIRST_CONTROLLER && matches!(packet.message, Message::Heartbeat(_));
    let Message::Heartbeat(heartbeat) = aircraft.find_packet(is_heartbeat).message else { unreachable!() };
    let keys = get_keys(Process::GATEWAY);
    for sequence in sequences {
        let spec = CommandSpec { id: sequence.to_string().parse().unwrap(), action, value: None };
        let command = SignedCommand::new(keys, Command::create_tombstone(spec, Sequence(sequence)));
        let outcome = Outcome::Rejected { cause: RejectionCause::Cancelled, bound_frame: None };
        let entries = Box::new([LogEntry::sign_outcome(keys, command, outcome)].into_iter().collect());
        let message = Message::JournalEntries(JournalEntries {
            boot: heartbeat.boot,
            through: Sequence(0),
            coverage: Default::default(),
            entries,
        });
        aircraft.send_message(Process::GATEWAY, FIRST_CONTROLLER, message);
        aircraft.run_for(HOP_NS / 10);
    }
    aircraft.run_frames(2);
}

#[test]
fn p2_controller_fills_a_gap_in_its_log_without_a_restart_or_the_gateway() {
    let mut aircraft = Aircraft::start_flying();
    aircraft.drop_packets(|packet| packet.receiver == SECOND_CONTROLLER);
    aircraft.release_cargo("cargo");
    aircraft.wait_for_state("cargo", CommandState::Executed, 10);
    aircraft.run_frames(100);
    aircraft.kill_process(Process::GATEWAY);
    aircraft.clear_filters();
    aircraft.run_frames(40);
    replace_machine(&mut aircraft);
    aircraft.release_cargo("cargo");
    aircraft.wait_for_state("cargo", CommandState::Executed, 200);
    assert_eq!(count_signatures(&aircraft), 1);
}

#[test]
fn p2_id_without_proof_is_not_sent_and_ends_with_its_true_outcome() {
    let mut aircraft = Aircraft::start_flying();
    aircraft.release_cargo("old");
    aircraft.run_frames(20);
    aircraft.pause_process(SECOND_CONTROLLER, 8000 * MILLISECOND_NS);
    replace_machine(&mut aircraft);
    aircraft.release_cargo("old");
    aircraft.release_cargo("typed");
    aircraft.submit_new_id("generated", CommandAction::CutFuelValve);
    aircraft.wait_for_state("generated", CommandState::Executed, 150);
    aircraft.run_frames(150);
    for id in ["old", "typed"] {
        let record = aircraft.history.find_record(id).unwrap();
        assert_eq!(record.state, CommandState::Unknown);
        assert!(record.reason.as_ref().unwrap().starts_with(&format!("not sent: {}", RejectionCause::IdUnproven)));
    }
    aircraft.wait_for_state("typed", CommandState::Refused, 200);
    assert_eq!(aircraft.history.get_state("old"), Some(CommandState::Executed));
    assert_eq!(aircraft.history.list_executed_ids(), ["old", "generated"]);
}

#[test]
fn p2_device_keeps_an_id_from_executing_again_after_the_loss_of_every_log() {
    let mut aircraft = Aircraft::start_flying();
    aircraft.release_cargo("old");
    aircraft.run_frames(20);
    aircraft.restart_process(SECOND_CONTROLLER, Disk::Empty);
    replace_machine(&mut aircraft);
    aircraft.submit_new_id("generated", CommandAction::ReleaseCargo);
    aircraft.wait_for_state("generated", CommandState::Executed, 100);
    aircraft.run_frames(20);
    // Every log now has the device's latest command.
    [Process::GATEWAY, Process::CARGO].into_iter().for_each(|process| aircraft.restart_process(process, Disk::Keep));
    aircraft.release_cargo("old");
    aircraft.submit_command("cut", CommandAction::CutFuelValve, None, 10_000);
    aircraft.wait_for_state("old", CommandState::Unknown, 300);
    assert_eq!(aircraft.history.list_executed_ids(), ["old", "generated", "cut"]);
}

#[test]
fn p2_setpoint_that_only_the_lanes_remember_is_neither_refused_nor_repeated() {
    for disk in [Disk::Keep, Disk::Empty] {
        let mut aircraft = start_without_setpoint_caches();
        aircraft.set_altitude("climb", 3500.0);
        aircraft.run_frames(20);
        aircraft.history.journal[0] = CommandRecord::new(aircraft.history.journal[0].spec.clone(), Some(10_000));
        Process::CONTROLLERS.into_iter().for_each(|controller| aircraft.restart_process(controller, Disk::Empty));
        aircraft.restart_process(Process::GATEWAY, disk);
        aircraft.set_altitude("climb", 3500.0);
        aircraft.run_frames(650);
        assert_eq!(
            (aircraft.history.get_state("climb"), count_signatures(&aircraft)),
            (Some(CommandState::Unknown), 1)
        );
    }
}

fn start_without_setpoint_caches() -> Aircraft {
    let mut aircraft = Aircraft::start_flying();
    aircraft.drop_packets(|packet| packet.receiver.is_actuator() && matches!(packet.message, Message::Entry(_)));
    aircraft
}

#[test]
fn p2_setpoint_that_only_the_surface_remembers_stays_in_force() {
    let mut aircraft = Aircraft::start_flying();
    aircraft.set_altitude("climb", 3500.0);
    aircraft.run_frames(20);
    for process in Process::COMPUTERS.into_iter().chain([Process::SURFACES, Process::GATEWAY]) {
        aircraft.restart_process(process, Disk::Empty);
    }
    aircraft.wait_until(50, |aircraft| aircraft.is_flying());
    assert_eq!(aircraft.get_applied_record().setpoints.altitude_m, 3500.0);
}

fn empty_gateway_and_controllers(aircraft: &mut Aircraft) {
    for process in [FIRST_CONTROLLER, SECOND_CONTROLLER, Process::GATEWAY] {
        aircraft.restart_process(process, Disk::Empty);
    }
}

#[test]
fn p2_later_setpoint_does_not_hide_that_every_log_has_lost_one() {
    let mut aircraft = start_without_setpoint_caches();
    aircraft.set_altitude("old", 3500.0);
    aircraft.run_frames(20);
    empty_gateway_and_controllers(&mut aircraft);
    let spec =
        CommandSpec { id: "generated".parse().unwrap(), action: CommandAction::SetAltitude, value: Some(2500.0) };
    aircraft.submit_request(gerrow_harness::Request { spec, ttl_ms: 10_000, is_new_id: true });
    aircraft.wait_for_state("generated", CommandState::Executed, 120);
    aircraft.restart_process(Process::GATEWAY, Disk::Keep);
    aircraft.set_altitude("old", 3500.0);
    aircraft.run_frames(650);
    assert_eq!((aircraft.history.get_state("old"), count_signatures(&aircraft)), (Some(CommandState::Unknown), 2));
}

#[test]
fn p2_setpoint_that_a_stale_journal_holds_as_queued_needs_a_controller_that_has_run_since() {
    let mut aircraft = start_without_setpoint_caches();
    aircraft.set_altitude("climb", 3500.0);
    aircraft.run_frames(20);
    let record = &mut aircraft.history.journal[0];
    *record =
        CommandRecord { issued_at_ms: record.issued_at_ms, ..CommandRecord::new(record.spec.clone(), Some(10_000)) };
    for process in Process::COMPUTERS.into_iter().chain([Process::SURFACES]) {
        aircraft.restart_process(process, Disk::Empty);
    }
    aircraft.restart_process(Process::GATEWAY, Disk::Keep);
    aircraft.run_frames(650);
    assert_eq!((aircraft.history.get_state("climb"), count_signatures(&aircraft)), (Some(CommandState::Unknown), 1));
}

#[test]
fn p2_command_that_only_the_journal_has_is_no_gap() {
    let mut aircraft = Aircraft::new_stopped();
    aircraft.drop_packets(|packet| packet.sender == Process::CARGO && matches!(packet.message, Message::LogPage(_)));
    aircraft.start_all();
    aircraft.submit_new_id("generated", CommandAction::ReleaseCargo);
    aircraft.wait_for_state("generated", CommandState::Executed, 10);
    aircraft.restart_process(Process::CARGO, Disk::Empty);
    aircraft.clear_filters();
    aircraft.run_frames(50);
    aircraft.release_cargo("typed");
    aircraft.wait_for_state("typed", CommandState::Executed, 10);
}

#[test]
fn p2_refusal_outlives_the_disks_of_the_gateway_and_both_controllers() {
    let mut aircraft = refuse_release();
    empty_gateway_and_controllers(&mut aircraft);
    assert_release_stays_refused(&mut aircraft, RejectionCause::ChannelsDown);
}

#[test]
fn p2_refusal_outlives_a_power_loss_of_the_aircraft_during_a_slow_fsync() {
    let mut aircraft = Aircraft::start_flying();
    let log_holders = [FIRST_CONTROLLER, SECOND_CONTROLLER, Process::CARGO];
    log_holders.into_iter().for_each(|process| aircraft.get_host(process).fsync_ns = 1000 * MILLISECOND_NS);
    aircraft.submit_command("cargo", CommandAction::ReleaseCargo, None, 0);
    aircraft.wait_for_state("cargo", CommandState::Refused, 60);
    log_holders.into_iter().for_each(|process| aircraft.restart_process(process, Disk::Keep));
    aircraft.restart_process(Process::GATEWAY, Disk::Empty);
    assert_release_stays_refused(&mut aircraft, RejectionCause::ExpiredInQueue);
}

#[test]
fn p2_refusal_outlives_the_machine_of_the_gateway() {
    let mut aircraft = refuse_release();
    replace_machine(&mut aircraft);
    assert_release_stays_refused(&mut aircraft, RejectionCause::ChannelsDown);
}

#[test]
fn p2_gateway_refills_two_controllers_that_lost_their_disks_together() {
    let mut aircraft = refuse_release();
    Process::CONTROLLERS.into_iter().for_each(|controller| aircraft.restart_process(controller, Disk::Empty));
    aircraft.run_frames(25);
    replace_machine(&mut aircraft);
    assert_release_stays_refused(&mut aircraft, RejectionCause::ChannelsDown);
}

#[test]
fn p2_refusal_is_not_final_while_only_one_disk_has_it() {
    for (is_replicated, expected) in [(false, CommandState::Unknown), (true, CommandState::Refused)] {
        let mut aircraft = Aircraft::new_stopped();
        aircraft.is_journal_replicated = is_replicated;
        aircraft.start_all();
        aircraft.drop_packets(|packet| packet.involves_process(Process::GATEWAY));
        aircraft.run_frames(50);
        aircraft.submit_command("cargo", CommandAction::ReleaseCargo, None, 500);
        aircraft.run_frames(150);
        assert_eq!(aircraft.history.get_state("cargo"), Some(expected));
        aircraft.restart_process(Process::GATEWAY, Disk::Keep);
        aircraft.clear_filters();
        aircraft.run_frames(125);
        assert_eq!(aircraft.history.get_state("cargo"), Some(CommandState::Refused));
        aircraft.is_journal_replicated = false;
        replace_machine(&mut aircraft);
        assert_release_stays_refused(&mut aircraft, RejectionCause::AircraftUnreachable);
    }
}

#[test]
fn p2_long_log_is_copied_whole_without_a_missed_frame_and_read_again_only_from_its_end() {
    const ENTRY_COUNT: usize = 6000;
    let mut aircraft = Aircraft::start_flying();
    log_refusals(&mut aircraft, CommandAction::ReleaseCargo, 1..=ENTRY_COUNT as u64);
    assert_eq!(aircraft.run_frames(250), 0);
    assert_eq!(read_log(&mut aircraft, SECOND_CONTROLLER).len(), ENTRY_COUNT);
    replace_machine(&mut aircraft);
    aircraft.release_cargo("1");
    aircraft.release_cargo("cargo");
    aircraft.wait_for_state("cargo", CommandState::Executed, 250);
    assert_eq!(aircraft.history.get_state("1"), Some(CommandState::Refused));
    assert_eq!(aircraft.history.journal.len(), ENTRY_COUNT + 1);

    aircraft.traffic.clear();
    aircraft.restart_process(Process::GATEWAY, Disk::Keep);
    aircraft.wait_until(100, |aircraft| aircraft.get_status().accepts_commands);
    let has_entries = |packet: &Packet| matches!(&packet.message, Message::LogPage(page) if !page.entries.is_empty());
    assert!(!aircraft.traffic.iter().any(|packet| packet.receiver == Process::GATEWAY && has_entries(packet)));
}

#[test]
fn p2_logs_that_a_lost_journal_had_only_partly_refilled_prove_no_id_new() {
    let mut aircraft = start_without_setpoint_caches();
    for index in 0..200 {
        aircraft.release_cargo(&format!("cargo-{index}"));
        aircraft.set_altitude(&format!("climb-{index}"), 3500.0);
        aircraft.run_frames(3);
    }
    for process in [FIRST_CONTROLLER, SECOND_CONTROLLER, Process::CARGO] {
        aircraft.restart_process(process, Disk::Empty);
    }
    aircraft.run_frames(10);
    aircraft.release_cargo("last-cargo");
    aircraft.set_altitude("last-climb", 3000.0);
    aircraft.wait_for_state("last-climb", CommandState::Executed, 10);
    aircraft.run_frames(2);
    [Process::GATEWAY, Process::CARGO].into_iter().for_each(|process| aircraft.restart_process(process, Disk::Empty));
    aircraft.release_cargo("cargo-190");
    aircraft.set_altitude("climb-190", 3500.0);
    aircraft.run_frames(650);
    assert_eq!(["cargo-190", "climb-190"].map(|id| aircraft.history.get_state(id)), [Some(CommandState::Unknown); 2]);
}

#[test]
fn p2_slow_import_is_awaited_while_it_brings_new_commands() {
    let mut aircraft = Aircraft::start_flying();
    aircraft
        .drop_packets(|packet| packet.involves_process(FIRST_CONTROLLER) && packet.involves_process(SECOND_CONTROLLER));
    log_refusals(&mut aircraft, CommandAction::ReleaseCargo, 1..=4000);
    aircraft.rewrite_packets(|packet| {
        packet.delay_ns += i64::from(packet.receiver == Process::GATEWAY) * 90 * MILLISECOND_NS
    });
    aircraft.restart_process(Process::GATEWAY, Disk::Empty);
    aircraft.run_frames(260);
    assert!(aircraft.call_gateway(|uplink, _| uplink.is_importing_logs()) && !aircraft.get_status().accepts_commands);
    aircraft.wait_until(500, |aircraft| !aircraft.call_gateway(|uplink, _| uplink.is_importing_logs()));
    assert_eq!(aircraft.history.journal.len(), 4000);
}

#[test]
fn p2_compaction_drops_only_old_setpoints_and_keeps_what_it_cannot_decode() {
    let undecodable = vec![99, 1, 2, 3];
    let mut aircraft = Aircraft::new_stopped();
    aircraft.get_host(FIRST_CONTROLLER).disk.replace_entries(vec![undecodable.clone()]);
    aircraft.start_all();
    assert_eq!(aircraft.history.count_notes(Note::LogEntryUndecodable), 1);
    aircraft.kill_process(SECOND_CONTROLLER);
    log_refusals(&mut aircraft, CommandAction::ReleaseCargo, 1..=1);
    log_refusals(&mut aircraft, CommandAction::SetHeading, 2..=2);
    log_refusals(&mut aircraft, CommandAction::SetAltitude, 3..=25_000);
    let sequences: Vec<_> =
        read_log(&mut aircraft, FIRST_CONTROLLER).iter().map(|entry| entry.get_sequence().0).collect();
    assert!(sequences.len() < 5000 && sequences.starts_with(&[1, 2]));
    assert!(sequences.ends_with(&Vec::from_iter(25_001 - 4096..=25_000)));
    assert!(aircraft.get_host(FIRST_CONTROLLER).disk.read_entries().contains(&undecodable));
}

/// The fixture is a controller's log that version 1 wrote under the harness's keys.
#[test]
fn p2_version_1_log_is_verified_by_the_peer_and_imported_by_the_gateway() {
    let stored = postcard::from_bytes(include_bytes!("../../fixtures/controller-log-v1.postcard")).unwrap();
    let mut aircraft = Aircraft::new_stopped();
    aircraft.get_host(FIRST_CONTROLLER).disk.replace_entries(stored);
    aircraft.start_all();
    replace_machine(&mut aircraft);
    aircraft.run_frames(150);
    for (id, action) in [("cargo", CommandAction::ReleaseCargo), ("climb", CommandAction::SetAltitude)] {
        let record = aircraft.history.find_record(id).unwrap();
        assert_eq!((record.spec.action, record.state), (action, CommandState::Executed));
    }
    assert_eq!(aircraft.get_applied_record().setpoints.altitude_m, 3500.0);
}

#[test]
fn p2_version_1_refusal_is_copied_to_the_controllers() {
    // The ID, action 3, no value, no ttl_ms, state 4, and six empty fields.
    let stored: CommandRecordV1 = postcard::from_bytes(b"\x05cargo\x03\0\0\x04\0\0\0\0\0\0").unwrap();
    let mut aircraft = Aircraft::start_flying();
    aircraft.history.journal.push(stored.migrate_record(Some(1)));
    aircraft.restart_process(Process::GATEWAY, Disk::Keep);
    aircraft.run_frames(10);
    replace_machine(&mut aircraft);
    assert_release_stays_refused(&mut aircraft, RejectionCause::GatewayRestarted);
}

#[test]
fn p2_setpoint_is_restored_in_a_history_whose_frame_numbers_are_lower() {
    let mut aircraft = Aircraft::start_flying();
    aircraft.set_altitude("climb", 3500.0);
    aircraft.wait_for_state("climb", CommandState::Executed, 10);
    // The journal of a flight whose clock was 10 minutes ahead.
    let record = &mut aircraft.history.journal[0];
    record.executed_frame = record.executed_frame.map(|frame| frame + 30_000);
    aircraft.restart_process(Process::GATEWAY, Disk::Keep);
    for process in Process::COMPUTERS.into_iter().chain([Process::SURFACES]) {
        aircraft.restart_process(process, Disk::Empty);
    }
    aircraft.world.start_surface(gerrow_harness::SurfaceRestart::Empty);
    aircraft.run_frames(80);
    assert_ne!(aircraft.get_applied_record().setpoints.altitude_m, 3500.0);
    aircraft.wait_until(100, |aircraft| aircraft.get_applied_record().setpoints.altitude_m == 3500.0);
}
