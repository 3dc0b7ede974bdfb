//! The sockets, clocks, disk and recorder that a device process's aircraft share.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;

use gerrow_law::discrete::DiscreteReply;
use gerrow_physics::PhysicsSetup;
use gerrow_record::Process;
use gerrow_runtime::clock::read_monotonic_ns;
use gerrow_runtime::recorder::Recorder;
use gerrow_runtime::{DatagramSocket, bind_socket, watchdog};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::net::sockopt::{set_socket_recv_buffer_size, socket_recv_buffer_size};

use super::config::DeviceProcessConfig;
use super::server::PhysicsServer;
use crate::checkpoint::CheckpointWriter;
use crate::network::{DeviceKey, Header, HostConnection, Item, encode_item, seal_datagram, send_wakeup};
use crate::{AirframeAction, LaneMessage};

/// 2.5 s of three lanes' outputs with the reference law, each sent three times.
const RECEIVE_BYTES_PER_AIRFRAME: usize = 112 << 10;

pub(super) struct ProcessIo {
    pub config: DeviceProcessConfig,
    pub recorder: Recorder,
    pub writer: CheckpointWriter,
    pub actuator_socket: Arc<DatagramSocket>,
    /// Read only at a tick, so the number of hosts doesn't add wake-ups.
    pub host_socket: DatagramSocket,
    pub physics_server: Option<PhysicsServer>,
    /// Drawn at random at the start of this process.
    pub boot: u64,
    pub connections: BTreeMap<usize, HostConnection>,
    /// The source of each actuator's latest request, and its `sent_ns` minus this host's time at its receipt.
    pub actuator_addresses: BTreeMap<(u32, Process), (SocketAddr, i64)>,
    pub actions: Vec<AirframeAction>,
    /// The host's monotonic time.
    pub now_ns: i64,
}

impl ProcessIo {
    pub fn new(config: &DeviceProcessConfig, setup: &Arc<PhysicsSetup>, recorder: Recorder) -> anyhow::Result<Self> {
        let actuator_socket = Arc::new(bind_socket(config.get_endpoint().prompt)?);
        let (waker_socket, own_address) = (Arc::clone(&actuator_socket), config.get_endpoint().prompt);
        let wake_loop = move || send_wakeup(&waker_socket, own_address);
        let mut io = Self {
            config: config.clone(),
            recorder,
            writer: CheckpointWriter::start_threads(config.aircraft.len(), wake_loop)?,
            actuator_socket,
            host_socket: bind_socket(config.get_endpoint().background)?,
            physics_server: None,
            boot: rand::random(),
            connections: BTreeMap::new(),
            actuator_addresses: BTreeMap::new(),
            actions: Vec::new(),
            now_ns: read_monotonic_ns(),
        };
        io.connect_physics(setup)?;
        io.grow_receive_buffer()?;
        Ok(io)
    }

    /// Lets `host_socket` hold the outputs that arrive during a stall. The kernel caps it at `net.core.rmem_max`.
    pub fn grow_receive_buffer(&self) -> std::io::Result<()> {
        let DeviceProcessConfig { aircraft, host_index, .. } = &self.config;
        let airframe_count = aircraft.values().filter(|placement| placement.airframe_host == *host_index).count();
        let byte_count = airframe_count * RECEIVE_BYTES_PER_AIRFRAME;
        // The kernel doubles the value that is set, for its own overhead, and reports the result.
        if 2 * byte_count > socket_recv_buffer_size(&*self.host_socket)? {
            set_socket_recv_buffer_size(&*self.host_socket, byte_count)?;
        }
        Ok(())
    }

    /// Does nothing unless this host has got its first airframe, and the physics is external.
    pub fn connect_physics(&mut self, setup: &Arc<PhysicsSetup>) -> anyhow::Result<()> {
        let DeviceProcessConfig { aircraft, host_index, external, .. } = &self.config;
        if let (Some(address), None) = (external, &self.physics_server)
            && aircraft.values().any(|placement| placement.airframe_host == *host_index)
        {
            self.physics_server = Some(PhysicsServer::connect_socket(*address, setup.clone())?);
        }
        Ok(())
    }

    pub fn read_clock(&mut self) {
        self.now_ns = read_monotonic_ns();
    }

    /// Sleeps until a wake-up, an actuator, the external physics, a signal or `deadline_ns`.
    pub fn wait_for_input(&self, deadline_ns: i64) {
        let sockets = [Some(&**self.actuator_socket), self.physics_server.as_ref().map(|server| &server.socket)]
            .into_iter()
            .flatten();
        let mut descriptors: Vec<_> = sockets.map(|socket| PollFd::new(socket, PollFlags::IN)).collect();
        let timeout = Timespec { tv_sec: 0, tv_nsec: (deadline_ns - read_monotonic_ns()).max(0) };
        watchdog::end_work();
        let _ = poll(&mut descriptors, Some(&timeout));
        watchdog::begin_work(read_monotonic_ns());
    }

