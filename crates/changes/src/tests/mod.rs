mod balancing;
mod dead_hosts;
mod deployments;
mod key_files;
mod restores;
mod world;

use std::collections::BTreeMap;

use gerrow_api::changes::ChangeState;
use gerrow_configuration::Configuration;
use gerrow_record::{Process, TailNumbers};
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;

use self::world::{GATEWAY_HOST, World, create_apply};
use crate::records::{Goal, Move, MoveCause};
use crate::{Change, Coordinator, Records, Settings, Submission};

fn move_first_channel(target: usize) -> Move {
    Move { processes: Process::CHANNELS[0].into(), source: 0, target, cause: MoveCause::Automatic }
}

#[test]
fn drain_empties_a_host_as_planned_whether_it_is_up_or_down() {
    for down in [None, Some(2)] {
        let (mut world, change) = (World::new(16, 8), Change::Drain { host_index: 2 });
        world.hosts.down.extend(down);
        let plan = world.coordinator.plan_change(&change).unwrap();
        world.submit_change("drain", change).unwrap();
        world.finish_changes();
        assert!(!world.is_host_used(2));
        assert_eq!(world.coordinator.get_progress("drain").unwrap().moved_process_count, 28);
        for step in plan.steps {
            let slot = world.coordinator.get_configurations()[&step.aircraft].get_slot(step.processes[0]);
            assert_eq!(step.target, Some(format!("fc{}", slot.host_index)));
        }
    }
}

#[test]
fn six_hosts_drain_to_five_with_the_computers_apart_and_fill_again() {
    let mut world = World::new(12, 6);
    world.submit_change("drain", Change::Drain { host_index: 0 }).unwrap();
    world.finish_changes();
    for current in world.coordinator.get_configurations().values() {
        let hosts =
            std::collections::BTreeSet::from(Process::COMPUTERS.map(|process| current.get_slot(process).host_index));
        assert_eq!(hosts.len(), 5);
    }
    world.submit_change("undrain", Change::Undrain { host_index: 0 }).unwrap();
    world.finish_changes();
    assert!(world.list_loads().iter().all(|load| load.abs_diff(28) <= 3), "{:?}", world.list_loads());
}

#[test]
fn step_waits_while_another_host_of_the_aircraft_is_down() {
    let mut world = World::new(1, 8);
    world.hosts.down.insert(1);
    world.submit_change("drain", Change::Drain { host_index: 0 }).unwrap();
    world.run_for(100);
    assert_eq!(
        world.coordinator.get_progress("drain").unwrap().waits,
        ["aircraft 0: host fc1 is unreachable: timed out"]
    );
    assert!(world.journal.configurations.is_empty());
    world.submit_change("dead", Change::Drain { host_index: 1 }).unwrap();
    world.finish_changes();
    assert!(!world.is_host_used(0) && !world.is_host_used(1));
}

/// Bug 1670.
#[test]
fn p2_running_controller_moves_only_after_the_gateway_has_read_its_log() {
    for is_down in [false, true] {
        let mut world = World::new(1, 8);
        let get_host =
            |world: &World| world.coordinator.get_configurations()[&0].get_slot(Process::CONTROLLERS[0]).host_index;
        let host_index = get_host(&world);
        world.hosts.is_fetching_records = true;
        world.hosts.down.extend(is_down.then_some(host_index));
        world.submit_change("drain", Change::Drain { host_index }).unwrap();
        world.run_for(100);
        assert_eq!(get_host(&world) != host_index, is_down);
        world.hosts.is_fetching_records = false;
        world.finish_changes();
        assert_ne!(get_host(&world), host_index);
    }
}

