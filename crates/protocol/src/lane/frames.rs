//! P4: which frames a lane may still use. It applies a frame or marks it missed, never both, also across its restart.

use gerrow_record::{Epoch, Event, FRAME_NS, Frame, Process, Refusal};

use super::link::SurfaceLink;
use crate::SAFE_STATE_MISSED_FRAMES;
use crate::context::Context;
use crate::message::Message;

/// The previous boot may have acted in the boot frame, or in the next one if its clock was ahead.
const SKIPPED_FRAMES: u64 = 2;

/// At a cold start, clocks that were set from different witnesses need a few rounds to agree.
const COLD_START_FRAMES: u64 = 15;

/// The surface answers a request only once its memory is durable. This long after a floor, its next report will do.
const FLOOR_ANSWER_TIMEOUT_NS: i64 = 10 * FRAME_NS;

#[derive(Clone, Debug, Default, Hash)]
pub struct UsedFrames {
    /// Every frame up to this one is applied or marked missed. `None` if no flight record tells what an earlier boot did.
    marked_through: Option<Frame>,
    /// The first of the missed frames whose marks wait for a clock round.
    first_unrecorded: Option<Frame>,
    /// The first frame in which no earlier boot can have acted, by the clock after that many jumps.
    first_frame: Option<(Frame, u8)>,
    /// The last frame that can have been used when the surface had fenced the earlier boots.
    fenced_frame: Option<Frame>,
    is_started: bool,
    next_floor_ns: Option<i64>,
    /// The unanswered request to the surface that followed the last floor. Its report may raise the floor again.
    pub floor_request: Option<u64>,
    /// The epoch and the number of the latest report when that answer became overdue.
    overdue_report: Option<(Epoch, u64)>,
}

impl UsedFrames {
    pub fn new(marked_through: Option<Frame>) -> Self {
        Self { marked_through, ..Self::default() }
    }

    pub fn get_marked_through(&self) -> Frame {
        self.marked_through.unwrap_or_default()
    }

    pub fn is_started(&self) -> bool {
        self.is_started
    }

    /// Returns whether this call ends the start of the boot. `fence` has the frames of the lock and of the surface's
    /// clock, and is `None` until the surface has fenced the lane.
    pub fn poll_start(&mut self, fence: Option<(Frame, Frame)>, context: &mut Context) -> bool {
        let (frame, jump_count) = (context.get_frame(), context.get_clock().get_jump_count());
        self.first_frame.take_if(|(_, counted)| *counted != jump_count);
        let (first_frame, _) = *self.first_frame.get_or_insert((frame + SKIPPED_FRAMES, jump_count));
        let Some((lock_frame, surface_frame)) = fence.filter(|_| !self.is_started) else { return false };
        let fenced_frame = *self.fenced_frame.get_or_insert(lock_frame.max(surface_frame));
        let start_frame = if lock_frame == Frame(0) { first_frame + COLD_START_FRAMES } else { first_frame };
        self.is_started = context.wait_in_frame(start_frame.max(lock_frame).max(fenced_frame), 0)
            && context.get_clock().is_verified();
        if self.is_started {
            // An earlier boot can have marked the boot frame, and used any frame up to the fence.
            self.marked_through.get_or_insert(fenced_frame.max(first_frame - SKIPPED_FRAMES));
        }
        self.is_started
    }

    /// Returns whether the deadline of `frame` is known not to have passed.
    pub fn check_frame(&self, frame: Frame, context: &Context) -> Result<(), Refusal> {
        let clock = context.get_clock();
        if !self.is_started || !clock.is_verified() || self.floor_request.is_some() {
            Err(Refusal::Starting)
        } else if frame < clock.get_frame() || frame <= self.get_marked_through() || clock.is_prolonged(frame) {
            Err(Refusal::Late)
        } else if frame > clock.get_frame() || context.can_queue_hide_lead() {
            // If the sender's clock is right and this one is behind, the deadline may have passed.
            Err(Refusal::Early)
        } else {
            Ok(())
        }
    }

    pub fn mark_applied(&mut self, frame: Frame, context: &mut Context) {
        // Two channels are in this frame, so it has begun even if the clock is unverified.
        self.mark_missed_before(frame, context);
        self.record_missed_frames(context);
        self.marked_through = Some(frame);
    }

    /// Returns whether there was a frame to mark.
    ///
    /// During a pause the slot may have moved to a lane that has used those frames. So their marks are recorded only after
    /// the next clock round, which the computers answer only under the keys of the current slot.
    pub fn mark_missed_before(&mut self, frame: Frame, context: &mut Context) -> bool {
        let first = self.marked_through.map(|marked| marked + 1).filter(|&first| first < frame);
        if first.is_some() {
            (self.first_unrecorded, self.marked_through) = (self.first_unrecorded.or(first), Some(frame - 1));
        }
        if context.get_clock().get_certain_frame() == context.get_frame() {
            self.record_missed_frames(context);
        }
        first.is_some()
    }

    pub fn record_missed_frames(&mut self, context: &mut Context) {
        if let Some(first) = self.first_unrecorded.take() {
            let frame = self.get_marked_through() + 1;
            context.record_event(Event::Missed { frame: first, count: frame.count_since(first) });
        }
    }

    /// No frame number is used twice, and waiting for a clock that restarted far behind could take hours.
    pub fn raise_clock_floor(&mut self, known_frame: Frame, link: &mut SurfaceLink, context: &mut Context) {
        let last_used = self.get_marked_through().max(known_frame).max(self.fenced_frame.unwrap_or_default());
        if last_used <= context.get_frame() + SAFE_STATE_MISSED_FRAMES {
            let is_overdue =
                self.next_floor_ns.is_some_and(|due_ns| context.get_now_ns() >= due_ns + FLOOR_ANSWER_TIMEOUT_NS);
            let report = link.get_report().filter(|_| is_overdue && self.floor_request.is_some());
            let rank = report.map(|report| (report.epoch, report.number));
            self.overdue_report = rank.and(self.overdue_report.or(rank));
            let is_answered = |number: u64| link.get_grant().is_some_and(|grant| number <= grant.answered_number);
            self.floor_request.take_if(|number| is_answered(*number) || rank > self.overdue_report);
        } else if context.poll_interval(&mut self.next_floor_ns, FRAME_NS) {
            context.send_message(Process::COMPUTERS, &Message::ClockFloor { floor: last_used });
            (self.floor_request, self.overdue_report) = (Some(link.schedule_request()), None);
        }
    }
}
