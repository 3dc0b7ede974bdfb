//! Replication of the journal with Raft. A single gateway is a group of one.
//!
//! Only the leader runs the aircraft's state machines. The other replicas forward writes to it, and answer reads from
//! their own journal once the leader has confirmed how far that must have got. See `journal/gateway-replication.md`.

mod bootstrap;
mod connection;
mod disk;
mod log;
mod messages;
mod recovery;
mod replica;
mod service;
mod storage;
#[cfg(test)]
mod tests;
mod transport;
mod wall_clock;

use std::sync::atomic::{AtomicI64, Ordering};
use std::sync::{Arc, mpsc};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use anyhow::Result;
use gerrow_runtime::clock::read_monotonic_ns;
use tokio::runtime::Runtime;
use tokio::sync::{oneshot, watch};
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::api::{ApiError, ReplicaHealth, ReplicaState};
use crate::config::ReplicaLink;
use crate::inbox::{InboxSender, Input, Operation, Relay, Reply, Request, TimedStatus};
use crate::journal::{JournalWriter, Transaction};
pub use bootstrap::request_bootstrap;
pub use recovery::get_epoch;
use replica::ReplicaConfig;
use service::{Event, EventSender, Links, Service};
use storage::{READ_ONLY_TERM, StorageThread};
use transport::Transport;
#[cfg(test)]
pub use wall_clock::set_correction_ns;
pub use wall_clock::{convert_to_common_time, read_common_time_ns};

/// How long after the loss of a leader requests wait for the next one. Later ones fail at once.
const LEADER_TIMEOUT: Duration = Duration::from_secs(2);
const CALL_TIMEOUT: Duration = Duration::from_secs(10);
/// A replica that resumes after a pause reads the requests that have waited in its sockets within this time.
const SOCKET_BACKLOG_TIMEOUT: Duration = Duration::from_secs(1);
const CALL_RETRY_INTERVAL: Duration = Duration::from_millis(5);
/// About 30,000 commands. A replica that lags by more downloads the journal.
const RETAINED_LOG_BYTES: usize = 32 << 20;

#[derive(Default)]
pub struct Membership {
    /// It may be empty for a group of one.
    pub replicas: Vec<ReplicaLink>,
    pub own_index: usize,
    /// Replicas connect only if their names are equal.
    pub group_name: String,
}

impl Membership {
    pub fn count_replicas(&self) -> usize {
        self.replicas.len().max(1)
    }

    fn iter_peers(&self) -> impl Iterator<Item = usize> {
        (0..self.replicas.len()).filter(|&index| index != self.own_index)
    }
}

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
    /// Whether no other epoch can have served a client since this process began to listen.
    is_initial: bool,
}

/// What one replica knows of its group.
#[derive(Clone)]
pub struct GroupView {
    /// `None` also until this replica has caught up.
    pub leader: Option<Leader>,
    /// When `leader` last changed.
    change_time: Instant,
    epoch: Option<EpochView>,
    /// By replica index.
    health: Vec<ReplicaHealth>,
    /// By replica index; `None` for one that is not heard.
    pub boots: Vec<Option<u64>>,
    /// The indexes of the absent replicas without which this empty one forms no group.
    awaited_peers: Vec<usize>,
    /// False after a start, while this machine's wall clock may still be corrected by the peers'.
    has_common_clock: bool,
}

impl GroupView {
    #[cfg(test)]
    pub fn create_before_clock_readings(&self) -> Self {
        Self { leader: None, has_common_clock: false, ..self.clone() }
    }

    fn change_leader(&mut self, leader: Option<Leader>) {
        let number = leader.map(|leader| get_epoch(leader.term));
        if let Some(number) = number.filter(|&number| self.epoch.is_none_or(|epoch| epoch.number != number)) {
            // Until the first leader, `change_time` is the start of the process.
            let is_initial =
                self.epoch.is_none() && (self.health.len() == 1 || self.change_time.elapsed() < LEADER_TIMEOUT);
            let start_time = if is_initial && self.health.len() == 1 { self.change_time } else { Instant::now() };
            self.epoch = Some(EpochView { number, start_time, is_initial });
        }
        (self.leader, self.change_time) = (leader, Instant::now());
    }

