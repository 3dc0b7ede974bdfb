"""The clients of a gateway with three replicas, each under its own `gerrow host` on a loopback address."""

import json
import os
import random
import shutil
import socket
import subprocess
import urllib.request
from collections.abc import Iterator
from pathlib import Path

import pytest
from pymavlink import mavutil
from pymavlink.dialects.v20 import common as mavlink

from fleet import TIMEOUT_S, find_free_ports, wait_until

BINARY = os.environ["GERROW_BINARY"]


class Group:
    def __init__(self, directory: Path, aircraft_count: int = 1) -> None:
        self.directory = directory
        prefix = f"127.{random.randint(1, 250)}.{random.randint(1, 250)}"
        self.hosts = [f"{prefix}.{index + 1}" for index in range(3)]
        port, self.mavlink_port = find_free_ports(socket.SOCK_STREAM, 1), 8120
        self.urls = [f"http://{host}:{port}" for host in self.hosts]
        self.supervisors: dict[int, subprocess.Popen[bytes]] = {}
        self.mavlink_link = mavutil.mavlink_connection(f"udpout:{self.hosts[0]}:{self.mavlink_port}")
        (directory / "fleet.toml").write_text(f"""
            version = 2
            aircraft = {aircraft_count}
            hosts = ["{prefix}.4"]
            gateway_hosts = {json.dumps(self.hosts)}
            [[gateway]]
            hosts = {json.dumps(self.hosts)}
            port = {port}
            mavlink_base_port = {self.mavlink_port}
        """)
        self.hosts.append(f"{prefix}.4")
        self.run_subcommand("keygen fleet.toml --output-directory keys").check_returncode()

    def run_subcommand(self, arguments: str) -> subprocess.CompletedProcess[str]:
        return subprocess.run([BINARY, *arguments.split()], cwd=self.directory, capture_output=True, text=True)

    def start_host(self, index: int) -> None:
        name = self.hosts[index]
        arguments = f"host fleet.toml --name {name} --key-file keys/{name}.keys --data-directory {index}"
        self.supervisors[index] = subprocess.Popen([BINARY, *arguments.split()], cwd=self.directory)

    def stop_host(self, index: int) -> None:
        self.supervisors[index].terminate()
        self.supervisors.pop(index).wait(TIMEOUT_S)

    def wait_for_status(self, index: int, token: str, expected_text: str) -> None:
        def has_text() -> bool:
            result = self.run_subcommand(f"status --gateway {self.urls[index]} --token {token}")
            return expected_text in result.stdout + result.stderr

        wait_until(has_text, f"{expected_text!r} from replica {index}")

    def send_mavlink(self, index: int, command: int, *parameters: int) -> int:
        link = self.mavlink_link
        link.destination_addr = (self.hosts[index], self.mavlink_port)
        link.mav.command_long_send(1, 1, command, 0, *(parameters + (0,) * 7)[:7])
        return int(link.recv_match(type="COMMAND_ACK", blocking=True, timeout=TIMEOUT_S).result)


@pytest.fixture
def group(tmp_path: Path) -> Iterator[Group]:
    group = Group(tmp_path)
    try:
        for index in range(4):
            group.start_host(index)
        for index in range(3):
            group.wait_for_status(index, "unused", "0: flying")
        yield group
    finally:
        for index in list(group.supervisors):
            group.stop_host(index)


def test_tokens_and_revocations_reach_every_replica_and_outlast_a_stale_disk(group: Group, tmp_path: Path) -> None:
    kept, revoked = (
        group.run_subcommand(f"token add {name} --rights hazardous --token-file 0/tokens.json").stdout
        for name in ("ada", "grace")
    )
    group.wait_for_status(1, revoked, "0: flying")
    wait_until(lambda: "grace" in group.run_subcommand("token list --token-file 1/tokens.json").stdout, "the listing")
    shutil.copy(tmp_path / "0/tokens.json", tmp_path / "stale.json")
    group.run_subcommand("token revoke grace --token-file 1/tokens.json").check_returncode()
    group.wait_for_status(2, revoked, "unknown or revoked")

    group.stop_host(0)
    release = f"uplink 0 release-cargo --yes --gateway {','.join(group.urls)} --token"
    assert group.run_subcommand(f"{release} {kept}").returncode == 0
    shutil.rmtree(tmp_path / "0/data")
    shutil.copy(tmp_path / "stale.json", tmp_path / "0/tokens.json")
    group.start_host(0)
    group.wait_for_status(0, kept, "aircraft 0")
    assert "unknown or revoked" in group.run_subcommand(f"{release} {revoked}").stderr


