//! P2 and P3, and the clause of P5 about uplinks.

use gerrow_checker::Promise::{P2, P3, P5};
use gerrow_record::*;

use crate::flight::*;

const CONTROLLERS: [Process; 2] = Process::CONTROLLERS;

fn create_report(id: &str, state: CommandState) -> Event {
    Event::Reported { id: create_id(id), state, reason: "expired".to_owned() }
}

/// Adds a command that is submitted in frame 1700 and reported as `state` in 1750.
fn create_failure(state: CommandState) -> Flight {
    let mut flight = Flight::new();
    flight.add_event(Process::CLIENT, 1700, 0, Event::Submitted { spec: create_release("late"), position: 2 });
    flight.add_event(Process::CLIENT, 1750, 0, create_report("late", state));
    flight
}

/// The next gateway records the submission of an inherited command again, after the gap.
#[test]
fn p3_acknowledged_effect_may_be_in_a_gap_that_precedes_the_first_recorded_submission() {
    let (mut flight, spec) = (Flight::new(), create_release("inherited"));
    flight.add_command(&spec, 2, 1800);
    for process in [Process::CLIENT, Process::GATEWAY, Process::AIRFRAME] {
        flight.remove_events(&[process], 1790..1810);
        for (frame, phase) in [(1790, FaultPhase::Start), (1810, FaultPhase::End)] {
            flight.add_event(process, frame, 0, Event::Unrecorded { cause: GapCause::HostDown, phase });
        }
    }
    flight.add_event(Process::CLIENT, 1900, 0, Event::Submitted { spec: spec.clone(), position: 2 });
    flight.add_event(Process::CLIENT, 1900, 1, Event::Acknowledged { id: spec.id, frame: Frame(1800) });
    flight.assert_clean();
}

#[test]
fn p2_second_effect_is_a_violation_whatever_disks_were_lost() {
    let mut flight = Flight::new();
    flight.add_command(&create_release("drop"), 1, 1900);
    for process in [Process::GATEWAY, Process::CARGO, CONTROLLERS[0], CONTROLLERS[1]] {
        flight.add_fault("kill:empty", process, 1600..1610);
        assert_eq!(flight.assert_violation(P2, "executed again").commands.counts.executed_twice, 1);
    }
}

#[test]
fn p2_device_decides_what_executed() {
    let mut flight = Flight::new();
    let executed = Event::Executed { id: create_id("drop"), frame: Frame(DROP_FRAME), bound_frame: Frame(DROP_FRAME) };
    flight.add_event(Process::CARGO, 1600, 0, executed);
    flight.assert_clean();
    flight.add_event(Process::AIRFRAME, DROP_FRAME, 406, Event::EffectFailed { sequence: Sequence(DROP_FRAME) });
    flight.assert_violation(P2, "had no effect at the device");
    flight.assert_violation(P3, "but did not execute");
}

#[test]
fn p3_restarted_device_reports_the_effect_whose_event_a_kill_destroyed() {
    let create_flight = |has_own_event: bool, sequence: u64, frame: u64| {
        let (mut flight, bound_frame) = (Flight::new(), Frame(DROP_FRAME));
        if !has_own_event {
            flight.get_event(Process::AIRFRAME, DROP_FRAME, 405).event = Event::Stall { duration_us: 1 };
        }
        let inherited = Event::EffectInherited { sequence: Sequence(sequence), frame: Frame(frame), bound_frame };
        flight.add_event(Process::AIRFRAME, DROP_FRAME + 99, 0, Event::Started { pid: 2 });
        flight.add_event(Process::AIRFRAME, DROP_FRAME + 100, 0, inherited);
        flight
    };
    create_flight(false, DROP_FRAME, DROP_FRAME).assert_clean();
    create_flight(true, DROP_FRAME, DROP_FRAME).assert_clean();
    create_flight(false, DROP_FRAME + 1, DROP_FRAME).assert_violation(P3, "but did not execute");
    create_flight(false, DROP_FRAME, DROP_FRAME + 6).assert_violation(P3, "outside 0 to 5 frames");
    // No kill can have destroyed the event of a boot that is still running.
    let mut flight = create_flight(false, DROP_FRAME, DROP_FRAME);
    flight.get_event(Process::AIRFRAME, DROP_FRAME + 99, 0).time_ns = get_time_ns(900, 0);
    flight.assert_violation(P3, "but did not execute");
}

