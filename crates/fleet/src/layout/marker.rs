//! `data/layout.toml`: the layout for which a host's directory holds the right data.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::Context;
use gerrow_gateway::FleetId;
use gerrow_runtime::files::{ignore_absence, inherit_owner};
use serde::{Deserialize, Serialize};

use super::Store;
use super::generation::LayoutSummary;
use crate::keys::replace_file;
use crate::supervisor::get_data_root;
use crate::supervisor::token_retirement::find_token_origin;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Marker {
    version: u32,
    /// `None` under `gerrow up`, and with a key file that is older than generations.
    pub generation: Option<String>,
    /// The layout of the last start. `None` also after `gerrow move-data` or `gerrow restore`.
    pub layout_id: Option<String>,
    /// Whether `gerrow move-data` wrote the directory, and the change is not known to be complete.
    #[serde(default)]
    pub is_moved_in: bool,
    /// Whether `gerrow restore` wrote the blank directory, and no host has started on it since.
    #[serde(default)]
    pub is_restored: bool,
    /// Whether no data is left to move anywhere in the fleet, so that a blank directory is only a lost disk.
    pub is_complete: bool,
    /// Whether the last start had the keys with which an airframe copies its checkpoint to other hosts.
    #[serde(default)]
    pub has_host_keys: bool,
    /// Names the keys under which all of the directory's data was written, if that is known.
    pub key_digest: Option<String>,
    /// Set until the next start if a tool wrote `data/`, but not the token file beside it.
    pub token_origin: Option<TokenOrigin>,
}

/// Whose operators a host's token file holds.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum TokenOrigin {
    /// No gateway of this host has used it.
    Unused,
    /// The host's gateways in the layout with this ID.
    Layout(String),
    OtherFleet,
    /// `gerrow move-data` had no token file for this host.
    Unmoved(UnmovedTokens),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct UnmovedTokens {
    /// The old gateways from which the host's own file is valid.
    pub predecessor_indexes: BTreeSet<usize>,
    /// Whether the host has had no gateway in any earlier layout.
    pub is_new_host: bool,
    /// Whether each of its gateways keeps a host, which has the current operators.
    pub has_remaining_replica: bool,
    /// Whether the old layout has several gateways. A move merges no configured `token_file`.
    pub had_several_gateways: bool,
}

/// Version 1 lacks `is_restored`, and version 2 `token_origin`.
const VERSION: u32 = 3;

impl Marker {
    pub fn get_path(directory: &Path) -> PathBuf {
        get_data_root(directory).join("layout.toml")
    }

    pub fn new(generation: Option<String>) -> Self {
        Self {
            version: VERSION,
            generation,
            layout_id: None,
            is_moved_in: false,
            is_restored: false,
            is_complete: false,
            has_host_keys: false,
            key_digest: None,
            token_origin: None,
        }
    }

    /// Notes a start under `layout`, which is `None` with a key file that names none.
    pub fn set_layout(&mut self, layout: Option<&LayoutSummary>) {
        self.generation = layout.map(|layout| layout.generation.clone());
        (self.layout_id, self.is_restored) = (layout.map(|layout| layout.layout_id.clone()), false);
        self.token_origin = None;
    }

    pub fn set_complete(&mut self) {
        (self.is_complete, self.is_moved_in) = (true, false);
    }

    /// A damaged or unreadable file counts as absent, so a start checks the directory's contents again.
    pub fn read_file(directory: &Path) -> Option<Self> {
        Self::try_read_file(directory).ok()?
    }

    /// As [`Self::read_file`], but fails on an I/O error.
    pub fn try_read_file(directory: &Path) -> anyhow::Result<Option<Self>> {
        let path = Self::get_path(directory);
        let bytes = ignore_absence(fs::read(&path)).with_context(|| format!("cannot read {}", path.display()))?;
        Ok(bytes.and_then(|bytes| Self::parse_bytes(&bytes)))
    }

    fn parse_bytes(bytes: &[u8]) -> Option<Self> {
        let marker: Self = toml::from_slice(bytes).ok()?;
        match marker.version {
            1 => {
                let is_restored = marker.generation.is_some() && marker.layout_id.is_none() && !marker.is_moved_in;
                Some(Self { version: VERSION, is_restored, ..marker })
            }
            2 | VERSION => Some(Self { version: VERSION, ..marker }),
            _ => None,
        }
    }

    pub fn write_file(&self, directory: &Path) -> anyhow::Result<()> {
        replace_file(&Self::get_path(directory), toml::to_string(self)?.as_bytes())
    }
}

/// Returns the generation for which the host in `directory` knows that no data is left to move. A backup keeps it.
pub fn read_completed_generation(directory: &Path) -> anyhow::Result<Option<String>> {
    Ok(Marker::try_read_file(directory)?.filter(|marker| marker.is_complete).and_then(|marker| marker.generation))
}

/// Marks a directory as restored if it was blank, with the `generation` that the backup has from [`read_completed_generation`].
/// No other host may be left to say that its data is lost, and not yet to move. `fleet_id` is the backup's.
pub fn restore_completed_generation(
    directory: &Path,
    generation: Option<String>,
    fleet_id: Option<FleetId>,
) -> anyhow::Result<()> {
    let has_aircraft_data = Store::list_present(directory)?.iter().any(|store| matches!(store, Store::Aircraft(_)));
    if Marker::try_read_file(directory)?.is_none() && !has_aircraft_data {
        let token_origin = find_token_origin(directory, fleet_id)?;
        Marker { is_restored: true, is_complete: generation.is_some(), token_origin, ..Marker::new(generation) }
            .write_file(directory)?;
        inherit_owner(&Marker::get_path(directory))?;
    }
    Ok(())
}
