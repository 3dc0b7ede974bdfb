use mavlink::dialects::common::{MavCmd, MavResult};

use super::*;
use crate::mavlink::link::Link;
use crate::mavlink::transactions::{Caller, Transactions};

const ACCEPTED: MavResult = MavResult::MAV_RESULT_ACCEPTED;
const TEMPORARILY_REJECTED: MavResult = MavResult::MAV_RESULT_TEMPORARILY_REJECTED;
const SETPOINT_COMMAND: u16 = MavCmd::MAV_CMD_DO_CHANGE_ALTITUDE as u16;

fn create_time(time_ms: u64) -> SystemTime {
    SystemTime::UNIX_EPOCH + Duration::from_secs(1000) + Duration::from_millis(time_ms)
}

/// A setpoint from an established link to replica 0. Its ID is `time_ms`.
fn create_setpoint(digest: u64, sequence: u8, confirmation: u8, time_ms: u64) -> Reception {
    let (address, arrival_time) = (([127, 0, 0, 1], 1).into(), create_time(time_ms));
    let command = SETPOINT_COMMAND;
    Reception {
        frame: Frame {
            id: time_ms,
            receiver_id: 0,
            address,
            command,
            digest,
            sequence,
            confirmation,
            arrival_time,
            rearmed_command: None,
            signature_link_id: None,
            may_follow_timeout: false,
            missing_sequences: None,
        },
        is_setpoint: true,
        has_confirmation: true,
        signature_timestamp: None,
        issue_time: arrival_time,
        link_start_time: SystemTime::UNIX_EPOCH,
        sequence_reset_time: SystemTime::UNIX_EPOCH,
        sequence_wrap_time: SystemTime::UNIX_EPOCH,
        forward_wrap_time: SystemTime::UNIX_EPOCH,
        distant_frame_time: SystemTime::UNIX_EPOCH,
        round_trip_time: Duration::ZERO,
        precedes_acknowledgement: false,
        previous_on_link: None,
        previous_fuel_cut: None,
    }
}

fn create_action(command: MavCmd, sequence: u8, time_ms: u64) -> Reception {
    let setpoint = create_setpoint(command as u64, sequence, 0, time_ms);
    Reception { frame: Frame { command: command as u16, ..setpoint.frame }, is_setpoint: false, ..setpoint }
}

fn create_rearm(command: MavCmd, sequence: u8, time_ms: u64) -> Reception {
    let mut rearm = create_action(MavCmd::MAV_CMD_USER_2, sequence, time_ms);
    rearm.frame.rearmed_command = Some(command as u16);
    rearm
}

fn move_to_other_replica(reception: Reception) -> Reception {
    let frame = Frame { receiver_id: 1, address: ([127, 0, 0, 1], 2).into(), ..reception.frame };
    Reception { frame, ..reception }
}

/// Returns the ID of the call and the frame's role, or `None` if the frame is not handled.
fn add_frame(log: &mut CallLog, reception: Reception) -> Option<(u64, Role)> {
    let now = log.entries.iter().map(|entry| entry.frame.arrival_time).fold(reception.frame.arrival_time, Ord::max);
    let verdict = log.add_frame(&reception, now);
    // The next frame may reach another replica or a later boot.
    *log = serde_json::from_str(&serde_json::to_string(log).unwrap()).unwrap();
    let Verdict::Handle(call) = verdict else { return None };
    assert_eq!(log.add_frame(&reception, now), verdict, "a repeated update changes the verdict");
    Some((call.id, call.role))
}

fn claim_acknowledgement(log: &mut CallLog, frame_id: u64, time_ms: u64) -> bool {
    let frame = log.entries.iter().find(|entry| entry.frame.id == frame_id).unwrap().frame;
    log.claim_acknowledgement(
        &Claim { frame, missing_count: 0, result: ACCEPTED },
        create_time(time_ms),
        Duration::from_millis(500),
    )
}

/// A setpoint from a client that answers pings, to replica 1.
fn create_measured(digest: u64, sequence: u8, time_ms: u64) -> Reception {
    let round_trip_time = Duration::from_millis(50);
    Reception { round_trip_time, ..move_to_other_replica(create_setpoint(digest, sequence, 0, time_ms)) }
}

#[test]
fn slow_or_paused_replica_and_another_never_both_acknowledge() {
    let mut log = CallLog::default();
    add_frame(&mut log, create_setpoint(3100, 0, 0, 0));
    assert!(claim_acknowledgement(&mut log, 0, 300));
    assert_eq!(add_frame(&mut log, create_measured(3100, 1, 500)), None);
    assert!(claim_acknowledgement(&mut log, 0, 900));
    assert_eq!(add_frame(&mut log, create_measured(3100, 2, 1000)), None);
    assert_eq!(add_frame(&mut log, create_measured(3100, 3, 1500)), Some((0, Role::Acknowledged)));
    assert_eq!([0, 1500, 0].map(|id| claim_acknowledgement(&mut log, id, 1600)), [false, true, false]);
}

#[test]
fn retransmission_that_the_next_call_has_overtaken_is_ignored() {
    let mut log = CallLog::default();
    add_frame(&mut log, create_setpoint(3100, 255, 0, 0));
    claim_acknowledgement(&mut log, 0, 500);
    add_frame(&mut log, create_setpoint(3200, 1, 0, 510));
    assert_eq!(add_frame(&mut log, create_measured(3100, 0, 650)), None);
    assert_eq!(add_frame(&mut log, create_measured(3100, 2, 660)), Some((660, Role::Original)));
}

