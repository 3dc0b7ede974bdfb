//! The operator of a run: submits the scheduled uplinks to one gateway and records their outcomes.
//!
//! The order of acceptance is defined only if an aircraft has one submission in flight, and each waits for an fsync.
//! So a pool of threads serves the aircraft in parallel, each aircraft's queue by one thread at a time. Outcomes come
//! from the event stream; a poll of the open commands covers what the stream lost while the gateway was down.

use std::collections::{BTreeMap, HashSet, VecDeque};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::{self, Receiver, Sender};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::thread;
use std::time::Duration;

use gerrow_fleet::supervisor::EventSender;
use gerrow_law::TableContent;
use gerrow_record::{CommandId, CommandSpec, Event, Process};
use gerrow_runtime::clock::read_monotonic_ns;

use super::api::{CommandReport, GatewayApi, MAX_CONNECTION_COUNT};
use super::sleep_until;
use crate::scenario::{ClientLedger, Submission, is_random_traffic_id};

const RETRY_INTERVAL: Duration = Duration::from_millis(50);
const POLL_INTERVAL: Duration = Duration::from_millis(1000);

/// One aircraft's share of the client's work.
pub struct ClientPlan {
    pub ledger: ClientLedger,
    pub submissions: Vec<Submission>,
}

struct AircraftQueue {
    ledger: ClientLedger,
    /// The submissions that are due. The first stays here until the gateway has accepted it.
    due_commands: VecDeque<Submission>,
    unaccepted_count: usize,
    /// By the ID in the schedule.
    generated_ids: BTreeMap<CommandId, CommandId>,
}

struct ClientState {
    api: GatewayApi,
    ttl_ms: u32,
    queues: BTreeMap<u32, Mutex<AircraftQueue>>,
    events: EventSender,
    is_stopped: AtomicBool,
}

/// The client's threads end after this is dropped, each when its request returns.
pub struct Client(Arc<ClientState>);

impl Client {
    /// `start_ns` is the monotonic time at which the measured interval starts.
    pub fn start_workers(
        api: GatewayApi,
        plans: BTreeMap<u32, ClientPlan>,
        ttl_ms: u32,
        start_ns: i64,
        events: EventSender,
    ) -> Self {
        let mut timeline = Vec::new();
        let mut queues = BTreeMap::new();
        let mut worker_count = 0;
        for (aircraft, ClientPlan { ledger, submissions }) in plans {
            let unaccepted_count = submissions.len();
            worker_count = MAX_CONNECTION_COUNT.min(worker_count + usize::from(unaccepted_count > 0));
            queues.insert(
                aircraft,
                Mutex::new(AircraftQueue {
                    ledger,
                    due_commands: VecDeque::new(),
                    unaccepted_count,
                    generated_ids: BTreeMap::new(),
                }),
            );
            timeline.extend(submissions.into_iter().map(|next| (start_ns + next.time_ns, aircraft, next)));
        }
        timeline.sort_by_key(|&(time_ns, ..)| time_ns);
        let state = Arc::new(ClientState { api, ttl_ms, queues, events, is_stopped: AtomicBool::new(false) });
        let (ready_sender, ready_receiver) = mpsc::channel();
        let ready_receiver = Arc::new(Mutex::new(ready_receiver));
        for _ in 0..worker_count {
            let ready_receiver = Arc::clone(&ready_receiver);
            spawn_task(&state, move |state| state.serve_ready_aircraft(&ready_receiver));
        }
        spawn_task(&state, move |state| state.dispatch_submissions(timeline, &ready_sender));
        // The stream of a paused replica stays open and silent.
        for replica_index in 0..state.api.count_replicas() {
            spawn_task(&state, move |state| state.follow_event_stream(replica_index));
        }
        spawn_task(&state, ClientState::poll_open_commands);
        Self(state)
    }

    /// Returns whether every submission was accepted and has a final state.
    pub fn is_settled(&self) -> bool {
        let is_settled = |queue: MutexGuard<AircraftQueue>| {
            queue.unaccepted_count == 0 && queue.ledger.iter_open_ids().next().is_none()
        };
        self.0.queues.values().map(lock_mutex).all(is_settled)
    }
}

impl Drop for Client {
    fn drop(&mut self) {
        self.0.is_stopped.store(true, Relaxed);
    }
}

fn spawn_task(state: &Arc<ClientState>, task: impl FnOnce(&ClientState) + Send + 'static) {
    let state = Arc::clone(state);
    thread::spawn(move || task(&state));
}

fn lock_mutex<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

impl ClientState {
    fn is_running(&self) -> bool {
        !self.is_stopped.load(Relaxed)
    }

    /// Changes an aircraft's ledger and records the resulting event under one lock, which keeps events in order.
    fn update_ledger(&self, aircraft: u32, update: impl FnOnce(&mut ClientLedger) -> Option<Event>) {
        let Some(mut queue) = self.queues.get(&aircraft).map(lock_mutex) else { return };
        if let Some(event) = update(&mut queue.ledger) {
            self.events.record_event(aircraft, Process::CLIENT, read_monotonic_ns(), event);
        }
    }

    fn observe_report(&self, report: &CommandReport) {
        let CommandReport { id, aircraft, state, bound_frame, reason } = report;
        self.update_ledger(*aircraft, |ledger| ledger.observe_state(id, *state, *bound_frame, reason.as_deref()));
    }