#[test]
fn processes_return_if_their_new_host_dies_after_the_fence() {
    let mut world = World::new(1, 8);
    world.coordinator.request_move(0, move_first_channel(7)).unwrap();
    while world.journal.configurations.is_empty() {
        world.run_tick(usize::MAX);
    }
    world.hosts.down.insert(7);
    world.finish_changes();
    let slot = world.coordinator.get_configurations()[&0].get_slot(Process::CHANNELS[0]);
    assert_eq!((slot.host_index, slot.slot_version), (0, 2));
}

/// An old channel and sensor that still run, and reach only some of their peers, can cost every frame.
#[test]
fn old_host_stops_before_the_others_fence_it_on_a_long_link() {
    let mut world = World::new(1, 8);
    world.exchange_delays_ns =
        (0..8).map(|index| (index, if index == 0 { 2_400_000_000 } else { 1_200_000_000 })).collect();
    world.restart_coordinator(0);
    world.coordinator.request_move(0, move_first_channel(7)).unwrap();
    let mut order = Vec::new();
    for _ in 0..1000 {
        world.run_tick(usize::MAX);
        let has_moved = |index: &usize| world.hosts.installed.get(&(*index, 0)).is_some_and(|own| own.version > 0);
        order.extend(Vec::from_iter((0..8).filter(has_moved).filter(|index| !order.contains(index))));
    }
    assert_eq!(order, [0, 1, 2, 3, 4, 5, 7]);
}

#[test]
fn change_is_refused_while_an_earlier_one_waits_to_undo_it() {
    let park = |is_parked| Change::Park { aircraft: 0, is_parked };
    for (earlier, later) in
        [(park(true), park(false)), (Change::Drain { host_index: 0 }, Change::Undrain { host_index: 0 })]
    {
        let mut world = World::new(1, 8);
        world.hosts.down.insert(1);
        world.submit_change("earlier", earlier).unwrap();
        let error = world.submit_change("later", later.clone()).unwrap_err().to_string();
        assert!(error.contains("gerrow changes --cancel earlier"), "{error}");
        world.coordinator.cancel_change("earlier").unwrap();
        world.submit_change("later", later).unwrap();
    }
}

#[test]
fn added_hosts_get_their_share_and_a_replaced_one_moves_nothing_else() {
    let count_moves = |world: &World, change| {
        let plan = world.coordinator.plan_change(&change).unwrap();
        plan.steps.iter().map(|step| step.processes.len()).sum::<usize>()
    };
    let world = World::new(4000, 200);
    assert_eq!(count_moves(&world, create_apply(4000, 0..200)), 0);
    assert_eq!(count_moves(&world, create_apply(4000, 1..201)), 280);
    assert!(count_moves(&world, create_apply(4000, 0..202)).abs_diff(2 * 277) <= 6);
}

#[test]
fn rotation_gives_every_slot_new_keys_and_restarts_none() {
    let mut world = World::new(3, 6);
    world.submit_change("keys", Change::RotateKeys).unwrap();
    world.finish_changes();
    for current in world.coordinator.get_configurations().values() {
        let mut slots = current.topology.iter_onboard().map(|process| current.get_slot(process));
        assert!(current.get_key_epochs() == (1, None) && slots.all(|slot| slot.slot_version == 0));
    }
}

#[test]
fn aircraft_is_retired_once_its_commands_have_ended() {
    let mut world = World::new(2, 6);
    world.hosts.has_open_commands = true;
    world.submit_change("add", Change::AddAircraft).unwrap();
    world.submit_change("retire", Change::RetireAircraft { aircraft: 0 }).unwrap();
    world.run_for(10);
    assert_eq!(world.list_loads().iter().sum::<usize>(), 3 * 14);
    world.hosts.has_open_commands = false;
    world.finish_changes();
    assert_eq!(world.list_loads().iter().sum::<usize>(), 2 * 14);
}

