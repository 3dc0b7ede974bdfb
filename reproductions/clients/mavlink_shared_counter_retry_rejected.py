"""With no fault, the retries of a rejected release fail for over 5 s if its client shares a counter between aircraft.

Steps: one unsigned socket releases, re-arms, and retries the next release every 0.5 s for up to 30 s. Before each
command it sends `stride` - 1 heartbeats to another aircraft. Each value of STRIDES has its own aircraft and client.
--replicas uses three replicas. With --control the stride is 1.

Promise: mavlink.md, "Retries don't extend that time, so a retry at the same replica succeeds within 5 s".
"""

import sys
import time
from concurrent.futures import ThreadPoolExecutor

from deployment import require_setup
from operator_clients import IS_CONTROL, MAV, MavlinkClient, isolate_process, start_fleet, wait_for_commands

from fleet import run_main

STRIDES = [1] if IS_CONTROL else [30, 50, 60, 86, 100, 120, 128, 150, 200, 240, 250]
TIMEOUT_S, MAX_EXPECTED_DURATION_S = 30, 6.5


def measure_retry_duration(host: str, aircraft: int) -> float:
    def call_command(command: int, *parameters: int) -> str | None:
        port = client.link.destination_addr[1]
        client.link.destination_addr = (host, port - aircraft + len(STRIDES))
        for _ in range(STRIDES[aircraft] - 1):
            client.link.mav.heartbeat_send(MAV.MAV_TYPE_GCS, MAV.MAV_AUTOPILOT_INVALID, 0, 0, 0)
        client.link.destination_addr = (host, port)
        time.sleep(0.5)
        return client.call_command(command, *parameters, timeout_s=2)

    client, durations_s = MavlinkClient(host, aircraft), [0.0]
    require_setup(call_command(MAV.MAV_CMD_DO_GRIPPER, 1) == "ACCEPTED", "release 1 was not accepted")
    for attempt in range(2, 12):
        require_setup(call_command(MAV.MAV_CMD_USER_2, 1, attempt) == "ACCEPTED", f"re-arm {attempt} was not accepted")
        result, start_time = call_command(MAV.MAV_CMD_DO_GRIPPER, 1), time.monotonic()
        while result != "ACCEPTED" and time.monotonic() < start_time + TIMEOUT_S:
            result = call_command(MAV.MAV_CMD_DO_GRIPPER, 1)
        durations_s.append(round(time.monotonic() - start_time, 1))
        if durations_s[-1]:
            break
    return max(durations_s)


def test_retry_duration(binary: str) -> str | None:
    isolate_process()
    with start_fleet(binary, 3 if "--replicas" in sys.argv else 1, aircraft_count=len(STRIDES) + 1) as fleet:
        indexes = range(len(STRIDES))
        for aircraft in indexes:
            wait_for_commands(fleet, aircraft)
        with ThreadPoolExecutor(len(STRIDES)) as pool:
            durations_s = list(pool.map(measure_retry_duration, [fleet.gateway_hosts[0]] * len(STRIDES), indexes))
        durations_by_stride = dict(zip(STRIDES, durations_s, strict=True))
        print(f"seconds of retries by stride, with a timeout of {TIMEOUT_S} s: {durations_by_stride}")
        if max(durations_s) > MAX_EXPECTED_DURATION_S:
            return f"retries failed for {max(durations_s)} s; expected at most {MAX_EXPECTED_DURATION_S} s"
    return None


run_main(test_retry_duration)
