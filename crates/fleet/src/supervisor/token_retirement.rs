//! Keeps a host from carrying the operators of a gateway that it has left into the next one.
//!
//! A token file names no gateway, and gets no revocation once its host has left. So the host records the indexes of its
//! gateways, outside `data/`, which `gerrow move-data` or an operator may replace while the token file stays.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use gerrow_gateway::FleetId;
use gerrow_gateway::operators::{TOKEN_FILE_NAME, TokenFile, is_marked_as_replicated};
use gerrow_record::Manifest;
use gerrow_runtime::files::{find_unused_path, inherit_owner};
use serde::{Deserialize, Serialize};

use super::log::log_warning;
use super::{SupervisorConfig, list_gateway_indexes};
use crate::keys::replace_file;
use crate::layout::{Memory, Store, get_retired_root};
use crate::read_fleet_id;

/// The gateways of the host's last start. A host that has never run one has no such file.
#[derive(PartialEq, Serialize, Deserialize)]
struct LastGateways {
    indexes: BTreeSet<usize>,
    /// `None` with a key file that is older than fleet IDs.
    fleet_id: Option<String>,
    has_local_fleet_id: bool,
}

/// The name matches `tokens.json*`, so that the record is restored and deleted with the token file that it describes.
fn get_record_path(directory: &Path) -> PathBuf {
    directory.join(TOKEN_FILE_NAME).with_added_extension("gateways")
}

fn read_record(directory: &Path) -> Option<LastGateways> {
    toml::from_str(&fs::read_to_string(get_record_path(directory)).ok()?).ok()
}

fn write_record(directory: &Path, record: &LastGateways) -> Result<()> {
    replace_file(&get_record_path(directory), toml::to_string(record)?.as_bytes())
}

/// Returns `None` for a host that has never run a gateway. Earlier releases wrote no record, so their other files stand in.
fn find_last_indexes(config: &SupervisorConfig) -> Option<BTreeSet<usize>> {
    (read_record(&config.directory).map(|record| record.indexes))
        .or_else(|| find_journal_indexes(config))
        .or_else(|| find_manifest_indexes(config))
        .or_else(|| is_marked_as_replicated(&config.directory.join(TOKEN_FILE_NAME)).then(BTreeSet::new))
}

fn find_journal_indexes(SupervisorConfig { fleet, directory, .. }: &SupervisorConfig) -> Option<BTreeSet<usize>> {
    let indexes = BTreeSet::from_iter(list_gateway_indexes(directory).ok()?);
    let has_journal =
        |root: PathBuf| (0..fleet.gateways.len()).any(|index| Store::Gateway(index).get_retired_path(&root).exists());
    let mut retired_roots = (1..).map(|number| get_retired_root(directory, number)).take_while(|root| root.exists());
    (!indexes.is_empty() || retired_roots.any(has_journal)).then_some(indexes)
}

/// Returns the current gateways of the aircraft whose gateway the host ran in its last recorded flight.
fn find_manifest_indexes(SupervisorConfig { fleet, directory, .. }: &SupervisorConfig) -> Option<BTreeSet<usize>> {
    let manifest = Manifest::read_file(directory).ok()?;
    let was_served = |&aircraft: &u32| {
        Memory::Journal.list_recorded_hosts(&manifest, aircraft).contains(&(manifest.host_index as usize))
    };
    let served_aircraft = Vec::from_iter((0..manifest.aircraft_count).filter(was_served));
    let remaining_aircraft = served_aircraft.iter().filter(|&&aircraft| aircraft < fleet.aircraft_count);
    (!served_aircraft.is_empty())
        .then(|| remaining_aircraft.map(|&aircraft| fleet.get_gateway_index(aircraft)).collect())
}

/// Returns whether the fleet ID is from the directory's `fleet.id`, which `gerrow up` generates again after a disk loss.
fn has_local_fleet_id(config: &SupervisorConfig) -> bool {
    read_fleet_id(&config.directory.join("fleet.id")).is_ok_and(|id| id.is_some() && id == config.keys.fleet_id)
}

fn is_from_other_fleet(config: &SupervisorConfig) -> bool {
    let has_comparable_id = |record: &LastGateways| !(record.has_local_fleet_id && has_local_fleet_id(config));
    let last_id = read_record(&config.directory).filter(has_comparable_id).and_then(|record| record.fleet_id);
    last_id.zip(config.keys.fleet_id).is_some_and(|(last_id, own_id)| last_id != own_id.to_string())
}

fn list_own_indexes(SupervisorConfig { fleet, host_index, .. }: &SupervisorConfig) -> BTreeSet<usize> {
    (0..fleet.gateways.len()).filter(|&index| fleet.gateways[index].host_indexes.contains(host_index)).collect()
}

/// Removes the operators from the host's token files if it has left all the gateways that it once ran. Each file stays,
/// with its revocations, so that a gateway on loopback goes on requiring a token. `known_indexes` overrides the record.
pub(super) fn retire_foreign_operators(
    config: &SupervisorConfig,
    known_indexes: Option<BTreeSet<usize>>,
) -> Result<()> {
    let (own_indexes, gateways) = (list_own_indexes(config), &config.fleet.gateways);
    let last_indexes = known_indexes.or_else(|| find_last_indexes(config));
    if !is_from_other_fleet(config) && last_indexes.is_none_or(|indexes| !indexes.is_disjoint(&own_indexes)) {
        return Ok(());
    }
    for index in own_indexes {
        let path = match &gateways[index].token_file {
            // The only gateway has the revocations itself, and its hosts may share this file.
            Some(_) if gateways.len() == 1 => continue,
            Some(path) => path.clone(),
            None => config.directory.join(TOKEN_FILE_NAME),
        };
        retire_operators(&path)
            .with_context(|| format!("{} is from a gateway that this host has left; move it away", path.display()))?;
    }
    Ok(())
}

fn retire_operators(path: &Path) -> Result<()> {
    if TokenFile::read_file(path)?.is_none_or(|tokens| tokens.iter_operators().next().is_none()) {
        return Ok(());
    }
    let retired_path = find_unused_path(|number| path.with_added_extension(format!("retired-{number}")));
    TokenFile::update_file(path, |tokens| {
        fs::copy(path, &retired_path).and_then(|_| fs::File::open(&retired_path)?.sync_all())?;
        tokens.clear_operators();
        Ok(())
    })?;
    log_warning(format_args!(
        "The operators of {} are from a gateway that this host has left, and are now in {}. A replica gets its operators \
         from the others; for a single gateway, run `gerrow token add`.",
        path.display(),
        retired_path.display()
    ));
    Ok(())
}

pub(super) fn record_gateways(config: &SupervisorConfig) -> Result<()> {
    let record = LastGateways {
        indexes: list_own_indexes(config),
        fleet_id: config.keys.fleet_id.map(|id| id.to_string()),
        has_local_fleet_id: has_local_fleet_id(config),
    };
    let has_never_run_gateway = record.indexes.is_empty() && find_last_indexes(config).is_none();
    if has_never_run_gateway || read_record(&config.directory).as_ref() == Some(&record) {
        return Ok(());
    }
    write_record(&config.directory, &record)
}

/// Keeps the operators of a host whose data passes from the fleet `old_id` to `new_id`.
pub(super) fn adopt_record(directory: &Path, old_id: FleetId, new_id: FleetId) -> Result<()> {
    if let Some(record) = read_record(directory).filter(|record| record.fleet_id == Some(old_id.to_string())) {
        write_record(directory, &LastGateways { fleet_id: Some(new_id.to_string()), ..record })?;
        inherit_owner(&get_record_path(directory))?;
    }
    Ok(())
}
