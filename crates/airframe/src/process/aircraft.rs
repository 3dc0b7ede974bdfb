//! One aircraft's share of a device process: any of its lanes' devices, its sensors' quantities, and its airframe or
//! a replica of that airframe's checkpoint.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::SystemTime;

use arrayvec::ArrayVec;
use gerrow_device_store::{DiskWrite, LocalCopies, Membership, Quorums, Replica, ReplicaRequest, Snapshot, Version};
use gerrow_law::ChainRecordId;
use gerrow_law::discrete::{DiscreteOperation, DiscreteRequest};
use gerrow_law::driver::StorageHealth;
use gerrow_law::surface::{Epoch, MAX_LANE_COUNT, SurfaceReport};
use gerrow_physics::external::PhysicsReply;
use gerrow_physics::{BuiltInPhysics, ExternalPhysics, PhysicsOutput, PhysicsSetup};
use gerrow_record::{Event, FRAME_NS, Process, Sequence, Topology};
use gerrow_runtime::print_warning;

use super::IncompatiblePhysics;
use super::config::AircraftPlacement;
use super::io::ProcessIo;
use crate::checkpoint::{CheckpointFile, CheckpointOwner, CheckpointWrite, get_write_phase};
use crate::lane_message::LaneNews;
use crate::link::{AirframeLink, Arrival};
use crate::local_replica::LocalReplica;
use crate::network::{HostConnection, Item};
use crate::{Airframe, AirframeAction, AirframeConfig, AnyPhysics, LaneMessage, check_arrival};

/// The parts of a report whose change wakes the lanes' hosts: the epoch, the tokens and what is durable.
type ReportNews = (Epoch, [Option<u64>; MAX_LANE_COUNT], Sequence, Option<ChainRecordId>);

/// The snapshot's version and the sync number of a replica's write, or `None` for a read.
type WriteKey = Option<(Version, u64)>;

/// A lane behind a queue asks for a report in each frame. On a congested path, one without news is sent only this often.
const CONGESTED_REPORT_INTERVAL_NS: i64 = 9 * FRAME_NS;

/// The disk is failing once no write has succeeded for this long since one was queued. That covers errors and stalls.
const WRITE_TIMEOUT_NS: i64 = 5_000_000_000;

/// The device of a lane on this host.
#[derive(Clone, Default)]
struct LaneDevice {
    lane: usize,
    request_version: u64,
    news: LaneNews,
}

#[expect(clippy::large_enum_variant, reason = "the largest variant is the one that each frame uses")]
enum AirframeState {
    /// The airframe is on another host.
    Remote(Replica),
    Local(Airframe, LocalReplica),
}

pub(super) struct ServedAircraft {
    number: u32,
    topology: Topology,
    link: AirframeLink,
    lane_devices: ArrayVec<LaneDevice, MAX_LANE_COUNT>,
    last_news: ReportNews,
    /// Of the aircraft's configuration.
    version: u64,
    are_replicas_moving: bool,
    airframe_host: usize,
    lane_hosts: Vec<usize>,
    sensor_hosts: Vec<usize>,
    /// The hosts of the replicas, if an effect waits for their barrier.
    barrier_hosts: Vec<usize>,
    file: CheckpointFile,
    /// From the first write that was queued after the last successful one: the time of the last tick, and how long this
    /// process has run since.
    pending_write_ns: Option<(i64, i64)>,
    /// By host, the last request that was sent to its replica, and its time.
    replica_requests: BTreeMap<usize, (WriteKey, i64)>,
    /// When a report was last sent to every lane's host.
    report_ns: i64,
    state: AirframeState,
}

