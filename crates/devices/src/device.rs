//! P2 and P3: the rules of a discrete device.
//!
//! 1. A command starts only if it names the current memory, is above `settled_through`, is not invalidated, and is on time.
//! 2. A start keeps its `memory_id` only if it can prove that its memory is current, and not sealed.
//!
//! So a memory has one history, in which a command starts at most once, and which lists every command that started in it.
//! A command that its own memory doesn't list, and can't have evicted, has therefore not executed. A sealed memory never
//! changes, so the same holds in any copy that descends from it.

use gerrow_law::discrete::{DiscreteActuation, DiscreteOperation, DiscreteReply, DiscreteRequest, ExecutionStatus};
use gerrow_law::{ChainRecordId, Frame, MemoryId, Sequence};

use crate::memory::{DeviceMemory, MAX_OUTCOME_COUNT, OutcomeKind, StoredOutcome};

/// What a starting device can prove about its stored memory.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum MemoryFreshness {
    /// It has every revision on which an earlier start has replied or begun an effect.
    Current,
    /// It may be an older copy, such as a backup or a file whose last writes were not synced.
    Unproven,
}

/// How the effect that was in progress has ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum EffectResult {
    /// It occurred in this frame.
    Applied(Frame),
    /// It was tried, and did not occur.
    Failed,
    /// It may have occurred.
    Unknown,
    /// It was not tried, for example because its deadline passed during the write. The command is executable again.
    NotStarted,
}

/// After each call, the caller stores [`Self::get_memory`] if its revision has changed.
#[derive(Clone, Debug, Hash)]
pub struct DiscreteDevice {
    memory: DeviceMemory,
    /// The outcomes up to this one are durable.
    durable_through: Sequence,
    durable_mark: Option<ChainRecordId>,
}

impl DiscreteDevice {
    /// `new_id` must be drawn at random for each start.
    pub fn start(stored: Option<DeviceMemory>, freshness: MemoryFreshness, new_id: MemoryId) -> Self {
        let is_current = stored.is_some() && freshness == MemoryFreshness::Current;
        let mut memory = stored.unwrap_or_default();
        if memory.is_sealed() {
            memory.memory_id = new_id;
        } else if !is_current {
            // P2: a command that a sealed memory denied may have been signed again, and executed in what is now lost.
            memory.sealed_ids.clear();
            memory.memory_id = new_id;
        }
        memory.is_mark_proven &= is_current;
        memory.revision += 1;
        let mut device = Self { memory, durable_through: Sequence(0), durable_mark: None };
        device.finish_effect(EffectResult::Unknown);
        device
    }

    pub fn get_memory(&self) -> &DeviceMemory {
        &self.memory
    }

