//! P3: short expiries and their renewal, times to live, and a change of the gateway's leader.

use gerrow_protocol::message::Message;
use gerrow_record::{CommandAction, CommandSpec, CommandState, FRAME_NS, Process, RejectionCause, reference};
use gerrow_uplink::{MAX_OPEN_COMMANDS, Submission};

use crate::harness::*;

const TWO_SECONDS_FRAMES: u64 = 100;

fn start_with_ground_round_trip(round_trip_frames: u64) -> Aircraft {
    let mut aircraft = Aircraft::new_stopped();
    aircraft.delay_ground_link(round_trip_frames);
    aircraft.start_all();
    aircraft.run_frames(2 * round_trip_frames);
    aircraft
}

fn get_rejection_cause(aircraft: &Aircraft, id: &str) -> Option<RejectionCause> {
    aircraft.history.find_record(id)?.rejection_cause
}

#[test]
fn p3_dead_actuator_delays_a_fuel_cut_by_at_most_2_s_and_a_round_trip() {
    for round_trip_frames in [0, 30] {
        for (action, value) in [(reference::RELEASE_CARGO, None), (reference::SET_ALTITUDE, Some(3500.0))] {
            for gap_frames in [0, 45] {
                let mut aircraft = start_with_ground_round_trip(round_trip_frames);
                aircraft.kill_process(action.get_actuator());
                ["0", "1", "2"].into_iter().for_each(|id| aircraft.submit_command(id, action, value, 120_000));
                aircraft.run_frames(gap_frames);
                aircraft.submit_command("cut", reference::CUT_FUEL_VALVE, None, 10_000);
                // Any command takes one round trip.
                aircraft.wait_for_state("cut", CommandState::Executed, TWO_SECONDS_FRAMES + 2 * round_trip_frames);
                assert_eq!(get_rejection_cause(&aircraft, "2"), Some(RejectionCause::Overtaken));
            }
        }
    }
}

const LONG_ROUND_TRIP_FRAMES: u64 = 30;

/// Any command takes one round trip. The wait depends on the phase of the heartbeats, which come every 10 frames.
fn check_wait_behind_dead_actuator(round_trip_frames: u64) {
    for (phase_frames, gap_frames) in [(0, 0), (3, 0), (5, 0), (8, 0), (5, 10), (5, 20)] {
        let mut aircraft = start_with_ground_round_trip(round_trip_frames);
        aircraft.run_frames(200 + phase_frames);
        aircraft.kill_process(Process::CARGO);
        aircraft.submit_command("drop", reference::RELEASE_CARGO, None, 120_000);
        aircraft.run_frames(gap_frames);
        aircraft.submit_command("cut", reference::CUT_FUEL_VALVE, None, 10_000);
        let frame_count =
            aircraft.wait_until(500, |aircraft| aircraft.history.get_state("cut") == Some(CommandState::Executed));
        assert!(frame_count <= TWO_SECONDS_FRAMES + round_trip_frames, "the fuel cut has waited for over 2 s");
    }
}

#[test]
fn p3_dead_actuator_is_given_up_within_2_s_up_to_a_round_trip_of_600_ms() {
    [10, 20, LONG_ROUND_TRIP_FRAMES].into_iter().for_each(check_wait_behind_dead_actuator);
}

#[test]
fn p3_dead_actuator_is_given_up_within_2_s_at_a_round_trip_of_1200_ms() {
    [35, 45, 60].into_iter().for_each(check_wait_behind_dead_actuator);
}

/// Submits commands for `actions`, and then a fuel cut, while `dead_actuators` are down.
fn check_wait_behind_commands(round_trip_frames: u64, actions: &[CommandAction], dead_actuators: &[Process]) {
    for phase_frames in [0, 3, 6, 9] {
        let mut aircraft = start_with_ground_round_trip(round_trip_frames);
        aircraft.run_frames(200 + phase_frames);
        dead_actuators.iter().for_each(|&actuator| aircraft.kill_process(actuator));
        for &action in actions {
            aircraft.submit_command(action.get_name(), action, action.is_repeatable().then_some(90.0), 120_000);
        }
        aircraft.submit_command("cut", reference::CUT_FUEL_VALVE, None, 10_000);
        let frame_count =
            aircraft.wait_until(500, |aircraft| aircraft.history.get_state("cut") == Some(CommandState::Executed));
        for action in actions.iter().filter(|action| !dead_actuators.contains(&action.get_actuator())) {
            assert_eq!(aircraft.history.get_state(action.get_name()), Some(CommandState::Executed));
        }
        assert!(frame_count <= TWO_SECONDS_FRAMES + round_trip_frames, "the fuel cut has waited for over 2 s");
    }
}

#[test]
fn p3_waits_for_two_dead_actuators_overlap_on_a_long_link() {
    let actions = [reference::RELEASE_CARGO, reference::RESTART_ENGINE];
    for round_trip_frames in [5, 15, 30, 60] {
        check_wait_behind_commands(round_trip_frames, &actions, &actions.map(CommandAction::get_actuator));
    }
}

