//! What operators and the policy of automatic moves ask of the coordinator.

use std::collections::{BTreeMap, BTreeSet};

use gerrow_api::ApiError;
use gerrow_api::changes::{
    ChangePlan, ChangeProgress, ChangeState, DeploymentTarget, FleetOverview, HostOverview, HostState,
};
use gerrow_configuration::{AircraftState, Configuration};
use gerrow_record::TailNumbers;

use super::Coordinator;
use super::lifecycle::AircraftWork;
use crate::placement::is_running;
use crate::planner::Planner;
use crate::records::{ChangeRecord, DeploymentGoal, Goal, Move, MoveCause, Task, TaskQueue};
use crate::{Change, Host};

const MAX_RUNNING_CHANGES: usize = 100;
const MAX_FINISHED_CHANGES: usize = 100;
const MAX_LISTED_WAITS: usize = 20;
const MAX_ID_BYTES: usize = 64;

#[derive(Clone, Debug, Default)]
pub struct Submission {
    pub id: String,
    /// It tells the change from any other.
    pub description: String,
    pub operator: String,
    /// That of the plan which the operator has seen.
    pub revision: Option<u64>,
}

/// Yields the revision of each change that the aircraft has not finished.
fn iter_revisions(queue: &TaskQueue) -> impl Iterator<Item = u64> {
    queue.tasks.iter().chain(queue.open_step.as_ref().map(|step| &step.task)).filter_map(|task| task.revision)
}

impl Coordinator {
    pub fn plan_change(&self, change: &Change) -> Result<ChangePlan, ApiError> {
        Ok(self.run_planner(change)?.plan)
    }

