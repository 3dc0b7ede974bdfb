"""FLT-6: no frame waits for a disk."""

import itertools
import time

from launcher import CreateFleet, RecordingPhysics, Topology, wait_until
from launcher.processes import run_program


def list_output_times_s(physics: RecordingPhysics, start_s: float) -> list[float]:
    """Omits the safe output, whose elevator is 0."""
    requests = [request for request in physics.requests if request["time_s"] > start_s]
    return [request["time_s"] for request in requests if request["controls"]["elevator"]]


def test_lane_restarts_while_its_disk_is_stalled(physics: RecordingPhysics, start_fleet: CreateFleet) -> None:
    """Bug 37."""
    fleet = start_fleet(Topology(onboard_count=1, ground_count=1, disk_size_mib=64, has_external_physics=True))
    time.sleep(3)
    start_s = time.monotonic()
    with fleet.onboard[0].disk.stall_writes():
        time.sleep(0.5)
        fleet.get_process("actuator:surfaces").kill()
        time.sleep(5.5)
    time.sleep(3)
    times_s = [start_s, *list_output_times_s(physics, start_s), time.monotonic()]
    assert max(later - earlier for earlier, later in itertools.pairwise(times_s)) <= 2


def test_read_only_disk_flies_on_an_earlier_wall_clock(physics: RecordingPhysics, create_fleet: CreateFleet) -> None:
    """Bug 38."""
    fleet = create_fleet(Topology(onboard_count=1, ground_count=1, has_external_physics=True))
    (machine,) = fleet.onboard
    machine.arguments = ["--clock-offset-ms=2000"]
    fleet.start_machines()
    fleet.wait_until_healthy()
    time.sleep(2)
    machine.stop()
    directory = machine.get_data_directory("airframe")
    run_program("mount", "--bind", "-o", "ro", directory, directory)
    time.sleep(2)
    machine.arguments, start_s = [], time.monotonic()
    machine.start()
    wait_until(lambda: list_output_times_s(physics, start_s), "an output reaches the physics", 23)
