//! The phases of one aircraft's step.
//!
//! 1. *Prepare.* Every host that stays or joins reports the current version, and every process that stays is healthy. The
//!    step then takes no spare that the aircraft needs, and overlaps no earlier one. The next version is stored.
//! 2. *Stop.* The old host installs it, if it answers. Its processes would otherwise reach only some peers during the fence.
//! 3. *Fence.* The hosts that stay install it, and so drop the keys of the old process.
//! 4. *Start.* The new host installs it. That is safe at any time, so the two waits before it only save frames.
//! 5. *Verify.* The gateway hears the changed processes healthy after every host that stays has the version.
//!
//! A process that doesn't start is moved again by a further step, since a version is never taken back.

use std::collections::{BTreeMap, BTreeSet};

use gerrow_api::changes::{HostRole, HostState};
use gerrow_configuration::{AircraftReport, Configuration};
use gerrow_record::{Process, ProcessSet};

use super::{Coordinator, FleetView, HistoryState};
use crate::placement::{REDUNDANT_GROUPS, is_running, iter_processes};
use crate::records::{Goal, Move, MoveCause, OpenStep, Task, TaskQueue};
use crate::steps::Step;

pub const MILLISECOND_NS: i64 = 1_000_000;
const MAX_OPEN_STEPS: usize = 256;
/// Bounds the processes that start on one host together.
const MAX_OPEN_STEPS_PER_TARGET: usize = 32;
/// An older report doesn't show that its host is up.
const MAX_REPORT_AGE_NS: i64 = 5000 * MILLISECOND_NS;
/// These two are in addition to the time of the exchanges.
const STOP_TIMEOUT_NS: i64 = 300 * MILLISECOND_NS;
const FENCE_TIMEOUT_NS: i64 = 1000 * MILLISECOND_NS;
/// For a target that is unreachable or reports a failure.
const FAILED_START_TIMEOUT_NS: i64 = 3000 * MILLISECOND_NS;
/// For any other.
const START_TIMEOUT_NS: i64 = 60_000 * MILLISECOND_NS;
/// For a controller that is heard, and checks or copies its log. That grows with the aircraft's history.
const CATCH_UP_TIMEOUT_NS: i64 = 3_600_000 * MILLISECOND_NS;
/// How long a retirement waits for `unknown` commands, and for gaps that make no progress. Some are never settled.
const SETTLEMENT_TIMEOUT_NS: i64 = 5000 * MILLISECOND_NS;
/// Between two checks of an aircraft that waits, unless a report arrives.
const CHECK_INTERVAL_NS: i64 = 100 * MILLISECOND_NS;

#[derive(Clone, Copy)]
pub enum Phase {
    Stopping,
    Fencing,
    Starting,
    Verifying { installation_ns: i64 },
}

pub struct AircraftWork {
    pub queue: TaskQueue,
    /// Of the open step.
    pub phase: Phase,
    /// Since when the processes that a deployment has restarted have been healthy.
    pub healthy_since_ns: Option<i64>,
    /// The first that has restarted again during the open step's observation.
    pub restarted_process: Option<Process>,
    /// The IDs of those processes at that time.
    pub observed_pids: Vec<(Process, Option<u32>)>,
    /// When this coordinator first saw the aircraft's retirement without a command that may execute.
    settlement_start_ns: Option<i64>,
    /// When this coordinator first saw the open step.
    step_start_ns: Option<i64>,
    /// The configuration before the open step, unless an earlier coordinator began that.
    previous: Option<Configuration>,
    /// By host index, each with its time.
    reports: BTreeMap<usize, (AircraftReport, i64)>,
    next_check_ns: i64,
    /// Why the aircraft can't go on.
    pub wait_cause: Option<String>,
    /// Why the last attempt to reach the aircraft's next gateway has failed.
    pub transfer_failure: Option<String>,
}

