//! The recent records for which a channel holds the law's state.
//!
//! A record's digest covers its parent, its inputs and its state. So a channel needs nobody's word for a record: it
//! recomputes the record from the parent's state and compares. A well-formed record that was never applied can only
//! lead to votes that `surfaces` refuses.

use std::collections::VecDeque;

use gerrow_law::{Law, LawError, Setpoints, Step, Values};
use gerrow_record::{Digest, Frame, Sequence};

use crate::keys::hash_bytes;
use crate::message::{FrameInputs, FrameRecord};

/// Longer than the run of missed frames after which the safe state allows a reset.
pub const HISTORY_FRAMES: u64 = 8;

/// A record with the law's state after it.
#[derive(Clone, Debug, Hash)]
pub struct Computed {
    pub digest: Digest,
    pub record: FrameRecord,
    pub state: Vec<u8>,
}

/// What a frame's computation starts from.
pub struct Base<'a> {
    digest: Digest,
    setpoints: Setpoints,
    setpoint_sequences: [Sequence; 3],
    output: &'a Values,
    /// `None` for a reset.
    state: Option<&'a [u8]>,
}

impl<'a> Base<'a> {
    pub fn continue_from(parent: &'a Computed) -> Self {
        let FrameRecord { setpoints, setpoint_sequences, ref output, .. } = parent.record;
        Self { digest: parent.digest, setpoints, setpoint_sequences, output, state: Some(&parent.state) }
    }

    /// `parent` is `None` before the aircraft's first record.
    pub fn reset_from(parent: Option<&'a FrameRecord>, law: &'a dyn Law) -> Self {
        let description = law.get_description();
        Self {
            digest: parent.map_or(Digest::GENESIS, FrameRecord::compute_digest),
            setpoints: parent.map_or(description.initial_setpoints, |parent| parent.setpoints),
            setpoint_sequences: parent.map(|parent| parent.setpoint_sequences).unwrap_or_default(),
            output: parent.map_or(&description.safe_output, |parent| &parent.output),
            state: None,
        }
    }

    /// Runs the law. `state` is a buffer to reuse.
    pub fn compute_record(
        &self,
        law: &dyn Law,
        frame: Frame,
        inputs: FrameInputs,
        mut state: Vec<u8>,
    ) -> Result<Computed, LawError> {
        let (mut setpoints, mut setpoint_sequences) = (self.setpoints, self.setpoint_sequences);
        if let Some(command) = &inputs.command
            && let Some(index) = command.body.order.action.get_setpoint_index()
        {
            command.body.order.apply_to(&mut setpoints);
            setpoint_sequences[index] = command.body.sequence;
        }
        let parent_state = match self.state {
            Some(parent_state) => parent_state,
            None => &law.initialize_state(self.output, &self.setpoints)?,
        };
        let Step { output, sensor_flags } = law.compute_step(parent_state, &inputs.samples, &setpoints, &mut state)?;
        let state_digest = hash_bytes(&state);
        let record = FrameRecord {
            frame,
            parent: self.digest,
            inputs,
            state_digest,
            setpoints,
            setpoint_sequences,
            output,
            sensor_flags,
        };
        Ok(Computed { digest: record.compute_digest(), record, state })
    }
}

#[derive(Clone, Debug, Default, Hash)]
pub struct History {
    /// Newest first.
    computed: VecDeque<Computed>,
    /// Records whose parent's state is missing, from each channel and from `surfaces`. They bridge the frames that
    /// pass during a state transfer.
    pending: [VecDeque<FrameRecord>; 4],
    spare_state: Vec<u8>,
}

impl History {
    /// The index of `surfaces` among the sources of records.
    pub const SURFACES_SOURCE: usize = 3;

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

    /// Drops the records that are too old or, after a clock jump, too new for `frame`, except `pinned`.
    pub fn prune_records(&mut self, frame: Frame, pinned: Option<&FrameRecord>) {
        let is_recent = |record: &FrameRecord| (frame - HISTORY_FRAMES..=frame + 1).contains(&record.frame);
        self.computed.retain_mut(|computed| {
            let is_kept = is_recent(&computed.record) || pinned == Some(&computed.record);
            if !is_kept {
                self.spare_state = std::mem::take(&mut computed.state);
            }
            is_kept
        });
        self.pending.iter_mut().for_each(|pending| pending.retain(is_recent));
    }

    /// Takes in a record for which this channel did not vote. Returns whether it could be recomputed.
    pub fn learn_record(&mut self, source: usize, record: &FrameRecord, law: &dyn Law) -> bool {
        if !self.pending[source].contains(record) {
            self.pending[source].truncate(HISTORY_FRAMES as usize);
            self.pending[source].push_front(record.clone());
        }
        self.recompute_pending(law);
        self.find_digest(record).is_some()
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