#[test]
fn replica_that_has_not_measured_its_link_assumes_a_slow_one() {
    let mut log = CallLog::default();
    add_frame(&mut log, create_measured(3100, 0, 0));
    claim_acknowledgement(&mut log, 0, 50);
    assert_eq!(add_frame(&mut log, create_setpoint(3100, 1, 0, 900)), None);
}

#[test]
fn acknowledgement_that_would_arrive_after_the_senders_timeout_is_withheld() {
    for (frame_count, time_ms, expected) in [(4, 1900, true), (4, 1960, false), (5, 2100, true), (1, 9000, true)] {
        let mut log = CallLog::default();
        for index in 0..frame_count {
            add_frame(&mut log, create_measured(3100, index, 500 * u64::from(index)));
        }
        assert_eq!(claim_acknowledgement(&mut log, 0, time_ms), expected, "{frame_count} frames, at {time_ms} ms");
    }
}

#[test]
fn next_run_of_a_program_is_not_taken_for_delayed_frames() {
    let mut log = CallLog::default();
    for (digest, sequence) in [(3100, 0), (3200, 1)] {
        add_frame(&mut log, create_setpoint(digest, sequence, 0, sequence.into()));
        claim_acknowledgement(&mut log, sequence.into(), 10);
    }
    let link_start_time = create_time(1000);
    let next_run = Reception { link_start_time, ..move_to_other_replica(create_setpoint(3100, 1, 0, 1000)) };
    assert_eq!(add_frame(&mut log, next_run), Some((1000, Role::Original)));
}

#[test]
fn rearm_drops_a_retransmission_from_any_link_and_no_other_action() {
    let mut log = CallLog::default();
    add_frame(&mut log, create_action(MavCmd::MAV_CMD_DO_GRIPPER, 0, 0));
    claim_acknowledgement(&mut log, 0, 10);
    add_frame(&mut log, create_rearm(MavCmd::MAV_CMD_DO_GRIPPER, 2, 20));
    let mut delayed = move_to_other_replica(create_action(MavCmd::MAV_CMD_DO_GRIPPER, 1, 500));
    (delayed.frame.confirmation, delayed.link_start_time) = (1, create_time(500));
    assert_eq!(add_frame(&mut log, delayed), None);
    assert_eq!(add_frame(&mut log, create_action(MavCmd::MAV_CMD_USER_1, 0, 1000)), Some((1000, Role::Original)));
    let restart = create_action(MavCmd::MAV_CMD_DO_ENGINE_CONTROL, 1, 1100);
    assert_eq!(add_frame(&mut log, restart), Some((1100, Role::Original)));
}

#[test]
fn rearmed_fuel_cut_is_new_whatever_its_sequence_number() {
    for (sequence, time_ms, expected) in [(0, 1000, true), (243, 4000, true), (0, 100, false)] {
        let mut log = CallLog::default();
        add_frame(&mut log, create_action(MavCmd::MAV_CMD_USER_1, 0, 0));
        claim_acknowledgement(&mut log, 0, 10);
        add_frame(&mut log, create_rearm(MavCmd::MAV_CMD_USER_1, 2, 20));
        let call = add_frame(&mut log, create_action(MavCmd::MAV_CMD_USER_1, sequence, time_ms));
        assert_eq!(call, expected.then_some((time_ms, Role::Original)), "sequence {sequence} at {time_ms} ms");
    }
}

#[test]
fn retransmission_joins_its_call_and_a_repeated_value_starts_another() {
    let mut log = CallLog::default();
    assert_eq!(add_frame(&mut log, create_setpoint(3100, 0, 0, 0)), Some((0, Role::Original)));
    assert_eq!(add_frame(&mut log, create_setpoint(3100, 1, 0, 1)), Some((0, Role::Pending)));
    assert_eq!([0, 1, 0].map(|id| claim_acknowledgement(&mut log, id, 10)), [true, false, true]);
    let delayed = Reception { precedes_acknowledgement: true, ..create_setpoint(3100, 2, 0, 11) };
    assert_eq!(add_frame(&mut log, delayed), None);
    assert_eq!(add_frame(&mut log, create_setpoint(3100, 3, 1, 12)), Some((0, Role::Acknowledged)));
    assert!(claim_acknowledgement(&mut log, 12, 13));

    assert_eq!(add_frame(&mut log, create_setpoint(3200, 4, 0, 14)), Some((14, Role::Original)));
    assert_eq!(add_frame(&mut log, create_setpoint(3100, 0, 0, 15)), None);
    let failover = move_to_other_replica(create_setpoint(3100, 5, 2, 16));
    assert_eq!(add_frame(&mut log, failover), Some((0, Role::Acknowledged)));
    assert_eq!(add_frame(&mut log, create_setpoint(3100, 6, 0, 17)), Some((17, Role::Original)));
    assert_eq!(add_frame(&mut log, create_setpoint(3300, 7, 1, 18)), Some((18, Role::Original)));
}

