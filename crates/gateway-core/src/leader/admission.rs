//! The requests that wait for their turn or are held, and the limits on them.
//!
//! Each aircraft has its own queue, and the queues are served in the order in which they become due. While the leader is
//! *saturated*, that is, has [`MAX_PARKED_REQUESTS`] waiting for commits, it serves only the queues with a protective command.
//! So it starts commands no faster than it commits, and an overload waits here, where it costs nothing.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::hash::{Hash, Hasher};
use std::time::Duration;

use gerrow_api::ApiError;

use crate::MILLISECOND_NS;
use crate::operation::{Operation, Target};

/// How long a request waits at most, and how long after the start of an epoch it waits for other aircraft's marks.
pub const HOLD_TIMEOUT_NS: i64 = 5000 * MILLISECOND_NS;
/// About as many as fill the pipeline of commits.
pub const MAX_PARKED_REQUESTS: usize = 256;
const MAX_QUEUED_REQUESTS: usize = 16_384;

/// For one actuator, so that a flood for one delays no command for another (journal/decisions/command-slots.md). It is ten
/// times the rate at which an aircraft executes setpoints.
const REQUEST_LIMIT: RateLimit = RateLimit { interval_ms: 2, burst: 1000 };
/// Half the rate at which slots become free, so a burst waits and a lasting overload is reported.
const SLOT_WAIT_LIMIT: RateLimit = RateLimit { interval_ms: 40, burst: 192 };

struct RateLimit {
    interval_ms: i64,
    burst: i64,
}

impl RateLimit {
    /// `end_ns` is when the requests admitted so far would have ended at one each `interval_ms`.
    fn try_admit(&self, end_ns: &mut i64, now_ns: i64) -> bool {
        let (start_ns, interval_ns) = (now_ns.max(*end_ns), self.interval_ms * MILLISECOND_NS);
        let is_admitted = start_ns < now_ns + interval_ns * self.burst;
        if is_admitted {
            *end_ns = start_ns + interval_ns;
        }
        is_admitted
    }
}

/// What a held request waits for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum HoldCause {
    /// The aircraft's first report, or its records.
    Recovery,
    /// A free slot in the aircraft's queue of open commands.
    Slot,
    /// The end of the leader's saturation.
    Capacity,
}

impl HoldCause {
    /// Whole intervals keep an aircraft's requests in their order, and the offset spreads the aircraft over the interval.
    fn compute_retry_ns(self, aircraft: Option<u32>, now_ns: i64) -> i64 {
        let interval_ns = match self {
            Self::Recovery => 100 * MILLISECOND_NS,
            Self::Slot => 10 * MILLISECOND_NS,
            Self::Capacity => return now_ns,
        };
        now_ns + interval_ns - (now_ns + i64::from(aircraft.unwrap_or(0)) * MILLISECOND_NS).rem_euclid(interval_ns)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Priority {
    /// A protective command, or a request ahead of one in its queue or batch.
    Protective,
    Normal,
}

/// What earlier attempts to perform a request mean for the next.
#[derive(Clone, Copy)]
pub struct Attempt {
    pub priority: Priority,
    /// Why the last attempt was held.
    pub hold_cause: Option<HoldCause>,
    /// Whether the request has caused a write.
    pub has_written: bool,
    pub arrival_ns: i64,
    pub due_ns: i64,
    deadline_ns: i64,
}

impl Attempt {
    pub fn may_hold(self, now_ns: i64) -> bool {
        now_ns < self.deadline_ns
    }

    /// Returns the attempt with a hold that ends at most `max_hold` after the request's arrival.
    pub fn limit_hold(self, max_hold: Duration) -> Self {
        Self { deadline_ns: self.deadline_ns.min(self.arrival_ns + max_hold.as_nanos() as i64), ..self }
    }

    pub fn extend_hold(&mut self, duration_ns: i64) {
        self.deadline_ns += duration_ns;
    }
}

#[derive(Clone)]
pub struct Request<R> {
    pub operation: Operation,
    pub requester: R,
    pub attempt: Attempt,
}

impl<R> Request<R> {
    pub fn new(operation: Operation, requester: R, now_ns: i64) -> Self {
        let is_protective = operation.find_submitted_action().is_some_and(|action| action.is_protective())
            || matches!(&operation, Operation::Submit(request) if request.batch_order.protective_waiter.is_some());
        let priority = if is_protective { Priority::Protective } else { Priority::Normal };
        let deadline_ns = now_ns + HOLD_TIMEOUT_NS;
        let attempt =
            Attempt { priority, hold_cause: None, has_written: false, arrival_ns: now_ns, due_ns: now_ns, deadline_ns };
        Self { operation, requester, attempt }
    }

    fn get_aircraft(&self) -> Option<u32> {
        self.operation.get_target().map(|target| target.aircraft)
    }
}

impl<R> Hash for Request<R> {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        (&self.operation, self.attempt.hold_cause, self.attempt.has_written).hash(hasher);
    }
}

#[derive(Clone)]
pub struct Admission<R> {
    /// By aircraft, in the order of arrival.
    queues: BTreeMap<Option<u32>, VecDeque<Request<R>>>,
    request_count: usize,
    /// By [`Priority`], when a queue has a request that is due.
    timers: [BTreeSet<(i64, Option<u32>)>; 2],
    /// The `end_ns` of [`REQUEST_LIMIT`], and of [`SLOT_WAIT_LIMIT`].
    limit_ends_ns: BTreeMap<Target, (i64, i64)>,
}

impl<R> Default for Admission<R> {
    fn default() -> Self {
        Self { queues: BTreeMap::new(), request_count: 0, timers: Default::default(), limit_ends_ns: BTreeMap::new() }
    }
}

impl<R> Admission<R> {
    /// Counts a request that may write against the rate limit of `target`.
    pub fn admit_request(&mut self, target: Target, now_ns: i64) -> Result<(), ApiError> {
        if REQUEST_LIMIT.try_admit(&mut self.limit_ends_ns.entry(target).or_default().0, now_ns) {
            return Ok(());
        }
        let RateLimit { interval_ms, burst } = REQUEST_LIMIT;
        Err(ApiError::Overloaded(format!(
            "requests of this kind for one aircraft are limited to one each {interval_ms}ms, in bursts of {burst}"
        )))
    }

