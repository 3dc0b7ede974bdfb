//! Which host runs each process (journal/placement.md).
//!
//! An aircraft's processes form *units*, each of which gets its own machine while there are enough. Consecutive
//! aircraft start on consecutive hosts, so each host gets an equal number of each unit, with phases from all over the
//! frame. It is arithmetic on the aircraft number, so the hosts need no coordinator.

use std::collections::BTreeSet;
use std::ops::Range;

use gerrow_record::{Manifest, Process, Role, Topology};

use crate::{Fleet, GatewaySettings, ProcessId};

/// Returns the aircraft that share a gateway with `aircraft`.
pub fn compute_gateway_aircraft(aircraft: u32, aircraft_count: u32, gateway_count: u32) -> Range<u32> {
    let range_length = aircraft_count.div_ceil(gateway_count);
    let first = aircraft / range_length * range_length;
    first..aircraft_count.min(first + range_length)
}

/// Returns the index of the unit of an onboard process or the airframe. The airframe is in the last one.
fn get_unit(topology: Topology, process: Process) -> usize {
    if topology == Topology::ONE_LANE {
        // The aircraft can't fly without the lane's machine anyway. With the sensors and `controller:0` there too, a
        // frame crosses the network twice instead of three times.
        return match process.get_role() {
            Role::Channel(index) => index,
            Role::Controller(1) => 3,
            _ => 4,
        };
    }
    match (process.get_role(), process.get_lane()) {
        (Role::Channel(index) | Role::Sensor(index), _) => index,
        (Role::Controller(index), _) | (_, Some(index)) => 3 + index,
        // Apart from each other, and from the controllers, which hold the other copies of their outcomes.
        (Role::DiscreteActuator, _) => process.get_index() - Process::CARGO.get_index(),
        _ => 5,
    }
}

impl Fleet {
    /// Returns the index of the host that runs the process; for a gateway, that of its first replica.
    pub fn get_host(&self, id: ProcessId) -> usize {
        match id.process {
            Process::GATEWAY => self.get_gateway(id.aircraft).host_indexes[0],
            Process::AIRFRAME if !self.airframe_host_indexes.is_empty() => self.get_airframe_host(id.aircraft),
            process => {
                (id.aircraft as usize + get_unit(self.topology, process) * self.get_stride()) % self.onboard_host_count
            }
        }
    }

    /// Returns the distance between the hosts of consecutive units, which spreads out a fleet with few aircraft.
    fn get_stride(&self) -> usize {
        (self.onboard_host_count / (get_unit(self.topology, Process::AIRFRAME) + 1)).max(1)
    }

    /// Aircraft whose first hosts are a multiple of the stride apart share their onboard hosts. They get the same few
    /// airframe hosts, since an onboard host sends packets in each frame to each one that it uses.
    fn get_airframe_host(&self, aircraft: u32) -> usize {
        let (aircraft, aircraft_count, stride) = (aircraft as usize, self.aircraft_count as usize, self.get_stride());
        let rank = aircraft % self.onboard_host_count % stride * aircraft_count + aircraft;
        self.airframe_host_indexes[rank * self.airframe_host_indexes.len() / (stride * aircraft_count)]
    }

    /// Returns the aircraft's position in the order in which the fleet's frames begin. Aircraft with the same placement
    /// are consecutive, so that a host handles their datagrams in one burst.
    pub(crate) fn compute_phase_index(&self, aircraft: u32) -> u32 {
        let host_count = self.onboard_host_count as u32;
        let first_host = aircraft % host_count;
        let preceding_count =
            first_host * (self.aircraft_count / host_count) + first_host.min(self.aircraft_count % host_count);
        preceding_count + aircraft / host_count
    }

    /// Returns whether the host runs the process, or a replica of it.
    pub fn is_on_host(&self, id: ProcessId, host_index: usize) -> bool {
        match id.process {
            Process::GATEWAY => self.get_gateway(id.aircraft).host_indexes.contains(&host_index),
            _ => self.get_host(id) == host_index,
        }
    }

    /// Returns the host's processes in ascending order, with a gateway once for each of its aircraft.
    pub fn iter_processes(&self, host_index: usize) -> impl Iterator<Item = ProcessId> {
        let processes = self.topology.iter_peers().chain([Process::AIRFRAME]);
        (0..self.aircraft_count)
            .flat_map(move |aircraft| processes.clone().map(move |process| ProcessId { aircraft, process }))
            .filter(move |&id| self.is_on_host(id, host_index))
    }

