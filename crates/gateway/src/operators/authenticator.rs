//! Checks tokens against the current token file, so that a revocation needs no restart.
//!
//! Each replica merges its file with a replicated value and writes the result back, so `gerrow token` on any one of
//! their machines changes all of them. A replica may have been paused or cut off, so it merges again for each request.

use std::collections::BTreeSet;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use anyhow::{Result, ensure};
use gerrow_runtime::print_warning;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, timeout};

use super::shared_merge::SharedMerge;
use super::{Operator, Rights, TokenFile, UsedTokens, confirmation};
use crate::api::ApiError;
use crate::replication::get_epoch;
use crate::{Gateway, InvalidSettings};

/// Replicas require a token once this value exists.
pub const VALUE_KEY: &str = "operators/tokens";
const POLL_INTERVAL: Duration = Duration::from_millis(200);
const MERGE_TIMEOUT: Duration = Duration::from_secs(3);
/// How long a new epoch waits for the token file of the last replica, which may be down.
const LAST_FILE_TIMEOUT: Duration = Duration::from_secs(1);

/// The inode number and the change time of a file.
type FileVersion = (u64, i64, i64);

/// The replicated value.
#[derive(Default, Serialize, Deserialize)]
struct SharedTokens {
    #[serde(flatten)]
    tokens: TokenFile,
    /// The epoch of the journal in which a replica last merged it.
    epoch: Option<u64>,
    /// The replicas whose files are still awaited in that epoch. They may hold revocations that the journal has lost.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    awaited_replicas: BTreeSet<usize>,
}

#[derive(Default)]
struct Cache {
    file_version: Option<FileVersion>,
    file: Option<TokenFile>,
    /// `None` while no token is required.
    tokens: Option<TokenFile>,
}

pub struct Authenticator {
    path: PathBuf,
    usage_path: Option<PathBuf>,
    is_replicated: bool,
    cache: Mutex<Cache>,
    shared_merge: SharedMerge,
}

pub fn describe_missing_token() -> ApiError {
    ApiError::Unauthenticated("this gateway requires a token (Authorization: Bearer)".into())
}

impl Authenticator {
    pub fn new(path: PathBuf, is_loopback: bool, is_replicated: bool) -> Result<Self> {
        let file = TokenFile::read_file(&path);
        if let Err(error) = &file {
            print_warning!(
                "gateway: {error:#}; HTTP requests get 503 until you restore it, or move it away and run `gerrow token add`"
            );
        }
        let has_file = !matches!(file, Ok(None));
        // A replica with an empty disk gets the tokens from the others, and until then accepts none.
        ensure!(
            is_loopback || has_file || is_replicated,
            InvalidSettings(format!(
                "listening beyond loopback requires operator tokens; create one with \
                 `gerrow token add NAME --rights command --token-file {}`",
                path.display()
            ))
        );
        let tokens = (has_file || !is_loopback).then(TokenFile::default);
        let cache = Mutex::new(Cache { tokens, ..Cache::default() });
        Ok(Self { path, usage_path: None, is_replicated, cache, shared_merge: SharedMerge::default() })
    }

    /// Keeps the [`UsedTokens`] in `usage_path` current.
    pub fn track_usage(self, usage_path: PathBuf) -> Self {
        Self { usage_path: Some(usage_path), ..self }
    }

    fn record_usage(&self, tokens: &TokenFile) {
        if let Some(path) = &self.usage_path {
            UsedTokens::extend_file(path, tokens);
        }
    }

    pub fn requires_token(&self) -> bool {
        self.authenticate_token(None).is_err()
    }

    pub fn authenticate_token(&self, token: Option<&str>) -> Result<Operator, ApiError> {
        let Some(tokens) = &self.refresh_cache()?.tokens else {
            return Ok(Operator { name: "loopback".into(), rights: Rights::Hazardous });
        };
        let operator = tokens.find_operator(token.ok_or_else(describe_missing_token)?);
        operator.cloned().ok_or_else(|| ApiError::Unauthenticated("the token is unknown or revoked".into()))
    }

    /// Waits until the cache has every change that any replica had committed at `time`.
    pub async fn wait_until_current(self: &Arc<Self>, gateway: &Gateway, time: Instant) -> Result<(), ApiError> {
        if !self.is_replicated {
            return Ok(());
        }
        let describe_timeout = |_| {
            let cause = format!("this replica of the gateway did not catch up within {MERGE_TIMEOUT:?}");
            ApiError::Unavailable(format!("{cause}, so it can't check tokens; use another"))
        };
        let (authenticator, merging_gateway) = (self.clone(), gateway.clone());
        let merge = async move {
            timeout(MERGE_TIMEOUT, authenticator.merge_with_group(&merging_gateway)).await.map_err(describe_timeout)?
        };
        tokio::select! {
            biased;
            result = timeout(MERGE_TIMEOUT, self.shared_merge.wait_for_merge(time, merge)) => result.map_err(describe_timeout)?,
            outage = gateway.get_group().wait_for_outage() => Err(outage),
        }
    }

