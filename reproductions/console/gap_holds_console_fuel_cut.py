"""A release that gets 503 for its dead actuator's gap holds the console's fuel cut in the tab until the release
expires.

Steps: actuator:cargo is paused. The gateway is killed as Release cargo is confirmed, and its supervisor restarts it
at once. Confirm Cut fuel valve. Control: the gateway is killed 0.3 s after the release's confirmation, so it has
stored it.
Promises: API-7 (a dead actuator delays another's command by at most 2 s), CON-1.
"""

import signal
import time

from console_browser import IS_CONTROL, list_commands, open_view, start_console, stop

from fleet import run_main, wait_until

# The gateway's wait of 1.8 s after a start, API-7's 2 s, and a margin.
MAX_DELAY_S = 5


def test_fuel_cut_delay(binary: str) -> str | None:
    with start_console(binary, airframe="thread") as (fleet, browser):
        page = open_view(fleet, browser)
        stop(fleet, "actuator:cargo")
        time.sleep(4)
        page.send_hazard("release-cargo", before_sending=None if IS_CONTROL else lambda: stop(fleet, "gateway"))
        time.sleep(0.2)
        fleet.send_signal("gateway", signal.SIGKILL)
        page.send_hazard("cut-fuel-valve")
        start_time = time.monotonic()
        is_cut = wait_until(lambda: fleet.physics.get_latest()["is_fuel_cut"], 14)
        delay_s = time.monotonic() - start_time
        print(page.list_outcomes(), [(command["action"], command["state"]) for command in list_commands(fleet)])
        summary = f"the fuel cut executed after {delay_s:.1f} s" if is_cut else "the fuel cut never executed"
        print(summary)
        return summary if delay_s > MAX_DELAY_S else None


run_main(test_fuel_cut_delay)
