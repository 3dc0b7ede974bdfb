//! One aircraft's surface, discrete devices and physics in real time, as a state machine without I/O.
//!
//! Outputs move the surface at once, and the next poll steps the physics with the newest, so a backlog never reaches it.
//! A timer steps it while outputs are missing.

use std::collections::BTreeMap;

use gerrow_law::LawDescription;
use gerrow_law::driver::{DiscreteOperation, DiscreteReply, DiscreteRequest, SAFE_STATE_MISSED_FRAMES};
use gerrow_law::surface::{Surface, SurfaceReport};
use gerrow_record::{Event, FRAME_NS, Frame, Process};

use crate::checkpoint::Checkpoint;
use crate::discrete::{DiscreteDevices, DiscreteMemory};
use crate::external::{ExternalPhysics, MAX_UNANSWERED_FRAMES, PhysicsReply, PhysicsRequest, RequestDeadlines};
use crate::model::Model;
use crate::network::LaneMessage;
use crate::noise::NoiseStream;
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
#[expect(clippy::large_enum_variant, reason = "the vector of actions is reused")]
pub(crate) enum AirframeAction {
    Record(Event),
    PublishQuantities(Option<Quantities>),
    PublishReport(Box<SurfaceReport>),
    RequestPhysics(PhysicsRequest),
    Reply(Process, DiscreteReply),
    /// Write the checkpoint where a restart finds it, before the next action.
    WriteAhead(Box<Checkpoint>),
    /// Write the checkpoint and send it to the replicas. A synced write ends in [`RealTimeAirframe::handle_synced`].
    Store {
        checkpoint: Box<Checkpoint>,
        is_synced: bool,
    },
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
}

pub(crate) struct RealTimeAirframe {
    pub session: u32,
    step: u64,
    model: Model,
    external: Option<ExternalPhysics>,
    surface: Surface,
    /// The revisions of the surface's memory that were last stored, and last synced.
    stored_surface_revision: u64,
    synced_surface_revision: u64,
    /// Those of the surface's last output.
    controls: Controls,
    safe_controls: Controls,
    devices: DiscreteDevices,
    effect: Option<EffectState>,
    /// Of the effect that is in progress.
    effect_deadline_ns: i64,
    /// As in [`Checkpoint`]. After a restart, it stays until the physics has shown whether it got that request.
    unsent_step: Option<u64>,
    /// Until that result is on the disk, requests have this step. The physics has passed it, and so only replies.
    probe_step: Option<u64>,
    /// The revision that must be on the disk before an effect is confirmed.
    unsynced_revision: Option<u64>,
    /// Each actuator's latest answer about its mark, which waits for that revision too.
    mark_replies: BTreeMap<Process, DiscreteReply>,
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
            have_actuators_stopped: false,
        }
    }
}

impl RealTimeAirframe {
    /// `surface` has been started on that of `checkpoint`.
    pub fn resume_from(
        checkpoint: Checkpoint,
        (surface, safe_controls): (Surface, Controls),
        external: Option<ExternalPhysics>,
        running_ns: i64,
    ) -> Self {
        let Checkpoint { session, step, is_final, model, devices, unsent_step, .. } = checkpoint;
        let unsent_step = unsent_step.filter(|_| external.is_some());
        let mut airframe = Self {
            session,
            step,
            model,
            external,
            surface,
            stored_surface_revision: 0,
            synced_surface_revision: 0,
            controls: safe_controls,
            safe_controls,
            unsynced_revision: Some(devices.revision),
            devices: DiscreteDevices::new(devices, rand::random()),
            mark_replies: BTreeMap::new(),
            effect: None,
            effect_deadline_ns: INHERITED_DEADLINE_NS,
            unsent_step,
            probe_step: unsent_step.map(|step| step.saturating_sub(MAX_UNANSWERED_FRAMES + 1)),
            frame: None,
            new_output_frame: None,
            output_expiry_ns: 0,
            hold_end_ns: 0,
            expired_lanes: 0,
            next_step_ns: running_ns,
            next_checkpoint_ns: running_ns,
        };
        airframe.advance_model(if is_final { 0 } else { UNSAVED_STEP_COUNT });
        airframe
    }

