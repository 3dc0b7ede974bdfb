//! An airframe after its recovery: when its surface and its physics are stored, and what waits for that.

use std::collections::VecDeque;
use std::hash::{Hash, Hasher};

use gerrow_device_store::{Proof, Recovered, Replication, Snapshot};
use gerrow_law::surface::{Freshness, Surface};
use gerrow_physics::{DeviceMemories, Persistence, PhysicsAction, PhysicsCall, PhysicsOutput, StoredFreshness};
use gerrow_record::Frame;

use super::surface::{SurfaceDevice, TentativeSteps};
use super::{AirframeAction, AirframeConfig, AnyPhysics, Context};
use crate::checkpoint::{Checkpoint, Session};
use crate::{LaneMessage, LastOutput};

const CHECKPOINT_INTERVAL_NS: i64 = 1_000_000_000;
/// The steps that a killed airframe can have made since its last checkpoint. It resumes after them, so that the built-in
/// model's position doesn't go back.
const UNSAVED_STEP_COUNT: u64 = 64;
/// Over 2.5 s of three lanes' messages, with their repetitions.
const MAX_LANE_MESSAGE_COUNT: usize = 2048;
/// An actuator repeats a request whose reply is dropped.
const MAX_HELD_REPLY_COUNT: usize = 16;

#[derive(Clone)]
enum Barrier {
    Passed,
    /// With the discrete devices' latest replies.
    Pending(VecDeque<PhysicsOutput>),
}

#[derive(Clone)]
pub(super) struct RunningAirframe {
    session: Session,
    surface: SurfaceDevice,
    /// What has come from the lanes since the last tick, or since a setpoint began to wait.
    lane_messages: VecDeque<(usize, LaneMessage)>,
    barrier: Barrier,
    /// The oldest and the newest memories whose outcomes are not yet durable, each with the number of its snapshot.
    unsynced: VecDeque<(u64, DeviceMemories)>,
    stored_surface_revision: u64,
    /// As in [`Checkpoint`], at the last tick.
    wall_clock_offset_us: i64,
    next_checkpoint_ns: i64,
}

impl RunningAirframe {
    pub fn resume_from(
        config: &AirframeConfig,
        (recovered, last_output): (Recovered, Option<&LastOutput>),
        unix_time_us: u64,
        context: &mut Context,
    ) -> Self {
        let (host_us, running_ns) = (context.time.host_ns / 1000, context.time.running_ns);
        let (checkpoint, freshness) = prepare_checkpoint(config, (recovered, last_output));
        let surface_freshness = match freshness {
            StoredFreshness::Last | StoredFreshness::AtBarrier => Freshness::Current,
            StoredFreshness::Unproven if checkpoint.is_final => Freshness::Final,
            StoredFreshness::Unproven => Freshness::Unproven,
        };
        // P4: the surface counts its downtime by this time, which a step back of the wall clock must not shorten.
        let min_time_us =
            if freshness == StoredFreshness::Last { host_us + checkpoint.wall_clock_offset_us } else { 0 };
        let mut surface = Surface::start(
            config.lane_count,
            checkpoint.surface,
            surface_freshness,
            unix_time_us.max(min_time_us as u64),
        );
        if let Some(output) = last_output
            && freshness == StoredFreshness::Last
            && surface.get_memory().summary == Some(output.summary)
        {
            surface.resume_missed_frames(output.missed_frames);
        }
        let checkpoint_lead_ns = (config.checkpoint_phase * CHECKPOINT_INTERVAL_NS as f32) as i64;
        let mut running = Self {
            session: checkpoint.session,
            surface: SurfaceDevice::new(surface, config.retained_layout.clone(), running_ns),
            lane_messages: VecDeque::new(),
            barrier: Barrier::Passed,
            unsynced: VecDeque::new(),
            stored_surface_revision: 0,
            wall_clock_offset_us: unix_time_us as i64 - host_us,
            next_checkpoint_ns: running_ns + CHECKPOINT_INTERVAL_NS - checkpoint_lead_ns,
        };
        let has_outcomes = checkpoint.physics.devices.values().any(|memory| !memory.outcomes.is_empty());
        running.call_physics(context, |physics, call| {
            physics.as_physics().resume_from(checkpoint.physics, freshness, config.boot, call)
        });
        if !checkpoint.is_final {
            running.advance_physics((UNSAVED_STEP_COUNT, UNSAVED_STEP_COUNT), context);
        }
        running.store_checkpoint(Replication::Barrier, context);
        if has_outcomes {
            running.store_checkpoint(Replication::Durable, context);
        }
        running
    }

