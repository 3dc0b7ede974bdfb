//! The next configuration on the way to a goal.

use std::collections::BTreeSet;

use gerrow_api::changes::HostRole;
use gerrow_configuration::{AircraftState, Configuration, HostIdentity, KeyRotation, ReplicaHosts, Slot};
use gerrow_record::{FRAME_NS, Process, ProcessSet};

use crate::key_files::has_lane_replicas;
use crate::placement::{Placement, REDUNDANT_GROUPS, is_running, iter_processes, select_processes};
use crate::records::{Goal, Move, MoveCause};

/// The golden ratio of a frame, whose multiples spread any number of added aircraft evenly over it.
const PHASE_STEP_NS: i64 = FRAME_NS * 618_034 / 1_000_000;

pub struct Step {
    pub configuration: Configuration,
    /// See [`crate::records::OpenStep`].
    pub changed: ProcessSet,
    pub target: Option<usize>,
}

impl Step {
    fn new(configuration: Configuration, changed: ProcessSet) -> Self {
        Self { configuration, changed, target: None }
    }
}

/// `None` if the goal is reached or obsolete. An error names why no step is possible.
pub type StepResult = Result<Option<Step>, String>;

impl Placement<'_> {
    /// `current` is `None` for an aircraft that has yet to be added. The step gets `version`.
    pub fn plan_step(self, aircraft: u32, current: Option<&Configuration>, goal: Goal, version: u64) -> StepResult {
        let Some(current) = current else {
            let configuration = self.place_aircraft(aircraft, version)?;
            let changed = configuration.topology.iter_onboard().collect();
            return Ok(Some(Step::new(configuration, changed)));
        };
        let mut next = Configuration { version, revocations: self.inventory.collect_revocations(), ..current.clone() };
        match goal {
            _ if !is_running(current) => return Ok(None),
            Goal::FollowKeyFiles if self.is_outdated(current) => next = self.convert_configuration(next)?,
            _ if self.is_outdated(current) => return Err("its hosts wait for a version for the new key files".into()),
            Goal::FollowKeyFiles | Goal::Add | Goal::AwaitReplicas | Goal::Transfer { .. } => return Ok(None),
            Goal::FollowGateway
                if (next.gateway_index, &next.gateway_replicas)
                    == (self.settings.gateway_index, &self.get_gateway_replicas()) =>
            {
                return Ok(None);
            }
            Goal::FollowGateway => {
                (next.gateway_index, next.gateway_replicas) =
                    (self.settings.gateway_index, self.get_gateway_replicas());
                // A machine that has missed this version no longer reaches the aircraft.
                next.slots[Process::GATEWAY.get_index()].slot_version = version;
            }
            Goal::FollowRevocations if next.revocations == current.revocations => return Ok(None),
            // Only the step that names this gateway may follow another's version.
            Goal::FollowRevocations if next.gateway_index != self.settings.gateway_index => return Ok(None),
            Goal::FollowRevocations => {}
            Goal::Retire => next.state = AircraftState::Retired,
            Goal::Deploy(goal) => return self.plan_deployment(next, goal),
            Goal::Park { is_parked } if is_parked == (next.state == AircraftState::Parked) => return Ok(None),
            Goal::Park { is_parked: true } => next.state = AircraftState::Parked,
            Goal::Park { is_parked: false } => next.state = AircraftState::Active,
            _ if next.leaving_replicas.is_some() => next.finish_replica_move(),
            Goal::SpreadReplicas if has_lane_replicas(current) => return Ok(None),
            Goal::SpreadReplicas => next.begin_lane_replica_move(),
            Goal::Move(goal) => return self.plan_move(next, goal),
            Goal::RotateKeys { key_epoch } => {
                return Ok(plan_rotation(next, key_epoch, self.settings.authority_generation));
            }
        }
        Ok(Some(Step::new(next, ProcessSet::default())))
    }

    /// Moves the processes first, and then the replicas.
    fn plan_move(self, next: Configuration, Move { processes, source, target, cause }: Move) -> StepResult {
        let unit = select_processes(&next, source) & processes & self.get_movable_processes();
        let moves_replicas = matches!(cause, MoveCause::Drain | MoveCause::Balance | MoveCause::DeadHost);
        if unit.is_empty() && !(moves_replicas && next.replicas.iter_hosts().any(|index| index == source)) {
            return Ok(None);
        }
        let is_required = matches!(cause, MoveCause::Drain | MoveCause::Rollback);
        let is_candidate = |host: &&HostIdentity| host.index != source && (is_required || host.index == target);
        // Where no host suits the whole unit, its processes move one at a time.
        let parts = [unit].into_iter().chain(iter_processes(unit).next().filter(|_| is_required).map(ProcessSet::from));
        let hosts = self.iter_active_hosts(HostRole::Onboard).filter(is_candidate);
        let mut candidates = Vec::from_iter(hosts.flat_map(|host| parts.clone().map(move |part| (part, host))));
        candidates.sort_by_cached_key(|&(part, host)| {
            let rank = self.rank_host(&next, part, host.index);
            (rank.shares_computers, host.index != target, part != unit, rank)
        });
        let mut failure = None;
        for (part, host) in candidates {
            match self.move_unit(next.clone(), part, source, host) {
                Ok(step) => return Ok(Some(step)),
                Err(cause) => _ = failure.get_or_insert(cause),
            }
        }
        Err(match failure {
            Some(cause) if is_required => format!("no host can take its processes: {cause}; add a host"),
            Some(cause) => cause,
            None if is_required => "the fleet has no other active onboard host; add one".into(),
            None => format!("host {} is no active onboard host", self.inventory.get_name(target)),
        })
    }

    /// An empty `unit` stands for the replicas on `source`.
    fn move_unit(
        self,
        mut next: Configuration,
        unit: ProcessSet,
        source: usize,
        host: &HostIdentity,
    ) -> Result<Step, String> {
        if unit.is_empty() {
            next.begin_replica_move(source, host).map_err(|error| error.to_string())?;
        }
        for process in iter_processes(unit) {
            let port_row = self.find_port_row(next.aircraft, process, host)?;
            next.move_slot(process, host, port_row).map_err(|error| error.to_string())?;
        }
        Ok(Step { configuration: next, changed: unit, target: Some(host.index) })
    }

    fn place_aircraft(self, aircraft: u32, version: u64) -> Result<Configuration, String> {
        let mut next = Configuration {
            aircraft,
            version,
            state: AircraftState::Active,
            phase_ns: i64::from(aircraft) * PHASE_STEP_NS % FRAME_NS,
            hosts: Default::default(),
            revocations: self.inventory.collect_revocations(),
            key_epoch: 0,
            key_rotation: KeyRotation::Idle,
            authority_generations: [(0, self.settings.authority_generation)].into(),
            base_verifying_keys: None,
            gateway_replicas: self.get_gateway_replicas(),
            ..self.template.clone()
        };
        self.template.iter_slots().for_each(|(process, _)| next.slots[process.get_index()].host_index = usize::MAX);
        for template_index in BTreeSet::from_iter(self.template.iter_slots().map(|(_, slot)| slot.host_index)) {
            let unit = select_processes(self.template, template_index);
            let has_spare = |host: &HostIdentity| {
                let has_group =
                    |group: ProcessSet| unit.has_any(group) && select_processes(&next, host.index).has_any(group);
                next.hosts.contains_key(&host.index) && REDUNDANT_GROUPS.into_iter().any(has_group)
            };
            let role = self.inventory.hosts[&template_index].role;
            let hosts = self.iter_active_hosts(role).filter(|host| !has_spare(host));
            let host = hosts.min_by_key(|host| self.rank_host(&next, unit, host.index));
            let host = host.ok_or(match role {
                HostRole::Airframe => "every airframe host is drained; run `gerrow drain --undo` for one, or add one",
                _ => "too few hosts are active to keep its redundant processes apart; add one, or undo a drain",
            })?;
            for process in iter_processes(unit) {
                let port_row =
                    if process == Process::AIRFRAME { 0 } else { self.find_port_row(aircraft, process, host)? };
                next.slots[process.get_index()] = Slot { host_index: host.index, port_row, slot_version: version };
            }
            next.hosts.insert(host.index, host.clone());
        }
        next.replicas = ReplicaHosts::from_slots(&next.slots, next.topology);
        Ok(next)
    }
}

/// Each step waits for a heartbeat of every process, which has then taken its keys.
fn plan_rotation(mut next: Configuration, key_epoch: u8, authority_generation: u8) -> Option<Step> {
    if next.key_rotation == KeyRotation::Idle && next.key_epoch >= key_epoch {
        return None;
    }
    next.advance_key_rotation(authority_generation);
    let changed = next.topology.iter_onboard().collect();
    Some(Step::new(next, changed))
}
