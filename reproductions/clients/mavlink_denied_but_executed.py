"""A fuel cut that follows its re-arm without a wait executes, but the only acknowledgement of that MAV_CMD is DENIED.

Steps: cut the fuel, and restart the engine. Pause the gateway for 0.3 s. In that time the client sends the fuel cut,
its re-arm, and the fuel cut again. With --control it waits for each acknowledgement, and nothing is paused.

Promise: MAV-2, a command gets one final COMMAND_ACK, and DENIED means that nothing was submitted.

This is fixed: see journal/bug-186-mavlink-denied-but-executed.md.
"""

import os
import signal
import time

from deployment import get_json, require_setup
from operator_clients import IS_CONTROL, MAV, MavlinkClient, isolate_process, start_fleet, wait_for_commands

from fleet import run_main


def test_acknowledgements(binary: str) -> str | None:
    isolate_process()
    with start_fleet(binary, gateway_count=1) as fleet:
        wait_for_commands(fleet)
        host, cut = fleet.gateway_hosts[0], (MAV.MAV_CMD_USER_1, 1)
        client = MavlinkClient(host)
        results = [client.call_command(*call) for call in (cut, (MAV.MAV_CMD_DO_ENGINE_CONTROL, 1))]
        require_setup(results == ["ACCEPTED"] * 2, f"the first commands got {results}")
        calls, pid = (cut, (MAV.MAV_CMD_USER_2, 3, 2), cut), fleet.get_pid(host, "gateway")
        if IS_CONTROL:
            results = [client.call_command(*call) for call in calls]
        else:
            os.kill(pid, signal.SIGSTOP)
            for call in calls:
                client.send_command(*call)
                time.sleep(0.1)
            os.kill(pid, signal.SIGCONT)
            results = list(iter(lambda: client.receive_result(16), None))
        state = get_json(host, "/v1/commands/mavlink-0-cut-fuel-valve-2").get("state")
        print(f"results: {results} {client.texts[2:]}; the second cut is {state}")
        if state == "executed" and len(results) != 3:
            return f"MAV-2 broken: three commands got {results}, and the second fuel cut executed without a reply"
    return None


run_main(test_acknowledgements)
