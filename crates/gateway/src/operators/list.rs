//! The list of operators, and the token file in which it is exported and imported.
//!
//! A token is 256 random bits, so a plain hash protects it and no key stretching is needed.

use std::collections::BTreeSet;
use std::fmt;
use std::fs::File;
use std::io::{self, Read};
use std::ops::Range;
use std::path::Path;
use std::str::FromStr;

use anyhow::{Context, Result, ensure};
use gerrow_api::ApiError;
use gerrow_runtime::print_warning;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::Operator;

/// Version 1 lacks `aircraft`, `revoked_names` and the rights `admin`.
const FILE_VERSION: u32 = 2;
const MAX_FILE_BYTES: u64 = 16 << 20;

/// The BLAKE3 hash of a token.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[schema(value_type = String, pattern = "^[0-9a-fA-F]{64}$")]
pub struct TokenHash(#[serde(with = "hex")] [u8; 32]);

impl TokenHash {
    pub fn hash_token(token: &str) -> Self {
        Self(blake3::hash(token.as_bytes()).into())
    }
}

impl fmt::Display for TokenHash {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&hex::encode(self.0))
    }
}

impl FromStr for TokenHash {
    type Err = hex::FromHexError;

    fn from_str(digits: &str) -> Result<Self, Self::Err> {
        hex::FromHex::from_hex(digits).map(Self)
    }
}

pub fn generate_token() -> Result<String> {
    let mut secret = [0; 32];
    getrandom::fill(&mut secret).map_err(|error| anyhow::anyhow!("cannot draw a token: {error}"))?;
    Ok(format!("gerrow_{}", hex::encode(secret)))
}

/// What one token may do.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct OperatorEntry {
    #[serde(flatten)]
    pub operator: Operator,
    pub token_hash: TokenHash,
    /// Only an upgrade sets it: `start` and the exclusive `end` of the aircraft of the gateways that had this entry.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Object>)]
    pub aircraft: Option<Range<u32>>,
}

impl OperatorEntry {
    pub fn new(operator: Operator, token: &str) -> Self {
        Self { operator, token_hash: TokenHash::hash_token(token), aircraft: None }
    }

    pub fn is_valid_for(&self, aircraft: &Range<u32>) -> bool {
        self.aircraft.as_ref().is_none_or(|own| own.start <= aircraft.start && aircraft.end <= own.end)
    }

