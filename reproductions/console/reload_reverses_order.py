"""After a reload, Restart engine overtakes an unanswered fuel cut, so the aircraft ends with its fuel cut.

Steps: a TCP relay in front of the gateway delays one request by 5 s. Confirm Cut fuel valve, which is that request;
reload; confirm Restart engine. Control: no reload.
Promise: CON-1, commands execute in the operator's order.
The cause and the fix are in journal/bug-072-console-order.md.
"""

import contextlib
import socket
import threading
import time

from console_browser import IS_CONTROL, list_commands, open_view, start_console

from fleet import HTTP_PORT, run_main

has_delayed = threading.Event()


def copy_bytes(source: socket.socket, target: socket.socket) -> None:
    with contextlib.suppress(OSError):
        while data := source.recv(65536):
            if data.startswith(b"POST") and not has_delayed.is_set():
                has_delayed.set()
                time.sleep(5)
                with contextlib.suppress(BlockingIOError):
                    data += source.recv(65536, socket.MSG_DONTWAIT)
                target.sendall(data)
                time.sleep(0.2)
            else:
                target.sendall(data)
    with contextlib.suppress(OSError):
        target.shutdown(socket.SHUT_WR)


def relay(listener: socket.socket, ip: str) -> None:
    while True:
        client, server = listener.accept()[0], socket.create_connection((ip, HTTP_PORT))
        for pair in ((client, server), (server, client)):
            threading.Thread(target=copy_bytes, args=pair, daemon=True).start()


def test(binary: str) -> str | None:
    with start_console(binary) as (fleet, browser):
        threading.Thread(target=relay, args=(socket.create_server(("127.0.0.1", 8200)), fleet.ip), daemon=True).start()
        page = open_view(fleet, browser, url="http://127.0.0.1:8200/")
        page.send_hazard("cut-fuel-valve")
        if not IS_CONTROL:
            page.call("Page.reload")
            time.sleep(1)
        page.send_hazard("restart-engine")
        time.sleep(9)
        executed = [command["action"] for command in list_commands(fleet) if command["state"] == "executed"]
        print(executed)
        return f"executed in this order: {executed}" if executed == ["restart-engine", "cut-fuel-valve"] else None


run_main(test)