impl AircraftWork {
    pub fn new(queue: TaskQueue) -> Self {
        let (phase, reports) = (Phase::Stopping, BTreeMap::new());
        Self {
            queue,
            phase,
            healthy_since_ns: None,
            restarted_process: None,
            observed_pids: Vec::new(),
            settlement_start_ns: None,
            step_start_ns: None,
            previous: None,
            reports,
            next_check_ns: i64::MIN,
            wait_cause: None,
            transfer_failure: None,
        }
    }

    pub fn add_report(&mut self, host_index: usize, report: AircraftReport, now_ns: i64) {
        self.reports.insert(host_index, (report, now_ns));
        self.next_check_ns = i64::MIN;
    }

    pub fn is_delivery_due(&self, current: &Configuration, host_index: usize, gateway_hosts: &[usize]) -> bool {
        let source = self.queue.open_step.as_ref().and_then(|step| step.task.get_source());
        let is_concerned = current.hosts.contains_key(&host_index)
            || gateway_hosts.contains(&host_index)
            || source == Some(host_index);
        is_concerned && !self.has_version(host_index, current.version)
    }

    fn has_version(&self, host_index: usize, version: u64) -> bool {
        self.reports.get(&host_index).map_or(0, |(report, _)| report.version) >= version
    }
}

impl Task {
    fn get_source(&self) -> Option<usize> {
        if let Goal::Move(goal) = self.goal { Some(goal.source) } else { None }
    }
}

/// Why a step can't begin or end yet: a fault, or `None` for a reply that is on its way.
pub type Wait = Option<String>;

/// One poll's view of one aircraft.
#[derive(Clone, Copy)]
pub struct Check<'a> {
    pub aircraft: u32,
    pub now_ns: i64,
    view: &'a dyn FleetView,
}

impl Check<'_> {
    pub fn get_pid(self, process: Process) -> Option<u32> {
        self.view.get_pid(self.aircraft, process)
    }

    /// Returns those of `processes` that are unhealthy `elapsed_ns` after their start, without a controller that catches up.
    pub fn select_failed(self, processes: ProcessSet, elapsed_ns: i64) -> ProcessSet {
        let is_catching_up =
            |&process: &Process| elapsed_ns < CATCH_UP_TIMEOUT_NS && self.view.is_starting(self.aircraft, process);
        let exempt = ProcessSet::from_iter(Process::CONTROLLERS.into_iter().filter(is_catching_up));
        self.select_unhealthy(processes & !exempt, i64::MIN)
    }

    /// Returns those of `processes` that have not been heard healthy after `time_ns`.
    pub fn select_unhealthy(self, processes: ProcessSet, time_ns: i64) -> ProcessSet {
        iter_processes(processes)
            .filter(|&process| self.view.get_heartbeat_ns(self.aircraft, process) <= Some(time_ns))
            .collect()
    }
}

impl Coordinator {
    pub(super) fn advance_aircraft(&mut self, now_ns: i64, view: &dyn FleetView) {
        let mut all_work = std::mem::take(&mut self.work);
        let mut open_targets =
            Vec::from_iter(all_work.values().filter_map(|work| Some(work.queue.open_step.as_ref()?.target)));
        all_work.retain(|&aircraft, work| {
            let (check, earlier_queue) = (Check { aircraft, now_ns, view }, work.queue.clone());
            if work.queue.tasks.iter().any(|task| task.goal == Goal::Retire) {
                self.confirm_history(aircraft, view);
            }
            // A restored journal may have a step of an aircraft that has left since.
            work.queue.open_step.take_if(|_| !self.is_own_aircraft(aircraft));
            if let Some(step) = earlier_queue.open_step.as_ref().filter(|_| self.is_own_aircraft(aircraft)) {
                let result = self.advance_step(check, work, step);
                work.queue.open_step.take_if(|_| result.is_ok());
                (work.wait_cause, work.next_check_ns) = (result.err().flatten(), i64::MIN);
            }
            if work.queue.open_step.is_none() && open_targets.len() < MAX_OPEN_STEPS && now_ns >= work.next_check_ns {
                work.next_check_ns = now_ns + CHECK_INTERVAL_NS;
                self.begin_next_step(check, work, &open_targets);
                open_targets.extend(work.queue.open_step.as_ref().map(|step| step.target));
            }
            if work.queue != earlier_queue {
                self.unwritten.queues.insert(aircraft, work.queue.clone());
            }
            work.queue != TaskQueue::default()
        });
        self.work = all_work;
    }

