//! The device process: all simulated devices and airframes of one host.
//!
//! A wake-up costs more than a step of the physics, so it serves every aircraft in one tick, twice a frame
//! (journal/decisions/airframe-link.md). A setpoint, a fence and a completed sync bring the next tick forward; a discrete
//! command and external physics are served in between.

mod aircraft;
mod config;
mod io;
mod server;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use arrayvec::ArrayVec;
use gerrow_physics::PhysicsSetup;
use gerrow_record::FRAME_NS;
use gerrow_runtime::recorder::Recorder;
use gerrow_runtime::{print_warning, watchdog};

use self::aircraft::ServedAircraft;
pub use self::config::{AircraftPlacement, DeviceProcessConfig, DeviceUpdate, PeerHost};
use self::io::ProcessIo;
pub use self::server::IncompatiblePhysics;
use self::server::PhysicsServer;
use crate::link::AirframeLink;
use crate::network::{Header, Item, open_datagram};

/// A physics server's reply can be as long as any UDP datagram.
const RECEIVE_BUFFER_BYTES: usize = u16::MAX as usize;

const TICK_NS: i64 = FRAME_NS / 2;
/// Bounds the ticks that wake-ups can cause.
const MIN_TICK_INTERVAL_NS: i64 = TICK_NS / 10;
/// The most datagrams of one socket between two ticks, so that a flood can't starve them.
const MAX_DATAGRAM_COUNT: usize = 1024;
/// The state of this many aircraft fits the first-level cache.
const BATCH_AIRCRAFT_COUNT: usize = 8;

pub struct DeviceProcess {
    io: ProcessIo,
    setup: Arc<PhysicsSetup>,
    aircraft: BTreeMap<u32, ServedAircraft>,
    buffer: Vec<u8>,
    is_disk_failing: bool,
}

impl DeviceProcess {
    /// Binds the sockets and reads the checkpoints. `open_link` returns the link of an aircraft.
    pub fn new(
        config: &DeviceProcessConfig,
        setup: &Arc<PhysicsSetup>,
        recorder: Recorder,
        open_link: impl Fn(u32) -> anyhow::Result<AirframeLink>,
    ) -> anyhow::Result<Self> {
        let (mut io, mut aircraft) = (ProcessIo::new(config, setup, recorder)?, BTreeMap::new());
        for (&number, placement) in &config.aircraft {
            aircraft.insert(number, ServedAircraft::new(number, placement, setup, open_link(number)?, &mut io)?);
        }
        Ok(Self { io, setup: setup.clone(), aircraft, buffer: vec![0; RECEIVE_BUFFER_BYTES], is_disk_failing: false })
    }

    /// Serves the aircraft until `is_stopping` is set or the external physics is refused, and then stores their checkpoints.
    pub fn serve_until(
        mut self,
        is_stopping: &AtomicBool,
        mut take_update: impl FnMut() -> anyhow::Result<Option<DeviceUpdate>>,
    ) -> anyhow::Result<()> {
        let (mut last_tick_ns, mut next_tick_ns) = (self.io.now_ns, self.io.now_ns);
        let result = loop {
            let result = self.io.physics_server.as_ref().map_or(Ok(()), PhysicsServer::check_compatibility);
            let result = result
                .map_err(anyhow::Error::from)
                .and_then(|()| take_update()?.map_or(Ok(()), |update| self.apply_update(update)));
            let is_last = is_stopping.load(Ordering::Relaxed) || result.is_err();
            self.io.read_clock();
            self.receive_physics_replies();
            if self.receive_requests() {
                next_tick_ns = next_tick_ns.min(last_tick_ns + MIN_TICK_INTERVAL_NS);
            }
            self.receive_write_results();
            if is_last || self.io.now_ns >= next_tick_ns {
                (last_tick_ns, next_tick_ns) = (self.io.now_ns, (self.io.now_ns / TICK_NS + 1) * TICK_NS);
                self.io.physics_server.iter_mut().for_each(PhysicsServer::probe_version);
                self.receive_host_items();
                self.io.repeat_outputs();
                self.tick_aircraft();
                self.io.flush_connections();
            }
            self.io.flush_urgent_connections();
            if is_last {
                break result;
            }
            self.io.wait_for_input(next_tick_ns);
        };
        self.aircraft.values_mut().for_each(|aircraft| aircraft.store_final_checkpoint(&mut self.io));
        self.io.flush_connections();
        watchdog::end_work();
        let synced_versions = self.io.writer.finish_writes();
        for (number, aircraft) in self.aircraft {
            aircraft.remove_local_replica(synced_versions.get(&number).copied());
        }
        result
    }

