//! The gateway as the HTTP API and the MAVLink adapter see it.
//!
//! Submissions, cancellations and look-ups of an ID without an outcome go to the leader's driver, which also says whether
//! the history has caught up. Everything else reads the local journal or the published statuses.

mod admission;
mod events;
mod recovery;
mod statuses;
mod values;
#[cfg(test)]
mod write_tests;

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use gerrow_law::{Envelope, LawDescription, Setpoints};
use gerrow_protocol::uplink::{AircraftStatus, Submission};
use gerrow_record::{CommandAction, CommandId, CommandSpec, CommandState, Process};
use gerrow_runtime::clock::read_monotonic_ns;
use tokio::sync::broadcast::error::RecvError;
use tokio::sync::{Semaphore, broadcast, watch};
use tokio::time::{Instant, timeout, timeout_at};

use self::admission::Admission;
pub use self::admission::SlotPolicy;
use crate::api::{Alert, ApiError, Command, CommandRequest, HistoryPage, HistoryQuery, Update, read_unix_time_ms};
use crate::inbox::{Input, Operation, Reply, Target};
use crate::journal::{JournalReader, JournalView};
use crate::metrics::Metrics;
use crate::operators::{Operator, Rights};
use crate::replication::Group;
use crate::{setpoints, status};

const READ_QUEUE_TIMEOUT: Duration = Duration::from_secs(1);
const DEFAULT_HISTORY_ROWS: u32 = 50;
pub(crate) const MAX_PAGE_ROWS: u32 = 500;
/// A subscriber that falls further behind gets `RecvError::Lagged`.
const UPDATE_BUFFER_CAPACITY: usize = 16_384;
const OUTCOME_BUFFER_CAPACITY: usize = 16;

/// A cloneable handle to the running gateway.
#[derive(Clone)]
pub struct Gateway(Arc<Shared>);

struct Shared {
    first_aircraft: u32,
    aircraft: Vec<AircraftSlot>,
    law: LawDescription,
    group: Group,
    updates: broadcast::Sender<Update>,
    value_changes: watch::Sender<()>,
    metrics: Metrics,
    data_directory: PathBuf,
    idle_readers: Mutex<Vec<JournalReader>>,
    /// Searches have their own permits, so that many of them don't delay a client that follows its command.
    lookup_permits: Arc<Semaphore>,
    search_permits: Arc<Semaphore>,
    /// A submission waits for the value of the tokens or of its MAVLink sender, and must not wait for clients' reads.
    value_permits: Arc<Semaphore>,
    /// For the searches that scan a table, which must not delay those of a MAVLink command.
    scan_permits: Arc<Semaphore>,
    /// Whether the whole journal has passed a check since the start.
    is_journal_verified: AtomicBool,
}

struct AircraftSlot {
    /// With the monotonic time at which it was current.
    status: Mutex<Option<(AircraftStatus, i64)>>,
    /// The latest frame that a client was shown.
    shown_frame: Mutex<u64>,
    envelope: Envelope,
    unacknowledged_alert: Mutex<Option<Alert>>,
    /// Each command that gets an outcome.
    outcomes: broadcast::Sender<Arc<Command>>,
    /// By actuator.
    admissions: BTreeMap<Process, Admission>,
    alert_admission: Admission,
}

impl AircraftSlot {
    fn get_setpoints(&self) -> Option<Setpoints> {
        status::get_setpoints(&acquire_lock(&self.status).as_ref()?.0)
    }
}

/// No holder leaves a guarded value half changed, so poisoning carries no information.
fn acquire_lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

/// `found` is the leader's answer. A deposed leader's can be older than `row`, and an `unknown` may not be stored.
fn select_later_state(row: Command, found: Command) -> Command {
    std::cmp::max_by_key(row, found, |command| (command.has_outcome(), command.event_id))
}

fn validate_limit(limit: u32) -> Result<u32, ApiError> {
    match limit {
        1..=MAX_PAGE_ROWS => Ok(limit),
        _ => Err(ApiError::Invalid(format!("limit is {limit}; expected 1 to {MAX_PAGE_ROWS}"))),
    }
}

