//! One replica's access to the fleet record, or to its gateway's copy.
//!
//! A replica also keeps every revocation that it has seen in a file beside its journal. The file grants nothing, so it
//! needs no owner, and a journal that is rebuilt, restored or outvoted by stale replicas revives no token.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use futures_util::future::join_all;
use gerrow_api::ApiError;
use gerrow_journal::FLEET_RECORD_KEY;
use gerrow_runtime::print_warning;
use tokio::sync::SetOnce;
use tokio::time::{Instant, sleep, timeout};

use super::revocation_file::{StoredRevocations, write_revocations};
use super::shared_refresh::SharedRefresh;
use super::upgrade::remove_import_marker;
use super::{FleetRecord, Upgrade};
use crate::Gateway;
use crate::operators::{OperatorEntry, TokenHash};

/// Between two reads of a file that can't be read. Each may stall a failing disk.
const MAX_READ_INTERVAL: Duration = Duration::from_secs(10);
/// Between two exchanges with the first gateway. A starting replica waits this long for its first exchanges.
const SYNCHRONIZATION_INTERVAL: Duration = Duration::from_secs(1);
/// For the own leader or another gateway. It is below the time for which the command line waits for a reply.
pub(super) const REPLY_TIMEOUT: Duration = Duration::from_millis(2500);

struct Cache {
    record: FleetRecord,
    /// Includes those of `record`.
    revoked: BTreeSet<TokenHash>,
    /// `record` has every change that this gateway had confirmed before this time.
    current_time: Option<Instant>,
    /// Whether the upgrade waits for a token file that can't be used.
    is_import_blocked: bool,
}

pub struct RecordStore {
    pub gateway: Gateway,
    /// Of the whole fleet.
    pub(super) aircraft_count: u32,
    cache: Mutex<Cache>,
    shared_refresh: SharedRefresh,
    /// Set after the upgrade and the first exchanges.
    start: SetOnce<()>,
    data_directory: PathBuf,
    /// How many of the cache's revocations the current file is known to have.
    stored_revocation_count: Mutex<usize>,
    has_unread_revocations: bool,
}

impl RecordStore {
    /// `record` is from the journal in `data_directory`, which may be behind.
    pub fn new(gateway: Gateway, record: FleetRecord, data_directory: &Path, aircraft_count: u32) -> Self {
        // The journal has the same revocations unless it is stale, so a failed read locks out no operator.
        let StoredRevocations { hashes, current_count, error } = StoredRevocations::read_files(data_directory);
        if let Some(error) = &error {
            print_warning!("gateway: {error:#}; until it is readable, only the journal's revocations of tokens apply");
        }
        let revoked = &hashes | &record.operators.revoked;
        Self {
            gateway,
            aircraft_count,
            cache: Mutex::new(Cache { revoked, record, current_time: None, is_import_blocked: false }),
            shared_refresh: SharedRefresh::default(),
            start: SetOnce::new(),
            data_directory: data_directory.to_owned(),
            stored_revocation_count: Mutex::new(current_count),
            has_unread_revocations: error.is_some(),
        }
    }

    pub fn is_first_gateway(&self) -> bool {
        self.gateway.get_group().membership.gateway_index == 0
    }

    /// Returns the cached entries of the token with `hash`.
    pub fn list_entries(&self, hash: TokenHash) -> Vec<OperatorEntry> {
        let Cache { record, revoked, .. } = &*self.lock_cache();
        let is_valid = |entry: &&OperatorEntry| entry.token_hash == hash && !revoked.contains(&hash);
        record.operators.entries.iter().filter(is_valid).cloned().collect()
    }

    pub fn has_seen_token(&self, hash: TokenHash) -> bool {
        let Cache { record, revoked, .. } = &*self.lock_cache();
        revoked.contains(&hash) || record.operators.entries.iter().any(|entry| entry.token_hash == hash)
    }

    pub fn list_revocations(&self) -> BTreeSet<TokenHash> {
        self.lock_cache().revoked.clone()
    }

    /// This replica refuses the tokens at once, and passes the revocations on to the record.
    pub fn add_revocations(&self, revoked: &BTreeSet<TokenHash>) {
        self.lock_cache().revoked.extend(revoked);
    }

    pub(super) fn has_record(&self) -> bool {
        self.lock_cache().record != FleetRecord::default()
    }

    pub(super) fn set_import_blocked(&self, is_blocked: bool) {
        self.lock_cache().is_import_blocked = is_blocked;
    }

