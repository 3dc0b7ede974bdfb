"""A signed client's request at a second replica gets no acknowledgement, and its fuel cut needs a third attempt.

Steps, with three replicas: a signed client has one pymavlink connection to each of two, with a heartbeat on each. It
cuts the fuel at replica 0. Another client re-arms. The first client cuts at replica 1, until it gets ACCEPTED.
With --control the second connection has sent one more heartbeat, so that the sequence numbers differ.

Promise: mavlink.md, a retry "of a fuel cut [succeeds] at once, if its first frame arrives"; MAV-2.
"""

import time

from deployment import require_setup
from operator_clients import IS_CONTROL, MAV, MavlinkClient, isolate_process, start_fleet, wait_for_commands

from fleet import run_main

SIGNING_EPOCH_S = 1420070400


def call_signed(client: MavlinkClient, command: int, *parameters: float) -> str | None:
    client.link.mav.signing.timestamp = int((time.time() - SIGNING_EPOCH_S) * 1e5)
    return client.call_command(command, *parameters, timeout_s=1)


def test_signed_retry(binary: str) -> str | None:
    isolate_process()
    with start_fleet(binary, is_signed=True) as fleet:
        wait_for_commands(fleet)
        first, second = (MavlinkClient(host, is_signed=True) for host in fleet.gateway_hosts[:2])
        for client in [first, second] + [second] * IS_CONTROL:
            client.link.mav.heartbeat_send(MAV.MAV_TYPE_GCS, MAV.MAV_AUTOPILOT_INVALID, 0, 0, 0)
        time.sleep(1)
        require_setup(call_signed(first, MAV.MAV_CMD_USER_1, 1) == "ACCEPTED", "the first cut failed")
        other = MavlinkClient(fleet.gateway_hosts[0], source_system=200, is_signed=True)
        require_setup(call_signed(other, MAV.MAV_CMD_USER_2, 3, 2) == "ACCEPTED", "the re-arm failed")
        results = []
        while "ACCEPTED" not in results and len(results) < 5:
            time.sleep(0.6)
            results.append(call_signed(second, MAV.MAV_CMD_USER_1, 1))
        print(results, second.texts)
        return f"the fuel cut and its retries got {results}" if len(results) > 2 else None


run_main(test_signed_retry)
