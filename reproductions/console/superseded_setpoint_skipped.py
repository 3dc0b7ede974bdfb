"""A later setpoint makes the tab drop an earlier one, and the release between them goes out without it.

Steps: during a 5 s pause of the gateway, set 2500 m, confirm Release cargo, and set 3200 m. Control: the third command
is a heading.
Promise: CON-1, commands execute in the operator's order: the page repeats a command until it expires, and the next
one waits.
The cause and the fix are in journal/bug-073-confirmed-command-not-sent.md.
"""

import time

from console_browser import IS_CONTROL, list_commands, open_view, resume, start_console, stop

from fleet import run_main


def test(binary: str) -> str | None:
    with start_console(binary) as (fleet, browser):
        page = open_view(fleet, browser)
        stop(fleet, "gateway")
        start = time.monotonic()
        time.sleep(1.2)
        page.set_value("set-altitude", 2500)
        page.send_hazard("release-cargo")
        last = ("set-heading", 100) if IS_CONTROL else ("set-altitude", 3200)
        page.set_value(*last)
        time.sleep(max(0, start + 5 - time.monotonic()))
        resume(fleet, "gateway")
        time.sleep(5)
        executed = [(c["action"], c["value"]) for c in list_commands(fleet) if c["state"] == "executed"]
        print(page.list_outcomes())
        return (
            None
            if executed[:2] == [("set-altitude", 2500), ("release-cargo", None)]
            else f"executed in this order: {executed}"
        )


run_main(test)
