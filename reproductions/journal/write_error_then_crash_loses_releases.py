"""Checks that a crash after a write error of 2 s loses no acknowledged release on a single machine.

Steps: one host runs the aircraft and the gateway, with `data/` on ext4 on a thin-provisioned device. 25 setpoints
execute, the pool is exhausted for 2 s, and is freed. Three releases are then acknowledged as `executed`. 3 s later
the host is killed, and the file system is synced, unmounted cleanly and mounted again, so it loses no dirty page.
The host starts. `--control` never exhausts the pool.

Promise (API-1, API-2, API-3, DUR-4): an acknowledged command is durable, and its ID returns it after a restart.

The steps name the failure that the script detects. Its cause and its fix are in
journal/bug-015-hole-in-controller-log.md.
"""

import time

from deployment import (
    Deployment,
    get_aircraft_status,
    post_command,
    require_executed,
    require_setup,
    send_request,
    submit_command,
)
from gateway_fault_tools import IS_CONTROL, ThinVolume, enter_isolated_namespaces

from fleet import run_main, wait_until

RELEASE_COUNT = 3


def run_test(binary: str) -> str | None:
    with Deployment(binary, gateway_count=0) as fleet:
        host = fleet.hosts[0]
        volume = ThinVolume(fleet, fleet.root / host / "data", size_mib=48)
        volume.trim_free_blocks()
        fleet.start_hosts()
        fleet.wait_for_flight()
        require_executed(submit_command(host, "warm-up-release", "release-cargo"))
        time.sleep(1.5)
        for index in range(25):
            require_executed(submit_command(host, f"setpoint-{index}"))
        if not IS_CONTROL:
            volume.exhaust_pool()
        post_command(host, "during-fault", is_new_id=True, wait_ms=0)
        time.sleep(2)
        volume.free_pool()
        time.sleep(2)
        require_setup(
            wait_until(lambda: submit_command(host, "after-fault").get("state") == "executed", 20, 0.5),
            "the host did not recover",
        )
        for index in range(RELEASE_COUNT):
            require_executed(submit_command(host, f"release-{index}", "release-cargo"))
        time.sleep(3)
        print(f"before the kill, alert is {get_aircraft_status(host)['alert']!r}")
        fleet.stop_hosts()
        volume.remount_volume()
        fleet.start_hosts()
        time.sleep(10)
        print(*(line[:200] for line in fleet.read_log(host).splitlines() if "damaged" in line), sep="\n")
        statuses = [send_request(host, "GET", f"/v1/commands/release-{index}")[0] for index in range(RELEASE_COUNT)]
        status, reply = post_command(host, "release-0", "release-cargo")
        if statuses != [200] * RELEASE_COUNT:
            return (
                f"GET of {RELEASE_COUNT} executed releases gives {statuses}; a retry gives {status} {str(reply)[:260]}"
            )
        return None


enter_isolated_namespaces()
run_main(run_test)
