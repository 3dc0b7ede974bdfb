//! One aircraft's surface, discrete devices and physics in real time, as a state machine without I/O.
//!
//! Outputs move the surface at once, and the next poll steps the physics with the newest, so a backlog never reaches it.
//! A timer steps it while outputs are missing.

use std::collections::BTreeMap;

use gerrow_law::LawDescription;
use gerrow_law::driver::{
    DiscreteActuation, DiscreteOperation, DiscreteReply, DiscreteRequest, ExecutionStatus, SAFE_STATE_MISSED_FRAMES,
};
use gerrow_law::surface::{Surface, SurfaceMemory, SurfaceReport};
use gerrow_record::{CommandAction, Event, FRAME_NS, Frame, Process, ProcessSet, Sequence};

use crate::checkpoint::{Checkpoint, Version};
use crate::discrete::{AdoptedEffects, DiscreteDevices, DiscreteMemory};
use crate::external::{
    ExternalPhysics, MAX_STEP, MAX_UNANSWERED_FRAMES, PhysicsReply, PhysicsRequest, RequestDeadlines,
};
use crate::last_output::LastOutput;
use crate::model::Model;
use crate::network::LaneMessage;
use crate::noise::NoiseStream;
use crate::replication::ReplicaRequest;
use crate::signals::{Controls, Quantities};

/// How much later than a frame after the last output the timer takes over.
const OUTPUT_JITTER_NS: i64 = FRAME_NS / 4;
/// How long after its deadline the surface holds an output.
const HOLD_NS: i64 = SAFE_STATE_MISSED_FRAMES as i64 * FRAME_NS;
/// P4: how long after its deadline an output may act on the physics: the surface's hold, and two frames of transport.
const MAX_OUTPUT_AGE_NS: i64 = HOLD_NS + 2 * FRAME_NS;
/// External physics fails an effect that arrives late, so one with less time than this is declined, and bound again.
const EFFECT_TRANSIT_NS: i64 = FRAME_NS / 4;
/// The deadline of an effect that an earlier boot started, which has passed.
const INHERITED_DEADLINE_NS: i64 = 0;
const CHECKPOINT_INTERVAL_NS: i64 = 1_000_000_000;
/// The steps that a killed airframe can have made since its last checkpoint. It resumes after them, so neither its
/// position nor the step of the external physics goes back.
pub(crate) const UNSAVED_STEP_COUNT: u64 = 64;

/// The present, on a device process's two clocks.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct DeviceTime {
    /// The host's monotonic time, for deadlines.
    pub host_ns: i64,
    /// For timeouts. It stands still during a stall of this process, which says nothing about the lanes or the physics.
    pub running_ns: i64,
}

/// What the device process must do for an airframe.
#[derive(Debug)]
pub(crate) enum AirframeAction {
    Record(Event),
    PublishQuantities(Option<Quantities>),
    PublishReport(Box<SurfaceReport>),
    RequestPhysics(PhysicsRequest),
    Reply(Process, DiscreteReply),
    /// Write the checkpoint where a restart of this process finds it, before the next action, and then to the disk,
    /// unless it is tentative. A synced write ends in [`RealTimeAirframe::handle_synced`].
    Store {
        checkpoint: Box<Checkpoint>,
        is_synced: bool,
        replication: Replication,
    },
    /// Write it beside the last checkpoint, where a restart of this process finds it, and not to the disk.
    StoreLastOutput(LastOutput),
    RequestReplica(usize, ReplicaRequest),
    WarnOfPhysicsTimeout,
    WarnOfStaleStart,
}

/// What waits for the replicas of a checkpoint.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Replication {
    Background,
    /// Discrete requests wait until a write quorum has received it. That ends in [`RealTimeAirframe::handle_barrier_passed`].
    Barrier,
    /// It has an outcome, which this host and a write quorum must sync. That ends in
    /// [`RealTimeAirframe::handle_outcomes_synced`].
    Synced,
}

/// An effect that is in the devices' memory, and waits at its barrier.
struct PreparedEffect {
    actuation: DiscreteActuation,
    event: Event,
    memory_before: DiscreteMemory,
}

