"""One machine's fault makes a cargo release execute twice, or reports it as `lost` after it executed.

Steps: five onboard machines, three lanes, three replicas, external physics. The machine with `actuator:cargo` and
the airframe stops sending packets, and still receives. `release-cargo` is submitted once and reaches the physics.
0.2 s later that machine is killed, and it restarts on an empty disk. The journal and both controllers stay intact.
This runs with the default `ttl_ms`, and then with 300.
With --control the disk is kept.

Promise (B2, API-2, FLT-1, DUR-2): each ID reaches its actuator at most once, and `lost` never executes, under any
partitions and empty disks, while the device, the journal or a controller's log is intact.

The cause and the fix are in journal/bug-001-release-repeats-after-stale-replica.md.
"""

import shutil
import sys
import time

from deployment import require_executed, require_setup
from fault_injection import enter_private_namespaces
from routed_fleet import RoutedFleet

from fleet import run_main


def test_single_execution(binary: str) -> str | None:
    enter_private_namespaces()
    with RoutedFleet(binary, onboard_count=5, has_airframe_host=False) as fleet:
        fleet.start_hosts()
        gateway, failures = fleet.gateway_hosts[0], []
        for command_id, ttl_ms in (("drop-1", 10000), ("drop-2", 300)):
            fleet.wait_until_healthy()
            host = fleet.find_processes("actuator:cargo")[0][0]
            require_executed(fleet.post_command(gateway, f"before-{command_id}", "release-cargo")[1])
            time.sleep(0.05)
            start_time = time.time()
            with fleet.drop_packets([host], fleet.hosts, is_symmetric=False):
                status, reply = fleet.post_command(gateway, command_id, "release-cargo", wait_ms=200, ttl_ms=ttl_ms)
                require_setup(status == 200, f"the submission got {status} {reply}")
                fleet.stop_hosts(host)
                if "--control" not in sys.argv:
                    shutil.rmtree(fleet.root / host / "data")
            fleet.start_hosts(host)
            time.sleep(6)
            state = fleet.get_json(gateway, f"/v1/commands/{command_id}")["state"]
            effects = [
                entry for entry in fleet.list_effects() if entry["kind"] == "effect" and entry["time"] > start_time
            ]
            release_count = sum(entry["release_count"] > entry["previous"]["release_count"] for entry in effects)
            history = " ".join(f"{entry['previous']['release_count']}->{entry['release_count']}" for entry in effects)
            if release_count > 1 or release_count and state in ("refused", "lost"):
                failures.append(
                    f"{command_id} is {state!r} after {release_count} releases at the physics (release_count {history})"
                )
        return "; ".join(failures) or None


run_main(test_single_execution)
