//! One aircraft's share of a device process: any of its lanes' devices, its sensors' quantities, and its airframe or
//! a replica of that airframe's checkpoint.

use std::time::SystemTime;

use gerrow_law::LawDescription;
use gerrow_law::driver::{DiscreteRequest, Mark, SurfaceReport};
use gerrow_law::surface::{Epoch, MAX_LANE_COUNT, Surface};
use gerrow_record::{Event, Frame, Process, Sequence, Topology};
use gerrow_runtime::clock::read_monotonic_ns;
use gerrow_runtime::print_warning;

use super::config::{AircraftPlacement, DeviceProcessConfig};
use super::io::ProcessIo;
use super::running_clock::RunningClock;
use crate::checkpoint::{Checkpoint, CheckpointFile, CheckpointWrite, Slot};
use crate::external::{ExternalPhysics, PhysicsReply};
use crate::link::{AirframeLink, Arrival, check_arrival};
use crate::local_replica::LocalReplica;
use crate::network::{Item, LaneMessage, LaneNews};
use crate::real_time::{AirframeAction, DeviceTime, RealTimeAirframe};
use crate::recovery::Recovery;
use crate::signals::{Controls, Quantities};

/// The parts of a report whose change wakes the lanes' hosts: the epoch, the tokens and what is durable.
type ReportNews = (Epoch, [Option<u64>; MAX_LANE_COUNT], Sequence, Option<Mark>);

/// The device of a lane on this host.
struct LaneDevice {
    lane: usize,
    request_version: u64,
    news: LaneNews,
}

#[expect(clippy::large_enum_variant, reason = "the largest variant is the one that each frame uses")]
enum AirframeState {
    /// The airframe is on another host.
    Remote {
        replica: Option<Box<Checkpoint>>,
    },
    Recovering(Box<Recovery>),
    Running(RealTimeAirframe),
}

pub(super) struct ServedAircraft {
    number: u32,
    topology: Topology,
    link: AirframeLink,
    lane_devices: Vec<LaneDevice>,
    /// What has come from the lanes, here and on other hosts, since the last tick.
    lane_messages: Vec<(usize, LaneMessage)>,
    last_news: ReportNews,
    airframe_host: usize,
    lane_hosts: Vec<usize>,
    sensor_hosts: Vec<usize>,
    replica_hosts: Vec<usize>,
    local_replica: Option<LocalReplica>,
    file: CheckpointFile,
    state: AirframeState,
    clock: RunningClock,
}

impl ServedAircraft {
    pub fn new(
        number: u32,
        placement: &AircraftPlacement,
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
        let mut replica_hosts = placement.list_hosts(&Process::CHANNELS);
        replica_hosts.retain(|host_index| io.connections.contains_key(host_index));
        let file = CheckpointFile::new(&placement.data_directory);
        let stored = file.read_checkpoint()?;
        let state = if airframe_host == own_index {
            AirframeState::Recovering(Box::new(Recovery::new(
                stored,
                (link.read_revision(), link.read_surface_memory()),
                replica_hosts.clone(),
                0,
            )))
        } else {
            AirframeState::Remote { replica: stored.map(Box::new) }
        };
        let lane_devices = (0..lanes.len())
            .filter(|&lane| placement.hosts[&lanes[lane]] == own_index)
            .map(|lane| LaneDevice { lane, request_version: 0, news: LaneNews::default() });
        Ok(Self {
            number,
            topology,
            link,
            lane_devices: lane_devices.collect(),
            lane_messages: Vec::new(),
            last_news: <_>::default(),
            airframe_host,
            lane_hosts: placement.list_hosts(lanes),
            sensor_hosts: placement.list_hosts(&Process::SENSORS),
            replica_hosts,
            local_replica: None,
            file,
            state,
            clock: RunningClock::new(io.now_ns),
        })
    }

