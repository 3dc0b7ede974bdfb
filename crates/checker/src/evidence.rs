//! P1: an applied record was voted by two channels, over the values that the sensors sent.

use std::collections::VecDeque;

use gerrow_law::Values;
use gerrow_record::{ClockId, Digest, Frame, Inputs, Process, ProcessSet};

use crate::Promise;
use crate::clocks::SYNC_TOLERANCE_NS;
use crate::context::Context;
use crate::impairments::{Kind, SECOND_NS};

/// Bounds how long an entry of a far-off frame is kept.
const MAX_LEAD_NS: i64 = 5 * SECOND_NS;
/// Bounds what is kept of one process while no frame is applied.
const MAX_ENTRY_COUNT: usize = 8192;

pub struct Vote {
    pub digest: Digest,
    pub parent: Digest,
    pub inputs: Inputs,
    pub output: Values,
}

pub struct Sample {
    pub values: Values,
    pub clock: ClockId,
    pub time_ns: i64,
}

/// What `actuator:surfaces` applied.
pub struct Applied<'a> {
    pub frame: Frame,
    pub digest: Digest,
    pub parent: Digest,
    pub output: &'a Values,
    pub aligned_ns: i64,
}

/// One process's recent votes or samples, oldest first. The frame under judgment is near the front.
pub struct Recent<T>(VecDeque<(Frame, i64, T)>);

impl<T> Default for Recent<T> {
    fn default() -> Self {
        Self(VecDeque::new())
    }
}

impl<T> Recent<T> {
    pub fn push_entry(&mut self, frame: Frame, aligned_ns: i64, entry: T) {
        if self.0.len() == MAX_ENTRY_COUNT {
            self.0.pop_front();
        }
        self.0.push_back((frame, aligned_ns, entry));
    }

    fn discard_before(&mut self, applied: &Applied) {
        let oldest_ns = applied.aligned_ns.saturating_sub(MAX_LEAD_NS);
        while self.0.front().is_some_and(|&(frame, time_ns, _)| frame < applied.frame || time_ns < oldest_ns) {
            self.0.pop_front();
        }
    }

    /// A process whose clock jumped back repeats a frame, so a match from before the frame yields to a later one.
    fn find_entry(&self, applied: &Applied, is_match: impl Fn(&T) -> bool) -> Option<&T> {
        let mut matches = self.0.iter().filter(|(frame, _, entry)| *frame == applied.frame && is_match(entry));
        let first = matches.next()?;
        let is_timely = first.1 >= applied.aligned_ns.saturating_sub(SYNC_TOLERANCE_NS);
        Some(if is_timely { &first.2 } else { &matches.next_back().unwrap_or(first).2 })
    }
}

#[derive(Default)]
pub struct Evidence {
    pub votes: [Recent<Vote>; 3],
    pub samples: [Recent<Sample>; 3],
}

/// The evidence for one applied record.
#[derive(Default)]
pub struct Support<'a> {
    pub voters: ProcessSet,
    /// `None` if no recorded vote shows them.
    pub inputs: Option<&'a Inputs>,
    pub samples: [Option<&'a Sample>; 3],
}

impl Evidence {
    pub fn judge_record(&mut self, context: &mut Context, applied: &Applied) -> Support<'_> {
        self.votes.iter_mut().for_each(|votes| votes.discard_before(applied));
        self.samples.iter_mut().for_each(|samples| samples.discard_before(applied));
        let mut support = self.judge_votes(context, applied);
        let samples = support.inputs.iter().flat_map(|inputs| inputs.samples.iter().enumerate());
        for (index, values) in samples.filter_map(|(index, values)| Some((index, values.as_ref()?))) {
            let sensor = Process::SENSORS[index];
            support.samples[index] = self.samples[index].find_entry(applied, |sample| sample.values == *values);
            if support.samples[index].is_none() && !find_unrecorded(context, applied).has_any(sensor) {
                let detail = format!("the applied record has the input {:?}, which {sensor} never sent", &**values);
                context.add_violation(Promise::P1, applied.frame, detail);
            }
        }
        support
    }

    fn judge_votes(&self, context: &mut Context, applied: &Applied) -> Support<'_> {
        let Applied { frame, digest, .. } = *applied;
        let byzantine = context.impairments.find_byzantine(applied.aligned_ns);
        let mut support = Support::default();
        for (channel, votes) in Process::CHANNELS.into_iter().zip(&self.votes) {
            let Some(vote) = votes.find_entry(applied, |vote| vote.digest == digest) else { continue };
            if byzantine.has_any(channel) {
                continue;
            }
            let inputs = *support.inputs.get_or_insert(&vote.inputs);
            let is_same = (vote.parent, &vote.output) == (applied.parent, applied.output) && vote.inputs == *inputs;
            if !is_same {
                let detail = format!("{channel} voted for {digest} with another parent, input or output than applied");
                context.add_violation(Promise::P1, frame, detail);
            }
            support.voters = support.voters | channel;
        }
        if support.voters.count_members() < 2 {
            // A Byzantine channel may have voted for anything, but it can't be the only support.
            let possible = (support.voters | find_unrecorded(context, applied)) & ProcessSet::CHANNELS;
            if possible.is_empty() || (possible | (byzantine & ProcessSet::CHANNELS)).count_members() < 2 {
                let count = support.voters.count_members();
                let detail = format!("the applied record {digest} has the votes of {count} healthy channels");
                context.add_violation(Promise::P1, frame, detail);
            }
        }
        support
    }
}

fn find_unrecorded(context: &Context, applied: &Applied) -> ProcessSet {
    // A host's last block is placed on the aligned axis only to within a few frames.
    let span = applied.aligned_ns..=applied.aligned_ns.saturating_add(SECOND_NS / 2);
    context.impairments.find_affected(&[Kind::Unrecorded], span)
}
