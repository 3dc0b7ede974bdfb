"""The gateway moves processes off slow and dead hosts by itself, and `gerrow check` follows them."""

import contextlib
import json
import os
import signal
import subprocess
import sys
import time
from collections.abc import Iterator
from dataclasses import replace
from pathlib import Path

import pytest

from launcher import CreateFleet, Fleet, Topology
from launcher.api import Json
from launcher.machine import Machine
from launcher.processes import Process, repeat_in_background, wait_until
from launcher.traffic import send_steady_commands

TOPOLOGY = Topology(aircraft_count=2, onboard_count=7, ground_count=1, has_airframe_host=True)
DISCRETE_ACTUATORS = ("actuator:cargo", "actuator:engine", "actuator:fuel")


def get_host(fleet: Fleet, machine: Machine) -> Json:
    return next(host for host in fleet.api.get_json("/v1/fleet")["hosts"] if host["name"] == machine.address)


def list_onboard_processes(machine: Machine) -> list[str]:
    return sorted(name for _, name in machine.list_processes() if name != "airframe" and not name.startswith("relay"))


def check_flight(fleet: Fleet, is_overloaded: bool = False) -> Json:
    result = fleet.check_records()
    assert result.returncode == 0, result.stdout + result.stderr
    report = json.loads((fleet.root / fleet.topology.addresses[0] / "report.json").read_text())
    assert is_overloaded or "suspended_processes" not in report["counters"]
    return report


def test_aircraft_of_a_dead_host_regain_their_redundancy(start_fleet: CreateFleet) -> None:
    fleet = start_fleet(TOPOLOGY)
    dead = fleet.onboard[1]
    with send_steady_commands(fleet, [0, 1]):
        dead.kill()
        wait_until(lambda: fleet.api.get_json("/v1/fleet")["moved_process_count"] == 6, "six processes have moved", 60)
        fleet.wait_until_healthy()
    moves = fleet.api.get_json("/v1/fleet")["automatic_moves"]
    assert {(move["aircraft"], move["source"], move["cause"]) for move in moves} >= {
        (aircraft, dead.address, "dead") for aircraft in (0, 1)
    }
    assert f"from {dead.address}" in fleet.read_output("status", "--gateway", fleet.api.url)
    dead.start()
    wait_until(lambda: get_host(fleet, dead)["condition"] == "recovering", "the host is back")
    wait_until(lambda: not list_onboard_processes(dead), "the host has stopped its old processes")
    assert check_flight(fleet)["changes"]["moved_processes"] >= 6


def test_processes_that_run_on_behind_a_partition_are_replaced(start_fleet: CreateFleet) -> None:
    fleet = start_fleet(replace(TOPOLOGY, is_routed=True))
    isolated = fleet.onboard[1]
    with send_steady_commands(fleet, [0, 1]):
        with fleet.isolate_machines(isolated):
            wait_until(lambda: get_host(fleet, isolated)["process_count"] == 0, "the host has no slot", 60)
            fleet.wait_until_healthy()
            assert len(list_onboard_processes(isolated)) == 6
        wait_until(lambda: not list_onboard_processes(isolated), "the host has stopped its old processes")
    check_flight(fleet)


@pytest.mark.parametrize(
    ("aircraft_count", "onboard_count"),
    # With 7 hosts each aircraft has one target, which other load on the machine can make late too.
    [(2, 10), pytest.param(4, 7, marks=pytest.mark.quiet_cores)],
)
def test_slow_host_keeps_only_its_discrete_actuators(
    start_fleet: CreateFleet, aircraft_count: int, onboard_count: int
) -> None:
    fleet = start_fleet(replace(TOPOLOGY, aircraft_count=aircraft_count, onboard_count=onboard_count))
    slow = fleet.onboard[1]

    def stall_host(_: int) -> None:
        slow.signal_processes(signal.SIGSTOP)
        time.sleep(0.04)
        slow.signal_processes(signal.SIGCONT)

    with send_steady_commands(fleet, [0, 1]), repeat_in_background(stall_host, 0.02):
        expected = ["actuator:cargo", "actuator:engine"]
        wait_until(lambda: list_onboard_processes(slow) == expected, "the frame path has left the host", 90)
    moves = [move for move in fleet.api.get_json("/v1/fleet")["automatic_moves"] if move["source"] == slow.address]
    assert moves and all(move["cause"] == "slow" and move["lateness_us"] > 1000 for move in moves), moves
    fleet.wait_until_healthy()
    check_flight(fleet)


def test_dead_host_is_only_reported_without_automatic_moves(start_fleet: CreateFleet) -> None:
    fleet = start_fleet(replace(TOPOLOGY, fleet_settings={"automatic_moves": False}))
    dead = fleet.onboard[1]
    wait_until(lambda: get_host(fleet, dead)["lateness_us"] is not None, "the host is measured")
    dead.kill()
    wait_until(lambda: get_host(fleet, dead)["condition"] == "dead", "the host is dead", 60)
    assert fleet.api.read_metric(f'host_condition{{host="{dead.address}",condition="dead"}}') == 1
    assert (get_host(fleet, dead)["process_count"], fleet.api.get_json("/v1/fleet")["automatic_moves"]) == (6, [])


