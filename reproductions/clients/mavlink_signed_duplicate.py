"""A signed retransmission that one replica has answered is accepted again by another, and releases cargo a second time.

Steps: start three replicas with a MAVLink signing key. A client sends DO_GRIPPER and at once a retransmission with
`confirmation` 1 to one replica, and gets ACCEPTED. A second client, with another system ID, re-arms. The bytes of the
retransmission are then delivered to another replica. With --control the bytes are those of the first transmission.

Promise: SEC-4. Frames that are replayed, at any replica, are dropped.

This is fixed: see journal/bug-056-mavlink-release-after-rearm.md.
"""

import socket
import time

from deployment import require_setup
from operator_clients import IS_CONTROL, MAV, MAVLINK_BASE_PORT, MavlinkClient, isolate_process, start_fleet

from fleet import run_main


def test_signed_duplicate(binary: str) -> str | None:
    isolate_process()
    with start_fleet(binary, is_signed=True, has_external_physics=True) as fleet:
        host, other_host, _ = fleet.gateway_hosts
        client = MavlinkClient(host, is_signed=True)
        frames = [
            client.send_command(MAV.MAV_CMD_DO_GRIPPER, 1, 0, confirmation=confirmation) for confirmation in (0, 1)
        ]
        result = client.receive_result(10)
        require_setup(result == "ACCEPTED", f"the release got {result}: {client.texts}")
        result = MavlinkClient(host, source_system=254, is_signed=True).call_command(MAV.MAV_CMD_USER_2, 1, 2)
        require_setup(result == "ACCEPTED", f"the re-arm got {result}")
        time.sleep(3)
        with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as sender:
            sender.sendto(frames[0 if IS_CONTROL else 1], (other_host, MAVLINK_BASE_PORT))
        time.sleep(2)
        if (release_count := fleet.physics.count_releases()) != 1:
            return (
                "SEC-4 broken: a replayed signed frame was accepted by another replica; release_count is "
                f"{release_count}"
            )
    return None


run_main(test_signed_duplicate)