#[test]
fn p3_late_effect_is_caught_by_the_host_clock() {
    let mut flight = Flight::new();
    flight.get_event(Process::AIRFRAME, DROP_FRAME, 405).time_ns += 110 * FRAME_NS;
    flight.add_fault("pause", Process::CARGO, DROP_FRAME..DROP_FRAME + 110);
    flight.assert_violation(P3, "reached its device 2200 ms after its binding");
}

#[test]
fn p2_controller_never_sends_what_it_saw_confirmed() {
    for id in [None, Some(create_id("drop"))] {
        let mut flight = Flight::new();
        flight.add_event(CONTROLLERS[0], DROP_FRAME, 700, Event::Sent { frame: Frame(DROP_FRAME), id });
        flight.assert_violation(P2, "confirmed");
        flight.add_event(CONTROLLERS[0], DROP_FRAME, 650, Event::Started { pid: 2 });
        flight.assert_clean();
    }
}

#[test]
fn p2_standby_sends_no_command_unless_disturbed() {
    let mut flight = Flight::new();
    let sent = Event::Sent { frame: Frame(DROP_FRAME), id: Some(create_id("drop")) };
    flight.add_event(CONTROLLERS[1], 999, 0, Event::Note { frame: Frame(999), note: Note::BecameStandby });
    flight.add_event(CONTROLLERS[1], DROP_FRAME, 320, sent);
    flight.add_event(
        CONTROLLERS[1],
        DROP_FRAME,
        319,
        Event::Note { frame: Frame(DROP_FRAME), note: Note::StandbyDelivery },
    );
    flight.assert_violation(P2, "the standby controller:1");
    flight.add_fault("pause", CONTROLLERS[0], DROP_FRAME..DROP_FRAME + 1);
    assert_eq!(flight.assert_clean().failures.f2, 1);
}

#[test]
fn p2_refused_and_lost_ids_never_execute() {
    for state in [CommandState::Refused, CommandState::Lost] {
        let mut flight = Flight::new();
        flight.get_event(Process::CLIENT, DROP_FRAME, 900).event = create_report("drop", state);
        flight.assert_violation(P2, "executed, and was reported");
    }
}

#[test]
fn p2_every_id_gets_an_outcome() {
    let mut flight = Flight::new();
    flight.get_event(Process::CLIENT, DROP_FRAME, 900).event = create_report("drop", CommandState::Unknown);
    assert_eq!(flight.assert_clean().commands.counts.unknown, 1);
    flight.remove_events(&[Process::CLIENT], DROP_FRAME..DROP_FRAME + 1);
    flight.assert_violation(P2, "no reported outcome");
}

#[test]
fn p2_nothing_is_lost_while_what_it_needs_is_up() {
    for state in [CommandState::Refused, CommandState::Lost, CommandState::Unknown] {
        let mut flight = create_failure(state);
        for process in [Process::CHANNELS[0], CONTROLLERS[0], Process::FUEL] {
            flight.add_fault("pause", process, 1690..1760);
        }
        flight.assert_violation(P2, "while all that it needed was up");
    }
    for processes in [&Process::CHANNELS[..2], &CONTROLLERS, &[Process::CARGO], &[Process::GATEWAY]] {
        let mut flight = create_failure(CommandState::Lost);
        processes.iter().for_each(|&process| flight.add_fault("pause", process, 1690..1760));
        let report = flight.assert_clean();
        assert_eq!((report.overruns.lost_or_refused, report.commands.lost_ids), (1, vec![create_id("late")]));
    }
}