    /// Returns the actuation whose effect the caller must now perform, and then report to [`Self::finish_effect`].
    /// `now_ns` is on the clock of the request's deadline.
    #[must_use]
    pub fn handle_request<'a>(&mut self, request: &'a DiscreteRequest, now_ns: i64) -> Option<&'a DiscreteActuation> {
        let is_executable = self.get_status(request.memory_id, request.sequence) == ExecutionStatus::Executable;
        let memory = &mut self.memory;
        if request.slot_version > memory.slot_version {
            (memory.slot_version, memory.revision) = (request.slot_version, memory.revision + 1);
        }
        match request.operation {
            DiscreteOperation::Execute(ref actuation)
                if is_executable
                    && now_ns < actuation.deadline_ns
                    && request.slot_version == memory.slot_version
                    && memory.get_started_outcome().is_none() =>
            {
                self.start_effect(request.sequence, actuation);
                return Some(actuation);
            }
            DiscreteOperation::Invalidate if is_executable => self.invalidate_command(request.sequence),
            DiscreteOperation::RaiseMark { record, deadline_ns } if now_ns < deadline_ns => {
                // The gateway read `record` after this memory began, so it is above all that earlier memories started.
                let raised = (Some(record), memory.is_mark_proven || request.memory_id == memory.memory_id);
                if raised > (memory.high_water_mark, memory.is_mark_proven) {
                    (memory.high_water_mark, memory.is_mark_proven) = raised;
                    memory.revision += 1;
                }
            }
            _ => {}
        }
        None
    }

    /// Ends the effect that is in progress, if there is one.
    pub fn finish_effect(&mut self, result: EffectResult) {
        let memory = &mut self.memory;
        let Some(started) = memory.outcomes.pop_if(|outcome| outcome.kind == OutcomeKind::Started) else { return };
        memory.revision += 1;
        let kind = match result {
            EffectResult::Applied(frame) => {
                let delay_frames = frame.count_since(started.bound_frame).try_into().unwrap_or(u8::MAX);
                OutcomeKind::Applied { delay_frames }
            }
            EffectResult::Failed => OutcomeKind::Failed,
            EffectResult::Unknown => OutcomeKind::Unknown,
            EffectResult::NotStarted => return,
        };
        memory.outcomes.push(StoredOutcome { kind, ..started });
        self.settle_through(started.sequence);
    }

    /// Returns the reply to `request`, which has changed if an effect has ended or a sync has completed.
    pub fn create_reply(&self, request: &DiscreteRequest) -> DiscreteReply {
        DiscreteReply {
            id: request.id,
            memory_id: self.memory.memory_id,
            status: self.get_status(request.memory_id, request.sequence),
            high_water_mark: self.memory.high_water_mark,
            durable_mark: self.durable_mark,
            is_mark_proven: self.memory.is_mark_proven,
        }
    }

    /// Reports that `synced`, a copy of [`Self::get_memory`] since this start, is durable.
    pub fn handle_synced(&mut self, synced: &DeviceMemory) {
        let finished = synced.outcomes.iter().rfind(|outcome| outcome.kind != OutcomeKind::Started);
        self.durable_through = self.durable_through.max(finished.map(|outcome| outcome.sequence).unwrap_or_default());
        self.durable_mark = self.durable_mark.max(synced.high_water_mark);
    }

    /// Returns the memory to store at a clean stop. Any start from it can answer for the commands that name it.
    pub fn seal_memory(mut self) -> DeviceMemory {
        self.finish_effect(EffectResult::Unknown);
        let mut memory = self.memory;
        if memory.sealed_ids.is_full() {
            memory.sealed_ids.remove(0);
        }
        memory.sealed_ids.push(memory.memory_id);
        memory.revision += 1;
        memory
    }

    /// Returns the status of the command `sequence` that names `memory_id`.
    pub fn get_status(&self, memory_id: MemoryId, sequence: Sequence) -> ExecutionStatus {
        let (memory, is_durable) = (&self.memory, sequence <= self.durable_through);
        if let Some(&StoredOutcome { bound_frame, kind, .. }) = memory.find_outcome(sequence) {
            return match kind {
                OutcomeKind::Applied { delay_frames } if is_durable => {
                    ExecutionStatus::Executed { bound_frame, executed_frame: bound_frame + delay_frames.into() }
                }
                OutcomeKind::Applied { delay_frames } => {
                    ExecutionStatus::Applied { bound_frame, executed_frame: bound_frame + delay_frames.into() }
                }
                OutcomeKind::Failed if is_durable => ExecutionStatus::Failed,
                OutcomeKind::Started | OutcomeKind::Failed => ExecutionStatus::InProgress,
                OutcomeKind::Unknown => ExecutionStatus::Unknown,
            };
        }
        let is_sealed = memory.sealed_ids.contains(&memory_id);
        if memory_id != memory.memory_id && !is_sealed {
            ExecutionStatus::Unknown
        } else if sequence <= memory.evicted_through {
            if is_durable { ExecutionStatus::Evicted } else { ExecutionStatus::InProgress }
        } else if is_sealed || sequence <= memory.settled_through || memory.invalidated.contains(&sequence) {
            ExecutionStatus::Invalidated
        } else {
            ExecutionStatus::Executable
        }
    }

    fn start_effect(&mut self, sequence: Sequence, actuation: &DiscreteActuation) {
        // P3: no earlier command may follow this one.
        self.settle_through(Sequence(sequence.0 - 1));
        let memory = &mut self.memory;
        if memory.outcomes.len() == MAX_OUTCOME_COUNT {
            memory.evicted_through = memory.outcomes.remove(0).sequence;
        }
        let bound_frame = actuation.bound_frame;
        memory.outcomes.push(StoredOutcome { sequence, bound_frame, kind: OutcomeKind::Started });
        memory.high_water_mark = memory.high_water_mark.max(Some(ChainRecordId { sequence, digest: actuation.digest }));
        memory.revision += 1;
    }

    /// Earlier commands stay executable, unless more than [`MAX_OUTCOME_COUNT`] later ones are invalidated.
    fn invalidate_command(&mut self, sequence: Sequence) {
        let invalidated = &mut self.memory.invalidated;
        invalidated.insert(invalidated.partition_point(|&other| other < sequence), sequence);
        if invalidated.len() > MAX_OUTCOME_COUNT {
            let lowest = invalidated[0];
            self.settle_through(lowest);
        }
        self.memory.revision += 1;
    }

    fn settle_through(&mut self, sequence: Sequence) {
        self.memory.settled_through = self.memory.settled_through.max(sequence);
        self.memory.invalidated.retain(|&other| other > sequence);
    }
}
