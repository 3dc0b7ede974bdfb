"""A fuel cut is confirmed on a healthy aircraft and never sent, if its dialog was opened before an earlier retry
failed.

Steps: the link to the aircraft fails, and two channels pause. Confirm Cut fuel valve twice, and press it a third time,
which opens the dialog. The link returns: the first cut and its successor `ID-2` are refused. The channels resume, and
the aircraft flies again. Confirm the dialog. Control: the third press comes after the recovery.
Promise: CON-1, and the dialog's own text: if the earlier command is refused, "a new command is sent in its place".
The cause and the fix are in journal/bug-201-press-after-successor.md.
"""

import subprocess
import time

from console_browser import IS_CONTROL, list_commands, open_view, resume, start_console, stop

from fleet import run_main, wait_until

BUTTON = "button[name=hazard][value=cut-fuel-valve]"


def run_nft(text: str) -> None:
    subprocess.run(["nft", "-f", "-"], input=text, text=True, check=True)


def test(binary: str) -> str | None:
    with start_console(binary, airframe="thread") as (fleet, browser):
        pid = fleet.find_process("gateway")[1]
        sockets = subprocess.run(["ss", "-Hlunp"], capture_output=True, text=True, check=True).stdout.splitlines()
        ip, port = next(line for line in sockets if f"pid={pid}," in line).split()[3].split(":")

        def list_states():
            return [command["state"] for command in list_commands(fleet)]

        page = open_view(fleet, browser)
        run_nft(
            f"table ip link {{ chain input {{ type filter hook input priority 0; "
            f"ip daddr {ip} udp dport {port} drop; ip saddr {ip} udp sport {port} drop; }}; }}"
        )
        stop(fleet, "channel:0", "channel:1")
        time.sleep(4)
        for _ in range(2):
            page.send_hazard("cut-fuel-valve")
            time.sleep(1)
        if not IS_CONTROL:
            page.click(BUTTON)
        run_nft("delete table ip link")
        if not wait_until(lambda: list_states() == ["refused"] * 2, 12, 0.1):
            raise RuntimeError(f"expected two refused commands, got {list_states()}")
        resume(fleet, "channel:0", "channel:1")
        fleet.wait_for_flight()
        if IS_CONTROL:
            page.click(BUTTON)
        print("dialog:", page.read("#confirm-dialog"))
        page.confirm(0)
        time.sleep(12)
        print(page.list_outcomes())
        return None if "executed" in list_states() else f"the third confirmed fuel cut was not sent: {list_states()}"


run_main(test)
