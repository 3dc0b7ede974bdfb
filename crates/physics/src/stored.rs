//! What a physics keeps across a restart, and how two copies of that merge. Either implementation reads the other's.

use std::collections::BTreeMap;

use gerrow_devices::{DeviceMemory, MAX_OUTCOME_COUNT, OutcomeKind, StoredOutcome};
use gerrow_law::discrete::DiscreteActuation;
use gerrow_law::physics::{EffectLog, EffectTotal};
use gerrow_law::{Frame, Sequence};
use serde::{Deserialize, Serialize};

use crate::external::forwarding::ForwardingLog;

/// By the name of the actuator.
pub type DeviceMemories = BTreeMap<String, DeviceMemory>;

/// What a start can prove about the state that it has found.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StoredFreshness {
    /// It is the last that any start has stored.
    Last,
    /// It is no older than the last barrier that any start has passed.
    AtBarrier,
    Unproven,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct StoredPhysics {
    pub step: u64,
    /// The name and the state of a built-in model.
    pub model: Option<(String, Vec<u8>)>,
    pub effects: EffectLog,
    pub devices: DeviceMemories,
    /// By the name of the built-in device's actuator. None has an outcome in a stored copy.
    pub(crate) pending: BTreeMap<String, PendingEffect>,
    pub(crate) forwarding: ForwardingLog,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct PendingEffect {
    pub stage: EffectStage,
    pub sequence: Sequence,
    pub actuation: DiscreteActuation,
    /// In which the request arrived. The effect is dated to it, so that every copy has the same frame.
    pub frame: Frame,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) enum EffectStage {
    /// It starts if its barrier is passed before its deadline.
    Prepared,
    Started,
    /// It does not count as applied. Until the next barrier, a replica may hold it as prepared, so its memory must not be sealed.
    Withdrawn,
    /// An earlier start left it in progress, and it may have shown, so it is applied at the next barrier, however late.
    /// Until then, another start may find replicas that lack it, and deny it.
    Inherited,
}

impl PendingEffect {
    pub fn is_in_progress(&self) -> bool {
        matches!(self.stage, EffectStage::Prepared | EffectStage::Started)
    }

    pub fn create_execution(&self) -> EffectTotal {
        EffectTotal::from_arguments(&self.actuation.effect, &self.actuation.arguments, self.sequence)
    }
}

impl StoredPhysics {
    pub fn new(step: u64, model: Option<(String, Vec<u8>)>, effects: EffectLog, devices: DeviceMemories) -> Self {
        Self { step, model, effects, devices, ..Self::default() }
    }

    pub fn has_pending_effect(&self) -> bool {
        self.pending.values().any(|effect| effect.is_in_progress())
    }

    /// P2: ends the effects that an earlier start left in progress.
    pub fn resolve_pending_effects(&mut self, freshness: StoredFreshness) {
        for (actuator, effect) in self.pending.iter_mut().filter(|(_, effect)| effect.stage != EffectStage::Withdrawn) {
            let (memory, bound_frame) =
                (self.devices.entry(actuator.clone()).or_default(), effect.actuation.bound_frame);
            memory.outcomes.retain(|outcome| outcome.kind != OutcomeKind::Started);
            let kind = match (freshness, std::mem::replace(&mut effect.stage, EffectStage::Withdrawn)) {
                (StoredFreshness::Last, EffectStage::Prepared) => continue,
                // A state that is lost may have applied it, or withdrawn it.
                (StoredFreshness::Unproven, _) => OutcomeKind::Unknown,
                // It may have shown. A withdrawal can't have, since that needs a later barrier.
                _ => {
                    effect.stage = EffectStage::Inherited;
                    create_applied_kind(bound_frame, effect.frame)
                }
            };
            insert_outcome(memory, StoredOutcome { sequence: effect.sequence, bound_frame, kind });
        }
    }

    /// For external physics, which has no barrier to wait for.
    pub(crate) fn apply_inherited_effects(&mut self) {
        for effect in self.pending.values().filter(|effect| effect.stage == EffectStage::Inherited) {
            self.effects.merge_total(&effect.create_execution());
        }
    }

    /// Adds the effects, the outcomes and the marks of `other`, a copy from which this one may not descend. This one must
    /// have no pending effect. Returns whether it lacked an effect or an outcome.
    pub fn merge_copy(&mut self, other: &Self) -> bool {
        let mut has_grown = false;
        other.effects.get_totals().iter().for_each(|total| has_grown |= self.effects.merge_total(total));
        for (actuator, other_memory) in &other.devices {
            let memory = self.devices.entry(actuator.clone()).or_default();
            let is_known =
                |outcome: &&StoredOutcome| !matches!(outcome.kind, OutcomeKind::Started | OutcomeKind::Unknown);
            other_memory
                .outcomes
                .iter()
                .filter(is_known)
                .for_each(|&outcome| has_grown |= insert_outcome(memory, outcome));
            memory.high_water_mark = memory.high_water_mark.max(other_memory.high_water_mark);
        }
        has_grown
    }
}

pub(crate) fn create_applied_kind(bound_frame: Frame, executed_frame: Frame) -> OutcomeKind {
    OutcomeKind::Applied { delay_frames: executed_frame.count_since(bound_frame).try_into().unwrap_or(u8::MAX) }
}

/// Lists an outcome that `memory` has not produced itself. Returns false if it has that one, or may have evicted it.
pub(crate) fn insert_outcome(memory: &mut DeviceMemory, outcome: StoredOutcome) -> bool {
    match memory.outcomes.binary_search_by_key(&outcome.sequence, |listed| listed.sequence) {
        Ok(index) if memory.outcomes[index].kind == OutcomeKind::Unknown => memory.outcomes[index] = outcome,
        Err(index) if outcome.sequence > memory.evicted_through => memory.outcomes.insert(index, outcome),
        _ => return false,
    }
    if memory.outcomes.len() > MAX_OUTCOME_COUNT {
        memory.evicted_through = memory.outcomes.remove(0).sequence;
    }
    memory.settled_through = memory.settled_through.max(outcome.sequence);
    memory.invalidated.retain(|&sequence| sequence > outcome.sequence);
    memory.revision += 1;
    true
}