#[test]
fn call_on_several_links_gets_one_command_and_one_acknowledgement() {
    let mut log = CallLog::default();
    assert_eq!(add_frame(&mut log, create_setpoint(3100, 0, 0, 0)), Some((0, Role::Original)));
    assert_eq!(add_frame(&mut log, move_to_other_replica(create_setpoint(3100, 0, 0, 1))), None);
    assert_eq!(add_frame(&mut log, move_to_other_replica(create_setpoint(3100, 1, 0, 500))), Some((0, Role::Pending)));
    assert_eq!([0, 500].map(|id| claim_acknowledgement(&mut log, id, 600)), [false, true]);
    assert_eq!(add_frame(&mut log, create_setpoint(3100, 1, 0, 900)), None);

    // The program's next run is answered at the replica that took the equal frame, and can't execute the command again.
    let mut next_run = move_to_other_replica(create_setpoint(3100, 1, 0, 1000));
    (next_run.link_start_time, next_run.frame.address) = (create_time(1000), ([127, 0, 0, 1], 3).into());
    assert_eq!(add_frame(&mut log, next_run), Some((0, Role::Acknowledged)));
}

#[test]
fn frame_that_waited_in_a_paused_replica_is_ignored() {
    let mut log = CallLog::default();
    add_frame(&mut log, create_setpoint(3100, 1, 1, 500));
    // A link with its own counter has an unrelated sequence number.
    for sequence in [0, 100] {
        assert_eq!(add_frame(&mut log, move_to_other_replica(create_setpoint(3100, sequence, 0, 0))), None);
    }
}

#[test]
fn retransmission_within_a_round_trip_of_the_acknowledgement_gets_no_other() {
    let mut log = CallLog::default();
    add_frame(&mut log, create_setpoint(3100, 0, 0, 0));
    claim_acknowledgement(&mut log, 0, 50);
    let create_repeat = |sequence, time_ms| Reception {
        round_trip_time: Duration::from_millis(600),
        ..create_setpoint(3100, sequence, 0, time_ms)
    };
    assert_eq!(add_frame(&mut log, create_repeat(1, 500)), None);
    assert_eq!(add_frame(&mut log, create_repeat(2, 1000)), Some((0, Role::Acknowledged)));
    claim_acknowledgement(&mut log, 1000, 1010);
    assert_eq!(add_frame(&mut log, create_repeat(3, 3000)), Some((0, Role::Acknowledged)));
    claim_acknowledgement(&mut log, 3000, 3010);
    assert_eq!(add_frame(&mut log, create_repeat(4, 8010)), Some((8010, Role::Original)));
}

#[test]
fn call_that_its_client_has_given_up_gets_no_acknowledgement() {
    for (is_retransmitted, expected) in [(false, true), (true, false)] {
        let mut log = CallLog::default();
        add_frame(&mut log, create_setpoint(3100, 0, 0, 0));
        if is_retransmitted {
            add_frame(&mut log, create_setpoint(3100, 1, 0, 500));
        }
        add_frame(&mut log, create_setpoint(3200, 2, 0, 2000));
        assert_eq!([0, 2000].map(|id| claim_acknowledgement(&mut log, id, 3000)), [expected, true]);
    }
}

#[test]
fn retransmission_of_an_evicted_call_is_never_a_new_one() {
    let mut log = CallLog::default();
    for index in 0..=MAX_FRAME_COUNT as u8 {
        add_frame(&mut log, create_setpoint(index.into(), index, 0, index.into()));
    }
    assert_eq!(log.entries.len(), MAX_FRAME_COUNT);
    assert_eq!(add_frame(&mut log, move_to_other_replica(create_setpoint(0, 0, 0, 99))), None);
    for confirmation in [1, 2] {
        let repeat = create_setpoint(0, 100 + confirmation, confirmation, 1000 * u64::from(confirmation));
        assert_eq!(add_frame(&mut log, repeat), Some((1000, Role::Untraceable)));
    }
}

#[test]
fn release_that_a_rearm_has_overtaken_is_ignored() {
    let mut log = CallLog::default();
    add_frame(&mut log, create_action(MavCmd::MAV_CMD_DO_GRIPPER, 254, 0));
    claim_acknowledgement(&mut log, 0, 10);
    add_frame(&mut log, create_rearm(MavCmd::MAV_CMD_DO_GRIPPER, 0, 20));
    assert_eq!(add_frame(&mut log, create_action(MavCmd::MAV_CMD_DO_GRIPPER, 255, 30)), None);
    assert_eq!(add_frame(&mut log, create_action(MavCmd::MAV_CMD_DO_GRIPPER, 1, 40)), Some((40, Role::Original)));
}

#[test]
fn timestamp_of_every_signed_frame_is_stored() {
    let mut log = CallLog::default();
    let create_signed = |timestamp, time_ms| Reception {
        signature_timestamp: Some(timestamp),
        ..create_action(MavCmd::MAV_CMD_DO_GRIPPER, timestamp as u8, time_ms)
    };
    add_frame(&mut log, create_signed(7, 0));
    add_frame(&mut log, create_signed(8, 1));
    assert_eq!(log.add_frame(&move_to_other_replica(create_signed(8, 9000)), create_time(9000)), Verdict::Replay(8));
}

