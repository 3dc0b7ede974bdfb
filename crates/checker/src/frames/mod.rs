//! Gives each frame of the aircraft one outcome: *applied* if it moved the surface, and otherwise *missed*. Where the
//! surface's record is absent, a majority of the lanes' devices stands for it, and a frame is *unchecked* if devices
//! whose record is absent too could complete one.

mod lane;
mod misses;
pub mod safe_state;
pub mod tally;

use std::collections::BTreeSet;
use std::ops::Range;

use gerrow_record::{Frame, GapCause, Process, ProcessSet};

use self::lane::Lane;
use self::misses::Activity;
pub use self::safe_state::SAFE_STATE_MISS_COUNT;
use self::safe_state::{Outage, SafeState};
use self::tally::{Movement, SurfaceMove, Tally};
use crate::context::Context;
use crate::evidence::Evidence;
use crate::impairments::Span;
use crate::moment::Moment;
use crate::report::MissedRun;
use crate::{Gap, Promise};

pub const FRAMES_PER_SECOND: u64 = 50;

#[derive(Clone)]
pub struct Frames {
    pub lanes: [Lane; 3],
    pub safe_state: SafeState,
    /// The unchecked frames since the last output.
    pub unchecked_runs: Vec<Range<Frame>>,
    /// The frames that the report counts: the `Window`, or else all from the first applied one.
    counted: Option<Range<Frame>>,
    has_window: bool,
    last_applied: Option<Frame>,
    /// The first frame that has no outcome yet.
    next: Option<Frame>,
    missed_run_length: u64,
    /// Aligned time minus frame time, as of the last applied frame.
    offset_ns: i64,
    /// The aligned time at which the report's time axis begins, if that is not the first counted frame.
    pub origin_ns: Option<i64>,
}

impl Frames {
    pub fn new() -> Self {
        Self {
            lanes: Process::LANES.map(Lane::new),
            safe_state: <_>::default(),
            unchecked_runs: Vec::new(),
            counted: None,
            has_window: false,
            last_applied: None,
            next: None,
            missed_run_length: 0,
            offset_ns: 0,
            origin_ns: None,
        }
    }

    /// Must be called before the window's first frame is judged.
    pub fn set_window(&mut self, context: &mut Context, frames: Range<Frame>) {
        if !std::mem::replace(&mut self.has_window, true) {
            self.lanes.iter_mut().for_each(|lane| lane.require_outcomes_from(frames.start));
            (self.counted, self.missed_run_length) = (Some(frames), 0);
            context.report.clear_frames();
        }
    }

    pub fn is_counted(&self, frame: Frame) -> bool {
        self.counted.as_ref().is_some_and(|counted| counted.contains(&frame))
    }

    /// Returns the index of `frame` on the report's time axis.
    pub fn get_frame_index(&self, frame: Frame) -> u64 {
        match self.origin_ns {
            Some(origin_ns) => {
                Frame::from_time_ns(self.get_span(frame..frame).start().saturating_sub(origin_ns).max(0)).0
            }
            None => frame.count_since(self.counted.as_ref().map_or(frame, |counted| counted.start)),
        }
    }

    /// Returns the index of `frame`'s second in the report's timeline.
    pub fn get_second(&self, frame: Frame) -> u64 {
        self.get_frame_index(frame) / FRAMES_PER_SECOND
    }

    /// Returns the last frame that has an outcome, which locates a violation that has no frame of its own.
    pub fn get_last_frame(&self) -> Frame {
        self.next.unwrap_or_default() - 1
    }

    /// Returns whether the surface must be safe before `frame`, and has not yet recorded the end of that.
    pub fn awaits_exit(&self, frame: Frame) -> bool {
        let (entry, exit) = self.safe_state.find_pending_frames();
        let timeout_frame = self.last_applied.map(|last| last + SAFE_STATE_MISS_COUNT + 1);
        exit.is_none() && entry.into_iter().chain(timeout_frame).any(|first| frame >= first)
    }

    /// Returns how the output of `tally` moved the surface, if it did.
    pub fn find_movement(&self, context: &Context, tally: &Tally) -> Option<Movement> {
        let arrival = tally.find_majority_arrival(context.topology.get_lane_majority());
        if let Some(SurfaceMove { stamp, .. }) = tally.surface_move {
            let moment = Moment { clock: None, aligned_ns: tally.aligned_ns, ..stamp.moment };
            let arrival = arrival.unwrap_or(Movement { moment, offset_ns: None, stamp: None });
            return Some(Movement { stamp: Some(stamp), ..arrival });
        }
        let (entry, exit) = self.safe_state.find_pending_frames();
        let is_safe = entry.zip(exit).is_some_and(|(entry, exit)| (entry..exit).contains(&tally.frame))
            || self.safe_state.is_in_recorded_epoch(tally.frame, tally.aligned_ns);
        arrival.filter(|_| !is_safe && !context.is_surface_recorded(tally.aligned_ns..=tally.aligned_ns))
    }

