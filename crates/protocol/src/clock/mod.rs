//! The frame clock: an offset from the local monotonic clock, kept in step by rounds of probes.
//!
//! Rounds are rare while they find nothing. One starts at once when there is a hint of trouble: a wake-up far past
//! its deadline, or a datagram from the future. An overloaded machine gives such hints all the time, and rounds add
//! to its load, so hints that find nothing are followed less and less often.
//!
//! A sensor follows `surfaces`, which is on its machine, and asks the computers only if that gives no time. Two clocks
//! that each follow the computers can differ by a whole round trip, and a sample would then precede its frame (P4).

mod convergence;

use convergence::{Bounds, CLUSTER_RADIUS_NS, Reading, Readings};
use gerrow_record::{Event, FRAME_NS, Frame, Note, Process, Role};

use crate::MILLISECOND_NS;
use crate::config::BootId;
use crate::node::Outbox;

const MIN_INTERVAL_NS: i64 = 100 * MILLISECOND_NS;
const MAX_INTERVAL_NS: i64 = 8000 * MILLISECOND_NS;
const MIN_HINT_INTERVAL_NS: i64 = 2 * FRAME_NS;
const MAX_HINT_INTERVAL_NS: i64 = 32 * FRAME_NS;
/// The attempts of a round in which a sensor asks only `surfaces`.
const SENSOR_ATTEMPTS: u32 = 6;
const WIDE_READING_NS: i64 = 2 * MILLISECOND_NS;
/// P4: how far a sensor may be ahead of the time that it follows, however wide its readings are. A hop that takes
/// longer sets the sensor late by the difference.
const MAX_SENSOR_LEAD_NS: i64 = CLUSTER_RADIUS_NS - MILLISECOND_NS / 4;
const MAX_ROUND_TRIP_NS: i64 = 200 * MILLISECOND_NS;
/// Scheduled rounds start this far into a frame, when its work is done.
const ROUND_OFFSET_NS: i64 = FRAME_NS / 2;
/// A wake-up this late may mean a step of the local clock. A smaller step is left to the hints, because a round in
/// every process after each short stall of a machine would prolong the stall.
const DISCONTINUITY_NS: i64 = 4 * FRAME_NS;
/// The attempts for which a cold start waits for `surfaces`, before the computers settle the time alone.
const COLD_START_ATTEMPTS: u32 = 5;
/// About 146 years. Bounding a peer's reading keeps all arithmetic on it from overflowing.
const MAX_FRAME_TIME_NS: i64 = 1 << 62;

/// The local clock, with backward steps removed.
#[derive(Clone, Debug, Hash)]
pub struct MonotonicTime {
    now_ns: i64,
    removed_ns: i64,
}

impl MonotonicTime {
    pub fn new(now_ns: i64) -> Self {
        Self { now_ns, removed_ns: 0 }
    }

    /// Takes a reading of the local clock, and returns whether that clock stepped back.
    pub fn advance_to(&mut self, local_ns: i64) -> bool {
        let step_ns = (self.now_ns - local_ns - self.removed_ns).max(0);
        self.removed_ns += step_ns;
        self.now_ns = local_ns + self.removed_ns;
        step_ns > 0
    }

    pub fn get_now_ns(&self) -> i64 {
        self.now_ns
    }

    /// Converts a deadline to the local clock, and puts it after the present.
    pub fn convert_deadline(&self, deadline_ns: i64) -> i64 {
        deadline_ns.max(self.now_ns + 1) - self.removed_ns
    }
}

#[derive(Clone, Debug, Default, Hash)]
struct Round {
    started_ns: i64,
    attempt_count: u32,
    /// Each with the time of its arrival.
    readings: Vec<(Reading, i64)>,
    /// When to try the readings, if not all witnesses answer.
    evaluation_ns: Option<i64>,
    /// Whether it replaces a round whose readings were wide.
    is_retry: bool,
}

