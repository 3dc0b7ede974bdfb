"""With no fault, a fuel cut that is sent to all replicas gets TEMPORARILY_REJECTED, executes, and gets ACCEPTED too.

Steps: an unsigned pymavlink client sends each frame to three replicas, with one sequence counter. One link is 30 ms
faster than the others. It cuts the fuel (link 0 is fastest), restarts the engine, re-arms the cut (link 1), and cuts
again (link 2). With --control link 0 is always the fastest.

Promise: MAV-2, a command gets one final COMMAND_ACK. mavlink.md: the frames become one command, and one replica
acknowledges it.

This is fixed: see journal/bug-305-fuel-cut-rejected-but-executed.md.
"""

import time

from deployment import get_json, require_setup
from operator_clients import IS_CONTROL, MAV, MavlinkClient, isolate_process, start_fleet, wait_for_commands

from fleet import run_main


def test_fuel_cut(binary: str) -> str | None:
    isolate_process()
    with start_fleet(binary) as fleet:
        wait_for_commands(fleet)
        hosts = fleet.gateway_hosts
        client = MavlinkClient(hosts[0])

        def call_on_all_links(fastest_index: int, command: int, *parameters: float) -> list[str]:
            fastest_host = hosts[0 if IS_CONTROL else fastest_index]
            client.select_host(fastest_host)
            frame = client.send_command(command, *parameters)
            time.sleep(0.03)
            for host in hosts:
                if host != fastest_host:
                    client.select_host(host)
                    client.link.write(frame)
            return list(iter(lambda: client.receive_result(0.4), None))

        results = [
            call_on_all_links(0, MAV.MAV_CMD_USER_1, 1),
            call_on_all_links(0, MAV.MAV_CMD_DO_ENGINE_CONTROL, 1),
            call_on_all_links(1, MAV.MAV_CMD_USER_2, 3, 2),
        ]
        require_setup(results == [["ACCEPTED"]] * 3, f"the first three commands got {results}")
        results = call_on_all_links(2, MAV.MAV_CMD_USER_1, 1)
        states = {row["id"]: row["state"] for row in get_json(hosts[0], "/v1/commands")["commands"]}
        state = states.get("mavlink-0-cut-fuel-valve-2")
        summary = f"the second fuel cut got {results}, and its state is {state}"
        print(summary)
        is_consistent = len(results) == 1 and (results == ["ACCEPTED"]) == (state == "executed")
        return None if is_consistent else f"MAV-2 broken: {summary}"


run_main(test_fuel_cut)
