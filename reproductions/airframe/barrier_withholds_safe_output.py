"""An airframe that waits at a barrier never gives the physics the safe output.

Steps, on six onboard hosts, one airframe host, one gateway host and external physics:
1. The airframe's host can't send to the other hosts. It still receives, and still reaches the physics.
2. One setpoint is submitted at once. From then on the physics gets no request, for as long as the cut lasts.
3. After 6 s the status is `safe_state`, and the physics' last controls are still those of a flying frame.
With --control no setpoint is submitted. The sensors fall silent, and the physics gets the safe output.

Promises FLT-4 ("After 5 missed frames ... the surface holds the safe output") and FLT-1 (under any partitions). 829db40
gives the safe output, and a request in every frame.

The cause and the fix are in journal/bug-151-barrier-withholds-safe-output.md.
"""

import time

from airframe_testbed import IS_CONTROL, Testbed, drop_datagrams, enter_testbed_namespaces, read_boottime_s
from deployment import submit_command

from fleet import run_main

CUT_S = 6
SAFE_CONTROLS = dict(elevator=0.0, aileron=0.0, rudder=0.0, throttle=0.35)


def test_safe_output_reaches_physics(binary: str) -> str | None:
    enter_testbed_namespaces()
    with Testbed(binary) as fleet:
        fleet.start_hosts()
        fleet.wait_for_flight()
        submit_command(fleet.gateway, "turn", "set-heading", value=130)
        time.sleep(1)
        drop_datagrams(fleet.airframe_hosts, fleet.onboard_hosts + fleet.gateway_hosts)
        if not IS_CONTROL:
            submit_command(fleet.gateway, "heading", "set-heading", value=135, wait_ms=0)
        time.sleep(CUT_S)
        request, mode = fleet.physics.requests[-1], fleet.get_status()["mode"]
        age_s = read_boottime_s() - request["time_s"]
        summary = (
            f"the mode is {mode!r}, and the last request to the physics is {age_s:.2f} s old with {request['controls']}"
        )
        print(summary)
        return None if request["controls"] == SAFE_CONTROLS else summary


run_main(test_safe_output_reaches_physics)
