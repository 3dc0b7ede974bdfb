"""Bug 305 remains if each command is a program run: a fuel cut gets TEMPORARILY_REJECTED, executes, and gets ACCEPTED.

Steps: as in mavlink_fuel_cut_rejected_but_executed, but each command has a new socket and sequence number 0.
With --control link 0 is always the fastest.

Promise: MAV-2, a command gets one final COMMAND_ACK.

This is fixed: see journal/bug-381-mavlink-next-run-fuel-cut-rejected-but-executed.md.
"""

import time

from deployment import get_json, require_setup
from operator_clients import IS_CONTROL, MAV, MavlinkClient, isolate_process, start_fleet, wait_for_commands

from fleet import run_main


def run_program(hosts: list[str], fastest_index: int, command: int, *parameters: float) -> list[str]:
    client = MavlinkClient(hosts[fastest_index])
    frame = client.send_command(command, *parameters)
    time.sleep(0.03)
    for host in hosts:
        if host != hosts[fastest_index]:
            client.select_host(host)
            client.link.write(frame)
    return list(iter(lambda: client.receive_result(0.6), None))


def test_fuel_cut(binary: str) -> str | None:
    isolate_process()
    with start_fleet(binary) as fleet:
        wait_for_commands(fleet)
        hosts = fleet.gateway_hosts
        calls = [(MAV.MAV_CMD_USER_1, 1), (MAV.MAV_CMD_DO_ENGINE_CONTROL, 1), (MAV.MAV_CMD_USER_2, 3, 2)]
        results = [run_program(hosts, 0, *call) for call in calls]
        require_setup(results == [["ACCEPTED"]] * 3, f"the first three commands got {results}")
        results = run_program(hosts, 0 if IS_CONTROL else 1, *calls[0])
        states = {row["id"]: row["state"] for row in get_json(hosts[0], "/v1/commands")["commands"]}
        state = states.get("mavlink-0-cut-fuel-valve-2")
        summary = f"the second fuel cut got {results}, and its state is {state}"
        print(summary)
        is_consistent = len(results) == 1 and (results == ["ACCEPTED"]) == (state == "executed")
        return None if is_consistent else f"MAV-2 broken: {summary}"


run_main(test_fuel_cut)