    /// Returns the aircraft that have a process on the host.
    pub fn list_aircraft(&self, host_index: usize) -> BTreeSet<u32> {
        self.iter_processes(host_index).map(|id| id.aircraft).collect()
    }

    /// Returns the hosts that run one of the aircraft's processes, its airframe or a replica of its gateway.
    pub fn list_hosts(&self, aircraft: u32) -> BTreeSet<usize> {
        let processes = self.topology.iter_onboard().chain([Process::AIRFRAME]);
        let hosts = processes.map(|process| self.get_host(ProcessId { aircraft, process }));
        hosts.chain(self.get_gateway(aircraft).host_indexes.iter().copied()).collect()
    }

    pub(crate) fn list_placement(&self) -> Vec<Vec<u32>> {
        let list_process_hosts = |aircraft| {
            let processes = (0..=Process::AIRFRAME.get_index()).filter_map(Process::from_index);
            processes.map(|process| self.get_host(ProcessId { aircraft, process }) as u32).collect()
        };
        if self.hosts.len() == 1 { Vec::new() } else { (0..self.aircraft_count).map(list_process_hosts).collect() }
    }

    /// Sets the manifest's lanes, host count and placement.
    pub fn describe_placement(&self, manifest: &mut Manifest) {
        let list_replica_hosts =
            |aircraft| self.get_gateway(aircraft).host_indexes.iter().map(|&host| host as u32).collect();
        (manifest.surface_lanes, manifest.host_count) = (self.topology, self.hosts.len() as u32);
        if self.hosts.len() > 1 {
            manifest.placement = self.list_placement();
            manifest.gateway_hosts = (0..self.aircraft_count).map(list_replica_hosts).collect();
        }
    }

    pub fn get_gateway_index(&self, aircraft: u32) -> usize {
        aircraft as usize / self.get_gateway_aircraft(0).len()
    }

    pub fn get_gateway(&self, aircraft: u32) -> &GatewaySettings {
        &self.gateways[self.get_gateway_index(aircraft)]
    }

    /// Returns the aircraft that share a gateway with `aircraft`.
    pub fn get_gateway_aircraft(&self, aircraft: u32) -> Range<u32> {
        compute_gateway_aircraft(aircraft, self.aircraft_count, self.gateways.len() as u32)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::tests::create_fleet;

    fn count_hosts(fleet: &Fleet, aircraft: u32, processes: &[Process]) -> usize {
        let hosts = processes.iter().map(|&process| fleet.get_host(ProcessId { aircraft, process }));
        hosts.collect::<BTreeSet<_>>().len()
    }

    #[test]
    fn no_host_has_two_redundant_processes_and_the_load_is_balanced() {
        let log_holders = [&Process::CONTROLLERS, &Process::ACTUATORS[1..]].concat();
        for host_count in 5..=64 {
            let fleet = create_fleet(host_count, 400, Topology::THREE_LANES);
            let onboard_host_count = fleet.onboard_host_count;
            for aircraft in 0..400 {
                for group in [&Process::COMPUTERS[..], &Process::SENSORS, &Process::LANES, &log_holders] {
                    assert_eq!(count_hosts(&fleet, aircraft, group), group.len());
                }
                let sensors_and_lanes = [Process::SENSORS, Process::LANES].concat();
                assert_eq!(count_hosts(&fleet, aircraft, &sensors_and_lanes), onboard_host_count.min(6));
            }
            for host_index in 0..onboard_host_count {
                let count = fleet.iter_processes(host_index).filter(|id| id.process.is_onboard()).count();
                assert!(
                    (14 * (400 / onboard_host_count)..=14 * 400usize.div_ceil(onboard_host_count)).contains(&count)
                );
            }
        }
    }

    #[test]
    fn sixty_hosts_reserve_ten_and_spread_phases_and_airframes() {
        let fleet = create_fleet(60, 400, Topology::THREE_LANES);
        assert_eq!((fleet.onboard_host_count, &fleet.gateways[0].host_indexes[..]), (50, &[50, 51, 52][..]));
        for host_index in 53..60 {
            assert!((48..=66).contains(&fleet.list_aircraft(host_index).len()));
        }
        for host_index in 0..50 {
            // An aircraft's phase is its number.
            let phases = Vec::from_iter(fleet.list_aircraft(host_index));
            assert!(phases.windows(2).all(|pair| (8..=10).contains(&(pair[1] - pair[0]))));
            assert!(BTreeSet::from_iter(phases.iter().map(|&aircraft| fleet.get_airframe_host(aircraft))).len() <= 4);
        }
    }
}
