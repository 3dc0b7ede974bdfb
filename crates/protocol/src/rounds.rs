//! The frame path's only timer, and its only rule for overload.
//!
//! A stage's input is due a fixed number of hops after the frame boundary. A stage that lacks it then starts a *round*,
//! in which it asks for it, and further rounds at growing intervals. A loss that the vote masks therefore costs nothing.
//!
//! Requests add to the load that makes input late. So they fill a leaky bucket: the fuller it is, the later the rounds
//! start, and while it is full they ask nothing (journal/decisions/timing-layer.md). Nor do those of a process whose input is
//! [queued](crate::congestion).

use gerrow_record::{FRAME_NS, Frame};

use crate::config::MAX_HOP_DELAY_NS;
use crate::context::Context;

const MAX_ROUND_INTERVAL_NS: i64 = FRAME_NS / 10;
/// In requests. With the leak, this sustains one request in five frames.
const BUCKET_CAPACITY: i64 = 48;
/// Each frame takes this fraction of the level.
const LEAK_DIVISOR: i64 = 256;

#[derive(Clone, Debug, Default, Hash)]
pub struct LeakyBucket {
    /// In requests times [`LEAK_DIVISOR`], at `frame`.
    level: i64,
    frame: Frame,
}

impl LeakyBucket {
    const FULL_LEVEL: i64 = BUCKET_CAPACITY * LEAK_DIVISOR;

    fn compute_level(&self, frame: Frame) -> i64 {
        self.level - self.level * frame.0.abs_diff(self.frame.0).min(LEAK_DIVISOR as u64) as i64 / LEAK_DIVISOR
    }

    /// Adds `request_count` requests and returns true, if they fit.
    pub fn admit_requests(&mut self, request_count: i64, frame: Frame) -> bool {
        let level = self.compute_level(frame) + request_count * LEAK_DIVISOR;
        if level <= Self::FULL_LEVEL {
            *self = Self { level, frame };
        }
        level <= Self::FULL_LEVEL
    }
}

/// `HOP_COUNT` is the number of hops from the sensors to this stage.
#[derive(Clone, Debug, Default, Hash)]
pub struct RoundTimer<const HOP_COUNT: i64> {
    bucket: LeakyBucket,
    frame: Frame,
    round: u8,
    next_offset_ns: i64,
}

impl<const HOP_COUNT: i64> RoundTimer<HOP_COUNT> {
    /// Returns how many rounds `frame` has had.
    pub fn get_round(&self, frame: Frame) -> u8 {
        if self.frame == frame { self.round } else { 0 }
    }

    /// Returns the offset into `frame` at which its next round is due.
    pub fn compute_offset_ns(&self, frame: Frame, context: &Context) -> i64 {
        if self.frame == frame { self.next_offset_ns } else { HOP_COUNT * self.compute_hop_ns(frame, context) }
    }

    fn compute_hop_ns(&self, frame: Frame, context: &Context) -> i64 {
        let stated_ns = context.get_hop_delay_ns();
        stated_ns + (MAX_HOP_DELAY_NS - stated_ns) * self.bucket.compute_level(frame) / LeakyBucket::FULL_LEVEL
    }

    /// A stage that runs late has waited for its core. If the earlier stages wait likewise, their datagrams are still to
    /// come, and a request would only lengthen the queues (journal/decisions/overload.md). With three lanes a channel asks
    /// all the same: its request is small, and a stall of its own machine is the likelier cause.
    fn postpone_first_round(&mut self, frame: Frame, offset_ns: i64, context: &Context) {
        let lateness_ns = offset_ns - self.compute_offset_ns(frame, context);
        let may_postpone = HOP_COUNT > 1 || !context.get_topology().has_redundant_lanes();
        if self.frame != frame && lateness_ns > 0 && may_postpone {
            let max_delay_ns = (HOP_COUNT * context.get_hop_delay_ns()).min((FRAME_NS - offset_ns) / 3);
            (self.frame, self.round, self.next_offset_ns) = (frame, 0, offset_ns + max_delay_ns.min(4 * lateness_ns));
        }
    }

    /// Starts a round of `frame` if one is due, and asks to be polled for the next. Returns whether the caller is to
    /// send its request, which counts as `request_count`.
    pub fn poll_round(&mut self, frame: Frame, request_count: i64, context: &mut Context) -> bool {
        let offset_ns = context.get_clock().get_frame_time_ns() - frame.get_start_ns();
        self.postpone_first_round(frame, offset_ns, context);
        let is_due = context.wait_in_frame(frame, self.compute_offset_ns(frame, context));
        // The stated hop delay is an upper bound, so a request can still arrive in half of it.
        if !is_due || offset_ns + context.get_hop_delay_ns() / 2 >= FRAME_NS {
            return false;
        }
        let interval_ns = self.compute_hop_ns(frame, context) << self.get_round(frame).min(8);
        self.next_offset_ns = offset_ns + interval_ns.min(MAX_ROUND_INTERVAL_NS);
        (self.round, self.frame) = (self.get_round(frame).saturating_add(1), frame);
        context.wake_in_frame(frame, self.next_offset_ns);
        !context.is_congested() && self.bucket.admit_requests(request_count, frame)
    }
}
