"""Runs `gerrow up` on a private loopback address, and builds a user's crate on the unchanged library."""

import contextlib
import http.client
import json
import os
import random
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from fleet import wait_until

HTTP_PORT = 8129
IS_CONTROL = "--control" in sys.argv


def require_setup(result, message):
    if not result:
        raise RuntimeError(message)
    return result


@contextlib.contextmanager
def create_temporary_directory():
    with tempfile.TemporaryDirectory(prefix="gerrow-repro-") as name:
        yield Path(name)


def run_tool(program, *arguments, environment=None, timeout_s=170):
    return subprocess.run(
        [program, *map(str, arguments)],
        capture_output=True,
        text=True,
        errors="replace",
        timeout=timeout_s,
        env=os.environ | (environment or {}),
    )


class LocalFleet:
    """One run of `gerrow up`. The context starts it, waits until it flies, and stops it with SIGTERM."""

    def __init__(self, program, data_directory, *options, aircraft_count=1, environment=None, working_directory=None):
        self.ip = f"127.{random.randint(200, 250)}.{random.randint(1, 250)}.1"
        self.aircraft_count, self.log_path = aircraft_count, Path(f"{data_directory}.log")
        arguments = [
            "up",
            "--data-directory",
            data_directory,
            "--aircraft",
            aircraft_count,
            "--listen",
            f"{self.ip}:{HTTP_PORT}",
            *options,
        ]
        with open(self.log_path, "ab") as log:
            self.supervisor = subprocess.Popen(
                [program, *map(str, arguments)],
                stdout=log,
                stderr=log,
                cwd=working_directory,
                env=os.environ | (environment or {}),
            )

    def __enter__(self):
        if not wait_until(
            lambda: all(self.get_status(n).get("mode") == "flying" for n in range(self.aircraft_count)), 20
        ):
            self.stop_fleet()
            raise RuntimeError("the fleet did not start: " + self.log_path.read_text()[-300:])
        return self

    def __exit__(self, *_):
        self.stop_fleet()

    def stop_fleet(self, signal_number=signal.SIGTERM):
        if self.supervisor.poll() is None:
            self.supervisor.send_signal(signal_number)
            self.supervisor.send_signal(signal.SIGCONT)
            self.supervisor.wait(30)

    def send_request(self, method, path, body=None, timeout_s=40):
        connection = http.client.HTTPConnection(self.ip, HTTP_PORT, timeout=timeout_s)
        try:
            connection.request(method, path, json.dumps(body) if body else None)
            return json.loads(connection.getresponse().read())
        except (OSError, http.client.HTTPException, ValueError) as error:
            return {"error": repr(error)}
        finally:
            connection.close()

    def get_status(self, aircraft=0):
        return self.send_request("GET", f"/v1/aircraft/{aircraft}")

    def submit_command(self, command_id, action, aircraft=0, wait_ms=15000, **fields):
        body = {"id": command_id, "action": action, **fields}
        return self.send_request("POST", f"/v1/aircraft/{aircraft}/commands?wait_ms={wait_ms}", body)

    def find_pid(self, name, aircraft=0):
        for children_path in Path(f"/proc/{self.supervisor.pid}/task").glob("*/children"):
            for pid in children_path.read_text().split():
                with contextlib.suppress(OSError):
                    words = Path(f"/proc/{pid}/cmdline").read_text().split("\0")
                    if words[2:4] == [str(aircraft), name]:
                        return int(pid)
        return None


def get_repository():
    """Returns the local repository of GERROW_URL (file://...), by default that of the current directory."""
    url = (
        os.environ.get("GERROW_URL")
        or subprocess.run(["git", "rev-parse", "--show-toplevel"], capture_output=True, text=True).stdout.strip()
    )
    return Path(
        require_setup(url, "GERROW_URL is not set, and the current directory is not in a git repository").removeprefix(
            "file://"
        )
    )


def build_user_crate(directory, name, files):
    """Builds a crate of `files` (relative path to text) on the working tree of `get_repository`, and returns its
    executable.

    Set CARGO_TARGET_DIR to keep the compiled dependencies; the first build takes minutes.
    """
    # Concurrent scripts may share CARGO_TARGET_DIR, so the executable's name must be unique.
    name = f"{name}-{os.getpid()}"
    source, crate = get_repository(), directory / name
    manifest = f"""[package]
name = "{name}"
version = "0.1.0"
edition = "2024"
[dependencies]
gerrow = {{ path = "{source}" }}
anyhow = "1"
rustix = {{ version = "1", features = ["event", "time"] }}
serde = {{ version = "1", features = ["derive"] }}
serde_json = "1"
[build-dependencies]
cc = "1"
gerrow-link = {{ path = "{source}/crates/link" }}
[profile.dev]
opt-level = 1
debug = false
[profile.dev.package."*"]
opt-level = 2
[workspace]
"""
    files = {"Cargo.toml": manifest, "build.rs": "fn main() { gerrow_link::configure_linker() }\n", **files}
    for path, text in files.items():
        (crate / path).parent.mkdir(parents=True, exist_ok=True)
        (crate / path).write_text(text)
    shutil.copy(source / "Cargo.lock", crate)
    target_directory = Path(os.environ.get("CARGO_TARGET_DIR", crate / "target"))
    result = subprocess.run(["cargo", "build", "--quiet", "--offline"], cwd=crate, capture_output=True, text=True)
    require_setup(result.returncode == 0, f"cargo build failed: {result.stderr[-2000:]}")
    executable = target_directory / "debug" / name
    copy = shutil.copy(executable, directory / f"{name}.exe")
    executable.unlink()
    return copy


