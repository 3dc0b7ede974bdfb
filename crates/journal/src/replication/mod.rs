//! Replication of the journal with Raft. A single gateway is a group of one.
//!
//! Only the leader runs the aircraft's state machines. The other replicas forward writes to it, and answer reads from
//! their own journal once the leader has confirmed how far that must have got. See `journal/decisions/gateway-replication.md`.

mod bootstrap;
mod calls;
mod connection;
mod disk;
mod encoded_status;
mod log;
mod membership;
mod messages;
mod recovery;
mod replica;
mod service;
mod status_relay;
mod storage;
mod telemetry;
#[cfg(test)]
mod tests;
mod transport;
mod wall_clock;

use std::sync::atomic::{AtomicI64, Ordering};
use std::sync::{Arc, mpsc};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use anyhow::Result;
pub use bootstrap::request_bootstrap;
pub use connection::{AuthenticationFailure, Connection, GatewayService};
use gerrow_api::{ApiError, ReplicaHealth, ReplicaState};
use gerrow_gateway_core::operation::{Operation, Reply, SubmitRequest};
use gerrow_gateway_core::status_table::TimedStatus;
use gerrow_runtime::clock::read_monotonic_ns;
pub use membership::{CurrentLink, MemberId, Membership, ReplicaLink};
pub use recovery::get_epoch;
use replica::ReplicaConfig;
use service::{Event, EventSender, Links, Service};
use storage::{READ_ONLY_TERM, StorageThread};
pub use telemetry::TelemetryRequest;
use tokio::runtime::Runtime;
use tokio::sync::{oneshot, watch};
use tokio::time::{Instant, sleep, sleep_until};
use transport::Transport;
#[cfg(any(test, feature = "test-support"))]
pub use wall_clock::set_correction_ns;
pub use wall_clock::{convert_to_common_time, read_common_time_ns};

use crate::inbox::{InboxSender, Input, Relay, Request, Withdrawal};
use crate::{JournalWriter, Transaction};

/// How long after the loss of a leader requests wait for the next one. Later ones fail at once.
const LEADER_TIMEOUT: Duration = Duration::from_secs(2);
const CALL_TIMEOUT: Duration = Duration::from_secs(10);
const CALL_RETRY_INTERVAL: Duration = Duration::from_millis(5);
/// About 30,000 commands. A replica that lags by more downloads the journal.
const RETAINED_LOG_BYTES: usize = 32 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Leader {
    pub index: usize,
    pub term: u64,
}

/// The epoch of the latest leader. A journal loses nothing within an epoch.
#[derive(Clone, Copy)]
struct EpochView {
    number: u64,
    /// When this replica learned of it, or when a single gateway started.
    start_time: Instant,
}

/// What one replica knows of its group.
#[derive(Clone)]
pub struct GroupView {
    /// `None` also until this replica has caught up.
    pub leader: Option<Leader>,
    /// When `leader` last changed.
    change_time: Instant,
    epoch: Option<EpochView>,
    /// As of the latest change of the leader.
    are_voters_witnessed: bool,
    /// By replica index.
    health: Vec<ReplicaHealth>,
    /// By replica index; `None` for one that is not heard.
    pub boots: Vec<Option<u64>>,
    /// The indexes of the absent replicas without which this empty one forms no group.
    awaited_peers: Vec<usize>,
    /// False after a start, while this machine's wall clock may still be corrected by the peers'.
    has_common_clock: bool,
    /// False while `has_common_clock` is set only because the wait for the median timed out.
    has_median_clock: bool,
    /// What the round trip to the peers adds to each timeout. It is zero on a local network.
    timeout_extension: Duration,
}

impl GroupView {
    fn new(replica_count: usize, own_index: usize) -> Self {
        let mut health = vec![ReplicaHealth::Unreachable; replica_count];
        health[own_index] = ReplicaHealth::CatchingUp;
        Self {
            leader: None,
            change_time: Instant::now(),
            epoch: None,
            are_voters_witnessed: false,
            health,
            boots: Vec::new(),
            awaited_peers: Vec::new(),
            has_common_clock: replica_count == 1,
            has_median_clock: replica_count == 1,
            timeout_extension: Duration::ZERO,
        }
    }

    #[cfg(any(test, feature = "test-support"))]
    pub fn create_before_clock_readings(&self) -> Self {
        Self { leader: None, has_common_clock: false, has_median_clock: false, ..self.clone() }
    }

