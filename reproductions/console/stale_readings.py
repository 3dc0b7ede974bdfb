"""While the gateway is stopped, readings never turn into `no data`, and Data age stays at 0.2 s.

Steps: open an aircraft, stop the gateway, and read the page after 2.3 s and 10 s. Control: stop the three sensors
instead.
Promise: CON-3, readings over 1.5 s old show `no data`.
The cause and the fix are in journal/bug-076-stale-readings.md.
"""

import time

from console_browser import IS_CONTROL, open_view, resume, start_console, stop

from fleet import run_main


def test(binary: str) -> str | None:
    with start_console(binary) as (fleet, browser):
        page = open_view(fleet, browser)
        names = ["sensor:0", "sensor:1", "sensor:2"] if IS_CONTROL else ["gateway"]
        stop(fleet, *names)
        start, problems = time.monotonic(), []
        for age_s in (2.3, 10):
            time.sleep(start + age_s - time.monotonic())
            readings, banner = page.read_all(".plot strong"), page.read("#connection-error")
            if set(readings) != {"no data"}:
                problems.append(f"after {age_s} s: {readings}, {page.read_all('dl div')[-1]!r}, banner {bool(banner)}")
        resume(fleet, *names)
        return "; ".join(problems) or None


run_main(test)