/// What the physics has said about the effect that is in progress.
#[derive(Clone, Copy)]
enum EffectState {
    /// Every request from `first_step` on carries the effect, and no earlier one does.
    Requested {
        first_step: u64,
    },
    Answered {
        has_failed: bool,
    },
    /// A model has failed it, and an earlier model may have applied it.
    Unknown,
}

pub(crate) struct RealTimeAirframe {
    session: u32,
    is_session_provisional: bool,
    step: u64,
    model: Model,
    external: Option<ExternalPhysics>,
    surface: Surface,
    /// While a new setpoint waits at its barrier: the surface before it.
    surface_before: Option<Box<Surface>>,
    /// Whether the physics must not step until the barrier is passed, or has timed out.
    is_stalled: bool,
    /// Whether the surface's reports wait for the barrier, since they deny what a replica may hold.
    are_reports_held: bool,
    /// The revisions of the surface's memory that were last stored, and last synced.
    stored_surface_revision: u64,
    synced_surface_revision: u64,
    /// Those of the surface's last output.
    controls: Controls,
    safe_controls: Controls,
    devices: DiscreteDevices,
    prepared_effect: Option<PreparedEffect>,
    effect: Option<EffectState>,
    /// Of the effect that is in progress.
    effect_deadline_ns: i64,
    /// As in [`Checkpoint`]. After a restart, it stays until the physics has shown whether it got that request.
    unsent_step: Option<u64>,
    /// Until then, requests have this step. The physics has passed it, and so only replies.
    probe_step: Option<u64>,
    /// As in [`Checkpoint`]. Requests have this step and a past deadline, so that the physics only replies.
    stale_step: Option<u64>,
    adopted_effects: AdoptedEffects,
    /// The first release that this boot has started, which no replica can have adopted.
    first_release: Option<Sequence>,
    /// Whether it has started from a replica or a disk, whose step can be of any age.
    pub may_trail_physics: bool,
    /// The last revision of the devices' memory that is on this host's disk.
    synced_revision: Option<u64>,
    /// Each actuator's latest answer about its mark, with the revision for which it waits.
    mark_replies: BTreeMap<Process, (u64, DiscreteReply)>,
    /// While an outcome is not synced: each actuator's latest answer that has one.
    outcome_replies: Option<BTreeMap<Process, DiscreteReply>>,
    /// The frame of the next step. `None` until the first output, while the aircraft is held.
    frame: Option<Frame>,
    /// The frame of an output that the physics has not yet had.
    new_output_frame: Option<Frame>,
    output_expiry_ns: i64,
    /// The end of the last frame in which the surface holds its output, on the host's clock.
    hold_end_ns: i64,
    /// A bit for each lane that has asked for a new epoch since the last output.
    expired_lanes: u8,
    next_step_ns: i64,
    next_checkpoint_ns: i64,
}

impl Checkpoint {
    /// Returns the state of a new aircraft, in level flight at the law's initial setpoints.
    pub fn create_initial(law: &LawDescription, seed: u64, aircraft: u32) -> Self {
        let model = Model::new(NoiseStream::for_turbulence(seed, aircraft), &law.initial_setpoints);
        Self {
            session: rand::random(),
            step: 0,
            is_final: true,
            model,
            devices: DiscreteMemory::default(),
            unsent_step: None,
            surface: None,
            stopped_actuators: ProcessSet::default(),
            version: Version::default(),
            is_session_provisional: false,
            is_tentative: false,
            wall_clock_offset_us: None,
            stale_step: None,
            adopted_effects: AdoptedEffects::default(),
        }
    }
}

