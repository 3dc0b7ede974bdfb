"""After one failover, signing in again loses the tab's outcomes, among them an `unknown` cargo release.

Steps: open the console at a follower, with a token. Confirm Release cargo while the aircraft's link to the ground is
down, so that it executes and ends as `unknown`. The follower pauses for 2 s. Sign out, and sign in with the same
token. With --control there is no pause.

Promise: CON-1, any outcome but `executed` survives reloads until dismissed, and a second press keeps an open
command's ID.

The cause and the fix are in journal/bug-128-sign-in-loses-outcomes.md.
"""

import contextlib
import os
import signal
import time

from console_browser import Browser, Page
from deployment import require_setup
from fault_injection import drop_packets
from operator_clients import IS_CONTROL, add_operator, isolate_process, start_fleet

from fleet import HTTP_PORT, run_main, wait_until


def sign_in(page: Page, token: str) -> None:
    page.wait_for("#token-dialog[open]")
    page.type_text("#token", token)
    page.press_enter()
    page.wait_for(".plot")
    time.sleep(1)


def test_sign_in(binary: str) -> str | None:
    isolate_process()
    with start_fleet(binary, has_external_physics=True) as fleet, contextlib.closing(Browser()) as browser:
        follower = fleet.get_replica_roles()[1][0]
        token = add_operator(fleet, "pilot", "hazardous")
        page = Page(browser, f"http://{follower}:{HTTP_PORT}/#/aircraft/0")
        sign_in(page, token)

        def cut_downlink() -> None:
            for source in fleet.onboard_hosts + fleet.airframe_hosts:
                for host in fleet.gateway_hosts:
                    drop_packets(f"from {source} to {host} ipproto udp")

        page.send_hazard("release-cargo", before_sending=cut_downlink)
        page.wait_for("button[name=retry]", 25)
        if not IS_CONTROL:
            pid = fleet.get_pid(follower, "gateway")
            os.kill(pid, signal.SIGSTOP)
            time.sleep(2)
            os.kill(pid, signal.SIGCONT)
        time.sleep(4)
        outcomes = require_setup(page.list_outcomes(), "the page lists no outcome")
        page.click("#sign-out")
        sign_in(page, token)
        print(
            "before:",
            outcomes,
            "after:",
            page.list_outcomes(),
            "at",
            page.evaluate("location.origin"),
            "releases:",
            fleet.physics.count_releases(),
        )
        return (
            None
            if wait_until(page.list_outcomes, 3)
            else ("the `unknown` release is no longer listed, although nobody dismissed it")
        )


run_main(test_sign_in)
