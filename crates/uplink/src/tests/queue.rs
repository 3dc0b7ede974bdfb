//! P3: when the gateway signs, renews and rejects a command.

use super::*;
use gerrow_record::reference;

#[test]
fn command_without_a_path_is_rejected_unsigned_with_the_cause() {
    for (stopped, expected) in [
        (Process::CHANNELS[1..].to_vec(), (50, RejectionCause::ChannelsDown)),
        (vec![Process::CARGO], (500, RejectionCause::ActuatorDown)),
        (Topology::ONE_LANE.iter_onboard().chain(Process::LANES).collect(), (500, RejectionCause::AircraftUnreachable)),
    ] {
        let mut gateway = TestGateway::with_complete_journal();
        gateway.heartbeats.retain(|process, _| !stopped.contains(process));
        gateway.run_frames(140);
        gateway.submit_action("cargo", RELEASE_CARGO);
        assert_eq!((gateway.wait_for_rejection("cargo"), gateway.get_signed("cargo")), (Some(expected), None));
    }
}

#[test]
fn no_version_is_valid_past_the_validity_period_or_the_time_to_live() {
    let mut gateway = TestGateway::with_complete_journal();
    let issued_at_ms = Some(gateway.get_unix_ms() - 6000);
    gateway.submit_command(Submission { issued_at_ms, ..gateway.create_submission("cargo", RELEASE_CARGO) });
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
            gateway.submit_action(id, RELEASE_CARGO);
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
    gateway.submit_action("cargo", RELEASE_CARGO);
    gateway.submit_action("fuel", CUT_FUEL_VALVE);
    assert_eq!(gateway.wait_until(|gateway| gateway.get_signed("fuel").is_some()), Some(50));
    assert_eq!(gateway.journal["cargo"].rejection_cause, Some(RejectionCause::ActuatorDown));
}

#[test]
fn round_trip_s_worth_of_the_queue_is_signed_and_all_before_a_protective_command() {
    let count_signed =
        |gateway: &TestGateway| gateway.journal.values().filter(|record| record.signed.is_some()).count();
    for (round_trip_frames, commit_frames, expected) in [(0, 0, 8), (10, 0, 28), (10, 5, 38), (30, 0, 64)] {
        let mut gateway = TestGateway::with_complete_journal();
        gateway.uplink.round_trip.add_sample(round_trip_frames * FRAME_NS);
        gateway.uplink.set_commit_latency(commit_frames * FRAME_NS);
        (0..MAX_OPEN_COMMANDS).for_each(|index| gateway.submit_action(&index.to_string(), SET_ALTITUDE));
        assert_eq!(count_signed(&gateway), expected);
        gateway.submit_action("cut", CUT_FUEL_VALVE);
        assert_eq!(count_signed(&gateway), MAX_OPEN_COMMANDS + 1);
    }
}

#[test]
fn deadlines_only_decrease_and_precede_each_later_release_frame() {
    let mut gateway = TestGateway::with_complete_journal();
    let actions = [RELEASE_CARGO, SET_ALTITUDE, reference::RESTART_ENGINE, CUT_FUEL_VALVE];
    actions.into_iter().for_each(|action| gateway.submit_action(action.get_name(), action));
    let mut deadlines = [FRAME + 499; 4];
    for frame_count in 1..=100 {
        if frame_count == 20 {
            report_command(&mut gateway, RELEASE_CARGO.get_name(), Message::ReceiptOverdue);
        }
        gateway.run_frames(1);
        for (index, id) in actions.map(CommandAction::get_name).into_iter().enumerate() {
            let (version, deadline) = (gateway.get_signed(id).unwrap(), gateway.journal[id].deadline_frame.unwrap());
            assert!((version.expiry..=deadlines[index]).contains(&deadline), "{id}");
            deadlines[index] = deadline;
            let is_safe = deadlines[..index].iter().all(|&earlier| earlier + 2 <= version.get_release_frame());
            assert!(is_safe || version.released_frame_count == 0, "{id}");
        }
    }
    assert_eq!(deadlines, [99, 107, 115, 499].map(|frame_count| FRAME + frame_count));
    assert_eq!(gateway.get_signed(CUT_FUEL_VALVE.get_name()).unwrap().get_release_frame(), FRAME + 117);
}