#[test]
fn p2_stalls_of_computers_excuse_a_loss_only_after_100_ms_without_a_quorum() {
    let mut flight = create_failure(CommandState::Lost);
    for (process, frames) in [
        (Process::CHANNELS[0], 1700..1750),
        (CONTROLLERS[0], 1700..1704),
        (CONTROLLERS[1], 1700..1704),
        (CONTROLLERS[1], 1720..1740),
    ] {
        flight.add_peer_stall(process, frames);
        flight.assert_violation(P2, "while all that it needed was up");
    }
    flight.add_peer_stall(CONTROLLERS[0], 1730..1731);
    assert_eq!(flight.assert_clean().overruns.lost_or_refused, 1);
}

#[test]
fn p2_loss_clause_needs_low_loss_fast_disks_and_recorded_faults() {
    let edits: [fn(&mut Manifest); 5] = [
        |manifest| manifest.conditions.ttl_ms = Some(100),
        |manifest| manifest.conditions.ground_link.loss = 0.02,
        |manifest| manifest.conditions.bus = LinkQuality { loss: 0.01, loss_burst_ms: 50.0, ..<_>::default() },
        |manifest| manifest.conditions.max_fsync_ms = 20.0,
        |manifest| manifest.kind = FlightKind::Up,
    ];
    for edit in edits {
        let mut flight = create_failure(CommandState::Refused);
        edit(&mut flight.manifest);
        assert_eq!(flight.assert_clean().overruns.lost_or_refused, 1);
    }
}

#[test]
fn p2_setpoint_may_expire_only_when_the_law_failed_on_two_channels() {
    let create_flight = |action, value| {
        let mut flight = create_failure(CommandState::Refused);
        let spec = CommandSpec { id: create_id("late"), action, value };
        flight.get_event(Process::CLIENT, 1700, 0).event = Event::Submitted { spec, position: 2 };
        flight
    };
    let add_law_failure = |flight: &mut Flight, channel: usize, frame| {
        let event = Event::LawFailed { frame: Frame(frame), reason: "NaN".to_owned() };
        flight.add_event(Process::CHANNELS[channel], frame, 150, event);
    };
    let mut setpoint = create_flight(reference::SET_HEADING, 1.0.into());
    let mut release = create_flight(reference::RELEASE_CARGO, <_>::default());
    for (channel, frame) in [(0, 1690), (1, 1701), (1, 1702), (2, 1702)] {
        setpoint.assert_violation(P2, "while all that it needed was up");
        [&mut setpoint, &mut release].into_iter().for_each(|flight| add_law_failure(flight, channel, frame));
    }
    assert_eq!(setpoint.assert_clean().overruns.lost_or_refused, 1);
    release.assert_violation(P2, "while all that it needed was up");
}

#[test]
fn p2_command_may_be_refused_after_its_cancellation() {
    let mut flight = create_failure(CommandState::Refused);
    for frame in [1760, 1740] {
        flight.assert_violation(P2, "while all that it needed was up");
        flight.add_event(Process::CLIENT, frame, 0, Event::Cancelled { id: create_id("late") });
    }
    assert_eq!(flight.assert_clean().commands.counts.refused, 1);
}

#[test]
fn p3_reused_id_is_not_acknowledged_for_the_earlier_command() {
    let mut flight = Flight::new();
    flight.manifest.kind = FlightKind::Up;
    flight.add_event(Process::GATEWAY, 1600, 0, Event::Started { pid: 2 });
    let spec = CommandSpec { action: reference::CUT_FUEL_VALVE, ..create_release("drop") };
    flight.add_event(Process::CLIENT, 1700, 0, Event::Submitted { spec, position: 1 });
    flight.add_event(Process::CLIENT, 1750, 0, create_report("drop", CommandState::Refused));
    flight.assert_clean();
    flight.get_event(Process::CLIENT, 1750, 0).event =
        Event::Acknowledged { id: create_id("drop"), frame: Frame(DROP_FRAME) };
    flight.assert_violation(P3, "another command with that ID executed");
}

