//! When `surfaces` asks for repair.
//!
//! This is the only retransmission timer of the frame path. `surfaces` alone knows whether a loss mattered, so a
//! loss that the 2-of-3 vote masks costs nothing, and no other process wakes for a timer in a normal frame.

use gerrow_record::Frame;

use crate::MILLISECOND_NS;

const MIN_MARGIN_NS: i64 = MILLISECOND_NS / 2;
/// Leaves time for a repair even if a lying controller inflates the measured delay.
const MAX_FIRST_TIMEOUT_NS: i64 = 7 * MILLISECOND_NS;
const MIN_ROUND_NS: i64 = MILLISECOND_NS;
const MAX_ROUND_NS: i64 = 5 * MILLISECOND_NS / 2;
const MAX_REDUNDANT_FRAMES: u64 = 256;

#[derive(Clone, Debug, Hash)]
pub struct RepairTimer {
    /// The smoothed delay of first attempts and its mean deviation, as in TCP's retransmission timer.
    mean_delay_ns: i64,
    deviation_ns: i64,
    /// The latest frame with a repair, its number of rounds so far, and the offset of its next round.
    frame: Frame,
    round: u8,
    next_offset_ns: i64,
    redundant_through: Frame,
    redundant_frame_count: u64,
}

impl RepairTimer {
    pub fn new() -> Self {
        Self {
            mean_delay_ns: MILLISECOND_NS,
            deviation_ns: MILLISECOND_NS / 2,
            frame: Frame(0),
            round: 0,
            next_offset_ns: 0,
            redundant_through: Frame(0),
            redundant_frame_count: 0,
        }
    }

    pub fn observe_first_attempt(&mut self, delay_ns: i64) {
        let error_ns = delay_ns.min(MAX_FIRST_TIMEOUT_NS) - self.mean_delay_ns;
        self.mean_delay_ns += error_ns / 16;
        self.deviation_ns += (error_ns.abs() - self.deviation_ns) / 16;
    }

    pub fn get_round(&self, frame: Frame) -> u8 {
        if self.frame == frame { self.round } else { 0 }
    }

    pub fn get_redundant_through(&self) -> Frame {
        self.redundant_through
    }

    /// Returns the offset into `frame` at which its next round starts.
    pub fn get_timeout_ns(&self, frame: Frame) -> i64 {
        if self.frame == frame {
            return self.next_offset_ns;
        }
        (self.mean_delay_ns + (4 * self.deviation_ns).max(MIN_MARGIN_NS)).min(MAX_FIRST_TIMEOUT_NS)
    }

    pub fn start_round(&mut self, frame: Frame, offset_ns: i64, round_trip_ns: i64) {
        if self.frame != frame {
            self.adjust_redundancy(frame);
            (self.frame, self.round) = (frame, 0);
        }
        self.round = self.round.saturating_add(1);
        // Later rounds are further apart, so that repairs don't overload a machine that is already late.
        let backoff_ns = i64::from(self.round - 1) * MIN_ROUND_NS / 2;
        self.next_offset_ns = offset_ns + (round_trip_ns.max(MIN_ROUND_NS) + backoff_ns).min(MAX_ROUND_NS);
    }

    /// Repairs in consecutive frames point to a fault and not to loss, so first attempts then use every path, for
    /// twice as long each time that the fault is still there afterwards.
    fn adjust_redundancy(&mut self, frame: Frame) {
        if frame > self.frame.max(self.redundant_through) + 1 || frame < self.frame {
            (self.redundant_frame_count, self.redundant_through) = (0, Frame(0));
        } else if frame > self.redundant_through {
            self.redundant_frame_count = (2 * self.redundant_frame_count).clamp(8, MAX_REDUNDANT_FRAMES);
            self.redundant_through = frame + self.redundant_frame_count;
        }
    }
}