#[test]
fn p3_probed_actuator_keeps_its_command_behind_a_dead_one_on_a_long_link() {
    check_wait_behind_commands(30, &[reference::RELEASE_CARGO, reference::SET_HEADING], &[Process::CARGO]);
}

#[test]
fn p3_setpoint_behind_a_dead_actuator_adds_no_wait_at_a_round_trip_of_1200_ms() {
    check_wait_behind_commands(60, &[reference::RELEASE_CARGO, reference::SET_HEADING], &[Process::CARGO]);
}

/// Submits a release and a fuel cut, calls `inject_fault` after `delay_frames`, and expects both to execute.
fn check_release_ahead_of_fuel_cut(round_trip_frames: u64, delay_frames: u64, inject_fault: fn(&mut Aircraft)) {
    for phase_frames in [0, 3, 6, 9] {
        let mut aircraft = start_with_ground_round_trip(round_trip_frames);
        aircraft.run_frames(200 + phase_frames);
        aircraft.release_cargo("release");
        aircraft.submit_command("cut", reference::CUT_FUEL_VALVE, None, 10_000);
        aircraft.run_frames(delay_frames);
        inject_fault(&mut aircraft);
        aircraft.wait_for_state("cut", CommandState::Executed, TWO_SECONDS_FRAMES + 2 * round_trip_frames);
        let case = format!("round_trip_frames {round_trip_frames}, phase_frames {phase_frames}");
        assert_eq!(aircraft.history.list_executed_ids(), ["release", "cut"], "the release was given up: {case}");
    }
}

#[test]
fn p2_command_ahead_of_a_fuel_cut_executes_after_one_restart_of_its_actuator_on_a_long_link() {
    for round_trip_frames in [LONG_ROUND_TRIP_FRAMES, 35] {
        check_release_ahead_of_fuel_cut(round_trip_frames, 5, |aircraft| {
            aircraft.restart_process(Process::CARGO, Disk::Keep);
        });
    }
}

#[test]
fn p2_command_ahead_of_a_fuel_cut_executes_after_a_short_pause_of_its_actuator_on_a_long_link() {
    check_release_ahead_of_fuel_cut(60, 27, |aircraft| aircraft.pause_process(Process::CARGO, 700 * MILLISECOND_NS));
}

#[test]
fn p2_command_ahead_of_a_fuel_cut_executes_after_one_restart_at_its_arrival() {
    for round_trip_frames in [35, 45, 60, 68] {
        let mut aircraft = start_with_ground_round_trip(round_trip_frames);
        aircraft.run_frames(200);
        aircraft.release_cargo("release");
        aircraft.submit_command("cut", reference::CUT_FUEL_VALVE, None, 10_000);
        aircraft.run_frames(round_trip_frames / 2);
        aircraft.restart_process(Process::CARGO, Disk::Keep);
        aircraft.wait_for_state("cut", CommandState::Executed, 4 * round_trip_frames + 10);
        assert_eq!(aircraft.history.list_executed_ids(), ["release", "cut"], "round_trip_frames {round_trip_frames}");
    }
}

#[test]
fn p2_command_ahead_of_a_fuel_cut_executes_after_one_restart_at_a_round_trip_of_900_ms() {
    check_release_ahead_of_fuel_cut(45, 5, |aircraft| aircraft.restart_process(Process::CARGO, Disk::Keep));
}

/// Returns the frames until a fuel cut has executed behind a release whose actuator crashes instead of executing it.
fn measure_wait_behind_crash_loop(lifetime_frames: u64) -> u64 {
    let mut aircraft = start_with_ground_round_trip(LONG_ROUND_TRIP_FRAMES);
    aircraft.drop_packets(|packet| {
        packet.receiver == Process::CARGO && matches!(packet.message, Message::CommandDelivery(_))
    });
    aircraft.submit_command("drop", reference::RELEASE_CARGO, None, 60_000);
    aircraft.submit_command("cut", reference::CUT_FUEL_VALVE, None, 10_000);
    let mut frame_count = 0;
    aircraft.wait_until(500, |aircraft| {
        frame_count += 1;
        if frame_count % lifetime_frames == 0 {
            aircraft.restart_process(Process::CARGO, Disk::Keep);
        }
        aircraft.history.get_state("cut") == Some(CommandState::Executed)
    })
}

#[test]
fn p3_versions_for_new_boots_delay_a_fuel_cut_no_longer_than_a_dead_actuator_on_a_long_link() {
    let frame_counts = [20, 35, 50, 65, 80].map(measure_wait_behind_crash_loop);
    let max_frame_count = TWO_SECONDS_FRAMES + 2 * LONG_ROUND_TRIP_FRAMES;
    assert!(frame_counts.iter().all(|&count| count <= max_frame_count), "{frame_counts:?}");
}

