//! P3: when the gateway signs, renews and rejects a command.

use super::*;
use crate::message::MAX_IN_FLIGHT_COMMANDS;

#[test]
fn command_without_a_path_is_rejected_unsigned_with_the_cause() {
    for (stopped, expected) in [
        (Process::CHANNELS[1..].to_vec(), (50, RejectionCause::ChannelsDown)),
        (vec![Process::CARGO], (50, RejectionCause::ActuatorDown)),
        (Topology::ONE_LANE.iter_onboard().chain(Process::LANES).collect(), (500, RejectionCause::AircraftUnreachable)),
    ] {
        let mut gateway = TestGateway::with_complete_journal();
        gateway.heartbeats.retain(|process, _| !stopped.contains(process));
        gateway.run_frames(140);
        gateway.submit_action("cargo", ReleaseCargo);
        assert_eq!((gateway.wait_for_rejection("cargo"), gateway.get_signed("cargo")), (Some(expected), None));
    }
}

#[test]
fn no_version_is_valid_past_the_validity_period_or_the_time_to_live() {
    let mut gateway = TestGateway::with_complete_journal();
    let issued_at_ms = Some(gateway.get_unix_ms() - 6000);
    gateway.submit_command(Submission { issued_at_ms, ..gateway.create_submission("cargo", ReleaseCargo) });
    assert_eq!(gateway.get_signed("cargo").unwrap().expiry, FRAME + VALIDITY_FRAMES);
    assert_eq!(gateway.wait_for_rejection("cargo"), Some((200, RejectionCause::Expired)));
    assert_eq!(gateway.get_signed("cargo").unwrap().expiry, FRAME + 199);
}

#[test]
fn sequence_numbers_start_above_those_of_the_current_frame_and_well_above_the_journal_s() {
    for (last_sequence, expected) in [(0, 1024 * FRAME.0..1024 * FRAME.0 + 1), (1 << 40, (1 << 40) + 1024..1 << 41)] {
        let mut journal = complete_journal(JournalSummary::default());
        journal.chains[0].head = Some(Mark { sequence: Sequence(last_sequence), ..PARENT });
        let mut gateway = TestGateway::new(journal);
        let [first, second] = ["first", "second"].map(|id| {
            gateway.submit_action(id, ReleaseCargo);
            gateway.get_signed(id).unwrap()
        });
        assert!(expected.contains(&first.sequence.0), "{first:?}");
        let parents = second.to_record().parents.to_vec();
        assert_eq!((second.sequence.0, parents), (first.sequence.0 + 1, vec![first.compute_mark()]));
    }
}

#[test]
fn command_is_not_signed_before_an_earlier_one_is_signed_or_rejected() {
    let mut gateway = TestGateway::with_complete_journal();
    gateway.get_heartbeat(Process::CARGO).synchronized = false;
    gateway.run_frames(1);
    gateway.submit_action("cargo", ReleaseCargo);
    gateway.submit_action("fuel", CutFuelValve);
    assert_eq!(gateway.wait_until(|gateway| gateway.get_signed("fuel").is_some()), Some(50));
    assert_eq!(gateway.journal["cargo"].rejection_cause, Some(RejectionCause::ActuatorDown));
}

#[test]
fn open_commands_and_signed_commands_are_limited() {
    let mut gateway = TestGateway::with_complete_journal();
    (0..MAX_OPEN_COMMANDS).for_each(|index| gateway.submit_action(&index.to_string(), ReleaseCargo));
    assert_eq!(gateway.journal.values().filter(|record| record.signed.is_some()).count(), MAX_IN_FLIGHT_COMMANDS);
    let submission = gateway.create_submission("excess", ReleaseCargo);
    assert_eq!(gateway.uplink.submit_command(gateway.now_ns, submission), Err(SubmitError::QueueFull));

    (0..RESERVED_COMMAND_SLOTS).for_each(|index| gateway.submit_action(&format!("cut-{index}"), CutFuelValve));
    assert!(gateway.uplink.cancel_command(&gateway.get_signed("0").unwrap().spec.id));
    for action in [CutFuelValve, ReleaseCargo, gerrow_record::CommandAction::SetHeading] {
        let submission = gateway.create_submission("excess", action);
        assert_eq!(gateway.uplink.submit_command(gateway.now_ns, submission), Err(SubmitError::QueueFull));
    }
}

