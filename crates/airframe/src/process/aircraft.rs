//! One aircraft's share of a device process: any of its lanes' devices, its sensors' quantities, and its airframe or
//! a replica of that airframe's checkpoint.

use std::time::SystemTime;

use gerrow_law::LawDescription;
use gerrow_law::driver::{DiscreteRequest, Mark, SurfaceReport};
use gerrow_law::surface::{Epoch, MAX_LANE_COUNT};
use gerrow_record::{Event, Process, ProcessSet, Sequence, Topology};
use gerrow_runtime::print_warning;

use super::config::AircraftPlacement;
use super::io::ProcessIo;
use super::running_clock::RunningClock;
use crate::checkpoint::{Checkpoint, CheckpointFile, CheckpointOwner, CheckpointWrite};
use crate::external::{ExternalPhysics, PhysicsReply};
use crate::link::{AirframeLink, Arrival, LaneOutput, check_arrival};
use crate::local_replica::LocalReplica;
use crate::network::{Item, LaneMessage, LaneNews};
use crate::real_time::{AirframeAction, DeviceTime};
use crate::recovery::LocalCopies;
use crate::replication::{AirframeSetup, Quorums, Replica, ReplicaReply, ReplicaRequest, ReplicatedAirframe};
use crate::signals::Quantities;

/// The parts of a report whose change wakes the lanes' hosts: the epoch, the tokens and what is durable.
type ReportNews = (Epoch, [Option<u64>; MAX_LANE_COUNT], Sequence, Option<Mark>);

/// An output goes to the airframe's host in this many consecutive ticks. With a lane down the surface needs both others,
/// so at 1% loss one datagram would miss 20,000 frames in a million, two 200, and three 2.
const OUTPUT_SEND_COUNT: u8 = 3;
/// The disk is failing once no write has succeeded for this long since one was queued. That covers errors and stalls.
const WRITE_TIMEOUT_NS: i64 = 5_000_000_000;

/// The device of a lane on this host.
struct LaneDevice {
    lane: usize,
    request_version: u64,
    news: LaneNews,
    /// The outputs to send again, each with the number of its sends so far.
    sent_outputs: Vec<(LaneOutput, u8)>,
}

#[expect(clippy::large_enum_variant, reason = "the largest variant is the one that each frame uses")]
enum AirframeState {
    /// The airframe is on another host.
    Remote(Replica),
    Local(ReplicatedAirframe),
}

pub(super) struct ServedAircraft {
    number: u32,
    topology: Topology,
    link: AirframeLink,
    lane_devices: Vec<LaneDevice>,
    last_news: ReportNews,
    airframe_host: usize,
    lane_hosts: Vec<usize>,
    sensor_hosts: Vec<usize>,
    /// Of the last checkpoint.
    session: Option<u32>,
    /// When the airframe's host last sent this replica a checkpoint.
    replicated_ns: Option<i64>,
    local_replica: Option<LocalReplica>,
    /// The step of the checkpoint that this boot has read from the disk, until `local_replica` has this boot's first.
    stored_step: Option<u64>,
    file: CheckpointFile,
    /// The running time of the first write that was queued after the last successful one.
    pending_write_ns: Option<i64>,
    state: AirframeState,
    clock: RunningClock,
}

impl ServedAircraft {
    pub fn new(
        number: u32,
        placement: &AircraftPlacement,
        law: &LawDescription,
        link: AirframeLink,
        io: &mut ProcessIo,
    ) -> anyhow::Result<Self> {
        let (AircraftPlacement { topology, airframe_host, .. }, own_index) = (placement, io.config.host_index);
        let (topology, airframe_host, lanes) = (*topology, *airframe_host, topology.get_lanes());
        let linked_hosts = placement.list_hosts(&[&Process::CHANNELS, &Process::SENSORS, lanes].concat());
        if airframe_host == own_index {
            linked_hosts.iter().for_each(|&host_index| io.connect_host(host_index));
        } else if linked_hosts.contains(&own_index) {
            io.connect_host(airframe_host);
        }
        let owner = CheckpointOwner { fleet_id: io.config.fleet_id, aircraft: number };
        let file = CheckpointFile::new(&placement.data_directory, owner);
        let (stored, mut local_replica) = (file.read_checkpoint()?, None);
        let stored_step = stored.as_ref().map(|stored| stored.step);
        let state = if airframe_host == own_index {
            let is_connected = |host_index: &usize| io.connections.contains_key(host_index);
            let find_replica = |process| Some(placement.hosts[process]).filter(is_connected);
            let setup = AirframeSetup {
                lane_count: lanes.len(),
                safe_controls: link.mapping.convert_output(&law.safe_output),
                external: io.config.external.map(|_| ExternalPhysics::new(number, law.initial_setpoints)),
                quorums: Quorums([&Process::CHANNELS, lanes].map(|group| group.iter().map(find_replica).collect())),
                boot: rand::random(),
            };
            local_replica = stored.as_ref().and_then(|stored| open_local_replica(placement, stored.session));
            let successor = local_replica.as_ref().and_then(|replica| replica.read_successor(stored.as_ref()?));
            let local = LocalCopies { stored, shared: link.read_checkpoint(), successor };
            let initial = Checkpoint::create_initial(law, io.config.seed, number);
            AirframeState::Local(ReplicatedAirframe::new(setup, local, initial))
        } else {
            AirframeState::Remote(Replica::new(stored))
        };
        let lane_devices = (0..lanes.len())
            .filter(|&lane| placement.hosts[&lanes[lane]] == own_index)
            .map(|lane| LaneDevice { lane, request_version: 0, news: LaneNews::default(), sent_outputs: Vec::new() });
        Ok(Self {
            number,
            topology,
            link,
            lane_devices: lane_devices.collect(),
            last_news: <_>::default(),
            airframe_host,
            lane_hosts: placement.list_hosts(lanes),
            sensor_hosts: placement.list_hosts(&Process::SENSORS),
            session: None,
            replicated_ns: None,
            local_replica,
            stored_step,
            file,
            pending_write_ns: None,
            state,
            clock: RunningClock::new(io.now_ns),
        })
    }

