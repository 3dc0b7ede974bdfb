//! What the discrete devices remember across each kind of restart, and what they do without disks or replicas.

use gerrow_law::discrete::DiscreteOperation::{Query, RaiseMark};
use gerrow_law::{ChainRecordId, Digest, MemoryId, Sequence};
use gerrow_record::{Event, Process};

use super::*;

/// Cuts the airframe host's power, and then again after each boot, whose checkpoints reach only its entry of
/// `reachable_hosts`. The next start must have proof.
fn check_proof_after_partial_writes(placement: Placement, reachable_hosts: &[&[usize]]) {
    let mut flight = start_flight(0, placement, BuiltIn);
    let first_epoch = flight.report.as_ref().unwrap().known_epochs.first;
    flight.execute_command(RELEASE_CARGO);
    let memory_id = flight.call_device(Process::CARGO, MemoryId::NONE, Query).memory_id;
    for hosts in reachable_hosts {
        restart_airframe(&mut flight, Restart::KeptDisk);
        flight.advance_until(|flight| flight.world.airframe.as_ref().unwrap().is_running());
        cut_links(&mut flight.world, (1..=6).filter(|host| !hosts.contains(host)));
        flight.advance_time(300);
    }
    restart_airframe(&mut flight, Restart::KeptDisk);
    flight.advance_time(200);
    assert_eq!(flight.report.as_ref().unwrap().known_epochs.first, first_epoch, "the start has no proof");
    assert_ne!(flight.call_device(Process::CARGO, memory_id, Query).status, Unknown);
}

#[test]
fn p2_start_has_proof_whichever_replicas_the_previous_boot_has_reached() {
    for host_mask in 0..64 {
        let hosts = Vec::from_iter((1..=6).filter(|host| host_mask >> (host - 1) & 1 == 1));
        check_proof_after_partial_writes(SEPARATE_HOST, &[&hosts]);
    }
}

#[test]
fn p2_start_on_an_onboard_host_has_proof_if_the_previous_boot_has_reached_one_replica() {
    check_proof_after_partial_writes(FIVE_HOSTS, &[&[1]]);
}

#[test]
fn p2_start_has_proof_if_one_group_of_replicas_has_three_boots() {
    check_proof_after_partial_writes(SEPARATE_HOST, &[&[1], &[2]]);
}

#[test]
fn p2_mark_is_proven_only_by_volatile_memory_and_a_denial_also_by_a_clean_stop() {
    for (airframe_restart, replica_restart, expected) in [
        (Restart::Process, Some(Restart::EmptyDisk), (Invalidated, true)),
        (Restart::EmptyDisk, None, (Invalidated, true)),
        (Restart::Orderly, Some(Restart::Orderly), (Invalidated, false)),
        (Restart::Orderly, Some(Restart::EmptyDisk), (Invalidated, false)),
        (Restart::KeptDisk, Some(Restart::Process), (Unknown, false)),
    ] {
        let mut flight = start_flight(0, SEPARATE_HOST, BuiltIn);
        let record = ChainRecordId { sequence: Sequence(9), digest: Digest([1; 16]) };
        let memory_id = flight.call_device(Process::CARGO, MemoryId::NONE, Query).memory_id;
        assert!(
            flight.call_device(Process::CARGO, memory_id, RaiseMark { record, deadline_ns: i64::MAX }).is_mark_proven
        );
        flight.lose_actuation();
        (1..=6)
            .zip(replica_restart.into_iter().cycle())
            .for_each(|(host, restart)| flight.world.stop_host(host, restart));
        flight.world.stop_host(AIRFRAME_HOST, airframe_restart);
        flight.world.start_hosts();
        let status = flight.wait_for_status(300);
        let reply = flight.call_device(Process::CARGO, MemoryId::NONE, Query);
        assert_eq!((status, reply.is_mark_proven), expected, "{airframe_restart:?} {replica_restart:?}");
        assert!(!reply.is_mark_proven || reply.high_water_mark == Some(record));
    }
}

#[test]
fn p2_memory_that_a_clean_stop_has_sealed_does_not_continue_from_the_replicas() {
    let mut flight = start_flight(0, SEPARATE_HOST, BuiltIn);
    let memory_id = flight.call_device(Process::CARGO, MemoryId::NONE, Query).memory_id;
    cut_links(&mut flight.world, 1..=6);
    flight.world.stop_host(AIRFRAME_HOST, Restart::Orderly);
    restart_airframe(&mut flight, Restart::EmptyDisk);
    assert_ne!(flight.call_device(Process::CARGO, MemoryId::NONE, Query).memory_id, memory_id);
}

