//! The recent records for which a channel holds the law's state.
//!
//! A record's digest covers its parent, its inputs and its state. So a channel needs nobody's word for a record: it
//! recomputes the record from the parent's state and compares. A well-formed record that was never chosen can only
//! lead to votes that the lanes refuse.

use std::collections::VecDeque;

use gerrow_law::surface::Summary;
use gerrow_law::{Law, LawError, ResetBase, RetainedState, Samples, SettingWords, Step};
use gerrow_record::{Digest, Epoch, Frame};

use super::sample_history::SampleHistory;
use crate::keys::hash_bytes;
use crate::message::{Derivation, FrameInputs, FrameRecord, SampleDigest};
use crate::tables::TableStore;
use crate::{SAFE_STATE_MISSED_FRAMES, WorkingSet};

/// P5: after a longer gap the surface has the safe output, so the next record is a reset and needs no state.
pub const MAX_PARENT_AGE_FRAMES: u64 = SAFE_STATE_MISSED_FRAMES + 1;

/// A record with the law's state after it.
#[derive(Clone, Debug, Hash)]
pub struct Computed {
    pub digest: Digest,
    pub record: FrameRecord,
    pub state: Vec<u8>,
    /// `None` if a peer sent the state.
    pub samples: Option<Samples>,
}

/// What a frame's computation starts from.
pub struct Base<'a> {
    pub epoch: Epoch,
    /// The parent; `None` before the aircraft's first record.
    pub summary: Option<Summary>,
    /// The parent with its state; `None` for a reset.
    pub continued: Option<&'a Computed>,
    pub tables: &'a TableStore,
}

impl<'a> Base<'a> {
    pub fn continue_from(parent: &'a Computed, tables: &'a TableStore) -> Self {
        let Computed { digest, record, .. } = parent;
        Self { epoch: record.epoch, summary: Some(record.create_summary(*digest)), continued: Some(parent), tables }
    }

    pub fn get_setpoints(&self, law: &dyn Law) -> SettingWords {
        match self.continued {
            Some(parent) => parent.record.setpoints,
            None => {
                let settings = law.get_description().resume_settings(self.summary.map(|parent| parent.setpoints));
                settings.lose_tables(self.get_lost_table_mask())
            }
        }
    }

    /// See [`gerrow_record::Inputs::lost_table_mask`].
    pub fn get_lost_table_mask(&self) -> u8 {
        let summary = self.summary.as_ref().filter(|_| self.continued.is_none());
        summary.map_or(0, |parent| self.tables.find_lost_mask(&parent.setpoints))
    }

    pub fn get_retained(&self) -> RetainedState {
        self.summary.map(|parent| parent.retained).unwrap_or_default()
    }

    /// Runs the law. `state` is a buffer to reuse.
    pub fn compute_record(
        &self,
        law: &dyn Law,
        frame: Frame,
        inputs: FrameInputs<Samples>,
        mut state: Vec<u8>,
    ) -> Result<Computed, LawError> {
        let mut setpoints = self.get_setpoints(law);
        let (parent_frame, parent, history) =
            self.summary.map(|parent| (parent.frame, parent.digest, parent.history)).unwrap_or_default();
        let command = inputs.command.as_ref().and_then(|command| {
            command.body.spec.apply_to(&mut setpoints);
            Some((command.body.spec.action.get_setpoint_index()?, command.body.compute_mark()))
        });
        let settings = self.tables.resolve_settings(setpoints);
        if let Some(conflict) = command.and_then(|_| law.get_description().definition.find_conflict(&settings)) {
            return Err(LawError::Failed(format!("validate_settings has refused a command: {conflict}")));
        }
        let Step { output, retained, telemetry, sensor_flags, selected_sample } = match self.continued {
            Some(parent) => law.compute_step(&parent.state, &inputs.samples, &settings, &mut state)?,
            None => {
                let base = ResetBase { retained: self.get_retained(), age_frames: frame.count_since(parent_frame) };
                base.compute_reset(law, &inputs.samples, &settings, &mut state)?.1
            }
        };
        let FrameInputs { samples, command: signed_command, reset } = inputs;
        let inputs = FrameInputs { samples: SampleDigest::new(&samples), command: signed_command, reset };
        let is_ordinary = inputs.command.is_none()
            && parent_frame + 1 == frame
            && self
                .continued
                .is_some_and(|parent| parent.record.inputs.samples.sensor_mask == inputs.samples.sensor_mask);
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
            retained,
            telemetry,
            sensor_flags,
            selected_sample,
        };
        Ok(Computed { digest: record.compute_digest(), record, state, samples: Some(samples) })
    }
}

