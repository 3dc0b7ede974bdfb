"""An acknowledged setpoint is lost for good when the airframe restarts from replicas that missed it.

Steps, on six onboard hosts (three lanes), one airframe host and one gateway host:
1. set-heading 100 executes, and 2 s pass.
2. Datagrams from the airframe host to the three channel hosts are dropped (one-way cut).
3. set-heading 200 executes and is acknowledged.
4. The airframe host is killed, loses its disk, and is restarted. The cut ends.
With --snapshot there is no cut: the onboard and airframe hosts are killed after step 3 and restored from copies of
their data directories that were taken in flight after step 1. The gateway keeps its journal in both variants.
With --control there is neither a cut nor a stale copy; the airframe host still loses its disk.

Promise FLT-4: "Acknowledged setpoints that it forgets are restored." FLT-1 covers stale or empty disks and partitions.

The cause and the fix are in journal/bug-002-acknowledged-effect-undone.md.
"""

import shutil
import sys
import time

from airframe_testbed import IS_CONTROL, Testbed, clear_link_faults, drop_datagrams, enter_testbed_namespaces
from deployment import require_executed, require_setup, submit_command

from fleet import run_main, wait_until

RESTORE_TIMEOUT_S = 20


def test_setpoint_survives(binary: str) -> str | None:
    enter_testbed_namespaces()
    uses_snapshot = "--snapshot" in sys.argv and not IS_CONTROL
    with Testbed(binary, has_external_physics=False) as fleet:
        fleet.start_hosts()
        fleet.wait_for_flight()
        require_executed(submit_command(fleet.gateway, "first", value=100))
        time.sleep(2)
        restarted_hosts = fleet.airframe_hosts + (fleet.onboard_hosts if uses_snapshot else [])
        if uses_snapshot:
            for host in restarted_hosts:
                shutil.copytree(fleet.root / host / "data", fleet.root / f"{host}.snapshot")
        elif not IS_CONTROL:
            drop_datagrams(fleet.airframe_hosts, fleet.onboard_hosts[:3])
        require_executed(submit_command(fleet.gateway, "second", value=200))
        time.sleep(0.5)
        fleet.stop_hosts(*restarted_hosts)
        for host in restarted_hosts:
            shutil.rmtree(fleet.root / host / "data")
            if uses_snapshot:
                shutil.copytree(fleet.root / f"{host}.snapshot", fleet.root / host / "data")
        clear_link_faults()
        time.sleep(2)
        fleet.start_hosts(*restarted_hosts)
        require_setup(fleet.wait_for_commands(), "the aircraft did not fly again within 30 s")
        time.sleep(3)
        if wait_until(lambda: fleet.get_status()["setpoints"]["heading_deg"] == 200, RESTORE_TIMEOUT_S, 0.2):
            return None
        status = fleet.get_status()
        return (
            f"heading 200 was acknowledged as executed; {RESTORE_TIMEOUT_S} s after the recovery the aircraft flies "
            "heading "
            f"{status['setpoints']['heading_deg']}, with mode {status['mode']!r} and alert {status['alert']!r}"
        )


run_main(test_setpoint_survives)