    fn change_leader(&mut self, leader: Option<Leader>) {
        let number = leader.map(|leader| get_epoch(leader.term));
        if let Some(number) = number.filter(|&number| self.epoch.is_none_or(|epoch| epoch.number != number)) {
            // Until the first leader, `change_time` is the start of the process.
            let is_first_start = self.epoch.is_none() && self.health.len() == 1;
            let start_time = if is_first_start { self.change_time } else { Instant::now() };
            self.epoch = Some(EpochView { number, start_time });
        }
        (self.leader, self.change_time) = (leader, Instant::now());
    }
}

/// A cloneable handle to this process's replica.
#[derive(Clone)]
pub struct Group {
    pub membership: Arc<Membership>,
    pub view: watch::Receiver<GroupView>,
    events: EventSender,
    pub driver: InboxSender,
    lease_end_ns: Arc<AtomicI64>,
    transport: Arc<Transport>,
}

/// The replica's threads, which run until this is dropped.
pub struct ReplicaThreads {
    runtime: Option<Runtime>,
    storage: Option<JoinHandle<Option<()>>>,
}

impl ReplicaThreads {
    /// Waits until the journal is closed.
    pub fn stop_threads(mut self) {
        let storage = self.storage.take();
        drop(self);
        let _ = storage.map(JoinHandle::join);
    }
}

impl Drop for ReplicaThreads {
    fn drop(&mut self) {
        if let Some(runtime) = self.runtime.take() {
            runtime.shutdown_background();
        }
    }
}

/// Starts the replica on a runtime of its own, where no client's request delays a heartbeat.
pub fn start_replica(
    membership: Membership,
    writer: JournalWriter,
    driver: InboxSender,
) -> Result<(Group, ReplicaThreads)> {
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(1).thread_name("replica").enable_all().build()?;
    let _context = runtime.enter();
    let (membership, stored) = (Arc::new(membership), writer.read_log()?);
    let replica_count = membership.count_replicas();
    let (events, event_queue) = tokio::sync::mpsc::unbounded_channel();
    let events = EventSender(events);
    let directory = writer.get_directory().to_owned();
    let transport = Arc::new(Transport::start_tasks(&membership, directory.clone(), &events)?);

    let (jobs, job_queue) = mpsc::channel();
    let storage = StorageThread {
        writer,
        membership: membership.clone(),
        events: events.clone(),
        driver: driver.clone(),
        runtime: runtime.handle().clone(),
        has_leader: false,
    };
    let storage = thread::Builder::new().name("journal".into()).spawn(move || storage.run_jobs(job_queue))?;

    let view = watch::Sender::new(GroupView::new(replica_count, membership.own_index));
    let lease_end_ns = Arc::new(AtomicI64::new(read_monotonic_ns()));
    let retained_bytes = if replica_count > 1 { RETAINED_LOG_BYTES } else { 0 };
    let config = ReplicaConfig {
        index: membership.own_index,
        replica_count,
        retained_bytes,
        is_replacement: membership.is_replacement,
    };
    let group = Group {
        membership,
        view: view.subscribe(),
        events,
        driver: driver.clone(),
        lease_end_ns: lease_end_ns.clone(),
        transport: transport.clone(),
    };
    let service = Service::new(
        config,
        stored,
        Links { membership: group.membership.clone(), transport, jobs, driver, view, lease_end_ns },
    );
    runtime.spawn(service.handle_events(event_queue));
    runtime.spawn(bootstrap::handle_requests(group.clone(), directory));
    Ok((group, ReplicaThreads { runtime: Some(runtime), storage: Some(storage) }))
}

impl Group {
    pub fn is_replicated(&self) -> bool {
        self.membership.count_replicas() > 1
    }

    pub fn get_membership(&self) -> &Membership {
        &self.membership
    }

    pub fn is_leader(&self) -> bool {
        self.view.borrow().leader.is_some_and(|leader| leader.index == self.membership.own_index)
    }

    pub fn get_epoch(&self) -> Option<u64> {
        self.view.borrow().epoch.map(|epoch| epoch.number)
    }

    /// Returns whether this replica, if it leads, is proven to have every commit of the earlier epochs.
    pub fn is_journal_witnessed(&self) -> bool {
        self.view.borrow().are_voters_witnessed
    }

    pub fn get_epoch_age(&self) -> Duration {
        self.view.borrow().epoch.map_or(Duration::ZERO, |epoch| epoch.start_time.elapsed())
    }

