//! The simulated devices pass the test that a user's own must pass. External physics shows their effects.

use std::io;
use std::sync::{Arc, Mutex};

use gerrow_conformance::{TestRig, check_discrete_driver, check_surfaces_driver};
use gerrow_law::driver::{
    DiscreteDriver, DriverFactory, EffectDeclaration, SensorDriver, SignalLayout, Slot, SurfacesDriver,
};
use gerrow_law::{Values, create_reference_law};
use gerrow_record::CommandAction;

use crate::hosts::{AIRFRAME_HOST, Host, start_hosts};
use crate::physics::{PhysicsState, start_physics};

struct Rig {
    hosts: Vec<Host>,
    physics: Arc<Mutex<PhysicsState>>,
}

impl DriverFactory for Rig {
    fn open_sensor(&self, _: &Slot, _: usize, _: &SignalLayout) -> io::Result<Box<dyn SensorDriver>> {
        Err(io::ErrorKind::Unsupported.into())
    }

    fn open_surfaces(&self, _: &Slot, lane: usize, _: &SignalLayout) -> io::Result<Box<dyn SurfacesDriver>> {
        Ok(self.hosts[(1 + lane) % self.hosts.len()].open_surfaces_driver(lane))
    }

    fn open_discrete(&self, _: &Slot, actuator: &str, _: &[EffectDeclaration]) -> io::Result<Box<dyn DiscreteDriver>> {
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
        let (law, physics) = (create_reference_law(), self.physics.lock().unwrap());
        law.get_description()
            .output_fields
            .iter()
            .map(|field| physics.server.controls.0.get(&field.name).copied())
            .collect()
    }

    fn count_effects(&self, actuator: &str) -> u64 {
        let log = self.physics.lock().unwrap().server.log.clone().unwrap_or_default();
        let actions = CommandAction::iter_all().filter(|action| action.get_actuator().get_name() == actuator);
        actions.map(|action| log.count_executions(&action.to_string())).sum()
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
        let effect = EffectDeclaration { name: "release-cargo".to_owned(), arguments: <_>::default() };
        check_discrete_driver(&mut rig, "actuator:cargo", &effect, &Values::default()).unwrap();
    }
}
