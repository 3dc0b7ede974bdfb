"""Unanswered requests for other aircraft hold all of the console's request slots, and a fuel cut waits in the tab.

Steps: three replicas serve 4 aircraft. The browser's requests for aircraft 1 to 3 get no reply. Send a heading to those
aircraft, and then confirm Cut fuel valve on aircraft 0. With --control every request gets its reply.

Promises: LIM-2 (setpoints can't block a fuel cut); console.md, "A fuel cut waits at most 1.5 s".
"""

import contextlib
import time

from console_browser import Browser, Page
from deployment import get_json, require_setup
from operator_clients import IS_CONTROL, isolate_process, start_fleet, wait_for_commands

from fleet import HTTP_PORT, run_main, wait_until

MAX_DELAY_S = 1.5


def test_fuel_cut_delay(binary: str) -> str | None:
    isolate_process()
    with start_fleet(binary, aircraft_count=4) as fleet, contextlib.closing(Browser()) as browser:
        wait_for_commands(fleet)
        host = fleet.gateway_hosts[0]
        page = Page(browser, f"http://{host}:{HTTP_PORT}/#/?search=1-3")
        page.wait_for("tr[data-aircraft]")
        if not IS_CONTROL:
            page.call("Fetch.enable", patterns=[{"urlPattern": f"*/{aircraft}/commands"} for aircraft in (1, 2, 3)])
        for selector in ("button[name=select]", "details summary"):
            page.click(selector)
            time.sleep(0.6)
        page.set_value("set-heading", 100)
        page.wait_for("#confirm-dialog[open]")
        time.sleep(0.6)
        page.click("#confirm-send")
        page.evaluate("location.hash = '#/aircraft/0'")
        page.send_hazard("cut-fuel-valve")
        start_time = time.monotonic()
        is_stored = wait_until(lambda: get_json(host, "/v1/commands?action=cut-fuel-valve")["commands"], 15, 0.05)
        require_setup(is_stored, "the gateway has no fuel cut after 15 s")
        delay_s = time.monotonic() - start_time
        summary = f"the fuel cut reached the gateway {delay_s:.1f} s after its confirmation"
        print(summary)
        return summary if delay_s > MAX_DELAY_S else None


run_main(test_fuel_cut_delay)
