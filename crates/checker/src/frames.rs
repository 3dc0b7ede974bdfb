//! P4: each frame is applied or marked missed, once and in order. P5: five missed frames enter the safe state.
//! The frame counts and the cause of each missed frame come from here too.

use std::ops::Range;

use gerrow_record::{FRAME_NS, Frame, Process, ProcessSet};

use crate::context::Context;
use crate::impairments::{Interval, Kind, Span, has_overlap};
use crate::report::{MAX_LIST_LENGTH, MissedRun};
use crate::{MissCause, Promise};

const SAFE_STATE_MISS_COUNT: u64 = 5;
const FRAMES_PER_SECOND: u64 = 50;

/// The frames since the last applied one.
#[derive(Default)]
struct Outage {
    /// The first of the consecutive missed frames.
    first_missed: Option<Frame>,
    safe_since: Option<Frame>,
    /// `surfaces` restarted or went unrecorded, so it can be in the safe state without five missed frames.
    is_interrupted: bool,
}

#[derive(Default)]
pub struct Frames {
    /// The frames that the report counts: the `Window`, or else all from the first applied one.
    counted: Option<Range<Frame>>,
    has_window: bool,
    has_applied: bool,
    /// The first frame that has no outcome yet.
    next: Option<Frame>,
    /// Since the last outcome.
    has_gap: bool,
    has_restarted: bool,
    outage: Outage,
    /// Aligned time minus frame time, as of the last applied frame.
    offset_ns: i64,
}

impl Frames {
    /// Must be called before the window's first frame is judged.
    pub fn set_window(&mut self, context: &mut Context, frames: Range<Frame>) {
        if !std::mem::replace(&mut self.has_window, true) {
            self.counted = Some(frames);
            let report = &mut context.report;
            (report.frames, report.frame_latency_us, report.missed_runs, report.timeline) = <_>::default();
        }
    }

    pub fn is_counted(&self, frame: Frame) -> bool {
        self.counted.as_ref().is_some_and(|counted| counted.contains(&frame))
    }

    /// Returns the index of `frame`'s second in the report's timeline.
    pub fn get_second(&self, frame: Frame) -> u64 {
        frame.count_since(self.counted.as_ref().map_or(frame, |counted| counted.start)) / FRAMES_PER_SECOND
    }

    /// Returns the last frame that has an outcome, which locates a violation that has no frame of its own.
    pub fn get_last_frame(&self) -> Frame {
        self.next.unwrap_or_default() - 1
    }

    pub fn mark_gap(&mut self) {
        (self.has_gap, self.outage.is_interrupted) = (true, true);
    }

    pub fn mark_restart(&mut self) {
        (self.has_restarted, self.outage.is_interrupted) = (true, true);
    }

    pub fn may_be_in_safe_state(&self) -> bool {
        self.outage.safe_since.is_some() || self.outage.is_interrupted
    }

    pub fn judge_applied(&mut self, context: &mut Context, frame: Frame, offset_us: u32, aligned_ns: i64) {
        self.counted.get_or_insert(frame..Frame(u64::MAX));
        self.has_applied = true;
        self.offset_ns = aligned_ns.saturating_sub(frame.get_start_ns()).saturating_sub(i64::from(offset_us) * 1000);
        let fresh = self.advance_over(context, frame..frame + 1, "applied", aligned_ns);
        self.end_outage(context, frame);
        if self.count_frames(&fresh) > 0 {
            context.report.frames.applied += 1;
            context.report.frame_latency_us.record_value(offset_us.into());
        }
    }

    pub fn judge_missed(&mut self, context: &mut Context, frames: Range<Frame>, aligned_ns: i64) {
        let fresh = self.advance_over(context, frames, "marked missed", aligned_ns);
        let first_missed = *self.outage.first_missed.get_or_insert(fresh.start);
        let run_length = self.count_frames(&(first_missed..fresh.end));
        context.report.frames.longest_missed_run = context.report.frames.longest_missed_run.max(run_length);
        let Range { mut start, end } = self.clip_frames(&fresh);
        while start < end {
            let segment_end = self.find_segment_end(context, start..end);
            self.add_missed(context, start..segment_end, self.find_cause(context, start));
            start = segment_end;
        }
    }