    /// Records that the journal has every command of an aircraft that is being retired, once that is so.
    fn confirm_history(&mut self, aircraft: u32, view: &dyn FleetView) {
        if self.inventory.unrecovered_aircraft.contains(&aircraft)
            && self.configurations.get(&aircraft).is_some_and(is_running)
            && view.get_history_state(aircraft) == HistoryState::Complete
        {
            self.inventory.unrecovered_aircraft.remove(&aircraft);
            self.unwritten.inventory = Some(self.inventory.clone());
        }
    }

    /// A task that waits holds up no later one, which may be the drain of the host for which it waits.
    fn begin_next_step(&mut self, check: Check, work: &mut AircraftWork, open_targets: &[Option<usize>]) {
        work.wait_cause = None;
        self.reverse_failed_deployments(check.aircraft, work);
        for task in work.queue.tasks.clone() {
            let current = self.configurations.get(&check.aircraft);
            let version = current.map_or(1, |current| current.version + 1).max(self.min_version);
            let step = match (self.get_placement().plan_step(check.aircraft, current, task.goal, version), task.goal) {
                (
                    Err(_),
                    Goal::Move(Move { cause: MoveCause::Balance | MoveCause::Automatic | MoveCause::DeadHost, .. }),
                ) => Ok(None),
                (_, Goal::Transfer { .. })
                    if current.is_some_and(|current| {
                        is_running(current) && current.gateway_index == self.settings.gateway_index
                    }) =>
                {
                    work.wait_cause = work.wait_cause.take().or(work.transfer_failure.clone());
                    continue;
                }
                _ if !self.is_own_aircraft(check.aircraft) => Ok(None),
                (_, Goal::AwaitReplicas) => {
                    let mut names = self.list_own_hosts().into_iter().map(|index| self.inventory.get_name(index));
                    let unhealthy = names.find(|name| !check.view.is_replica_healthy(name));
                    unhealthy.map_or(Ok(None), |name| Err(format!("the gateway's replica on {name} has not caught up")))
                }
                (_, Goal::Move(Move { cause: MoveCause::Rollback, processes, .. }))
                    if check.select_unhealthy(processes, i64::MIN).is_empty() =>
                {
                    Ok(None)
                }
                (Ok(None), Goal::Park { .. }) if !self.is_configuration_confirmed(check.aircraft) => {
                    Err("most of its hosts have not answered".into())
                }
                (step, _) => step,
            };
            let wait = match step {
                Ok(None) => {
                    work.queue.tasks.retain(|other| *other != task);
                    continue;
                }
                Ok(Some(Step { target: target @ Some(_), .. }))
                    if open_targets.iter().filter(|&&open| open == target).count() >= MAX_OPEN_STEPS_PER_TARGET =>
                {
                    None
                }
                Ok(Some(step)) => match self.prepare_step(check, work, task, &step) {
                    Ok(()) => return self.open_step(work, task, step),
                    Err(wait) => wait,
                },
                Err(cause) => Some(cause),
            };
            // Its reason may be gone by the time that the fault ends.
            if wait.is_some()
                && matches!(task.goal, Goal::Move(Move { cause: MoveCause::Automatic | MoveCause::DeadHost, .. }))
            {
                work.queue.tasks.retain(|other| *other != task);
            }
            // The change has had its effect, so it doesn't wait for an aircraft that is unreachable.
            if wait.is_some() && task.goal == Goal::FollowRevocations {
                work.queue.tasks.iter_mut().filter(|other| **other == task).for_each(|other| other.revision = None);
            }
            work.wait_cause = work.wait_cause.take().or(wait);
        }
    }

    /// Returns whether a step of `task` needs the host. A dead host could otherwise never be left.
    fn is_host_required(&self, task: Task, host_index: usize) -> bool {
        let is_dispensable = !self.inventory.is_active(host_index) || task.goal == Goal::FollowKeyFiles;
        let is_abandoned = is_dispensable && self.exchanges.get_failure(host_index).is_some();
        task.get_source() != Some(host_index) && !is_abandoned && task.goal != Goal::FollowRevocations
    }

