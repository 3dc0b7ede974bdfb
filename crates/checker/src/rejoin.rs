//! P5: a restarted channel rejoins within 50 frames, counted from its start while a majority exists.
//!
//! A frame is applied exactly when a majority exists, so the count is that of the applied frames.

use gerrow_record::{FRAME_NS, Frame, Process, ProcessSet, Role};

use crate::Promise;
use crate::context::Context;
use crate::impairments::Kind;

const MAX_REJOIN_FRAMES: u64 = 50;
/// A channel that has not rejoined at the end of the record, after this many frames free of faults, never does.
const NEVER_REJOINED_FRAMES: u64 = 500;

#[derive(Clone, Copy)]
struct Pending {
    start_ns: i64,
    frame_count: u64,
    /// The latest consecutive frames in which the channel had no fault.
    healthy_frame_count: u64,
}

#[derive(Clone, Default)]
pub struct Rejoins {
    has_started: [bool; 3],
    pending: [Option<Pending>; 3],
}

impl Rejoins {
    pub fn mark_start(&mut self, process: Process, start_ns: i64) {
        if let Role::Channel(index) = process.get_role()
            && std::mem::replace(&mut self.has_started[index], true)
        {
            self.pending[index] = Some(Pending { start_ns, frame_count: 0, healthy_frame_count: 0 });
        }
    }

    pub fn judge_applied(&mut self, context: &mut Context, frame: Frame, voters: ProcessSet, time_ns: i64) {
        for (channel, slot) in Process::CHANNELS.into_iter().zip(&mut self.pending) {
            let Some(pending) = slot else { continue };
            // The kill that led to this start ended just before it.
            let start_ns = pending.start_ns;
            let mut faults = context.impairments.iter_intervals(start_ns..=time_ns).filter(|fault| {
                let is_cause = fault.kind == Kind::Kill && fault.start_ns < start_ns;
                fault.process == channel && !is_cause
            });
            if faults
                .clone()
                .any(|fault| matches!(fault.kind, Kind::Kill | Kind::Unrecorded) && fault.end_ns > start_ns)
            {
                *slot = None;
                continue;
            }
            let was_healthy = faults.clone().next().is_none();
            let is_healthy = !faults.any(|fault| fault.get_affected_span().contains(&time_ns));
            drop(faults);
            pending.frame_count += 1;
            pending.healthy_frame_count = if is_healthy { pending.healthy_frame_count + 1 } else { 0 };
            if pending.frame_count == MAX_REJOIN_FRAMES + 1 {
                let outage_ns = context.impairments.sum_outages_ns(start_ns..=time_ns, |stalled, impaired| {
                    !stalled.has_any(channel)
                        && context.has_frame_path((stalled | impaired) & !ProcessSet::from(channel))
                });
                let is_stalled = outage_ns >= 5 * FRAME_NS;
                let has_peers = context.impairments.is_always_enough(start_ns..=time_ns, |impaired| {
                    context.has_frame_path(impaired & !ProcessSet::from(channel))
                });
                if context.is_aircraft_timely() && was_healthy && has_peers && !is_stalled {
                    context.add_violation(Promise::P5, frame, format!("{channel} did not rejoin within 50 frames"));
                } else {
                    context.report.overruns.rejoin += 1;
                }
            }
            if voters.has_any(channel) {
                context.report.rejoin_frames.record_value(pending.frame_count);
                *slot = None;
            }
        }
    }

    pub fn judge_remainder(&self, context: &mut Context, last_frame: Frame) {
        for (channel, pending) in Process::CHANNELS.into_iter().zip(self.pending) {
            let frame_count = pending.map_or(0, |pending| pending.healthy_frame_count);
            if frame_count > NEVER_REJOINED_FRAMES && context.are_faults_recorded() {
                let detail = format!("{channel} never rejoined, in {frame_count} applied frames with no fault");
                context.add_violation(Promise::P5, last_frame, detail);
            }
        }
    }
}
