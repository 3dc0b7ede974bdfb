//! Brings the operators of an earlier release into the fleet record.
//!
//! A token file names no fleet and no gateway, so it grants rights only where it is certain to have been in use: at a
//! single gateway, from the start that migrates the journal until the import. Replicas kept their merged list in the
//! journal. Either list is valid only for its gateway's aircraft. A file's revocations always count.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use gerrow_api::ApiError;
use gerrow_journal::{MERGED_TOKENS_KEY, is_upgrade_due};
use gerrow_runtime::files::ignore_absence;
use gerrow_runtime::print_warning;

use super::store::retry_read;
use super::{FleetRecord, RecordStore};
use crate::operators::{OperatorList, TokenHash};

/// An empty file, which exists from before the journal's migration until the token file's import. No token is checked, and
/// so none is revoked, while it exists.
const IMPORT_MARKER_NAME: &str = "token-import-due";

/// Returns whether `token_file` is to be imported, by this start or after a crash by a later one. Call it before the migration.
pub fn mark_import_as_due(data_directory: &Path, token_file: &Path) -> Result<bool> {
    let marker_path = data_directory.join(IMPORT_MARKER_NAME);
    let is_absent = matches!(ignore_absence(token_file.metadata()), Ok(None));
    if !is_absent && is_upgrade_due(data_directory)? {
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
        /// The token file, if it could not be used.
        unread_file: Option<PathBuf>,
        /// Whether `operators` are the token file's.
        is_file_imported: bool,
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
        let mut unread_file = None;
        let file = read_private_list(token_file).unwrap_or_else(|error| {
            print_warning!("gateway: {error:#}");
            unread_file = Some(token_file.to_owned());
            Some(OperatorList::default())
        });
        if file.is_none() && merged.is_none() {
            return Self::NoTokens;
        }
        let revoked = file.iter().chain(&merged).flat_map(|list| list.revoked.clone()).collect();
        let operators = if is_replicated { merged } else { file.filter(|_| is_migrated) };
        Self::Tokens { operators, revoked, unread_file, is_file_imported: is_migrated && !is_replicated }
    }

    /// Reads a token file that could not be used, until it is repaired or removed. The import happens only once, so it waits
    /// for that. Otherwise only the file's revocations count, and they are read in the background.
    pub(super) async fn reread_token_file(&mut self, store: &Arc<RecordStore>) {
        let Self::Tokens { operators, revoked, unread_file: Some(path), is_file_imported } = self else { return };
        let (path, reader_store) = (path.clone(), store.clone());
        let read = retry_read(move || {
            let list = read_private_list(&path)?.unwrap_or_default();
            reader_store.add_revocations(&list.revoked);
            Ok(list)
        });
        if !*is_file_imported || store.has_record() {
            return drop(tokio::spawn(read));
        }
        print_warning!("gateway: requests get 503 until the token file is repaired or removed");
        store.set_import_blocked(true);
        let list = read.await;
        store.set_import_blocked(false);
        revoked.extend(&list.revoked);
        *operators = Some(list);
    }

    /// Does nothing to a record that exists. Call it again after a failure.
    pub(super) async fn import_operators(&self, store: &Arc<RecordStore>) -> Result<(), ApiError> {
        let Self::Tokens { operators: Some(list), revoked, .. } = self else {
            return store.read_record().await.map(drop);
        };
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
    let describe_failure = || format!("cannot use the token file {}", path.display());
    let Some(metadata) = ignore_absence(path.metadata()).with_context(describe_failure)? else { return Ok(None) };
    let mode = metadata.mode() & 0o777;
    ensure!(mode & 0o077 == 0, "the token file {} has mode {mode:o}; expected 600", path.display());
    OperatorList::read_file(path).map(Some)
}
