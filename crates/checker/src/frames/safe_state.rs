//! P5: the surface goes to the safe output after exactly five frames without an output.

use std::collections::VecDeque;
use std::ops::Range;

use gerrow_record::{FRAME_NS, FlightKind, Frame, ProcessSet};

use super::tally::Movement;
use crate::Promise;
use crate::clocks::SYNC_TOLERANCE_NS;
use crate::context::Context;
use crate::history::EpochStart;
use crate::impairments::SECOND_NS;
use crate::moment::{MAX_ALIGNMENT_ERROR_NS, Moment};

pub const SAFE_STATE_MISS_COUNT: u64 = 5;
/// From the boundary of the last output's frame to the safe output.
const TIMEOUT_NS: i64 = (SAFE_STATE_MISS_COUNT as i64 + 1) * FRAME_NS;
/// The timer allows a quarter of a frame of jitter, and its next tick comes within a frame of running time.
const MAX_TICK_DELAY_NS: i64 = FRAME_NS / 4 + FRAME_NS;
/// Applies at the end of a record, which can lack the stall that was in progress.
const MAX_TIMER_DELAY_NS: i64 = 2 * FRAME_NS;

#[derive(Clone, Copy)]
pub enum Change {
    /// The first frame at the safe output, and the highest that any lane had applied by then.
    Entry {
        frame: Frame,
        last_applied: Frame,
    },
    Exit(Frame),
    Epoch(EpochStart),
}

/// The position of an event among the surface's own.
#[derive(Clone, Copy)]
pub struct Stamp {
    pub moment: Moment,
    change_count: u64,
    stalled_ns: i64,
}

impl Stamp {
    /// Returns how long the surface has run since `earlier`.
    fn measure_running_ns(self, earlier: Self) -> Option<i64> {
        Some(self.moment.measure_since_ns(earlier.moment)?.saturating_sub(self.stalled_ns - earlier.stalled_ns))
    }
}

/// What the surface did between two outputs.
#[derive(Default)]
pub struct Outage {
    pub first_safe_frame: Option<Frame>,
    pub epochs: Vec<EpochStart>,
    /// Whether it held the safe output. `None` if the record does not show that.
    pub was_safe: Option<bool>,
}

#[derive(Clone, Default)]
pub struct SafeState {
    /// Those that no outage has claimed yet.
    changes: VecDeque<(Change, Stamp)>,
    change_count: u64,
    stalled_ns: i64,
    /// As of the last claimed change.
    is_following: bool,
    /// Since the last output, frames were unchecked, or the surface's process restarted.
    is_interrupted: bool,
    last_output: Option<Movement>,
}

impl SafeState {
    pub fn create_stamp(&self, moment: Moment) -> Stamp {
        Stamp { moment, change_count: self.change_count, stalled_ns: self.stalled_ns }
    }

    pub fn add_change(&mut self, change: Change, moment: Moment) {
        self.changes.push_back((change, self.create_stamp(moment)));
        self.change_count += 1;
    }

    /// A stall is recorded at its `end`, so the changes inside it precede its event.
    pub fn add_stall(&mut self, duration_us: u64, end: Moment) {
        let duration_ns = i64::try_from(duration_us.saturating_mul(1000)).unwrap_or(i64::MAX);
        for (_, stamp) in self.changes.iter_mut().rev().take_while(|(_, stamp)| stamp.stalled_ns == self.stalled_ns) {
            let later_ns = end.measure_since_ns(stamp.moment).unwrap_or(duration_ns).clamp(0, duration_ns);
            stamp.stalled_ns = stamp.stalled_ns.saturating_add(duration_ns - later_ns);
        }
        self.stalled_ns = self.stalled_ns.saturating_add(duration_ns);
    }

    pub fn mark_interruption(&mut self) {
        self.is_interrupted = true;
    }

    /// A surface starts in the safe output, and records no entry for that.
    pub fn mark_start(&mut self) {
        self.is_following = false;
    }

    /// Returns the first unclaimed entry's frame, and that of the first unclaimed exit.
    pub fn find_pending_frames(&self) -> (Option<Frame>, Option<Frame>) {
        let mut entry = None;
        for (change, _) in &self.changes {
            match *change {
                Change::Entry { frame, .. } => _ = entry.get_or_insert(frame),
                Change::Exit(frame) => return (entry, Some(frame)),
                Change::Epoch(_) => {}
            }
        }
        (entry, None)
    }

    /// Returns whether the surface recorded an epoch before `aligned_ns`, and next its exit from the safe output after `frame`.
    pub fn is_in_recorded_epoch(&self, frame: Frame, aligned_ns: i64) -> bool {
        self.changes.iter().zip(self.changes.iter().skip(1)).any(|pair| {
            matches!(pair, ((Change::Epoch(_), stamp), (Change::Exit(exit), _))
                if stamp.moment.aligned_ns <= aligned_ns && frame < *exit)
        })
    }

