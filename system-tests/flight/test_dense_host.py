"""Commands on one machine whose frames take most of a core, or all of it."""

import contextlib
import json
import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from launcher import CreateFleet, Fleet, Process, Topology, wait_until
from launcher.processes import require_setup, run_program

pytestmark = pytest.mark.saturating


def start_on_one_core(create_fleet: CreateFleet, topology: Topology, binary: Path | None = None) -> Fleet:
    fleet, cores = create_fleet(topology, binary), os.sched_getaffinity(0)
    os.sched_setaffinity(0, [max(cores)])
    try:
        fleet.start_machines()
    finally:
        os.sched_setaffinity(0, cores)
    return fleet


@pytest.mark.parametrize(("aircraft_count", "expected_priority"), [(2, 0), (20, 10)])
def test_services_of_a_dense_host_rank_just_below_the_frames(
    create_fleet: CreateFleet, aircraft_count: int, expected_priority: int
) -> None:
    fleet = start_on_one_core(create_fleet, Topology(aircraft_count=aircraft_count))
    fleet.wait_until_healthy()
    [machine] = fleet.machines
    supervisor = Process(machine.supervisor.pid)
    [drain_id] = [int(stat.split()[0]) for stat in supervisor.read_thread_files("stat") if " (drain) " in stat]
    thread_ids = [drain_id, *(machine.get_process(name).pid for name in ("relay:0", "relay:1", "gateway"))]
    assert [os.sched_getparam(thread_id).sched_priority for thread_id in thread_ids] == [expected_priority] * 4


def cut_all_fuel(fleet: Fleet, aircraft_count: int, interval_s: float) -> list[str | None]:
    """Returns each command's state 1.5 s after its submission."""

    def cut_fuel(aircraft: int) -> str | None:
        time.sleep(interval_s * aircraft)
        reply = fleet.api.post_command(f"cut-{aircraft}", "cut-fuel-valve", aircraft=aircraft, wait_ms=1500)
        return reply.body.get("state")

    with ThreadPoolExecutor(aircraft_count) as executor:
        return list(executor.map(cut_fuel, range(aircraft_count)))


def list_suspended_aircraft(fleet: Fleet) -> list[int]:
    """Returns none until the gateway listens, which can be after the aircraft have flown."""
    hosts = fleet.api.send_request("GET", "/v1/fleet").body.get("hosts", [])
    return [aircraft for host in hosts for aircraft in host["suspended_aircraft"]]


def is_accepting_commands(fleet: Fleet) -> bool:
    """The gateway answers 503 until it has a current status of every aircraft."""
    reply = fleet.api.send_request("GET", "/v1/aircraft")
    require_setup(reply.status in (200, 503), f"GET /v1/aircraft: {reply}")
    return reply.status == 200 and all(status["accepts_commands"] for status in reply.body["aircraft"])


def read_counters(fleet: Fleet) -> dict[str, int]:
    """Stops the fleet, and checks its record."""
    result = fleet.check_records()
    assert result.returncode == 0, result.stdout + result.stderr
    return json.loads((fleet.root / fleet.topology.addresses[0] / "report.json").read_text())["counters"]


def test_fuel_cuts_execute_with_36_aircraft_of_three_lanes_on_a_core(create_fleet: CreateFleet) -> None:
    fleet = start_on_one_core(create_fleet, Topology(aircraft_count=36, lane_count=3))
    # A fleet with suspended aircraft never becomes healthy.
    with contextlib.suppress(TimeoutError):
        wait_until(fleet.is_healthy, "the fleet is healthy", 30)
    assert cut_all_fuel(fleet, 36, 0.25) == ["executed"] * 36


def test_overloaded_core_suspends_aircraft_whose_fuel_cuts_still_execute(create_fleet: CreateFleet) -> None:
    fleet = start_on_one_core(create_fleet, Topology(aircraft_count=90, lane_count=3))
    wait_until(lambda: "aircraft flying after" in fleet.machines[0].read_log(), "each aircraft has flown", 90)
    wait_until(lambda: list_suspended_aircraft(fleet), "the gateway lists suspended aircraft", 30)
    wait_until(lambda: is_accepting_commands(fleet), "the gateway accepts commands", 30)
    assert cut_all_fuel(fleet, 90, 0.1) == ["executed"] * 90
    fleet.api.execute_command("turn", "set-heading", value=10)
    assert read_counters(fleet)["suspended_processes"] > 0


def test_stalls_other_programs_and_stopped_processes_suspend_nothing(create_fleet: CreateFleet) -> None:
    fleet = start_on_one_core(create_fleet, Topology(aircraft_count=8))
    fleet.wait_until_healthy()
    pinning = ["taskset", "--cpu-list", str(max(os.sched_getaffinity(0)))]
    spin = "import sys, time\nend_s = time.monotonic() + float(sys.argv[1])\nwhile time.monotonic() < end_s: pass"
    # Above the fleet it is a stall, and at priority 5 it leaves the core no idle time.
    for policy, priority, duration_s in [*[("--fifo", 60, 0.1)] * 5, ("--fifo", 5, 0.6), ("--other", 0, 2)]:
        run_program(*pinning, "chrt", policy, str(priority), sys.executable, "-S", "-c", spin, str(duration_s))
    with fleet.get_process("channel:0", 1).pause(), fleet.get_process("channel:1", 1).pause():
        fleet.get_process("sensor:0", 2).kill()
        time.sleep(2)
    fleet.wait_until_healthy()
    assert "suspended" not in fleet.machines[0].read_log()


@pytest.mark.open_bug(1008)
def test_fuel_cuts_execute_behind_setpoints_that_hang_the_law_on_one_core(
    create_fleet: CreateFleet, binary: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setenv("GERROW_TEST_LOOPING_LAW", "1")
    fleet = start_on_one_core(create_fleet, Topology(aircraft_count=12), binary.parent / "examples/probe-aircraft")
    fleet.wait_until_healthy()
    for aircraft in range(12):
        reply = fleet.api.post_command(f"turn-{aircraft}", "set-heading", aircraft=aircraft, wait_ms=0, value=333)
        require_setup(reply.status in (200, 201, 202), f"the setpoint was not accepted: {reply}")
    time.sleep(0.5)
    for aircraft in range(12):
        fleet.api.post_command(f"cut-{aircraft}", "cut-fuel-valve", aircraft=aircraft, wait_ms=0)
    wait_until(lambda: "is hung" in fleet.machines[0].read_log(), "a channel is restarted")
    deadline_s = time.monotonic() + 15
    cuts = [fleet.api.wait_for_final_state(f"cut-{index}", deadline_s - time.monotonic()) for index in range(12)]
    assert [cut.get("state") for cut in cuts] == ["executed"] * 12


@pytest.mark.open_bug(1010)
def test_expired_setpoint_of_a_suspended_aircraft_is_refused(create_fleet: CreateFleet) -> None:
    """The test stops the processes that a suspension stops, since a real one can end at any time."""
    fleet = start_on_one_core(create_fleet, Topology(lane_count=1))
    fleet.wait_until_healthy()
    processes = [fleet.get_process(name) for name in ("sensor:0", "sensor:1", "sensor:2", "actuator:surfaces")]
    with contextlib.ExitStack() as exit_stack:
        for process in processes:
            exit_stack.enter_context(process.pause())
        reply = fleet.api.post_command("turn", "set-heading", wait_ms=0, value=10, ttl_ms=1000)
        require_setup(reply.status in (200, 201, 202), f"the setpoint was not accepted: {reply}")
        assert fleet.api.wait_for_final_state("turn", 5).get("state") == "refused"