    /// Returns whether the host is unreachable, and its automatic move waits for the open step to end.
    pub(super) fn is_host_dead(&self, work: &AircraftWork, host_index: usize) -> bool {
        let is_move = |task: &Task| matches!(task.goal, Goal::Move(Move { cause: MoveCause::DeadHost, source, .. }) if source == host_index);
        !self.is_reachable(host_index) && work.queue.tasks.iter().any(is_move)
    }

    pub(super) fn describe_host_failure(&self, work: &AircraftWork, host_index: usize) -> Wait {
        let name = self.inventory.get_name(host_index);
        let describe_report =
            || Some(format!("host {name} reports: {}", work.reports.get(&host_index)?.0.failure.as_ref()?));
        self.exchanges
            .get_failure(host_index)
            .map(|cause| format!("host {name} is unreachable: {cause}"))
            .or_else(describe_report)
    }

    /// Asks each of `hosts` again, and fails unless there is none.
    fn await_hosts(&mut self, check: Check, work: &AircraftWork, hosts: BTreeSet<usize>) -> Result<(), Wait> {
        hosts.iter().for_each(|&host_index| self.exchanges.request_report(host_index, check.aircraft));
        if hosts.is_empty() {
            Ok(())
        } else {
            Err(hosts.iter().find_map(|&index| self.describe_host_failure(work, index)))
        }
    }

    fn prepare_step(&mut self, check: Check, work: &mut AircraftWork, task: Task, step: &Step) -> Result<(), Wait> {
        if !is_running(&step.configuration) {
            let is_unrecovered = self.inventory.unrecovered_aircraft.contains(&check.aircraft);
            let mut may_settle =
                || check.now_ns - *work.settlement_start_ns.get_or_insert(check.now_ns) < SETTLEMENT_TIMEOUT_NS;
            return if check.view.has_open_commands(check.aircraft) {
                Err(Some("it has open commands".into()))
            } else if check.view.has_unknown_commands(check.aircraft) && may_settle() {
                Err(Some("it has commands with an unknown outcome".into()))
            } else if is_unrecovered
                && (check.view.get_history_state(check.aircraft) != HistoryState::Incomplete || may_settle())
            {
                Err(Some("the gateway is fetching its commands".into()))
            } else {
                Ok(())
            };
        }
        let current = self.configurations.get(&check.aircraft);
        // An aircraft that has been handed over takes no command until this step, which restarts no process.
        if current.is_some_and(|current| current.gateway_index != step.configuration.gateway_index) {
            return Ok(());
        }
        let airframe_host = step.configuration.get_slot(Process::AIRFRAME).host_index;
        let needs_replicas = |index| {
            index == airframe_host
                && !task.goal.needs_only_majority()
                && current.is_some_and(|current| current.leaving_replicas.is_some())
        };
        let is_prepared = |host_index: usize| {
            let version =
                current.filter(|current| current.hosts.contains_key(&host_index)).map_or(0, |current| current.version);
            let is_current = |(report, time_ns): &(AircraftReport, i64)| {
                let has_replicas = report.are_replicas_current || !needs_replicas(host_index);
                check.now_ns - time_ns <= MAX_REPORT_AGE_NS && report.version >= version && has_replicas
            };
            work.reports.get(&host_index).is_some_and(is_current)
                && self.describe_host_failure(work, host_index).is_none()
        };
        let mut hosts = step.configuration.list_hosts();
        // The hosts may have a version that a lost journal lacks, so most of them must have answered.
        let is_minority = 2 * hosts.iter().filter(|&&index| is_prepared(index)).count() <= hosts.len();
        let needs_every_host = task.goal.needs_only_majority() && is_minority;
        // No replica is given up while its replacement is down.
        hosts.extend(self.list_own_hosts().into_iter().filter(|_| task.goal == Goal::FollowGateway));
        hosts.retain(|&index| {
            (needs_every_host || self.is_host_required(task, index) || needs_replicas(index)) && !is_prepared(index)
        });
        // The inventory may lack an aircraft that flies: another gateway may have it, or the journal may be stale.
        let others =
            self.inventory.hosts.iter().filter(|(_, host)| current.is_none() && host.state != HostState::Removed);
        let is_unasked = |&index: &usize| !work.reports.contains_key(&index) && self.is_reachable(index);
        hosts.extend(others.map(|(&index, _)| index).filter(is_unasked));
        let health = current
            .filter(|_| task.goal != Goal::FollowGateway && !task.goal.needs_only_majority())
            .map_or(Ok(()), |current| self.check_health(check, current, task, step.changed));
        let (is_first, generation) = (current.is_none(), current.map_or(0, Configuration::get_signing_generation));
        self.await_hosts(check, work, hosts).and(health.map_err(Some))?;
        if is_first {
            self.await_silent_hosts(check, work, &step.configuration)?;
        }
        if matches!(task.goal, Goal::RotateKeys { .. } | Goal::Add) {
            self.await_authority(check, work, step.configuration.get_signing_generation() > generation)?;
        }
        if matches!(task.goal, Goal::Deploy(_)) && !step.changed.is_empty() {
            self.await_releases(check, work, task, &step.configuration)?;
        }
        Ok(())
    }