impl RealTimeAirframe {
    /// `surface` has been started on that of `checkpoint`.
    pub fn resume_from(
        checkpoint: Checkpoint,
        (surface, safe_controls): (Surface, Controls),
        mut external: Option<ExternalPhysics>,
        running_ns: i64,
    ) -> Self {
        let Checkpoint { session, step, is_final, model, devices, unsent_step, is_session_provisional, .. } =
            checkpoint;
        // An earlier release adopted any step of a reply, and only a new session takes the server back.
        let (session, step) = if step > MAX_STEP { (session.wrapping_add(1), 0) } else { (session, step) };
        let unsent_step = unsent_step.filter(|_| external.is_some());
        let stale_step = checkpoint.stale_step.filter(|_| external.is_some());
        // P2: a boot that reached no replica may have used an inherited effect's step, and the server then ignores its request.
        let is_step_unknown = stale_step.is_some() || devices.get_unconfirmed_sequence().is_some();
        external.iter_mut().filter(|_| is_step_unknown).for_each(ExternalPhysics::forget_step);
        external.iter_mut().for_each(|physics| physics.start_timeout(running_ns));
        let mut airframe = Self {
            session,
            step,
            model,
            external,
            surface,
            is_session_provisional,
            surface_before: None,
            is_stalled: false,
            are_reports_held: false,
            stored_surface_revision: 0,
            synced_surface_revision: 0,
            controls: safe_controls,
            safe_controls,
            synced_revision: None,
            devices: DiscreteDevices::new(devices, rand::random()),
            mark_replies: BTreeMap::new(),
            outcome_replies: None,
            prepared_effect: None,
            effect: None,
            effect_deadline_ns: INHERITED_DEADLINE_NS,
            unsent_step,
            probe_step: unsent_step.map(|step| step.saturating_sub(MAX_UNANSWERED_FRAMES + 1)),
            stale_step,
            adopted_effects: checkpoint.adopted_effects,
            first_release: None,
            may_trail_physics: false,
            frame: None,
            new_output_frame: None,
            output_expiry_ns: 0,
            hold_end_ns: 0,
            expired_lanes: 0,
            next_step_ns: running_ns,
            next_checkpoint_ns: running_ns + CHECKPOINT_INTERVAL_NS,
        };
        airframe.advance_model(if is_final { 0 } else { UNSAVED_STEP_COUNT });
        airframe
    }

    /// The first call of a boot. No replica that it has not read can then bring back what it goes on to deny.
    pub fn store_start(&mut self, actions: &mut Vec<AirframeAction>) {
        self.hold_reports(actions);
        if self.devices.memory.effects.effect_count > 0 {
            self.store_checkpoint(Replication::Synced, actions);
        }
    }

    pub fn store_final(&mut self, stopped_actuators: ProcessSet, actions: &mut Vec<AirframeAction>) {
        self.withdraw_prepared_effect();
        self.revert_setpoint();
        let checkpoint = Box::new(Checkpoint { stopped_actuators, ..*self.create_checkpoint(true) });
        actions.push(AirframeAction::Store { checkpoint, is_synced: true, replication: Replication::Background });
    }

    fn create_checkpoint(&self, is_final: bool) -> Box<Checkpoint> {
        let Self { session, step, model, unsent_step, .. } = *self;
        let (devices, surface) = (self.devices.memory.clone(), Some(self.surface.get_memory().clone()));
        Box::new(Checkpoint {
            session,
            step,
            is_final,
            model,
            devices,
            unsent_step,
            surface,
            stopped_actuators: ProcessSet::default(),
            version: Version::default(),
            is_session_provisional: self.is_session_provisional,
            is_tentative: self.surface_before.is_some(),
            wall_clock_offset_us: None,
            stale_step: self.stale_step,
            adopted_effects: self.adopted_effects,
        })
    }

    /// Takes what the device of `lane` accepted. Its deadline is on this host's clock.
    pub fn handle_lane_message(
        &mut self,
        lane: usize,
        message: &LaneMessage,
        host_ns: i64,
        actions: &mut Vec<AirframeAction>,
    ) {
        let was_driven = self.is_surface_driven();
        match message {
            LaneMessage::Request(request) => {
                let is_expired = request.is_epoch_expired && request.epoch == self.surface.get_memory().epoch;
                self.expired_lanes = self.expired_lanes & !(1 << lane) | u8::from(is_expired) << lane;
                let first_epoch = self.surface.get_memory().known_epochs.first;
                self.surface.handle_request(lane, request, host_ns);
                if self.surface.get_memory().known_epochs.first != first_epoch {
                    self.hold_reports(actions);
                }
            }
            LaneMessage::Output(output) => {
                let summary = self.surface.get_memory().summary;
                let last_sequence = summary.map(|last| last.history.get_last_sequence()).unwrap_or_default();
                let has_setpoint = output.summary.history.get_last_sequence() > last_sequence;
                let surface_before = has_setpoint.then(|| Box::new(self.surface.clone()));
                if self.surface.handle_actuation(lane, output.fencing_token, &output.summary) {
                    if has_setpoint {
                        self.surface_before = self.surface_before.take().or(surface_before);
                        self.stall_physics(actions);
                    }
                    self.frame.take_if(|_| !was_driven);
                    (self.controls, self.new_output_frame) = (output.controls, Some(output.summary.frame));
                    self.output_expiry_ns = output.deadline_ns.saturating_add(MAX_OUTPUT_AGE_NS);
                    (self.hold_end_ns, self.expired_lanes) = (output.deadline_ns.saturating_add(HOLD_NS), 0);
                }
            }
        }
        self.handle_surface_changes(actions);
    }

