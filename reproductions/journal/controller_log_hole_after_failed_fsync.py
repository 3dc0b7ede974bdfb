"""Checks that a transient write error leaves no hole in the controllers' logs.

Steps: the onboard machine's `data/` is ext4 on a thin-provisioned device, and a single gateway is on another
machine. The pool is exhausted for 3 s while setpoints flow, and then freed. 5 s later three releases execute, and
the fleet runs for 3 s more with alert `none`. All hosts stop cleanly, the onboard file system is mounted again, and
the journal is lost, which DUR-2 tolerates. The client then retries each release. `--control` never exhausts the
pool.

Promise (DUR-2, B7, API-1): after the loss of the journal, the controllers' logs restore every executed ID.

The steps name the failure that the script detects. Its cause and its fix are in
journal/bug-015-hole-in-controller-log.md.
"""

import shutil
import signal
import time

from deployment import (
    Deployment,
    get_aircraft_status,
    post_command,
    repeat_in_background,
    require_executed,
    require_setup,
    send_request,
    submit_command,
)
from gateway_fault_tools import IS_CONTROL, ThinVolume, enter_isolated_namespaces

from fleet import run_main

RELEASE_COUNT = 3


def run_test(binary: str) -> str | None:
    with Deployment(binary, gateway_count=1) as fleet:
        (onboard_host,), (host,) = fleet.onboard_hosts, fleet.gateway_hosts
        volume = ThinVolume(fleet, fleet.root / onboard_host / "data")
        volume.trim_free_blocks()
        fleet.start_hosts()
        fleet.wait_for_flight()
        require_executed(submit_command(host, "warm-up-release", "release-cargo"))
        with repeat_in_background(
            lambda index: post_command(host, f"setpoint-{index}", is_new_id=True, wait_ms=0), 0.03
        ):
            time.sleep(2)
            if not IS_CONTROL:
                volume.exhaust_pool()
            time.sleep(3)
            volume.free_pool()
            time.sleep(2)
        time.sleep(3)
        for index in range(RELEASE_COUNT):
            require_executed(submit_command(host, f"release-{index}", "release-cargo"))
        time.sleep(3)
        require_setup(IS_CONTROL or "cannot write" in fleet.read_log(onboard_host), "no write failed during the fault")
        print(f"before the stop, alert is {get_aircraft_status(host)['alert']!r}")
        fleet.stop_hosts(signal_number=signal.SIGTERM)
        volume.remount_volume()
        shutil.rmtree(fleet.get_gateway_directory(host))
        fleet.start_hosts()
        time.sleep(10)
        print(
            *(line[:230] for line in fleet.read_log(onboard_host).splitlines() if "warning: cannot" in line), sep="\n"
        )
        statuses = [send_request(host, "GET", f"/v1/commands/release-{index}")[0] for index in range(RELEASE_COUNT)]
        status, reply = post_command(host, "release-0", "release-cargo")
        if statuses != [200] * RELEASE_COUNT:
            return (
                f"GET of {RELEASE_COUNT} executed releases gives {statuses}; a retry gives {status} {str(reply)[:260]}"
            )
        return None


enter_isolated_namespaces()
run_main(run_test)
