//! The recent records for which a channel holds the law's state.
//!
//! A record's digest covers its parent, its inputs and its state. So a channel needs nobody's word for a record: it
//! recomputes the record from the parent's state and compares. A well-formed record that was never chosen can only
//! lead to votes that the lanes refuse.

use std::collections::VecDeque;

use gerrow_law::surface::Summary;
use gerrow_law::{Law, LawError, Setpoints, Step};
use gerrow_record::{Digest, Epoch, Frame};

use crate::SAFE_STATE_MISSED_FRAMES;
use crate::keys::hash_bytes;
use crate::message::{FrameInputs, FrameRecord};

/// P5: after a longer gap the surface has the safe output, so the next record is a reset and needs no state.
pub const MAX_PARENT_AGE_FRAMES: u64 = SAFE_STATE_MISSED_FRAMES + 1;

/// A record with the law's state after it.
#[derive(Clone, Debug, Hash)]
pub struct Computed {
    pub digest: Digest,
    pub record: FrameRecord,
    pub state: Vec<u8>,
}

/// What a frame's computation starts from.
pub struct Base<'a> {
    pub epoch: Epoch,
    /// The parent; `None` before the aircraft's first record.
    pub summary: Option<Summary>,
    /// The parent with its state; `None` for a reset.
    pub continued: Option<&'a Computed>,
}

impl<'a> Base<'a> {
    pub fn continue_from(parent: &'a Computed) -> Self {
        let Computed { digest, record, .. } = parent;
        Self { epoch: record.epoch, summary: Some(record.create_summary(*digest)), continued: Some(parent) }
    }

    pub fn get_setpoints(&self, law: &dyn Law) -> Setpoints {
        self.summary.map_or(law.get_description().initial_setpoints, |parent| parent.setpoints)
    }

    /// Runs the law. `state` is a buffer to reuse.
    pub fn compute_record(
        &self,
        law: &dyn Law,
        frame: Frame,
        inputs: FrameInputs,
        mut state: Vec<u8>,
    ) -> Result<Computed, LawError> {
        let mut setpoints = self.get_setpoints(law);
        let (parent_frame, parent, history) =
            self.summary.map(|parent| (parent.frame, parent.digest, parent.history)).unwrap_or_default();
        let command = inputs.command.as_ref().and_then(|command| {
            command.body.spec.apply_to(&mut setpoints);
            Some((command.body.spec.action.get_setpoint_index()?, command.body.compute_mark()))
        });
        let parent_state = match self.continued {
            Some(parent) => &parent.state,
            None => &law.initialize_state(&law.get_description().safe_output, &setpoints)?,
        };
        let Step { output, sensor_flags } = law.compute_step(parent_state, &inputs.samples, &setpoints, &mut state)?;
        let get_sensors = |inputs: &FrameInputs| inputs.samples.each_ref().map(Option::is_some);
        let is_ordinary = inputs.command.is_none()
            && parent_frame + 1 == frame
            && self.continued.is_some_and(|parent| get_sensors(&parent.record.inputs) == get_sensors(&inputs));
        let record = FrameRecord {
            frame,
            epoch: self.epoch,
            parent,
            is_ordinary,
            inputs,
            state_digest: hash_bytes(&state),
            setpoints,
            setpoint_history: history.create_child(frame.count_since(parent_frame), command),
            output,
            sensor_flags,
        };
        Ok(Computed { digest: record.compute_digest(), record, state })
    }
}

#[derive(Clone, Debug, Default, Hash)]
pub struct StateCache {
    /// Newest first.
    computed: VecDeque<Computed>,
    /// Records whose parent's state is missing, from each channel and from the lanes. They bridge the frames that
    /// pass during a state transfer.
    pending: [VecDeque<FrameRecord>; 4],
    spare_state: Vec<u8>,
}

impl StateCache {
    /// The index of the lanes among the sources of records.
    pub const LANES_SOURCE: usize = 3;

    pub fn find_computed(&self, is_match: impl Fn(&Computed) -> bool) -> Option<&Computed> {
        self.computed.iter().find(|computed| is_match(computed))
    }

    pub fn get_computed(&self, digest: Digest) -> Option<&Computed> {
        self.find_computed(|computed| computed.digest == digest)
    }

    pub fn find_digest(&self, record: &FrameRecord) -> Option<Digest> {
        self.find_computed(|computed| computed.record == *record).map(|computed| computed.digest)
    }

    pub fn take_state_buffer(&mut self) -> Vec<u8> {
        std::mem::take(&mut self.spare_state)
    }

    pub fn insert_computed(&mut self, computed: Computed) {
        if self.get_computed(computed.digest).is_none() {
            self.computed.push_front(computed);
        }
    }

    /// Drops the records that are too old or, after a clock jump, too new for `frame`.
    pub fn prune_records(&mut self, frame: Frame) {
        let is_recent = |record: &FrameRecord| (frame - MAX_PARENT_AGE_FRAMES..=frame + 1).contains(&record.frame);
        self.computed.retain_mut(|computed| {
            let is_kept = is_recent(&computed.record);
            if !is_kept {
                self.spare_state = std::mem::take(&mut computed.state);
            }
            is_kept
        });
        self.pending.iter_mut().for_each(|pending| pending.retain(is_recent));
    }

    /// Takes in a record for which this channel did not vote. Returns its digest if it could be recomputed.
    pub fn learn_record(&mut self, source: usize, record: &FrameRecord, law: &dyn Law) -> Option<Digest> {
        if !self.pending[source].contains(record) {
            self.pending[source].truncate(MAX_PARENT_AGE_FRAMES as usize);
            self.pending[source].push_front(record.clone());
        }
        self.recompute_pending(law);
        self.find_digest(record)
    }

    /// Recomputes every pending record that descends from a held one.
    pub fn recompute_pending(&mut self, law: &dyn Law) {
        while let Some(record) = self.take_computable() {
            let buffer = self.take_state_buffer();
            if let Some(parent) = self.get_computed(record.parent).filter(|_| self.find_digest(&record).is_none())
                && let Ok(computed) =
                    Base::continue_from(parent).compute_record(law, record.frame, record.inputs.clone(), buffer)
                && computed.record == record
            {
                self.insert_computed(computed);
            }
        }
    }

    fn take_computable(&mut self) -> Option<FrameRecord> {
        let is_computable = |record: &FrameRecord| self.get_computed(record.parent).is_some();
        let (source, index) =
            (0..4).find_map(|source| Some((source, self.pending[source].iter().position(is_computable)?)))?;
        self.pending[source].remove(index)
    }
}
