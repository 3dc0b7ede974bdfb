//! P1: each output descends from every earlier output that the surface remembers, and equals the law recomputed along
//! its parents. P5: a reset ends each safe output, and nothing else.
//!
//! Records form a tree, since one that was chosen too late to move the surface may or may not become a parent. The
//! checker carries its own law state from parent to child. Where the record does not allow that (after a gap or a
//! difference), it resumes from a reset or from the equal checkpoints of two channels.

mod ancestry;

use std::collections::VecDeque;
use std::sync::Arc;

use gerrow_law::{FieldList, Law, LawDescription, ResetBase, SettingWords, Values};
use gerrow_record::{CommandSpec, Digest, Frame, Inputs, Process, ProcessSet};

use self::ancestry::LastOutput;
pub use self::ancestry::{Advance, EpochStart};
use crate::Promise;
use crate::context::Context;
use crate::evidence::{Evidence, Subject, Vote};
use crate::export::ReplayedRecord;
use crate::frames::tally::LawSignals;
use crate::impairments::{Kind, SECOND_NS};

/// How far back the base of an epoch can be and still be compared with its record.
const MAX_RECORD_COUNT: usize = 128;

/// A channel records its tables once a minute.
const MAX_TABLE_AGE_NS: i64 = 65 * SECOND_NS;

/// The law's situation after one record.
#[derive(Clone, Default, PartialEq)]
pub struct Snapshot {
    pub frame: Frame,
    pub digest: Digest,
    pub output: Values,
    pub setpoints: Option<SettingWords>,
    pub state: Option<Vec<u8>>,
    /// `None` unless the checker has recomputed the record.
    pub signals: Option<LawSignals>,
}

/// A setpoint command, with the frame and the time of the record that carries it.
pub type CarriedCommand = (CommandSpec, Frame, i64);

#[derive(Clone, Default)]
struct Node {
    snapshot: Snapshot,
    /// `None` if no event names it.
    parent: Option<Digest>,
    /// Until the record or a descendant has moved the surface.
    command: Option<CarriedCommand>,
    has_taken_effect: bool,
    /// `None` if no vote is recorded.
    is_reset: Option<bool>,
    /// The frames since its parent, if that is known.
    parent_age: u64,
}

#[derive(Clone)]
pub struct History {
    /// `None` while the record is of a law that this binary lacks.
    law: Option<Arc<dyn Law>>,
    /// The laws of later deployments, each with the frame of its first output.
    deployed_laws: VecDeque<(Frame, Option<Arc<dyn Law>>)>,
    genesis: Node,
    /// The latest records that a lane applied, and their ancestors. A parent precedes its children.
    records: VecDeque<Node>,
    last_output: LastOutput,
    /// The frame of the latest record with a setpoint command among that output and its ancestors.
    last_setpoint_frame: Frame,
    /// In format version 2, the frame in which the history of that output began.
    last_history: Option<Frame>,
    /// The records from which a lane has continued since then. They stand for the bases of an unrecorded surface.
    bases: Vec<Digest>,
    /// The records that the surface or a lane named as its base and that are not yet judged, with their times.
    recoveries: Vec<(Snapshot, i64)>,
    /// `records` holds every record applied after this frame.
    forgotten_through: Option<Frame>,
    checkpoints: [Option<Snapshot>; 3],
    spare_state: Vec<u8>,
}

impl History {
    pub fn new(law: Arc<dyn Law>) -> Self {
        Self {
            genesis: create_genesis(law.get_description(), Some(law.as_ref())),
            law: Some(law),
            deployed_laws: VecDeque::new(),
            records: VecDeque::new(),
            last_output: LastOutput::NONE,
            last_setpoint_frame: Frame(0),
            last_history: None,
            bases: Vec::new(),
            recoveries: Vec::new(),
            forgotten_through: None,
            checkpoints: <_>::default(),
            spare_state: Vec::new(),
        }
    }

    /// One law can't continue from another's state.
    pub fn change_law(&mut self, description: &LawDescription, law: Option<Arc<dyn Law>>) {
        self.records.iter_mut().for_each(|node| node.snapshot.state = None);
        (self.genesis, self.checkpoints) = (create_genesis(description, law.as_deref()), <_>::default());
        self.law = law;
    }