    pub fn handle_tick(&mut self, io: &mut ProcessIo) {
        (0..self.lane_devices.len()).for_each(|index| self.serve_lane(index, io));
        // P2: read after the requests, so that no closure is judged by a time before its arrival.
        io.read_clock();
        let unix_time_us = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64;
        self.call_airframe(true, io, |airframe, time, actions| airframe.handle_tick(time, unix_time_us, actions));
    }

    /// Takes an item from the device process of the host `sender`.
    pub fn handle_item(&mut self, sender: usize, item: Item, io: &mut ProcessIo) {
        let is_from_airframe = sender == self.airframe_host;
        match (item, &mut self.state) {
            (Item::Lane { lane, message }, AirframeState::Local(airframe)) => {
                let process = self.topology.get_lanes().get(usize::from(lane));
                if process.is_some_and(|process| io.config.aircraft[&self.number].hosts[process] == sender) {
                    let message =
                        message.convert_deadline(|deadline_ns| io.connections[&sender].decode_time_ns(deadline_ns));
                    airframe.queue_lane_message(lane.into(), message);
                }
            }
            (Item::Report { report, is_disk_failing }, _) if is_from_airframe => {
                self.link.set_disk_failing(is_disk_failing);
                self.link.write_report(&report);
            }
            (Item::Quantities(quantities), _) if is_from_airframe => self.link.write_quantities(io.now_ns, quantities),
            (Item::ReplicaReply(reply), _) => self.call_airframe(false, io, |airframe, time, actions| {
                airframe.handle_replica_reply((sender, reply), time, actions)
            }),
            (Item::ReplicaRequest(request), AirframeState::Remote(replica)) if is_from_airframe => {
                if matches!(request, ReplicaRequest::Write { is_awaited: true, .. }) {
                    io.mark_urgent(&[sender]);
                }
                if matches!(request, ReplicaRequest::Write { .. }) {
                    self.replicated_ns = Some(io.now_ns);
                }
                let (reply, write) = replica.handle_request(request);
                io.queue_item(&[sender], self.number, &Item::ReplicaReply(reply));
                write.into_iter().for_each(|(checkpoint, is_synced)| self.queue_write(checkpoint, is_synced, io));
            }
            _ => {}
        }
    }

    pub fn handle_request(&mut self, actuator: Process, request: &DiscreteRequest, io: &mut ProcessIo) {
        self.call_airframe(false, io, |airframe, time, actions| {
            airframe.handle_request((actuator, request), time, actions)
        });
    }

    pub fn handle_physics_reply(&mut self, reply: &PhysicsReply, io: &mut ProcessIo) {
        self.call_airframe(false, io, |airframe, time, actions| airframe.handle_physics_reply(reply, time, actions));
    }

    pub fn handle_completed_write(&mut self, write: &CheckpointWrite, io: &mut ProcessIo) {
        self.pending_write_ns = None;
        if matches!(self.state, AirframeState::Local(_)) {
            self.link.set_disk_failing(false);
        }
        if write.is_synced {
            self.handle_synced(&write.checkpoint, io);
        }
    }