    pub fn get_surface_memory(&self) -> &SurfaceMemory {
        self.surface.get_memory()
    }

    pub fn observe_wall_clock(&mut self, unix_time_us: u64) {
        self.surface.observe_wall_clock(unix_time_us);
    }

    pub fn handle_request(
        &mut self,
        (actuator, request): (Process, &DiscreteRequest),
        time: DeviceTime,
        actions: &mut Vec<AirframeAction>,
    ) {
        let memory_before = self.devices.memory.clone();
        let is_physics_ready = (self.external.as_ref())
            .is_none_or(|physics| physics.is_ready(self.step, time.running_ns) && !self.is_output_expired(time));
        let (reply, event) = self.devices.handle_request(actuator, request, time.host_ns, is_physics_ready);
        let revision = self.devices.memory.revision;
        match (event, &request.operation) {
            (Some(event), DiscreteOperation::Execute(actuation)) => {
                self.prepared_effect = Some(PreparedEffect { actuation: actuation.clone(), event, memory_before });
                self.unsent_step = Some(self.step + 1);
                self.stall_physics(actions);
                self.send_reply(actuator, reply, actions);
            }
            (_, DiscreteOperation::Mark(_)) if self.synced_revision < Some(revision) => {
                let earlier = self.mark_replies.insert(actuator, (revision, reply));
                if earlier.is_none_or(|(earlier_revision, _)| earlier_revision < revision) {
                    self.store_checkpoint(Replication::Background, actions);
                }
            }
            _ => {
                if revision != memory_before.revision {
                    self.store_checkpoint(Replication::Background, actions);
                }
                self.send_reply(actuator, reply, actions);
            }
        }
    }

    /// While this holds, the caller must neither poll nor pass on a lane's request.
    pub fn is_stalled(&self) -> bool {
        self.is_stalled
    }

    fn stall_physics(&mut self, actions: &mut Vec<AirframeAction>) {
        self.is_stalled = true;
        self.store_checkpoint(Replication::Barrier, actions);
    }

    fn hold_reports(&mut self, actions: &mut Vec<AirframeAction>) {
        self.are_reports_held = true;
        self.store_checkpoint(Replication::Barrier, actions);
    }

    /// Ends a stall that no quorum has ended, by taking back the effect or the setpoint that waits.
    pub fn handle_stall_timeout(&mut self, actions: &mut Vec<AirframeAction>) {
        self.is_stalled = false;
        self.withdraw_prepared_effect();
        self.revert_setpoint();
        self.store_checkpoint(Replication::Barrier, actions);
    }

    fn revert_setpoint(&mut self) {
        if let Some(surface_before) = self.surface_before.take() {
            self.surface.revert_actuations(*surface_before);
            self.new_output_frame = None;
            self.are_reports_held = true;
        }
    }

