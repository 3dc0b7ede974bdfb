//! Moves processes off slow and dead hosts (journal/decisions/automatic-moves.md).
//!
//! It only asks the [`Coordinator`] for moves, so a wrong decision costs time and never a promise. It stores nothing: a new
//! leader measures again.

mod lateness;

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use gerrow_api::changes::{AutomaticMove, FleetOverview, HostCondition, HostRole};
use gerrow_configuration::Configuration;
use gerrow_record::{Process, ProcessSet};

use self::lateness::LatenessTable;
use crate::placement::{REDUNDANT_GROUPS, is_running, iter_processes, select_processes};
use crate::records::{Move, MoveCause};
use crate::{Coordinator, FleetView, Inventory};

const SECOND_NS: i64 = 1_000_000_000;
/// Half of the time between a lane's samples.
const SAMPLE_INTERVAL_NS: i64 = SECOND_NS / 5;
const DECISION_INTERVAL_NS: i64 = 2 * SAMPLE_INTERVAL_NS;
/// A host is slow above this multiple of the median lateness, plus the margin.
const SLOW_RATIO: f64 = 2.0;
const SLOW_MARGIN_MS: f64 = 0.6;
/// At most one in this many hosts is slow, so that an overload of the whole fleet moves little.
const HOSTS_PER_SLOW_HOST: usize = 8;
/// For this long the gateway has shown no process of a host as healthy, before it is dead.
const DEAD_TIMEOUT_NS: i64 = 3 * SECOND_NS;
/// The same for a host that this leader has never heard, which may still be starting with the fleet.
const START_TIMEOUT_NS: i64 = 30 * SECOND_NS;
/// For this long a slow or dead host has shown no such sign, before it gets processes again.
const RECOVERY_NS: i64 = 30 * SECOND_NS;
/// A host above this multiple of the mean number of processes takes none from a slow host. Load makes a host late too, so
/// with a higher limit the moves feed themselves.
const MAX_LOAD_RATIO: f64 = 1.1;
/// The same for a dead host's processes.
const MAX_RECOVERY_LOAD_RATIO: f64 = 1.3;
/// In a small fleet the hosts' loads differ by more than those ratios, so a host may always exceed the mean by this many processes.
const MIN_LOAD_MARGIN: f64 = 4.0;
/// Above this mean number of processes, 11 aircraft for each host, nothing leaves a slow host. At 16 for each four-core machine,
/// a tenth more load overloaded the targets (journal/decisions/automatic-moves.md).
const MAX_MEAN_LOAD: f64 = 160.0;
const MAX_OPEN_MOVES: usize = 128;
/// From dead hosts. A slow host's processes go only to a host without an open move.
const MAX_OPEN_MOVES_PER_TARGET: usize = 4;
const MAX_LISTED_MOVES: usize = 100;

#[derive(Clone, Copy, Default)]
enum Liveness {
    /// None of its processes has been heard or missed.
    #[default]
    Unknown,
    Heard,
    Silent {
        /// When it counts as dead.
        deadline_ns: i64,
    },
}

#[derive(Clone, Copy, Default)]
struct HostStatus {
    lateness_ms: Option<f64>,
    liveness: Liveness,
    condition: HostCondition,
    /// When it was last slow or dead.
    last_fault_ns: Option<i64>,
}

#[derive(Default)]
pub struct Balancer {
    lateness: LatenessTable,
    /// Of the onboard hosts that are active or have processes, by host index.
    hosts: BTreeMap<usize, HostStatus>,
    /// By host index, as of its last report. No list is empty.
    suspended_aircraft: BTreeMap<usize, Vec<u32>>,
    /// By aircraft.
    open_targets: BTreeMap<u32, usize>,
    moves: VecDeque<AutomaticMove>,
    last_sample_ns: Option<i64>,
    last_decision_ns: Option<i64>,
}

fn iter_flying(coordinator: &Coordinator) -> impl Iterator<Item = &Configuration> {
    coordinator
        .get_configurations()
        .values()
        .filter(|current| is_running(current) && coordinator.is_own_aircraft(current.aircraft))
}

fn get_frame_path() -> ProcessSet {
    REDUNDANT_GROUPS.into_iter().fold(ProcessSet::default(), |all, group| all | group)
}

