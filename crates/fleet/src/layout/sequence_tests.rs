//! P2 over seeded random sequences of changes, starts, lost disks and restores.
//!
//! Safety: no set of hosts starts that could run an aircraft without the newest copy of one of its memories, whether or not the
//! operator heeds `keygen`. Liveness: every host starts once the operator has done what the manual says.
//!
//! The history, the markers, the directories and each host's decision are real. A store holds only the number of the flight that
//! last wrote it, so the processes' catching up and the copying of `move-data` are modelled.

use std::collections::BTreeMap;

use rand::prelude::*;
use tempfile::TempDir;

use super::tests::{create_law, write_manifest};
use super::transfer::{create_moved_marker, find_old_fleet, read_source_states};
use super::*;
use crate::supervisor::SupervisorConfig;
use crate::supervisor::relocation::inspect_directory;
use crate::{ApiAddress, DEFAULT_BASE_PORT, GatewaySettings, HostKeys};

const SEED_COUNT: u64 = 150;
const STEP_COUNT: usize = 12;
const MAX_AIRCRAFT_COUNT: u32 = 4;
/// Small, so that machines return with old data.
const MACHINE_COUNT: usize = 14;

/// The number of the last flight, by aircraft.
type Contents = BTreeMap<u32, u32>;

#[derive(Clone, Debug)]
struct FleetFile {
    aircraft_count: u32,
    onboard_hosts: Vec<usize>,
    airframe_host: Option<usize>,
    topology: Topology,
    gateways: Vec<Vec<usize>>,
}

impl FleetFile {
    fn list_machines(&self) -> Vec<usize> {
        let mut machines = self.onboard_hosts.clone();
        for &machine in self.gateways.iter().flatten().chain(&self.airframe_host) {
            if !machines.contains(&machine) {
                machines.push(machine);
            }
        }
        machines
    }

    fn to_fleet(&self) -> Fleet {
        let machines = self.list_machines();
        let find_index = |machine: &usize| machines.iter().position(|other| other == machine).unwrap();
        let create_gateway =
            |hosts: &Vec<usize>| GatewaySettings::new(hosts.iter().map(find_index).collect(), ApiAddress::HostPort(0));
        Fleet {
            aircraft_count: self.aircraft_count,
            hosts: machines.iter().map(|machine| format!("h{machine}")).collect(),
            onboard_host_count: self.onboard_hosts.len(),
            airframe_host_indexes: self.airframe_host.iter().map(find_index).collect(),
            topology: self.topology,
            base_port: DEFAULT_BASE_PORT,
            gateways: self.gateways.iter().map(create_gateway).collect(),
            tuning: Default::default(),
        }
    }

    fn edit_randomly(&mut self, random: &mut StdRng) {
        let machines = self.list_machines();
        let Some(spare) = (0..MACHINE_COUNT).filter(|machine| !machines.contains(machine)).choose(random) else {
            self.gateways = vec![self.onboard_hosts[..1].to_vec()];
            return;
        };
        let mut candidates = [&machines[..], &[spare]].concat();
        candidates.retain(|&machine| Some(machine) != self.airframe_host);
        candidates.shuffle(random);
        let replicas = candidates[..if candidates.len() >= 3 && random.random() { 3 } else { 1 }].to_vec();
        match random.random_range(0..14) {
            0..4 => {
                let old = *machines.choose(random).unwrap();
                let all =
                    self.gateways.iter_mut().flatten().chain(&mut self.onboard_hosts).chain(&mut self.airframe_host);
                all.filter(|machine| **machine == old).for_each(|machine| *machine = spare);
            }
            4 => self.onboard_hosts.push(spare),
            5 => self.onboard_hosts.truncate(self.onboard_hosts.len().max(2) - 1),
            6 => self.onboard_hosts.shuffle(random),
            7..10 => self.aircraft_count = random.random_range(1..=MAX_AIRCRAFT_COUNT),
            10 => self.topology = *[Topology::ONE_LANE, Topology::THREE_LANES].choose(random).unwrap(),
            11 => self.airframe_host = self.airframe_host.xor(Some(spare)),
            12 => *self.gateways.choose_mut(random).unwrap() = replicas,
            _ if self.gateways.len() == 1 => self.gateways.push(replicas),
            _ => _ = self.gateways.remove(random.random_range(0..2)),
        }
        self.gateways.truncate(self.aircraft_count as usize);
    }
}