#[test]
fn open_commands_are_limited() {
    let mut gateway = TestGateway::with_complete_journal();
    (0..MAX_OPEN_COMMANDS).for_each(|index| gateway.submit_action(&index.to_string(), RELEASE_CARGO));
    let submission = gateway.create_submission("excess", RELEASE_CARGO);
    assert_eq!(gateway.uplink.submit_command(gateway.now_ns, submission), Err(SubmitError::QueueFull));

    for action in [CUT_FUEL_VALVE, gerrow_record::reference::SET_HEADING] {
        (0..RESERVED_COMMAND_SLOTS).for_each(|index| gateway.submit_action(&format!("{action}-{index}"), action));
    }
    assert!(gateway.uplink.cancel_command(&gateway.get_signed("0").unwrap().spec.id, None));
    for action in [CUT_FUEL_VALVE, RELEASE_CARGO, gerrow_record::reference::SET_HEADING] {
        let submission = gateway.create_submission("excess", action);
        assert_eq!(gateway.uplink.submit_command(gateway.now_ns, submission), Err(SubmitError::QueueFull));
    }
}

#[test]
fn cancelled_command_is_not_sent_again_and_is_settled_two_frames_after_its_expiry() {
    let mut gateway = TestGateway::with_complete_journal();
    gateway.submit_action("cargo", RELEASE_CARGO);
    gateway.submit_action("fuel", CUT_FUEL_VALVE);
    let cancelled = gateway.get_signed("cargo").unwrap();
    assert!(gateway.uplink.cancel_command(&cancelled.spec.id, None));
    gateway.sent.clear();
    let is_settling = |(_, message): &(Process, Message)| {
        let Message::Uplink { command, settled_below } = message else { return false };
        assert_ne!(command.body.sequence, cancelled.sequence);
        settled_below.sequence > cancelled.sequence
    };
    assert_eq!(gateway.wait_until(|gateway| gateway.sent.iter().any(is_settling)), Some(VALIDITY_FRAMES + 2));
}

#[test]
fn command_is_overtaken_only_on_two_channels_reports_and_by_another_actuator_s_command() {
    let (overtaken, expired) = ((VALIDITY_FRAMES + 2, RejectionCause::Overtaken), (500, RejectionCause::Expired));
    for (channels, sequence_error, action, expected) in [
        ([0, 1], 0, CUT_FUEL_VALVE, overtaken),
        ([0, 0], 0, CUT_FUEL_VALVE, expired),
        ([0, 1], 9, CUT_FUEL_VALVE, expired),
        ([0, 1], 0, RELEASE_CARGO, expired),
    ] {
        let mut gateway = TestGateway::with_complete_journal();
        gateway.submit_action("first", RELEASE_CARGO);
        gateway.submit_action("second", action);
        let report =
            Message::ReceiptOverdue(Sequence(gateway.get_signed("first").unwrap().sequence.0 + sequence_error));
        channels.into_iter().for_each(|index| gateway.receive_message(Process::CHANNELS[index], &report));
        assert_eq!(gateway.wait_for_rejection("first"), Some(expected), "{channels:?}, {sequence_error}, {action}");
    }
}

#[test]
fn command_is_signed_for_another_memory_of_its_device_once_its_latest_version_is_invalidated() {
    let mut gateway = TestGateway::with_complete_journal();
    gateway.submit_action("cargo", RELEASE_CARGO);
    let (first, new_memory) = (gateway.get_signed("cargo").unwrap(), [1; 8]);
    gateway.run_frames(20);
    let renewed = gateway.get_signed("cargo").unwrap();
    gateway.replace_memory(Process::CARGO, new_memory);
    for (closed, expected) in [(first.clone(), INCARNATION), (renewed, Incarnation(new_memory))] {
        gateway.receive_message(Process::CARGO, &Message::Entry(create_entry(closed, Some(Outcome::Closed))));
        gateway.run_frames(20);
        let signed = gateway.get_signed("cargo").unwrap();
        assert_eq!((signed.incarnation, signed.compute_mark()), (expected, first.compute_mark()));
    }
}

