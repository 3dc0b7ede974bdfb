"""A MAVLink engine restart that waits in a paused replica's socket executes after a later, ACCEPTED fuel cut.

Steps, with three replicas: pause a follower (--leader: the leader). One client sends DO_ENGINE_CONTROL to it. After a
timeout of 1 s, the client sends a fuel cut to another replica and gets ACCEPTED. The paused replica resumes, and
submits the restart, although the kernel's arrival time precedes the fuel cut. With --signed, a second client sends
the fuel cut, since one client's signature timestamps would order its requests. With --control no replica pauses.

Promise: docs/mavlink.md, "Commands are submitted in the order of their arrival".

The cause and the fix are in journal/bug-515-mavlink-paused-restart-undoes-fuel-cut.md.
"""

import os
import signal
import sys
import time

from deployment import get_json, require_setup
from operator_clients import IS_CONTROL, MAV, MavlinkClient, isolate_process, start_fleet

from fleet import run_main


def test_restart_order(binary: str) -> str | None:
    isolate_process()
    is_signed = "--signed" in sys.argv
    with start_fleet(binary, is_signed=is_signed, has_external_physics=True) as fleet:
        leader, followers = fleet.get_replica_roles()
        first_host, second_host = leader if "--leader" in sys.argv else followers[0], followers[1]
        client, pid = MavlinkClient(first_host, is_signed=is_signed), fleet.get_pid(first_host, "gateway")
        result = client.call_command(MAV.MAV_CMD_CONDITION_YAW, 100)
        require_setup(result == "ACCEPTED", f"expected ACCEPTED for the heading, got {result}")
        if not IS_CONTROL:
            os.kill(pid, signal.SIGSTOP)
            time.sleep(0.05)
        print("restart:", client.call_command(MAV.MAV_CMD_DO_ENGINE_CONTROL, 1, timeout_s=1))
        client.select_host(second_host)
        if is_signed:
            client = MavlinkClient(second_host, source_system=200, is_signed=True)
        result = client.call_command(MAV.MAV_CMD_USER_1, 1)
        require_setup(result == "ACCEPTED", f"expected ACCEPTED for the fuel cut, got {result}")
        time.sleep(0.5)
        require_setup(fleet.physics.get_latest()["is_fuel_cut"], "is_fuel_cut is false directly after the fuel cut")
        os.kill(pid, signal.SIGCONT)
        time.sleep(3)
        commands = get_json(second_host, "/v1/commands")["commands"][::-1]
        executed_actions = [command["action"] for command in commands if command["state"] == "executed"]
        if not fleet.physics.get_latest()["is_fuel_cut"]:
            return f"the last request was the fuel cut, but is_fuel_cut is false; executed: {executed_actions}"
    return None


run_main(test_restart_order)
