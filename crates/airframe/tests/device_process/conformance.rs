//! The simulated devices pass the test that a user's own must pass. External physics shows their effects.

use std::io;
use std::sync::{Arc, Mutex};

use gerrow_conformance::{TestRig, check_discrete_driver, check_surfaces_driver};
use gerrow_law::driver::{DiscreteDriver, DriverFactory, SensorDriver, SurfacesDriver};
use gerrow_law::{Values, create_reference_law};

use crate::hosts::{AIRFRAME_HOST, Host, start_hosts};
use crate::physics::{PhysicsState, start_physics};

struct Rig {
    hosts: Vec<Host>,
    physics: Arc<Mutex<PhysicsState>>,
}

impl DriverFactory for Rig {
    fn open_sensor(&self, _: u32, _: usize) -> io::Result<Box<dyn SensorDriver>> {
        Err(io::ErrorKind::Unsupported.into())
    }

    fn open_surfaces(&self, _: u32, lane: usize) -> io::Result<Box<dyn SurfacesDriver>> {
        Ok(self.hosts[(1 + lane) % self.hosts.len()].open_surfaces_driver(lane))
    }

    fn open_discrete(&self, _: u32, actuator: &str) -> io::Result<Box<dyn DiscreteDriver>> {
        Ok(Box::new(self.hosts[AIRFRAME_HOST].open_discrete_driver(actuator.parse().unwrap())))
    }
}

impl TestRig for Rig {
    fn get_drivers(&self) -> &dyn DriverFactory {
        self
    }

    fn restart_devices(&mut self) -> io::Result<()> {
        self.hosts[AIRFRAME_HOST].stop_process();
        self.hosts[AIRFRAME_HOST].start_process();
        Ok(())
    }

    fn read_output(&self) -> Option<Values> {
        let (law, request) = (create_reference_law(), self.physics.lock().unwrap().requests.last()?.clone());
        let fields = law.get_description().output_fields.iter();
        Some(fields.map(|field| request["controls"][&field.name].as_f64().unwrap() as f32).collect())
    }

    fn count_releases(&self) -> u64 {
        self.physics.lock().unwrap().requests.last().map_or(0, |request| request["release_count"].as_u64().unwrap())
    }
}

#[test]
fn simulated_devices_keep_the_contract_on_one_host_and_on_several() {
    for lane_count in [1, 3] {
        let (address, physics) = start_physics();
        let hosts = if lane_count == 1 {
            start_hosts::<1>(Some(address)).into()
        } else {
            start_hosts::<4>(Some(address)).into()
        };
        let mut rig = Rig { hosts, physics };
        check_surfaces_driver(&mut rig, create_reference_law().get_description(), lane_count).unwrap();
        check_discrete_driver(&mut rig).unwrap();
    }
}
