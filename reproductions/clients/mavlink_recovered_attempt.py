"""After the loss of the journal, another client's cargo release gets ACCEPTED and releases nothing.

Steps: one MAVLink client releases cargo. The gateway restarts on an empty disk, and recovers the command from the
aircraft. Within 60 s, a client with another system ID requests a release without re-arming. With --control the disk
is kept.

Promises: MAV-1 (DENIED for another client, also after a restart) and MAV-2 (ACCEPTED means executed).

This is fixed: see journal/bug-059-mavlink-recovered-attempt.md.
"""

import shutil

from deployment import require_setup
from operator_clients import IS_CONTROL, MAV, MavlinkClient, isolate_process, start_fleet, wait_for_commands

from fleet import run_main


def test_recovered_attempt(binary: str) -> str | None:
    isolate_process()
    with start_fleet(binary, gateway_count=1, has_external_physics=True) as fleet:
        host = fleet.gateway_hosts[0]
        result = MavlinkClient(host).call_command(MAV.MAV_CMD_DO_GRIPPER, 1, 0)
        require_setup(result == "ACCEPTED", f"the first release got {result}")
        fleet.stop_hosts(host)
        if not IS_CONTROL:
            shutil.rmtree(fleet.get_gateway_directory(host))
        fleet.start_hosts(host)
        wait_for_commands(fleet)
        if MavlinkClient(host, source_system=200).call_command(MAV.MAV_CMD_DO_GRIPPER, 1, 0, timeout_s=8) == "ACCEPTED":
            return (
                "MAV-1 broken: a second client's release got ACCEPTED; release_count is "
                f"{fleet.physics.count_releases()}"
            )
    return None


run_main(test_recovered_attempt)
