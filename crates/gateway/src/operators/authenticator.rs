//! Checks tokens against the current token file, so that a revocation needs no restart.
//!
//! Each replica merges its file with a replicated value and writes the result back, so `gerrow token` on any one of
//! their machines changes all of them.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use anyhow::{Result, ensure};
use gerrow_runtime::print_warning;
use tokio::sync::watch;
use tokio::time::timeout;

use super::{Operator, Rights, TokenFile};
use crate::api::ApiError;
use crate::{Gateway, InvalidSettings};

const VALUE_KEY: &str = "operators/tokens";
const POLL_INTERVAL: Duration = Duration::from_millis(200);
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(2);

/// The inode number and the change time of a file.
type FileVersion = (u64, i64, i64);

#[derive(Default)]
struct Cache {
    file_version: Option<FileVersion>,
    file: Option<TokenFile>,
    /// `None` while no token is required.
    tokens: Option<TokenFile>,
}

pub struct Authenticator {
    path: PathBuf,
    is_replicated: bool,
    cache: Mutex<Cache>,
    /// False until a replica has merged the group's tokens once.
    has_caught_up: watch::Sender<bool>,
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
        Ok(Self { path, is_replicated, cache, has_caught_up: watch::Sender::new(!is_replicated) })
    }

    pub fn requires_token(&self) -> bool {
        self.authenticate_token(None).is_err()
    }

    pub fn authenticate_token(&self, token: Option<&str>) -> Result<Operator, ApiError> {
        let Some(tokens) = &self.refresh_cache()?.tokens else {
            return Ok(Operator { name: "loopback".into(), rights: Rights::Hazardous });
        };
        let missing = || ApiError::Unauthenticated("this gateway requires a token (Authorization: Bearer)".into());
        let operator = tokens.find_operator(token.ok_or_else(missing)?);
        operator.cloned().ok_or_else(|| ApiError::Unauthenticated("the token is unknown or revoked".into()))
    }

    pub async fn wait_until_current(&self) -> Result<(), ApiError> {
        match timeout(CATCH_UP_TIMEOUT, self.has_caught_up.subscribe().wait_for(|&has_caught_up| has_caught_up)).await {
            Ok(_) => Ok(()),
            Err(_) => Err(ApiError::Unavailable(
                "this replica has not reached a majority since its start, so it can't check tokens".into(),
            )),
        }
    }

    fn refresh_cache(&self) -> Result<MutexGuard<'_, Cache>, ApiError> {
        let mut cache = self.cache.lock().expect("no holder panics");
        let file_version = fs::metadata(&self.path).ok().map(|file| (file.ino(), file.ctime(), file.ctime_nsec()));
        if file_version != cache.file_version {
            let file = TokenFile::read_file(&self.path).map_err(|error| ApiError::Unavailable(format!("{error:#}")))?;
            // A deleted file must not open the gateway to everyone.
            let mut tokens = file.clone().unwrap_or_default();
            if self.is_replicated {
                if let Some(previous) = cache.file.as_ref().filter(|_| file.is_some()) {
                    tokens.revoke_missing(previous);
                }
                tokens = tokens.merge_with(cache.tokens.take().unwrap_or_default());
            }
            *cache = Cache { file_version, file, tokens: Some(tokens) };
        }
        Ok(cache)
    }

    pub async fn replicate_tokens(self: Arc<Self>, gateway: Gateway) {
        if !self.is_replicated {
            return;
        }
        let mut last_failure = None;
        loop {
            // An outage of the group is reported elsewhere.
            if let Ok(Some(tokens)) = self.merge_with_group(&gateway).await {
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

    /// Returns the tokens if the file differs from them.
    async fn merge_with_group(&self, gateway: &Gateway) -> Result<Option<TokenFile>, ApiError> {
        let local = self.refresh_cache()?.tokens.clone();
        let shared = match local {
            Some(local) => {
                let merge = |shared: Option<TokenFile>| Ok(shared.unwrap_or_default().merge_with(local.clone()));
                Some(gateway.update_value(VALUE_KEY, merge).await?)
            }
            None => gateway.get_value(VALUE_KEY).await?,
        };
        let mut cache = self.refresh_cache()?;
        cache.tokens = cache.tokens.take().into_iter().chain(shared).reduce(TokenFile::merge_with);
        self.has_caught_up.send_replace(true);
        Ok(cache.tokens.clone().filter(|_| cache.tokens != cache.file))
    }

    fn store_tokens(&self, tokens: TokenFile) -> Result<()> {
        TokenFile::update_file(&self.path, |file| {
            *file = std::mem::take(file).merge_with(tokens);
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
}