    pub fn is_stalled(&self) -> bool {
        self.surface.is_tentative()
    }

    pub fn has_lane_messages(&self) -> bool {
        !self.lane_messages.is_empty()
    }

    pub fn get_next_step_ns(&self) -> i64 {
        self.surface.next_step_ns
    }

    pub fn queue_lane_message(&mut self, lane: usize, message: LaneMessage) {
        if self.lane_messages.len() == MAX_LANE_MESSAGE_COUNT {
            self.lane_messages.pop_front();
        }
        self.lane_messages.push_back((lane, message));
    }

    pub fn handle_tick(&mut self, unix_time_us: u64, context: &mut Context) {
        self.wall_clock_offset_us = unix_time_us as i64 - context.time.host_ns / 1000;
        if self.surface.check_stall_timeout(context.time.host_ns) {
            self.surface.revert_setpoint();
            self.store_checkpoint(Replication::Barrier, context);
        }
        if !self.is_stalled() {
            self.handle_lane_messages(unix_time_us, context);
        }
        if !self.is_stalled() {
            self.poll_timers(context);
        }
    }

    pub fn call_physics(&mut self, context: &mut Context, call: impl FnOnce(&mut AnyPhysics, &mut PhysicsCall)) {
        let mut physics_call = PhysicsCall { time: context.time, actions: Vec::new() };
        call(context.physics, &mut physics_call);
        self.perform_physics_actions(physics_call, context);
    }

    pub fn handle_synced(&mut self, snapshot: &Snapshot, context: &mut Context) {
        let Some(Checkpoint { surface: Some(surface), mut physics, .. }) = Checkpoint::decode(snapshot) else { return };
        self.surface.handle_synced(&surface);
        // A mark needs only this disk, so that a fleet of two hosts can refuse a command with one of them down.
        physics.devices.values_mut().for_each(|memory| memory.outcomes.clear());
        self.call_physics(context, |any, call| any.as_physics().handle_synced(&physics.devices, call));
    }

    /// Takes what a replica that has replied after the start holds beyond this airframe. If an effect is in progress, the
    /// replica stays as it is, and is read again.
    pub fn merge_late_copy(&mut self, host_index: usize, snapshot: &Snapshot, context: &mut Context) {
        let (mut own, mut replication) = (self.create_checkpoint(false, context), Replication::Background);
        if own.physics.has_pending_effect() {
            return;
        }
        if Checkpoint::decode(snapshot).is_some_and(|copy| own.merge_copy(&copy)) {
            context.physics.as_physics().adopt_merged(own.physics);
            context.actions.push(AirframeAction::WarnOfStaleStart);
            (self.session, replication) = (own.session, Replication::Durable);
        }
        context.store.supersede_copy(host_index, snapshot.version);
        self.store_checkpoint(replication, context);
    }

    /// Releases what has waited for the barrier or for the disks.
    pub fn handle_replication_progress(&mut self, context: &mut Context) {
        if context.store.has_read_all_replicas() {
            self.session.confirm();
        }
        loop {
            if let Barrier::Pending(replies) = &mut self.barrier
                && context.store.is_barrier_passed()
            {
                context.actions.extend(replies.drain(..).map(AirframeAction::Output));
                self.barrier = Barrier::Passed;
                self.handle_barrier_passed(context);
            } else if let Some((_, synced)) =
                self.unsynced.pop_front_if(|(number, _)| context.store.is_durable(*number))
            {
                self.call_physics(context, |physics, call| physics.as_physics().handle_synced(&synced, call));
            } else {
                return;
            }
        }
    }

