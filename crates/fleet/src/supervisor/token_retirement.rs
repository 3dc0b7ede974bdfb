//! Keeps a host from carrying the operators of a gateway that it has left into the next one.
//!
//! A token file names no gateway, and gets no revocation once its host has left. It belongs to the gateways that last used it
//! on this host, or for which `gerrow move-data` wrote it. [`LastGateways`] names those, and [`UsedTokens`] shows whether a
//! file is theirs. Both are outside `data/`, which may be replaced while the token file stays.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use gerrow_gateway::FleetId;
use gerrow_gateway::operators::{TOKEN_FILE_NAME, TokenFile, UsedTokens, is_marked_as_replicated};
use gerrow_record::{Manifest, get_record_directory};
use gerrow_runtime::files::{find_unused_path, ignore_absence, inherit_owner};
use serde::{Deserialize, Serialize};

use super::log::log_warning;
use super::{SupervisorConfig, list_gateway_indexes};
use crate::keys::replace_file;
use crate::layout::{Generation, Memory, Store, TokenOrigin, UnmovedTokens, get_retired_root};
use crate::{Fleet, read_fleet_id};

/// Records without a version lack `layout_id`, and their gateways wrote no [`UsedTokens`].
const VERSION: Option<u32> = Some(2);
/// Differs from every fleet's ID.
const UNKNOWN_FLEET_ID: &str = "unknown";

/// The owner of the host's token file. A host that has never run a gateway has no such record.
#[derive(Default, PartialEq, Serialize, Deserialize)]
struct LastGateways {
    version: Option<u32>,
    /// Empty once the host has started without a gateway.
    indexes: BTreeSet<usize>,
    /// `None` with a key file that is older than fleet IDs.
    fleet_id: Option<String>,
    has_local_fleet_id: bool,
    layout_id: Option<String>,
}

/// The name matches `tokens.json*`, so that the record is restored and deleted with the token file that it describes.
fn get_record_path(directory: &Path) -> PathBuf {
    directory.join(TOKEN_FILE_NAME).with_added_extension("gateways")
}

pub(super) fn get_usage_path(directory: &Path) -> PathBuf {
    UsedTokens::get_path(&directory.join(TOKEN_FILE_NAME))
}

pub(super) fn get_token_path(config: &SupervisorConfig, gateway_index: usize) -> PathBuf {
    config.fleet.gateways[gateway_index].token_file.clone().unwrap_or_else(|| config.directory.join(TOKEN_FILE_NAME))
}

/// A damaged record counts as absent.
fn try_read_record(directory: &Path) -> Result<Option<LastGateways>> {
    let path = get_record_path(directory);
    let bytes = ignore_absence(fs::read(&path)).with_context(|| format!("cannot read {}", path.display()))?;
    Ok(bytes.and_then(|bytes| toml::from_slice(&bytes).ok()))
}

fn read_record(directory: &Path) -> Option<LastGateways> {
    try_read_record(directory).ok()?
}

fn write_record(directory: &Path, record: &LastGateways) -> Result<()> {
    replace_file(&get_record_path(directory), toml::to_string(record)?.as_bytes())
}

/// Returns `None` for a host that has never run a gateway. Earlier releases wrote no record, so their other files stand in.
/// Of those, only `data/` shows the fleet.
fn find_last_gateways(config: &SupervisorConfig) -> Option<LastGateways> {
    let create_record = |indexes| LastGateways {
        indexes,
        fleet_id: config.keys.fleet_id.map(|id| id.to_string()),
        ..LastGateways::default()
    };
    (read_record(&config.directory))
        .or_else(|| find_journal_indexes(config).map(create_record))
        .or_else(|| has_flown_with_local_fleet_id(config).then(|| create_record([0].into())))
        .or_else(|| {
            has_gateway_history(&config.directory)
                .then(|| LastGateways { fleet_id: Some(UNKNOWN_FLEET_ID.into()), ..LastGateways::default() })
        })
}