    /// Shows the new setpoint, or starts the prepared effect if it is still on time.
    pub fn handle_barrier_passed(&mut self, time: DeviceTime, actions: &mut Vec<AirframeAction>) {
        (self.is_stalled, self.are_reports_held) = (false, false);
        if self.surface_before.take().is_some() {
            self.store_checkpoint(Replication::Background, actions);
        }
        self.handle_surface_changes(actions);
        let Some(PreparedEffect { actuation, event, .. }) = &self.prepared_effect else { return };
        let is_late = self.external.is_some()
            && (time.host_ns + EFFECT_TRANSIT_NS >= actuation.deadline_ns || self.is_output_expired(time));
        let (mut event, start_frame) = (event.clone(), actuation.find_execution_frame(time.host_ns));
        let (Event::Effect { frame, .. }, Some(start_frame), false) = (&mut event, start_frame, is_late) else {
            self.withdraw_prepared_effect();
            return self.stall_physics(actions);
        };
        *frame = start_frame.max(*frame);
        self.devices.memory.postpone_effect(*frame);
        (self.effect_deadline_ns, self.unsent_step) = (actuation.deadline_ns, None);
        self.prepared_effect = None;
        if let Event::Effect { action: CommandAction::ReleaseCargo, sequence, .. } = event {
            self.first_release.get_or_insert(sequence);
            self.adopted_effects.later_release.get_or_insert(sequence);
        }
        // A checkpoint without `unsent_step` precedes the built-in model's effect, and follows the request to a server.
        if self.external.is_none() {
            self.store_checkpoint(Replication::Background, actions);
        }
        self.start_effect(time, actions);
        actions.push(AirframeAction::Record(event));
        self.confirm_effect(actions);
        if self.effect.is_some() {
            self.store_checkpoint(Replication::Background, actions);
        }
    }

    fn withdraw_prepared_effect(&mut self) {
        if let Some(PreparedEffect { mut memory_before, .. }) = self.prepared_effect.take() {
            memory_before.revision = self.devices.memory.revision + 1;
            (self.devices.memory, self.unsent_step) = (memory_before, None);
        }
    }

    pub fn has_unsynced_outcome(&self) -> bool {
        self.outcome_replies.is_some()
    }

    pub fn handle_outcomes_synced(&mut self, actions: &mut Vec<AirframeAction>) {
        let replies = self.outcome_replies.take().into_iter().flatten();
        actions.extend(replies.map(|(actuator, reply)| AirframeAction::Reply(actuator, reply)));
    }

    /// Takes the effects and the session of `replica`, if this airframe has started without them. Returns false if that
    /// must wait for the effect in progress.
    pub fn merge_replica(&mut self, replica: &Checkpoint, actions: &mut Vec<AirframeAction>) -> bool {
        let (own, replica) = (self.create_checkpoint(false), &mut replica.clone());
        replica.adopted_effects.later_release = replica.adopted_effects.later_release.or(self.first_release);
        let (lacks_effects, lacks_session) = (own.lacks_effects(replica), own.must_yield_session(replica));
        if !lacks_effects && !lacks_session {
            return true;
        } else if self.devices.has_unconfirmed_effect() {
            return false;
        }
        self.devices.memory.merge_effects(&mut self.adopted_effects, &replica.devices, replica.adopted_effects);
        if lacks_session {
            (self.session, self.step, self.model) = (replica.session, replica.step, replica.model);
            self.external.iter_mut().for_each(ExternalPhysics::forget_step);
            self.stale_step = self.stale_step.and(replica.stale_step.or(Some(replica.step)));
        }
        actions.push(AirframeAction::WarnOfStaleStart);
        self.store_checkpoint(Replication::Synced, actions);
        true
    }

    /// See [`Checkpoint::restore_ended_boots`]. The next checkpoint stores them.
    pub fn restore_ended_boots(&mut self, last: &Checkpoint, witness: &Checkpoint) {
        last.restore_ended_boots(witness, &mut self.devices.memory);
    }

    /// P2: returns the `stopped_actuators` of `witness`, a copy from this boot, that have no listed boot which it lacks.
    pub fn find_stopped_actuators(&self, witness: &Checkpoint) -> ProcessSet {
        witness.stopped_actuators & !self.devices.memory.find_actuators_with_new_boots(&witness.devices)
    }

    /// Called once every replica has been read.
    pub fn confirm_session(&mut self) {
        self.is_session_provisional = false;
    }

    fn send_reply(&mut self, actuator: Process, mut reply: DiscreteReply, actions: &mut Vec<AirframeAction>) {
        let has_outcome = matches!(reply.status, ExecutionStatus::Executed { .. } | ExecutionStatus::Failed);
        if let Some(replies) = self.outcome_replies.as_mut().filter(|_| has_outcome) {
            replies.insert(actuator, reply);
            reply.status = ExecutionStatus::InProgress;
        }
        actions.push(AirframeAction::Reply(actuator, reply));
    }

