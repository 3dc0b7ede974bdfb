"""Cut, restart, cut during a short pause of the gateway ends with the restart as the last command.

Steps: stop the gateway; confirm Cut fuel valve, Restart engine and Cut fuel valve; resume. Control: no pause.
Promise: CON-1, commands execute in the operator's order.
The cause and the fix are in journal/bug-072-console-order.md.
"""

import time

from console_browser import IS_CONTROL, list_commands, open_view, resume, start_console, stop

from fleet import run_main


def test(binary: str) -> str | None:
    with start_console(binary) as (fleet, browser):
        page = open_view(fleet, browser)
        if not IS_CONTROL:
            stop(fleet, "gateway")
        for action in ("cut-fuel-valve", "restart-engine", "cut-fuel-valve"):
            page.send_hazard(action)
            time.sleep(0.3)
        resume(fleet, "gateway")
        time.sleep(6)
        executed = [command["action"] for command in list_commands(fleet) if command["state"] == "executed"]
        print(page.list_outcomes())
        return (
            f"the last confirmation was a fuel cut, and these executed: {executed}"
            if executed[-1:] == ["restart-engine"]
            else None
        )


run_main(test)