fn find_journal_indexes(SupervisorConfig { fleet, directory, .. }: &SupervisorConfig) -> Option<BTreeSet<usize>> {
    let indexes = BTreeSet::from_iter(list_gateway_indexes(directory).ok()?);
    let has_journal =
        |root: PathBuf| (0..fleet.gateways.len()).any(|index| Store::Gateway(index).get_retired_path(&root).exists());
    let mut retired_roots = (1..).map(|number| get_retired_root(directory, number)).take_while(|root| root.exists());
    (!indexes.is_empty() || retired_roots.any(has_journal)).then_some(indexes)
}

/// Returns whether the last recorded flight or the token file's marker shows that the host has run a gateway of any fleet.
fn has_gateway_history(directory: &Path) -> bool {
    has_recorded_gateway(directory) || is_marked_as_replicated(&directory.join(TOKEN_FILE_NAME))
}

fn has_recorded_gateway(directory: &Path) -> bool {
    let has_served_aircraft = |manifest: Manifest| {
        (0..manifest.aircraft_count).any(|aircraft| {
            Memory::Journal.list_recorded_hosts(&manifest, aircraft).contains(&(manifest.host_index as usize))
        })
    };
    Manifest::read_file(directory).is_ok_and(has_served_aircraft)
}

/// Returns whether the fleet ID is from the directory's `fleet.id`, which `gerrow up` generates again after a disk loss.
fn has_local_fleet_id(config: &SupervisorConfig) -> bool {
    read_fleet_id(&config.directory.join("fleet.id")).is_ok_and(|id| id.is_some() && id == config.keys.fleet_id)
}

/// Returns whether the last recorded flight was one of `gerrow up` with the current `fleet.id`.
fn has_flown_with_local_fleet_id(config @ SupervisorConfig { directory, .. }: &SupervisorConfig) -> bool {
    let [id_time, record_time] = [directory.join("fleet.id"), get_record_directory(directory)]
        .map(|path| fs::metadata(path).and_then(|file| file.modified()).ok());
    has_local_fleet_id(config)
        && id_time <= record_time
        && Manifest::read_file(directory).is_ok_and(|manifest| manifest.host_count == 1)
}

fn is_from_other_fleet(config: &SupervisorConfig, record: &LastGateways) -> bool {
    !(record.has_local_fleet_id && has_local_fleet_id(config)) && has_other_fleet_id(record, config.keys.fleet_id)
}

fn has_other_fleet_id(record: &LastGateways, own_id: Option<FleetId>) -> bool {
    record.fleet_id.as_ref().zip(own_id).is_some_and(|(last_id, own_id)| *last_id != own_id.to_string())
}

pub(crate) fn list_host_gateways(fleet: &Fleet, host_index: usize) -> BTreeSet<usize> {
    (0..fleet.gateways.len()).filter(|&index| fleet.gateways[index].host_indexes.contains(&host_index)).collect()
}

/// Removes the operators from the host's token files if it has left all the gateways that it once ran. Each file stays,
/// with its revocations, so that a gateway on loopback goes on requiring a token. `known_indexes` overrides the record.
pub(super) fn retire_foreign_operators(
    config: &SupervisorConfig,
    known_indexes: Option<BTreeSet<usize>>,
) -> Result<()> {
    let (own_indexes, record) = (list_host_gateways(&config.fleet, config.host_index), find_last_gateways(config));
    let has_left_fleet = record.as_ref().is_some_and(|record| is_from_other_fleet(config, record));
    let last_indexes = known_indexes.or(record.map(|record| record.indexes));
    if has_left_fleet || last_indexes.is_some_and(|indexes| indexes.is_disjoint(&own_indexes)) {
        retire_token_files(config, has_left_fleet || has_several_gateways(config))?;
    }
    Ok(())
}

/// An only gateway has this fleet's revocations itself, and its hosts may share a configured `token_file`.
fn has_several_gateways(config: &SupervisorConfig) -> bool {
    config.fleet.gateways.len() > 1
}