/// Returns the time since `last_ns` and resets that, if it is at least `interval_ns`.
fn poll_interval(last_ns: &mut Option<i64>, interval_ns: i64, now_ns: i64) -> Option<i64> {
    let elapsed_ns = last_ns.map_or(interval_ns, |last_ns| now_ns - last_ns);
    (elapsed_ns >= interval_ns).then(|| *last_ns = Some(now_ns)).and(Some(elapsed_ns))
}

impl Balancer {
    /// Call it before [`Coordinator::poll_actions`], at least every 400 ms. Returns whether it has judged the hosts again.
    pub fn request_moves(&mut self, coordinator: &mut Coordinator, now_ns: i64, view: &impl FleetView) -> bool {
        if let Some(elapsed_ns) = poll_interval(&mut self.last_sample_ns, SAMPLE_INTERVAL_NS, now_ns) {
            self.lateness.age_samples(elapsed_ns, now_ns);
            // During a move, a sample may be of the old host.
            for current in iter_flying(coordinator).filter(|current| !coordinator.is_changing(current.aircraft)) {
                self.lateness.add_samples(current, view.get_lateness_samples(current.aircraft), now_ns);
            }
        }
        let is_due = poll_interval(&mut self.last_decision_ns, DECISION_INTERVAL_NS, now_ns).is_some();
        if is_due {
            self.observe_hosts(coordinator, now_ns, view);
            self.update_conditions(coordinator, now_ns);
            if !coordinator.get_placement().settings.are_automatic_moves_disabled {
                self.evacuate_hosts(coordinator);
            }
        }
        is_due
    }

    /// Takes the aircraft that a host's report lists as suspended.
    pub fn set_suspended_aircraft(&mut self, host_index: usize, aircraft_numbers: Vec<u32>) {
        self.suspended_aircraft.insert(host_index, aircraft_numbers);
        self.suspended_aircraft.retain(|_, aircraft_numbers| !aircraft_numbers.is_empty());
    }

    /// Returns [`Coordinator::describe_fleet`] with the hosts' conditions and the automatic moves.
    pub fn describe_fleet(&self, coordinator: &Coordinator) -> FleetOverview {
        let mut fleet = FleetOverview { automatic_moves: self.moves.clone().into(), ..coordinator.describe_fleet() };
        for host in &mut fleet.hosts {
            let Some(status) = self.hosts.get(&host.index) else { continue };
            host.lateness_us = status.lateness_ms.map(|lateness_ms| (lateness_ms * 1e3) as u32);
            host.condition = Some(status.condition);
            host.suspended_aircraft = self.suspended_aircraft.get(&host.index).cloned().unwrap_or_default();
        }
        fleet
    }

    /// An aircraft of which nothing is heard says nothing about its hosts, since its ground link may be down.
    fn observe_hosts(&mut self, coordinator: &mut Coordinator, now_ns: i64, view: &impl FleetView) {
        let (mut heard, mut missing) = (BTreeSet::new(), BTreeSet::new());
        for current in iter_flying(coordinator) {
            let is_healthy = |process: &Process| view.get_heartbeat_ns(current.aircraft, *process).is_some();
            let (healthy, unhealthy): (Vec<_>, Vec<_>) = current.topology.iter_onboard().partition(is_healthy);
            let get_host = |process: &Process| current.get_slot(*process).host_index;
            heard.extend(healthy.iter().map(get_host));
            // A Byzantine computer can be silent on a healthy host.
            missing
                .extend(unhealthy.iter().filter(|process| !healthy.is_empty() && !process.is_computer()).map(get_host));
        }
        // Only the host can say that its processes are silent because it has suspended them.
        self.suspended_aircraft.retain(|&index, _| coordinator.is_reachable(index));
        heard.extend(self.suspended_aircraft.keys());
        missing.iter().chain(self.suspended_aircraft.keys()).for_each(|&index| coordinator.probe_host(index));
        let lateness_ms = self.lateness.compute_lateness_ms();
        let update_host = |index| {
            let previous = self.hosts.get(&index).copied().unwrap_or_default();
            let is_left_dead = previous.condition == HostCondition::Dead && !coordinator.is_reachable(index);
            let liveness = match previous.liveness {
                _ if heard.contains(&index) => Liveness::Heard,
                Liveness::Unknown if !missing.contains(&index) => Liveness::Unknown,
                _ if !missing.contains(&index) && !is_left_dead => Liveness::Heard,
                Liveness::Unknown => Liveness::Silent { deadline_ns: now_ns + START_TIMEOUT_NS },
                Liveness::Heard => Liveness::Silent { deadline_ns: now_ns + DEAD_TIMEOUT_NS },
                silent => silent,
            };
            (index, HostStatus { lateness_ms: lateness_ms.get(&index).copied(), liveness, ..previous })
        };
        // A cancelled drain leaves its host with processes.
        let placement = coordinator.get_placement();
        let is_used =
            |&index: &usize| placement.inventory.is_active(index) || placement.usage.count_processes(index) > 0;
        let onboard = placement.inventory.hosts.iter().filter(|(_, host)| host.role == HostRole::Onboard);
        let indexes = onboard.map(|(&index, _)| index).filter(is_used);
        self.hosts = indexes.map(update_host).collect();
    }