    /// P2: returns whether an earlier epoch may have served a retry of a request that arrived at `arrival_time`. One with
    /// an `age` may have waited in a proxy since before this process.
    fn may_have_forgotten(&self, arrival_time: Instant, age: Option<Duration>) -> bool {
        let sent_time = arrival_time.checked_sub(age.unwrap_or(SOCKET_BACKLOG_TIMEOUT));
        self.epoch.is_none_or(|epoch| (age.is_some() || !epoch.is_initial) && sent_time < Some(epoch.start_time))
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

    let mut health = vec![ReplicaHealth::Unreachable; replica_count];
    health[membership.own_index] = ReplicaHealth::CatchingUp;
    let view = watch::Sender::new(GroupView {
        leader: None,
        change_time: Instant::now(),
        epoch: None,
        health,
        boots: Vec::new(),
        awaited_peers: Vec::new(),
        has_common_clock: replica_count == 1,
    });
    let lease_end_ns = Arc::new(AtomicI64::new(read_monotonic_ns()));
    let retained_bytes = if replica_count > 1 { RETAINED_LOG_BYTES } else { 0 };
    let config = ReplicaConfig { index: membership.own_index, replica_count, retained_bytes };
    let group = Group {
        membership,
        view: view.subscribe(),
        events,
        driver: driver.clone(),
        lease_end_ns: lease_end_ns.clone(),
    };
    let service = Service::new(config, stored, Links { transport, jobs, driver, view, lease_end_ns });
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

    pub fn get_epoch_age(&self) -> Duration {
        self.view.borrow().epoch.map_or(Duration::ZERO, |epoch| epoch.start_time.elapsed())
    }

    /// Returns every replica as this one sees it, by index.
    pub fn list_replicas(&self) -> Vec<ReplicaState> {
        let view = self.view.borrow();
        let describe_replica = |(index, &health): (usize, &ReplicaHealth)| ReplicaState {
            host: self.membership.replicas.get(index).map_or("localhost", |replica| &replica.host).to_owned(),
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

    pub fn resign_leadership(&self) {
        self.events.send_event(Event::Resign);
    }

    pub fn broadcast_statuses(&self, statuses: Vec<TimedStatus>) {
        if self.is_replicated() {
            self.events.send_event(Event::Statuses(statuses));
        }
    }

    pub fn send_relay(&self, receiver: usize, relay: Relay) {
        self.events.send_event(Event::Relay { receiver, relay });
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
        timeout(LEADER_TIMEOUT, confirmation).await.ok().and_then(Result::ok).ok_or_else(|| self.describe_outage())
    }

    /// Has the leader's driver perform `operation`, and repeats it at each new leader.
    pub async fn call_leader(&self, mut operation: Operation) -> Result<Reply, ApiError> {
        let (arrival_time, age) = (Instant::now(), operation.compute_age());
        let mut leader = self.wait_for_leader().await?;
        if leader.term == READ_ONLY_TERM && !matches!(operation, Operation::GetRecovery { .. }) {
            return Err(self.describe_outage());
        }
        let call = async {
            let mut unanswered_leader = None;
            loop {
                if self.view.borrow().may_have_forgotten(arrival_time, age) {
                    operation.mark_as_retry();
                }
                let (reply, result) = oneshot::channel();
                let request = Request { operation: operation.clone(), reply };
                if leader.index == self.membership.own_index {
                    self.driver.send_input(Input::Request { term: leader.term, request });
                } else {
                    self.events.send_event(Event::Call { leader, request });
                }
                // The earlier call may still be in the buffer of a broken connection, and be accepted after this one.
                let may_be_stored = unanswered_leader == Some(leader) && matches!(operation, Operation::Submit { .. });
                match result.await {
                    Ok(Err(ApiError::Overloaded(_) | ApiError::Unavailable(_))) if may_be_stored => {
                        return Err(ApiError::report_unknown_result("the connection to the leader was interrupted"));
                    }
                    Ok(Err(error @ ApiError::Unauthenticated(_))) if unanswered_leader.is_some() => {
                        return Err(ApiError::report_unknown_result(error));
                    }
                    Ok(result) => return result,
                    Err(_) => unanswered_leader = Some(leader),
                }
                sleep(CALL_RETRY_INTERVAL).await;
                leader = self.wait_for_leader().await.map_err(ApiError::report_unknown_result)?;
            }
        };
        let result = timeout(CALL_TIMEOUT, call).await;
        result.unwrap_or_else(|_| {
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
        let has_common_clock = self.view.borrow().has_common_clock;
        (!has_common_clock).then(|| self.describe_outage())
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
        let result = timeout_at(deadline, view.wait_for(|view| view.leader.is_some())).await;
        result.ok().and_then(|view| view.ok()?.leader).ok_or_else(|| self.describe_outage())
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
        } else if own_health == ReplicaHealth::CatchingUp || view.leader.is_some() {
            "this replica of the gateway is catching up; use another".into()
        } else {
            "the gateway's replicas have no leader".into()
        })
    }
}

#[cfg(test)]
mod view_tests {
    use super::*;

    #[test]
    fn request_that_was_issued_before_the_first_epoch_may_have_been_forgotten() {
        for replica_count in [1, 3] {
            let health = vec![ReplicaHealth::Healthy; replica_count];
            let mut view = GroupView {
                boots: Vec::new(),
                leader: None,
                change_time: Instant::now(),
                epoch: None,
                health,
                awaited_peers: Vec::new(),
                has_common_clock: true,
            };
            view.change_leader(Some(Leader { index: 0, term: 1 }));
            let arrival_time = Instant::now() + Duration::from_millis(100);
            for (age_ms, expected) in [(None, false), (Some(50), false), (Some(600_000), true)] {
                assert_eq!(view.may_have_forgotten(arrival_time, age_ms.map(Duration::from_millis)), expected);
            }
        }
    }
}
