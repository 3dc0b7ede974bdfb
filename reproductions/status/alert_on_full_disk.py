"""A critical condition that a gateway shows while its disk is full leaves no alert and no event.

Steps: fill a single gateway's disk until its journal fails. Drop the datagrams from `actuator:fuel` until the
aircraft has been `critical` for 3 s, and end that loss. Free the disk, and wait 6 s. With --control the disk is not
filled.

Promise: DUR-8. A critical alert stays until it is acknowledged, and events are stored after any outage.

The cause and the fix are in journal/bug-084-status-on-full-disk.md.
"""

import time

from deployment import Deployment, get_aircraft_status, list_events, post_command, read_metric, require_setup
from fault_injection import fill_filesystem, mount_tmpfs
from operator_clients import IS_CONTROL, isolate_process, set_downlink_loss

from fleet import run_main, wait_until


def test_alert_on_full_disk(binary: str) -> str | None:
    isolate_process()
    with Deployment(binary, gateway_count=1) as fleet:
        host = fleet.gateway_hosts[0]
        mount_tmpfs(fleet, fleet.root / host, 64)
        fleet.start_hosts()
        fleet.wait_for_flight()
        fleet.wait_for_steady_state()
        if not IS_CONTROL:
            fill_filesystem(fleet.root / host)

            def is_journal_failing() -> bool:
                post_command(host, f"heading-{time.monotonic_ns()}", wait_ms=0)
                return read_metric(host, "journal_failing") == 1

            require_setup(wait_until(is_journal_failing, 20), "the journal did not fail within 20 s")
        set_downlink_loss(fleet, "actuator:fuel", True)
        require_setup(
            wait_until(lambda: get_aircraft_status(host)["alert"] == "critical", 6, 0.1),
            "the aircraft did not turn critical",
        )
        time.sleep(3)
        set_downlink_loss(fleet, "actuator:fuel", False)
        require_setup(
            wait_until(lambda: get_aircraft_status(host)["alert"] != "critical", 6, 0.1), "the aircraft stayed critical"
        )
        (fleet.root / host / "filler").unlink(missing_ok=True)
        require_setup(
            wait_until(lambda: read_metric(host, "journal_failing") == 0, 5, 0.1),
            "the journal did not recover within 5 s",
        )
        time.sleep(6)
        event_count = sum(event["process"] == "actuator:fuel" for event in list_events(host, "kind=silent"))
        if not get_aircraft_status(host)["unacknowledged_alert"]:
            return (
                f"DUR-8 broken: the aircraft was critical for 3 s, and has no unacknowledged alert and {event_count} "
                "`silent` events for it"
            )
    return None


run_main(test_alert_on_full_disk)