#[test]
fn copy_on_a_link_that_starts_late_is_ignored() {
    let move_to_late_link =
        |reception: Reception| Reception { link_start_time: create_time(790), ..move_to_other_replica(reception) };
    let mut log = CallLog::default();
    add_frame(&mut log, create_setpoint(3100, 1, 0, 0));
    claim_acknowledgement(&mut log, 0, 50);
    assert_eq!(add_frame(&mut log, move_to_late_link(create_setpoint(3100, 1, 0, 800))), None);
    for sequence in [1, 2] {
        let mut log = CallLog::default();
        add_frame(&mut log, create_action(MavCmd::MAV_CMD_DO_GRIPPER, 1, 0));
        claim_acknowledgement(&mut log, 0, 50);
        add_frame(&mut log, create_rearm(MavCmd::MAV_CMD_DO_GRIPPER, 3, 60));
        let copy = move_to_late_link(create_action(MavCmd::MAV_CMD_DO_GRIPPER, sequence, 800));
        assert_eq!(add_frame(&mut log, copy), None, "sequence {sequence}");
    }
}

#[test]
fn frame_of_a_next_run_is_new_only_after_the_window_or_with_a_signature() {
    for (is_signed, time_ms, expected) in [
        (false, 1000, (0, Role::Acknowledged)),
        (false, 5100, (5100, Role::Original)),
        (true, 1000, (1000, Role::Original)),
    ] {
        let start_run = |mut reception: Reception| {
            let id = reception.frame.id;
            (reception.frame.address, reception.link_start_time) =
                (([127, 0, 0, 1], id as u16).into(), create_time(id));
            (reception.signature_timestamp, reception.frame.signature_link_id) =
                is_signed.then_some((id + 1, 0)).unzip();
            reception
        };
        let mut log = CallLog::default();
        add_frame(&mut log, start_run(create_action(MavCmd::MAV_CMD_DO_GRIPPER, 0, 0)));
        claim_acknowledgement(&mut log, 0, 50);
        add_frame(&mut log, start_run(create_rearm(MavCmd::MAV_CMD_DO_GRIPPER, 0, 500)));
        let release = start_run(create_action(MavCmd::MAV_CMD_DO_GRIPPER, 0, time_ms));
        assert_eq!(add_frame(&mut log, release), Some(expected));
    }
}

#[test]
fn copy_of_an_evicted_frame_on_a_slow_link_is_ignored() {
    let mut log = CallLog::default();
    for index in 0..200 {
        add_frame(&mut log, create_setpoint(index.into(), index, 0, 5 * u64::from(index)));
    }
    assert_eq!(add_frame(&mut log, move_to_other_replica(create_setpoint(0, 0, 0, 2000))), None);
    assert_eq!(
        add_frame(&mut log, move_to_other_replica(create_setpoint(200, 200, 0, 2001))),
        Some((2001, Role::Original))
    );
}

#[test]
fn acknowledgement_is_withheld_only_if_the_sender_can_have_sent_four_frames() {
    for (missing_count, expected) in [(0, true), (2, false)] {
        let mut log = CallLog::default();
        let [first, second] = [0, 1].map(|index| create_measured(3100, index, 500 * u64::from(index)));
        for reception in [first, second] {
            add_frame(&mut log, reception);
        }
        let claim = Claim { frame: first.frame, missing_count, result: ACCEPTED };
        assert_eq!(log.claim_acknowledgement(&claim, create_time(2500), Duration::ZERO), expected);
    }
}

#[test]
fn log_of_the_previous_release_is_read() {
    let json = r#"{"signature_timestamp":7,"evicted":null,"entries":[{
        "frame":{"id":0,"receiver_id":3735928559,"address":"127.0.0.1:1","command":186,"digest":3100,"sequence":0,
            "confirmation":0,"arrival_time":{"secs_since_epoch":1000,"nanos_since_epoch":0}},
        "call":{"id":0,"issue_time":{"secs_since_epoch":1000,"nanos_since_epoch":0},"role":"Original"},
        "acknowledgement":{"frame_id":0,"receiver_id":3735928559,"time":{"secs_since_epoch":1000,"nanos_since_epoch":9},
            "lease":{"secs":0,"nanos":100000000}},
        "round_trip_time":{"secs":0,"nanos":0}}]}"#;
    let mut log: CallLog = serde_json::from_str(json).unwrap();
    assert_eq!(log.signature_timestamp, 7);
    assert_eq!(add_frame(&mut log, create_setpoint(3100, 1, 1, 30_000)), Some((0, Role::Acknowledged)));
}

/// Adds and acknowledges each frame, 1 ms after its arrival.
fn create_log(receptions: &[Reception]) -> CallLog {
    let mut log = CallLog::default();
    for &reception in receptions {
        add_frame(&mut log, reception);
        assert!(claim_acknowledgement(&mut log, reception.frame.id, reception.frame.id + 1));
    }
    log
}

#[test]
fn equal_request_is_new_after_a_call_at_another_replica() {
    let (release, setpoint) = (MavCmd::MAV_CMD_DO_GRIPPER, create_setpoint(3100, 4, 0, 0));
    for [first, second, third] in [
        [setpoint, create_setpoint(3200, 5, 0, 500), create_setpoint(3100, 6, 0, 1000)],
        [create_action(release, 4, 0), create_rearm(release, 5, 500), create_action(release, 6, 1000)],
    ] {
        for previous in [first.frame, second.frame] {
            let mut log = create_log(&[first, move_to_other_replica(second)]);
            let third = Reception { previous_on_link: Some((previous.digest, previous.sequence)), ..third };
            assert_eq!(add_frame(&mut log, third), Some((1000, Role::Original)));
        }
    }
}