#[test]
fn refused_change_names_its_cause_and_stores_nothing() {
    let mut world = World::new(6, 6);
    for (change, expected) in [
        (create_apply(6, 0..2), "no host can take its processes"),
        (create_apply(5, 0..6), "retired_aircraft"),
        (Change::RetireAircraft { aircraft: 6 }, "the fleet has 6"),
        (Change::Drain { host_index: 6 }, "no host with index 6"),
    ] {
        let error = world.submit_change("a", change).unwrap_err().to_string();
        assert!(error.contains(expected), "{error}");
    }
    let stale = Submission { id: "a".into(), revision: Some(7), ..Submission::default() };
    assert!(world.coordinator.submit_change(&Change::RotateKeys, stale).unwrap_err().to_string().contains("stale"));
    assert!(world.coordinator.request_move(0, move_first_channel(1)).is_err());
    world.run_for(1);
    assert_eq!(world.journal, Records::default());
}

#[test]
fn removed_host_cannot_return_with_its_old_keys() {
    let mut world = World::new(4, 7);
    world.submit_change("remove", create_apply(4, 1..7)).unwrap();
    world.finish_changes();
    assert!(world.submit_change("add", create_apply(4, 0..7)).unwrap_err().to_string().contains("new key file"));
}

#[test]
fn cancelled_change_takes_no_further_step() {
    let mut world = World::new(1, 8);
    let base = world.coordinator.get_configurations()[&0].clone();
    world.hosts.down.insert(1);
    world.submit_change("keys", Change::RotateKeys).unwrap();
    world.coordinator.cancel_change("keys").unwrap();
    world.hosts.down.clear();
    world.finish_changes();
    assert_eq!(world.coordinator.get_progress("keys").unwrap().state, ChangeState::Cancelled);
    let stored = world.journal.configurations[&0].clone();
    assert_eq!((stored.version, stored.revocations.cancellation_count), (1, 1));
    assert_eq!(Configuration { version: 0, revocations: Default::default(), ..stored }, base);
}

#[test]
fn empty_journal_continues_from_the_hosts() {
    let mut world = World::new(8, 7);
    world.submit_change("grow", create_apply(8, 0..9)).unwrap();
    world.finish_changes();
    let expected = std::mem::take(&mut world.journal).configurations;
    world.restart_coordinator(1000);
    world.finish_changes();
    assert_eq!(world.journal.configurations, expected);
    assert_eq!(world.list_loads().len(), 9);
}

#[test]
fn p2_aircraft_that_flies_is_not_added_again() {
    for gateway_index in [0, 1] {
        let mut world = World::new(1, 12);
        world.submit_change("grow", Change::AddAircraft).unwrap();
        world.finish_changes();
        world.submit_change("retire", Change::RetireAircraft { aircraft: 0 }).unwrap();
        world.finish_changes();
        let flying = Configuration { gateway_index, ..std::mem::take(&mut world.journal).configurations[&1].clone() };
        world.delivered.insert((1, flying.version), flying.clone());
        // Only the hosts that run the aircraft know it, and a new placement would be on the others.
        world
            .hosts
            .installed
            .retain(|&(host_index, aircraft), _| aircraft == 0 || flying.hosts.contains_key(&host_index));
        world.hosts.installed.retain(|&key, _| key != (flying.get_slot(Process::AIRFRAME).host_index, 1));
        world.hosts.installed.values_mut().filter(|own| own.aircraft == 1).for_each(|own| *own = flying.clone());
        world.restart_coordinator(1000);
        world.run_for(1);
        world.submit_change("add", Change::AddAircraft).unwrap();
        world.run_for(30);
        assert!(world.coordinator.is_idle());
        assert_eq!(world.coordinator.get_configurations()[&1], flying, "gateway_index {gateway_index}");
    }
}

