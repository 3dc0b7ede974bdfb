"""After a setpoint for the whole fleet, a confirmed fuel cut waits in the tab until it has expired.

Steps: send a heading to all aircraft, and then confirm Cut fuel valve on aircraft 5. The fleet has 400 aircraft, of
which only aircraft 5 is started, so that it fits three cores. With --flying there is no fault: all of 60 aircraft
fly, and the console's round trip is 0.5 s, which takes as long as 75 ms with 400. With --control the heading goes to
aircraft 5 and 6.

Promises: LIM-2 (setpoints can't block a fuel cut), B2, B8.

The cause and the fix are in journal/bug-124-group-setpoint-blocks-fuel-cut.md.
"""

import contextlib
import json
import queue
import socket
import sys
import threading
import time
from collections.abc import Iterator

from console_browser import Browser, Page
from deployment import BASE_PORT, Deployment, get_json, require_setup
from operator_clients import IS_CONTROL, isolate_process, wait_for_commands

from fleet import HTTP_PORT, Fleet, run_main, wait_until

IS_FLYING = "--flying" in sys.argv
AIRCRAFT_COUNT, ONE_WAY_DELAY_S = (60, 0.25) if IS_FLYING else (400, 0)
FLYING_AIRCRAFT = 5


def copy_bytes(source: socket.socket, target: socket.socket) -> None:
    chunks = queue.Queue[tuple[float, bytes]]()

    def send_chunks() -> None:
        with contextlib.suppress(OSError):
            while (chunk := chunks.get())[1]:
                time.sleep(max(0, chunk[0] - time.monotonic()))
                target.sendall(chunk[1])
            target.shutdown(socket.SHUT_WR)

    target.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    threading.Thread(target=send_chunks, daemon=True).start()
    with contextlib.suppress(OSError):
        while data := source.recv(1 << 20):
            chunks.put((time.monotonic() + ONE_WAY_DELAY_S, data))
    chunks.put((0, b""))


def relay_connections(listener: socket.socket, host: str) -> None:
    while True:
        client, server = listener.accept()[0], socket.create_connection((host, HTTP_PORT))
        for pair in ((client, server), (server, client)):
            threading.Thread(target=copy_bytes, args=pair, daemon=True).start()


@contextlib.contextmanager
def start_gateway(binary: str) -> Iterator[str]:
    """Starts the fleet, and yields the gateway's address."""
    if IS_FLYING:
        with Fleet(binary, aircraft_count=AIRCRAFT_COUNT, airframe=None) as flying_fleet:
            flying_fleet.start_all()
            yield flying_fleet.ip
        return
    with Deployment(binary, gateway_count=1) as fleet:
        hosts, gateway = (
            [f"127.9.{9 + index // 200}.{1 + index % 200}" for index in range(AIRCRAFT_COUNT)],
            fleet.gateway_hosts[0],
        )
        (fleet.root / "fleet.toml").write_text(
            f"version = 2\naircraft = {AIRCRAFT_COUNT}\nbase_port = {BASE_PORT}\nsurface_lanes = 1\nhosts = "
            f"{json.dumps(hosts)}\n"
            f'gateway_hosts = ["{gateway}"]\n[[gateway]]\nhost = "{gateway}"\nlisten = "{gateway}:{HTTP_PORT}"\n'
        )
        require_setup(fleet.generate_keys().returncode == 0, "gerrow keygen failed")
        fleet.start_hosts(gateway, *[hosts[FLYING_AIRCRAFT + AIRCRAFT_COUNT // 5 * unit] for unit in range(5)])
        wait_for_commands(fleet, FLYING_AIRCRAFT)
        yield gateway


def test_group_setpoint(binary: str) -> str | None:
    isolate_process()
    with start_gateway(binary) as gateway, contextlib.closing(Browser()) as browser:
        time.sleep(11)
        threading.Thread(
            target=relay_connections, args=(socket.create_server(("127.0.0.1", 8200)), gateway), daemon=True
        ).start()
        page = Page(browser, "http://127.0.0.1:8200/#/" + ("?search=5-6" if IS_CONTROL else ""))
        page.wait_for("tr[data-aircraft]")
        for selector in ("button[name=select]", "details summary"):
            page.click(selector)
            time.sleep(0.6)
        page.set_value("set-heading", 100)
        page.wait_for("#confirm-dialog[open]")
        time.sleep(0.6)
        page.click("#confirm-send")
        time.sleep(0.5)
        page.evaluate(f"location.hash = '#/aircraft/{FLYING_AIRCRAFT}'")
        page.send_hazard("cut-fuel-valve", FLYING_AIRCRAFT)
        start_time = time.monotonic()

        def find_fuel_cut() -> dict | None:
            commands = get_json(gateway, "/v1/commands?action=cut-fuel-valve")["commands"]
            return next((command for command in commands if command["state"] not in ("queued", "sent", "bound")), None)

        command = require_setup(wait_until(find_fuel_cut, 60, 0.1), "the fuel cut has no outcome after 60 s")
        delay_s = time.monotonic() - start_time
        summary = (
            f"the fuel cut was {command['state']} {delay_s:.1f} s after its confirmation (reason: {command['reason']})"
        )
        print(summary)
        return summary if command["state"] != "executed" or delay_s > 3 else None


run_main(test_group_setpoint)