#[test]
fn copy_of_a_rejected_fuel_cut_does_not_execute_and_its_retry_does() {
    let cut = MavCmd::MAV_CMD_USER_1;
    let rejected = move_to_other_replica(create_action(cut, 1, 1000));
    let mut log = create_log(&[create_action(cut, 4, 0), create_rearm(cut, 6, 100), rejected]);
    assert_eq!(add_frame(&mut log, create_action(cut, 1, 1030)), None);
    assert_eq!(add_frame(&mut log, create_action(cut, 2, 1100)), Some((1100, Role::Original)));
}

#[test]
fn delayed_retransmission_of_a_fuel_cut_is_not_the_next_attempt() {
    let cut = MavCmd::MAV_CMD_USER_1;
    let mut log = create_log(&[create_action(cut, 0, 0), create_rearm(cut, 3, 100)]);
    let mut delayed = create_action(cut, 1, 700);
    delayed.frame.confirmation = 1;
    assert_eq!(add_frame(&mut log, delayed), Some((0, Role::Acknowledged)));
}

#[test]
fn delayed_first_frame_of_a_rejected_retransmission_is_no_new_call() {
    for (time_ms, has_later_call) in [(600, true), (600, false), (9000, true), (9000, false)] {
        let mut log = create_log(&[create_setpoint(3100, 0, 0, 0), create_setpoint(3200, 1, 0, 50)]);
        let retransmission = create_setpoint(3100, 3, 1, time_ms);
        add_frame(&mut log, retransmission);
        let claim = Claim { frame: retransmission.frame, missing_count: 0, result: TEMPORARILY_REJECTED };
        assert!(log.claim_acknowledgement(&claim, create_time(time_ms + 1), Duration::ZERO));
        if has_later_call {
            add_frame(&mut log, create_setpoint(3300, 4, 0, time_ms + 50));
        }
        assert_eq!(add_frame(&mut log, create_setpoint(3100, 2, 0, time_ms + 600)), Some((0, Role::Acknowledged)));
    }
}

#[test]
fn call_of_another_run_does_not_make_a_retransmission_new() {
    let mut other_run = move_to_other_replica(create_setpoint(3200, 4, 0, 900));
    other_run.frame.address.set_port(9999);
    let mut log = create_log(&[create_setpoint(3100, 1, 0, 0), other_run]);
    let retransmission = move_to_other_replica(create_setpoint(3100, 5, 0, 2200));
    assert_eq!(add_frame(&mut log, retransmission), Some((0, Role::Acknowledged)));
}

/// Moves the frame to a link that starts with it.
fn move_to_new_run(reception: Reception, receiver_id: u32, port: u16) -> Reception {
    let frame = Frame { receiver_id, address: ([127, 0, 0, 1], port).into(), ..reception.frame };
    Reception { frame, link_start_time: frame.arrival_time, sequence_reset_time: frame.arrival_time, ..reception }
}

fn reject_repeat(log: &mut CallLog, reception: Reception) {
    assert_eq!(add_frame(log, reception), Some((0, Role::Acknowledged)));
    let claim = Claim { frame: reception.frame, missing_count: 0, result: TEMPORARILY_REJECTED };
    assert!(log.claim_acknowledgement(&claim, create_time(reception.frame.id + 1), Duration::ZERO));
}

fn create_fuel_cut(sequence: u8, confirmation: u8, time_ms: u64) -> Reception {
    let mut cut = create_action(MavCmd::MAV_CMD_USER_1, sequence, time_ms);
    cut.frame.confirmation = confirmation;
    cut
}

#[test]
fn rejected_retransmission_does_not_block_the_next_runs_fuel_cut() {
    let mut log = create_log(&[move_to_new_run(create_fuel_cut(1, 1, 0), 1, 10)]);
    reject_repeat(&mut log, move_to_new_run(create_fuel_cut(1, 1, 9000), 1, 11));
    let retry = move_to_new_run(create_fuel_cut(0, 0, 10_000), 0, 12);
    assert_eq!(add_frame(&mut log, retry), Some((10_000, Role::Original)));
}

#[test]
fn rejections_of_next_runs_do_not_renew_the_window() {
    let mut log = create_log(&[create_setpoint(3100, 0, 0, 0)]);
    for (port, time_ms) in [(10, 9000), (11, 11_000), (12, 13_000)] {
        reject_repeat(&mut log, move_to_new_run(create_setpoint(3100, 1, 1, time_ms), 1, port));
        let retry = move_to_new_run(create_setpoint(3100, 0, 0, time_ms + 1100), 0, port + 1);
        assert_eq!(add_frame(&mut log, retry), (port == 12).then_some((14_100, Role::Original)));
    }
}

#[test]
fn next_runs_fuel_cut_on_all_links_gets_one_result() {
    let rearm = move_to_new_run(create_rearm(MavCmd::MAV_CMD_USER_1, 0, 1000), 0, 10);
    let mut log = create_log(&[create_fuel_cut(0, 0, 0), rearm]);
    let calls = [(1, 2000), (0, 2030), (2, 2031)].map(|(receiver_id, time_ms)| {
        add_frame(&mut log, move_to_new_run(create_fuel_cut(0, 0, time_ms), receiver_id, 11))
    });
    assert_eq!(calls, [None, Some((2030, Role::Original)), None]);
}