#[test]
fn cancelled_command_is_not_sent_again_and_is_settled_two_frames_after_its_expiry() {
    let mut gateway = TestGateway::with_complete_journal();
    gateway.submit_action("cargo", ReleaseCargo);
    gateway.submit_action("fuel", CutFuelValve);
    let cancelled = gateway.get_signed("cargo").unwrap();
    assert!(gateway.uplink.cancel_command(&cancelled.spec.id));
    gateway.sent.clear();
    let is_settling = |(_, message): &(Process, Message)| {
        let Message::Uplink { command, release } = message else { return false };
        assert_ne!(command.body.sequence, cancelled.sequence);
        release.settled_below > cancelled.sequence
    };
    assert_eq!(gateway.wait_until(|gateway| gateway.sent.iter().any(is_settling)), Some(VALIDITY_FRAMES + 2));
}

#[test]
fn command_is_overtaken_only_on_two_channels_reports_and_by_another_actuator_s_command() {
    let (overtaken, expired) = ((VALIDITY_FRAMES + 2, RejectionCause::Overtaken), (500, RejectionCause::Expired));
    for (channels, sequence_error, action, expected) in [
        ([0, 1], 0, CutFuelValve, overtaken),
        ([0, 0], 0, CutFuelValve, expired),
        ([0, 1], 9, CutFuelValve, expired),
        ([0, 1], 0, ReleaseCargo, expired),
    ] {
        let mut gateway = TestGateway::with_complete_journal();
        gateway.submit_action("first", ReleaseCargo);
        gateway.submit_action("second", action);
        let report =
            Message::ReceiptOverdue(Sequence(gateway.get_signed("first").unwrap().sequence.0 + sequence_error));
        channels.into_iter().for_each(|index| gateway.receive_message(Process::CHANNELS[index], &report));
        assert_eq!(gateway.wait_for_rejection("first"), Some(expected), "{channels:?}, {sequence_error}, {action}");
    }
}

#[test]
fn command_is_signed_for_another_boot_of_its_actuator_once_its_latest_version_is_closed() {
    let mut gateway = TestGateway::with_complete_journal();
    gateway.submit_action("cargo", ReleaseCargo);
    let (first, new_boot) = (gateway.get_signed("cargo").unwrap(), BootId([1; 8]));
    gateway.run_frames(20);
    let renewed = gateway.get_signed("cargo").unwrap();
    gateway.get_heartbeat(Process::CARGO).boot = new_boot;
    for (closed, expected) in [(first.clone(), INCARNATION), (renewed, Incarnation(new_boot.0))] {
        gateway.receive_message(Process::CARGO, &Message::Entry(create_entry(closed, Some(Outcome::Closed))));
        gateway.run_frames(20);
        let signed = gateway.get_signed("cargo").unwrap();
        assert_eq!((signed.incarnation, signed.compute_mark()), (expected, first.compute_mark()));
    }
}

#[test]
fn command_whose_expiry_is_from_a_wrong_clock_holds_up_no_other() {
    let mut gateway = TestGateway::with_complete_journal();
    gateway.submit_action("altitude", SetAltitude);
    gateway.uplink.queue[0].record.signed.as_mut().unwrap().body.expiry = FRAME + 5000;
    gateway.submit_action("fuel", CutFuelValve);
    assert_eq!(gateway.get_signed("fuel").unwrap().predecessor, None);
}

#[test]
fn renewal_names_the_latest_earlier_command_that_can_still_execute() {
    let mut gateway = TestGateway::with_complete_journal();
    let [first, second, third] = ["first", "second", "third"].map(|id| {
        gateway.submit_action(id, ReleaseCargo);
        gateway.get_signed(id).unwrap()
    });
    assert_eq!(third.predecessor, Some(second.sequence));
    gateway.uplink.cancel_command(&second.spec.id);
    gateway.receive_message(Process::CARGO, &Message::Entry(create_entry(second, Some(Outcome::Closed))));
    gateway.run_frames(VALIDITY_FRAMES);
    assert_eq!(gateway.get_signed("third").unwrap().predecessor, Some(first.sequence));
}

/// Has two channels report `message` about the command `id`.
fn report_command(gateway: &mut TestGateway, id: &str, create_message: fn(Sequence) -> Message) {
    let message = create_message(gateway.get_signed(id).unwrap().sequence);
    Process::CHANNELS[..2].iter().for_each(|&channel| gateway.receive_message(channel, &message));
}

/// Answers each request to close a version of a cargo command.
fn close_cargo_versions(gateway: &mut TestGateway) {
    for (process, message) in std::mem::take(&mut gateway.sent) {
        if let (Process::CARGO, Message::Inquiry { command, close: true }) = (process, message) {
            let closure = LogEntry::sign_outcome(get_keys(process), command, Outcome::Closed);
            gateway.receive_message(process, &Message::Entry(closure));
        }
    }
}

