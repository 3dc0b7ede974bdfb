//! Checks a change, and turns it into a new inventory and the aircraft's goals. It works on copies, so a refused change
//! has no effect.

mod gateways;

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};

use gerrow_api::ApiError;
use gerrow_api::changes::{
    ChangePlan, Deployment, DesiredFleet, DesiredHost, HostRole, HostState, PlannedStep, StepKind,
};
use gerrow_configuration::{AircraftState, Configuration, HostIdentity};
use gerrow_record::{Process, ProcessSet, TailNumbers};

use crate::placement::{Placement, Usage, is_running, iter_processes, select_processes};
use crate::records::{Goal, Move, MoveCause};
use crate::{Host, Inventory, Settings};

#[derive(Clone, Debug)]
pub enum Change {
    Drain {
        host_index: usize,
    },
    Undrain {
        host_index: usize,
    },
    RotateKeys,
    AddAircraft,
    RetireAircraft {
        aircraft: u32,
    },
    TransferAircraft {
        aircraft: u32,
        gateway_index: usize,
    },
    Apply {
        fleet: Box<DesiredFleet>,
        /// What the hosts have reported that the inventory lacks.
        added_hosts: Vec<HostIdentity>,
        /// The names of the hosts whose replica of this gateway has caught up.
        healthy_replicas: Vec<String>,
    },
    Deploy(Box<Deployment>),
    Park {
        aircraft: u32,
        is_parked: bool,
    },
}

pub struct Planner<'a> {
    settings: &'a Settings,
    template: &'a Configuration,
    usage: Usage,
    /// As they are after `goals`.
    configurations: BTreeMap<u32, Cow<'a, Configuration>>,
    pub inventory: Inventory,
    pub goals: Vec<(u32, Goal)>,
    pub plan: ChangePlan,
}

impl<'a> Planner<'a> {
    pub fn new(placement: Placement<'a>, configurations: &'a BTreeMap<u32, Configuration>) -> Self {
        Self {
            settings: placement.settings,
            template: placement.template,
            usage: placement.usage.clone(),
            configurations: configurations
                .iter()
                .filter(|(aircraft, _)| {
                    placement
                        .inventory
                        .gateway_indexes
                        .get(aircraft)
                        .is_none_or(|&index| index == placement.settings.gateway_index)
                })
                .map(|(&aircraft, current)| (aircraft, Cow::Borrowed(current)))
                .collect(),
            inventory: placement.inventory.clone(),
            goals: Vec::new(),
            plan: ChangePlan { revision: placement.inventory.revision, ..ChangePlan::default() },
        }
    }

    pub fn plan_change(&mut self, change: &Change) -> Result<(), ApiError> {
        match *change {
            Change::Drain { host_index } => {
                self.set_host_state(host_index, HostState::Drained)?;
                self.plan.pinned = self.evacuate_host(host_index)?;
                Ok(())
            }
            Change::Undrain { host_index } => {
                self.set_host_state(host_index, HostState::Active)?;
                self.fill_hosts(&[host_index])
            }
            Change::RotateKeys => {
                self.list_running_aircraft().into_iter().try_for_each(|aircraft| self.rotate_keys(aircraft))
            }
            Change::AddAircraft => self.add_aircraft(self.inventory.aircraft_count + 1),
            Change::RetireAircraft { aircraft } => self.retire_aircraft(aircraft),
            Change::TransferAircraft { aircraft, gateway_index } => self.transfer_aircraft(aircraft, gateway_index),
            Change::Apply { ref fleet, ref added_hosts, ref healthy_replicas } => {
                self.apply_fleet(fleet, added_hosts, healthy_replicas)
            }
            Change::Deploy(ref deployment) => self.deploy_release(deployment),
            Change::Park { aircraft, is_parked } => {
                self.select_aircraft(&[aircraft])?.into_iter().try_for_each(|aircraft| {
                    self.list_step(aircraft, if is_parked { StepKind::Park } else { StepKind::Unpark });
                    self.add_goal(aircraft, Goal::Park { is_parked })
                })
            }
        }
    }