/// The default file is retired also if no gateway uses it, since the new record will cover it.
fn retire_token_files(config: &SupervisorConfig, includes_configured_files: bool) -> Result<()> {
    let default_path = config.directory.join(TOKEN_FILE_NAME);
    for index in list_host_gateways(&config.fleet, config.host_index) {
        let path = get_token_path(config, index);
        if includes_configured_files || config.fleet.gateways[index].token_file.is_none() {
            retire_operators(config, &path)?;
        }
        if fs::canonicalize(&path).ok() != fs::canonicalize(&default_path).ok() {
            retire_operators(config, &default_path)
                .unwrap_or_else(|error| log_warning(format_args!("warning: {error:#}")));
        }
    }
    Ok(())
}

/// As [`retire_foreign_operators`], for a token file that `gerrow move-data` has not replaced.
pub(super) fn retire_unmoved_operators(config: &SupervisorConfig, unmoved: &UnmovedTokens) -> Result<()> {
    let record = read_record(&config.directory);
    let has_left_fleet = record.as_ref().is_some_and(|record| is_from_other_fleet(config, record));
    let has_left_gateway = match record {
        Some(record) => record.indexes.is_disjoint(&unmoved.predecessor_indexes),
        None if unmoved.is_new_host => has_recorded_gateway(&config.directory),
        None => unmoved.predecessor_indexes.is_empty() && has_gateway_history(&config.directory),
    };
    if has_left_fleet || has_left_gateway {
        let may_be_foreign = unmoved.had_several_gateways || has_several_gateways(config);
        // Without a remaining replica, a configured file may be the operator's only copy of the gateway's current one.
        retire_token_files(config, has_left_fleet || unmoved.has_remaining_replica && may_be_foreign)?;
    }
    Ok(())
}

/// Returns whether no gateway of this host has used `tokens`, the contents of `path`.
fn is_unused_file(directory: &Path, path: &Path, tokens: &TokenFile) -> bool {
    // `gerrow token add` creates an empty set beside a new file, which an earlier release's gateway can't have used.
    let is_recorded = read_record(directory).is_some_and(|record| record.version.is_some());
    let usage_path = if is_recorded { get_usage_path(directory) } else { UsedTokens::get_path(path) };
    UsedTokens::read_file(&usage_path).is_some_and(|used| used.is_disjoint(tokens))
        && UsedTokens::read_file(&get_usage_path(directory)).is_none_or(|used| used.is_disjoint(tokens))
}

fn retire_operators(config: &SupervisorConfig, path: &Path) -> Result<()> {
    let describe_failure = || format!("{} is from a gateway that this host has left; move it away", path.display());
    let is_valid = |tokens: TokenFile| {
        tokens.iter_operators().next().is_none() || is_unused_file(&config.directory, path, &tokens)
    };
    if TokenFile::read_file(path).with_context(describe_failure)?.is_none_or(is_valid) {
        return Ok(());
    }
    let retired_path = find_unused_path(|number| path.with_added_extension(format!("retired-{number}")));
    TokenFile::update_file(path, |tokens| {
        fs::copy(path, &retired_path).and_then(|_| fs::File::open(&retired_path)?.sync_all())?;
        tokens.clear_operators();
        Ok(())
    })
    .with_context(describe_failure)?;
    log_warning(format_args!(
        "The operators of {} are from a gateway that this host has left, and are now in {}. A replica gets its operators \
         from the others; for a single gateway, run `gerrow token add`.",
        path.display(),
        retired_path.display()
    ));
    Ok(())
}