impl Gateway {
    pub(crate) fn new(
        first_aircraft: u32,
        statuses: impl Iterator<Item = AircraftStatus>,
        law: LawDescription,
        data_directory: PathBuf,
        group: Group,
    ) -> Self {
        // A replica may join a group whose aircraft are flying, so it has no status until the leader sends one.
        let initial_time_ns = (!group.is_replicated()).then(read_monotonic_ns);
        let create_slot = |status| AircraftSlot {
            status: Mutex::new(Some(status).zip(initial_time_ns)),
            shown_frame: Mutex::default(),
            envelope: law.envelope,
            unacknowledged_alert: Mutex::default(),
            outcomes: broadcast::Sender::new(OUTCOME_BUFFER_CAPACITY),
            admissions: Process::ACTUATORS.map(|actuator| (actuator, Admission::default())).into(),
            alert_admission: Admission::default(),
        };
        Self(Arc::new(Shared {
            first_aircraft,
            aircraft: statuses.map(create_slot).collect(),
            law,
            group,
            updates: broadcast::Sender::new(UPDATE_BUFFER_CAPACITY),
            value_changes: watch::Sender::new(()),
            metrics: Metrics::default(),
            data_directory,
            idle_readers: Mutex::default(),
            lookup_permits: Arc::new(Semaphore::new(4)),
            search_permits: Arc::new(Semaphore::new(2)),
            value_permits: Arc::new(Semaphore::new(4)),
            scan_permits: Arc::new(Semaphore::new(4)),
            is_journal_verified: AtomicBool::new(false),
        }))
    }

    pub fn get_law(&self) -> &LawDescription {
        &self.0.law
    }

    /// Returns the HTTP address of each replica, or none for a gateway that is not replicated.
    pub fn list_replica_urls(&self) -> Vec<String> {
        let replicas = self.0.group.membership.replicas.iter().filter(|_| self.0.group.is_replicated());
        replicas.map(|replica| replica.url.clone()).collect()
    }

    /// Returns whether this replica runs the aircraft's state machines.
    pub fn is_leader(&self) -> bool {
        self.0.group.is_leader()
    }

    pub(crate) fn get_group(&self) -> &Group {
        &self.0.group
    }

    pub fn get_aircraft_range(&self) -> Range<u32> {
        self.0.first_aircraft..self.0.first_aircraft + self.0.aircraft.len() as u32
    }

    /// Returns the command once it is durable. The same ID and body again return the same command.
    pub async fn submit_command(
        &self,
        aircraft: u32,
        request: &CommandRequest,
        operator: &Operator,
        slot_policy: SlotPolicy,
    ) -> Result<Command, ApiError> {
        self.submit_request(aircraft, request, operator, false, slot_policy).await
    }

    async fn submit_request(
        &self,
        aircraft: u32,
        request: &CommandRequest,
        operator: &Operator,
        needs_token_check: bool,
        slot_policy: SlotPolicy,
    ) -> Result<Command, ApiError> {
        let (spec, ttl_ms, arrival_time) = (request.parse_spec()?, request.get_ttl_ms()?, Instant::now());
        self.0.group.wait_for_common_clock().await?;
        let received_at_ms = read_unix_time_ms().saturating_sub(arrival_time.elapsed().as_millis() as u64);
        operator.authorize_action(spec.action)?;
        if let Err(error) = self.get_slot(aircraft) {
            // A removed aircraft's commands stay in the journal.
            let stored = self.require_resubmission(&spec, None, error.clone()).await?;
            let is_equal = stored.aircraft == aircraft && stored.ttl_ms.is_none_or(|stored_ms| stored_ms == ttl_ms);
            return if is_equal { Ok(stored) } else { Err(error) };
        }
        if let Err(error) = request.validate_issue_time(received_at_ms) {
            // The API's description has the format `int64`.
            if request.issued_at_ms > Some(i64::MAX as u64) {
                return Err(error);
            }
            let target = (!request.is_new_id).then_some(Target { aircraft, actuator: spec.action.get_actuator() });
            self.require_resubmission(&spec, target, error).await?;
        }
        self.validate_setpoint(aircraft, &spec).await?;
        let CommandRequest { issued_at_ms, is_new_id, .. } = *request;
        let envelope = Some((self.0.law.envelope, self.0.law.initial_setpoints));
        // The MAVLink adapter's IDs name their aircraft and action.
        let is_id_scoped = spec.id.as_str().starts_with(&format!("mavlink-{aircraft}-{}-", spec.action));
        let submission = Submission {
            issued_at_ms,
            is_new_id,
            is_id_scoped,
            envelope,
            ..Submission::new(spec, ttl_ms, received_at_ms)
        };
        let action = submission.spec.action;
        let operation = Operation::Submit { aircraft, submission, operator: operator.name.clone(), needs_token_check };
        self.write_command(aircraft, action, operation, slot_policy).await
    }