    pub fn store_final(mut self, context: &mut Context) {
        self.surface.revert_setpoint();
        let bytes = self.create_checkpoint(true, context).encode();
        context.actions.push(AirframeAction::Store(context.store.write_snapshot(
            bytes,
            false,
            Replication::SyncedLocally,
        )));
    }

    fn handle_barrier_passed(&mut self, context: &mut Context) {
        let was_stalled = self.is_stalled();
        let waiting_steps = self.surface.handle_barrier_passed(context.time);
        if was_stalled {
            self.store_checkpoint(Replication::SyncedLocally, context);
        }
        self.publish_surface_changes(context);
        self.call_physics(context, |physics, call| physics.as_physics().handle_barrier_passed(call));
        for steps in waiting_steps {
            self.call_physics(context, |physics, call| {
                physics.as_physics().advance_steps(&steps.create_advance(), call)
            });
        }
        self.poll_timers(context);
    }

    fn handle_lane_messages(&mut self, unix_time_us: u64, context: &mut Context) {
        let last_frame = self.surface.get_memory().summary.map(|summary| summary.frame);
        // The lanes' backlogs are merged by frame. Requests come last, since a fence voids the outputs before it.
        self.lane_messages.make_contiguous().sort_by_key(|(_, message)| match message {
            LaneMessage::Output(actuation) => actuation.summary.frame,
            LaneMessage::Request(_) => Frame(u64::MAX),
        });
        while let Some((lane, message)) = (self.lane_messages)
            .pop_front_if(|(_, message)| !self.surface.is_tentative() || matches!(message, LaneMessage::Output(_)))
        {
            if self.surface.handle_message(lane, message, context.time.host_ns) {
                self.store_checkpoint(Replication::Barrier, context);
            }
            self.publish_surface_changes(context);
            self.preview_tentative_steps(context);
        }
        // The next aircraft then allocates this memory, which is in the cache.
        self.lane_messages.shrink_to_fit();
        self.surface.observe_wall_clock(unix_time_us);
        let output = LastOutput::from_memory(
            self.surface.get_memory(),
            self.surface.get_missed_frames(),
            context.store.get_version(),
        );
        let new_output = output.filter(|output| Some(output.summary.frame) != last_frame);
        context.actions.extend(new_output.map(AirframeAction::StoreLastOutput));
    }

    /// P1: the next samples must not depend on when in its frame an output came, which a faulty channel can influence.
    fn preview_tentative_steps(&mut self, context: &mut Context) {
        let Some(steps) = self.surface.extend_tentative_steps() else { return };
        let advances: Vec<_> = steps.iter().map(TentativeSteps::create_advance).collect();
        let mut call = PhysicsCall { time: context.time, actions: Vec::new() };
        context.physics.as_physics().preview_steps(&advances, &mut call);
        self.perform_physics_actions(call, context);
    }

    fn poll_timers(&mut self, context: &mut Context) {
        let step_counts = self.surface.poll_timers(context.time);
        self.publish_surface_changes(context);
        step_counts.into_iter().for_each(|step_counts| self.advance_physics(step_counts, context));
        if context.time.running_ns >= self.next_checkpoint_ns {
            self.next_checkpoint_ns = context.time.running_ns + CHECKPOINT_INTERVAL_NS;
            self.store_checkpoint(Replication::Background, context);
        }
        context
            .actions
            .extend(self.surface.take_report().map(|report| AirframeAction::PublishReport(Box::new(report))));
    }

    fn advance_physics(&mut self, step_counts: (u64, u64), context: &mut Context) {
        let mut call = PhysicsCall { time: context.time, actions: Vec::new() };
        context.physics.as_physics().advance_steps(&self.surface.create_advance(step_counts), &mut call);
        self.perform_physics_actions(call, context);
    }

