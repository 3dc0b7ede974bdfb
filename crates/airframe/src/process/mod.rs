//! The device process: all simulated devices and airframes of one host.
//!
//! A wake-up costs more than a step of the physics, so it serves every aircraft in one tick, twice a frame
//! (journal/airframe-link.md). A setpoint, a fence and a completed sync bring the next tick forward; a discrete
//! command and external physics are served in between.

mod aircraft;
mod config;
mod io;
mod running_clock;

use std::collections::BTreeMap;
use std::io::ErrorKind;
use std::sync::atomic::{AtomicBool, Ordering};

use anyhow::Context;
use gerrow_law::LawDescription;
use gerrow_record::FRAME_NS;
use gerrow_runtime::recorder::Recorder;
use gerrow_runtime::{print_warning, watchdog};

use self::aircraft::ServedAircraft;
pub use self::config::{AircraftPlacement, DeviceProcessConfig, PeerHost};
use self::io::ProcessIo;
use crate::external::PhysicsReply;
use crate::link::AirframeLink;
use crate::network::{Header, Item, MAX_DATAGRAM_BYTES, open_datagram};

const TICK_NS: i64 = FRAME_NS / 2;
/// Bounds the ticks that wake-ups can cause.
const MIN_TICK_INTERVAL_NS: i64 = TICK_NS / 10;
/// The most datagrams of one socket between two ticks, so that a flood can't starve them.
const MAX_DATAGRAM_COUNT: usize = 1024;

pub struct DeviceProcess<'a> {
    io: ProcessIo<'a>,
    aircraft: BTreeMap<u32, ServedAircraft>,
    buffer: Vec<u8>,
    is_disk_failing: bool,
}

impl<'a> DeviceProcess<'a> {
    /// Binds the sockets and reads the checkpoints. `open_link` returns the link of an aircraft.
    pub fn new(
        config: &'a DeviceProcessConfig,
        law: &LawDescription,
        recorder: Recorder,
        open_link: impl Fn(u32) -> anyhow::Result<AirframeLink>,
    ) -> anyhow::Result<Self> {
        let (mut io, mut aircraft) = (ProcessIo::new(config, recorder)?, BTreeMap::new());
        for (&number, placement) in &config.aircraft {
            aircraft.insert(number, ServedAircraft::new(number, placement, law, open_link(number)?, &mut io)?);
        }
        Ok(Self { io, aircraft, buffer: vec![0; MAX_DATAGRAM_BYTES], is_disk_failing: false })
    }

    /// Serves the aircraft until `is_stopping` is set, and then stores their checkpoints.
    pub fn serve_until(mut self, is_stopping: &AtomicBool) {
        let (mut last_tick_ns, mut next_tick_ns) = (self.io.now_ns, self.io.now_ns);
        loop {
            let is_last = is_stopping.load(Ordering::Relaxed);
            self.io.read_clock();
            self.receive_physics_replies();
            if self.receive_requests() {
                next_tick_ns = next_tick_ns.min(last_tick_ns + MIN_TICK_INTERVAL_NS);
            }
            self.receive_write_results();
            if is_last || self.io.now_ns >= next_tick_ns {
                (last_tick_ns, next_tick_ns) = (self.io.now_ns, (self.io.now_ns / TICK_NS + 1) * TICK_NS);
                self.receive_host_items();
                for aircraft in self.aircraft.values_mut() {
                    aircraft.handle_tick(&mut self.io);
                }
                self.io.flush_connections();
            }
            self.io.flush_urgent_connections();
            if is_last {
                break;
            }
            self.io.wait_for_input(next_tick_ns);
        }
        self.aircraft.values_mut().for_each(|aircraft| aircraft.store_final_checkpoint(&mut self.io));
        self.io.flush_connections();
        watchdog::end_work();
        let synced_aircraft = self.io.writer.finish_writes();
        self.aircraft.retain(|number, _| synced_aircraft.contains(number));
        self.aircraft.into_values().for_each(ServedAircraft::remove_local_replica);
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
                    let item =
                        io.connections.get_mut(&host_index).and_then(|connection| connection.reassemble_item(item));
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
            if let Some((Header::Actuator { aircraft: number, process }, mut items)) =
                open_datagram(&self.buffer[..byte_count], &|header| io.find_key(header))
                && let Some(((_, Item::Request(request)), aircraft)) = items.next().zip(self.aircraft.get_mut(&number))
            {
                io.actuator_addresses.insert((number, process), source);
                // P3: the deadline is judged when the effect starts, however long the request waited in the socket.
                io.read_clock();
                aircraft.handle_request(process, &request, io);
            }
        }
        is_woken
    }

    fn receive_physics_replies(&mut self) {
        for _ in 0..MAX_DATAGRAM_COUNT {
            self.io.physics_error = match self.io.physics_socket.as_ref().map(|socket| socket.recv(&mut self.buffer)) {
                Some(Ok(byte_count)) => self.handle_physics_datagram(byte_count).err(),
                Some(Err(error)) if error.kind() != ErrorKind::WouldBlock => Some(error.into()),
                _ => return,
            };
        }
    }

    fn handle_physics_datagram(&mut self, byte_count: usize) -> anyhow::Result<()> {
        let reply = PhysicsReply::parse_datagram(&self.buffer[..byte_count])?;
        let aircraft = self.io.aircraft_by_session.get(&reply.session).and_then(|number| self.aircraft.get_mut(number));
        let aircraft = aircraft.with_context(|| format!("no aircraft has session {}", reply.session))?;
        self.io.read_clock();
        aircraft.handle_physics_reply(&reply, &mut self.io);
        Ok(())
    }

    fn receive_write_results(&mut self) {
        while let Ok((write, result)) = self.io.writer.results.try_recv() {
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
