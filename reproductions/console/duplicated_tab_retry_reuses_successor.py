"""A fuel cut that is confirmed in a duplicated tab, on a healthy aircraft, never executes.

Steps: the link to the aircraft fails, and two channels pause. Confirm Cut fuel valve, and duplicate the tab. Confirm it
again in the first tab. Press it in the duplicate, which opens the dialog. The link returns: the first cut and its
successor `ID-2` are refused. The channels resume, and the aircraft flies again. Confirm the dialog.
Control: the last press is in the first tab.
Promise: CON-1, and the dialog's own text: if the earlier command is refused, "a new command is sent in its place".

The cause and the fix are in journal/bug-523-duplicated-tab-reuses-successor.md.
"""

import subprocess
import time

from console_browser import IS_CONTROL, Browser, Page, list_commands, open_view, resume, start_console, stop
from deployment import require_setup

from fleet import run_main, wait_until


def run_nft(text: str) -> None:
    subprocess.run(["nft", "-f", "-"], input=text, text=True, check=True)


def duplicate_tab(browser: Browser, page: Page) -> Page:
    """`window.open` copies sessionStorage, as the browser's Duplicate does."""
    page.call("Runtime.evaluate", expression="void window.open(location.href)", userGesture=True)

    def find_target() -> str | None:
        return next(
            (
                target["targetId"]
                for target in browser.call("Target.getTargets")["targetInfos"]
                if target.get("openerId") == page.target
            ),
            None,
        )

    copy = Page.__new__(Page)
    copy.browser, copy.target = browser, require_setup(wait_until(find_target, 5), "no second tab")
    copy.session = browser.call("Target.attachToTarget", targetId=copy.target, flatten=True)["sessionId"]
    copy.wait_for(".plot")
    return copy


def test_retry_in_duplicate(binary: str) -> str | None:
    with start_console(binary, airframe="thread") as (fleet, browser):
        pid = fleet.find_process("gateway")[1]
        sockets = subprocess.run(["ss", "-Hlunp"], capture_output=True, text=True, check=True).stdout.splitlines()
        ip, port = next(line for line in sockets if f"pid={pid}," in line).split()[3].split(":")

        def list_states() -> list[str]:
            return [command["state"] for command in list_commands(fleet)]

        page = open_view(fleet, browser)
        run_nft(
            f"table ip link {{ chain input {{ type filter hook input priority 0; "
            f"ip daddr {ip} udp dport {port} drop; ip saddr {ip} udp sport {port} drop; }}; }}"
        )
        stop(fleet, "channel:0", "channel:1")
        time.sleep(4)
        page.send_hazard("cut-fuel-valve")
        duplicate = duplicate_tab(browser, page)
        page.call("Page.bringToFront")
        page.send_hazard("cut-fuel-valve")
        last_page = page if IS_CONTROL else duplicate
        last_page.call("Page.bringToFront")
        last_page.click("button[name=hazard][value=cut-fuel-valve]")
        run_nft("delete table ip link")
        is_refused = wait_until(lambda: list_states() == ["refused"] * 2, 12, 0.1)
        require_setup(is_refused, f"expected two refused commands, got {list_states()}")
        resume(fleet, "channel:0", "channel:1")
        fleet.wait_for_flight()
        print("dialog:", last_page.read("#confirm-dialog"))
        last_page.confirm(0)
        time.sleep(12)
        print(last_page.list_outcomes())
        if not fleet.physics.get_latest()["is_fuel_cut"]:
            return f"is_fuel_cut is false 12 s after the confirmation; the states are {list_states()}"
    return None


run_main(test_retry_in_duplicate)