#[test]
fn retry_of_a_fuel_cut_that_was_taken_for_a_copy_is_new() {
    let mut log = create_log(&[create_fuel_cut(0, 0, 0)]);
    let [first, retry] = [1000, 2000].map(|time_ms| move_to_new_run(create_fuel_cut(0, 0, time_ms), 1, time_ms as u16));
    assert_eq!(add_frame(&mut log, first), None);
    let retry =
        Reception { previous_fuel_cut: Some(ReceivedFuelCut { frame: first.frame, rearm_digest: None }), ..retry };
    assert_eq!(add_frame(&mut log, retry), Some((2000, Role::Original)));
}

#[test]
fn next_runs_rearm_does_not_make_a_retransmission_new() {
    let release = MavCmd::MAV_CMD_DO_GRIPPER;
    let on_fixed_port = move_to_new_run(create_rearm(release, 5, 1500), 1, 1);
    for rearm in [on_fixed_port, move_to_other_replica(create_rearm(release, 5, 1500))] {
        let mut log = create_log(&[create_action(release, 4, 0), rearm]);
        let retransmission = Reception { has_confirmation: false, ..create_action(release, 6, 2500) };
        assert_eq!(add_frame(&mut log, retransmission), Some((0, Role::Acknowledged)));
    }
}

#[test]
fn duplicate_of_a_rejected_first_frame_is_no_new_call() {
    let mut log = create_log(&[create_setpoint(3100, 0, 0, 0), create_setpoint(3200, 1, 0, 50)]);
    reject_repeat(&mut log, create_setpoint(3100, 3, 1, 6500));
    for time_ms in [7000, 7500, 11_000] {
        let first_frame = create_setpoint(3100, 2, 0, time_ms);
        reject_repeat(&mut log, Reception { sequence_reset_time: create_time(time_ms), ..first_frame });
    }
}

#[test]
fn setpoint_behind_a_later_one_is_new_only_after_a_wrap() {
    for (wrap_ms, expected) in [(0, Role::Untraceable), (900, Role::Original)] {
        let mut log = create_log(&[create_setpoint(3200, 9, 0, 100)]);
        let delayed = Reception { sequence_wrap_time: create_time(wrap_ms), ..create_setpoint(3100, 8, 0, 1000) };
        assert_eq!(add_frame(&mut log, delayed), Some((1000, expected)));
    }
}

#[test]
fn retry_of_a_fuel_cut_is_new_without_its_first_frame() {
    for (sequence, confirmation, expected) in [(4, 1, (11_000, Role::Original)), (3, 2, (0, Role::Acknowledged))] {
        let mut log = create_log(&[create_fuel_cut(0, 0, 0)]);
        reject_repeat(&mut log, create_fuel_cut(2, 1, 9000));
        assert_eq!(add_frame(&mut log, create_fuel_cut(sequence, confirmation, 11_000)), Some(expected));
    }
}

#[test]
fn second_overtaken_setpoint_is_no_new_call() {
    let mut log = create_log(&[create_setpoint(3300, 9, 0, 100)]);
    for (digest, sequence, time_ms) in [(3100, 7, 1000), (3200, 8, 1001)] {
        assert_eq!(
            add_frame(&mut log, create_setpoint(digest, sequence, 0, time_ms)),
            Some((time_ms, Role::Untraceable))
        );
    }
}

#[test]
fn retries_with_a_shared_counter_do_not_renew_the_window() {
    let release = MavCmd::MAV_CMD_DO_GRIPPER;
    let create_retry = |index: u8| {
        let retry = create_action(release, index.wrapping_mul(250), 500 * u64::from(index));
        Reception { forward_wrap_time: retry.frame.arrival_time, ..retry }
    };
    let mut log = create_log(&[create_action(release, 0, 0), create_rearm(release, 250, 500)]);
    for index in 2..=10 {
        reject_repeat(&mut log, create_retry(index));
    }
    assert_eq!(add_frame(&mut log, create_retry(11)), Some((5500, Role::Original)));
}

#[test]
fn retry_of_a_third_fuel_cut_is_new_at_a_replica_that_received_no_copies() {
    let cut = MavCmd::MAV_CMD_USER_1;
    let mut calls =
        [create_fuel_cut(0, 0, 0), create_rearm(cut, 0, 500), create_fuel_cut(0, 0, 1000), create_rearm(cut, 0, 1500)];
    calls[3].frame.digest += 1;
    let mut log = create_log(&calls.map(|call| move_to_new_run(call, 0, call.frame.id as u16)));
    let [first, retry] = [2000, 3000].map(|time_ms| move_to_new_run(create_fuel_cut(0, 0, time_ms), 1, time_ms as u16));
    assert_eq!(add_frame(&mut log, first), None);
    let retry =
        Reception { previous_fuel_cut: Some(ReceivedFuelCut { frame: first.frame, rearm_digest: None }), ..retry };
    assert_eq!(add_frame(&mut log, retry), Some((3000, Role::Original)));
}

