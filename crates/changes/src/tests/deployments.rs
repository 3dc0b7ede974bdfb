use gerrow_api::changes::{BuildDescription, ChangeState, Deployment, DeploymentTarget};
use gerrow_configuration::{Configuration, FileHash, Release, Rollout};
use gerrow_record::{LawHash, Process, ProcessSet};

use super::world::World;
use crate::Change;
use crate::placement::REDUNDANT_GROUPS;

fn create_release(number: u8, law_hash: u32) -> Release {
    Release { file_hash: FileHash([number; 32]), law_hash: LawHash(law_hash) }
}

fn create_change(target: DeploymentTarget, aircraft: &[u32]) -> Change {
    Change::Deploy(Deployment { target, aircraft: aircraft.into(), observation_ms: 100, may_interrupt: false }.into())
}

fn create_deployment(Release { file_hash, law_hash }: Release, aircraft: &[u32]) -> Change {
    let build = BuildDescription { law: String::new(), law_hash: law_hash.0, interface_hash: String::new() };
    create_change(DeploymentTarget::Release { file_hash: file_hash.to_string(), build }, aircraft)
}

fn assert_releases(world: &World, expected: &[Option<Release>]) {
    let rollouts = world.coordinator.get_configurations().values().map(|current| current.rollout);
    let releases = rollouts.map(|Rollout { current, outdated, .. }| outdated.is_empty().then_some(current).unwrap());
    assert_eq!(Vec::from_iter(releases), expected);
}

/// Returns the processes that each version has restarted.
fn list_restarts(world: &World) -> Vec<ProcessSet> {
    let select_restarted = |next: &Configuration| {
        next.topology.iter_onboard().filter(|&process| next.get_slot(process).slot_version == next.version).collect()
    };
    world.delivered.values().map(select_restarted).filter(|restarted: &ProcessSet| !restarted.is_empty()).collect()
}

#[test]
fn p4_rollout_and_rollback_take_one_spare_at_a_time_and_resume_after_each_crash() {
    let (mut world, [first, second]) = (World::new(2, 6), [1, 2].map(|number| create_release(number, 0)));
    let rollback = create_change(DeploymentTarget::Predecessor { file_hash: second.file_hash.to_string() }, &[]);
    for (id, change, expected) in [
        ("first", create_deployment(first, &[1]), [None, Some(first)]),
        ("second", create_deployment(second, &[]), [Some(second); 2]),
        ("back", rollback.clone(), [None, Some(first)]),
        ("again", rollback, [None, Some(first)]),
    ] {
        world.submit_change(id, change).unwrap();
        for tick_count in 0..20 {
            (0..tick_count).for_each(|_| world.run_tick(usize::MAX));
            world.restart_coordinator(0);
        }
        world.finish_changes();
        assert_releases(&world, &expected);
    }
    let restarts = list_restarts(&world);
    assert_eq!(restarts.iter().map(|restarted| restarted.count_members()).sum::<u32>(), 5 * 14);
    assert!(
        restarts
            .iter()
            .all(|&restarted| REDUNDANT_GROUPS.iter().all(|&group| (restarted & group).count_members() <= 1))
    );
}

#[test]
fn p1_broken_release_reaches_one_channel_of_each_aircraft_and_is_reversed() {
    let (mut world, [working, broken]) = (World::new(3, 6), [1, 2].map(|number| create_release(number, 0)));
    world.hosts.broken_release = Some(broken);
    for (id, release) in [("working", working), ("broken", broken)] {
        world.submit_change(id, create_deployment(release, &[])).unwrap();
        world.finish_changes();
    }
    assert_releases(&world, &[Some(working); 3]);
    assert_eq!(world.coordinator.get_progress("broken").unwrap().state, ChangeState::Failed);
    for next in world.delivered.values() {
        assert!(
            Process::CHANNELS.iter().filter(|&&channel| next.rollout.get_release(channel) == Some(broken)).count() <= 1
        );
    }
}