    /// Returns every replica as this one sees it, by index.
    pub fn list_replicas(&self) -> Vec<ReplicaState> {
        let view = self.view.borrow();
        let describe_replica = |(index, &health): (usize, &ReplicaHealth)| ReplicaState {
            host: self.membership.replicas.get(index).map_or("localhost".into(), CurrentLink::get_host),
            health,
            is_leader: view.leader.is_some_and(|leader| leader.index == index),
        };
        view.health.iter().enumerate().map(describe_replica).collect()
    }

    /// Returns false if the replica has ended in a panic.
    pub fn is_running(&self) -> bool {
        !self.events.is_closed()
    }

    /// Returns whether no other replica can have become the leader yet. No promise depends on it.
    pub fn has_lease(&self) -> bool {
        !self.is_replicated() || read_monotonic_ns() < self.lease_end_ns.load(Ordering::Relaxed)
    }

    /// The driver gets the result as `Input::Applied`, unless its leadership of `term` ends first.
    pub fn propose_transaction(&self, term: u64, transaction: &Transaction) {
        let data = postcard::to_stdvec(transaction).expect("a transaction has no unsized sequence");
        self.events.send_event(Event::Propose { term, data });
    }

    /// Takes the current links to the replicas of each gateway.
    pub fn replace_links(&self, gateways: Vec<Vec<ReplicaLink>>) {
        self.events.send_event(Event::Links(gateways));
    }

    pub fn resign_leadership(&self) {
        self.events.send_event(Event::Resign);
    }

    pub fn broadcast_statuses(&self, statuses: &[Arc<TimedStatus>]) {
        if self.is_replicated() {
            self.events.send_event(Event::Statuses(encoded_status::encode_statuses(statuses)));
        }
    }

    /// Returns the next connection that a replica of another gateway has opened, or `None` if there can be none.
    pub async fn accept_other_gateway(&self, service: GatewayService) -> Option<Connection> {
        self.transport.gateway_connections[service as usize].lock().await.recv().await
    }

    pub fn send_relay(&self, receiver: usize, relay: Relay) {
        self.events.send_event(Event::Relay { receiver, relay });
    }

    /// Returns `None` if `future` is pending at `deadline`, which is extended by what the current round trip requires.
    pub async fn run_until_deadline<T>(&self, deadline: Instant, future: impl Future<Output = T>) -> Option<T> {
        let extend_deadline = || deadline + self.view.borrow().timeout_extension;
        let expiry = async {
            while Instant::now() < extend_deadline() {
                sleep_until(extend_deadline()).await;
            }
        };
        tokio::select! {
            biased;
            output = future => Some(output),
            () = expiry => None,
        }
    }

    /// Waits until the local journal holds every change that any replica has shown.
    pub async fn wait_until_current(&self) -> Result<(), ApiError> {
        self.wait_for_leader().await?;
        if !self.is_replicated() {
            // No other journal exists, and so reads go on while the disk is full.
            return Ok(());
        }
        let (reply, confirmation) = oneshot::channel();
        self.events.send_event(Event::Read(reply));
        let result = self.run_until_deadline(Instant::now() + LEADER_TIMEOUT, confirmation).await;
        result.and_then(Result::ok).ok_or_else(|| self.describe_outage())
    }

    /// Has the leader's driver perform `operation`, and repeats it at each new leader.
    pub async fn call_leader(&self, operation: Operation) -> Result<Reply, ApiError> {
        self.call_leader_for_client(operation, &Withdrawal::default()).await
    }

