//! Which machines run each gateway, and the replacement of one.

use gerrow_api::ApiError;
use gerrow_configuration::GatewayReplicas;

use crate::{Inventory, Settings};

pub(crate) const KEYGEN_ADVICE: &str = "run `gerrow keygen --secret-file` on this fleet file, and start each gateway's host \
    with its new key file and this fleet file, one at a time";

impl Inventory {
    pub(crate) fn count_gateways(&self, settings: &Settings) -> usize {
        self.gateway_count.unwrap_or(settings.gateway_hosts.len())
    }

    /// Returns the host index of each replica. It is empty for a gateway that the fleet lacks.
    pub(crate) fn list_gateway_hosts(&self, settings: &Settings, gateway_index: usize) -> Vec<usize> {
        match self.gateway_replicas.get(&gateway_index) {
            Some(replicas) => replicas.hosts.iter().map(|host| host.index).collect(),
            None => settings.gateway_hosts.get(gateway_index).cloned().unwrap_or_default(),
        }
    }

    /// Gives the gateway the hosts with `names`, which the inventory has. Returns the indexes of each host that leaves and of
    /// the one that replaces it. `healthy_replicas` names the hosts of this gateway's healthy replicas.
    pub(crate) fn replace_replica(
        &mut self,
        settings: &Settings,
        (gateway_index, names): (usize, &[String]),
        healthy_replicas: &[String],
    ) -> Result<Vec<[usize; 2]>, ApiError> {
        let refuse_change = |cause: String| ApiError::Conflict(format!("gateway {gateway_index}: {cause}"));
        let find_index = |name: &String| match self.find_host(name) {
            Some(host) => Ok(host.identity.index),
            None => Err(refuse_change(format!("the fleet has no host {name:?}"))),
        };
        let desired = names.iter().map(find_index).collect::<Result<Vec<_>, _>>()?;
        let current = self.list_gateway_hosts(settings, gateway_index);
        let subtract = |from: &[usize], other: &[usize]| {
            Vec::from_iter(from.iter().copied().filter(|index| !other.contains(index)))
        };
        let (leaving, joining) = (subtract(&current, &desired), subtract(&desired, &current));
        let earlier = self.gateway_replicas.get(&gateway_index);
        let (version, mut former_host_indexes) =
            earlier.map_or((0, Vec::new()), |earlier| (earlier.version, earlier.former_host_indexes.clone()));
        let (old, new) = match (&leaving[..], &joining[..]) {
            ([], []) => return Ok(Vec::new()),
            (&[old], &[new]) if current.len() > 1 => (old, new),
            // A restored journal can lack several replacements, and the owner refuses them if they are new. The order of the
            // replicas is unknown, so `version` stays below the owner's.
            ([_, _, ..], _) if gateway_index != settings.gateway_index && current.len() == desired.len() => {
                former_host_indexes.extend(&leaving);
                let hosts = desired.iter().map(|index| self.hosts[index].identity.clone()).collect();
                self.gateway_replicas.insert(gateway_index, GatewayReplicas { version, hosts, former_host_indexes });
                return Ok(leaving.into_iter().zip(joining).map(<[usize; 2]>::from).collect());
            }
            _ if current.len() < desired.len() => {
                return Err(refuse_change(format!("its key file has one replica; {KEYGEN_ADVICE}")));
            }
            _ => return Err(refuse_change("a change replaces one of three replicas at a time".into())),
        };
        if former_host_indexes.contains(&new) {
            return Err(refuse_change(format!("host {} has had one of its replicas; use another", self.get_name(new))));
        }
        // An added gateway has the port of gateway 0.
        let has_first_port = |index: usize| index == 0 || settings.is_added_gateway(index);
        let mut rivals =
            (0..settings.count_gateways()).filter(|&index| has_first_port(index) && has_first_port(gateway_index));
        if let Some(index) = rivals.find(|&index| self.list_gateway_hosts(settings, index).contains(&new)) {
            let name = self.get_name(new);
            return Err(refuse_change(format!(
                "host {name} runs gateway {index}, which has the same port; use another"
            )));
        }
        let is_healthy = |name: &&str| healthy_replicas.iter().any(|healthy| healthy.eq_ignore_ascii_case(name));
        let mut staying = current.iter().filter(|&&index| index != old).map(|&index| self.get_name(index));
        if let Some(name) = staying.find(|name| gateway_index == settings.gateway_index && !is_healthy(name)) {
            return Err(refuse_change(format!("the replica on {name} is not healthy, so no other can be replaced")));
        }
        former_host_indexes.push(old);
        let hosts = current.iter().map(|&index| self.hosts[&if index == old { new } else { index }].identity.clone());
        let replicas = GatewayReplicas { version: version + 1, hosts: hosts.collect(), former_host_indexes };
        self.gateway_replicas.insert(gateway_index, replicas);
        Ok(vec![[old, new]])
    }
}
