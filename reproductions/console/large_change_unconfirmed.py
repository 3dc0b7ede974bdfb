"""A change of 1800 m executes without a confirmation if the previous setpoint is still open.

Steps: the setpoint is 3000 m. While the gateway pauses for about 1 s, set 3900 and then 2100. Control: no pause.
Promise: CON-2, changes over 1000 m need confirmation.
The cause and the fix are in journal/bug-075-large-change-unconfirmed.md.
"""

import time

from console_browser import IS_CONTROL, list_commands, open_view, resume, start_console, stop

from fleet import run_main


def test(binary: str) -> str | None:
    with start_console(binary) as (fleet, browser):
        page = open_view(fleet, browser)
        if not IS_CONTROL:
            stop(fleet, "gateway")
        page.set_value("set-altitude", 3900)
        time.sleep(1)
        page.set_value("set-altitude", 2100)
        resume(fleet, "gateway")
        time.sleep(3)
        executed = [command["value"] for command in list_commands(fleet) if command["state"] == "executed"]
        print("executed:", executed, "dialog:", page.has_dialog())
        return "the setpoint went from 3900 m to 2100 m with no confirmation" if executed == [3900, 2100] else None


run_main(test)
