"""An engine restart that waited in a replica undoes a later fuel cut that got ACCEPTED.

Steps, with three replicas: client 255 cuts the fuel. A follower pauses, and the client sends it an engine restart.
Without a reply after 2 s, it cuts again at the leader, and gets ACCEPTED. The follower resumes.
With --control the client re-arms before the second cut.

Promises: MAV-2, "`ACCEPTED` means executed"; CHANGELOG.md, "A MAVLink engine restart that waited in a replica undoes no
later fuel cut".
"""

import os
import signal
import time

from deployment import get_json, require_setup
from operator_clients import IS_CONTROL, MAV, MavlinkClient, isolate_process, start_fleet, wait_for_commands

from fleet import run_main


def test_repeated_cut(binary: str) -> str | None:
    isolate_process()
    with start_fleet(binary, has_external_physics=True) as fleet:
        wait_for_commands(fleet)
        leader, (follower, _) = fleet.get_replica_roles()
        client, pid = MavlinkClient(leader), fleet.get_pid(follower, "gateway")
        require_setup(client.call_command(MAV.MAV_CMD_USER_1, 1) == "ACCEPTED", "the first cut failed")
        time.sleep(6)
        os.kill(pid, signal.SIGSTOP)
        client.select_host(follower)
        result = client.call_command(MAV.MAV_CMD_DO_ENGINE_CONTROL, 1, timeout_s=2)
        require_setup(result is None, f"the paused follower replied {result}")
        client.select_host(leader)
        if IS_CONTROL:
            require_setup(client.call_command(MAV.MAV_CMD_USER_2, 3, 2) == "ACCEPTED", "the re-arm failed")
        result = client.call_command(MAV.MAV_CMD_USER_1, 1)
        os.kill(pid, signal.SIGCONT)
        time.sleep(3)
        states = [(command["id"], command["state"]) for command in get_json(leader, "/v1/commands")["commands"]]
        print(result, client.texts, states)
        if result == "ACCEPTED" and not fleet.physics.get_latest()["is_fuel_cut"]:
            return "the client's last request was a fuel cut with the result ACCEPTED, and is_fuel_cut is false"
    return None


run_main(test_repeated_cut)
