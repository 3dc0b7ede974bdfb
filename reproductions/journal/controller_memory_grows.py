"""Checks that a controller's memory does not grow with each non-repeatable command.

Steps: 500 engine restarts execute, and then 2,000 more. The anonymous memory of a controller is read before and after
those. With `--control` the later ones are left out.

Promise: docs/protocol.md, a controller has only its newest records in memory.

The steps name the failure that the script detects. Its cause and its fix are in journal/bug-113-memory-growth.md.
"""

import re
from pathlib import Path

from deployment import Deployment, require_executed, submit_command
from ground_core_support import IS_CONTROL, enter_isolated_environment

from fleet import run_main

WARM_UP_COUNT, COMMAND_COUNT = 500, 2000
MAX_GROWTH_KIB = 200


def read_memory_kib(pid: int) -> int:
    return int(re.findall(r"RssAnon:\s*(\d+)", Path(f"/proc/{pid}/status").read_text())[0])


def test_memory(binary: str) -> str | None:
    enter_isolated_environment()
    with Deployment(binary, gateway_count=1) as fleet:
        fleet.start_hosts()
        fleet.wait_for_flight()
        host, pid = fleet.gateway_hosts[0], fleet.get_pid(fleet.onboard_hosts[0], "controller:0")
        for index in range(WARM_UP_COUNT):
            require_executed(submit_command(host, f"restart-{index}", "restart-engine"))
        initial_kib = read_memory_kib(pid)
        for index in range(WARM_UP_COUNT, WARM_UP_COUNT + (0 if IS_CONTROL else COMMAND_COUNT)):
            require_executed(submit_command(host, f"restart-{index}", "restart-engine"))
        if (growth_kib := read_memory_kib(pid) - initial_kib) > MAX_GROWTH_KIB:
            return f"{COMMAND_COUNT} commands added {growth_kib} KiB to a controller; expected at most {MAX_GROWTH_KIB}"
    return None


run_main(test_memory)
