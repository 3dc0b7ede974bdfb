//! An airframe with the replicas of its checkpoint, as a state machine without I/O.
//!
//! Two rules keep its answers right when its host loses everything (journal/bug-001-release-repeats-after-stale-replica.md):
//!
//! - A *barrier*: nothing shows an effect or a new setpoint, and no answer follows a start, until a write quorum has received
//!   its checkpoint. That takes a round trip and no disk. The physics waits for at most [`STALL_TIMEOUT_NS`].
//! - An effect's outcome is reported only once this host and a write quorum have synced it.

mod boot_order;
mod quorum;
mod replica;
mod writer;

use std::collections::{BTreeMap, VecDeque};

use gerrow_law::driver::{DiscreteRequest, SAFE_STATE_MISSED_FRAMES};
use gerrow_law::surface::{Freshness, Surface};
use gerrow_record::{FRAME_NS, Frame, Process, ProcessSet};

pub(crate) use self::boot_order::BootOrder;
pub(crate) use self::quorum::Quorums;
pub(crate) use self::replica::{Replica, ReplicaReply, ReplicaRequest};
use self::writer::ReplicaWriter;
use crate::checkpoint::{Checkpoint, Version};
use crate::external::{ExternalPhysics, PhysicsReply};
use crate::last_output::LastOutput;
use crate::network::LaneMessage;
use crate::real_time::{AirframeAction, DeviceTime, RealTimeAirframe, Replication};
use crate::recovery::{LocalCopies, Recovery};
use crate::signals::Controls;

/// As long as the surface holds an output. The effect or the setpoint is then taken back.
const STALL_TIMEOUT_NS: i64 = SAFE_STATE_MISSED_FRAMES as i64 * FRAME_NS;
/// Over 2.5 s of three lanes' messages, with their repetitions.
const MAX_LANE_MESSAGE_COUNT: usize = 2048;

/// What an airframe needs besides its checkpoint.
pub(crate) struct AirframeSetup {
    pub lane_count: usize,
    pub safe_controls: Controls,
    pub external: Option<ExternalPhysics>,
    pub quorums: Quorums,
    /// Drawn at random at each start.
    pub boot: u64,
}

#[expect(clippy::large_enum_variant, reason = "the largest variant is the one that each frame uses")]
enum State {
    Recovering(Box<Recovery>),
    Running(RealTimeAirframe),
}

pub(crate) struct ReplicatedAirframe {
    setup: AirframeSetup,
    state: State,
    writer: ReplicaWriter,
    /// The final checkpoint from which this boot has started without proof. A late replica may show which boots ended with it.
    stored_final: Option<Box<Checkpoint>>,
    /// By host: the copy of this boot's checkpoint with which that host last stopped its actuators.
    final_copies: BTreeMap<usize, Box<Checkpoint>>,
    /// Of the last checkpoint.
    version: Version,
    /// The number of the last checkpoint that this host has synced.
    synced_number: u64,
    /// As in [`Checkpoint`], at the last tick.
    wall_clock_offset_us: Option<i64>,
    /// What has come from the lanes since the last tick, or since the barrier.
    lane_messages: VecDeque<(usize, LaneMessage)>,
    is_at_barrier: bool,
    /// The host's time at the last tick of the current stall, and how long that has lasted while this process ran.
    stall: Option<(i64, i64)>,
    new_actions: Vec<AirframeAction>,
}

impl ReplicatedAirframe {
    /// `initial` is used if no host has a checkpoint.
    pub fn new(setup: AirframeSetup, mut local: LocalCopies, initial: Checkpoint) -> Self {
        // P3: these copies show that the built-in model never had the effect, and its deadline has passed.
        for last in [&mut local.shared, &mut local.successor].into_iter().flatten() {
            if last.unsent_step.take_if(|_| setup.external.is_none()).is_some() {
                last.devices.withdraw_effect();
            }
        }
        Self {
            state: State::Recovering(Box::new(Recovery::new(setup.quorums.clone(), local, initial))),
            writer: ReplicaWriter::new(setup.quorums.clone(), setup.boot),
            version: Version { generation: 0, number: 0, boot: setup.boot },
            setup,
            stored_final: None,
            final_copies: BTreeMap::new(),
            synced_number: 0,
            wall_clock_offset_us: None,
            lane_messages: VecDeque::new(),
            is_at_barrier: false,
            stall: None,
            new_actions: Vec::new(),
        }
    }

    pub fn is_running(&self) -> bool {
        matches!(self.state, State::Running(_))
    }

    /// Returns whether its physics waits at a barrier. That time must not count on [`DeviceTime::running_ns`].
    pub fn is_stalled(&self) -> bool {
        matches!(&self.state, State::Running(airframe) if airframe.is_stalled())
    }

    /// Its deadline is on this host's clock.
    pub fn queue_lane_message(&mut self, lane: usize, message: LaneMessage) {
        if self.is_running() {
            if self.lane_messages.len() == MAX_LANE_MESSAGE_COUNT {
                self.lane_messages.pop_front();
            }
            self.lane_messages.push_back((lane, message));
        }
    }