    async fn validate_setpoint(&self, aircraft: u32, spec: &CommandSpec) -> Result<(), ApiError> {
        let current = self.get_slot(aircraft)?.get_setpoints().unwrap_or(self.0.law.initial_setpoints);
        let Err(error) = setpoints::check_range(&self.0.law.envelope, spec, current) else { return Ok(()) };
        self.require_resubmission(spec, None, error).await.map(drop)
    }

    /// Fails with `error` unless `spec` is stored. A resubmission stays valid when the law, the clock or the fleet has
    /// changed since. For `target`, see [`Self::find_row`].
    async fn require_resubmission(
        &self,
        spec: &CommandSpec,
        target: Option<Target>,
        error: ApiError,
    ) -> Result<Command, ApiError> {
        match self.find_row(&spec.id, target).await {
            Ok(stored) if stored.get_spec() == *spec => Ok(stored),
            Ok(_) | Err(ApiError::NotFound(_)) => Err(error),
            Err(lookup_error) => Err(lookup_error),
        }
    }

    /// Returns the command once the cancellation is durable. It may still execute; its outcome tells.
    pub async fn cancel_command(&self, id: &CommandId, operator: &Operator) -> Result<Command, ApiError> {
        let command = self.find_row(id, None).await?;
        operator.authorize_action(command.action)?;
        let operation = Operation::Cancel { id: command.id, operator: operator.name.clone() };
        let command = self.write_command(command.aircraft, command.action, operation, SlotPolicy::Reject).await?;
        if command.state == CommandState::Executed && !command.cancel_requested {
            return Err(ApiError::Conflict(format!("command {:?} has already executed", id.as_str())));
        }
        Ok(command)
    }

    /// Gives up the records that the chain of `actuator` lacks, so that their IDs count as new. Returns once that is durable.
    pub async fn waive_gap(&self, aircraft: u32, actuator: Process, operator: Operator) -> Result<(), ApiError> {
        operator.require_rights(Rights::Hazardous, "a waiver")?;
        self.get_slot(aircraft)?.alert_admission.admit_request()?;
        self.0
            .group
            .call_leader(Operation::Waive { target: Target { aircraft, actuator }, operator: operator.name })
            .await
            .map(drop)
    }

    /// A starting gateway waits for the aircraft's records before it reports an ID as absent or open.
    pub async fn get_command(&self, id: &CommandId) -> Result<Command, ApiError> {
        let row = self.find_row(id, None).await?;
        if row.has_outcome() {
            return Ok(row);
        }
        let found = self.0.group.call_leader(Operation::Find { id: id.clone(), target: None }).await?.into_command();
        Ok(select_later_state(row, found))
    }

    /// Returns the journal's row, which may be stale if it has no outcome. Fails with `NotFound` only if the ID is proven
    /// to be new for `target`, where that is given.
    pub(crate) async fn find_row(&self, id: &CommandId, target: Option<Target>) -> Result<Command, ApiError> {
        self.0.group.wait_until_current().await?;
        let key = id.clone();
        if let Some(command) = self.read_journal(&self.0.lookup_permits, move |view| view.find_command(&key)).await? {
            return Ok(command);
        }
        self.0.group.call_leader(Operation::Find { id: id.clone(), target }).await.map(Reply::into_command)
    }

