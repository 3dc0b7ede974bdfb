"""While a single gateway's disk is full, it shows a healthy, flying aircraft as unreachable after a lane's restart.

Steps: the journal's disk fills, and one command gets 503. `actuator:surfaces` is killed once and restarts at once.
The external physics get outputs again, but the gateway shows the process as silent for as long as the disk is full.
The same happens to a restarted channel. With `--control` the disk is not full.

Promises: DUR-5 (on a full disk a single gateway "still serves reads") and API-9 (a process is silent after missing
heartbeats; alerts follow the table).

The cause and the fix are in journal/bug-084-status-on-full-disk.md.
"""

import signal
import time

from deployment import Deployment, get_aircraft_status, post_command, require_setup
from fault_injection import fill_filesystem, mount_tmpfs
from ground_core_support import IS_CONTROL, enter_isolated_environment, signal_processes

from fleet import run_main


def test_status(binary: str) -> str | None:
    enter_isolated_environment()
    with Deployment(binary, gateway_count=1, has_external_physics=True) as fleet:
        host = fleet.gateway_hosts[0]
        disk = fleet.root / host / "data"
        mount_tmpfs(fleet, disk, 32)
        fleet.start_hosts()
        fleet.wait_for_flight()
        if not IS_CONTROL:
            fill_filesystem(disk)
            require_setup(
                any(post_command(host, f"turn-{index}")[0] == 503 for index in range(100)), "no command got status 503"
            )
        signal_processes(fleet, signal.SIGKILL, "actuator:surfaces")
        time.sleep(7)
        earlier_step = fleet.physics.get_latest()["step"]
        time.sleep(1)
        require_setup(fleet.physics.get_latest()["step"] > earlier_step + 40, "the aircraft does not fly")
        status = get_aircraft_status(host)
        if status["mode"] != "flying":
            return (
                f"8 s after the restart the aircraft flies, but its mode is {status['mode']!r} and its alert "
                f"{status['alert']!r}: "
                f"{status['alert_reasons']}"
            )
    return None


run_main(test_status)
