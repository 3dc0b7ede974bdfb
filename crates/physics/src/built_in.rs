//! Physics inside the airframe's process. Its effects are stored with its devices' memory, so the two never disagree.

use std::collections::BTreeMap;
use std::hash::{Hash, Hasher};
use std::sync::Arc;

use gerrow_devices::{DeviceMemory, DiscreteDevice, EffectResult, MemoryFreshness, OutcomeKind};
use gerrow_law::MemoryId;
use gerrow_law::discrete::{DiscreteOperation, DiscreteReply, DiscreteRequest, ExecutionStatus};
use gerrow_record::{Event, Process, Role};

use crate::flight::Flight;
use crate::stored::{EffectStage, PendingEffect};
use crate::{
    Advance, DeviceMemories, Persistence, Physics, PhysicsCall, PhysicsOutput, PhysicsSetup, SignalError,
    StoredFreshness, StoredPhysics, describe_effect,
};

#[derive(Clone, Hash)]
struct DeviceSlot {
    device: DiscreteDevice,
    pending: Option<PendingEffect>,
    /// The latest request whose reply will change without another request, and the reply that it has had.
    watched: Option<(DiscreteRequest, DiscreteReply)>,
}

/// Returns whether an effect's end or a sync will change `reply`.
pub(crate) fn is_provisional(reply: &DiscreteReply) -> bool {
    matches!(reply.status, ExecutionStatus::InProgress | ExecutionStatus::Applied { .. })
        || reply.durable_mark < reply.high_water_mark
}

#[derive(Clone)]
pub struct BuiltInPhysics {
    flight: Flight,
    slots: BTreeMap<Process, DeviceSlot>,
}

impl BuiltInPhysics {
    /// `seed` and `aircraft` select the turbulence.
    pub fn new(setup: Arc<PhysicsSetup>, seed: u64, aircraft: u32) -> Result<Self, SignalError> {
        setup.check_model()?;
        Ok(Self { flight: Flight::new(setup, seed, aircraft), slots: BTreeMap::new() })
    }

    /// Ends the effect of [`PhysicsOutput::EffectStarted`].
    pub fn finish_effect(&mut self, actuator: Process, has_failed: bool, call: &mut PhysicsCall) {
        let Some(slot) = self.slots.get_mut(&actuator) else { return };
        let Some(effect) = slot.pending.take_if(|effect| effect.stage == EffectStage::Started) else { return };
        if has_failed {
            slot.device.finish_effect(EffectResult::Failed);
            call.store_state(Persistence::Barrier);
            call.record_event(Event::EffectFailed { sequence: effect.sequence });
        } else {
            // No barrier: a start that finds the prepared effect gives the same answer.
            slot.device.finish_effect(EffectResult::Applied(effect.frame));
            self.flight.apply_effect(effect.frame, &effect.create_execution());
        }
        call.store_state(Persistence::Outcomes);
        self.send_changed_replies(call);
    }

    /// Starts the devices on their memories in `stored`, and leaves the flight as it is.
    pub fn start_devices(&mut self, mut stored: StoredPhysics, freshness: StoredFreshness, new_id: MemoryId) {
        let start_device = |actuator: Process| {
            let (memory, pending) =
                (stored.devices.remove(actuator.get_name()), stored.pending.remove(actuator.get_name()));
            // A memory of external physics, or of an earlier release, has no ID.
            let device = match (memory, freshness) {
                (Some(memory), StoredFreshness::Last) if memory.memory_id != MemoryId::NONE => {
                    resume_device(memory, new_id)
                }
                // P2: a clean stop may have sealed this memory on a disk that is away, so it must not change any more.
                (Some(memory), StoredFreshness::AtBarrier) if memory.memory_id != MemoryId::NONE => {
                    let sealed = if memory.is_sealed() { memory } else { resume_device(memory, new_id).seal_memory() };
                    resume_device(sealed, new_id)
                }
                (memory, _) => DiscreteDevice::start(memory, MemoryFreshness::Unproven, new_id),
            };
            (actuator, DeviceSlot { device, pending, watched: None })
        };
        let actuators = Process::ACTUATORS.into_iter().filter(|actuator| actuator.get_role() == Role::DiscreteActuator);
        self.slots = actuators.map(start_device).collect();
    }

    /// P3: takes back each effect whose deadline has passed at its barrier.
    fn withdraw_late_effects(&mut self, call: &mut PhysicsCall) {
        for slot in self.slots.values_mut() {
            if let Some(effect @ PendingEffect { stage: EffectStage::Prepared, .. }) = &mut slot.pending
                && call.time.host_ns >= effect.actuation.deadline_ns
            {
                effect.stage = EffectStage::Withdrawn;
                slot.device.finish_effect(EffectResult::NotStarted);
                call.store_state(Persistence::Barrier);
            }
        }
    }

    fn publish_quantities(&self, flight: &Flight, call: &mut PhysicsCall) {
        if self.slots.values().flat_map(|slot| &slot.pending).all(|effect| effect.stage != EffectStage::Inherited) {
            let quantities = flight.setup.select_quantities(&flight.read_quantities());
            call.send_output(PhysicsOutput::Quantities(Some(quantities)));
        }
    }

