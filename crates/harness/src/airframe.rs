//! The airframe's machine: its memory and disk, its messages, and its stops and starts.

use std::hash::{Hash, Hasher};
use std::rc::Rc;
use std::sync::Arc;

use gerrow_airframe::{Airframe, AirframeAction, AirframeConfig, AnyPhysics, LaneMessage, LastOutput, check_arrival};
use gerrow_device_store::{LocalCopies, Snapshot};
use gerrow_law::MemoryId;
use gerrow_law::surface::{SurfaceReport, SurfacesActuation};
use gerrow_physics::{DeviceMemories, Persistence, Physics, PhysicsAction, PhysicsOutput, StoredFreshness};
use gerrow_record::{Event, Process, TimedEvent};

use crate::checkpoint_disk::CheckpointDisk;
use crate::{DeviceMessage, Environment, HarnessNode, World};

/// Like a socket's buffer, this bounds the reports that wait for a paused lane.
const MAX_QUEUED_REPORTS: usize = 4;

/// What the airframe, or one of its replicas, finds at a start.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum SurfaceRestart {
    /// Its process was killed: the last write, in the supervisor's memory.
    Killed,
    /// The same in the kernel's memory.
    SupervisorKilled,
    /// It stopped in order: its whole last state, and no proof that the disk is not a copy.
    Stopped,
    /// Its machine lost power: the last write that was synced, less `lost_count` more on a stale disk.
    PowerLost {
        lost_count: usize,
    },
    Empty,
}

impl SurfaceRestart {
    /// Returns the `mode` of its fault event.
    pub fn get_disk_mode(self) -> &'static str {
        match self {
            Self::Killed | Self::SupervisorKilled | Self::Stopped => "keep",
            Self::PowerLost { .. } => "stale",
            Self::Empty => "empty",
        }
    }
}

#[derive(Clone, Default)]
pub struct SurfaceHost {
    /// Also that of the replicas.
    pub fsync_ns: i64,
    pub wall_clock_error_ns: i64,
    pub(super) disk: CheckpointDisk,
    /// What outlives the airframe's process.
    memory: (Option<Arc<Snapshot>>, Option<LastOutput>),
}

impl Hash for SurfaceHost {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.disk.hash(hasher);
    }
}

impl<N: HarnessNode> World<N> {
    /// Returns `None` while the airframe is down.
    pub fn get_airframe(&self) -> Option<&Airframe> {
        self.devices.airframe.as_deref()
    }

    /// Stops the airframe, with the surface and the discrete devices. The next start decides how it has stopped.
    pub fn stop_surface(&mut self) {
        let Some(mut airframe) = self.devices.airframe.take().map(Rc::unwrap_or_clone) else { return };
        let mut actions = Vec::new();
        airframe.shut_down(self.now_ns);
        airframe.take_actions(&mut actions);
        for action in actions {
            if let AirframeAction::Store(write) = action {
                self.devices.surface_host.disk.queue_write(write);
            }
        }
        self.devices.in_flight.retain(|(_, message)| !message.is_for_airframe_boot());
        (self.devices.next_tick_ns, self.devices.started_effect) = <_>::default();
    }

    /// Starts the airframe, after stopping it if it runs. It records that at its next step.
    pub fn start_surface(&mut self, restart: SurfaceRestart) {
        self.stop_surface();
        let (lane_count, boot) = (self.get_topology().get_lanes().len(), self.draw_airframe_id());
        let devices = &mut self.devices;
        let retained_layout = gerrow_law::RetainedLayout::new(self.config.law.get_description()).into();
        devices.in_flight.retain(|(_, message)| !message.is_for_airframe_boot());
        let host = &mut devices.surface_host;
        host.disk.apply_restart(restart);
        let mut local = LocalCopies { stored: host.disk.cached.clone(), ..<_>::default() };
        match restart {
            SurfaceRestart::Killed => local.shared = host.memory.0.clone(),
            SurfaceRestart::SupervisorKilled => local.successor = host.memory.0.clone(),
            _ => host.memory = (None, None),
        }
        let config = AirframeConfig {
            lane_count,
            retained_layout,
            quorums: (*devices.quorums).clone(),
            boot,
            checkpoint_phase: 0.0,
        };
        let physics = AnyPhysics::BuiltIn((*devices.initial_physics).clone());
        devices.airframe = Some(Rc::new(Airframe::new(config, physics, (local, host.memory.1), self.now_ns)));
        (devices.next_tick_ns, devices.unrecorded_pid) = (Some(self.now_ns), Some(boot as u32));
    }