    fn update_conditions(&mut self, coordinator: &mut Coordinator, now_ns: i64) {
        let mut ranking =
            Vec::from_iter(self.hosts.iter().filter_map(|(&index, host)| Some((host.lateness_ms?, index))));
        ranking.sort_by(|first, second| second.0.total_cmp(&first.0));
        let median_ms = ranking.get(ranking.len() / 2).map_or(0.0, |&(lateness_ms, _)| lateness_ms);
        ranking.retain(|&(lateness_ms, index)| {
            lateness_ms > SLOW_RATIO * median_ms + SLOW_MARGIN_MS && self.lateness.is_persistently_late(index)
        });
        ranking.truncate(self.hosts.len().div_ceil(HOSTS_PER_SLOW_HOST));
        for (&index, host) in &mut self.hosts {
            host.condition = match host.liveness {
                Liveness::Silent { deadline_ns } if now_ns >= deadline_ns => HostCondition::Dead,
                _ if self.suspended_aircraft.contains_key(&index) => HostCondition::Overloaded,
                _ if ranking.iter().any(|&(_, slow_index)| slow_index == index) => HostCondition::Slow,
                _ if host.last_fault_ns.is_some_and(|time_ns| now_ns - time_ns < RECOVERY_NS) => {
                    HostCondition::Recovering
                }
                _ => HostCondition::Normal,
            };
            if host.condition >= HostCondition::Slow {
                host.last_fault_ns = Some(now_ns);
            }
            // An unreachable host is no target until it answers again.
            if matches!(host.liveness, Liveness::Silent { .. }) || !coordinator.is_reachable(index) {
                coordinator.probe_host(index);
            }
        }
    }

    /// The dead hosts come first, and then the slowest.
    fn evacuate_hosts(&mut self, coordinator: &mut Coordinator) {
        let is_automatic =
            |goal: Move| matches!(goal.cause, MoveCause::Automatic | MoveCause::DeadHost | MoveCause::Rollback);
        self.open_targets.retain(|&aircraft, _| coordinator.has_move(aircraft, is_automatic));
        let get_urgency = |index: &usize| match self.hosts.get(index)? {
            HostStatus { condition: HostCondition::Dead, .. } => Some(f64::INFINITY),
            HostStatus { condition: HostCondition::Slow | HostCondition::Overloaded, lateness_ms, .. } => *lateness_ms,
            _ => None,
        };
        let (mut candidates, suspended) = (Vec::new(), BTreeSet::from_iter(self.suspended_aircraft.values().flatten()));
        for current in iter_flying(coordinator).filter(|current| !suspended.contains(&current.aircraft)) {
            candidates
                .extend(current.hosts.keys().filter_map(|index| Some((get_urgency(index)?, *index, current.aircraft))));
        }
        candidates.sort_by(|first, second| second.0.total_cmp(&first.0));
        let loads = self.hosts.keys().map(|&index| coordinator.get_placement().usage.count_processes(index));
        let mean_load = loads.sum::<usize>() as f64 / self.hosts.len() as f64;
        // The loads count only this gateway's aircraft, and the other gateways' are on the same hosts.
        let Inventory { aircraft_count, retired_aircraft, .. } = coordinator.get_inventory();
        let flying_count = (*aircraft_count as usize).saturating_sub(retired_aircraft.len());
        let is_dense = mean_load * flying_count as f64 > MAX_MEAN_LOAD * iter_flying(coordinator).count() as f64;
        candidates.retain(|(_, source, _)| !is_dense || self.hosts[source].condition == HostCondition::Dead);
        for (_, source, aircraft) in candidates {
            // A change would wait for a dead host for good. A host that answers may only be running a broken release.
            let is_urgent = self.hosts[&source].condition == HostCondition::Dead
                && !coordinator.is_reachable(source)
                && !coordinator.has_move(aircraft, |goal| {
                    goal.cause == MoveCause::DeadHost || (goal.cause, goal.source) == (MoveCause::Drain, source)
                });
            if self.open_targets.len() < MAX_OPEN_MOVES && (is_urgent || !coordinator.is_changing(aircraft)) {
                self.request_move(coordinator, aircraft, source, mean_load);
            }
        }
    }

