//! Hosts converge to signed configurations. The tests sign those themselves, and so choose which hosts miss one.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use gerrow_configuration::{AircraftReport, Configuration, HostRequest, exchange_with_host};
use gerrow_fleet::{Fleet, GatewayKeys, HostKeys, ProcessId};
use gerrow_record::Process;
use serde_json::Value;
use tempfile::{TempDir, tempdir};

use crate::service::{Service, export_events, run_gerrow};
use crate::wait::wait_until;
use crate::{format_host_command, list_hosts, write_fleet};

const ONBOARD_HOST_COUNT: usize = 7;
/// The base layout gives it no process.
const SPARE_HOST: usize = 6;
const GROUND_HOST: usize = 7;
const AIRFRAME_HOST: usize = 8;

struct MovingFleet {
    services: BTreeMap<usize, Service>,
    directory: TempDir,
    fleet: Fleet,
    keys: GatewayKeys,
    configuration: Configuration,
    release_count: usize,
}

impl MovingFleet {
    /// `base_port` must be unique to the test.
    fn start_hosts(base_port: u16) -> Self {
        let (directory, hosts) = (tempdir().unwrap(), [list_hosts(0, 8), list_hosts(1, 1)].concat());
        let (onboard, [ground, rig]) = hosts.split_last_chunk().unwrap();
        let roles = format!("hosts = {onboard:?}\ngateway_hosts = ['{ground}']\nairframe_hosts = ['{rig}']");
        let gateway = format!("[[gateway]]\nhost = '{ground}'\nport = 0");
        write_fleet(
            directory.path(),
            &format!("version = 2\naircraft = 1\nbase_port = {base_port}\n{roles}\n{gateway}"),
        );
        let fleet = Fleet::read_file(&directory.path().join("fleet.toml")).unwrap();
        let host_keys = HostKeys::read_file(&directory.path().join(format!("keys/{ground}.keys"))).unwrap();
        let ring = host_keys.get_ring(ProcessId { aircraft: 0, process: Process::GATEWAY }).unwrap();
        let keys = host_keys.gateway_keys.clone().unwrap();
        let configuration =
            fleet.create_base_configuration(ring, &keys.identities, keys.authority.get_key().compute_secret_id());
        let mut started = Self { services: BTreeMap::new(), directory, fleet, keys, configuration, release_count: 0 };
        (0..hosts.len()).for_each(|host_index| started.start_host(host_index));
        started.execute_commands();
        started
    }

    fn start_host(&mut self, host_index: usize) {
        let command = format_host_command("fleet.toml", &self.fleet.hosts[host_index]);
        self.services.insert(host_index, Service::start_process(self.directory.path(), &command));
    }

    fn stop_host(&mut self, host_index: usize) {
        self.services.remove(&host_index).unwrap().stop_process();
    }

    fn fetch_report(&self, host_index: usize, is_delivering: bool) -> Option<AircraftReport> {
        let authority = &self.keys.authority;
        let request = HostRequest {
            configurations: Vec::from_iter(is_delivering.then(|| authority.sign_configuration(&self.configuration))),
            known_versions: [(0, 0)].into(),
            gateway_index: None,
        };
        let address = SocketAddr::new(self.fleet.hosts[host_index].parse().unwrap(), self.fleet.get_status_port());
        let keys = (&authority.secret_key, &authority.get_key());
        exchange_with_host(address, keys, &request, Duration::from_secs(5)).ok()?.aircraft.pop()
    }

    /// Waits until the host runs exactly its slots of the current configuration.
    fn wait_for_convergence(&self, host_index: usize, is_delivering: bool) {
        let slots = self
            .configuration
            .iter_slots()
            .filter(|(process, slot)| process.is_onboard() && slot.host_index == host_index);
        let expected = AircraftReport {
            version: self.configuration.version,
            running: slots.map(|(process, _)| process).collect(),
            are_replicas_current: true,
            authority_generation: (host_index == GROUND_HOST).then_some(0),
            ..AircraftReport::default()
        };
        wait_until(&format!("{expected:?} from host {host_index}"), || {
            self.fetch_report(host_index, is_delivering).filter(|report| *report == expected)
        });
    }

    /// Gives the next version to every running host.
    fn perform_step(&mut self, change: impl FnOnce(&mut Configuration, &GatewayKeys)) {
        self.configuration.version += 1;
        change(&mut self.configuration, &self.keys);
        let (fleet, host_indexes) = (&*self, self.services.keys());
        host_indexes.for_each(|&host_index| fleet.wait_for_convergence(host_index, true));
        self.execute_commands();
    }

    fn move_process(&mut self, process: Process, host_index: usize) {
        self.perform_step(|configuration, keys| {
            configuration.move_slot(process, &keys.identities[host_index], 1).unwrap()
        });
    }

