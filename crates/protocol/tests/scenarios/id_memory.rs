//! P2: an ID and its outcome outlive the loss of all but one of the journal, the device and the controllers' logs.

use gerrow_harness::{Request, SurfaceRestart};
use gerrow_protocol::message::Message;
use gerrow_record::{CommandAction, CommandSpec, CommandState, Event, Process, RejectionCause, reference};
use gerrow_uplink::GapCause;

use crate::harness::*;

const FIRST_CONTROLLER: Process = Process::CONTROLLERS[0];
const SECOND_CONTROLLER: Process = Process::CONTROLLERS[1];

/// Restarts the gateway, the first controller, the cargo actuator and all devices on empty disks, as when they share a
/// machine.
pub fn replace_machine(aircraft: &mut Aircraft) {
    aircraft.world.restart_discrete_devices(Some(Default::default()));
    aircraft.world.start_surface(SurfaceRestart::Empty);
    for process in [Process::GATEWAY, FIRST_CONTROLLER, Process::CARGO] {
        aircraft.restart_process(process, Disk::Empty);
    }
}

fn erase_controllers(aircraft: &mut Aircraft) {
    Process::CONTROLLERS.into_iter().for_each(|controller| aircraft.restart_process(controller, Disk::Empty));
}

fn count_signatures(aircraft: &Aircraft, id: &str) -> usize {
    aircraft.history.count_events(|event| matches!(event, Event::Signed { spec, .. } if spec.id.as_str() == id))
}

