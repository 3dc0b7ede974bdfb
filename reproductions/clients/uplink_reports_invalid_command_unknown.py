"""While the first replica's disk is full, `gerrow uplink` repeats a command that gets 400 or 409 for 15 s, and then
exits with 3: "It may have executed".

Steps: fill the disk of the first URL's replica. Send an altitude outside the envelope, and a used ID with another
value. With --control the disk has space.

Promise: CLI-1 (exit code 2 for a command that is not accepted; docs/gateway.md: "400 and 409 give exit code 2").

Cause: that replica answers `GET /v1/gateway` with 200 and the submission with 503. `follow_command` in
src/commands/client.rs then sets `may_be_accepted`, and no longer takes any reply as a rejection.
"""

import time

from deployment import Deployment, read_metric, require_executed, require_setup, submit_command
from fault_injection import fill_filesystem, mount_tmpfs
from operator_clients import IS_CONTROL, isolate_process

from fleet import HTTP_PORT, run_main


def test_rejected_commands(binary: str) -> str | None:
    isolate_process()
    with Deployment(binary) as fleet:
        first_host, second_host, _ = fleet.gateway_hosts
        mount_tmpfs(fleet, fleet.get_gateway_directory(first_host), 40)
        fleet.start_hosts()
        fleet.wait_for_flight()
        fleet.wait_for_steady_state()
        require_executed(submit_command(second_host, "used"))
        if not IS_CONTROL:
            fill_filesystem(fleet.get_gateway_directory(first_host))
            for index in range(40):
                submit_command(second_host, f"filler-{index}")
            time.sleep(5)
            require_setup(read_metric(first_host, "journal_failing"), "journal_failing is not 1 on the first replica")
        failures = []
        for arguments in (["set-altitude", "99999"], ["set-heading", "100", "--id", "used"]):
            start_time = time.monotonic()
            result = fleet.run_gerrow("uplink", "0", *arguments, "--gateway", f"http://{first_host}:{HTTP_PORT}")
            print(result.stdout, result.stderr)
            if result.returncode != 2:
                failures.append(f"{arguments[0]}: {result.returncode} after {time.monotonic() - start_time:.0f} s")
        return f"expected exit code 2, got {failures}" if failures else None


run_main(test_rejected_commands)
