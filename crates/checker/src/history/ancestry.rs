//! Follows the surface through the tree of records.

use gerrow_record::{Digest, EpochCause, Frame, Process};

use super::{CarriedCommand, History};
use crate::Promise;
use crate::context::Context;
use crate::evidence::{Evidence, Subject};
use crate::frames::SAFE_STATE_MISS_COUNT;
use crate::impairments::Kind;
use crate::moment::Moment;

/// The surface's `EpochBegan` event.
#[derive(Clone, Copy)]
pub struct EpochStart {
    pub cause: EpochCause,
    /// The frame and the digest of the record that the surface remembers.
    pub frame: Frame,
    pub digest: Digest,
    pub moment: Moment,
}

/// The record from which the next output must descend.
#[derive(Clone, Copy)]
pub struct LastOutput {
    digest: Digest,
    pub frame: Frame,
    pub aligned_ns: i64,
    /// Whether the last move has the surface's own event.
    pub is_recorded: bool,
}

impl LastOutput {
    pub const NONE: Self = Self { digest: Digest::GENESIS, frame: Frame(0), aligned_ns: i64::MIN, is_recorded: false };
}

/// What an output or an epoch changed in the surface's history.
#[derive(Default)]
pub struct Advance {
    /// The inferred outputs after this frame did not move the surface, or it has forgotten them.
    pub retracted_after: Option<Frame>,
    /// Those that took effect, in order.
    pub commands: Vec<CarriedCommand>,
}

/// The records from an output back to the last one.
#[derive(Default)]
struct Ancestry {
    commands: Vec<CarriedCommand>,
    is_descendant: bool,
    has_reset: bool,
    /// One of them has no recorded vote.
    is_partial: bool,
    /// The most frames between one of them and its parent.
    max_parent_age: u64,
    /// The frame of the latest ancestor that had taken effect before.
    junction_frame: Option<Frame>,
    /// The first ancestor that was not visited.
    root: Option<Digest>,
}

impl History {
    /// Lets the next output descend from `digest`, unless the surface itself records that output.
    pub fn add_base(&mut self, digest: Digest) {
        if !self.bases.contains(&digest) {
            self.bases.push(digest);
        }
    }

    /// As [`Self::add_base`], for the record of `frame`.
    pub fn add_base_at(&mut self, frame: Frame) {
        if let Some(node) = self.records.iter().rfind(|node| node.snapshot.frame == frame) {
            self.add_base(node.snapshot.digest);
        }
    }

    /// Names the history of the next output, in format version 2. Only the first output of a new one may descend from a base.
    pub fn set_history(&mut self, history: Option<Frame>) {
        if std::mem::replace(&mut self.last_history, history) == history && history.is_some() {
            self.bases.clear();
        }
    }

    /// Judges what the surface remembers at the start of an epoch, and continues from there.
    pub fn judge_epoch(&mut self, context: &mut Context, evidence: &Evidence, start: EpochStart) -> Advance {
        let (EpochStart { cause, frame, digest, moment }, last) = (start, self.last_output);
        if digest == last.digest {
            return Advance::default();
        }
        let span = last.aligned_ns..=moment.aligned_ns;
        let is_complete = last.is_recorded && context.is_surface_recorded(span.clone());
        let has_kept_disk = context.impairments.find_affected(&[Kind::Kill], span.clone()).has_any(Process::AIRFRAME)
            && !context.impairments.has_lost_disk(Process::AIRFRAME, span);
        let is_new = self.find_node(digest).is_some_and(|node| node.parent.is_some() && !node.has_taken_effect);
        let problem = match cause {
            EpochCause::Timeout | EpochCause::Expired => Some("not to its last output"),
            EpochCause::Seeded if is_new => Some("which never moved it"),
            EpochCause::MemoryLost if !has_kept_disk => None,
            EpochCause::Seeded => None,
            EpochCause::Restart | EpochCause::MemoryLost => {
                (frame < self.last_setpoint_frame).then_some("which lacks a setpoint that it executed")
            }
        };
        if let Some(problem) = problem.filter(|_| is_complete) {
            let detail = format!("the surface went to the record {digest} of frame {frame}, {problem}");
            context.add_violation(Promise::P1, last.frame, detail);
        }
        // A surface stores a move before it records it, and can be killed in between.
        let base = Subject { frame, digest, aligned_ns: moment.aligned_ns };
        let commands =
            if is_new { self.judge_descent(context, evidence, &base, is_complete).commands } else { Vec::new() };
        self.last_output = LastOutput { digest, frame, ..last };
        self.last_setpoint_frame = self.last_setpoint_frame.min(frame);
        Advance { retracted_after: (!last.is_recorded).then_some(frame), commands }
    }