/// Returns the frames until `cut` is first in the queue. `act` runs in each.
fn measure_wait_frames(gateway: &mut TestGateway, mut act: impl FnMut(&mut TestGateway, u64)) -> u64 {
    let is_first = |&frame_count: &u64| {
        act(gateway, frame_count);
        gateway.run_frames(1);
        gateway.uplink.queue.front().is_some_and(|open| open.get_id().as_str() == "cut")
    };
    (1..600).find(is_first).expect("the fuel cut has expired behind another command")
}

#[test]
fn actuator_that_keeps_restarting_holds_up_another_for_2_s_at_most() {
    for lifetime_frames in [4, 10, 35, 80] {
        let mut gateway = TestGateway::with_complete_journal();
        gateway.submit_command(Submission { ttl_ms: 60_000, ..gateway.create_submission("drop", ReleaseCargo) });
        gateway.submit_action("cut", CutFuelValve);
        let frame_count = measure_wait_frames(&mut gateway, |gateway, frame_count| {
            if frame_count % lifetime_frames == 0 {
                gateway.get_heartbeat(Process::CARGO).boot = BootId(frame_count.to_le_bytes());
            } else if frame_count % lifetime_frames == 6 {
                report_command(gateway, "drop", Message::ReceiptOverdue);
            }
            close_cargo_versions(gateway);
        });
        assert!(frame_count <= 100, "{frame_count} frames with boots of {lifetime_frames} frames");
    }
}

#[test]
fn closure_of_one_command_does_not_renew_the_others_of_a_stalled_actuator() {
    let mut gateway = TestGateway::with_complete_journal();
    for index in 0..8 {
        let submission = gateway.create_submission(&index.to_string(), ReleaseCargo);
        gateway.submit_command(Submission { ttl_ms: 1000 * (index + 1), ..submission });
    }
    gateway.submit_action("cut", CutFuelValve);
    report_command(&mut gateway, "0", Message::ReceiptOverdue);
    assert!(measure_wait_frames(&mut gateway, |gateway, _| close_cargo_versions(gateway)) <= 100);
}

#[test]
fn waits_for_two_unresponsive_actuators_overlap_and_spare_one_that_responds() {
    for is_engine_dead in [true, false] {
        let mut gateway = TestGateway::with_complete_journal();
        gateway.marks.retain(|&actuator, _| actuator != Process::ENGINE || !is_engine_dead);
        gateway.submit_action("drop", ReleaseCargo);
        gateway.submit_action("restart", CommandAction::RestartEngine);
        gateway.submit_action("cut", CutFuelValve);
        gateway.run_frames(6);
        report_command(&mut gateway, "drop", Message::ReceiptOverdue);
        gateway.run_frames(94);
        let causes = ["drop", "restart"].map(|id| gateway.journal[id].rejection_cause);
        assert_eq!(causes, [true, is_engine_dead].map(|is_dead| is_dead.then_some(RejectionCause::Overtaken)));
    }
}

#[test]
fn setpoints_on_which_the_law_fails_hold_up_a_fuel_cut_for_2_s_in_total() {
    let mut gateway = TestGateway::with_complete_journal();
    (0..7).for_each(|index| gateway.submit_action(&index.to_string(), SetAltitude));
    gateway.submit_action("cut", CutFuelValve);
    let frame_count = measure_wait_frames(&mut gateway, |gateway, frame_count| {
        if frame_count % 30 == 1 && frame_count < 7 * 30 {
            report_command(gateway, &(frame_count / 30).to_string(), Message::SetpointFailed);
        }
    });
    assert!(frame_count <= 100, "{frame_count} frames");
}

#[test]
fn setpoint_is_not_signed_while_it_could_evict_an_outcome_that_the_gateway_lacks() {
    let mut gateway = TestGateway::with_complete_journal();
    for index in 0..MAX_OPEN_COMMANDS {
        gateway
            .submit_command(Submission { ttl_ms: 100, ..gateway.create_submission(&index.to_string(), SetAltitude) });
    }
    gateway.wait_until(|gateway| gateway.uplink.queue.is_empty()).unwrap();
    ["first", "second"].into_iter().for_each(|id| gateway.submit_action(id, SetAltitude));
    gateway.run_frames(100);
    assert_eq!(gateway.get_signed("first"), None);
    let closure = create_entry(gateway.get_signed("0").unwrap(), Some(Outcome::Closed));
    gateway.receive_message(Process::SURFACES, &Message::Entry(closure));
    gateway.submit_action("cut", CutFuelValve);
    assert!(gateway.get_signed("first").is_some());
    assert_eq!(gateway.wait_for_rejection("second"), Some((50, RejectionCause::Overtaken)));
    assert!(gateway.get_signed("cut").is_some());
}

