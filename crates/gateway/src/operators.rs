//! Operators, their rights and the file of their tokens.
//!
//! A token is 256 random bits, so a plain hash protects it and no key stretching is needed.

use std::fs::{self, File};
use std::io::{ErrorKind, Write};
use std::os::unix::fs::{MetadataExt, fchown};
use std::path::{Path, PathBuf};
use std::str::FromStr;
use std::sync::Mutex;
use std::{fmt, io};

use anyhow::{Context, Result, bail, ensure};
use gerrow_record::CommandAction;
use serde::{Deserialize, Serialize};
use tempfile::NamedTempFile;
use utoipa::ToSchema;

use crate::InvalidSettings;
use crate::api::ApiError;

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
        if self.rights >= required {
            return Ok(());
        }
        let Self { name, rights } = self;
        Err(ApiError::Forbidden(format!("{action} needs `{required}` rights; operator {name} has `{rights}`")))
    }
}

#[derive(Serialize, Deserialize)]
struct TokenEntry {
    #[serde(flatten)]
    operator: Operator,
    #[serde(with = "hex")]
    token_hash: [u8; 32],
}

/// The contents of a token file.
#[derive(Serialize, Deserialize)]
pub struct TokenFile {
    version: u32,
    operators: Vec<TokenEntry>,
}

impl TokenFile {
    /// Returns `None` if the file does not exist.
    pub fn read_file(path: &Path) -> Result<Option<Self>> {
        let parse_file = || {
            let file = match File::open(path) {
                Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
                result => result?,
            };
            let mode = file.metadata()?.mode() & 0o777;
            ensure!(mode & 0o077 == 0, "its mode is {mode:o}; run `chmod 600` on it");
            let tokens: Self = serde_json::from_str(io::read_to_string(file)?.trim_start_matches('\u{feff}'))?;
            let version = tokens.version;
            ensure!(version == TOKEN_FILE_VERSION, "its version is {version}; expected {TOKEN_FILE_VERSION}");
            Ok(Some(tokens))
        };
        parse_file().with_context(|| format!("cannot use the token file {}", path.display()))
    }

    /// Applies `change` under a lock, and replaces the file atomically. The file keeps its owner, and a new one that
    /// root creates gets its directory's, so that a gateway that runs as its own user can read it.
    pub fn update_file<T>(path: &Path, change: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        let describe_failure = || format!("cannot write the token file {}", path.display());
        // A symbolic link keeps pointing at the file that the gateway reads.
        let path = fs::canonicalize(path).or_else(|_| std::path::absolute(path)).with_context(describe_failure)?;
        let parent = path.parent().with_context(describe_failure)?;
        let create_file = || {
            let file = NamedTempFile::new_in(parent)?;
            if rustix::process::geteuid().is_root() {
                let owner = fs::metadata(&path).or_else(|_| fs::metadata(parent))?;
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
        let mut tokens = Self::read_file(&path)?.unwrap_or(Self { version: TOKEN_FILE_VERSION, operators: Vec::new() });
        let result = change(&mut tokens)?;
        let write_file = || {
            let mut file = create_file()?;
            file.write_all((serde_json::to_string_pretty(&tokens)? + "\n").as_bytes())?;
            file.as_file().sync_all()?;
            file.persist(&path)?;
            File::open(parent)?.sync_all()
        };
        write_file().with_context(describe_failure)?;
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
        self.operators.push(TokenEntry { operator, token_hash: blake3::hash(token.as_bytes()).into() });
        Ok(token)
    }

    pub fn revoke_operator(&mut self, name: &str) -> Result<()> {
        let Some(index) = self.iter_operators().position(|operator| operator.name == name) else {
            bail!("the token file has no operator {name}");
        };
        self.operators.remove(index);
        Ok(())
    }

    pub fn iter_operators(&self) -> impl Iterator<Item = &Operator> {
        self.operators.iter().map(|entry| &entry.operator)
    }

    fn find_operator(&self, token: &str) -> Option<&Operator> {
        // `blake3::Hash` compares in constant time.
        let hash = blake3::hash(token.as_bytes());
        self.operators.iter().find(|entry| hash == entry.token_hash).map(|entry| &entry.operator)
    }
}

/// The inode number and the change time of a file.
type FileVersion = (u64, i64, i64);

/// Checks tokens against the current token file, so that a revocation needs no restart.
pub(crate) struct Authenticator {
    path: PathBuf,
    cache: Mutex<(Option<FileVersion>, Option<TokenFile>)>,
}

impl Authenticator {
    pub fn new(path: PathBuf, is_loopback: bool) -> Result<Self> {
        let tokens = TokenFile::read_file(&path)?;
        ensure!(
            is_loopback || tokens.is_some(),
            InvalidSettings(format!(
                "listening beyond loopback requires operator tokens; create one with \
                 `gerrow token add NAME --rights command --token-file {}`",
                path.display()
            ))
        );
        Ok(Self { path, cache: Mutex::new((None, tokens)) })
    }

    pub fn requires_token(&self) -> bool {
        self.authenticate_token(None).is_err()
    }

    pub fn authenticate_token(&self, token: Option<&str>) -> Result<Operator, ApiError> {
        let version = fs::metadata(&self.path).ok().map(|file| (file.ino(), file.ctime(), file.ctime_nsec()));
        let (cached_version, tokens) = &mut *self.cache.lock().expect("no holder panics");
        if version != *cached_version {
            let current =
                TokenFile::read_file(&self.path).map_err(|error| ApiError::Unavailable(format!("{error:#}")))?;
            // A deleted file revokes every token. It must not open the gateway to everyone.
            *tokens = current.or(Some(TokenFile { version: TOKEN_FILE_VERSION, operators: Vec::new() }));
            *cached_version = version;
        }
        let Some(tokens) = tokens else {
            return Ok(Operator { name: "loopback".into(), rights: Rights::Hazardous });
        };
        let missing = || ApiError::Unauthenticated("this gateway requires a token (Authorization: Bearer)".into());
        let operator = tokens.find_operator(token.ok_or_else(missing)?);
        operator.cloned().ok_or_else(|| ApiError::Unauthenticated("the token is unknown or revoked".into()))
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::PermissionsExt;

    use super::*;

    #[test]
    fn listening_beyond_loopback_needs_a_private_token_file() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join(TOKEN_FILE_NAME);
        let get_error = || format!("{:#}", Authenticator::new(path.clone(), false).err().unwrap());
        assert!(get_error().contains("requires operator tokens"));

        let operator = Operator { name: "dispatch".into(), rights: Rights::View };
        let token = TokenFile::update_file(&path, |tokens| tokens.add_operator(operator.clone())).unwrap();
        assert!(TokenFile::update_file(&path, |tokens| tokens.add_operator(operator.clone())).is_err());
        let authenticator = Authenticator::new(path.clone(), false).unwrap();
        assert_eq!(authenticator.authenticate_token(Some(&token)), Ok(operator));
        assert!(authenticator.authenticate_token(None).is_err());

        fs::set_permissions(&path, fs::Permissions::from_mode(0o644)).unwrap();
        assert!(get_error().contains("chmod 600"));
    }
}