def test_p2_mavlink_attempts_are_shared_by_the_replicas(group: Group) -> None:
    def send_release(index: int) -> int:
        return group.send_mavlink(index, mavlink.MAV_CMD_DO_GRIPPER, 1)

    def has_executed(attempt_number: int) -> bool:
        arguments = f"cancel mavlink-0-release-cargo-{attempt_number} --gateway {group.urls[1]}"
        return group.run_subcommand(arguments).stdout.startswith("executed")

    results = [send_release(0), send_release(1), group.send_mavlink(0, mavlink.MAV_CMD_USER_2, 1, 2)]
    assert [has_executed(1), has_executed(2)] == [True, False]
    group.stop_host(0)
    assert [*results, send_release(2), send_release(1)] == [mavlink.MAV_RESULT_ACCEPTED] * 5
    assert [has_executed(2), has_executed(3)] == [True, False]


@pytest.mark.xfail(strict=True, raises=TimeoutError, reason="journal/bug-210-copy-on-slower-link.md")
def test_next_run_of_a_mavlink_program_is_acknowledged_at_another_replica(group: Group) -> None:
    """Each run has a new socket, and numbers its frames from 0."""
    for host in group.hosts[:2]:
        link = mavutil.mavlink_connection(f"udpout:{host}:{group.mavlink_port}")
        link.mav.command_long_send(1, 1, mavlink.MAV_CMD_DO_GRIPPER, 0, 1, 0, 0, 0, 0, 0, 0)
        reply = link.recv_match(type="COMMAND_ACK", blocking=True, timeout=TIMEOUT_S)
        if reply is None and host != group.hosts[0]:
            raise TimeoutError(f"no COMMAND_ACK from {host} within {TIMEOUT_S} s")
        assert reply.result == mavlink.MAV_RESULT_ACCEPTED


def test_copy_of_a_message_is_denied_on_another_replica(tmp_path: Path) -> None:
    group = Group(tmp_path, aircraft_count=251)
    addresses = [f"{group.hosts[0]}:{group.mavlink_port}", f"{group.hosts[1]}:{group.mavlink_port + 250}"]
    links = [mavutil.mavlink_connection(f"udpout:{address}") for address in addresses]

    def is_copy_denied() -> bool:
        for link in links:
            link.mav.command_long_send(1, 1, mavlink.MAV_CMD_DO_GRIPPER, 0, 1, 0, 0, 0, 0, 0, 0)
        replies = [link.recv_match(type="STATUSTEXT", blocking=True, timeout=1) for link in links]
        return any(reply and "the same system ID" in reply.text for reply in replies)

    try:
        for index in range(3):
            group.start_host(index)
        for index in range(3):
            group.wait_for_status(index, "none", "aircraft 0: unreachable")
        wait_until(is_copy_denied, "a denial")
    finally:
        for index in list(group.supervisors):
            group.stop_host(index)


def test_command_on_a_link_to_each_replica_executes_once_and_gets_one_acknowledgement(group: Group) -> None:
    link = mavutil.mavlink_connection(f"udpout:{group.hosts[0]}:{group.mavlink_port}")
    expected_results = {3100: mavlink.MAV_RESULT_ACCEPTED, 20_000: mavlink.MAV_RESULT_DENIED}
    for sequence, (altitude_m, expected) in enumerate(expected_results.items()):
        link.mav.seq = sequence
        frame = link.mav.command_long_encode(1, 1, mavlink.MAV_CMD_DO_CHANGE_ALTITUDE, 0, altitude_m, *[0] * 6)
        for host in group.hosts[:3]:
            link.port.sendto(frame.pack(link.mav), (host, group.mavlink_port))
        assert link.recv_match(type="COMMAND_ACK", blocking=True, timeout=TIMEOUT_S).result == expected
        assert link.recv_match(type="COMMAND_ACK", blocking=True, timeout=1) is None
    with urllib.request.urlopen(f"{group.urls[0]}/v1/commands", timeout=TIMEOUT_S) as response:
        assert [command["value"] for command in json.load(response)["commands"]] == [3100]