impl ServedAircraft {
    pub fn new(
        number: u32,
        placement: &AircraftPlacement,
        setup: &Arc<PhysicsSetup>,
        link: AirframeLink,
        io: &mut ProcessIo,
    ) -> anyhow::Result<Self> {
        let (topology, airframe_host, own_index) = (placement.topology, placement.airframe_host, io.config.host_index);
        connect_hosts(placement, io);
        let owner = CheckpointOwner { fleet_id: io.config.fleet_id, aircraft: number };
        let file = CheckpointFile::new(&placement.data_directory, owner);
        let stored = file.read_snapshot()?.map(Arc::new);
        let state = if airframe_host == own_index {
            link.set_storage_health(StorageHealth::Unknown);
            start_airframe((owner, placement), setup, (stored, &link), io)?
        } else {
            AirframeState::Remote(Replica::new(stored))
        };
        let mut aircraft = Self {
            number,
            topology,
            link: link.clone(),
            lane_devices: ArrayVec::new(),
            last_news: <_>::default(),
            version: 0,
            are_replicas_moving: false,
            airframe_host,
            lane_hosts: Vec::new(),
            sensor_hosts: Vec::new(),
            barrier_hosts: Vec::new(),
            file,
            pending_write_ns: None,
            replica_requests: BTreeMap::new(),
            report_ns: io.now_ns,
            state,
        };
        aircraft.replace_placement(placement, link, io);
        Ok(aircraft)
    }

    /// The airframe's host must be the same.
    pub fn replace_placement(&mut self, placement: &AircraftPlacement, link: AirframeLink, io: &mut ProcessIo) {
        connect_hosts(placement, io);
        let (lanes, earlier_devices) = (self.topology.get_lanes(), std::mem::take(&mut self.lane_devices));
        for lane in (0..lanes.len()).filter(|&lane| placement.hosts[&lanes[lane]] == io.config.host_index) {
            let earlier = earlier_devices.iter().find(|device| device.lane == lane).cloned();
            self.lane_devices.push(earlier.unwrap_or(LaneDevice { lane, ..LaneDevice::default() }));
        }
        (self.link, self.version, self.are_replicas_moving) =
            (link, placement.version, placement.leaving_replicas.is_some());
        (self.lane_hosts, self.sensor_hosts) = (placement.list_hosts(lanes), placement.list_hosts(&Process::SENSORS));
        match &mut self.state {
            AirframeState::Local(airframe, _) => {
                let membership = create_membership(placement, io);
                self.barrier_hosts.clear();
                if membership.current.has_barriers() {
                    self.barrier_hosts.extend(membership.current.list_hosts());
                }
                airframe.replace_membership(membership);
            }
            AirframeState::Remote(replica) => replica.observe_configuration(placement.version),
        }
    }

    /// Starts loading what [`Self::prefetch_state`] reads into the cache.
    pub fn prefetch_lanes(&self) {
        self.lane_devices.iter().for_each(|device| self.link.prefetch_lane(device.lane));
    }

    /// Starts loading what a tick at `now_ns` reads and writes into the cache.
    pub fn prefetch_state(&self, now_ns: i64) {
        let arrival_count = self.lane_devices.iter().filter(|device| self.link.prefetch_arrival(device.lane)).count();
        if let AirframeState::Local(airframe, local_replica) = &self.state
            && (arrival_count > 0 || !airframe.is_idle(now_ns))
        {
            airframe.prefetch_state();
            self.link.prefetch_quantities();
            let memories = local_replica.get_memory().into_iter().chain([self.link.get_checkpoint_memory()]);
            memories.for_each(|memory| memory.prefetch_last_output());
        }
    }

    pub fn handle_tick(&mut self, io: &mut ProcessIo) {
        (0..self.lane_devices.len()).for_each(|index| self.serve_lane(index, io));
        let AirframeState::Local(airframe, _) = &mut self.state else { return };
        // P2: read after the requests, so that no closure is judged by a time before its arrival.
        io.read_clock();
        if let Some((last_tick_ns, duration_ns)) = &mut self.pending_write_ns {
            *duration_ns += (io.now_ns - std::mem::replace(last_tick_ns, io.now_ns)).min(FRAME_NS);
            if *duration_ns >= WRITE_TIMEOUT_NS {
                self.link.set_storage_health(StorageHealth::Failing);
            }
        }
        if airframe.is_idle(io.now_ns) {
            return airframe.skip_tick(io.now_ns);
        }
        let unix_time_us = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64;
        self.call_airframe(io, |airframe, host_ns| airframe.handle_tick(host_ns, unix_time_us));
        if self.are_replicas_moving
            && matches!(&self.state, AirframeState::Local(airframe, _) if airframe.are_replicas_current())
        {
            self.link.set_replicated_version(self.version);
        }
    }

