//! Restarts of the airframe and of a physics server, and lost and invalid replies.

use gerrow_law::discrete::DiscreteOperation;
use gerrow_law::{MemoryId, create_reference_law};
use gerrow_physics::PhysicsSetup;
use gerrow_physics::external::{PhysicsReply, ReplyError};
use gerrow_record::{Event, Process, Sequence};
use serde_json::{Value, json};

use super::*;

/// Bug 293.
#[test]
fn p2_loss_of_every_host_s_memory_neither_undoes_an_unconfirmed_effect_nor_leaves_it_unknown() {
    for (placement, restart) in
        [SEPARATE_HOST, ONE_HOST].into_iter().flat_map(|placement| RESTARTS.map(|restart| (placement, restart)))
    {
        let mut flight = start_flight(0, placement, External);
        flight.world.back_up_disks();
        flight.execute_command(RELEASE_CARGO);
        flight.actuate_command(CUT_FUEL_VALVE);
        flight.advance_until(|flight| flight.world.get_effects().len() == 2);
        flight.world.stop_hosts(restart);
        flight.world.start_hosts();
        assert!(matches!(flight.wait_for_status(500), Executed { .. }), "{restart:?}");
        assert!(matches!(flight.world.events[..], [(_, Event::Effect { .. }), (_, Event::EffectInherited { .. })]));
        // The second model is seeded with what the airframe has adopted from the first.
        for _ in 0..2 {
            assert_eq!(flight.world.get_levels(), Some((1, true)));
            flight.world.server.discard_model();
            flight.advance_time(100);
        }
    }
}

/// Bug 391.
#[test]
fn p2_running_model_keeps_its_valve_across_stale_starts_from_two_histories() {
    let mut flight = start_flight(0, TWO_HOSTS_ONE_LANE, External);
    flight.world.back_up_disks();
    [CUT_FUEL_VALVE, RELEASE_CARGO, RESTART_ENGINE].into_iter().for_each(|action| _ = flight.execute_command(action));
    flight.world.stop_host(1, Restart::KeptDisk);
    flight.world.server.discard_model();
    restart_airframe(&mut flight, Restart::StaleDisk);
    flight.advance_time(2000);
    flight.actuate_command(CUT_FUEL_VALVE);
    flight.world.stop_host(AIRFRAME_HOST, Restart::StaleDisk);
    flight.world.start_hosts();
    assert!(matches!(flight.wait_for_status(500), Executed { .. }));
    assert_eq!(flight.world.get_levels(), Some((0, true)));
    flight.world.server.discard_model();
    flight.advance_time(100);
    assert_eq!(flight.world.get_levels(), Some((1, true)), "the next seed has both histories");
}

/// Bugs 491, 574 and 575.
#[test]
fn p2_effect_whose_request_is_lost_is_denied_after_any_restart_of_the_airframe() {
    for restart in RESTARTS {
        let mut flight = start_flight(0, ONE_HOST, External);
        flight.submit_command(RELEASE_CARGO);
        while flight.wait_for_status(2) == InProgress {}
        flight.world.server_loss = [1.0, 0.0];
        flight.advance_time(10);
        flight.expire_command();
        restart_airframe(&mut flight, restart);
        flight.world.server_loss = [0.0; 2];
        assert_eq!((flight.wait_for_status(300), &flight.world.events[..]), (Invalidated, &[][..]), "{restart:?}");
    }
}

#[test]
fn p2_command_that_was_never_forwarded_is_denied_after_the_server_s_machine_loses_power() {
    for (placement, is_forwarded, expected) in
        [(SEPARATE_HOST, false, Invalidated), (SEPARATE_HOST, true, Unknown), (ONE_HOST, false, Unknown)]
    {
        let mut flight = start_flight(0, placement, External);
        flight.expiry_probability = 0.0;
        if is_forwarded {
            flight.actuate_command(RELEASE_CARGO);
            flight.advance_until(|flight| !flight.world.get_effects().is_empty());
        } else {
            flight.lose_actuation();
        }
        flight.world.server_replies.clear();
        flight.world.server.discard_model();
        restart_airframe(&mut flight, Restart::KeptDisk);
        assert_eq!(flight.wait_for_status(300), expected, "{placement:?}, {is_forwarded}");
    }
}

