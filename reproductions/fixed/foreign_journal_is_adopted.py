"""The replicas import commands from the journal of another fleet, which has another secret.

Steps: Execute release-cargo with the ID drop-1 in one fleet. In a second fleet, replace a follower's data directory
with the one from the first fleet. Submit release-cargo with the ID drop-1 to the second fleet. Got: The reply is
`executed`, but the aircraft's record does not contain drop-1. Expected: The foreign journal is rejected, so the ID
is unknown or the command executes on this aircraft.
"""

import shutil
import signal
import time

from deployment import Deployment, get_json, require_executed, submit_command

from fleet import run_main


def reproduce_fault(binary: str) -> str | None:
    with Deployment(binary) as foreign_fleet, Deployment(binary, address_prefix=foreign_fleet.address_prefix) as fleet:
        foreign_fleet.start_hosts()
        foreign_fleet.wait_for_steady_state()
        require_executed(submit_command(foreign_fleet.gateway_hosts[0], "drop-1", "release-cargo"))
        for host in foreign_fleet.hosts:
            foreign_fleet.stop_hosts(host, signal_number=signal.SIGTERM)
        fleet.start_hosts()
        fleet.wait_for_steady_state()
        leader, [follower, _] = fleet.get_replica_roles()
        fleet.stop_hosts(follower)
        shutil.rmtree(fleet.root / follower)
        shutil.copytree(foreign_fleet.root / follower, fleet.root / follower)
        fleet.start_hosts(follower)
        time.sleep(8)
        if "state" not in get_json(leader, "/v1/commands/drop-1"):
            return None
        reply = submit_command(leader, "drop-1", "release-cargo")
        fleet.stop_hosts(signal_number=signal.SIGTERM)
        export = fleet.run_gerrow("export", fleet.onboard_hosts[0])
        export.check_returncode()
        if "drop-1" not in export.stdout:
            return (
                f"release-cargo with the ID drop-1 is reported as {reply.get('state')}, but the aircraft's record "
                "does not contain that ID"
            )
    return None


if __name__ == "__main__":
    run_main(reproduce_fault)
