//! Which host runs each process (journal/decisions/placement.md).
//!
//! An aircraft's processes form *units*, each of which gets its own machine while there are enough. Consecutive
//! aircraft start on consecutive hosts, so each host gets an equal number of each unit, with phases from all over the
//! frame. This *computed placement* is arithmetic on the aircraft number. [Signed configurations](crate::live) replace it.

use std::collections::BTreeSet;
use std::ops::Range;

use gerrow_configuration::Slot;
use gerrow_record::{Manifest, Process, Role, Topology};
use serde::{Deserialize, Serialize};

use crate::{Fleet, GatewaySettings, ProcessId};

/// Returns the aircraft that share a gateway with `aircraft`.
pub fn compute_gateway_aircraft(aircraft: u32, aircraft_count: u32, gateway_count: u32) -> Range<u32> {
    let range_length = aircraft_count.div_ceil(gateway_count);
    let first = aircraft / range_length * range_length;
    first..aircraft_count.min(first + range_length)
}

/// Over how many machines the frame path of an aircraft with three lanes is spread.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Placement {
    /// The lanes and the controllers are apart from the sensors and the channels.
    #[default]
    SixMachines,
    /// Each has a sensor, a channel and a lane, and two have a controller. In the simulator it misses up to half fewer frames.
    /// It is off, since a machine then has two computers; select it where machines stall (journal/decisions/three-machines.md).
    ThreeMachines,
}

/// Returns the index of the unit of an onboard process or the airframe. The airframe is in the last one.
fn get_unit(topology: Topology, placement: Placement, process: Process) -> usize {
    if topology == Topology::ONE_LANE {
        // The aircraft can't fly without the lane's machine anyway. With the sensors and `controller:0` there too, a
        // frame crosses the network twice instead of three times.
        return match process.get_role() {
            Role::Channel(index) => index,
            Role::Controller(1) => 3,
            _ => 4,
        };
    }
    let unit = match (process.get_role(), process.get_lane()) {
        (Role::Channel(index) | Role::Sensor(index), _) => index,
        (Role::Controller(index), _) | (_, Some(index)) => 3 + index,
        // Apart from each other, and from the controllers, which hold the other copies of their outcomes.
        (Role::DiscreteActuator, _) => process.get_index() - Process::CARGO.get_index(),
        _ => 5,
    };
    if placement == Placement::ThreeMachines { unit % 3 } else { unit }
}

impl Fleet {
    /// Returns the index of the host that runs the process; for a gateway, that of its first replica.
    pub fn get_host(&self, id: ProcessId) -> usize {
        match id.process {
            Process::GATEWAY => self.get_gateway(id.aircraft).host_indexes[0],
            _ => self.get_slot(id).host_index,
        }
    }

    /// `id` is an onboard process or an airframe.
    pub(crate) fn get_slot(&self, id: ProcessId) -> Slot {
        self.get_configuration(id.aircraft)
            .map_or_else(|| self.compute_base_slot(id), |current| current.get_slot(id.process))
    }

    pub(crate) fn compute_base_slot(&self, ProcessId { aircraft, process }: ProcessId) -> Slot {
        let (unit, stride) = (get_unit(self.get_base_topology(), self.placement, process), self.get_stride());
        let offset = match (process.get_role(), self.count_units()) {
            // They are not in the frame path, so they can stay apart from the controllers, on the next three hosts.
            (Role::DiscreteActuator, 3) if stride == 1 => unit + 2,
            (Role::DiscreteActuator, 3) => unit * stride + 1,
            _ => unit * stride,
        };
        let host_index = match process {
            Process::AIRFRAME if !self.airframe_host_indexes.is_empty() => self.get_airframe_host(aircraft),
            _ => (aircraft as usize + offset) % self.onboard_host_count,
        };
        Slot { host_index, port_row: aircraft as usize / self.onboard_host_count, slot_version: 0 }
    }

    /// Returns on how many hosts an aircraft's frame path runs, if there are enough.
    pub fn count_units(&self) -> usize {
        get_unit(self.get_base_topology(), self.placement, Process::AIRFRAME) + 1
    }

    /// Returns the distance between the hosts of consecutive units, which spreads out a fleet with few aircraft.
    fn get_stride(&self) -> usize {
        (self.onboard_host_count / self.count_units()).max(1)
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
    pub(crate) fn get_phase_index(&self, aircraft: u32) -> u32 {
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
            _ => self.get_host(id) == host_index && !self.is_stopped(id.aircraft),
        }
    }

