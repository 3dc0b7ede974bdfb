"""One invalid reply of the physics that arrives three times holds the safe state until the airframe restarts.

Steps, on one onboard host with external physics:
1. The server sends one extra reply whose `step` is 2^53, and the datagram is duplicated twice. All others are right.
2. 3 s later cut-fuel-valve is submitted.
With --control the extra reply arrives once.

Promises PHY-3 (invalid replies are rejected) and PHY-2 (repeated datagrams change nothing). The rest of bug 8.

The cause and the fix are in journal/bug-153-duplicates-move-the-step.md.
"""

import json
import time

from airframe_testbed import IS_CONTROL, Testbed, enter_testbed_namespaces
from deployment import submit_command

from fleet import LEVEL_FLIGHT, run_main


def test_repeated_reply_changes_nothing(binary: str) -> str | None:
    enter_testbed_namespaces()
    with Testbed(binary, onboard_count=1, has_airframe_host=False) as fleet:
        physics = fleet.physics
        fleet.start_hosts()
        fleet.wait_for_flight()
        reply = dict(
            version=1,
            session=physics.requests[-1]["session"],
            step=2**53,
            quantities=LEVEL_FLIGHT,
            clock_s=physics.read_clock_s(),
        )
        for _ in range(1 if IS_CONTROL else 3):
            physics.socket.sendto(json.dumps(reply).encode(), physics.last_sender)
        time.sleep(3)
        state, mode = submit_command(fleet.gateway, "cut", "cut-fuel-valve").get("state"), fleet.get_status()["mode"]
        if (state, mode) != ("executed", "flying"):
            return f"the fuel cut is {state!r}, the mode is {mode!r}, and the step is {physics.requests[-1]['step']}"
        return None


run_main(test_repeated_reply_changes_nothing)
