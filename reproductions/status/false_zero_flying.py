"""After a restart of the gateway, the fleet view shows `0 of N flying` and `not yet flying` as current.

Steps: open the fleet view, and kill the gateway three times; the aircraft fly on. Control: pause it for 1 s instead.
Promise: gateway: Alerts and metrics (API-9), `warning` is for an aircraft that is starting; no aircraft was.

The cause and the fix are in journal/bug-087-false-zero-flying.md.
"""

import signal
import time

from console_browser import IS_CONTROL, open_view, resume, start_console, stop

from fleet import run_main


def test(binary: str) -> str | None:
    with start_console(binary, aircraft_count=2) as (fleet, browser):
        page, durations = open_view(fleet, browser, "#/"), []
        for _ in range(3):
            if IS_CONTROL:
                stop(fleet, "gateway")
                time.sleep(1)
                resume(fleet, "gateway")
            else:
                fleet.send_signal("gateway", signal.SIGKILL)
            deadline, times = time.monotonic() + 6.3, []
            while time.monotonic() < deadline:
                if page.read(".counters").replace(" ", "").startswith("0of") and not page.read("#connection-error"):
                    times.append(time.monotonic())
                time.sleep(0.05)
            durations += [round(times[-1] - times[0], 1)] if times else []
        return (
            f"'0 of 2 flying' was shown as current after {len(durations)} of 3 restarts, for {durations} s"
            if durations
            else None
        )


run_main(test)
