//! P5: the surface goes to the safe output after exactly five missed frames.

use std::collections::VecDeque;
use std::ops::Range;

use gerrow_record::{FRAME_NS, Frame, ProcessSet};

use crate::Promise;
use crate::context::Context;
use crate::impairments::{SECOND_NS, Span};

pub const SAFE_STATE_MISS_COUNT: u64 = 5;

#[derive(Clone, Default)]
pub struct SafeState {
    /// The recorded entries that no outage has claimed yet, with their times.
    entries: VecDeque<(Frame, i64)>,
    /// The frames in which the surface left the safe output, and that are not yet judged.
    exits: VecDeque<Frame>,
    /// Whether the surface has not left the safe output since its start, or since the last entry that an outage claimed.
    is_held: bool,
    /// The outages without an entry. A remote airframe that stalls records the entry after the outage is judged.
    unmatched_outages: Vec<Range<Frame>>,
    /// Since the last output, frames were unchecked, or the process that records the entries restarted.
    is_interrupted: bool,
    /// The start of the frame of the last output.
    last_output_ns: Option<i64>,
}

impl SafeState {
    pub fn add_entry(&mut self, context: &mut Context, frame: Frame, aligned_ns: i64) {
        let is_match = |missed: &mut Range<Frame>| missed.start + SAFE_STATE_MISS_COUNT == frame;
        if self.unmatched_outages.extract_if(.., is_match).next().is_some() {
            context.report.overruns.safe_state += 1;
        } else {
            self.entries.push_back((frame, aligned_ns));
        }
    }

    /// A surface starts in the safe output, and records no entry for that.
    pub fn mark_start(&mut self) {
        self.is_held = true;
        self.exits.clear();
    }

    pub fn judge_remainder(&mut self, context: &mut Context) {
        self.unmatched_outages.drain(..).for_each(|missed| report_violation(context, missed, None));
    }

    pub fn add_exit(&mut self, frame: Frame) {
        self.exits.push_back(frame);
    }

    pub fn mark_interruption(&mut self) {
        self.is_interrupted = true;
    }

    /// Judges the frames between two outputs, which lasted for `span`. Returns the first frame in the safe state.
    pub fn judge_outage(&mut self, context: &mut Context, missed: Range<Frame>, span: Span) -> Option<Frame> {
        // If the frame clock was set back or hid a pause, the surface times out although fewer frame numbers were missed.
        let timeout_frame = missed.start + SAFE_STATE_MISS_COUNT;
        let timeout_ns = self
            .last_output_ns
            .replace(*span.end())
            .map(|last_ns| last_ns.saturating_add(SAFE_STATE_MISS_COUNT as i64 * FRAME_NS));
        let is_due_by_time = |&(frame, time_ns): &(Frame, i64)| {
            frame == timeout_frame
                && timeout_ns
                    .is_some_and(|timeout_ns| (timeout_ns..=span.end().saturating_add(FRAME_NS)).contains(&time_ns))
        };
        let oldest_ns = span.end().saturating_sub(SECOND_NS / 2);
        let pop_entry = || {
            self.entries.pop_front_if(|entry| entry.0 <= missed.end + 1 || entry.1 < oldest_ns || is_due_by_time(entry))
        };
        let first = std::iter::from_fn(pop_entry).min();
        let (entry, entry_ns) = first.unzip();
        while self.exits.pop_front_if(|frame| *frame < missed.start).is_some() {
            self.is_held = false;
        }
        // None of the outputs since an earlier outage has reached the surface.
        let is_still_held = self.is_held && entry.is_none();
        self.is_held |= entry.is_some();
        // Clocks differ, so the fifth frame can end at the surface just before a device accepts its output.
        let is_allowed = first.is_some_and(|first| timeout_frame == missed.end + 1 || is_due_by_time(&first));
        let expected = (timeout_frame <= missed.end || is_allowed).then_some(timeout_frame);
        if std::mem::take(&mut self.is_interrupted) || entry == expected {
            return entry;
        }
        // If backward clock steps hid a pause, the entry long precedes the times of the missed frames.
        let start_ns = entry_ns.into_iter().fold(*span.start(), i64::min);
        let (impairments, span) = (&context.impairments, start_ns.saturating_sub(SECOND_NS)..=*span.end());
        if impairments.find_impaired(span.clone()).has_any(context.get_surface_recorder())
            || !impairments.are_clocks_bounded(ProcessSet::LANES, span)
        {
            return entry;
        }
        let is_early = is_still_held || entry.is_some_and(|frame| frame < missed.start + SAFE_STATE_MISS_COUNT);
        // A real network can lose what the devices accepted on its way to a simulated airframe. The lane of a version 1
        // record entered the safe state only when it next ran.
        let is_overrun =
            if context.has_devices { is_early && context.has_real_network() } else { !is_early && entry.is_some() };
        if is_overrun {
            context.report.overruns.safe_state += 1;
        } else if entry.is_none() && context.has_real_network() {
            self.unmatched_outages.push(missed);
        } else {
            report_violation(context, missed, entry);
        }
        entry
    }
}

fn report_violation(context: &mut Context, missed: Range<Frame>, entry: Option<Frame>) {
    let frame = entry.unwrap_or(missed.end);
    let count = frame.count_since(missed.start);
    let detail = match entry {
        Some(_) => format!("the safe state was entered after {count} missed frames; expected 5"),
        None => format!("{count} consecutive frames were missed without entering the safe state"),
    };
    context.add_violation(Promise::P5, frame, detail);
}
