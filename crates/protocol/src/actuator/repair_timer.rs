//! When `surfaces` asks for repair.
//!
//! This is the only retransmission timer of the frame path. `surfaces` alone knows whether a loss mattered, so a
//! loss that the 2-of-3 vote masks costs nothing, and no other process wakes for a timer in a normal frame.
//!
//! Between machines, a late frame usually means a busy machine, and a round costs more datagrams than a first attempt.
//! Early repairs then make every frame late for good. So on a slow path the timeout grows with the delay, a round that
//! can't finish is left out, and repairs become rare if they don't help or if first attempts are often late
//! (journal/separate-machines.md).

use gerrow_record::{FRAME_NS, Frame};

use crate::MILLISECOND_NS;
use crate::channel::FALLBACK_ROUND;
use crate::message::Status;

const MIN_MARGIN_NS: i64 = MILLISECOND_NS / 2;
/// Leaves time for a repair even if a lying controller inflates the measured delay.
const MAX_FIRST_TIMEOUT_NS: i64 = 7 * MILLISECOND_NS;
const MIN_ROUND_NS: i64 = MILLISECOND_NS;
const MAX_ROUND_NS: i64 = 5 * MILLISECOND_NS / 2;
const MAX_REDUNDANT_FRAMES: u64 = 256;

/// A path is slow if the round trip to the computers is longer.
const SLOW_ROUND_TRIP_NS: i64 = MILLISECOND_NS;
const MAX_SLOW_FIRST_TIMEOUT_NS: i64 = 12 * MILLISECOND_NS;
const MAX_SLOW_ROUND_NS: i64 = 4 * MILLISECOND_NS;
/// After this many frames without an output, or twice as many on a fast path, only one in this many is repaired.
const BACKOFF_FRAMES: u64 = 4;
/// On a congested path that still gives outputs, only one frame in this many is repaired, which serves a rare loss.
const CONGESTION_BACKOFF_FRAMES: u64 = 64;
/// In each frame, so that a path that has become longer counts as congested for only about 10 s.
const MIN_DELAY_RISE_NS: i64 = 10_000;

#[derive(Clone, Debug, Hash)]
pub struct RepairTimer {
    /// The smoothed delay of first attempts and its mean deviation, as in TCP's retransmission timer.
    mean_delay_ns: i64,
    deviation_ns: i64,
    /// The shortest delay lately, which is that of empty queues.
    min_delay_ns: i64,
    observed_frame: Frame,
    /// Of clock probes. Unlike the delay of first attempts, it is known while no frame succeeds.
    round_trip_ns: i64,
    /// The latest frame with a repair, its number of rounds so far, and the offset of its next round.
    frame: Frame,
    round: u8,
    next_offset_ns: i64,
    redundant_through: Frame,
    redundant_frame_count: u64,
    /// The latest channel that an applied certificate lacked.
    absent_channel: u8,
    reserve_channel: u8,
}

impl RepairTimer {
    pub fn new() -> Self {
        Self {
            mean_delay_ns: MILLISECOND_NS,
            deviation_ns: MILLISECOND_NS / 2,
            min_delay_ns: FRAME_NS,
            observed_frame: Frame(0),
            round_trip_ns: 0,
            frame: Frame(0),
            round: 0,
            next_offset_ns: 0,
            redundant_through: Frame(0),
            redundant_frame_count: 0,
            absent_channel: Status::INITIAL_RESERVE_CHANNEL,
            reserve_channel: Status::INITIAL_RESERVE_CHANNEL,
        }
    }

    pub fn observe_first_attempt(&mut self, frame: Frame, delay_ns: i64) {
        if std::mem::replace(&mut self.observed_frame, frame) == frame {
            return;
        }
        let error_ns = delay_ns.min(self.get_max_timeout_ns()) - self.mean_delay_ns;
        self.min_delay_ns = delay_ns.min(self.min_delay_ns + MIN_DELAY_RISE_NS);
        self.mean_delay_ns += error_ns / 16;
        self.deviation_ns += (error_ns.abs() - self.deviation_ns) / 16;
    }

