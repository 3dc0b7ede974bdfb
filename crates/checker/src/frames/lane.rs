//! P4: a lane applies each frame or marks it missed, once and in order.

use std::ops::Range;

use gerrow_record::{Frame, Process};

use crate::Promise;
use crate::context::Context;
use crate::impairments::SECOND_NS;

#[derive(Clone)]
pub struct Lane {
    process: Process,
    /// The first frame that has no outcome yet.
    next: Option<Frame>,
    /// The first frame that needs an outcome, if the lane has recorded none.
    first_due: Option<Frame>,
    /// The frame in which the surface first fenced its current boot.
    fence_frame: Option<Frame>,
    /// Since the last outcome.
    has_gap: bool,
    has_restarted: bool,
    /// The last frame that the surface must have known at its start, until a lane that knows its own frames has reached it.
    surface_base: Option<Frame>,
    /// Where it last started.
    host: Option<u32>,
    /// Of its last move, and of the last move before its last start.
    slot_version: u64,
    started_slot_version: u64,
    /// It has applied no output since it last started.
    is_recovering: bool,
}

impl Lane {
    pub fn new(process: Process) -> Self {
        Self {
            process,
            next: None,
            first_due: None,
            fence_frame: None,
            has_gap: false,
            has_restarted: false,
            surface_base: None,
            host: None,
            slot_version: 0,
            started_slot_version: 0,
            is_recovering: true,
        }
    }

    pub fn get_next_frame(&self) -> Option<Frame> {
        self.next
    }

    pub fn require_outcomes_from(&mut self, frame: Frame) {
        self.first_due = Some(frame);
    }

    pub fn mark_gap(&mut self) {
        self.has_gap = true;
    }

    pub fn mark_move(&mut self, slot_version: u64) {
        self.slot_version = self.slot_version.max(slot_version);
    }

    /// A lane resumes marking where its host's flight record ends, and that record does not move with it.
    pub fn mark_restart(&mut self, host: u32) {
        self.has_gap |= self.host.replace(host).is_some_and(|previous| previous != host);
        self.has_gap |= std::mem::replace(&mut self.started_slot_version, self.slot_version) < self.slot_version;
        (self.has_restarted, self.is_recovering, self.fence_frame) = (true, true, None);
    }

    pub fn mark_surface_start(&mut self, base: Frame) {
        self.surface_base = Some(base);
    }

    /// The lane's request has told the surface its last frame, unless it has lost its record.
    pub fn mark_fence(&mut self, frame: Frame) {
        self.surface_base.take_if(|_| !self.has_gap);
        self.fence_frame.get_or_insert(frame);
    }

    /// A lane without a record can't know what an earlier boot did up to the fence, or in the next frame with a clock that
    /// was ahead, and must not mark those frames.
    fn get_first_due(&self) -> Option<Frame> {
        Some(self.first_due?.max(self.fence_frame.map_or(Frame(0), |frame| frame + 2)))
    }

    pub fn is_recovering(&self) -> bool {
        self.is_recovering
    }

    pub fn judge_applied(&mut self, context: &mut Context, frame: Frame, time_ns: i64) {
        self.is_recovering = false;
        self.next = self.next.or(self.get_first_due().map(|first| first.min(frame)));
        self.judge_outcome(context, frame..frame + 1, "applied", time_ns);
        self.mark_fence(frame);
    }

    pub fn judge_missed(&mut self, context: &mut Context, frames: Range<Frame>, time_ns: i64) {
        self.judge_outcome(context, frames, "marked missed", time_ns);
    }

    fn judge_outcome(&mut self, context: &mut Context, frames: Range<Frame>, verb: &str, time_ns: i64) {
        // Only the lane's record and the running surface know the frames after that one.
        let is_forgotten =
            self.has_gap && self.has_restarted && self.surface_base.take().is_some_and(|base| base < frames.start);
        let next = self.next.filter(|_| !is_forgotten).unwrap_or(frames.start);
        self.judge_skipped(context, next..frames.start);
        if frames.start < next
            && (!self.has_restarted || context.impairments.are_clocks_bounded(self.process, time_ns..=time_ns))
        {
            let detail =
                format!("the frame was {verb} when frame {} already had its outcome at {}", next - 1, self.process);
            context.add_violation(Promise::P4, frames.start, detail);
        }
        self.next = Some(next.max(frames.end));
        self.has_gap = false;
        self.has_restarted &= frames.end <= next;
    }

    /// `end` is the end of the window, and `end_ns` that of the record. The window's last frame may not have ended.
    pub fn judge_remainder(&self, context: &mut Context, end: Frame, end_ns: i64) {
        // A suspension lasts until its host has stopped, and the hosts stop within a second of each other.
        let mut last_intervals = context.impairments.iter_intervals(end_ns.saturating_sub(SECOND_NS)..=end_ns);
        let is_suspended = last_intervals.any(|interval| interval.is_suspension() && interval.process == self.process);
        drop(last_intervals);
        if let Some(next) = self.next.or(self.get_first_due()).filter(|&next| next + 1 < end && !is_suspended)
            && !context.impairments.find_stopped(end_ns..=end_ns).has_any(self.process)
        {
            self.judge_skipped(context, next..end);
        }
    }

    fn judge_skipped(&self, context: &mut Context, frames: Range<Frame>) {
        if !self.has_gap && !frames.is_empty() {
            let (first, last, process) = (frames.start, frames.end - 1, self.process);
            let detail = format!("frames {first} to {last} are neither applied nor marked missed by {process}");
            context.add_violation(Promise::P4, first, detail);
        }
    }
}