#[derive(Clone, Debug, Hash)]
pub struct FrameClock {
    process: Process,
    time: MonotonicTime,
    offset_ns: i64,
    synchronized: bool,
    has_jumped: bool,
    has_moved: bool,
    /// The frame that had begun, or was about to, when the clock last jumped back by less than a few frames.
    rewound_frame: Frame,
    /// After a discontinuity and until a round completes: the time that may not really have passed.
    unverified_ns: Option<i64>,
    /// From a backward step of the local clock until a round completes.
    has_stepped_back: bool,
    expected_wakeup_ns: i64,
    round: Option<Round>,
    /// When the next round starts, or the current attempt times out.
    timer_ns: i64,
    interval_ns: i64,
    /// Hints are ignored until then, since a liar can send them at will.
    next_hint_ns: i64,
    hint_interval_ns: i64,
    round_trip_ns: i64,
    /// A probe's nonce is its send time under this mask, so a reply to an earlier boot decodes to no valid time.
    nonce_mask: u64,
}

impl FrameClock {
    pub fn new(process: Process, boot: BootId, offset_ns: i64, now_ns: i64) -> Self {
        Self {
            process,
            time: MonotonicTime::new(now_ns),
            offset_ns,
            synchronized: false,
            has_jumped: false,
            has_moved: false,
            rewound_frame: Frame(0),
            unverified_ns: None,
            has_stepped_back: false,
            expected_wakeup_ns: now_ns,
            round: None,
            timer_ns: now_ns,
            interval_ns: MIN_INTERVAL_NS,
            next_hint_ns: now_ns,
            hint_interval_ns: MIN_HINT_INTERVAL_NS,
            round_trip_ns: 0,
            nonce_mask: u64::from_le_bytes(boot.0) ^ (1 << 62),
        }
    }

    /// Returns the time for durations, which no correction changes.
    pub fn get_now_ns(&self) -> i64 {
        self.time.get_now_ns()
    }

    pub fn get_frame_time_ns(&self) -> i64 {
        self.get_now_ns() + self.offset_ns
    }

    pub fn get_frame(&self) -> Frame {
        Frame::from_time_ns(self.get_frame_time_ns())
    }

    /// Returns the frame that has begun even if the local clock has just stepped forward.
    pub fn get_certain_frame(&self) -> Frame {
        Frame::from_time_ns(self.get_frame_time_ns() - self.unverified_ns.unwrap_or(0))
    }

    /// Converts a frame time to the time of [`Self::get_now_ns`].
    pub fn convert_frame_time(&self, frame_time_ns: i64) -> i64 {
        frame_time_ns.saturating_sub(self.offset_ns)
    }

    pub fn is_synchronized(&self) -> bool {
        self.synchronized
    }

    /// Returns whether the clock is synchronized and no discontinuity has occurred since.
    pub fn is_verified(&self) -> bool {
        self.synchronized && self.unverified_ns.is_none()
    }

    /// Returns whether any amount of time may have passed unnoticed, since a backward step can hide a pause.
    pub fn has_stepped_back(&self) -> bool {
        self.has_stepped_back
    }

    /// Returns whether a jump back has made `frame` longer than 20 ms.
    pub fn is_rewound(&self, frame: Frame) -> bool {
        (frame..=frame + 1).contains(&self.rewound_frame)
    }

    /// Returns the typical round trip to a computer.
    pub fn get_round_trip_ns(&self) -> i64 {
        self.round_trip_ns
    }

    pub fn advance_to(&mut self, local_ns: i64) {
        let previous_ns = self.get_now_ns();
        let stepped_back = self.time.advance_to(local_ns);
        let is_late = self.get_now_ns() - self.expected_wakeup_ns.max(previous_ns) > DISCONTINUITY_NS;
        self.has_stepped_back |= stepped_back;
        if stepped_back || is_late {
            self.unverified_ns = Some(self.unverified_ns.unwrap_or(0) + self.get_now_ns() - previous_ns);
            self.round = None;
            // Only sensors and actuators wait for the round.
            let may_wait = self.process.is_computer() && self.synchronized && !stepped_back;
            self.timer_ns = if may_wait && !self.accept_hint() { self.next_hint_ns } else { self.get_now_ns() };
        }
    }

