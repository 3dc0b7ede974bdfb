//! Seeded sequences of faults. [`Flight`] checks each answer.

use rand::Rng;
use rand::seq::IndexedRandom;

use super::*;

/// Those in which no flight is possible without a replica.
const BARRIER_PLACEMENTS: [Placement; 6] =
    [SEPARATE_HOST, FIVE_HOSTS, ([1, 2, 3], &[0]), ([1, 2, 3], &[4]), THREE_HOSTS, ([1; 3], &[1])];
const THREAD_COUNT: usize = 4;
const ACTIONS: [gerrow_record::CommandAction; 4] = [RELEASE_CARGO, RELEASE_CARGO, CUT_FUEL_VALVE, RESTART_ENGINE];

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

/// Runs `run_flight` with each physics, for each seed below `GERROW_SEED_COUNT`, or else `default_count`.
fn run_seeds(default_count: u64, placements: &[Placement], run_flight: fn(Flight)) {
    let seed_count = std::env::var("GERROW_SEED_COUNT").map_or(default_count, |count| count.parse().unwrap());
    let has_failed = |&(seed, physics_kind): &(u64, PhysicsKind)| {
        let placement = placements[seed as usize % placements.len()];
        std::panic::catch_unwind(|| run_flight(start_flight(seed, placement, physics_kind))).is_err()
    };
    let list_failures = |first_seed| {
        let seeds = (first_seed..seed_count).step_by(THREAD_COUNT);
        Vec::from_iter(seeds.flat_map(|seed| [(seed, BuiltIn), (seed, External)]).filter(has_failed))
    };
    let failures = std::thread::scope(|scope| {
        let threads: [_; THREAD_COUNT] = std::array::from_fn(|index| scope.spawn(move || list_failures(index as u64)));
        threads.map(|thread| thread.join().unwrap()).concat()
    });
    assert!(failures.is_empty(), "{failures:?} failed");
}

#[test]
fn p2_fault_of_one_machine_undoes_no_effect_and_leaves_no_outcome_unknown() {
    run_seeds(60, &BARRIER_PLACEMENTS, |mut flight| {
        let first_epoch = flight.report.as_ref().unwrap().known_epochs.first;
        let check_step = |flight: &Flight| {
            assert!(
                flight.world.get_levels().is_none_or(|(release_count, _)| release_count >= flight.count_releases())
            );
        };
        flight.execute_command(CUT_FUEL_VALVE);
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
            .rfind(|(action, status)| *action != RELEASE_CARGO && matches!(status, Executed { .. }));
        assert_eq!(flight.world.get_levels(), Some((flight.count_releases(), valve.unwrap().0 == CUT_FUEL_VALVE)));
    });
}

#[test]
fn p2_no_answer_is_wrong_under_any_faults_and_commands_execute_after_them() {
    run_seeds(96, &[&BARRIER_PLACEMENTS[..], &[TWO_HOSTS_ONE_LANE, ONE_HOST]].concat(), run_any_faults);
}

fn run_any_faults(mut flight: Flight) {
    (flight.world.loss, flight.world.server_loss) = (0.2, [0.1; 2]);
    for _ in 0..40 {
        flight.world.server.fails_effects = flight.world.random.random_bool(0.1);
        if flight.world.random.random_bool(0.15) {
            flight.world.server.discard_model();
        }
        let (hosts, world) = (flight.world.list_hosts(), &mut flight.world);
        let [host, other] = [(); 2].map(|()| *hosts.choose(&mut world.random).unwrap());
        let restart = *RESTARTS.choose(&mut world.random).unwrap();
        match world.random.random_range(0..10) {
            0 => world.back_up_disks(),
            1 => world.cuts.clear(),
            2 => world.cuts.extend([(AIRFRAME_HOST, host), (other, AIRFRAME_HOST)]),
            3 => world.stop_host(host, restart),
            4 => world.stop_hosts(restart),
            5 | 6 => {
                world.stop_host(AIRFRAME_HOST, restart);
                world.start_host(AIRFRAME_HOST);
            }
            _ => world.start_hosts(),
        }
        let max_step_count = *[10, 100, 1500].choose(&mut world.random).unwrap();
        run_load(&mut flight, max_step_count, |_| {});
    }
    (flight.world.loss, flight.world.server_loss, flight.world.server.fails_effects) = <_>::default();
    flight.world.cuts.clear();
    flight.world.start_hosts();
    flight.advance_time(11_000);
    flight.expiry_probability = 0.0;
    assert!(flight.is_idle() && matches!(flight.execute_command(RELEASE_CARGO), Executed { .. }));
    let is_release = |effect: &&gerrow_record::Sequence| flight.outcomes[effect.0 as usize - 1].0 == RELEASE_CARGO;
    let release_count = flight.world.get_effects().iter().filter(is_release).count() as u64;
    assert!(flight.world.get_levels().unwrap().0 <= release_count, "the model counts a release twice");
}

#[test]
fn p2_no_answer_is_wrong_if_each_boot_reads_and_writes_other_replicas() {
    run_seeds(60, &BARRIER_PLACEMENTS, |mut flight| {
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
