"""The conformance test passes a device that answers `Failed` for a release during which it lost power.

Steps: build examples/drivers with a release that moves for 0.3 s, and that stores `Failed`, not `Unknown`, before it
moves. Run `check_discrete_driver`, with SIGKILL of the firmware's process as the power cut. Then fly that device, and
cut its power during a release. Control: the device stores `NotExecuted`, which the test rejects.
The first argument is unused; the program is built from GERROW_URL.
Promises: DRV-1, API-2; `ExecutionStatus::Failed`, "the effect did not occur".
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
use gerrow::{Values, conformance::*, driver::*};
use std::{io, path::Path, process::{Child, Command, ExitCode}};

struct Rig(drivers::SocketDrivers, Child);
fn start_firmware() -> io::Result<Child> {
    let child = Command::new(std::env::current_exe()?).arg("firmware").spawn();
    std::thread::sleep(std::time::Duration::from_millis(300));
    child
}
impl TestRig for Rig {
    fn get_drivers(&self) -> &dyn DriverFactory { &self.0 }
    fn restart_devices(&mut self) -> io::Result<()> { self.1.kill()?; self.1.wait()?; self.1 = start_firmware()?; Ok(()) }
    fn read_output(&self) -> Option<Values> { None }
    fn count_releases(&self) -> u64 { std::fs::read_to_string("devices/actuator:cargo.effects").unwrap().lines().count() as u64 }
}

fn main() -> anyhow::Result<ExitCode> {
    let directory = Path::new("devices");
    let drivers = drivers::SocketDrivers(directory.to_owned());
    match std::env::args().nth(1).as_deref() {
        Some("firmware") => {
            let _firmware = firmware::Firmware::start_devices(directory)?;
            loop { std::thread::park(); }
        }
        Some("conformance") => {
            let mut rig = Rig(drivers, start_firmware()?);
            let result = check_discrete_driver(&mut rig);
            rig.1.kill()?;
            result.map(|()| ExitCode::SUCCESS)
        }
        _ => Ok(gerrow::run_command_line_with_drivers(gerrow::Autopilot, drivers)),
    }
}
"""  # noqa: E501


def build_device(directory):
    example = get_repository() / "examples/drivers"
    paths = [example / "drivers.rs", *example.glob("firmware/*.rs")]
    files = {f"src/{path.relative_to(example)}": path.read_text() for path in paths}
    effect = "hardware.perform_effect(&actuation.command_id)?;"
    files["src/firmware/valve.rs"] = (
        files["src/firmware/valve.rs"]
        .replace("ExecutionStatus::Unknown", "ExecutionStatus::" + ("NotExecuted" if IS_CONTROL else "Failed"))
        .replace(effect, effect + " std::thread::sleep(std::time::Duration::from_millis(300));")
    )
    return build_user_crate(directory, "slow-release", files | {"src/main.rs": MAIN_SOURCE})


def test_conformance(_):
    with create_temporary_directory() as directory:
        program, bench_directory = build_device(directory), directory / "bench"
        bench_directory.mkdir()
        result = subprocess.run([program, "conformance"], cwd=bench_directory, capture_output=True, text=True)
        print("the conformance test exits with", result.returncode, result.stderr[:200])
        if result.returncode:
            require_setup("power cut during its effect" in result.stderr, "the test failed on another rule")
            return None
        firmware = subprocess.Popen([program, "firmware"], cwd=directory)
        effects_path = directory / "devices/actuator:cargo.effects"
        try:
            time.sleep(0.5)
            with LocalFleet(program, directory / "fleet", "--surface-lanes", 3, working_directory=directory) as fleet:
                fleet.submit_command("release", "release-cargo", wait_ms=0)
                require_setup(wait_until(effects_path.read_text, 10), "the release did not move")
                firmware.kill()
                firmware.wait()
                firmware = subprocess.Popen([program, "firmware"], cwd=directory)
                reply = fleet.submit_command("release", "release-cargo")
        finally:
            firmware.kill()
            firmware.wait()
        return (
            f"the device passes; in flight its effects are {effects_path.read_text().split()}, the command is "
            f"{reply.get('state')} ({reply.get('reason')}), and check exits with "
            f"{run_tool(program, 'check', directory / 'fleet').returncode}"
        )


run_main(test_conformance)
