"""A lane that leaves a paused host, and is assigned to it again while that resumes."""

import json
import time

from launcher import CreateFleet, Fleet, Machine, Topology, require_setup, wait_until

# The aircraft uses the first six onboard machines.
TOPOLOGY = Topology(onboard_count=7, ground_count=1, has_airframe_host=True, fleet_settings={"automatic_moves": False})


def has_lane(machine: Machine) -> bool:
    return (0, "actuator:surfaces") in machine.list_processes()


def drain_host(fleet: Fleet, machine: Machine, *options: str) -> int:
    return fleet.run_gerrow("drain", machine.address, "--gateway", fleet.api.url, *options).returncode


def read_frames(fleet: Fleet, machine: Machine, event: str) -> set[int]:
    rows = map(json.loads, fleet.read_output("export", machine.address).splitlines())
    return {row["frame"] for row in rows if (row["event"], row["process"]) == (event, "actuator:surfaces")}


def test_bug_764_lane_marks_no_frame_that_it_has_applied_on_another_host(start_fleet: CreateFleet) -> None:
    """P4."""
    fleet = start_fleet(TOPOLOGY)
    first, spare = fleet.onboard[5], fleet.onboard[6]
    require_setup(has_lane(first), "the host has a lane")
    with first.pause():
        require_setup(drain_host(fleet, first, "--timeout-s=30") == 0 and has_lane(spare), "the lane moves")
        time.sleep(1)
        drain_host(fleet, first, "--undo", "--timeout-s=1")
        drain_host(fleet, spare, "--timeout-s=1")
    wait_until(lambda: has_lane(first) and not has_lane(spare), "the lane returns")
    fleet.wait_until_healthy()
    result = fleet.check_records()
    applied_frames = require_setup(read_frames(fleet, spare, "applied"), "the spare host's lane has flown")
    assert read_frames(fleet, first, "missed") & applied_frames == set()
    assert result.returncode == 0, result.stdout + result.stderr
