"""Held history requests occupy the browser's six connections, so a console fuel cut waits and readings go stale.

Steps: the ground round trip is 0.6 s, and six aircraft have 1,500 commands and one console window each. Restart
the only gateway on an empty disk, and confirm Cut fuel valve during the fetch. With --control the disk is kept.

Promises: console.md, "A fuel cut waits at most 1.5 s"; CON-3.

The steps name the failure that the script detects. See journal/bug-504-held-history-blocks-console.md.
"""

import contextlib
import json
import os
import shutil
import time
from concurrent.futures import ThreadPoolExecutor

from console_browser import IS_CONTROL, Browser, Page
from deployment import require_setup
from fault_injection import enter_private_namespaces
from routed_fleet import HTTP_PORT, RoutedFleet

from fleet import run_main, wait_until

WINDOW_COUNT = int(os.environ.get("WINDOW_COUNT", "6"))
COMMAND_COUNT = int(os.environ.get("COMMAND_COUNT", "9000"))
MAX_DELAY_S = 1.5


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


def test_fuel_cut_during_fetch(binary: str) -> str | None:
    enter_private_namespaces()
    with (
        RoutedFleet(binary, 6, onboard_count=1, gateway_count=1, lane_count=1, has_airframe_host=False) as fleet,
        contextlib.closing(Browser()) as browser,
    ):
        fleet.delay_ground_link(0.3, 0, 0)
        fleet.start_hosts()
        fleet.wait_until_healthy()
        gateway = fleet.gateway_hosts[0]

        def post_expired_command(index: int) -> None:
            fields = dict(aircraft=index % 6, value=90, is_new_id=True, issued_at_ms=int(time.time() * 1000) - 60000)
            wait_until(lambda: fleet.post_command(gateway, f"old-{index}", "set-heading", 0, **fields)[0] < 300, 9, 0.1)

        with ThreadPoolExecutor(16) as executor:
            list(executor.map(post_expired_command, range(COMMAND_COUNT)))
        url = f"http://{gateway}:{HTTP_PORT}/#/aircraft"
        windows = [Window(browser, f"{url}/{aircraft}", fleet.token) for aircraft in range(WINDOW_COUNT)]
        last_path = f"/v1/commands/old-{COMMAND_COUNT - 1}"
        is_final = wait_until(lambda: fleet.get_json(gateway, last_path).get("state") == "refused", 60, 0.2)
        require_setup(is_final, f"{last_path} is not refused after 60 s")
        fleet.stop_hosts(gateway)
        if not IS_CONTROL:
            shutil.rmtree(fleet.root / gateway / "data")
        fleet.start_hosts(gateway)
        time.sleep(3)
        samples = []
        for _ in range(40):
            time.sleep(0.1)
            samples.append("no data" in windows[0].read("main"))
        print(f"{sum(samples)} of {len(samples)} samples show 'no data'")
        time.sleep(float(os.environ.get("CONFIRMATION_DELAY_S", "0.3")))
        print("banner:", windows[0].read("#connection-error"))
        times_s = []
        windows[0].send_hazard("cut-fuel-valve", before_sending=lambda: times_s.append(time.time()))

        def list_cuts() -> list | None:
            return fleet.get_json(gateway, "/v1/commands?action=cut-fuel-valve").get("commands")

        wait_until(lambda: not fleet.get_json(gateway, "/v1/aircraft/0").get("gaps"), 40, 0.2)
        print(f"the fetch ended {time.time() - times_s[0]:.1f} s after the confirmation")
        time.sleep(2)
        if not (cuts := wait_until(list_cuts, 12, 0.2)):
            return f"the gateway has no fuel cut; the console shows {windows[0].list_outcomes()}"
        stages = [(stage["state"], round(stage["time_unix_us"] / 1e6 - times_s[0], 2)) for stage in cuts[0]["stages"]]
        summary = f"the fuel cut's stages, in seconds after its confirmation: {stages}"
        print(summary)
        return summary if stages[0][1] > MAX_DELAY_S else None


run_main(test_fuel_cut_during_fetch)