/// Makes the host's gateways the owners of its token files. Without a gateway, those remain the earlier fleet's.
pub(super) fn record_gateways(config @ SupervisorConfig { directory, keys, .. }: &SupervisorConfig) -> Result<()> {
    let indexes = list_host_gateways(&config.fleet, config.host_index);
    let record = if indexes.is_empty() {
        let Some(record) = find_last_gateways(config) else { return Ok(()) };
        LastGateways { indexes, ..record }
    } else {
        LastGateways {
            version: VERSION,
            indexes,
            fleet_id: keys.fleet_id.map(|id| id.to_string()),
            has_local_fleet_id: has_local_fleet_id(config),
            layout_id: keys.generation.as_ref().map(|generation| generation.get_current().layout_id.clone()),
        }
    };
    if read_record(directory).as_ref() != Some(&record) {
        write_record(directory, &record).or_else(|error| {
            // On a full disk, the earlier owner must not get this gateway's tokens. Without a record, `data/` stands in.
            if record.indexes.is_empty() || fs::remove_file(get_record_path(directory)).is_err() {
                return Err(error);
            }
            write_record(directory, &record)
        })?;
    }
    if record.indexes.is_empty() {
        return Ok(());
    }
    let paths = record.indexes.iter().map(|&index| get_token_path(config, index));
    record_used_tokens(directory, paths.chain([directory.join(TOKEN_FILE_NAME)]))
}

fn record_used_tokens(directory: &Path, token_paths: impl IntoIterator<Item = PathBuf>) -> Result<()> {
    let (usage_path, mut tokens) = (get_usage_path(directory), TokenFile::default());
    for path in token_paths {
        tokens.include_tokens(TokenFile::read_file(&path)?.unwrap_or_default());
    }
    UsedTokens::create_or_extend_file(&usage_path, &tokens)
        .with_context(|| format!("cannot write {}", usage_path.display()))
}

/// Makes the gateways `indexes` the owners of the token file that `gerrow move-data` has written to `directory`.
pub(crate) fn record_moved_tokens(
    directory: &Path,
    indexes: BTreeSet<usize>,
    fleet_id: FleetId,
    layout_id: &str,
) -> Result<()> {
    let (fleet_id, layout_id) = (Some(fleet_id.to_string()), Some(layout_id.into()));
    write_record(
        directory,
        &LastGateways { version: VERSION, indexes, fleet_id, has_local_fleet_id: false, layout_id },
    )?;
    record_used_tokens(directory, [directory.join(TOKEN_FILE_NAME)])
}

/// Returns the index of the layout under which a gateway last used the token file of `directory`.
pub(super) fn find_recorded_layout(directory: &Path, generation: &Generation) -> Option<usize> {
    generation.find_layout_by_id(&read_record(directory)?.layout_id?)
}

/// Returns what the record in `directory` tells the fleet `fleet_id` about the token file, if anything.
pub(crate) fn read_token_origin(directory: &Path, fleet_id: Option<FleetId>) -> Result<Option<TokenOrigin>> {
    let Some(record) = try_read_record(directory)? else {
        return Ok(has_unused_file(directory).then_some(TokenOrigin::Unused));
    };
    Ok(if has_unused_file(directory) {
        Some(TokenOrigin::Unused)
    } else if has_other_fleet_id(&record, fleet_id) {
        Some(TokenOrigin::OtherFleet)
    } else {
        record.layout_id.map(TokenOrigin::Layout)
    })
}

fn has_unused_file(directory: &Path) -> bool {
    let path = directory.join(TOKEN_FILE_NAME);
    matches!(TokenFile::read_file(&path), Ok(Some(tokens)) if is_unused_file(directory, &path, &tokens))
}

/// As [`read_token_origin`], for a host's whole directory, which also shows if it has never run a gateway.
pub(crate) fn find_token_origin(directory: &Path, fleet_id: Option<FleetId>) -> Result<Option<TokenOrigin>> {
    if try_read_record(directory)?.is_none() && !has_gateway_history(directory) {
        return Ok(Some(TokenOrigin::Unused));
    }
    read_token_origin(directory, fleet_id)
}

/// Keeps the operators of a host whose data passes from the fleet `old_id` to `new_id`.
pub(super) fn adopt_record(directory: &Path, old_id: FleetId, new_id: FleetId) -> Result<()> {
    if let Some(record) = read_record(directory).filter(|record| record.fleet_id == Some(old_id.to_string())) {
        write_record(directory, &LastGateways { fleet_id: Some(new_id.to_string()), ..record })?;
        inherit_owner(&get_record_path(directory))?;
    }
    Ok(())
}
