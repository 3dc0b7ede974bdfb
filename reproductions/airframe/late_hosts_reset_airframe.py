"""An airframe host with a new disk that starts over 10 s before the other hosts destroys the intact replicas.

Steps, on six onboard hosts, one airframe host, one gateway host and external physics:
1. release-cargo and cut-fuel-valve execute. Every host is stopped with SIGTERM.
2. The airframe host's disk is replaced by an empty one. That host starts, and the others 12 s later, on their kept
   disks.
With --control the others start 2 s later.

Promises PHY-1 (with several hosts the airframe keeps position, hold, valve and session across a lost disk) and OPS-9
(hosts start in any order). docs/airframe.md states the 10 s, and "starts anew" only for "no checkpoint on any host".

The cause and the fix are in journal/bug-004-empty-airframe-overwrites-replicas.md.
"""

import shutil
import signal
import time

from airframe_testbed import IS_CONTROL, Testbed, enter_testbed_namespaces
from deployment import require_executed, require_setup, submit_command

from fleet import run_main


def test_airframe_state_survives(binary: str) -> str | None:
    enter_testbed_namespaces()
    with Testbed(binary) as fleet:

        def get_airframe_state() -> dict:
            return {key: fleet.physics.requests[-1][key] for key in ("session", "release_count", "is_fuel_cut")}

        fleet.start_hosts()
        fleet.wait_for_flight()
        require_executed(submit_command(fleet.gateway, "release", "release-cargo"))
        require_executed(submit_command(fleet.gateway, "cut", "cut-fuel-valve"))
        time.sleep(2.5)
        expected = get_airframe_state()
        fleet.stop_hosts(signal_number=signal.SIGTERM)
        shutil.rmtree(fleet.root / fleet.airframe_hosts[0])
        fleet.start_hosts(*fleet.airframe_hosts)
        time.sleep(2 if IS_CONTROL else 12)
        fleet.start_hosts(*fleet.onboard_hosts, fleet.gateway)
        require_setup(fleet.wait_for_commands(), "the aircraft did not fly again within 30 s")
        time.sleep(3)
        actual = get_airframe_state()
        if actual != expected:
            return (
                f"the physics got {expected} before the restart and {actual} after it, with alert "
                f"{fleet.get_status()['alert']!r}"
            )
        return None


run_main(test_airframe_state_survives)
