"""After a second press of Release cargo on a dead actuator, the tab holds a fuel cut for 9 s, with a healthy gateway.

Steps: stop actuator:cargo. Confirm Release cargo; it stays `sent`. Press and confirm it again, which is a Retry.
Confirm Cut fuel valve. Control: no second press.
Promise: CON-1 and console: Sending a command, the next command waits only while the gateway gives no reply; gateway:
Commands, an unresponsive actuator's commands are given up within 2 s when another actuator's command waits.
The cause and the fix are in journal/bug-074-retry-holds-fuel-cut.md.
"""

import time

from console_browser import IS_CONTROL, list_commands, open_view, resume, start_console, stop

from fleet import run_main, wait_until


def test(binary: str) -> str | None:
    with start_console(binary) as (fleet, browser):
        page = open_view(fleet, browser)
        stop(fleet, "actuator:cargo")
        page.send_hazard("release-cargo")
        time.sleep(0.6)
        if not IS_CONTROL:
            page.send_hazard("release-cargo")
        page.send_hazard("cut-fuel-valve")
        start = time.monotonic()

        def find_cut():
            return [c for c in list_commands(fleet) if c["action"] == "cut-fuel-valve"]

        wait_until(find_cut, 15, 0.1)
        held_s = time.monotonic() - start
        wait_until(lambda: any(c["state"] in ("executed", "refused", "lost") for c in find_cut()), 10, 0.1)
        delay_s, states = time.monotonic() - start, [c["state"] for c in find_cut()]
        resume(fleet, "actuator:cargo")
        result = f"the fuel cut reached the gateway after {held_s:.1f} s and was {states} after {delay_s:.1f} s"
        print(result)
        return result if delay_s > 4 or states != ["executed"] else None


run_main(test)
