//! The sockets, clocks, disk and recorder that a device process's aircraft share.

use std::collections::BTreeMap;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::sync::Arc;

use anyhow::Context;
use gerrow_law::driver::DiscreteReply;
use gerrow_record::Process;
use gerrow_runtime::clock::read_monotonic_ns;
use gerrow_runtime::recorder::Recorder;
use gerrow_runtime::{DatagramSocket, bind_socket, watchdog};
use rustix::event::{PollFd, PollFlags, Timespec, poll};

use super::config::DeviceProcessConfig;
use crate::checkpoint::CheckpointWriter;
use crate::external::PhysicsRequest;
use crate::network::{DeviceKey, Header, HostConnection, Item, LaneMessage, encode_item, seal_datagram, send_wakeup};
use crate::real_time::AirframeAction;

pub(super) struct ProcessIo<'a> {
    pub config: &'a DeviceProcessConfig,
    pub recorder: Recorder,
    pub writer: CheckpointWriter,
    pub actuator_socket: Arc<DatagramSocket>,
    /// Read only at a tick, so the number of hosts doesn't add wake-ups.
    pub host_socket: DatagramSocket,
    pub physics_socket: Option<UdpSocket>,
    /// Why the latest datagram of the external physics was rejected.
    pub physics_error: Option<anyhow::Error>,
    /// The running airframes. A reply of the external physics names only its session.
    pub aircraft_by_session: BTreeMap<u32, u32>,
    pub connections: BTreeMap<usize, HostConnection>,
    /// The source of each actuator's latest request.
    pub actuator_addresses: BTreeMap<(u32, Process), SocketAddr>,
    pub actions: Vec<AirframeAction>,
    /// The host's monotonic time.
    pub now_ns: i64,
}

impl<'a> ProcessIo<'a> {
    pub fn new(config: &'a DeviceProcessConfig, recorder: Recorder) -> anyhow::Result<Self> {
        let actuator_socket = Arc::new(bind_socket(config.get_endpoint().prompt)?);
        let (waker_socket, own_address) = (Arc::clone(&actuator_socket), config.get_endpoint().prompt);
        let wake_loop = move || send_wakeup(&waker_socket, own_address);
        Ok(Self {
            config,
            recorder,
            writer: CheckpointWriter::start_threads(config.aircraft.len(), wake_loop)?,
            actuator_socket,
            host_socket: bind_socket(config.get_endpoint().background)?,
            physics_socket: config.external.map(connect_physics).transpose()?,
            physics_error: None,
            aircraft_by_session: BTreeMap::new(),
            connections: BTreeMap::new(),
            actuator_addresses: BTreeMap::new(),
            actions: Vec::new(),
            now_ns: read_monotonic_ns(),
        })
    }

    pub fn read_clock(&mut self) {
        self.now_ns = read_monotonic_ns();
    }

    /// Sleeps until a wake-up, an actuator, the external physics, a signal or `deadline_ns`.
    pub fn wait_for_input(&self, deadline_ns: i64) {
        let sockets = [Some(&**self.actuator_socket), self.physics_socket.as_ref()].into_iter().flatten();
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
            self.connections.insert(host_index, HostConnection::new(own_index, peer.endpoint, peer.key));
        }
    }

    pub fn find_key(&self, header: Header) -> Option<DeviceKey> {
        let get_host_key = |host_index| Some(self.config.peers.get(&host_index)?.key);
        match header {
            Header::Host { host_index, .. } => get_host_key(host_index),
            Header::Actuator { aircraft, process } => {
                let host_index = *self.config.aircraft.get(&aircraft)?.hosts.get(&process)?;
                Some(get_host_key(host_index)?.derive_actuator_key(aircraft, process))
            }
            Header::Device { .. } => None,
        }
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
        let message = message.convert_deadline(|deadline_ns| connection.encode_time_ns(deadline_ns));
        connection.queue_item(&self.host_socket, self.now_ns, aircraft, &Item::Lane { lane: lane as u8, message });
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
        let key = self.find_key(Header::Actuator { aircraft, process });
        if let Some((key, address)) = key.zip(self.actuator_addresses.get(&(aircraft, process))) {
            let mut items = Vec::new();
            encode_item(aircraft, &Item::Reply(reply), &mut items);
            let datagram = seal_datagram(&key, Header::Device { sent_ns: read_monotonic_ns() }, &items);
            let _ = self.actuator_socket.send_to(&datagram, *address);
        }
    }

    pub fn send_physics_request(&mut self, request: &PhysicsRequest) {
        let datagram = serde_json::to_vec(request).expect("a request has only text keys");
        if let Some(Err(error)) = self.physics_socket.as_ref().map(|socket| socket.send(&datagram)) {
            self.physics_error = Some(error.into());
        }
    }

    pub fn describe_physics_failure(&self) -> String {
        let address = self.config.external.map(|address| address.to_string()).unwrap_or_default();
        let cause = self.physics_error.as_ref().map_or("timeout".to_owned(), |error| format!("{error:#}"));
        format!("no valid reply from the external physics at {address}: {cause}")
    }
}

fn connect_physics(address: SocketAddr) -> anyhow::Result<UdpSocket> {
    let local_address: SocketAddr = match address {
        _ if address.ip().is_loopback() => (address.ip(), 0).into(),
        SocketAddr::V4(_) => (Ipv4Addr::UNSPECIFIED, 0).into(),
        SocketAddr::V6(_) => (Ipv6Addr::UNSPECIFIED, 0).into(),
    };
    UdpSocket::bind(local_address)
        .and_then(|socket| socket.connect(address).and(socket.set_nonblocking(true)).map(|()| socket))
        .with_context(|| format!("can't open a UDP socket to the external physics at {address}"))
}