    /// As [`Self::change_law`], from `frame` on, for a law with the same declaration.
    pub fn deploy_law(&mut self, frame: Frame, law: Option<Arc<dyn Law>>) {
        self.deployed_laws.push_back((frame, law));
    }

    pub fn get_forgotten_through(&self) -> Option<Frame> {
        self.forgotten_through
    }

    /// Returns whether the record `digest` is already judged, or is older than all that are kept.
    pub fn has_passed(&self, frame: Frame, digest: Digest) -> bool {
        Some(frame) <= self.forgotten_through || self.find_node(digest).is_some()
    }

    /// Returns `None` unless the record `digest` was recomputed.
    pub fn find_signals(&self, digest: Digest) -> Option<&LawSignals> {
        self.find_node(digest)?.snapshot.signals.as_ref()
    }

    pub fn add_checkpoint(&mut self, channel: Process, checkpoint: Snapshot) {
        self.checkpoints[channel.get_index()] = Some(checkpoint);
    }

    /// A base can be named before another host's events about it are due, so it is judged with the next record.
    pub fn add_recovery(&mut self, base: Snapshot, aligned_ns: i64) {
        if self.recoveries.iter().all(|(other, _)| *other != base) {
            self.recoveries.push((base, aligned_ns));
        }
    }

    fn judge_recovery(&mut self, context: &mut Context, evidence: &Evidence, base: Snapshot, aligned_ns: i64) {
        let Snapshot { frame, digest, .. } = base;
        self.add_unapplied(context, evidence, digest);
        if !context.has_epochs {
            self.add_base(digest);
        }
        let known = self.find_node(digest).cloned();
        let is_genuine = match known.as_ref().map(|node| &node.snapshot) {
            Some(known) => {
                (known.output.is_empty() || base.output.is_empty() || known.output == base.output)
                    && known.setpoints.is_none_or(|own| Some(own) == base.setpoints)
            }
            // The surface's memory can be older than the flight record, or come from a migration.
            None if context.has_epochs && !self.last_output.is_recorded => true,
            None => Some(frame) <= self.forgotten_through || self.is_incomplete(context, evidence, aligned_ns),
        };
        if !is_genuine {
            let detail =
                format!("the history continues from a record {digest} that was never applied or certified as named");
            context.add_violation(Promise::P1, frame, detail);
        }
        match self.records.iter_mut().rfind(|node| node.snapshot.digest == digest) {
            Some(node) if base.output.is_empty() => node.snapshot.setpoints = base.setpoints,
            Some(node) => {
                node.snapshot = Snapshot { state: node.snapshot.state.take(), signals: node.snapshot.signals, ..base }
            }
            None if known.is_none() => self.push_node(Node { snapshot: base, ..<_>::default() }),
            None => {}
        }
    }

    /// Adds a record that a lane applied, with the `parent` that the lane named. Returns whether it was recomputed.
    pub fn judge_record(
        &mut self,
        context: &mut Context,
        evidence: &Evidence,
        subject: &Subject,
        vote: Option<&Vote>,
        parent: Option<Digest>,
    ) -> bool {
        while let Some((_, law)) = self.deployed_laws.pop_front_if(|(frame, _)| *frame <= subject.frame) {
            self.records.iter_mut().chain([&mut self.genesis]).for_each(|node| node.snapshot.state = None);
            (self.law, self.checkpoints) = (law, <_>::default());
        }
        let is_due = |(base, time_ns): &mut (Snapshot, i64)| {
            base.frame < subject.frame
                || Some(base.digest) == parent
                || subject.aligned_ns.saturating_sub(*time_ns) > SECOND_NS
        };
        for (base, aligned_ns) in self.recoveries.extract_if(.., is_due).collect::<Vec<_>>() {
            self.judge_recovery(context, evidence, base, aligned_ns);
        }
        let parent = parent.or(vote.map(|vote| vote.parent));
        parent.into_iter().for_each(|parent| self.add_unapplied(context, evidence, parent));
        self.add_record(context, subject, vote, parent)
    }