    /// The other processes evict an aircraft's state between two ticks. In a batch, the cache misses of several overlap.
    fn tick_aircraft(&mut self) {
        let mut remaining = self.aircraft.values_mut();
        while remaining.len() > 0 {
            let batch = ArrayVec::<_, BATCH_AIRCRAFT_COUNT>::from_iter(remaining.by_ref().take(BATCH_AIRCRAFT_COUNT));
            batch.iter().for_each(|aircraft| aircraft.prefetch_lanes());
            batch.iter().for_each(|aircraft| aircraft.prefetch_state(self.io.now_ns));
            batch.into_iter().for_each(|aircraft| aircraft.handle_tick(&mut self.io));
        }
    }

    fn apply_update(&mut self, update: DeviceUpdate) -> anyhow::Result<()> {
        let io = &mut self.io;
        io.read_clock();
        io.config.peers.extend(update.peers);
        for (number, served) in update.aircraft {
            let Some((placement, link)) = served else {
                self.aircraft.remove(&number).iter_mut().for_each(|aircraft| aircraft.store_final_checkpoint(io));
                io.config.aircraft.remove(&number);
                continue;
            };
            io.config.aircraft.insert(number, placement.clone());
            io.connect_physics(&self.setup)?;
            match self.aircraft.get_mut(&number) {
                Some(aircraft) => aircraft.replace_placement(&placement, link, io),
                None => {
                    _ = self.aircraft.insert(number, ServedAircraft::new(number, &placement, &self.setup, link, io)?)
                }
            }
        }
        Ok(io.grow_receive_buffer()?)
    }

    fn receive_host_items(&mut self) {
        let io = &mut self.io;
        for _ in 0..MAX_DATAGRAM_COUNT {
            let Ok(byte_count) = io.host_socket.recv(&mut self.buffer) else { return };
            io.read_clock();
            if let Some((Header::Host { host_index, sent_ns, echo_ns }, items)) =
                open_datagram(&self.buffer[..byte_count], &|header| io.find_key(header))
                && let Some(connection) = io.connections.get_mut(&host_index)
                && connection.accept_datagram(&io.host_socket, io.now_ns, sent_ns, echo_ns)
            {
                for (number, item) in items {
                    let item = io.connections.get_mut(&host_index).and_then(|connection| connection.receive_item(item));
                    if let Some((aircraft, item)) = self.aircraft.get_mut(&number).zip(item) {
                        aircraft.handle_item(host_index, item, io);
                    }
                }
            }
        }
    }

    /// Returns whether there was a wake-up among them.
    fn receive_requests(&mut self) -> bool {
        let (io, mut is_woken) = (&mut self.io, false);
        for _ in 0..MAX_DATAGRAM_COUNT {
            let Ok((byte_count, source)) = io.actuator_socket.recv_from(&mut self.buffer) else { break };
            is_woken |= byte_count == 0;
            if let Some((Header::Actuator { aircraft: number, process, sent_ns, device_boot }, mut items)) =
                open_datagram(&self.buffer[..byte_count], &|header| io.find_key(header))
                && let Some(((_, Item::Request(mut request)), aircraft)) =
                    items.next().zip(self.aircraft.get_mut(&number))
            {
                // P3: the deadline is judged when the effect starts, however long the request waited in the socket.
                io.read_clock();
                io.actuator_addresses.insert((number, process), (source, sent_ns.saturating_sub(io.now_ns)));
                if let Some(deadline_ns) = request.operation.get_deadline_mut().filter(|_| device_boot != Some(io.boot))
                {
                    *deadline_ns = i64::MIN;
                }
                aircraft.handle_request(process, request, io);
            }
        }
        is_woken
    }

    fn receive_physics_replies(&mut self) {
        for _ in 0..MAX_DATAGRAM_COUNT {
            let Some(reply) = self.io.physics_server.as_mut().and_then(|server| server.receive_reply(&mut self.buffer))
            else {
                return;
            };
            if let Some(reply) = reply
                && let Some(aircraft) = self.aircraft.get_mut(&reply.aircraft)
            {
                self.io.read_clock();
                aircraft.handle_physics_reply(&reply, &mut self.io);
            }
        }
    }

    fn receive_write_results(&mut self) {
        for (write, result) in self.io.writer.take_results() {
            // Another aircraft's periodic write must not end the failure, or the warning would repeat each second.
            let was_failing = self.is_disk_failing;
            self.is_disk_failing = result.is_err() || was_failing && !write.is_synced;
            match (result, self.aircraft.get_mut(&write.aircraft)) {
                (Ok(()), Some(aircraft)) => aircraft.handle_completed_write(&write, &mut self.io),
                (Err(error), _) if !was_failing => {
                    print_warning!(
                        "warning: cannot write {}: {error}; free space or repair the disk",
                        write.file.path.display()
                    );
                }
                _ => {}
            }
        }
    }
}