#[test]
fn p3_unresponsive_actuator_is_given_up_within_2_s_on_a_long_link() {
    let frame_count = measure_wait_behind_crash_loop(10);
    assert!(frame_count <= TWO_SECONDS_FRAMES + LONG_ROUND_TRIP_FRAMES, "the fuel cut has waited for over 2 s");
}

#[test]
fn p3_paused_actuator_delays_a_fuel_cut_by_at_most_2_s_across_a_gateway_restart() {
    for (is_replicated, disk) in [(false, Disk::Keep), (false, Disk::Empty), (true, Disk::Keep)] {
        let mut aircraft = Aircraft::new_stopped();
        aircraft.world.journal_generation = is_replicated.then_some(0);
        aircraft.start_all();
        aircraft.pause_process(Process::CARGO, 5000 * MILLISECOND_NS);
        aircraft.submit_command("cargo", reference::RELEASE_CARGO, None, 120_000);
        aircraft.run_frames(45);
        aircraft.restart_process(Process::GATEWAY, disk);
        aircraft.submit_command("cut", reference::CUT_FUEL_VALVE, None, 10_000);
        aircraft.wait_for_state("cut", CommandState::Executed, TWO_SECONDS_FRAMES);
        aircraft.wait_until(250, |aircraft| aircraft.history.get_state("cargo").is_some_and(CommandState::is_final));
        assert_eq!(aircraft.history.list_executed_ids(), ["cut"]);
    }
}

#[test]
fn p2_fuel_cut_is_not_given_up_before_its_turn_although_its_device_raises_no_mark() {
    let mut aircraft = Aircraft::start_flying();
    aircraft.kill_process(Process::CARGO);
    aircraft.drop_packets(|packet| matches!(packet.message, Message::MarkRequest { raise: Some(_), .. }));
    aircraft.release_cargo("release");
    aircraft.submit_command("cut", reference::CUT_FUEL_VALVE, None, 10_000);
    aircraft.set_altitude("climb", 3500.0);
    aircraft.wait_for_state("climb", CommandState::Executed, TWO_SECONDS_FRAMES);
    assert_eq!(aircraft.history.list_executed_ids(), ["cut", "climb"]);
}

/// Submits `actions` while the cargo actuator is dead and no uplink arrives, and stops the gateway for `outage_frames`.
fn check_resumption_with_dead_actuator(actions: &[CommandAction], outage_frames: u64) {
    let mut aircraft = Aircraft::start_flying();
    aircraft.run_frames(150);
    aircraft.kill_process(Process::CARGO);
    aircraft.drop_packets(|packet| matches!(packet.message, Message::Uplink { .. }));
    for &action in actions {
        aircraft.submit_command(action.get_name(), action, action.is_repeatable().then_some(90.0), 15_000);
    }
    aircraft.run_frames(25);
    aircraft.kill_process(Process::GATEWAY);
    aircraft.run_frames(outage_frames);
    aircraft.clear_filters();
    aircraft.restart_process(Process::GATEWAY, Disk::Keep);
    aircraft.run_frames(TWO_SECONDS_FRAMES);
    let expected = actions.iter().filter(|action| action.get_actuator() != Process::CARGO);
    let expected = Vec::from_iter(expected.map(|action| action.get_name()));
    assert_eq!(aircraft.history.list_executed_ids(), expected, "a command was not resumed");
}

#[test]
fn p2_dead_actuator_costs_no_other_command_at_a_restart_of_the_gateway() {
    use gerrow_record::reference::{CUT_FUEL_VALVE, RELEASE_CARGO, SET_HEADING};
    for actions in
        [&[CUT_FUEL_VALVE][..], &[RELEASE_CARGO, SET_HEADING, CUT_FUEL_VALVE], &[CUT_FUEL_VALVE, RELEASE_CARGO]]
    {
        check_resumption_with_dead_actuator(actions, 5);
    }
}

#[test]
fn p2_dead_actuator_costs_no_other_command_after_a_gateway_outage_of_2_s() {
    check_resumption_with_dead_actuator(&[reference::CUT_FUEL_VALVE], TWO_SECONDS_FRAMES);
}

#[test]
fn p2_command_ahead_of_a_fuel_cut_executes_after_a_restart_of_the_gateway_and_its_actuator() {
    let mut aircraft = Aircraft::start_flying();
    aircraft.run_frames(150);
    aircraft.drop_packets(|packet| matches!(packet.message, Message::Uplink { .. }));
    aircraft.release_cargo("release");
    aircraft.submit_command("cut", reference::CUT_FUEL_VALVE, None, 10_000);
    aircraft.run_frames(2);
    [Process::CARGO, Process::GATEWAY].into_iter().for_each(|process| aircraft.restart_process(process, Disk::Keep));
    aircraft.clear_filters();
    aircraft.wait_for_state("cut", CommandState::Executed, 2 * TWO_SECONDS_FRAMES);
    assert_eq!(aircraft.history.list_executed_ids(), ["release", "cut"], "the release was given up");
}