    /// Judges the frames from the last output to `output`, which is that of the frame `missed.end`.
    pub fn judge_outage(&mut self, context: &mut Context, missed: Range<Frame>, output: Movement) -> Outage {
        let count = match output.stamp {
            Some(stamp) => self.changes.iter().take_while(|(_, own)| own.change_count < stamp.change_count).count(),
            None => self.count_earlier_changes(missed.end, output.moment),
        };
        let outage = self.judge_changes(context, missed, count, output.stamp, MAX_TICK_DELAY_NS);
        self.last_output = Some(output);
        outage
    }

    /// Judges the frames after the last output. The surface is known to have run until `end`.
    pub fn judge_remainder(&mut self, context: &mut Context, missed: Range<Frame>, end: Option<Moment>) -> Outage {
        let end = end.map(|moment| self.create_stamp(moment));
        let is_due = self.last_output.zip(end).is_some_and(|(last, end)| match last.stamp {
            Some(stamp) => is_overdue(context, stamp, end, MAX_TIMER_DELAY_NS),
            None => end.moment.aligned_ns.saturating_sub(last.get_boundary_ns()) > TIMEOUT_NS + MAX_TIMER_DELAY_NS,
        });
        let has_entry = self.changes.iter().any(|(change, _)| matches!(change, Change::Entry { .. }));
        self.is_interrupted |= !is_due && !has_entry;
        let end = end.filter(|_| context.has_surface_events());
        self.judge_changes(context, missed, self.changes.len(), end, MAX_TIMER_DELAY_NS)
    }

    /// Without the surface's own event for the output of `frame`, frame numbers order the changes. They can step back.
    fn count_earlier_changes(&self, frame: Frame, moment: Moment) -> usize {
        let is_earlier = |(change, stamp): &(Change, Stamp)| {
            let age_ns = moment.aligned_ns.saturating_sub(stamp.moment.aligned_ns);
            age_ns > MAX_ALIGNMENT_ERROR_NS
                || match *change {
                    Change::Entry { frame: own, .. } => own <= frame,
                    Change::Exit(own) => own == frame,
                    Change::Epoch(_) => age_ns > 0,
                }
        };
        self.changes.iter().rposition(is_earlier).map_or(0, |index| index + 1)
    }

    /// Claims `count` changes. `end` is given if the surface itself recorded the end of the outage.
    fn judge_changes(
        &mut self,
        context: &mut Context,
        missed: Range<Frame>,
        count: usize,
        end: Option<Stamp>,
        max_delay_ns: i64,
    ) -> Outage {
        let (mut entry, mut epochs, was_following) = (None, Vec::new(), self.is_following);
        for (change, stamp) in self.changes.drain(..count) {
            self.is_following = matches!(change, Change::Exit(_));
            match change {
                Change::Entry { frame, last_applied } => _ = entry.get_or_insert(Entry { frame, last_applied, stamp }),
                Change::Epoch(start) => epochs.push(start),
                Change::Exit(_) => {}
            }
        }
        let last = self.last_output.filter(|_| !self.is_interrupted);
        self.is_interrupted = false;
        let (timeout_frame, entry_frame) = (missed.start + SAFE_STATE_MISS_COUNT, entry.map(|entry| entry.frame));
        let was_safe = match last {
            Some(last @ Movement { stamp: Some(stamp), .. }) if end.is_some() => {
                let has_restarted = entry.is_none() && !epochs.is_empty();
                if entry_frame != (entry.is_some() || missed.end >= timeout_frame).then_some(timeout_frame)
                    && !has_restarted
                {
                    report_entry(context, missed.clone(), entry_frame);
                } else if let Some(entry) = entry {
                    entry.judge_time(context, last, stamp, max_delay_ns);
                }
                Some(entry.is_some() || has_restarted)
            }
            _ if end.is_some() && !epochs.is_empty() => Some(true),
            // With epochs, an inferred output may be a reset that the surface never took, which leaves it safe.
            Some(last) if !context.has_epochs => {
                if was_following || !context.has_devices || entry.is_some() {
                    judge_inferred_entry(context, missed.clone(), entry, last);
                }
                infer_safe_output(missed.clone(), entry_frame.filter(|_| context.has_devices))
            }
            _ => None,
        };
        let has_restarted = self.last_output.is_some() && !epochs.is_empty();
        Outage { first_safe_frame: entry_frame.or(has_restarted.then_some(timeout_frame)), epochs, was_safe }
    }
}

#[derive(Clone, Copy)]
struct Entry {
    frame: Frame,
    last_applied: Frame,
    stamp: Stamp,
}

