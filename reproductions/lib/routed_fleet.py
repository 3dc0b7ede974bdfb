"""Runs a fleet with one network namespace for each machine, behind a router that drops packets with nftables.

The calling process is the router and the client. It must have called `fault_injection.enter_private_namespaces`.
"""

from __future__ import annotations

import contextlib
import fcntl
import heapq
import http.client
import itertools
import json
import multiprocessing
import os
import random
import select
import shutil
import signal
import socket
import struct
import subprocess
import tempfile
import threading
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from deployment import Deployment, require_program, require_setup
from fault_injection import require_private_namespaces

from fleet import LEVEL_FLIGHT, Json, is_dead, wait_until

HTTP_PORT = 8129
PHYSICS_PORT = 5550
TUNSETIFF, IFF_TUN_NO_PI = 0x400454CA, 0x1001


def run_shell(script: str) -> None:
    subprocess.run(["sh", "-ec", script], check=True)


def serve_physics(log_path: Path, has_applied_effects: bool = False) -> None:
    """External physics with `clock_s` and both deadlines (docs/airframe.md).

    Appends to `log_path` each effect, and each change to or from centered surfaces, which is the law's safe output.
    """
    server = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    server.bind(("0.0.0.0", PHYSICS_PORT))
    models: dict[int, Json] = {}
    with open(log_path, "a", buffering=1) as log:
        while True:
            data, peer = server.recvfrom(4096)
            request, clock_s = json.loads(data), time.clock_gettime(time.CLOCK_BOOTTIME)
            aircraft, model = request["aircraft"], models.get(request["aircraft"])
            state = {key: request[key] for key in ("effect_count", "release_count", "is_fuel_cut")}
            entry = dict(time=time.time(), aircraft=aircraft, session=request["session"], step=request["step"], **state)
            if model is None or model["session"] != request["session"]:
                model = models[aircraft] = dict(session=request["session"], step=0, state=state, failed_effect=None)
                log.write(json.dumps(entry | dict(kind="session")) + "\n")
            if request["step"] > model["step"] and clock_s <= request.get("deadline_s", clock_s):
                model["step"] = request["step"]
                is_centered = request["controls"]["aileron"] == request["controls"]["elevator"] == 0
                if is_centered != model.get("is_centered"):
                    model["is_centered"] = is_centered
                    log.write(json.dumps(entry | dict(kind="controls", is_centered=is_centered)) + "\n")
                is_pending, is_new = (
                    "effect_deadline_s" in request,
                    state["effect_count"] != model["state"]["effect_count"],
                )
                if is_new and is_pending and clock_s > request["effect_deadline_s"]:
                    model["failed_effect"] = model["state"]["effect_count"] = state["effect_count"]
                    log.write(json.dumps(entry | dict(kind="failed")) + "\n")
                elif state != model["state"] and not (is_pending and model["failed_effect"] == state["effect_count"]):
                    log.write(json.dumps(entry | dict(kind="effect", previous=model["state"])) + "\n")
                    model["state"] = state
            reply = dict(
                version=1, session=model["session"], step=model["step"], clock_s=clock_s, quantities=LEVEL_FLIGHT
            )
            if model["failed_effect"] is not None:
                reply["failed_effect"] = model["failed_effect"]
            if has_applied_effects:
                reply["applied_effects"] = model["state"]
            with contextlib.suppress(OSError):
                server.sendto(json.dumps(reply).encode(), peer)


def forward_packets(descriptor: int, delay_s: float, jitter_s: float, duplication: float) -> None:
    """Writes each packet of the TUN device back after `delay_s` plus a uniform share of `jitter_s`."""
    queue: list[tuple[float, bytes]] = []
    while True:
        if select.select([descriptor], [], [], max(0, queue[0][0] - time.monotonic()) if queue else 1)[0]:
            packet = os.read(descriptor, 65536)
            for _ in range(1 + (random.random() < duplication)):
                heapq.heappush(queue, (time.monotonic() + delay_s + random.random() * jitter_s, packet))
        while queue and queue[0][0] <= time.monotonic():
            os.write(descriptor, heapq.heappop(queue)[1])