/// Bug 642: the invalidation and the new version take two round trips.
#[test]
fn command_outlasts_a_new_memory_on_a_long_link_unless_a_waiter_is_urgent() {
    for (action, ttl_ms, expected_frames) in [
        (SET_ALTITUDE, 10_000, 45 + 2 * 60),
        (SET_ALTITUDE, 3000, VALIDITY_FRAMES),
        (CUT_FUEL_VALVE, 10_000, VALIDITY_FRAMES),
    ] {
        let mut gateway = TestGateway::with_complete_journal();
        gateway.uplink.round_trip.add_sample(60 * FRAME_NS);
        gateway.submit_action("drop", RELEASE_CARGO);
        gateway.submit_command(Submission { ttl_ms, ..gateway.create_submission("waiter", action) });
        gateway.replace_memory(Process::CARGO, [1; 8]);
        let frame_count = gateway.wait_until(|gateway| gateway.journal["drop"].deadline_frame < Some(FRAME + 499));
        let deadline = gateway.journal["drop"].deadline_frame.unwrap();
        let expected = FRAME + expected_frames..=FRAME + expected_frames + frame_count.unwrap();
        assert!(expected.contains(&deadline), "{action}, ttl_ms {ttl_ms}: {deadline}; expected {expected:?}");
    }
}

#[test]
fn command_whose_expiry_is_from_a_wrong_clock_holds_up_no_other() {
    let mut gateway = TestGateway::with_complete_journal();
    gateway.submit_action("altitude", SET_ALTITUDE);
    gateway.uplink.queue[0].record.signed.as_mut().unwrap().body.expiry = FRAME + 5000;
    gateway.submit_action("fuel", CUT_FUEL_VALVE);
    assert_eq!(gateway.get_signed("fuel").unwrap().predecessor, None);
}

