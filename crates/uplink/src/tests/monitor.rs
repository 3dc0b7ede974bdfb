//! P5: what the gateway concludes from heartbeats.

use super::*;
use gerrow_protocol::message::RecordRequest;

fn get_status(gateway: &TestGateway) -> AircraftStatus {
    gateway.uplink.get_status(gateway.now_ns)
}

#[test]
fn repeated_heartbeat_does_not_keep_a_process_healthy() {
    let (mut gateway, channel) = (TestGateway::with_complete_journal(), Process::CHANNELS[0]);
    let heartbeat = Message::Heartbeat(gateway.heartbeats.remove(&channel).unwrap());
    for (frame_count, expected) in [(34, Health::Healthy), (1, Health::Silent)] {
        gateway.run_frames(frame_count);
        gateway.receive_message(channel, &heartbeat);
        assert_eq!(get_status(&gateway).processes[0].health, expected);
    }
    assert_eq!(get_status(&gateway).processes[0].age_ns, Some(35 * FRAME_NS));
}

#[test]
fn heartbeat_of_another_boot_proves_no_boot_without_a_new_nonce() {
    let mut gateway = TestGateway::with_complete_journal();
    gateway.replace_memory(Process::CARGO, [1; 8]);
    let delayed = Heartbeat { boot: BootId([1; 8]), ..gateway.heartbeats[&Process::CARGO].clone() };
    gateway.replace_memory(Process::CARGO, INCARNATION.0);
    for _ in 0..2 {
        gateway.receive_message(Process::CARGO, &Message::Heartbeat(delayed.clone()));
        assert_eq!(gateway.uplink.monitor.get_incarnation(Process::CARGO, gateway.now_ns), Some(INCARNATION));
    }
    gateway.run_frames(2);
    assert_eq!(gateway.uplink.monitor.get_incarnation(Process::CARGO, gateway.now_ns), Some(INCARNATION));
}

#[test]
fn epoch_is_known_only_from_a_majority_of_the_lanes() {
    for (lane_count, expected) in [(1, None), (2, Some(EPOCH))] {
        let mut gateway = TestGateway::with_complete_journal();
        gateway.update_lanes(|index, report| report.first_epoch = report.first_epoch.filter(|_| index < lane_count));
        gateway.run_frames(1);
        assert_eq!(gateway.uplink.monitor.get_epoch(gateway.now_ns), expected);
    }
}

#[test]
fn safe_state_is_reported_unless_a_lane_has_flown_in_the_last_500_ms() {
    let mut gateway = TestGateway::with_complete_journal();
    gateway.update_lanes(|index, report| report.safe_state = index > 0);
    gateway.heartbeats.retain(|&process, _| process != Process::SURFACES && !Process::CHANNELS.contains(&process));
    for (frame_count, expected) in [(24, (AircraftMode::Flying, true)), (1, (AircraftMode::SafeState, false))] {
        gateway.run_frames(frame_count);
        let status = get_status(&gateway);
        assert_eq!((status.mode, status.accepts_commands), expected);
    }
    gateway.heartbeats.clear();
    assert_eq!(gateway.wait_until(|gateway| get_status(gateway).mode == AircraftMode::Unreachable), Some(70));
}

#[test]
fn aircraft_is_starting_until_it_has_flown_and_its_marks_are_read() {
    for (journal, has_flown, frame_count) in
        [(Default::default(), true, 80), (complete_journal(Default::default()), false, 600)]
    {
        let mut gateway = TestGateway::new(journal);
        gateway.update_lanes(|_, report| {
            (report.summary, report.safe_state) = (report.summary.filter(|_| has_flown), !has_flown)
        });
        gateway.run_frames(frame_count);
        let expected = if has_flown { AircraftMode::Connecting } else { AircraftMode::Starting };
        assert_eq!(get_status(&gateway).mode, expected);
    }
}

