//! Follows key files with another secret, number of lanes or set of gateways. See `journal/decisions/fixed-base-layout.md`.
//!
//! A host runs no process under an *outdated* configuration: one for another secret or number of lanes than its key file's.
//! So the version that replaces such a configuration starts from a stopped aircraft, and may change many slots at once.

use gerrow_api::changes::HostRole;
use gerrow_configuration::{Configuration, HostIdentity};
use gerrow_record::{Process, ProcessSet};

use crate::placement::{Placement, is_running};
use crate::records::Goal;
use crate::{Host, Inventory, Settings};

impl Settings {
    /// Gives `identity` its public key under the current secret.
    pub(crate) fn renew_identity(&self, identity: &mut HostIdentity) {
        identity.public_key = self.public_keys.get(&identity.index).copied().unwrap_or(identity.public_key);
    }
}

impl Inventory {
    /// Takes the public keys of `settings`, and its gateways' replicas where those are newer.
    pub(crate) fn follow_settings(&mut self, settings: &Settings) {
        for (&index, replicas) in &settings.gateway_replicas {
            if self.gateway_replicas.get(&index).is_none_or(|own| own.version < replicas.version) {
                for host in &replicas.hosts {
                    self.hosts.entry(host.index).or_insert_with(|| Host::new(host.clone(), HostRole::Gateway));
                }
                self.gateway_replicas.insert(index, replicas.clone());
            }
        }
        let replicas = self.gateway_replicas.values_mut().flat_map(|replicas| &mut replicas.hosts);
        let identities = self.hosts.values_mut().map(|host| &mut host.identity).chain(replicas);
        identities.for_each(|identity| settings.renew_identity(identity));
    }
}

impl Placement<'_> {
    pub fn is_outdated(self, current: &Configuration) -> bool {
        (current.secret_id, current.topology) != (self.template.secret_id, self.template.topology)
    }

    /// Returns the next goal that the key files imply for an aircraft of this gateway.
    pub fn find_implied_goal(self, current: &Configuration) -> Option<Goal> {
        let own_replicas = self.inventory.gateway_replicas.get(&self.settings.gateway_index);
        let [version, own_version] =
            [current.gateway_replicas.as_ref(), own_replicas].map(|replicas| replicas.map(|replicas| replicas.version));
        match is_running(current) {
            false => None,
            true if self.is_outdated(current) => Some(Goal::FollowKeyFiles),
            true if version < own_version => Some(Goal::FollowGateway),
            true => (!has_lane_replicas(current)).then_some(Goal::SpreadReplicas),
        }
    }

    /// Gives `next`, whose version the caller has raised, the secret and the number of lanes of the key files.
    pub fn convert_configuration(self, mut next: Configuration) -> Result<Configuration, String> {
        next.secret_id = self.template.secret_id;
        next.hosts.values_mut().for_each(|identity| self.settings.renew_identity(identity));
        if let (Some(keys), Some(current_keys)) =
            (&mut next.base_verifying_keys, self.settings.base_verifying_keys.get(&next.aircraft))
        {
            **keys = *current_keys;
        }
        if next.gateway_index == self.settings.gateway_index {
            next.gateway_replicas = self.get_gateway_replicas();
        }
        let gains_lanes = self.template.topology.has_redundant_lanes() && !next.topology.has_redundant_lanes();
        next.set_topology(self.template.topology);
        if gains_lanes {
            self.spread_processes(&mut next)?;
        }
        Ok(next)
    }

    /// With one lane, the sensors and the actuators share a host. Neither stores data, so they move to the channels' hosts.
    fn spread_processes(self, next: &mut Configuration) -> Result<(), String> {
        let groups = [&Process::SENSORS[..], &Process::ACTUATORS[1..]];
        let devices = groups.into_iter().flat_map(|group| group.iter().copied().zip(Process::CHANNELS));
        let movable = devices.filter(|&(process, _)| !self.settings.pinned.has_any(process));
        let lanes = [(Process::LANES[1], Some(Process::CONTROLLERS[1])), (Process::LANES[2], None)];
        for (process, neighbor) in movable.map(|(process, channel)| (process, Some(channel))).chain(lanes) {
            let preferred_index = neighbor.map(|neighbor| next.get_slot(neighbor).host_index);
            let is_suitable = |host: &&HostIdentity| {
                host.index != next.get_slot(process).host_index
                    && (process.get_lane().is_some() || preferred_index == Some(host.index))
                    && next.validate_move(process, host).is_ok()
            };
            let rank_host = |host: &&HostIdentity| {
                (preferred_index != Some(host.index), self.rank_host(next, ProcessSet::from(process), host.index))
            };
            if let Some(host) = self.iter_active_hosts(HostRole::Onboard).filter(is_suitable).min_by_key(rank_host) {
                let port_row = self.find_port_row(next.aircraft, process, host)?;
                next.move_slot(process, host, port_row).map_err(|error| error.to_string())?;
            }
        }
        Ok(())
    }
}

pub fn has_lane_replicas(configuration: &Configuration) -> bool {
    configuration.replicas.0[1].len() == configuration.topology.get_lanes().len()
}