/// Bug 953.
#[test]
fn p2_command_that_the_lost_model_never_got_is_denied_after_an_effect_in_the_next() {
    for (is_sent, has_restart, expected) in [(false, false, Invalidated), (true, false, Unknown), (true, true, Unknown)]
    {
        let mut flight = start_flight(0, SEPARATE_HOST, External);
        flight.expiry_probability = 0.0;
        let memory_id = flight.call_device(Process::CARGO, MemoryId::NONE, DiscreteOperation::Query).memory_id;
        if is_sent {
            flight.actuate_command(RELEASE_CARGO);
            flight.advance_until(|flight| !flight.world.get_effects().is_empty());
        } else {
            flight.submit_command(RELEASE_CARGO);
        }
        flight.world.server_replies.clear();
        flight.world.server.discard_model();
        flight.submit_command(RELEASE_CARGO);
        if has_restart {
            restart_airframe(&mut flight, Restart::KeptDisk);
        }
        assert!(matches!(flight.wait_for_status(1000), Executed { .. }), "{is_sent}, {has_restart}");
        let reply =
            flight.call_device_with_sequence(Process::CARGO, memory_id, Sequence(1), DiscreteOperation::Invalidate);
        assert_eq!(reply.status, expected, "is_sent {is_sent}, has_restart {has_restart}");
    }
}

#[test]
fn p2_restarted_server_neither_fails_nor_repeats_an_effect_whose_reply_is_lost() {
    for (is_reply_lost, expected_levels) in [(true, (0, false)), (false, (1, false))] {
        let mut flight = start_flight(0, ONE_HOST, External);
        flight.expiry_probability = 0.0;
        flight.actuate_command(RELEASE_CARGO);
        flight.world.server_replies.retain(|_| !is_reply_lost);
        flight.world.server.discard_model();
        let status = flight.wait_for_status(300);
        assert!(if is_reply_lost { status == Unknown } else { matches!(status, Executed { .. }) }, "{status:?}");
        assert_eq!((flight.world.get_effects().len(), flight.world.get_levels()), (1, Some(expected_levels)));
    }
}

#[test]
fn p3_late_reply_gives_one_event_at_the_time_of_the_effect() {
    for has_failed in [false, true] {
        let mut flight = start_flight(0, ONE_HOST, External);
        flight.world.server.fails_effects = has_failed;
        flight.actuate_command(RELEASE_CARGO);
        let effect_ns = flight.world.now_ns;
        flight.world.server_replies.clear();
        flight.world.server_loss = [0.0, 1.0];
        assert_eq!((flight.wait_for_status(3000), flight.world.events.len()), (InProgress, 0));
        flight.world.server_loss = [0.0; 2];
        assert_eq!(flight.wait_for_status(300) == Failed, has_failed);
        assert!(matches!(flight.world.events[0], (time_ns, Event::Effect { .. }) if time_ns == effect_ns));
        assert_eq!(flight.world.events.len(), 1 + usize::from(has_failed));
        assert_eq!(flight.world.get_levels(), Some((u64::from(!has_failed), false)));
    }
}

/// Bug 1015.
#[test]
fn sensors_are_silent_while_the_server_is_too_late_for_effects() {
    for (delay_ms, expected) in [(10, true), (70, false), (200, false)] {
        let mut flight = start_flight(0, ONE_HOST, External);
        flight.world.request_delay_ns = delay_ms * 1_000_000;
        flight.advance_time(900);
        assert!(flight.world.has_quantities, "delay_ms {delay_ms}");
        flight.advance_time(200);
        for _ in 0..1000 {
            flight.advance_step();
            assert_eq!(flight.world.has_quantities, expected, "delay_ms {delay_ms}");
        }
        flight.world.request_delay_ns = 0;
        flight.advance_time(100);
        assert!(flight.world.has_quantities, "delay_ms {delay_ms}");
        assert!(matches!(flight.execute_command(CUT_FUEL_VALVE), Executed { .. }));
    }
}