#[derive(Clone, Debug, Default, Hash)]
pub struct StateCache {
    /// Newest first.
    computed: VecDeque<Computed>,
    /// Records whose samples or whose parent's state are missing, from each channel and from the lanes. They bridge the
    /// frames that pass during a state transfer.
    pending: [VecDeque<Derivation>; 4],
    pub samples: SampleHistory,
    spare_state: Vec<u8>,
    pub tables: TableStore,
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

    /// Adds what the computation of `frame` uses: the newest record, the oldest, and the key of each other one.
    pub fn list_heap(&self, frame: Frame, set: &mut WorkingSet) {
        self.samples.list_heap(frame, set);
        for computed in self.computed.front().into_iter().chain(self.computed.back()) {
            set.add_value(computed);
            set.add_value(&*computed.state);
        }
        for computed in self.computed.iter().skip(1) {
            set.add_value(&computed.digest);
            set.add_value(&computed.record.frame);
        }
        if let Some(newest) = self.computed.front() {
            // The deque's slot for the next record, unless it wraps around.
            set.add_range(std::ptr::from_ref(newest).addr() - size_of::<Computed>(), size_of::<Computed>());
        }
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
        let is_recent = |other: Frame| (frame - MAX_PARENT_AGE_FRAMES..=frame + 1).contains(&other);
        self.computed.retain_mut(|computed| {
            let is_kept = is_recent(computed.record.frame);
            if !is_kept {
                self.spare_state = std::mem::take(&mut computed.state);
            }
            is_kept
        });
        self.pending.iter_mut().for_each(|pending| pending.retain(|record| is_recent(record.frame)));
    }

    /// Takes in a record for which this channel did not vote, for [`Self::recompute_pending`].
    pub fn insert_pending(&mut self, source: usize, record: Derivation) {
        if !self.pending[source].contains(&record) {
            self.pending[source].truncate(MAX_PARENT_AGE_FRAMES as usize);
            self.pending[source].push_front(record);
        }
    }

    pub fn has_pending(&self, frame: Frame) -> bool {
        self.pending.iter().flatten().any(|record| record.frame == frame)
    }

    /// Recomputes every pending record that descends from a held one. Returns whether there was any.
    pub fn recompute_pending(&mut self, law: &dyn Law) -> bool {
        let held_count = self.computed.len();
        while let Some((Derivation { digest, frame, parent, inputs }, samples)) = self.take_computable() {
            let (inputs, buffer) =
                (FrameInputs { samples, command: inputs.command, reset: inputs.reset }, self.take_state_buffer());
            if let Some(parent) = self.get_computed(parent).filter(|_| self.get_computed(digest).is_none())
                && let Ok(computed) =
                    Base::continue_from(parent, &self.tables).compute_record(law, frame, inputs, buffer)
                && computed.digest == digest
            {
                self.insert_computed(computed);
            }
        }
        self.computed.len() > held_count
    }

    fn has_tables(&self, parent: &FrameRecord, inputs: &FrameInputs) -> bool {
        let mut settings = parent.setpoints;
        inputs.command.iter().for_each(|command| command.body.spec.apply_to(&mut settings));
        self.tables.has_tables(settings.iter_table_digests())
    }

    fn take_computable(&mut self) -> Option<(Derivation, Samples)> {
        let find_samples = |(index, record): (usize, &Derivation)| {
            self.get_computed(record.parent).filter(|parent| self.has_tables(&parent.record, &record.inputs))?;
            Some((index, self.samples.find_samples(record.frame, record.inputs.samples)?))
        };
        let (source, (index, samples)) = (0..4)
            .find_map(|source| Some((source, self.pending[source].iter().enumerate().find_map(find_samples)?)))?;
        Some((self.pending[source].remove(index)?, samples))
    }
}