    pub fn judge_safe_state_entry(&mut self, context: &mut Context, frame: Frame) {
        // The missed frames may be recorded after the entry, so they are counted from the last applied frame.
        let Some(first_missed) = self.outage.first_missed.or(self.next).filter(|_| !self.may_be_in_safe_state()) else {
            self.outage.safe_since.get_or_insert(frame);
            return;
        };
        self.outage.safe_since = Some(frame);
        let miss_count = frame.count_since(first_missed);
        let span = self.get_span(first_missed..frame + 1);
        let was_running = context.are_faults_recorded()
            && !context.impairments.find_impaired(span.clone()).has_any(Process::SURFACES)
            && context.impairments.sum_stalls_ns(span) == 0;
        if miss_count < SAFE_STATE_MISS_COUNT || miss_count > SAFE_STATE_MISS_COUNT && was_running {
            let detail = format!("the safe state was entered after {miss_count} missed frames; expected 5");
            context.add_violation(Promise::P5, frame, detail);
        }
    }

    pub fn judge_remainder(&mut self, context: &mut Context) {
        let next = self.next.unwrap_or_default();
        // The frame after the last recorded one may not have begun.
        self.judge_outage_length(context, next - 1);
        context.report.frames.safe_state += self.outage.safe_since.map_or(0, |since| self.count_frames(&(since..next)));
        if let Some(window) = self.counted.clone().filter(|_| self.has_window) {
            let tail = next.max(window.start)..window.end;
            if self.has_gap || self.count_frames(&tail) > 1 {
                self.skip_frames(context, tail);
            }
        }
        let counts = &mut context.report.frames;
        counts.total = counts.applied.saturating_add(counts.missed).saturating_add(counts.unchecked);
        if !self.has_applied && counts.unchecked == 0 {
            context.add_violation(Promise::Record, next, "the record has no applied frame".to_owned());
        }
    }

    /// Gives `frames` their outcome. Returns those that had none.
    fn advance_over(&mut self, context: &mut Context, frames: Range<Frame>, verb: &str, time_ns: i64) -> Range<Frame> {
        let window_start = self.counted.as_ref().map(|counted| counted.start.min(frames.start));
        let next = self.next.or(window_start).unwrap_or(frames.start);
        let is_order_promised =
            || !self.has_restarted || context.impairments.are_clocks_bounded(Process::SURFACES, time_ns..=time_ns);
        if frames.start > next {
            self.skip_frames(context, next..frames.start);
        } else if frames.start < next && is_order_promised() {
            let detail = format!("the frame was {verb} when frame {} already had its outcome", next - 1);
            context.add_violation(Promise::P4, frames.start, detail);
        }
        self.next = Some(next.max(frames.end));
        self.has_gap = false;
        self.has_restarted &= frames.end <= next;
        frames.start.max(next)..frames.end.max(next)
    }

    fn skip_frames(&mut self, context: &mut Context, frames: Range<Frame>) {
        self.outage.first_missed = None;
        self.outage.is_interrupted = true;
        if self.has_gap {
            context.report.frames.unchecked += self.count_frames(&frames);
        } else if self.has_applied && !frames.is_empty() {
            let detail = format!("frames {} to {} are neither applied nor marked missed", frames.start, frames.end - 1);
            context.add_violation(Promise::P4, frames.start, detail);
        }
    }

    fn end_outage(&mut self, context: &mut Context, frame: Frame) {
        self.judge_outage_length(context, frame);
        let outage = std::mem::take(&mut self.outage);
        context.report.frames.safe_state += outage.safe_since.map_or(0, |since| self.count_frames(&(since..frame)));
    }

