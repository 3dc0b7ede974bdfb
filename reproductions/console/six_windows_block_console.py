"""With six console windows open, no window can send a command, and a confirmed fuel cut never reaches the gateway.

Steps: open the console in six visible windows of one browser, one for each aircraft. Confirm Cut fuel valve in the
first. No fault is injected. With --control there are five windows.

Promises: B2 (exactly once unless both controllers are down), CON-1.

The cause and the fix are in journal/bug-123-six-windows.md.
"""

import time

from console_browser import IS_CONTROL, Browser, Page, get_url, list_commands, start_console
from deployment import require_setup

from fleet import run_main, wait_until


class Window(Page):
    def __init__(self, browser: Browser, url: str) -> None:
        self.browser = browser
        self.target = browser.call("Target.createTarget", url=url, newWindow=True)["targetId"]
        self.session = browser.call("Target.attachToTarget", targetId=self.target, flatten=True)["sessionId"]


def test_six_windows(binary: str) -> str | None:
    with start_console(binary, aircraft_count=6) as (fleet, browser):
        windows = []
        for aircraft in range(5 if IS_CONTROL else 6):
            windows.append(Window(browser, f"{get_url(fleet)}#/aircraft/{aircraft}"))
            windows[-1].wait_for("#operator:not(:empty)")
            time.sleep(1)
        require_setup(not any(window.evaluate("document.hidden") for window in windows), "a window is hidden")
        windows[0].send_hazard("cut-fuel-valve")
        is_executed = wait_until(
            lambda: any(command["state"] == "executed" for command in list_commands(fleet)), 15, 0.2
        )
        print("outcomes:", windows[0].list_outcomes(), "banner:", windows[0].read("#connection-error"))
        if not is_executed:
            mode = fleet.request("GET", "/v1/aircraft/0")[1]["mode"]
            return (
                f"15 s after the confirmed fuel cut, the gateway has {len(list_commands(fleet))} commands; aircraft "
                f"0 is {mode}"
            )
    return None


run_main(test_six_windows)
