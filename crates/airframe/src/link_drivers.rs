//! The drivers of a sensor and of a lane whose device is simulated.

use std::net::SocketAddrV4;

use gerrow_law::Values;
use gerrow_law::driver::{SensorDriver, SurfaceReport, SurfaceRequest, SurfacesActuation, SurfacesDriver};
use gerrow_record::Frame;
use gerrow_runtime::{DatagramSocket, bind_socket};
use serde::{Deserialize, Serialize};

use crate::link::{AirframeLink, LaneOutput};
use crate::network::{LaneMessage, LaneNews, send_wakeup};
use crate::noise::NoiseStream;

#[derive(Clone, Serialize, Deserialize)]
pub struct SurfacesDriverConfig {
    pub lane: usize,
    pub local_address: SocketAddrV4,
    /// The prompt address of this host's device process.
    pub device_address: SocketAddrV4,
}

impl AirframeLink {
    /// Returns the driver of `sensor:sensor_index`: the link's quantities with that sensor's noise.
    pub fn into_sensor_driver(self, seed: u64, aircraft: u32, sensor_index: usize) -> impl SensorDriver {
        LinkSensor { link: self, noise: NoiseStream::for_sensor(seed, aircraft, sensor_index) }
    }

    pub fn into_surfaces_driver(self, config: SurfacesDriverConfig) -> anyhow::Result<impl SurfacesDriver> {
        let socket = bind_socket(config.local_address)?;
        Ok(LinkLane { link: self, config, socket, report_version: 0, news: LaneNews::default() })
    }
}

struct LinkSensor {
    link: AirframeLink,
    noise: NoiseStream,
}

impl SensorDriver for LinkSensor {
    fn read_values(&self, frame: Frame) -> Option<Values> {
        Some(self.link.mapping.measure_quantities(&self.link.read_quantities()?, self.noise.get_noise(frame.0)))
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

impl SurfacesDriver for LinkLane {
    fn send_actuation(&mut self, actuation: &SurfacesActuation) {
        let SurfacesActuation { fencing_token, summary, deadline_ns, .. } = *actuation;
        let controls = self.link.mapping.convert_output(&actuation.output);
        let output = LaneOutput { fencing_token, summary, controls, deadline_ns };
        self.link.write_output(self.config.lane, &output);
        self.announce_message(LaneMessage::Output(output));
    }

    fn send_request(&mut self, request: &SurfaceRequest) {
        self.link.write_request(self.config.lane, request);
        self.announce_message(LaneMessage::Request(*request));
    }

    fn receive_report(&mut self) -> Option<SurfaceReport> {
        self.link.take_report(&mut self.report_version)
    }

    fn is_storage_failing(&self) -> bool {
        self.link.is_disk_failing()
    }
}
