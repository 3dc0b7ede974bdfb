"""A retransmitted release that takes a slow link to another replica releases cargo again after a re-arm.

Steps: a client has one socket for each of two replicas, and one sequence counter. It sends the release to the first,
and retransmits it with `confirmation` 1 to the second, whose link delays it by 0.5 s. It reads ACCEPTED from the first,
stops retrying, and re-arms there. It never sends a second release. With --control the link has no delay.

Promise: MAV-1, and mavlink.md: "A request never counts as the new attempt ... if its `confirmation` or sequence number
shows that it repeats an earlier one." Here `confirmation` is 1, and the sequence number precedes the re-arm's.

This is fixed: see journal/bug-182-mavlink-retransmission-after-rearm.md.
"""

import time

from deployment import require_setup
from operator_clients import IS_CONTROL, MAV, MavlinkClient, isolate_process, start_fleet, wait_for_commands

from fleet import run_main


def test_retransmission(binary: str) -> str | None:
    isolate_process()
    with start_fleet(binary, has_external_physics=True) as fleet:
        wait_for_commands(fleet)
        client, slow_link = (MavlinkClient(host) for host in fleet.gateway_hosts[:2])
        client.send_command(MAV.MAV_CMD_DO_GRIPPER, 1, 0)
        encoder = client.link.mav
        message = encoder.command_long_encode(client.target_system, 1, MAV.MAV_CMD_DO_GRIPPER, 1, 1, *[0] * 6)
        retransmission = message.pack(encoder)
        encoder.seq += 1
        if IS_CONTROL:
            slow_link.link.write(retransmission)
        result = client.receive_result(1) or slow_link.receive_result(1)
        require_setup(result == "ACCEPTED", f"the release got {result}: {client.texts}")
        result = client.call_command(MAV.MAV_CMD_USER_2, 1, 2)
        require_setup(result == "ACCEPTED", f"the re-arm got {result}: {client.texts}")
        if not IS_CONTROL:
            time.sleep(0.4)
            slow_link.link.write(retransmission)
        print(f"second link: {slow_link.receive_result(2)} {slow_link.texts}")
        if (release_count := fleet.physics.count_releases()) != 1:
            return f"MAV-1 broken: one release and its retransmission released cargo {release_count} times"
    return None


run_main(test_retransmission)
