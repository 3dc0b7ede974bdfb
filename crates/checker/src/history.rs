//! P1: each output equals the control law recomputed along the applied history.
//!
//! The checker carries its own law state from record to record. Where the record does not allow that (after a gap,
//! a difference, or a restart of `surfaces` from a record older than those kept here), it resumes from a reset or
//! from the equal checkpoints of two channels.

use std::collections::VecDeque;
use std::sync::Arc;

use gerrow_law::{Law, Setpoints, Values};
use gerrow_record::{Digest, Frame, Inputs, Process};

use crate::context::Context;
use crate::evidence::Applied;
use crate::{Difference, Promise};

/// How far back a restarted `surfaces` can recover and still be recomputed.
const MAX_RECORD_COUNT: usize = 128;

/// The law's situation after one record.
#[derive(Clone, Default, PartialEq)]
pub struct Snapshot {
    pub frame: Frame,
    pub digest: Digest,
    pub output: Values,
    pub setpoints: Option<Setpoints>,
    pub state: Option<Vec<u8>>,
}

pub struct History {
    law: Arc<dyn Law>,
    /// The last is the parent of the next record.
    records: VecDeque<Snapshot>,
    /// Whether `records` ends with the last applied record.
    is_contiguous: bool,
    /// `records` holds every record applied after this frame.
    forgotten_through: Option<Frame>,
    checkpoints: [Option<Snapshot>; 3],
    spare_state: Vec<u8>,
}

impl History {
    pub fn new(law: Arc<dyn Law>) -> Self {
        let records = [create_genesis(law.as_ref())].into();
        Self {
            law,
            records,
            is_contiguous: true,
            forgotten_through: None,
            checkpoints: <_>::default(),
            spare_state: Vec::new(),
        }
    }

    pub fn add_checkpoint(&mut self, channel: Process, checkpoint: Snapshot) {
        self.checkpoints[channel.get_index()] = Some(checkpoint);
    }

    /// Notes that records may have been applied without an event.
    pub fn mark_gap(&mut self) {
        self.is_contiguous = false;
    }

    /// A boot of `surfaces` that recovers no record continues from the genesis.
    pub fn mark_restart(&mut self) {
        self.push_record(create_genesis(self.law.as_ref()));
    }

    pub fn judge_recovery(&mut self, context: &mut Context, recovered: Snapshot) {
        let Snapshot { frame, digest, .. } = recovered;
        let known = match digest {
            Digest::GENESIS => Some(create_genesis(self.law.as_ref())),
            _ => self.records.iter().rfind(|record| record.digest == digest).cloned(),
        };
        let is_genuine = match &known {
            Some(known) => {
                known.output == recovered.output && known.setpoints.is_none_or(|own| Some(own) == recovered.setpoints)
            }
            None => !self.is_contiguous || Some(frame) <= self.forgotten_through,
        };
        if !is_genuine {
            let detail = format!("actuator:surfaces recovered a record {digest} that it never applied");
            context.add_violation(Promise::P1, frame, detail);
        }
        if !self.is_contiguous {
            self.forgotten_through = self.forgotten_through.max(Some(frame));
        }
        self.push_record(Snapshot { state: known.and_then(|known| known.state), ..recovered });
        self.is_contiguous = true;
    }

    /// Returns whether the output was recomputed.
    pub fn judge_record(&mut self, context: &mut Context, applied: &Applied, inputs: Option<&Inputs>) -> bool {
        let Applied { frame, digest, parent, .. } = *applied;
        let last_digest = self.records.back().map(|last| last.digest);
        if last_digest != Some(parent) {
            if let Some(last_digest) = last_digest.filter(|_| self.is_contiguous) {
                let detail = format!("the applied record's parent is {parent}; the last applied is {last_digest}");
                context.add_violation(Promise::P1, frame, detail);
            }
            self.forgotten_through = Some(frame);
            self.push_record(Snapshot { frame, digest: parent, ..<_>::default() });
        }
        self.is_contiguous = true;
        self.adopt_checkpoint();
        let mut record = Snapshot { frame, digest, output: applied.output.clone(), setpoints: None, state: None };
        if let Err(detail) = inputs.map_or(Ok(()), |inputs| self.recompute_record(inputs, &mut record)) {
            context.add_violation(Promise::P1, frame, detail.clone());
            context.report.first_difference.get_or_insert(Difference { frame, aircraft: context.aircraft, detail });
        }
        let is_recomputed = record.state.is_some();
        self.push_record(record);
        is_recomputed
    }

    /// Fills in the setpoints and the state of `record`, as far as its parent's are known.
    fn recompute_record(&mut self, inputs: &Inputs, record: &mut Snapshot) -> Result<(), String> {
        let Some(parent) = self.records.back() else { return Ok(()) };
        let Some(parent_setpoints) = parent.setpoints else { return Ok(()) };
        let setpoints = record.setpoints.insert(parent_setpoints);
        inputs.command.iter().for_each(|order| order.apply_to(setpoints));
        let describe_error = |error| format!("the record was applied, but recomputing it fails: {error}");
        let reset_state = inputs.reset.then(|| self.law.initialize_state(&parent.output, &parent_setpoints));
        let reset_state = reset_state.transpose().map_err(describe_error)?;
        let Some(state) = reset_state.as_ref().or(parent.state.as_ref()) else { return Ok(()) };
        let mut next_state = std::mem::take(&mut self.spare_state);
        let step = self.law.compute_step(state, &inputs.samples, setpoints, &mut next_state).map_err(describe_error)?;
        if step.output != record.output {
            return Err(self.describe_difference(&record.output, &step.output));
        }
        record.state = Some(next_state);
        Ok(())
    }

    fn describe_difference(&self, applied: &Values, recomputed: &Values) -> String {
        let fields = applied.iter().zip(recomputed.iter()).zip(&self.law.get_description().output_fields);
        match fields.into_iter().find(|((applied, recomputed), _)| applied.to_bits() != recomputed.to_bits()) {
            Some(((applied, recomputed), field)) => {
                format!("output field `{}` was applied as {applied:?} and recomputes to {recomputed:?}", field.name)
            }
            None => format!("the applied output has {} fields and the law's has {}", applied.len(), recomputed.len()),
        }
    }

    fn adopt_checkpoint(&mut self) {
        let Some(parent) = self.records.back_mut().filter(|parent| parent.state.is_none()) else { return };
        let candidates = self.checkpoints.iter().flatten().filter(|checkpoint| checkpoint.digest == parent.digest);
        let has_twin = |checkpoint: &&Snapshot| candidates.clone().filter(|other| other == checkpoint).count() >= 2;
        if let Some(checkpoint) = candidates.clone().find(has_twin) {
            *parent = checkpoint.clone();
        }
    }

    fn push_record(&mut self, record: Snapshot) {
        if self.records.len() == MAX_RECORD_COUNT
            && let Some(oldest) = self.records.pop_front()
        {
            self.forgotten_through = self.forgotten_through.max(Some(oldest.frame));
            self.spare_state = oldest.state.unwrap_or_default();
        }
        self.records.push_back(record);
    }
}

fn create_genesis(law: &dyn Law) -> Snapshot {
    let (output, setpoints) = (law.get_description().safe_output.clone(), law.get_description().initial_setpoints);
    let state = law.initialize_state(&output, &setpoints).ok();
    Snapshot { frame: Frame(0), digest: Digest::GENESIS, output, setpoints: Some(setpoints), state }
}
