//! The interface to external physics, specified in `docs/airframe.md`, as a state machine without I/O.
//!
//! A request holds levels and totals, never increments, so the next request repairs a lost one and a duplicate does
//! nothing. Datagrams are JSON: they are off the bus, and any language can then serve them in a few lines.
//!
//! This process can pause between any check and its send, so only the server can refuse a late request. A server that
//! reports its clock gets deadlines on that clock.

use anyhow::ensure;
use gerrow_law::{FRAME_NS, Fields, Setpoints};
use serde::{Deserialize, Serialize};

use crate::clock_reading::ClockReading;
use crate::signals::{Controls, Discretes, Quantities};

const INTERFACE_VERSION: u32 = 1;
/// After this many unanswered frames, a discrete device starts nothing.
pub(crate) const MAX_UNANSWERED_FRAMES: u64 = 3;
/// After this long without a reply, the sensors fall silent and the aircraft enters the safe state.
const REPLY_TIMEOUT_NS: i64 = 1_000_000_000;
/// Every JSON parser holds the integers up to this one exactly.
pub(crate) const MAX_STEP: u64 = 1 << 53;
/// A server is ahead of the airframe once the replies to this many requests in a row have the same higher step.
const MIN_AHEAD_REPLY_COUNT: u32 = 3;
/// Earlier than any clock's time.
const PAST_TIME_S: f64 = -1e18;

#[derive(Debug, Serialize)]
pub(crate) struct PhysicsRequest {
    version: u32,
    aircraft: u32,
    session: u32,
    step: u64,
    initial: Setpoints,
    controls: Controls,
    #[serde(flatten)]
    discretes: Discretes,
    #[serde(skip_serializing_if = "Option::is_none")]
    deadline_s: Option<f64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    effect_deadline_s: Option<f64>,
}

/// The times on the host's clock after which the parts of a request are late.
#[derive(Clone, Copy)]
pub(crate) struct RequestDeadlines {
    /// `None` for the safe output.
    pub controls_ns: Option<i64>,
    /// `None` unless the latest effect is unconfirmed.
    pub effect_ns: Option<i64>,
    /// Whether the whole request is late on any clock, so that the server only replies.
    pub is_query: bool,
}

#[derive(Deserialize)]
pub(crate) struct PhysicsReply {
    version: u32,
    pub session: u32,
    pub step: u64,
    pub quantities: Quantities,
    /// The `effect_count` of the latest effect that did not occur.
    pub failed_effect: Option<u64>,
    /// The levels that the model has applied.
    pub applied_effects: Option<Discretes>,
    clock_s: Option<f64>,
}

impl PhysicsReply {
    pub fn parse_datagram(datagram: &[u8]) -> anyhow::Result<Self> {
        let reply: Self = serde_json::from_slice(datagram)?;
        ensure!(reply.version == INTERFACE_VERSION, "version is {}; expected {INTERFACE_VERSION}", reply.version);
        ensure!(reply.step <= MAX_STEP, "step is {}; expected at most {MAX_STEP}", reply.step);
        if let Some(Discretes { effect_count, release_count, .. }) = reply.applied_effects {
            let count = effect_count.max(release_count);
            ensure!(count <= MAX_STEP, "a count in applied_effects is {count}; expected at most {MAX_STEP}");
        }
        for (range, &value) in Quantities::RANGES.iter().zip(reply.quantities.to_values().iter()) {
            ensure!(range.contains_value(value), "{} is {value}; expected {} to {}", range.name, range.min, range.max);
        }
        Ok(reply)
    }
}

/// What one aircraft knows about its server.
pub(crate) struct ExternalPhysics {
    aircraft: u32,
    initial: Setpoints,
    /// The highest step of a request, and when the first with that step was sent.
    last_request: Option<(u64, i64)>,
    /// A reply with a lower step may show another boot's levels. `None` until the first reply after a stale start.
    min_step: Option<u64>,
    /// The step of the latest replies that were ahead of the airframe, and their number.
    ahead_replies: (u64, u32),
    /// Whether a request has been sent since the last reply, which a duplicate would repeat.
    is_reply_due: bool,
    answered_step: Option<u64>,
    /// The time of the last reply, or else of the start. `None` once the timeout has passed.
    answered_ns: Option<i64>,
    /// From the reply that waited least, so that a stall of this process doesn't shorten later deadlines.
    reading: Option<ClockReading>,
    /// The highest `effect_deadline_s` that was sent for the latest effect.
    max_effect_deadline_s: f64,
    /// The last `clock_s` at which a model that has run since before the latest effect had not received it.
    effect_absence_s: Option<f64>,
}

impl ExternalPhysics {
    pub fn new(aircraft: u32, initial: Setpoints) -> Self {
        Self {
            aircraft,
            initial,
            last_request: None,
            min_step: Some(0),
            ahead_replies: (0, 0),
            is_reply_due: false,
            answered_step: None,
            answered_ns: None,
            reading: None,
            max_effect_deadline_s: PAST_TIME_S,
            effect_absence_s: None,
        }
    }

    /// Called if the server may have had other requests with this airframe's steps.
    pub fn forget_step(&mut self) {
        (self.last_request, self.min_step, self.answered_step) = (None, None, None);
    }

    /// Returns false from [`Self::forget_step`] until a reply has given the server's step.
    pub fn is_step_known(&self) -> bool {
        self.min_step.is_some()
    }

    pub fn has_accepted_reply(&self) -> bool {
        self.answered_step.is_some()
    }