    pub fn create_checkpoint(&self, is_final: bool) -> Box<Checkpoint> {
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
            have_actuators_stopped: false,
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
                self.surface.handle_request(lane, request, host_ns);
            }
            LaneMessage::Output(output) => {
                if self.surface.handle_actuation(lane, output.fencing_token, &output.summary) {
                    self.frame.take_if(|_| !was_driven);
                    (self.controls, self.new_output_frame) = (output.controls, Some(output.summary.frame));
                    self.output_expiry_ns = output.deadline_ns.saturating_add(MAX_OUTPUT_AGE_NS);
                    (self.hold_end_ns, self.expired_lanes) = (output.deadline_ns.saturating_add(HOLD_NS), 0);
                }
            }
        }
        self.handle_surface_changes(actions);
    }

    pub fn observe_wall_clock(&mut self, unix_time_us: u64) {
        self.surface.observe_wall_clock(unix_time_us);
    }

    /// External physics outlives this process, so an effect is first passed to `write_ahead`, which writes it where a
    /// restart finds it. That returns the host's time afterwards, or `None` if it failed.
    pub fn handle_request(
        &mut self,
        (actuator, request): (Process, &DiscreteRequest),
        time: DeviceTime,
        mut write_ahead: impl FnMut(&Checkpoint) -> Option<i64>,
        actions: &mut Vec<AirframeAction>,
    ) {
        let mut memory_before = self.devices.memory.clone();
        let is_physics_ready = (self.external.as_ref())
            .is_none_or(|physics| physics.is_ready(self.step, time.running_ns) && !self.is_output_expired(time));
        let is_mark_request = matches!(request.operation, DiscreteOperation::Mark(_));
        let (reply, effect) = self.devices.handle_request(actuator, request, time.host_ns, is_physics_ready);
        if let (Some(effect), DiscreteOperation::Execute(actuation)) = (effect, &request.operation) {
            let is_timely = |host_ns: i64| host_ns + EFFECT_TRANSIT_NS < actuation.deadline_ns;
            let unsent = Checkpoint { unsent_step: Some(self.step + 1), ..*self.create_checkpoint(false) };
            if self.external.is_some() && !write_ahead(&unsent).is_some_and(is_timely) {
                memory_before.revision = self.devices.memory.revision + 1;
                self.devices.memory = memory_before;
                write_ahead(&self.create_checkpoint(false));
                return;
            }
            self.effect_deadline_ns = actuation.deadline_ns;
            self.start_effect(actions);
            actions.push(AirframeAction::Record(effect));
        } else if self.devices.memory.revision != memory_before.revision {
            self.unsynced_revision =
                self.unsynced_revision.max(is_mark_request.then_some(self.devices.memory.revision));
            self.store_checkpoint(actions);
        }
        if is_mark_request && self.unsynced_revision.is_some() {
            self.mark_replies.insert(actuator, reply);
        } else {
            actions.push(AirframeAction::Reply(actuator, reply));
        }
    }

    pub fn handle_physics_reply(&mut self, reply: &PhysicsReply, time: DeviceTime, actions: &mut Vec<AirframeAction>) {
        let Some(physics) = &mut self.external else { return };
        physics.read_clock(reply, time.host_ns);
        if let Some(probe_step) = self.probe_step {
            return self.resolve_unsent_effect(probe_step, reply.step, actions);
        }
        if reply.step > self.step {
            // The checkpoint was stale, and the server ignores requests until they pass its step.
            (self.step, self.effect) = (reply.step, None);
            self.devices.memory.forget_boots();
        } else if physics.accept_reply(reply, time.running_ns) {
            actions.push(AirframeAction::PublishQuantities(Some(reply.quantities)));
            if matches!(self.effect, Some(EffectState::Requested { first_step }) if reply.step >= first_step) {
                let has_failed = reply.failed_effect == Some(self.devices.memory.effects.effect_count);
                self.effect = Some(EffectState::Answered { has_failed });
                self.confirm_effect(actions);
            }
        }
    }

    /// P3: an effect that the physics did not get before the restart is past its deadline, and must not be sent now.
    fn resolve_unsent_effect(&mut self, probe_step: u64, physics_step: u64, actions: &mut Vec<AirframeAction>) {
        let Some(unsent_step) = self.unsent_step.take() else { return };
        let memory = &mut self.devices.memory;
        if physics_step < unsent_step {
            memory.withdraw_effect();
        }
        if physics_step <= probe_step {
            // The physics may have restarted too, and forgotten the request.
            memory.forget_boots();
        }
        memory.revision += 1;
        self.unsynced_revision = Some(memory.revision);
        self.store_checkpoint(actions);
    }

    pub fn handle_synced(&mut self, checkpoint: &Checkpoint, actions: &mut Vec<AirframeAction>) {
        if let Some(memory) = &checkpoint.surface {
            self.synced_surface_revision = memory.revision;
            self.surface.handle_synced(memory);
        }
        self.unsynced_revision.take_if(|unsynced_revision| checkpoint.devices.revision >= *unsynced_revision);
        let mark_replies = self.mark_replies.extract_if(.., |_, _| self.unsynced_revision.is_none());
        actions.extend(mark_replies.map(|(actuator, reply)| AirframeAction::Reply(actuator, reply)));
        self.probe_step.take_if(|_| self.unsent_step.is_none() && self.unsynced_revision.is_none());
        self.confirm_effect(actions);
    }

    /// Returns true if the external physics has just timed out.
    pub fn poll_timers(&mut self, time: DeviceTime, actions: &mut Vec<AirframeAction>) -> bool {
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
        if is_effect_unsent && self.probe_step.is_none() && !self.is_output_expired(time) {
            self.start_effect(actions);
        }
        if running_ns >= self.next_checkpoint_ns {
            self.next_checkpoint_ns = running_ns + CHECKPOINT_INTERVAL_NS;
            self.store_checkpoint(actions);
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
                None => self.publish_step(actions),
            }
        }
        actions.extend(self.surface.take_report().map(|report| AirframeAction::PublishReport(Box::new(report))));
        let has_timed_out = self.external.as_mut().is_some_and(|physics| physics.check_timeout(running_ns));
        actions.extend(has_timed_out.then_some(AirframeAction::PublishQuantities(None)));
        has_timed_out
    }

    /// An effect gets a step of its own: a server acts only on a higher step, and its reply names nothing else.
    fn start_effect(&mut self, actions: &mut Vec<AirframeAction>) {
        self.advance_model(1);
        self.devices.memory.revision += 1;
        self.unsynced_revision = Some(self.devices.memory.revision);
        if self.external.is_some() {
            self.effect = Some(EffectState::Requested { first_step: self.step });
            // A checkpoint without `unsent_step` states that the request has left.
            self.publish_step(actions);
            actions.push(AirframeAction::WriteAhead(self.create_checkpoint(false)));
            self.store_checkpoint(actions);
        } else {
            self.effect = Some(EffectState::Answered { has_failed: false });
            self.store_checkpoint(actions);
            self.publish_step(actions);
        }
    }

    fn confirm_effect(&mut self, actions: &mut Vec<AirframeAction>) {
        let (Some(EffectState::Answered { has_failed }), None) = (self.effect, self.unsynced_revision) else { return };
        self.effect = None;
        // P2: the physics also fails an earlier boot's effect that did occur, if this checkpoint is stale.
        if has_failed && self.effect_deadline_ns == INHERITED_DEADLINE_NS {
            self.devices.memory.forget_effect();
        } else if self.effect_deadline_ns == INHERITED_DEADLINE_NS {
            actions.extend(self.devices.memory.describe_inherited_effect().map(AirframeAction::Record));
        }
        let (reply, failure) = self.devices.confirm_effect(has_failed);
        actions.extend(failure.map(AirframeAction::Record));
        actions.extend(reply.map(|(actuator, reply)| AirframeAction::Reply(actuator, reply)));
        self.store_checkpoint(actions);
    }

    /// A change of the memory is stored before the flight record, the physics or a lane can show it.
    fn handle_surface_changes(&mut self, actions: &mut Vec<AirframeAction>) {
        if self.surface.get_memory().revision != self.stored_surface_revision {
            self.store_checkpoint(actions);
        }
        actions.extend(self.surface.take_changes().flat_map(Event::describe_change).map(AirframeAction::Record));
    }

    fn store_checkpoint(&mut self, actions: &mut Vec<AirframeAction>) {
        self.stored_surface_revision = self.surface.get_memory().revision;
        let is_synced = self.unsynced_revision.is_some() || self.synced_surface_revision < self.stored_surface_revision;
        actions.push(AirframeAction::Store { checkpoint: self.create_checkpoint(false), is_synced });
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
            self.publish_step(actions);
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
    fn publish_step(&self, actions: &mut Vec<AirframeAction>) {
        let (controls, memory) = (self.get_controls(), &self.devices.memory);
        let (step, effects) = match self.probe_step {
            Some(probe_step) => (probe_step, memory.get_confirmed_effects()),
            None => (self.step, memory.effects),
        };
        let deadlines = RequestDeadlines {
            controls_ns: self.is_surface_driven().then_some(self.output_expiry_ns),
            effect_ns: (effects != memory.get_confirmed_effects()).then_some(self.effect_deadline_ns),
        };
        actions.push(match &self.external {
            Some(physics) => AirframeAction::RequestPhysics(physics.create_request(
                (self.session, step),
                controls,
                effects,
                deadlines,
            )),
            None => AirframeAction::PublishQuantities(Some(self.model.get_quantities())),
        });
    }
}

#[cfg(test)]
mod tests;
