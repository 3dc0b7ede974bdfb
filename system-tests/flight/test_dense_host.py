"""Commands on one machine whose frames take most of a core, or all of it."""

import contextlib
import os
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from launcher import CreateFleet, Fleet, Process, Topology, wait_until

pytestmark = pytest.mark.saturating


def start_on_one_core(create_fleet: CreateFleet, topology: Topology) -> Fleet:
    fleet, cores = create_fleet(topology), os.sched_getaffinity(0)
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


@pytest.mark.open_bug(1010)
@pytest.mark.intermittent
def test_fuel_cuts_execute_at_the_most_aircraft_that_a_core_accepts(create_fleet: CreateFleet) -> None:
    fleet = start_on_one_core(create_fleet, Topology(aircraft_count=36, lane_count=3))
    # A fleet that never becomes healthy is another effect of the bug, which the assertion then shows.
    with contextlib.suppress(TimeoutError):
        wait_until(fleet.is_healthy, "the fleet is healthy", 30)

    def cut_fuel(aircraft: int) -> str | None:
        time.sleep(0.25 * aircraft)
        reply = fleet.api.post_command(f"cut-{aircraft}", "cut-fuel-valve", aircraft=aircraft, wait_ms=1500)
        return reply.body.get("state")

    with ThreadPoolExecutor(36) as executor:
        assert list(executor.map(cut_fuel, range(36))) == ["executed"] * 36