    /// Returns whether records between the last output and `aligned_ns` can be unknown to the checker.
    fn is_incomplete(&self, context: &Context, evidence: &Evidence, aligned_ns: i64) -> bool {
        let LastOutput { frame: last_frame, aligned_ns: last_ns, .. } = self.last_output;
        let span = last_ns..=aligned_ns.saturating_add(SECOND_NS / 2);
        context.impairments.find_affected(&[Kind::Unrecorded], span).has_any(ProcessSet::CHANNELS | ProcessSet::LANES)
            || evidence.get_dropped_through() > Some(last_frame)
    }

    fn find_node(&self, digest: Digest) -> Option<&Node> {
        self.records.iter().rev().chain([&self.genesis]).find(|node| node.snapshot.digest == digest)
    }

    /// Adds the record `digest` and its ancestors, as far as no lane applied them, from the channels' votes.
    fn add_unapplied(&mut self, context: &mut Context, evidence: &Evidence, mut digest: Digest) {
        let mut ancestors: Vec<(Subject, &Vote)> = Vec::new();
        while self.find_node(digest).is_none()
            && let Some(subject) = evidence.find_unapplied(context, digest)
            && Some(subject.frame) > self.forgotten_through
            && ancestors.last().is_none_or(|(child, _)| subject.frame < child.frame)
            && let Some(vote) = evidence.judge_record(context, &subject).vote
        {
            ancestors.push((subject, vote));
            digest = vote.parent;
        }
        for (subject, vote) in ancestors.into_iter().rev() {
            self.add_record(context, &subject, Some(vote), Some(vote.parent));
        }
    }

    fn add_record(
        &mut self,
        context: &mut Context,
        subject: &Subject,
        vote: Option<&Vote>,
        parent: Option<Digest>,
    ) -> bool {
        let Subject { frame, digest, aligned_ns, .. } = *subject;
        let mut node = Node { snapshot: Snapshot { frame, digest, ..<_>::default() }, parent, ..<_>::default() };
        if let Some(Vote { parent, inputs, output, .. }) = vote {
            (node.snapshot.output, node.is_reset) = (output.clone(), Some(inputs.reset));
            node.command = inputs.command.clone().map(|command| (command, frame, aligned_ns));
            let buffer = std::mem::take(&mut self.spare_state);
            if let Some(parent) = self.find_snapshot(*parent) {
                node.parent_age = frame.count_since(parent.frame);
                if let Err(detail) = self.recompute_record(context, parent, inputs, &mut node.snapshot, buffer) {
                    context.add_difference(frame, detail);
                }
            }
        }
        let span = aligned_ns.saturating_sub(MAX_TABLE_AGE_NS)..=aligned_ns.saturating_add(SECOND_NS / 2);
        if let Some(settings) = node.snapshot.setpoints.filter(|_| self.law.is_some())
            && context.tables.resolve_settings(settings).is_none()
            && !context.impairments.find_affected(&[Kind::Unrecorded], span).has_any(ProcessSet::CHANNELS)
        {
            context.add_violation(
                Promise::P1,
                frame,
                "no channel has recorded the rows of the record's table".to_owned(),
            );
        }
        let is_recomputed = node.snapshot.state.is_some();
        self.push_node(node);
        is_recomputed
    }

    /// Returns the checker's own snapshot of the record `digest`, or two channels' if that has no state.
    fn find_snapshot(&self, digest: Digest) -> Option<&Snapshot> {
        let own = self.find_node(digest).map(|node| &node.snapshot);
        let checkpoints = self.checkpoints.iter().flatten().filter(|checkpoint| checkpoint.digest == digest);
        let is_confirmed =
            |checkpoint: &&Snapshot| checkpoints.clone().filter(|other| other == checkpoint).count() >= 2;
        own.filter(|own| own.state.is_some()).or_else(|| checkpoints.clone().find(is_confirmed)).or(own)
    }

