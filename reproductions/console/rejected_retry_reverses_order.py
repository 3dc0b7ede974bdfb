"""A 4xx reply to a repeated attempt releases the console's next command, and the first attempt then executes after it.

Steps: open the console through a TCP proxy that stands for a link with outages. It delays the first POST by 7.5 s, and
the body of the second by 2.2 s, which gets 400. Confirm Restart engine, and then Cut fuel valve.
Control: the second body is delayed by 1.5 s, which the gateway accepts.
Promise: CON-1, commands execute in the operator's order.
"""

import contextlib
import socket
import threading
import time

from console_browser import IS_CONTROL, list_commands, open_view, start_console
from deployment import require_setup

from fleet import HTTP_PORT, run_main

# For each POST of the restart: the delay of its headers, and the further delay of its body.
delays_s = [(7.5, 0), (0, 1.5 if IS_CONTROL else 2.2)]


def copy_bytes(source: socket.socket, target: socket.socket) -> None:
    with contextlib.suppress(OSError):
        while data := source.recv(65536):
            if data.startswith(b"POST") and data.endswith(b"\r\n\r\n"):
                data += source.recv(65536)
            if data.startswith(b"POST") and b"restart-engine" in data and delays_s:
                header_delay_s, body_delay_s = delays_s.pop(0)
                headers, separator, data = data.partition(b"\r\n\r\n")
                time.sleep(header_delay_s)
                target.sendall(headers + separator)
                time.sleep(body_delay_s)
            target.sendall(data)
        target.shutdown(socket.SHUT_WR)


def serve_proxy(listener: socket.socket, ip: str) -> None:
    while True:
        client, server = listener.accept()[0], socket.create_connection((ip, HTTP_PORT))
        for pair in ((client, server), (server, client)):
            threading.Thread(target=copy_bytes, args=pair, daemon=True).start()


def test_command_order(binary: str) -> str | None:
    with start_console(binary, airframe="thread") as (fleet, browser):
        listener = socket.create_server((fleet.ip, HTTP_PORT + 1))
        threading.Thread(target=serve_proxy, args=(listener, fleet.ip), daemon=True).start()
        page = open_view(fleet, browser, url=f"http://{fleet.ip}:{HTTP_PORT + 1}/")
        page.send_hazard("restart-engine")
        time.sleep(1)
        page.send_hazard("cut-fuel-valve")
        time.sleep(9)
        executed = [command["action"] for command in list_commands(fleet) if command["state"] == "executed"]
        require_setup("cut-fuel-valve" in executed, f"expected an executed fuel cut, got {page.list_outcomes()}")
        is_fuel_cut = fleet.physics.get_latest()["is_fuel_cut"]
        summary = f"confirmed restart, cut; executed {executed}; is_fuel_cut = {is_fuel_cut}"
        print(summary, page.list_outcomes())
        return None if is_fuel_cut else summary


run_main(test_command_order)
