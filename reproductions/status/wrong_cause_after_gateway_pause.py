"""A safe state during a gateway's pause is blamed on channels that had recovered 3 s earlier.

Steps: stop two channels for 4 s. Stop the gateway. Resume the channels, so that the aircraft flies for 3 s. Stop
both controllers for 2 s. Resume the gateway, and read the Events view. Control: the channels recover before the
gateway stops.
Promise: DUR-8 and events: Events, stored "after any outage, with their original times"; the cause names the silent
processes.

The cause and the fix are in journal/bug-083-safe-state-in-gateway-pause.md.
"""

import time

from console_browser import IS_CONTROL, open_view, resume, start_console, stop

from fleet import run_main


def test(binary: str) -> str | None:
    with start_console(binary) as (fleet, browser):
        stop(fleet, "channel:0", "channel:1")
        time.sleep(4)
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
        rows = open_view(fleet, browser, "#/events").read_all("tbody tr")
        print(*[row for row in rows[::-1] if "started" not in row], sep="\n")
        entries = [row for row in rows if "safe state entered" in row]
        if len(entries) < 2:
            raise RuntimeError("the second safe state was not stored")
        return f"both controllers were stopped, and the event says: {entries[0]}" if "channel:" in entries[0] else None


run_main(test)
