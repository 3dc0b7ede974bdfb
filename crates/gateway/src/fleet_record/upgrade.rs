//! Brings the operators of an earlier release into the fleet record.
//!
//! A token file names no fleet and no gateway, so it grants rights only where it is certain to have been in use: at a
//! single gateway, from the start that migrates the journal until the import. Replicas kept their merged list in the
//! journal. Either list is valid only for its gateway's aircraft. A file's revocations always count.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Result, ensure};
use gerrow_api::ApiError;
use gerrow_journal::{MERGED_TOKENS_KEY, is_upgrade_due};
use gerrow_runtime::files::ignore_absence;
use gerrow_runtime::print_warning;

use super::{FleetRecord, RecordStore};
use crate::operators::{OperatorList, TokenHash};

/// An empty file, which exists from before the journal's migration until the token file's import. No token is checked, and
/// so none is revoked, while it exists.
const IMPORT_MARKER_NAME: &str = "token-import-due";

/// Returns whether `token_file` is to be imported, by this start or after a crash by a later one. Call it before the migration.
pub fn mark_import_as_due(data_directory: &Path, token_file: &Path) -> Result<bool> {
    let marker_path = data_directory.join(IMPORT_MARKER_NAME);
    if token_file.exists() && is_upgrade_due(data_directory)? {
        File::create(&marker_path)?;
        File::open(data_directory)?.sync_all()?;
    }
    Ok(marker_path.try_exists()?)
}

pub(super) fn remove_import_marker(data_directory: &Path) -> io::Result<()> {
    let marker_path = data_directory.join(IMPORT_MARKER_NAME);
    if marker_path.try_exists()? {
        fs::remove_file(marker_path)?;
        File::open(data_directory)?.sync_all()?;
    }
    Ok(())
}

pub enum Upgrade {
    /// No earlier release has required tokens here.
    NoTokens,
    Tokens {
        /// The gateway's list, if it is known.
        operators: Option<OperatorList>,
        revoked: BTreeSet<TokenHash>,
    },
}

impl Upgrade {
    /// `merged` is the journal's list, and `is_migrated` is the result of [`mark_import_as_due`].
    pub fn read_sources(
        token_file: &Path,
        merged: Option<OperatorList>,
        is_replicated: bool,
        is_migrated: bool,
    ) -> Self {
        let file = read_private_list(token_file).unwrap_or_else(|error| {
            print_warning!("gateway: {error:#}");
            Some(OperatorList::default())
        });
        if file.is_none() && merged.is_none() {
            return Self::NoTokens;
        }
        let revoked = file.iter().chain(&merged).flat_map(|list| list.revoked.clone()).collect();
        Self::Tokens { operators: if is_replicated { merged } else { file.filter(|_| is_migrated) }, revoked }
    }

    /// Does nothing to a record that exists. Call it again after a failure.
    pub(super) async fn import_operators(&self, store: &Arc<RecordStore>) -> Result<(), ApiError> {
        let Self::Tokens { operators: Some(list), revoked } = self else { return store.read_record().await.map(drop) };
        let (mut limited, mut operators) = (list.clone(), OperatorList::default());
        limited.entries.iter_mut().for_each(|entry| entry.aircraft = Some(store.gateway.get_aircraft_range()));
        operators.revoke_hashes(revoked);
        operators.add_upgraded_entries(&limited, store.aircraft_count);
        let create_record = |record: &FleetRecord| {
            Ok(if *record != FleetRecord::default() {
                record.clone()
            } else if store.is_first_gateway() {
                record.replace_operators(operators.clone())
            } else {
                FleetRecord { operators: operators.clone(), ..FleetRecord::default() }
            })
        };
        store.update_record(create_record).await?;
        store.gateway.delete_values(MERGED_TOKENS_KEY.into()..format!("{MERGED_TOKENS_KEY} ")).await
    }
}

/// Earlier releases accepted no token from a file to which other users had access.
fn read_private_list(path: &Path) -> Result<Option<OperatorList>> {
    let Some(metadata) = ignore_absence(path.metadata()).transpose() else { return Ok(None) };
    let list = OperatorList::read_file(path)?;
    let mode = metadata?.mode() & 0o777;
    ensure!(mode & 0o077 == 0, "the token file {} has mode {mode:o}; expected 600", path.display());
    Ok(Some(list))
}
