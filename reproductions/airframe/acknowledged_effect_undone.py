"""An acknowledged fuel cut and cargo release are undone when the airframe's machine loses its disk, in a fleet on
several hosts.

Steps: five onboard machines, one lane, three replicas, external physics. Cut the airframe's machine off from the
three channels' machines. `cut-fuel-valve` and `release-cargo` are acknowledged as `executed`. Kill that machine, end
the cut, and restart it on an empty disk. With --control there is no cut.

Promise (PHY-1, API-2, B2): with several hosts the airframe keeps its hold and valve across a lost disk, and
`executed` is final.

The cause and the fix are in journal/bug-002-acknowledged-effect-undone.md.
"""

import shutil
import sys
import time

from deployment import require_setup
from fault_injection import enter_private_namespaces
from routed_fleet import RoutedFleet

from fleet import run_main


def test_effects_stay(binary: str) -> str | None:
    enter_private_namespaces()
    with RoutedFleet(binary, onboard_count=5, lane_count=1, has_airframe_host=False) as fleet:
        fleet.start_hosts()
        fleet.wait_until_healthy()
        time.sleep(1.5)
        gateway, host = fleet.gateway_hosts[0], fleet.find_processes("actuator:fuel")[0][0]
        channel_hosts = [fleet.find_processes(f"channel:{index}")[0][0] for index in range(3)]
        with fleet.drop_packets([host], channel_hosts, loss=0 if "--control" in sys.argv else 1):
            states = {
                action: fleet.post_command(gateway, action, action, wait_ms=3000, ttl_ms=1500)[1].get("state")
                for action in ("cut-fuel-valve", "release-cargo")
            }
            time.sleep(0.3)
            fleet.stop_hosts(host)
            shutil.rmtree(fleet.root / host / "data")
        fleet.start_hosts(host)
        fleet.wait_until_healthy()
        time.sleep(2)
        require_setup("--control" not in sys.argv or set(states.values()) == {"executed"}, f"the states are {states}")
        last = [entry for entry in fleet.list_effects() if entry["kind"] in ("effect", "session")][-1]
        if (
            states["cut-fuel-valve"] == "executed"
            and not last["is_fuel_cut"]
            or states["release-cargo"] == "executed"
            and last["release_count"] != 1
        ):
            return (
                f"the states are {states}, but the physics now gets is_fuel_cut = {last['is_fuel_cut']} and "
                f"release_count = {last['release_count']}"
            )
    return None


run_main(test_effects_stay)
