"""Checks that a gap can't be waived while the controllers that may fill it are unheard.

Steps: release cargo under the ID `drop`. Drop the controllers' datagrams to the gateway, and restart the gateway on
an empty disk. After 7 s, run `gerrow waive 0 cargo` if the gap `is_waivable`, as the gateway's 503 advises. Read the
gaps. End the loss, and retry `drop`. With --control no datagram is dropped.

Promises: OPS-5 (`waive` exits with 0 when no gap is left; a gap that isn't waivable gets 409). docs/gateway.md: "If it
`is_waivable`, the controllers have lost the commands too".

The steps name the failure that the script detects. Its cause and its fix are in
journal/bug-026-waiver-with-unheard-controllers.md.
"""

import shutil
import time

from deployment import get_aircraft_status, post_command, require_executed, submit_command
from operator_clients import IS_CONTROL, isolate_process, set_downlink_loss, start_fleet

from fleet import HTTP_PORT, Json, run_main


def test_waiver(binary: str) -> str | None:
    isolate_process()
    with start_fleet(binary, gateway_count=1, has_external_physics=True) as fleet:
        host, unheard_names = fleet.gateway_hosts[0], [] if IS_CONTROL else ["controller:0", "controller:1"]

        def list_cargo_gaps() -> list[Json]:
            return [gap for gap in get_aircraft_status(host)["gaps"] if gap["actuator"] == "actuator:cargo"]

        require_executed(submit_command(host, "drop", "release-cargo"))
        time.sleep(1)
        for name in unheard_names:
            set_downlink_loss(fleet, name, True)
        fleet.stop_hosts(host)
        shutil.rmtree(fleet.get_gateway_directory(host))
        fleet.start_hosts(host)
        time.sleep(7)
        print("gaps:", list_cargo_gaps())
        exit_code = None
        if any(gap["is_waivable"] for gap in list_cargo_gaps()):
            exit_code = fleet.run_gerrow(
                "waive", "0", "cargo", "--yes", "--gateway", f"http://{host}:{HTTP_PORT}"
            ).returncode
        time.sleep(1)
        remaining_gaps = list_cargo_gaps()
        print(f"waive exited with {exit_code}; gaps: {remaining_gaps}")
        for name in unheard_names:
            set_downlink_loss(fleet, name, False)
        time.sleep(4)
        post_command(host, "drop", "release-cargo")
        time.sleep(0.5)
        if exit_code == 0 and remaining_gaps:
            return (
                "OPS-5 broken: waive exited with 0 and left a gap; after a retry, release_count is "
                f"{fleet.physics.count_releases()}"
            )
    return None


run_main(test_waiver)
