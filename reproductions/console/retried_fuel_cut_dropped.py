"""A fuel cut that the operator has just confirmed again is never sent if any other command follows it.

Steps: the link to the aircraft fails. Confirm Cut fuel valve; it stays `queued`. 7 s later, confirm Cut fuel valve
again, and then set the heading by 5 degrees. The link returns 5 s after the second confirmation. The heading executes,
and no fuel cut does. Variant `release`: the later command is a second press of Release cargo, which executes.
Control: no command follows the second press.
Promise: B6, no command is lost; CON-1, commands execute in the operator's order. 829db40 executes both, in order.
The cause and the fix are in journal/bug-200-retried-fuel-cut-dropped.md.
"""

import subprocess
import sys
import time

from console_browser import IS_CONTROL, list_commands, open_view, start_console

from fleet import run_main

HAS_RELEASE = "release" in sys.argv


def run_nft(text: str) -> None:
    subprocess.run(["nft", "-f", "-"], input=text, text=True, check=True)


def test(binary: str) -> str | None:
    with start_console(binary, airframe="thread") as (fleet, browser):
        pid = fleet.find_process("gateway")[1]
        sockets = subprocess.run(["ss", "-Hlunp"], capture_output=True, text=True, check=True).stdout.splitlines()
        ip, port = next(line for line in sockets if f"pid={pid}," in line).split()[3].split(":")
        page = open_view(fleet, browser)
        heading = round(fleet.request("GET", "/v1/aircraft/0")[1]["setpoints"]["heading_deg"] + 5) % 360
        run_nft(
            f"table ip link {{ chain input {{ type filter hook input priority 0; "
            f"ip daddr {ip} udp dport {port} drop; ip saddr {ip} udp sport {port} drop; }}; }}"
        )
        time.sleep(4)
        page.send_hazard("cut-fuel-valve")
        start_s = time.monotonic()
        if HAS_RELEASE:
            page.send_hazard("release-cargo")
        time.sleep(start_s + 6.5 - time.monotonic())
        page.send_hazard("cut-fuel-valve")
        if HAS_RELEASE and not IS_CONTROL:
            page.send_hazard("release-cargo")
        elif not IS_CONTROL:
            page.set_value("set-heading", heading)
            if page.has_dialog():
                time.sleep(0.6)
                page.click("#confirm-send")
        time.sleep(start_s + 12 - time.monotonic())
        run_nft("delete table ip link")
        time.sleep(10)
        print(page.list_outcomes())
        commands = [(command["action"], command["state"]) for command in list_commands(fleet)]
        print(commands)
        if ("cut-fuel-valve", "executed") in commands:
            return None
        if not IS_CONTROL and all(state != "executed" for _, state in commands):
            raise RuntimeError(f"the later command did not execute either: {commands}")
        return f"the fuel cut that was confirmed 5 s before the link returned was never sent: {commands}"


run_main(test)