    fn dispatch_submissions(&self, timeline: Vec<(i64, u32, Submission)>, ready_sender: &Sender<u32>) {
        for (time_ns, aircraft, submission) in timeline.into_iter().take_while(|_| self.is_running()) {
            sleep_until(time_ns);
            let mut queue = lock_mutex(&self.queues[&aircraft]);
            queue.due_commands.push_back(submission);
            if queue.due_commands.len() == 1 && ready_sender.send(aircraft).is_err() {
                return;
            }
        }
    }

    fn serve_ready_aircraft(&self, ready_receiver: &Mutex<Receiver<u32>>) {
        loop {
            let Ok(aircraft) = lock_mutex(ready_receiver).recv() else { return };
            let mut next_submission = lock_mutex(&self.queues[&aircraft]).due_commands.front().cloned();
            while let Some(Submission { spec, table, .. }) = next_submission {
                if let Some(id) = self.choose_id(aircraft, spec.id) {
                    self.submit_until_accepted(aircraft, &CommandSpec { id, ..spec }, table.as_ref());
                }
                let mut queue = lock_mutex(&self.queues[&aircraft]);
                queue.unaccepted_count -= 1;
                queue.due_commands.pop_front();
                next_submission = queue.due_commands.front().cloned();
            }
        }
    }

    /// Returns the ID under which a scheduled command is submitted, or `None` once the client has stopped. Random traffic
    /// gets the gateway's prefix, which its resubmission keeps. A scenario's own commands have client-chosen IDs.
    fn choose_id(&self, aircraft: u32, scheduled_id: CommandId) -> Option<CommandId> {
        if !is_random_traffic_id(&scheduled_id) {
            return Some(scheduled_id);
        }
        while self.is_running() {
            if let Some(id) =
                self.api.fetch_id_prefix().ok().and_then(|prefix| format!("{prefix}{scheduled_id}").parse().ok())
            {
                return Some(
                    lock_mutex(&self.queues[&aircraft]).generated_ids.entry(scheduled_id).or_insert(id).clone(),
                );
            }
            thread::sleep(RETRY_INTERVAL);
        }
        None
    }

    fn submit_until_accepted(&self, aircraft: u32, spec: &CommandSpec, table: Option<&TableContent>) {
        while self.is_running() {
            // A retry can reach a gateway that has since lost the ID with its disk. The checker must see that resubmission.
            self.update_ledger(aircraft, |ledger| Some(ledger.register_submission(spec)));
            match self.api.submit_command(aircraft, spec, table, self.ttl_ms) {
                Ok(report) => return self.observe_report(&report),
                // A retry gets the same answer. The command is left without an outcome, which the checker reports.
                Err(ureq::Error::StatusCode(status @ (400..=407 | 409..=428))) => {
                    return gerrow_runtime::print_warning!(
                        "warning: the gateway answered command {} with status {status}",
                        spec.id
                    );
                }
                Err(ureq::Error::StatusCode(503)) if self.has_lost_records(aircraft, spec) => {
                    return self.update_ledger(aircraft, |ledger| ledger.observe_absence(&spec.id));
                }
                Err(_) => thread::sleep(RETRY_INTERVAL),
            }
        }
    }

    /// Returns whether only an operator can end the gap that keeps `spec` from being accepted.
    fn has_lost_records(&self, aircraft: u32, spec: &CommandSpec) -> bool {
        let Ok(fleet) = self.api.fetch_fleet() else { return false };
        let mut gaps = fleet.aircraft.iter().filter(|state| state.number == aircraft).flat_map(|state| &state.gaps);
        gaps.any(|gap| gap.actuator == spec.action.get_actuator() && gap.is_waivable && !gap.is_recovering)
            && self.api.fetch_id_prefix().is_ok_and(|prefix| !spec.id.as_str().starts_with(&prefix))
    }

    fn follow_event_stream(&self, replica_index: usize) {
        while self.is_running() {
            let reports = self.api.follow_commands(replica_index).into_iter().flatten();
            reports.take_while(|_| self.is_running()).for_each(|report| self.observe_report(&report));
            thread::sleep(RETRY_INTERVAL);
        }
    }

    /// Fetches the commands that stayed open for a whole interval.
    fn poll_open_commands(&self) {
        let mut previously_open = HashSet::new();
        while self.is_running() {
            thread::sleep(POLL_INTERVAL);
            let open = self.list_accepted_open_commands();
            for (aircraft, id) in open.intersection(&previously_open) {
                match self.api.fetch_command(id) {
                    Ok(report) => self.observe_report(&report),
                    Err(ureq::Error::StatusCode(404)) => {
                        self.update_ledger(*aircraft, |ledger| ledger.observe_absence(id))
                    }
                    Err(_) => break,
                }
            }
            previously_open = open;
        }
    }

    fn list_accepted_open_commands(&self) -> HashSet<(u32, CommandId)> {
        let mut open = HashSet::new();
        for (&aircraft, queue) in &self.queues {
            let queue = lock_mutex(queue);
            let id_in_flight = queue.due_commands.front().map(|submission| &submission.spec.id);
            open.extend(
                queue.ledger.iter_open_ids().filter(|&id| Some(id) != id_in_flight).map(|id| (aircraft, id.clone())),
            );
        }
        open
    }
}
