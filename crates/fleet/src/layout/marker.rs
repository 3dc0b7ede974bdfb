//! `data/layout.toml`: the generation of the layout for which a host's directory holds the right data.

use std::fs;
use std::path::{Path, PathBuf};

use gerrow_runtime::files::inherit_owner;
use serde::{Deserialize, Serialize};

use crate::keys::replace_file;
use crate::supervisor::get_data_root;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Marker {
    version: u32,
    /// `None` under `gerrow up`, and with a key file that is older than generations.
    pub generation: Option<String>,
    /// The layout of the last start. `None` also after `gerrow move-data` or `gerrow restore`.
    pub layout_id: Option<String>,
    /// Whether `gerrow move-data` wrote the directory, and no host has started on it since.
    #[serde(default)]
    pub is_moved_in: bool,
    /// The generation of the last start before this one.
    pub earlier_generation: Option<String>,
    /// Whether the directory had data before this generation.
    pub has_earlier_data: bool,
    /// Whether no data is left to move anywhere in the fleet, so that a blank directory is only a lost disk.
    pub is_complete: bool,
    /// Whether the last start had the keys with which an airframe copies its checkpoint to other hosts.
    #[serde(default)]
    pub has_host_keys: bool,
    /// Names the keys under which all of the directory's data was written, if that is known.
    pub key_digest: Option<String>,
}

const VERSION: u32 = 1;

impl Marker {
    pub fn get_path(directory: &Path) -> PathBuf {
        get_data_root(directory).join("layout.toml")
    }

    pub fn new(generation: Option<String>, has_earlier_data: bool) -> Self {
        Self {
            version: VERSION,
            generation,
            layout_id: None,
            is_moved_in: false,
            earlier_generation: None,
            has_earlier_data,
            is_complete: false,
            has_host_keys: false,
            key_digest: None,
        }
    }

    /// A damaged file counts as absent, so the directory's contents are checked again.
    pub fn read_file(directory: &Path) -> Option<Self> {
        toml::from_str::<Self>(&fs::read_to_string(Self::get_path(directory)).ok()?)
            .ok()
            .filter(|marker| marker.version == VERSION)
    }

    pub fn write_file(&self, directory: &Path) -> anyhow::Result<()> {
        replace_file(&Self::get_path(directory), toml::to_string(self)?.as_bytes())
    }
}

/// Returns the generation for which the host in `directory` knows that no data is left to move. A backup keeps it.
pub fn read_completed_generation(directory: &Path) -> Option<String> {
    Marker::read_file(directory).filter(|marker| marker.is_complete)?.generation
}

/// Passes that knowledge to a directory that has none, since no other host may be left to give it.
pub fn restore_completed_generation(directory: &Path, generation: String) -> anyhow::Result<()> {
    if Marker::read_file(directory).is_none() {
        Marker { is_complete: true, ..Marker::new(Some(generation), true) }.write_file(directory)?;
        inherit_owner(&Marker::get_path(directory))?;
    }
    Ok(())
}
