//! A discrete actuator's driver for a simulated device, which is on the airframe's host.

use std::net::SocketAddrV4;
use std::os::fd::{AsFd, BorrowedFd};

use gerrow_law::FRAME_NS;
use gerrow_law::driver::{
    Closure, DiscreteActuation, DiscreteDriver, DiscreteOperation, DiscreteReply, DiscreteRequest, RequestId,
};
use gerrow_record::Process;
use gerrow_runtime::clock::read_monotonic_ns;
use gerrow_runtime::{DatagramSocket, bind_socket};
use serde::{Deserialize, Serialize};

use crate::clock_reading::ClockReading;
use crate::network::{DeviceKey, Header, Item, MAX_DATAGRAM_BYTES, encode_item, open_datagram, seal_datagram};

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
    /// The latest request, and when it was first sent.
    request: Option<(RequestId, i64)>,
    /// With the token of the same reply. A device whose host has rebooted has another clock, and other tokens.
    reading: Option<(u64, ClockReading)>,
}

impl UdpDiscreteDriver {
    pub fn bind_socket(config: DiscreteDriverConfig, aircraft: u32, process: Process) -> anyhow::Result<Self> {
        let socket = bind_socket(config.local_address)?;
        // The kernel then drops a flood from any other address. This fails only while the device has no route.
        let _ = socket.connect(config.device_address);
        Ok(Self { config, aircraft, process, socket, request: None, reading: None })
    }

    /// Returns a time on the device's clock that is not after the deadline, if a reading allows that.
    fn convert_deadline_ns(&self, fencing_token: u64, deadline_ns: i64) -> Option<i64> {
        let (_, reading) = self.reading.filter(|&(reading_token, _)| reading_token == fencing_token)?;
        Some(reading.convert_time_ns(deadline_ns))
    }
}

impl AsFd for UdpDiscreteDriver {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.socket.as_fd()
    }
}

impl DiscreteDriver for UdpDiscreteDriver {
    fn send_request(&mut self, request: &DiscreteRequest) {
        let mut request = request.clone();
        if let DiscreteOperation::Execute(DiscreteActuation { fencing_token, deadline_ns, .. })
        | DiscreteOperation::Mark(Some(Closure { fencing_token, deadline_ns, .. })) = &mut request.operation
        {
            // Without a reading, the earliest deadline makes the device decline, and its reply brings one.
            *deadline_ns = self.convert_deadline_ns(*fencing_token, *deadline_ns).unwrap_or(i64::MIN);
        }
        self.request = self.request.filter(|(id, _)| *id == request.id).or(Some((request.id, read_monotonic_ns())));
        let (mut items, header) = (Vec::new(), Header::Actuator { aircraft: self.aircraft, process: self.process });
        encode_item(self.aircraft, &Item::Request(request), &mut items);
        let _ = self.socket.send_to(&seal_datagram(&self.config.key, header, &items), self.config.device_address);
    }

    fn receive_reply(&mut self) -> Option<DiscreteReply> {
        let mut buffer = [0; MAX_DATAGRAM_BYTES];
        loop {
            let byte_count = self.socket.recv(&mut buffer).ok()?;
            if let Some((Header::Device { sent_ns }, mut items)) =
                open_datagram(&buffer[..byte_count], &|_| Some(self.config.key))
                && let Some((_, Item::Reply(reply))) = items.next()
            {
                let host_ns = read_monotonic_ns();
                // A slow round trip gives a safe deadline too, but it would misdate the execution by over a frame.
                if self.request.is_some_and(|(id, first_sent_ns)| id == reply.id && host_ns - first_sent_ns < FRAME_NS)
                {
                    self.reading = Some((reply.fencing_token, ClockReading { remote_ns: sent_ns, local_ns: host_ns }));
                }
                return Some(reply);
            }
        }
    }
}