    pub fn observe_certificate(&mut self, absent_channel: Option<usize>) {
        self.absent_channel = absent_channel.map_or(self.absent_channel, |channel| channel as u8);
    }

    pub fn set_round_trip(&mut self, round_trip_ns: i64) {
        self.round_trip_ns = round_trip_ns;
    }

    fn is_path_slow(&self) -> bool {
        self.round_trip_ns > SLOW_ROUND_TRIP_NS
    }

    /// Returns the delay that few first attempts exceed.
    fn estimate_max_delay_ns(&self) -> i64 {
        self.mean_delay_ns + (4 * self.deviation_ns).max(MIN_MARGIN_NS)
    }

    /// Returns whether queues, and not the path's length, often delay first attempts beyond the latest timeout. If the
    /// previous frame's never arrived, the cause may be a fault, which only repairs can mask.
    fn is_congested(&self, frame: Frame) -> bool {
        self.is_path_slow()
            && frame <= self.observed_frame + 1
            && self.estimate_max_delay_ns() > MAX_SLOW_FIRST_TIMEOUT_NS.max(2 * self.min_delay_ns)
    }

    fn get_max_timeout_ns(&self) -> i64 {
        if self.is_path_slow() { MAX_SLOW_FIRST_TIMEOUT_NS } else { MAX_FIRST_TIMEOUT_NS }
    }

    /// Returns the time that a round is given to succeed, which is 0 on a fast path.
    fn get_round_delay_ns(&self) -> i64 {
        if self.is_path_slow() { self.mean_delay_ns.max(self.round_trip_ns).min(MAX_SLOW_ROUND_NS) } else { 0 }
    }

    /// Returns whether a round that starts `offset_ns` into `frame` is worth its datagrams.
    pub fn admits_round(&self, frame: Frame, offset_ns: i64, last_applied: Frame) -> bool {
        let is_failing = frame > last_applied + if self.is_path_slow() { BACKOFF_FRAMES } else { 2 * BACKOFF_FRAMES };
        let gap_frames = match (is_failing, self.is_congested(frame)) {
            (true, _) => BACKOFF_FRAMES,
            (false, true) => CONGESTION_BACKOFF_FRAMES,
            (false, false) => 0,
        };
        let is_backing_off = (self.frame + 1..self.frame + gap_frames).contains(&frame);
        !is_backing_off && offset_ns + self.get_round_delay_ns() < FRAME_NS
    }

    pub fn get_round(&self, frame: Frame) -> u8 {
        if self.frame == frame { self.round } else { 0 }
    }

    pub fn get_redundant_through(&self) -> Frame {
        self.redundant_through
    }

    pub fn get_reserve_channel(&self) -> u8 {
        self.reserve_channel
    }

    /// Returns the offset into `frame` at which its next round starts.
    pub fn get_timeout_ns(&self, frame: Frame) -> i64 {
        if self.frame == frame {
            return self.next_offset_ns;
        }
        self.estimate_max_delay_ns().max(3 * self.get_round_delay_ns()).min(self.get_max_timeout_ns())
    }

    pub fn start_round(&mut self, frame: Frame, offset_ns: i64) {
        if self.frame != frame {
            self.adjust_redundancy(frame);
            (self.frame, self.round) = (frame, 0);
        }
        self.round = self.round.saturating_add(1);
        let backoff_ns = i64::from(self.round - 1) * MIN_ROUND_NS / 2;
        let interval_ns = (MIN_ROUND_NS + backoff_ns).min(MAX_ROUND_NS);
        self.next_offset_ns = offset_ns + interval_ns.max(self.get_round_delay_ns());
        if self.is_path_slow() && self.next_offset_ns + self.get_round_delay_ns() >= FRAME_NS {
            // The last round must also defeat a dead or lying sensor.
            self.round = self.round.max(FALLBACK_ROUND);
        }
    }