    /// Returns the first of `frames` that is in `unchecked_runs`, and its start.
    pub fn find_first_unchecked(&self, frames: Range<Frame>) -> Option<(Frame, Moment)> {
        let run = self.unchecked_runs.iter().find(|run| run.end > frames.start)?;
        let frame = Some(run.start.max(frames.start)).filter(|frame| frames.contains(frame))?;
        let aligned_ns = *self.get_span(frame..frame + 1).start();
        Some((frame, Moment::from_aligned_ns(aligned_ns)))
    }

    pub fn is_in_window(&self, aligned_ns: i64) -> bool {
        self.has_window && self.counted.as_ref().is_some_and(|window| window.contains(&self.get_frame_at(aligned_ns)))
    }

    pub fn get_frame_at(&self, aligned_ns: i64) -> Frame {
        Frame::from_time_ns(aligned_ns.saturating_sub(self.offset_ns))
    }

    pub fn get_span(&self, frames: Range<Frame>) -> Span {
        let get_time_ns = |frame: Frame| frame.get_start_ns().saturating_add(self.offset_ns);
        get_time_ns(frames.start)..=get_time_ns(frames.end).saturating_sub(1)
    }

    /// Counts the frame of `tally`, and the earlier frames that no lane applied. Returns the outage that `movement` ends.
    pub fn count_tally(
        &mut self,
        context: &mut Context,
        evidence: &Evidence,
        tally: &Tally,
        movement: Option<Movement>,
    ) -> Option<Outage> {
        let frame = tally.frame;
        let Some(movement @ Movement { offset_ns, .. }) = movement else {
            self.count_unapplied(context, evidence, frame + 1, Some(tally));
            return None;
        };
        self.counted.get_or_insert(frame..Frame(u64::MAX));
        self.offset_ns = movement.get_boundary_ns().saturating_sub(frame.get_start_ns());
        self.count_unapplied(context, evidence, frame, None);
        let outage = self.safe_state.judge_outage(context, self.get_missed_before(frame), movement);
        context.report.frames.safe_state +=
            outage.first_safe_frame.map_or(0, |first| self.count_checked_frames(first..frame));
        if self.next <= Some(frame) && self.is_counted(frame) {
            context.report.frames.applied += 1;
            let absent = tally.acceptances.iter().zip(context.get_device_recorders());
            let missed = absent.filter(|&(acceptance, &recorder)| {
                acceptance.is_none()
                    && !context.impairments.find_gaps(self.get_span(frame..frame + 1)).has_any(recorder)
            });
            context.report.frames.lane_missed += missed.count() as u64;
            if let Some(offset_ns) = offset_ns {
                context.report.frame_latency_us.record_value(offset_ns.max(0) as u64 / 1000);
            }
        }
        (self.next, self.last_applied, self.missed_run_length) = (self.next.max(Some(frame + 1)), Some(frame), 0);
        Some(outage)
    }

    /// Counts the frames that a majority of the lanes has passed, but not the `pending` one, which a slower lane has
    /// still applied. Returns the first frame without an outcome.
    pub fn count_marked(&mut self, context: &mut Context, evidence: &Evidence, pending: Option<Frame>) -> Frame {
        let mut next_frames = self.lanes.each_ref().map(Lane::get_next_frame);
        next_frames.sort_unstable();
        if let Some(end) = next_frames[next_frames.len() - context.topology.get_lane_majority()] {
            self.count_unapplied(context, evidence, pending.map_or(end, |pending| pending.min(end)), None);
        }
        self.next.unwrap_or_default()
    }

    /// `end_ns` is the time of the record's last event, and `surface_end` the last at which the surface must have run.
    pub fn judge_remainder(
        &mut self,
        context: &mut Context,
        evidence: &Evidence,
        end_ns: i64,
        surface_end: Option<Moment>,
        has_deleted_frames: bool,
    ) -> Outage {
        if let Some(window) = self.counted.clone().filter(|_| self.has_window) {
            let tail = self.next.unwrap_or_default().max(window.start)..window.end;
            let unrecorded = context.impairments.find_gaps(i64::MAX..=i64::MAX) & ProcessSet::LANES;
            let has_gap = unrecorded.count_members() as usize >= context.topology.get_lane_majority();
            if has_gap || self.get_frame_at(end_ns) + 1 >= window.end || self.count_frames(&tail) <= 1 {
                let lanes = &self.lanes[..context.topology.get_lanes().len()];
                lanes.iter().for_each(|lane| lane.judge_remainder(context, window.end, end_ns));
                if has_gap || self.get_frame_at(end_ns) > window.end || self.count_frames(&tail) > 1 {
                    self.count_unapplied(context, evidence, window.end, None);
                }
            } else {
                context.report.frames.unchecked += self.count_frames(&tail);
                let (aircraft, cause) = (context.aircraft, GapCause::Interrupted);
                let (first_frame, last_frame) = (Some(tail.start), Some(tail.end - 1));
                context.report.coverage.add_gap(Gap { aircraft, host: None, cause, first_frame, last_frame });
            }
        }
        // The frame after the last recorded one may not have begun.
        let last_frame = self.get_last_frame();
        let outage = self.safe_state.judge_remainder(context, self.get_missed_before(last_frame), surface_end);
        let counts = &mut context.report.frames;
        counts.safe_state +=
            outage.first_safe_frame.map_or(0, |first| self.count_checked_frames(first..last_frame + 1));
        counts.total = counts.applied.saturating_add(counts.missed).saturating_add(counts.unchecked);
        if self.last_applied.is_none() && counts.unchecked == 0 && (!has_deleted_frames || counts.missed > 0) {
            context.add_violation(Promise::Record, last_frame, "the record has no applied frame".to_owned());
        }
        outage
    }