/// Passes heartbeats with `earlier_sequences` and then the frame through `link`, and adds its observations as the port does.
fn receive_on_link(
    link: &mut Option<Link>,
    earlier_sequences: impl IntoIterator<Item = u8>,
    reception: Reception,
) -> Reception {
    let Frame { sequence, command, digest, arrival_time, .. } = reception.frame;
    let heartbeats =
        earlier_sequences.into_iter().map(|sequence| (sequence, None, arrival_time - Duration::from_millis(1)));
    for (sequence, content, time) in heartbeats.chain([(sequence, Some((command, digest)), arrival_time)]) {
        link.get_or_insert_with(|| Link::new(sequence, time)).add_frame(sequence, content, time);
    }
    let link = link.as_ref().unwrap();
    Reception {
        frame: Frame { missing_sequences: link.find_missing_sequences(sequence, arrival_time), ..reception.frame },
        link_start_time: link.start_time,
        sequence_reset_time: link.sequence_reset_time,
        sequence_wrap_time: link.sequence_wrap_time,
        forward_wrap_time: link.forward_wrap_time,
        distant_frame_time: link.find_distant_frame_time(sequence),
        ..reception
    }
}

#[test]
fn setpoint_that_a_later_one_has_skipped_is_no_new_call() {
    for (name, first_heartbeats, delayed_sequence, later_heartbeats) in [
        ("the first frame", vec![], 0, vec![]),
        ("a client that was already running", vec![100], 101, vec![]),
        ("a late duplicate", vec![0, 1, 2], 3, vec![1]),
        ("50 later frames", vec![0, 1, 2], 3, (5..55).collect()),
    ] {
        let link = &mut None;
        let mut log =
            create_log(&[receive_on_link(link, first_heartbeats, create_setpoint(3300, delayed_sequence + 1, 0, 100))]);
        let delayed = receive_on_link(link, later_heartbeats, create_setpoint(3200, delayed_sequence, 0, 1000));
        assert_eq!(add_frame(&mut log, delayed), Some((1000, Role::Untraceable)), "{name}");
    }
}

#[test]
fn setpoint_that_a_repeated_value_has_overtaken_is_no_new_call() {
    let link = &mut None;
    let setpoints = [create_setpoint(3300, 0, 0, 0), create_setpoint(3300, 2, 0, 600)];
    let mut log = create_log(&setpoints.map(|setpoint| receive_on_link(link, [], setpoint)));
    assert_eq!(log.entries[1].call.role, Role::Acknowledged);
    let delayed = receive_on_link(link, [], create_setpoint(3200, 1, 0, 1200));
    assert_eq!(add_frame(&mut log, delayed), Some((1200, Role::Untraceable)));
}

#[test]
fn setpoint_is_overtaken_by_another_mav_cmd_only_for_the_same_action() {
    for (command, expected) in
        [(MavCmd::MAV_CMD_DO_REPOSITION, Role::Untraceable), (MavCmd::MAV_CMD_CONDITION_YAW, Role::Original)]
    {
        let link = &mut None;
        let later = Reception { is_setpoint: true, ..create_action(command, 2, 100) };
        let mut log = create_log(&[receive_on_link(link, [0], later)]);
        let delayed = receive_on_link(link, [], create_setpoint(3200, 1, 0, 1000));
        assert_eq!(add_frame(&mut log, delayed), Some((1000, expected)), "{command:?}");
    }
}

#[test]
fn lower_sequence_number_at_another_replica_is_old_only_if_the_first_link_missed_it() {
    for (heartbeat_count, expected) in [(5, None), (6, Some((400, Role::Original)))] {
        let mut log = create_log(&[receive_on_link(&mut None, 0..heartbeat_count, create_setpoint(3200, 6, 0, 100))]);
        let setpoint = receive_on_link(&mut None, 0..5, move_to_other_replica(create_setpoint(3100, 5, 0, 400)));
        assert_eq!(add_frame(&mut log, setpoint), expected, "heartbeat_count {heartbeat_count}");
    }
}

#[test]
fn gaps_of_a_shared_counter_reject_no_setpoint_of_a_later_cycle() {
    for aircraft_count in 1..=255 {
        let (mut log, mut link) = (CallLog::default(), None);
        for index in 0..300 {
            let setpoint = create_setpoint(index, (index * aircraft_count) as u8, 0, 10 * index);
            let verdict = log.add_frame(&receive_on_link(&mut link, [], setpoint), setpoint.frame.arrival_time);
            let is_new = matches!(verdict, Verdict::Handle(CallReference { role: Role::Original, .. }));
            assert!(is_new, "aircraft_count {aircraft_count}, index {index}: {verdict:?}");
        }
    }
}

#[test]
fn fuel_cut_that_follows_a_superseded_rearm_is_a_copy_and_its_retry_is_new() {
    let create_run = |index: u64, receiver_id, time_ms| {
        let mut rearm = create_rearm(MavCmd::MAV_CMD_USER_1, 0, time_ms);
        rearm.frame.digest += index;
        let reception = if index.is_multiple_of(2) { create_fuel_cut(0, 0, time_ms) } else { rearm };
        move_to_new_run(reception, receiver_id, time_ms as u16)
    };
    // Even indexes are fuel cuts, and 3 is the latest re-arm.
    for (indexes, expected) in [(&[0, 1, 2][..], false), (&[0, 1, 2, 4], true), (&[4, 3, 4], true)] {
        let mut log = create_log(&[0, 1, 2, 3].map(|index| create_run(index, 0, 500 * index)));
        let (mut transactions, mut last_call) = (Transactions::default(), None);
        for (&index, time_ms) in indexes.iter().zip((2000..).step_by(500)) {
            let reception = create_run(index, 1, time_ms);
            let Frame { address, command, .. } = reception.frame;
            let caller = Caller { address, system_id: 255, component_id: 0, command };
            let previous_fuel_cut = transactions.replace_fuel_cut(caller, reception.frame);
            last_call = add_frame(&mut log, Reception { previous_fuel_cut, ..reception });
        }
        assert_eq!(last_call.map(|(_, role)| role), expected.then_some(Role::Original), "{indexes:?}");
    }
}

