//! The steps that give an aircraft's onboard processes another executable.
//!
//! The first step only names the release, so that the hosts load it. Each further one restarts the processes of one host.
//! Processes with different laws refuse each other, so a change of the law restarts all of them in one step.

use std::cmp::Reverse;

use gerrow_api::ApiError;
use gerrow_api::changes::{Deployment, DeploymentTarget};
use gerrow_configuration::{AircraftState, Configuration, FileHash, Release};
use gerrow_record::{LawHash, ProcessSet};

use crate::Settings;
use crate::placement::{Placement, REDUNDANT_GROUPS, iter_processes, select_processes};
use crate::records::DeploymentGoal;
use crate::steps::{Step, StepResult};

const MAX_OBSERVATION_MS: u32 = 3_600_000;

impl Settings {
    fn get_law_hash(&self, release: Option<Release>) -> LawHash {
        release.map_or(self.law_hash, |release| release.law_hash)
    }

    /// Returns whether some process of the aircraft has another law than `release`.
    pub(crate) fn is_law_change(&self, current: &Configuration, release: Option<Release>) -> bool {
        let has_other_law =
            |process| self.get_law_hash(current.rollout.get_release(process)) != self.get_law_hash(release);
        current.topology.iter_onboard().any(has_other_law)
    }

    /// Returns `None` if `deployment` doesn't concern the aircraft.
    pub(crate) fn select_goal(
        &self,
        deployment: &Deployment,
        current: &Configuration,
    ) -> Result<Option<DeploymentGoal>, ApiError> {
        let Deployment { target, observation_ms, may_interrupt, .. } = deployment.clone();
        if observation_ms > MAX_OBSERVATION_MS {
            return Err(ApiError::Invalid(format!(
                "observation_ms is {observation_ms}; the limit is {MAX_OBSERVATION_MS}"
            )));
        }
        let parse_hash = |text: &str| {
            FileHash::parse_hexadecimal(text)
                .ok_or_else(|| ApiError::Invalid(format!("file_hash is {text:?}; expected 64 hexadecimal digits")))
        };
        let release = match target {
            DeploymentTarget::HostExecutables => None,
            DeploymentTarget::Release { build, .. } if build.interface_hash != self.interface_hash => {
                return Err(ApiError::Conflict(format!(
                    "the release has the interface {:?}, and the gateway {:?}: their wire version, launch version, signals \
                     or actions differ, so every machine must stop for it",
                    build.interface_hash, self.interface_hash
                )));
            }
            DeploymentTarget::Release { file_hash, build } => {
                Some(Release { file_hash: parse_hash(&file_hash)?, law_hash: LawHash(build.law_hash) })
            }
            DeploymentTarget::Predecessor { file_hash } => {
                let (file_hash, rollout) = (parse_hash(&file_hash)?, current.rollout);
                let is_named = |release: Option<Release>| release.is_some_and(|release| release.file_hash == file_hash);
                match () {
                    _ if is_named(rollout.current) && rollout.is_reversed => {
                        return Err(ApiError::Conflict(format!(
                            "aircraft {} has returned to that release from a later one, so its predecessor is unknown; run \
                             `gerrow deploy` with the expected file, or with --host-executables",
                            current.aircraft
                        )));
                    }
                    _ if is_named(rollout.current) => rollout.previous,
                    _ if is_named(rollout.previous) => rollout.current,
                    _ => return Ok(None),
                }
            }
        };
        let is_reached = current.rollout.current == release && current.rollout.outdated.is_empty();
        Ok((!is_reached).then_some(DeploymentGoal { release, observation_ms, may_interrupt, is_reversal: false }))
    }
}

impl Placement<'_> {
    pub(crate) fn plan_deployment(self, mut next: Configuration, goal: DeploymentGoal) -> StepResult {
        let onboard = ProcessSet::from_iter(next.topology.iter_onboard());
        if next.rollout.current != goal.release {
            next.rollout = (next.rollout.redirect_to(goal.release, onboard))
                .ok_or("its processes run two other releases; first deploy one of those, or roll back")?;
            return Ok(Some(Step { configuration: next, changed: ProcessSet::default(), target: None }));
        }
        // A rollback thereby begins with the processes that got the release last.
        let outdated = iter_processes(next.rollout.outdated);
        let Some(first) = outdated.min_by_key(|&process| Reverse(next.get_slot(process).slot_version)) else {
            return Ok(None);
        };
        let is_law_change = self.settings.is_law_change(&next, goal.release);
        if (is_law_change || !next.topology.has_redundant_lanes())
            && !(goal.may_interrupt || next.state == AircraftState::Parked)
        {
            let cause = if is_law_change { "a change of its law" } else { "a restart of its only lane" };
            return Err(format!("{cause} interrupts its outputs; run `gerrow park` first, or add --in-flight"));
        }
        let (changed, target) = if is_law_change {
            (next.rollout.outdated, None)
        } else {
            let host_index = next.get_slot(first).host_index;
            let mut unit = next.rollout.outdated & select_processes(&next, host_index);
            for group in REDUNDANT_GROUPS {
                let kept = iter_processes(unit & group).min_by_key(|&process| process != first);
                unit = unit & !group | ProcessSet::from_iter(kept);
            }
            (unit, Some(host_index))
        };
        next.rollout.outdated = next.rollout.outdated & !changed;
        iter_processes(changed).for_each(|process| next.slots[process.get_index()].slot_version = next.version);
        Ok(Some(Step { configuration: next, changed, target }))
    }
}