    pub fn back_up_discrete_devices(&mut self) -> DeviceMemories {
        let mut backup = DeviceMemories::default();
        if let Some(mut airframe) = self.get_airframe().cloned() {
            airframe.call_physics(self.now_ns, |physics, _| backup = physics.as_physics().create_stored(false).devices);
        }
        backup
    }

    /// Restarts the discrete devices alone, as a program's own can: with their memory, or else on a stale or empty `backup`.
    pub fn restart_discrete_devices(&mut self, backup: Option<DeviceMemories>) {
        let (now_ns, new_id) = (self.now_ns, MemoryId(self.draw_airframe_id().to_le_bytes()));
        let Some(airframe) = self.devices.airframe.as_mut().map(Rc::make_mut) else { return };
        airframe.call_physics(now_ns, |physics, call| {
            let AnyPhysics::BuiltIn(physics) = physics else { return };
            let mut stored = physics.create_stored(false);
            stored.resolve_pending_effects(StoredFreshness::Last);
            let freshness = if backup.is_some() { StoredFreshness::Unproven } else { StoredFreshness::Last };
            stored.devices = backup.unwrap_or(stored.devices);
            physics.start_devices(stored, freshness, new_id);
            call.actions.extend([Persistence::Barrier, Persistence::Outcomes].map(PhysicsAction::Store));
        });
        self.devices.next_tick_ns = Some(now_ns);
    }

    fn draw_airframe_id(&mut self) -> u64 {
        self.devices.id_count += 1;
        let identity = [self.config.seed, self.config.keys[0].get_aircraft().into(), self.devices.id_count, u64::MAX];
        let hash = blake3::hash(identity.map(u64::to_le_bytes).as_flattened());
        u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes"))
    }

    pub(super) fn send_actuation(
        &mut self,
        lane: Process,
        mut actuation: SurfacesActuation,
        environment: &mut impl Environment,
    ) {
        self.convert_deadline(lane, Some(&mut actuation.deadline_ns));
        let (is_accepted, event) = check_arrival(&actuation, self.now_ns);
        environment.observe_event(TimedEvent {
            process: Process::DEVICES[get_lane_index(lane)],
            time_ns: self.now_ns,
            event,
        });
        if is_accepted {
            match environment.draw_forwarding_delay_ns() + environment.draw_surface_hop_ns(lane, false, self.now_ns) {
                0 => self.deliver_lane_message(lane, LaneMessage::Output(actuation), environment),
                delay_ns => {
                    let message = DeviceMessage::SurfaceActuation(lane, Box::new(actuation));
                    self.devices.schedule_message(self.now_ns + delay_ns, message);
                }
            }
        }
    }

    fn deliver_lane_message(&mut self, lane: Process, message: LaneMessage, environment: &mut impl Environment) {
        self.call_airframe(environment, |airframe, _| airframe.queue_lane_message(get_lane_index(lane), message));
    }

    pub(super) fn deliver_device_message(&mut self, environment: &mut impl Environment) {
        match self.devices.in_flight.pop_front().expect("a device message is due").1 {
            DeviceMessage::Request(actuator, mut request) => {
                self.convert_deadline(actuator, request.operation.get_deadline_mut());
                self.call_airframe(environment, |airframe, now_ns| airframe.handle_request(now_ns, actuator, &request));
            }
            DeviceMessage::EffectEnd { has_failed } => {
                if let Some(actuator) = self.devices.started_effect.take() {
                    self.call_airframe(environment, |airframe, now_ns| {
                        airframe.finish_effect(now_ns, actuator, has_failed)
                    });
                }
            }
            DeviceMessage::Reply(actuator, reply) => {
                let (now_ns, instance) = (self.now_ns, self.get_instance_mut(actuator));
                instance.device_replies.push(reply);
                instance.request_poll(now_ns);
            }
            DeviceMessage::SurfaceActuation(lane, actuation) => {
                self.deliver_lane_message(lane, LaneMessage::Output(*actuation), environment);
            }
            DeviceMessage::SurfaceRequest(lane, mut request) => {
                self.convert_deadline(lane, request.closure.as_mut().map(|closure| &mut closure.deadline_ns));
                self.deliver_lane_message(lane, LaneMessage::Request(*request), environment);
            }
            DeviceMessage::SurfaceReport(lane, report) => {
                let reports = &mut self.instances[lane.get_index()].surface_reports;
                reports.drain(..reports.len().saturating_sub(MAX_QUEUED_REPORTS - 1));
                reports.push(report);
            }
            DeviceMessage::CheckpointSynced(None) => {
                let snapshot = self.devices.surface_host.disk.finish_fsync().expect("an fsync is in progress");
                self.call_airframe(environment, |airframe, now_ns| airframe.handle_synced(now_ns, &snapshot));
            }
            DeviceMessage::CheckpointSynced(Some(host_index)) => self.finish_replica_fsync(host_index, environment),
            DeviceMessage::ReplicaRequest(host_index, request) => {
                self.deliver_replica_request(host_index, request, environment)
            }
            DeviceMessage::ReplicaReply(host_index, reply) => {
                self.call_airframe(environment, |airframe, now_ns| {
                    airframe.handle_replica_reply(now_ns, host_index, reply)
                });
            }
        }
    }