#[test]
fn p2_addition_waits_while_the_silent_hosts_could_run_the_aircraft() {
    let mut world = World::new(1, 12);
    world.submit_change("grow", Change::AddAircraft).unwrap();
    world.finish_changes();
    world.submit_change("retire", Change::RetireAircraft { aircraft: 0 }).unwrap();
    world.finish_changes();
    let flying = std::mem::take(&mut world.journal).configurations[&1].clone();
    let airframe_host = flying.get_slot(Process::AIRFRAME).host_index;
    let silent_hosts = Vec::from_iter(flying.list_hosts().into_iter().filter(|&index| index != airframe_host));
    world.hosts.installed.retain(|(host_index, aircraft), _| *aircraft == 0 || silent_hosts.contains(host_index));
    world.hosts.down.extend(silent_hosts);
    world.restart_coordinator(1000);
    world.run_for(1);
    world.submit_change("add", Change::AddAircraft).unwrap();
    world.run_for(30);
    assert_eq!(world.coordinator.get_configurations().get(&1), None);
    let waits = world.coordinator.get_progress("add").unwrap().waits;
    assert!(waits[0].contains("could already run it"), "{waits:?}");
    world.hosts.down.pop_first();
    world.run_for(30);
    assert!(world.coordinator.is_idle());
    assert_eq!(world.coordinator.get_configurations()[&1], flying);
}

#[test]
fn addition_waits_for_no_removed_host_and_for_no_minority_of_a_placement() {
    let mut world = World::new(1, 12);
    world.hosts.down.extend(0..4);
    world.submit_change("add", Change::AddAircraft).unwrap();
    world.run_for(30);
    assert!(!world.coordinator.is_idle());
    world.submit_change("remove", create_apply(2, 1..12)).unwrap();
    world.run_for(30);
    assert_eq!(world.coordinator.get_progress("add").unwrap().state, ChangeState::Completed);
}

#[test]
fn apply_is_refused_while_a_transfer_to_a_gateway_that_it_lacks_waits() {
    let mut world = World::new(1, 6);
    world.hosts.down.insert(0);
    world.submit_change("transfer", Change::Park { aircraft: 0, is_parked: true }).unwrap();
    // The world has one gateway, so the planner would refuse this goal.
    world.journal.queues.get_mut(&0).unwrap().tasks[0].goal = Goal::Transfer { gateway_index: 1 };
    world.restart_coordinator(0);
    let error = world.submit_change("remove", create_apply(1, 0..6)).unwrap_err();
    assert!(error.to_string().contains("gerrow changes --cancel transfer"), "{error}");
    world.coordinator.cancel_change("transfer").unwrap();
    world.submit_change("remove", create_apply(1, 0..6)).unwrap();
}

#[test]
fn aircraft_whose_addition_waits_cannot_be_parked() {
    let (mut world, park) = (World::new(1, 6), Change::Park { aircraft: 1, is_parked: true });
    world.hosts.down.insert(0);
    world.submit_change("add", Change::AddAircraft).unwrap();
    let error = world.submit_change("park", park.clone()).unwrap_err();
    assert!(error.to_string().contains("still being added"), "{error}");
    world.hosts.down.clear();
    world.finish_changes();
    assert_eq!(world.submit_change("park", park).unwrap().aircraft_count, 1);
}

#[test]
fn overview_omits_the_last_state_of_an_aircraft_that_has_left() {
    let mut world = World::new(1, 6);
    world.submit_change("park", Change::Park { aircraft: 0, is_parked: true }).unwrap();
    world.finish_changes();
    assert_eq!(world.coordinator.describe_fleet().parked_aircraft.len(), 1);
    world.journal.inventory.as_mut().unwrap().gateway_indexes.insert(0, 1);
    world.restart_coordinator(0);
    assert_eq!(world.coordinator.describe_fleet().parked_aircraft.len(), 0);
}

#[test]
fn host_that_was_renewed_since_the_backup_replaces_its_earlier_entry() {
    let mut world = World::new(4, 6);
    let Change::Apply { fleet, mut added_hosts, healthy_replicas } = create_apply(4, 0..6) else { unreachable!() };
    added_hosts[0].index = 6;
    for (id, change) in
        [("remove", create_apply(4, 1..6)), ("renew", Change::Apply { fleet, added_hosts, healthy_replicas })]
    {
        world.submit_change(id, change).unwrap();
        world.finish_changes();
    }
    world.journal = Records::default();
    world.restart_coordinator(1000);
    world.finish_changes();
    assert_eq!(world.coordinator.get_inventory().find_host("fc0").unwrap().identity.index, 6);
}

