//! Checks tokens against the fleet record.

use std::net::IpAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use gerrow_api::ApiError;
use gerrow_journal::{FLEET_RECORD_KEY, JournalReader, JournalView, MERGED_TOKENS_KEY};
use gerrow_runtime::print_warning;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::{Operator, Rights, TokenHash, local_socket};
use crate::Gateway;
use crate::fleet_record::{FleetRecord, RecordStore, Upgrade};

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct AccessConfig {
    /// Requires tokens on loopback too.
    pub requires_tokens: bool,
    /// Where an earlier release kept the tokens.
    pub token_file: PathBuf,
    /// The token of a scenario's client, which must outlast the injected loss of every journal.
    pub runner_token: Option<String>,
    /// Of all gateways together.
    pub fleet_aircraft_count: u32,
}

pub struct Authenticator {
    pub(crate) store: Arc<RecordStore>,
    /// Fixed at the start, so that no loss of data can open a gateway.
    requires_token: bool,
    runner_token_hash: Option<TokenHash>,
}

impl Authenticator {
    /// Starts the tasks that keep the record current and answer `gerrow token`, on the current Tokio runtime.
    /// `is_migrated` says that the journal in `data_directory` is migrated, and its token file is not yet imported.
    pub fn start_tasks(
        gateway: Gateway,
        config: &AccessConfig,
        listen_ip: IpAddr,
        data_directory: &Path,
        is_migrated: bool,
    ) -> Arc<Self> {
        let read_values =
            |view: JournalView| Ok((view.decode_value(FLEET_RECORD_KEY)?, view.decode_value(MERGED_TOKENS_KEY)?));
        // The first refresh reports a failed read. Until then, no token is valid.
        let (record, merged) = JournalReader::open_journal(data_directory)
            .and_then(|journal| read_values(journal.begin_read()?))
            .unwrap_or((Some(FleetRecord::default()), None));
        let upgrade =
            Upgrade::read_sources(&config.token_file, merged, gateway.get_group().is_replicated(), is_migrated);
        let has_operators = record.is_some()
            || config.runner_token.is_some()
            || matches!(upgrade, Upgrade::Tokens { operators: Some(_), .. });
        let requires_token = config.requires_tokens
            || !listen_ip.to_canonical().is_loopback()
            || has_operators
            || matches!(upgrade, Upgrade::Tokens { .. });
        if requires_token && !has_operators {
            print_warning!(
                "gateway: tokens are required, and this journal has no operators yet. Unless the fleet has some, run \
                 `gerrow token add` or `gerrow token import` on a machine of the first gateway"
            );
        }
        let store = RecordStore::new(gateway, record.unwrap_or_default(), data_directory, config.fleet_aircraft_count);
        if let Upgrade::Tokens { revoked, .. } = &upgrade {
            store.add_revocations(revoked);
        }
        let runner_token_hash = config.runner_token.as_deref().map(TokenHash::hash_token);
        let authenticator = Arc::new(Self { store: Arc::new(store), requires_token, runner_token_hash });
        tokio::spawn(authenticator.store.clone().synchronize_record(upgrade));
        local_socket::start_listener(authenticator.clone(), data_directory);
        authenticator
    }

    pub fn requires_token(&self) -> bool {
        self.requires_token
    }

    /// Uses the record as this replica last saw it.
    pub fn authenticate_token(&self, token_hash: Option<TokenHash>) -> Result<Operator, ApiError> {
        if !self.requires_token {
            return Ok(Operator { name: "loopback".into(), rights: Rights::Hazardous });
        }
        let describe_absence =
            || ApiError::Unauthenticated("this gateway requires a token (Authorization: Bearer)".into());
        let hash = token_hash.ok_or_else(describe_absence)?;
        if Some(hash) == self.runner_token_hash {
            return Ok(Operator { name: "runner".into(), rights: Rights::Admin });
        }
        let (entries, aircraft) = (self.store.list_entries(hash), self.store.gateway.get_aircraft_range());
        match (entries.iter().find(|entry| entry.is_valid_for(&aircraft)), entries.first()) {
            (Some(entry), _) => Ok(entry.operator.clone()),
            (None, Some(entry)) => Err(ApiError::Forbidden(format!(
                "operator {} is limited to the aircraft of its gateway before the upgrade, and this gateway serves {} to \
                 {}; `gerrow token import` of that gateway's token file lifts the limit",
                entry.operator.name,
                aircraft.start,
                aircraft.end.saturating_sub(1)
            ))),
            (None, None) => Err(ApiError::Unauthenticated("the token is unknown or revoked".into())),
        }
    }

    /// Returns whether this replica has seen the token as valid or as revoked.
    pub fn has_seen_token(&self, hash: TokenHash) -> bool {
        Some(hash) == self.runner_token_hash || self.store.has_seen_token(hash)
    }

    /// Waits until [`Self::authenticate_token`] reflects every change that this gateway had confirmed at `time`.
    pub async fn wait_until_current(&self, time: Instant) -> Result<(), ApiError> {
        if self.requires_token { self.store.wait_until_current(time).await } else { Ok(()) }
    }
}