#[test]
fn rollback_installs_no_release_that_was_withdrawn_or_has_failed() {
    let [first, second] = [1, 2].map(|number| create_release(number, 0));
    let create_rollback =
        |own: Release| create_change(DeploymentTarget::Predecessor { file_hash: own.file_hash.to_string() }, &[]);
    for broken_release in [None, Some(second)] {
        let mut world = World::new(1, 6);
        world.hosts.broken_release = broken_release;
        world.submit_change("first", create_deployment(first, &[])).unwrap();
        for round in 0..2 {
            for (id, change) in [("second", create_deployment(second, &[])), ("back", create_rollback(second))] {
                world.finish_changes();
                world.submit_change(&format!("{id}-{round}"), change).unwrap();
            }
            world.finish_changes();
            assert_releases(&world, &[Some(first)]);
            let error = world.submit_change("further", create_rollback(first)).unwrap_err();
            assert!(error.to_string().contains("predecessor is unknown"), "{error}");
        }
    }
}

#[test]
fn dead_host_delays_a_deployment_and_does_not_fail_it() {
    let (mut world, release) = (World::new(1, 6), create_release(1, 0));
    world.submit_change("build", create_deployment(release, &[])).unwrap();
    while list_restarts(&world).is_empty() {
        world.run_tick(usize::MAX);
    }
    world.hosts.down.insert(0);
    world.run_for(30);
    world.hosts.down.clear();
    world.finish_changes();
    assert_releases(&world, &[Some(release)]);
}

#[test]
fn p1_law_changes_in_one_step_of_one_parked_aircraft() {
    let (mut world, release) = (World::new(2, 6), create_release(1, 7));
    for (aircraft, expected) in [(&[][..], "one aircraft at a time"), (&[1], "gerrow park"), (&[2], "unknown")] {
        let error = world.submit_change("law", create_deployment(release, aircraft)).unwrap_err().to_string();
        assert!(error.contains(expected), "{error}");
    }
    for (id, change) in
        [("park", Change::Park { aircraft: 1, is_parked: true }), ("law", create_deployment(release, &[1]))]
    {
        world.submit_change(id, change).unwrap();
        world.finish_changes();
    }
    assert_releases(&world, &[None, Some(release)]);
    assert_eq!(Vec::from_iter(list_restarts(&world).iter().map(|restarted| restarted.count_members())), [14]);
}

#[test]
fn controller_that_catches_up_for_minutes_fails_no_deployment_and_moves_once() {
    let release = create_release(1, 0);
    for (change, expected_count) in [(create_deployment(release, &[]), 0), (Change::Drain { host_index: 3 }, 2)] {
        let mut world = World::new(1, 8);
        world.hosts.are_controllers_catching_up = true;
        world.submit_change("change", change).unwrap();
        world.run_for(300);
        world.hosts.are_controllers_catching_up = false;
        world.finish_changes();
        let progress = world.coordinator.get_progress("change").unwrap();
        assert_eq!((progress.state, progress.moved_process_count), (ChangeState::Completed, expected_count));
        let restarts = list_restarts(&world);
        assert_eq!(restarts.iter().filter(|restarted| restarted.has_any(Process::CONTROLLERS[0])).count(), 1);
    }
}

#[test]
fn rollback_is_refused_while_its_release_is_being_deployed() {
    let (mut world, release) = (World::new(1, 6), create_release(1, 0));
    let rollback = create_change(DeploymentTarget::Predecessor { file_hash: release.file_hash.to_string() }, &[]);
    world.hosts.down.insert(0);
    world.submit_change("build", create_deployment(release, &[])).unwrap();
    assert!(world.submit_change("back", rollback.clone()).unwrap_err().to_string().contains("--cancel build"));
    world.coordinator.cancel_change("build").unwrap();
    world.hosts.down.clear();
    world.submit_change("back", rollback).unwrap();
    world.finish_changes();
    assert_releases(&world, &[None]);
}

#[test]
fn deployment_is_refused_while_one_of_another_release_waits() {
    // After two ticks the first deployment has named its release.
    for tick_count in [0, 2] {
        let mut world = World::new(1, 6);
        world.hosts.down.extend((tick_count == 0).then_some(1));
        world.submit_change("next", create_deployment(create_release(1, 0), &[])).unwrap();
        (0..tick_count).for_each(|_| world.run_tick(usize::MAX));
        assert_eq!(world.coordinator.get_configurations()[&0].rollout.current.is_some(), tick_count > 0);
        let error = world.submit_change("back", create_change(DeploymentTarget::HostExecutables, &[])).unwrap_err();
        assert!(error.to_string().contains("gerrow changes --cancel next"), "{error}");
    }
}
