//! A journal that lacks later changes.

use std::collections::BTreeMap;

use gerrow_api::changes::{ChangeState, HostState};
use gerrow_configuration::Configuration;
use gerrow_record::{Process, TailNumbers};

use super::world::{GATEWAY_HOST, World, create_apply};
use crate::{Change, Coordinator, Records, Settings, Submission};

fn complete_change(world: &mut World, id: &str, change: Change) {
    world.submit_change(id, change).unwrap();
    world.finish_changes();
}

#[test]
fn p2_drain_of_silent_hosts_adds_no_flying_aircraft_again() {
    let mut world = World::new(1, 12);
    complete_change(&mut world, "grow", Change::AddAircraft);
    complete_change(&mut world, "retire", Change::RetireAircraft { aircraft: 0 });
    let flying = std::mem::take(&mut world.journal).configurations[&1].clone();
    let airframe_host = flying.get_slot(Process::AIRFRAME).host_index;
    let silent_hosts = Vec::from_iter(flying.list_hosts().into_iter().filter(|&index| index != airframe_host));
    world.hosts.installed.retain(|(host_index, aircraft), _| *aircraft == 0 || silent_hosts.contains(host_index));
    world.hosts.down.extend(&silent_hosts);
    world.restart_coordinator(1000);
    world.run_for(1);
    for host_index in silent_hosts {
        world.submit_change(&format!("drain-{host_index}"), Change::Drain { host_index }).unwrap();
    }
    world.submit_change("add", Change::AddAircraft).unwrap();
    world.run_for(30);
    assert_eq!(world.coordinator.get_configurations().get(&1).map(|added| added.version), None);
    world.hosts.down.pop_first();
    world.run_for(30);
    assert_eq!(world.coordinator.get_progress("add").unwrap().state, ChangeState::Completed);
    assert_eq!(world.coordinator.get_configurations()[&1], flying);
}

#[test]
fn earlier_index_of_a_renewed_host_is_removed_if_it_is_learned_last() {
    let mut world = World::new(2, 6);
    let mut configurations = world.coordinator.get_configurations().clone();
    for (aircraft, host_index) in [(0, 8), (1, 7)] {
        let newer = configurations.get_mut(&aircraft).unwrap();
        let mut identity = newer.hosts[&0].clone();
        (identity.index, identity.name, newer.version) = (host_index, "renewed".into(), 1);
        newer.move_slot(Process::CHANNELS[0], &identity, 0).unwrap();
        world.coordinator.handle_report(GATEWAY_HOST, Vec::new(), vec![newer.clone()], 0);
    }
    let hosts = &world.coordinator.get_inventory().hosts;
    assert_eq!([7, 8].map(|index| hosts[&index].state), [HostState::Removed, HostState::Active]);
}

#[test]
fn last_gateway_accepts_the_retirement_of_aircraft_that_it_had_added_and_transferred() {
    let mut world = World::new(1, 6);
    complete_change(&mut world, "grow", create_apply(3, 0..6));
    for aircraft in 1..3 {
        complete_change(&mut world, &format!("retire-{aircraft}"), Change::RetireAircraft { aircraft });
    }
    // The world has one gateway, so no transfer can give the configurations another index.
    let configurations = world.hosts.installed.values_mut().chain(world.delivered.values_mut());
    configurations.filter(|own| own.aircraft > 0).for_each(|own: &mut Configuration| own.gateway_index = 1);
    world.journal = Records::default();
    world.restart_coordinator(1000);
    world.run_for(1);
    let mut change = create_apply(3, 0..6);
    let Change::Apply { fleet, .. } = &mut change else { unreachable!() };
    fleet.retired_aircraft = vec![1, 2];
    assert_eq!(world.coordinator.plan_change(&change).unwrap().steps.len(), 0);
}

#[test]
fn only_the_owner_refuses_the_replacement_of_two_replicas() {
    let world = World::new(1, 8);
    let mut change = create_apply(1, 0..8);
    let Change::Apply { fleet, .. } = &mut change else { unreachable!() };
    fleet.gateways.push(["fc0", "fc6", "fc7"].map(String::from).into());
    let create_coordinator = |gateway_index| {
        let gateway_hosts = vec![vec![GATEWAY_HOST], vec![0, 1, 2]];
        let settings = Settings { gateway_index, gateway_hosts, max_aircraft_count: 9, ..Settings::default() };
        let base = world.coordinator.get_configurations().values().cloned().collect();
        Coordinator::new(settings, world.coordinator.get_inventory().clone(), base, Records::default(), 1000)
    };
    let error = create_coordinator(1).plan_change(&change).unwrap_err().to_string();
    assert!(error.contains("one of three replicas at a time"), "{error}");
    let mut restored = create_coordinator(0);
    restored.submit_change(&change, Submission { id: "apply".into(), ..Submission::default() }).unwrap();
    assert_eq!(restored.list_gateway_hosts(1), [0, 6, 7]);
    // Any version that the owner has signed must outrank this order of the replicas.
    assert_eq!(restored.get_inventory().gateway_replicas[&1].version, 0);
}

