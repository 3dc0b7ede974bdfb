"""A second safe state during a gateway's pause raises no alert if the first one was acknowledged.

Steps: stop two channels and acknowledge the alert. Stop the gateway. Resume the channels, so that the aircraft flies
for 3 s. Stop both controllers for 2 s, which is a new safe state with another cause. Resume the gateway.
Control: the first safe state ends 3 s before the gateway stops.
Promise: DUR-8 and events: Alerts, "when ... a past safe state is reported, unacknowledged_alert gets the time and
the reasons".

The cause and the fix are in journal/bug-083-safe-state-in-gateway-pause.md.
"""

import time

from console_browser import IS_CONTROL, open_view, resume, start_console, stop

from fleet import run_main


def test(binary: str) -> str | None:
    with start_console(binary) as (fleet, browser):
        page = open_view(fleet, browser, "#/")
        stop(fleet, "channel:0", "channel:1")
        time.sleep(4)
        page.click("button[name=acknowledge]")
        time.sleep(1)
        if IS_CONTROL:
            resume(fleet, "channel:0", "channel:1")
            time.sleep(3)
        stop(fleet, "gateway")
        time.sleep(0.5)
        resume(fleet, "channel:0", "channel:1")
        time.sleep(3)
        stop(fleet, "controller:0", "controller:1")
        time.sleep(2)
        resume(fleet, "controller:0", "controller:1")
        time.sleep(2)
        resume(fleet, "gateway")
        time.sleep(8)
        events = fleet.request("GET", "/v1/history/events?kind=safe_state_entered")[1]["events"]
        print("stored safe states, newest first:", [event["cause"] for event in events])
        if len(events) < 2:
            raise RuntimeError("the second safe state was not stored")
        if not page.read_all("button[name=acknowledge]"):
            return f"a new safe state raised no alert; the bar says {page.read('#alerts')!r}"
        return None


run_main(test)