    /// P2: waits while the onboard hosts that have not answered are more than half as many as those of `first`, since they
    /// could be running the aircraft. That includes drained hosts: a drain moves only the aircraft that the journal has.
    fn await_silent_hosts(&mut self, check: Check, work: &AircraftWork, first: &Configuration) -> Result<(), Wait> {
        let used_hosts =
            BTreeSet::from_iter(first.topology.iter_onboard().map(|process| first.get_slot(process).host_index));
        let silent_hosts = BTreeSet::from_iter(self.inventory.hosts.iter().filter_map(|(&index, host)| {
            let is_candidate = host.role == HostRole::Onboard && host.state != HostState::Removed;
            (is_candidate && !work.reports.contains_key(&index)).then_some(index)
        }));
        let silent_count = silent_hosts.len();
        if 2 * silent_count <= used_hosts.len() {
            return Ok(());
        }
        let describe_wait = |cause| {
            format!(
                "{silent_count} hosts don't answer, and could already run it; start them, or remove those that are gone for \
                 good from the fleet file: {cause}"
            )
        };
        self.await_hosts(check, work, silent_hosts).map_err(|wait| wait.map(describe_wait))
    }

    /// Every replica must have the leader's generation of the authority: one with an older one could not lead afterwards, and a
    /// newer one would be left out. A dead replica matters only if the step `is_adopting` that generation.
    fn await_authority(&mut self, check: Check, work: &AircraftWork, is_adopting: bool) -> Result<(), Wait> {
        let expected = self.settings.authority_generation;
        let get_generation = |index| Some(work.reports.get(&index)?.0.authority_generation.unwrap_or(0));
        let mut hosts = BTreeSet::from_iter(self.list_own_hosts());
        hosts.retain(|&index| {
            get_generation(index) != Some(expected) && (is_adopting || self.exchanges.get_failure(index).is_none())
        });
        let difference = hosts.iter().find_map(|&index| {
            let (name, generation) = (self.inventory.get_name(index), get_generation(index)?);
            Some(format!(
                "the key file of host {name} has generation {generation} of the authority, and the leader's {expected}"
            ))
        });
        self.await_hosts(check, work, hosts).map_err(|wait| wait.or(difference))
    }

    /// No process restarts until every host can start the release.
    fn await_releases(
        &mut self,
        check: Check,
        work: &AircraftWork,
        task: Task,
        next: &Configuration,
    ) -> Result<(), Wait> {
        let mut causes = Vec::new();
        for (&host_index, (report, _)) in work.reports.iter().filter(|(index, _)| next.hosts.contains_key(index)) {
            if let Some(cause) = report.missing_release.as_ref().filter(|_| self.is_host_required(task, host_index)) {
                self.exchanges.request_report(host_index, check.aircraft);
                causes.push(format!("host {}: {cause}", self.inventory.get_name(host_index)));
            }
        }
        causes.into_iter().next().map_or(Ok(()), |cause| Err(Some(cause)))
    }

