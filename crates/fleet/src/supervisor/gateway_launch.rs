//! Derives what a gateway's replica is given besides its aircraft's keys and routes.

use gerrow_changes::Settings;
use gerrow_gateway::ChangeAuthority;
use gerrow_gateway::operators::AccessConfig;
use gerrow_journal::replication::{MemberId, ReplicaLink};
use gerrow_record::{LawHash, Process, ProcessSet};

use super::SupervisorConfig;
use super::launch::GatewayLaunch;
use super::ports::PortProbe;
use crate::addresses::ReplicaAddresses;
use crate::{AddressBook, Fleet, MAX_AIRCRAFT_COUNT, ProcessId, read_hexadecimal_key};

/// Returns the current links to the replicas of each gateway.
pub fn list_replica_links(config: &SupervisorConfig, addresses: &AddressBook) -> Vec<Vec<ReplicaLink>> {
    let fleet = &addresses.fleet;
    let create_link = |replica: ReplicaAddresses| {
        let key = config.keys.derive_replica_key(fleet, replica.host_index)?;
        let host = fleet.get_host_name(replica.host_index).to_owned();
        Some(ReplicaLink { host, address: replica.link.into(), api_address: replica.api, key })
    };
    let list_links = |index| addresses.list_gateway_replicas(index).into_iter().filter_map(create_link).collect();
    (0..fleet.count_gateways().min(fleet.gateways.len())).map(list_links).collect()
}

pub fn prepare_gateway(
    config: &SupervisorConfig,
    addresses: &AddressBook,
    gateway_index: usize,
    ports: &mut PortProbe,
) -> anyhow::Result<GatewayLaunch> {
    let (settings, replicas) = (&config.fleet.gateways[gateway_index], addresses.list_gateway_replicas(gateway_index));
    let replica_index =
        replicas.iter().position(|replica| replica.host_index == config.host_index).expect("this host has a replica");
    let base_aircraft = config.fleet.get_base_aircraft(gateway_index);
    let assigned =
        config.keys.description.as_ref().and_then(|description| description.gateway_replicas.get(&gateway_index));
    let first_host_index = match assigned {
        Some(replicas) => replicas.hosts.get(replica_index).map(|host| host.index),
        None => settings.host_indexes.get(replica_index).copied(),
    };
    Ok(GatewayLaunch {
        fleet_id: config.keys.fleet_id,
        base_aircraft,
        link_address: replicas[replica_index].link,
        listen_address: ports.bind_gateway(addresses, gateway_index, replica_index)?,
        gateways: list_replica_links(config, addresses),
        member: MemberId { gateway_index, replica_index },
        is_replacement: first_host_index != Some(config.host_index),
        access: AccessConfig {
            requires_tokens: settings.requires_tokens,
            token_file: settings.token_file.clone().unwrap_or_else(|| config.directory.join("tokens.json")),
            runner_token: settings.runner_token.clone(),
            fleet_aircraft_count: config.fleet.aircraft_count,
        },
        tail_numbers: config.fleet.tail_numbers.clone(),
        mavlink_base_port: settings.mavlink_base_port,
        mavlink_signing_key: settings.mavlink_signing_key_file.as_deref().map(read_hexadecimal_key).transpose()?,
        mavlink_unsigned_setpoints: settings.mavlink_unsigned_setpoints,
        changes: create_change_authority(config, addresses, gateway_index),
    })
}

fn create_change_authority(
    config: &SupervisorConfig,
    addresses: &AddressBook,
    gateway_index: usize,
) -> Option<ChangeAuthority> {
    let (fleet, keys, description) =
        (&config.fleet, config.keys.gateway_keys.as_ref()?, config.keys.description.as_ref());
    let find_ring = |aircraft| config.keys.get_ring(ProcessId { aircraft, process: Process::GATEWAY });
    let (base_aircraft, has_earlier_secret) =
        (fleet.get_base_aircraft(gateway_index), !config.keys.earlier_root_keys.is_empty());
    let secret_id = keys.authority.get_key().compute_secret_id();
    let mut template_fleet = Fleet::clone(fleet);
    template_fleet.live.base_topology = None;
    let mut template =
        template_fleet.create_base_configuration(find_ring(base_aircraft.start)?, &keys.identities, secret_id);
    template.gateway_index = gateway_index;
    let renewed_identities = keys.identities.iter().filter(|_| has_earlier_secret);
    let renewed_rings = (0..fleet.aircraft_count).filter(|_| has_earlier_secret).filter_map(find_ring);
    Some(ChangeAuthority {
        authority: keys.authority.clone(),
        earlier_root_keys: config.keys.earlier_root_keys.clone(),
        // Without a fleet file, each layout has its own root key.
        layout_id: description.map_or(format!("{secret_id:016x}"), |description| description.layout_id.clone()),
        base_configurations: (base_aircraft.filter_map(find_ring))
            .map(|ring| fleet.create_base_configuration(ring, &keys.identities, secret_id))
            .collect(),
        host_addresses: (0..fleet.hosts.len()).map(|host_index| addresses.get_host_address(host_index)).collect(),
        settings: Settings {
            gateway_index,
            gateway_hosts: fleet.get_base_gateways().iter().map(|gateway| gateway.host_indexes.clone()).collect(),
            gateway_count: fleet.live.gateway_count,
            gateway_replicas: description.map(|description| description.gateway_replicas.clone()).unwrap_or_default(),
            template: Some(template),
            public_keys: renewed_identities.map(|identity| (identity.index, identity.public_key)).collect(),
            base_verifying_keys: renewed_rings.map(|ring| (ring.get_aircraft(), ring.get_verifying_keys())).collect(),
            has_shared_gateway_keys: !keys.rings.is_empty(),
            max_aircraft_count: MAX_AIRCRAFT_COUNT,
            // A scenario's runner has the first port after the base layout's.
            free_port_rows: fleet.count_port_rows() + usize::from(config.has_mailboxes)..fleet.count_usable_port_rows(),
            pinned: if config.has_user_drivers {
                ProcessSet::SENSORS | ProcessSet::ACTUATORS
            } else {
                ProcessSet::default()
            },
            are_automatic_moves_disabled: !fleet.has_automatic_moves,
            authority_generation: keys.authority.get_generation(),
            law_hash: LawHash::compute_from(&config.law),
            interface_hash: super::compute_interface_hash(&config.law),
            fixed_settings: fleet.list_fixed_settings(),
        },
        inventory: fleet.create_inventory(&keys.identities),
        fleet_file: fleet.live.file.clone(),
        status_port: fleet.get_status_port(),
    })
}