fn read_contents(path: &Path) -> Contents {
    fs::read(path.join("contents")).map_or_else(|_| Contents::new(), |bytes| postcard::from_bytes(&bytes).unwrap())
}

fn write_contents(path: &Path, contents: &Contents) {
    fs::create_dir_all(path).unwrap();
    fs::write(path.join("contents"), postcard::to_stdvec(contents).unwrap()).unwrap();
}

fn merge_contents(copies: impl IntoIterator<Item = Contents>) -> Contents {
    BTreeSet::from_iter(copies.into_iter().flatten()).into_iter().collect()
}

struct Backup {
    gateway_index: usize,
    generation: Option<String>,
    contents: Contents,
}

struct World {
    random: StdRng,
    root: TempDir,
    file: FleetFile,
    fleet: Fleet,
    history: LayoutHistory,
    keys: HostKeys,
    /// The hosts of the last flight or complete move.
    data_hosts: Vec<String>,
    /// For each of [`Memory::ALL`], what some copy must have.
    expected: [Contents; 3],
    flight_count: u32,
    backups: Vec<Backup>,
    /// The steps so far, for the message of a failure.
    trace: String,
}

impl World {
    fn new(seed: u64) -> Self {
        let mut random = StdRng::seed_from_u64(seed);
        let host_count = *[1, 1, 2, 3, 5, 5, 6].choose(&mut random).unwrap();
        let file = FleetFile {
            aircraft_count: random.random_range(1..=MAX_AIRCRAFT_COUNT),
            onboard_hosts: (0..host_count).collect(),
            airframe_host: None,
            topology: if host_count >= 5 { Topology::THREE_LANES } else { Topology::ONE_LANE },
            gateways: vec![[vec![0], vec![7], vec![7, 8, 9]].choose(&mut random).unwrap().clone()],
        };
        let fleet = file.to_fleet();
        Self {
            random,
            // Each marker and manifest is synced, which a disk would make slow.
            root: tempfile::tempdir_in("/dev/shm").unwrap(),
            keys: HostKeys::derive_for_host(&fleet, 0, b"secret").unwrap(),
            history: LayoutHistory::new(false),
            data_hosts: Vec::new(),
            expected: Default::default(),
            flight_count: 0,
            backups: Vec::new(),
            trace: format!("seed {seed}\n"),
            file,
            fleet,
        }
    }

    fn get_directory(&self, host_index: usize) -> PathBuf {
        self.root.path().join(&self.fleet.hosts[host_index])
    }

    /// Returns each copy of the memory under the current layout, with its host's index.
    fn list_copies(&self, memory: Memory, aircraft: u32) -> Vec<(usize, PathBuf)> {
        let journal = Store::Gateway(find_journal_index(&self.fleet, aircraft));
        let stores = Store::list_for_aircraft(aircraft).into_iter().chain([journal]);
        let list_paths = |store: Store| {
            store.list_hosts(&self.fleet).into_iter().map(move |host| (host, store.get_path(&self.get_directory(host))))
        };
        stores.filter(|store| store.get_memory() == memory).flat_map(list_paths).collect()
    }

    /// Returns whether `keygen` reports a move.
    fn run_keygen(&mut self) -> bool {
        self.fleet = self.file.to_fleet();
        let is_move = self.history.add_layout(&self.fleet).unwrap();
        self.keys.generation = Some(self.history.compute_generation());
        self.trace += &format!("keygen, is_move = {is_move}: {:?}\n", self.file);
        is_move
    }

