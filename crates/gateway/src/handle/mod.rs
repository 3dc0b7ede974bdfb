//! The gateway as the HTTP API and the MAVLink adapter see it.
//!
//! Submissions, cancellations and look-ups of an ID without an outcome go to the leader's driver, which also says whether
//! the history has caught up. Everything else reads the local journal or the published statuses.

mod changes;
mod commands;
mod events;
mod missed_telemetry;
mod positions;
mod recovery;
mod statuses;
mod stream;
mod values;
#[cfg(test)]
mod write_tests;

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, PoisonError};
use std::time::Duration;

use gerrow_api::{Alert, ApiError, Command, HistoryPage, HistoryQuery, Update};
use gerrow_gateway_core::find_aircraft;
use gerrow_gateway_core::status_table::TimedStatus;
use gerrow_journal::inbox::Input;
use gerrow_journal::replication::Group;
use gerrow_journal::{JournalReader, JournalView, StageCounts};
use gerrow_law::{Envelope, LawDescription};
use gerrow_record::TailNumbers;
use gerrow_runtime::clock::read_monotonic_ns;
use gerrow_uplink::{AircraftStatus, JournalId};
use tokio::sync::{Semaphore, broadcast, watch};
use tokio::time::timeout;

pub use self::changes::Roster;
pub use self::stream::StreamId;
use crate::metrics::Metrics;

const READ_QUEUE_TIMEOUT: Duration = Duration::from_secs(1);
pub(crate) const DEFAULT_HISTORY_ROWS: u32 = 50;
pub(crate) const MAX_PAGE_ROWS: u32 = 500;
/// A subscriber that falls further behind gets `RecvError::Lagged`.
const UPDATE_BUFFER_CAPACITY: usize = 16_384;
const OUTCOME_BUFFER_CAPACITY: usize = 16;

/// A cloneable handle to the running gateway.
#[derive(Clone)]
pub struct Gateway(Arc<Shared>);

struct Shared {
    /// Its aircraft before any change. It is not empty.
    base_aircraft: Range<u32>,
    /// Of the served aircraft.
    slots: watch::Sender<Arc<Slots>>,
    /// Those of this machine's fleet file, which the first leader stores.
    base_tail_numbers: TailNumbers,
    roster: Mutex<Arc<Roster>>,
    roster_refresh: Mutex<()>,
    change_service: OnceLock<crate::changes::ServiceHandle>,
    law: LawDescription,
    group: Group,
    /// The latest term whose leader has named its journal ID, and that ID.
    journal_id: Mutex<Option<(u64, JournalId)>>,
    updates: broadcast::Sender<Update>,
    value_changes: watch::Sender<()>,
    metrics: Metrics,
    /// The telemetry that an outage of a link held back, until it is stored.
    missed_points: Mutex<Vec<(u32, gerrow_api::TelemetryPoint)>>,
    data_directory: PathBuf,
    idle_readers: Mutex<Vec<JournalReader>>,
    /// Searches have their own permits, so that many of them don't delay a client that follows its command.
    lookup_permits: Arc<Semaphore>,
    search_permits: Arc<Semaphore>,
    /// For the look-ups within a submission or a cancellation.
    write_permits: Arc<Semaphore>,
    /// A submission waits for the value of the tokens, and must not wait for clients' reads.
    value_permits: Arc<Semaphore>,
}

type Slots = BTreeMap<u32, Arc<AircraftSlot>>;

struct AircraftSlot {
    status: Mutex<Option<Arc<TimedStatus>>>,
    /// The latest frame that a client was shown.
    shown_frame: Mutex<u64>,
    /// With the monotonic time at which it had its `age_ms`.
    latest_position: Mutex<Option<(gerrow_api::AircraftPosition, i64)>>,
    envelope: Envelope,
    /// The latest stored one.
    alert: Mutex<Option<Alert>>,
    /// Each command that gets an outcome.
    outcomes: broadcast::Sender<Arc<Command>>,
}

