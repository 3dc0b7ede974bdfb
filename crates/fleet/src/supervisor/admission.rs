//! P2: keeps a host from starting on data that was stored under another base layout than that of its keys.
//!
//! `gerrow keygen` never changes a base layout, so that takes a lost `FLEET_FILE.layouts`, an earlier release's key file with
//! an edited fleet file, or a change that an earlier release has begun.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;

use anyhow::{Result, bail};
use gerrow_record::{Manifest, Process};
use serde::Deserialize;

use super::{SupervisorConfig, get_data_root, list_aircraft_numbers, list_gateway_indexes};
use crate::ProcessId;

/// `data/layout.toml`, which only b92710e wrote.
#[derive(Deserialize)]
pub(super) struct EarlierMarker {
    /// Names the layout for which the data is arranged. `gerrow move-data` left the flight record of the previous one.
    generation: Option<String>,
    /// Whether `gerrow restore` wrote the blank directory, which fits any layout.
    #[serde(default)]
    is_restored: bool,
    pub key_digest: Option<String>,
}

impl EarlierMarker {
    /// A damaged or unreadable file counts as absent.
    pub fn read_file(directory: &Path) -> Option<Self> {
        toml::from_slice(&fs::read(get_data_root(directory).join("layout.toml")).ok()?).ok()
    }
}

/// It writes nothing. An unreadable directory counts as a lost one.
pub fn verify_layout(config: &SupervisorConfig) -> Result<()> {
    let SupervisorConfig { fleet, host_index, directory, keys, .. } = config;
    let gateway_indexes = list_gateway_indexes(directory).unwrap_or_default();
    let has_data = !gateway_indexes.is_empty() || !list_aircraft_numbers(directory).unwrap_or_default().is_empty();
    let marker = EarlierMarker::read_file(directory).filter(|marker| marker.generation.is_some() || marker.is_restored);
    let is_arranged = marker.as_ref().is_some_and(|marker| marker.is_restored || marker.generation == keys.generation);
    // A host that was added in flight has nothing of the base layout.
    if !has_data || is_arranged || *host_index >= fleet.hosts.len() {
        return Ok(());
    }
    let difference = match Manifest::read_file(directory) {
        Ok(manifest) => find_difference(config, &manifest),
        Err(_) => marker.and(keys.generation.as_ref()).map(|_| "its data was arranged for another fleet file".into()),
    };
    match difference {
        None => Ok(()),
        Some(difference) => bail!(
            "{} is from another layout than this host's keys: {difference}. It was not changed. Start the fleet with the fleet \
             file, the key files and the `.layouts` file with which it last flew, and change it with `gerrow apply`. If the \
             fleet has flown without this host since, give it an empty data directory",
            directory.display()
        ),
    }
}

/// Compares the hosts that store logs, checkpoints and journals with those of the flight that `manifest` describes.
fn find_difference(
    SupervisorConfig { fleet, host_index, .. }: &SupervisorConfig,
    manifest: &Manifest,
) -> Option<String> {
    if manifest.host_index as usize != *host_index {
        return Some(format!("this host had index {}, and now has {host_index}", manifest.host_index));
    }
    // The data of every aircraft stays in place, as under `gerrow up`.
    let is_single_machine = (manifest.host_count, fleet.hosts.len(), fleet.get_base_gateways().len()) == (1, 1, 1);
    if manifest.aircraft_count != fleet.aircraft_count && !is_single_machine {
        return Some(format!(
            "the fleet had {} aircraft, and now has {}",
            manifest.aircraft_count, fleet.aircraft_count
        ));
    }
    (0..fleet.aircraft_count.min(manifest.aircraft_count)).find_map(|aircraft| {
        let is_moved = |&process: &Process| {
            manifest.get_host(aircraft, process) as usize != fleet.get_host(ProcessId { aircraft, process })
        };
        let only_replica = vec![manifest.get_host(aircraft, Process::GATEWAY)];
        let replicas = manifest.gateway_hosts.get(aircraft as usize).unwrap_or(&only_replica);
        let has_same_replicas = BTreeSet::from_iter(replicas.iter().map(|&index| index as usize))
            == BTreeSet::from_iter(fleet.get_gateway(aircraft).host_indexes.iter().copied());
        let moved = Process::CONTROLLERS.into_iter().chain([Process::AIRFRAME]).find(is_moved);
        let process = moved.or((!has_same_replicas).then_some(Process::GATEWAY))?;
        Some(format!("{} was on another host", ProcessId { aircraft, process }))
    })
}