    fn perform_physics_actions(&mut self, call: PhysicsCall, context: &mut Context) {
        for action in call.actions {
            match (action, &mut self.barrier) {
                (PhysicsAction::Store(Persistence::Barrier), _) => self.store_checkpoint(Replication::Barrier, context),
                (PhysicsAction::Store(Persistence::Marks), _) => {
                    self.store_checkpoint(Replication::SyncedLocally, context)
                }
                (PhysicsAction::Store(Persistence::Outcomes), _) => {
                    self.store_checkpoint(Replication::Durable, context)
                }
                (PhysicsAction::Output(reply @ PhysicsOutput::Reply(..)), Barrier::Pending(replies)) => {
                    replies.drain(..replies.len().saturating_sub(MAX_HELD_REPLY_COUNT - 1));
                    replies.push_back(reply);
                }
                (PhysicsAction::Output(output), _) => context.actions.push(AirframeAction::Output(output)),
            }
        }
    }

    /// A change of the memory is stored before the flight record, the physics or a lane can show it.
    fn publish_surface_changes(&mut self, context: &mut Context) {
        if self.surface.get_memory().revision != self.stored_surface_revision {
            self.store_checkpoint(Replication::SyncedLocally, context);
        }
        self.surface.take_events().for_each(|event| context.record_event(event));
    }

    fn create_checkpoint(&self, is_final: bool, context: &mut Context) -> Checkpoint {
        let Self { session, wall_clock_offset_us, .. } = *self;
        let (surface, physics) =
            (Some(self.surface.get_memory().clone()), context.physics.as_physics().create_stored(is_final));
        Checkpoint { session, is_final, wall_clock_offset_us, surface, physics }
    }

    fn store_checkpoint(&mut self, replication: Replication, context: &mut Context) {
        self.stored_surface_revision = self.surface.get_memory().revision;
        let checkpoint = self.create_checkpoint(false, context);
        let write = context.store.write_snapshot(checkpoint.encode(), self.surface.is_tentative(), replication);
        match (replication, &self.barrier) {
            (Replication::Barrier, Barrier::Passed) => self.barrier = Barrier::Pending(VecDeque::new()),
            (Replication::Durable, _) => {
                self.unsynced.truncate(1);
                self.unsynced.push_back((write.snapshot.version.number, checkpoint.physics.devices));
            }
            _ => {}
        }
        context.actions.push(AirframeAction::Store(write));
    }
}

/// Returns the checkpoint to continue from: the chosen one, with what any other copy has beyond it.
fn prepare_checkpoint(
    config: &AirframeConfig,
    (recovered, last_output): (Recovered, Option<&LastOutput>),
) -> (Checkpoint, StoredFreshness) {
    let Some((mut checkpoint, snapshot)) =
        recovered.chosen.and_then(|chosen| Some((Checkpoint::decode(&chosen)?, chosen)))
    else {
        return (Checkpoint::create_blank(config.boot as u32), StoredFreshness::Unproven);
    };
    let freshness = match recovered.proof {
        Some(Proof::Local) => StoredFreshness::Last,
        Some(Proof::Replicas) => StoredFreshness::AtBarrier,
        None => StoredFreshness::Unproven,
    };
    if let Some(surface) = &mut checkpoint.surface {
        last_output.into_iter().for_each(|output| output.update_memory(snapshot.version, surface));
        if snapshot.is_tentative && recovered.proof.is_none() {
            // P2: a later checkpoint may have taken the setpoint back. A lane's seed, or the gateway, brings the others.
            (surface.summary, surface.executions) = <_>::default();
        }
    }
    checkpoint.physics.resolve_pending_effects(freshness);
    recovered
        .copies
        .iter()
        .filter_map(|copy| Checkpoint::decode(copy))
        .for_each(|copy| _ = checkpoint.merge_copy(&copy));
    (checkpoint, freshness)
}

impl Hash for RunningAirframe {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.surface.hash(hasher);
        self.unsynced.iter().for_each(|(_, memories)| memories.hash(hasher));
    }
}