impl AircraftSlot {
    fn new(status: Option<TimedStatus>, envelope: Envelope) -> Self {
        Self {
            status: Mutex::new(status.map(Arc::new)),
            shown_frame: Mutex::default(),
            latest_position: Mutex::default(),
            envelope,
            alert: Mutex::default(),
            outcomes: broadcast::Sender::new(OUTCOME_BUFFER_CAPACITY),
        }
    }
}

/// No holder leaves a guarded value half changed, so poisoning carries no information.
pub(crate) fn acquire_lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

fn validate_limit(limit: u32) -> Result<u32, ApiError> {
    match limit {
        1..=MAX_PAGE_ROWS => Ok(limit),
        _ => Err(ApiError::Invalid(format!("limit is {limit}; expected 1 to {MAX_PAGE_ROWS}"))),
    }
}

impl Gateway {
    pub(crate) fn new(
        base_aircraft: Range<u32>,
        statuses: impl Iterator<Item = (u32, AircraftStatus)>,
        tail_numbers: TailNumbers,
        law: LawDescription,
        data_directory: PathBuf,
        group: Group,
    ) -> Self {
        // A replica may join a group whose aircraft are flying, so it has no status until the leader sends one.
        let initial_time_ns = (!group.is_replicated()).then(read_monotonic_ns);
        let create_slot = |(aircraft, status)| {
            let status = initial_time_ns.map(|time_ns| TimedStatus { aircraft, status, time_ns });
            (aircraft, AircraftSlot::new(status, law.envelope).into())
        };
        Self(Arc::new(Shared {
            base_aircraft,
            slots: watch::Sender::new(Arc::new(statuses.map(create_slot).collect())),
            roster: Mutex::new(Arc::new(Roster::new(tail_numbers.clone()))),
            base_tail_numbers: tail_numbers,
            roster_refresh: Mutex::default(),
            change_service: OnceLock::new(),
            law,
            group,
            journal_id: Mutex::default(),
            updates: broadcast::Sender::new(UPDATE_BUFFER_CAPACITY),
            value_changes: watch::Sender::new(()),
            metrics: Metrics::default(),
            data_directory,
            missed_points: Mutex::default(),
            idle_readers: Mutex::default(),
            lookup_permits: Arc::new(Semaphore::new(4)),
            write_permits: Arc::new(Semaphore::new(4)),
            search_permits: Arc::new(Semaphore::new(2)),
            value_permits: Arc::new(Semaphore::new(4)),
        }))
    }

    pub fn get_law(&self) -> &LawDescription {
        &self.0.law
    }

    /// Returns the HTTP address of each replica, or none for a gateway that is not replicated.
    pub fn list_replica_urls(&self) -> Vec<String> {
        let replicas = self.0.group.membership.replicas.iter().filter(|_| self.0.group.is_replicated());
        replicas.map(|replica| replica.format_url()).collect()
    }

    /// Returns whether this replica runs the aircraft's state machines.
    pub fn is_leader(&self) -> bool {
        self.0.group.is_leader()
    }

    pub(crate) fn get_group(&self) -> &Group {
        &self.0.group
    }

    /// Returns the shortest range with the served aircraft and those that this gateway had before any change.
    pub fn get_aircraft_range(&self) -> Range<u32> {
        let (slots, Range { start, end }) = (self.get_slots(), self.0.base_aircraft.clone());
        let (first, last) = (slots.keys().next(), slots.keys().next_back());
        first.map_or(start, |&first| if start == end { first } else { start.min(first) })
            ..last.map_or(end, |&last| end.max(last + 1))
    }

    /// Answers a client's search. With `skips_wait`, the page may be incomplete.
    pub(crate) async fn search_verified_history(
        &self,
        query: HistoryQuery,
        skips_wait: bool,
    ) -> Result<HistoryPage, ApiError> {
        let limit = validate_limit(query.limit.unwrap_or(DEFAULT_HISTORY_ROWS))?;
        let recovery = match skips_wait {
            true => self.get_recovery(query.aircraft).await?,
            false => self.wait_for_recovery(query.aircraft).await?,
        };
        let search = move |view: &JournalView| view.search_masked_history(&query, limit, &recovery.unconfirmed_ids);
        let page = self.run_search(search).await?;
        Ok(HistoryPage {
            is_recovering: recovery.pending_aircraft.is_some(),
            incomplete_aircraft: recovery.incomplete_aircraft,
            ..page
        })
    }

