"""A frozen sensor is never flagged or left out beside one sensor of 50 Hz and one of 25 Hz.

Steps: build examples/drivers with other sensor drivers, which measure level flight with noise. sensor:0 freezes after
3 s. sensor:1 has a new value in every frame, and sensor:2 in every second. With --phase, both have 25 Hz, in alternate
frames. Read the status 8 s later. Control: both have 25 Hz, in the same frames.
The first argument is unused; the program is built from GERROW_URL.
Promise: LAW-3; the fix of bug 89. A sample that "repeated bit for bit in 10 frames in which every other sample
changed" is `frozen`; by default that holds in 200 frames. See journal/bug-291-frozen-sensor-beside-unequal-rates.md.
"""

import subprocess
import sys
import time

from engineer_tools import IS_CONTROL, LocalFleet, build_user_crate, create_temporary_directory, get_repository

from fleet import run_main

MAIN_SOURCE = """
#![allow(dead_code)]
mod drivers;
mod firmware;
use gerrow::{Frame, Values, driver::*};
use std::{cell::OnceCell, io, path::Path};

struct Sensor { index: usize, first_frame: OnceCell<u64> }
impl SensorDriver for Sensor {
    fn read_values(&self, frame: Frame) -> Option<Values> {
        let elapsed = frame.0.saturating_sub(*self.first_frame.get_or_init(|| frame.0));
        let elapsed = [if elapsed < 150 { frame.0 } else { 0 }, %s, frame.0 / 2][self.index];
        let noise = ((elapsed * 7919 + self.index as u64 * 104729) %% 101) as f32 / 101.0 - 0.5;
        Some([3000.0 + 0.1 * noise, 90.0, 150.0 + 0.2 * noise, 0.0, 0.0, 0.0, 0.0, 0.0].into_iter().collect())
    }
}

struct Drivers(drivers::SocketDrivers);
impl DriverFactory for Drivers {
    fn open_sensor(&self, _: u32, index: usize) -> io::Result<Box<dyn SensorDriver>> {
        Ok(Box::new(Sensor { index, first_frame: OnceCell::new() }))
    }
    fn open_surfaces(&self, aircraft: u32, lane: usize) -> io::Result<Box<dyn SurfacesDriver>> { self.0.open_surfaces(aircraft, lane) }
    fn open_discrete(&self, aircraft: u32, name: &str) -> io::Result<Box<dyn DiscreteDriver>> { self.0.open_discrete(aircraft, name) }
}

fn main() -> io::Result<std::process::ExitCode> {
    let directory = Path::new("devices");
    if std::env::args().nth(1).is_some_and(|argument| argument == "firmware") {
        let _firmware = firmware::Firmware::start_devices(directory)?;
        loop { std::thread::park(); }
    }
    Ok(gerrow::run_command_line_with_drivers(gerrow::Autopilot, Drivers(drivers::SocketDrivers(directory.to_owned()))))
}
""" % ("frame.0 / 2" if IS_CONTROL else "(frame.0 + 1) / 2" if "--phase" in sys.argv else "frame.0")  # noqa: E501


def test_frozen_sensor(_):
    example = get_repository() / "examples/drivers"
    files = {
        f"src/{path.relative_to(example)}": path.read_text()
        for path in [example / "drivers.rs", *example.glob("firmware/*.rs")]
    }
    with create_temporary_directory() as directory:
        program = build_user_crate(directory, "slow-sensors", files | {"src/main.rs": MAIN_SOURCE})
        firmware = subprocess.Popen([program, "firmware"], cwd=directory)
        try:
            time.sleep(0.5)
            with LocalFleet(program, directory / "fleet", "--surface-lanes", 3, working_directory=directory) as fleet:
                time.sleep(11)
                status = fleet.get_status()
        finally:
            firmware.kill()
            firmware.wait()
    flags = {key: status["sensors"][0][key] for key in ("used", "frozen", "disagreeing")}
    summary = f"sensor:0 has {flags}; the alerts are {status['alert_reasons']}"
    print(summary)
    return None if flags["frozen"] else summary


run_main(test_frozen_sensor)
