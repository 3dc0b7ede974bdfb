//! The passing of an aircraft between two gateways' coordinators. See `journal/decisions/aircraft-transfer.md`.
//!
//! The source stores that it has *handed over* the aircraft, and never signs a version for it again. It then offers its last
//! configuration until the target has installed the next one. So at most one of them changes the aircraft.

use std::collections::BTreeSet;

use gerrow_api::changes::HostState;
use gerrow_configuration::{Configuration, HostIdentity};
use gerrow_record::ProcessSet;

use super::Coordinator;
use super::lifecycle::AircraftWork;
use crate::placement::is_running;
use crate::records::{Goal, Move, MoveCause, Task};

impl AircraftWork {
    /// Returns the gateway of a transfer beside which the aircraft has no other work.
    fn find_transfer_target(&self) -> Option<usize> {
        let (first, others) = self.queue.tasks.split_first().filter(|_| self.queue.open_step.is_none())?;
        let Goal::Transfer { gateway_index } = first.goal else { return None };
        others.iter().all(|task| task.goal == first.goal).then_some(gateway_index)
    }
}

impl Coordinator {
    /// Yields each aircraft whose rows are due at another gateway, with that gateway's index.
    pub fn iter_transfers(&self) -> impl Iterator<Item = (u32, usize)> {
        self.work.iter().filter_map(|(&aircraft, work)| Some((aircraft, work.find_transfer_target()?)))
    }

    /// Returns the hosts that run the aircraft's onboard processes.
    pub fn list_onboard_hosts(&self, aircraft: u32) -> Vec<HostIdentity> {
        let Some(current) = self.configurations.get(&aircraft) else { return Vec::new() };
        let indexes =
            BTreeSet::from_iter(current.topology.iter_onboard().map(|process| current.get_slot(process).host_index));
        indexes.iter().map(|index| current.hosts[index].clone()).collect()
    }

    /// Returns whether the aircraft is this gateway's to change.
    pub(crate) fn is_own_aircraft(&self, aircraft: u32) -> bool {
        self.inventory.gateway_indexes.get(&aircraft).is_none_or(|&index| index == self.settings.gateway_index)
    }

    /// Gives up the aircraft, and returns its last configuration, unless its transfer to `gateway_index` is not due.
    pub fn hand_over_aircraft(&mut self, aircraft: u32, gateway_index: usize) -> Option<Configuration> {
        self.work.get(&aircraft)?.find_transfer_target().filter(|&target| target == gateway_index)?;
        let current = self.configurations.get(&aircraft).filter(|current| is_running(current))?.clone();
        if self.is_own_aircraft(aircraft) {
            self.inventory.gateway_indexes.insert(aircraft, gateway_index);
            self.unwritten.inventory = Some(self.inventory.clone());
        }
        Some(current)
    }

    /// Takes the configuration that the target has installed, or why the transfer can't go on yet.
    pub fn report_transfer(&mut self, aircraft: u32, result: Result<Configuration, String>) {
        match (result, self.work.get_mut(&aircraft)) {
            (Ok(newer), _) => self.adopt_configuration(newer),
            (Err(cause), Some(work)) => work.transfer_failure = Some(cause),
            (Err(_), None) => {}
        }
    }

    /// Returns whether this gateway takes rows of the aircraft. Once it serves that, its own are the newer ones.
    pub fn is_import_allowed(&self, aircraft: u32) -> bool {
        !self.configurations.contains_key(&aircraft) || !self.is_own_aircraft(aircraft)
    }

    /// Returns whether [`Self::receive_aircraft`] has yet to take `offered`.
    pub fn is_arrival_new(&self, offered: &Configuration) -> bool {
        let is_superseded = self.configurations.get(&offered.aircraft).is_some_and(|own| own.version > offered.version);
        self.is_import_allowed(offered.aircraft) && !is_superseded
    }

    /// Takes an aircraft that another gateway has handed over. Returns a later configuration, once its step has ended or
    /// waits for a fault to end.
    pub fn receive_aircraft(&mut self, offered: Configuration) -> Option<Configuration> {
        let (aircraft, version) = (offered.aircraft, offered.version);
        if self.is_arrival_new(&offered) {
            self.add_task(aircraft, Task { revision: None, goal: Goal::FollowGateway });
            self.add_unknown_hosts(&offered);
            // This gateway may have planned the drain of such a host without the aircraft.
            let is_left = |index: &&usize| self.inventory.hosts[*index].state != HostState::Active;
            for source in Vec::from_iter(offered.hosts.keys().filter(is_left).copied()) {
                let goal = Move { processes: !ProcessSet::default(), source, target: source, cause: MoveCause::Drain };
                self.add_task(aircraft, Task { revision: None, goal: Goal::Move(goal) });
            }
            self.inventory.gateway_indexes.insert(aircraft, self.settings.gateway_index);
            self.unwritten.inventory = Some(self.inventory.clone());
            self.store_configuration(offered);
        }
        let is_arriving = |work: &AircraftWork| {
            work.queue.open_step.as_ref().is_some_and(|step| step.task.goal == Goal::FollowGateway)
                && work.wait_cause.is_none()
        };
        let current = self.configurations.get(&aircraft).filter(|current| current.version > version);
        current.filter(|_| !self.work.get(&aircraft).is_some_and(is_arriving)).cloned()
    }

    /// Returns an aircraft that neither gateway would include in a change now.
    pub(super) fn find_departing_aircraft(&self) -> Option<u32> {
        self.work.keys().copied().find(|&aircraft| !self.is_own_aircraft(aircraft))
    }
}
