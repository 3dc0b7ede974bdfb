"""A fuel cut that is confirmed while an earlier one is being cancelled is never sent.

Steps: pause actuator:fuel. Confirm Cut fuel valve, press Cancel in the history, and confirm Cut fuel valve again.
Resume the actuator. Control: the actuator resumes, and the cancellation ends, before the second press.
Promise: CON-1 and console: Sending a command, if the open command is refused with no known execution, a new command
follows.
The cause and the fix are in journal/bug-073-confirmed-command-not-sent.md.
"""

import time

from console_browser import IS_CONTROL, list_commands, open_view, resume, start_console, stop

from fleet import run_main


def test(binary: str) -> str | None:
    with start_console(binary) as (fleet, browser):
        page = open_view(fleet, browser)
        stop(fleet, "actuator:fuel")
        page.send_hazard("cut-fuel-valve")
        page.click("button[name=cancel]")
        time.sleep(2)
        if IS_CONTROL:
            resume(fleet, "actuator:fuel")
            time.sleep(3)
        page.send_hazard("cut-fuel-valve")
        resume(fleet, "actuator:fuel")
        time.sleep(12)
        states = [command["state"] for command in list_commands(fleet)]
        if not list_commands(fleet)[0]["cancel_requested"] or states[0] == "executed":
            raise RuntimeError(f"the first command was not cancelled: {states}")
        return (
            None
            if len(states) > 1
            else f"the second confirmed fuel cut was not sent; the page has {page.list_outcomes()}"
        )


run_main(test)