    fn handle_synced(&mut self, checkpoint: &Checkpoint, io: &mut ProcessIo) {
        self.local_replica.iter().for_each(|replica| replica.write_synced_step(checkpoint.step));
        if let AirframeState::Remote(replica) = &mut self.state {
            let reply = replica.handle_synced(checkpoint.version);
            io.queue_item(&[self.airframe_host], self.number, &Item::ReplicaReply(reply));
            io.mark_urgent(&[self.airframe_host]);
        }
        self.call_airframe(false, io, |airframe, time, actions| airframe.handle_synced(checkpoint, time, actions));
    }

    pub fn store_final_checkpoint(&mut self, io: &mut ProcessIo) {
        let hosts = io.config.aircraft[&self.number].hosts.iter();
        let stopping = hosts.filter(|&(_, &host)| host == io.config.host_index && self.link.is_host_stopping());
        let stopped_actuators =
            stopping.map(|(&process, _)| process).collect::<ProcessSet>() & ProcessSet::ACTUATORS & !ProcessSet::LANES;
        match &self.state {
            AirframeState::Local(airframe) if airframe.is_running() => {}
            AirframeState::Local(_) => return,
            AirframeState::Remote(replica) => {
                // P2: a later boot may have served the actuators while this process was paused, and never completed a read.
                let handshake_ns =
                    io.connections.get(&self.airframe_host).and_then(|connection| connection.handshake_ns);
                let copy = replica.create_final_copy(stopped_actuators).filter(|_| handshake_ns < self.replicated_ns);
                if let Some(copy) = copy {
                    let reply = Item::ReplicaReply(ReplicaReply::from_final_copy(copy.clone()));
                    io.queue_item(&[self.airframe_host], self.number, &reply);
                    self.queue_write(copy, true, io);
                }
                return;
            }
        }
        self.call_airframe(false, io, |airframe, time, actions| airframe.store_final(stopped_actuators, time, actions));
        self.advance_clock(true, io);
        io.recorder.record_event(self.number, io.now_ns, &Event::Stopped { pid: std::process::id() });
    }

    /// Called once the final checkpoint is on the disk.
    pub fn remove_local_replica(self) {
        self.local_replica.filter(|_| self.session.is_some()).into_iter().for_each(LocalReplica::remove_file);
    }

    /// Does nothing if the airframe is on another host.
    fn call_airframe(
        &mut self,
        is_tick: bool,
        io: &mut ProcessIo,
        call: impl FnOnce(&mut ReplicatedAirframe, DeviceTime, &mut Vec<AirframeAction>),
    ) {
        let is_stalled = matches!(&self.state, AirframeState::Local(airframe) if airframe.is_stalled());
        let time = self.advance_clock(is_tick && !is_stalled, io);
        if let AirframeState::Local(airframe) = &mut self.state {
            call(airframe, time, &mut io.actions);
            self.perform_actions(io);
        }
    }

    fn advance_clock(&mut self, is_tick: bool, io: &mut ProcessIo) -> DeviceTime {
        if let Some(stall_ns) = self.clock.advance_to(io.now_ns, is_tick).filter(|_| self.session.is_some()) {
            io.recorder.record_event(self.number, io.now_ns, &Event::Stall { duration_us: stall_ns as u64 / 1000 });
        }
        DeviceTime { host_ns: io.now_ns, running_ns: self.clock.running_ns }
    }

    /// Judges a lane's outputs, and passes the timely ones and its request on.
    fn serve_lane(&mut self, index: usize, io: &mut ProcessIo) {
        let lane = self.lane_devices[index].lane;
        self.lane_devices[index].sent_outputs.retain_mut(|(output, send_count)| {
            io.queue_lane_message(self.airframe_host, self.number, lane, LaneMessage::Output(*output));
            *send_count += 1;
            *send_count < OUTPUT_SEND_COUNT
        });
        while let Some(arrival) = self.link.take_arrival(lane) {
            let (time_ns, event) = match arrival {
                Arrival::Overrun { event_count, next_arrival_ns } => (next_arrival_ns, Event::Gap { event_count }),
                Arrival::Output { output, arrival_ns } => {
                    let (is_accepted, event) = check_arrival(&output.summary, output.deadline_ns, arrival_ns);
                    if is_accepted {
                        self.forward_message(index, LaneMessage::Output(output), io);
                    }
                    (arrival_ns, event)
                }
            };
            io.recorder.record_event_as(self.number, Process::DEVICES[lane], time_ns, &event);
        }
        if let Some(request) = self.link.take_request(lane, &mut self.lane_devices[index].request_version) {
            self.forward_message(index, LaneMessage::Request(request), io);
        }
    }

