"""A duplicated tab that the operator never touches sends a fuel cut after the operator's last command, Restart engine.

Steps: the link to the aircraft fails. Confirm Cut fuel valve; it stays `queued`. Confirm it again 7 s later. Duplicate
the tab (`window.open` copies the session storage, as Duplicate does). In the first tab, confirm Restart engine. The
link returns. The restart executes, and then the duplicate's fuel cut. Control: the tab is not duplicated.
Promise: CON-1, commands execute in the operator's order; console.md, a successor follows only before the next command.
The cause and the fix are in journal/bug-202-duplicated-tab-cuts-after-restart.md.
"""

import subprocess
import time

from console_browser import IS_CONTROL, list_commands, open_view, start_console

from fleet import run_main


def run_nft(text: str) -> None:
    subprocess.run(["nft", "-f", "-"], input=text, text=True, check=True)


def test(binary: str) -> str | None:
    with start_console(binary, airframe="thread") as (fleet, browser):
        pid = fleet.find_process("gateway")[1]
        sockets = subprocess.run(["ss", "-Hlunp"], capture_output=True, text=True, check=True).stdout.splitlines()
        ip, port = next(line for line in sockets if f"pid={pid}," in line).split()[3].split(":")
        page = open_view(fleet, browser)
        run_nft(
            f"table ip link {{ chain input {{ type filter hook input priority 0; "
            f"ip daddr {ip} udp dport {port} drop; ip saddr {ip} udp sport {port} drop; }}; }}"
        )
        time.sleep(4)
        page.send_hazard("cut-fuel-valve")
        start_s = time.monotonic()
        time.sleep(6.5)
        page.send_hazard("cut-fuel-valve")
        if not IS_CONTROL:
            page.call("Runtime.evaluate", expression="void window.open(location.href)", userGesture=True)
        time.sleep(1.5)
        page.call("Page.bringToFront")
        page.send_hazard("restart-engine")
        time.sleep(max(0, start_s + 11.5 - time.monotonic()))
        run_nft("delete table ip link")
        time.sleep(10)
        print(page.list_outcomes())
        executed = [command["action"] for command in list_commands(fleet) if command["state"] == "executed"]
        is_fuel_cut = fleet.physics.get_latest()["is_fuel_cut"]
        print(executed, f"is_fuel_cut={is_fuel_cut}")
        if "restart-engine" not in executed:
            raise RuntimeError(f"the restart did not execute: {executed}")
        return f"the last command was Restart engine, but these executed: {executed}" if is_fuel_cut else None


run_main(test)