    pub fn handle_physics_reply(&mut self, reply: &PhysicsReply, time: DeviceTime, actions: &mut Vec<AirframeAction>) {
        let Some(physics) = self.external.as_mut().filter(|_| reply.session == self.session) else { return };
        physics.read_clock(reply, time.host_ns);
        if let Some(probe_step) = self.probe_step.take() {
            return self.resolve_unsent_effect(probe_step, reply, actions);
        }
        if reply.step > self.step && !self.may_trail_physics {
            // P2: this host's memory was stale, as in a restored snapshot of the machine.
            self.devices.memory.forget_boots();
        }
        // A prepared effect has named its step.
        if self.prepared_effect.is_none() {
            self.step = physics.find_next_step(reply, self.step).unwrap_or(self.step);
        }
        if self.stale_step.take_if(|_| physics.is_step_known()).is_some()
            && reply.step > 0
            && let Some(applied) = reply.applied_effects
            && let has_last_failed = reply.failed_effect == Some(applied.effect_count)
            && self.devices.memory.adopt_effects(&mut self.adopted_effects, applied, has_last_failed)
        {
            self.effect = None;
            return self.store_checkpoint(Replication::Synced, actions);
        }
        let may_lack_failure = !physics.has_accepted_reply();
        if physics.accept_reply(reply, self.step, time.running_ns) {
            actions.push(AirframeAction::PublishQuantities(Some(reply.quantities)));
            match self.effect {
                Some(EffectState::Requested { first_step }) if reply.step >= first_step => {
                    let has_failed = reply.failed_effect == Some(self.devices.memory.effects.effect_count);
                    // P2: an earlier boot's effect that did occur also fails, if this checkpoint is stale or the model is new.
                    let is_proven = self.effect_deadline_ns != INHERITED_DEADLINE_NS
                        && physics.is_failure_proven(reply, first_step);
                    let is_unknown = has_failed && !is_proven;
                    self.effect =
                        Some(if is_unknown { EffectState::Unknown } else { EffectState::Answered { has_failed } });
                    self.confirm_effect(actions);
                }
                Some(EffectState::Requested { .. }) => physics.record_effect_absence(reply),
                _ => {}
            }
            // P2: the server repeats an earlier boot's `failed_effect`, which would also fail a new effect with that number.
            if let Some(failed_effect) = reply.failed_effect.filter(|&number| number <= MAX_STEP / 2)
                && may_lack_failure
                && !self.devices.has_unconfirmed_effect()
            {
                let effects = &mut self.devices.memory.effects;
                effects.effect_count = effects.effect_count.max(failed_effect);
            }
        }
    }

    /// P3: an effect that the physics did not get before the restart is past its deadline, and must not be sent now.
    /// P2: only this reply can deny it, since a new model may send the next.
    fn resolve_unsent_effect(&mut self, probe_step: u64, reply: &PhysicsReply, actions: &mut Vec<AirframeAction>) {
        let Some(unsent_step) = self.unsent_step.take() else { return };
        let memory = &mut self.devices.memory;
        let effect_count = memory.effects.effect_count;
        let failure =
            memory.get_unconfirmed_sequence().map(|sequence| AirframeAction::Record(Event::EffectFailed { sequence }));
        // A boot that has sent the effect has its number in every later request. The next boot may have dropped it.
        let was_withdrawn = reply.step + 1 < unsent_step + UNSAVED_STEP_COUNT
            && reply.applied_effects.is_some_and(|applied| applied.effect_count < effect_count);
        if reply.step <= probe_step {
            // The physics may have restarted too, and forgotten the request.
            memory.withdraw_effect();
            memory.forget_boots();
        } else if reply.step < unsent_step || was_withdrawn {
            memory.withdraw_effect();
            actions.extend(failure);
        } else if reply.step == unsent_step && reply.failed_effect == Some(effect_count) {
            memory.remove_effect();
            actions.extend(failure);
        }
        memory.revision += 1;
        // A later start would take the next steps for the effect's.
        self.stall_physics(actions);
    }

    pub fn handle_synced(&mut self, checkpoint: &Checkpoint, actions: &mut Vec<AirframeAction>) {
        if let Some(memory) = &checkpoint.surface {
            self.synced_surface_revision = memory.revision;
            self.surface.handle_synced(memory);
        }
        let revision = *self.synced_revision.insert(checkpoint.devices.revision);
        let mark_replies = self.mark_replies.extract_if(.., |_, (awaited_revision, _)| *awaited_revision <= revision);
        actions.extend(mark_replies.map(|(actuator, (_, reply))| AirframeAction::Reply(actuator, reply)));
    }

