//! Which executable each onboard process of an aircraft runs.

use std::fmt;

use gerrow_record::{LawHash, Process, ProcessSet};
use serde::{Deserialize, Serialize};

/// The BLAKE3 hash of an executable.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct FileHash(pub [u8; 32]);

impl FileHash {
    pub fn compute_from(bytes: &[u8]) -> Self {
        Self(blake3::hash(bytes).into())
    }

    pub fn parse_hexadecimal(text: &str) -> Option<Self> {
        blake3::Hash::from_hex(text).ok().map(|hash| Self(hash.into()))
    }
}

impl fmt::Display for FileHash {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(&blake3::Hash::from(self.0).to_hex())
    }
}

/// An executable that an operator has deployed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Release {
    pub file_hash: FileHash,
    pub law_hash: LawHash,
}

/// `None` stands for the executable of each process's supervisor.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rollout {
    pub current: Option<Release>,
    pub previous: Option<Release>,
    /// The processes that still run `previous`.
    pub outdated: ProcessSet,
    /// Whether `previous` was deployed after `current`, and withdrawn. The predecessor of `current` is then unknown.
    pub is_reversed: bool,
}

impl Rollout {
    pub fn get_release(&self, process: Process) -> Option<Release> {
        if self.outdated.has_any(process) { self.previous } else { self.current }
    }

    /// Yields the releases that a host of the aircraft must be able to start.
    pub fn iter_required(&self) -> impl Iterator<Item = Release> + use<> {
        self.current.into_iter().chain(self.previous.filter(|_| !self.outdated.is_empty()))
    }

    /// Returns the rollout towards `target`, in which each of `processes` keeps its release. Returns `None` if they run two
    /// other releases.
    pub fn redirect_to(self, target: Option<Release>, processes: ProcessSet) -> Option<Self> {
        let (previous, outdated) = match self.outdated {
            _ if target == self.current => return Some(self),
            outdated if target == self.previous => (self.current, processes & !outdated),
            outdated if outdated.is_empty() => (self.current, processes),
            outdated if outdated == processes => (self.previous, processes),
            _ => return None,
        };
        Some(Self { current: target, previous, outdated, is_reversed: target == self.previous && !self.is_reversed })
    }
}
