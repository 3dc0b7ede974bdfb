"""After a gateway's restart on its intact disk, the release dialog omits another operator's executed release.

Steps: another operator releases the cargo. One controller pauses, and the only gateway restarts. Press Release cargo
once the gateway replies, and confirm 1.5 s later. With --open-command all computers run, and a setpoint is in flight at
the restart. With --control the gateway restarts with neither.

Promises: CON-2; console.md, the confirmation "names the ID and the action's latest execution".

The steps name the failure that the script detects. See journal/bug-504-held-history-blocks-console.md.
"""

import sys
import time

from console_browser import IS_CONTROL, open_view, start_console, stop
from deployment import require_executed, require_setup

from fleet import run_main, wait_until


def test_release_dialog(binary: str) -> str | None:
    with start_console(binary, airframe="thread") as (fleet, browser):
        require_executed(fleet.submit("other-release", "release-cargo"))
        page = open_view(fleet, browser)
        if "--open-command" in sys.argv:
            for index in range(5):
                fleet.submit(f"turn-{index}", "set-heading", wait_ms=0, value=95)
        elif not IS_CONTROL:
            stop(fleet, "controller:1")
        fleet.restart_process("gateway", lambda _: None)
        require_setup(wait_until(lambda: fleet.request("GET", "/v1/aircraft/0")[0] == 200, 10), "no gateway after 10 s")
        page.click("button[name=hazard][value=release-cargo]")
        has_notice = wait_until(lambda: "already executed" in page.read("#confirm-dialog"), 1)
        if has_notice:
            return None
        texts = []
        page.confirm(0, lambda: texts.append(page.read("#confirm-dialog")))
        time.sleep(7)
        if "already executed" in texts[0]:
            return None
        return f"{fleet.physics.count_releases()} releases executed; the confirmed dialog read: {texts[0]}"


run_main(test_release_dialog)