    /// Starts the hosts for which `is_up` is true, checks safety, and returns whether all hosts were admitted.
    fn start_hosts(&mut self, is_up: &[bool]) -> bool {
        let (generation, host_count) = (self.keys.generation.clone().unwrap(), self.fleet.hosts.len());
        let configs = Vec::from_iter((0..host_count).map(|index| {
            SupervisorConfig::new(self.fleet.clone(), index, self.keys.clone(), create_law(), self.get_directory(index))
        }));
        let inspections = Vec::from_iter(
            (0..host_count).map(|index| inspect_directory(&configs[index]).ok().filter(|_| is_up[index])),
        );
        let statuses = Vec::from_iter(inspections.iter().map(|inspection| Some(inspection.as_ref()?.status.clone())));
        // A host can hear any part of the others first.
        let mut is_complete = generation.is_change_complete(&self.fleet, &statuses);
        for _ in 0..4 {
            let heard = Vec::from_iter(statuses.iter().map(|status| status.clone().filter(|_| self.random.random())));
            is_complete |= generation.is_change_complete(&self.fleet, &heard);
        }
        let mut started = BTreeSet::new();
        for (index, inspection) in inspections.into_iter().enumerate() {
            let Some(mut inspection) = inspection.filter(|found| is_complete || !found.must_wait) else { continue };
            inspection.retire_surplus(&configs[index]).unwrap();
            if is_complete {
                inspection.marker.set_complete();
            }
            inspection.marker.write_file(&self.get_directory(index)).unwrap();
            write_manifest(&self.fleet, index, &self.get_directory(index));
            started.insert(index);
        }
        self.trace += &format!("start of {is_up:?}: {started:?}\n");
        for (memory, expected) in Memory::ALL.into_iter().zip(&self.expected) {
            for (aircraft, flight) in expected {
                let copies = self.list_copies(memory, *aircraft);
                let read = Vec::from_iter(copies.iter().filter(|(host, _)| started.contains(host)));
                let is_usable = if memory == Memory::Checkpoint {
                    2 * read.len() > copies.len()
                } else {
                    read.len() == copies.len()
                };
                let has_newest = read.iter().any(|(_, path)| read_contents(path).get(aircraft) >= Some(flight));
                assert!(!is_usable || has_newest, "{}aircraft {aircraft} starts without its {memory:?}", self.trace);
            }
        }
        started.len() == host_count
    }

    /// Starts every host, and returns whether the fleet has flown.
    fn try_flight(&mut self) -> bool {
        if !self.start_hosts(&vec![true; self.fleet.hosts.len()]) {
            return false;
        }
        (self.flight_count, self.data_hosts) = (self.flight_count + 1, self.fleet.hosts.clone());
        for aircraft in 0..self.fleet.aircraft_count {
            for (number, memory) in Memory::ALL.into_iter().enumerate() {
                let copies = self.list_copies(memory, aircraft);
                let mut contents = merge_contents(copies.iter().map(|(_, path)| read_contents(path)));
                contents.insert(aircraft, self.flight_count);
                copies.iter().for_each(|(_, path)| write_contents(path, &contents));
                self.expected[number].insert(aircraft, self.flight_count);
            }
        }
        let gateway_index = self.random.random_range(0..self.fleet.gateways.len());
        let directory = self.get_directory(self.fleet.gateways[gateway_index].host_indexes[0]);
        let contents = read_contents(&Store::Gateway(gateway_index).get_path(&directory));
        self.backups.push(Backup {
            gateway_index,
            generation: read_completed_generation(&directory).unwrap(),
            contents,
        });
        true
    }

    fn require_flight(&mut self) {
        assert!(self.try_flight(), "{}a host refuses to start, or waits", self.trace);
    }

