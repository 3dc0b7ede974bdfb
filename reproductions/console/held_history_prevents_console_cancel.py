"""During a fetch, the console has no Cancel button for an open release, which then executes.

Steps: the ground round trip is 0.6 s, and the aircraft has 2,000 commands. Restart the only gateway on an empty disk.
After 5 s, pause the cargo actuator, confirm Release cargo, and wait 8 s for its Cancel button. The actuator resumes.
With --control the disk is kept.

Promises: API-5; console.md, "**Cancel** in the history"; the banner appears "if no gateway replies within 3 s".

The steps name the failure that the script detects. See journal/bug-504-held-history-blocks-console.md.
"""

import contextlib
import json
import os
import shutil
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from console_browser import IS_CONTROL, Browser, Page
from deployment import require_setup
from fault_injection import enter_private_namespaces
from routed_fleet import HTTP_PORT, RoutedFleet

from fleet import run_main, wait_until

COMMAND_COUNT = 2000


class Window(Page):
    def __init__(self, browser: Browser, url: str, token: str) -> None:
        self.browser = browser
        self.target = browser.call("Target.createTarget", url="about:blank", newWindow=True)["targetId"]
        self.session = browser.call("Target.attachToTarget", targetId=self.target, flatten=True)["sessionId"]
        self.call("Page.enable")
        source = f"sessionStorage.setItem('gerrow-token', {json.dumps(token)})"
        self.call("Page.addScriptToEvaluateOnNewDocument", source=source)
        self.call("Page.navigate", url=url)
        self.wait_for(".plot")


def test_cancel_during_fetch(binary: str) -> str | None:
    enter_private_namespaces()
    with (
        RoutedFleet(binary, onboard_count=1, gateway_count=1, lane_count=1, has_airframe_host=False) as fleet,
        contextlib.closing(Browser()) as browser,
    ):
        fleet.delay_ground_link(0.3, 0, 0)
        fleet.start_hosts()
        fleet.wait_until_healthy()
        gateway = fleet.gateway_hosts[0]

        def post_expired_command(index: int) -> None:
            fields = dict(value=90, is_new_id=True, issued_at_ms=int(time.time() * 1000) - 60000)
            wait_until(lambda: fleet.post_command(gateway, f"old-{index}", "set-heading", 0, **fields)[0] < 300, 9, 0.1)

        with ThreadPoolExecutor(16) as executor:
            list(executor.map(post_expired_command, range(COMMAND_COUNT)))
        url = f"http://{gateway}:{HTTP_PORT}/#/aircraft"
        page = Window(browser, f"{url}/0", fleet.token)
        last_path = f"/v1/commands/old-{COMMAND_COUNT - 1}"
        is_final = wait_until(lambda: fleet.get_json(gateway, last_path).get("state") == "refused", 60, 0.2)
        require_setup(is_final, f"{last_path} is not refused after 60 s")
        fleet.stop_hosts(gateway)
        if not IS_CONTROL:
            shutil.rmtree(fleet.root / gateway / "data")
        fleet.start_hosts(gateway)
        time.sleep(5)
        pid = fleet.find_processes("actuator:cargo")[0][1]
        page.send_hazard("release-cargo", before_sending=lambda: os.kill(pid, signal.SIGSTOP))
        has_button = wait_until(lambda: page.read_all("button[name=cancel][value^=console-]"), 8, 0.1)
        print("outcomes:", page.list_outcomes(), "banner:", page.read("#connection-error"))
        if has_button:
            page.click("button[name=cancel][value^=console-]")
            time.sleep(3)
        os.kill(pid, signal.SIGCONT)
        time.sleep(5)
        print("outcomes:", page.list_outcomes())
        return None if has_button else "the open release had no Cancel button for 8 s"


run_main(test_cancel_during_fetch)
