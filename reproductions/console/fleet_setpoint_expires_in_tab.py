"""A console setpoint for all 400 aircraft leaves the tab so slowly, on loopback, that many commands expire in it.

Steps: start the gateway of a fleet of 400, and the five hosts that fly aircraft 0, 80, 160, 240 and 320. Select all
in the fleet view, and confirm a heading. Count the commands that reach the gateway after their 10 s. Control: open
the events view directly after the confirmation, so that the outcomes are not rendered.
Promise: B2 and B8; docs/console.md, a setpoint for the selected aircraft; CON-1.
See journal/bug-296-fleet-setpoint-expires-in-tab.md.
"""

import json
import time

from console_browser import IS_CONTROL, Browser, Page
from deployment import BASE_PORT, Deployment, get_json, require_setup
from operator_procedures import run_isolated

from fleet import HTTP_PORT, wait_until

IP = "127.0.0.1"
HOSTS = [f"127.9.{9 + index // 200}.{1 + index % 200}" for index in range(400)]


def list_all_commands() -> list[dict] | None:
    commands = get_json(IP, "/v1/commands?limit=400")["commands"]
    return commands if len(commands) == 400 else None


def test_group_setpoint(binary: str) -> str | None:
    with Deployment(binary, gateway_count=1) as fleet:
        ground_host = fleet.gateway_hosts[0]
        (fleet.root / "fleet.toml").write_text(
            f"version = 2\naircraft = 400\nbase_port = {BASE_PORT}\nsurface_lanes = 1\nhosts = {json.dumps(HOSTS)}\n"
            f'gateway_hosts = ["{ground_host}"]\n[[gateway]]\nhost = "{ground_host}"\nlisten = "{IP}:{HTTP_PORT}"\n'
        )
        require_setup(fleet.generate_keys().returncode == 0, "gerrow keygen failed")
        fleet.start_hosts(ground_host, *HOSTS[::80])
        require_setup(wait_until(lambda: get_json(IP, "/v1/aircraft/0").get("accepts_commands"), 30, 0.2), "no flight")
        time.sleep(10)
        browser = Browser()
        try:
            page = Page(browser, f"http://{IP}:{HTTP_PORT}/#/")
            page.wait_for("main .panel")
            time.sleep(2)
            page.click("button[name=select]")
            page.click("details summary")
            page.set_value("set-heading", 100)
            start_time = time.time()
            page.click("#confirm-send")
            if IS_CONTROL:
                time.sleep(0.2)
                page.evaluate("location.hash = '#/events'")
            commands = require_setup(wait_until(list_all_commands, 100, 1), "fewer than 400 commands after 100 s")
            time.sleep(2)
            states = {c["aircraft"]: c["state"] for c in list_all_commands() if c["aircraft"] % 80 == 0}
        finally:
            browser.close()
    delays_s = [command["stages"][0]["time_unix_us"] / 1e6 - start_time for command in commands]
    late_count = sum(delay_s > 10 for delay_s in delays_s)
    summary = (
        f"{late_count} of 400 arrived after 10 s, the last after {max(delays_s):.1f} s; the flying ones are {states}"
    )
    print(summary)
    return summary if late_count else None


run_isolated(test_group_setpoint)
