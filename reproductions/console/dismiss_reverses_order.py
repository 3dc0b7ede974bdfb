"""After Dismiss on an unanswered fuel cut, Restart engine overtakes it, so the aircraft ends with its fuel cut.

Steps: a TCP relay in front of the gateway delays each fuel cut by 8 s. Confirm Cut fuel valve; press Dismiss once it
is `unknown`; confirm Restart engine. With --control there is no Dismiss.

Promise: CON-1, commands execute in the operator's order.

The cause and the fix are in journal/bug-127-dismiss-reverses-order.md.
"""

import contextlib
import socket
import threading
import time

from console_browser import IS_CONTROL, list_commands, open_view, start_console

from fleet import HTTP_PORT, run_main


def copy_bytes(source: socket.socket, target: socket.socket) -> None:
    with contextlib.suppress(OSError):
        while data := source.recv(65536):
            if data.startswith(b"POST") and not data.endswith(b"}"):
                data += source.recv(65536)
            if data.startswith(b"POST") and b"cut-fuel-valve" in data:
                time.sleep(8)
                target.sendall(data)
                time.sleep(0.2)
            else:
                target.sendall(data)
    with contextlib.suppress(OSError):
        target.shutdown(socket.SHUT_WR)


def relay_connections(listener: socket.socket, ip: str) -> None:
    while True:
        client, server = listener.accept()[0], socket.create_connection((ip, HTTP_PORT))
        for pair in ((client, server), (server, client)):
            threading.Thread(target=copy_bytes, args=pair, daemon=True).start()


def test_dismissal(binary: str) -> str | None:
    with start_console(binary) as (fleet, browser):
        threading.Thread(
            target=relay_connections, args=(socket.create_server(("127.0.0.1", 8200)), fleet.ip), daemon=True
        ).start()
        page = open_view(fleet, browser, url="http://127.0.0.1:8200/")
        page.send_hazard("cut-fuel-valve")
        page.wait_for("button[name=dismiss]")
        if not IS_CONTROL:
            page.click("button[name=dismiss]")
        time.sleep(0.6)
        page.send_hazard("restart-engine")
        time.sleep(14)
        executed = [command["action"] for command in list_commands(fleet) if command["state"] == "executed"]
        print(executed)
        return f"executed in this order: {executed}" if executed == ["restart-engine", "cut-fuel-valve"] else None


run_main(test_dismissal)
