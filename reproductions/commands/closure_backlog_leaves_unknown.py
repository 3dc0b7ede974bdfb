"""Checks that a pause of the airframe under a stream of setpoints leaves none `unknown`.

Steps (one onboard host, one gateway, a separate airframe host): a client sends 40 headings a second with `ttl_ms` 1000.
The airframe's process is paused for 25 s. The stream goes on for 5 s after it resumes. No process restarts, no disk is
lost and no datagram is dropped. With `--control` the stream ends with the pause.

Promise: B2, "Any command that is lost is reported by ID". fault-model.md excepts only a command whose receipt is lost.

The steps name the failure that the script detects. Its cause and its fix are in
journal/bug-139-closure-backlog-leaves-unknown.md.
"""

import collections
import os
import signal
import time

from deployment import Deployment, get_json, repeat_in_background, submit_command
from ground_core_support import IS_CONTROL, enter_isolated_environment

from fleet import Json, run_main


def list_commands(gateway: str) -> list[Json]:
    commands, cursor = [], ""
    while True:
        page = get_json(gateway, f"/v1/commands?limit=500{cursor}")
        commands += page["commands"]
        if page["next"] is None:
            return commands
        cursor = f"&before={page['next']}"


def test_outcomes_after_pause(binary: str) -> str | None:
    enter_isolated_environment()
    with Deployment(binary, gateway_count=1, has_external_physics=True) as fleet:
        fleet.start_hosts()
        fleet.wait_for_steady_state()
        gateway, pid = fleet.gateway_hosts[0], fleet.get_pid(fleet.airframe_hosts[0], "airframe")
        with repeat_in_background(
            lambda index: submit_command(gateway, f"turn-{index}", wait_ms=0, value=index % 360, ttl_ms=1000), 0.022
        ):
            time.sleep(1)
            os.kill(pid, signal.SIGSTOP)
            time.sleep(25)
            if not IS_CONTROL:
                os.kill(pid, signal.SIGCONT)
                time.sleep(5)
        os.kill(pid, signal.SIGCONT)
        time.sleep(25)
        commands = list_commands(gateway)
        print(dict(collections.Counter(command["state"] for command in commands)))
        if unknown := [command for command in commands if command["state"] == "unknown"]:
            return f"{len(unknown)} of {len(commands)} setpoints are 'unknown' after 25 s: {unknown[0]['reason']!r}"
    return None


run_main(test_outcomes_after_pause)
