use gerrow_configuration::Configuration;
use gerrow_record::{Process, Topology};
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;

use super::world::World;
use crate::{Change, Records};

fn get_controller_hosts(configuration: &Configuration) -> [usize; 2] {
    Process::CONTROLLERS.map(|process| configuration.get_slot(process).host_index)
}

#[test]
fn p2_new_lanes_and_secrets_move_no_log_through_crashes_and_a_lost_journal() {
    for seed in 0..20 {
        let (mut world, mut random) = (World::new(4, 8), Xoshiro256PlusPlus::seed_from_u64(seed));
        world.submit_change("drain", Change::Drain { host_index: 4 }).unwrap();
        world.finish_changes();
        let expected = Vec::from_iter(world.coordinator.get_configurations().values().map(get_controller_hosts));
        let key_sets = [(0, Topology::ONE_LANE), (1, Topology::THREE_LANES), (2, Topology::THREE_LANES)];
        for (key_set, min_version) in key_sets.into_iter().zip([100, 200, 300]) {
            world.submit_change(&format!("rotate-{min_version}"), Change::RotateKeys).unwrap();
            (0..random.random_range(0..9)).for_each(|_| world.run_tick(usize::MAX));
            world.key_set = key_set;
            if random.random_bool(0.3) {
                world.journal = Records::default();
            }
            for _ in 0..5 {
                world.restart_coordinator(min_version);
                (0..random.random_range(0..4)).for_each(|_| world.run_tick(usize::MAX));
                world.run_tick(random.random_range(0..4));
            }
            world.restart_coordinator(min_version);
            world.finish_changes();
            for (current, expected) in world.coordinator.get_configurations().values().zip(&expected) {
                assert_eq!(
                    ((current.secret_id, current.topology), get_controller_hosts(current)),
                    (key_set, *expected)
                );
                let lane_hosts = current.topology.get_lanes().iter().map(|&lane| current.get_slot(lane).host_index);
                let lane_count = std::collections::BTreeSet::from_iter(lane_hosts).len();
                assert_eq!([lane_count, current.replicas.0[1].len()], [key_set.1.get_lanes().len(); 2], "seed {seed}");
            }
        }
    }
}

#[test]
fn aircraft_gets_its_new_version_without_a_minority_of_its_hosts() {
    let mut world = World::new(1, 6);
    (world.key_set.0, world.hosts.down) = (1, (0..4).collect());
    world.restart_coordinator(0);
    world.run_for(5);
    assert!(world.delivered.is_empty());
    world.hosts.down = [0].into();
    world.run_for(5);
    assert!(world.coordinator.is_idle() && (1..6).all(|index| world.hosts.installed[&(index, 0)].secret_id == 1));
    world.hosts.down.clear();
    world.finish_changes();
}