    /// Takes an item from the device process of the host `sender`.
    pub fn handle_item(&mut self, sender: usize, item: Item, io: &mut ProcessIo) {
        let is_from_airframe = sender == self.airframe_host;
        match (item, &mut self.state) {
            (Item::Lane { lane, message }, AirframeState::Local(airframe, _)) => {
                let process = self.topology.get_lanes().get(usize::from(lane));
                if process.is_some_and(|process| io.config.aircraft[&self.number].hosts[process] == sender) {
                    let message =
                        message.convert_deadline(|deadline_ns| io.connections[&sender].decode_time_ns(deadline_ns));
                    airframe.queue_lane_message(lane.into(), message);
                }
            }
            (Item::Report { report, storage }, _) if is_from_airframe => {
                self.link.set_storage_health(storage);
                self.link.write_report(&report);
            }
            (Item::Quantities(quantities), _) if is_from_airframe => self.link.write_quantities(io.now_ns, quantities),
            (Item::ReplicaReply(reply), _) => {
                self.call_airframe(io, |airframe, host_ns| airframe.handle_replica_reply(host_ns, sender, reply));
            }
            (Item::ReplicaRequest(request, version), AirframeState::Remote(replica)) if is_from_airframe => {
                if !replica.admit_request(&request, version) {
                    return;
                }
                if matches!(request, ReplicaRequest::Write { is_awaited: true, .. }) {
                    io.mark_urgent(&[sender]);
                }
                let (reply, write) = replica.handle_request(request);
                io.queue_item(&[sender], self.number, &Item::ReplicaReply(reply));
                write.into_iter().for_each(|write| self.queue_write(write, io));
            }
            _ => {}
        }
    }

    pub fn handle_request(&mut self, actuator: Process, mut request: DiscreteRequest, io: &mut ProcessIo) {
        // An effect that misses its deadline at the barrier is replicated twice for nothing, which sustains a congestion.
        let connections = self.barrier_hosts.iter().filter_map(|host_index| io.connections.get(host_index));
        if let DiscreteOperation::Execute(actuation) = &mut request.operation
            && let Some(round_trip_ns) = connections.map(HostConnection::get_congested_round_trip_ns).min()
            && actuation.deadline_ns < io.now_ns + round_trip_ns
        {
            actuation.deadline_ns = i64::MIN;
        }
        self.call_airframe(io, |airframe, host_ns| airframe.handle_request(host_ns, actuator, &request));
    }

    pub fn handle_physics_reply(&mut self, reply: &PhysicsReply, io: &mut ProcessIo) {
        self.call_airframe(io, |airframe, host_ns| {
            airframe.call_physics(host_ns, |physics, call| {
                if let AnyPhysics::External(physics) = physics {
                    physics.handle_reply(reply, call);
                }
            });
        });
    }

    pub fn handle_completed_write(&mut self, write: &CheckpointWrite, io: &mut ProcessIo) {
        match &mut self.state {
            AirframeState::Local(..) => {
                self.pending_write_ns = None;
                self.link.set_storage_health(StorageHealth::Working);
                if write.is_synced {
                    self.call_airframe(io, |airframe, host_ns| airframe.handle_synced(host_ns, &write.snapshot));
                }
            }
            AirframeState::Remote(replica) if write.is_synced => {
                let reply = replica.handle_synced(write.snapshot.version);
                io.queue_item(&[self.airframe_host], self.number, &Item::ReplicaReply(reply));
                io.mark_urgent(&[self.airframe_host]);
            }
            AirframeState::Remote(_) => {}
        }
    }

    pub fn store_final_checkpoint(&mut self, io: &mut ProcessIo) {
        if matches!(&self.state, AirframeState::Local(airframe, _) if airframe.is_running()) {
            self.call_airframe(io, Airframe::shut_down);
            io.recorder.record_event(self.number, io.now_ns, &Event::Stopped { pid: std::process::id() });
        }
    }

    /// Does nothing if the replica has a checkpoint other than `synced_version`.
    pub fn remove_local_replica(self, synced_version: Option<Version>) {
        if let AirframeState::Local(_, replica) = self.state
            && replica.get_memory().and_then(|memory| Some(memory.read_snapshot()?.version)) == synced_version
        {
            replica.remove_file();
        }
    }

