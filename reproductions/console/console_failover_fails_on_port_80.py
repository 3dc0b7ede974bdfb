"""With `port = 80` in the fleet file, the console never continues on another replica, and a fuel cut is not sent.

Steps: three replicas listen on port 80. Open the console at the first, kill that host, and confirm a fuel cut.
With --control the port is 81.

Promises: CON-3 (the page changes replica after 0.75 s), FLT-2 (one failed replica costs no command).

Cause: `is_replica_origin` in http/access.rs compares `http://HOST:80` with the `Origin` header, in which a browser
omits the default port. The other replicas therefore send no CORS headers.
"""

import os
import sys
import time

os.environ["HTTP_PORT"] = "81" if "--control" in sys.argv else "80"
from console_browser import Browser, Page  # noqa: E402
from operator_clients import add_operator, isolate_process, send_authorized, start_fleet  # noqa: E402

from fleet import HTTP_PORT, run_main  # noqa: E402


def test_console_failover(binary: str) -> str | None:
    isolate_process()
    with start_fleet(binary) as fleet:
        token = add_operator(fleet, "pilot", "hazardous")
        first_host, second_host, _ = fleet.gateway_hosts
        browser = Browser()
        try:
            page = Page(browser, f"http://{first_host}:{HTTP_PORT}/#/aircraft/0")
            page.wait_for("#token-dialog[open]")
            page.type_text("#token", token)
            page.press_enter()
            page.wait_for(".plot")
            fleet.stop_hosts(first_host)
            time.sleep(4)
            page.send_hazard("cut-fuel-valve")
            time.sleep(11)
            print("banner:", repr(page.read("#connection-error")), "outcomes:", page.list_outcomes())
        finally:
            browser.close()
        commands = send_authorized(second_host, token, "GET", "/v1/commands")[1]["commands"]
        states = [command["state"] for command in commands]
        return None if states == ["executed"] else f"expected the command states ['executed'], got {states}"


run_main(test_console_failover)
