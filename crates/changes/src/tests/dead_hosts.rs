use gerrow_api::changes::{BuildDescription, ChangeState, Deployment, DeploymentTarget};

use super::world::World;
use crate::{Balancer, Change};

/// Host 2 stops `tick_count` ticks after the submission, which covers every phase of the first steps.
#[test]
fn host_that_dies_during_a_change_is_emptied() {
    let build = BuildDescription { law: String::new(), law_hash: 0, interface_hash: String::new() };
    let target = DeploymentTarget::Release { file_hash: "11".repeat(32), build };
    let deployment = Deployment { target, aircraft: Vec::new(), observation_ms: 100, may_interrupt: false };
    for change in [Change::RotateKeys, Change::Deploy(deployment.into())] {
        for tick_count in 0..80 {
            let (mut world, mut balancer) = (World::new(1, 7), Balancer::default());
            balancer.request_moves(&mut world.coordinator, 0, &world.hosts);
            world.submit_change("change", change.clone()).unwrap();
            for tick_index in 0..30 * 50 {
                world.hosts.down.extend((tick_index >= tick_count).then_some(2));
                balancer.request_moves(&mut world.coordinator, world.hosts.now_ns, &world.hosts);
                world.run_tick(usize::MAX);
            }
            let progress = world.coordinator.get_progress("change").unwrap();
            assert!(!world.is_host_used(2), "tick_count {tick_count}: {progress:?}");
            assert_eq!(progress.state, ChangeState::Completed, "tick_count {tick_count}: {progress:?}");
        }
    }
}

#[test]
fn host_whose_drain_was_cancelled_is_emptied_when_it_dies() {
    let (mut world, mut balancer) = (World::new(1, 7), Balancer::default());
    world.submit_change("drain", Change::Drain { host_index: 2 }).unwrap();
    world.coordinator.cancel_change("drain").unwrap();
    for tick_index in 0..30 * 50 {
        world.hosts.down.extend((tick_index >= 100).then_some(2));
        assert!(tick_index > 100 || world.is_host_used(2));
        balancer.request_moves(&mut world.coordinator, world.hosts.now_ns, &world.hosts);
        world.run_tick(usize::MAX);
    }
    assert!(!world.is_host_used(2));
}

#[test]
fn drain_of_a_dead_host_causes_no_automatic_move() {
    let (mut world, mut balancer) = (World::new(1, 8), Balancer::default());
    balancer.request_moves(&mut world.coordinator, 0, &world.hosts);
    world.hosts.down.extend([2, 6, 7]);
    world.submit_change("drain", Change::Drain { host_index: 2 }).unwrap();
    for _ in 0..30 * 50 {
        balancer.request_moves(&mut world.coordinator, world.hosts.now_ns, &world.hosts);
        world.run_tick(usize::MAX);
    }
    assert!(balancer.describe_fleet(&world.coordinator).automatic_moves.is_empty());
}

#[test]
#[should_panic(expected = "bug 1646: the drain waits for the stopped spare")]
fn drain_avoids_a_stopped_spare_host() {
    let mut world = World::new(1, 8);
    world.hosts.down.insert(6);
    world.submit_change("drain", Change::Drain { host_index: 2 }).unwrap();
    world.run_for(30);
    assert!(!world.is_host_used(2), "bug 1646: the drain waits for the stopped spare");
}