/// Simulator seed 3396: the fuel cut expired while it waited for the expiry of a withdrawn setpoint.
#[test]
fn setpoint_is_withdrawn_if_the_law_fails_on_it_and_not_if_it_is_cancelled() {
    for has_failed in [true, false] {
        let mut gateway = TestGateway::with_complete_journal();
        gateway.submit_action("climb", SetAltitude);
        if has_failed {
            report_command(&mut gateway, "climb", Message::SetpointFailed);
        } else {
            gateway.uplink.cancel_command(&"climb".parse().unwrap());
        }
        gateway.run_frames(5);
        assert_eq!(gateway.sent.iter().any(|sent| matches!(sent.1, Message::Withdrawal(_))), has_failed);
    }
}

#[test]
fn restart_does_not_count_against_a_command_that_waits_for_another_actuator() {
    let mut gateway = TestGateway::with_complete_journal();
    gateway.submit_action("cut", CutFuelValve);
    gateway.submit_action("drop", ReleaseCargo);
    gateway.submit_action("climb", SetAltitude);
    report_command(&mut gateway, "cut", Message::ReceiptOverdue);
    gateway.get_heartbeat(Process::CARGO).boot = BootId([1; 8]);
    for _ in 0..120 {
        gateway.run_frames(1);
        close_cargo_versions(&mut gateway);
    }
    let causes = ["cut", "drop"].map(|id| gateway.journal[id].rejection_cause);
    assert_eq!(causes, [Some(RejectionCause::Overtaken), None]);
}

#[test]
fn surface_that_flies_setpoints_and_confirms_none_gets_more_after_2_s() {
    let mut gateway = TestGateway::with_complete_journal();
    for index in 0..MAX_OPEN_COMMANDS {
        gateway
            .submit_command(Submission { ttl_ms: 100, ..gateway.create_submission(&index.to_string(), SetAltitude) });
    }
    let sequence = gateway.get_signed("63").unwrap().sequence;
    gateway.update_lanes(|_, report| report.summary.as_mut().unwrap().history.sequences[0] = sequence);
    gateway.wait_until(|gateway| gateway.uplink.queue.is_empty()).unwrap();
    for (id, expected_frames) in [("first", 100), ("second", 0)] {
        gateway.submit_action(id, SetAltitude);
        assert_eq!(gateway.wait_until(|gateway| gateway.get_signed(id).is_some()), Some(expected_frames));
    }
}

#[test]
fn version_counts_its_validity_from_the_end_of_a_slow_commit_and_is_not_sent_before_that_frame_is_reported() {
    for (round_trip_frames, commit_frames, lead_frames) in [(65, 20, 20), (65, 0, 0), (0, 20, 0), (0, 500, 50)] {
        let mut gateway = TestGateway::with_complete_journal();
        gateway.uplink.chains.iter_mut().for_each(|chain| chain.round_trip_ns = Some(round_trip_frames * FRAME_NS));
        gateway.uplink.set_commit_latency(commit_frames * FRAME_NS);
        gateway.submit_action("cut", CutFuelValve);
        let (command, send_frame) = (gateway.get_signed("cut").unwrap(), FRAME + lead_frames);
        assert_eq!(command.expiry, send_frame + VALIDITY_FRAMES);
        assert_eq!(gateway.uplink.get_send_frame(), (lead_frames > 0).then_some(send_frame));
        let mut successor = TestGateway::new(complete_journal(JournalSummary {
            open: vec![gateway.journal["cut"].clone()],
            ..Default::default()
        }));
        assert_eq!(gateway.wait_until(|gateway| gateway.uplink.is_frame_reported(send_frame)), Some(lead_frames));

        // The next leader finds the version in the journal.
        successor.run_frames(5);
        let get_expiry = |(_, message): &_| match message {
            Message::Uplink { command, .. } => Some(command.body.expiry),
            _ => None,
        };
        let latest_expiry = successor.sent.iter().filter_map(get_expiry).max();
        assert!(latest_expiry <= Some(FRAME + 5 + VALIDITY_FRAMES), "{latest_expiry:?}");
        assert!(
            successor.wait_until(|successor| successor.sent.iter().any(|sent| get_expiry(sent).is_some())).is_some()
        );
    }
}
