"""With a round trip of 80 ms between the browser and the gateway, a setpoint for 400 aircraft expires in the tab.

Steps: start the gateway of a fleet of 400, and the five hosts that fly aircraft 0, 80, 160, 240 and 320. Open the
console through a TCP proxy that delays each direction by 40 ms. Select all aircraft, and confirm a heading. Count the
commands that reach the gateway after their time to live. Control: the proxy has no delay.
Promises: B2, B8, CON-1; CHANGELOG.md, "a setpoint to the whole fleet no longer expires in the tab".
"""

import asyncio
import json
import multiprocessing
import time

from console_browser import IS_CONTROL, Browser, Page
from deployment import BASE_PORT, Deployment, get_json, require_setup
from operator_procedures import run_isolated

from fleet import HTTP_PORT, wait_until

IP = "127.0.0.1"
HOSTS = [f"127.9.{9 + index // 200}.{1 + index % 200}" for index in range(400)]
DELAY_S = 0 if IS_CONTROL else 0.04


async def copy_delayed(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    loop = asyncio.get_running_loop()
    try:
        while data := await reader.read(1 << 20):
            loop.call_later(DELAY_S, writer.write, data)
    finally:
        loop.call_later(DELAY_S, writer.close)


async def serve_proxy() -> None:
    async def handle_connection(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        server_reader, server_writer = await asyncio.open_connection(IP, HTTP_PORT)
        copies = copy_delayed(reader, server_writer), copy_delayed(server_reader, writer)
        await asyncio.gather(*copies, return_exceptions=True)

    await (await asyncio.start_server(handle_connection, IP, HTTP_PORT + 1)).serve_forever()


def list_all_commands() -> list[dict] | None:
    commands = get_json(IP, "/v1/commands?limit=400")["commands"]
    return commands if len(commands) == 400 else None


def test_group_setpoint(binary: str) -> str | None:
    with Deployment(binary, gateway_count=1) as fleet:
        ground_host = fleet.gateway_hosts[0]
        (fleet.root / "fleet.toml").write_text(
            f"version = 2\naircraft = 400\nbase_port = {BASE_PORT}\nsurface_lanes = 1\nhosts = {json.dumps(HOSTS)}\n"
            f'gateway_hosts = ["{ground_host}"]\n[[gateway]]\nhost = "{ground_host}"\nlisten = "{IP}:{HTTP_PORT}"\n'
        )
        require_setup(fleet.generate_keys().returncode == 0, "gerrow keygen failed")
        fleet.start_hosts(ground_host, *HOSTS[::80])
        require_setup(wait_until(lambda: get_json(IP, "/v1/aircraft/0").get("accepts_commands"), 30, 0.2), "no flight")
        time.sleep(10)
        multiprocessing.get_context("fork").Process(target=lambda: asyncio.run(serve_proxy()), daemon=True).start()
        browser = Browser()
        try:
            page = Page(browser, f"http://{IP}:{HTTP_PORT + 1}/#/")
            page.wait_for("main .panel")
            time.sleep(2)
            page.click("button[name=select]")
            page.click("details summary")
            page.set_value("set-heading", 100)
            start_time = time.time()
            page.click("#confirm-send")
            if IS_CONTROL:
                time.sleep(0.2)
                page.evaluate("location.hash = '#/events'")
            commands = require_setup(wait_until(list_all_commands, 100, 1), "fewer than 400 commands after 100 s")
            time.sleep(2)
            states = {c["aircraft"]: c["state"] for c in list_all_commands() if c["aircraft"] % 80 == 0}
        finally:
            browser.close()
    delays_s = [command["stages"][0]["time_unix_us"] / 1e6 - start_time for command in commands]
    late_count = sum(delay_s > command["ttl_ms"] / 1000 for delay_s, command in zip(delays_s, commands, strict=True))
    summary = f"{late_count} of 400 arrived expired, the last after {max(delays_s):.1f} s; the flying ones are {states}"
    print(summary)
    return summary if late_count else None


run_isolated(test_group_setpoint)
