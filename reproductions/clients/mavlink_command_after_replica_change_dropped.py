"""With no fault, a new command gets no reply and never executes if its sender's previous one went to another replica.

Steps: an unsigned pymavlink client with one socket sets 3100 m at replica 0, 3200 m at replica 1, and 3100 m at
replica 0, 0.5 s apart and each after the previous ACCEPTED. It retransmits the last one three times, 1 s apart, with
`confirmation` 1 to 3. With --release the commands are release, re-arm, release. With --control all go to replica 0.

Promise: MAV-2, a command gets one final COMMAND_ACK, and none only if it is `unknown`. mavlink.md: a frame whose
sequence number places it after the sender's re-arm or next request is new at once.

This is fixed: see journal/bug-306-command-after-replica-change.md.
"""

import sys
import time

from deployment import get_json, require_setup
from operator_clients import IS_CONTROL, MAV, MavlinkClient, isolate_process, start_fleet, wait_for_commands

from fleet import run_main

if "--release" in sys.argv:
    REPEATED_CALL, INTERMEDIATE_CALL = (MAV.MAV_CMD_DO_GRIPPER, 1, 0), (MAV.MAV_CMD_USER_2, 1, 2)
else:
    REPEATED_CALL, INTERMEDIATE_CALL = ((MAV.MAV_CMD_DO_CHANGE_ALTITUDE, value) for value in (3100, 3200))


def test_replica_change(binary: str) -> str | None:
    isolate_process()
    with start_fleet(binary) as fleet:
        wait_for_commands(fleet)
        hosts = fleet.gateway_hosts
        client = MavlinkClient(hosts[0])
        for host, call in (hosts[0], REPEATED_CALL), (hosts[0 if IS_CONTROL else 1], INTERMEDIATE_CALL):
            client.select_host(host)
            require_setup(client.call_command(*call) == "ACCEPTED", f"{call} was not accepted: {client.texts}")
            time.sleep(0.5)
        client.select_host(hosts[0])
        client.texts.clear()
        previous_count, result = len(get_json(hosts[0], "/v1/commands")["commands"]), None
        for confirmation in range(4):
            result = result or client.call_command(*REPEATED_CALL, confirmation=confirmation, timeout_s=1)
        result = result or client.receive_result(16)
        new_count = len(get_json(hosts[0], "/v1/commands")["commands"]) - previous_count
        summary = f"the third command got {result} and the texts {client.texts}; {new_count} commands were stored"
        print(summary)
        return None if (result, new_count) == ("ACCEPTED", 1) else f"MAV-2 broken: {summary}"


run_main(test_replica_change)