#[test]
fn p2_actuator_executes_only_signed_commands() {
    let mut flight = Flight::new();
    flight.remove_events(&[Process::GATEWAY], DROP_FRAME - 1..DROP_FRAME);
    flight.assert_violation(P2, "never signed");
}

#[test]
fn restoring_command_needs_no_submission() {
    let mut flight = Flight::new();
    flight.remove_events(&[Process::CLIENT], 1000..1200);
    assert_eq!(flight.assert_clean().commands.counts.restored_setpoints, 1);
}

#[test]
fn p3_two_channels_bind_the_acknowledged_frame() {
    let mut flight = Flight::new();
    flight.get_event(Process::CLIENT, DROP_FRAME, 900).event =
        Event::Acknowledged { id: create_id("drop"), frame: Frame(1) };
    flight.assert_violation(P3, "acknowledged for frame 1 ");
    let mut flight = Flight::new();
    flight.events.retain(|event| !matches!(event.event, Event::Bound { .. }) || event.process == Process::CHANNELS[0]);
    flight.assert_violation(P3, "1 channels bound it");
}

#[test]
fn p3_acknowledgement_follows_the_execution() {
    let mut flight = Flight::new();
    flight.get_event(Process::CLIENT, DROP_FRAME, 900).time_ns -= 800_000;
    flight.assert_violation(P3, "before it executed");
}

#[test]
fn p3_execution_is_within_five_frames_and_before_the_expiry() {
    let delay_execution = |frame_count| {
        let mut flight = Flight::new();
        let Event::Effect { frame, .. } = &mut flight.get_event(Process::AIRFRAME, DROP_FRAME, 405).event else {
            panic!()
        };
        *frame = *frame + frame_count;
        flight
    };
    delay_execution(5).assert_clean();
    delay_execution(6).assert_violation(P3, "outside 0 to 5 frames");
    delay_execution(101).assert_violation(P3, "after its expiry");
}

#[test]
fn p3_first_binding_bound_holds_under_its_conditions() {
    let (mut flight, number) = (Flight::new(), DROP_FRAME - 6);
    for channel in &Process::CHANNELS[..2] {
        flight.assert_clean();
        flight.add_event(*channel, number, 210, Event::Bound { id: create_id("drop"), frame: Frame(number) });
    }
    flight.assert_violation(P3, "6 frames after its first binding");
    flight.add_fault("pause", Process::CARGO, number..DROP_FRAME);
    let report = flight.assert_clean();
    assert_eq!((report.overruns.first_binding, report.commands.counts.first_binding_to_execution_frames_max), (1, 6));
}

#[test]
fn p3_stalled_computer_excuses_the_first_binding_only_if_it_was_needed() {
    let (mut flight, number) = (Flight::new(), DROP_FRAME - 6);
    for channel in Process::CHANNELS {
        flight.add_event(channel, number, 210, Event::Bound { id: create_id("drop"), frame: Frame(number) });
    }
    flight.add_peer_stall(Process::CHANNELS[0], number..DROP_FRAME);
    flight.add_peer_stall(CONTROLLERS[1], number..DROP_FRAME);
    flight.add_peer_stall(CONTROLLERS[0], number - 10..number - 5);
    flight.assert_violation(P3, "6 frames after its first binding");
    flight.add_fault("kill", CONTROLLERS[0], number..DROP_FRAME + 20);
    assert_eq!(flight.assert_clean().overruns.first_binding, 1);
}

#[test]
fn p3_order_holds_across_actuators() {
    let mut flight = Flight::new();
    flight.add_command(&CommandSpec { action: reference::CUT_FUEL_VALVE, ..create_release("cut") }, 2, DROP_FRAME - 10);
    flight.assert_violation(P3, "`cut` executed before `drop`");
    flight.add_fault("clock:step", Process::CARGO, DROP_FRAME - 20..DROP_FRAME + 20);
    flight.assert_clean();
}

