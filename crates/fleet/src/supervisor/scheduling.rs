//! Which core and which real-time priority each aircraft's processes get.
//!
//! At one priority, a frame waits in its core's queue at each of its four hops. Once the queue is 5 ms long every frame
//! is late, and the work for missed frames keeps it that long. So on one host a core's aircraft get falling priorities in
//! the order of their phases. Each frame then runs to completion, and overload costs only the frames that don't fit
//! (journal/decisions/overload.md).

use std::collections::BTreeMap;

use super::limits::MAX_PROCESSES_PER_CORE;
use crate::{Fleet, ProcessId};

pub const MIN_FRAME_PRIORITY: i32 = 11;
/// Below the kernel's interrupt threads.
const MAX_FRAME_PRIORITY: i32 = 49;
/// For the threads that serve all of a host's aircraft: the relays, the gateway's driver and the recorder's drain.
const SERVICE_PRIORITY: i32 = MIN_FRAME_PRIORITY - 1;
/// 20 aircraft, whose frames take about half of a core.
const DENSE_PROCESSES_PER_CORE: usize = 20 * 12;

/// At normal priority a thread stays on one core, and gets only what that core's frames leave. A real-time thread moves
/// to any idle core. That is needed only on a dense host, and elsewhere clients' load could starve the machine through it
/// (journal/bugs/662-services-starve-between-frames.md).
pub fn select_service_priority(process_count: usize, core_count: usize) -> Option<i32> {
    (process_count > core_count * DENSE_PROCESSES_PER_CORE).then_some(SERVICE_PRIORITY)
}

/// Returns how many cores get no aircraft. A thread of normal priority, such as the journal's, can't collect its time
/// from the gaps of several full cores. A fleet that may fit gets every core, since it would otherwise be overloaded.
pub fn count_service_cores(process_count: usize, core_count: usize) -> usize {
    if process_count > core_count * MAX_PROCESSES_PER_CORE { core_count / 8 } else { 0 }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Assignment {
    pub core: usize,
    pub priority: i32,
    /// Above every `priority` of the core, unless its aircraft share one. See [`super::promotion`].
    pub promoted_priority: i32,
}

/// Assigns the aircraft to `cores` in the order of their phases, so each core's are evenly spread.
/// `ids` has one process of each aircraft.
pub fn assign_aircraft(
    fleet: &Fleet,
    mut ids: Vec<ProcessId>,
    cores: &[usize],
    permitted_priority: i32,
) -> BTreeMap<u32, Assignment> {
    let mut aircraft_by_core: BTreeMap<usize, Vec<u32>> = BTreeMap::new();
    ids.sort_by_key(|id| fleet.get_phase_ns(id.aircraft));
    for (index, id) in ids.into_iter().enumerate() {
        aircraft_by_core.entry(cores[index % cores.len()]).or_default().push(id.aircraft);
    }
    // The highest permitted priority is the stall probe's. Between hosts, datagrams don't arrive in the order of phases.
    let max_priority = if fleet.onboard_host_count > 1 { 0 } else { MAX_FRAME_PRIORITY.min(permitted_priority - 1) };
    // Half of the range is for promoted aircraft, and `max_priority` for the thread that promotes them.
    let max_level_count = ((max_priority - MIN_FRAME_PRIORITY) / 2).max(1);
    let mut assignments = BTreeMap::new();
    for (core, aircraft_numbers) in aircraft_by_core {
        let aircraft_count = aircraft_numbers.len() as i32;
        let level_count = max_level_count.min(aircraft_count);
        for (rank, aircraft) in (0..).zip(aircraft_numbers.into_iter().rev()) {
            let priority = MIN_FRAME_PRIORITY + rank * level_count / aircraft_count;
            let promoted_priority = if level_count > 1 { priority + level_count } else { priority };
            assignments.insert(aircraft, Assignment { core, priority, promoted_priority });
        }
    }
    assignments
}

/// Returns the assignment of an aircraft that comes to the host in flight: the least used core, and the lowest priority.
pub fn assign_added_aircraft(assignments: &BTreeMap<u32, Assignment>, cores: &[usize]) -> Assignment {
    let count_aircraft = |core: &&usize| assignments.values().filter(|assignment| assignment.core == **core).count();
    let core = *cores.iter().min_by_key(count_aircraft).expect("a process has a core");
    Assignment { core, priority: MIN_FRAME_PRIORITY, promoted_priority: MIN_FRAME_PRIORITY }
}

#[cfg(test)]
mod tests {
    use gerrow_record::{Process, Topology};

    use super::*;
    use crate::tests::create_fleet;

    /// Returns the priorities on the first of two cores, in the order of the phases.
    fn list_priorities(host_count: usize, aircraft_count: u32, permitted_priority: i32) -> Vec<i32> {
        let ids = (0..aircraft_count).map(|aircraft| ProcessId { aircraft, process: Process::SURFACES }).collect();
        let assignments = assign_aircraft(
            &create_fleet(host_count, aircraft_count, Topology::ONE_LANE),
            ids,
            &[0, 1],
            permitted_priority,
        );
        assignments.values().filter(|assignment| assignment.core == 0).map(|assignment| assignment.priority).collect()
    }

    #[test]
    fn only_a_fleet_beyond_the_fixed_limit_leaves_cores_to_the_services() {
        assert_eq!([1000, 1280, 1800].map(|aircraft_count| count_service_cores(aircraft_count * 12, 32)), [0, 0, 4]);
    }

    #[test]
    fn aircraft_with_one_placement_have_consecutive_phases() {
        let fleet = create_fleet(6, 14, Topology::THREE_LANES);
        let phase_indexes: Vec<_> = (0..14).map(|aircraft| fleet.get_phase_index(aircraft)).collect();
        assert_eq!(phase_indexes, [0, 3, 6, 8, 10, 12, 1, 4, 7, 9, 11, 13, 2, 5]);
    }

    #[test]
    fn earlier_phase_outranks_a_later_one_within_the_permitted_range() {
        assert_eq!(list_priorities(1, 8, 99), [14, 13, 12, 11]);
        assert_eq!(list_priorities(1, 8, 16), [12, 12, 11, 11]);
        assert_eq!(list_priorities(1, 8, 11), [11; 4]);
        assert_eq!(list_priorities(1, 80, 99)[0], 29);
        assert_eq!(list_priorities(5, 8, 99), [11; 4]);
    }
}
