"""In a busy flight the checkpoint outgrows an MTU of 1500, and a network without IP fragments then replicates nothing.

Steps, on six onboard hosts, one airframe host, one gateway host and external physics:
1. UDP datagrams between hosts that don't fit an MTU of 1500 are dropped. docs/deployment.md says that all fit.
2. 70 setpoints and 70 engine restarts execute. 3 s later, release-cargo and cut-fuel-valve execute.
3. 3 s later the airframe host is killed, loses its disk, and is restarted.
With --control nothing is dropped.

Promise PHY-1: with several hosts the airframe keeps hold and valve across a lost disk.

The cause and the fix are in journal/bug-003-checkpoint-exceeds-mtu.md.
"""

import shutil
import time

from airframe_testbed import IS_CONTROL, Testbed, enter_testbed_namespaces, run_nft
from deployment import require_executed, require_setup, submit_command

from fleet import run_main


def test_effects_survive(binary: str) -> str | None:
    enter_testbed_namespaces()
    with Testbed(binary) as fleet:

        def get_discretes() -> dict:
            return {key: fleet.physics.requests[-1][key] for key in ("release_count", "is_fuel_cut")}

        airframe_host = fleet.airframe_hosts[0]
        if not IS_CONTROL:
            run_nft("add rule ip faults input meta l4proto udp ip length > 1500 drop")
        fleet.start_hosts()
        fleet.wait_for_flight()
        for index in range(70):
            require_executed(submit_command(fleet.gateway, f"heading-{index}", value=index))
            require_executed(submit_command(fleet.gateway, f"engine-{index}", "restart-engine"))
        time.sleep(3)
        require_executed(submit_command(fleet.gateway, "release", "release-cargo"))
        require_executed(submit_command(fleet.gateway, "cut", "cut-fuel-valve"))
        time.sleep(3)
        expected = get_discretes()
        fleet.stop_hosts(airframe_host)
        shutil.rmtree(fleet.root / airframe_host / "data")
        fleet.start_hosts(airframe_host)
        time.sleep(3)
        require_setup(fleet.wait_for_commands(), "the aircraft did not fly again within 30 s")
        actual = get_discretes()
        return (
            None
            if actual == expected
            else f"the physics got {expected} before the loss of the disk and {actual} after it"
        )


run_main(test_effects_survive)