    /// Fails if the aircraft can't spare `changed`. Only processes on the hosts that it leaves may be down.
    fn check_health(
        &self,
        check: Check,
        current: &Configuration,
        task: Task,
        changed: ProcessSet,
    ) -> Result<(), String> {
        // A moved controller starts with an empty log, and its old one may have the only copy of a record.
        let controllers = changed & ProcessSet::CONTROLLERS;
        if check.select_unhealthy(controllers, i64::MIN) != controllers
            && check.view.is_fetching_records(check.aircraft)
        {
            return Err("the gateway is reading the controllers' logs".into());
        }
        let examined = match task.goal {
            Goal::Deploy(_) | Goal::Park { .. } if changed.is_empty() => ProcessSet::default(),
            // The restart may be that of a release which doesn't work.
            Goal::Deploy(_) => !changed,
            _ => !ProcessSet::default(),
        };
        let unhealthy =
            check.select_unhealthy(examined & ProcessSet::from_iter(current.topology.iter_onboard()), i64::MIN);
        let is_needed = |process: &Process| {
            let host_index = current.get_slot(*process).host_index;
            let is_spare =
                |group: ProcessSet| group.has_any(*process) && (changed & !ProcessSet::from(*process)).has_any(group);
            let is_left = task.get_source() == Some(host_index) || !self.inventory.is_active(host_index);
            !is_left || REDUNDANT_GROUPS.into_iter().any(is_spare)
        };
        iter_processes(unhealthy).find(is_needed).map_or(Ok(()), |process| {
            Err(format!(
                "{process} on host {} is not healthy",
                self.inventory.get_name(current.get_slot(process).host_index)
            ))
        })
    }

    fn open_step(&mut self, work: &mut AircraftWork, task: Task, Step { configuration, changed, target }: Step) {
        if let Goal::Move(Move { cause: MoveCause::Rollback, source, .. }) = task.goal {
            // The task whose step has failed would repeat it.
            work.queue.tasks.retain(|other| !matches!(other.goal, Goal::Move(Move { cause: MoveCause::Balance | MoveCause::Automatic | MoveCause::DeadHost, target, .. }) if target == source));
        }
        self.exchanges.withdraw_requests(configuration.aircraft);
        work.queue.open_step = Some(OpenStep { task, changed, target });
        (work.phase, work.step_start_ns, work.wait_cause) = (Phase::Stopping, None, None);
        (work.healthy_since_ns, work.restarted_process) = (None, None);
        work.previous = self.store_configuration(configuration);
    }

    /// Succeeds once the step has ended.
    fn advance_step(&mut self, check: Check, work: &mut AircraftWork, step: &OpenStep) -> Result<(), Wait> {
        let elapsed_ns = check.now_ns - *work.step_start_ns.get_or_insert(check.now_ns);
        let mut result = self.advance_phase(check, work, step, elapsed_ns);
        if let Goal::Deploy(goal) = step.task.goal {
            result = self.observe_restart(check, work, (step, goal), result);
        }
        let Err(wait) = result else {
            self.count_moves(step);
            return Ok(());
        };
        let current = &self.configurations[&check.aircraft];
        if is_running(current) && work.queue.tasks.iter().any(|task| task.goal == Goal::Retire) {
            return Ok(());
        }
        let Some((source, target)) = step.task.get_source().zip(step.target) else { return Err(wait) };
        let has_failed = self.describe_host_failure(work, target).is_some();
        if elapsed_ns < if has_failed { FAILED_START_TIMEOUT_NS } else { START_TIMEOUT_NS }
            || check.select_failed(step.changed, elapsed_ns).is_empty()
        {
            return Err(wait);
        }
        if work.reports.get(&target).is_some_and(|(report, _)| report.failure.is_some()) {
            self.usage.exclude_ports(current, step.changed);
        }
        let goal =
            Goal::Move(Move { processes: step.changed, source: target, target: source, cause: MoveCause::Rollback });
        work.queue.tasks.insert(0, Task { goal, ..step.task });
        Ok(())
    }