    /// If `is_interrupted`, the hosts are started once while only some have their new directories.
    fn move_data(&mut self, is_interrupted: bool) {
        self.trace += "move-data\n";
        let generation = self.keys.generation.clone().unwrap();
        let sources = Vec::from_iter(self.data_hosts.iter().map(|host| self.root.path().join(host)));
        let (_, absent_hosts) = find_old_fleet(&self.history, &generation, &read_source_states(&sources).unwrap());
        let mut new_copies = Vec::new();
        let all_stores = (0..MAX_AIRCRAFT_COUNT).flat_map(Store::list_for_aircraft).chain([0, 1].map(Store::Gateway));
        for memory in Memory::ALL {
            let stores = all_stores.clone().filter(|store| store.get_memory() == memory);
            let paths = stores.flat_map(|store| sources.iter().map(move |source| store.get_path(source)));
            for (aircraft, flight) in merge_contents(paths.map(|path| read_contents(&path))) {
                let copies = self.list_copies(memory, aircraft).into_iter();
                new_copies.extend(copies.map(|(host, path)| (host, path, Contents::from([(aircraft, flight)]))));
            }
        }
        assert!(absent_hosts.iter().all(|host| !self.data_hosts.contains(host)), "{}{absent_hosts:?}", self.trace);
        let host_count = self.fleet.hosts.len();
        let interruption_index = is_interrupted.then(|| self.random.random_range(0..host_count));
        for host_index in 0..host_count {
            if interruption_index == Some(host_index) && self.try_flight() {
                return;
            }
            let _ = fs::remove_dir_all(get_data_root(&self.get_directory(host_index)));
            create_moved_marker(&generation).write_file(&self.get_directory(host_index)).unwrap();
            for (_, path, contents) in new_copies.iter().filter(|(host, ..)| *host == host_index) {
                write_contents(path, &merge_contents([read_contents(path), contents.clone()]));
            }
        }
        self.data_hosts = self.fleet.hosts.clone();
    }

    /// One run of `keygen` after a flight, whose advice the operator follows.
    fn change_fleet(&mut self) {
        (0..self.random.random_range(0..=2)).for_each(|_| self.file.edit_randomly(&mut self.random));
        if self.run_keygen() {
            let is_interrupted = self.random.random_ratio(1, 4);
            self.move_data(is_interrupted);
        }
        let is_up = Vec::from_iter(self.fleet.hosts.iter().map(|_| self.random.random()));
        self.start_hosts(&is_up);
        self.require_flight();
    }

    /// Several runs without a flight. The operator may ignore their advice, and moves the data if the fleet does not start.
    fn change_fleet_carelessly(&mut self) {
        let flown_file = self.file.clone();
        for _ in 0..self.random.random_range(1..=4) {
            match self.random.random_ratio(1, 5) {
                true => self.file = flown_file.clone(),
                false => self.file.edit_randomly(&mut self.random),
            }
            if self.run_keygen() && self.random.random_ratio(1, 3) {
                self.move_data(false);
            }
        }
        if !self.try_flight() {
            self.move_data(false);
            self.require_flight();
        }
    }

    fn lose_disk(&mut self) {
        let host_index = self.random.random_range(0..self.fleet.hosts.len());
        let directory = self.get_directory(host_index);
        fs::remove_dir_all(&directory).unwrap();
        // What only this disk had is beyond the promise.
        for (number, memory) in Memory::ALL.into_iter().enumerate() {
            let mut expected = self.expected[number].clone();
            expected.retain(|aircraft, flight| {
                self.list_copies(memory, *aircraft)
                    .iter()
                    .any(|(_, path)| read_contents(path).get(aircraft) == Some(flight))
            });
            self.expected[number] = expected;
        }
        let is_restorable = |backup: &&Backup| {
            self.fleet.gateways.get(backup.gateway_index).is_some_and(|gateway| gateway.host_indexes == [host_index])
        };
        let backup =
            self.backups.iter().filter(is_restorable).choose(&mut self.random).filter(|_| self.random.random());
        self.trace += &format!("host {host_index} loses its disk; is_restored = {}\n", backup.is_some());
        if let Some(backup) = backup {
            write_contents(&Store::Gateway(backup.gateway_index).get_path(&directory), &backup.contents);
            restore_completed_generation(&directory, backup.generation.clone(), None).unwrap();
        } else if self.fleet.hosts.len() == 1 && !self.try_flight() {
            self.move_data(false);
        }
        self.require_flight();
    }
}

#[test]
fn no_sequence_of_changes_starts_an_aircraft_without_its_data_and_each_ends_in_a_flight() {
    for seed in 0..SEED_COUNT {
        let mut world = World::new(seed);
        world.run_keygen();
        if world.random.random() {
            world.change_fleet_carelessly();
        }
        world.require_flight();
        for _ in 0..STEP_COUNT {
            match world.random.random_range(0..5) {
                0..3 => world.change_fleet(),
                3 => world.change_fleet_carelessly(),
                _ => world.lose_disk(),
            }
        }
    }
}
