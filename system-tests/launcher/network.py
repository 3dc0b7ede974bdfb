"""Connects machines through the test's network namespace, and drops or delays the packets between them."""

import contextlib
import fcntl
import heapq
import itertools
import math
import multiprocessing
import os
import random
import select
import struct
import time
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from pathlib import Path

from .machine import Machine
from .processes import run_program

TUNSETIFF, IFF_TUN_NO_PI = 0x400454CA, 0x1001
# Each fault has its own nftables table, packet mark and routing table. Linux reserves routing tables up to 255.
FAULT_IDS = itertools.count(1000)
MAX_QUEUE_S = 1


@dataclass(frozen=True)
class Interface:
    """A further interface of a routed machine."""

    address: str


Endpoints = Iterable[Machine | Interface]


def run_ip_commands(*commands: str, namespace: str | None = None) -> None:
    run_program("ip", *(["-netns", namespace] if namespace else []), "-batch", "-", input_text="\n".join(commands))


def get_router_address(address: str) -> str:
    return address.removesuffix(".2") + ".1"


def add_routed_namespace(address: str) -> None:
    """Creates the network namespace `address`, with the calling thread's namespace as its router."""
    Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
    run_ip_commands(
        f"netns add {address}",
        f"link add v{address} type veth peer name eth0 netns {address}",
        f"address add {get_router_address(address)}/24 dev v{address}",
        f"link set v{address} up",
    )
    run_ip_commands("link set lo up", f"address add {address}/24 dev eth0", namespace=address)
    enable_link(address)


def enable_link(address: str) -> None:
    run_ip_commands("link set eth0 up", f"route add default via {get_router_address(address)}", namespace=address)


def add_second_interface(machine: Machine) -> Interface:
    """Gives a routed machine the interface eth1, which only the sockets that are bound to it use."""
    address = machine.address.replace("10.", "11.", 1)
    run_ip_commands(
        f"link add v{address} type veth peer name eth1 netns {machine.address}",
        f"address add {get_router_address(address)}/24 dev v{address}",
        f"link set v{address} up",
    )
    run_ip_commands(
        f"address add {address}/24 dev eth1",
        "link set eth1 up",
        f"route add default via {get_router_address(address)} metric 100",
        namespace=machine.address,
    )
    script = "echo 0 | tee /proc/sys/net/ipv4/conf/all/rp_filter /proc/sys/net/ipv4/conf/eth1/rp_filter"
    run_program("ip", "netns", "exec", machine.address, "sh", "-ec", script)
    return Interface(address)


@contextlib.contextmanager
def disable_link(machine: Machine) -> Iterator[None]:
    """Takes a routed machine's interface down, so that its sends fail."""
    run_ip_commands("link set eth0 down", namespace=machine.address)
    try:
        yield
    finally:
        enable_link(machine.address)


@contextlib.contextmanager
def apply_rules(*rules: str) -> Iterator[None]:
    """Applies nftables rules, such as "udp dport 5550 drop", to each packet on loopback or from a routed machine."""
    table = f"ip fault{next(FAULT_IDS)}"
    lines = [f"add table {table}", f"add chain {table} rules {{ type filter hook prerouting priority 0; }}"]
    run_program("nft", "-f", "-", input_text="\n".join(lines + [f"add rule {table} rules {rule}" for rule in rules]))
    try:
        yield
    finally:
        run_program("nft", f"delete table {table}")


def format_matches(sources: Endpoints, destinations: Endpoints, is_symmetric: bool, share: float) -> list[str]:
    first, second = (", ".join(machine.address for machine in side) for side in (sources, destinations))
    condition = "" if share == 1 else f"numgen random mod 10000 < {round(share * 10000)}"
    pairs = {(first, second), (second, first)} if is_symmetric else {(first, second)}
    return [f"ip saddr {{ {source} }} ip daddr {{ {destination} }} {condition}" for source, destination in pairs]


def drop_packets(
    sources: Endpoints,
    destinations: Endpoints,
    *,
    is_symmetric: bool = True,
    share: float = 1,
    match: str = "",
) -> contextlib.AbstractContextManager[None]:
    """Drops `share` of the packets that fit the nftables expression `match`, such as "meta l4proto udp".

    On loopback it drops no TCP, such as the replicas' connections, whose source address is 127.0.0.1.
    """
    return apply_rules(*(f"{match} {pair} drop" for pair in format_matches(sources, destinations, is_symmetric, share)))


