"""A MAVLink engine restart that arrived before a fuel cut executes after it, and undoes it.

Steps: start three replicas. Pause both followers for 0.8 s, so that commits wait. In that time one client sends
DO_ENGINE_CONTROL to the leader, and 0.1 s later a second client sends the fuel cut. Each retransmits once a second with
an increased `confirmation` until it has an acknowledgement. With --leader only the leader is paused, and the clients
use a follower. With --signed the frames are signed. With --control nothing is paused.

Promise: B3 (uplink order), and mavlink.md: "Commands are submitted in the order of their arrival."

This is fixed: see journal/bug-180-mavlink-restart-overtakes-fuel-cut.md.
"""

import os
import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from deployment import get_json, require_setup
from operator_clients import IS_CONTROL, MAV, MavlinkClient, isolate_process, start_fleet, wait_for_commands

from fleet import run_main

IS_LEADER_PAUSED, IS_SIGNED = "--leader" in sys.argv, "--signed" in sys.argv


def call_with_retransmission(client: MavlinkClient, command: int) -> str | None:
    for confirmation in range(8):
        if result := client.call_command(command, 1, confirmation=confirmation, timeout_s=1):
            return result
    return None


def test_order(binary: str) -> str | None:
    isolate_process()
    with start_fleet(binary, is_signed=IS_SIGNED) as fleet, ThreadPoolExecutor(2) as executor:
        wait_for_commands(fleet)
        leader, followers = fleet.get_replica_roles()
        host, paused_hosts = (followers[0], [leader]) if IS_LEADER_PAUSED else (leader, followers)
        first, second = (MavlinkClient(host, 0, system_id, IS_SIGNED) for system_id in (254, 255))
        pids = [] if IS_CONTROL else [fleet.get_pid(paused, "gateway") for paused in paused_hosts]
        for pid in pids:
            os.kill(pid, signal.SIGSTOP)
        restart = executor.submit(call_with_retransmission, first, MAV.MAV_CMD_DO_ENGINE_CONTROL)
        time.sleep(0.1)
        cut = executor.submit(call_with_retransmission, second, MAV.MAV_CMD_USER_1)
        time.sleep(0.7)
        for pid in pids:
            os.kill(pid, signal.SIGCONT)
        print(f"restart: {restart.result()} {first.texts}\ncut: {cut.result()} {second.texts}")
        time.sleep(1)
        commands = get_json(host, "/v1/commands")["commands"]
        rows = [row for row in commands if row["state"] == "executed"]
        executed = sorted((row["executed_frame"], row["position"], row["action"]) for row in rows)
        print(f"executed: {executed}")
        require_setup(any(action == "cut-fuel-valve" for *_, action in executed), "the fuel cut did not execute")
        if executed[-1][2] == "restart-engine":
            return f"B3 broken: the order of arrival was restart, cut; the order of execution is {executed}"
    return None


run_main(test_order)
