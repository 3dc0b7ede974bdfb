//! The airframe under loss, partitions, restarts, and stale or empty disks, with either physics.

mod external;
mod flight;
mod random_faults;
mod recovery;
#[path = "../../../../../tests/support/physics_server.rs"]
mod server;
mod surface;
mod timer;
mod world;

use gerrow_law::discrete::ExecutionStatus::{Applied, Executed, Failed, InProgress, Invalidated, Unknown};
use gerrow_record::reference::{CUT_FUEL_VALVE, RELEASE_CARGO, RESTART_ENGINE};

use self::flight::Flight;
use self::world::PhysicsKind::{self, BuiltIn, External};
use self::world::{AIRFRAME_HOST, Restart, World};

/// The hosts of the channels and of the lanes.
type Placement = ([usize; 3], &'static [usize]);

const SEPARATE_HOST: Placement = ([1, 2, 3], &[4, 5, 6]);
const FIVE_HOSTS: Placement = ([0, 1, 2], &[3, 4, 0]);
const TWO_HOSTS_ONE_LANE: Placement = ([0, 1, 0], &[0]);
const TWO_HOSTS_THREE_LANES: Placement = ([1, 0, 1], &[0, 1, 0]);
const ONE_HOST: Placement = ([0; 3], &[0]);
const THREE_HOSTS: Placement = ([0, 1, 2], &[0, 1, 2]);
const RESTARTS: [Restart; 5] =
    [Restart::Process, Restart::KeptDisk, Restart::StaleDisk, Restart::EmptyDisk, Restart::Orderly];

fn start_flight(seed: u64, placement: Placement, physics_kind: PhysicsKind) -> Flight {
    let mut flight = Flight::new(World::new(seed, placement, physics_kind));
    flight.world.start_hosts();
    flight.advance_time(200);
    flight
}

/// Yields a flight in each of `placements`, with each physics.
fn iter_flights(placements: &[Placement]) -> impl Iterator<Item = Flight> {
    placements.iter().flat_map(|&placement| [BuiltIn, External].map(|kind| start_flight(0, placement, kind)))
}

fn cut_links(world: &mut World, hosts: impl IntoIterator<Item = usize>) {
    world.cuts.extend(hosts.into_iter().map(|host| (AIRFRAME_HOST, host)));
}

/// Restores every link, once the last boot's requests have been delivered or dropped.
fn restart_airframe(flight: &mut Flight, restart: Restart) {
    flight.world.stop_host(AIRFRAME_HOST, restart);
    flight.advance_step();
    flight.world.cuts.clear();
    flight.world.start_host(AIRFRAME_HOST);
}