#[test]
fn aircraft_is_unreachable_after_5_s_without_a_first_heartbeat_or_10_s_without_a_lane_s() {
    let start_ns = FRAME.get_start_ns();
    let mut uplink = Uplink::new(create_config(Process::GATEWAY), JournalSummary::default(), start_ns);
    let mut outbox = Outbox::default();
    for timeout_ns in [5000 * MILLISECOND_NS, 10_000 * MILLISECOND_NS] {
        for (offset_ns, expected) in [(-1, AircraftMode::Connecting), (1, AircraftMode::Unreachable)] {
            assert_eq!(uplink.get_status(start_ns + timeout_ns + offset_ns).mode, expected, "timeout_ns {timeout_ns}");
        }
        uplink.poll_challenges(start_ns, &mut outbox);
        if let [Message::Challenge { nonce }] = take_messages(&mut outbox, Process::CARGO)[..] {
            let heartbeat = Heartbeat { nonce, ..create_heartbeat(Process::CARGO) };
            uplink.monitor.handle_heartbeat(Process::CARGO, heartbeat, start_ns, start_ns);
        }
    }
}

#[test]
fn status_names_the_faulty_processes_by_the_active_controller_s_report() {
    let mut gateway = TestGateway::with_complete_journal();
    let mut applied = create_record(FRAME, Digest::GENESIS);
    applied.sensor_flags.invalid = 0b010;
    gateway.update_lanes(|_, report| (report.active_controller, report.applied) = (1, Some(applied.clone())));
    gateway.get_heartbeat(Process::CHANNELS[0]).report =
        RoleReport::Channel { recent_votes: 0, law_failed: true, failed_epoch: None, failing_sequence: None };
    gateway.get_heartbeat(Process::CONTROLLERS[0]).report =
        RoleReport::Controller { excluded_channels: 0b010, head_sequences: Default::default(), lacks_parents: false };
    gateway.get_heartbeat(Process::CONTROLLERS[1]).report =
        RoleReport::Controller { excluded_channels: 0b100, head_sequences: Default::default(), lacks_parents: false };
    gateway.get_heartbeat(Process::CARGO).synchronized = false;
    gateway.run_frames(1);
    let list_processes = |predicate: fn(&ProcessStatus) -> bool| -> Vec<_> {
        get_status(&gateway).processes.into_iter().filter(predicate).map(|status| status.process).collect()
    };
    let expected = [Process::CHANNELS[0], Process::CHANNELS[2], Process::SENSORS[1]];
    assert_eq!(list_processes(|status| status.health == Health::Faulty), expected);
    assert_eq!(list_processes(|status| status.health == Health::Starting), [Process::CARGO]);
    assert_eq!(list_processes(|status| status.active), [Process::CONTROLLERS[1]]);
}

/// P2: an operator who waits for `healthy` before the next restart loses no record.
#[test]
fn controller_is_starting_until_its_log_has_the_heads_and_every_parent_that_the_journal_can_supply() {
    let (mut gateway, controller) = (TestGateway::with_complete_journal(), Process::CONTROLLERS[1]);
    gateway.submit_action("cargo", RELEASE_CARGO);
    let head = gateway.get_signed("cargo").unwrap().sequence;
    let report_log = |gateway: &mut TestGateway, boot, sequence, lacks_parents| {
        let heartbeat = gateway.get_heartbeat(controller);
        heartbeat.boot = BootId([boot; 8]);
        heartbeat.report =
            RoleReport::Controller { excluded_channels: 0, head_sequences: [sequence; 4], lacks_parents };
        gateway.run_frames(3);
        get_status(gateway).processes[controller.get_index()].health
    };
    for (boot, sequence, lacks_parents, expected) in [
        (101, Sequence(0), false, Health::Starting),
        (101, head, true, Health::Starting),
        (101, head, false, Health::Healthy),
        (101, head, true, Health::Healthy),
        (102, head, true, Health::Starting),
    ] {
        assert_eq!(report_log(&mut gateway, boot, sequence, lacks_parents), expected, "boot {boot}, {sequence:?}");
    }
    let request = RecordRequest::from_marks(&[PARENT].into(), &mut None, true).unwrap();
    // The next window of the rate limit, which a heartbeat in every frame uses up.
    gateway.now_ns += 10 * FRAME_NS;
    gateway.receive_message(controller, &Message::RecordRequest(request));
    assert_eq!(report_log(&mut gateway, 102, head, true), Health::Healthy);
}

