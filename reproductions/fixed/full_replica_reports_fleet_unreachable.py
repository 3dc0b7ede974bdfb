"""A replica with a full disk replies 200 with every aircraft `unreachable`, so `gerrow status` shows a healthy fleet
as lost.

Steps: Fill the first replica's disk. Submit 100 commands through the second. Run `gerrow status` with all three URLs.
Got: The output contains `unreachable`, while the second replica shows mode `flying`.
Expected: The status from a healthy replica. docs/gateway.md: "A replica answers 503, and the other two go on."
Needs: unshare, ip, and root or unprivileged user namespaces.
"""

import time

from deployment import Deployment, get_aircraft_status, read_metric, require_setup, submit_command
from fault_injection import enter_private_namespaces, fill_filesystem, mount_tmpfs

from fleet import HTTP_PORT, run_main


def reproduce_fault(binary: str) -> str | None:
    enter_private_namespaces()
    with Deployment(binary) as fleet:
        full_replica, healthy_replica, _ = fleet.gateway_hosts
        mount_tmpfs(fleet, fleet.root / full_replica, size_mib=32)
        fleet.start_hosts()
        fleet.wait_for_flight()
        fill_filesystem(fleet.root / full_replica)
        for index in range(100):
            submit_command(healthy_replica, f"c{index}", wait_ms=5000, value=index, is_new_id=True)
        time.sleep(4)
        require_setup(
            read_metric(full_replica, "journal_failing") == 1, "the full replica does not report journal_failing = 1"
        )
        require_setup(
            get_aircraft_status(healthy_replica)["mode"] == "flying", "the healthy replica does not show mode 'flying'"
        )
        result = fleet.run_gerrow(
            "status", "--gateway", ",".join(f"http://{host}:{HTTP_PORT}" for host in fleet.gateway_hosts)
        )
        if "unreachable" in result.stdout:
            return (
                f"the aircraft is flying, but gerrow status exited with {result.returncode} and printed "
                f"{result.stdout.splitlines()[0]!r}"
            )
    return None


if __name__ == "__main__":
    run_main(reproduce_fault)