SCENARIO = """
aircraft = 3
duration_s = 10
uplinks = {per_hour = 20000, non_repeatable = 0.5, ttl_ms = 2000}
change = [
    {at_s = 0.5, kind = "drain", host = 1},
    {at_s = 1, kind = "add_aircraft"},
    {at_s = 2, kind = "rotate_keys"},
    {at_s = 8, kind = "retire_aircraft", aircraft = 2},
]
fault = [
    {kind = "byzantine", mode = "wrong_output", target = "channel:1", aircraft = [0], at_s = 0.2, duration_ms = 200},
    {kind = "kill", target = "channel:1", aircraft = [0], at_s = 7, duration_ms = 500},
]
"""


def test_run_performs_changes_and_faults_follow_their_processes(binary: Path, tmp_path: Path) -> None:
    (tmp_path / "scenario.toml").write_text(SCENARIO)
    (tmp_path / "secret").write_text("a secret that all hosts of this test share")
    hosts = [f"127.78.0.{index + 1}" for index in range(8)]
    command = [binary, "run", "scenario.toml", "--secret-file=secret", "--hosts", ",".join(hosts)]
    command += [f"--start-time={time.time() + 10}"]
    runners = [
        subprocess.Popen([*command, f"--host-index={index}", f"--output-directory=host-{index}"], cwd=tmp_path)
        for index in range(len(hosts))
    ]
    exit_codes = {runner.wait(120) for runner in runners}
    report = json.loads((tmp_path / "host-0/report.json").read_text())
    assert (report["violations"], exit_codes) == ([], {0})
    changes = report["changes"]
    assert (changes["requested"], changes["completed"], changes["moved_processes"] >= 6) == (4, 4, True), changes
    assert (report["aircraft"], report["frames"]["unchecked"], report["faults_injected"]) == (4, 0, 2)
    export = [binary, "export", "--aircraft=3", *(f"host-{index}" for index in range(len(hosts)))]
    events = map(json.loads, subprocess.check_output(export, cwd=tmp_path).splitlines())
    [added_frame_count] = [event["frame_count"] for event in events if event["event"] == "window"]
    assert 150 <= added_frame_count <= 450
    assert (report["frames"]["total"], "suspended_processes" in report["counters"]) == (1400 + added_frame_count, False)


def test_check_includes_an_aircraft_that_was_added_in_flight(start_fleet: CreateFleet) -> None:
    fleet = start_fleet(TOPOLOGY)
    (fleet.root / "target.toml").write_text(replace(TOPOLOGY, aircraft_count=3).format_fleet_file())
    fleet.read_output("apply", "target.toml", "--gateway", fleet.api.url)
    with send_steady_commands(fleet, [2]):
        fleet.replicas[0].kill()
        fleet.replicas[0].start()
    report = check_flight(fleet)
    assert (report["aircraft"], report["commands"]["executed"] >= 3) == (3, True)


@contextlib.contextmanager
def starve_processes(pids: list[int]) -> Iterator[None]:
    """Confines `pids` to one core, of which a real-time process takes 27 ms in every 30."""
    affinities, core = ({pid: os.sched_getaffinity(pid) for pid in pids}, max(os.sched_getaffinity(0)))
    script = "from time import *\nwhile end := time() + 0.027:\n  while time() < end: pass\n  sleep(0.003)"
    with subprocess.Popen(["taskset", "-c", str(core), "chrt", "-f", "1", sys.executable, "-c", script]) as load:
        try:
            for pid in pids:
                os.sched_setaffinity(pid, [core])
            yield
        finally:
            load.kill()
            for pid, affinity in affinities.items():
                os.sched_setaffinity(pid, affinity)


@pytest.mark.saturating
def test_overloaded_hosts_suspend_the_last_aircraft_and_resume_them(start_fleet: CreateFleet) -> None:
    fleet = start_fleet(Topology(aircraft_count=8, onboard_count=6, ground_count=1))
    processes = {
        process.pid: (number, name)
        for machine in fleet.onboard
        for (number, name), process in machine.list_processes().items()
        if name.startswith(("sensor", "channel", "controller", "actuator", "lane"))
    }
    with starve_processes(list(processes)):
        hosts = fleet.onboard
        wait_until(lambda: all(7 in get_host(fleet, host)["suspended_aircraft"] for host in hosts), "shedding", 60)
        wait_until(lambda: all(get_host(fleet, host)["condition"] == "overloaded" for host in hosts), "the condition")
        states = {key: Process(pid).read_thread_files("stat")[0] for pid, key in processes.items()}
        stopped = {key for key, stat in states.items() if ") T " in stat}
        assert (7, "channel:0") in stopped
        assert not {(number, name) for number, name in stopped if number == 0 or name in DISCRETE_ACTUATORS}
    wait_until(lambda: not any(get_host(fleet, host)["suspended_aircraft"] for host in hosts), "all resume", 90)
    fleet.wait_until_healthy()
    check_flight(fleet, is_overloaded=True)
