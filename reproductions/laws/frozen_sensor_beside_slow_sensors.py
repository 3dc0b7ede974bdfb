"""A frozen sensor is never left out if the healthy ones update at 25 Hz; with one of those dead, the law follows it
for good.

Steps: build examples/drivers with other sensor drivers. The healthy sensors measure a descent of 3 m/s with noise,
and have a new value every second frame. sensor:0 freezes after 3 s, and sensor:2 is dead. Read the status 15 s
later.
With --control, the healthy sensor has a new value in every frame.
The first argument is unused; the program is built from GERROW_URL.

Promise: LAW-3. docs/control-law.md: a sample that "repeated bit for bit in 10 frames in which every other sample
changed" is `frozen` and left out. Here that holds in 375 frames.

The cause and the fix are in journal/bug-089-frozen-beside-slow-sensor.md.
"""

import subprocess
import time

from engineer_tools import IS_CONTROL, LocalFleet, build_user_crate, create_temporary_directory, get_repository

from fleet import run_main

MAIN_SOURCE = """
#![allow(dead_code)]
mod drivers;
mod firmware;
use gerrow::{Frame, Values, driver::*};
use std::{cell::OnceCell, io, path::Path};

const UPDATE_INTERVAL_FRAMES: u64 = %d;

struct Sensor { index: usize, first_frame: OnceCell<u64> }
impl SensorDriver for Sensor {
    fn read_values(&self, frame: Frame) -> Option<Values> {
        let elapsed = frame.0.saturating_sub(*self.first_frame.get_or_init(|| frame.0));
        let elapsed = [elapsed.min(150), elapsed].get(self.index)? / UPDATE_INTERVAL_FRAMES * UPDATE_INTERVAL_FRAMES;
        let noise = ((elapsed * 7919 + self.index as u64 * 104729) %% 101) as f32 / 101.0 - 0.5;
        Some([3000.0 - 0.06 * elapsed as f32 + 0.1 * noise, 90.0, 150.0 + 0.2 * noise, -3.0, 0.0, 0.0, 0.0, 0.0].into_iter().collect())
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
""" % (1 if IS_CONTROL else 2)  # noqa: E501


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
                time.sleep(18)
                status = fleet.get_status()
        finally:
            firmware.kill()
            firmware.wait()
    frozen, healthy = status["sensors"][:2]
    for sensor in frozen, healthy:
        print(
            {key: sensor[key] for key in ("name", "used", "frozen", "disagreeing")},
            "altitude_m",
            sensor["values"]["altitude_m"],
        )
    print("alerts:", status["alert_reasons"], "output:", status["output"])
    if frozen["used"] or not healthy["used"]:
        return "after 15 s the law uses the frozen sensor:0" + (
            "" if healthy["used"] else ", and leaves out the healthy sensor:1"
        )
    return None


run_main(test_frozen_sensor)