    fn get_sort_key(&self) -> impl Ord + use<> {
        let Operator { name, rights } = self.operator.clone();
        (name, self.token_hash, rights, self.aircraft.as_ref().map(|aircraft| aircraft.start))
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct OperatorList {
    #[serde(rename = "operators")]
    pub entries: Vec<OperatorEntry>,
    /// These tokens never become valid again.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub revoked: BTreeSet<TokenHash>,
    /// Tells a repeated revocation from one of a mistyped name.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub revoked_names: BTreeSet<String>,
}

#[derive(Serialize, Deserialize)]
struct TokenFile {
    version: u32,
    #[serde(flatten)]
    list: OperatorList,
    /// Of the other fields. An edited file has none.
    #[serde(skip_serializing_if = "Option::is_none")]
    checksum: Option<String>,
}

impl TokenFile {
    /// `checksum` must be `None`.
    fn compute_checksum(&self) -> String {
        hex::encode(&blake3::hash(&serde_json::to_vec(self).expect("the keys are strings")).as_bytes()[..4])
    }
}

impl OperatorList {
    pub fn read_file(path: &Path) -> Result<Self> {
        let parse_file = || {
            let text = io::read_to_string(File::open(path)?.take(MAX_FILE_BYTES))?;
            let mut file: TokenFile = serde_json::from_str(text.trim_start_matches('\u{feff}'))?;
            let version = file.version;
            ensure!(
                (1..=FILE_VERSION).contains(&version),
                "its version is {version}; this build reads 1 to {FILE_VERSION}"
            );
            // An edit is permitted, so a mismatch can't be an error.
            if file.checksum.take().is_some_and(|checksum| checksum != file.compute_checksum()) {
                print_warning!(
                    "warning: {} does not match its checksum. Unless you edited it, check `gerrow token list` and the disk.",
                    path.display()
                );
            }
            Ok(file.list)
        };
        parse_file().with_context(|| format!("cannot use the token file {}", path.display()))
    }

    pub fn format_file(self) -> String {
        let mut file = TokenFile { version: FILE_VERSION, list: self, checksum: None };
        file.checksum = Some(file.compute_checksum());
        serde_json::to_string_pretty(&file).expect("the keys are strings") + "\n"
    }

    /// Adds the operators and revocations of `other`. Its entries replace those of the same token. A failure may leave
    /// a part of the change.
    pub fn import_list(&mut self, other: &Self) -> Result<(), ApiError> {
        self.revoke_hashes(&other.revoked);
        self.revoked_names.extend(other.revoked_names.iter().cloned());
        let added = Vec::from_iter(other.entries.iter().filter(|entry| !self.revoked.contains(&entry.token_hash)));
        for OperatorEntry { operator: Operator { name, .. }, token_hash, .. } in &added {
            if !(1..=64).contains(&name.len()) || name.contains(char::is_control) {
                return Err(ApiError::Invalid(format!(
                    "operator name {name:?} is invalid; expected 1 to 64 bytes without control characters"
                )));
            }
            let is_new_token = self.entries.iter().all(|entry| entry.token_hash != *token_hash);
            if is_new_token && self.entries.iter().any(|entry| entry.operator.name == *name) {
                return Err(ApiError::Conflict(format!("operator {name} exists with another token; revoke it first")));
            }
        }
        self.entries.retain(|entry| added.iter().all(|added| added.token_hash != entry.token_hash));
        self.entries.extend(added.into_iter().cloned());
        self.entries.sort_by_cached_key(OperatorEntry::get_sort_key);
        Ok(())
    }

    /// Adds the entries of one gateway's `list`, and joins equal ones of adjacent aircraft. An entry that then has all
    /// `aircraft_count` aircraft is no longer limited.
    pub fn add_upgraded_entries(&mut self, list: &Self, aircraft_count: u32) {
        self.entries.extend(list.entries.iter().cloned());
        self.revoke_hashes(&list.revoked);
        self.entries.sort_by_cached_key(OperatorEntry::get_sort_key);
        self.entries.dedup_by(|next, previous| match (&mut previous.aircraft, &next.aircraft) {
            _ if (&next.operator, next.token_hash) != (&previous.operator, previous.token_hash) => false,
            (Some(joined), Some(added)) if added.start > joined.end => false,
            (Some(joined), Some(added)) => {
                joined.end = joined.end.max(added.end);
                true
            }
            _ => true,
        });
        for entry in self.entries.iter_mut().filter(|entry| entry.is_valid_for(&(0..aircraft_count))) {
            entry.aircraft = None;
        }
    }

    /// Revokes every token of the operator `name`.
    pub fn revoke_operator(&mut self, name: &str) -> Result<(), ApiError> {
        let entries = self.entries.iter().filter(|entry| entry.operator.name == name);
        let hashes = BTreeSet::from_iter(entries.map(|entry| entry.token_hash));
        if hashes.is_empty() && !self.revoked_names.contains(name) {
            return Err(ApiError::NotFound(format!("the fleet has no operator {name}; see `gerrow token list`")));
        }
        self.revoke_hashes(&hashes);
        self.revoked_names.insert(name.to_owned());
        Ok(())
    }

    pub fn revoke_hashes(&mut self, hashes: &BTreeSet<TokenHash>) {
        self.revoked.extend(hashes);
        self.entries.retain(|entry| !self.revoked.contains(&entry.token_hash));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::operators::Rights;

    fn create_list(name: &str, token: &str) -> OperatorList {
        let entry = OperatorEntry::new(Operator { name: name.into(), rights: Rights::View }, token);
        OperatorList { entries: vec![entry], ..OperatorList::default() }
    }

    #[test]
    fn import_is_idempotent_and_revives_no_token() {
        let (mut list, first, second) = (OperatorList::default(), create_list("day", "1"), create_list("day", "2"));
        (0..2).for_each(|_| list.import_list(&first).unwrap());
        assert_eq!(list, first);
        assert!(matches!(list.import_list(&second), Err(ApiError::Conflict(_))));
        assert!(matches!(list.import_list(&create_list("a\nb", "3")), Err(ApiError::Invalid(_))));
        assert!(matches!(list.revoke_operator("dya"), Err(ApiError::NotFound(_))));
        (0..2).for_each(|_| list.revoke_operator("day").unwrap());
        [&second, &first].into_iter().for_each(|other| list.import_list(other).unwrap());
        assert_eq!(list.entries, second.entries);
    }

    #[test]
    fn exported_file_is_read_back_whole() {
        let (mut list, file) = (create_list("day", "1"), tempfile::NamedTempFile::new().unwrap());
        list.import_list(&create_list("night", "2")).and_then(|()| list.revoke_operator("day")).unwrap();
        list.entries[0].aircraft = Some(2..4);
        std::fs::write(&file, format!("\u{feff}{}", list.clone().format_file())).unwrap();
        assert_eq!(OperatorList::read_file(file.path()).unwrap(), list);
    }
}