    pub fn handle_tick(&mut self, law: &LawDescription, safe_controls: Controls, io: &mut ProcessIo) {
        (0..self.lane_devices.len()).for_each(|index| self.serve_lane(index, io));
        // P2: read after the requests, so that no closure is judged by a time before its arrival.
        io.read_clock();
        let time = self.advance_clock(true, io);
        let unix_time_us = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64;
        if let AirframeState::Recovering(recovery) = &mut self.state {
            if !recovery.is_complete(time.running_ns) {
                return io.queue_item(&recovery.awaited_hosts, self.number, &Item::CheckpointRequest);
            }
            let DeviceProcessConfig { seed, external, .. } = *io.config;
            let initial = Checkpoint::create_initial(law, seed, self.number);
            if self.replica_hosts.is_empty() {
                let directory = &io.config.aircraft[&self.number].data_directory;
                self.local_replica =
                    LocalReplica::open_file(directory, recovery.get_session().unwrap_or(initial.session))
                        .inspect_err(|error| {
                            print_warning!("warning: {error:#}; a kill of this host can leave commands unknown")
                        })
                        .ok();
                self.local_replica.iter().for_each(|replica| recovery.read_local_replica(replica));
            }
            let (checkpoint, freshness) = recovery.take_checkpoint(initial, unix_time_us);
            io.aircraft_by_session.insert(checkpoint.session, self.number);
            let external = external.map(|_| ExternalPhysics::new(self.number, law.initial_setpoints, time.running_ns));
            let surface =
                Surface::start(self.topology.get_lanes().len(), checkpoint.surface.clone(), freshness, unix_time_us);
            self.state = AirframeState::Running(RealTimeAirframe::resume_from(
                checkpoint,
                (surface, safe_controls),
                external,
                time.running_ns,
            ));
        }
        let AirframeState::Running(airframe) = &mut self.state else { return };
        // The lanes' backlogs are merged by frame. Requests come last, since a fence voids the outputs before it.
        self.lane_messages.sort_by_key(|(_, message)| match message {
            LaneMessage::Output(output) => output.summary.frame,
            LaneMessage::Request(_) => Frame(u64::MAX),
        });
        for (lane, message) in self.lane_messages.drain(..) {
            airframe.handle_lane_message(lane, &message, io.now_ns, &mut io.actions);
        }
        airframe.observe_wall_clock(unix_time_us);
        if airframe.poll_timers(time, &mut io.actions) {
            print_warning!("aircraft {}: {}", self.number, io.describe_physics_failure());
        }
        self.perform_actions(io);
    }

    /// Takes an item from the device process of the host `sender`.
    pub fn handle_item(&mut self, sender: usize, item: Item, io: &mut ProcessIo) {
        let is_from_airframe = sender == self.airframe_host;
        match (item, &mut self.state) {
            (Item::Lane { lane, message }, AirframeState::Running(_)) => {
                let process = self.topology.get_lanes().get(usize::from(lane));
                if process.is_some_and(|process| io.config.aircraft[&self.number].hosts[process] == sender) {
                    let message =
                        message.convert_deadline(|deadline_ns| io.connections[&sender].decode_time_ns(deadline_ns));
                    self.lane_messages.push((lane.into(), message));
                }
            }
            (Item::Report(report), _) if is_from_airframe => self.link.write_report(&report),
            (Item::Quantities(quantities), _) if is_from_airframe => self.link.write_quantities(io.now_ns, quantities),
            (Item::Checkpoint(replica), AirframeState::Recovering(recovery))
                if self.replica_hosts.contains(&sender) =>
            {
                recovery.handle_reply(sender, replica.map(|replica| *replica), self.clock.running_ns);
            }
            (Item::Checkpoint(Some(checkpoint)), AirframeState::Remote { replica }) if is_from_airframe => {
                *replica = Some(checkpoint.clone());
                self.queue_write(checkpoint, false, io);
            }
            (Item::CheckpointRequest, AirframeState::Remote { replica }) if is_from_airframe => {
                io.queue_item(&[sender], self.number, &Item::Checkpoint(replica.clone()));
            }
            _ => {}
        }
    }

    pub fn handle_request(&mut self, actuator: Process, request: &DiscreteRequest, io: &mut ProcessIo) {
        let time = self.advance_clock(false, io);
        let AirframeState::Running(airframe) = &mut self.state else { return };
        let mut actions = std::mem::take(&mut io.actions);
        let write_ahead = |checkpoint: &Checkpoint| {
            self.local_replica.iter().for_each(|replica| replica.write_checkpoint(checkpoint));
            let is_written = self.file.write_slot(Slot::WriteAhead, checkpoint).is_ok();
            self.link.write_revision(checkpoint.devices.revision);
            io.queue_item(&self.replica_hosts, self.number, &Item::Checkpoint(Some(Box::new(checkpoint.clone()))));
            io.flush_connections();
            is_written.then(read_monotonic_ns)
        };
        airframe.handle_request((actuator, request), time, write_ahead, &mut actions);
        io.actions = actions;
        self.perform_actions(io);
    }