fn has_missing_record(aircraft: &mut Aircraft, actuator: Process) -> bool {
    let gap = aircraft.find_gap(actuator);
    gap.is_some_and(|gap| {
        matches!(gap.cause, GapCause::MarkUnproven | GapCause::RecordMissing { .. }) && !gap.is_progressing
    })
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

pub fn assert_release_stays_refused(aircraft: &mut Aircraft, expected: RejectionCause) {
    aircraft.release_cargo("cargo");
    aircraft.run_frames(200);
    let record = aircraft.history.find_record("cargo").unwrap();
    assert_eq!((record.state, record.reason.clone()), (CommandState::Refused, Some(expected.to_string())));
    assert_eq!(count_signatures(aircraft, "cargo"), 0);
}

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

/// Has the gateway refuse `count` commands, whose IDs are their indexes.
pub fn refuse_commands(aircraft: &mut Aircraft, action: CommandAction, count: usize) {
    for index in 0..count {
        let spec = CommandSpec {
            id: index.to_string().parse().unwrap(),
            action,
            value: action.is_repeatable().then_some(100.0).into(),
        };
        aircraft.world.submit_command(Request { spec, table: None, ttl_ms: 0, is_new_id: true }, &mut aircraft.script);
        if index % 200 == 199 {
            // The gateway admits 500 requests a second.
            aircraft.run_frames(20);
            aircraft.traffic.clear();
        }
    }
    aircraft.run_frames(10);
}

#[test]
fn p2_every_outcome_outlives_the_machine_of_the_gateway_and_the_devices() {
    let mut aircraft = execute_commands();
    replace_machine(&mut aircraft);
    ["cargo-0", "cargo-199", "typed"].into_iter().for_each(|id| aircraft.release_cargo(id));
    aircraft.wait_for_state("typed", CommandState::Executed, 120);
    aircraft.run_frames(20);
    let is_executed = |id: String| aircraft.history.get_state(&id) == Some(CommandState::Executed);
    assert!((0..200).flat_map(|index| [format!("cargo-{index}"), format!("climb-{index}")]).all(is_executed));
    assert_eq!((aircraft.history.discrete_actuation_count, aircraft.get_status().gaps), (201, vec![]));
}

#[test]
fn p2_generated_id_that_forks_a_stale_chain_hides_no_execution_from_the_next_boot() {
    let mut aircraft = Aircraft::start_flying();
    let (journal, devices) = (aircraft.back_up_journal(), aircraft.world.back_up_discrete_devices());
    aircraft.release_cargo("old");
    aircraft.run_frames(10);
    aircraft.world.restart_discrete_devices(Some(devices));
    aircraft.restore_journal(journal);
    aircraft.drop_packets(|packet| matches!(packet.message, Message::Heads { .. }));
    aircraft.submit_new_id("generated", reference::RELEASE_CARGO);
    aircraft.wait_for_state("generated", CommandState::Executed, 100);
    aircraft.clear_filters();
    aircraft.wait_for_state("old", CommandState::Executed, 20);
    aircraft.run_frames(10);
    // Only the device's mark can now show that `old` exists.
    erase_controllers(&mut aircraft);
    aircraft.run_frames(50);
    aircraft.rewrite_packets(|packet| {
        if let Message::Heads { marks, .. } = &mut packet.message {
            marks.clear();
        }
    });
    aircraft.restart_process(Process::GATEWAY, Disk::Empty);
    aircraft.release_cargo("old");
    aircraft.wait_for_state("old", CommandState::Executed, 100);
    assert_eq!(aircraft.history.list_executed_ids(), ["old", "generated"]);
}

#[test]
fn p2_controller_that_hides_its_heads_does_not_outrun_the_one_that_has_them() {
    let mut aircraft = Aircraft::start_flying();
    aircraft.release_cargo("old");
    aircraft.run_frames(10);
    aircraft.rewrite_packets(|packet| {
        packet.delay_ns +=
            i64::from(packet.sender == SECOND_CONTROLLER && packet.receiver == Process::GATEWAY) * 300 * MILLISECOND_NS
    });
    replace_machine(&mut aircraft);
    aircraft.release_cargo("old");
    aircraft.wait_for_state("old", CommandState::Executed, 200);
    assert_eq!(count_signatures(&aircraft, "old"), 1);
}

#[test]
fn p2_slow_controller_is_awaited_for_a_refusal_that_the_proven_mark_has_not_reached() {
    let mut aircraft = Aircraft::start_with_replicas();
    aircraft.run_frames(200);
    let journal = aircraft.back_up_journal();
    aircraft.drop_packets(|packet| {
        matches!(packet.message, Message::MarkRequest { .. })
            || packet.receiver == FIRST_CONTROLLER && matches!(packet.message, Message::Records(_))
    });
    [CHANNEL_A, CHANNEL_B].into_iter().for_each(|channel| aircraft.pause_process(channel, 3000 * MILLISECOND_NS));
    aircraft.run_frames(50);
    aircraft.release_cargo("cargo");
    aircraft.wait_for_state("cargo", CommandState::Unknown, 160);
    aircraft.clear_filters();
    aircraft.rewrite_packets(|packet| {
        packet.delay_ns +=
            i64::from(packet.sender == SECOND_CONTROLLER && packet.receiver == Process::GATEWAY) * 300 * MILLISECOND_NS
    });
    aircraft.restore_journal(journal);
    assert_release_stays_refused(&mut aircraft, RejectionCause::ChannelsDown);
}

#[test]
fn p2_id_without_proof_is_not_stored_and_its_retry_gets_its_true_outcome() {
    let mut aircraft = Aircraft::start_flying();
    aircraft.release_cargo("old");
    aircraft.run_frames(20);
    aircraft.pause_process(SECOND_CONTROLLER, 8000 * MILLISECOND_NS);
    [Process::GATEWAY, FIRST_CONTROLLER].into_iter().for_each(|process| aircraft.restart_process(process, Disk::Empty));
    aircraft.submit_new_id("generated", reference::RELEASE_CARGO);
    aircraft.release_cargo("old");
    aircraft.wait_for_state("generated", CommandState::Executed, 100);
    aircraft.run_frames(200);
    let cause = aircraft.find_gap(Process::CARGO).map(|gap| gap.cause);
    assert!(
        matches!(cause, Some(GapCause::ControllerUnresponsive { .. })) && aircraft.history.find_record("old").is_none()
    );
    aircraft.wait_for_state("old", CommandState::Executed, 150);
    aircraft.release_cargo("typed");
    aircraft.wait_for_state("typed", CommandState::Executed, 10);
    assert_eq!(aircraft.history.list_executed_ids(), ["old", "generated", "typed"]);
}

#[test]
fn p2_mark_keeps_an_id_from_executing_again_until_an_operator_waives_the_gap() {
    for (action, ttl_ms) in
        [(reference::RELEASE_CARGO, 0), (reference::RELEASE_CARGO, 9000), (reference::SET_HEADING, 9000)]
    {
        let (mut aircraft, actuator) = (Aircraft::start_flying(), action.get_actuator());
        let submit = |aircraft: &mut Aircraft, id: &str, ttl_ms, is_new_id| {
            let spec =
                CommandSpec { id: id.parse().unwrap(), action, value: action.is_repeatable().then_some(90.0).into() };
            aircraft.submit_request(Request { spec, table: None, ttl_ms, is_new_id });
        };
        submit(&mut aircraft, "old", ttl_ms, false);
        aircraft.run_frames(20);
        // A later command hides the gap neither from a kept journal nor from the next empty one.
        for (id, disk) in [("first", Disk::Empty), ("second", Disk::Keep), ("third", Disk::Empty)] {
            erase_controllers(&mut aircraft);
            aircraft.restart_process(Process::GATEWAY, disk);
            submit(&mut aircraft, id, 9000, true);
            submit(&mut aircraft, "old", 9000, false);
            aircraft.wait_for_state(id, CommandState::Executed, 100);
            aircraft.wait_until(200, |aircraft| has_missing_record(aircraft, actuator));
            assert_eq!(
                (aircraft.history.get_state("old"), count_signatures(&aircraft, "old")),
                (None, usize::from(ttl_ms > 0))
            );
        }
        aircraft.run_frames(1);
        assert!(aircraft.call_gateway(|uplink, _| uplink.waive_gap(actuator)));
        aircraft.run_frames(20);
        aircraft.restart_process(Process::GATEWAY, Disk::Keep);
        submit(&mut aircraft, "typed", 9000, false);
        aircraft.wait_for_state("typed", CommandState::Executed, 100);
    }
}

#[test]
fn p2_refusal_outlives_the_machine_of_the_gateway() {
    let mut aircraft = refuse_release();
    replace_machine(&mut aircraft);
    assert_release_stays_refused(&mut aircraft, RejectionCause::ChannelsDown);
}

#[test]
fn p2_refused_id_is_not_signed_after_a_power_loss_of_the_aircraft_during_a_slow_fsync() {
    let mut aircraft = Aircraft::start_flying();
    Process::CONTROLLERS.into_iter().for_each(|process| aircraft.get_host(process).fsync_ns = 1000 * MILLISECOND_NS);
    aircraft.submit_command("cargo", reference::RELEASE_CARGO, None, 0);
    // The verdict arrives during the fsync of the refusal record, and needs the next one.
    aircraft.wait_for_state("cargo", CommandState::Refused, 110);
    aircraft.world.restart_discrete_devices(None);
    for process in [FIRST_CONTROLLER, SECOND_CONTROLLER, Process::CARGO] {
        aircraft.restart_process(process, Disk::Keep);
    }
    aircraft.restart_process(Process::GATEWAY, Disk::Empty);
    aircraft.release_cargo("cargo");
    aircraft.run_frames(650);
    let expected = (Some(CommandState::Refused), 0);
    assert_eq!((aircraft.history.get_state("cargo"), count_signatures(&aircraft, "cargo")), expected);
    assert_eq!(aircraft.find_gap(Process::CARGO), None);
}

#[test]
fn p2_device_that_lost_its_memory_earlier_answers_for_the_first_command_since_then() {
    let mut aircraft = Aircraft::start_flying();
    aircraft.world.restart_discrete_devices(Some(Default::default()));
    aircraft.run_frames(50);
    aircraft.drop_packets(|packet| matches!(packet.message, Message::CommandDelivery(_) | Message::Inquiry { .. }));
    aircraft.release_cargo("cargo");
    aircraft.run_frames(5);
    aircraft.restart_process(Process::CARGO, Disk::Keep);
    aircraft.clear_filters();
    aircraft.wait_for_state("cargo", CommandState::Executed, 200);
}

#[test]
fn p2_gateway_refills_two_controllers_that_lost_their_disks_together() {
    let mut aircraft = refuse_release();
    erase_controllers(&mut aircraft);
    aircraft.run_frames(25);
    replace_machine(&mut aircraft);
    assert_release_stays_refused(&mut aircraft, RejectionCause::ChannelsDown);
}

#[test]
fn p2_controller_gets_the_record_and_the_outcome_that_it_missed() {
    for misses_record in [false, true] {
        let mut aircraft = Aircraft::start_flying();
        aircraft.drop_packets(move |packet| {
            packet.receiver == SECOND_CONTROLLER && (misses_record || matches!(packet.message, Message::Entry(_)))
                || packet.sender == SECOND_CONTROLLER && matches!(packet.message, Message::Inquiry { .. })
        });
        aircraft.release_cargo("cargo");
        aircraft.run_frames(10);
        aircraft.clear_filters();
        aircraft.drop_packets(|packet| packet.sender == Process::CARGO && packet.receiver == SECOND_CONTROLLER);
        aircraft.run_frames(60);
        replace_machine(&mut aircraft);
        aircraft.wait_for_state("cargo", CommandState::Executed, 100);
    }
}

#[test]
fn p2_refusal_is_not_final_while_only_one_disk_has_it() {
    for is_replicated in [false, true] {
        let mut aircraft = Aircraft::new_stopped();
        aircraft.world.journal_generation = is_replicated.then_some(0);
        aircraft.start_all();
        aircraft.drop_packets(|packet| packet.involves_process(Process::GATEWAY));
        aircraft.run_frames(50);
        aircraft.submit_command("cargo", reference::RELEASE_CARGO, None, 500);
        aircraft.run_frames(150);
        assert_eq!(aircraft.history.get_state("cargo"), Some(CommandState::Unknown));
        aircraft.restart_process(Process::GATEWAY, Disk::Keep);
        aircraft.clear_filters();
        aircraft.run_frames(160);
        assert_eq!(aircraft.history.get_state("cargo"), Some(CommandState::Refused));
        replace_machine(&mut aircraft);
        assert_release_stays_refused(&mut aircraft, RejectionCause::AircraftUnreachable);
    }
}

#[test]
fn p2_logs_that_a_lost_journal_had_only_partly_refilled_prove_no_id_new_and_a_backup_fills_the_gap() {
    let mut aircraft = execute_commands();
    erase_controllers(&mut aircraft);
    aircraft.run_frames(15);
    let backup = aircraft.back_up_journal();
    aircraft.restart_process(Process::GATEWAY, Disk::Empty);
    aircraft.release_cargo("cargo-0");
    aircraft.set_altitude("climb-0", 3500.0);
    aircraft.run_frames(300);
    assert!(has_missing_record(&mut aircraft, Process::CARGO) && has_missing_record(&mut aircraft, Process::SURFACES));
    assert_eq!(["cargo-0", "climb-0"].map(|id| aircraft.history.get_state(id)), [None; 2]);
    aircraft.restore_journal(backup);
    for (id, disk) in [("first", Disk::Keep), ("second", Disk::Empty)] {
        aircraft.restart_process(Process::GATEWAY, disk);
        aircraft.release_cargo(id);
        aircraft.wait_for_state(id, CommandState::Executed, 150);
        aircraft.run_frames(100);
    }
}

#[test]
fn controller_records_no_confirmation_for_the_entries_of_a_refill() {
    let mut aircraft = execute_commands();
    let is_confirmation = |event: &Event| matches!(event, Event::Confirmed { id: Some(_), .. });
    let expected_count = aircraft.history.count_events(is_confirmation);
    assert!(expected_count >= 400);
    aircraft.restart_process(FIRST_CONTROLLER, Disk::Empty);
    assert_eq!(aircraft.run_frames(100), 0);
    assert!(aircraft.get_host(FIRST_CONTROLLER).disk.read_entries().len() >= 400);
    assert_eq!(aircraft.history.count_events(is_confirmation), expected_count);
}

#[test]
fn p2_generated_fuel_cut_waits_for_no_import_and_a_kept_journal_fetches_nothing() {
    const RECORD_COUNT: usize = 4000;
    let mut aircraft = Aircraft::start_flying();
    refuse_commands(&mut aircraft, reference::CUT_FUEL_VALVE, RECORD_COUNT);
    aircraft.rewrite_packets(|packet| {
        packet.delay_ns += i64::from(packet.receiver == Process::GATEWAY) * 90 * MILLISECOND_NS
    });
    aircraft.restart_process(Process::GATEWAY, Disk::Empty);
    aircraft.submit_new_id("generated", reference::CUT_FUEL_VALVE);
    aircraft.submit_command("0", reference::CUT_FUEL_VALVE, None, 10_000);
    aircraft.wait_for_state("generated", CommandState::Executed, 105);
    aircraft.run_frames(160);
    assert!(aircraft.find_gap(Process::FUEL).is_some_and(|gap| gap.is_progressing));
    aircraft.wait_until(500, |aircraft| aircraft.get_status().gaps.is_empty());
    assert_eq!(aircraft.history.journal.iter().filter(|row| row.state == CommandState::Refused).count(), RECORD_COUNT);

    aircraft.run_frames(20);
    aircraft.traffic.clear();
    aircraft.restart_process(Process::GATEWAY, Disk::Keep);
    aircraft.wait_until(100, |aircraft| aircraft.get_status().gaps.is_empty());
    let is_import =
        |packet: &Packet| packet.receiver == Process::GATEWAY && matches!(packet.message, Message::Records(_));
    assert!(!aircraft.traffic.iter().any(is_import));
}

#[test]
fn p2_setpoint_that_only_a_controller_remembers_is_acknowledged_and_restored() {
    let mut aircraft = Aircraft::start_flying();
    aircraft.set_altitude("climb", 3500.0);
    aircraft.run_frames(20);
    replace_machine(&mut aircraft);
    for process in Process::CHANNELS.into_iter().chain([Process::SURFACES]) {
        aircraft.restart_process(process, Disk::Empty);
    }
    aircraft.run_frames(80);
    assert_ne!(aircraft.get_applied_setpoints().altitude_m, 3500.0);
    aircraft.wait_for_state("climb", CommandState::Executed, 20);
    aircraft.wait_until(50, |aircraft| aircraft.get_applied_setpoints().altitude_m == 3500.0);
}

#[test]
fn p2_setpoint_that_only_the_surface_remembers_stays_in_force_and_is_neither_refused_nor_repeated() {
    let mut aircraft = Aircraft::start_flying();
    aircraft.set_altitude("climb", 3500.0);
    aircraft.run_frames(20);
    for process in Process::COMPUTERS.into_iter().chain([Process::SURFACES, Process::GATEWAY]) {
        aircraft.restart_process(process, Disk::Empty);
    }
    aircraft.wait_until(50, |aircraft| aircraft.is_flying());
    assert_eq!(aircraft.get_applied_setpoints().altitude_m, 3500.0);
    aircraft.set_altitude("climb", 3500.0);
    aircraft.run_frames(650);
    assert_eq!((aircraft.history.get_state("climb"), count_signatures(&aircraft, "climb")), (None, 1));
    assert!(has_missing_record(&mut aircraft, Process::SURFACES));
}

#[test]
fn p2_single_gateway_shows_a_refusal_only_once_a_controller_holds_it() {
    let mut aircraft = Aircraft::start_flying();
    aircraft.run_frames(100);
    aircraft.drop_packets(|packet| packet.sender == Process::GATEWAY && matches!(packet.message, Message::Records(_)));
    aircraft.submit_command("cargo", reference::RELEASE_CARGO, None, 0);
    aircraft.run_frames(50);
    assert_eq!(aircraft.history.get_state("cargo"), Some(CommandState::Queued));
    aircraft.clear_filters();
    aircraft.wait_for_state("cargo", CommandState::Refused, 40);
    replace_machine(&mut aircraft);
    assert_release_stays_refused(&mut aircraft, RejectionCause::ExpiredInQueue);
}

#[test]
fn p2_refusal_waits_under_1_s_for_a_controller_that_never_takes_it() {
    let mut aircraft = Aircraft::start_flying();
    aircraft.run_frames(100);
    aircraft.drop_packets(|packet| {
        packet.involves_process(SECOND_CONTROLLER) && matches!(packet.message, Message::Records(_))
    });
    aircraft.submit_command("cargo", reference::RELEASE_CARGO, None, 0);
    aircraft.run_frames(10);
    assert_eq!(aircraft.history.get_state("cargo"), Some(CommandState::Queued));
    aircraft.wait_for_state("cargo", CommandState::Refused, 40);
}

#[test]
fn p2_blank_device_needs_both_controllers_however_long_one_is_cut_off() {
    let mut aircraft = Aircraft::start_flying();
    aircraft.release_cargo("cargo");
    aircraft.run_frames(100);
    aircraft
        .drop_packets(|packet| packet.involves_process(Process::GATEWAY) && packet.involves_process(SECOND_CONTROLLER));
    replace_machine(&mut aircraft);
    aircraft.submit_new_id("generated", reference::RELEASE_CARGO);
    // The second boot reads the mark that the first has raised.
    for _ in 0..2 {
        aircraft.release_cargo("cargo");
        aircraft.run_frames(400);
        assert!(has_missing_record(&mut aircraft, Process::CARGO));
        aircraft.restart_process(Process::GATEWAY, Disk::Keep);
    }
    aircraft.clear_filters();
    aircraft.release_cargo("typed");
    aircraft.wait_for_state("typed", CommandState::Executed, 150);
    assert_eq!(aircraft.history.get_state("cargo"), Some(CommandState::Executed));
    assert_eq!(aircraft.history.list_executed_ids(), ["cargo", "generated", "typed"]);
}

#[test]
fn p2_gap_of_a_blank_device_ends_once_a_controller_stops_claiming_a_false_head() {
    let mut aircraft = Aircraft::start_flying();
    aircraft.release_cargo("cargo");
    aircraft.run_frames(100);
    aircraft.rewrite_packets(|packet| {
        if let (SECOND_CONTROLLER, Message::Heads { marks, .. }) = (packet.sender, &mut packet.message) {
            marks.iter_mut().for_each(|mark| mark.digest.0[0] ^= 1);
        }
    });
    replace_machine(&mut aircraft);
    aircraft.run_frames(400);
    assert!(has_missing_record(&mut aircraft, Process::CARGO));
    aircraft.clear_filters();
    aircraft.run_frames(300);
    assert!(aircraft.find_gap(Process::CARGO).is_none());
    assert_eq!(aircraft.history.get_state("cargo"), Some(CommandState::Executed));
}

#[test]
fn p2_stale_device_needs_both_controllers_until_a_closure_proves_its_mark() {
    let mut aircraft = Aircraft::start_flying();
    aircraft.run_frames(100);
    let (journal, devices) = (aircraft.back_up_journal(), aircraft.world.back_up_discrete_devices());
    aircraft.release_cargo("cargo");
    aircraft.run_frames(100);
    aircraft
        .drop_packets(|packet| packet.involves_process(Process::GATEWAY) && packet.involves_process(SECOND_CONTROLLER));
    aircraft.kill_process(Process::GATEWAY);
    aircraft.world.start_surface(SurfaceRestart::PowerLost { lost_count: 0 });
    aircraft.run_for(MILLISECOND_NS);
    aircraft.world.restart_discrete_devices(Some(devices));
    // A restart with current memory must not make the stale mark proven.
    aircraft.world.restart_discrete_devices(None);
    aircraft.restart_process(FIRST_CONTROLLER, Disk::Empty);
    aircraft.restore_journal(journal);
    aircraft.release_cargo("cargo");
    aircraft.run_frames(400);
    assert_eq!(aircraft.history.list_executed_ids(), ["cargo"]);
    assert!(has_missing_record(&mut aircraft, Process::CARGO));
    assert!(has_missing_record(&mut aircraft, Process::SURFACES));
    aircraft.clear_filters();
    aircraft.run_frames(100);
    assert!(aircraft.find_gap(Process::CARGO).is_none());
    aircraft.release_cargo("typed");
    aircraft.wait_for_state("typed", CommandState::Executed, 150);
    assert_eq!(aircraft.history.get_state("cargo"), Some(CommandState::Executed));

    aircraft.kill_process(SECOND_CONTROLLER);
    aircraft.restart_process(Process::GATEWAY, Disk::Keep);
    aircraft.run_frames(300);
    assert!(aircraft.find_gap(Process::CARGO).is_none() && aircraft.find_gap(Process::SURFACES).is_none());
    aircraft.release_cargo("one-controller");
    aircraft.wait_for_state("one-controller", CommandState::Executed, 150);
    assert_eq!(aircraft.history.list_executed_ids(), ["cargo", "typed", "one-controller"]);
}

#[test]
fn p2_gateway_that_has_read_one_controller_does_not_prove_a_mark_for_the_next() {
    for is_blank in [false, true] {
        let mut aircraft = Aircraft::start_flying();
        let (journal, devices) = (aircraft.back_up_journal(), aircraft.world.back_up_discrete_devices());
        aircraft.release_cargo("cargo");
        aircraft.run_frames(100);
        aircraft.drop_packets(|packet| {
            packet.involves_process(Process::GATEWAY) && packet.involves_process(SECOND_CONTROLLER)
        });
        aircraft.world.restart_discrete_devices(Some(if is_blank { Default::default() } else { devices }));
        aircraft.restart_process(FIRST_CONTROLLER, Disk::Empty);
        aircraft.restore_journal(journal);
        aircraft.submit_new_id("generated", reference::RELEASE_CARGO);
        aircraft.run_frames(700);
        // The gap is lost with this journal, so only the device can show it again.
        aircraft.restart_process(Process::GATEWAY, Disk::Empty);
        aircraft.release_cargo("cargo");
        aircraft.run_frames(400);
        assert_eq!(aircraft.history.list_executed_ids(), ["cargo", "generated"], "is_blank: {is_blank}");
        aircraft.clear_filters();
        aircraft.wait_for_state("cargo", CommandState::Executed, 150);
        aircraft.wait_until(10, |aircraft| aircraft.get_status().gaps.is_empty());
    }
}

#[test]
fn p2_refusal_waits_for_an_unheard_controller_while_the_aircraft_flies() {
    let mut aircraft = Aircraft::start_flying();
    aircraft.drop_packets(|packet| {
        packet.involves_process(Process::GATEWAY) && Process::CONTROLLERS.iter().any(|&c| packet.involves_process(c))
    });
    aircraft.run_frames(100);
    aircraft.submit_command("cargo", reference::RELEASE_CARGO, None, 0);
    aircraft.run_frames(150);
    assert_eq!(aircraft.history.get_state("cargo"), Some(CommandState::Unknown));
    aircraft.clear_filters();
    aircraft.wait_for_state("cargo", CommandState::Refused, 60);
    replace_machine(&mut aircraft);
    assert_release_stays_refused(&mut aircraft, RejectionCause::ExpiredInQueue);
}

/// Simulator seed 73668.
#[test]
fn p2_copies_of_a_burst_of_refusals_stay_below_the_burst_that_a_controller_mutes() {
    const MAX_BURST_DATAGRAMS: usize = 256;
    let mut aircraft = Aircraft::start_flying();
    aircraft.traffic.clear();
    for index in 0..800 {
        let spec = CommandSpec {
            id: format!("{index}").parse().unwrap(),
            action: reference::CUT_FUEL_VALVE,
            value: <_>::default(),
        };
        aircraft.world.submit_command(Request { spec, table: None, ttl_ms: 0, is_new_id: true }, &mut aircraft.script);
    }
    aircraft.wait_for_state("799", CommandState::Refused, 10);
    let is_copy = |packet: &&Packet| (packet.sender, packet.receiver) == (Process::GATEWAY, FIRST_CONTROLLER);
    let datagram_count = aircraft.traffic.iter().filter(is_copy).count();
    assert!(datagram_count < MAX_BURST_DATAGRAMS, "{datagram_count} datagrams");
}

#[test]
fn p2_closure_from_before_the_start_of_a_stale_device_does_not_prove_its_mark() {
    let mut aircraft = Aircraft::start_flying();
    aircraft.submit_command("refused", reference::RELEASE_CARGO, None, 0);
    aircraft.wait_for_state("refused", CommandState::Refused, 10);
    let closure = aircraft.find_packet(|packet| {
        packet.receiver == Process::CARGO && matches!(packet.message, Message::MarkRequest { .. })
    });
    let (journal, devices) = (aircraft.back_up_journal(), aircraft.world.back_up_discrete_devices());
    aircraft.release_cargo("cargo");
    aircraft.run_frames(5);
    aircraft
        .drop_packets(|packet| packet.involves_process(Process::GATEWAY) && packet.involves_process(SECOND_CONTROLLER));
    aircraft.world.restart_discrete_devices(Some(devices));
    aircraft.restart_process(FIRST_CONTROLLER, Disk::Empty);
    aircraft.restore_journal(journal);
    aircraft.send_packet(closure);
    aircraft.run_frames(2);
    aircraft.release_cargo("cargo");
    aircraft.run_frames(400);
    assert_eq!(aircraft.history.list_executed_ids(), ["cargo"]);
}

/// Returns an aircraft whose gateway has signed `climb`, which no channel has received.
fn sign_undelivered_setpoint() -> Aircraft {
    let mut aircraft = Aircraft::start_flying();
    aircraft.run_frames(100);
    aircraft.drop_packets(|packet| matches!(packet.message, Message::Uplink { .. }));
    aircraft.set_altitude("climb", 3500.0);
    aircraft.run_frames(2);
    aircraft
}

#[test]
fn p2_setpoint_of_a_stale_journal_is_not_refused_after_it_has_executed_in_a_forgotten_epoch() {
    let mut aircraft = sign_undelivered_setpoint();
    let journal = aircraft.back_up_journal();
    aircraft.world.start_surface(SurfaceRestart::Killed);
    aircraft.run_frames(50);
    aircraft.world.devices.surface_host.fsync_ns = 1000 * MILLISECOND_NS;
    aircraft.clear_filters();
    aircraft.wait_until(40, |aircraft| aircraft.get_applied_setpoints().altitude_m == 3500.0);
    aircraft.world.devices.surface_host.fsync_ns = MILLISECOND_NS;
    aircraft.world.start_surface(SurfaceRestart::PowerLost { lost_count: 0 });
    aircraft.restore_journal(journal);
    aircraft.run_frames(400);
    assert_eq!(aircraft.history.get_state("climb"), Some(CommandState::Unknown));
}

#[test]
fn p2_command_of_a_backup_is_not_refused_while_a_controller_may_hold_its_receipt() {
    let mut aircraft = sign_undelivered_setpoint();
    aircraft.world.stop_surface();
    let (journal, surface_host) = (aircraft.back_up_journal(), aircraft.world.devices.surface_host.clone());
    aircraft.world.start_surface(SurfaceRestart::Stopped);
    aircraft.clear_filters();
    aircraft.wait_for_state("climb", CommandState::Executed, 100);
    aircraft.run_frames(5);
    aircraft.world.stop_surface();
    aircraft.world.devices.surface_host = surface_host;
    aircraft.world.start_surface(SurfaceRestart::Stopped);
    for process in [FIRST_CONTROLLER, Process::SURFACES, CHANNEL_A, CHANNEL_B, CHANNEL_C] {
        aircraft.restart_process(process, Disk::Empty);
    }
    aircraft.drop_packets(|packet| {
        packet.receiver == SECOND_CONTROLLER && matches!(packet.message, Message::Inquiry { .. })
    });
    aircraft.restore_journal(journal);
    // The second boot finds a mark that the first has proven.
    for _ in 0..2 {
        aircraft.run_frames(400);
        assert_eq!(aircraft.history.get_state("climb"), Some(CommandState::Unknown));
        aircraft.restart_process(Process::GATEWAY, Disk::Keep);
    }
    aircraft.clear_filters();
    aircraft.wait_for_state("climb", CommandState::Executed, 200);
}

#[test]
fn p2_inherited_release_is_refused_although_the_controllers_have_logged_its_closure_first() {
    let mut aircraft = Aircraft::start_flying();
    aircraft.drop_packets(|packet| matches!(packet.message, Message::Uplink { .. }));
    aircraft.submit_command("cargo", reference::RELEASE_CARGO, None, 1900);
    aircraft.run_frames(10);
    // The command expires during the start and names an earlier boot, so the refusal needs both controllers.
    [Process::GATEWAY, Process::CARGO].into_iter().for_each(|process| aircraft.restart_process(process, Disk::Keep));
    aircraft.rewrite_packets(|packet| {
        let is_inquiry = matches!(packet.message, Message::Inquiry { .. }) && packet.receiver != Process::CARGO;
        packet.delay_ns += i64::from(is_inquiry) * 50 * MILLISECOND_NS;
    });
    aircraft.wait_for_state("cargo", CommandState::Refused, 300);
}

#[test]
fn p2_setpoint_in_flight_at_a_clean_restart_of_the_gateway_and_the_surface_executes_only_with_a_witness() {
    for (has_witness, expected) in [(false, CommandState::Refused), (true, CommandState::Executed)] {
        let mut aircraft = sign_undelivered_setpoint();
        aircraft.world.start_surface(SurfaceRestart::Stopped);
        aircraft.get_host(Process::GATEWAY).disk.loss_count += u64::from(!has_witness);
        aircraft.restart_process(Process::GATEWAY, Disk::Keep);
        aircraft.clear_filters();
        aircraft.wait_for_state("climb", expected, 300);
    }
}

/// The controllers get no copy of the second refusal record, and all outcomes only as verdict records.
#[test]
fn p2_final_refusal_stays_behind_a_gap() {
    let mut aircraft = Aircraft::start_flying();
    aircraft.rewrite_packets(|packet| {
        if let Message::Records(entries) = &mut packet.message {
            entries.retain(|entry| {
                let record = entry.to_record();
                let is_second_refusal =
                    record.get_refusal_cause().and(record.get_spec()).is_some_and(|spec| spec.id.as_str() == "second");
                !is_second_refusal
                    && !matches!(entry, gerrow_protocol::message::ChainEntry::Sealed { outcome: Some(_), .. })
            });
        }
    });
    let ids = ["first", "second", "third"];
    for id in ids {
        aircraft.submit_command(id, reference::RELEASE_CARGO, None, 0);
        aircraft.wait_for_state(id, CommandState::Refused, 10);
    }
    aircraft.restart_process(Process::GATEWAY, Disk::Empty);
    aircraft.run_frames(600);
    assert!(has_missing_record(&mut aircraft, Process::CARGO));
    assert_eq!(ids.map(|id| aircraft.history.get_state(id)), [Some(CommandState::Refused); 3]);
}

#[test]
fn cancellation_outlives_the_journal_whether_or_not_it_came_too_late() {
    for (expected, is_backup_restored) in
        [CommandState::Refused, CommandState::Executed].into_iter().flat_map(|state| [(state, false), (state, true)])
    {
        let mut aircraft = Aircraft::start_flying();
        aircraft.drop_packets(move |packet| match expected {
            CommandState::Executed => packet.receiver == Process::GATEWAY,
            _ => matches!(packet.message, Message::Uplink { .. }),
        });
        aircraft.release_cargo("cargo");
        aircraft.run_frames(5);
        let backup = aircraft.back_up_journal();
        assert!(aircraft.call_gateway(|uplink, _| uplink.cancel_command(&"cargo".parse().unwrap(), Some("night"))));
        aircraft.run_frames(1);
        aircraft.clear_filters();
        aircraft.wait_for_state("cargo", expected, 50);
        aircraft.run_frames(5);
        aircraft.restore_journal(if is_backup_restored { backup } else { Vec::new() });
        aircraft.run_frames(200);
        let row = aircraft.history.find_record("cargo").unwrap();
        assert_eq!((row.state, row.cancel_requested, row.cancelled_by.as_deref()), (expected, true, Some("night")));
    }
}