    pub fn handle_tick(&mut self, time: DeviceTime, unix_time_us: u64, actions: &mut Vec<AirframeAction>) {
        let host_us = time.host_ns / 1000;
        self.wall_clock_offset_us = Some(unix_time_us as i64 - host_us);
        if let State::Recovering(recovery) = &mut self.state
            && let Some((checkpoint, freshness)) = recovery.poll_checkpoint(time.running_ns)
        {
            self.stored_final = recovery.find_newest().filter(|_| freshness == Freshness::Final).cloned().map(Box::new);
            self.version.generation = checkpoint.version.generation + 1;
            // P4: the surface counts its downtime by this time, which a step back of the wall clock must not shorten.
            let start_time_us =
                unix_time_us.max(checkpoint.wall_clock_offset_us.map_or(0, |offset| (host_us + offset) as u64));
            let surface = Surface::start(self.setup.lane_count, checkpoint.surface.clone(), freshness, start_time_us);
            let (surface, external) = ((surface, self.setup.safe_controls), self.setup.external.take());
            // Only a checkpoint from this host's memory has that offset.
            let may_trail_physics = checkpoint.wall_clock_offset_us.is_none();
            let mut airframe = RealTimeAirframe::resume_from(checkpoint, surface, external, time.running_ns);
            airframe.may_trail_physics = may_trail_physics;
            self.state = State::Running(airframe);
            self.call_airframe(time, actions, RealTimeAirframe::store_start);
        }
        if let Some((last_ns, duration_ns)) = &mut self.stall {
            *duration_ns += (time.host_ns - std::mem::replace(last_ns, time.host_ns)).min(FRAME_NS);
            if *duration_ns >= STALL_TIMEOUT_NS {
                self.call_airframe(time, actions, RealTimeAirframe::handle_stall_timeout);
            }
        }
        if !self.is_stalled() {
            let last_frame = self.get_last_output().map(|output| output.summary.frame);
            let mut messages = std::mem::take(&mut self.lane_messages);
            // The lanes' backlogs are merged by frame. Requests come last, since a fence voids the outputs before it.
            messages.make_contiguous().sort_by_key(|(_, message)| match message {
                LaneMessage::Output(output) => output.summary.frame,
                LaneMessage::Request(_) => Frame(u64::MAX),
            });
            self.call_airframe(time, actions, |airframe, actions| {
                while let Some((lane, message)) = messages
                    .pop_front_if(|(_, message)| !airframe.is_stalled() || matches!(message, LaneMessage::Output(_)))
                {
                    airframe.handle_lane_message(lane, &message, time.host_ns, actions);
                }
                airframe.observe_wall_clock(unix_time_us);
            });
            self.lane_messages = messages;
            let new_output = self.get_last_output().filter(|output| Some(output.summary.frame) != last_frame);
            actions.extend(new_output.map(AirframeAction::StoreLastOutput));
        }
        if !self.is_stalled() {
            self.call_airframe(time, actions, |airframe, actions| airframe.poll_timers(time, actions));
        }
        self.send_requests(time, actions);
    }

    fn get_last_output(&self) -> Option<LastOutput> {
        let State::Running(airframe) = &self.state else { return None };
        LastOutput::from_memory(airframe.get_surface_memory(), self.version)
    }

    /// An airframe at a barrier drops the request, which its actuator repeats.
    pub fn handle_request(
        &mut self,
        (actuator, request): (Process, &DiscreteRequest),
        time: DeviceTime,
        actions: &mut Vec<AirframeAction>,
    ) {
        if !self.is_at_barrier {
            self.call_airframe(time, actions, |airframe, actions| {
                airframe.handle_request((actuator, request), time, actions)
            });
        }
    }

    pub fn handle_physics_reply(&mut self, reply: &PhysicsReply, time: DeviceTime, actions: &mut Vec<AirframeAction>) {
        self.call_airframe(time, actions, |airframe, actions| airframe.handle_physics_reply(reply, time, actions));
    }

    pub fn handle_synced(&mut self, checkpoint: &Checkpoint, time: DeviceTime, actions: &mut Vec<AirframeAction>) {
        self.synced_number = checkpoint.version.number;
        self.call_airframe(time, actions, |airframe, actions| airframe.handle_synced(checkpoint, actions));
    }