    /// Does nothing for this host, or for one with which it shares no key.
    pub fn connect_host(&mut self, host_index: usize) {
        let own_index = self.config.host_index;
        if let Some(peer) = self.config.peers.get(&host_index).filter(|_| host_index != own_index) {
            self.connections
                .entry(host_index)
                .or_insert_with(|| HostConnection::new(own_index, peer.endpoint, peer.key));
        }
    }

    pub fn find_key(&self, header: Header) -> Option<DeviceKey> {
        match header {
            Header::Host { host_index, .. } => Some(self.config.peers.get(&host_index)?.key),
            Header::Actuator { aircraft, process, .. } => self.find_actuator_key(aircraft, process),
            Header::Device { .. } => None,
        }
    }

    fn find_actuator_key(&self, aircraft: u32, process: Process) -> Option<DeviceKey> {
        let host_index = self.config.aircraft.get(&aircraft)?.hosts.get(&process)?;
        Some(self.config.peers.get(host_index)?.key.derive_actuator_key(aircraft, process))
    }

    /// Skips this host.
    pub fn queue_item(&mut self, host_indexes: &[usize], aircraft: u32, item: &Item) {
        for host_index in host_indexes {
            if let Some(connection) = self.connections.get_mut(host_index) {
                connection.queue_item(&self.host_socket, self.now_ns, aircraft, item);
            }
        }
    }

    pub fn queue_lane_message(&mut self, host_index: usize, aircraft: u32, lane: usize, message: LaneMessage) {
        let Some(connection) = self.connections.get_mut(&host_index) else { return };
        connection.queue_lane_message(&self.host_socket, self.now_ns, (aircraft, lane), message);
    }

    pub fn repeat_outputs(&mut self) {
        self.connections.values_mut().for_each(|connection| connection.repeat_outputs(&self.host_socket, self.now_ns));
    }

    /// Has the next flush wake these hosts.
    pub fn mark_urgent(&mut self, host_indexes: &[usize]) {
        let connections = self.connections.iter_mut().filter(|(host_index, _)| host_indexes.contains(host_index));
        connections.for_each(|(_, connection)| connection.is_urgent = true);
    }

    pub fn flush_connections(&mut self) {
        self.connections.values_mut().for_each(|connection| connection.flush_items(&self.host_socket, self.now_ns));
    }

    /// Sends what must not wait for the end of the next tick.
    pub fn flush_urgent_connections(&mut self) {
        let connections = self.connections.values_mut().filter(|connection| connection.is_urgent);
        connections.for_each(|connection| connection.flush_items(&self.host_socket, self.now_ns));
    }

    pub fn send_reply(&self, aircraft: u32, process: Process, reply: DiscreteReply) {
        let key = self.find_actuator_key(aircraft, process);
        if let Some((key, &(address, offset_ns))) = key.zip(self.actuator_addresses.get(&(aircraft, process))) {
            let mut items = Vec::new();
            encode_item(aircraft, &Item::Reply(reply), &mut items);
            let sent_ns = read_monotonic_ns();
            let header = Header::Device { boot: self.boot, sent_ns, echo_ns: sent_ns.saturating_add(offset_ns) };
            let datagram = seal_datagram(&key, header, &items);
            let _ = self.actuator_socket.send_to(&datagram, address);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::net::{Ipv4Addr, SocketAddrV4};

    use gerrow_record::Topology;
    use gerrow_runtime::recorder::Ring;
    use gerrow_runtime::{Endpoint, SharedMemory};

    use super::*;
    use crate::{AircraftPlacement, PeerHost};

    #[test]
    fn receive_buffer_holds_a_stall_of_all_airframes_up_to_the_kernels_limit() {
        const AIRFRAME_COUNT: usize = 32;
        let address = SocketAddrV4::new(Ipv4Addr::LOCALHOST, 0);
        let endpoint = Endpoint { prompt: address, background: address };
        let placement = AircraftPlacement {
            version: 0,
            topology: Topology::THREE_LANES,
            airframe_host: 0,
            hosts: BTreeMap::new(),
            replicas: Default::default(),
            leaving_replicas: None,
            data_directory: Default::default(),
        };
        let config = DeviceProcessConfig {
            seed: 0,
            fleet_id: None,
            external: None,
            host_index: 0,
            peers: [(0, PeerHost { endpoint, key: DeviceKey::derive_from(b"secret") })].into(),
            aircraft: (0..AIRFRAME_COUNT as u32).map(|aircraft| (aircraft, placement.clone())).collect(),
        };
        let setup = PhysicsSetup::from_law(gerrow_law::create_reference_law().as_ref());
        let ring = Ring::new(SharedMemory::create_private(Ring::compute_size_bytes(1)).unwrap());
        let io = ProcessIo::new(&config, &setup, Recorder::new(ring, Process::AIRFRAME)).unwrap();
        let max_bytes: usize = std::fs::read_to_string("/proc/sys/net/core/rmem_max").unwrap().trim().parse().unwrap();
        let expected_bytes = 2 * max_bytes.min(AIRFRAME_COUNT * RECEIVE_BYTES_PER_AIRFRAME);
        assert_eq!(socket_recv_buffer_size(&*io.host_socket), Ok(expected_bytes));
    }
}
