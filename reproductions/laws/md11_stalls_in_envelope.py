"""The reference autopilot stalls the bridge's MD11 at setpoints that the gateway accepts, and it falls to the ground.

Steps: fly `bridge.py --model MD11` under `gerrow up`. At 3,000 m, set the airspeed to 105 m/s, the documented
minimum, and once it is below 107 m/s, set the heading to 260. Watch the altitude for 60 s. With --control, the
airspeed is 130 m/s.

It needs the `jsbsim` package in JSBSIM_PYTHON (default: this interpreter), and takes the bridge from GERROW_URL.

Promise: docs/control-law.md, ENVELOPE is "The setpoints that the law flies", and crates/law/src/envelope.rs,
"`executed` means that the law flies the value" (LIM-1). docs/airframe.md offers the MD11 for this autopilot with no
narrower limits.

The cause and the fix are in journal/bug-092-jsbsim-stalls-in-envelope.md.
"""

import os
import subprocess
import sys
import time

from engineer_tools import IS_CONTROL, LocalFleet, create_temporary_directory, get_repository, require_setup

from fleet import run_main, wait_until

AIRSPEED_M_S = 130 if IS_CONTROL else 105
MIN_ALTITUDE_M = 2500


def test_turn(program):
    arguments = [
        os.environ.get("JSBSIM_PYTHON", sys.executable),
        get_repository() / "integrations/jsbsim/bridge.py",
        "--model",
        "MD11",
        "--listen",
        "127.0.0.1:0",
    ]
    bridge = subprocess.Popen(arguments, stdout=subprocess.PIPE, text=True)
    try:
        line = bridge.stdout.readline()
        require_setup(line.startswith("listening on"), f"the bridge did not start: {line!r}")
        with (
            create_temporary_directory() as directory,
            LocalFleet(program, directory / "fleet", "--airframe", line.split()[-1]) as fleet,
        ):

            def read_sample(name):
                return fleet.get_status()["samples"][name]

            if fleet.submit_command("slow", "set-airspeed", value=AIRSPEED_M_S).get("state") != "executed":
                return None
            wait_until(lambda: read_sample("airspeed_m_s") < AIRSPEED_M_S + 2, 100, 0.5)
            if fleet.submit_command("turn", "set-heading", value=260).get("state") != "executed":
                return None
            start_s = time.monotonic()
            if wait_until(lambda: read_sample("altitude_m") < MIN_ALTITUDE_M, 60, 0.5):
                return (
                    f"{time.monotonic() - start_s:.0f} s into the turn the altitude is "
                    f"{read_sample('altitude_m'):.0f} m and the "
                    f"climb rate {read_sample('climb_rate_m_s'):.0f} m/s, with the setpoint 3000 m; alert: "
                    f"{fleet.get_status()['alert']}"
                )
            return None
    finally:
        bridge.kill()
        bridge.wait()


run_main(test_turn)
