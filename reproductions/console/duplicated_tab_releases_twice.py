"""Retry of one cargo release in a tab and in its duplicate releases cargo twice.

Steps: the workstation loses its link to the gateway. Confirm Release cargo, which ends as `unknown`. The tab has a
duplicate, with a copy of its sessionStorage. Confirm Retry, under the same ID, in both. The link returns. With
--control both retries are in the first tab.

Promises: B6 (no command is sent twice), CON-1.

The cause and the fix are in journal/bug-125-duplicated-tab.md.
"""

import subprocess
import time

from console_browser import IS_CONTROL, Browser, Page, list_commands, open_view, start_console
from deployment import require_setup

from fleet import HTTP_PORT, run_main, wait_until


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


def test_duplicated_tab(binary: str) -> str | None:
    with start_console(binary, airframe="thread") as (fleet, browser):

        def cut_link() -> None:
            run_nft(
                "table ip link "
                f"{{ chain input {{ type filter hook input priority 0; "
                f"tcp dport {HTTP_PORT} reject with tcp reset; }}; }}"
            )

        def restore_link() -> None:
            run_nft("delete table ip link")

        page = open_view(fleet, browser)
        page.send_hazard("release-cargo", before_sending=cut_link)
        time.sleep(11)
        restore_link()
        copy = duplicate_tab(browser, page)
        cut_link()
        for tab in (page, page if IS_CONTROL else copy):
            tab.call("Page.bringToFront")
            time.sleep(0.7)
            print("before Retry:", tab.list_outcomes())
            tab.click("button[name=retry]")
            tab.confirm(0)
        restore_link()
        time.sleep(6)
        print([(command["id"], command["state"]) for command in list_commands(fleet)])
        count = require_setup(fleet.physics.count_releases(), "no Retry released the cargo")
        return f"two retries of one release released cargo {count} times" if count > 1 else None


run_main(test_duplicated_tab)