    fn get_missed_before(&self, end: Frame) -> Range<Frame> {
        self.last_applied.map_or(end, |last| last + 1)..end
    }

    /// Gives an outcome to the frames before `end`. A run can be days long, so it is split only where something changes.
    fn count_unapplied(&mut self, context: &mut Context, evidence: &Evidence, end: Frame, tally: Option<&Tally>) {
        let frames = self.clip_frames(&(self.next.unwrap_or_default()..end));
        self.next = self.next.max(Some(end));
        if frames.is_empty() {
            return;
        }
        let mut activities = misses::collect_activity(evidence, &frames, tally);
        let edges_ns = misses::collect_edges_ns(context, self.get_span(frames.clone()));
        let changes = edges_ns.into_iter().map(|time_ns| self.get_frame_at(time_ns)).chain(activities.keys().copied());
        let edges = changes.flat_map(|frame| [frame, frame + 1]).filter(|frame| frames.contains(frame));
        let edges: BTreeSet<_> = edges.chain([frames.start, frames.end]).collect();
        for (&start, &end) in edges.iter().zip(edges.iter().skip(1)) {
            self.count_segment(context, start..end, &activities.remove(&start).unwrap_or_default());
        }
    }

    fn count_segment(&mut self, context: &mut Context, frames: Range<Frame>, activity: &Activity) {
        let (frame, count) = (frames.start, frames.end.count_since(frames.start));
        let span = self.get_span(frame..frame + 1);
        let unrecorded = context.impairments.find_gaps(span.clone());
        let recorders = Process::DEVICES.into_iter().zip(context.get_device_recorders());
        let missed =
            recorders.filter(|&(device, &recorder)| !activity.active.has_any(device) && !unrecorded.has_any(recorder));
        let missed_lane_count = missed.count();
        context.report.frames.lane_missed += count.saturating_mul(missed_lane_count as u64);
        let is_known = activity.has_accepting_majority(context) || context.is_surface_recorded(span.clone());
        if missed_lane_count < context.topology.get_lane_majority() && !is_known {
            context.report.frames.unchecked += count;
            let previous = self.unchecked_runs.pop_if(|run| run.end == frame);
            self.unchecked_runs.push(previous.map_or(frame, |run| run.start)..frames.end);
            self.missed_run_length = 0;
            return self.safe_state.mark_interruption();
        }
        self.missed_run_length += count;
        let longest_length = &mut context.report.frames.longest_missed_run;
        *longest_length = self.missed_run_length.max(*longest_length);
        let stalled = context.impairments.find_stalled(span.clone());
        let stalled = context.iter_frame_path().filter(|&process| stalled.has_any(process));
        let run = MissedRun {
            frame,
            aircraft: context.aircraft,
            frame_index: self.get_frame_index(frame),
            count,
            cause: misses::find_cause(context, span),
            stage: activity.find_stage(context, unrecorded),
            silent: context
                .iter_frame_path()
                .filter(|&process| !(activity.active | unrecorded).has_any(process))
                .collect(),
            stalled_hosts: stalled.map(|process| context.get_host(process)).collect(),
        };
        context.report.add_missed_run(self.get_second(frame), run);
    }

    fn clip_frames(&self, frames: &Range<Frame>) -> Range<Frame> {
        let counted = self.counted.clone().unwrap_or_default();
        frames.start.max(counted.start)..frames.end.min(counted.end)
    }

    /// `frames` must follow the last output.
    fn count_checked_frames(&self, frames: Range<Frame>) -> u64 {
        let unchecked = self.unchecked_runs.iter().map(|run| run.start.max(frames.start)..run.end.min(frames.end));
        self.count_frames(&frames).saturating_sub(unchecked.map(|run| self.count_frames(&run)).sum())
    }

    fn count_frames(&self, frames: &Range<Frame>) -> u64 {
        let clipped = self.clip_frames(frames);
        clipped.end.count_since(clipped.start)
    }
}
