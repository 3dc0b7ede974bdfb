//! Keeps a host from starting on another fleet's data directory. See `journal/decisions/fleet-identity.md`.

use std::collections::BTreeSet;
use std::fs;
use std::path::PathBuf;

use anyhow::{Context, Result, anyhow, ensure};
use gerrow_airframe::{CheckpointOwner, adopt_checkpoint, read_checkpoint_owner};
use gerrow_journal::{FleetId, adopt_journal, verify_journal_owner, verify_owner};
use gerrow_protocol::decode_stored_entry;
use gerrow_record::{Process, Role};
use gerrow_runtime::Storage;
use gerrow_runtime::files::{
    create_directory_durably, create_inherited_directory, describe_denied_access, inherit_owner, replace_file,
};

use super::admission::{EarlierMarker, verify_layout};
use super::log::log_warning;
use super::{SupervisorConfig, get_id_path, list_aircraft_numbers, lock_directory};
use crate::ProcessId;
use crate::identity::{read_fleet_id, write_fleet_id};

/// The files of a process's directory from which it starts.
const STORED_FILE_NAMES: [&str; 4] = ["entries", "checkpoint", "journal.sqlite", "journal.sqlite-wal"];
/// In the data root. It names the keys under which all of the directory's data was written, and is empty if that is unknown.
const KEY_DIGEST_FILE_NAME: &str = "key-digest";

/// Fails if the directory, or a journal or a checkpoint in it, belongs to another fleet, and otherwise returns the ID that the directory
/// names. It writes nothing.
pub fn verify_directory(config: &SupervisorConfig) -> Result<Option<FleetId>> {
    verify_permissions(config)?;
    let (stored_id, own_id) = (read_fleet_id(&get_id_path(&config.directory))?, config.keys.fleet_id);
    let has_command_log =
        |id: &ProcessId| matches!(id.process.get_role(), Role::Controller(_) | Role::DiscreteActuator);
    let iter_logs = || config.fleet.iter_processes(config.host_index).filter(has_command_log);
    let iter_commands = |id| {
        let entries = Storage::read_entries(&config.get_data_directory(id)).into_iter().rev();
        entries.filter_map(move |bytes| {
            let command = decode_stored_entry(&bytes)?.get_signed()?.command.clone();
            // A probe has no signature.
            (!command.is_probe()).then_some((config.keys.get_ring(id), command))
        })
    };
    verify_owner(&config.directory, stored_id, own_id, iter_logs().flat_map(iter_commands))?;
    // A log names no fleet. If the directory has had no other secret, its signatures show one that was copied there.
    let stored_digest = read_key_digest(config);
    if stored_digest.is_some() && stored_digest == config.keys.compute_digest() {
        iter_logs().try_for_each(|id| verify_owner(&config.get_data_directory(id), None, own_id, iter_commands(id)))?;
    }
    for directory in list_journal_directories(config) {
        let find_keys = |aircraft| config.keys.get_ring(ProcessId { aircraft, process: Process::GATEWAY });
        verify_journal_owner(&directory, own_id, find_keys)?;
    }
    for aircraft in config.fleet.list_aircraft(config.host_index) {
        verify_checkpoint_owner(config, aircraft)?;
    }
    verify_layout(config).map(|()| stored_id)
}

fn read_key_digest(config: &SupervisorConfig) -> Option<String> {
    let stored = fs::read_to_string(config.get_data_root().join(KEY_DIGEST_FILE_NAME)).ok();
    stored.or_else(|| EarlierMarker::read_file(&config.directory)?.key_digest)
}

fn update_key_digest(config: &SupervisorConfig) -> Result<()> {
    let stored = read_key_digest(config);
    let is_blank = list_aircraft_numbers(&config.directory).unwrap_or_default().is_empty();
    let digest = config.keys.compute_digest().filter(|digest| is_blank || stored.as_ref() == Some(digest));
    match digest.unwrap_or_default() {
        digest if digest == stored.unwrap_or_default() => Ok(()),
        digest => replace_file(&config.get_data_root().join(KEY_DIGEST_FILE_NAME), digest.as_bytes()),
    }
}

