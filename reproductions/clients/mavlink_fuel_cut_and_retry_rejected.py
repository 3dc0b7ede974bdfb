"""A re-armed fuel cut and its retry both get TEMPORARILY_REJECTED.

Steps, with three replicas and a program that runs once for each command, and retransmits to the next replica: it cuts
the fuel and re-arms. The link loses the first frame of its next cut, and replica 1 rejects the retransmission. It loses
two frames of the retry, or with --control one. --signed signs the frames.

Promise: mavlink.md, the retry of a fuel cut succeeds at once. See journal/bug-520-mavlink-fuel-cut-retry-rejected.md.
"""

import sys
import time

from deployment import require_setup
from operator_clients import IS_CONTROL, MAV, MavlinkClient, isolate_process, start_fleet, wait_for_commands

from fleet import run_main

IS_SIGNED = "--signed" in sys.argv


def test_retry(binary: str) -> str | None:
    isolate_process()
    with start_fleet(binary, is_signed=IS_SIGNED) as fleet:
        wait_for_commands(fleet)
        results = []
        for call in [(MAV.MAV_CMD_USER_1, 1), (MAV.MAV_CMD_USER_2, 3, 2)]:
            result = MavlinkClient(fleet.gateway_hosts[0], is_signed=IS_SIGNED).call_command(*call)
            require_setup(result == "ACCEPTED", f"the call {call} got {result}")
        for replica_index, confirmation in [(1, 1), (1, 1) if IS_CONTROL else (2, 2)]:
            time.sleep(0.5)
            client = MavlinkClient(fleet.gateway_hosts[replica_index], is_signed=IS_SIGNED)
            client.link.mav.seq = confirmation
            results.append(client.call_command(MAV.MAV_CMD_USER_1, 1, confirmation=confirmation))
        print(results)
        return f"the fuel cut and its retry got {results}" if "ACCEPTED" not in results else None


run_main(test_retry)
