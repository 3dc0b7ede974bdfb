"""Checks that a single gateway that starts on a full disk serves reads.

Steps: a release executes. The gateway's host is stopped with SIGTERM, its disk fills, and it is started again. With
`--control` the disk is not full.

Promise: DUR-5, "On a full disk a single gateway answers new commands with 503 and still serves reads."

The steps name the failure that the script detects. Its cause and its fix are in
journal/bug-021-start-on-full-disk.md.
"""

import signal

from deployment import Deployment, require_executed, send_request, submit_command
from fault_injection import fill_filesystem, mount_tmpfs
from ground_core_support import IS_CONTROL, enter_isolated_environment

from fleet import run_main, wait_until


def test_reads(binary: str) -> str | None:
    enter_isolated_environment()
    with Deployment(binary, gateway_count=1, has_external_physics=True) as fleet:
        host = fleet.gateway_hosts[0]
        disk = fleet.root / host / "data"
        mount_tmpfs(fleet, disk, 32)
        fleet.start_hosts()
        fleet.wait_for_flight()
        require_executed(submit_command(host, "drop", "release-cargo"))
        fleet.stop_hosts(host, signal_number=signal.SIGTERM)
        if not IS_CONTROL:
            fill_filesystem(disk)
        fleet.start_hosts(host)
        if not wait_until(lambda: send_request(host, "GET", "/v1/commands/drop")[0] == 200, 15, 0.1):
            print(fleet.read_log(host).splitlines()[-2])
            return f"15 s after the start, GET /v1/commands/drop gives {send_request(host, 'GET', '/v1/commands/drop')}"
    return None


run_main(test_reads)
