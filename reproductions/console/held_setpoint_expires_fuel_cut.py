"""A console setpoint that waits for a slot holds the tab's fuel cut until it has expired.

Steps: stop `actuator:surfaces`. Another client submits 64 setpoints, which stay open. In the console, set the heading,
and confirm Cut fuel valve. Control: the console sends no setpoint first.
Promise: LIM-2, "setpoints can't block a fuel cut"; API-7; B2.
See journal/bug-280-held-setpoint-expires-fuel-cut.md.
"""

import time

from console_browser import IS_CONTROL, open_view, resume, start_console, stop

from fleet import run_main, wait_until


def test_fuel_cut(binary: str) -> str | None:
    with start_console(binary, airframe="thread") as (fleet, browser):
        page = open_view(fleet, browser)
        stop(fleet, "actuator:surfaces")
        for index in range(64):
            fleet.submit(f"route-{index}", "set-altitude", wait_ms=0, value=3000 + index, ttl_ms=60000, is_new_id=True)
        if not IS_CONTROL:
            page.set_value("set-heading", 100)
        page.send_hazard("cut-fuel-valve")
        start_time = time.monotonic()

        def list_final_commands() -> list[tuple[str, str]]:
            commands = fleet.request("GET", "/v1/commands?action=cut-fuel-valve")[1]["commands"]
            return [(c["state"], c["reason"]) for c in commands if c["state"] in ("executed", "refused", "lost")]

        outcomes = wait_until(list_final_commands, 25, 0.1)
        delay_s = time.monotonic() - start_time
        result = f"the fuel cut is {outcomes} after {delay_s:.1f} s"
        print(result, page.list_outcomes())
        resume(fleet, "actuator:surfaces")
        return result if delay_s > 5 or outcomes[0][0] != "executed" else None


run_main(test_fuel_cut)
