"""A confirmed Retry of a fuel cut sends no successor if the gateway itself cancelled the command after a failed commit.

Steps: the single gateway's disk fills as Cut fuel valve is confirmed, so the page shows `unknown`. Confirm Retry. The
disk gets space again, and the command is `refused`. Control: the gateway is unreachable for 11 s instead, which also
gives `refused`.
Promise: CON-1; docs/console.md, "If a non-repeatable one is then `refused` or `lost` within 10 s, a new command
follows".
"""

import subprocess
import time

from console_browser import IS_CONTROL, Browser, Page
from deployment import Deployment, get_json, require_setup
from fault_injection import fill_filesystem, mount_tmpfs
from operator_procedures import run_isolated

from fleet import HTTP_PORT, wait_until


def run_nft(text: str) -> None:
    subprocess.run(["nft", "-f", "-"], input=text, text=True, check=True)


def test_retry_after_failed_commit(binary: str) -> str | None:
    with Deployment(binary, gateway_count=1, has_external_physics=True) as fleet:
        host = fleet.gateway_hosts[0]
        directory = fleet.get_gateway_directory(host)
        mount_tmpfs(fleet, directory, 16)
        fleet.start_hosts()
        fleet.wait_for_flight()
        browser = Browser()
        fleet.exit_stack.callback(browser.close)
        page = Page(browser, f"http://{host}:{HTTP_PORT}/#/aircraft/0")
        page.wait_for(".plot")
        time.sleep(6)
        if IS_CONTROL:
            rule = f"tcp dport {HTTP_PORT} reject with tcp reset"
            run_nft(f"table ip link {{ chain input {{ type filter hook input priority 0; {rule}; }}; }}")
        page.send_hazard("cut-fuel-valve", before_sending=None if IS_CONTROL else lambda: fill_filesystem(directory))
        time.sleep(11 if IS_CONTROL else 1)
        print("before Retry:", page.list_outcomes())
        page.click("button[name=retry]")
        page.confirm(0)
        time.sleep(1)
        if IS_CONTROL:
            run_nft("delete table ip link")
        else:
            (directory / "filler").unlink()
        is_fuel_cut = wait_until(lambda: fleet.physics.get_latest()["is_fuel_cut"], 11)
        states = [(command["id"], command["state"]) for command in get_json(host, "/v1/commands")["commands"]]
        require_setup(any(state == "refused" for _, state in states), f"expected a refused command, got {states}")
        summary = f"is_fuel_cut = {is_fuel_cut}; the gateway has {states}; the page shows {page.list_outcomes()}"
        print(summary)
        return None if is_fuel_cut else summary


run_isolated(test_retry_after_failed_commit)
