"""After a replica's restart, every retry of a fuel cut gets TEMPORARILY_REJECTED, although all replicas are healthy.

Each run of an unsigned program has a new socket, sends to replica 0, and after 1 s retransmits to the next replica
with `confirmation` + 1. Steps: replica 0 is killed. System 255 cuts the fuel. System 254 restarts the engine and
re-arms the cut. 6 s later system 255 cuts again, and retries 1 s after each rejection. Replica 0 restarts after the
first rejection. With --control the retries start 6 s after that rejection. With --setpoint system 255 sets 3100, 3200
and 3100 m. With --long the retries continue for 90 s instead of 25 s. With --no-restart replica 0 stays down (bug 401).

Promise: mavlink.md: the retry of a rejected request succeeds within 5 s, and that of a fuel cut at once. FLT-2.

This is fixed: see journal/bug-380-mavlink-fuel-cut-retry-never-succeeds.md.
"""

import sys
import time

from deployment import get_json, require_setup
from operator_clients import IS_CONTROL, MAV, MavlinkClient, isolate_process, start_fleet, wait_for_commands

from fleet import run_main

RETRY_DURATION_S = 90 if "--long" in sys.argv else 25
if "--setpoint" in sys.argv:
    REPEATED_CALL, OTHER_CALLS = (
        (255, MAV.MAV_CMD_DO_CHANGE_ALTITUDE, 3100),
        [(255, MAV.MAV_CMD_DO_CHANGE_ALTITUDE, 3200)],
    )
else:
    REPEATED_CALL = (255, MAV.MAV_CMD_USER_1, 1)
    OTHER_CALLS = [(254, MAV.MAV_CMD_DO_ENGINE_CONTROL, 1), (254, MAV.MAV_CMD_USER_2, 3, 2)]


def run_program(hosts: list[str], source_system: int, command: int, *parameters: float) -> str | None:
    client = MavlinkClient(hosts[0], source_system=source_system)
    for confirmation in range(6):
        client.select_host(hosts[confirmation % len(hosts)])
        if result := client.call_command(command, *parameters, confirmation=confirmation, timeout_s=1):
            return result
    return None


def test_retry(binary: str) -> str | None:
    isolate_process()
    with start_fleet(binary) as fleet:
        wait_for_commands(fleet)
        hosts = fleet.gateway_hosts
        fleet.stop_hosts(hosts[0])
        time.sleep(3)
        results = [run_program(hosts, *call) for call in [REPEATED_CALL, *OTHER_CALLS]]
        require_setup(set(results) == {"ACCEPTED"}, f"the initial commands got {results}")
        time.sleep(6)
        results = [run_program(hosts, *REPEATED_CALL)]
        require_setup(results == ["TEMPORARILY_REJECTED"], f"the retransmission got {results}")
        if "--no-restart" not in sys.argv:
            fleet.start_hosts(hosts[0])
        start_time = time.monotonic()
        time.sleep(5 if IS_CONTROL else 0)
        while results[-1] != "ACCEPTED" and time.monotonic() < start_time + RETRY_DURATION_S:
            time.sleep(1)
            results.append(run_program(hosts, *REPEATED_CALL))
        duration_s = time.monotonic() - start_time
        probe_host = hosts[1 if "--no-restart" in sys.argv else 0]
        probe_result = MavlinkClient(probe_host, source_system=200).call_command(MAV.MAV_CMD_CONDITION_YAW, 90)
        require_setup(probe_result == "ACCEPTED", f"a heading at {probe_host} got {probe_result}; expected ACCEPTED")
        stored = [row.get("value") or row["id"] for row in reversed(get_json(hosts[1], "/v1/commands")["commands"])]
        summary = f"retry {len(results) - 1} got {results[-1]} after {duration_s:.0f} s; stored: {stored}"
        print(summary)
        return None if results[-1] == "ACCEPTED" else f"no retry succeeded: {summary}"


run_main(test_retry)
