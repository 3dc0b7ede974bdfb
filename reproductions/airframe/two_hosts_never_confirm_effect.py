"""With two hosts and one of them down, a release and a fuel cut take effect, and are never reported as executed.

Steps, on two onboard hosts with one lane (the default there), one gateway host and external physics:
1. The second host is killed. It runs only `channel:1` and `controller:1`, so the aircraft flies on.
2. release-cargo and cut-fuel-valve are submitted. Both reach the physics at once.
3. Their states are read 8 s later: `sent` or `unknown`, for as long as that host is down.
With --control only `channel:1` and `controller:1` are lost, by SIGSTOP, and the host's device process stays.

Promises: B2 and docs/fault-model.md, "Liveness needs two healthy channels, one controller, one sensor and a majority of
the lanes". 829db40 reports both as `executed` within 20 ms.

The cause is in journal/bug-150-two-hosts-wait-for-replica.md.
"""

import contextlib
import os
import signal
import time

from airframe_testbed import IS_CONTROL, Testbed, enter_testbed_namespaces
from deployment import get_json, repeat_in_background, require_executed, require_setup, submit_command

from fleet import run_main


def test_effects_are_confirmed(binary: str) -> str | None:
    enter_testbed_namespaces()
    with Testbed(binary, onboard_count=2, has_airframe_host=False) as fleet:
        host = fleet.onboard_hosts[1]

        def stop_computers(_: int) -> None:
            for pid in filter(None, (fleet.find_pid(host, name) for name in ("channel:1", "controller:1"))):
                with contextlib.suppress(ProcessLookupError):
                    os.kill(pid, signal.SIGSTOP)

        fleet.start_hosts()
        fleet.wait_for_flight()
        require_executed(submit_command(fleet.gateway, "before", "release-cargo"))
        if not IS_CONTROL:
            fleet.stop_hosts(host)
        with repeat_in_background(stop_computers, 0.05) if IS_CONTROL else contextlib.nullcontext():
            time.sleep(2)
            require_executed(submit_command(fleet.gateway, "heading", "set-heading", value=100))
            actions = ("release-cargo", "cut-fuel-valve")
            for action in actions:
                submit_command(fleet.gateway, action, action, wait_ms=0)
            time.sleep(8)
            states = [get_json(fleet.gateway, f"/v1/commands/{action}")["state"] for action in actions]
        kinds = [effect["kind"] for effect in fleet.physics.effects]
        require_setup(kinds == ["release", "release", "cut"], f"the physics got the effects {kinds}")
        if states != ["executed"] * 2:
            return f"the physics released and cut, and 8 s later the commands are {states}"
        return None


run_main(test_effects_are_confirmed)