#[test]
fn status_has_the_newest_summary_whichever_lane_was_heard_last() {
    for newest_index in 0..3 {
        let mut gateway = TestGateway::with_complete_journal();
        gateway.update_lanes(|index, report| {
            report.summary.as_mut().unwrap().frame = FRAME + u64::from(index == newest_index)
        });
        gateway.run_frames(1);
        assert_eq!(get_status(&gateway).surfaces.unwrap().summary.unwrap().frame, FRAME + 1);
    }
}

#[test]
fn process_that_stops_in_order_is_silent_at_once() {
    let mut gateway = TestGateway::with_complete_journal();
    gateway.get_heartbeat(Process::CHANNELS[0]).is_stopping = true;
    gateway.run_frames(1);
    assert_eq!(get_status(&gateway).processes[0].health, Health::Silent);
}

#[test]
fn p5_lane_that_has_not_started_is_no_evidence_of_flight() {
    let mut gateway = TestGateway::with_complete_journal();
    gateway.update_lanes(|_, report| report.first_epoch = None);
    assert_eq!(gateway.wait_until(|gateway| get_status(gateway).mode != AircraftMode::Flying), Some(70));
    assert_eq!(get_status(&gateway).mode, AircraftMode::Unreachable);

    gateway.uplink = Uplink::new(create_config(Process::GATEWAY), complete_journal(Default::default()), gateway.now_ns);
    gateway.run_frames(50);
    assert_eq!(get_status(&gateway).mode, AircraftMode::Connecting);
    for (safe_state, expected) in [(true, AircraftMode::SafeState), (false, AircraftMode::Flying)] {
        gateway.update_lanes(|index, report| {
            (report.first_epoch, report.safe_state) = ((index == 0).then_some(EPOCH), index == 0 && safe_state)
        });
        gateway.run_frames(1);
        assert_eq!(get_status(&gateway).mode, expected);
    }
}

#[test]
fn process_is_faulty_only_if_most_computers_miss_it_while_it_runs() {
    let (mut gateway, fuel) = (TestGateway::with_complete_journal(), Process::FUEL);
    let get_health = |gateway: &TestGateway| get_status(gateway).processes[fuel.get_index()].health;
    for (channel, expected) in Process::CHANNELS.into_iter().zip([Health::Healthy, Health::Healthy, Health::Faulty]) {
        gateway.get_heartbeat(channel).silent_peers = fuel.into();
        gateway.run_frames(1);
        assert_eq!(get_health(&gateway), expected, "{channel}");
    }
    let heartbeat = gateway.heartbeats.remove(&fuel).unwrap();
    gateway.run_frames(150);
    gateway.heartbeats.insert(fuel, heartbeat);
    assert_eq!(gateway.wait_until(|gateway| get_health(gateway) == Health::Faulty), Some(52));
}

#[test]
fn missed_frame_count_decreases_only_with_a_new_counter() {
    let gateway = &mut TestGateway::with_complete_journal();
    let create_counter = |first_frame, count| Some(gerrow_protocol::message::MissedFrames { first_frame, count });
    for (reported, expected) in [
        (create_counter(FRAME, 400), create_counter(FRAME, 400)),
        (create_counter(FRAME, 390), create_counter(FRAME, 400)),
        (None, create_counter(FRAME, 400)),
        (create_counter(FRAME + 900, 0), create_counter(FRAME + 900, 0)),
        (create_counter(FRAME + 900, 150), create_counter(FRAME + 900, 150)),
    ] {
        gateway.update_lanes(|_, report| report.missed_frames = reported);
        gateway.run_frames(2);
        assert_eq!(get_status(gateway).missed_frames, expected);
    }
}