#[test]
fn p5_gateway_signs_nothing_for_one_healthy_channel() {
    let mut flight = Flight::with_missed(1600..1900, true);
    Process::CHANNELS[..2].iter().for_each(|&channel| flight.add_fault("pause", channel, 1600..1900));
    flight.assert_clean();
    let create_signed = |id| Event::Signed { spec: create_release(id), sequence: Sequence(9), expiry: Frame(1900) };
    flight.add_event(Process::GATEWAY, 1899, 16_000, create_signed("at-the-resumption"));
    flight.assert_clean();
    flight.add_event(Process::GATEWAY, 1898, 0, create_signed("blind"));
    flight.assert_violation(P5, "while two channels were stopped");
}

#[test]
fn p2_refusal_is_an_overrun_only_if_the_backlog_outlasts_the_time_to_live_at_20_commands_a_second() {
    let cases = [(20, 1750, true), (19, 1750, false), (0, 1750, false), (20, 1740, false)];
    for (executed_count, refusal_frame, is_overrun) in cases {
        let mut flight = Flight::new();
        flight.manifest.conditions.ttl_ms = Some(1000);
        for index in 0..20 {
            let (spec, position) = (create_release(&format!("earlier-{index}")), 2 + index);
            flight.add_event(Process::CLIENT, 1699, 0, Event::Submitted { spec: spec.clone(), position });
            if index < executed_count {
                flight.add_command(&spec, position, 1705 + index);
            } else {
                flight.add_event(Process::CLIENT, 1710, 0, Event::Cancelled { id: spec.id.clone() });
                flight.add_event(Process::CLIENT, 1730, 0, create_report(spec.id.as_str(), CommandState::Refused));
            }
        }
        flight.add_event(Process::CLIENT, 1700, 0, Event::Submitted { spec: create_release("late"), position: 30 });
        flight.add_event(Process::CLIENT, refusal_frame, 0, create_report("late", CommandState::Refused));
        match is_overrun {
            true => assert_eq!(flight.assert_clean().overruns.lost_or_refused, 1),
            false => _ = flight.assert_violation(P2, "`late` was reported refused"),
        }
    }
}

#[test]
fn p2_cancellation_does_not_excuse_unknown_even_if_a_refusal_follows() {
    let mut flight = create_failure(CommandState::Unknown);
    flight.add_event(Process::CLIENT, 1710, 0, Event::Cancelled { id: create_id("late") });
    flight.add_event(Process::CLIENT, 1990, 0, create_report("late", CommandState::Refused));
    flight.assert_violation(P2, "reported unknown (expired) while all that it needed was up");
}

#[test]
fn p3_holds_with_one_wrong_clock_and_one_partitioned_computer() {
    let mut flight = Flight::new();
    flight.add_fault("clock:step", Process::CHANNELS[0], 1480..1520);
    flight.add_fault("partition", CONTROLLERS[1], 1450..1451);
    let cut = CommandSpec { action: reference::CUT_FUEL_VALVE, ..create_release("cut") };
    flight.add_command(&cut, 2, DROP_FRAME - 10);
    flight.assert_violation(P3, "`cut` executed before `drop`");
    flight.get_event(Process::AIRFRAME, DROP_FRAME, 405).time_ns += 20 * FRAME_NS;
    flight.assert_violation(P3, "reached its device 400 ms after its binding");
}

#[test]
fn p2_role_that_a_controller_took_during_a_byzantine_fault_counts_afterwards() {
    for (sender, is_standby) in [(CONTROLLERS[0], true), (CONTROLLERS[1], false)] {
        let mut flight = Flight::new();
        flight.add_fault("byzantine", CONTROLLERS[0], 1200..1300);
        for (frame, note) in [(1100, Note::BecameActive), (1250, Note::BecameStandby)] {
            flight.add_event(CONTROLLERS[0], frame, 0, Event::Note { frame: Frame(frame), note });
        }
        flight.get_event(CONTROLLERS[0], DROP_FRAME, 310).process = sender;
        match is_standby {
            true => flight.assert_violation(P2, "the standby controller:0"),
            false => flight.assert_clean(),
        };
    }
}

