//! Operators, their rights and the file of their tokens.
//!
//! A token is 256 random bits, so a plain hash protects it and no key stretching is needed.

mod authenticator;
mod confirmation;
mod shared_merge;
mod usage;

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{ErrorKind, Write};
use std::os::unix::fs::{MetadataExt, fchown};
use std::path::{Path, PathBuf};
use std::str::FromStr;
use std::{fmt, io};

use anyhow::{Context, Result, ensure};
use gerrow_record::CommandAction;
use gerrow_runtime::files::ignore_absence;
use gerrow_runtime::print_warning;
use serde::{Deserialize, Serialize};
use tempfile::NamedTempFile;
use utoipa::ToSchema;

use crate::api::ApiError;
pub(crate) use authenticator::{Authenticator, VALUE_KEY, describe_missing_token};
pub use confirmation::{GroupTokens, fetch_group_tokens, is_marked_as_replicated, mark_as_replicated};
pub use usage::UsedTokens;

const TOKEN_FILE_VERSION: u32 = 1;

/// The name of the token file in the data directory of `gerrow up`.
pub const TOKEN_FILE_NAME: &str = "tokens.json";

/// Each level includes the ones before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Rights {
    View,
    /// Setpoint commands.
    Command,
    /// Non-repeatable commands.
    Hazardous,
}

impl fmt::Display for Rights {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(["view", "command", "hazardous"][*self as usize])
    }
}

impl FromStr for Rights {
    type Err = String;

    fn from_str(name: &str) -> Result<Self, String> {
        let mut levels = [Self::View, Self::Command, Self::Hazardous].into_iter();
        let rights = levels.find(|rights| rights.to_string().eq_ignore_ascii_case(name));
        rights.ok_or_else(|| format!("unknown rights `{name}`; expected view, command or hazardous"))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Operator {
    pub name: String,
    pub rights: Rights,
}

impl Operator {
    /// Checks that the operator may submit or cancel `action`.
    pub fn authorize_action(&self, action: CommandAction) -> Result<(), ApiError> {
        let required =
            if CommandAction::NON_REPEATABLE.contains(&action) { Rights::Hazardous } else { Rights::Command };
        self.require_rights(required, action.get_name())
    }

    pub(crate) fn require_rights(&self, required: Rights, action: &str) -> Result<(), ApiError> {
        if self.rights >= required {
            return Ok(());
        }
        let Self { name, rights } = self;
        Err(ApiError::Forbidden(format!("{action} needs `{required}` rights; operator {name} has `{rights}`")))
    }
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct TokenEntry {
    #[serde(flatten)]
    operator: Operator,
    token_hash: TokenHash,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct TokenHash(#[serde(with = "hex")] [u8; 32]);

/// The contents of a token file.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct TokenFile {
    version: u32,
    operators: Vec<TokenEntry>,
    /// Kept so that an old copy of the file on another replica can't bring a token back.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    revoked: BTreeSet<TokenHash>,
}

impl Default for TokenFile {
    fn default() -> Self {
        Self { version: TOKEN_FILE_VERSION, operators: Vec::new(), revoked: BTreeSet::new() }
    }
}

/// The context of an error of [`TokenFile::update_file`] that follows the replacement of the file.
#[derive(Debug)]
pub struct UnsyncedChange(PathBuf);

impl fmt::Display for UnsyncedChange {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} has the change, but its directory cannot be synced", self.0.display())
    }
}

/// A token file as it is written.
#[derive(Serialize)]
struct StoredTokens<'a> {
    #[serde(flatten)]
    tokens: &'a TokenFile,
    checksum: String,
}

/// An older or edited file has none.
#[derive(Deserialize)]
struct StoredChecksum {
    checksum: Option<String>,
}

impl TokenFile {
    fn compute_checksum(&self) -> String {
        hex::encode(&blake3::hash(&serde_json::to_vec(self).expect("the keys are strings")).as_bytes()[..4])
    }

    /// Returns `None` if the file does not exist.
    pub fn read_file(path: &Path) -> Result<Option<Self>> {
        Ok(Self::read_checked(path)?.map(|(tokens, _)| tokens))
    }

    /// Also returns whether the file may have been edited, since its checksum is absent or wrong.
    fn read_checked(path: &Path) -> Result<Option<(Self, bool)>> {
        let parse_file = || {
            let file = match File::open(path) {
                Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
                result => result?,
            };
            let mode = file.metadata()?.mode() & 0o777;
            ensure!(mode & 0o077 == 0, "its mode is {mode:o}; run `chmod 600` on it");
            let text = io::read_to_string(file)?;
            let text = text.trim_start_matches('\u{feff}');
            let tokens: Self = serde_json::from_str(text)?;
            let version = tokens.version;
            ensure!(version == TOKEN_FILE_VERSION, "its version is {version}; expected {TOKEN_FILE_VERSION}");
            // An edit is permitted, so a mismatch can't be an error.
            let StoredChecksum { checksum } = serde_json::from_str(text)?;
            let is_edited = checksum != Some(tokens.compute_checksum());
            if is_edited && checksum.is_some() {
                print_warning!(
                    "warning: {} does not match its checksum. If you edited it, delete the key `checksum`; otherwise \
                     restore it and check the disk.",
                    path.display()
                );
            }
            Ok(Some((tokens, is_edited)))
        };
        parse_file().with_context(|| format!("cannot use the token file {}", path.display()))
    }