    fn move_replicas(&mut self, source_index: usize, target_index: usize) {
        self.perform_step(|configuration, keys| {
            configuration.begin_replica_move(source_index, &keys.identities[target_index]).unwrap()
        });
        self.perform_step(|configuration, _| configuration.finish_replica_move());
    }

    /// Returns the aircraft's status once it shows only running processes, and all of them as healthy.
    fn wait_until_healthy(&self) -> Value {
        wait_until("a status with the running processes", || {
            let pids = Vec::from_iter(self.services.values().flat_map(Service::list_children));
            let status = self.services[&GROUND_HOST].wait_until_healthy(None);
            let is_running = |process: &Value| pids.iter().any(|&pid| process["pid"] == pid);
            status["processes"].as_array()?.iter().all(is_running).then_some(status)
        })
    }

    fn execute_commands(&mut self) {
        self.wait_until_healthy();
        let ground = &self.services[&GROUND_HOST];
        assert_eq!(ground.release_cargo(&format!("release-{}", self.release_count)), "executed");
        assert_eq!(ground.set_heading(&format!("heading-{}", self.release_count)), "executed");
        self.release_count += 1;
    }

    /// Stops the hosts, and checks their records.
    fn check_promises(mut self) {
        std::mem::take(&mut self.services).into_values().for_each(Service::stop_process);
        let (directory, records) = (self.directory.path(), self.fleet.hosts.join(" "));
        run_gerrow(directory, &format!("check {records}"), 0);
        let executions = export_events(directory, &records, "executed");
        let releases =
            executions.iter().filter_map(|event| event["id"].as_str()?.strip_prefix("release-")?.parse::<usize>().ok());
        assert_eq!(Vec::from_iter(releases), Vec::from_iter(0..self.release_count));
    }
}

/// P1 to P5.
#[test]
fn each_kind_of_process_moves_and_returns_while_commands_execute() {
    let mut fleet = MovingFleet::start_hosts(7000);
    for process in
        [Process::SENSORS[1], Process::CONTROLLERS[0], Process::CARGO, Process::CHANNELS[2], Process::LANES[1]]
    {
        let base_host = fleet.configuration.get_slot(process).host_index;
        fleet.move_process(process, SPARE_HOST);
        fleet.move_process(process, base_host);
    }
    fleet.check_promises();
}

/// P2.
#[test]
fn host_that_missed_its_drain_stops_its_slots_and_all_hosts_restart_without_the_gateway() {
    let mut fleet = MovingFleet::start_hosts(7200);
    fleet.stop_host(0);
    fleet.perform_step(|configuration, keys| {
        for process in [Process::CHANNELS[0], Process::SENSORS[0], Process::CARGO] {
            configuration.move_slot(process, &keys.identities[SPARE_HOST], 0).unwrap();
        }
    });
    fleet.move_replicas(0, SPARE_HOST);
    (1..=AIRFRAME_HOST).for_each(|host_index| fleet.stop_host(host_index));

    fleet.start_host(SPARE_HOST);
    fleet.wait_for_convergence(SPARE_HOST, false);
    (0..SPARE_HOST).chain([AIRFRAME_HOST]).for_each(|host_index| fleet.start_host(host_index));
    (0..ONBOARD_HOST_COUNT).for_each(|host_index| fleet.wait_for_convergence(host_index, false));
    let lane_host = fleet.configuration.get_slot(Process::SURFACES).host_index;
    fleet.services[&lane_host].wait_for_output("1 aircraft flying");
    fleet.start_host(GROUND_HOST);
    fleet.execute_commands();
    fleet.check_promises();
}

/// P4: hosts that are one step of a rotation apart hear each other.
#[test]
fn keys_rotate_while_half_of_the_hosts_lag_one_step_behind() {
    let mut fleet = MovingFleet::start_hosts(7400);
    for _ in 0..3 {
        fleet.configuration.version += 1;
        fleet.configuration.advance_key_rotation(0);
        for parity in [0, 1] {
            let host_indexes = fleet.services.keys().filter(|&host_index| host_index % 2 == parity);
            host_indexes.for_each(|&host_index| fleet.wait_for_convergence(host_index, true));
            fleet.execute_commands();
        }
    }
    fleet.check_promises();
}

/// P1: the other hosts learn of the move only from its target, so the old lane flies on beside the new one.
#[test]
fn lane_starts_on_its_new_host_before_any_other_has_the_version() {
    let mut fleet = MovingFleet::start_hosts(7600);
    fleet.configuration.version += 1;
    fleet.configuration.move_slot(Process::LANES[1], &fleet.keys.identities[SPARE_HOST], 1).unwrap();
    fleet.wait_for_convergence(SPARE_HOST, true);
    fleet.wait_for_convergence(GROUND_HOST, true);
    (0..=AIRFRAME_HOST).for_each(|host_index| fleet.wait_for_convergence(host_index, false));
    fleet.execute_commands();
    fleet.check_promises();
}