    /// Returns the command when it has an outcome, or as it is after `timeout`.
    pub async fn wait_for_outcome(&self, id: &CommandId, timeout: Duration) -> Result<Command, ApiError> {
        let (start_time, command) = (Instant::now(), self.find_row(id, None).await?);
        match self.get_slot(command.aircraft) {
            Ok(slot) if !command.has_outcome() => {
                // The outcome may have come just before the subscription.
                let outcomes = slot.outcomes.subscribe();
                let command = self.get_command(id).await?;
                Ok(self.follow_command(command, outcomes, timeout.saturating_sub(start_time.elapsed())).await)
            }
            _ => Ok(command),
        }
    }

    /// Submits a command and waits for its outcome. It fails only where the submission does.
    pub(crate) async fn submit_and_wait(
        &self,
        aircraft: u32,
        request: &CommandRequest,
        operator: &Operator,
        needs_token_check: bool,
        slot_policy: SlotPolicy,
        timeout: Duration,
    ) -> Result<Command, ApiError> {
        let outcomes = self.get_slot(aircraft).map(|slot| slot.outcomes.subscribe());
        let command = self.submit_request(aircraft, request, operator, needs_token_check, slot_policy).await?;
        let Ok(outcomes) = outcomes else { return Ok(command) };
        Ok(self.follow_command(command, outcomes, timeout).await)
    }

    /// `outcomes` was subscribed before `command` was read.
    async fn follow_command(
        &self,
        mut command: Command,
        mut outcomes: broadcast::Receiver<Arc<Command>>,
        timeout: Duration,
    ) -> Command {
        let deadline = Instant::now() + timeout;
        while !command.has_outcome() && Instant::now() < deadline {
            let outcome = tokio::select! {
                outcome = timeout_at(deadline, outcomes.recv()) => outcome,
                // The client can learn the outcome only from another replica.
                _ = self.0.group.wait_for_outage() => break,
            };
            match outcome {
                Ok(Ok(other)) if other.id != command.id || other.event_id <= command.event_id => {}
                Ok(Ok(changed)) => command = Arc::unwrap_or_clone(changed),
                Ok(Err(RecvError::Closed)) => break,
                Ok(Err(RecvError::Lagged(_))) | Err(_) => {
                    command = self.find_row(&command.id, None).await.unwrap_or(command)
                }
            }
        }
        command
    }

