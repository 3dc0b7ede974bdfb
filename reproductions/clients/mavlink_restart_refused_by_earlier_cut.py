"""A MAVLink engine restart gets FAILED because of a fuel cut that reached the gateway before it.

Steps: the only gateway pauses for 1.5 s. An HTTP fuel cut without `issued_at_ms` arrives, and 1 s later a MAVLink
engine restart. With --control the gateway does not pause.

Promise: mavlink.md, a restart gets `FAILED` for a "later fuel cut".
"""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from deployment import require_executed, submit_command
from operator_clients import IS_CONTROL, MAV, MavlinkClient, isolate_process, start_fleet, wait_for_commands

from fleet import run_main


def test_restart_after_cut(binary: str) -> str | None:
    isolate_process()
    with start_fleet(binary, gateway_count=1) as fleet, ThreadPoolExecutor(1) as executor:
        wait_for_commands(fleet)
        host = fleet.gateway_hosts[0]
        client, pid = MavlinkClient(host), fleet.get_pid(host, "gateway")
        if not IS_CONTROL:
            os.kill(pid, signal.SIGSTOP)
        cut = executor.submit(submit_command, host, "cut", "cut-fuel-valve")
        time.sleep(1)
        client.send_command(MAV.MAV_CMD_DO_ENGINE_CONTROL, 1)
        time.sleep(0.5)
        os.kill(pid, signal.SIGCONT)
        result = client.receive_result(5)
        require_executed(cut.result())
        return None if result == "ACCEPTED" else f"the later restart got {result}: {client.texts}"


run_main(test_restart_after_cut)