    pub fn handle_replica_reply(
        &mut self,
        (host_index, reply): (usize, ReplicaReply),
        time: DeviceTime,
        actions: &mut Vec<AirframeAction>,
    ) {
        match reply {
            ReplicaReply::State { boot, checkpoint, is_live, boot_order } if boot == self.version.boot => {
                let final_copy =
                    checkpoint.as_ref().filter(|copy| copy.version.boot == boot && !copy.stopped_actuators.is_empty());
                self.final_copies.extend(final_copy.map(|copy| (host_index, copy.clone())));
                let is_read = match (&mut self.state, checkpoint) {
                    (State::Recovering(recovery), checkpoint) => {
                        recovery.handle_state(host_index, checkpoint.map(|checkpoint| *checkpoint), is_live);
                        recovery.boot_order.merge_edges(boot_order);
                        true
                    }
                    (State::Running(_), None) => true,
                    (State::Running(_), Some(checkpoint)) => self.merge_replica(&checkpoint, time, actions),
                };
                self.writer.mark_read(host_index, is_read);
                if let (State::Running(airframe), true) = (&mut self.state, self.writer.unread_hosts.is_empty()) {
                    airframe.confirm_session();
                }
            }
            ReplicaReply::Acknowledgement { boot, received_number, synced_number } if boot == self.version.boot => {
                self.writer.handle_acknowledgement(host_index, received_number, synced_number);
            }
            ReplicaReply::Unread => self.writer.mark_read(host_index, false),
            ReplicaReply::State { .. } | ReplicaReply::Acknowledgement { .. } => {}
        }
        let was_stalled = self.is_stalled();
        self.call_airframe(time, actions, |_, _| {});
        // The output that has waited goes to the physics before the next setpoint can stall it again.
        if was_stalled && !self.is_stalled() {
            self.call_airframe(time, actions, |airframe, actions| airframe.poll_timers(time, actions));
        }
    }

    /// Stores the last checkpoint of this boot.
    pub fn store_final(&mut self, stopped_actuators: ProcessSet, time: DeviceTime, actions: &mut Vec<AirframeAction>) {
        let witnesses = std::mem::take(&mut self.final_copies);
        self.call_airframe(time, actions, |airframe, actions| {
            let remote_actuators = witnesses.values().map(|witness| airframe.find_stopped_actuators(witness));
            airframe.store_final(remote_actuators.fold(stopped_actuators, |all, actuators| all | actuators), actions);
        });
    }

    /// Takes what a replica that has replied late holds beyond this airframe. Returns whether it may now be replaced.
    fn merge_replica(&mut self, replica: &Checkpoint, time: DeviceTime, actions: &mut Vec<AirframeAction>) -> bool {
        let is_ahead =
            replica.version.boot != self.version.boot && replica.version.generation >= self.version.generation;
        if is_ahead {
            self.version.generation = replica.version.generation + 1;
        }
        if let (State::Running(airframe), Some(last)) = (&mut self.state, &self.stored_final) {
            airframe.restore_ended_boots(last, replica);
        }
        let mut is_merged = false;
        self.call_airframe(time, actions, |airframe, actions| {
            is_merged = airframe.merge_replica(replica, actions);
            if is_ahead {
                airframe.store_checkpoint(Replication::Background, actions);
            }
        });
        is_merged
    }

    /// Calls a running airframe, numbers its checkpoints, and tells it what the replicas have acknowledged.
    fn call_airframe(
        &mut self,
        time: DeviceTime,
        actions: &mut Vec<AirframeAction>,
        call: impl FnOnce(&mut RealTimeAirframe, &mut Vec<AirframeAction>),
    ) {
        let State::Running(airframe) = &mut self.state else { return };
        let last_number = self.version.number;
        call(airframe, &mut self.new_actions);
        loop {
            for mut action in self.new_actions.drain(..) {
                let AirframeAction::Store { checkpoint, is_synced, replication } = &mut action else {
                    actions.push(action);
                    continue;
                };
                self.version.number += 1;
                (checkpoint.version, checkpoint.wall_clock_offset_us) = (self.version, self.wall_clock_offset_us);
                if *replication == Replication::Barrier {
                    self.writer.barrier_number = self.version.number;
                    self.is_at_barrier = true;
                } else if *replication == Replication::Synced {
                    self.writer.sync_number = self.version.number;
                }
                *is_synced |= self.synced_number < self.writer.sync_number;
                self.writer.replace_checkpoint(checkpoint);
                actions.push(action);
            }
            if self.is_at_barrier && self.writer.is_barrier_passed() {
                (self.is_at_barrier, self.stall) = (false, None);
                airframe.handle_barrier_passed(time, &mut self.new_actions);
            } else if airframe.has_unsynced_outcome()
                && self.synced_number >= self.writer.sync_number
                && self.writer.is_synced()
            {
                airframe.handle_outcomes_synced(&mut self.new_actions);
            } else {
                break;
            }
        }
        self.stall = airframe.is_stalled().then(|| self.stall.unwrap_or((time.host_ns, 0)));
        if self.version.number != last_number {
            self.send_requests(time, actions);
        }
    }

    fn send_requests(&mut self, time: DeviceTime, actions: &mut Vec<AirframeAction>) {
        let is_awaited = match &self.state {
            State::Running(airframe) => {
                self.is_at_barrier || airframe.has_unsynced_outcome() && !self.writer.is_synced()
            }
            State::Recovering(_) => true,
        };
        let requests = self.writer.poll_requests(is_awaited, time.host_ns);
        actions.extend(requests.map(|(host_index, request)| AirframeAction::RequestReplica(host_index, request)));
    }
}

#[cfg(test)]
mod tests;
