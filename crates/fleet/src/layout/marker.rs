//! `data/layout.toml`: the generation of the layout for which a host's directory holds the right data.

use std::fs;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};

use crate::keys::replace_file;
use crate::supervisor::get_data_root;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Marker {
    version: u32,
    /// `None` under `gerrow up`, and with a key file that is older than generations.
    pub generation: Option<String>,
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
