"""After a second press of Cut fuel valve on a dead actuator, the tab holds the next command for almost 10 s.

Steps: stop the fuel actuator. Confirm Cut fuel valve; it stays `sent`. Press and confirm it again, which is a Retry.
Confirm Release cargo, whose actuator is healthy. With --setpoint, set the heading instead. Control: no second press.
Promise: API-7, a dead actuator's commands are given up within 2 s if another actuator's command waits; B2.
See journal/bug-214-commands-wait-behind-retried-cut.md.
"""

import sys
import time

from console_browser import IS_CONTROL, list_commands, open_view, resume, start_console, stop

from fleet import run_main, wait_until

ACTION = "set-heading" if "--setpoint" in sys.argv else "release-cargo"


def test_next_command(binary: str) -> str | None:
    with start_console(binary) as (fleet, browser):
        page = open_view(fleet, browser)
        heading = fleet.request("GET", "/v1/aircraft/0")[1]["setpoints"]["heading_deg"]
        stop(fleet, "actuator:fuel")
        page.send_hazard("cut-fuel-valve")
        time.sleep(1.8)
        if not IS_CONTROL:
            page.send_hazard("cut-fuel-valve")
        if ACTION == "set-heading":
            page.set_value(ACTION, round(heading + 10) % 360)
        else:
            page.send_hazard(ACTION)
        start_time = time.monotonic()

        def list_final_states() -> list[str]:
            states = [command["state"] for command in list_commands(fleet) if command["action"] == ACTION]
            return [state for state in states if state in ("executed", "refused", "lost")]

        wait_until(list_final_states, 15, 0.1)
        delay_s, states = time.monotonic() - start_time, list_final_states()
        result = f"{ACTION} was {states} after {delay_s:.1f} s"
        print(result, page.list_outcomes())
        resume(fleet, "actuator:fuel")
        return result if delay_s > 4 or states != ["executed"] else None


run_main(test_next_command)