    /// Fills in the setpoints and the state of `record`, as far as those of `parent` are known.
    fn recompute_record(
        &self,
        context: &Context,
        parent: &Snapshot,
        inputs: &Inputs,
        record: &mut Snapshot,
        mut next_state: Vec<u8>,
    ) -> Result<(), String> {
        let Some(parent_setpoints) = parent.setpoints else { return Ok(()) };
        let resuming_law = self.law.as_ref().filter(|_| inputs.reset).map(|law| law.get_description());
        let parent_setpoints = resuming_law.map_or(parent_setpoints, |law| law.resume_settings(parent.setpoints));
        let setpoints = record.setpoints.insert(parent_setpoints.lose_tables(if inputs.reset {
            inputs.lost_table_mask
        } else {
            0
        }));
        inputs.command.iter().for_each(|command| command.apply_to(setpoints));
        let Some((law, settings)) = self.law.as_ref().zip(context.tables.resolve_settings(*setpoints)) else {
            return Ok(());
        };
        if let Some(CommandSpec { id, .. }) = &inputs.command
            && let Some(conflict) = law.get_description().definition.find_conflict(&settings)
        {
            return Err(format!("the record carries command `{id}`, which validate_settings refuses: {conflict}"));
        }
        let describe_error = |error| format!("the record was voted, but recomputing it fails: {error}");
        let retained = inputs.retained.as_deref().copied().unwrap_or_default();
        if inputs.reset && parent.signals.is_some_and(|expected| expected.retained != retained) {
            return Err("the reset starts from another retained state than its parent's".to_owned());
        }
        let reset_state = inputs.reset.then(|| {
            if law.get_description().resets_with_new_setpoint() && context.resets_to_safe_output {
                let base = ResetBase { retained, age_frames: record.frame.count_since(parent.frame) };
                return Ok(base.compute_reset(&**law, &inputs.samples, &settings, &mut next_state)?.0);
            }
            let last_output =
                if context.resets_to_safe_output { &self.genesis.snapshot.output } else { &parent.output };
            law.initialize_state(last_output, &parent_setpoints.into())
        });
        let reset_state = reset_state.transpose().map_err(describe_error)?;
        let Some(state) = reset_state.as_ref().or(parent.state.as_ref()) else { return Ok(()) };
        let step = law.compute_step(state, &inputs.samples, &settings, &mut next_state).map_err(describe_error)?;
        if step.output != record.output {
            return Err(describe_difference(law.as_ref(), &record.output, &step.output));
        }
        let signals = LawSignals { telemetry: step.telemetry, retained: step.retained };
        (record.state, record.signals) = (Some(next_state), Some(signals));
        if let Some(export) = &context.export {
            let (aircraft, parent, step) = (context.aircraft, parent.digest, &step);
            export.write_record(
                &**law,
                &ReplayedRecord { aircraft, parent, parent_state: state, inputs, step, result: record },
            );
        }
        Ok(())
    }

    /// Keeps every record since the last output, since any of them can be an ancestor of the next.
    fn push_node(&mut self, node: Node) {
        let last_frame = self.last_output.frame;
        while self.records.len() >= MAX_RECORD_COUNT
            && let Some(oldest) =
                self.records.pop_front_if(|oldest| !(last_frame..=node.snapshot.frame).contains(&oldest.snapshot.frame))
        {
            self.forgotten_through = self.forgotten_through.max(Some(oldest.snapshot.frame));
            self.spare_state = oldest.snapshot.state.unwrap_or_default();
        }
        self.records.push_back(node);
    }
}

fn describe_difference(law: &dyn Law, applied: &Values, recomputed: &Values) -> String {
    match law.get_description().output_fields.find_difference(applied, recomputed) {
        Some((field, applied, recomputed)) => {
            format!("output field `{}` was applied as {applied} and recomputes to {recomputed}", field.name)
        }
        None => format!("the applied output has {} fields and the law's has {}", applied.len(), recomputed.len()),
    }
}

fn create_genesis(description: &LawDescription, law: Option<&dyn Law>) -> Node {
    let (output, setpoints) = (description.safe_output.clone(), description.initial_settings);
    let state = law.and_then(|law| law.initialize_state(&output, &setpoints.into()).ok());
    let snapshot =
        Snapshot { frame: Frame(0), digest: Digest::GENESIS, output, setpoints: Some(setpoints), state, signals: None };
    Node { snapshot, ..<_>::default() }
}
