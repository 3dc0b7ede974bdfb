"""The outage banner gives a recent time for readings that are as old as the tab has been hidden.

Steps: open an aircraft, and switch to another tab for 25 s. Stop the gateway, wait 5 s, and switch back.
Control: the tab stays visible.
Promise: CON-3 and console: Alerts, the banner gives the time of the last update.
The cause and the fix are in journal/bug-076-stale-readings.md.
"""

import calendar
import re
import time

from console_browser import IS_CONTROL, Page, open_view, resume, start_console, stop

from fleet import run_main


def test(binary: str) -> str | None:
    with start_console(binary) as (fleet, browser):
        page = open_view(fleet, browser)
        page.set_value("set-altitude", 3900)
        time.sleep(2)
        if not IS_CONTROL:
            browser.call("Target.activateTarget", targetId=Page(browser, "about:blank").target)
            time.sleep(1)
            if not page.evaluate("document.hidden"):
                raise RuntimeError("the tab is not hidden")
        time.sleep(25)
        true_m = fleet.request("GET", "/v1/aircraft/0")[1]["samples"]["altitude_m"]
        stop_s = time.time()
        stop(fleet, "gateway")
        time.sleep(5)
        browser.call("Target.activateTarget", targetId=page.target)
        time.sleep(5)
        banner, reading = page.read("#connection-error"), page.read_all(".plot strong")[0]
        resume(fleet, "gateway")
        print(f"{banner!r}; altitude {reading!r}; at the stop it was {true_m:.0f} m")
        if reading == "no data" or not (match := re.search(r"(\d\d):(\d\d):(\d\d)", banner)):
            return None
        banner_s = calendar.timegm((1970, 1, 1, *map(int, match.groups())))
        is_wrong = (stop_s - banner_s) % 86400 < 5 and abs(float(reading.split()[0]) - true_m) > 80
        return f"the banner dates {reading} at {match[0]}, when the altitude was {true_m:.0f} m" if is_wrong else None


run_main(test)