    fn advance_phase(
        &mut self,
        check: Check,
        work: &mut AircraftWork,
        step: &OpenStep,
        elapsed_ns: i64,
    ) -> Result<(), Wait> {
        let current = &self.configurations[&check.aircraft];
        let mut lagging = current.list_hosts();
        lagging.extend(self.list_own_hosts().into_iter().chain(step.task.get_source()));
        // A delivery can wait for the exchange before it.
        let delivery_ns = 2 * self.exchanges.get_duration_ns(lagging.iter().copied());
        let (stop_timeout_ns, fence_timeout_ns) = (STOP_TIMEOUT_NS + delivery_ns, FENCE_TIMEOUT_NS + 2 * delivery_ns);
        lagging.retain(|&index| !work.has_version(index, current.version));
        // The others get the version too, if they answer.
        let is_required = |index| {
            current.hosts.contains_key(&index)
                && self.is_host_required(step.task, index)
                && !self.is_host_dead(work, index)
        };
        let is_answering = |index| elapsed_ns < fence_timeout_ns && self.exchanges.get_failure(index).is_none();
        let awaited =
            BTreeSet::from_iter(lagging.iter().copied().filter(|&index| is_required(index) || is_answering(index)));
        let is_peer = |index: &usize| ![step.target, step.task.get_source()].contains(&Some(*index));
        let peers = BTreeSet::from_iter(lagging.iter().copied().filter(|&index| is_answering(index)).filter(is_peer));
        if let Phase::Stopping = work.phase {
            let is_unstopped = |index: &usize| lagging.contains(index) && is_answering(*index);
            let source = step
                .task
                .get_source()
                .or(step.target)
                .filter(|index| elapsed_ns < stop_timeout_ns && is_unstopped(index));
            self.await_hosts(check, work, source.into_iter().collect())?;
            work.phase = Phase::Fencing;
        }
        if let Phase::Fencing = work.phase {
            self.await_hosts(check, work, peers)?;
            work.phase = Phase::Starting;
        }
        lagging.iter().for_each(|&index| self.exchanges.request_report(index, check.aircraft));
        self.await_hosts(check, work, awaited)?;
        let installation_ns =
            if let Phase::Verifying { installation_ns } = work.phase { installation_ns } else { check.now_ns };
        work.phase = Phase::Verifying { installation_ns };
        let current = &self.configurations[&check.aircraft];
        // A later task moves a process on a drained or a dead host.
        let is_staying = |process: &Process| {
            let host_index = current.get_slot(*process).host_index;
            self.inventory.is_active(host_index) && !self.is_host_dead(work, host_index)
        };
        let staying = iter_processes(step.changed).filter(is_staying).collect();
        if let Some(process) = iter_processes(check.select_unhealthy(staying, installation_ns)).next() {
            let is_late = elapsed_ns > FAILED_START_TIMEOUT_NS / 2;
            step.target
                .filter(|_| is_late)
                .into_iter()
                .for_each(|index| self.exchanges.request_report(index, check.aircraft));
            return Err((elapsed_ns > FAILED_START_TIMEOUT_NS).then(|| format!("{process} is not healthy yet")));
        }
        if let Some(previous) = work.previous.take() {
            for &host_index in previous.hosts.keys().filter(|&&index| work.has_version(index, current.version)) {
                self.usage.release_ports(host_index, &previous, current);
            }
        }
        Ok(())
    }

    fn count_moves(&mut self, step: &OpenStep) {
        let moved_count = if step.task.get_source().is_some() { u64::from(step.changed.count_members()) } else { 0 };
        if moved_count > 0 {
            self.history.moved_process_count += moved_count;
            let changes = self.history.changes.iter_mut().filter(|change| Some(change.revision) == step.task.revision);
            changes.for_each(|change| change.moved_process_count += moved_count);
            self.unwritten.history = Some(self.history.clone());
        }
    }
}