    /// Returns the local deadline for the earlier of `deadline_ns` and the clock's own timer.
    pub fn schedule_wakeup(&mut self, deadline_ns: i64) -> i64 {
        let evaluation_ns = self.round.as_ref().and_then(|round| round.evaluation_ns);
        self.expected_wakeup_ns = deadline_ns.min(self.timer_ns).min(evaluation_ns.unwrap_or(i64::MAX));
        self.time.convert_deadline(self.expected_wakeup_ns)
    }

    /// Returns whether a datagram sent at `sent_ns` proves that the sender's clock or this one is wrong.
    pub fn is_from_future(&self, sent_ns: i64) -> bool {
        self.synchronized && sent_ns > self.get_frame_time_ns() + self.round_trip_ns + MILLISECOND_NS
    }

    /// Starts a round soon. Returns false if another hint came too recently.
    pub fn accept_hint(&mut self) -> bool {
        let now_ns = self.get_now_ns();
        if now_ns < self.next_hint_ns {
            return false;
        }
        let is_frequent = now_ns < self.next_hint_ns + MAX_HINT_INTERVAL_NS;
        let interval_ns = if is_frequent { self.hint_interval_ns } else { MIN_HINT_INTERVAL_NS };
        (self.next_hint_ns, self.hint_interval_ns) =
            (now_ns + interval_ns, (2 * interval_ns).min(MAX_HINT_INTERVAL_NS));
        if self.round.is_none() {
            self.timer_ns = now_ns;
        }
        true
    }

    /// Like [`Self::accept_hint`]. `surfaces` never lies, so at each of its hints a sensor stops
    /// sampling and starts a new round.
    pub fn handle_hint(&mut self, sender: Process) {
        if sender == Process::SURFACES && self.is_sensor() {
            (self.round, self.timer_ns) = (None, self.get_now_ns());
            self.unverified_ns.get_or_insert(0);
        } else {
            self.accept_hint();
        }
    }

    /// Like [`Self::accept_hint`], and the clock counts as unverified until the round is over.
    pub fn request_verification(&mut self) {
        if self.accept_hint() {
            self.unverified_ns.get_or_insert(0);
        }
    }

    fn is_sensor(&self) -> bool {
        matches!(self.process.get_role(), Role::Sensor(_))
    }

    /// Returns whether the clock has been set or corrected since the last call.
    pub fn take_move(&mut self) -> bool {
        std::mem::take(&mut self.has_moved)
    }

    /// Returns whether the clock has jumped since the last call.
    pub fn take_jump(&mut self) -> bool {
        std::mem::take(&mut self.has_jumped)
    }

    /// Moves the clock forward by whole frames until it is past `floor`.
    pub fn jump_past(&mut self, floor: Frame, outbox: &mut Outbox) {
        if self.synchronized && self.get_frame() < floor {
            self.apply_correction(Frame((floor + 1).count_since(self.get_frame())).get_start_ns(), outbox);
        }
    }

    /// A starting computer also asks the sensors and actuators, which keep the time if all computers restart.
    pub fn iter_witnesses(&self) -> impl Iterator<Item = Process> + use<> {
        let (process, synchronized) = (self.process, self.synchronized);
        let is_sensor = self.is_sensor();
        let asks_computers =
            !is_sensor || self.round.as_ref().is_some_and(|round| round.attempt_count > SENSOR_ATTEMPTS);
        Process::iter_onboard().filter(move |&witness| match witness {
            _ if witness == process => false,
            _ if witness.is_computer() => asks_computers,
            Process::SURFACES => process.is_computer() || is_sensor,
            _ => process.is_computer() && !synchronized,
        })
    }

