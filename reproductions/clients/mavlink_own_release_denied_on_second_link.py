"""A MAVLink client whose links have different source IP addresses gets DENIED for its own release, which executes.

Steps, with three replicas: one client (one system ID, component ID and sequence counter) has a socket for each of two
replicas. The sockets have different source addresses, as with two network interfaces. It sends DO_GRIPPER to the
leader, which is killed once it is stored. After 0.5 s it retransmits to a follower with `confirmation` 1.
--lost-ack: no replica is killed, and the first link loses the acknowledgement. --signed signs all frames.
With --control both sockets have the same source address.

Promises: MAV-1 (a repeat gets the first result; DENIED is for another client); docs/mavlink.md, DENIED means "Nothing
was submitted", and a client may "retransmit to another" replica.

The cause and the fix are in journal/bug-516-mavlink-own-release-denied.md.
"""

import os
import signal
import sys
import time

from deployment import get_json, require_setup
from operator_clients import IS_CONTROL, MAV, MavlinkClient, isolate_process, start_fleet

from fleet import run_main, wait_until


def test_second_link(binary: str) -> str | None:
    isolate_process()
    is_signed = "--signed" in sys.argv
    with start_fleet(binary, is_signed=is_signed, has_external_physics=True) as fleet:
        leader, followers = fleet.get_replica_roles()
        first_link, second_link = (MavlinkClient(host, is_signed=is_signed) for host in (leader, followers[0]))
        first_link.link.port.bind(("127.50.0.1", 0))
        second_link.link.port.bind(("127.50.0.1" if IS_CONTROL else "127.51.0.1", 0))
        pid = fleet.get_pid(leader, "gateway")
        first_link.send_command(MAV.MAV_CMD_DO_GRIPPER, 1, 0)
        if "--lost-ack" in sys.argv:
            time.sleep(0.5)
        else:
            is_stored = wait_until(lambda: get_json(leader, "/v1/commands")["commands"], 2, 0.001)
            require_setup(is_stored, "the release was not stored within 2 s")
            os.kill(pid, signal.SIGKILL)
            require_setup(first_link.receive_result(0.5) is None, "the acknowledgement preceded the kill")
        second_link.link.mav.seq = first_link.link.mav.seq
        second_link.link.mav.signing.timestamp = first_link.link.mav.signing.timestamp
        result = second_link.call_command(MAV.MAV_CMD_DO_GRIPPER, 1, 0, confirmation=1)
        time.sleep(0.5)
        release_count = fleet.physics.count_releases()
        print(result, second_link.texts)
        require_setup(result and release_count == 1, f"result is {result}, release_count is {release_count}")
        if result != "ACCEPTED":
            return f"the only acknowledgement of the client's only release is {result}; release_count is 1"
    return None


run_main(test_second_link)