#[test]
fn p2_acknowledged_effects_survive_a_power_cut_of_every_host_and_the_loss_of_any_one_disk() {
    for lost_host in 0..=6 {
        for mut flight in iter_flights(&[SEPARATE_HOST, FIVE_HOSTS, TWO_HOSTS_ONE_LANE, ONE_HOST]) {
            for action in [RELEASE_CARGO, CUT_FUEL_VALVE] {
                flight.submit_command(action);
                flight.advance_until(Flight::is_idle);
            }
            flight.world.stop_hosts(Restart::KeptDisk);
            if flight.world.hosts.len() > 1 && flight.world.hosts.contains_key(&lost_host) {
                flight.world.stop_host(lost_host, Restart::EmptyDisk);
            }
            flight.world.server.discard_model();
            flight.world.start_hosts();
            flight.advance_time(500);
            assert_eq!(flight.world.get_levels(), Some((1, true)));
        }
    }
}

#[test]
fn p3_effect_that_has_shown_keeps_its_frame_after_the_loss_of_the_airframe_s_disk() {
    let mut flight = start_flight(0, SEPARATE_HOST, BuiltIn);
    flight.has_setpoints = false;
    flight.actuate_command(RELEASE_CARGO);
    cut_links(&mut flight.world, 1..=6);
    flight.advance_time(40);
    flight.world.cuts.clear();
    flight.advance_until(|flight| !flight.world.get_effects().is_empty());
    cut_links(&mut flight.world, 1..=6);
    restart_airframe(&mut flight, Restart::EmptyDisk);
    let (_, Event::Effect { frame: executed_frame, bound_frame, .. }) = flight.world.events[0] else { panic!() };
    assert_eq!(flight.wait_for_status(300), Executed { bound_frame, executed_frame });
    assert_eq!(flight.world.get_levels(), Some((1, false)));
}

#[test]
fn p2_effect_that_one_replica_holds_as_prepared_does_not_show_before_the_next_barrier() {
    let mut flight = start_flight(0, SEPARATE_HOST, BuiltIn);
    flight.has_setpoints = false;
    flight.actuate_command(RELEASE_CARGO);
    flight.expire_command();
    cut_links(&mut flight.world, 2..=6);
    restart_airframe(&mut flight, Restart::EmptyDisk);
    flight.advance_until(|flight| flight.world.airframe.as_ref().unwrap().is_running());
    cut_links(&mut flight.world, 2..=6);
    flight.advance_time(20);
    cut_links(&mut flight.world, 1..=6);
    restart_airframe(&mut flight, Restart::EmptyDisk);
    cut_links(&mut flight.world, [1]);
    assert_eq!((flight.wait_for_status(300), flight.world.get_effects()), (Invalidated, &[][..]));
    // That replica returns with the second start's checkpoint.
    flight.world.cuts.clear();
    flight.advance_time(500);
    assert_eq!(flight.world.get_levels(), Some((0, false)));
}

#[test]
fn p3_effect_that_waits_at_its_barrier_never_reaches_the_model_after_its_deadline_or_a_kill() {
    for (delay_ms, restart) in [(50, Some(Restart::Process)), (130, None)] {
        let mut flight = start_flight(0, SEPARATE_HOST, BuiltIn);
        flight.has_setpoints = false;
        flight.actuate_command(CUT_FUEL_VALVE);
        flight.expire_command();
        flight.world.cuts.extend((1..=6).map(|host| (host, AIRFRAME_HOST)));
        assert_eq!(flight.wait_for_status(delay_ms), InProgress);
        restart.into_iter().for_each(|restart| restart_airframe(&mut flight, restart));
        flight.world.cuts.clear();
        assert_eq!((flight.wait_for_status(500), flight.world.get_levels()), (Invalidated, Some((0, false))));
    }
}

#[test]
fn p2_built_in_effect_needs_the_replicas_of_the_channels_or_of_the_lanes() {
    let mut flight = start_flight(0, SEPARATE_HOST, BuiltIn);
    for hosts in [[1, 2, 3, 4], [3, 4, 5, 6]] {
        flight.world.cuts.clear();
        cut_links(&mut flight.world, hosts);
        assert!(matches!(flight.execute_command(RELEASE_CARGO), Executed { .. }));
    }
    cut_links(&mut flight.world, [2]);
    assert_eq!((flight.execute_command(RELEASE_CARGO), flight.world.get_levels()), (InProgress, Some((2, false))));
}

#[test]
fn empty_airframe_waits_for_replicas_that_start_late_or_yields_to_them() {
    for placement in [SEPARATE_HOST, FIVE_HOSTS, TWO_HOSTS_ONE_LANE] {
        let mut flight = start_flight(0, placement, BuiltIn);
        [RELEASE_CARGO, CUT_FUEL_VALVE, RELEASE_CARGO]
            .into_iter()
            .for_each(|action| _ = flight.execute_command(action));
        flight.world.stop_hosts(Restart::KeptDisk);
        restart_airframe(&mut flight, Restart::EmptyDisk);
        flight.advance_time(12_000);
        assert_eq!(flight.world.get_levels(), (placement == TWO_HOSTS_ONE_LANE).then_some((0, false)));
        flight.world.start_hosts();
        flight.advance_time(500);
        assert_eq!(flight.world.get_levels(), Some((2, true)));
    }
}