    pub fn handle_reply(&mut self, witness: Process, nonce: u64, reading_ns: i64, synchronized: bool) {
        let (now_ns, frame_time_ns, timeout_ns) = (self.get_now_ns(), self.get_frame_time_ns(), self.get_timeout_ns());
        let probed_ns = (nonce ^ self.nonce_mask) as i64;
        let is_valid = self.iter_witnesses().any(|known| known == witness)
            && (0..MAX_FRAME_TIME_NS).contains(&reading_ns)
            && (now_ns - MAX_ROUND_TRIP_NS..=now_ns).contains(&probed_ns);
        if let Some(round) = self.round.as_mut().filter(|round| is_valid && probed_ns >= round.started_ns) {
            let lower_ns = reading_ns - frame_time_ns;
            let upper_ns = lower_ns + now_ns - probed_ns;
            round.readings.retain(|(reading, _)| reading.witness != witness);
            round.readings.push((Reading { witness, lower_ns, upper_ns, synchronized }, now_ns));
            round.evaluation_ns.get_or_insert(now_ns + timeout_ns);
        }
    }

    fn get_timeout_ns(&self) -> i64 {
        (2 * (MILLISECOND_NS + self.round_trip_ns)).min(FRAME_NS / 2)
    }

    /// Completes or starts a round. Returns the nonce with which to probe the witnesses, if they are to be probed.
    pub fn poll_round(&mut self, outbox: &mut Outbox) -> Option<u64> {
        let now_ns = self.get_now_ns();
        if self.round.is_some()
            && let Some(bounds) = self.evaluate_round()
        {
            let max_ns = if self.is_sensor() { bounds.lower_ns + MAX_SENSOR_LEAD_NS } else { i64::MAX };
            self.apply_correction(bounds.compute_correction_ns(self.round_trip_ns).min(max_ns), outbox);
        }
        if now_ns < self.timer_ns {
            return None;
        }
        let timeout_ns = self.get_timeout_ns();
        let round = self.round.get_or_insert_with(|| Round { started_ns: now_ns, ..Round::default() });
        self.timer_ns = now_ns + ((2 * timeout_ns) << round.attempt_count.min(8)).min(MAX_ROUND_TRIP_NS);
        round.attempt_count = round.attempt_count.saturating_add(1);
        Some(now_ns as u64 ^ self.nonce_mask)
    }

