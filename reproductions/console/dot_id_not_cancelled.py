"""The console can't cancel a command whose ID is `.` or `..`, so the release executes.

Steps: pause actuator:cargo, `gerrow uplink 0 release-cargo --id ..`, press Cancel, resume. Control: the ID `...`.
Promise: gateway: Commands, an ID is any text of 1 to 64 bytes; console: Cancel in the history.
The cause and the fix are in journal/bug-071-cancel-hits-other-command.md.
"""

import subprocess
import time

from console_browser import IS_CONTROL, get_url, list_commands, open_view, resume, start_console, stop

from fleet import run_main


def test(binary: str) -> str | None:
    with start_console(binary) as (fleet, browser):
        page, command_id = open_view(fleet, browser, "#/commands"), "..." if IS_CONTROL else ".."
        stop(fleet, "actuator:cargo")
        client = subprocess.Popen(
            [
                binary,
                "uplink",
                "0",
                "release-cargo",
                "--yes",
                f"--id={command_id}",
                "--gateway",
                get_url(fleet).rstrip("/"),
            ],
            stdout=subprocess.DEVNULL,
        )
        time.sleep(0.5)
        if client.poll() == 2 and not list_commands(fleet):
            return None
        page.click("button[name=cancel]")
        time.sleep(2)
        resume(fleet, "actuator:cargo")
        client.wait(30)
        state = list_commands(fleet)[0]["state"]
        return f"the cancelled release executed: {page.read('.history > .alert')!r}" if state == "executed" else None


run_main(test)