#[test]
fn p3_overtaken_command_is_not_resumed_while_only_a_dead_actuator_s_device_remembers_that() {
    let mut aircraft = Aircraft::start_flying();
    aircraft.run_frames(150);
    aircraft.drop_packets(|packet| packet.receiver == Process::CARGO || matches!(packet.message, Message::Records(_)));
    aircraft.submit_command("release", reference::RELEASE_CARGO, None, 120_000);
    aircraft.run_frames(1);
    let backup = aircraft.back_up_journal();
    aircraft.submit_command("restart", reference::RESTART_ENGINE, None, 10_000);
    aircraft.wait_for_state("restart", CommandState::Executed, TWO_SECONDS_FRAMES);
    [Process::GATEWAY, Process::ENGINE].into_iter().for_each(|process| aircraft.kill_process(process));
    aircraft.run_frames(2);
    Process::COMPUTERS.into_iter().for_each(|computer| aircraft.restart_process(computer, Disk::Empty));
    aircraft.clear_filters();
    aircraft.restore_journal(backup);
    aircraft.run_frames(500);
    assert_eq!(aircraft.history.list_executed_ids(), ["restart"]);
}

#[test]
fn p2_fuel_cut_ahead_of_a_setpoint_outlasts_a_late_mark_after_a_gateway_start() {
    let results = [true, false].map(|is_inherited| {
        let mut aircraft = Aircraft::start_flying();
        aircraft.run_frames(150);
        aircraft.drop_packets(|packet| {
            matches!(packet.message, Message::Uplink { .. })
                || packet.sender == Process::FUEL && matches!(packet.message, Message::MarkReply { .. })
        });
        if !is_inherited {
            aircraft.restart_process(Process::GATEWAY, Disk::Keep);
            aircraft.run_frames(90);
        }
        aircraft.submit_new_id("cut", reference::CUT_FUEL_VALVE);
        aircraft.set_altitude("climb", 3500.0);
        aircraft.run_frames(2);
        if is_inherited {
            aircraft.restart_process(Process::GATEWAY, Disk::Keep);
            aircraft.run_frames(90);
        }
        aircraft.run_frames(65);
        aircraft.clear_filters();
        aircraft.wait_for_state("climb", CommandState::Executed, TWO_SECONDS_FRAMES);
        aircraft.history.list_executed_ids() == ["cut", "climb"]
    });
    assert_eq!(results, [true; 2]);
}

#[test]
fn p3_new_leader_gives_a_stalled_setpoint_no_full_validity_ahead_of_a_fuel_cut() {
    for failure_frames in [30, 45, 55] {
        let mut aircraft = Aircraft::start_with_replicas();
        Process::SENSORS.into_iter().for_each(|sensor| aircraft.kill_process(sensor));
        aircraft.run_frames(5);
        aircraft.set_altitude("climb", 3500.0);
        aircraft.submit_command("cut", reference::CUT_FUEL_VALVE, None, 10_000);
        aircraft.run_frames(failure_frames);
        aircraft.kill_process(Process::GATEWAY);
        aircraft.run_frames(13);
        aircraft.restart_process(Process::GATEWAY, Disk::Keep);
        aircraft.run_frames(TWO_SECONDS_FRAMES - failure_frames - 13);
        assert_eq!(
            aircraft.history.get_state("cut"),
            Some(CommandState::Executed),
            "the fuel cut has waited for over 2 s"
        );
    }
}

#[test]
fn p3_waits_for_a_dead_and_a_partitioned_actuator_overlap() {
    let mut aircraft = Aircraft::start_flying();
    aircraft.kill_process(Process::CARGO);
    aircraft.drop_packets(|packet| packet.receiver == Process::ENGINE && Process::CONTROLLERS.contains(&packet.sender));
    aircraft.release_cargo("release");
    aircraft.submit_command("restart", reference::RESTART_ENGINE, None, 10_000);
    aircraft.submit_command("cut", reference::CUT_FUEL_VALVE, None, 10_000);
    let frame_count =
        aircraft.wait_until(500, |aircraft| aircraft.history.get_state("cut") == Some(CommandState::Executed));
    assert!(frame_count <= TWO_SECONDS_FRAMES, "the fuel cut has waited for over 2 s: {frame_count} frames");
}

#[test]
fn p3_unread_mark_of_another_actuator_delays_a_fuel_cut_by_at_most_2_s() {
    let mut aircraft = Aircraft::start_flying();
    aircraft
        .drop_packets(|packet| packet.sender == Process::CARGO && matches!(packet.message, Message::MarkReply { .. }));
    aircraft.restart_process(Process::GATEWAY, Disk::Keep);
    aircraft.run_frames(TWO_SECONDS_FRAMES);
    aircraft.submit_new_id("release", reference::RELEASE_CARGO);
    aircraft.submit_new_id("cut", reference::CUT_FUEL_VALVE);
    aircraft.wait_for_state("cut", CommandState::Executed, TWO_SECONDS_FRAMES);
}