    /// Returns the bounds on the correction, once the round's readings suffice.
    fn evaluate_round(&mut self) -> Option<Bounds> {
        let (now_ns, witness_count) = (self.get_now_ns(), self.iter_witnesses().count());
        let is_sensor = self.is_sensor();
        let round = self.round.as_mut()?;
        // A witness may have corrected its clock since an older reading.
        round.readings.retain(|(_, received_ns)| now_ns - *received_ns <= FRAME_NS);
        let is_reference = |reading: &Reading| reading.witness == Process::SURFACES && reading.synchronized;
        let reference = round.readings.iter().map(|&(reading, _)| reading).find(is_reference);
        if is_sensor && let Some(reading) = reference {
            let (width_ns, typical_ns) = (reading.upper_ns - reading.lower_ns, self.round_trip_ns);
            self.round_trip_ns = width_ns.min(typical_ns + MILLISECOND_NS).min(FRAME_NS / 2);
            // A reading that a stall has widened could set the clock late by the whole stall.
            let is_precise = width_ns <= 2 * (MILLISECOND_NS + typical_ns);
            self.timer_ns = self.timer_ns.min(now_ns + MILLISECOND_NS);
            round.readings.clear();
            round.evaluation_ns = None;
            return is_precise.then(|| Bounds::from_cluster(&mut [reading]));
        }
        round
            .evaluation_ns
            .take_if(|evaluation_ns| now_ns >= *evaluation_ns || round.readings.len() == witness_count)?;
        let attempt_count = round.attempt_count;
        let mut readings: Readings = round.readings.iter().map(|&(reading, _)| reading).collect();
        // The shortest round trip may be a liar's, and the longest a paused peer's.
        readings.sort_by_key(|reading| reading.upper_ns - reading.lower_ns);
        let second = readings.get(1)?;
        let sample_ns = (second.upper_ns - second.lower_ns).min(FRAME_NS / 2);
        let smoothed_ns = if self.synchronized { (3 * self.round_trip_ns + sample_ns) / 4 } else { sample_ns };
        self.round_trip_ns = sample_ns.min(smoothed_ns);

        if !self.process.is_computer() {
            // A pause widens the readings at one end. That would set a new clock ahead (P4), and a sensor's late.
            if (is_sensor || !self.synchronized) && !round.is_retry && sample_ns > WIDE_READING_NS {
                *round = Round { started_ns: now_ns, is_retry: true, attempt_count, ..Round::default() };
                self.timer_ns = now_ns;
                return None;
            }
            // P4: after a cold start two computers can share a wrong time, and a sensor would then sample early.
            let min_size = if is_sensor { 3 } else { 2 };
            return convergence::follow_majority(&readings, min_size).filter(|_| readings.len() >= 3);
        }
        readings.push(Reading { witness: self.process, lower_ns: 0, upper_ns: 0, synchronized: self.synchronized });
        // A liar that echoes each prober's time makes a pair with every clock, so a pair counts only as a majority.
        let min_size = if readings.iter().filter(|reading| reading.is_authority()).count() > 3 { 3 } else { 2 };
        convergence::follow_majority(&readings, min_size).or_else(|| {
            // One attempt can miss the majority through loss alone.
            let may_leave_own_time = attempt_count >= if self.synchronized { COLD_START_ATTEMPTS } else { 2 };
            let may_use_median = attempt_count >= COLD_START_ATTEMPTS;
            convergence::choose_first_time(&readings, may_use_median).filter(|_| may_leave_own_time)
        })
    }

    fn apply_correction(&mut self, correction_ns: i64, outbox: &mut Outbox) {
        if self.synchronized && (-5 * FRAME_NS..-CLUSTER_RADIUS_NS).contains(&correction_ns) {
            self.rewound_frame = Frame::from_time_ns(self.get_frame_time_ns() + 2 * MILLISECOND_NS);
        }
        self.offset_ns += correction_ns;
        self.has_moved |= correction_ns != 0 || !self.synchronized;
        outbox.record_event(Event::Clock { frame_time_ns: self.get_frame_time_ns() });
        if correction_ns.abs() > CLUSTER_RADIUS_NS && self.synchronized {
            self.has_jumped = true;
            (self.next_hint_ns, self.hint_interval_ns) = (self.get_now_ns(), MIN_HINT_INTERVAL_NS);
            outbox.record_event(Event::Note { frame: self.get_frame(), note: Note::ClockJump });
        }
        // The interval settles where drift amounts to about the error of one reading.
        let is_large = correction_ns.abs() > self.round_trip_ns + MILLISECOND_NS / 10;
        self.interval_ns =
            if is_large { self.interval_ns / 4 } else { self.interval_ns * if correction_ns == 0 { 4 } else { 2 } };
        self.interval_ns = self.interval_ns.clamp(MIN_INTERVAL_NS, MAX_INTERVAL_NS);
        // Processes that start together would otherwise have all their rounds in one frame, for milliseconds of CPU time.
        let jitter_ns = (self.nonce_mask % (self.interval_ns as u64 / 8)) as i64;
        let next_frame = Frame::from_time_ns(self.get_frame_time_ns() + self.interval_ns - jitter_ns);
        self.timer_ns = self.convert_frame_time(next_frame.get_start_ns() + ROUND_OFFSET_NS);
        (self.synchronized, self.unverified_ns, self.has_stepped_back, self.round) = (true, None, false, None);
    }
}