@contextlib.contextmanager
def translate_addresses(private: Endpoints, public: Endpoints, public_address: str) -> Iterator[None]:
    """Hides `private` from `public` behind `public_address`, with random ports. Only replies pass inwards.

    Each call has its own connection tracking zone, so it starts without the mappings of earlier ones.
    """
    fault_id = next(FAULT_IDS)
    table = f"ip fault{fault_id}"
    inner, outer = (f"{{ {', '.join(endpoint.address for endpoint in side)} }}" for side in (private, public))
    lines = [
        f"add table {table}",
        f"add chain {table} zones {{ type filter hook prerouting priority raw; }}",
        f"add chain {table} sources {{ type nat hook postrouting priority srcnat; }}",
        # A delayed packet was translated before its delay.
        f'add rule {table} zones iifname "delay*" notrack accept',
        f"add rule {table} zones ip saddr {outer} ip daddr {inner} drop",
        f"add rule {table} zones ip saddr {inner} ip daddr {outer} ct zone set {fault_id}",
        f"add rule {table} zones ip daddr {public_address} ct zone set {fault_id}",
        f"add rule {table} sources ip saddr {inner} ip daddr {outer} snat to {public_address} random",
    ]
    run_program("nft", "-f", "-", input_text="\n".join(lines))
    try:
        yield
    finally:
        run_program("nft", f"delete table {table}")


def forward_packets(descriptor: int, delay_s: float, jitter_s: float, duplication: float, rate_kbit_s: float) -> None:
    queue: list[tuple[float, bytes]] = []
    transmitted_s = 0.0
    while True:
        if select.select([descriptor], [], [], max(0, queue[0][0] - time.monotonic()) if queue else None)[0]:
            packet = os.read(descriptor, 65536)
            if transmitted_s > time.monotonic() + MAX_QUEUE_S:
                continue
            transmitted_s = max(transmitted_s, time.monotonic()) + len(packet) / (125 * rate_kbit_s)
            for _ in range(1 + (random.random() < duplication)):
                heapq.heappush(queue, (transmitted_s + delay_s + random.random() * jitter_s, packet))
        while queue and queue[0][0] <= time.monotonic():
            os.write(descriptor, heapq.heappop(queue)[1])


@contextlib.contextmanager
def delay_packets(
    sources: Endpoints,
    destinations: Endpoints,
    delay_s: float,
    *,
    jitter_s: float = 0,
    duplication: float = 0,
    rate_kbit_s: float = math.inf,
    is_symmetric: bool = True,
    share: float = 1,
    match: str = "",
) -> Iterator[None]:
    """Delays packets between routed machines by `delay_s` plus up to `jitter_s`, and sends `duplication` of them twice.

    All of them share `rate_kbit_s`, in IP bytes, and one that would wait over `MAX_QUEUE_S` for it is dropped.
    They pass through a TUN device, because not every kernel has netem. Those in transit at the exit are lost.
    """
    fault_id = next(FAULT_IDS)
    device = f"delay{fault_id}"
    with open("/dev/net/tun", "r+b", buffering=0) as tunnel, contextlib.ExitStack() as exit_stack:
        fcntl.ioctl(tunnel, TUNSETIFF, struct.pack("16sH", device.encode(), IFF_TUN_NO_PI))
        run_ip_commands(
            f"link set {device} up txqueuelen 10000",
            f"route add default dev {device} table {fault_id}",
            f"rule add fwmark {fault_id} table {fault_id}",
        )
        for name in ("all", device):
            Path(f"/proc/sys/net/ipv4/conf/{name}/rp_filter").write_text("0")
        arguments = (tunnel.fileno(), delay_s, jitter_s, duplication, rate_kbit_s)
        forwarder = multiprocessing.get_context("fork").Process(target=forward_packets, args=arguments, daemon=True)
        forwarder.start()
        exit_stack.callback(forwarder.join)
        exit_stack.callback(forwarder.kill)
        pairs = format_matches(sources, destinations, is_symmetric, share)
        with apply_rules(*(f'iifname "v*" {match} {pair} meta mark set {fault_id}' for pair in pairs)):
            yield
