"""The alert bar shows an old alert that has ended, and not the aircraft that is in the safe state now.

Steps: put aircraft 0 into the safe state for 2 s and leave its alert. Put aircraft 1 into the safe state. Read the bar
on the Commands view. Control: aircraft 0's alert is acknowledged first.
Promise: console: Alerts, the bar above every view shows that an aircraft has turned critical.
The cause and the fix are in journal/bug-077-ended-alert-on-top.md.
"""

import time

from console_browser import IS_CONTROL, open_view, resume, start_console, stop

from fleet import run_main


def test(binary: str) -> str | None:
    with start_console(binary, aircraft_count=2) as (fleet, browser):
        page = open_view(fleet, browser, "#/commands")
        stop(fleet, "channel:0", "channel:1")
        time.sleep(2)
        resume(fleet, "channel:0", "channel:1")
        time.sleep(4)
        if IS_CONTROL:
            page.click("button[name=acknowledge]")
        stop(fleet, "channel:0", "channel:1", aircraft=1)
        time.sleep(4)
        top = page.read_all("#alerts li")[0]
        return None if "Aircraft 1" in top else f"aircraft 1 is in the safe state, and the bar says {top!r}"


run_main(test)
