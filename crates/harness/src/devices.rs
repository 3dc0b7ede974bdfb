//! The aircraft's devices and physics, which outlive every process, and their messages.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::hash::{Hash, Hasher};
use std::rc::Rc;

use gerrow_airframe::SimulatedAirframe;
use gerrow_law::Values;
use gerrow_law::surface::{Surface, SurfaceMemory};
use gerrow_protocol::node::{
    DiscreteReply, DiscreteRequest, SensorDriver, SurfaceReport, SurfaceRequest, SurfacesActuation,
};
use gerrow_record::{Frame, Process};

use crate::{Environment, SurfaceHost};

/// Each process is a discrete actuator or a lane.
#[derive(Clone, Debug, Hash)]
pub enum DeviceMessage {
    Request(Process, DiscreteRequest),
    Reply(Process, DiscreteReply),
    EffectEnd {
        has_failed: bool,
    },
    /// An actuation that the lane's device has accepted.
    SurfaceActuation(Process, Box<SurfacesActuation>),
    SurfaceRequest(Process, Box<SurfaceRequest>),
    SurfaceReport(Process, Rc<SurfaceReport>),
    /// The end of the surface's fsync. The environment draws its duration as that of any other.
    SurfaceSynced(Rc<SurfaceMemory>),
}

/// Holds the airframe while a sensor runs. The copies of a world share their sensors' drivers but not their airframes.
type AirframeSlot = Rc<RefCell<Option<Rc<SimulatedAirframe>>>>;

struct AirframeSensor {
    slot: AirframeSlot,
    sensor_index: usize,
}

impl SensorDriver for AirframeSensor {
    fn read_values(&self, frame: Frame) -> Option<Values> {
        Some(Rc::make_mut(self.slot.borrow_mut().as_mut()?).read_sample(frame, self.sensor_index))
    }
}

#[derive(Clone)]
pub struct Devices {
    /// `None` while it is in `slot`.
    airframe: Option<Rc<SimulatedAirframe>>,
    slot: AirframeSlot,
    pub surface_host: SurfaceHost,
    /// By time of arrival, and then in the order of sending.
    pub in_flight: VecDeque<(i64, DeviceMessage)>,
}

impl Devices {
    pub(super) fn new(airframe: SimulatedAirframe) -> Self {
        Self {
            airframe: Some(Rc::new(airframe)),
            slot: Rc::default(),
            surface_host: SurfaceHost::default(),
            in_flight: VecDeque::new(),
        }
    }

    pub fn schedule_message(&mut self, arrival_ns: i64, message: DeviceMessage) {
        let index = self.in_flight.partition_point(|&(other_ns, _)| other_ns <= arrival_ns);
        self.in_flight.insert(index, (arrival_ns, message));
    }

    pub(super) fn send_message(&mut self, now_ns: i64, mut message: DeviceMessage, environment: &mut impl Environment) {
        for delay_ns in environment.draw_device_delays_ns(&mut message) {
            self.schedule_message(now_ns + delay_ns, message.clone());
        }
    }

    pub(super) fn get_airframe(&mut self) -> &mut SimulatedAirframe {
        Rc::make_mut(self.airframe.as_mut().expect("no sensor is running"))
    }

    pub(super) fn get_surface(&self) -> Option<&Surface> {
        self.airframe.as_ref()?.get_surface()
    }

    pub(super) fn create_sensor_driver(&self, sensor_index: usize) -> Rc<dyn SensorDriver> {
        Rc::new(AirframeSensor { slot: Rc::clone(&self.slot), sensor_index })
    }

    /// Lets the sensors' drivers read the airframe during `call`.
    pub(super) fn share_airframe<T>(&mut self, call: impl FnOnce() -> T) -> T {
        self.slot.replace(self.airframe.take());
        let result = call();
        self.airframe = self.slot.take();
        result
    }
}

impl Hash for Devices {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        (&self.airframe, &self.surface_host, &self.in_flight).hash(hasher);
    }
}