    fn run_planner(&self, change: &Change) -> Result<Planner<'_>, ApiError> {
        let is_drain = matches!(change, Change::Drain { .. } | Change::Undrain { .. });
        let busy_aircraft = match *change {
            Change::TransferAircraft { aircraft, gateway_index } => {
                let is_other_transfer = |task: &Task| {
                    matches!(task.goal, Goal::Transfer { .. }) && task.goal != Goal::Transfer { gateway_index }
                };
                self.work.get(&aircraft).filter(|work| work.queue.tasks.iter().any(is_other_transfer)).map(|_| aircraft)
            }
            _ => self.find_departing_aircraft().filter(|_| !is_drain),
        };
        if let Some(aircraft) = busy_aircraft {
            return Err(ApiError::Conflict(format!(
                "aircraft {aircraft} is moving to another gateway; wait for that change"
            )));
        }
        if let Change::Deploy(deployment) = change
            && let DeploymentTarget::Predecessor { file_hash } = &deployment.target
            && let Some(id) = self.find_running_deployment(file_hash)
        {
            return Err(ApiError::Conflict(format!(
                "change {id} is still deploying that release; wait for it, or run `gerrow changes --cancel {id}` first"
            )));
        }
        let mut planner = Planner::new(self.get_placement(), &self.configurations);
        planner.plan_change(change)?;
        self.verify_parked_states(change, &mut planner.goals)?;
        if let Some(id) = self.find_opposed_change(change, &planner.goals) {
            return Err(ApiError::Conflict(format!(
                "change {id} is still running, and would undo this one; wait for it, or run `gerrow changes --cancel {id}` first"
            )));
        }
        self.verify_replica_names(&planner).map(|()| planner)
    }

    /// The planner has read whether an aircraft is parked from the journal, which may be stale.
    fn verify_parked_states(&self, change: &Change, goals: &mut Vec<(u32, Goal)>) -> Result<(), ApiError> {
        let is_unconfirmed = |aircraft| self.is_own_aircraft(aircraft) && !self.is_configuration_confirmed(aircraft);
        match *change {
            Change::Park { aircraft, is_parked } if goals.is_empty() && is_unconfirmed(aircraft) => {
                goals.push((aircraft, Goal::Park { is_parked }))
            }
            Change::Apply { ref fleet, .. } if !fleet.may_retire_in_flight => {
                let is_retired_unchecked = |&&(aircraft, goal): &&(u32, Goal)| {
                    goal == Goal::Retire
                        && !self.inventory.retired_aircraft.contains(&aircraft)
                        && is_unconfirmed(aircraft)
                };
                if let Some((aircraft, _)) = goals.iter().find(is_retired_unchecked) {
                    return Err(ApiError::Conflict(format!(
                        "most hosts of aircraft {aircraft} have not answered since the gateway's start, so it may no longer be \
                         parked; retry once they are reachable, or add --in-flight"
                    )));
                }
            }
            _ => {}
        }
        Ok(())
    }

    /// The planner sees the aircraft's configurations, and not the tasks that will alter them. `goals` are those of `change`.
    fn find_opposed_change(&self, change: &Change, goals: &[(u32, Goal)]) -> Option<&str> {
        let is_opposed = |number: u32, task: &Task| match (change, task.goal) {
            (&Change::Park { aircraft, is_parked }, Goal::Park { is_parked: other }) => {
                aircraft == number && is_parked != other
            }
            (&Change::Undrain { host_index }, Goal::Move(Move { source, cause: MoveCause::Drain, .. })) => {
                host_index == source
            }
            // The aircraft would end at a removed gateway.
            (Change::Apply { fleet, .. }, Goal::Transfer { gateway_index }) => gateway_index >= fleet.gateways.len(),
            (Change::Apply { fleet, .. }, Goal::Add) => self.settings.gateway_index >= fleet.gateways.len(),
            (Change::Deploy(deployment), Goal::Deploy(other)) => {
                let is_named = deployment.aircraft.is_empty() || deployment.aircraft.contains(&number);
                let is_rollback = matches!(deployment.target, DeploymentTarget::Predecessor { .. });
                let planned = goals.iter().find_map(|&(aircraft, goal)| match goal {
                    Goal::Deploy(own) if aircraft == number => Some(own.release),
                    _ => None,
                });
                let reached = self.configurations.get(&number).filter(|_| is_named && !is_rollback);
                planned.or(reached.map(|own| own.rollout.current)).is_some_and(|release| release != other.release)
            }
            _ => false,
        };
        let mut tasks =
            self.work.iter().flat_map(|(&number, work)| work.queue.tasks.iter().map(move |task| (number, task)));
        let revision = tasks.find_map(|(number, task)| task.revision.filter(|_| is_opposed(number, task)))?;
        Some(&self.history.changes.iter().find(|change| change.revision == revision)?.id)
    }

    /// After a replacement, only the configurations of a gateway's aircraft tell its hosts that they run its replicas.
    fn verify_replica_names(&self, Planner { inventory, goals, .. }: &Planner) -> Result<(), ApiError> {
        let own_index = self.settings.gateway_index;
        let is_transfer = |goal: &Goal| matches!(goal, Goal::Transfer { .. });
        let leaving = BTreeSet::from_iter(goals.iter().filter(|(_, goal)| is_transfer(goal)).map(|goal| goal.0));
        let is_staying = |current: &Configuration| {
            let mut tasks = self.work.get(&current.aircraft).into_iter().flat_map(|work| &work.queue.tasks);
            is_running(current)
                && self.is_own_aircraft(current.aircraft)
                && !leaving.contains(&current.aircraft)
                && !tasks.any(|task| is_transfer(&task.goal))
        };
        let replicas = inventory.gateway_replicas.get(&own_index);
        let needs_aircraft = replicas.is_some_and(|replicas| !replicas.former_host_indexes.is_empty())
            && own_index < inventory.count_gateways(&self.settings);
        match leaving.first() {
            Some(aircraft) if needs_aircraft && !self.configurations.values().any(is_staying) => {
                Err(ApiError::Conflict(format!(
                    "aircraft {aircraft} is the last of gateway {own_index}, whose replaced replica starts only from an \
                     aircraft's configuration; transfer another aircraft to that gateway first"
                )))
            }
            _ => Ok(()),
        }
    }

    /// Returns the ID of a change that has yet to give an aircraft the release with `file_hash`.
    fn find_running_deployment(&self, file_hash: &str) -> Option<&str> {
        let is_deployment = |task: &&Task| {
            matches!(task.goal, Goal::Deploy(DeploymentGoal { release: Some(release), is_reversal: false, .. })
                if release.file_hash.to_string() == file_hash)
        };
        let revision = self.work.values().flat_map(|work| &work.queue.tasks).find(is_deployment)?.revision?;
        Some(&self.history.changes.iter().find(|change| change.revision == revision)?.id)
    }

    /// The change is durable after the next [`super::Action::Store`]. A repeated submission has no effect.
    pub fn submit_change(&mut self, change: &Change, submission: Submission) -> Result<ChangeProgress, ApiError> {
        let Submission { id, description, operator, revision } = submission;
        if !(1..=MAX_ID_BYTES).contains(&id.len())
            || !id.bytes().all(|byte| byte.is_ascii_alphanumeric() || byte == b'-')
        {
            return Err(ApiError::Invalid(format!(
                "id is {id:?}; expected 1 to {MAX_ID_BYTES} ASCII letters, digits and hyphens"
            )));
        }
        match self.get_progress(&id) {
            Ok(progress) if progress.description == description => return Ok(progress),
            Ok(progress) => {
                return Err(ApiError::Conflict(format!("the ID {id} names the change `{}`", progress.description)));
            }
            Err(_) => {}
        }
        if let Some(revision) = revision.filter(|&revision| revision != self.inventory.revision) {
            let latest =
                self.history.changes.last().map(|last| format!(" after `{}` by {}", last.description, last.operator));
            return Err(ApiError::Conflict(format!(
                "the plan is stale: it is for revision {revision}, and the fleet has revision {}{}; plan again",
                self.inventory.revision,
                latest.unwrap_or_default()
            )));
        }
        let running = BTreeSet::from_iter(self.work.values().flat_map(|work| iter_revisions(&work.queue)));
        if running.len() >= MAX_RUNNING_CHANGES {
            return Err(ApiError::Overloaded(format!(
                "{MAX_RUNNING_CHANGES} changes are running; wait for one, or cancel it"
            )));
        }
        let Planner { mut inventory, mut goals, .. } = self.run_planner(change)?;
        if let Change::Apply { .. } = change {
            let earlier_count = self.inventory.tail_number_removal_count;
            if std::mem::take(&mut inventory.has_dropped_tail_numbers)
                || inventory.tail_number_removal_count > earlier_count
            {
                inventory.tail_number_removal_count = earlier_count.max(self.min_version) + 1;
            }
            inventory.tail_numbers_version = self.min_version;
        }
        if inventory.collect_revocations() != self.inventory.collect_revocations() {
            let planned = BTreeSet::from_iter(goals.iter().map(|goal| goal.0));
            let idle = self.list_idle_aircraft().filter(|aircraft| !planned.contains(aircraft));
            goals.extend(idle.map(|aircraft| (aircraft, Goal::FollowRevocations)));
        }
        inventory.revision += 1;
        let get_version = |index| self.inventory.gateway_replicas.get(index).map_or(0, |replicas| replicas.version);
        let replaced = inventory.gateway_replicas.iter_mut();
        for (_, replicas) in replaced.filter(|(index, next)| get_version(*index) < next.version) {
            replicas.version = replicas.version.max(self.min_version);
        }
        let (revision, aircraft_count) =
            (inventory.revision, BTreeSet::from_iter(goals.iter().map(|goal| goal.0)).len() as u32);
        goals.into_iter().for_each(|(aircraft, goal)| self.add_task(aircraft, Task { revision: Some(revision), goal }));
        let changes = &mut self.history.changes;
        changes.retain(|change| {
            running.contains(&change.revision) || change.revision + MAX_FINISHED_CHANGES as u64 > revision
        });
        let record = ChangeRecord {
            revision,
            id,
            description,
            operator,
            aircraft_count,
            moved_process_count: 0,
            is_cancelled: false,
            failure: None,
        };
        changes.push(record.clone());
        (self.unwritten.inventory, self.unwritten.history) = (Some(inventory.clone()), Some(self.history.clone()));
        self.inventory = inventory;
        Ok(self.describe_change(&record))
    }

    pub(crate) fn has_move(&self, aircraft: u32, is_selected: impl Fn(Move) -> bool) -> bool {
        let mut tasks = self.work.get(&aircraft).into_iter().flat_map(|work| &work.queue.tasks);
        tasks.any(|task| matches!(task.goal, Goal::Move(goal) if is_selected(goal)))
    }

    /// The move is dropped if the aircraft turns out to have a fault on another host.
    pub(crate) fn request_move(&mut self, aircraft: u32, goal: Move) -> Result<(), String> {
        let is_allowed = goal.cause == MoveCause::DeadHost || !self.is_changing(aircraft);
        let current = self.configurations.get(&aircraft).filter(|_| is_allowed);
        let current = current.ok_or_else(|| format!("aircraft {aircraft} is unknown, or has another change"))?;
        let goal = Goal::Move(goal);
        self.get_placement()
            .plan_step(aircraft, Some(current), goal, current.version + 1)?
            .ok_or("the processes can't move")?;
        self.add_task(aircraft, Task { revision: None, goal });
        Ok(())
    }

    pub fn set_tail_numbers(&mut self, tail_numbers: &TailNumbers) {
        if self.inventory.tail_numbers.clone().unwrap_or_default() != *tail_numbers {
            self.inventory.tail_numbers = Some(tail_numbers.clone());
            self.unwritten.inventory = Some(self.inventory.clone());
        }
    }

    /// Yields the running aircraft of this gateway that have no task.
    fn list_idle_aircraft(&self) -> impl Iterator<Item = u32> {
        let running = self.configurations.values().filter(|current| is_running(current));
        running
            .map(|current| current.aircraft)
            .filter(|&number| self.is_own_aircraft(number) && !self.is_changing(number))
    }

    /// Adds the tasks that follow from the key files and the inventory, and not from a change.
    pub(super) fn add_implied_tasks(&mut self) {
        let own = self.configurations.values().filter(|current| self.is_own_aircraft(current.aircraft));
        let find_goal =
            |current: &Configuration| Some((current.aircraft, self.get_placement().find_implied_goal(current)?));
        for (aircraft, goal) in Vec::from_iter(own.filter_map(find_goal)) {
            if let Some(work) = self.work.get_mut(&aircraft) {
                if goal != Goal::FollowKeyFiles || work.queue.tasks.iter().any(|task| task.goal == goal) {
                    continue;
                }
                // The step's processes no longer run, so it can't end. Its task stays.
                work.queue.open_step = None;
            }
            self.add_task(aircraft, Task { revision: None, goal });
        }
        let revocations = self.inventory.collect_revocations();
        let is_behind = |aircraft: &u32| self.configurations[aircraft].revocations != revocations;
        for aircraft in Vec::from_iter(self.list_idle_aircraft().filter(is_behind)) {
            self.add_task(aircraft, Task { revision: None, goal: Goal::FollowRevocations });
        }
    }

    pub(super) fn add_task(&mut self, aircraft: u32, task: Task) {
        let queue = &mut self.work.entry(aircraft).or_insert_with(|| AircraftWork::new(TaskQueue::default())).queue;
        queue.tasks.push(task);
        self.unwritten.queues.insert(aircraft, queue.clone());
    }

    /// Drops the change's moves, rotations and restarts that have not begun. Aircraft are still added and retired.
    pub fn cancel_change(&mut self, id: &str) -> Result<ChangeProgress, ApiError> {
        let index = self.find_change(id)?;
        let change = &mut self.history.changes[index];
        let was_cancelled = change.is_cancelled;
        for (&aircraft, AircraftWork { queue, .. }) in &mut self.work {
            let is_moving_replicas =
                self.configurations.get(&aircraft).is_some_and(|current| current.leaving_replicas.is_some());
            let is_handed_over = self
                .inventory
                .gateway_indexes
                .get(&aircraft)
                .is_some_and(|&index| index != self.settings.gateway_index);
            let is_dropped = |task: &mut Task| {
                let is_needed = matches!(
                    task.goal,
                    Goal::FollowGateway
                        | Goal::FollowRevocations
                        | Goal::Add
                        | Goal::Retire
                        | Goal::Deploy(DeploymentGoal { is_reversal: true, .. })
                        | Goal::Move(Move { cause: MoveCause::Rollback, .. })
                );
                task.revision == Some(change.revision) && !is_needed && !is_moving_replicas && !is_handed_over
            };
            if queue.tasks.extract_if(.., is_dropped).count() > 0 {
                change.is_cancelled = true;
                self.unwritten.queues.insert(aircraft, queue.clone());
            }
        }
        if change.is_cancelled && !was_cancelled {
            self.inventory.cancellation_count += 1;
            self.unwritten.inventory = Some(self.inventory.clone());
        }
        self.unwritten.history = Some(self.history.clone());
        self.get_progress(id)
    }

    pub fn get_progress(&self, id: &str) -> Result<ChangeProgress, ApiError> {
        Ok(self.describe_change(&self.history.changes[self.find_change(id)?]))
    }

    fn find_change(&self, id: &str) -> Result<usize, ApiError> {
        let index = self.history.changes.iter().position(|change| change.id == id);
        index.ok_or_else(|| {
            ApiError::NotFound(format!("none of the last {MAX_FINISHED_CHANGES} changes has the ID {id:?}"))
        })
    }

    fn describe_change(&self, change: &ChangeRecord) -> ChangeProgress {
        let remaining =
            self.work.iter().filter(|(_, work)| iter_revisions(&work.queue).any(|other| other == change.revision));
        let waits = remaining
            .clone()
            .filter_map(|(aircraft, work)| Some(format!("aircraft {aircraft}: {}", work.wait_cause.as_ref()?)));
        let remaining_aircraft_count = remaining.count() as u32;
        ChangeProgress {
            id: change.id.clone(),
            description: change.description.clone(),
            operator: change.operator.clone(),
            state: match remaining_aircraft_count {
                0 if change.failure.is_some() => ChangeState::Failed,
                0 if change.is_cancelled => ChangeState::Cancelled,
                0 => ChangeState::Completed,
                _ => ChangeState::Running,
            },
            aircraft_count: change.aircraft_count,
            remaining_aircraft_count,
            moved_process_count: change.moved_process_count,
            failure: change.failure.clone(),
            waits: waits.take(MAX_LISTED_WAITS).collect(),
        }
    }

    pub fn describe_fleet(&self) -> FleetOverview {
        let describe_host = |(&index, &Host { ref identity, role, state }): (&usize, &Host)| HostOverview {
            index,
            name: identity.name.clone(),
            role,
            state,
            process_count: self.usage.count_processes(index),
            lateness_us: None,
            condition: None,
            suspended_aircraft: Vec::new(),
        };
        let hosts = self.inventory.hosts.iter().map(describe_host);
        let running = self
            .configurations
            .values()
            .filter(|current| is_running(current) && self.is_own_aircraft(current.aircraft));
        let mut releases = BTreeMap::<_, BTreeSet<_>>::new();
        for current in running.clone() {
            for release in current.topology.iter_onboard().filter_map(|process| current.rollout.get_release(process)) {
                releases.entry(release.file_hash).or_default().insert(current.aircraft);
            }
        }
        let parked = running.filter(|current| current.state == AircraftState::Parked);
        FleetOverview {
            parked_aircraft: parked.map(|current| current.aircraft).collect(),
            releases: releases.into_iter().map(|(hash, aircraft)| (hash.to_string(), aircraft)).collect(),
            revision: self.inventory.revision,
            hosts: hosts.filter(|host| host.state != HostState::Removed || host.process_count > 0).collect(),
            retired_aircraft: self.inventory.retired_aircraft.iter().copied().collect(),
            changes: self.history.changes.iter().map(|change| self.describe_change(change)).collect(),
            moved_process_count: self.history.moved_process_count,
            automatic_moves: Vec::new(),
        }
    }
}
