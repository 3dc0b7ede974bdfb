"""A second fault erases the unacknowledged alert of a safe state, with its cause and its time.

Steps: stop two channels for 2 s, acknowledge nothing, and then stop actuator:cargo. Control: no second fault.
Promise: DUR-8, a critical alert stays until it is acknowledged.

The cause and the fix are in journal/bug-082-alert-hides-fault.md.
"""

import time

from console_browser import IS_CONTROL, open_view, resume, start_console, stop

from fleet import run_main


def test(binary: str) -> str | None:
    with start_console(binary) as (fleet, browser):
        page = open_view(fleet, browser, "#/")
        stop(fleet, "channel:0", "channel:1")
        time.sleep(2)
        resume(fleet, "channel:0", "channel:1")
        time.sleep(4)
        if "safe state" not in (before := page.read("#alerts")):
            raise RuntimeError(f"no alert for the safe state: {before}")
        if not IS_CONTROL:
            stop(fleet, "actuator:cargo")
        time.sleep(5)
        after = page.evaluate("document.querySelector('#alerts').textContent")
        if "safe state" not in after and page.read_all("button[name=expand]:not([hidden])"):
            page.click("button[name=expand]")
            time.sleep(0.3)
            after = page.read("#alerts")
        return None if "safe state" in after else f"{before!r} became {page.read('#alerts')!r} with no acknowledgement"


run_main(test)