#[test]
fn p2_command_ahead_of_a_fuel_cut_outlasts_the_read_of_its_mark_on_a_long_link() {
    let mut aircraft = start_with_ground_round_trip(65);
    aircraft.restart_process(Process::GATEWAY, Disk::Keep);
    aircraft.submit_new_id("release", reference::RELEASE_CARGO);
    aircraft.submit_new_id("cut", reference::CUT_FUEL_VALVE);
    aircraft.wait_for_state("cut", CommandState::Executed, 450);
    assert_eq!(aircraft.history.list_executed_ids(), ["release", "cut"]);
}

#[test]
fn p2_unknown_commands_do_not_fill_the_queue_and_end_with_the_fault() {
    let mut aircraft = Aircraft::start_flying();
    aircraft.drop_packets(|packet| {
        packet.receiver == Process::CARGO
            && matches!(packet.message, Message::CommandDelivery(_) | Message::Inquiry { .. })
    });
    for index in 0..MAX_OPEN_COMMANDS + 50 {
        aircraft.submit_command(&index.to_string(), reference::RELEASE_CARGO, None, 100);
        // At a higher rate some would expire unsigned, and be refused.
        aircraft.run_frames(3);
    }
    aircraft.run_frames(250);
    // No further command is signed while 64 have no answer.
    let states = Vec::from_iter(aircraft.history.journal.iter().map(|record| record.state));
    assert_eq!(states, [vec![CommandState::Unknown; MAX_OPEN_COMMANDS], vec![CommandState::Refused; 50]].concat());
    aircraft.submit_command("cut", reference::CUT_FUEL_VALVE, None, 10_000);
    aircraft.wait_for_state("cut", CommandState::Executed, 5);
    aircraft.clear_filters();
    aircraft.wait_until(100, |aircraft| aircraft.history.journal.iter().all(|record| record.state.is_final()));
}

#[test]
fn p3_pipelined_commands_outlast_a_fade_that_is_longer_than_their_expiry() {
    for is_downlink_up in [false, true] {
        let mut aircraft = Aircraft::start_flying();
        aircraft.drop_packets(move |packet| {
            packet.sender == Process::GATEWAY || packet.receiver == Process::GATEWAY && !is_downlink_up
        });
        aircraft.release_cargo("0");
        aircraft.set_altitude("1", 3500.0);
        aircraft.submit_command("2", reference::CUT_FUEL_VALVE, None, 10_000);
        aircraft.run_frames(300);
        aircraft.clear_filters();
        aircraft.wait_for_state("2", CommandState::Executed, 50);
        assert_eq!(aircraft.history.list_executed_ids(), ["0", "1", "2"]);
    }
}

#[test]
fn p3_lapsed_binding_is_not_shown_as_bound_and_the_first_stays_visible() {
    let mut aircraft = Aircraft::start_flying();
    aircraft.pause_process(Process::CARGO, 3000 * MILLISECOND_NS);
    aircraft.release_cargo("cargo");
    aircraft.wait_for_state("cargo", CommandState::Bound, 2);
    let first_frame = aircraft.history.journal[0].bound_frame.unwrap();
    aircraft.wait_until(10, |aircraft| aircraft.get_frame() > first_frame + 5);
    let record = &aircraft.history.journal[0];
    assert_eq!((record.state, record.bound_frame), (CommandState::Sent, None));
    aircraft.wait_for_state("cargo", CommandState::Executed, 200);
    let record = &aircraft.history.journal[0];
    assert_eq!(record.first_bound_frame, Some(first_frame));
    assert!(record.bound_frame > Some(first_frame + 140));
}

#[test]
fn p3_time_to_live_starts_at_the_issue_time_and_an_older_setpoint_does_not_replace_a_newer() {
    const NOW_UNIX_MS: u64 = 100_000;
    let mut aircraft = Aircraft::start_flying();
    for (id, value, issue_age_ms, receipt_age_ms, expected) in [
        ("issued-long-ago", None, Some(20_000), 0, Some(RejectionCause::ExpiredInQueue)),
        ("received-long-ago", None, None, 20_000, Some(RejectionCause::ExpiredInQueue)),
        ("newer", Some(3500.0), Some(1000), 0, None),
        ("older", Some(3600.0), Some(2000), 0, Some(RejectionCause::Superseded)),
    ] {
        let action = if value.is_some() { reference::SET_ALTITUDE } else { reference::RELEASE_CARGO };
        let submission = Submission {
            issued_at_ms: issue_age_ms.map(|age_ms| NOW_UNIX_MS - age_ms),
            received_at_ms: NOW_UNIX_MS - receipt_age_ms,
            ..Submission::new(CommandSpec { id: id.parse().unwrap(), action, value: value.into() }, 10_000, NOW_UNIX_MS)
        };
        aircraft.call_gateway(|uplink, local_ns| uplink.submit_command(local_ns, submission)).unwrap();
        aircraft.wait_until(25, |aircraft| aircraft.history.get_state(id).is_some_and(CommandState::is_final));
        assert_eq!(get_rejection_cause(&aircraft, id), expected, "{id}");
    }
    assert_eq!(aircraft.history.list_executed_ids(), ["newer"]);
}