#[test]
fn setpoint_is_new_after_almost_a_cycle_of_other_frames() {
    let link = &mut None;
    let mut log = create_log(&[receive_on_link(link, 0..5, create_setpoint(3100, 5, 0, 100))]);
    let setpoint = receive_on_link(link, 6..240, create_setpoint(3200, 240, 0, 4000));
    assert_eq!(add_frame(&mut log, setpoint), Some((4000, Role::Original)));
}

#[test]
fn copy_with_its_own_signature_is_ignored_unless_it_can_be_of_a_next_run() {
    for (link_start_ms, expected) in [(50, None), (300, Some((100, Role::Acknowledged)))] {
        let sign_frame = |mut reception: Reception| {
            (reception.signature_timestamp, reception.frame.signature_link_id) = (Some(reception.frame.id), Some(0));
            reception
        };
        let mut log = create_log(&[sign_frame(create_setpoint(3100, 1, 0, 100))]);
        let copy = sign_frame(move_to_other_replica(create_setpoint(3100, 1, 0, 300)));
        assert_eq!(add_frame(&mut log, Reception { link_start_time: create_time(link_start_ms), ..copy }), expected);
    }
}

#[test]
fn rejection_of_a_first_frame_binds_later_frames_or_yields_to_a_logged_one() {
    for is_retransmitted in [false, true] {
        let (mut log, first) = (CallLog::default(), create_setpoint(3100, 0, 0, 0));
        add_frame(&mut log, first);
        if is_retransmitted {
            add_frame(&mut log, create_setpoint(3100, 1, 1, 500));
        }
        let claim = Claim { frame: first.frame, missing_count: 0, result: TEMPORARILY_REJECTED };
        let grants = [600, 700].map(|time_ms| log.claim_acknowledgement(&claim, create_time(time_ms), Duration::ZERO));
        assert_eq!(grants, [!is_retransmitted; 2]);
        if is_retransmitted {
            assert!(claim_acknowledgement(&mut log, 500, 800));
            continue;
        }
        let retransmission = move_to_other_replica(create_setpoint(3100, 1, 1, 800));
        assert_eq!(add_frame(&mut log, retransmission), Some((0, Role::Untraceable)));
        assert!(log.claim_acknowledgement(
            &Claim { frame: retransmission.frame, ..claim },
            create_time(801),
            Duration::ZERO
        ));
        assert_eq!(add_frame(&mut log, create_setpoint(3100, 2, 0, 900)), Some((900, Role::Original)));
    }
}

#[test]
fn fuel_cut_with_its_own_signature_is_answered_at_another_replica() {
    let [first, second] = [100, 900].map(|time_ms| {
        let mut cut = create_fuel_cut(1, 0, time_ms);
        (cut.signature_timestamp, cut.frame.signature_link_id) = (Some(time_ms), Some(0));
        cut
    });
    assert_eq!(add_frame(&mut create_log(&[first]), move_to_other_replica(second)), Some((100, Role::Acknowledged)));
}

#[test]
fn gaps_of_the_previous_cycle_drop_no_setpoint_after_a_change_of_replica() {
    let (mut log, mut links) = (CallLog::default(), [None, None]);
    for index in 0..40 {
        let (sequence, receiver_id) = ((13 * index) as u8, u32::from(index >= 30));
        let mut setpoint = create_setpoint(index, sequence, 0, 200 * index + 100);
        setpoint.frame.receiver_id = receiver_id;
        let heartbeats = [12, 11, 10, 8, 6, 4, 2].map(|distance| sequence.wrapping_sub(distance));
        let call = add_frame(&mut log, receive_on_link(&mut links[receiver_id as usize], heartbeats, setpoint));
        assert_eq!(call, Some((setpoint.frame.id, Role::Original)));
    }
}

#[test]
fn frame_from_another_ip_address_has_the_first_one_s_only_if_it_can_repeat_it() {
    for (sequence, confirmation, time_ms, expected) in
        [(6, 1, 9000, true), (6, 1, 20_000, false), (90, 1, 2000, true), (6, 0, 2000, false), (90, 1, 20_000, false)]
    {
        let mut log = create_log(&[create_action(MavCmd::MAV_CMD_DO_GRIPPER, 5, 0)]);
        let mut release = move_to_other_replica(create_action(MavCmd::MAV_CMD_DO_GRIPPER, sequence, time_ms));
        (release.frame.address, release.frame.confirmation) = (([127, 0, 0, 2], 1).into(), confirmation);
        add_frame(&mut log, release);
        assert_eq!(log.entries[1].call.first_address.is_some(), expected, "sequence {sequence} at {time_ms} ms");
    }
}