#[test]
fn restored_gateway_accepts_the_retirement_of_an_aircraft_that_a_later_gateway_has_added() {
    let world = World::new(1, 6);
    let settings =
        Settings { gateway_hosts: vec![vec![GATEWAY_HOST]; 2], max_aircraft_count: 9, ..Settings::default() };
    let base = world.coordinator.get_configurations().values().cloned().collect();
    let coordinator =
        Coordinator::new(settings, world.coordinator.get_inventory().clone(), base, Records::default(), 0);
    let mut change = create_apply(2, 0..6);
    let Change::Apply { fleet, .. } = &mut change else { unreachable!() };
    (fleet.gateways, fleet.retired_aircraft) = (vec![fleet.gateways[0].clone(); 2], vec![1]);
    assert_eq!(coordinator.plan_change(&change).unwrap().steps.len(), 0);
}

#[test]
fn only_a_fleet_file_that_may_be_newer_than_the_journal_drops_a_tail_number() {
    let create_names = |holder: Option<u32>| {
        let entries = BTreeMap::from_iter(holder.map(|aircraft| (aircraft, "N2A".parse().unwrap())));
        TailNumbers::try_from(entries).unwrap()
    };
    let mut world = World::new(3, 6);
    for (index, holder) in [Some(0), None, Some(1)].into_iter().enumerate() {
        let mut change = create_apply(3, 0..6);
        let Change::Apply { fleet, .. } = &mut change else { unreachable!() };
        fleet.tail_numbers = create_names(holder);
        world.submit_change(&index.to_string(), change).unwrap();
    }
    for (file_holder, expected) in [(0, Some(1)), (1, Some(1)), (2, None)] {
        world.coordinator.compare_tail_numbers(&create_names(Some(file_holder)));
        assert_eq!(world.coordinator.get_inventory().tail_numbers, Some(create_names(expected)), "{file_holder}");
    }
}

#[test]
fn added_host_with_an_empty_disk_gets_its_configurations_again() {
    let mut world = World::new(8, 7);
    world.submit_change("grow", create_apply(8, 0..8)).unwrap();
    world.finish_changes();
    world.hosts.installed.retain(|&(host_index, _), _| host_index != 7);
    world.finish_changes();
    assert!(world.is_host_used(7));
}

#[test]
fn changes_complete_after_crashes_of_the_coordinator_and_of_hosts() {
    for seed in 0..200 {
        let (mut world, mut random) = (World::new(6, 8), Xoshiro256PlusPlus::seed_from_u64(seed));
        let changes = [
            Change::Drain { host_index: 3 },
            Change::RotateKeys,
            create_apply(7, 1..11),
            Change::RetireAircraft { aircraft: 2 },
        ];
        for (index, change) in changes.into_iter().enumerate() {
            world.submit_change(&index.to_string(), change).unwrap();
            for _ in 0..random.random_range(0..200) {
                match random.random_range(0..40) {
                    0 => world.hosts.down = [random.random_range(0..22)].into(),
                    1 => world.run_for(4),
                    2..5 => {
                        world.run_tick(random.random_range(0..4));
                        world.restart_coordinator(0);
                    }
                    _ => world.run_tick(usize::MAX),
                }
            }
        }
        world.hosts.down = [0, 3].into_iter().take(seed as usize % 2).collect();
        world.finish_changes();
        assert!(!world.is_host_used(0) && !world.is_host_used(3), "seed {seed}");
        assert_eq!(world.list_loads().iter().sum::<usize>(), 6 * 14, "seed {seed}");
    }
}
