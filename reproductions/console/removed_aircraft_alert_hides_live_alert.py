"""An open console keeps the alert of a removed aircraft. It can't be acknowledged, and hides each later alert.

Steps: aircraft 1 of 2 has an unacknowledged critical alert. The fleet restarts with one aircraft, and the console stays
open. Press Acknowledge. Aircraft 0 then enters the safe state. With --control the fleet restarts with both aircraft.

Promises: DUR-8, CON-3; docs/console.md: "The gateway stores alerts, so all operators see the same."

Cause: `showFleet` in console/alerts.js deletes only the alerts of aircraft that the reply lists, and
`acknowledgeAlerts` ignores the 404.
"""

import signal
import time

from console_browser import IS_CONTROL, open_view, start_console, stop
from deployment import require_setup

from fleet import run_main, wait_until


def test_removed_aircraft_alert(binary: str) -> str | None:
    with start_console(binary, aircraft_count=2) as (fleet, browser):
        page = open_view(fleet, browser, "#/commands")
        stop(fleet, "actuator:cargo", aircraft=1)
        page.wait_for("button[name=acknowledge]")
        fleet.stop_host(0, signal.SIGTERM)
        fleet.aircraft_count = 2 if IS_CONTROL else 1
        fleet.start_all()
        time.sleep(5)
        for _ in range(3):
            if page.read_all("button[name=acknowledge]"):
                page.click("button[name=acknowledge]")
                time.sleep(1.5)
        print("after Acknowledge:", page.read("#alerts"))
        stop(fleet, "channel:0", "channel:1")
        require_setup(
            wait_until(lambda: fleet.request("GET", "/v1/aircraft/0")[1].get("mode") == "safe_state", 5),
            "aircraft 0 did not reach mode 'safe_state' within 5 s",
        )
        time.sleep(3)
        alert_text = page.read("#alerts")
        print("with aircraft 0 in the safe state:", alert_text)
        return None if "Aircraft 0" in alert_text else f"expected the alert of aircraft 0, got {alert_text!r}"


run_main(test_removed_aircraft_alert)
