"""An effect whose second copy is a ground replica must survive the airframe's disk, in any start order of the hosts.

Steps, on two onboard hosts, one gateway host, and external physics that stay up:
1. The second onboard host is stopped. release-cargo and cut-fuel-valve are reported as `executed`.
2. The other hosts are stopped with SIGTERM, and the airframe's host gets an empty disk.
3. Both onboard hosts start, and the gateway's host 6 s later.
With --control all three start together.

Promises PHY-1, OPS-9 and B2.
The cause and the fix are in journal/bug-262-late-ground-replica.md.
"""

import shutil
import signal
import time

from airframe_testbed import IS_CONTROL, Testbed, enter_testbed_namespaces
from deployment import require_setup, submit_command

from fleet import run_main


def test_effects_are_kept(binary: str) -> str | None:
    enter_testbed_namespaces()
    with Testbed(binary, onboard_count=2, has_airframe_host=False) as fleet:
        airframe_host, second_host = fleet.onboard_hosts
        fleet.start_hosts()
        fleet.wait_for_flight()
        time.sleep(2)
        fleet.stop_hosts(second_host, signal_number=signal.SIGTERM)
        time.sleep(1.5)
        actions = ("release-cargo", "cut-fuel-valve")
        states = [submit_command(fleet.gateway, action, action, wait_ms=3000).get("state") for action in actions]
        fleet.stop_hosts(signal_number=signal.SIGTERM)
        shutil.rmtree(fleet.root / airframe_host)
        fleet.start_hosts(*fleet.onboard_hosts)
        time.sleep(0 if IS_CONTROL else 6)
        fleet.start_hosts(fleet.gateway)
        require_setup(fleet.wait_for_commands(), "the aircraft accepts no commands after the restart")
        time.sleep(3)
        kinds = [effect["kind"] for effect in fleet.physics.effects]
        if states == ["executed"] * 2 and kinds != ["release", "cut"]:
            return f"one release and one fuel cut were `executed`, and the physics got {kinds}"
        print(f"the commands were {states}, and the physics got {kinds}")
        return None


run_main(test_effects_are_kept)
