"""P4: a lane whose slot has moved marks no frame that its successor has applied."""

import json
import signal
import time

import pytest

from launcher import CreateFleet, Fleet, Machine, Topology, require_setup, wait_until
from launcher.changes import add_administrator

# The aircraft uses the first six onboard machines. Only a routed partition also drops the configurations' TCP.
TOPOLOGY = Topology(
    onboard_count=7, ground_count=1, has_airframe_host=True, is_routed=True, fleet_settings={"automatic_moves": False}
)


def has_lane(machine: Machine) -> bool:
    return (0, "actuator:surfaces") in machine.list_processes()


def read_frames(fleet: Fleet, machine: Machine, event: str) -> set[int]:
    rows = map(json.loads, fleet.read_output("export", machine.address).splitlines())
    return {row["frame"] for row in rows if (row["event"], row["process"]) == (event, "actuator:surfaces")}


@pytest.mark.open_bug(1652)
@pytest.mark.parametrize("fault", ["partition", "stop_during_pause"])
def test_lane_marks_no_frame_that_it_has_applied_on_another_host(start_fleet: CreateFleet, fault: str) -> None:
    fleet = start_fleet(TOPOLOGY)
    add_administrator(fleet)
    first, spare = fleet.onboard[5], fleet.onboard[6]
    require_setup(has_lane(first), "the host has no lane")
    with fleet.isolate_machines(first) if fault == "partition" else first.pause():
        result = fleet.run_gerrow("drain", first.address, "--gateway", fleet.api.url, "--timeout-s=30")
        require_setup(result.returncode == 0 and has_lane(spare), "the lane has not moved")
        time.sleep(1)
        if fault == "stop_during_pause":
            require_setup(first.supervisor, "the host has no supervisor").send_signal(signal.SIGTERM)
    wait_until(lambda: not first.is_running() or not has_lane(first), "the lane leaves its first host")
    fleet.stop_machines()
    applied_frames = require_setup(read_frames(fleet, spare, "applied"), "the spare host's lane has applied no frame")
    assert read_frames(fleet, first, "missed") & applied_frames == set()