    /// Applies `change` under a lock, and replaces the file atomically. The file keeps its owner, and a new one that
    /// root creates gets its directory's, so that a gateway that runs as its own user can read it.
    pub fn update_file<T>(path: &Path, change: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        let describe_failure = || format!("cannot write the token file {}", path.display());
        // A symbolic link keeps pointing at the file that the gateway reads.
        let resolved_path = ignore_absence(fs::canonicalize(path)).with_context(describe_failure)?;
        let path = resolved_path.map_or_else(|| std::path::absolute(path), Ok).with_context(describe_failure)?;
        let parent = path.parent().with_context(describe_failure)?;
        let create_file = || {
            let file = NamedTempFile::new_in(parent)?;
            if rustix::process::geteuid().is_root() {
                let owner = ignore_absence(fs::metadata(&path))?.map_or_else(|| fs::metadata(parent), Ok)?;
                fchown(&file, Some(owner.uid()), Some(owner.gid()))?;
            }
            io::Result::Ok(file)
        };
        // The file itself is replaced, and a running `gerrow up` holds the directory's lock.
        let acquire_lock = || {
            let lock_path = path.with_added_extension("lock");
            fs::create_dir_all(parent)?;
            let lock_file = create_file()?.persist_noclobber(&lock_path).or_else(|_| File::open(&lock_path))?;
            lock_file.lock().map(|()| lock_file)
        };
        let _lock_file = acquire_lock().with_context(describe_failure)?;
        let mut tokens = Self::read_file(&path)?.unwrap_or_default();
        let result = change(&mut tokens)?;
        let write_file = || {
            if !path.try_exists()? {
                create_file()?.persist(confirmation::get_tracking_marker_path(&path))?;
            }
            let mut file = create_file()?;
            let stored = StoredTokens { tokens: &tokens, checksum: tokens.compute_checksum() };
            file.write_all((serde_json::to_string_pretty(&stored)? + "\n").as_bytes())?;
            file.as_file().sync_all()?;
            io::Result::Ok(file.persist(&path)?)
        };
        write_file().with_context(describe_failure)?;
        File::open(parent).and_then(|directory| directory.sync_all()).context(UnsyncedChange(path))?;
        Ok(result)
    }

    /// Returns the new operator's token, which is stored only as a hash.
    pub fn add_operator(&mut self, operator: Operator) -> Result<String> {
        let name = &operator.name;
        let is_valid = (1..=64).contains(&name.len()) && !name.contains(char::is_control);
        ensure!(is_valid, "operator name {name:?} is invalid; expected 1 to 64 bytes without control characters");
        ensure!(self.iter_operators().all(|known| known.name != *name), "operator {name} exists; revoke it first");
        let mut secret = [0; 32];
        getrandom::fill(&mut secret).map_err(|error| anyhow::anyhow!("cannot draw a token: {error}"))?;
        let token = format!("gerrow_{}", hex::encode(secret));
        self.insert_token(operator, &token);
        Ok(token)
    }

    pub fn insert_token(&mut self, operator: Operator, token: &str) {
        self.operators.push(TokenEntry { operator, token_hash: TokenHash(blake3::hash(token.as_bytes()).into()) });
    }

    pub fn revoke_operator(&mut self, name: &str) -> Result<()> {
        ensure!(self.iter_operators().any(|operator| operator.name == name), "the token file has no operator {name}");
        let entries = self.operators.extract_if(.., |entry| entry.operator.name == name);
        self.revoked.extend(entries.map(|entry| entry.token_hash));
        Ok(())
    }

    /// Removes the operators without revoking their tokens.
    pub fn clear_operators(&mut self) {
        self.operators.clear();
    }

    /// Returns the union. A revocation wins, and so do the lower rights, so the order of merges does not matter.
    fn merge_with(mut self, other: Self) -> Self {
        self.revoked.extend(other.revoked);
        self.operators.extend(other.operators);
        self.operators.retain(|entry| !self.revoked.contains(&entry.token_hash));
        self.operators.sort_by_key(|entry| (entry.token_hash, entry.operator.rights, entry.operator.name.clone()));
        self.operators.dedup_by_key(|entry| entry.token_hash);
        self
    }

    pub fn include_tokens(&mut self, other: Self) {
        *self = std::mem::take(self).merge_with(other);
    }

    /// Returns whether this has every operator and revocation of `other`.
    pub fn has_merged(&self, other: &Self) -> bool {
        self.clone().merge_with(other.clone()) == self.clone().merge_with(Self::default())
    }

    /// Revokes the tokens that an edit has removed from `previous`.
    fn revoke_missing(&mut self, previous: &Self) {
        let hashes = previous.operators.iter().map(|entry| entry.token_hash);
        self.revoked.extend(hashes.filter(|&hash| self.operators.iter().all(|entry| entry.token_hash != hash)));
    }

    pub fn iter_operators(&self) -> impl Iterator<Item = &Operator> {
        self.operators.iter().map(|entry| &entry.operator)
    }

    fn iter_hashes(&self) -> impl Iterator<Item = TokenHash> {
        self.operators.iter().map(|entry| entry.token_hash).chain(self.revoked.iter().copied())
    }

    fn find_operator(&self, token: &str) -> Option<&Operator> {
        // `blake3::Hash` compares in constant time.
        let hash = blake3::hash(token.as_bytes());
        self.operators.iter().find(|entry| hash == entry.token_hash.0).map(|entry| &entry.operator)
    }
}
