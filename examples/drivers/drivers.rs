//! The processes' side. A driver only carries messages, and may lose them; the device keeps the rules.
//!
//! These devices share the host's clock. A driver whose device has its own must convert each `deadline_ns` to a time that
//! is no later: see docs/reference/drivers.md.

use std::io;
use std::os::fd::{AsFd, BorrowedFd};
use std::os::unix::net::UnixDatagram;
use std::path::{Path, PathBuf};

use gerrow::driver::{
    DiscreteDriver, DiscreteReply, DiscreteRequest, DriverFactory, EffectDeclaration, SensorDriver, SignalLayout, Slot,
    SurfaceReport, SurfaceRequest, SurfacesActuation, SurfacesDriver,
};
use gerrow::{Frame, Values};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

/// Opens the devices of one aircraft, whose sockets are in this directory.
pub struct SocketDrivers(pub PathBuf);

impl DriverFactory for SocketDrivers {
    fn open_sensor(&self, _: &Slot, _: usize, signals: &SignalLayout) -> io::Result<Box<dyn SensorDriver>> {
        let mut sample = signals.create_words();
        signals.get_signals().iter().for_each(|signal| signal.write_value(&mut sample, 0.0));
        // Level flight at 20 m/s below the initial airspeed.
        for (name, value) in [("altitude_m", 3000.0), ("heading_deg", 90.0), ("airspeed_m_s", 130.0)] {
            signals.find_signal(name)?.write_value(&mut sample, value);
        }
        Ok(Box::new(ConstantSensor(sample)))
    }

    fn open_surfaces(&self, _: &Slot, lane: usize, _: &SignalLayout) -> io::Result<Box<dyn SurfacesDriver>> {
        Ok(Box::new(LaneDriver { socket: Socket::bind_name(&self.0, &format!("lane:{lane}"))?, lane }))
    }

    fn open_discrete(&self, _: &Slot, actuator: &str, _: &[EffectDeclaration]) -> io::Result<Box<dyn DiscreteDriver>> {
        Ok(Box::new(ValveDriver {
            socket: Socket::bind_name(&self.0, actuator)?,
            device: format!("{actuator}.device"),
        }))
    }
}

struct ConstantSensor(Values);

impl SensorDriver for ConstantSensor {
    fn read_values(&self, _: Frame) -> Option<Values> {
        Some(self.0.clone())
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

/// Sends and receives datagrams, and never blocks. The encoding must keep every bit of a word, which JSON doesn't.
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
        let _ = postcard::to_stdvec(message).map(|bytes| self.socket.send_to(&bytes, self.directory.join(name)));
    }

    pub fn receive_message<T: DeserializeOwned>(&self) -> Option<T> {
        let mut buffer = [0; 8192];
        let byte_count = self.socket.recv(&mut buffer).ok()?;
        postcard::from_bytes(&buffer[..byte_count]).ok()
    }
}

impl AsFd for Socket {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.socket.as_fd()
    }
}
