//! The drivers of a sensor and of a lane whose device is simulated.

use std::net::SocketAddrV4;
use std::os::fd::{AsFd, BorrowedFd};
use std::sync::Arc;

use gerrow_law::Values;
use gerrow_law::driver::{
    SensorDriver, StorageHealth, SurfaceReport, SurfaceRequest, SurfacesActuation, SurfacesDriver,
};
use gerrow_physics::{PhysicsSetup, SimulatedSensor};
use gerrow_record::Frame;
use gerrow_runtime::{DatagramSocket, bind_socket};
use serde::{Deserialize, Serialize};

use crate::lane_message::{LaneMessage, LaneNews};
use crate::link::AirframeLink;
use crate::network::send_wakeup;

#[derive(Clone, Serialize, Deserialize)]
pub struct SurfacesDriverConfig {
    pub lane: usize,
    pub local_address: SocketAddrV4,
    /// The prompt address of this host's device process.
    pub device_address: SocketAddrV4,
}

impl AirframeLink {
    /// Returns the driver of `sensor:sensor_index`: the link's quantities with that sensor's noise.
    pub fn into_sensor_driver(
        self,
        setup: Arc<PhysicsSetup>,
        seed: u64,
        aircraft: u32,
        sensor_index: usize,
    ) -> impl SensorDriver {
        LinkSensor { link: self, sensor: SimulatedSensor::new(setup, seed, aircraft, sensor_index) }
    }

    /// The driver only sends on its descriptor, so another owner may receive on it.
    pub fn into_surfaces_driver(self, config: SurfacesDriverConfig) -> anyhow::Result<impl SurfacesDriver + AsFd> {
        let socket = bind_socket(config.local_address)?;
        Ok(LinkLane { link: self, config, socket, report_version: 0, news: LaneNews::default() })
    }
}

struct LinkSensor {
    link: AirframeLink,
    sensor: SimulatedSensor,
}

impl SensorDriver for LinkSensor {
    fn read_values(&self, frame: Frame) -> Option<Values> {
        Some(self.sensor.measure_quantities(frame, &self.link.read_quantities()?))
    }
}

struct LinkLane {
    link: AirframeLink,
    config: SurfacesDriverConfig,
    socket: DatagramSocket,
    report_version: u64,
    news: LaneNews,
}

impl LinkLane {
    fn announce_message(&mut self, message: LaneMessage) {
        if self.news.observe_message(&message) {
            send_wakeup(&self.socket, self.config.device_address);
        }
    }
}

impl AsFd for LinkLane {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.socket.as_fd()
    }
}

impl SurfacesDriver for LinkLane {
    fn send_actuation(&mut self, actuation: &SurfacesActuation) {
        self.link.write_output(self.config.lane, actuation);
        self.announce_message(LaneMessage::Output(actuation.clone()));
    }

    fn send_request(&mut self, request: &SurfaceRequest) {
        self.link.write_request(self.config.lane, request);
        self.announce_message(LaneMessage::Request(*request));
    }

    fn receive_report(&mut self) -> Option<SurfaceReport> {
        self.link.take_report(&mut self.report_version)
    }

    fn get_storage_health(&self) -> StorageHealth {
        self.link.get_storage_health()
    }
}