#[cfg(test)]
mod tests {
    use gerrow_record::{FlightKind, Topology};
    use tempfile::TempDir;

    use super::*;
    use crate::tests::create_fleet;
    use crate::{Fleet, HostKeys};

    fn create_config(fleet: &Fleet, host_index: usize, directory: &TempDir) -> SupervisorConfig {
        let keys = HostKeys::derive_for_host(fleet, host_index, b"secret").unwrap();
        let law = gerrow_law::create_reference_law().get_description().clone();
        SupervisorConfig::new(fleet.clone(), host_index, keys, law, directory.path().into())
    }

    fn create_flown_directory(fleet: &Fleet) -> TempDir {
        let directory = tempfile::tempdir().unwrap();
        let config = create_config(fleet, 0, &directory);
        let mut manifest = Manifest::new(FlightKind::Up, config.law.clone(), fleet.aircraft_count);
        fleet.describe_placement(&mut manifest);
        manifest.write_file(directory.path()).unwrap();
        fs::create_dir_all(config.get_data_root().join("aircraft-0")).unwrap();
        directory
    }

    #[test]
    fn p2_host_that_has_flown_refuses_another_layout() {
        let fleet = create_fleet(6, 4, Topology::THREE_LANES);
        let (directory, mut other_gateway) = (create_flown_directory(&fleet), fleet.clone());
        other_gateway.gateways[0].host_indexes = vec![0, 1, 3];
        verify_layout(&create_config(&fleet, 0, &directory)).unwrap();
        for (other, host_index, expected) in [
            (fleet.clone(), 1, "this host had index 0"),
            (create_fleet(6, 5, Topology::THREE_LANES), 0, "had 4 aircraft"),
            (create_fleet(5, 4, Topology::THREE_LANES), 0, "airframe of aircraft 0 was on another host"),
            (create_fleet(6, 4, Topology::ONE_LANE), 0, "controller:0 of aircraft 0 was on another host"),
            (other_gateway, 0, "gateway of aircraft 0 was on another host"),
        ] {
            let error = verify_layout(&create_config(&other, host_index, &directory)).unwrap_err().to_string();
            assert!(error.contains(expected), "{error}");
        }
    }

    #[test]
    fn single_machine_may_change_its_aircraft_and_lanes() {
        let directory = create_flown_directory(&create_fleet(1, 2, Topology::ONE_LANE));
        verify_layout(&create_config(&create_fleet(1, 3, Topology::THREE_LANES), 0, &directory)).unwrap();
    }

    #[test]
    fn p2_output_of_an_earlier_move_fits_only_its_own_layout() {
        let directory = create_flown_directory(&create_fleet(1, 2, Topology::ONE_LANE));
        let mut config = create_config(&create_fleet(6, 2, Topology::THREE_LANES), 0, &directory);
        let marker = "version = 3\ngeneration = 'second'\nis_moved_in = true\nis_complete = false";
        fs::write(config.get_data_root().join("layout.toml"), marker).unwrap();
        for has_record in [true, false] {
            if !has_record {
                fs::remove_dir_all(directory.path().join("record")).unwrap();
            }
            for generation in ["first", "second", "third"] {
                config.keys.generation = Some(generation.into());
                assert_eq!(verify_layout(&config).is_ok(), generation == "second");
            }
        }
    }
}