fn verify_checkpoint_owner(config: &SupervisorConfig, aircraft: u32) -> Result<()> {
    let directory = config.get_data_directory(ProcessId { aircraft, process: Process::AIRFRAME });
    // The device process reports a file that it can't decode.
    let Ok(Some(owner)) = read_checkpoint_owner(&directory) else { return Ok(()) };
    verify_owner(&directory, owner.fleet_id.map(FleetId), config.keys.fleet_id, std::iter::empty())?;
    ensure!(
        owner.aircraft == aircraft,
        "{} holds the checkpoint of aircraft {}; expected aircraft {aircraft}. It was not changed. Move it away",
        directory.display(),
        owner.aircraft
    );
    Ok(())
}

/// Calls [`verify_directory`], and stores this fleet's ID in the directory.
pub fn claim_directory(config: &SupervisorConfig) -> Result<()> {
    let stored_id = verify_directory(config)?;
    let new_id = config.keys.fleet_id.filter(|_| stored_id.is_none());
    // A full disk must not keep the aircraft from flying; the next start tries again.
    (new_id.map_or(Ok(()), |id| store_id(config, id)).and_then(|()| update_key_digest(config)))
        .unwrap_or_else(|error| log_warning(format_args!("warning: {error:#}")));
    Ok(())
}

/// Fails if this user can't open a file that the host's processes need. They would take it for damage, and start without it.
fn verify_permissions(config: &SupervisorConfig) -> Result<()> {
    let mut directories = BTreeSet::new();
    for id in config.fleet.iter_processes(config.host_index) {
        directories
            .extend([id, ProcessId { process: Process::AIRFRAME, ..id }].map(|id| config.get_data_directory(id)));
    }
    let files = directories.iter().flat_map(|directory| STORED_FILE_NAMES.map(|name| directory.join(name)));
    let mut paths = [get_id_path(&config.directory)].into_iter().chain(files);
    paths.find_map(|path| describe_denied_access(&path)).map_or(Ok(()), |message| Err(anyhow!(message)))
}

/// Makes the directory, its journals and its checkpoints this fleet's, whichever fleet they name, and returns its ID.
pub fn adopt_directory(config: &SupervisorConfig) -> Result<FleetId> {
    config.keys.validate_owners(&config.fleet, config.host_index)?;
    let id = config.keys.fleet_id.context("the key file has no fleet ID; write a new one with `gerrow keygen`")?;
    let _lock = lock_directory(&config.directory)?;
    for directory in list_journal_directories(config) {
        adopt_journal(&directory, id).with_context(|| format!("cannot adopt {}", directory.display()))?;
    }
    if read_fleet_id(&get_id_path(&config.directory))?.is_some() {
        fs::remove_file(get_id_path(&config.directory))?;
    }
    create_inherited_directory(&config.get_data_root())?;
    for aircraft in list_aircraft_numbers(&config.directory)? {
        let directory = config.get_data_directory(ProcessId { aircraft, process: Process::AIRFRAME });
        adopt_checkpoint(&directory, CheckpointOwner { fleet_id: Some(id.0), aircraft })
            .with_context(|| format!("cannot adopt {}", directory.display()))?;
    }
    store_id(config, id)?;
    inherit_owner(&get_id_path(&config.directory))?;
    let digest_path = config.get_data_root().join(KEY_DIGEST_FILE_NAME);
    replace_file(&digest_path, b"")?;
    inherit_owner(&digest_path)?;
    Ok(id)
}

fn store_id(config: &SupervisorConfig, id: FleetId) -> Result<()> {
    let root = config.get_data_root();
    create_directory_durably(&root).with_context(|| format!("cannot create the directory {}", root.display()))?;
    write_fleet_id(&get_id_path(&config.directory), id)
}

fn list_journal_directories(config: &SupervisorConfig) -> BTreeSet<PathBuf> {
    let gateways = config.fleet.iter_processes(config.host_index).filter(|id| id.process == Process::GATEWAY);
    gateways.map(|id| config.get_data_directory(id)).collect()
}