    fn get_placement(&self) -> Placement<'_> {
        Placement { settings: self.settings, inventory: &self.inventory, usage: &self.usage, template: self.template }
    }

    fn list_running_aircraft(&self) -> Vec<u32> {
        self.configurations.values().filter(|current| is_running(current)).map(|current| current.aircraft).collect()
    }

    fn apply_fleet(
        &mut self,
        fleet: &DesiredFleet,
        added_hosts: &[HostIdentity],
        healthy_replicas: &[String],
    ) -> Result<(), ApiError> {
        self.verify_fixed_settings(fleet)?;
        let previous_gateway_count = self.set_gateway_count(fleet.gateways.len())?;
        let retired = BTreeSet::from_iter(fleet.retired_aircraft.iter().copied());
        if let Some(aircraft) = self.inventory.retired_aircraft.difference(&retired).next() {
            return Err(ApiError::Conflict(format!(
                "aircraft {aircraft} is retired, and its number is never reused; list it in retired_aircraft"
            )));
        }
        let is_flying = |aircraft: &&u32| {
            self.configurations.get(aircraft).is_some_and(|current| current.state == AircraftState::Active)
        };
        let mut newly_retired = retired.difference(&self.inventory.retired_aircraft);
        if let Some(aircraft) = newly_retired.find(is_flying).filter(|_| !fleet.may_retire_in_flight) {
            return Err(ApiError::Conflict(format!(
                "aircraft {aircraft} is not parked, and retiring it stops its flight control; run `gerrow park {aircraft}` \
                 first, or add --in-flight"
            )));
        }
        let added_indexes = self.add_hosts(&fleet.hosts, added_hosts)?;
        self.replace_replicas(&fleet.gateways, healthy_replicas)?;
        let listed = BTreeSet::from_iter(fleet.hosts.iter().map(|host| host.name.to_ascii_lowercase()));
        let unlisted =
            self.inventory.hosts.values().filter(|host| !listed.contains(&host.identity.name.to_ascii_lowercase()));
        let removed_indexes = Vec::from_iter(unlisted.map(|host| host.identity.index));
        removed_indexes.iter().try_for_each(|&index| self.set_host_state(index, HostState::Removed))?;
        // A restored journal may lack aircraft that the last gateway has added and retired. That one checks the numbers.
        if self.settings.gateway_index + 1 < fleet.gateways.len() {
            self.add_aircraft(fleet.aircraft_count)?;
        }
        retired.into_iter().try_for_each(|aircraft| self.retire_aircraft(aircraft))?;
        for host_index in removed_indexes {
            if let Some(pinned) = self.evacuate_host(host_index)?.first() {
                let name = self.inventory.get_name(host_index);
                return Err(ApiError::Conflict(format!("host {name} can't be removed: {pinned} can't move in flight")));
            }
        }
        self.add_aircraft(fleet.aircraft_count)?;
        self.replace_tail_numbers(&fleet.tail_numbers)?;
        self.fill_hosts(&added_indexes)?;
        self.divide_aircraft(previous_gateway_count)
    }

    fn verify_fixed_settings(&self, fleet: &DesiredFleet) -> Result<(), ApiError> {
        // The fleet file lacks the keys of a gateway that it removes.
        let find_difference =
            |(key, value)| Some((key, value, fleet.fixed_settings.get(key).filter(|&new| new != value)?));
        // Only a gateway itself uses its MAVLink settings, so the others need no restart for them.
        let own_suffix = format!(" of gateway {}", self.settings.gateway_index);
        let is_used = |(key, _): &(&String, &String)| !key.starts_with("`mavlink_") || key.ends_with(&own_suffix);
        let Some((key, value, desired)) = self.settings.fixed_settings.iter().filter(is_used).find_map(find_difference)
        else {
            return Ok(());
        };
        let advice = match key.as_str() {
            "surface_lanes" => {
                "every port and the flight record depend on it, so stop every machine, run `gerrow keygen --secret-file` on \
                 this fleet file, and start each with its new key file and this fleet file; no data moves"
            }
            "placement" => "the fleet's first `gerrow keygen` has fixed that key",
            "ground_interfaces" => "restart each machine with this fleet file, the gateways' included",
            _ if key.starts_with("`mavlink_") => "restart that gateway's machines with this fleet file",
            _ => "stop every machine, and start each with this fleet file",
        };
        Err(ApiError::Conflict(format!("{key} is {desired}, and the fleet flies with {value}; {advice}")))
    }

    /// Returns the indexes of the added hosts.
    fn add_hosts(&mut self, hosts: &[DesiredHost], identities: &[HostIdentity]) -> Result<Vec<usize>, ApiError> {
        let mut added_indexes = Vec::new();
        for DesiredHost { name, role } in hosts {
            match self.inventory.find_host(name).map(|host| (host.identity.index, host.role)) {
                Some((_, current_role)) if current_role == *role => continue,
                // A key file names a new replica's host without its role.
                Some((index, HostRole::Gateway)) if *role == HostRole::Onboard => {
                    self.inventory.hosts.entry(index).and_modify(|host| host.role = *role);
                    self.plan.edits.push(format!("give host {name} onboard processes"));
                    added_indexes.push(index);
                    continue;
                }
                Some(_) => {
                    return Err(ApiError::Conflict(format!("host {name} is in another list of hosts than before")));
                }
                None => {}
            }
            let identity = identities.iter().find(|identity| identity.name.eq_ignore_ascii_case(name));
            let identity =
                identity.ok_or_else(|| ApiError::Conflict(format!("host {name} runs with another host's key file")))?;
            if let Some(earlier) = self.inventory.hosts.insert(identity.index, Host::new(identity.clone(), *role)) {
                return Err(ApiError::Conflict(format!(
                    "host {name} has host index {}, which the fleet has already given to {}; \
                     give it a new key file from `gerrow keygen --add-host --renew`",
                    identity.index, earlier.identity.name
                )));
            }
            self.plan.edits.push(format!("add host {name}"));
            added_indexes.push(identity.index);
        }
        Ok(added_indexes)
    }

    fn set_host_state(&mut self, host_index: usize, state: HostState) -> Result<(), ApiError> {
        let host = self
            .inventory
            .hosts
            .get_mut(&host_index)
            .filter(|host| host.state != HostState::Removed || host.state == state);
        let host = host.ok_or_else(|| ApiError::Conflict(format!("the fleet has no host with index {host_index}")))?;
        if std::mem::replace(&mut host.state, state) != state {
            let verb = ["undrain", "drain", "remove"][state as usize];
            self.plan.edits.push(format!("{verb} host {}", host.identity.name));
        }
        Ok(())
    }

    /// Returns what can't leave the host.
    fn evacuate_host(&mut self, source: usize) -> Result<Vec<String>, ApiError> {
        let gateways = (0..self.inventory.count_gateways(self.settings))
            .filter(|&index| self.inventory.list_gateway_hosts(self.settings, index).contains(&source));
        let mut pinned = Vec::from_iter(gateways.map(|index| format!("a replica of gateway {index}")));
        for aircraft in self.list_running_aircraft() {
            if self.configurations[&aircraft].hosts.contains_key(&source) {
                let goal = Move { processes: !ProcessSet::default(), source, target: source, cause: MoveCause::Drain };
                self.add_goal(aircraft, Goal::Move(goal))?;
                let remaining = iter_processes(select_processes(&self.configurations[&aircraft], source));
                pinned.extend(remaining.map(|process| format!("{process} of aircraft {aircraft}")));
            }
        }
        Ok(pinned)
    }

    /// Moves units from the busiest hosts to `targets`, while that evens out the load.
    fn fill_hosts(&mut self, targets: &[usize]) -> Result<(), ApiError> {
        let mut aircraft_by_host = BTreeMap::<usize, Vec<u32>>::new();
        for current in self.configurations.values().filter(|current| is_running(current) && !targets.is_empty()) {
            let sources = current.hosts.keys().filter(|index| !targets.contains(index));
            sources.for_each(|&index| aircraft_by_host.entry(index).or_default().push(current.aircraft));
        }
        while let Some((&source, candidates)) =
            aircraft_by_host.iter_mut().max_by_key(|(index, _)| self.usage.count_processes(**index))
        {
            match candidates.pop() {
                Some(aircraft) => self
                    .find_balancing_move(aircraft, source, targets)
                    .map_or(Ok(()), |goal| self.add_goal(aircraft, goal))?,
                None => _ = aircraft_by_host.remove(&source),
            }
        }
        Ok(())
    }

    fn find_balancing_move(&self, aircraft: u32, source: usize, targets: &[usize]) -> Option<Goal> {
        let (current, placement) = (&*self.configurations[&aircraft], self.get_placement());
        let unused = targets.iter().filter(|index| !current.hosts.contains_key(index));
        let &target = unused.min_by_key(|&&index| self.usage.count_processes(index))?;
        let present = select_processes(current, source);
        // An earlier drain may have put several units on one host. A lane beside its airframe saves a hop, and so stays.
        let mut units = self.template.hosts.keys().map(|&index| select_processes(self.template, index) & present);
        units.find_map(|processes| {
            let goal = Goal::Move(Move { processes, source, target, cause: MoveCause::Balance });
            let moved_count = (processes & placement.get_movable_processes()).count_members() as usize;
            let is_better = self.usage.count_processes(target) + moved_count < self.usage.count_processes(source);
            (moved_count > 0
                && is_better
                && !processes.has_any(Process::AIRFRAME)
                && placement.plan_step(aircraft, Some(current), goal, current.version + 1).is_ok())
            .then_some(goal)
        })
    }

    fn rotate_keys(&mut self, aircraft: u32) -> Result<(), ApiError> {
        let current = &self.configurations[&aircraft];
        let key_epoch = current.find_unused_key_epoch().ok_or_else(|| {
            ApiError::Conflict(format!(
                "the keys of aircraft {aircraft} have been rotated {} times, which is the limit",
                u8::MAX
            ))
        })?;
        self.goals.push((aircraft, Goal::RotateKeys { key_epoch }));
        self.list_step(aircraft, StepKind::RotateKeys);
        Ok(())
    }

    /// Returns those of `numbers`, or of all if that is empty, that this gateway has.
    fn select_aircraft(&self, numbers: &[u32]) -> Result<Vec<u32>, ApiError> {
        let Inventory { aircraft_count, retired_aircraft, .. } = &self.inventory;
        if let Some(aircraft) =
            numbers.iter().find(|&number| number >= aircraft_count || retired_aircraft.contains(number))
        {
            return Err(ApiError::Conflict(format!(
                "aircraft {aircraft} is retired or unknown; the fleet has {aircraft_count}, numbered from 0"
            )));
        }
        let is_being_added = |number: &&u32| {
            self.inventory.gateway_indexes.get(number) == Some(&self.settings.gateway_index)
                && !self.configurations.contains_key(number)
        };
        if let Some(aircraft) = numbers.iter().find(is_being_added) {
            return Err(ApiError::Conflict(format!("aircraft {aircraft} is still being added; wait for that change")));
        }
        let named = BTreeSet::from_iter(numbers);
        Ok(self
            .list_running_aircraft()
            .into_iter()
            .filter(|number| named.is_empty() || named.contains(number))
            .collect())
    }

    fn deploy_release(&mut self, deployment: &Deployment) -> Result<(), ApiError> {
        for aircraft in self.select_aircraft(&deployment.aircraft)? {
            let current = &self.configurations[&aircraft];
            let Some(goal) = self.settings.select_goal(deployment, current)? else { continue };
            let is_law_change = self.settings.is_law_change(current, goal.release);
            if is_law_change && deployment.aircraft.len() != 1 {
                return Err(ApiError::Conflict(format!(
                    "aircraft {aircraft} would get another law; a law changes for one aircraft at a time, which --aircraft names"
                )));
            }
            self.add_goal(aircraft, Goal::Deploy(goal))?;
            self.list_step(aircraft, if is_law_change { StepKind::ChangeLaw } else { StepKind::Deploy });
        }
        Ok(())
    }

    fn add_aircraft(&mut self, aircraft_count: u32) -> Result<(), ApiError> {
        let previous_count = std::mem::replace(&mut self.inventory.aircraft_count, aircraft_count);
        let max_count = self.settings.max_aircraft_count;
        if aircraft_count > max_count {
            return Err(ApiError::Conflict(format!(
                "aircraft is {aircraft_count}; in flight this fleet can grow to at most {max_count}"
            )));
        }
        if aircraft_count < previous_count {
            return Err(ApiError::Conflict(format!(
                "aircraft is {aircraft_count}, and the fleet has {previous_count}; keep the count, and list an aircraft that \
                 leaves in retired_aircraft"
            )));
        }
        if self.settings.gateway_index + 1 == self.inventory.count_gateways(self.settings) {
            for aircraft in previous_count..aircraft_count {
                self.inventory.gateway_indexes.insert(aircraft, self.settings.gateway_index);
                self.add_goal(aircraft, Goal::Add)?;
                self.list_step(aircraft, StepKind::AddAircraft);
            }
        }
        Ok(())
    }

    fn retire_aircraft(&mut self, aircraft: u32) -> Result<(), ApiError> {
        let aircraft_count = self.inventory.aircraft_count;
        if aircraft >= aircraft_count {
            return Err(ApiError::Conflict(format!(
                "aircraft {aircraft} can't be retired; the fleet has {aircraft_count}, numbered from 0"
            )));
        }
        self.inventory.retired_aircraft.insert(aircraft);
        let is_being_added = self.inventory.gateway_indexes.get(&aircraft) == Some(&self.settings.gateway_index);
        if self.configurations.get(&aircraft).map_or(is_being_added, |current| is_running(current)) {
            // Until the coordinator has seen its history complete.
            self.inventory.unrecovered_aircraft.insert(aircraft);
            self.add_goal(aircraft, Goal::Retire)?;
            self.list_step(aircraft, StepKind::RetireAircraft);
        }
        Ok(())
    }

    /// A client may have resolved a name by the earlier table, and gateways change theirs one after another. So no name passes between two aircraft that fly.
    fn replace_tail_numbers(&mut self, desired: &TailNumbers) -> Result<(), ApiError> {
        let current = &self.inventory.tail_numbers.clone().unwrap_or_default();
        for (aircraft, tail_number) in desired.iter_entries() {
            match current.find_aircraft(tail_number) {
                Some(holder) if holder == aircraft => {}
                Some(holder) if !self.inventory.retired_aircraft.contains(&holder) => {
                    return Err(ApiError::Conflict(format!(
                        "the tail number {tail_number} can't pass from aircraft {holder} to {aircraft} in one change; remove it first"
                    )));
                }
                _ => self.plan.edits.push(format!("name aircraft {aircraft} {tail_number}")),
            }
        }
        let removed = current.iter_entries().filter(|&(aircraft, _)| desired.get_tail_number(aircraft).is_none());
        self.plan.edits.extend(removed.map(|(_, tail_number)| format!("remove the tail number {tail_number}")));
        if current != desired {
            let entries = current.iter_entries().map(|(aircraft, tail_number)| (aircraft, tail_number.clone()));
            self.inventory.former_tail_numbers.extend(entries);
            let is_removed = |(aircraft, tail_number)| desired.get_tail_number(aircraft) != Some(tail_number);
            self.inventory.tail_number_removal_count += u64::from(current.iter_entries().any(is_removed));
            self.inventory.tail_numbers = Some(desired.clone());
        }
        Ok(())
    }

    fn list_step(&mut self, aircraft: u32, kind: StepKind) {
        self.plan.steps.push(PlannedStep { aircraft, kind, processes: Vec::new(), source: None, target: None });
    }

    /// Takes the steps to `goal` on the copy of the aircraft's configuration, which shows that it can be reached.
    fn add_goal(&mut self, aircraft: u32, mut goal: Goal) -> Result<(), ApiError> {
        for step_count in 0.. {
            let current = self.configurations.get(&aircraft).map(|current| &**current);
            let step = self.get_placement().plan_step(
                aircraft,
                current,
                goal,
                current.map_or(0, |current| current.version) + 1,
            );
            let Some(step) = step.map_err(|cause| ApiError::Conflict(format!("aircraft {aircraft}: {cause}")))? else {
                break;
            };
            if let (Goal::Move(goal), Some(target)) = (&mut goal, step.target)
                && (step_count == 0 || !step.changed.is_empty())
            {
                goal.target = if step_count == 0 { target } else { goal.target };
                let [source, target] =
                    [goal.source, target].map(|index| Some(self.inventory.get_name(index).to_owned()));
                let processes = iter_processes(step.changed).collect();
                self.plan.steps.push(PlannedStep { aircraft, kind: StepKind::Move, processes, source, target });
            }
            self.goals.extend((step_count == 0).then_some((aircraft, goal)));
            self.usage.replace_configuration(current, &step.configuration);
            self.configurations.insert(aircraft, Cow::Owned(step.configuration));
        }
        Ok(())
    }
}
