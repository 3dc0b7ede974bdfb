"""The console shows a release as `rejected`, "Not sent", although its second press has executed it.

Steps: open the console through a TCP proxy that holds the body of the first POST for 2.2 s, as a link with an outage
does. Confirm Release cargo. While it is `sending`, press it again and confirm. The first attempt gets 400 for its late
body. Control: the proxy holds the body for 1.5 s, which the gateway accepts.
Promise: CON-1; docs/console.md, `rejected`: "The gateway did not store the request"; API-2.
See journal/bug-290-rejected-release-executes.md.
"""

import contextlib
import socket
import threading
import time

from console_browser import IS_CONTROL, list_commands, open_view, start_console

from fleet import HTTP_PORT, run_main

delays_s = [1.5 if IS_CONTROL else 2.2]


def copy_bytes(source: socket.socket, target: socket.socket) -> None:
    with contextlib.suppress(OSError):
        while data := source.recv(65536):
            if data.startswith(b"POST") and delays_s:
                head, separator, data = data.partition(b"\r\n\r\n")
                target.sendall(head + separator)
                time.sleep(delays_s.pop())
            target.sendall(data)
        target.shutdown(socket.SHUT_WR)


def serve_proxy(listener: socket.socket, ip: str) -> None:
    while True:
        client, server = listener.accept()[0], socket.create_connection((ip, HTTP_PORT))
        for pair in ((client, server), (server, client)):
            threading.Thread(target=copy_bytes, args=pair, daemon=True).start()


def test_second_press(binary: str) -> str | None:
    with start_console(binary, airframe="thread") as (fleet, browser):
        listener = socket.create_server((fleet.ip, HTTP_PORT + 1))
        threading.Thread(target=serve_proxy, args=(listener, fleet.ip), daemon=True).start()
        page = open_view(fleet, browser, url=f"http://{fleet.ip}:{HTTP_PORT + 1}/")
        page.send_hazard("release-cargo")
        time.sleep(0.3)
        page.send_hazard("release-cargo")
        time.sleep(6)
        page.call("Page.reload")
        time.sleep(3)
        outcomes, states = page.list_outcomes(), {c["id"]: c["state"] for c in list_commands(fleet)}
        summary = f"{fleet.physics.count_releases()} release; the gateway has {states}; the page shows {outcomes}"
        print(summary)
        is_wrong = any(states.get(o.split()[4]) == "executed" and not o.startswith("executed") for o in outcomes)
        return summary if is_wrong else None


run_main(test_second_press)