    /// Like [`Self::call_leader`]. Neither this replica nor the leader holds the request once `withdrawal` is set.
    pub async fn call_leader_for_client(
        &self,
        mut operation: Operation,
        withdrawal: &Withdrawal,
    ) -> Result<Reply, ApiError> {
        let mut leader = self.wait_for_leader().await?;
        if leader.term == READ_ONLY_TERM && !matches!(operation, Operation::GetRecovery { .. }) {
            return Err(self.describe_outage());
        }
        // The requests that have waited for this leader go on in any order.
        if withdrawal.is_set_before(self.view.borrow().change_time) {
            return Err(Withdrawal::describe_refusal());
        }
        let call = async {
            let mut unanswered_leader = None;
            loop {
                let (reply, result) = oneshot::channel();
                let request = Request { operation: operation.clone(), reply, withdrawal: withdrawal.clone() };
                if leader.index == self.membership.own_index {
                    self.driver.send_input(Input::Request { term: leader.term, request });
                } else {
                    self.events.send_event(Event::Call { leader, request });
                }
                // The earlier call may still be in the buffer of a broken connection, and be accepted after this one. And a
                // limit applies before the journal is searched for what an earlier leader has stored.
                let may_be_stored = |error: &ApiError| match error {
                    ApiError::Overloaded(_) => unanswered_leader.is_some(),
                    ApiError::Unavailable(_) | ApiError::UnprovenId { .. } => unanswered_leader == Some(leader),
                    _ => false,
                };
                match result.await {
                    Ok(Err(error)) if matches!(operation, Operation::Submit(_)) && may_be_stored(&error) => {
                        return Err(ApiError::report_unknown_result("the connection to the leader was interrupted"));
                    }
                    Ok(result) => return result,
                    Err(_) => unanswered_leader = Some(leader),
                }
                sleep(CALL_RETRY_INTERVAL).await;
                leader = self.wait_for_leader().await.map_err(ApiError::report_unknown_result)?;
                // The same leader may still be performing a sequence, and two runs of it would mix their order.
                let mut may_overlap = false;
                if let Operation::Submit(SubmitRequest { successors: Some(successors), .. }) = &mut operation {
                    (successors.is_repeated, may_overlap) = (true, unanswered_leader == Some(leader));
                }
                if withdrawal.is_set() || may_overlap {
                    return Err(ApiError::report_unknown_result("the connection to the leader was interrupted"));
                }
            }
        };
        let result = self.run_until_deadline(Instant::now() + CALL_TIMEOUT, call).await;
        result.unwrap_or_else(|| {
            Err(ApiError::report_unknown_result(format!("the journal did not commit within {CALL_TIMEOUT:?}")))
        })
    }

    /// Returns when this replica has had no leader for [`LEADER_TIMEOUT`].
    pub async fn wait_for_outage(&self) -> ApiError {
        let mut view = self.view.clone();
        while view.wait_for(|view| view.leader.is_none()).await.is_ok() && self.wait_for_leader().await.is_ok() {}
        self.describe_outage()
    }

    /// Returns why this replica has only its machine's clock, if it has.
    pub fn find_clock_error(&self) -> Option<ApiError> {
        let GroupView { has_median_clock, leader, .. } = *self.view.borrow();
        (!has_median_clock).then(|| match leader {
            None => self.describe_outage(),
            Some(_) => ApiError::Unavailable(
                "this replica lacks the median clock; synchronize the replicas' clocks, or start the third replica"
                    .into(),
            ),
        })
    }

    pub async fn wait_for_common_clock(&self) -> Result<(), ApiError> {
        let mut view = self.view.clone();
        tokio::select! {
            biased;
            Ok(()) = async { view.wait_for(|view| view.has_common_clock).await.map(drop) } => Ok(()),
            outage = self.wait_for_outage() => Err(outage),
        }
    }

    pub async fn wait_for_leader(&self) -> Result<Leader, ApiError> {
        let mut view = self.view.clone();
        let deadline = view.borrow().change_time + LEADER_TIMEOUT;
        let election = async { view.wait_for(|view| view.leader.is_some()).await.ok()?.leader };
        self.run_until_deadline(deadline, election).await.flatten().ok_or_else(|| self.describe_outage())
    }

    fn describe_outage(&self) -> ApiError {
        let view = self.view.borrow();
        let (replica_count, own_health) = (view.health.len(), view.health[self.membership.own_index]);
        let present_count = view.health.iter().filter(|&&health| health != ReplicaHealth::Unreachable).count();
        ApiError::Unavailable(if !view.awaited_peers.is_empty() {
            bootstrap::describe_wait(&self.membership, &view.awaited_peers)
        } else if present_count <= replica_count / 2 {
            format!("the gateway has no majority: {present_count} of its {replica_count} replicas can be reached")
        } else if !self.is_replicated() {
            "the journal can't be written; the gateway's log has the cause".into()
        } else if own_health == ReplicaHealth::DiskStalled {
            "this replica of the gateway can't write its journal; use another".into()
        } else if own_health == ReplicaHealth::CatchingUp {
            "this replica of the gateway is catching up; use another".into()
        } else if view.leader.is_some() {
            "this replica of the gateway has no confirmation from the leader that it is current; use another".into()
        } else {
            "the gateway's replicas have no leader".into()
        })
    }
}
