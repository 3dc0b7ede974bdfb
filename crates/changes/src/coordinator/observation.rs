//! Decides whether a deployment's restarted processes work, and reverses a deployment whose processes don't.

use super::Coordinator;
use super::lifecycle::{AircraftWork, Check, MILLISECOND_NS, Phase, Wait};
use crate::placement::iter_processes;
use crate::records::{DeploymentGoal, Goal, OpenStep};

/// From the restart until the latest time at which the observation can begin.
const START_TIMEOUT_NS: i64 = 10_000 * MILLISECOND_NS;

impl Coordinator {
    /// Succeeds once the step has ended: its processes have stayed healthy for `observation_ms`, or its change has failed.
    /// `verification` is the result of its last phase.
    pub(super) fn observe_restart(
        &mut self,
        check: Check,
        work: &mut AircraftWork,
        (step, goal): (&OpenStep, DeploymentGoal),
        verification: Result<(), Wait>,
    ) -> Result<(), Wait> {
        let (Phase::Verifying { installation_ns }, false) = (work.phase, step.changed.is_empty()) else {
            return verification;
        };
        let observation_ns = i64::from(goal.observation_ms) * MILLISECOND_NS;
        // A supervisor restarts a process faster than the gateway notices its silence.
        let has_restarted = |&&(process, pid): &&_| work.healthy_since_ns.is_some() && check.get_pid(process) != pid;
        let restarted = work.observed_pids.iter().find(has_restarted).map(|&(process, _)| process);
        work.restarted_process = work.restarted_process.or(restarted);
        // Its actuators take no command until this step has ended, so the step is judged by what has been seen.
        let has_dead_host =
            self.configurations[&check.aircraft].hosts.keys().any(|&index| self.is_host_dead(work, index));
        let restarted = restarted.or(work.restarted_process.filter(|_| has_dead_host));
        let verification =
            verification.and(restarted.map_or(Ok(()), |process| Err(Some(format!("{process} has restarted")))));
        if verification.is_ok() {
            work.observed_pids =
                iter_processes(step.changed).map(|process| (process, check.get_pid(process))).collect();
            let healthy_ns = check.now_ns - *work.healthy_since_ns.get_or_insert(check.now_ns);
            return if healthy_ns >= observation_ns || has_dead_host || self.has_failed(step.task.revision) {
                Ok(())
            } else {
                Err(None)
            };
        }
        work.healthy_since_ns = None;
        // A dead host says nothing about the release.
        if let Some(host_index) = step.target.filter(|&index| self.exchanges.get_failure(index).is_some()) {
            work.phase = Phase::Verifying { installation_ns: check.now_ns };
            return Err(self.describe_host_failure(work, host_index));
        }
        let elapsed_ns = check.now_ns - installation_ns;
        let failed = iter_processes(check.select_failed(step.changed, elapsed_ns)).next().or(restarted);
        let Some(process) = failed.filter(|_| elapsed_ns > START_TIMEOUT_NS) else {
            return verification;
        };
        let host_index = self.configurations[&check.aircraft].get_slot(process).host_index;
        let (aircraft, host) = (check.aircraft, self.inventory.get_name(host_index));
        for change in self.history.changes.iter_mut().filter(|change| Some(change.revision) == step.task.revision) {
            change
                .failure
                .get_or_insert(format!("{process} of aircraft {aircraft} on host {host} did not stay healthy"));
        }
        self.unwritten.history = Some(self.history.clone());
        // A cancellation has dropped the task that becomes the reversal.
        if !goal.is_reversal && !work.queue.tasks.iter().any(|task| matches!(task.goal, Goal::Deploy(_))) {
            work.queue.tasks.push(step.task);
        }
        Ok(())
    }

    fn has_failed(&self, revision: Option<u64>) -> bool {
        self.history.changes.iter().any(|change| Some(change.revision) == revision && change.failure.is_some())
    }

    /// Turns each unfinished deployment of a failed change towards the release that the aircraft had before.
    pub(super) fn reverse_failed_deployments(&self, aircraft: u32, work: &mut AircraftWork) {
        work.queue.tasks.retain_mut(|task| match &mut task.goal {
            Goal::Deploy(goal) if !goal.is_reversal && self.has_failed(task.revision) => {
                let rollout = self.configurations[&aircraft].rollout;
                let has_begun = rollout.current == goal.release;
                *goal = DeploymentGoal::create_reversal(rollout.previous);
                has_begun
            }
            _ => true,
        });
    }
}