    pub fn start_timeout(&mut self, now_ns: i64) {
        self.answered_ns = Some(now_ns);
    }

    pub fn create_request(
        &mut self,
        (session, step): (u32, u64),
        controls: Controls,
        discretes: Discretes,
        deadlines: RequestDeadlines,
        host_ns: i64,
    ) -> PhysicsRequest {
        self.last_request = self.last_request.filter(|&(last_step, _)| last_step >= step).or(Some((step, host_ns)));
        self.is_reply_due = true;
        let Self { aircraft, initial, .. } = *self;
        let convert_deadline_s =
            |deadline_ns: Option<i64>| Some(self.reading?.convert_time_ns(deadline_ns?) as f64 / 1e9);
        let request = PhysicsRequest {
            version: INTERFACE_VERSION,
            aircraft,
            session,
            step,
            initial,
            controls,
            discretes,
            deadline_s: if deadlines.is_query { Some(PAST_TIME_S) } else { convert_deadline_s(deadlines.controls_ns) },
            // An effect of an earlier boot, or past its deadline, is late on any clock that a restarted server may have.
            effect_deadline_s: (deadlines.effect_ns).map(|deadline_ns| {
                convert_deadline_s(Some(deadline_ns).filter(|_| host_ns < deadline_ns)).unwrap_or(PAST_TIME_S)
            }),
        };
        self.max_effect_deadline_s = self.max_effect_deadline_s.max(request.effect_deadline_s.unwrap_or(PAST_TIME_S));
        request
    }

    /// Called before the first request with an effect.
    pub fn start_effect(&mut self) {
        (self.max_effect_deadline_s, self.effect_absence_s) = (PAST_TIME_S, None);
    }

    /// `reply` is an accepted one whose step precedes the unconfirmed effect. At step 0, its model may be a new one.
    pub fn record_effect_absence(&mut self, reply: &PhysicsReply) {
        self.effect_absence_s = reply.clock_s.filter(|_| reply.step > 0).or(self.effect_absence_s);
    }

    /// P2: returns whether no earlier model can have applied the effect that `reply` fails. Only the effect's first request
    /// has `first_step`, and a model that started after it has taken no levels, so it omits `applied_effects`.
    pub fn is_failure_proven(&self, reply: &PhysicsReply, first_step: u64) -> bool {
        let has_expired = self.effect_absence_s >= Some(self.max_effect_deadline_s);
        reply.step == first_step || reply.applied_effects.is_some() || has_expired
    }

    /// `host_ns` must have been read after the reply was received.
    pub fn read_clock(&mut self, reply: &PhysicsReply, host_ns: i64) {
        self.reading = reply.clock_s.map(|clock_s| {
            let reading = ClockReading { remote_ns: (clock_s * 1e9) as i64, local_ns: host_ns };
            // The server may have restarted with another clock. The earlier reading stays only if this reply, which was
            // written after its request was sent, agrees with it.
            let request = self.last_request.filter(|&(step, _)| step == reply.step && Some(step) > self.answered_step);
            let is_better = |earlier: &ClockReading| {
                request.is_some_and(|(_, sent_ns)| earlier.convert_time_ns(sent_ns) <= reading.remote_ns)
                    && earlier.convert_time_ns(host_ns) > reading.remote_ns
            };
            self.reading.filter(|_| self.answered_ns.is_some()).filter(is_better).unwrap_or(reading)
        });
    }

    /// Returns the step with which an airframe at `step` must continue, if the server may be ignoring its requests.
    pub fn find_next_step(&mut self, reply: &PhysicsReply, step: u64) -> Option<u64> {
        let (last_step, last_count) = std::mem::take(&mut self.ahead_replies);
        let is_new = std::mem::take(&mut self.is_reply_due);
        if reply.step > step {
            self.ahead_replies = (reply.step, if reply.step == last_step { last_count + u32::from(is_new) } else { 1 });
            // The flight must go on below `MAX_STEP`.
            if self.ahead_replies.1 < MIN_AHEAD_REPLY_COUNT || reply.step > MAX_STEP / 2 {
                return None;
            }
        } else if self.min_step.is_some() {
            return None;
        }
        // At step 0 the server has had no levels.
        self.min_step = Some(if reply.step == 0 { step } else { step.max(reply.step + 1) });
        self.min_step
    }

    /// Returns false for a reply that a later one has overtaken, or that answers no request of an airframe at `step`.
    pub fn accept_reply(&mut self, reply: &PhysicsReply, step: u64, now_ns: i64) -> bool {
        let is_own = self.min_step.is_some_and(|min_step| (min_step..=step).contains(&reply.step));
        let is_newest = is_own && Some(reply.step) >= self.answered_step;
        if is_newest {
            (self.answered_step, self.answered_ns) = (Some(reply.step), Some(now_ns));
        }
        is_newest
    }

    /// Returns whether the server is neither silent nor behind the requested `step`.
    pub fn is_ready(&self, step: u64, now_ns: i64) -> bool {
        self.answered_step.zip(self.answered_ns).is_some_and(|(answered_step, answered_ns)| {
            (step - answered_step).max(((now_ns - answered_ns) / FRAME_NS) as u64) < MAX_UNANSWERED_FRAMES
        })
    }

    /// Returns true once for each silence of [`REPLY_TIMEOUT_NS`].
    pub fn check_timeout(&mut self, now_ns: i64) -> bool {
        self.answered_ns.take_if(|answered_ns| now_ns - *answered_ns > REPLY_TIMEOUT_NS).is_some()
    }
}
