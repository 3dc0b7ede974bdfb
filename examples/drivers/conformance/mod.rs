//! The conformance test of these drivers. [`Rig`] and the first test are all that your own need.

mod defects;

use std::{fs, io};

use gerrow::conformance::{TestRig, check_discrete_driver, check_surfaces_driver};
use gerrow::driver::{DriverFactory, EffectDeclaration};
use gerrow::{Values, create_reference_law};
use tempfile::TempDir;

use crate::drivers::SocketDrivers;
use crate::firmware::{Firmware, LANE_COUNT};

struct Rig {
    drivers: SocketDrivers,
    firmware: Option<Firmware>,
    directory: TempDir,
}

impl Rig {
    fn new() -> Self {
        let directory = tempfile::tempdir().unwrap();
        let firmware = Some(Firmware::start_devices(directory.path()).unwrap());
        Self { drivers: SocketDrivers(directory.path().to_owned()), firmware, directory }
    }

    fn read_effects(&self, name: &str) -> String {
        fs::read_to_string(self.directory.path().join(format!("{name}.effects"))).unwrap()
    }
}

impl TestRig for Rig {
    fn get_drivers(&self) -> &dyn DriverFactory {
        &self.drivers
    }

    fn restart_devices(&mut self) -> io::Result<()> {
        self.firmware = None;
        self.firmware = Some(Firmware::start_devices(self.directory.path())?);
        Ok(())
    }

    fn read_output(&self) -> Option<Values> {
        serde_json::from_str(self.read_effects("surface").lines().last()?).ok()
    }

    fn count_effects(&self, actuator: &str) -> u64 {
        self.read_effects(actuator).lines().count() as u64
    }
}

#[test]
fn drivers_keep_the_contract() -> anyhow::Result<()> {
    check_surfaces_driver(&mut Rig::new(), create_reference_law().get_description(), LANE_COUNT)?;
    let effect = EffectDeclaration { name: "release-cargo".to_owned(), arguments: Default::default() };
    check_discrete_driver(&mut Rig::new(), "actuator:cargo", &effect, &Values::default())
}
