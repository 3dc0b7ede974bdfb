"""A confirmed Retry of a fuel cut is never sent, and shows `sending` for ever, with no Retry or Dismiss.

Steps: stop the gateway. Cut fuel, and wait until it has expired. Set a heading, and confirm Retry on the fuel cut.
After 15 s kill the gateway, which restarts. Control: no heading.
Promise: CON-1 and console: Sending a command, `sending` is in progress, a command expires after 10 s, and is then
`unknown` or final.
The cause and the fix are in journal/bug-073-confirmed-command-not-sent.md.
"""

import signal
import time

from console_browser import IS_CONTROL, list_commands, open_view, start_console, stop

from fleet import run_main


def test(binary: str) -> str | None:
    with start_console(binary) as (fleet, browser):
        page = open_view(fleet, browser)
        stop(fleet, "gateway")
        page.send_hazard("cut-fuel-valve")
        time.sleep(14)
        if not IS_CONTROL:
            page.set_value("set-heading", 100)
        page.click("button[name=retry]")
        page.confirm(0)
        time.sleep(15)
        fleet.send_signal("gateway", signal.SIGKILL)
        time.sleep(20)
        cuts = [text for text in page.list_outcomes() if "cut-fuel-valve" in text]
        print(cuts, "the gateway has:", [(c["action"], c["state"]) for c in list_commands(fleet)])
        return (
            f"35 s after the Retry, with a healthy gateway: {cuts}"
            if any(t.startswith("sending") for t in cuts)
            else None
        )


run_main(test)