    /// Advances to each of the airframe's ticks up to `time_ns`.
    pub(super) fn run_airframe_timer(&mut self, time_ns: i64, environment: &mut impl Environment) {
        while let Some(tick_ns) = self.devices.next_tick_ns.filter(|&tick_ns| tick_ns <= time_ns) {
            self.now_ns = self.now_ns.max(tick_ns);
            self.call_airframe(environment, |_, _| {});
        }
    }

    /// Gives the airframe `call` and a tick, unless it is down.
    pub(super) fn call_airframe(&mut self, environment: &mut impl Environment, call: impl FnOnce(&mut Airframe, i64)) {
        let (now_ns, mut actions) = (self.now_ns, Vec::new());
        let unix_time_us =
            (self.config.epoch_ns + now_ns + self.devices.surface_host.wall_clock_error_ns) as u64 / 1000;
        let Some(airframe) = self.devices.airframe.as_mut().map(Rc::make_mut) else { return };
        call(airframe, now_ns);
        airframe.handle_tick(now_ns, unix_time_us);
        airframe.take_actions(&mut actions);
        self.devices.next_tick_ns = Some(now_ns + airframe.get_tick_interval_ns());
        if let Some(pid) = self.devices.unrecorded_pid.take() {
            self.record_event(Process::AIRFRAME, Event::Started { pid }, environment);
        }
        actions.into_iter().for_each(|action| self.perform_airframe_action(action, environment));
        self.start_checkpoint_write(None, environment);
    }

    fn perform_airframe_action(&mut self, action: AirframeAction, environment: &mut impl Environment) {
        let (now_ns, lanes, devices) = (self.now_ns, self.get_topology().get_lanes(), &mut self.devices);
        match action {
            AirframeAction::Output(PhysicsOutput::Record { time_ns, event }) => {
                environment.observe_event(TimedEvent { process: Process::AIRFRAME, time_ns, event });
            }
            AirframeAction::Output(PhysicsOutput::Quantities(quantities)) => devices.quantities = quantities,
            AirframeAction::Output(PhysicsOutput::Reply(actuator, reply)) => {
                devices.send_message(now_ns, DeviceMessage::Reply(actuator, reply), environment);
            }
            AirframeAction::Output(PhysicsOutput::EffectStarted(actuator)) => {
                devices.started_effect = Some(actuator);
                devices.send_message(now_ns, DeviceMessage::EffectEnd { has_failed: false }, environment);
            }
            AirframeAction::PublishReport(report) => {
                let report = Rc::<SurfaceReport>::from(report);
                for &lane in lanes {
                    devices.send_message(now_ns, DeviceMessage::SurfaceReport(lane, Rc::clone(&report)), environment);
                }
            }
            AirframeAction::Store(write) => {
                devices.surface_host.memory.0 = Some(write.snapshot.clone());
                if !write.snapshot.is_tentative {
                    devices.surface_host.disk.queue_write(write);
                }
            }
            AirframeAction::StoreLastOutput(output) => devices.surface_host.memory.1 = Some(output),
            AirframeAction::RequestReplica(host_index, request) => {
                self.send_replica_message(host_index, DeviceMessage::ReplicaRequest(host_index, request), environment);
            }
            AirframeAction::Output(PhysicsOutput::ServerRequest(_) | PhysicsOutput::ServerTimeout)
            | AirframeAction::WarnOfStaleStart => {}
        }
    }
}

fn get_lane_index(lane: Process) -> usize {
    lane.get_lane().expect("only a lane sends to the surface")
}