    /// Repairs in consecutive frames point to a fault and not to loss, so first attempts then use every path, for
    /// twice as long each time that the fault is still there afterwards. The channel that the last repair did without
    /// becomes the reserve, so if that one is at fault, the ordinary paths suffice afterwards.
    fn adjust_redundancy(&mut self, frame: Frame) {
        let gap_frames = if self.is_path_slow() { BACKOFF_FRAMES } else { 1 };
        if frame > self.frame.max(self.redundant_through) + gap_frames || frame < self.frame {
            (self.redundant_frame_count, self.redundant_through) = (0, Frame(0));
        } else if frame > self.redundant_through {
            self.redundant_frame_count = (2 * self.redundant_frame_count).clamp(8, MAX_REDUNDANT_FRAMES);
            self.redundant_through = frame + self.redundant_frame_count;
            // On a slow path the repairs that two channels need would often fail, so every path stays in use.
            if !self.is_path_slow() {
                self.reserve_channel = self.absent_channel;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_timer(delay_us: i64) -> RepairTimer {
        let mut timer = RepairTimer::new();
        timer.set_round_trip(delay_us * 1000 * 2 / 3);
        (1..200).for_each(|frame| timer.observe_first_attempt(Frame(frame), delay_us * 1000));
        timer
    }

    /// Returns the offset in milliseconds and the number of each round of a frame that gets no record.
    fn list_rounds(timer: &mut RepairTimer, frame: Frame, last_applied: Frame) -> Vec<(i64, u8)> {
        let start_round = || {
            let offset_ns = timer.get_timeout_ns(frame);
            timer.admits_round(frame, offset_ns, last_applied).then(|| {
                timer.start_round(frame, offset_ns);
                (offset_ns / MILLISECOND_NS, timer.get_round(frame))
            })
        };
        std::iter::from_fn(start_round).collect()
    }

    #[test]
    fn slower_path_gets_later_and_fewer_rounds_that_reach_the_fallback() {
        let [fast, slow, overloaded] =
            [300, 3000, 9000].map(|delay_us| list_rounds(&mut create_timer(delay_us), Frame(200), Frame(199)));
        assert_eq!(fast[..3], [(0, 1), (1, 2), (3, 3)]);
        assert_eq!(slow, [(8, 1), (11, 2), (14, 3)]);
        assert_eq!(overloaded, [(12, FALLBACK_ROUND)]);
    }

    #[test]
    fn repairs_back_off_while_first_attempts_are_often_late() {
        let mut timer = create_timer(4000);
        let mut count_repairs = |frames: std::ops::Range<u64>, delays_ms: [i64; 2]| {
            let is_repaired = |&frame: &u64| {
                timer.observe_first_attempt(Frame(frame), delays_ms[frame as usize % 2] * MILLISECOND_NS);
                !list_rounds(&mut timer, Frame(frame), Frame(frame - 1)).is_empty()
            };
            frames.filter(is_repaired).skip_while(|frame| frame % 100 < 36).count()
        };
        assert_eq!(count_repairs(200..300, [4, 11]), 1);
        assert_eq!(count_repairs(300..400, [4, 4]), 64);
    }

    #[test]
    fn fault_on_a_congested_path_is_repaired_from_its_second_frame() {
        let mut timer = create_timer(4000);
        for frame in (200..240).map(Frame) {
            timer.observe_first_attempt(frame, [4, 11][frame.0 as usize % 2] * MILLISECOND_NS);
            list_rounds(&mut timer, frame, frame - 1);
        }
        let is_repaired = [240, 241, 242].map(|frame| !list_rounds(&mut timer, Frame(frame), Frame(239)).is_empty());
        assert_eq!(is_repaired, [false, true, true]);
    }

    #[test]
    fn repairs_back_off_while_frames_are_missed() {
        for (delay_us, expected_count) in [(300, 16), (9000, 13)] {
            let mut timer = create_timer(delay_us);
            let repaired = (200..240).filter(|&frame| !list_rounds(&mut timer, Frame(frame), Frame(199)).is_empty());
            assert_eq!(repaired.count(), expected_count);
        }
    }
}