    fn send_changed_replies(&mut self, call: &mut PhysicsCall) {
        for (&actuator, slot) in &mut self.slots {
            let Some((request, last_reply)) = slot.watched.take() else { continue };
            let reply = slot.device.create_reply(&request);
            if reply != last_reply {
                call.send_output(PhysicsOutput::Reply(actuator, reply));
            }
            slot.watched = is_provisional(&reply).then_some((request, reply));
        }
    }
}

fn resume_device(memory: DeviceMemory, new_id: MemoryId) -> DiscreteDevice {
    DiscreteDevice::start(Some(memory), MemoryFreshness::Current, new_id)
}

impl Physics for BuiltInPhysics {
    fn resume_from(&mut self, stored: StoredPhysics, freshness: StoredFreshness, boot: u64, _call: &mut PhysicsCall) {
        self.flight.restore_from(&stored);
        self.start_devices(stored, freshness, MemoryId(boot.to_le_bytes()));
    }

    fn advance_steps(&mut self, advance: &Advance, call: &mut PhysicsCall) {
        self.withdraw_late_effects(call);
        self.flight.advance_steps(advance);
        self.publish_quantities(&self.flight, call);
    }

    fn preview_steps(&self, advances: &[Advance], call: &mut PhysicsCall) {
        let mut flight = self.flight.clone();
        advances.iter().for_each(|advance| flight.advance_steps(advance));
        self.publish_quantities(&flight, call);
    }

    fn handle_request(&mut self, actuator: Process, request: &DiscreteRequest, call: &mut PhysicsCall) {
        // P3: no effect may overtake that of another device.
        let is_busy =
            self.slots.values().flat_map(|slot| &slot.pending).any(|effect| effect.stage != EffectStage::Withdrawn);
        let Some(slot) = self.slots.get_mut(&actuator) else { return };
        let (revision, sequence, host_ns) = (slot.device.get_memory().revision, request.sequence, call.time.host_ns);
        let is_admitted = match &request.operation {
            DiscreteOperation::Execute(actuation) => {
                !is_busy && describe_effect(actuator, sequence, actuation, actuation.bound_frame).is_some()
            }
            _ => true,
        };
        if is_admitted && let Some(actuation) = slot.device.handle_request(request, host_ns).cloned() {
            let frame = actuation.find_execution_frame(host_ns).expect("the device has checked the deadline");
            slot.pending = Some(PendingEffect { stage: EffectStage::Prepared, sequence, actuation, frame });
        }
        let (reply, has_changed) = (slot.device.create_reply(request), slot.device.get_memory().revision != revision);
        if has_changed {
            call.store_state(Persistence::Barrier);
        }
        if has_changed && is_provisional(&reply) {
            slot.watched = Some((request.clone(), reply));
        }
        call.send_output(PhysicsOutput::Reply(actuator, reply));
    }

    fn handle_barrier_passed(&mut self, call: &mut PhysicsCall) {
        for slot in self.slots.values_mut() {
            if let Some(effect @ PendingEffect { stage: EffectStage::Inherited, sequence, frame, .. }) =
                slot.pending.take_if(|effect| !effect.is_in_progress())
            {
                self.flight.apply_effect(frame, &effect.create_execution());
                call.record_event(Event::EffectInherited {
                    sequence,
                    frame,
                    bound_frame: effect.actuation.bound_frame,
                });
                call.store_state(Persistence::Outcomes);
            }
        }
        self.withdraw_late_effects(call);
        for (&actuator, slot) in &mut self.slots {
            if let Some(effect @ PendingEffect { stage: EffectStage::Prepared, .. }) = &mut slot.pending {
                effect.stage = EffectStage::Started;
                call.store_state(Persistence::Marks);
                let event = describe_effect(actuator, effect.sequence, &effect.actuation, effect.frame);
                call.record_event(event.expect("the effect is declared"));
                call.send_output(PhysicsOutput::EffectStarted(actuator));
            }
        }
        self.send_changed_replies(call);
    }

    fn handle_synced(&mut self, synced: &DeviceMemories, call: &mut PhysicsCall) {
        for (actuator, slot) in &mut self.slots {
            synced.get(actuator.get_name()).into_iter().for_each(|memory| slot.device.handle_synced(memory));
        }
        self.send_changed_replies(call);
    }

    fn create_stored(&self, is_sealed: bool) -> StoredPhysics {
        let mut stored = self.flight.create_stored();
        for (actuator, DeviceSlot { device, pending, .. }) in &self.slots {
            let mut memory =
                if is_sealed && pending.is_none() { device.clone().seal_memory() } else { device.get_memory().clone() };
            if let Some(PendingEffect { stage: EffectStage::Inherited, sequence, .. }) = *pending {
                // P2: a start that denies the effect may merge this copy later.
                let outcomes = memory.outcomes.iter_mut().filter(|outcome| outcome.sequence == sequence);
                outcomes.for_each(|outcome| outcome.kind = OutcomeKind::Started);
            }
            stored.devices.insert(actuator.get_name().to_owned(), memory);
            stored.pending.extend(pending.clone().map(|effect| (actuator.get_name().to_owned(), effect)));
        }
        stored
    }

    fn adopt_merged(&mut self, mut merged: StoredPhysics) {
        merged.resolve_pending_effects(StoredFreshness::Last);
        self.flight.restore_from(&merged);
        self.start_devices(merged, StoredFreshness::Last, MemoryId::NONE);
    }
}

/// Covers the devices, by which a model checker recognizes a state. The flight follows from them and from the surface.
impl Hash for BuiltInPhysics {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.slots.hash(hasher);
    }
}
