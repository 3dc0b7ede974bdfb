"""Retry on an `unknown` cargo release sends a new ID, so the cargo is released twice.

Steps: the link from the aircraft to the ground fails just as the operator confirms Release cargo. The release executes,
and its receipt is lost. The console shows `unknown` with a Retry button. The operator confirms Retry, and the link
returns 5 s later. Control: the link returns 4 s before the Retry is confirmed.
Promise: "without a command being lost or sent twice" (the brief); CON-1, Retry keeps an open command's ID.
The cause and the fix are in journal/bug-070-retry-releases-twice.md.
"""

import subprocess
import time

from console_browser import IS_CONTROL, list_commands, open_view, start_console

from fleet import run_main, wait_until


def run_nft(text: str) -> None:
    subprocess.run(["nft", "-f", "-"], input=text, text=True, check=True)


def test(binary: str) -> str | None:
    with start_console(binary, airframe="thread") as (fleet, browser):
        pid = fleet.find_process("gateway")[1]
        sockets = subprocess.run(["ss", "-Hlunp"], capture_output=True, text=True, check=True).stdout.splitlines()
        ip, port = next(line for line in sockets if f"pid={pid}," in line).split()[3].split(":")

        def cut_link():
            return run_nft(
                f"table ip link {{ chain input {{ type filter hook input priority 0; "
                f"ip daddr {ip} udp dport {port} drop; }}; }}"
            )

        def restore_link():
            return run_nft("delete table ip link")

        page = open_view(fleet, browser)
        page.send_hazard("release-cargo", before_sending=cut_link)
        if not wait_until(lambda: fleet.physics.count_releases() == 1, 3):
            raise RuntimeError("the release did not reach the aircraft")
        page.wait_for("button[name=retry]", 20)
        print("before Retry:", page.list_outcomes())
        page.click("button[name=retry]")
        if IS_CONTROL:
            restore_link()
            time.sleep(4)
        page.confirm(0)
        if not IS_CONTROL:
            time.sleep(5)
            restore_link()
        time.sleep(8)
        print("afterwards:", page.list_outcomes())
        executed = [command["id"] for command in list_commands(fleet) if command["state"] == "executed"]
        count = fleet.physics.count_releases()
        return f"one release and its Retry released cargo {count} times: {executed}" if count > 1 else None


run_main(test)