    fn forward_message(&mut self, index: usize, message: LaneMessage, io: &mut ProcessIo) {
        let device = &mut self.lane_devices[index];
        match &mut self.state {
            AirframeState::Local(airframe) => airframe.queue_lane_message(device.lane, message),
            AirframeState::Remote(_) => {
                io.queue_lane_message(self.airframe_host, self.number, device.lane, message);
                if let LaneMessage::Output(output) = message {
                    device.sent_outputs.push((output, 1));
                }
                if device.news.observe_message(&message) {
                    io.mark_urgent(&[self.airframe_host]);
                }
            }
        }
    }

    fn perform_actions(&mut self, io: &mut ProcessIo) {
        let mut actions = std::mem::take(&mut io.actions);
        for action in actions.drain(..) {
            match action {
                AirframeAction::Record(event) => io.recorder.record_event(self.number, io.now_ns, &event),
                AirframeAction::PublishQuantities(quantities) => self.publish_quantities(quantities, io),
                AirframeAction::PublishReport(report) => self.publish_report(report, io),
                AirframeAction::RequestPhysics(request) => io.send_physics_request(&request),
                AirframeAction::Reply(actuator, reply) => io.send_reply(self.number, actuator, reply),
                AirframeAction::Store { checkpoint, is_synced, .. } => self.store_checkpoint(checkpoint, is_synced, io),
                AirframeAction::StoreLastOutput(output) => {
                    self.local_replica.iter().for_each(|replica| replica.write_last_output(&output));
                    self.link.write_last_output(&output);
                }
                AirframeAction::RequestReplica(host_index, request) => {
                    if matches!(request, ReplicaRequest::Write { is_awaited: true, .. }) {
                        io.mark_urgent(&[host_index]);
                    }
                    io.queue_item(&[host_index], self.number, &Item::ReplicaRequest(request));
                }
                AirframeAction::WarnOfPhysicsTimeout => {
                    print_warning!("aircraft {}: {}", self.number, io.describe_physics_failure());
                }
                AirframeAction::WarnOfStaleStart => print_warning!(
                    "warning: aircraft {}: the airframe started on a stale or empty disk, and has now taken the hold and the \
                     valve from a replica that was unreachable",
                    self.number
                ),
            }
        }
        io.actions = actions;
    }

    fn publish_quantities(&self, quantities: Option<Quantities>, io: &mut ProcessIo) {
        self.link.write_quantities(io.now_ns, quantities);
        io.queue_item(&self.sensor_hosts, self.number, &Item::Quantities(quantities));
    }

    fn publish_report(&mut self, report: Box<SurfaceReport>, io: &mut ProcessIo) {
        let tokens = report.grants.map(|grant| Some(grant?.fencing_token));
        let news = (report.epoch, tokens, report.durable_sequence, report.durable_mark);
        if std::mem::replace(&mut self.last_news, news) != news {
            io.mark_urgent(&self.lane_hosts);
        }
        if self.pending_write_ns.is_some_and(|queued_ns| self.clock.running_ns - queued_ns >= WRITE_TIMEOUT_NS) {
            self.link.set_disk_failing(true);
        }
        self.link.write_report(&report);
        let item = Item::Report { report, is_disk_failing: self.link.is_disk_failing() };
        io.queue_item(&self.lane_hosts, self.number, &item);
    }

    fn store_checkpoint(&mut self, checkpoint: Box<Checkpoint>, is_synced: bool, io: &mut ProcessIo) {
        let session = checkpoint.session;
        if self.session.replace(session) != Some(session) {
            io.aircraft_by_session.insert(session, self.number);
            let other_replica = self.local_replica.take_if(|replica| replica.session != session);
            other_replica.into_iter().for_each(LocalReplica::remove_file);
            let placement = &io.config.aircraft[&self.number];
            self.local_replica = self.local_replica.take().or_else(|| open_local_replica(placement, session));
        }
        if let Some(replica) = &self.local_replica {
            replica.write_checkpoint(&checkpoint);
            self.stored_step.take().into_iter().for_each(|step| replica.limit_synced_step(step));
        }
        self.link.write_checkpoint(&checkpoint);
        if !checkpoint.is_tentative {
            self.queue_write(checkpoint, is_synced, io);
        }
    }

    fn queue_write(&mut self, checkpoint: Box<Checkpoint>, is_synced: bool, io: &ProcessIo) {
        self.pending_write_ns.get_or_insert(self.clock.running_ns);
        io.writer.queue_write(CheckpointWrite {
            aircraft: self.number,
            file: self.file.clone(),
            checkpoint,
            is_synced,
        });
    }
}

fn open_local_replica(placement: &AircraftPlacement, session: u32) -> Option<LocalReplica> {
    LocalReplica::open_file(&placement.data_directory, session)
        .inspect_err(|error| print_warning!("warning: {error:#}; a kill of this host can leave commands unknown"))
        .ok()
}
