//! The airframe's recovery under loss, partitions, restarts, and stale or empty disks.

mod flight;
mod level_checker;
mod world;

use gerrow_law::driver::ExecutionStatus::{self, Executed, Failed, InProgress, NotExecuted, Unknown};
use gerrow_law::driver::UNKNOWN_EXECUTED_FRAME;
use gerrow_record::CommandAction::{self, CutFuelValve, ReleaseCargo, RestartEngine};
use gerrow_record::{Frame, Process, Sequence};
use rand::Rng;
use rand::seq::IndexedRandom;

use self::flight::Flight;
use self::world::{AIRFRAME_HOST, Restart, World};

/// The hosts of the channels and of the lanes.
type Placement = ([usize; 3], &'static [usize]);

const SEPARATE_HOST: Placement = ([1, 2, 3], &[4, 5, 6]);
const FIVE_HOSTS: Placement = ([0, 1, 2], &[3, 4, 0]);
const TWO_HOSTS_ONE_LANE: Placement = ([0, 1, 0], &[0]);
const TWO_HOSTS_THREE_LANES: Placement = ([1, 0, 1], &[0, 1, 0]);
const ONE_HOST: Placement = ([0; 3], &[0]);
/// Those in which no flight is possible without a replica.
const BARRIER_PLACEMENTS: [Placement; 6] =
    [SEPARATE_HOST, FIVE_HOSTS, ([1, 2, 3], &[0]), ([1, 2, 3], &[4]), ([0, 1, 2], &[0, 1, 2]), ([1; 3], &[1])];
const RESTARTS: [Restart; 4] = [Restart::Process, Restart::KeptDisk, Restart::StaleDisk, Restart::EmptyDisk];
const ACTIONS: [CommandAction; 4] = [ReleaseCargo, ReleaseCargo, CutFuelValve, RestartEngine];

fn start_flight(seed: u64, (channel_hosts, lane_hosts): Placement) -> Flight {
    let mut flight = Flight::new(World::new(seed, channel_hosts, lane_hosts));
    flight.world.start_hosts();
    flight.advance_time(200);
    flight
}

/// Keeps a command in flight for a random time of up to `max_step_count` steps.
fn run_load(flight: &mut Flight, max_step_count: u32, check_step: impl Fn(&Flight)) {
    for _ in 0..flight.world.random.random_range(0..max_step_count) {
        if flight.is_idle() {
            let action = *ACTIONS.choose(&mut flight.world.random).unwrap();
            flight.submit_command(action);
        }
        flight.advance_step();
        check_step(flight);
    }
}

fn cut_links(world: &mut World, hosts: impl IntoIterator<Item = usize>) {
    world.cuts.extend(hosts.into_iter().map(|host| (AIRFRAME_HOST, host)));
}

fn get_levels(flight: &Flight) -> (u64, u64, bool) {
    (flight.world.physics.session, flight.world.physics.release_count, flight.world.physics.is_fuel_cut)
}

/// Runs `run_seed` for each seed below `GERROW_SEED_COUNT`, or else `default_count`.
fn run_seeds(default_count: u64, run_seed: fn(u64)) {
    let seed_count = std::env::var("GERROW_SEED_COUNT").map_or(default_count, |count| count.parse().unwrap());
    let failed_seeds =
        Vec::from_iter((0..seed_count).filter(|&seed| std::panic::catch_unwind(|| run_seed(seed)).is_err()));
    assert!(failed_seeds.is_empty(), "seeds {failed_seeds:?} failed");
}

#[test]
fn p2_fault_of_one_machine_undoes_no_effect_and_leaves_no_outcome_unknown() {
    run_seeds(60, |seed| {
        let mut flight = start_flight(seed, BARRIER_PLACEMENTS[seed as usize % BARRIER_PLACEMENTS.len()]);
        let (first_epoch, (session, ..)) = (flight.report.as_ref().unwrap().known_epochs.first, get_levels(&flight));
        let check_step = |flight: &Flight| {
            assert!(get_levels(flight).0 == session && get_levels(flight).1 >= flight.count_releases());
        };
        // A boot's first query registers it, and no barrier follows that.
        ACTIONS.into_iter().for_each(|action| _ = flight.execute_command(action));
        flight.world.loss = 0.05;
        for _ in 0..6 {
            flight.world.back_up_disks();
            run_load(&mut flight, 200, check_step);
            let (hosts, world) = (flight.world.list_hosts(), &mut flight.world);
            let host =
                if world.random.random_bool(0.7) { AIRFRAME_HOST } else { *hosts.choose(&mut world.random).unwrap() };
            for other in hosts.into_iter().filter(|_| world.random.random_bool(0.7)) {
                world.cuts.insert((host, other));
            }
            run_load(&mut flight, 100, check_step);
            let restart = *RESTARTS.choose(&mut flight.world.random).unwrap();
            flight.world.stop_host(host, restart);
            run_load(&mut flight, 100, check_step);
            flight.world.cuts.clear();
            flight.world.start_host(host);
            flight.advance_time(1500);
        }
        assert!(flight.is_idle() && flight.outcomes.iter().all(|(_, status)| *status != Unknown));
        assert_eq!(flight.report.as_ref().unwrap().known_epochs.first, first_epoch);
        let valve = flight
            .outcomes
            .iter()
            .rfind(|(action, status)| *action != ReleaseCargo && matches!(status, Executed { .. }));
        assert_eq!(get_levels(&flight), (session, flight.count_releases(), valve.unwrap().0 == CutFuelValve));
    });
}

#[test]
fn p2_no_answer_is_wrong_under_any_faults_and_commands_execute_after_them() {
    run_seeds(96, |seed| {
        let placements = [&BARRIER_PLACEMENTS[..], &[TWO_HOSTS_ONE_LANE, ONE_HOST]].concat();
        run_any_faults(start_flight(seed, placements[seed as usize % placements.len()]), |_| {});
    });
}

fn run_any_faults(mut flight: Flight, inject_physics_fault: fn(&mut Flight)) {
    (flight.world.loss, flight.world.physics_loss) = (0.2, 0.1);
    for _ in 0..40 {
        inject_physics_fault(&mut flight);
        let (hosts, world) = (flight.world.list_hosts(), &mut flight.world);
        let [host, other] = [(); 2].map(|()| *hosts.choose(&mut world.random).unwrap());
        let restart = *RESTARTS.choose(&mut world.random).unwrap();
        match world.random.random_range(0..10) {
            0 => world.back_up_disks(),
            1 => world.cuts.clear(),
            2 => world.cuts.extend([(AIRFRAME_HOST, host), (other, AIRFRAME_HOST)]),
            3 => world.stop_host(host, restart),
            4 => hosts.into_iter().for_each(|host| world.stop_host(host, restart)),
            5 | 6 => {
                world.stop_host(AIRFRAME_HOST, restart);
                world.start_host(AIRFRAME_HOST);
            }
            _ => world.start_hosts(),
        }
        let max_step_count = *[10, 100, 1500].choose(&mut world.random).unwrap();
        run_load(&mut flight, max_step_count, |_| {});
    }
    (flight.world.loss, flight.world.physics_loss) = (0.0, 0.0);
    flight.world.cuts.clear();
    flight.world.start_hosts();
    flight.advance_time(11_000);
    flight.expiry_probability = 0.0;
    assert!(flight.is_idle() && matches!(flight.execute_command(ReleaseCargo), Executed { .. }));
}

/// Restores every link, once the last boot's requests have been delivered or dropped.
fn restart_airframe(flight: &mut Flight, restart: Restart) {
    flight.world.stop_host(AIRFRAME_HOST, restart);
    flight.advance_step();
    flight.world.cuts.clear();
    flight.world.start_host(AIRFRAME_HOST);
}

/// Cuts the airframe host's power, and then again after each boot, whose checkpoints reach only its entry of
/// `reachable_hosts`. The next start must have proof.
fn check_proof_after_partial_writes(placement: Placement, reachable_hosts: &[&[usize]]) {
    let mut flight = start_flight(0, placement);
    let first_epoch = flight.report.as_ref().unwrap().known_epochs.first;
    flight.execute_command(ReleaseCargo);
    for hosts in reachable_hosts {
        restart_airframe(&mut flight, Restart::KeptDisk);
        flight.advance_until(|flight| flight.world.airframe.as_ref().unwrap().is_running());
        cut_links(&mut flight.world, (1..=6).filter(|host| !hosts.contains(host)));
        flight.advance_time(300);
    }
    restart_airframe(&mut flight, Restart::KeptDisk);
    flight.advance_time(200);
    assert_eq!(flight.report.as_ref().unwrap().known_epochs.first, first_epoch, "the start has no proof");
    assert_eq!(query_lost_actuation(&mut flight), NotExecuted);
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
fn p2_no_answer_is_wrong_if_each_boot_reads_and_writes_other_replicas() {
    run_seeds(60, |seed| {
        let mut flight = start_flight(seed, BARRIER_PLACEMENTS[seed as usize % BARRIER_PLACEMENTS.len()]);
        let cut_random_links = |world: &mut World, probability| {
            let hosts = Vec::from_iter((1..=6).filter(|_| world.random.random_bool(probability)));
            cut_links(world, hosts);
        };
        for _ in 0..40 {
            let restart = *RESTARTS.choose(&mut flight.world.random).unwrap();
            restart_airframe(&mut flight, restart);
            cut_random_links(&mut flight.world, 0.2);
            let deadline_ns = flight.world.now_ns + 1_600_000_000;
            flight.advance_until(|Flight { world, .. }| {
                world.airframe.as_ref().unwrap().is_running() || world.now_ns >= deadline_ns
            });
            cut_random_links(&mut flight.world, 0.5);
            run_load(&mut flight, 200, |_| {});
        }
    });
}

#[test]
fn p2_effect_is_not_reported_from_the_airframe_s_disk_alone() {
    let mut flight = start_flight(0, TWO_HOSTS_ONE_LANE);
    cut_links(&mut flight.world, [1]);
    assert_eq!((flight.execute_command(CutFuelValve), get_levels(&flight).2), (InProgress, true));
}

#[test]
fn p2_acknowledged_effects_survive_a_power_cut_of_every_host_and_the_loss_of_any_one_disk() {
    for placement in [SEPARATE_HOST, FIVE_HOSTS, TWO_HOSTS_ONE_LANE, ONE_HOST] {
        let hosts = start_flight(0, placement).world.list_hosts();
        for &lost_host in &hosts {
            let mut flight = start_flight(0, placement);
            for action in [ReleaseCargo, CutFuelValve] {
                flight.submit_command(action);
                flight.advance_until(Flight::is_idle);
            }
            let (session, ..) = get_levels(&flight);
            for &host in &hosts {
                let is_lost = host == lost_host && hosts.len() > 1;
                flight.world.stop_host(host, if is_lost { Restart::EmptyDisk } else { Restart::KeptDisk });
            }
            flight.world.physics = <_>::default();
            flight.world.start_hosts();
            flight.advance_time(500);
            assert_eq!(get_levels(&flight), (session, 1, true));
        }
    }
}

/// An expected failure: see journal/bug-293-power-cut-reverses-effect.md.
#[test]
#[should_panic = "the levels have changed"]
fn p2_power_cut_of_every_host_neither_reverses_an_effect_at_the_physics_nor_starts_or_repeats_one() {
    check_power_cuts(false);
}

#[test]
fn p2_power_cut_of_every_host_changes_no_level_of_physics_that_reports_its_effects() {
    check_power_cuts(true);
}

/// The power is cut in each step of an effect, and a replica that may have synced it returns late.
fn check_power_cuts(has_applied_effects: bool) {
    for (placement, action) in [ONE_HOST, SEPARATE_HOST, TWO_HOSTS_ONE_LANE]
        .into_iter()
        .flat_map(|placement| [(placement, ReleaseCargo), (placement, CutFuelValve)])
    {
        let mut levels = std::collections::BTreeSet::new();
        for step_count in 0..40 {
            let mut flight = start_flight(step_count, placement);
            (flight.has_setpoints, flight.world.has_applied_effects) = (false, has_applied_effects);
            flight.execute_command(ReleaseCargo);
            flight.submit_command(action);
            (0..step_count).for_each(|_| flight.advance_step());
            let (expected, hosts) = (get_levels(&flight), flight.world.list_hosts());
            flight.lose_actuation();
            hosts.iter().for_each(|&host| flight.world.stop_host(host, Restart::KeptDisk));
            hosts.iter().filter(|&&host| host != 1).for_each(|&host| flight.world.start_host(host));
            for _ in 0..2 {
                for _ in 0..1000 {
                    flight.advance_step();
                    assert_eq!(
                        get_levels(&flight),
                        expected,
                        "the levels have changed: {placement:?}, {action:?} after {step_count} steps"
                    );
                }
                flight.world.start_hosts();
            }
            assert!(matches!(flight.execute_command(ReleaseCargo), Executed { .. }));
            levels.insert((expected.1, expected.2));
        }
        assert_eq!(levels.len(), 2, "expected power cuts before and after the effect");
    }
}

/// Every host stops in order just after a release, and the airframe's machine is replaced.
fn check_replacement_after_release(has_applied_effects: bool) {
    let mut flight = start_flight(0, FIVE_HOSTS);
    (flight.has_setpoints, flight.world.has_applied_effects) = (false, has_applied_effects);
    flight.submit_command(ReleaseCargo);
    flight.advance_until(|flight| flight.world.physics.release_count == 1);
    flight.lose_actuation();
    flight.world.list_hosts().into_iter().for_each(|host| flight.world.shut_down_host(host));
    flight.world.stop_host(AIRFRAME_HOST, Restart::EmptyDisk);
    flight.world.start_hosts();
    flight.advance_time(2000);
    assert_eq!(flight.world.physics.release_count, 1, "the release is reversed");
}

#[test]
fn p2_replacement_of_the_airframe_s_machine_keeps_a_release_that_the_physics_reports() {
    check_replacement_after_release(true);
}

/// An expected failure: see journal/bug-293-power-cut-reverses-effect.md.
#[test]
#[should_panic = "the release is reversed"]
fn p2_replacement_of_the_airframe_s_machine_keeps_an_unacknowledged_release() {
    check_replacement_after_release(false);
}

#[test]
fn p2_unsynced_effect_survives_a_second_restart_before_or_after_the_first_reply_of_the_physics() {
    for (restart, physics_loss) in
        [Restart::Process, Restart::KeptDisk].into_iter().flat_map(|restart| [(restart, 0.0), (restart, 1.0)])
    {
        let mut flight = start_flight(0, ONE_HOST);
        flight.world.has_applied_effects = true;
        flight.submit_command(CutFuelValve);
        flight.advance_until(|flight| flight.world.physics.is_fuel_cut);
        flight.lose_actuation();
        for (restart, physics_loss) in [(Restart::KeptDisk, physics_loss), (restart, 0.0)] {
            flight.world.stop_host(AIRFRAME_HOST, restart);
            flight.world.physics_loss = physics_loss;
            flight.world.start_hosts();
            flight.advance_time(3000);
        }
        assert!(matches!(flight.execute_command(ReleaseCargo), Executed { .. }));
        assert!(flight.world.physics.is_fuel_cut, "{restart:?}, physics_loss = {physics_loss}");
    }
}

#[test]
fn p2_levels_of_physics_that_reports_its_effects_change_only_by_an_effect_under_any_faults() {
    run_seeds(96, |seed| {
        let placements = [&BARRIER_PLACEMENTS[..], &[TWO_HOSTS_ONE_LANE, ONE_HOST]].concat();
        let mut flight = start_flight(seed, placements[seed as usize % placements.len()]);
        flight.world.has_applied_effects = true;
        run_any_faults(flight, |_| {});
    });
}

#[test]
fn p2_levels_keep_every_stored_effect_although_the_physics_restarts_and_fails_effects() {
    run_seeds(96, |seed| {
        let placements = [ONE_HOST, TWO_HOSTS_ONE_LANE, ([0, 1, 2], &[0, 1, 2]), FIVE_HOSTS];
        let mut flight = start_flight(seed, placements[seed as usize % placements.len()]);
        flight.world.has_applied_effects = true;
        flight.world.physics.keeps_failed_effect = flight.world.random.random();
        run_any_faults(flight, restart_physics_or_fail_effect);
    });
}

#[test]
fn p2_late_replicas_add_each_effect_once_after_power_cuts_and_stale_starts() {
    run_seeds(96, |seed| {
        let placements = [TWO_HOSTS_ONE_LANE, ([0, 1, 2], &[0, 1, 2]), FIVE_HOSTS];
        let mut flight = start_flight(seed, placements[seed as usize % placements.len()]);
        (flight.world.has_applied_effects, flight.world.loss) = (true, 0.2);
        flight.world.physics.keeps_failed_effect = flight.world.random.random();
        for _ in 0..8 {
            flight.world.back_up_disks();
            run_load(&mut flight, 100, |_| {});
            restart_physics_or_fail_effect(&mut flight);
            let (hosts, world) = (flight.world.list_hosts(), &mut flight.world);
            let restart = *RESTARTS.choose(&mut world.random).unwrap();
            let late_host = *hosts[1..].choose(&mut world.random).unwrap();
            world.stop_host(AIRFRAME_HOST, restart);
            hosts[1..].iter().for_each(|&host| world.stop_host(host, Restart::KeptDisk));
            hosts.iter().filter(|&&host| host != late_host).for_each(|&host| world.start_host(host));
            flight.advance_time(1500);
            run_load(&mut flight, 200, |_| {});
            if flight.world.random.random_bool(0.8) {
                flight.world.start_hosts();
                run_load(&mut flight, 300, |_| {});
            }
        }
    });
}

#[test]
fn p2_replica_restores_its_effects_after_several_restarts_and_lost_requests() {
    run_seeds(96, |seed| {
        let mut flight = start_flight(seed, TWO_HOSTS_ONE_LANE);
        flight.world.has_applied_effects = true;
        flight.world.back_up_disks();
        for _ in 0..flight.world.random.random_range(1..3) {
            let action = *ACTIONS.choose(&mut flight.world.random).unwrap();
            flight.execute_command(action);
        }
        if flight.world.random.random_bool(0.7) {
            flight.world.physics.restart_server();
        }
        restart_hosts(&mut flight, Restart::StaleDisk, &[]);
        for _ in 0..4 {
            if flight.is_idle() && flight.world.random.random_bool(0.5) {
                flight.world.physics_loss = flight.world.random.random_bool(0.8).into();
                let action = *ACTIONS.choose(&mut flight.world.random).unwrap();
                flight.execute_command(action);
                flight.world.physics_loss = 0.0;
            }
            if flight.world.random.random_bool(0.7) {
                flight.world.shut_down_host(AIRFRAME_HOST);
            }
            let replica_hosts: &[usize] = if flight.world.random.random_bool(0.2) { &[1] } else { &[] };
            restart_hosts(&mut flight, Restart::KeptDisk, replica_hosts);
        }
        flight.world.start_hosts();
        flight.advance_time(500);
    });
}

#[test]
fn p2_effect_that_the_physics_never_received_hides_no_acknowledged_fuel_cut() {
    for (action, replica_hosts) in
        [ReleaseCargo, CutFuelValve, RestartEngine].into_iter().flat_map(|action| [(action, &[][..]), (action, &[1])])
    {
        let mut flight = start_flight(0, TWO_HOSTS_ONE_LANE);
        (flight.has_setpoints, flight.world.has_applied_effects) = (false, true);
        flight.world.back_up_disks();
        assert!(matches!(flight.execute_command(CutFuelValve), Executed { .. }));
        flight.world.physics.restart_server();
        restart_hosts(&mut flight, Restart::StaleDisk, &[]);
        flight.world.physics_loss = 1.0;
        flight.execute_command(action);
        flight.world.physics_loss = 0.0;
        for replica_hosts in [&[], replica_hosts] {
            flight.world.shut_down_host(AIRFRAME_HOST);
            restart_hosts(&mut flight, Restart::KeptDisk, replica_hosts);
        }
        flight.world.start_hosts();
        flight.advance_time(500);
        assert!(flight.world.physics.is_fuel_cut, "{action:?}, replica_hosts = {replica_hosts:?}");
    }
}

/// Returns before the airframe has the reply with the failure, so that the next fault can precede that.
fn restart_physics_or_fail_effect(flight: &mut Flight) {
    if flight.world.random.random_bool(0.3) {
        flight.world.physics.restart_server();
    }
    let earlier_failure = flight.world.physics.failed_effect;
    flight.world.physics.fails_effects = flight.world.random.random_bool(0.3);
    for _ in 0..100 {
        if flight.world.physics.fails_effects && flight.world.physics.failed_effect == earlier_failure {
            run_load(flight, 2, |_| {});
        }
    }
    flight.world.physics.fails_effects = false;
}

/// Every host loses power. The airframe's host and `replica_hosts` start again.
fn restart_hosts(flight: &mut Flight, airframe_restart: Restart, replica_hosts: &[usize]) {
    flight.lose_actuation();
    flight.world.list_hosts().into_iter().for_each(|host| flight.world.stop_host(host, Restart::KeptDisk));
    flight.world.stop_host(AIRFRAME_HOST, airframe_restart);
    replica_hosts.iter().chain(&[AIRFRAME_HOST]).for_each(|&host| flight.world.start_host(host));
    flight.advance_time(2000);
    flight.expiry_probability = 0.0;
}

#[test]
fn p2_adopted_release_hides_no_release_after_a_stale_start_on_restarted_physics() {
    for is_adoption_in_backup in [true, false] {
        let mut flight = start_flight(0, TWO_HOSTS_ONE_LANE);
        (flight.has_setpoints, flight.world.has_applied_effects) = (false, true);
        flight.world.back_up_disks();
        flight.submit_command(ReleaseCargo);
        flight.advance_until(|flight| flight.world.physics.release_count == 1);
        restart_hosts(&mut flight, Restart::KeptDisk, &[1]);
        if is_adoption_in_backup {
            flight.world.back_up_disks();
        }
        flight.execute_command(ReleaseCargo);
        flight.world.physics.restart_server();
        restart_hosts(&mut flight, Restart::StaleDisk, &[]);
        flight.execute_command(ReleaseCargo);
        restart_hosts(&mut flight, Restart::KeptDisk, &[1]);
        assert_eq!(flight.world.physics.release_count, 3, "is_adoption_in_backup = {is_adoption_in_backup}");
    }
}

/// The replica has adopted one release, and the airframe executes another after a start without it.
fn check_release_after_lost_adoption(restarts_before_merge: bool) {
    let mut flight = start_flight(0, TWO_HOSTS_ONE_LANE);
    (flight.has_setpoints, flight.world.has_applied_effects) = (false, true);
    flight.world.back_up_disks();
    flight.submit_command(ReleaseCargo);
    flight.advance_until(|flight| flight.world.physics.release_count == 1);
    restart_hosts(&mut flight, Restart::KeptDisk, &[1]);
    flight.world.physics.restart_server();
    restart_hosts(&mut flight, Restart::StaleDisk, &[]);
    flight.execute_command(ReleaseCargo);
    if restarts_before_merge {
        flight.world.stop_host(AIRFRAME_HOST, Restart::KeptDisk);
    }
    flight.world.start_hosts();
    flight.advance_time(2000);
    assert_eq!(flight.world.physics.release_count, 2, "the adopted release is omitted");
}

#[test]
fn p2_release_that_a_late_replica_has_adopted_is_added_to_those_of_this_boot() {
    check_release_after_lost_adoption(false);
}

/// An expected failure: see journal/bug-391-forked-copy-moves-valve.md.
#[test]
#[should_panic = "the adopted release is omitted"]
fn p2_release_that_a_late_replica_has_adopted_is_added_to_those_of_an_earlier_boot() {
    check_release_after_lost_adoption(true);
}

/// An expected failure: see journal/bug-391-forked-copy-moves-valve.md.
#[test]
#[should_panic = "the last fuel cut is undone"]
fn p2_valve_keeps_its_level_after_two_stale_starts_from_different_histories() {
    let mut flight = start_flight(0, TWO_HOSTS_ONE_LANE);
    (flight.has_setpoints, flight.world.has_applied_effects) = (false, true);
    flight.world.back_up_disks();
    [CutFuelValve, RestartEngine].into_iter().for_each(|action| _ = flight.execute_command(action));
    flight.world.physics.restart_server();
    restart_hosts(&mut flight, Restart::StaleDisk, &[]);
    assert_eq!((flight.execute_command(CutFuelValve), flight.world.physics.is_fuel_cut), (InProgress, true));
    restart_hosts(&mut flight, Restart::EmptyDisk, &[1]);
    assert!(flight.world.physics.is_fuel_cut, "the last fuel cut is undone");
}

#[test]
fn p2_applied_effect_is_unknown_if_restarted_physics_fails_it() {
    for (has_applied_effects, outage_ms) in [(true, 150), (false, 150), (true, 1500), (false, 1500)] {
        let mut flight = start_flight(0, ONE_HOST);
        flight.world.has_applied_effects = has_applied_effects;
        // The proof of this failure must not apply to the next effect.
        check_failure_after_lost_requests(&mut flight, outage_ms);
        flight.submit_command(ReleaseCargo);
        flight.advance_until(|flight| flight.world.physics.release_count == 1);
        flight.world.physics_replies.clear();
        flight.world.physics.restart_server();
        interrupt_physics(&mut flight, outage_ms);
        assert_eq!(flight.outcomes.last(), Some(&(ReleaseCargo, Unknown)));
        assert!(matches!(flight.execute_command(ReleaseCargo), Executed { .. }));
    }
}

/// Returns a flight whose physics has just applied a release, which the replicas hold only as prepared.
fn apply_unreplicated_release(has_applied_effects: bool) -> Flight {
    let mut flight = start_flight(0, SEPARATE_HOST);
    (flight.has_setpoints, flight.world.has_applied_effects) = (false, has_applied_effects);
    flight.execute_command(ReleaseCargo);
    flight.submit_command(ReleaseCargo);
    flight.advance_until(|flight| flight.world.physics.release_count == 2);
    flight.lose_actuation();
    flight.world.physics_replies.clear();
    cut_links(&mut flight.world, 1..=6);
    flight
}

/// Restarts the airframe's host on an empty disk. Returns when the physics has replied, before the airframe reads that.
fn restart_until_probe(flight: &mut Flight) {
    flight.world.stop_host(AIRFRAME_HOST, Restart::EmptyDisk);
    flight.advance_time(200);
    flight.world.cuts.clear();
    flight.world.start_hosts();
    flight.advance_until(|flight| !flight.world.physics_replies.is_empty());
}

#[test]
fn p2_applied_effect_is_not_denied_if_the_physics_restarts_after_the_probe() {
    for has_applied_effects in [true, false] {
        let mut flight = apply_unreplicated_release(has_applied_effects);
        restart_until_probe(&mut flight);
        flight.world.physics.restart_server();
        flight.advance_until(Flight::is_idle);
        assert_eq!(flight.outcomes[1].1, Unknown);
    }
}

#[test]
fn p2_applied_effect_is_not_denied_if_the_earlier_boot_has_stepped_restarted_physics() {
    for has_applied_effects in [true, false] {
        let mut flight = apply_unreplicated_release(has_applied_effects);
        flight.world.physics.restart_server();
        interrupt_physics(&mut flight, 150);
        restart_until_probe(&mut flight);
        flight.advance_time(500);
        let devices = &flight.world.hosts[&AIRFRAME_HOST].shared.as_ref().unwrap().devices;
        assert_eq!(devices.get_status(Process::CARGO, Sequence(2), [1; 8]), Unknown);
    }
}

#[test]
fn p2_applied_effect_is_not_denied_if_a_boot_without_a_quorum_has_probed_restarted_physics() {
    for has_applied_effects in [true, false] {
        let mut flight = apply_unreplicated_release(has_applied_effects);
        flight.world.physics.restart_server();
        restart_until_probe(&mut flight);
        cut_links(&mut flight.world, 1..=6);
        flight.advance_time(500);
        restart_until_probe(&mut flight);
        flight.advance_until(Flight::is_idle);
        assert_eq!(flight.outcomes[1].1, Unknown);
    }
}

fn interrupt_physics(flight: &mut Flight, outage_ms: i64) {
    flight.world.physics_loss = 1.0;
    flight.advance_time(outage_ms);
    flight.world.physics_loss = 0.0;
    flight.advance_time(500);
}

fn check_failure_after_lost_requests(flight: &mut Flight, outage_ms: i64) {
    flight.submit_command(CutFuelValve);
    interrupt_physics(flight, outage_ms);
    assert_eq!(flight.outcomes.last(), Some(&(CutFuelValve, Failed)));
}

#[test]
fn p2_number_of_a_failed_effect_is_not_reused_after_a_power_cut() {
    for has_applied_effects in [true, false] {
        let mut flight = start_flight(0, ONE_HOST);
        flight.world.has_applied_effects = has_applied_effects;
        (flight.world.physics.fails_effects, flight.world.physics.keeps_failed_effect) = (true, true);
        flight.submit_command(ReleaseCargo);
        flight.advance_until(|flight| flight.world.physics.failed_effect.is_some());
        flight.world.physics.fails_effects = false;
        restart_hosts(&mut flight, Restart::KeptDisk, &[]);
        assert!(matches!(flight.execute_command(ReleaseCargo), Executed { .. }));
    }
}

#[test]
fn p2_late_replica_restores_an_acknowledged_effect_that_the_other_copies_hold_as_unconfirmed() {
    for (action, expected) in [(CutFuelValve, (1, true)), (ReleaseCargo, (2, false))] {
        let mut flight = start_flight(0, ([0, 1, 2], &[0, 1, 2]));
        flight.has_setpoints = false;
        flight.submit_command(action);
        flight.advance_until(|flight| !flight.world.physics.effects.is_empty());
        cut_links(&mut flight.world, [2]);
        flight.advance_until(Flight::is_idle);
        assert!(matches!(flight.outcomes[..], [(_, Executed { .. })]));
        flight.world.cuts.clear();
        flight.world.stop_host(1, Restart::KeptDisk);
        flight.world.stop_host(AIRFRAME_HOST, Restart::EmptyDisk);
        flight.world.stop_host(2, Restart::Process);
        [2, AIRFRAME_HOST].into_iter().for_each(|host| flight.world.start_host(host));
        flight.advance_time(2000);
        assert!(matches!(flight.execute_command(ReleaseCargo), Executed { .. }));
        flight.world.start_hosts();
        flight.advance_time(500);
        assert_eq!((flight.world.physics.release_count, flight.world.physics.is_fuel_cut), expected);
    }
}

#[test]
fn p3_effect_has_its_real_frame_or_none_after_the_loss_of_the_airframe_s_disk() {
    // The effect is prepared in frame 2, and starts in frame 4.
    for (is_frame_replicated, executed_frame) in [(true, Frame(4)), (false, UNKNOWN_EXECUTED_FRAME)] {
        let mut flight = start_flight(0, SEPARATE_HOST);
        flight.has_setpoints = false;
        flight.execute_command(ReleaseCargo);
        cut_links(&mut flight.world, 1..=6);
        flight.submit_command(ReleaseCargo);
        flight.advance_time(40);
        flight.world.cuts.clear();
        flight.advance_until(|flight| flight.world.physics.release_count == 2);
        cut_links(&mut flight.world, (1..=6).filter(|_| !is_frame_replicated));
        flight.world.stop_host(AIRFRAME_HOST, Restart::EmptyDisk);
        flight.advance_time(100);
        flight.world.cuts.clear();
        flight.world.start_hosts();
        flight.advance_until(Flight::is_idle);
        assert_eq!(flight.outcomes[1].1, Executed { bound_frame: Frame(1), executed_frame });
    }
}

#[test]
fn p2_effect_needs_the_replicas_of_the_channels_or_of_the_lanes() {
    let mut flight = start_flight(0, SEPARATE_HOST);
    for hosts in [[1, 2, 3, 4], [3, 4, 5, 6]] {
        flight.world.cuts.clear();
        cut_links(&mut flight.world, hosts);
        assert!(matches!(flight.execute_command(ReleaseCargo), Executed { .. }));
    }
    cut_links(&mut flight.world, [2]);
    assert_eq!((flight.execute_command(ReleaseCargo), get_levels(&flight).1), (InProgress, 2));
}

#[test]
fn empty_airframe_waits_for_replicas_that_start_late_or_yields_to_them() {
    for placement in [SEPARATE_HOST, FIVE_HOSTS, TWO_HOSTS_ONE_LANE] {
        let mut flight = start_flight(0, placement);
        [ReleaseCargo, CutFuelValve].into_iter().for_each(|action| _ = flight.execute_command(action));
        flight.advance_time(20_000);
        flight.execute_command(ReleaseCargo);
        let expected = get_levels(&flight);
        flight.world.list_hosts().into_iter().for_each(|host| flight.world.stop_host(host, Restart::KeptDisk));
        flight.world.stop_host(AIRFRAME_HOST, Restart::EmptyDisk);
        flight.world.start_host(AIRFRAME_HOST);
        flight.advance_time(12_000);
        assert_eq!(get_levels(&flight) == expected, placement != TWO_HOSTS_ONE_LANE);
        flight.world.start_hosts();
        flight.advance_time(500);
        assert_eq!(get_levels(&flight), expected);
    }
}

#[test]
fn p2_late_replica_adds_its_effects_to_those_since_a_stale_start() {
    let mut flight = start_flight(0, ([0, 1, 2], &[0, 1, 2]));
    flight.execute_command(ReleaseCargo);
    cut_links(&mut flight.world, [2]);
    [ReleaseCargo, CutFuelValve].into_iter().for_each(|action| _ = flight.execute_command(action));
    flight.world.stop_host(1, Restart::KeptDisk);
    flight.world.stop_host(AIRFRAME_HOST, Restart::EmptyDisk);
    flight.world.cuts.clear();
    flight.world.start_host(AIRFRAME_HOST);
    flight.advance_time(3000);
    assert!(matches!(flight.execute_command(ReleaseCargo), Executed { .. }));
    flight.world.start_hosts();
    flight.advance_time(500);
    assert_eq!(get_levels(&flight), (flight.world.physics.session, 3, true));
}

#[test]
fn first_start_flies_with_any_one_host_away() {
    for (channel_hosts, lane_hosts) in [SEPARATE_HOST, FIVE_HOSTS] {
        for absent_host in 1..=4 {
            let mut flight = Flight::new(World::new(0, channel_hosts, lane_hosts));
            flight.world.start_hosts();
            flight.world.stop_host(absent_host, Restart::EmptyDisk);
            flight.advance_time(1600);
            assert!(matches!(flight.execute_command(CutFuelValve), Executed { .. }));
        }
    }
}

#[test]
fn stalled_disks_delay_an_outcome_and_neither_an_output_nor_an_effect() {
    for placement in [SEPARATE_HOST, ONE_HOST] {
        let mut flight = start_flight(0, placement);
        flight.world.hosts.values_mut().for_each(|host| host.is_disk_stalled = true);
        let step = flight.world.physics.step;
        assert_eq!(flight.execute_command(CutFuelValve), InProgress);
        assert!(flight.world.physics.is_fuel_cut && flight.world.physics.step >= step + 49);
        flight.world.hosts.values_mut().for_each(|host| host.is_disk_stalled = false);
        flight.advance_time(500);
        assert!(matches!(flight.outcomes[..], [(_, Executed { .. })]));
    }
}

fn check_missed_count_after_restart(restart: Restart) {
    let mut flight = start_flight(0, SEPARATE_HOST);
    flight.has_setpoints = false;
    // The last checkpoint is then 0.9 s old.
    flight.advance_time(1700);
    flight.world.stop_host(AIRFRAME_HOST, restart);
    flight.advance_time(200);
    flight.world.start_hosts();
    flight.advance_time(500);
    let missed_count = flight.report.unwrap().missed_count;
    assert!((10..=12).contains(&missed_count), "missed_count is {missed_count} after an outage of 10 frames");
}

#[test]
fn killed_surface_counts_no_applied_frame_as_missed() {
    check_missed_count_after_restart(Restart::Process);
}

#[test]
fn surface_counts_no_reported_frame_as_missed_after_a_power_cut() {
    let mut flight = start_flight(0, SEPARATE_HOST);
    flight.has_setpoints = false;
    flight.advance_time(1700);
    flight.seed = flight.report.as_ref().unwrap().summary;
    flight.world.stop_host(AIRFRAME_HOST, Restart::KeptDisk);
    flight.advance_time(200);
    flight.world.start_hosts();
    flight.advance_time(500);
    let missed_count = flight.report.unwrap().missed_count;
    // Up to 9 outputs follow the last report.
    assert!((10..=12 + 9).contains(&missed_count), "missed_count is {missed_count} after an outage of 10 frames");
}

/// An expected failure: see journal/bug-393-power-cut-inflates-missed-count.md.
#[test]
#[should_panic = "missed_count is"]
fn surface_counts_no_applied_frame_as_missed_after_a_power_cut() {
    check_missed_count_after_restart(Restart::KeptDisk);
}

fn check_frames_after_wall_clock_step(restart: Restart) {
    let mut flight = start_flight(0, ONE_HOST);
    flight.has_setpoints = false;
    // The last checkpoint is then 0.9 s old.
    flight.advance_time(1700);
    let last = flight.report.take().unwrap();
    flight.world.stop_host(AIRFRAME_HOST, restart);
    flight.world.wall_clock_error_ns = -500_000_000;
    flight.world.start_hosts();
    flight.advance_time(30);
    assert!(flight.report.unwrap().clock_frame >= last.summary.unwrap().frame, "frame numbers repeat");
}

#[test]
fn p4_killed_surface_passes_its_last_frame_although_the_wall_clock_has_stepped_back() {
    check_frames_after_wall_clock_step(Restart::Process);
}

/// An expected failure: see journal/bug-107-frame-numbers-repeat.md.
#[test]
#[should_panic = "frame numbers repeat"]
fn p4_surface_passes_its_last_frame_after_a_power_cut_although_the_wall_clock_has_stepped_back() {
    check_frames_after_wall_clock_step(Restart::KeptDisk);
}

#[test]
fn p5_setpoint_without_a_quorum_is_taken_back_and_the_physics_gets_the_safe_output() {
    let mut flight = start_flight(0, SEPARATE_HOST);
    cut_links(&mut flight.world, 1..=6);
    let (step, throttles) = (flight.world.physics.step, flight.world.physics.throttles.clone());
    flight.advance_time(2000);
    let physics = &flight.world.physics;
    assert!(physics.is_safe && physics.step > step + 90 && physics.throttles == throttles, "{}", physics.step - step);
    flight.world.cuts.clear();
    flight.advance_time(300);
    assert!(!flight.world.physics.is_safe);
}

#[test]
fn flight_goes_on_while_an_effect_has_no_quorum_or_the_only_replica_is_down() {
    for (placement, has_setpoints) in
        [(([1, 2, 3], &[0][..]), false), (TWO_HOSTS_ONE_LANE, true), (TWO_HOSTS_THREE_LANES, true)]
    {
        let mut flight = start_flight(0, placement);
        flight.has_setpoints = has_setpoints;
        cut_links(&mut flight.world, 1..=3);
        let (step, epoch) = (flight.world.physics.step, flight.report.as_ref().unwrap().epoch);
        assert_eq!(flight.execute_command(CutFuelValve), InProgress);
        let report = flight.report.as_ref().unwrap();
        assert!(flight.world.physics.step >= step + 49 && report.epoch == epoch && report.missed_count == 0);
    }
}

#[test]
fn p3_effect_that_waits_at_its_barrier_never_reaches_the_built_in_model_after_a_kill() {
    let mut flight = Flight::new(World::new(0, SEPARATE_HOST.0, SEPARATE_HOST.1));
    (flight.world.has_external_physics, flight.has_setpoints) = (false, false);
    flight.world.start_hosts();
    flight.advance_time(200);
    let is_fuel_cut =
        |flight: &Flight| flight.world.hosts[&AIRFRAME_HOST].shared.as_ref().unwrap().devices.effects.is_fuel_cut;
    cut_links(&mut flight.world, 1..=6);
    flight.submit_command(CutFuelValve);
    flight.advance_time(50);
    assert!(is_fuel_cut(&flight));
    flight.world.stop_host(AIRFRAME_HOST, Restart::Process);
    flight.world.cuts.clear();
    flight.advance_time(2000);
    flight.world.start_hosts();
    flight.advance_time(500);
    assert!(!is_fuel_cut(&flight));
}

#[test]
fn p2_effect_that_was_taken_back_is_denied_although_the_replicas_have_only_seen_it_prepared() {
    check_withdrawn_effect(true, NotExecuted);
}

/// Its replies equal those of physics that has applied the effect, and restarts after the probe.
#[test]
fn p2_effect_that_was_taken_back_is_unknown_if_the_physics_omits_applied_effects() {
    check_withdrawn_effect(false, Unknown);
}

/// An expected failure (journal/bug-574-withdrawn-effect-stays-unknown.md).
#[test]
#[should_panic = "left: (Unknown, 1)"]
fn p2_withdrawn_effect_is_denied_without_applied_effects() {
    check_withdrawn_effect(false, NotExecuted);
}

/// `physics.step` is raised as by boots that never sent the effect, and whose checkpoints reached no replica.
#[test]
fn p2_unsent_effect_is_not_confirmed_by_physics_that_already_has_its_step() {
    for (has_applied_effects, step_count) in (60..70).flat_map(|step_count| [(true, step_count), (false, step_count)]) {
        let mut flight = start_flight(0, SEPARATE_HOST);
        (flight.has_setpoints, flight.world.has_applied_effects) = (false, has_applied_effects);
        flight.execute_command(ReleaseCargo);
        flight.submit_command(ReleaseCargo);
        flight.advance_until(|flight| flight.world.airframe.as_ref().unwrap().is_stalled());
        flight.lose_actuation();
        restart_airframe(&mut flight, Restart::EmptyDisk);
        flight.world.physics.step += step_count;
        flight.advance_time(1000);
        assert!(matches!(flight.outcomes[1].1, NotExecuted | Unknown), "step_count {step_count}");
        assert_eq!(get_levels(&flight).1, 1);
    }
}

fn check_withdrawn_effect(has_applied_effects: bool, expected: ExecutionStatus) {
    let mut flight = start_flight(0, SEPARATE_HOST);
    (flight.has_setpoints, flight.world.has_applied_effects) = (false, has_applied_effects);
    flight.execute_command(ReleaseCargo);
    flight.world.cuts.extend((1..=6).map(|host| (host, AIRFRAME_HOST)));
    flight.submit_command(ReleaseCargo);
    flight.advance_time(50);
    cut_links(&mut flight.world, 1..=6);
    flight.advance_time(500);
    flight.world.stop_host(AIRFRAME_HOST, Restart::EmptyDisk);
    flight.world.cuts.clear();
    flight.world.start_hosts();
    flight.advance_time(1000);
    assert_eq!((flight.outcomes[1].1, get_levels(&flight).1), (expected, 1));
}

#[test]
fn p2_setpoint_that_was_taken_back_stays_denied_when_only_a_copy_with_it_is_left() {
    let mut flight = start_flight(0, SEPARATE_HOST);
    flight.world.cuts.extend((1..=6).map(|host| (host, AIRFRAME_HOST)));
    flight.advance_until(|flight| flight.world.airframe.as_ref().unwrap().is_stalled());
    flight.advance_time(20);
    flight.world.back_up_disks();
    flight.has_setpoints = false;
    cut_links(&mut flight.world, [1]);
    flight.advance_time(200);
    flight.world.cuts.retain(|&link| link == (AIRFRAME_HOST, 1));
    flight.advance_time(200);
    let denying = flight.report.take().unwrap();
    [AIRFRAME_HOST, 2, 3, 4, 5, 6].into_iter().for_each(|host| flight.world.stop_host(host, Restart::StaleDisk));
    flight.world.cuts.clear();
    flight.world.start_hosts();
    flight.advance_time(200);
    assert!(flight.report.unwrap().executions.iter().all(|execution| denying.executions.contains(execution)));
}

/// Returns the status of a release that the actuator's boot has actuated, if its device has not seen that.
fn query_lost_actuation(flight: &mut Flight) -> ExecutionStatus {
    flight.submit_command(ReleaseCargo);
    flight.lose_actuation();
    flight.advance_time(200);
    flight.outcomes.last().unwrap().1
}

#[test]
fn p2_orderly_restart_of_every_host_denies_only_for_the_boots_that_ended_with_it() {
    // The actuators' host may also outlive the airframe's boot, or return late.
    for (has_later_boot, delay_ms, expected) in
        [(false, 0, NotExecuted), (false, 3000, NotExecuted), (true, 0, Unknown)]
    {
        let mut flight = start_flight(0, SEPARATE_HOST);
        flight.world.actuator_host = 1;
        flight.execute_command(ReleaseCargo);
        flight.world.shut_down_host(AIRFRAME_HOST);
        flight.world.back_up_disks();
        if has_later_boot {
            flight.world.start_hosts();
            flight.execute_command(ReleaseCargo);
        }
        flight.world.shut_down_host(1);
        for host in [AIRFRAME_HOST, 2, 3, 4, 5, 6] {
            flight.world.stop_host(host, Restart::StaleDisk);
            flight.world.start_host(host);
        }
        flight.advance_time(delay_ms);
        flight.world.start_hosts();
        flight.advance_time(300);
        assert_eq!(query_lost_actuation(&mut flight), expected);
    }
}

/// `stopped_hosts` stop in that order, the others follow, and the actuators' machine, host 1, is replaced.
fn query_after_replacement(flight: &mut Flight, stopped_hosts: &[usize]) -> ExecutionStatus {
    for &host in stopped_hosts.iter().chain(&[2, 3, 4, 5, 6]) {
        flight.world.shut_down_host(host);
        flight.advance_time(20);
    }
    flight.world.stop_host(1, Restart::EmptyDisk);
    flight.world.start_hosts();
    flight.advance_time(300);
    query_lost_actuation(flight)
}

fn start_with_remote_actuators() -> Flight {
    let mut flight = start_flight(0, SEPARATE_HOST);
    flight.world.actuator_host = 1;
    flight.execute_command(ReleaseCargo);
    flight
}

#[test]
fn p2_command_is_denied_after_the_replacement_of_an_actuator_s_host_that_stopped_before_the_airframe() {
    assert_eq!(query_after_replacement(&mut start_with_remote_actuators(), &[1, AIRFRAME_HOST]), NotExecuted);
}

/// An expected failure: see journal/bug-425-replaced-host-leaves-open-command-unknown.md.
#[test]
#[should_panic = "the command is unknown"]
fn p2_command_is_denied_after_the_replacement_of_an_actuator_s_host_that_stopped_after_the_airframe() {
    let status = query_after_replacement(&mut start_with_remote_actuators(), &[AIRFRAME_HOST, 1]);
    assert_eq!(status, NotExecuted, "the command is unknown");
}

#[test]
fn p2_stop_of_an_actuator_s_host_proves_nothing_about_a_later_boot_of_the_actuator() {
    let mut flight = start_flight(0, SEPARATE_HOST);
    flight.world.actuator_host = 1;
    flight.world.shut_down_host(1);
    flight.advance_time(20);
    flight.world.start_hosts();
    // The first query registers the actuator's boot, which then outlives the airframe's.
    flight.execute_command(ReleaseCargo);
    assert_eq!(query_after_replacement(&mut flight, &[AIRFRAME_HOST]), Unknown);
}

#[test]
fn p2_effect_starts_although_the_replica_beside_its_actuator_has_never_replied() {
    let mut flight = Flight::new(World::new(0, SEPARATE_HOST.0, SEPARATE_HOST.1));
    (flight.world.actuator_host, flight.expiry_probability) = (1, 1.0);
    cut_links(&mut flight.world, [1]);
    flight.world.start_hosts();
    flight.advance_time(1600);
    assert!(matches!(flight.execute_command(ReleaseCargo), Executed { .. }));
}

/// An expected failure: see journal/bug-104-evicted-execution-stays-unknown.md.
#[test]
#[should_panic = "the command is unknown"]
fn p2_command_in_flight_is_denied_after_a_power_cut_of_every_host() {
    let mut flight = start_flight(0, SEPARATE_HOST);
    flight.execute_command(ReleaseCargo);
    flight.world.list_hosts().into_iter().for_each(|host| flight.world.stop_host(host, Restart::KeptDisk));
    flight.world.start_hosts();
    flight.advance_time(300);
    assert_eq!(query_lost_actuation(&mut flight), NotExecuted, "the command is unknown");
}

/// An expected failure: see journal/bug-150-two-hosts-wait-for-replica.md.
#[test]
#[should_panic = "the effect is not reported"]
fn p2_effect_is_reported_on_two_machines_with_one_down() {
    let mut flight = start_flight(0, TWO_HOSTS_ONE_LANE);
    flight.world.stop_host(1, Restart::KeptDisk);
    assert!(matches!(flight.execute_command(ReleaseCargo), Executed { .. }), "the effect is not reported");
}

#[test]
fn p2_effect_is_reported_once_the_only_replica_returns() {
    for restart in [Restart::KeptDisk, Restart::EmptyDisk] {
        let mut flight = start_flight(0, TWO_HOSTS_ONE_LANE);
        flight.world.stop_host(1, restart);
        assert_eq!((flight.execute_command(ReleaseCargo), get_levels(&flight).1), (InProgress, 1));
        flight.advance_time(10_000);
        flight.world.start_hosts();
        flight.advance_until(Flight::is_idle);
        assert_eq!((flight.count_releases(), get_levels(&flight).1), (1, 1));
    }
}
