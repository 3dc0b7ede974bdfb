"""PHY-1: the airframe's checkpoint across stops, kills, write errors and upgrades."""

import dataclasses
import signal
import time
from pathlib import Path

import pytest

from launcher import FINAL_STATES, CreateFleet, RecordingPhysics, Topology, get_release, require_setup, wait_until


def test_bug_630_deleted_shared_memory_is_reported_and_created_again(start_fleet: CreateFleet) -> None:
    fleet = start_fleet(Topology())
    [machine] = fleet.machines
    fleet.api.execute_command("drop-1", "release-cargo")
    directory = Path(f"/proc/{machine.get_process('airframe').pid}/root/dev/shm")
    [path] = directory.glob("gerrow-[0-9]-*")
    path.unlink()
    time.sleep(2)
    machine.get_process("actuator:cargo").send_signal(signal.SIGSTOP)
    state = fleet.api.post_command("drop-2", "release-cargo", wait_ms=300).body["state"]
    require_setup(state in ("sent", "bound"), f"the release is {state}; expected sent or bound")
    machine.kill()
    machine.start()
    fleet.wait_until_healthy()
    assert fleet.api.get_command("drop-2", wait_ms=20_000).body["state"] in FINAL_STATES
    assert f"{path.name} was deleted" in machine.read_log()


@pytest.mark.parametrize("has_external_physics", [False, True])
def test_orderly_restart_of_every_machine_leaves_no_queued_command_unknown(
    physics: RecordingPhysics, start_fleet: CreateFleet, has_external_physics: bool
) -> None:
    fleet = start_fleet(Topology(onboard_count=6, ground_count=1, has_external_physics=has_external_physics))
    for index in range(40):
        fleet.api.post_command(f"turn-{index}", "set-heading", wait_ms=0, value=100 + index)
    fleet.api.post_command("drop", "release-cargo", wait_ms=0)
    fleet.stop_machines()
    fleet.start_machines()
    fleet.wait_until_healthy()
    for command_id in [*(f"turn-{index}" for index in range(40)), "drop"]:
        command = fleet.api.get_command(command_id, wait_ms=12_000).body
        assert command["state"] in FINAL_STATES, command


def test_write_errors_of_one_aircraft_give_one_warning(start_fleet: CreateFleet) -> None:
    [machine] = start_fleet(Topology(aircraft_count=4)).machines
    path = machine.get_data_directory("airframe") / "checkpoint"
    # Every write fails while the path names a directory.
    path.with_name("link").symlink_to(".")
    path.with_name("link").replace(path)
    wait_until(lambda: "cannot write" in machine.read_log(), "the warning")
    time.sleep(15)
    # Another aircraft's sync, which comes about once a minute, ends a failure.
    assert machine.read_log().count("cannot write") <= 3


@pytest.mark.parametrize("commit", ["7151f6f", "829db40", "b92710e"])
def test_upgrade_keeps_the_hold_the_valve_and_the_count_of_missed_frames(
    physics: RecordingPhysics, start_fleet: CreateFleet, binary: Path, commit: str
) -> None:
    fleet = start_fleet(Topology(has_external_physics=True), get_release(commit))
    for index, action in enumerate(["release-cargo", "cut-fuel-valve", "restart-engine"] * 2 + ["cut-fuel-valve"]):
        fleet.api.execute_command(f"effect-{index}", action)
    fleet.api.execute_command("turn", "set-heading", value=45)
    time.sleep(20 if commit == "7151f6f" else 0)
    earlier_count, stop_s = fleet.api.get_aircraft()["missed_frame_count"], time.monotonic()
    fleet.stop_machines()
    fleet.binary = binary
    physics.server.discard_models()
    fleet.start_machines()
    fleet.wait_until_healthy()
    assert fleet.api.get_aircraft()["missed_frame_count"] <= earlier_count + 50 * (time.monotonic() - stop_s) + 100
    fleet.api.execute_command("later", "release-cargo")
    assert physics.wait_for_levels() == (3, True)


def test_upgrade_revives_no_flight_that_829db40_has_abandoned(
    physics: RecordingPhysics, start_fleet: CreateFleet, binary: Path
) -> None:
    topology = Topology(aircraft_count=8, onboard_count=6, has_external_physics=True)
    fleet = start_fleet(topology, get_release("829db40"))

    def restart_fleet() -> list[tuple[int, bool]]:
        physics.server.discard_models()
        fleet.start_machines()
        fleet.wait_until_healthy()
        time.sleep(3)
        levels = [physics.wait_for_levels(aircraft) for aircraft in range(topology.aircraft_count)]
        fleet.stop_machines()
        return levels

    for aircraft in range(topology.aircraft_count):
        for action in ("release-cargo", "cut-fuel-valve"):
            fleet.api.execute_command(f"{action}-{aircraft}", action, aircraft=aircraft)
    fleet.stop_machines()
    # Some airframes start anew. Their old checkpoints stay on hosts that now run their lanes.
    fleet.apply_topology(dataclasses.replace(topology, onboard_count=12))
    expected = restart_fleet()
    require_setup((0, False) in expected, "no airframe has started anew")
    fleet.binary = binary
    assert restart_fleet() == expected
