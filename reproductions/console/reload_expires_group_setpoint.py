"""A reload during a setpoint for 60 aircraft lets the unsent ones expire in the tab, although the gateway replies.

Steps: as in fleet_setpoint_expires_on_long_link, with a round trip of 0.7 s, and a reload 2 s after the confirmation.
Control: no reload.
Promise: console.md, "A setpoint that waits for its turn in a large group stays valid while the gateway replies".
"""

import asyncio
import multiprocessing
import time

from console_browser import IS_CONTROL, Browser, Page
from deployment import get_json
from operator_procedures import run_isolated

from fleet import HTTP_PORT, Fleet, wait_until

IP = "127.0.0.1"
DELAY_S = 0.35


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
    commands = get_json(IP, "/v1/commands?limit=60")["commands"]
    return commands if len(commands) == 60 else None


def test_group_setpoint(binary: str) -> str | None:
    with Fleet(binary, aircraft_count=60, airframe=None) as fleet:
        fleet.ip = IP
        fleet.start_all()
        time.sleep(4)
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
            if not IS_CONTROL:
                time.sleep(2)
                page.call("Page.reload")
                time.sleep(0.5)
                page.wait_for("main .panel")
            print(f"the page is ready after {time.time() - start_time:.1f} s")
            wait_until(list_all_commands, 22, 1)
            commands = get_json(IP, "/v1/commands?limit=60")["commands"]
            print(page.read(".summaries"))
            time.sleep(2)
            states = {command["state"] for command in commands}
        finally:
            browser.close()
    delays_s = [command["stages"][0]["time_unix_us"] / 1e6 - start_time for command in commands]
    late_count = sum(delay_s > command["ttl_ms"] / 1000 for delay_s, command in zip(delays_s, commands, strict=True))
    summary = f"{late_count} of {len(commands)} arrived expired, the last after {max(delays_s):.1f} s; {states}"
    print(summary)
    return summary if late_count or len(commands) < 60 else None


run_isolated(test_group_setpoint)