#[test]
fn p2_new_leader_continues_sent_and_queued_commands_within_100_ms_and_keeps_their_deadlines() {
    let mut aircraft = Aircraft::start_with_replicas();
    aircraft.kill_process(Process::CONTROLLERS[1]);
    aircraft.drop_packets(|packet| packet.involves_process(Process::GATEWAY));
    aircraft.release_cargo("sent");
    aircraft.run_frames(100);
    aircraft.submit_command("short", reference::RESTART_ENGINE, None, 300);
    aircraft.submit_command("queued", reference::CUT_FUEL_VALVE, None, 10_000);
    aircraft.run_frames(5);
    assert_eq!(aircraft.history.get_state("queued"), Some(CommandState::Queued));
    aircraft.kill_process(Process::GATEWAY);
    aircraft.run_frames(20);
    aircraft.clear_filters();
    aircraft.restart_process(Process::GATEWAY, Disk::Keep);
    aircraft.wait_for_state("queued", CommandState::Executed, 5);
    assert_eq!(aircraft.history.list_executed_ids(), ["sent", "queued"]);
    assert_eq!(aircraft.history.get_state("short"), Some(CommandState::Refused));
}

#[test]
fn p2_replaced_leader_cannot_execute_what_its_successor_has_refused() {
    for (action, value) in [(reference::RELEASE_CARGO, None), (reference::SET_ALTITUDE, Some(3500.0))] {
        let mut aircraft = Aircraft::start_with_replicas();
        let is_uplink = |packet: &Packet| matches!(packet.message, Message::Uplink { .. });
        aircraft.drop_packets(is_uplink);
        aircraft.submit_command("command", action, value, 120_000);
        aircraft.run_frames(45);
        let delayed: Vec<_> = aircraft.traffic.iter().filter(|packet| is_uplink(packet)).cloned().collect();
        aircraft.restart_process(Process::GATEWAY, Disk::Keep);
        aircraft.call_gateway(|uplink, _| uplink.cancel_command(&"command".parse().unwrap(), Some("day")));
        aircraft.wait_for_state("command", CommandState::Refused, TWO_SECONDS_FRAMES);
        assert_eq!(aircraft.history.journal[0].reason.as_deref(), Some("cancelled"));
        // The channels forget the closure.
        Process::CHANNELS.into_iter().for_each(|channel| aircraft.restart_process(channel, Disk::Empty));
        delayed.into_iter().for_each(|packet| aircraft.send_packet(packet));
        aircraft.run_frames(100);
        assert!(aircraft.history.executed_ids.is_empty());
    }
}

#[test]
fn p2_command_that_is_sent_as_two_channels_stop_names_that_cause() {
    let mut aircraft = Aircraft::start_flying();
    [CHANNEL_A, CHANNEL_B].into_iter().for_each(|channel| aircraft.kill_process(channel));
    aircraft.submit_command("cargo", reference::RELEASE_CARGO, None, 3000);
    aircraft.wait_for_state("cargo", CommandState::Sent, 2);
    aircraft.wait_for_state("cargo", CommandState::Refused, 160);
    assert_eq!(aircraft.history.journal[0].reason.as_deref(), Some("fewer than two channels are healthy"));
}

#[test]
fn p2_single_gateway_resumes_its_open_commands_when_the_marks_show_nothing_forgotten() {
    let mut aircraft = Aircraft::start_flying();
    aircraft.drop_packets(|packet| packet.involves_process(Process::GATEWAY));
    aircraft.release_cargo("sent");
    aircraft.run_frames(100);
    aircraft.set_altitude("queued", 3500.0);
    aircraft.run_frames(5);
    aircraft.restart_process(Process::GATEWAY, Disk::Keep);
    aircraft.clear_filters();
    aircraft.wait_for_state("queued", CommandState::Executed, TWO_SECONDS_FRAMES);
    assert_eq!(aircraft.history.list_executed_ids(), ["sent", "queued"]);
}

