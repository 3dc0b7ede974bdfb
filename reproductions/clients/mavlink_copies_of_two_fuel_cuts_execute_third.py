"""A slow link's copies of two executed fuel cuts cut the fuel a third time.

Steps, with three replicas and an unsigned program that runs once for each command:
1. It sends a fuel cut, a re-arm, a fuel cut, an engine restart and a re-arm. Replica 0 accepts all five.
2. Each frame also goes to replica 1, once and in order, but arrives there after the second re-arm, within 5 s.
With --retried it omits the first re-arm, so the second cut is a retry, and one execution is expected.
With --control the link to replica 1 has no delay.

Promise: MAV-1. See journal/bug-402-mavlink-stale-frame-equals-new-request.md.
"""

import sys
import time

from deployment import get_json, require_setup
from operator_clients import IS_CONTROL, MAV, MavlinkClient, isolate_process, start_fleet, wait_for_commands

from fleet import run_main

MAX_LINK_DELAY_S = 4.5
IS_RETRIED = "--retried" in sys.argv


def test_copies_execute_nothing(binary: str) -> str | None:
    isolate_process()
    with start_fleet(binary) as fleet:
        wait_for_commands(fleet)
        fast_host, slow_host, _ = fleet.gateway_hosts
        delayed_frames, start_s = [], time.monotonic()
        cut, restart = (MAV.MAV_CMD_USER_1, 1), (MAV.MAV_CMD_DO_ENGINE_CONTROL, 1)
        rearms = [(MAV.MAV_CMD_USER_2, 3, number) for number in ([2] if IS_RETRIED else [2, 3])]
        for call in [cut, *rearms[:-1], cut, restart, rearms[-1]]:
            client = MavlinkClient(fast_host)
            frame = client.send_command(*call)
            result = client.receive_result(3)
            require_setup(result == "ACCEPTED", f"the call {call} got {result}")
            client.select_host(slow_host)
            if IS_CONTROL:
                client.link.write(frame)
                time.sleep(0.1)
            else:
                delayed_frames.append((client, frame))
        for client, frame in delayed_frames:
            time.sleep(0.2)
            client.link.write(frame)
        delay_s = time.monotonic() - start_s
        require_setup(delay_s < MAX_LINK_DELAY_S, f"the steps took {delay_s:.1f} s; expected under {MAX_LINK_DELAY_S}")
        time.sleep(2)
        rows = get_json(fast_host, "/v1/commands")["commands"]
        actions = [row["action"] for row in reversed(rows) if row["state"] == "executed"]
        summary = f"two fuel cuts were sent, and these executed: {actions}"
        print(summary)
        return f"MAV-1 broken: {summary}" if actions.count("cut-fuel-valve") > len(rearms) else None


run_main(test_copies_execute_nothing)
