"""After a start on a stale journal, the history shows an executed command as open.

Steps: the ground round trip is 0.6 s. Copy the only gateway's disk while a release is `sent`. After its execution,
restart the gateway on that copy, and read the history until the release is `executed`. Control: the disk is kept.
Promise: API-2, "`executed`, `refused`, `lost` and `failed` are final."
"""

import os
import shutil
import signal
import sys

from fault_injection import enter_private_namespaces
from routed_fleet import RoutedFleet

from fleet import run_main, wait_until


def test_history_of_stale_journal(binary: str) -> str | None:
    enter_private_namespaces()
    with RoutedFleet(binary, onboard_count=1, gateway_count=1, lane_count=1, has_airframe_host=False) as fleet:
        fleet.delay_ground_link(0.3, 0, 0)
        fleet.start_hosts()
        fleet.wait_until_healthy()
        gateway = fleet.gateway_hosts[0]
        data_directory, copy_directory = fleet.root / gateway / "data", fleet.root / "copy"
        states: set[str] = set()

        def is_executed() -> bool:
            commands = fleet.list_pages(gateway, "/v1/commands?search=release", "commands") or []
            states.update(command["state"] for command in commands)
            return "executed" in states

        actuator_pid, gateway_pid = (fleet.find_processes(name)[0][1] for name in ("actuator:cargo", "gateway"))
        fleet.post_command(gateway, "first", "release-cargo", is_new_id=True)
        os.kill(actuator_pid, signal.SIGSTOP)
        fleet.post_command(gateway, "release", "release-cargo", wait_ms=0, is_new_id=True)
        os.kill(gateway_pid, signal.SIGSTOP)
        shutil.copytree(data_directory, copy_directory)
        for pid in (gateway_pid, actuator_pid):
            os.kill(pid, signal.SIGCONT)
        assert wait_until(is_executed, 20), f"the release has only been {states}"
        fleet.stop_hosts(gateway)
        if "--control" not in sys.argv:
            shutil.rmtree(data_directory)
            copy_directory.rename(data_directory)
        states.clear()
        fleet.start_hosts(gateway)
        assert wait_until(is_executed, 20), f"after the restart, the release has only been {states}"
        return None if states == {"executed"} else f"the executed release was listed as {states - {'executed'}}"


run_main(test_history_of_stale_journal)