    fn lock_cache(&self) -> MutexGuard<'_, Cache> {
        self.cache.lock().expect("no holder panics")
    }

    /// Waits until the cache has every change that this gateway had confirmed at `time`.
    pub async fn wait_until_current(self: &Arc<Self>, time: Instant) -> Result<(), ApiError> {
        if self.lock_cache().is_import_blocked {
            return Err(ApiError::Unavailable(
                "the gateway can't import the token file of the earlier release; repair or remove it, as its log says"
                    .into(),
            ));
        }
        let group = self.gateway.get_group();
        let refresh = async {
            self.start.wait().await;
            // Each change of a single gateway passes through this cache.
            if group.is_replicated() { self.refresh_cache(time).await } else { Ok(()) }
        };
        let deadline = Instant::now() + REPLY_TIMEOUT;
        tokio::select! {
            biased;
            result = group.run_until_deadline(deadline, refresh) => result.ok_or_else(describe_refresh_timeout)?,
            outage = group.wait_for_outage() => Err(outage),
        }
    }

    async fn refresh_cache(self: &Arc<Self>, time: Instant) -> Result<(), ApiError> {
        if self.lock_cache().current_time > Some(time) {
            return Ok(());
        }
        // Only the local read is shared, since a barrier that waited for an earlier one would cost a second round trip.
        let (store, barrier_time) = (self.clone(), Instant::now());
        self.gateway.get_group().wait_until_current().await?;
        let refresh = async move {
            let read = timeout(REPLY_TIMEOUT, store.gateway.get_local_value::<FleetRecord>(FLEET_RECORD_KEY));
            let record = read.await.map_err(|_| describe_refresh_timeout())??.unwrap_or_default();
            store.add_revocations(&record.operators.revoked);
            store.lock_cache().record = record;
            Ok(())
        };
        self.shared_refresh.wait_for_refresh(Instant::now(), refresh).await?;
        let mut cache = self.lock_cache();
        cache.current_time = cache.current_time.max(Some(barrier_time));
        Ok(())
    }

    /// Returns the record with every change that this gateway has committed.
    pub async fn read_record(self: &Arc<Self>) -> Result<FleetRecord, ApiError> {
        self.refresh_cache(Instant::now()).await?;
        Ok(self.lock_cache().record.clone())
    }

    /// Replaces the record atomically, and returns the new one. `update` may run again on its own result.
    pub async fn update_record(
        self: &Arc<Self>,
        update: impl Fn(&FleetRecord) -> Result<FleetRecord, ApiError>,
    ) -> Result<FleetRecord, ApiError> {
        let complete_update = |record: &FleetRecord| {
            let updated = update(record)?;
            Ok(if self.is_first_gateway() { updated.add_revocations(&self.list_revocations()) } else { updated })
        };
        let current = self.read_record().await?;
        if complete_update(&current)? == current {
            return Ok(current);
        }
        self.gateway.update_value(FLEET_RECORD_KEY, |record| complete_update(&record.unwrap_or_default())).await?;
        self.read_record().await
    }

    /// Writes the revocations to their file, if it lacks one.
    pub async fn store_revocations(self: &Arc<Self>) -> Result<(), ApiError> {
        let store = self.clone();
        let write_file = move || {
            let mut stored_count = store.stored_revocation_count.lock().expect("no holder panics");
            let revoked = store.list_revocations();
            if revoked.len() > *stored_count {
                write_revocations(&store.data_directory, &revoked)?;
                *stored_count = revoked.len();
            }
            anyhow::Ok(())
        };
        let result = tokio::task::spawn_blocking(write_file).await.unwrap_or_else(|error| Err(error.into()));
        result.map_err(|error| ApiError::Unavailable(format!("{error:#}")))
    }

    /// Adds the revocations of the files that could not be read at the start.
    async fn reread_revocations(self: Arc<Self>) {
        let read_files = move || {
            let stored = StoredRevocations::read_files(&self.data_directory);
            self.add_revocations(&stored.hashes);
            stored.error.map_or(Ok(()), Err)
        };
        retry_read(read_files).await;
    }

    /// Performs `upgrade`, and then keeps the record and its copies equal until the process ends.
    pub async fn synchronize_record(self: Arc<Self>, mut upgrade: Upgrade) {
        if self.has_unread_revocations {
            tokio::spawn(self.clone().reread_revocations());
        }
        upgrade.reread_token_file(&self).await;
        // Every request reports why the journal is unavailable, so these failures are not logged.
        while upgrade.import_operators(&self).await.is_err()
            || remove_import_marker(self.gateway.get_data_directory()).is_err()
        {
            sleep(SYNCHRONIZATION_INTERVAL / 20).await;
        }
        tokio::spawn(self.clone().serve_exchanges());
        let exchanges = self.iter_partners().map(|gateway_index| self.exchange_record(gateway_index));
        let _ = timeout(SYNCHRONIZATION_INTERVAL, join_all(exchanges)).await;
        let _ = self.start.set(());
        let mut last_write = Ok(());
        loop {
            sleep(SYNCHRONIZATION_INTERVAL).await;
            let Ok(record) = self.update_record(|record| Ok(record.clone())).await else { continue };
            let has_new_revocation = record.operators.revoked != self.list_revocations();
            if !self.is_first_gateway() && (self.gateway.get_group().is_leader() || has_new_revocation) {
                let _ = self.exchange_record(0).await;
            }
            let write = self.store_revocations().await;
            if let (Ok(()), Err(error)) = (last_write, &write) {
                print_warning!("gateway: {error}");
            }
            last_write = write;
        }
    }
}

/// Repeats the blocking call `read` until it succeeds, at growing intervals.
pub(super) async fn retry_read<T: Send + 'static>(read: impl Fn() -> anyhow::Result<T> + Clone + Send + 'static) -> T {
    let mut interval = SYNCHRONIZATION_INTERVAL / 20;
    loop {
        if let Ok(Ok(value)) = tokio::task::spawn_blocking(read.clone()).await {
            return value;
        }
        sleep(interval).await;
        interval = (2 * interval).min(MAX_READ_INTERVAL);
    }
}

fn describe_refresh_timeout() -> ApiError {
    ApiError::Unavailable(
        "this replica of the gateway timed out reading the current operators, so it can't check tokens; use another"
            .into(),
    )
}
