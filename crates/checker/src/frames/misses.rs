//! Why frames were missed: the first stage of the frame path that has no event, and the faults and stalls of the time.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use gerrow_record::{Digest, FRAME_NS, Frame, Process, ProcessSet};

use super::tally::Tally;
use crate::context::Context;
use crate::evidence::Evidence;
use crate::impairments::{Interval, Kind, Span, has_overlap};
use crate::{MissCause, MissStage};

/// What the processes recorded for a frame without an output.
#[derive(Clone, Default)]
pub struct Activity {
    /// The processes and devices that sampled, voted, sent, applied or accepted.
    pub active: ProcessSet,
    votes: Vec<(Process, Digest)>,
}

impl Activity {
    pub fn has_accepting_majority(&self, context: &Context) -> bool {
        Process::DEVICES.iter().filter(|&&device| self.active.has_any(device)).count()
            >= context.topology.get_lane_majority()
    }

    /// `unrecorded` are the processes that can have been active without an event.
    pub fn find_stage(&self, context: &Context, unrecorded: ProcessSet) -> MissStage {
        let (stage, majority) = (self.find_recorded_stage(context), context.topology.get_lane_majority());
        let count_possible = |processes: ProcessSet| ((self.active | unrecorded) & processes).count_members() as usize;
        let is_certain = match stage {
            MissStage::Sample => !unrecorded.has_any(ProcessSet::SENSORS),
            MissStage::Vote => count_possible(ProcessSet::CHANNELS) < 2,
            MissStage::Agreement => !unrecorded.has_any(ProcessSet::CHANNELS),
            MissStage::Delivery => !unrecorded.has_any(ProcessSet::CONTROLLERS),
            MissStage::Application => !unrecorded.has_any(ProcessSet::LANES),
            MissStage::LaneMajority => count_possible(ProcessSet::LANES) < majority,
            MissStage::Device => count_possible(Process::DEVICES.into_iter().collect()) < majority,
            MissStage::Surface | MissStage::Unrecorded => true,
        };
        if is_certain { stage } else { MissStage::Unrecorded }
    }

    fn find_recorded_stage(&self, context: &Context) -> MissStage {
        let count_active = |processes: ProcessSet| (self.active & processes).count_members() as usize;
        let is_certified = |(channel, digest): &(Process, Digest)| {
            self.votes.iter().any(|(other, other_digest)| other != channel && other_digest == digest)
        };
        match count_active(ProcessSet::LANES) {
            _ if self.has_accepting_majority(context) => MissStage::Surface,
            count if count >= context.topology.get_lane_majority() => MissStage::Device,
            1.. => MissStage::LaneMajority,
            _ if count_active(ProcessSet::CONTROLLERS) > 0 => MissStage::Application,
            _ if self.votes.iter().any(is_certified) => MissStage::Delivery,
            _ if count_active(ProcessSet::CHANNELS) >= 2 => MissStage::Agreement,
            _ if count_active(ProcessSet::SENSORS) > 0 => MissStage::Vote,
            _ => MissStage::Sample,
        }
    }
}

/// Returns the activity in each of `frames` that has any.
pub fn collect_activity(
    evidence: &Evidence,
    frames: &Range<Frame>,
    tally: Option<&Tally>,
) -> BTreeMap<Frame, Activity> {
    let mut activities = BTreeMap::<Frame, Activity>::new();
    let mut add_event = |frame, process: Process, digest: Option<Digest>| {
        let activity = activities.entry(frame).or_default();
        activity.active = activity.active | process;
        activity.votes.extend(digest.map(|digest| (process, digest)));
    };
    for (sensor, samples) in Process::SENSORS.into_iter().zip(&evidence.samples) {
        samples.iter_frames(frames).for_each(|(frame, _)| add_event(frame, sensor, None));
    }
    for (channel, votes) in Process::CHANNELS.into_iter().zip(&evidence.votes) {
        votes.iter_frames(frames).for_each(|(frame, vote)| add_event(frame, channel, Some(vote.digest)));
    }
    for (controller, sends) in Process::CONTROLLERS.into_iter().zip(&evidence.sends) {
        sends.iter_frames(frames).for_each(|(frame, ())| add_event(frame, controller, None));
    }
    if let Some(tally) = tally {
        for (lane, (application, acceptance)) in tally.applications.iter().zip(&tally.acceptances).enumerate() {
            application.iter().for_each(|_| add_event(tally.frame, Process::LANES[lane], None));
            acceptance.iter().for_each(|_| add_event(tally.frame, Process::DEVICES[lane], None));
        }
    }
    activities
}

/// Returns the times in or near `span` at which the result of [`find_cause`] or the gaps of the record can change.
pub fn collect_edges_ns(context: &Context, span: Span) -> BTreeSet<i64> {
    let intervals = context.impairments.iter_intervals(span.clone());
    let spans = intervals.flat_map(|interval| [interval.get_affected_span(), get_down_span(interval)]);
    let spans = spans.chain(context.impairments.iter_stalls(span).map(|(_, stall)| stall.clone()));
    spans.flat_map(|span| [*span.start(), *span.end()]).collect()
}

pub fn find_cause(context: &Context, span: Span) -> MissCause {
    let intervals = context.impairments.iter_intervals(span.clone());
    let mut faults = intervals
        .filter(|interval| !matches!(interval.kind, Kind::SlowSync | Kind::Unrecorded) && !interval.is_suspension());
    let is_down = |fault: &&Interval| fault.kind != Kind::Degradation && has_overlap(&get_down_span(fault), &span);
    if !context.has_frame_path(faults.clone().filter(is_down).map(|fault| fault.process).collect()) {
        MissCause::Unavoidable
    } else if context.impairments.find_stalled(span).has_any(ProcessSet::LANES) {
        MissCause::HostStall
    } else if faults.next().is_some() {
        MissCause::DuringFault
    } else {
        MissCause::Other
    }
}

/// Returns when a fault leaves its process unable to work. A restarted lane must skip two frames.
fn get_down_span(fault: &Interval) -> Span {
    let is_boot_skipped = fault.kind == Kind::Kill && fault.process.get_lane().is_some();
    fault.start_ns..=fault.end_ns.saturating_add(if is_boot_skipped { FRAME_NS } else { 0 })
}