impl Entry {
    /// The surface computes `frame` from its last output, so only the clocks show when it really timed out.
    fn judge_time(self, context: &mut Context, last: Movement, last_stamp: Stamp, max_delay_ns: i64) {
        let aligned_ns = self.stamp.moment.aligned_ns.saturating_sub(last.get_boundary_ns());
        // The last move followed its frame's boundary, which bounds the time whatever the error of the alignment.
        let elapsed_ns = aligned_ns.max(self.stamp.moment.measure_since_ns(last_stamp.moment).unwrap_or(i64::MIN));
        // The hosts are aligned to about a frame each, and the boundary is that of a lane's clock.
        let is_exact = last.moment.clock == self.stamp.moment.clock;
        let tolerance_ns = if is_exact { SYNC_TOLERANCE_NS } else { 3 * FRAME_NS };
        let running_ns = self.stamp.measure_running_ns(last_stamp).unwrap_or(TIMEOUT_NS);
        let is_due =
            elapsed_ns >= TIMEOUT_NS - tolerance_ns || running_ns >= TIMEOUT_NS || self.last_applied >= self.frame;
        let (relation, time_ns) = match is_due {
            false => ("only", elapsed_ns),
            true if is_overdue(context, last_stamp, self.stamp, max_delay_ns) => ("as late as", running_ns),
            true => {
                let without_stalls = Stamp { stalled_ns: last_stamp.stalled_ns, ..self.stamp };
                context.report.overruns.safe_state +=
                    u64::from(is_overdue(context, last_stamp, without_stalls, max_delay_ns));
                return;
            }
        };
        let (time_ms, expected_ms) = (time_ns / 1_000_000, TIMEOUT_NS / 1_000_000);
        let detail =
            format!("the safe output began {relation} {time_ms} ms after the last output; expected {expected_ms} ms");
        context.add_violation(Promise::P5, self.frame, detail);
    }
}

fn is_overdue(context: &Context, last_output: Stamp, now: Stamp, max_delay_ns: i64) -> bool {
    let delay_ns = if context.kind == FlightKind::Sim { SYNC_TOLERANCE_NS } else { max_delay_ns };
    now.measure_running_ns(last_output).is_some_and(|running_ns| running_ns > TIMEOUT_NS + delay_ns)
}

/// Judges an entry of format version 1 or 2, which shows the outputs at the lanes' devices and not at the surface.
fn judge_inferred_entry(context: &mut Context, missed: Range<Frame>, entry: Option<Entry>, last: Movement) {
    let (timeout_frame, entry_frame) = (missed.start + SAFE_STATE_MISS_COUNT, entry.map(|entry| entry.frame));
    let is_valid = match entry_frame {
        None => missed.end < timeout_frame,
        // A real network can lose what the devices accepted, and the surface then counts from an earlier output.
        Some(frame) => {
            frame == timeout_frame || frame < timeout_frame && context.has_devices && context.has_real_network()
        }
    };
    let start_ns = last.moment.aligned_ns.saturating_sub(SECOND_NS);
    let span = start_ns
        ..=last.moment.aligned_ns.saturating_add(Frame(missed.end.count_since(missed.start) + 1).get_start_ns());
    // One of several lanes knows too little to stand for a user's surface.
    let is_recorded = context.has_devices || context.topology.get_lane_majority() == 1;
    if is_valid
        || !is_recorded
        || context.impairments.find_impaired(span.clone()).has_any(context.get_surface_recorder())
        || !context.impairments.are_clocks_bounded(ProcessSet::LANES, span)
    {
        return;
    }
    // A lane enters the safe state only when it next runs.
    if !context.has_devices && entry_frame > Some(timeout_frame) {
        context.report.overruns.safe_state += 1;
    } else {
        report_entry(context, missed, entry_frame);
    }
}

/// Returns whether a surface of format version 1 or 2 held the safe output for a whole frame before `missed.end`.
fn infer_safe_output(missed: Range<Frame>, entry: Option<Frame>) -> Option<bool> {
    let miss_count = missed.end.count_since(missed.start);
    if miss_count > SAFE_STATE_MISS_COUNT || entry.is_some_and(|frame| frame < missed.end) {
        return Some(true);
    }
    (entry.is_none() && miss_count < SAFE_STATE_MISS_COUNT).then_some(false)
}

fn report_entry(context: &mut Context, missed: Range<Frame>, entry: Option<Frame>) {
    let frame = entry.unwrap_or(missed.end);
    let count = frame.count_since(missed.start);
    let detail = match entry {
        Some(_) => format!("the safe state was entered after {count} missed frames; expected 5"),
        None => format!("{count} consecutive frames were missed without entering the safe state"),
    };
    context.add_violation(Promise::P5, frame, detail);
}
