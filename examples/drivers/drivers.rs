//! The processes' side. A driver only carries messages, and may lose them; the device keeps the rules.
//!
//! These devices share the host's clock. A driver whose device has its own must convert each `deadline_ns` to a time that
//! is no later, as `crates/airframe/src/clock_reading.rs` does.

use std::io;
use std::os::fd::{AsFd, BorrowedFd};
use std::os::unix::net::UnixDatagram;
use std::path::{Path, PathBuf};

use gerrow::driver::{
    DiscreteDriver, DiscreteReply, DiscreteRequest, DriverFactory, SensorDriver, SurfaceReport, SurfaceRequest,
    SurfacesActuation, SurfacesDriver,
};
use gerrow::{Frame, Values};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

/// Opens the devices of one aircraft, whose sockets are in this directory.
pub struct SocketDrivers(pub PathBuf);

impl DriverFactory for SocketDrivers {
    fn open_sensor(&self, _: u32, _: usize) -> io::Result<Box<dyn SensorDriver>> {
        Ok(Box::new(ConstantSensor))
    }

    fn open_surfaces(&self, _: u32, lane: usize) -> io::Result<Box<dyn SurfacesDriver>> {
        Ok(Box::new(LaneDriver { socket: Socket::bind_name(&self.0, &format!("lane:{lane}"))?, lane }))
    }

    fn open_discrete(&self, _: u32, actuator: &str) -> io::Result<Box<dyn DiscreteDriver>> {
        Ok(Box::new(ValveDriver {
            socket: Socket::bind_name(&self.0, actuator)?,
            device: format!("{actuator}.device"),
        }))
    }
}

/// Level flight at 20 m/s below the initial airspeed.
struct ConstantSensor;

impl SensorDriver for ConstantSensor {
    fn read_values(&self, _: Frame) -> Option<Values> {
        Some([3000.0, 90.0, 130.0, 0.0, 0.0, 0.0, 0.0, 0.0].into_iter().collect())
    }
}

#[derive(Serialize, Deserialize)]
pub enum LaneMessage {
    Actuation(SurfacesActuation),
    Request(SurfaceRequest),
}

struct LaneDriver {
    socket: Socket,
    lane: usize,
}

impl SurfacesDriver for LaneDriver {
    fn send_actuation(&mut self, actuation: &SurfacesActuation) {
        self.socket.send_message("surface.device", &(self.lane, LaneMessage::Actuation(actuation.clone())));
    }

    fn send_request(&mut self, request: &SurfaceRequest) {
        self.socket.send_message("surface.device", &(self.lane, LaneMessage::Request(*request)));
    }

    fn receive_report(&mut self) -> Option<SurfaceReport> {
        self.socket.receive_message()
    }
}

struct ValveDriver {
    socket: Socket,
    device: String,
}

impl AsFd for ValveDriver {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.socket.as_fd()
    }
}

impl DiscreteDriver for ValveDriver {
    fn send_request(&mut self, request: &DiscreteRequest) {
        self.socket.send_message(&self.device, request);
    }

    fn receive_reply(&mut self) -> Option<DiscreteReply> {
        self.socket.receive_message()
    }
}

/// Sends and receives JSON datagrams, and never blocks.
pub struct Socket {
    socket: UnixDatagram,
    directory: PathBuf,
}

impl Socket {
    pub fn bind_name(directory: &Path, name: &str) -> io::Result<Self> {
        // An earlier boot has left its file.
        let _ = std::fs::remove_file(directory.join(name));
        let socket = UnixDatagram::bind(directory.join(name))?;
        socket.set_nonblocking(true)?;
        Ok(Self { socket, directory: directory.to_owned() })
    }

    pub fn send_message(&self, name: &str, message: &impl Serialize) {
        let _ = serde_json::to_vec(message).map(|bytes| self.socket.send_to(&bytes, self.directory.join(name)));
    }

    pub fn receive_message<T: DeserializeOwned>(&self) -> Option<T> {
        let mut buffer = [0; 8192];
        let byte_count = self.socket.recv(&mut buffer).ok()?;
        serde_json::from_slice(&buffer[..byte_count]).ok()
    }
}

impl AsFd for Socket {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.socket.as_fd()
    }
}