#[test]
fn p3_stale_journal_does_not_revive_a_command_that_was_overtaken() {
    for is_successor_in_backup in [false, true] {
        let mut aircraft = Aircraft::start_flying();
        aircraft.drop_packets(|packet| {
            packet.receiver == Process::CARGO
                && matches!(packet.message, Message::CommandDelivery(_) | Message::Inquiry { .. })
        });
        aircraft.submit_command("cargo", reference::RELEASE_CARGO, None, 120_000);
        aircraft.run_frames(1);
        let earlier_backup = aircraft.back_up_journal();
        aircraft.submit_command("cut", reference::CUT_FUEL_VALVE, None, 10_000);
        let backup = if is_successor_in_backup { aircraft.back_up_journal() } else { earlier_backup };
        aircraft.wait_for_state("cut", CommandState::Executed, TWO_SECONDS_FRAMES);
        aircraft.restore_journal(backup);
        // The channels forget that the release was settled.
        Process::CHANNELS.into_iter().for_each(|channel| aircraft.restart_process(channel, Disk::Empty));
        aircraft.clear_filters();
        aircraft.wait_for_state("cargo", CommandState::Lost, TWO_SECONDS_FRAMES);
    }
}

#[test]
fn p2_commands_execute_over_the_longest_supported_round_trip() {
    let mut aircraft = start_with_ground_round_trip(70);
    for index in 0..10 {
        aircraft.release_cargo(&index.to_string());
        aircraft.wait_for_state(&index.to_string(), CommandState::Executed, 72);
    }
}

#[test]
fn command_is_not_resent_on_a_link_that_is_only_slow() {
    let mut aircraft = start_with_ground_round_trip(2);
    aircraft.get_host(Process::CARGO).fsync_ns = 10 * MILLISECOND_NS;
    for index in 0..10 {
        aircraft.traffic.clear();
        aircraft.release_cargo(&index.to_string());
        aircraft.wait_for_state(&index.to_string(), CommandState::Executed, 5);
    }
    let sent = aircraft.traffic.iter().filter(|packet| packet.sender == Process::GATEWAY);
    assert_eq!(
        sent.filter(|packet| matches!(packet.message, Message::Uplink { .. } | Message::Inquiry { .. })).count(),
        3
    );
}

#[test]
fn p2_stale_journal_does_not_revive_a_setpoint_that_was_cancelled() {
    let mut aircraft = Aircraft::start_flying();
    aircraft.drop_packets(|packet| {
        Process::CHANNELS.contains(&packet.receiver)
            && matches!(packet.message, Message::Uplink { .. } | Message::Entry(_))
    });
    aircraft.set_altitude("climb", 3500.0);
    aircraft.run_frames(1);
    let backup = aircraft.back_up_journal();
    aircraft.call_gateway(|uplink, _| uplink.cancel_command(&"climb".parse().unwrap(), Some("day")));
    aircraft.wait_for_state("climb", CommandState::Refused, TWO_SECONDS_FRAMES);
    aircraft.restore_journal(backup);
    aircraft.clear_filters();
    aircraft.run_frames(2 * TWO_SECONDS_FRAMES);
    assert_eq!(aircraft.history.get_state("climb"), Some(CommandState::Refused));
}

#[test]
fn p3_setpoint_of_an_earlier_history_does_not_hold_up_the_next_for_its_time_to_live() {
    let mut aircraft = Aircraft::start_with_lanes();
    Process::LANES.into_iter().for_each(|lane| aircraft.kill_process(lane));
    aircraft.submit_command("old", reference::SET_ALTITUDE, Some(3500.0), 120_000);
    aircraft.run_frames(10);
    Process::LANES.into_iter().for_each(|lane| aircraft.restart_process(lane, Disk::Empty));
    aircraft.run_frames(25);
    aircraft.set_altitude("new", 3600.0);
    aircraft.wait_for_state("new", CommandState::Executed, TWO_SECONDS_FRAMES);
}

#[test]
fn p3_command_for_an_earlier_boot_of_its_actuator_is_not_bound() {
    for are_channels_restarted in [false, true] {
        let mut aircraft = Aircraft::start_flying();
        aircraft.drop_packets(|packet| packet.involves_process(Process::GATEWAY));
        aircraft.release_cargo("cargo");
        aircraft.restart_process(Process::CARGO, Disk::Keep);
        aircraft.run_frames(55);
        for channel in Process::CHANNELS.into_iter().filter(|_| are_channels_restarted) {
            aircraft.restart_process(channel, Disk::Keep);
        }
        aircraft.run_frames(3);
        aircraft.clear_filters();
        aircraft.drop_packets(|packet| packet.receiver == Process::GATEWAY);
        aircraft.run_frames(20);
        aircraft.clear_filters();
        aircraft.wait_for_state("cargo", CommandState::Executed, 50);
        assert_eq!(aircraft.history.count_frames_to_execution("cargo"), Some(0));
    }
}

#[test]
fn p2_channels_that_missed_the_restart_of_an_actuator_bind_its_command_at_once() {
    let mut aircraft = Aircraft::start_flying();
    aircraft
        .drop_packets(|packet| packet.sender == Process::CARGO && [CHANNEL_A, CHANNEL_B].contains(&packet.receiver));
    aircraft.restart_process(Process::CARGO, Disk::Keep);
    aircraft.run_frames(250);
    aircraft.clear_filters();
    aircraft.release_cargo("cargo");
    aircraft.wait_for_state("cargo", CommandState::Executed, 1);
}