#[test]
fn unused_host_that_answers_with_a_renewed_key_file_is_removed() {
    let mut world = World::new(1, 7);
    for host_index in [0, 6] {
        let mut identity = world.coordinator.get_inventory().hosts[&host_index].identity.clone();
        identity.index += 10;
        world.coordinator.handle_other_identity(host_index, &identity);
    }
    world.run_for(1);
    let inventory = world.journal.inventory.unwrap();
    assert_eq!(["fc0", "fc6"].map(|name| inventory.find_host(name).is_some()), [true, false]);
}

/// Restarts the coordinator on `snapshot`, as a single gateway does on a stale disk.
fn start_on_snapshot(world: &mut World, snapshot: Records) {
    world.journal = snapshot;
    world.restart_coordinator(1000);
}

#[test]
fn stale_journal_resumes_no_cancelled_change() {
    let mut world = World::new(1, 6);
    world.hosts.down.insert(1);
    world.submit_change("keys", Change::RotateKeys).unwrap();
    let snapshot = world.journal.clone();
    world.coordinator.cancel_change("keys").unwrap();
    world.run_for(3);
    world.hosts.down.clear();
    start_on_snapshot(&mut world, snapshot);
    world.finish_changes();
    assert_eq!(world.coordinator.get_progress("keys").unwrap().state, ChangeState::Cancelled);
    assert_eq!(world.coordinator.get_configurations()[&0].get_key_epochs(), (0, None));
}

#[test]
fn removal_of_a_host_waits_for_no_unreachable_aircraft_and_reaches_it_later() {
    let mut world = World::new(1, 7);
    world.hosts.down.extend(0..6);
    world.submit_change("remove", create_apply(1, 0..6)).unwrap();
    world.run_for(3);
    assert_eq!(world.coordinator.get_progress("remove").unwrap().state, ChangeState::Completed);
    world.hosts.down.clear();
    world.finish_changes();
    start_on_snapshot(&mut world, Records::default());
    assert!(!world.coordinator.has_surveyed_revocations());
    world.run_for(1);
    assert!(world.coordinator.has_surveyed_revocations());
    assert_eq!(world.coordinator.get_inventory().hosts[&6].state, HostState::Removed);
}

#[test]
#[should_panic(expected = "bug 974: the removed tail number resolves")]
fn stale_journal_that_reaches_no_host_resolves_no_removed_tail_number() {
    let mut world = World::new(1, 6);
    let tail_numbers = TailNumbers::try_from(BTreeMap::from([(0, "N2A".parse().unwrap())])).unwrap();
    world.coordinator.set_tail_numbers(&tail_numbers);
    world.run_for(1);
    let snapshot = world.journal.clone();
    complete_change(&mut world, "remove", create_apply(1, 0..6));
    world.hosts.down.extend((0..6).chain([GATEWAY_HOST, GATEWAY_HOST + 1]));
    start_on_snapshot(&mut world, snapshot);
    world.run_for(5);
    let is_stale = world.coordinator.get_inventory().tail_numbers == Some(tail_numbers);
    assert!(!(is_stale && world.coordinator.has_surveyed_revocations()), "bug 974: the removed tail number resolves");
}

#[test]
fn rotation_that_a_stale_journal_has_planned_gives_unused_keys() {
    let mut world = World::new(1, 6);
    complete_change(&mut world, "lost", Change::RotateKeys);
    start_on_snapshot(&mut world, Records::default());
    complete_change(&mut world, "keys", Change::RotateKeys);
    assert_eq!(world.coordinator.get_configurations()[&0].get_key_epochs(), (2, None));
}

#[test]
fn stale_journal_completes_no_unparking_without_the_hosts() {
    let mut world = World::new(1, 6);
    complete_change(&mut world, "lost", Change::Park { aircraft: 0, is_parked: true });
    world.hosts.down.extend((0..6).chain([GATEWAY_HOST, GATEWAY_HOST + 1]));
    start_on_snapshot(&mut world, Records::default());
    world.submit_change("undo", Change::Park { aircraft: 0, is_parked: false }).unwrap();
    world.run_for(3);
    assert_eq!(world.coordinator.get_progress("undo").unwrap().state, ChangeState::Running);
    world.hosts.down.clear();
    world.finish_changes();
    assert_eq!(world.coordinator.describe_fleet().parked_aircraft.len(), 0);
}

#[test]
#[should_panic(expected = "bug 1590: the drained host still runs processes")]
fn drain_that_a_stale_journal_has_planned_empties_its_host() {
    let mut world = World::new(1, 7);
    complete_change(&mut world, "lost", Change::Drain { host_index: 0 });
    assert!(world.is_host_used(6));
    start_on_snapshot(&mut world, Records::default());
    complete_change(&mut world, "drain", Change::Drain { host_index: 6 });
    assert!(!world.is_host_used(6), "bug 1590: the drained host still runs processes");
}

/// Bug 1645.
#[test]
fn journal_has_no_task_for_the_revocations() {
    let mut world = World::new(1, 7);
    world.hosts.down.extend(0..6);
    world.submit_change("remove", create_apply(1, 0..6)).unwrap();
    for tick_index in 0..200 {
        world.hosts.down.retain(|_| tick_index < 100);
        world.run_tick(usize::MAX);
        assert!(world.journal.queues.values().all(|queue| queue.tasks.is_empty() && queue.open_step.is_none()));
    }
    assert!(world.hosts.installed[&(0, 0)].revocations.removed_host_indexes.contains(&6));
}