    fn judge_outage_length(&self, context: &mut Context, frame: Frame) {
        let miss_count = self.outage.first_missed.map_or(0, |first| frame.count_since(first));
        if miss_count >= SAFE_STATE_MISS_COUNT && !self.may_be_in_safe_state() {
            let detail = format!("{miss_count} consecutive frames were missed without entering the safe state");
            context.add_violation(Promise::P5, frame, detail);
        }
    }

    fn clip_frames(&self, frames: &Range<Frame>) -> Range<Frame> {
        let counted = self.counted.clone().unwrap_or_default();
        frames.start.max(counted.start)..frames.end.min(counted.end)
    }

    fn count_frames(&self, frames: &Range<Frame>) -> u64 {
        let clipped = self.clip_frames(frames);
        clipped.end.count_since(clipped.start)
    }

    fn get_span(&self, frames: Range<Frame>) -> Span {
        let get_time_ns = |frame: Frame| frame.get_start_ns().saturating_add(self.offset_ns);
        get_time_ns(frames.start)..=get_time_ns(frames.end).saturating_sub(1)
    }

    /// Returns the end of a prefix of `frames` that has one cause. A run can be days long, so where nothing is
    /// impaired it is not attributed frame by frame.
    fn find_segment_end(&self, context: &Context, frames: Range<Frame>) -> Frame {
        let span = self.get_span(frames.clone());
        let intervals = context.impairments.iter_intervals(span.clone());
        let edges_ns = intervals
            .flat_map(|interval| [interval.get_affected_span(), get_down_span(interval)])
            .chain(context.impairments.iter_stalls(span).cloned())
            .flat_map(|span| [*span.start(), *span.end()]);
        let edges = edges_ns.map(|time_ns| Frame::from_time_ns(time_ns.saturating_sub(self.offset_ns)));
        let candidates = edges.flat_map(|frame| [frame, frame + 1]).filter(|&frame| frame > frames.start);
        candidates.fold(frames.end, Frame::min)
    }

    fn find_cause(&self, context: &Context, frame: Frame) -> MissCause {
        let span = self.get_span(frame..frame + 1);
        let intervals = context.impairments.iter_intervals(span.clone());
        let mut faults = intervals.filter(|interval| !matches!(interval.kind, Kind::SlowSync | Kind::Unrecorded));
        let is_down = |fault: &&Interval| fault.kind != Kind::Degradation && has_overlap(&get_down_span(fault), &span);
        let down: ProcessSet = faults.clone().filter(is_down).map(|fault| fault.process).collect();
        if !down.leaves_frame_path() {
            MissCause::Unavoidable
        } else if context.impairments.iter_stalls(span).next().is_some() {
            MissCause::HostStall
        } else if faults.next().is_some() {
            MissCause::DuringFault
        } else {
            MissCause::Other
        }
    }

    fn add_missed(&self, context: &mut Context, frames: Range<Frame>, cause: MissCause) {
        let (report, count) = (&mut context.report, frames.end.count_since(frames.start));
        report.frames.missed += count;
        *match cause {
            MissCause::Unavoidable => &mut report.frames.missed_unavoidable,
            MissCause::HostStall => &mut report.frames.missed_host_stall,
            MissCause::DuringFault => &mut report.frames.missed_during_fault,
            MissCause::Other => &mut report.frames.missed_other,
        } += count;
        report.update_second(self.get_second(frames.start), |second| *second.missed.entry(cause).or_default() += count);
        let is_continued = |run: &&mut MissedRun| run.cause == cause && run.frame + run.count == frames.start;
        if let Some(run) = report.missed_runs.last_mut().filter(is_continued) {
            run.count += count;
        } else if report.missed_runs.len() < MAX_LIST_LENGTH {
            report.missed_runs.push(MissedRun { frame: frames.start, aircraft: context.aircraft, count, cause });
        }
    }
}

/// Returns when a fault leaves its process unable to work. A restarted `surfaces` must skip two frames.
fn get_down_span(fault: &Interval) -> Span {
    let is_boot_skipped = fault.kind == Kind::Kill && fault.process == Process::SURFACES;
    fault.start_ns..=fault.end_ns.saturating_add(if is_boot_skipped { FRAME_NS } else { 0 })
}
