"""Checks that three replicas work when a round trip between any two takes 400 ms.

Steps: a proxy delays each replica's connections by 200 ms in each direction. A release
must execute and every replica must show the aircraft as flying, also after the leader is killed. With `--control` the
round trip is 20 ms, and with `--600-ms` that long.

Promises: DUR-6 and API-9.

Journal: journal/bug-019-slow-link-replica.md
"""

import asyncio
import contextlib
import socket
import subprocess
import sys
import threading
import time

from deployment import BASE_PORT, Deployment, get_aircraft_status, post_command, require_program
from ground_core_support import IS_CONTROL, PROXY_MARK, PROXY_PORT, enter_isolated_environment

from fleet import run_main, wait_until

DELAY_S = 0.01 if IS_CONTROL else 0.3 if "--600-ms" in sys.argv else 0.2
TIMEOUT_S = 30


async def copy_stream(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    loop = asyncio.get_running_loop()
    with contextlib.suppress(OSError):
        while data := await reader.read(1 << 16):
            loop.call_later(DELAY_S, lambda data=data: writer.is_closing() or writer.write(data))
    loop.call_later(DELAY_S, writer.close)


async def forward_connection(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    upstream = socket.socket()
    upstream.setsockopt(socket.SOL_SOCKET, socket.SO_MARK, PROXY_MARK)
    upstream.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    if upstream.connect_ex((writer.get_extra_info("sockname")[0], BASE_PORT)):
        upstream.close()
        writer.close()
        return
    upstream_reader, upstream_writer = await asyncio.open_connection(sock=upstream)
    await asyncio.gather(copy_stream(reader, upstream_writer), copy_stream(upstream_reader, writer))


async def serve_proxy(hosts: list[str]) -> None:
    await (await asyncio.start_server(forward_connection, hosts, PROXY_PORT)).serve_forever()


def delay_replica_links(hosts: list[str]) -> None:
    require_program("nft")
    threading.Thread(target=asyncio.run, args=(serve_proxy(hosts),), daemon=True).start()
    selector = f"meta mark != {PROXY_MARK} tcp dport {BASE_PORT}"
    rules = "".join(f"{selector} ip daddr {host} dnat to {host}:{PROXY_PORT}; " for host in hosts)
    table = f"table ip link {{ chain output {{ type nat hook output priority -100; {rules}}}; }}"
    subprocess.run(["nft", "-f", "-"], text=True, check=True, input=table)


def check_service(hosts: list[str], command_id: str) -> str | None:
    start_s = time.monotonic()
    if not wait_until(
        lambda: post_command(hosts[0], command_id, "release-cargo")[1].get("state") == "executed", TIMEOUT_S, 0.1
    ):
        return (
            f"{command_id} did not execute within {TIMEOUT_S} s: {post_command(hosts[0], command_id, 'release-cargo')}"
        )
    print(f"{command_id} executed after {time.monotonic() - start_s:.1f} s")
    if not wait_until(lambda: all(get_aircraft_status(host).get("mode") == "flying" for host in hosts), 10, 0.1):
        return f"the replicas show {[get_aircraft_status(host).get('mode') for host in hosts]}; expected 'flying'"
    return None


def test_long_links(binary: str) -> str | None:
    enter_isolated_environment()
    with Deployment(binary) as fleet:
        delay_replica_links(fleet.gateway_hosts)
        fleet.start_hosts()
        if failure := check_service(fleet.gateway_hosts, "before-kill"):
            return failure
        leader, followers = fleet.get_replica_roles()
        fleet.stop_hosts(leader)
        return check_service(followers, "after-kill")


run_main(test_long_links)