class RoutedFleet:
    """`onboard_count` = 0 runs `gerrow up` in the router's namespace. A host is identified by its IP address."""

    list_children = Deployment.list_children

    def __init__(
        self,
        binary: str,
        aircraft_count: int = 1,
        onboard_count: int = 6,
        gateway_count: int = 3,
        lane_count: int = 3,
        has_airframe_host: bool = True,
        root: Path | None = None,
        has_applied_effects: bool = False,
    ) -> None:
        require_private_namespaces()
        require_program("nft")
        self.binary, self.aircraft_count, self.lane_count = binary, aircraft_count, lane_count
        self.is_temporary, self.is_one_machine = root is None, onboard_count == 0
        self.root = root or Path(tempfile.mkdtemp(prefix="gerrow-repro-"))
        self.supervisors: dict[str, subprocess.Popen[bytes]] = {}
        self.rules: dict[object, list[str]] = {}
        self.rule_lock = threading.Lock()
        self.onboard_hosts = [f"10.77.{1 + index}.2" for index in range(onboard_count)]
        self.gateway_hosts = [f"10.77.{11 + index}.2" for index in range(gateway_count)]
        self.airframe_hosts = ["10.77.21.2"] if has_airframe_host else []
        if self.is_one_machine:
            self.gateway_hosts, self.airframe_hosts = ["127.0.0.1"], []
        self.hosts = self.onboard_hosts + self.gateway_hosts + self.airframe_hosts
        run_shell("mount -t tmpfs tmpfs /dev/shm; mount -t tmpfs tmpfs /run")
        result = self.run_gerrow("token", "add", "dispatch", "--rights", "hazardous", "--token-file", "tokens.json")
        self.token = require_setup(result.stdout.strip(), f"gerrow token add failed: {result.stderr}")
        if not self.is_one_machine:
            self.configure_network()
            self.configure_hosts()
        self.helpers: list[Any] = []
        self.start_helper(serve_physics, self.root / "physics.jsonl", has_applied_effects)

    def __enter__(self) -> RoutedFleet:
        return self

    def __exit__(self, *_: object) -> None:
        self.stop_hosts(*self.supervisors)
        for helper in self.helpers:
            helper.kill()
        if self.is_temporary:
            shutil.rmtree(self.root, ignore_errors=True)

    def configure_network(self) -> None:
        # ip_forward belongs to the private network namespace.
        Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
        for host in self.hosts:
            index = host.split(".")[2]
            run_shell(f"""ip netns add {host}; ip link add veth{index} type veth peer name eth0 netns {host}
                ip addr add 10.77.{index}.1/24 dev veth{index}; ip link set veth{index} up
                ip -n {host} addr add {host}/24 dev eth0; ip -n {host} link set eth0 up; ip -n {host} link set lo up
                ip -n {host} route add default via 10.77.{index}.1""")
        run_shell("nft add table ip faults; nft add chain ip faults forward '{ type filter hook forward priority 0; }'")

    def configure_hosts(self) -> None:
        settings = dict(
            version=2,
            aircraft=self.aircraft_count,
            hosts=self.onboard_hosts,
            gateway_hosts=self.gateway_hosts,
            airframe_hosts=self.airframe_hosts,
            surface_lanes=self.lane_count,
        )
        first_host = self.gateway_hosts[0]
        gateway = (
            dict(hosts=self.gateway_hosts, port=HTTP_PORT)
            if len(self.gateway_hosts) > 1
            else dict(host=first_host, listen=f"{first_host}:{HTTP_PORT}")
        ) | dict(token_file="tokens.json")
        text = "[[gateway]]\n".join(
            "".join(f"{key} = {json.dumps(value)}\n" for key, value in table.items() if value)
            for table in (settings, gateway)
        )
        (self.root / "fleet.toml").write_text(text)
        result = self.run_gerrow("keygen", "fleet.toml", "--output-directory", "keys")
        require_setup(result.returncode == 0, f"gerrow keygen exited with {result.returncode}: {result.stderr[-300:]}")
        for host in self.hosts:
            (self.root / f"etc-{host}").mkdir()
            for name in ("fleet.toml", "tokens.json"):
                shutil.copy2(self.root / name, self.root / f"etc-{host}")

    def run_gerrow(self, *arguments: str) -> subprocess.CompletedProcess[str]:
        return subprocess.run([self.binary, *arguments], cwd=self.root, capture_output=True, text=True)

    def start_hosts(self, *hosts: str) -> None:
        """Call this from a thread that outlives the hosts."""
        for host in hosts or self.hosts:
            if self.is_one_machine:
                command = [
                    self.binary,
                    "up",
                    "--aircraft",
                    str(self.aircraft_count),
                    "--surface-lanes",
                    str(self.lane_count),
                    "--listen",
                    f"{host}:{HTTP_PORT}",
                    "--token-file",
                    "tokens.json",
                    "--airframe",
                    f"127.0.0.1:{PHYSICS_PORT}",
                ]
            else:
                command = [
                    "nsenter",
                    f"--net=/run/netns/{host}",
                    self.binary,
                    "host",
                    f"etc-{host}/fleet.toml",
                    "--name",
                    host,
                    "--key-file",
                    f"keys/{host}.keys",
                    "--airframe",
                    f"{host[:-1]}1:{PHYSICS_PORT}",
                ]
            with open(self.root / f"{host}.log", "ab") as log:
                self.supervisors[host] = subprocess.Popen(
                    [*command, "--data-directory", host], cwd=self.root, stdout=log, stderr=log
                )

    def stop_hosts(self, *hosts: str, signal_number: int = signal.SIGKILL) -> None:
        child_pids = [pid for host in hosts for pid in self.list_children(host).values()]
        for host in hosts:
            self.supervisors[host].send_signal(signal_number)
            self.supervisors[host].send_signal(signal.SIGCONT)
        for host in hosts:
            self.supervisors.pop(host).wait()
        wait_until(lambda: all(map(is_dead, child_pids)), 5)

    def find_processes(self, name: str, aircraft: int = 0) -> list[tuple[str, int]]:
        """Returns the host and pid of each process with that name."""
        return [
            (host, pid) for host in list(self.supervisors) if (pid := self.list_children(host).get((aircraft, name)))
        ]

    def set_rules(self, key: object, rules: list[str]) -> None:
        """Replaces the nftables rules of `key` in the router's forward chain."""
        with self.rule_lock:
            self.rules[key] = rules
            self.rules = {other: value for other, value in self.rules.items() if value}
            lines = [f"add rule ip faults forward {rule}\n" for value in self.rules.values() for rule in value]
            subprocess.run(
                ["nft", "-f", "-"], input="flush chain ip faults forward\n" + "".join(lines), text=True, check=True
            )

    @contextlib.contextmanager
    def drop_packets(
        self, sources: list[str], destinations: list[str], is_symmetric: bool = True, loss: float = 1
    ) -> Iterator[None]:
        key = object()
        self.set_rules(key, format_drop_rules(sources, destinations, is_symmetric, loss))
        try:
            yield
        finally:
            self.set_rules(key, [])

    def start_delay_device(self, delay_s: float, jitter_s: float, duplication: float) -> None:
        """Routing table 100 then leads through a TUN device, whose process delays and duplicates the packets."""
        descriptor = os.open("/dev/net/tun", os.O_RDWR)
        fcntl.ioctl(descriptor, TUNSETIFF, struct.pack("16sH", b"delay", IFF_TUN_NO_PI))
        run_shell("ip link set delay up txqueuelen 10000; ip route add default dev delay table 100")
        for name in ("all", "delay"):
            Path(f"/proc/sys/net/ipv4/conf/{name}/rp_filter").write_text("0")
        self.start_helper(forward_packets, descriptor, delay_s, jitter_s, duplication)

    def delay_ground_link(self, delay_s: float, jitter_s: float, duplication: float) -> None:
        self.start_delay_device(delay_s, jitter_s, duplication)
        for pair in itertools.product(self.gateway_hosts, self.onboard_hosts + self.airframe_hosts):
            for source, destination in (pair, pair[::-1]):
                run_shell(f"ip rule add iif veth{source.split('.')[2]} to {destination} table 100")

    def delay_random_datagrams(self, percentage: int, max_delay_s: float) -> None:
        """Delays `percentage` of all UDP datagrams between hosts, and duplicates half of those."""
        self.start_delay_device(0, max_delay_s, 0.5)
        run_shell(
            "ip rule add fwmark 1 table 100; nft add chain ip faults mark_datagrams '{ type filter hook prerouting "
            "priority 0; }'; "
            "nft add rule ip faults mark_datagrams iifname != delay meta l4proto udp numgen random mod 100 '<' "
            f"{percentage} meta mark set 1"
        )

    def start_helper(self, target: Any, *arguments: Any) -> None:
        self.helpers.append(multiprocessing.get_context("fork").Process(target=target, args=arguments, daemon=True))
        self.helpers[-1].start()

    def send_request(
        self, host: str, method: str, path: str, body: Json | None = None, timeout_s: float = 15
    ) -> tuple[int, Any]:
        """Returns the HTTP status, or 0 after a transport error, and the body."""
        connection = http.client.HTTPConnection(host, HTTP_PORT, timeout=timeout_s)
        try:
            connection.request(
                method, path, json.dumps(body) if body else None, {"Authorization": f"Bearer {self.token}"}
            )
            response = connection.getresponse()
            text = response.read().decode()
            return response.status, json.loads(text) if text.startswith("{") else {"text": text}
        except (OSError, http.client.HTTPException) as error:
            return 0, {"error": repr(error)}
        finally:
            connection.close()

    def get_json(self, host: str, path: str) -> Json:
        return self.send_request(host, "GET", path, timeout_s=3)[1]

    def post_command(
        self, host: str, command_id: str, action: str, wait_ms: int = 12000, aircraft: int = 0, **fields: Any
    ) -> tuple[int, Json]:
        path = f"/v1/aircraft/{aircraft}/commands?wait_ms={wait_ms}"
        return self.send_request(host, "POST", path, dict(id=command_id, action=action, **fields), wait_ms / 1000 + 8)

    def list_pages(self, host: str, path: str, key: str) -> list[Json] | None:
        """Follows `next` to the end. `path` must have a query string. Returns None if a request fails."""
        rows, cursor = [], ""
        while True:
            status, page = self.send_request(host, "GET", path + cursor, timeout_s=5)
            if status != 200:
                return None
            rows += page[key]
            if page["next"] is None:
                return rows
            cursor = f"&before={page['next']}"

    def find_leader(self) -> str | None:
        if len(self.gateway_hosts) == 1:
            return self.gateway_hosts[0]
        return next(
            (
                host
                for host in self.gateway_hosts
                if "gerrow_replica_is_leader 1"
                in self.send_request(host, "GET", "/metrics", timeout_s=0.3)[1].get("text", "")
            ),
            None,
        )

    def is_healthy(self) -> bool:
        replies = (self.get_json(host, "/v1/aircraft") for host in self.gateway_hosts)
        return all(
            "aircraft" in reply
            and all(replica["health"] == "healthy" for replica in reply["replica_states"])
            and all(
                status["alert"] == "none" and status["accepts_commands"] and not status["gaps"]
                for status in reply["aircraft"]
            )
            for reply in replies
        )

    def wait_until_healthy(self, timeout_s: float = 30) -> None:
        require_setup(wait_until(self.is_healthy, timeout_s, 0.1), f"the fleet was not healthy within {timeout_s} s")

    def list_effects(self) -> list[Json]:
        return [json.loads(line) for line in (self.root / "physics.jsonl").read_text().splitlines()]


def format_drop_rules(
    sources: list[str], destinations: list[str], is_symmetric: bool = True, loss: float = 1
) -> list[str]:
    condition = "" if loss == 1 else f"numgen random mod 10000 < {round(loss * 10000)}"
    pairs = [(sources, destinations), (destinations, sources)][: 1 + is_symmetric]
    return [
        f"ip saddr {{ {', '.join(first)} }} ip daddr {{ {', '.join(second)} }} {condition} drop"
        for first, second in pairs
    ]