#[test]
fn p2_cancelled_commands_are_never_unknown_over_the_longest_supported_round_trip() {
    let mut aircraft = start_with_ground_round_trip(70);
    aircraft.drop_packets(|packet| matches!(packet.message, Message::Uplink { .. }));
    let ids = ["0", "1", "2", "3"];
    for id in ids {
        aircraft.release_cargo(id);
        aircraft.run_frames(1);
        aircraft.call_gateway(|uplink, _| uplink.cancel_command(&id.parse().unwrap(), Some("day")));
        aircraft.run_frames(5);
    }
    aircraft.wait_until(250, |aircraft| {
        assert!(ids.iter().all(|id| aircraft.history.get_state(id) != Some(CommandState::Unknown)));
        ids.iter().all(|id| aircraft.history.get_state(id) == Some(CommandState::Refused))
    });
}

#[test]
fn p2_forward_step_of_the_gateways_clock_does_not_end_the_wait_for_earlier_commands() {
    let mut aircraft = Aircraft::start_flying();
    aircraft.drop_packets(|packet| packet.sender == Process::GATEWAY);
    aircraft.release_cargo("cargo");
    aircraft.run_frames(1);
    let delayed = aircraft.find_packet(|packet| matches!(packet.message, Message::Uplink { .. }));
    aircraft.restart_process(Process::GATEWAY, Disk::Empty);
    aircraft.clear_filters();
    aircraft.run_frames(1);
    aircraft.step_clock(Process::GATEWAY, 100_000 * MILLISECOND_NS);
    aircraft.run_frames(40);
    Process::CHANNELS.into_iter().for_each(|receiver| aircraft.send_packet(Packet { receiver, ..delayed.clone() }));
    aircraft.wait_until(5, |aircraft| !aircraft.history.executed_ids.is_empty());
    aircraft.release_cargo("cargo");
    aircraft.wait_for_state("cargo", CommandState::Executed, 2 * TWO_SECONDS_FRAMES);
    assert_eq!(aircraft.history.list_executed_ids(), ["cargo"]);
}

#[test]
fn p3_delivery_that_waited_in_a_pause_does_not_execute_after_the_frame_time_goes_back() {
    let mut aircraft = Aircraft::start_flying();
    aircraft.pause_process(Process::CARGO, 10 * FRAME_NS);
    aircraft.release_cargo("cargo");
    aircraft.wait_for_state("cargo", CommandState::Bound, 2);
    let bound_frame = aircraft.history.journal[0].bound_frame;
    aircraft.run_frames(1);
    aircraft.rewrite_packets(|packet| {
        if packet.receiver == Process::CARGO && matches!(packet.message, Message::ClockReply { .. }) {
            packet.sent_ns -= 8 * FRAME_NS;
        }
    });
    aircraft.drop_packets(|packet| matches!(packet.message, Message::CommandDelivery(_)));
    aircraft.run_frames(20);
    assert!(aircraft.history.executed_ids.is_empty());
    aircraft.clear_filters();
    aircraft.wait_for_state("cargo", CommandState::Executed, 100);
    assert!(aircraft.history.journal[0].bound_frame > bound_frame);
}

/// Simulator seed 68723.
#[test]
fn p3_last_version_is_not_renewed_when_the_estimate_of_the_frame_time_rises() {
    let mut aircraft = Aircraft::start_flying();
    let delay_to_gateway = |packet: &mut Packet| {
        packet.delay_ns += i64::from(packet.receiver == Process::GATEWAY) * 20 * FRAME_NS;
    };
    aircraft.rewrite_packets(delay_to_gateway);
    aircraft.run_frames(200);
    aircraft.clear_filters();
    aircraft.drop_packets(|packet| matches!(packet.message, Message::Uplink { .. }));
    aircraft.submit_command("cargo", reference::RELEASE_CARGO, None, 1500);
    aircraft.run_frames(70);
    let get_expiry = |packet: &Packet| match &packet.message {
        Message::Uplink { command, .. } => Some((command.body.expiry, command.body.is_last_version)),
        _ => None,
    };
    let versions: Vec<_> = aircraft.traffic.iter().filter_map(get_expiry).collect();
    assert!(versions[0].1 && versions.iter().all(|version| *version == versions[0]), "{versions:?}");
}

#[test]
fn p3_setpoints_that_expire_in_a_backlog_do_not_hold_up_their_successors() {
    let mut aircraft = Aircraft::start_flying();
    // Two in each frame is twice what the records can carry.
    for index in 0..400 {
        aircraft.submit_command(&index.to_string(), reference::SET_ALTITUDE, Some(3500.0), 400);
        aircraft.run_for(FRAME_NS / 2);
    }
    let executed_count = aircraft.history.list_executed_ids().len();
    assert!(executed_count >= 180, "executed_count {executed_count} in 200 frames");
}
