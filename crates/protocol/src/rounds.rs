//! The frame path's only timer.
//!
//! A stage's input is due a fixed number of hops after the frame boundary. A stage that lacks it then starts a *round*,
//! in which it asks for it, and further rounds at growing intervals. A loss that the vote masks therefore costs nothing.
//!
//! There is one rule for overload, since rounds add to the load that makes input late: each round lengthens the hop
//! timeout by a quarter, and each frame shortens it by 1/128, down to the stated bound. Rounds thus settle at 3.5% of the
//! frames at most, until the timeout is so long that few fit a frame (journal/timing-layer.md).

use gerrow_record::{FRAME_NS, Frame};

use crate::config::MAX_HOP_DELAY_NS;
use crate::context::Context;

const MAX_ROUND_INTERVAL_NS: i64 = FRAME_NS / 8;
const DECAY_FRAMES: u64 = 128;

#[derive(Clone, Debug, Hash)]
pub struct RoundTimer {
    hop_count: i64,
    hop_timeout_ns: i64,
    frame: Frame,
    round: u8,
    next_offset_ns: i64,
}

impl RoundTimer {
    /// `hop_count` is the number of hops from the sensors to this stage.
    pub fn new(hop_count: i64) -> Self {
        Self { hop_count, hop_timeout_ns: 0, frame: Frame(0), round: 0, next_offset_ns: 0 }
    }

    /// Returns how many rounds `frame` has had.
    pub fn get_round(&self, frame: Frame) -> u8 {
        if self.frame == frame { self.round } else { 0 }
    }

    /// Returns the offset into `frame` at which its next round is due.
    pub fn compute_offset_ns(&self, frame: Frame, context: &Context) -> i64 {
        if self.frame == frame { self.next_offset_ns } else { self.hop_count * self.compute_timeout_ns(frame, context) }
    }

    fn compute_timeout_ns(&self, frame: Frame, context: &Context) -> i64 {
        let decay_ns =
            self.hop_timeout_ns * frame.count_since(self.frame).min(DECAY_FRAMES) as i64 / DECAY_FRAMES as i64;
        (self.hop_timeout_ns - decay_ns).max(context.get_hop_delay_ns())
    }

    /// Starts a round of `frame` and returns true if one is due. Asks to be polled for the next.
    pub fn poll_round(&mut self, frame: Frame, context: &mut Context) -> bool {
        let offset_ns = context.get_clock().get_frame_time_ns() - frame.get_start_ns();
        let is_due = context.wait_in_frame(frame, self.compute_offset_ns(frame, context));
        if !is_due || offset_ns + context.get_hop_delay_ns() >= FRAME_NS {
            return false;
        }
        let timeout_ns = self.compute_timeout_ns(frame, context);
        self.next_offset_ns = offset_ns + (timeout_ns << self.get_round(frame).min(8)).min(MAX_ROUND_INTERVAL_NS);
        self.hop_timeout_ns = (timeout_ns + timeout_ns / 4).min(MAX_HOP_DELAY_NS);
        (self.round, self.frame) = (self.get_round(frame).saturating_add(1), frame);
        context.wake_in_frame(frame, self.next_offset_ns);
        true
    }
}