    /// Relies on the indexes, so its time does not grow with the journal.
    pub async fn search_history(&self, query: HistoryQuery) -> Result<HistoryPage, ApiError> {
        let limit = validate_limit(query.limit.unwrap_or(DEFAULT_HISTORY_ROWS))?;
        self.0.group.wait_until_current().await?;
        self.read_journal(&self.0.search_permits, move |view| view.search_history(&query, limit)).await
    }

    pub(crate) async fn find_stage_counts(&self) -> Option<StageCounts> {
        let epoch = self.0.group.get_epoch()?;
        self.read_journal(&self.0.value_permits, move |view| view.find_stage_counts(epoch)).await.ok()?
    }

    pub(crate) async fn measure_log_bytes(&self) -> Result<u64, ApiError> {
        self.read_journal(&self.0.lookup_permits, |view| Ok(view.measure_log_bytes())).await
    }

    pub fn subscribe_updates(&self) -> broadcast::Receiver<Update> {
        self.0.updates.subscribe()
    }

    pub(crate) fn get_data_directory(&self) -> &std::path::Path {
        &self.0.data_directory
    }

    pub(crate) fn get_metrics(&self) -> &Metrics {
        &self.0.metrics
    }

    pub(crate) fn publish_reload(&self) {
        let _ = self.0.updates.send(Update::Reload);
        self.publish_value_change();
    }

    /// Passes `error` to the driver, which stops the gateway if the journal is damaged.
    pub(crate) fn report_read_error(&self, error: anyhow::Error) -> ApiError {
        let reported = ApiError::Unavailable(format!("cannot read the journal: {error:#}"));
        self.0.group.driver.send_input(Input::ReadFailure(error));
        reported
    }

    pub(crate) fn publish_command(&self, command: Command) {
        let command = Arc::new(command);
        if let Some(slot) = self.get_slot(command.aircraft).ok().filter(|_| command.has_outcome()) {
            let _ = slot.outcomes.send(command.clone());
        }
        let _ = self.0.updates.send(Update::Command(command));
    }

    fn get_slots(&self) -> Arc<Slots> {
        self.0.slots.borrow().clone()
    }

    fn get_slot(&self, aircraft: u32) -> Result<Arc<AircraftSlot>, ApiError> {
        let slot = find_aircraft(&self.0.slots.borrow(), aircraft).cloned();
        slot.map_err(|error| self.describe_absence(aircraft).unwrap_or(error))
    }

    async fn run_search<T: Send + 'static>(
        &self,
        search: impl FnOnce(&JournalView) -> anyhow::Result<T> + Send + 'static,
    ) -> Result<T, ApiError> {
        self.0.group.wait_until_current().await?;
        self.read_journal(&self.0.search_permits, search).await
    }

    /// Runs `query` on this thread, with a connection that no other is using.
    pub(crate) fn query_journal<T>(&self, query: impl FnOnce(&JournalView) -> anyhow::Result<T>) -> anyhow::Result<T> {
        let idle_reader = acquire_lock(&self.0.idle_readers).pop();
        let reader = idle_reader.map_or_else(|| JournalReader::open_journal(&self.0.data_directory), Ok)?;
        let result = reader.begin_read().and_then(|view| query(&view));
        acquire_lock(&self.0.idle_readers).push(reader);
        result
    }

    async fn read_journal<T: Send + 'static>(
        &self,
        permits: &Arc<Semaphore>,
        query: impl FnOnce(&JournalView) -> anyhow::Result<T> + Send + 'static,
    ) -> Result<T, ApiError> {
        let Ok(Ok(permit)) = timeout(READ_QUEUE_TIMEOUT, permits.clone().acquire_owned()).await else {
            return Err(ApiError::Overloaded(format!("the journal's readers were busy for {READ_QUEUE_TIMEOUT:?}")));
        };
        let gateway = self.clone();
        let task = tokio::task::spawn_blocking(move || {
            let _permit = permit;
            gateway.query_journal(query)
        });
        task.await.map_err(anyhow::Error::from).flatten().map_err(|error| self.report_read_error(error))
    }
}
