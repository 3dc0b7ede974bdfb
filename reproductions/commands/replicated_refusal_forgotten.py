"""Checks that three replicas show no refusal that the loss of their disks would take back.

Steps: the ground link is down. A release is submitted and cancelled, and its state becomes `refused`. All three
replicas restart on empty disks, and the link returns. The client repeats the same ID and body. With `--control` the
link returns for 3 s before the disks are lost.

Promise: API-2, "`refused` ... is final ... and never executes".

The steps name the failure that the script detects. Its cause and its fix are in journal/bug-030-refusal-forgotten.md.
"""

import time

from deployment import Deployment, require_setup, retry_request, send_request, submit_command
from ground_core_support import (
    IS_CONTROL,
    drop_matching_packets,
    enter_isolated_environment,
    erase_directory,
    get_command,
)

from fleet import run_main


def test_refusal(binary: str) -> str | None:
    enter_isolated_environment()
    with Deployment(binary, has_external_physics=True) as fleet:
        fleet.start_hosts()
        fleet.wait_for_steady_state()
        host, onboard_host, ground_hosts = (
            fleet.gateway_hosts[0],
            fleet.onboard_hosts[0],
            f"{{ {', '.join(fleet.gateway_hosts)} }}",
        )
        with drop_matching_packets(
            f"ip saddr {onboard_host} ip daddr {ground_hosts}", f"ip saddr {ground_hosts} ip daddr {onboard_host}"
        ):
            time.sleep(3.5)
            submit_command(host, "drop", "release-cargo", wait_ms=0)
            send_request(host, "DELETE", "/v1/commands/drop")
            state = get_command(host, "drop", 1000).get("state")
            if state != "refused":
                return None
            if not IS_CONTROL:
                fleet.stop_hosts(*fleet.gateway_hosts)
        if IS_CONTROL:
            time.sleep(3)
            fleet.stop_hosts(*fleet.gateway_hosts)
        for gateway_host in fleet.gateway_hosts:
            erase_directory(fleet.get_gateway_directory(gateway_host))
        fleet.start_hosts(*fleet.gateway_hosts)
        reply = retry_request(
            host, "POST", "/v1/aircraft/0/commands?wait_ms=10000", {"id": "drop", "action": "release-cargo"}
        )
        require_setup(reply, "the retry got no status 200")
        if fleet.physics.count_releases():
            return (
                f"the cancelled and refused release has the state {reply.get('state')!r} after a retry, and the "
                "physics got it"
            )
    return None


run_main(test_refusal)