    fn request_move(&mut self, coordinator: &mut Coordinator, aircraft: u32, source: usize, mean_load: f64) {
        let (placement, current) = (coordinator.get_placement(), &coordinator.get_configurations()[&aircraft]);
        let movable = select_processes(current, source) & placement.get_movable_processes();
        let HostStatus { condition, lateness_ms, .. } = self.hosts[&source];
        let (processes, cause) = match condition {
            HostCondition::Dead => (movable, MoveCause::DeadHost),
            _ => (movable & get_frame_path(), MoveCause::Automatic),
        };
        if cause == MoveCause::Automatic && processes.is_empty() {
            return;
        }
        // No host gets two parts of the frame path, or a discrete actuator together with a controller's copy of its log.
        let log_holders = ProcessSet::CONTROLLERS | Process::CARGO | Process::ENGINE | Process::FUEL;
        let conflicts = if processes.has_any(log_holders) { get_frame_path() | log_holders } else { get_frame_path() };
        let rank_target = |(&index, host): (&usize, &HostStatus)| {
            let is_normal =
                matches!((host.condition, host.liveness), (HostCondition::Normal, Liveness::Heard | Liveness::Unknown));
            let has_conflict = !processes.is_empty()
                && current.hosts.contains_key(&index)
                && select_processes(current, index).has_any(conflicts);
            let is_faster =
                cause == MoveCause::DeadHost || host.lateness_ms.map(|own_ms| SLOW_RATIO * own_ms) < lateness_ms;
            let open_count = self.open_targets.values().filter(|&&target| target == index).count();
            // The usage counts a move only once its step has begun.
            let load = placement.usage.count_processes(index) + open_count * processes.count_members() as usize;
            let (max_open_count, max_load_ratio) = match cause {
                MoveCause::DeadHost => (MAX_OPEN_MOVES_PER_TARGET, MAX_RECOVERY_LOAD_RATIO),
                _ => (1, MAX_LOAD_RATIO),
            };
            let max_load = (max_load_ratio * mean_load).max(mean_load + MIN_LOAD_MARGIN);
            let has_capacity = open_count < max_open_count && load as f64 <= max_load;
            (is_normal
                && placement.inventory.is_active(index)
                && coordinator.is_reachable(index)
                && is_faster
                && !has_conflict
                && has_capacity)
                .then_some((load, index))
        };
        for (_, target) in BTreeSet::from_iter(self.hosts.iter().filter_map(rank_target)) {
            if coordinator.request_move(aircraft, Move { processes, source, target, cause }).is_ok() {
                self.open_targets.insert(aircraft, target);
                let [source, target] = [source, target].map(|index| coordinator.get_inventory().get_name(index).into());
                let (processes, lateness_us) =
                    (iter_processes(processes).collect(), lateness_ms.map(|ms| (ms * 1e3) as u32));
                return self.list_move(AutomaticMove {
                    aircraft,
                    processes,
                    source,
                    target,
                    cause: condition,
                    lateness_us,
                });
            }
        }
    }

    /// Replaces an earlier attempt, which the coordinator has dropped.
    fn list_move(&mut self, new: AutomaticMove) {
        self.moves
            .retain(|old| (old.aircraft, &old.source, &old.processes) != (new.aircraft, &new.source, &new.processes));
        self.moves.push_back(new);
        self.moves.drain(..self.moves.len().saturating_sub(MAX_LISTED_MOVES));
    }
}