    /// Does nothing if the airframe is on another host.
    fn call_airframe(&mut self, io: &mut ProcessIo, call: impl FnOnce(&mut Airframe, i64)) {
        let AirframeState::Local(airframe, _) = &mut self.state else { return };
        let mut actions = std::mem::take(&mut io.actions);
        airframe.swap_actions(&mut actions);
        call(airframe, io.now_ns);
        airframe.swap_actions(&mut actions);
        while !actions.is_empty() {
            actions.drain(..).for_each(|action| self.perform_action(action, io));
            if let AirframeState::Local(airframe, _) = &mut self.state {
                airframe.take_actions(&mut actions);
            }
        }
        io.actions = actions;
    }

    /// Judges a lane's outputs, and passes the timely ones and its request on.
    fn serve_lane(&mut self, index: usize, io: &mut ProcessIo) {
        let lane = self.lane_devices[index].lane;
        while let Some(arrival) = self.link.take_arrival(lane) {
            let (time_ns, event) = match arrival {
                Arrival::Overrun { event_count, next_arrival_ns } => (next_arrival_ns, Event::Gap { event_count }),
                Arrival::Output { output, arrival_ns } => {
                    let (is_accepted, event) = check_arrival(&output, arrival_ns);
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
            AirframeState::Local(airframe, _) => airframe.queue_lane_message(device.lane, message),
            AirframeState::Remote(_) => {
                if device.news.observe_message(&message) {
                    io.mark_urgent(&[self.airframe_host]);
                }
                io.queue_lane_message(self.airframe_host, self.number, device.lane, message);
            }
        }
    }

    fn perform_action(&mut self, action: AirframeAction, io: &mut ProcessIo) {
        let AirframeState::Local(airframe, local_replica) = &mut self.state else { return };
        match action {
            AirframeAction::Output(PhysicsOutput::Record { time_ns, event }) => {
                io.recorder.record_event(self.number, time_ns, &event);
            }
            AirframeAction::Output(PhysicsOutput::Quantities(quantities)) => {
                self.link.write_quantities(io.now_ns, quantities.clone());
                io.queue_item(&self.sensor_hosts, self.number, &Item::Quantities(quantities));
            }
            AirframeAction::Output(PhysicsOutput::Reply(actuator, reply)) => {
                io.send_reply(self.number, actuator, reply)
            }
            AirframeAction::Output(PhysicsOutput::EffectStarted(actuator)) => {
                airframe.finish_effect(io.now_ns, actuator, false)
            }
            AirframeAction::Output(PhysicsOutput::ServerRequest(request)) => {
                io.physics_server.iter_mut().for_each(|server| server.send_request(&request));
            }
            AirframeAction::Output(PhysicsOutput::ServerTimeout) => {
                io.physics_server
                    .iter()
                    .for_each(|server| print_warning!("aircraft {}: {}", self.number, server.describe_failure()));
            }
            AirframeAction::PublishReport(report) => self.publish_report(report, io),
            AirframeAction::Store(write) => {
                local_replica.write_snapshot(&write.snapshot);
                self.link.get_checkpoint_memory().write_snapshot(&write.snapshot);
                if !write.snapshot.is_tentative {
                    self.pending_write_ns.get_or_insert((io.now_ns, 0));
                    self.queue_write(write, io);
                }
            }
            AirframeAction::StoreLastOutput(output) => {
                let memories = local_replica.get_memory().into_iter().chain([self.link.get_checkpoint_memory()]);
                memories.for_each(|memory| memory.write_last_output(&output));
            }
            AirframeAction::RequestReplica(host_index, request) => {
                let key = match &request {
                    ReplicaRequest::Read { .. } => None,
                    ReplicaRequest::Write { snapshot, sync_number, .. } => Some((snapshot.version, *sync_number)),
                };
                let last_request = self.replica_requests.get(&host_index).filter(|(last_key, _)| *last_key == key);
                if let Some(((_, sent_ns), connection)) = last_request.zip(io.connections.get_mut(&host_index))
                    && !connection.admit_repetition(*sent_ns, io.now_ns)
                {
                    return;
                }
                self.replica_requests.insert(host_index, (key, io.now_ns));
                if matches!(request, ReplicaRequest::Write { is_awaited: true, .. }) {
                    io.mark_urgent(&[host_index]);
                }
                io.queue_item(&[host_index], self.number, &Item::ReplicaRequest(request, self.version));
            }
            AirframeAction::WarnOfStaleStart => print_warning!(
                "warning: aircraft {}: the airframe started on a stale or empty disk, and has now taken the hold and the \
                     valve from a replica that was unreachable",
                self.number
            ),
        }
    }

    fn publish_report(&mut self, report: Box<SurfaceReport>, io: &mut ProcessIo) {
        let tokens = report.grants.map(|grant| Some(grant?.fencing_token));
        let news = (report.epoch, tokens, report.durable_sequence, report.durable_mark);
        let has_news = std::mem::replace(&mut self.last_news, news) != news;
        if has_news {
            io.mark_urgent(&self.lane_hosts);
        }
        self.link.write_report(&report);
        let is_due = has_news || io.now_ns - self.report_ns >= CONGESTED_REPORT_INTERVAL_NS;
        if is_due {
            self.report_ns = io.now_ns;
        }
        let item = Item::Report { report, storage: self.link.get_storage_health() };
        for host_index in &self.lane_hosts {
            if is_due || io.connections.get(host_index).is_some_and(|path| path.get_congested_round_trip_ns() == 0) {
                io.queue_item(&[*host_index], self.number, &item);
            }
        }
    }

    fn queue_write(&self, DiskWrite { snapshot, is_synced }: DiskWrite, io: &ProcessIo) {
        io.writer.queue_write(CheckpointWrite { aircraft: self.number, file: self.file.clone(), snapshot, is_synced });
    }
}

fn connect_hosts(placement: &AircraftPlacement, io: &mut ProcessIo) {
    let linked_hosts = placement.list_linked_hosts();
    if placement.airframe_host == io.config.host_index {
        linked_hosts.iter().for_each(|&host_index| io.connect_host(host_index));
    } else if linked_hosts.contains(&io.config.host_index) {
        io.connect_host(placement.airframe_host);
    }
}

fn create_membership(placement: &AircraftPlacement, io: &ProcessIo) -> Membership {
    let find_replica = |host_index: &usize| io.connections.contains_key(host_index).then_some(*host_index);
    let create_quorums =
        |groups: &[Vec<usize>; 2]| Quorums(groups.each_ref().map(|group| group.iter().map(find_replica).collect()));
    Membership {
        current: create_quorums(&placement.replicas),
        leaving: placement.leaving_replicas.as_ref().map(create_quorums),
    }
}

/// `stored` is the checkpoint on this host's disk.
fn start_airframe(
    (owner, placement): (CheckpointOwner, &AircraftPlacement),
    setup: &Arc<PhysicsSetup>,
    (stored, link): (Option<Arc<Snapshot>>, &AirframeLink),
    io: &ProcessIo,
) -> anyhow::Result<AirframeState> {
    setup.check_effects().map_err(|error| IncompatiblePhysics(error.to_string()))?;
    let physics = match io.config.external {
        // The session must outlive every disk, so that no loss of one replaces the server's running model.
        Some(_) => AnyPhysics::External(
            ExternalPhysics::new(setup.clone(), owner.fleet_id.unwrap_or(1) as u32, owner.aircraft).into(),
        ),
        None => AnyPhysics::BuiltIn(
            BuiltInPhysics::new(setup.clone(), io.config.seed, owner.aircraft)
                .map_err(|error| IncompatiblePhysics(error.to_string()))?,
        ),
    };
    let config = AirframeConfig {
        lane_count: placement.topology.get_lanes().len(),
        retained_layout: gerrow_law::RetainedLayout::new(&setup.law).into(),
        quorums: create_membership(placement, io),
        boot: rand::random(),
        checkpoint_phase: get_write_phase(owner.aircraft),
    };
    let local_replica = LocalReplica::open_file(&placement.data_directory, owner)?;
    // An emptied data directory begins a new flight.
    let (shared_memory, kernel_memory) =
        (link.get_checkpoint_memory(), local_replica.get_memory().filter(|_| stored.is_some()));
    let last_output = shared_memory.read_last_output().or_else(|| kernel_memory.as_ref()?.read_last_output());
    let successor = kernel_memory.and_then(|memory| memory.read_snapshot());
    let local = LocalCopies { stored, shared: shared_memory.read_snapshot(), successor };
    Ok(AirframeState::Local(Airframe::new(config, physics, (local, last_output), io.now_ns), local_replica))
}
