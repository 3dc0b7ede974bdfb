"""A control law that aborts on one setpoint value crashes all three channels repeatedly, until the command's ttl_ms
expires.

Steps: Build a binary whose law calls abort() at heading 180. Submit set-heading 180. Read missed_frame_count 3 s
after the reply. Got: The aircraft is in the safe state for the whole ttl_ms, and misses 100 frames or more.
Expected: Under 100 missed frames. docs/control-law.md: "the channels leave that command out and fly on". Needs:
cargo, and the git URL of gerrow in GERROW_URL (default: the repository of the current directory). The binary in the
first argument is only the client.
"""

import json
import time

from deployment import Deployment, build_crate

from fleet import HTTP_PORT, run_main

MAIN_SOURCE = """
use gerrow::*;

define_fields! { struct Sensors { roll_deg: -180.0..=180.0 wrapping } }
define_fields! { struct Output { throttle: 0.0..=1.0 } }

struct AbortingLaw;

impl ControlLaw for AbortingLaw {
    const NAME: &'static str = "aborting-law";
    const VERSION: u32 = 1;
    const SAFE_OUTPUT: Output = Output { throttle: 0.35 };
    const INITIAL_SETPOINTS: Setpoints = Setpoints { altitude_m: 3000.0, heading_deg: 90.0, airspeed_m_s: 150.0 };
    type State = u8;
    type Sensors = Sensors;
    type Output = Output;
    fn initialize_state(&self, _: &Output, _: &Setpoints) -> u8 { 0 }
    fn compute_output(&self, _: &mut u8, _: &Sensors, _: SensorFlags, setpoints: &Setpoints) -> Output {
        if setpoints.heading_deg == 180.0 { std::process::abort() }
        Output { throttle: 0.4 }
    }
}

fn main() -> std::process::ExitCode { run_command_line(AbortingLaw) }
"""


def reproduce_fault(binary: str) -> str | None:
    with (
        build_crate("aborting-law", MAIN_SOURCE) as custom_binary,
        Deployment(custom_binary, gateway_count=0, version=1) as fleet,
    ):
        gateway_options = ["--gateway", f"http://{fleet.gateway_hosts[0]}:{HTTP_PORT}"]
        fleet.start_hosts()
        time.sleep(3)
        fleet.run_gerrow("uplink", "0", "set-heading", "180", *gateway_options, binary=binary)
        time.sleep(3)
        status = json.loads(fleet.run_gerrow("status", "--json", *gateway_options, binary=binary).stdout)
    missed_frame_count = (status if isinstance(status, list) else status["aircraft"])[0]["missed_frame_count"]
    return f"missed_frame_count is {missed_frame_count}, expected under 100" if missed_frame_count >= 100 else None


if __name__ == "__main__":
    run_main(reproduce_fault)