#[test]
fn p2_late_replica_adds_its_effects_to_those_since_a_stale_start() {
    // The replica that is read first holds the last effect as prepared, or lacks two.
    for is_prepared in [true, false] {
        let mut flight = start_flight(0, THREE_HOSTS, BuiltIn);
        flight.has_setpoints = false;
        flight.execute_command(RELEASE_CARGO);
        cut_links(&mut flight.world, (!is_prepared).then_some(2));
        flight.execute_command(RELEASE_CARGO);
        flight.submit_command(CUT_FUEL_VALVE);
        flight.advance_until(|flight| flight.world.get_effects().len() == 3);
        cut_links(&mut flight.world, [2]);
        assert!(matches!(flight.wait_for_status(300), Executed { .. }));
        flight.world.stop_host(1, Restart::KeptDisk);
        restart_airframe(&mut flight, Restart::EmptyDisk);
        flight.advance_time(2000);
        assert!(matches!(flight.execute_command(RELEASE_CARGO), Executed { .. }));
        flight.world.start_hosts();
        flight.advance_time(500);
        assert_eq!(flight.world.get_levels(), Some((3, true)));
    }
}

#[test]
fn first_start_flies_with_any_one_host_away() {
    for placement in [SEPARATE_HOST, FIVE_HOSTS] {
        for absent_host in 1..=4 {
            let mut flight = Flight::new(World::new(0, placement, BuiltIn));
            flight.world.start_hosts();
            flight.world.stop_host(absent_host, Restart::EmptyDisk);
            flight.advance_time(1600);
            assert!(matches!(flight.execute_command(CUT_FUEL_VALVE), Executed { .. }));
        }
    }
}

/// Executes two fuel cuts and a restart while no outcome can become durable.
fn check_effects_without_a_sync(flight: &mut Flight) {
    for action in [CUT_FUEL_VALVE, RESTART_ENGINE, CUT_FUEL_VALVE] {
        assert!(matches!(flight.execute_command(action), Applied { .. }));
        assert_eq!(flight.world.get_levels(), Some((0, action == CUT_FUEL_VALVE)));
    }
}

#[test]
fn stalled_disks_delay_an_outcome_and_neither_an_output_nor_an_effect() {
    for mut flight in iter_flights(&[SEPARATE_HOST, ONE_HOST]) {
        flight.world.hosts.values_mut().for_each(|host| host.is_disk_stalled = true);
        check_effects_without_a_sync(&mut flight);
        assert_eq!(flight.report.as_ref().unwrap().missed_frames.unwrap().count, 0);
        restart_airframe(&mut flight, Restart::Process);
        check_effects_without_a_sync(&mut flight);
        flight.world.hosts.values_mut().for_each(|host| host.is_disk_stalled = false);
        assert!(matches!(flight.wait_for_status(500), Executed { .. }));
    }
}

#[test]
fn p2_effects_go_on_without_the_only_replica_and_are_durable_once_it_returns() {
    for restart in [Restart::KeptDisk, Restart::EmptyDisk] {
        for mut flight in iter_flights(&[TWO_HOSTS_ONE_LANE, TWO_HOSTS_THREE_LANES]) {
            flight.world.stop_host(1, restart);
            check_effects_without_a_sync(&mut flight);
            assert!(matches!(flight.wait_for_status(10_000), Applied { .. }));
            flight.world.start_hosts();
            assert!(matches!(flight.wait_for_status(500), Executed { .. }));
            assert_eq!(flight.report.unwrap().missed_frames.unwrap().count, 0);
        }
    }
}

#[test]
fn flight_goes_on_while_an_effect_has_no_quorum() {
    let mut flight = start_flight(0, ([1, 2, 3], &[0]), BuiltIn);
    flight.has_setpoints = false;
    flight.advance_time(100);
    cut_links(&mut flight.world, 1..=3);
    let before = flight.report.clone().unwrap();
    assert_eq!(flight.execute_command(CUT_FUEL_VALVE), InProgress);
    let report = flight.report.unwrap();
    assert!(
        report.clock_frame >= before.clock_frame + 49
            && report.epoch == before.epoch
            && report.missed_frames.unwrap().count == 0
    );
}

#[test]
fn p2_either_physics_continues_the_other_s_effects_and_denies_none_of_its_commands() {
    for mut flight in iter_flights(&[ONE_HOST]) {
        [RELEASE_CARGO, CUT_FUEL_VALVE].into_iter().for_each(|action| _ = flight.execute_command(action));
        flight.lose_actuation();
        flight.world.physics_kind = if flight.world.physics_kind == BuiltIn { External } else { BuiltIn };
        restart_airframe(&mut flight, Restart::Process);
        assert_eq!((flight.wait_for_status(300), flight.world.get_levels()), (Unknown, Some((1, true))));
    }
}
