//! The order of setpoints, and their acknowledgements.

use gerrow_record::CommandState;
use gerrow_record::reference::{CUT_FUEL_VALVE, SET_ALTITUDE};

use super::Command::Altitude;
use super::*;

#[test]
fn unsigned_setpoint_is_denied_without_the_option() {
    let mut setup = Setup::new(None);
    let commands = [Altitude(3100.0), create_ticketless(CUT_FUEL_VALVE)];
    for (policy, expected) in [(CommandPolicy::NonRepeatableOnly, ACCEPTED), (CommandPolicy::TelemetryOnly, DENIED)] {
        setup.gateway = TestGateway::new([0; 3], None, policy);
        assert_eq!(commands.map(|command| setup.call_command(0, command)), [[DENIED], [expected]]);
    }
}

#[test]
fn signed_setpoint_that_arrives_late_undoes_no_later_one_at_any_leader() {
    let mut setup = Setup::new(Some(KEY));
    let overtaken = setup.encode_command(Altitude(3100.0), 0);
    let later = setup.encode_command(Altitude(3200.0), 0);
    assert_eq!(setup.call_datagram(0, &later), [ACCEPTED]);
    setup.gateway.submit_http_command(SET_ALTITUDE, Some(3300.0));
    setup.gateway.advance_time(20_000);
    setup.gateway.change_leader();
    assert_eq!([overtaken, later].map(|frame| setup.call_datagram(1, &frame)), [[]; 2]);
    assert_eq!(setup.list_values(), [3200.0, 3300.0]);
}

