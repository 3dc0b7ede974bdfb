//! One aircraft's share of a device process: any of its lanes' devices, its sensors' quantities, and its airframe or
//! a replica of that airframe's checkpoint.

use std::time::SystemTime;

use gerrow_law::LawDescription;
use gerrow_law::driver::{DiscreteOperation, DiscreteRequest, SAFE_STATE_MISSED_FRAMES};
use gerrow_record::{Event, FRAME_NS, Process, Topology};
use gerrow_runtime::clock::read_monotonic_ns;
use gerrow_runtime::print_warning;

use super::config::{AircraftPlacement, DeviceProcessConfig};
use super::io::ProcessIo;
use crate::checkpoint::{Checkpoint, CheckpointFile, CheckpointWrite, Slot};
use crate::external::{ExternalPhysics, PhysicsReply};
use crate::link::{AirframeLink, Arrival};
use crate::network::Item;
use crate::real_time::{AirframeAction, RealTimeAirframe};
use crate::recovery::Recovery;
use crate::signals::{Controls, Quantities};
use crate::surface::{LaneOutput, Surface};

/// After a stall of this process, an older output would move a remote surface back from the safe output. A local one
/// stood still too, and takes them all.
const MAX_OUTPUT_AGE_NS: i64 = SAFE_STATE_MISSED_FRAMES as i64 * FRAME_NS;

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
    local_lanes: Vec<usize>,
    airframe_host: usize,
    sensor_hosts: Vec<usize>,
    replica_hosts: Vec<usize>,
    file: CheckpointFile,
    state: AirframeState,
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
                link.read_revision(),
                replica_hosts.clone(),
                io.running_ns,
            )))
        } else {
            AirframeState::Remote { replica: stored.map(Box::new) }
        };
        let local_lanes = (0..lanes.len()).filter(|&lane| placement.hosts[&lanes[lane]] == own_index).collect();
        let sensor_hosts = placement.list_hosts(&Process::SENSORS);
        Ok(Self { number, topology, link, local_lanes, airframe_host, sensor_hosts, replica_hosts, file, state })
    }

    pub fn handle_tick(&mut self, law: &LawDescription, safe_controls: Controls, io: &mut ProcessIo) {
        // The lanes take turns, so that the surface sees a backlog in the order of its frames.
        while (0..self.local_lanes.len()).filter(|&index| self.serve_lane(self.local_lanes[index], io)).count() > 0 {}
        if let AirframeState::Recovering(recovery) = &mut self.state {
            if !recovery.is_complete(io.running_ns) {
                return io.queue_item(&recovery.awaited_hosts, self.number, &Item::CheckpointRequest);
            }
            let DeviceProcessConfig { seed, external, .. } = *io.config;
            let unix_time_us = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64;
            let checkpoint = recovery.take_checkpoint(Checkpoint::create_initial(law, seed, self.number), unix_time_us);
            io.aircraft_by_session.insert(checkpoint.session, self.number);
            let external = external.map(|_| ExternalPhysics::new(self.number, law.initial_setpoints, io.running_ns));
            let surface = Surface::new(self.topology, safe_controls);
            self.state =
                AirframeState::Running(RealTimeAirframe::resume_from(checkpoint, surface, external, io.running_ns));
        }
        if let AirframeState::Running(airframe) = &mut self.state
            && airframe.poll_timers(io.running_ns, &mut io.actions)
        {
            print_warning!("aircraft {}: {}", self.number, io.describe_physics_failure());
        }
        self.perform_actions(io);
    }

    /// Takes an item from the device process of the host `sender`.
    pub fn handle_item(&mut self, sender: usize, item: Item, io: &mut ProcessIo) {
        let is_from_airframe = sender == self.airframe_host;
        match (item, &mut self.state) {
            (Item::Output { lane, output }, _) => {
                let process = self.topology.get_lanes().get(usize::from(lane));
                if process.is_some_and(|process| io.config.aircraft[&self.number].hosts[process] == sender) {
                    self.handle_output(lane.into(), output, io);
                }
            }
            (Item::Quantities(quantities), _) if is_from_airframe => self.link.write_quantities(io.now_ns, quantities),
            (Item::Checkpoint(replica), AirframeState::Recovering(recovery))
                if self.replica_hosts.contains(&sender) =>
            {
                recovery.handle_reply(sender, replica.map(|replica| *replica), io.running_ns);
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
        self.perform_actions(io);
    }

    pub fn handle_request(&mut self, actuator: Process, request: &DiscreteRequest, io: &mut ProcessIo) {
        let AirframeState::Running(airframe) = &mut self.state else { return };
        let (times_ns, mut actions) = ((io.now_ns, io.running_ns), std::mem::take(&mut io.actions));
        let write_ahead = |checkpoint: &Checkpoint| {
            let is_written = self.file.write_slot(Slot::WriteAhead, checkpoint).is_ok();
            self.link.write_revision(checkpoint.devices.revision);
            io.queue_item(&self.replica_hosts, self.number, &Item::Checkpoint(Some(Box::new(checkpoint.clone()))));
            io.flush_connections();
            is_written
                && matches!(&request.operation, DiscreteOperation::Execute(actuation) if read_monotonic_ns() < actuation.deadline_ns)
        };
        airframe.handle_request((actuator, request), times_ns, write_ahead, &mut actions);
        io.actions = actions;
        self.perform_actions(io);
    }

    pub fn handle_physics_reply(&mut self, reply: &PhysicsReply, io: &mut ProcessIo) {
        let AirframeState::Running(airframe) = &mut self.state else { return };
        airframe.handle_physics_reply(reply, io.running_ns, &mut io.actions);
        self.perform_actions(io);
    }

    pub fn handle_synced(&mut self, revision: u64, io: &mut ProcessIo) {
        let AirframeState::Running(airframe) = &mut self.state else { return };
        airframe.handle_synced(revision, &mut io.actions);
        self.perform_actions(io);
    }

    pub fn store_final_checkpoint(&mut self, io: &mut ProcessIo) {
        let AirframeState::Running(airframe) = &self.state else { return };
        self.store_checkpoint(airframe.create_checkpoint(true), true, io);
    }

    /// Judges the oldest output of `lane`. Returns false if there is none.
    fn serve_lane(&mut self, lane: usize, io: &mut ProcessIo) -> bool {
        let (time_ns, event) = match self.link.take_arrival(lane) {
            None => return false,
            Some(Arrival::Overrun { event_count, next_arrival_ns }) => (next_arrival_ns, Event::Gap { event_count }),
            Some(Arrival::Output { output, deadline_ns, arrival_ns }) => {
                let (is_accepted, event) = output.check_arrival(deadline_ns, arrival_ns);
                let is_local = matches!(self.state, AirframeState::Running(_));
                if is_accepted && (is_local || io.now_ns - arrival_ns < MAX_OUTPUT_AGE_NS) {
                    self.handle_output(lane, output, io);
                }
                (arrival_ns, event)
            }
        };
        io.recorder.record_event_as(self.number, Process::DEVICES[lane], time_ns, &event);
        true
    }

    fn handle_output(&mut self, lane: usize, output: LaneOutput, io: &mut ProcessIo) {
        match &mut self.state {
            AirframeState::Running(airframe) => airframe.handle_output(lane, output, io.running_ns, &mut io.actions),
            _ => io.queue_item(&[self.airframe_host], self.number, &Item::Output { lane: lane as u8, output }),
        }
    }

    fn perform_actions(&self, io: &mut ProcessIo) {
        let mut actions = std::mem::take(&mut io.actions);
        for action in actions.drain(..) {
            match action {
                AirframeAction::Record(event) => io.recorder.record_event(self.number, io.now_ns, &event),
                AirframeAction::PublishQuantities(quantities) => self.publish_quantities(quantities, io),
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

    fn store_checkpoint(&self, checkpoint: Box<Checkpoint>, is_synced: bool, io: &mut ProcessIo) {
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