    /// Counts a request that begins to wait for a slot, and returns whether it may.
    pub fn admit_slot_wait(&mut self, target: Target, now_ns: i64) -> bool {
        SLOT_WAIT_LIMIT.try_admit(&mut self.limit_ends_ns.entry(target).or_default().1, now_ns)
    }

    pub fn iter_queue(&self, aircraft: u32) -> impl Iterator<Item = &Request<R>> {
        self.queues.get(&Some(aircraft)).into_iter().flatten()
    }

    pub fn is_full(&self) -> bool {
        self.request_count >= MAX_QUEUED_REQUESTS
    }

    /// Appends a request that has just arrived, and lends its priority to those ahead of it.
    pub fn push_arrival(&mut self, request: Request<R>) {
        if request.attempt.priority == Priority::Protective {
            let queue = self.queues.get_mut(&request.get_aircraft()).into_iter().flatten();
            queue.for_each(|earlier| earlier.attempt.priority = Priority::Protective);
        }
        self.push_request(request);
    }

    pub fn hold_request(&mut self, mut request: Request<R>, cause: HoldCause, now_ns: i64) {
        request.attempt.due_ns = cause.compute_retry_ns(request.get_aircraft(), now_ns);
        request.attempt.hold_cause = Some(cause);
        self.push_request(request);
    }

    pub fn push_request(&mut self, request: Request<R>) {
        let (aircraft, Attempt { priority, due_ns, .. }) = (request.get_aircraft(), request.attempt);
        self.timers[priority as usize].insert((due_ns, aircraft));
        self.queues.entry(aircraft).or_default().push_back(request);
        self.request_count += 1;
    }

    /// Returns when the first queue of each priority is served. A saturated leader serves an ordinary one to refuse it.
    fn list_deadlines_ns(&self, is_saturated: bool) -> [Option<i64>; 2] {
        let [protective_ns, normal_ns] = self.timers.each_ref().map(|timers| Some(timers.first()?.0));
        [protective_ns, normal_ns.map(|due_ns| if is_saturated { due_ns + HOLD_TIMEOUT_NS } else { due_ns })]
    }

    pub fn get_deadline_ns(&self, is_saturated: bool) -> Option<i64> {
        self.list_deadlines_ns(is_saturated).into_iter().flatten().min()
    }

    /// Removes the next queue that is due. The caller pushes back what it does not answer.
    pub fn take_due_queue(&mut self, is_saturated: bool, now_ns: i64) -> Option<VecDeque<Request<R>>> {
        let is_due = |deadline_ns: Option<i64>| deadline_ns.is_some_and(|deadline_ns| deadline_ns <= now_ns);
        let priority_index = self.list_deadlines_ns(is_saturated).into_iter().position(is_due)?;
        let (_, aircraft) = self.timers[priority_index].pop_first()?;
        self.take_queue(aircraft)
    }

    /// Makes the held requests of `aircraft` due.
    pub fn wake_queue(&mut self, aircraft: u32, now_ns: i64) {
        for mut request in self.take_queue(Some(aircraft)).into_iter().flatten() {
            request.attempt.due_ns = request.attempt.due_ns.min(now_ns);
            self.push_request(request);
        }
    }

    fn take_queue(&mut self, aircraft: Option<u32>) -> Option<VecDeque<Request<R>>> {
        let queue = self.queues.remove(&aircraft)?;
        for timer in queue.iter().map(|request| (request.attempt.due_ns, aircraft)) {
            self.timers.iter_mut().for_each(|timers| _ = timers.remove(&timer));
        }
        self.request_count -= queue.len();
        Some(queue)
    }
}

impl<R> Hash for Admission<R> {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.queues.hash(hasher);
    }
}
