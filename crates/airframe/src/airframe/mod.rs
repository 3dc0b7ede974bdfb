//! One aircraft's surface and physics, and the replication of their checkpoint, as a state machine without I/O.
//!
//! Two rules keep its answers right when its host loses everything:
//!
//! - Nothing shows a change of a device's memory, and no answer follows a start, until the checkpoint has passed the
//!   [barrier](gerrow_device_store). That needs no disk.
//! - An outcome is reported as durable only once this host and a write quorum have synced it.

mod running;
mod running_clock;
mod surface;

use std::hash::{Hash, Hasher};
use std::sync::Arc;

use gerrow_device_store::{
    DiskWrite, LocalCopies, MIN_RETRY_NS, Membership, Primary, ReplicaReply, ReplicaRequest, Snapshot,
};
use gerrow_law::RetainedLayout;
use gerrow_law::discrete::DiscreteRequest;
use gerrow_physics::{BuiltInPhysics, DeviceTime, ExternalPhysics, Physics, PhysicsCall, PhysicsOutput};
use gerrow_record::{Event, FRAME_NS, Process};
use gerrow_runtime::prefetch_value;

use self::running::RunningAirframe;
use self::running_clock::RunningClock;
use crate::{LaneMessage, LastOutput};

#[derive(Clone)]
pub struct AirframeConfig {
    pub lane_count: usize,
    pub retained_layout: Arc<RetainedLayout>,
    pub quorums: Membership,
    /// Drawn at random at each start.
    pub boot: u64,
    /// The share of an interval, from 0 to 1, by which the periodic checkpoints are early. A host's airframes start together,
    /// and would otherwise all store theirs in one tick.
    pub checkpoint_phase: f32,
}

#[derive(Clone)]
pub enum AnyPhysics {
    BuiltIn(BuiltInPhysics),
    External(Box<ExternalPhysics>),
}

impl AnyPhysics {
    pub fn as_physics(&mut self) -> &mut dyn Physics {
        match self {
            Self::BuiltIn(physics) => physics,
            Self::External(physics) => physics.as_mut(),
        }
    }
}

/// What the caller must do, in order.
#[derive(Clone, Debug)]
pub enum AirframeAction {
    Output(PhysicsOutput),
    PublishReport(Box<gerrow_law::surface::SurfaceReport>),
    /// Write the snapshot where a restart of this process finds it, before the next action, and then to the disk, unless
    /// it is tentative.
    Store(DiskWrite),
    /// Write it beside the last snapshot, and not to the disk.
    StoreLastOutput(LastOutput),
    /// With the index of the replica's host.
    RequestReplica(usize, ReplicaRequest),
    WarnOfStaleStart,
}

#[derive(Clone)]
enum Phase {
    /// It reads the replicas, and answers nothing.
    Recovering {
        config: Box<AirframeConfig>,
        last_output: Option<Box<LastOutput>>,
    },
    Running(Box<RunningAirframe>),
    Stopped,
}

/// What one call of a [`RunningAirframe`] works on.
struct Context<'a> {
    time: DeviceTime,
    store: &'a mut Primary,
    physics: &'a mut AnyPhysics,
    actions: &'a mut Vec<AirframeAction>,
}

impl Context<'_> {
    fn record_event(&mut self, event: Event) {
        self.actions.push(AirframeAction::Output(PhysicsOutput::Record { time_ns: self.time.host_ns, event }));
    }
}

/// Each `host_ns` is the host's monotonic time, on which all deadlines are.
#[derive(Clone)]
pub struct Airframe {
    phase: Phase,
    store: Primary,
    physics: AnyPhysics,
    clock: RunningClock,
    /// Until this host time a tick would only advance `clock`. Every input resets it.
    idle_until_ns: i64,
    actions: Vec<AirframeAction>,
}

impl Airframe {
    /// `last_output` is from the same memory as `local.shared`, or else as `local.successor`.
    pub fn new(
        config: AirframeConfig,
        physics: AnyPhysics,
        (local, last_output): (LocalCopies, Option<LastOutput>),
        host_ns: i64,
    ) -> Self {
        Self {
            store: Primary::new(config.quorums.clone(), local, config.boot),
            phase: Phase::Recovering { config: Box::new(config), last_output: last_output.map(Box::new) },
            physics,
            clock: RunningClock::new(host_ns),
            idle_until_ns: i64::MIN,
            actions: Vec::new(),
        }
    }

    pub fn is_running(&self) -> bool {
        matches!(self.phase, Phase::Running(_))
    }

    pub fn replace_membership(&mut self, membership: Membership) {
        self.idle_until_ns = i64::MIN;
        self.store.replace_membership(membership);
    }

    pub fn are_replicas_current(&self) -> bool {
        self.store.are_replicas_current()
    }

    pub fn is_at_barrier(&self) -> bool {
        !self.store.is_barrier_passed()
    }

    /// Moves the actions of the calls so far to the end of `actions`.
    pub fn take_actions(&mut self, actions: &mut Vec<AirframeAction>) {
        actions.append(&mut self.actions);
    }

    /// Exchanges the actions so far with `actions`. Many airframes can thus share one buffer, which stays in the cache.
    pub fn swap_actions(&mut self, actions: &mut Vec<AirframeAction>) {
        std::mem::swap(&mut self.actions, actions);
    }

    /// Starts loading what a tick reads into the cache.
    pub fn prefetch_state(&self) {
        if let Phase::Running(running) = &self.phase {
            prefetch_value(&**running);
        }
    }