    /// Returns the replicas' tokens after a merge with the file, or `None` if the gateway is not replicated.
    pub(super) async fn fetch_committed_tokens(
        self: &Arc<Self>,
        gateway: &Gateway,
    ) -> Result<Option<TokenFile>, ApiError> {
        if !self.is_replicated {
            // The gateway owns the change before `gerrow token` returns.
            drop(self.refresh_cache());
            return Ok(None);
        }
        self.wait_until_current(gateway, Instant::now()).await?;
        // A follower may not have applied its own merge yet.
        Ok(Some(gateway.get_value::<SharedTokens>(VALUE_KEY).await?.unwrap_or_default().tokens))
    }

    fn refresh_cache(&self) -> Result<MutexGuard<'_, Cache>, ApiError> {
        let mut cache = self.cache.lock().expect("no holder panics");
        let file_version = fs::metadata(&self.path).ok().map(|file| (file.ino(), file.ctime(), file.ctime_nsec()));
        if file_version != cache.file_version {
            let file = TokenFile::read_checked(&self.path);
            let (file, is_edited) = file.map_err(|error| ApiError::Unavailable(format!("{error:#}")))?.unzip();
            // A deleted file must not open the gateway to everyone.
            let mut tokens = file.clone().unwrap_or_default();
            self.record_usage(&tokens);
            if self.is_replicated {
                // A file that `gerrow token` wrote lists its revocations. It may be a new one, or an old copy.
                if let Some(previous) = cache.file.as_ref().filter(|_| is_edited == Some(true)) {
                    tokens.revoke_missing(previous);
                }
                tokens = tokens.merge_with(cache.tokens.take().unwrap_or_default());
            }
            *cache = Cache { file_version, file, tokens: Some(tokens) };
        }
        Ok(cache)
    }

    /// Spawns the tasks that merge the file and answer `gerrow token`.
    pub fn start_tasks(self: &Arc<Self>, gateway: &Gateway) {
        confirmation::start_listener(self.clone(), gateway.clone(), &self.path);
        if self.is_replicated {
            tokio::spawn(self.clone().replicate_tokens(gateway.clone()));
        } else {
            confirmation::mark_as_tracked(&self.path);
            tokio::spawn(self.clone().poll_file());
        }
    }

    /// Records the use of a copied or edited file even if no request arrives.
    async fn poll_file(self: Arc<Self>) {
        loop {
            drop(self.refresh_cache());
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    async fn replicate_tokens(self: Arc<Self>, gateway: Gateway) {
        if self.requires_token() {
            let _ = confirmation::mark_as_replicated(&self.path);
        }
        let mut last_failure = None;
        loop {
            // An outage of the group is reported elsewhere.
            let is_current = self.wait_until_current(&gateway, Instant::now()).await.is_ok();
            if let Some(tokens) = self.find_unstored_tokens().filter(|_| is_current) {
                let failure =
                    tokio::task::block_in_place(|| self.store_tokens(tokens)).err().map(|error| format!("{error:#}"));
                if let Some(cause) = failure.as_ref().filter(|_| failure != last_failure) {
                    print_warning!("gateway: {cause}; the other replicas' tokens apply, but are not listed in it");
                }
                last_failure = failure;
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    async fn merge_with_group(&self, gateway: &Gateway) -> Result<(), ApiError> {
        let mut deadline = None;
        loop {
            let is_overdue = deadline.is_some_and(|deadline| Instant::now() > deadline);
            match self.merge_file(gateway, is_overdue).await? {
                0 => return Ok(()),
                count if is_overdue => {
                    return Err(ApiError::Unavailable(format!(
                        "the journal may lack revocations, and {count} replicas have not merged their token files yet"
                    )));
                }
                _ => deadline = deadline.or(Some(Instant::now() + LAST_FILE_TIMEOUT)),
            }
            tokio::time::sleep(POLL_INTERVAL / 4).await;
        }
    }

    /// Returns the number of replicas whose files are still awaited. With `is_overdue`, a single one is given up.
    async fn merge_file(&self, gateway: &Gateway, is_overdue: bool) -> Result<usize, ApiError> {
        let epoch = Some(get_epoch(gateway.get_group().wait_for_leader().await?.term));
        let local = self.refresh_cache()?.tokens.clone();
        if local.is_none() && gateway.get_value::<SharedTokens>(VALUE_KEY).await?.is_none() {
            return Ok(0);
        }
        let membership = gateway.get_group().get_membership();
        let merge = |shared: Option<SharedTokens>| {
            let mut shared = shared.unwrap_or_default();
            // A journal of an earlier epoch may be a backup that lacks revocations, so only token files vouch for operators.
            if shared.epoch != epoch {
                shared.tokens.clear_operators();
                shared.awaited_replicas = (0..membership.count_replicas()).collect();
            }
            shared.awaited_replicas.remove(&membership.own_index);
            if is_overdue && shared.awaited_replicas.len() == 1 {
                shared.awaited_replicas.clear();
            }
            Ok(SharedTokens { tokens: shared.tokens.merge_with(local.clone().unwrap_or_default()), epoch, ..shared })
        };
        let shared = gateway.update_value(VALUE_KEY, merge).await?;
        self.refresh_cache()?.tokens.get_or_insert_default().include_tokens(shared.tokens);
        Ok(shared.awaited_replicas.len())
    }

    /// Returns the tokens if the file differs from them.
    fn find_unstored_tokens(&self) -> Option<TokenFile> {
        let cache = self.refresh_cache().ok()?;
        cache.tokens.clone().filter(|_| cache.tokens != cache.file)
    }

    fn store_tokens(&self, tokens: TokenFile) -> Result<()> {
        self.record_usage(&tokens);
        let _ = confirmation::mark_as_replicated(&self.path);
        TokenFile::update_file(&self.path, |file| {
            file.include_tokens(tokens);
            Ok(())
        })
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::PermissionsExt;

    use super::*;
    use crate::operators::TOKEN_FILE_NAME;

    #[test]
    fn listening_beyond_loopback_needs_a_private_token_file() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join(TOKEN_FILE_NAME);
        let error = format!("{:#}", Authenticator::new(path.clone(), false, false).err().unwrap());
        assert!(error.contains("requires operator tokens"));
        assert!(Authenticator::new(path.clone(), false, true).unwrap().requires_token());

        let operator = Operator { name: "dispatch".into(), rights: Rights::View };
        let token = TokenFile::update_file(&path, |tokens| tokens.add_operator(operator.clone())).unwrap();
        assert!(TokenFile::update_file(&path, |tokens| tokens.add_operator(operator.clone())).is_err());
        let authenticator = Authenticator::new(path.clone(), false, false).unwrap();
        assert_eq!(authenticator.authenticate_token(Some(&token)), Ok(operator));
        assert!(authenticator.authenticate_token(None).is_err());

        fs::set_permissions(&path, fs::Permissions::from_mode(0o644)).unwrap();
        let error = Authenticator::new(path, false, false).unwrap().authenticate_token(Some(&token));
        assert!(matches!(error, Err(ApiError::Unavailable(message)) if message.contains("chmod 600")));
    }

    #[test]
    fn only_an_edit_revokes_the_operators_that_a_file_lacks() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join(TOKEN_FILE_NAME);
        let add_operator = |path: &std::path::Path, name: &str| {
            let operator = Operator { name: name.into(), rights: Rights::View };
            TokenFile::update_file(path, |tokens| tokens.add_operator(operator)).unwrap()
        };
        let first_token = add_operator(&path, "day");
        let authenticator = Authenticator::new(path.clone(), false, true).unwrap();
        let is_accepted = |token: &String| authenticator.authenticate_token(Some(token)).is_ok();
        assert!(is_accepted(&first_token));

        fs::rename(&path, path.with_extension("damaged")).unwrap();
        let second_token = add_operator(&path, "night");
        assert_eq!([&first_token, &second_token].map(is_accepted), [true, true]);

        let edited_path = path.with_extension("edited");
        add_operator(&edited_path, "unused");
        fs::write(&edited_path, r#"{"version": 1, "operators": []}"#).unwrap();
        fs::rename(edited_path, &path).unwrap();
        assert!(!is_accepted(&second_token));
    }

    #[test]
    fn token_is_recorded_as_used_before_it_is_accepted_or_stored() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join(TOKEN_FILE_NAME);
        let usage_path = UsedTokens::get_path(&path);
        let [local, replicated, late] = ["local", "replicated", "late"].map(|name| {
            let mut tokens = TokenFile::default();
            tokens.insert_token(Operator { name: name.into(), rights: Rights::View }, name);
            tokens
        });
        let list_usage = || {
            UsedTokens::read_file(&usage_path).map(|used| [&local, &replicated].map(|tokens| !used.is_disjoint(tokens)))
        };
        UsedTokens::create_or_extend_file(&usage_path, &TokenFile::default()).unwrap();
        let authenticator = Authenticator::new(path.clone(), true, true).unwrap().track_usage(usage_path.clone());
        TokenFile::update_file(&path, |tokens| Ok(std::mem::replace(tokens, local.clone()))).unwrap();
        assert_eq!(list_usage(), Some([false, false]));
        authenticator.authenticate_token(Some("local")).unwrap();
        assert_eq!(list_usage(), Some([true, false]));
        authenticator.store_tokens(replicated.clone()).unwrap();
        assert_eq!(list_usage(), Some([true, true]));

        // After an interrupted write, a set with only the later hashes would be incomplete.
        fs::write(&usage_path, "").unwrap();
        authenticator.store_tokens(late).unwrap();
        assert_eq!(list_usage(), None);
    }
}