def create_law_source(body, items="", trait_items=""):
    """Returns main.rs of a small autopilot. `body` runs first in `compute_output`, and may change `gain`."""
    return (
        """
use gerrow::*;
define_fields! { struct Sensors { altitude_m: -500.0..=25_000.0, heading_deg: 0.0..=360.0 wrapping,
    airspeed_m_s: 0.0..=400.0, climb_rate_m_s: -400.0..=400.0, roll_deg: -180.0..=180.0 wrapping } }
define_fields! { struct Output { elevator: -1.0..=1.0, aileron: -1.0..=1.0, throttle: 0.0..=1.0 } }
#[derive(serde::Serialize, serde::Deserialize)]
struct State { elevator_trim: f32, throttle_trim: f32, frame_count: u32, latch: i32 }
"""
        + items
        + """
struct UserLaw;
impl ControlLaw for UserLaw {
    const NAME: &'static str = "user-law";
    const VERSION: u32 = 1;
    const SAFE_OUTPUT: Output = Output { elevator: 0.0, aileron: 0.0, throttle: 0.35 };
    const INITIAL_SETPOINTS: Setpoints = Setpoints { altitude_m: 3000.0, heading_deg: 90.0, airspeed_m_s: 150.0 };
"""
        + trait_items
        + """
    type State = State;
    type Sensors = Sensors;
    type Output = Output;
    fn initialize_state(&self, output: &Output, _: &Setpoints) -> State {
        State { elevator_trim: output.elevator, throttle_trim: output.throttle, frame_count: 0, latch: 0 }
    }
    #[allow(unused_mut, unused_assignments)]
    fn compute_output(&self, state: &mut State, sensors: &Sensors, _: SensorFlags, setpoints: &Setpoints) -> Output {
        let mut gain = 0.05_f32;
"""
        + body
        + """
        let climb_error = (0.1 * (setpoints.altitude_m - sensors.altitude_m)).clamp(-5.0, 5.0) - sensors.climb_rate_m_s;
        let airspeed_error = setpoints.airspeed_m_s - sensors.airspeed_m_s;
        let heading_error = subtract_wrapping(setpoints.heading_deg, sensors.heading_deg, 360.0);
        state.frame_count += 1;
        state.elevator_trim = (state.elevator_trim + 0.0002 * climb_error).clamp(-0.5, 0.5);
        state.throttle_trim = (state.throttle_trim + 0.0001 * airspeed_error).clamp(0.0, 1.0);
        Output {
            elevator: (state.elevator_trim + gain * climb_error).clamp(-1.0, 1.0),
            aileron: (0.05 * ((1.5 * heading_error).clamp(-20.0, 20.0) - sensors.roll_deg)).clamp(-1.0, 1.0),
            throttle: (state.throttle_trim + 0.08 * airspeed_error).clamp(0.0, 1.0),
        }
    }
}
fn main() -> std::process::ExitCode { run_command_line(UserLaw) }
"""
    )


SENSOR_PROGRAM_SOURCE = """
#![allow(dead_code)]
mod drivers;
mod firmware;
use gerrow::{Frame, Values, driver::*};
use std::{io, path::Path};

struct Sensor { index: usize }
impl SensorDriver for Sensor {
    fn read_values(&self, frame: Frame) -> Option<Values> {
        if Path::new("fault").exists() { %s }
        let noise = ((frame.0 * 7919 + self.index as u64 * 104729) %% 101) as f32 / 101.0 - 0.5;
        Some([3000.0 + noise, 90.0, 150.0, 0.0, 0.0, 0.0, 0.0, 0.0].into_iter().collect())
    }
}

struct Drivers(drivers::SocketDrivers);
impl DriverFactory for Drivers {
    fn open_sensor(&self, _: u32, index: usize) -> io::Result<Box<dyn SensorDriver>> { Ok(Box::new(Sensor { index })) }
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
"""  # noqa: E501


def poll_under_sensor_fault(name, fault_source, duration_s):
    """Flies examples/drivers with `fault_source` at the start of `read_values`. Returns the statuses from 3 s after
    the fault began."""
    example = get_repository() / "examples/drivers"
    files = {
        f"src/{path.relative_to(example)}": path.read_text()
        for path in [example / "drivers.rs", *example.glob("firmware/*.rs")]
    }
    with create_temporary_directory() as directory:
        program = build_user_crate(directory, name, files | {"src/main.rs": SENSOR_PROGRAM_SOURCE % fault_source})
        firmware = subprocess.Popen([program, "firmware"], cwd=directory)
        try:
            time.sleep(0.5)
            with LocalFleet(program, directory / "fleet", "--surface-lanes", 3, working_directory=directory) as fleet:
                time.sleep(2)
                (directory / "fault").touch()
                time.sleep(3)
                statuses = []
                for _ in range(duration_s * 20):
                    statuses.append(fleet.get_status())
                    time.sleep(0.05)
                return statuses
        finally:
            firmware.kill()
            firmware.wait()
