"""Flies examples/drivers with sensor drivers that a test configures at run time.

The program is built from GERROW_URL, unless GERROW_SENSOR_PROGRAM has the path of an earlier build.
"""

import contextlib
import os
import subprocess
import time
from collections.abc import Callable, Iterator

from engineer_tools import LocalFleet, build_user_crate, create_temporary_directory, get_repository

MAIN_SOURCE = """
#![allow(dead_code)]
mod drivers;
mod firmware;
use gerrow::{Frame, Values, driver::*};
use std::{io, path::Path};

/// The file `sensor-INDEX` has the arguments of `configure_sensor`.
struct Sensor { index: usize }
impl SensorDriver for Sensor {
    fn read_values(&self, frame: Frame) -> Option<Values> {
        let text = std::fs::read_to_string(format!("sensor-{}", self.index)).unwrap_or("1 0 3000".into());
        let settings: Vec<u64> = text.split(' ').map(|word| word.parse().unwrap()).collect();
        if frame.0.checked_rem(settings[1]) == Some(0) { return None; }
        let update = frame.0.checked_div(settings[0]).unwrap_or(0);
        let noise = ((update * 7919 + self.index as u64 * 104729) % 101) as f32 / 101.0 - 0.5;
        let altitude_m = settings[2] as f32 + 0.1 * noise;
        Some([altitude_m, 90.0, 150.0 + 0.2 * noise, 0.0, 0.0, 0.0, 0.0, 0.0].into_iter().collect())
    }
}

struct Drivers(drivers::SocketDrivers);
impl DriverFactory for Drivers {
    fn open_sensor(&self, _: u32, index: usize) -> io::Result<Box<dyn SensorDriver>> {
        Ok(Box::new(Sensor { index }))
    }
    fn open_surfaces(&self, aircraft: u32, lane: usize) -> io::Result<Box<dyn SurfacesDriver>> {
        self.0.open_surfaces(aircraft, lane)
    }
    fn open_discrete(&self, aircraft: u32, name: &str) -> io::Result<Box<dyn DiscreteDriver>> {
        self.0.open_discrete(aircraft, name)
    }
}

fn main() -> io::Result<std::process::ExitCode> {
    let directory = Path::new("devices");
    if std::env::args().nth(1).is_some_and(|argument| argument == "firmware") {
        let _firmware = firmware::Firmware::start_devices(directory)?;
        loop { std::thread::park(); }
    }
    Ok(gerrow::run_command_line_with_drivers(gerrow::Autopilot, Drivers(drivers::SocketDrivers(directory.to_owned()))))
}
"""


@contextlib.contextmanager
def start_sensor_fleet() -> Iterator[tuple[LocalFleet, Callable[..., None]]]:
    """Yields the fleet and `configure_sensor`."""
    example = get_repository() / "examples/drivers"
    paths = [example / "drivers.rs", *example.glob("firmware/*.rs")]
    files = {f"src/{path.relative_to(example)}": path.read_text() for path in paths} | {"src/main.rs": MAIN_SOURCE}
    with create_temporary_directory() as directory:

        def configure_sensor(
            index: int, update_interval: int = 1, dropout_interval: int = 0, altitude_m: int = 3000
        ) -> None:
            """Intervals are in frames. `update_interval` = 0 freezes the sample; `dropout_interval` = 1 omits all."""
            (directory / "settings").write_text(f"{update_interval} {dropout_interval} {altitude_m}")
            (directory / "settings").rename(directory / f"sensor-{index}")

        program = os.environ.get("GERROW_SENSOR_PROGRAM") or build_user_crate(directory, "sensors", files)
        firmware = subprocess.Popen([program, "firmware"], cwd=directory)
        try:
            time.sleep(0.5)
            with LocalFleet(program, directory / "fleet", "--surface-lanes", 3, working_directory=directory) as fleet:
                time.sleep(1)
                yield fleet, configure_sensor
        finally:
            firmware.kill()
            firmware.wait()
