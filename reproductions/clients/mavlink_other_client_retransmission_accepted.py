"""A second ground station with the default IDs gets ACCEPTED for a release that executed for the first.

Steps: station 1 releases at the leader. After 20 s, station 2, with another IP address, requests a release at a
follower. Its first frame is lost, so it retransmits with `confirmation` 1. With --control no frame is lost.
With --concurrent station 2 waits only 2 s.
Promise: MAV-1 (`DENIED` for another client).
"""

import sys
import time

from deployment import require_setup
from operator_clients import IS_CONTROL, MAV, MavlinkClient, isolate_process, start_fleet

from fleet import run_main


def test_second_station(binary: str) -> str | None:
    isolate_process()
    with start_fleet(binary, has_external_physics=True) as fleet:
        leader, (follower, _) = fleet.get_replica_roles()
        first_client, second_client = MavlinkClient(leader), MavlinkClient(follower)
        first_client.link.port.bind(("127.50.0.1", 0))
        second_client.link.port.bind(("127.51.0.1", 0))
        require_setup(first_client.call_command(MAV.MAV_CMD_DO_GRIPPER, 1, 0) == "ACCEPTED", "the release failed")
        time.sleep(2 if "--concurrent" in sys.argv else 20)
        second_client.link.mav.seq = lost_count = 0 if IS_CONTROL else 1
        result = second_client.call_command(MAV.MAV_CMD_DO_GRIPPER, 1, 0, confirmation=lost_count)
        time.sleep(0.5)
        print(result, second_client.texts)
        return f"station 2 got ACCEPTED; release_count is {fleet.physics.count_releases()}" * (result == "ACCEPTED")


run_main(test_second_station)
