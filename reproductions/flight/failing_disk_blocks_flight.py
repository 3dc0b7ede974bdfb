"""With a disk that takes no writes, an aircraft that restarts on an earlier wall clock never flies.

Steps, on one onboard host and one gateway host:
1. The onboard host flies with a wall clock that is 2 s ahead (--clock-offset-ms), and is stopped.
2. The airframe's data directory becomes read-only, as after a disk error. The host starts with the right wall clock.
With --control the disk is read-only too, and the wall clock stays 2 s ahead.

Promises FLT-6 ("No frame waits for the supervisor, gateway or a disk") and OPS-9 (any wall clocks).

The cause and the fix are in journal/bug-038-failing-disk-blocks-flight.md.
"""

import signal
import subprocess
import time

from airframe_testbed import IS_CONTROL, Testbed, enter_testbed_namespaces

from fleet import run_main, wait_until

FLIGHT_TIMEOUT_S = 20


def test_flight_needs_no_disk(binary: str) -> str | None:
    enter_testbed_namespaces()
    with Testbed(binary, onboard_count=1, has_airframe_host=False) as fleet:
        host = fleet.onboard_hosts[0]
        fleet.clock_offsets_ms[host] = 2000
        fleet.start_hosts()
        fleet.wait_for_flight()
        time.sleep(2)
        fleet.stop_hosts(host, signal_number=signal.SIGTERM)
        directory = fleet.root / host / "data/aircraft-0/airframe"
        subprocess.run(["mount", "--bind", "-o", "ro", directory, directory], check=True)
        fleet.exit_stack.callback(subprocess.run, ["umount", "--lazy", directory])
        fleet.clock_offsets_ms[host] = 2000 if IS_CONTROL else 0
        time.sleep(2)
        fleet.start_hosts(host)
        time.sleep(3)
        # Only a request with a law's output has a positive `deadline_s`.
        if wait_until(lambda: fleet.physics.requests[-1].get("deadline_s", 0) > 0, FLIGHT_TIMEOUT_S, 0.1):
            return None
        status = fleet.get_status()
        return (
            f"no output reached the physics within {FLIGHT_TIMEOUT_S} s; the mode is {status['mode']!r}: "
            f"{status['alert_reasons']}"
        )


run_main(test_flight_needs_no_disk)