#[test]
fn flight_goes_on_after_repeated_replies_with_any_step() {
    for step in [u64::MAX, 1 << 53, 1 << 52, 100_000, 0] {
        let mut flight = start_flight(0, ONE_HOST, External);
        flight.advance_until(|flight| !flight.world.server_replies.is_empty());
        let mut reply = flight.world.server_replies[0].clone();
        reply["model"]["step"] = json!(step);
        flight.world.server_replies.extend(vec![reply; 3]);
        flight.advance_time(100);
        let first_step = flight.world.server.step;
        assert!(matches!(flight.execute_command(CUT_FUEL_VALVE), Executed { .. }));
        assert!(flight.world.server.step == first_step + 50 && first_step < 1 << 53, "{step}");
    }
}

#[test]
fn reply_has_any_names_and_absent_values_and_an_invalid_one_names_its_cause() {
    let mut law = create_reference_law().get_description().clone();
    law.sensor_fields.truncate(2);
    (law.sensor_fields[1].name, law.output_fields[0].name) = ("radar_altitude_m".to_owned(), "flaps".to_owned());
    let setup = PhysicsSetup::new(law, None);
    let parse_reply = |pointer: &str, value: Value| {
        let mut reply = json!({
            "version": 2, "aircraft": 0, "request_number": 1, "memory_id": "0123456789abcdef", "clock_s": 1,
            "control_ranges": {"flaps": [-1, 1], "aileron": [-2, 2], "throttle": [0, 1]},
            "model": {"step": 1, "quantities": {"altitude_m": 1, "radar_altitude_m": null}, "effects": []},
        });
        *reply.pointer_mut(pointer).unwrap() = value;
        PhysicsReply::parse_datagram(reply.to_string().as_bytes(), &setup)
    };
    let effect = json!({"name": "release-cargo", "arguments": {"bay": "aft"}, "count": 1, "last_sequence": 1});
    assert!(parse_reply("/model/effects", json!([effect])).unwrap().is_some());
    for (pointer, value, is_incompatible, expected) in [
        ("/version", json!(1), true, "its protocol version is 1; expected 2"),
        ("/control_ranges/throttle", json!([0, 0.5]), true, "`throttle` has the range 0 to 1"),
        ("/control_ranges", json!({"rudder": [0, 1]}), true, "no output field `flaps`; expected one of rudder"),
        ("/memory_id", json!("0000000000000000"), false, "expected a random one"),
        ("/model/quantities", json!({"altitude_m": 1}), false, "lacks `radar_altitude_m`"),
        ("/model/quantities/altitude_m", json!(-501), false, "altitude_m is -501; expected -500 to 25000"),
        ("/model/quantities/radar_altitude_m", json!(1e300), false, "radar_altitude_m is 1e"),
        ("/model/quantities/radar_altitude_m", json!("low"), false, "expected null, or a value such as 360.0"),
        ("/model/effects", json!(vec![effect; 17]), false, "has 17 entries"),
    ] {
        let error = parse_reply(pointer, value).unwrap_err();
        assert!(error.to_string().contains(expected), "{error}");
        assert_eq!(matches!(error, ReplyError::Incompatible(_)), is_incompatible, "{error}");
    }
}

/// Bug 1274.
#[test]
fn p3_fuel_cut_executes_at_once_while_the_aircraft_flies_on_mostly_late_replies() {
    let mut flight = start_flight(0, ONE_HOST, External);
    flight.expiry_probability = 0.0;
    let memory_id = flight.call_device(Process::FUEL, MemoryId::NONE, DiscreteOperation::Query).memory_id;
    for delay_ms in [68, 50, 68] {
        flight.world.request_delay_ns = delay_ms * 1_000_000;
        flight.advance_time(200);
    }
    assert!(flight.world.has_quantities);
    let start_ns = flight.world.now_ns;
    flight.submit_signed_command(CUT_FUEL_VALVE, memory_id);
    flight.advance_until(|flight| !flight.world.get_effects().is_empty() || !flight.world.has_quantities);
    let delay_ms = (flight.world.now_ns - start_ns) / 1_000_000;
    assert!(delay_ms <= 100 && flight.world.get_effects().len() == 1, "delay_ms {delay_ms}");
}