/// Bug 1265.
#[test]
fn signature_timestamp_that_a_transfer_brings_back_counts() {
    let mut setup = Setup::new(Some(KEY));
    assert_eq!(setup.call_command(0, Altitude(3100.0)), [ACCEPTED]);
    let executed_elsewhere = setup.encode_command(Altitude(3200.0), 0);
    let json = format!(r#"{{"signature_timestamp":{}}}"#, 1u64 << 47);
    setup.gateway.journal.values.insert("mavlink/calls-v1/0/setpoints/255/190".into(), json).unwrap();
    setup.gateway.reload_aircraft(0);
    assert_eq!(setup.call_datagram(0, &executed_elsewhere), []);
    assert_eq!(setup.list_values(), [3100.0]);
}

#[test]
fn signature_timestamps_of_earlier_releases_still_count() {
    let timestamp = 1u64 << 47;
    for (key, json) in [
        ("mavlink/calls-v1/0/setpoints/255/190", format!(r#"{{"signature_timestamp":{timestamp},"entries":[]}}"#)),
        ("mavlink/0", format!(r#"{{"version":2,"sender_timestamps":{{"255/190":{timestamp}}}}}"#)),
    ] {
        let mut setup = Setup::new(Some(KEY));
        setup.gateway.journal.values.insert(key.into(), json);
        assert_eq!(setup.call_command(0, Altitude(3100.0)), []);
        // The reply has advanced the client's timestamp.
        assert_eq!(setup.call_command(0, Altitude(3200.0)), [ACCEPTED]);
    }
}

#[test]
fn unsigned_setpoint_that_was_overtaken_behind_a_router_is_rejected() {
    let mut setup = Setup::new(None);
    let overtaken = setup.encode_command(Altitude(3100.0), 0);
    assert_eq!(setup.call_command(0, Altitude(3200.0)), [ACCEPTED]);
    let mut other_client = Client::new(254, None);
    other_client.sequence = 150;
    setup.deliver_datagram(0, &other_client.encode_heartbeat(setup.gateway.get_time()));
    assert_eq!(setup.call_datagram(0, &overtaken), [REJECTED]);
    assert_eq!(setup.list_values(), [3200.0]);
}

#[test]
fn return_to_an_earlier_value_needs_a_signature_or_five_seconds() {
    for (key, expected) in [(Some(KEY), ACCEPTED), (None, REJECTED)] {
        let mut setup = Setup::new(key);
        let results = [3100.0, 3200.0, 3100.0].map(|value| setup.call_command(0, Altitude(value)));
        assert_eq!(results, [[ACCEPTED], [ACCEPTED], [expected]]);
        setup.gateway.advance_time(5000);
        assert_eq!(setup.call_command(0, Altitude(3100.0)), [ACCEPTED]);
        assert_eq!(setup.list_values().last(), Some(&3100.0));
    }
}

#[test]
fn retransmission_after_the_loss_of_the_journal_undoes_no_later_setpoint() {
    let mut setup = Setup::new(None);
    assert_eq!(setup.call_command(0, Altitude(3100.0)), [ACCEPTED]);
    setup.gateway.submit_http_command(SET_ALTITUDE, Some(4000.0));
    setup.gateway.advance_time(30_000);
    setup.gateway.lose_journal();
    let retransmission = setup.encode_command(Altitude(3100.0), 1);
    assert_eq!(setup.call_datagram(1, &retransmission), []);
    setup.gateway.fetch_commands();
    assert_eq!(setup.collect_results(), [REJECTED]);
    assert_eq!(setup.call_command(1, Altitude(3100.0)), [ACCEPTED]);
    assert_eq!(setup.list_values(), [3100.0, 4000.0, 3100.0]);
}

#[test]
fn retransmission_whose_original_has_left_the_memory_is_rejected() {
    let mut setup = Setup::new(None);
    assert_eq!(setup.call_command(0, Altitude(3100.0)), [ACCEPTED]);
    (0..600).for_each(|_| setup.gateway.submit_http_command(SET_ALTITUDE, Some(4000.0)));
    assert_eq!(setup.call_command(0, Altitude(3100.0)), [REJECTED]);
}

#[test]
fn copies_at_all_replicas_get_one_acknowledgement() {
    for key in [None, Some(KEY)] {
        let mut setup = Setup::new(key);
        for (value, expected) in [(3100.0, ACCEPTED), (99_000.0, DENIED), (f32::INFINITY, DENIED)] {
            let frame = setup.encode_command(Altitude(value), 0);
            setup.deliver_datagram(0, &frame);
            assert_eq!([1, 2].map(|replica_index| setup.call_datagram(replica_index, &frame)).concat(), [expected]);
        }
        assert_eq!(setup.list_values(), [3100.0]);
    }
}

#[test]
fn pipelined_setpoints_are_acknowledged_in_order() {
    let mut setup = Setup::new(None);
    let frames = [3100.0, 99_000.0, 3200.0].map(|value| setup.encode_command(Altitude(value), 0));
    assert_eq!(setup.call_datagram(0, &frames.concat()), [ACCEPTED, DENIED, ACCEPTED]);
}

#[test]
fn acknowledgement_is_never_taken_for_that_of_an_earlier_unknown_command() {
    let mut setup = Setup::new(None);
    setup.gateway.final_state = CommandState::Unknown;
    let frames = [3100.0, 99_000.0].map(|value| setup.encode_command(Altitude(value), 0));
    assert_eq!(setup.call_datagram(0, &frames.concat()), []);
}

#[test]
fn call_that_was_given_up_gives_no_result_to_the_next() {
    let mut setup = Setup::new(None);
    setup.gateway.latency_ms = 3000;
    assert_eq!([3100.0, 3100.0, 99_000.0].map(|value| setup.call_command(0, Altitude(value))), [[]; 3]);
    setup.gateway.advance_time(3000);
    assert_eq!(setup.collect_results(), [DENIED]);
}

fn measure_round_trip(setup: &mut Setup, round_trip_ms: u64) {
    setup.create_request(CUT_FUEL_VALVE);
    setup.gateway.advance_time(round_trip_ms - 100);
    let answers = setup.client.answer_pings(setup.gateway.get_time());
    setup.deliver_datagram(0, &answers.concat());
}

#[test]
fn retransmission_is_acknowledged_again_only_after_a_round_trip() {
    let mut setup = Setup::new(None);
    measure_round_trip(&mut setup, 800);
    assert_eq!([0; 2].map(|_| setup.call_command(0, Altitude(3100.0))).concat(), [ACCEPTED]);
    setup.gateway.advance_time(1000);
    assert_eq!(setup.call_command(0, Altitude(3100.0)), [ACCEPTED]);
    assert_eq!(setup.list_values(), [3100.0]);
}

#[test]
fn retransmission_that_crosses_a_rejection_does_not_execute() {
    let mut setup = Setup::new(None);
    measure_round_trip(&mut setup, 800);
    setup.gateway.max_open_count = 0;
    assert_eq!(setup.call_command(0, Altitude(3100.0)), [REJECTED]);
    setup.gateway.max_open_count = 1;
    assert_eq!(setup.call_command(0, Altitude(3100.0)), []);
    assert_eq!(setup.list_actions(), []);
}

#[test]
fn flood_of_setpoints_leaves_a_slot_for_a_fuel_cut() {
    let mut setup = Setup::new(None);
    for index in 0..3000 {
        let frame = setup.encode_command(Altitude(3000.0 + f32::from(index)), 0);
        setup.gateway.handle_datagram(0, index % 8, &frame);
    }
    assert_eq!(setup.call_command(0, create_ticketless(CUT_FUEL_VALVE)), [ACCEPTED]);
}