#[test]
fn p2_failure_at_a_users_device_needs_a_delivery() {
    let mut flight = create_failure(CommandState::Failed);
    flight.use_own_drivers();
    flight.assert_violation(P2, "its device never tried");
    flight.add_event(CONTROLLERS[0], 1701, 310, Event::Sent { frame: Frame(1701), id: Some(create_id("late")) });
    assert_eq!(flight.assert_clean().commands.counts.failed, 1);
    flight.manifest.has_user_drivers = false;
    flight.assert_violation(P2, "its device never tried");
}

/// The minimum airspeed is 105 m/s at the initial altitude, and 110 m/s at that of `climb`.
#[test]
fn p2_setpoint_may_be_refused_only_outside_the_envelope_at_the_current_or_an_open_setpoint() {
    let create_flight = |airspeed_m_s: f32, frame| {
        let mut flight = Flight::new();
        let spec = CommandSpec { id: create_id("slow"), action: reference::SET_AIRSPEED, value: airspeed_m_s.into() };
        flight.add_event(Process::CLIENT, frame, 500, Event::Submitted { spec, position: 2 });
        flight.add_event(Process::CLIENT, frame, 600, create_report("slow", CommandState::Refused));
        flight
    };
    for (min_airspeed_m_s, frame) in [(105.0, 1050), (110.0, CLIMB_FRAME - 1), (110.0, 1700)] {
        assert_eq!(create_flight(min_airspeed_m_s - 1.0, frame).assert_clean().overruns.lost_or_refused, 0);
        create_flight(min_airspeed_m_s, frame).assert_violation(P2, "while all that it needed was up");
    }
}

#[test]
fn p3_first_binding_needs_no_gateway_even_if_its_version_expires() {
    let mut flight = Flight::new();
    let (spec, frame) = (create_release("drop"), Frame(DROP_FRAME - 20));
    let signed = Event::Signed { spec: spec.clone(), sequence: Sequence(DROP_FRAME), expiry: frame };
    flight.add_event(Process::GATEWAY, frame.0 - 1, 0, signed);
    for channel in Process::CHANNELS {
        flight.add_event(channel, frame.0, 210, Event::Bound { id: spec.id.clone(), frame });
    }
    flight.add_fault("pause", Process::GATEWAY, frame.0..DROP_FRAME - 2);
    flight.assert_violation(P3, "executed 20 frames after its first binding");
}

#[test]
fn p3_order_at_one_actuator_does_not_rely_on_the_clocks() {
    for (action, is_same_actuator) in [(reference::RELEASE_CARGO, true), (reference::CUT_FUEL_VALVE, false)] {
        let mut flight = Flight::new();
        flight.add_fault("clock:step", Process::CARGO, 1480..1520);
        flight.add_command(&CommandSpec { action, ..create_release("next") }, 2, DROP_FRAME - 10);
        assert_eq!(!flight.check_events().verdicts[&P3].held, is_same_actuator);
    }
}

#[test]
fn p1_gateway_that_lost_its_disk_signs_only_what_was_submitted() {
    let mut flight = Flight::new();
    let spec = CommandSpec { id: create_id("climb"), action: reference::SET_ALTITUDE, value: 3500.0.into() };
    flight.add_event(Process::CLIENT, 1010, 0, Event::Submitted { spec: spec.clone(), position: 0 });
    flight.add_fault("kill:empty", Process::GATEWAY, 1020..1030);
    flight.assert_clean();
    flight.get_event(Process::CLIENT, CLIMB_FRAME - 1, 0).event = Event::Submitted { spec, position: 0 };
    flight.assert_violation(gerrow_checker::Promise::P1, "not submitted and signed");
}
