//! A discrete actuator's driver for a simulated device, which is on the airframe's host.

use std::collections::VecDeque;
use std::net::SocketAddrV4;
use std::os::fd::{AsFd, BorrowedFd};

use gerrow_law::FRAME_NS;
use gerrow_law::discrete::{DiscreteReply, DiscreteRequest, RequestId};
use gerrow_law::driver::DiscreteDriver;
use gerrow_physics::ClockReading;
use gerrow_record::Process;
use gerrow_runtime::clock::read_monotonic_ns;
use gerrow_runtime::{DatagramSocket, bind_socket};
use serde::{Deserialize, Serialize};

use crate::network::{
    DeviceKey, Header, Item, MAX_DATAGRAM_BYTES, MIN_CONGESTED_ROUND_TRIP_NS, encode_item, open_datagram, seal_datagram,
};

/// Bounds the wait for a repetition after a round trip that only this process's pause has made long.
const MAX_REPETITION_DELAY_NS: i64 = 1_000_000_000;

#[derive(Clone, Serialize, Deserialize)]
pub struct DiscreteDriverConfig {
    pub local_address: SocketAddrV4,
    pub device_address: SocketAddrV4,
    /// From [`DeviceKey::derive_actuator_key`].
    pub key: DeviceKey,
}

pub struct UdpDiscreteDriver {
    config: DiscreteDriverConfig,
    aircraft: u32,
    process: Process,
    socket: DatagramSocket,
    /// With the boot of the device process. One whose host has rebooted has another clock.
    reading: Option<(u64, ClockReading)>,
    /// The last two, without the device's time for the answer.
    round_trips_ns: [i64; 2],
    /// While both are long, the requests that are probably still in a queue, each with its send time.
    queued_requests: VecDeque<(RequestId, i64)>,
}

impl UdpDiscreteDriver {
    pub fn bind_socket(config: DiscreteDriverConfig, aircraft: u32, process: Process) -> anyhow::Result<Self> {
        let socket = bind_socket(config.local_address)?;
        // The kernel then drops a flood from any other address. This fails only while the device has no route.
        let _ = socket.connect(config.device_address);
        Ok(Self {
            config,
            aircraft,
            process,
            socket,
            reading: None,
            round_trips_ns: [0; 2],
            queued_requests: VecDeque::new(),
        })
    }

    /// Returns false for a repetition within two round trips of a congested path, which would only lengthen its queue.
    fn admit_request(&mut self, id: RequestId, now_ns: i64) -> bool {
        let round_trip_ns = self.round_trips_ns[0].min(self.round_trips_ns[1]);
        if round_trip_ns < MIN_CONGESTED_ROUND_TRIP_NS {
            return true;
        }
        let delay_ns = round_trip_ns.saturating_mul(2).min(MAX_REPETITION_DELAY_NS);
        self.queued_requests.retain(|&(_, sent_ns)| now_ns - sent_ns < delay_ns);
        let is_new = self.queued_requests.iter().all(|&(queued_id, _)| queued_id != id);
        self.queued_requests.extend(is_new.then_some((id, now_ns)));
        is_new
    }
}

impl AsFd for UdpDiscreteDriver {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.socket.as_fd()
    }
}

impl DiscreteDriver for UdpDiscreteDriver {
    fn send_request(&mut self, request: &DiscreteRequest) {
        if !self.admit_request(request.id, read_monotonic_ns()) {
            return;
        }
        let mut request = request.clone();
        // Without a reading, the device takes every deadline for past, and its reply brings one.
        if let Some((deadline_ns, (_, reading))) = request.operation.get_deadline_mut().zip(self.reading) {
            *deadline_ns = reading.convert_time_ns(*deadline_ns);
        }
        let (aircraft, process, device_boot) = (self.aircraft, self.process, self.reading.map(|(boot, _)| boot));
        let header = Header::Actuator { aircraft, process, sent_ns: read_monotonic_ns(), device_boot };
        let mut items = Vec::new();
        encode_item(self.aircraft, &Item::Request(request), &mut items);
        let _ = self.socket.send_to(&seal_datagram(&self.config.key, header, &items), self.config.device_address);
    }

    fn receive_reply(&mut self) -> Option<DiscreteReply> {
        let mut buffer = [0; MAX_DATAGRAM_BYTES];
        loop {
            let byte_count = self.socket.recv(&mut buffer).ok()?;
            if let Some((Header::Device { boot, sent_ns, echo_ns }, mut items)) =
                open_datagram(&buffer[..byte_count], &|_| Some(self.config.key))
                && let Some((_, Item::Reply(reply))) = items.next()
            {
                let host_ns = read_monotonic_ns();
                self.round_trips_ns = [self.round_trips_ns[1], host_ns.saturating_sub(echo_ns)];
                // A slow round trip gives a safe deadline too, but it would misdate the execution by over a frame.
                if (0..FRAME_NS).contains(&self.round_trips_ns[1]) {
                    self.reading = Some((boot, ClockReading { remote_ns: sent_ns, local_ns: host_ns }));
                }
                return Some(reply);
            }
        }
    }
}