    pub fn poll_timers(&mut self, time: DeviceTime, actions: &mut Vec<AirframeAction>) {
        let running_ns = time.running_ns;
        // P5: a stall delays the timeout because outputs may be on their way. These lanes have none, and wait for it.
        if let Some(timeout_frame) = self.surface.get_timeout_frame()
            && self.expired_lanes.count_ones() >= self.surface.get_lane_majority()
            && time.host_ns >= self.hold_end_ns
        {
            self.surface.check_timeout(timeout_frame);
        }
        self.handle_surface_changes(actions);
        let is_effect_unsent = self.devices.has_unconfirmed_effect() && self.effect.is_none();
        if is_effect_unsent && self.probe_step.is_none() && !self.are_reports_held && !self.is_output_expired(time) {
            self.start_effect(time, actions);
            self.confirm_effect(actions);
        }
        if running_ns >= self.next_checkpoint_ns {
            self.next_checkpoint_ns = running_ns + CHECKPOINT_INTERVAL_NS;
            self.store_checkpoint(Replication::Background, actions);
        }
        if let Some(output_frame) = self.new_output_frame.take() {
            let frame = self.frame.unwrap_or(output_frame);
            // A longer gap that the timer has missed is a stall of this process, during which the physics stands still.
            let frame_count = (output_frame + 1).count_since(frame).min(SAFE_STATE_MISSED_FRAMES + 1);
            self.advance_physics(frame_count, time, actions);
            self.frame = Some(frame.max(output_frame + 1));
            self.next_step_ns = running_ns + FRAME_NS + OUTPUT_JITTER_NS;
        } else if running_ns >= self.next_step_ns {
            self.next_step_ns += FRAME_NS;
            self.surface.check_timeout(self.frame.unwrap_or_default());
            self.handle_surface_changes(actions);
            match self.frame {
                Some(frame) => {
                    self.advance_physics(1, time, actions);
                    self.frame = Some(frame + 1);
                }
                None => {
                    // The step of a reply must tell an effect's first request from its repetitions.
                    let is_first_step = self.get_own_effect_step() == Some(self.step);
                    self.advance_model(is_first_step.into());
                    self.publish_step(time, actions);
                }
            }
        }
        let report = if self.are_reports_held { None } else { self.surface.take_report() };
        actions.extend(report.map(|report| AirframeAction::PublishReport(Box::new(report))));
        if self.external.as_mut().is_some_and(|physics| physics.check_timeout(running_ns)) {
            actions.extend([AirframeAction::PublishQuantities(None), AirframeAction::WarnOfPhysicsTimeout]);
        }
    }

    /// An effect gets a step of its own: a server acts only on a higher step, and its reply names nothing else.
    fn start_effect(&mut self, time: DeviceTime, actions: &mut Vec<AirframeAction>) {
        self.advance_model(1);
        self.external.iter_mut().for_each(ExternalPhysics::start_effect);
        self.effect = Some(match self.external {
            Some(_) => EffectState::Requested { first_step: self.step },
            None => EffectState::Answered { has_failed: false },
        });
        self.publish_step(time, actions);
    }

    /// Returns the first step of the effect that awaits a reply, unless an earlier boot started it.
    fn get_own_effect_step(&self) -> Option<u64> {
        let Some(EffectState::Requested { first_step }) = self.effect else { return None };
        (self.effect_deadline_ns != INHERITED_DEADLINE_NS).then_some(first_step)
    }

    fn confirm_effect(&mut self, actions: &mut Vec<AirframeAction>) {
        let Some(state) = self.effect.take_if(|state| !matches!(state, EffectState::Requested { .. })) else { return };
        let has_failed = matches!(state, EffectState::Answered { has_failed: true });
        if matches!(state, EffectState::Unknown) {
            // Without this event, the record has the start as an execution. An earlier boot may have confirmed its effect.
            if self.effect_deadline_ns != INHERITED_DEADLINE_NS {
                let sequence = self.devices.memory.get_unconfirmed_sequence();
                actions.extend(sequence.map(|sequence| AirframeAction::Record(Event::EffectFailed { sequence })));
            }
            // The server repeats this number in `failed_effect`.
            let effect_count = self.devices.memory.effects.effect_count;
            self.devices.memory.forget_effect();
            self.devices.memory.effects.effect_count = effect_count;
        } else if self.effect_deadline_ns == INHERITED_DEADLINE_NS {
            actions.extend(self.devices.memory.describe_inherited_effect().map(AirframeAction::Record));
        }
        let (reply, failure) = self.devices.confirm_effect(has_failed);
        actions.extend(failure.map(AirframeAction::Record));
        self.store_checkpoint(Replication::Synced, actions);
        self.outcome_replies.get_or_insert_default().extend(reply);
    }