    /// Answers a client's search; see [`Self::run_verified_search`]. With `skips_wait`, the page may be incomplete.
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
        let page = self.run_verified_search(&self.0.search_permits, search).await?;
        Ok(HistoryPage { is_recovering: recovery.pending_aircraft.is_some(), ..page })
    }

    /// Relies on the indexes, so its time does not grow with the journal.
    pub async fn search_history(&self, query: HistoryQuery) -> Result<HistoryPage, ApiError> {
        let limit = validate_limit(query.limit.unwrap_or(DEFAULT_HISTORY_ROWS))?;
        self.0.group.wait_until_current().await?;
        self.read_journal(&self.0.search_permits, move |view| view.search_history(&query, limit)).await
    }

    /// Later commands that did not execute can put this one on any page of the history.
    pub(crate) async fn find_last_execution(
        &self,
        aircraft: u32,
        action: CommandAction,
    ) -> Result<Option<Command>, ApiError> {
        let entry = self.read_journal(&self.0.lookup_permits, move |view| view.find_last_execution(aircraft, action));
        Ok(entry.await?.map(Command::from))
    }

    /// Returns the next changed commands and stored events after `event_id`, in the order of their IDs.
    pub(crate) async fn list_updates(&self, event_id: u64) -> Result<Vec<Update>, ApiError> {
        self.0.group.wait_until_current().await?;
        self.read_journal(&self.0.lookup_permits, move |view| view.list_updates(event_id, MAX_PAGE_ROWS)).await
    }

    /// Fails if a stream that resumes after `event_id` would omit a row; see [`Self::run_verified_search`].
    pub(crate) async fn verify_replay(&self, event_id: u64) -> Result<(), ApiError> {
        let verify_updates = move |view: &JournalView| {
            view.verify_updates(if view.is_foreign_event_id(event_id)? { 0 } else { event_id })
        };
        self.run_verified_search(&self.0.lookup_permits, verify_updates).await
    }

    pub(crate) async fn get_last_event_id(&self) -> Result<u64, ApiError> {
        self.0.group.wait_until_current().await?;
        self.read_journal(&self.0.lookup_permits, |view| view.get_last_event_id()).await
    }

    pub(crate) async fn measure_log_bytes(&self) -> Result<u64, ApiError> {
        self.read_journal(&self.0.lookup_permits, |view| Ok(view.measure_log_bytes())).await
    }

    pub fn subscribe_updates(&self) -> broadcast::Receiver<Update> {
        self.0.updates.subscribe()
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

    fn get_slot(&self, aircraft: u32) -> Result<&AircraftSlot, ApiError> {
        let Range { start, end } = self.get_aircraft_range();
        let slot = aircraft.checked_sub(start).and_then(|index| self.0.aircraft.get(index as usize));
        slot.ok_or_else(|| {
            ApiError::NotFound(format!("there is no aircraft {aircraft}; this gateway serves {start} to {}", end - 1))
        })
    }

    async fn write_command(
        &self,
        aircraft: u32,
        action: CommandAction,
        operation: Operation,
        slot_policy: SlotPolicy,
    ) -> Result<Command, ApiError> {
        let admission = &self.get_slot(aircraft)?.admissions[&action.get_actuator()];
        match admission.run_request(slot_policy, || self.0.group.call_leader(operation.clone())).await? {
            Reply::Found(command) if !command.state.is_final() => {
                // A repeated call finds its own write, so no error may say that nothing was stored.
                let row = self.find_row(&command.id, None).await.map_err(ApiError::report_unknown_result)?;
                Ok(select_later_state(row, command))
            }
            reply => Ok(reply.into_command()),
        }
    }

    pub(crate) fn mark_journal_verified(&self) {
        self.0.is_journal_verified.store(true, Ordering::Relaxed);
    }

    /// No checksum covers an index, so until the journal has passed its check, `search` compares its rows with a table scan.
    async fn run_verified_search<T: Send + 'static>(
        &self,
        permits: &Arc<Semaphore>,
        search: impl FnOnce(&JournalView) -> anyhow::Result<T> + Send + 'static,
    ) -> Result<T, ApiError> {
        self.0.group.wait_until_current().await?;
        if self.0.is_journal_verified.load(Ordering::Relaxed) {
            return self.read_journal(permits, search).await;
        }
        let verified_search = |view: &JournalView| {
            view.enable_index_verification();
            search(view)
        };
        self.read_journal(&self.0.scan_permits, verified_search).await
    }

    async fn read_journal<T: Send + 'static>(
        &self,
        permits: &Arc<Semaphore>,
        query: impl FnOnce(&JournalView) -> anyhow::Result<T> + Send + 'static,
    ) -> Result<T, ApiError> {
        let Ok(Ok(permit)) = timeout(READ_QUEUE_TIMEOUT, permits.clone().acquire_owned()).await else {
            return Err(ApiError::Overloaded(format!("the journal's readers were busy for {READ_QUEUE_TIMEOUT:?}")));
        };
        let shared = self.0.clone();
        let task = tokio::task::spawn_blocking(move || {
            let _permit = permit;
            let idle_reader = acquire_lock(&shared.idle_readers).pop();
            let reader = idle_reader.map_or_else(|| JournalReader::open_journal(&shared.data_directory), Ok)?;
            let result = reader.begin_read().and_then(|view| query(&view));
            acquire_lock(&shared.idle_readers).push(reader);
            result
        });
        task.await.map_err(anyhow::Error::from).flatten().map_err(|error| self.report_read_error(error))
    }
}