    pub fn handle_physics_reply(&mut self, reply: &PhysicsReply, io: &mut ProcessIo) {
        let time = self.advance_clock(false, io);
        let AirframeState::Running(airframe) = &mut self.state else { return };
        airframe.handle_physics_reply(reply, time, &mut io.actions);
        self.perform_actions(io);
    }

    pub fn handle_synced(&mut self, checkpoint: &Checkpoint, io: &mut ProcessIo) {
        let AirframeState::Running(airframe) = &mut self.state else { return };
        airframe.handle_synced(checkpoint, &mut io.actions);
        self.perform_actions(io);
    }

    pub fn store_final_checkpoint(&mut self, io: &mut ProcessIo) {
        let AirframeState::Running(airframe) = &self.state else { return };
        let (mut checkpoint, hosts) = (airframe.create_checkpoint(true), &io.config.aircraft[&self.number].hosts);
        let is_local = |actuator: &Process| *actuator == Process::SURFACES || hosts[actuator] == self.airframe_host;
        checkpoint.have_actuators_stopped = self.link.is_host_stopping() && Process::ACTUATORS.iter().all(is_local);
        self.store_checkpoint(checkpoint, true, io);
        self.advance_clock(true, io);
        io.recorder.record_event(self.number, io.now_ns, &Event::Stopped { pid: std::process::id() });
    }

    /// Called once the final checkpoint is on the disk.
    pub fn remove_local_replica(self) {
        self.local_replica.into_iter().for_each(LocalReplica::remove_file);
    }

    fn advance_clock(&mut self, is_tick: bool, io: &mut ProcessIo) -> DeviceTime {
        if let (Some(stall_ns), AirframeState::Running(_)) = (self.clock.advance_to(io.now_ns, is_tick), &self.state) {
            io.recorder.record_event(self.number, io.now_ns, &Event::Stall { duration_us: stall_ns as u64 / 1000 });
        }
        DeviceTime { host_ns: io.now_ns, running_ns: self.clock.running_ns }
    }

    /// Judges a lane's outputs, and passes the timely ones and its request on.
    fn serve_lane(&mut self, index: usize, io: &mut ProcessIo) {
        let lane = self.lane_devices[index].lane;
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
        match self.state {
            AirframeState::Running(_) => self.lane_messages.push((device.lane, message)),
            AirframeState::Recovering(_) => {}
            AirframeState::Remote { .. } => {
                io.queue_lane_message(self.airframe_host, self.number, device.lane, message);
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
                // The synced write that follows reports a failing disk.
                AirframeAction::WriteAhead(checkpoint) => _ = self.file.write_slot(Slot::WriteAhead, &checkpoint),
                AirframeAction::Store { checkpoint, is_synced } => self.store_checkpoint(checkpoint, is_synced, io),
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
        self.link.write_report(&report);
        io.queue_item(&self.lane_hosts, self.number, &Item::Report(report));
    }

    fn store_checkpoint(&self, checkpoint: Box<Checkpoint>, is_synced: bool, io: &mut ProcessIo) {
        self.local_replica.iter().for_each(|replica| replica.write_checkpoint(&checkpoint));
        checkpoint.surface.iter().for_each(|memory| self.link.write_surface_memory(memory));
        io.queue_item(&self.replica_hosts, self.number, &Item::Checkpoint(Some(checkpoint.clone())));
        if is_synced {
            // A restart must find evidence of an effect that the sensors have shown.
            self.link.write_revision(checkpoint.devices.revision);
            io.flush_connections();
        }
        self.queue_write(checkpoint, is_synced, io);
    }

    fn queue_write(&self, checkpoint: Box<Checkpoint>, is_synced: bool, io: &ProcessIo) {
        io.writer.queue_write(CheckpointWrite {
            aircraft: self.number,
            file: self.file.clone(),
            checkpoint,
            is_synced,
        });
    }
}