#[test]
fn renewal_names_the_latest_earlier_command_that_can_still_execute() {
    let mut gateway = TestGateway::with_complete_journal();
    let [first, second, third] = ["first", "second", "third"].map(|id| {
        gateway.submit_action(id, RELEASE_CARGO);
        gateway.get_signed(id).unwrap()
    });
    assert_eq!(third.predecessor, Some(second.sequence));
    gateway.uplink.cancel_command(&second.spec.id, None);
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
        if let (Process::CARGO, Message::Inquiry { command, invalidation: Some(_) }) = (process, message) {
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
        gateway.submit_command(Submission { ttl_ms: 60_000, ..gateway.create_submission("drop", RELEASE_CARGO) });
        gateway.submit_action("cut", CUT_FUEL_VALVE);
        let frame_count = measure_wait_frames(&mut gateway, |gateway, frame_count| {
            if frame_count % lifetime_frames == 0 {
                gateway.replace_memory(Process::CARGO, frame_count.to_le_bytes());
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
        let submission = gateway.create_submission(&index.to_string(), RELEASE_CARGO);
        gateway.submit_command(Submission { ttl_ms: 1000 * (index + 1), ..submission });
    }
    gateway.submit_action("cut", CUT_FUEL_VALVE);
    report_command(&mut gateway, "0", Message::ReceiptOverdue);
    assert!(measure_wait_frames(&mut gateway, |gateway, _| close_cargo_versions(gateway)) <= 100);
}

#[test]
fn setpoints_on_which_the_law_fails_hold_up_a_fuel_cut_for_2_s_in_total() {
    let mut gateway = TestGateway::with_complete_journal();
    (0..7).for_each(|index| gateway.submit_action(&index.to_string(), SET_ALTITUDE));
    gateway.submit_action("cut", CUT_FUEL_VALVE);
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
    gateway.uplink.round_trip.add_sample(30 * FRAME_NS);
    for index in 0..MAX_OPEN_COMMANDS {
        gateway
            .submit_command(Submission { ttl_ms: 100, ..gateway.create_submission(&index.to_string(), SET_ALTITUDE) });
    }
    gateway.wait_until(|gateway| gateway.uplink.queue.is_empty()).unwrap();
    ["first", "second"].into_iter().for_each(|id| gateway.submit_action(id, SET_ALTITUDE));
    gateway.run_frames(100);
    assert_eq!(gateway.get_signed("first"), None);
    let closure = create_entry(gateway.get_signed("0").unwrap(), Some(Outcome::Closed));
    gateway.receive_message(Process::SURFACES, &Message::Entry(closure));
    gateway.poll_uplink();
    gateway.submit_action("cut", CUT_FUEL_VALVE);
    assert!(gateway.get_signed("first").is_some());
    assert_eq!(gateway.wait_for_rejection("second"), Some((50, RejectionCause::Overtaken)));
    assert!(gateway.get_signed("cut").is_some());
}

/// Simulator seed 3396: the fuel cut expired while it waited for the expiry of a withdrawn setpoint.
#[test]
fn setpoint_is_withdrawn_if_the_law_fails_on_it_and_not_if_it_is_cancelled() {
    for has_failed in [true, false] {
        let mut gateway = TestGateway::with_complete_journal();
        gateway.submit_action("climb", SET_ALTITUDE);
        if has_failed {
            report_command(&mut gateway, "climb", Message::SetpointFailed);
        } else {
            gateway.uplink.cancel_command(&"climb".parse().unwrap(), None);
        }
        gateway.run_frames(5);
        assert_eq!(gateway.sent.iter().any(|sent| matches!(sent.1, Message::Withdrawal(_))), has_failed);
    }
}

#[test]
fn stalled_protective_command_and_its_successors_keep_their_deadlines() {
    let mut gateway = TestGateway::with_complete_journal();
    gateway.submit_action("cut", CUT_FUEL_VALVE);
    gateway.submit_action("drop", RELEASE_CARGO);
    gateway.submit_action("climb", SET_ALTITUDE);
    report_command(&mut gateway, "cut", Message::ReceiptOverdue);
    gateway.replace_memory(Process::CARGO, [1; 8]);
    for _ in 0..120 {
        gateway.run_frames(1);
        close_cargo_versions(&mut gateway);
    }
    let causes = ["cut", "drop"].map(|id| gateway.journal[id].rejection_cause);
    assert_eq!(causes, [None; 2]);
}

#[test]
fn version_counts_its_validity_from_the_end_of_a_slow_commit_and_is_not_sent_before_that_frame_is_reported() {
    for (round_trip_frames, commit_frames, lead_frames) in [(65, 20, 20), (65, 0, 0), (0, 20, 0), (0, 500, 50)] {
        let mut gateway = TestGateway::with_complete_journal();
        gateway.uplink.round_trip.add_sample(round_trip_frames * FRAME_NS);
        gateway.uplink.set_commit_latency(commit_frames * FRAME_NS);
        gateway.submit_action("cut", CUT_FUEL_VALVE);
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

/// Simulator seed 1002976: 3,456 outcomes that the devices had lost kept their actuators blocked for seconds.
#[test]
fn inquiry_that_can_block_signing_does_not_wait_behind_those_for_lost_outcomes() {
    let mut gateway = TestGateway::with_complete_journal();
    for index in 0..200 {
        let id = index.to_string();
        gateway.submit_action(&id, RELEASE_CARGO);
        let entry = create_entry(gateway.get_signed(&id).unwrap(), Some(Outcome::Indeterminate));
        gateway.receive_message(Process::CARGO, &Message::Entry(entry));
        gateway.poll_uplink();
    }
    gateway.submit_command(Submission { ttl_ms: 100, ..gateway.create_submission("unanswered", CUT_FUEL_VALVE) });
    gateway.wait_until(|gateway| gateway.uplink.queue.is_empty()).unwrap();
    gateway.sent.clear();
    gateway.run_frames(50);
    let count_inquiries = |actuator| {
        gateway.sent.iter().filter(|sent| sent.0 == actuator && matches!(sent.1, Message::Inquiry { .. })).count()
    };
    let (unanswered_count, lost_count) = (count_inquiries(Process::FUEL), count_inquiries(Process::CARGO));
    assert_eq!(gateway.uplink.unresolved.iter_unanswered().count(), 1, "bug 661: a poll reads no lost outcome");
    assert!(unanswered_count >= 5, "{unanswered_count} inquiries in 1 s");
    assert_eq!(unanswered_count + lost_count, 50, "each poll sends one inquiry");
}

/// Bug 931. The row's deadline is a minute later than its `ttl_ms` allows, as after a cold start on a slow wall clock.
#[test]
fn inherited_command_is_given_up_if_the_frames_have_gone_back_since_its_acceptance() {
    for (step_frames, expected) in [(0, None), (3000, Some(RejectionCause::GatewayRestarted))] {
        let mut gateway = TestGateway::with_complete_journal();
        gateway.submit_action("drop", RELEASE_CARGO);
        let row = gateway.journal["drop"].clone();
        let deadline_frame = row.deadline_frame.map(|frame| frame + step_frames);
        let open = vec![CommandRecord { deadline_frame, signed: None, mark: None, state: CommandState::Queued, ..row }];
        let mut successor = TestGateway::new(complete_journal(JournalSummary { open, ..Default::default() }));
        successor.run_frames(5);
        assert_eq!(successor.journal["drop"].rejection_cause, expected);
        assert_eq!(successor.get_signed("drop").is_some(), expected.is_none());
    }
}

/// Bug 1262.
#[test]
fn fuel_cut_does_not_wait_for_inherited_commands_that_were_closed_long_ago() {
    let mut earlier = TestGateway::with_complete_journal();
    earlier.logs.clear();
    let close_command = |gateway: &mut TestGateway, id: &str| {
        let closure = create_entry(gateway.get_signed(id).unwrap(), Some(Outcome::Closed));
        gateway.receive_message(Process::FUEL, &Message::Entry(closure));
        gateway.poll_uplink();
    };
    let ids = Vec::from_iter((0..200).map(|index| format!("{index:03}")));
    for id in &ids {
        earlier.submit_action(id, CUT_FUEL_VALVE);
        earlier.uplink.cancel_command(&id.parse().unwrap(), None);
        close_command(&mut earlier, id);
    }
    let open = Vec::from_iter(earlier.journal.values().cloned());
    assert!(open.iter().all(|row| !row.state.is_final()));
    let mut gateway = TestGateway::new(complete_journal(JournalSummary { open, ..Default::default() }));
    gateway.wait_until(|gateway| gateway.uplink.queue.is_empty()).unwrap();
    ids[ids.len() - MAX_OPEN_COMMANDS..].iter().for_each(|id| close_command(&mut gateway, id));
    gateway.submit_action("cut", CUT_FUEL_VALVE);
    gateway.run_frames(50);
    let is_signed = gateway.get_signed("cut").is_some();
    ids.iter().for_each(|id| close_command(&mut gateway, id));
    gateway.run_frames(2);
    assert!(gateway.get_signed("cut").is_some(), "the closures of all commands don't release the cut");
    assert!(is_signed, "the fuel cut waits for the inherited backlog");
}

/// The command is 6 s old, and the frames have gone back by 2 s.
#[test]
#[should_panic(expected = "bug 931: the command is valid after its ttl_ms")]
fn small_step_of_the_frames_extends_no_inherited_command() {
    let mut gateway = TestGateway::with_complete_journal();
    let submission = gateway.create_submission("drop", RELEASE_CARGO);
    gateway.submit_command(Submission { received_at_ms: submission.received_at_ms - 6000, ..submission });
    let row = gateway.journal["drop"].clone();
    let last_frame = row.deadline_frame.unwrap();
    assert!(last_frame <= FRAME + 200);
    let deadline_frame = Some(last_frame + 100);
    let open = vec![CommandRecord { deadline_frame, signed: None, mark: None, state: CommandState::Queued, ..row }];
    let mut successor = TestGateway::new(complete_journal(JournalSummary { open, ..Default::default() }));
    successor.run_frames(300);
    let expiry = successor.get_signed("drop").map(|command| command.expiry);
    assert!(expiry <= Some(last_frame), "bug 931: the command is valid after its ttl_ms");
}

/// The earlier boot had every closure. The device answers for the last 64 again, and executes each new command.
#[test]
#[should_panic(expected = "bug 1262: a new command waits for the inherited backlog")]
fn inherited_backlog_blocks_no_number_of_new_commands() {
    let answer_command = |gateway: &mut TestGateway, id: &str, outcome| {
        let entry = create_entry(gateway.get_signed(id).unwrap(), Some(outcome));
        gateway.receive_message(Process::FUEL, &Message::Entry(entry));
        gateway.poll_uplink();
    };
    let mut earlier = TestGateway::with_complete_journal();
    earlier.logs.clear();
    let ids = Vec::from_iter((0..200).map(|index| format!("{index:03}")));
    for id in &ids {
        earlier.submit_action(id, CUT_FUEL_VALVE);
        earlier.uplink.cancel_command(&id.parse().unwrap(), None);
        answer_command(&mut earlier, id, Outcome::Closed);
    }
    let open = Vec::from_iter(earlier.journal.values().cloned());
    let mut gateway = TestGateway::new(complete_journal(JournalSummary { open, ..Default::default() }));
    gateway.wait_until(|gateway| gateway.uplink.queue.is_empty()).unwrap();
    ids[ids.len() - MAX_OPEN_COMMANDS..].iter().for_each(|id| answer_command(&mut gateway, id, Outcome::Closed));
    for index in 0..=MAX_OPEN_COMMANDS {
        let id = format!("new-{index}");
        gateway.submit_action(&id, CUT_FUEL_VALVE);
        let is_signed = gateway.get_signed(&id).is_some();
        assert!(is_signed || index == MAX_OPEN_COMMANDS, "{id} is not signed");
        assert!(is_signed, "bug 1262: a new command waits for the inherited backlog");
        answer_command(&mut gateway, &id, create_execution(FRAME));
    }
}
