//! The balancer's choice of targets in fleets with one spare host.

use gerrow_protocol::lateness::LatenessSample;
use gerrow_record::{Process, ProcessSet};

use super::world::World;
use crate::placement::select_processes;
use crate::{Balancer, FleetView, Inventory};

const HOST_COUNT: usize = 7;
const TICK_COUNT: u64 = 30 * 50;

/// A gateway's view of a [`World`], with the lanes' samples.
struct SampledView<'a> {
    world_view: &'a dyn FleetView,
    samples: Vec<[Option<LatenessSample>; 3]>,
}

impl FleetView for SampledView<'_> {
    fn get_heartbeat_ns(&self, aircraft: u32, process: Process) -> Option<i64> {
        self.world_view.get_heartbeat_ns(aircraft, process)
    }

    fn get_lateness_samples(&self, aircraft: u32) -> [Option<LatenessSample>; 3] {
        self.samples[aircraft as usize]
    }

    fn has_open_commands(&self, _: u32) -> bool {
        false
    }
}

/// A round trip to host `slow_index` is 10 ms late. Host `dead_index` stops after 1 s.
fn run_balancer(aircraft_count: u32, slow_index: Option<usize>, dead_index: Option<usize>) -> World {
    run_world(World::new(aircraft_count, HOST_COUNT), slow_index, dead_index, select_rotating_probe)
}

fn select_rotating_probe(tick_index: u64, _aircraft: u32, lane_index: usize) -> (u64, Process) {
    let subjects = [Process::LANES, [Process::CARGO, Process::ENGINE, Process::FUEL]].concat();
    (tick_index / 10, subjects[((tick_index / 10) as usize + lane_index) % subjects.len()])
}

/// `select_probe` maps a tick index, an aircraft and a lane index to the counter and the subject of that lane's sample.
fn run_world(
    mut world: World,
    slow_index: Option<usize>,
    dead_index: Option<usize>,
    select_probe: impl Fn(u64, u32, usize) -> (u64, Process),
) -> World {
    let mut balancer = Balancer::default();
    for tick_index in 0..TICK_COUNT {
        world.hosts.down.extend(dead_index.filter(|_| tick_index >= 50));
        let samples = world.coordinator.get_configurations().values().map(|current| {
            [0, 1, 2].map(|lane_index| {
                let (counter, subject) = select_probe(tick_index, current.aircraft, lane_index);
                let lateness_ms = if Some(current.get_slot(subject).host_index) == slow_index { 10 } else { 0 };
                Some(LatenessSample { counter, subject, lateness_ms })
            })
        });
        let view = SampledView { world_view: &world.hosts, samples: samples.collect() };
        balancer.request_moves(&mut world.coordinator, world.hosts.now_ns, &view);
        world.run_tick(usize::MAX);
    }
    world
}

fn select_remaining(world: &World, host_index: usize) -> ProcessSet {
    let configurations = world.coordinator.get_configurations().values();
    configurations.fold(ProcessSet::default(), |all, current| all | select_processes(current, host_index))
}

#[test]
fn slow_host_of_a_small_fleet_keeps_only_discrete_actuators() {
    let frame_path = ProcessSet::COMPUTERS | ProcessSet::SENSORS | ProcessSet::LANES;
    for aircraft_count in [3, 4, 5] {
        for slow_index in 0..HOST_COUNT {
            let remaining = select_remaining(&run_balancer(aircraft_count, Some(slow_index), None), slow_index);
            assert!(!remaining.has_any(frame_path), "{aircraft_count} aircraft, host {slow_index}: {remaining:?}");
        }
    }
}

/// The lanes' heartbeat counters have arbitrary offsets, so all six lanes can probe a host together, once in 2 s.
#[test]
fn slow_host_is_found_at_every_offset_between_the_probes() {
    for counter_offset in 0..5 {
        let select_probe = |tick_index: u64, aircraft, lane_index: usize| {
            let counter = tick_index / 20 + u64::from(aircraft) * counter_offset;
            let [next, previous] = [1, 2].map(|offset| Process::LANES[(lane_index + offset) % 3]);
            (counter, [next, previous, Process::CARGO, Process::ENGINE, Process::FUEL][counter as usize % 5])
        };
        let remaining = select_remaining(&run_world(World::new(2, 10), Some(1), None, select_probe), 1);
        assert_eq!(remaining, ProcessSet::from(Process::CARGO) | Process::ENGINE, "counter_offset {counter_offset}");
    }
}

#[test]
fn dead_host_of_a_small_fleet_keeps_nothing() {
    for aircraft_count in [2, 4, 5, 11] {
        for dead_index in 0..HOST_COUNT {
            let world = run_balancer(aircraft_count, None, Some(dead_index));
            assert!(!world.is_host_used(dead_index), "{aircraft_count} aircraft: loads {:?}", world.list_loads());
        }
    }
}

#[test]
fn aircraft_of_other_gateways_count_toward_the_density() {
    for (aircraft_per_host, has_moves) in [(8, true), (16, false)] {
        let mut world = World::new(4 * HOST_COUNT as u32, HOST_COUNT);
        let aircraft_count = aircraft_per_host * HOST_COUNT as u32;
        world.journal.inventory = Some(Inventory { aircraft_count, ..world.coordinator.export_inventory() });
        world.restart_coordinator(0);
        let fleet = run_world(world, Some(1), None, select_rotating_probe).coordinator.describe_fleet();
        assert_eq!(fleet.moved_process_count > 0, has_moves, "{aircraft_per_host} aircraft for each host");
    }
}

#[test]
fn dense_fleet_leaves_a_dead_host_and_no_slow_one() {
    let count_moved = |world: World| world.coordinator.describe_fleet().moved_process_count;
    assert!(count_moved(run_balancer(8 * HOST_COUNT as u32, Some(1), None)) > 0);
    assert_eq!(count_moved(run_balancer(16 * HOST_COUNT as u32, Some(1), None)), 0);
    assert!(!run_balancer(16 * HOST_COUNT as u32, None, Some(1)).is_host_used(1));
}

/// To the coordinator, a starved host or one that has suspended the aircraft is as silent as a dead one.
#[test]
#[should_panic(expected = "bug 762: the aircraft has not regained a second channel")]
fn aircraft_leaves_one_of_two_silent_hosts() {
    let mut world = World::new(4, HOST_COUNT + 2);
    world.hosts.down.insert(1);
    let world = run_world(world, None, Some(0), select_rotating_probe);
    let is_heard = |&channel: &Process| world.hosts.get_heartbeat_ns(0, channel).is_some();
    let channel_count = Process::CHANNELS.into_iter().filter(is_heard).count();
    assert!(channel_count >= 2, "bug 762: the aircraft has not regained a second channel");
}