    /// Takes what the device of `lane` has accepted. The next tick handles it.
    pub fn queue_lane_message(&mut self, lane: usize, message: LaneMessage) {
        if let Phase::Running(running) = &mut self.phase {
            self.idle_until_ns = i64::MIN;
            running.queue_lane_message(lane, message);
        }
    }

    pub fn handle_tick(&mut self, host_ns: i64, unix_time_us: u64) {
        // The time that the physics waits at a barrier counts as a stall.
        let is_stalled = matches!(&self.phase, Phase::Running(running) if running.is_stalled());
        self.call_phase(host_ns, !is_stalled, |phase, context| {
            if let Phase::Recovering { config, last_output } = phase
                && let Some(recovered) = context.store.poll_recovery(context.time.running_ns)
            {
                let running =
                    RunningAirframe::resume_from(config, (recovered, last_output.as_deref()), unix_time_us, context);
                *phase = Phase::Running(Box::new(running));
            }
            if let Phase::Running(running) = phase {
                running.handle_tick(unix_time_us, context);
            }
        });
        if matches!(&self.phase, Phase::Running(running) if !running.is_stalled() && !running.has_lane_messages()) {
            self.idle_until_ns = host_ns + self.get_tick_interval_ns();
        }
    }

    /// Returns whether a tick at `host_ns` has no input and no timer to handle.
    pub fn is_idle(&self, host_ns: i64) -> bool {
        host_ns < self.idle_until_ns
    }

    /// Replaces [`Self::handle_tick`] while it [is idle](Self::is_idle), and reads none of the aircraft's state.
    pub fn skip_tick(&mut self, host_ns: i64) {
        let stall_ns = self.clock.advance_to(host_ns, true);
        debug_assert!(stall_ns.is_none(), "the last tick was less than a frame ago");
    }

    /// Returns how long after a tick the next one is due, unless a call comes first. More ticks do no harm.
    pub fn get_tick_interval_ns(&self) -> i64 {
        let interval_ns = if self.store.is_waiting() { MIN_RETRY_NS } else { FRAME_NS };
        match &self.phase {
            Phase::Running(running) if !running.is_stalled() => {
                (running.get_next_step_ns() - self.clock.running_ns).clamp(1, interval_ns)
            }
            _ => interval_ns,
        }
    }

    pub fn handle_request(&mut self, host_ns: i64, actuator: Process, request: &DiscreteRequest) {
        self.call_physics(host_ns, |physics, call| physics.as_physics().handle_request(actuator, request, call));
    }

    /// Gives the physics an input that only one of its implementations has. Does nothing unless the airframe is running.
    pub fn call_physics(&mut self, host_ns: i64, call: impl FnOnce(&mut AnyPhysics, &mut PhysicsCall)) {
        self.call_running(host_ns, |running, context| running.call_physics(context, call));
    }

    /// Answers [`PhysicsOutput::EffectStarted`].
    pub fn finish_effect(&mut self, host_ns: i64, actuator: Process, has_failed: bool) {
        self.call_physics(host_ns, |physics, call| {
            if let AnyPhysics::BuiltIn(physics) = physics {
                physics.finish_effect(actuator, has_failed, call);
            }
        });
    }

    /// Reports that this host has synced a snapshot of this boot.
    pub fn handle_synced(&mut self, host_ns: i64, snapshot: &Snapshot) {
        self.store.handle_synced(snapshot.version);
        self.call_running(host_ns, |running, context| running.handle_synced(snapshot, context));
    }

    pub fn handle_replica_reply(&mut self, host_ns: i64, host_index: usize, reply: ReplicaReply) {
        let late_copy = self.store.handle_reply(host_index, reply);
        self.call_running(host_ns, |running, context| {
            late_copy.iter().for_each(|copy| running.merge_late_copy(host_index, copy, context));
        });
    }

    /// Stores the last checkpoint of this boot.
    pub fn shut_down(&mut self, host_ns: i64) {
        self.call_phase(host_ns, true, |phase, context| {
            if let Phase::Running(running) = std::mem::replace(phase, Phase::Stopped) {
                running.store_final(context);
            }
        });
    }

    fn call_running(&mut self, host_ns: i64, call: impl FnOnce(&mut RunningAirframe, &mut Context)) {
        self.call_phase(host_ns, false, |phase, context| {
            if let Phase::Running(running) = phase {
                call(running, context);
            }
        });
    }

    fn call_phase(&mut self, host_ns: i64, is_tick: bool, call: impl FnOnce(&mut Phase, &mut Context)) {
        self.idle_until_ns = i64::MIN;
        let stall_ns = self.clock.advance_to(host_ns, is_tick).filter(|_| self.is_running());
        let Self { phase, store, physics, clock, actions, .. } = self;
        let mut context =
            Context { time: DeviceTime { host_ns, running_ns: clock.running_ns }, store, physics, actions };
        stall_ns
            .into_iter()
            .for_each(|stall_ns| context.record_event(Event::Stall { duration_us: stall_ns as u64 / 1000 }));
        call(phase, &mut context);
        if let Phase::Running(running) = phase {
            running.handle_replication_progress(&mut context);
        }
        let requests = store.poll_requests(host_ns);
        actions.extend(requests.map(|(host_index, request)| AirframeAction::RequestReplica(host_index, request)));
    }
}

/// Covers the surface and the built-in devices, by which a model checker recognizes a state. It omits the replicas.
impl Hash for Airframe {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        std::mem::discriminant(&self.phase).hash(hasher);
        if let (Phase::Running(running), AnyPhysics::BuiltIn(physics)) = (&self.phase, &self.physics) {
            (running, physics).hash(hasher);
        }
    }
}

#[cfg(test)]
mod tests;