    /// A change of the memory is stored before the flight record, the physics or a lane can show it.
    fn handle_surface_changes(&mut self, actions: &mut Vec<AirframeAction>) {
        if self.surface.get_memory().revision != self.stored_surface_revision {
            self.store_checkpoint(Replication::Background, actions);
        }
        if self.surface_before.is_none() {
            actions.extend(self.surface.take_changes().flat_map(Event::describe_change).map(AirframeAction::Record));
        }
    }

    pub fn store_checkpoint(&mut self, replication: Replication, actions: &mut Vec<AirframeAction>) {
        if replication == Replication::Synced {
            self.outcome_replies.get_or_insert_default();
        }
        self.stored_surface_revision = self.surface.get_memory().revision;
        let is_synced = !self.mark_replies.is_empty() || self.synced_surface_revision < self.stored_surface_revision;
        actions.push(AirframeAction::Store { checkpoint: self.create_checkpoint(false), is_synced, replication });
    }

    /// After a stall, the surface can hold an old output until a newer one or its timeout comes.
    fn is_output_expired(&self, time: DeviceTime) -> bool {
        self.is_surface_driven() && time.host_ns >= self.output_expiry_ns
    }

    fn is_surface_driven(&self) -> bool {
        self.surface.get_timeout_frame().is_some()
    }

    fn get_controls(&self) -> Controls {
        if self.is_surface_driven() { self.controls } else { self.safe_controls }
    }

    fn advance_physics(&mut self, step_count: u64, time: DeviceTime, actions: &mut Vec<AirframeAction>) {
        if step_count > 0 && !self.is_output_expired(time) {
            self.advance_model(step_count);
            self.publish_step(time, actions);
        }
    }

    fn advance_model(&mut self, step_count: u64) {
        let controls = &self.get_controls();
        let steps = self.step..self.step.saturating_add(step_count);
        self.step = steps.end;
        if self.external.is_none() {
            steps.for_each(|step| self.model.advance_frame(step, controls, self.devices.memory.effects));
        }
    }

    /// Publishes the result of the last steps, or asks the external physics for it.
    fn publish_step(&mut self, time: DeviceTime, actions: &mut Vec<AirframeAction>) {
        let (controls, memory) = (self.get_controls(), &self.devices.memory);
        let (step, effects) = match self.probe_step {
            Some(probe_step) => (probe_step, memory.get_confirmed_effects()),
            None => (self.stale_step.unwrap_or(self.step), memory.effects),
        };
        let deadlines = RequestDeadlines {
            controls_ns: self.is_surface_driven().then_some(self.output_expiry_ns),
            effect_ns: (effects != memory.get_confirmed_effects()).then_some(self.effect_deadline_ns),
            // No server applies step 0.
            is_query: self.stale_step.is_some() && step > 0,
        };
        // The next request fails a late effect in any model. The reply to a query before it shows whether the model is new.
        if self.get_own_effect_step().is_some()
            && time.host_ns >= self.effect_deadline_ns
            && let Some(physics) = &mut self.external
        {
            let deadlines = RequestDeadlines { is_query: true, ..deadlines };
            let query = physics.create_request((self.session, step), controls, effects, deadlines, time.host_ns);
            actions.push(AirframeAction::RequestPhysics(query));
        }
        actions.push(match &mut self.external {
            Some(physics) => AirframeAction::RequestPhysics(physics.create_request(
                (self.session, step),
                controls,
                effects,
                deadlines,
                time.host_ns,
            )),
            None => AirframeAction::PublishQuantities(Some(self.model.get_quantities())),
        });
    }
}

#[cfg(test)]
mod tests;
