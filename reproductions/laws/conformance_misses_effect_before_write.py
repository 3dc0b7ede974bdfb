"""`check_discrete_driver` passes a device that moves before it writes its memory, and so releases twice.

Steps: build examples/drivers with a valve that moves, waits 30 ms for its position switch, writes its memory, and then
confirms. Run the conformance test, whose power cut is SIGKILL of the firmware. Fly the device, and cut its power as
soon as a release has moved. Control: the valve also writes before it moves, as the example's does.
The first argument is unused; the program is built from GERROW_URL.
Promise: DRV-1, devices "start a sequence number once, across a power cut; `gerrow::conformance` tests that"; bug 93.
See journal/bug-295-conformance-misses-early-effect.md.
"""

import subprocess
import time

from engineer_tools import (
    IS_CONTROL,
    LocalFleet,
    build_user_crate,
    create_temporary_directory,
    get_repository,
    require_setup,
    run_tool,
)

from fleet import run_main, wait_until

MAIN_SOURCE = """
#![allow(dead_code)]
mod drivers;
mod firmware;
use gerrow::{Values, conformance::*, driver::DriverFactory};
use std::{io, path::Path, process::{Child, Command, ExitCode}};

struct Rig(drivers::SocketDrivers, Child);
fn start_firmware() -> io::Result<Child> { Command::new(std::env::current_exe()?).arg("firmware").spawn() }
impl Drop for Rig { fn drop(&mut self) { let _ = self.1.kill().and_then(|()| self.1.wait()); } }
impl TestRig for Rig {
    fn get_drivers(&self) -> &dyn DriverFactory { &self.0 }
    fn restart_devices(&mut self) -> io::Result<()> {
        self.1.kill().and_then(|()| self.1.wait())?;
        self.1 = start_firmware()?;
        Ok(())
    }
    fn read_output(&self) -> Option<Values> { None }
    fn count_releases(&self) -> u64 {
        std::fs::read_to_string("devices/actuator:cargo.effects").unwrap_or_default().lines().count() as u64
    }
}

fn main() -> io::Result<ExitCode> {
    let directory = Path::new("devices");
    let drivers = drivers::SocketDrivers(directory.to_owned());
    match std::env::args().nth(1).as_deref() {
        Some("firmware") => {
            let _firmware = firmware::Firmware::start_devices(directory)?;
            loop { std::thread::park(); }
        }
        Some("conformance") => {
            std::env::set_current_dir(std::env::args().nth(2).unwrap())?;
            std::fs::create_dir_all(directory)?;
            let result = check_discrete_driver(&mut Rig(drivers, start_firmware()?));
            println!("{:?}", result.map_err(|error| format!("{error:#}")));
            Ok(ExitCode::SUCCESS)
        }
        _ => Ok(gerrow::run_command_line_with_drivers(gerrow::Autopilot, drivers)),
    }
}
"""
EFFECT = "hardware.perform_effect(&actuation.command_id)?;"
FIRST_WRITE = "    hardware.write_memory(memory)?;\n    // The deadline"


def test_conformance(_):
    example = get_repository() / "examples/drivers"
    paths = [example / "drivers.rs", *example.glob("firmware/*.rs")]
    files = {f"src/{path.relative_to(example)}": path.read_text() for path in paths} | {"src/main.rs": MAIN_SOURCE}
    valve = files["src/firmware/valve.rs"]
    require_setup(EFFECT in valve and FIRST_WRITE in valve, "examples/drivers/firmware/valve.rs has changed")
    valve = valve.replace(EFFECT, EFFECT + " std::thread::sleep(std::time::Duration::from_millis(30));")
    files["src/firmware/valve.rs"] = valve if IS_CONTROL else valve.replace(FIRST_WRITE, "    // The deadline")
    with create_temporary_directory() as directory:
        program = build_user_crate(directory, "late-writing-valve", files)
        (directory / "bench").mkdir()
        verdict = run_tool(program, "conformance", directory / "bench").stdout.strip()
        effects = directory / "devices/actuator:cargo.effects"
        firmware = subprocess.Popen([program, "firmware"], cwd=directory)
        try:
            time.sleep(0.5)
            with LocalFleet(program, directory / "fleet", "--surface-lanes", 3, working_directory=directory) as fleet:
                time.sleep(3)
                fleet.submit_command("drop", "release-cargo", wait_ms=0)
                require_setup(wait_until(effects.read_text, 5, 0.001), "no release within 5 s")
                firmware.kill()
                firmware.wait()
                firmware = subprocess.Popen([program, "firmware"], cwd=directory)
                state = fleet.submit_command("drop", "release-cargo").get("state")
                release_count = len(effects.read_text().splitlines())
        finally:
            firmware.kill()
            firmware.wait()
    summary = f"conformance gives {verdict}; in flight one ID is {state} with {release_count} releases"
    print(summary)
    return summary if verdict == "Ok(())" and release_count > 1 else None


run_main(test_conformance)