    /// Judges the ancestry of a record that moved the surface. `is_recorded` says that the surface itself recorded the
    /// move, and `was_safe` whether it held the safe output until then.
    pub fn judge_output(
        &mut self,
        context: &mut Context,
        evidence: &Evidence,
        output: &Subject,
        is_recorded: bool,
        was_safe: Option<bool>,
    ) -> Advance {
        let (Subject { frame, digest, aligned_ns }, last) = (*output, self.last_output);
        let is_complete = is_recorded && last.is_recorded && context.is_surface_recorded(last.aligned_ns..=aligned_ns);
        if is_complete && frame <= last.frame {
            let detail = format!("the surface moved to this frame after frame {}", last.frame);
            context.add_violation(Promise::P4, frame, detail);
        }
        let has_new_base = !is_complete && !self.bases.is_empty();
        let ancestry = self.judge_descent(context, evidence, output, is_complete);
        let Ancestry { has_reset, is_partial, max_parent_age, is_descendant, .. } = ancestry;
        // Before epochs, an output could end the safe state in the frame in which it began.
        let has_gap = max_parent_age > SAFE_STATE_MISS_COUNT + u64::from(!context.has_epochs);
        // In format version 1 the reset is optional.
        if (was_safe == Some(true) || has_gap)
            && is_descendant
            && !has_reset
            && !is_partial
            && context.resets_to_safe_output
        {
            context.add_violation(Promise::P5, frame, "the safe output ended without a reset of the law".to_owned());
        } else if has_reset && was_safe == Some(false) && !has_new_base {
            context.add_violation(Promise::P1, frame, "the law was reset with no safe output before it".to_owned());
        }
        if frame > last.frame + 1 && self.is_incomplete(context, evidence, aligned_ns) {
            self.forgotten_through = Some(frame);
        }
        self.last_output = LastOutput { digest, frame, aligned_ns, is_recorded };
        // The base of a reset can be older than every record that is kept.
        let junction_frame = ancestry.junction_frame.or(has_reset.then_some(Frame(0)));
        let retracted_after = junction_frame.filter(|&junction| junction < last.frame && !last.is_recorded);
        Advance { retracted_after, commands: ancestry.commands }
    }

    /// `is_complete` says that the surface has recorded everything since the last output.
    fn judge_descent(
        &mut self,
        context: &mut Context,
        evidence: &Evidence,
        output: &Subject,
        is_complete: bool,
    ) -> Ancestry {
        let bases = std::mem::take(&mut self.bases);
        let bases = if is_complete { &[] } else { bases.as_slice() };
        // An epoch that nobody recorded shows in its reset, whose parent is what the surface remembered.
        let mut ancestry = self.trace_ancestry(output.digest, bases, context.has_epochs && !is_complete);
        let is_traced = ancestry.root.is_some_and(|digest| self.find_node(digest).is_some());
        if !ancestry.is_descendant && (is_traced || !self.is_incomplete(context, evidence, output.aligned_ns)) {
            let (digest, LastOutput { digest: last_digest, frame, .. }) = (output.digest, self.last_output);
            let detail = format!("the output {digest} does not descend from the output {last_digest} of frame {frame}");
            context.add_violation(Promise::P1, output.frame, detail);
        }
        ancestry.commands.reverse();
        self.last_setpoint_frame = ancestry.commands.last().map_or(self.last_setpoint_frame, |(_, frame, _)| *frame);
        ancestry
    }

    /// Marks the record `digest` and its ancestors as having taken effect.
    fn trace_ancestry(&mut self, digest: Digest, bases: &[Digest], follows_resets: bool) -> Ancestry {
        let mut ancestry = Ancestry { root: Some(digest), ..<_>::default() };
        for node in self.records.iter_mut().rev() {
            if Some(node.snapshot.digest) != ancestry.root {
                continue;
            }
            if std::mem::replace(&mut node.has_taken_effect, true) && ancestry.is_descendant {
                ancestry.junction_frame = Some(node.snapshot.frame);
                break;
            }
            ancestry.commands.extend(node.command.take());
            ancestry.root = node.parent;
            if !ancestry.is_descendant {
                ancestry.has_reset |= node.is_reset == Some(true);
                ancestry.is_partial |= node.is_reset.is_none();
                ancestry.max_parent_age = ancestry.max_parent_age.max(node.parent_age);
                ancestry.is_descendant = follows_resets && node.is_reset == Some(true)
                    || node.parent.is_some_and(|parent| parent == self.last_output.digest || bases.contains(&parent));
            }
        }
        ancestry
    }
}
