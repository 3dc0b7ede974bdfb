"""Checks that setpoints go on reaching the surface while the airframe's disk fails.

Steps, with six onboard machines, an airframe host, three lanes and three replicas:
1. Each fsync of the airframe's process fails with EIO (strace). Every process runs and is connected.
2. An operator submits set-heading 1 to 70, ten a second, and then set-heading 200.
3. 4 s later the surface must fly heading 200. The status is printed.
With --control the disk is healthy.

Promises: B2 (exactly once unless both controllers are down), and docs/airframe.md: "No output or effect waits for
a disk". 829db40 flies every one of these setpoints, but leaves the oldest `unknown` for good.

The steps name the failure that the script detects. Its cause and its fix are in
journal/bug-191-failing-disk-blocks-setpoints.md.
"""

import os
import subprocess
import sys
import time

from deployment import require_program, require_setup
from fault_injection import enter_private_namespaces
from routed_fleet import RoutedFleet

from fleet import run_main, wait_until

LAST_HEADING_DEG = 200


def test_setpoints_need_no_disk(binary: str) -> str | None:
    enter_private_namespaces()
    require_program("strace")
    with RoutedFleet(binary) as fleet:
        fleet.start_hosts()
        fleet.wait_until_healthy()
        gateway, pid = fleet.gateway_hosts[0], fleet.list_children(fleet.airframe_hosts[0])[0, "airframe"]
        injection = [] if "--control" in sys.argv else ["-e", "inject=fsync,fdatasync:error=EIO"]
        tracer = subprocess.Popen(
            ["strace", "-f", "-qq", "-o", os.devnull, "-e", "trace=fsync,fdatasync", *injection, "-p", str(pid)]
        )
        try:
            time.sleep(0.5)
            require_setup(tracer.poll() is None, f"strace could not attach to pid {pid}")
            for heading_deg in [*range(1, 71), LAST_HEADING_DEG]:
                status, reply = fleet.post_command(
                    gateway,
                    f"heading-{heading_deg}",
                    "set-heading",
                    wait_ms=0,
                    value=heading_deg,
                    is_new_id=True,
                    ttl_ms=3000,
                )
                require_setup(status == 200, f"the submission got {status} {reply}")
                time.sleep(0.1)

            def get_status() -> dict:
                return fleet.get_json(gateway, "/v1/aircraft/0")

            if wait_until(lambda: get_status()["setpoints"]["heading_deg"] == LAST_HEADING_DEG, 4, 0.1):
                return None
            status, command = get_status(), fleet.get_json(gateway, f"/v1/commands/heading-{LAST_HEADING_DEG}")
            return (
                f"the surface flies heading {status['setpoints']['heading_deg']}; expected {LAST_HEADING_DEG}. "
                f"alert is {status['alert']!r}, accepts_commands is {status['accepts_commands']}, "
                f"and the last command is {command['state']!r}: {command['reason']}"
            )
        finally:
            tracer.kill()


run_main(test_setpoints_need_no_disk)