    /// Returns the host's processes in ascending order, with a gateway once for each of its aircraft.
    pub fn iter_processes(&self, host_index: usize) -> impl Iterator<Item = ProcessId> {
        let processes = self.topology.iter_peers().chain([Process::AIRFRAME]);
        self.iter_aircraft()
            .flat_map(move |aircraft| processes.clone().map(move |process| ProcessId { aircraft, process }))
            .filter(move |&id| self.is_on_host(id, host_index))
    }

    /// Returns the aircraft that have a process on the host.
    pub fn list_aircraft(&self, host_index: usize) -> BTreeSet<u32> {
        self.iter_processes(host_index).map(|id| id.aircraft).collect()
    }

    /// Returns the hosts that run one of the aircraft's processes, its airframe or a replica of its gateway.
    pub fn list_hosts(&self, aircraft: u32) -> BTreeSet<usize> {
        self.list_configured_hosts(aircraft)
            .into_iter()
            .chain(self.get_gateway(aircraft).host_indexes.iter().copied())
            .collect()
    }

    /// Returns [`Self::list_aircraft`] for each host of the base layout.
    pub(crate) fn group_aircraft_by_host(&self) -> Vec<Vec<u32>> {
        let mut aircraft_by_host = vec![Vec::new(); self.hosts.len()];
        for aircraft in 0..self.aircraft_count {
            self.list_hosts(aircraft).into_iter().for_each(|host_index| aircraft_by_host[host_index].push(aircraft));
        }
        aircraft_by_host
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
        let base_index = (aircraft.min(self.aircraft_count - 1) / self.count_gateway_aircraft()) as usize;
        self.get_configuration(aircraft).map_or(base_index, |configuration| configuration.gateway_index)
    }

    /// Returns the number of gateways in the key file, or else of those to which the base layout gives aircraft.
    pub(crate) fn count_gateways(&self) -> usize {
        self.live.gateway_count.unwrap_or(self.aircraft_count.div_ceil(self.count_gateway_aircraft()) as usize)
    }

    fn count_gateway_aircraft(&self) -> u32 {
        self.aircraft_count.div_ceil(self.get_base_gateways().len() as u32)
    }

    pub fn get_gateway(&self, aircraft: u32) -> &GatewaySettings {
        &self.gateways[self.get_gateway_index(aircraft)]
    }

    /// Returns the aircraft of the base layout that share a gateway with `aircraft`.
    pub fn get_gateway_aircraft(&self, aircraft: u32) -> Range<u32> {
        self.get_base_aircraft(self.get_gateway_index(aircraft))
    }

    /// Returns the aircraft that the base layout gives to a gateway.
    pub fn get_base_aircraft(&self, gateway_index: usize) -> Range<u32> {
        let base_count = self.get_base_gateways().len();
        if gateway_index >= base_count {
            return 0..0;
        }
        let first_aircraft = gateway_index as u32 * self.count_gateway_aircraft();
        compute_gateway_aircraft(first_aircraft, self.aircraft_count, base_count as u32)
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
    fn three_machines_form_disjoint_groups_and_keep_redundant_processes_apart() {
        let frame_path = [&Process::COMPUTERS[..], &Process::SENSORS, &Process::LANES].concat();
        let log_holders = [&Process::CONTROLLERS, &Process::ACTUATORS[1..]].concat();
        for host_count in 5..=64 {
            let placement = Placement::ThreeMachines;
            let fleet = Fleet { placement, ..create_fleet(host_count, 400, Topology::THREE_LANES) };
            for aircraft in 0..400 {
                assert_eq!(count_hosts(&fleet, aircraft, &frame_path), 3);
                for group in [&Process::CHANNELS[..], &Process::SENSORS, &Process::LANES, &log_holders] {
                    assert_eq!(count_hosts(&fleet, aircraft, group), group.len(), "{host_count} hosts");
                }
            }
            let list_hosts = |aircraft| {
                BTreeSet::from(Process::LANES.map(|process| fleet.get_host(ProcessId { aircraft, process })))
            };
            let group_count = BTreeSet::from_iter((0..400).map(list_hosts)).len();
            assert!(!fleet.onboard_host_count.is_multiple_of(3) || group_count == fleet.onboard_host_count / 3);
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
