"""OPS-6, DUR-2: a fleet of 41f8a46 gets lanes and replicas in its upgrade."""

import json
import time
from dataclasses import replace
from pathlib import Path

import pytest

from launcher import CreateFleet, RecordingPhysics, Topology, get_release, wait_until


def test_retry_executes_nothing_while_the_old_gateway_is_down(start_fleet: CreateFleet, binary: Path) -> None:
    topology = Topology(onboard_count=6, ground_count=1)
    fleet = start_fleet(replace(topology, fleet_settings={"version": 1}), get_release("41f8a46"))
    fleet.api.execute_command("drop", "release-cargo")
    fleet.api.execute_command("climb", "set-altitude", value=4500)
    time.sleep(2)
    fleet.stop_machines()
    fleet.binary = binary
    fleet.generate_keys()
    fleet.apply_topology(replace(topology, ground_count=3, replica_count=3))
    for machine in fleet.onboard + fleet.replicas[1:]:
        machine.start()
    time.sleep(6)
    fleet.replicas[1].api.post_command("drop", "release-cargo")
    fleet.start_machines()
    fleet.wait_until_healthy()
    assert fleet.replicas[1].api.post_command("drop", "release-cargo").body["state"] == "executed"
    wait_until(lambda: fleet.api.get_aircraft()["setpoints"]["altitude_m"] == 4500, "the altitude carries over", 8)
    fleet.stop_machines()
    events = map(json.loads, fleet.read_output("export", *fleet.topology.addresses).splitlines())
    assert sum(event["event"] == "executed" and event["id"] == "drop" for event in events) == 1


@pytest.mark.parametrize("commit", ["41f8a46", "7151f6f", "829db40"])
def test_keygen_refuses_a_fleet_file_that_was_edited_before_it_had_a_base_layout(
    create_fleet: CreateFleet, binary: Path, commit: str
) -> None:
    topology = Topology(onboard_count=5, ground_count=1)
    fleet = create_fleet(replace(topology, fleet_settings={"version": 1}), get_release(commit))
    fleet.binary = binary
    with pytest.raises(RuntimeError, match="first run `gerrow keygen` on the fleet file with which"):
        fleet.apply_topology(topology)


def test_key_files_of_version_1_get_three_lanes_and_keep_the_only_checkpoint(
    physics: RecordingPhysics, create_fleet: CreateFleet, binary: Path
) -> None:
    topology = Topology(onboard_count=5, ground_count=1, has_external_physics=True)
    fleet = create_fleet(replace(topology, fleet_settings={"version": 1}), get_release("41f8a46"))
    fleet.binary = binary
    fleet.start_machines()
    fleet.wait_until_healthy()
    expected = fleet.api.execute_command("cut", "cut-fuel-valve")
    fleet.stop_machines()
    fleet.generate_keys()
    fleet.apply_topology(replace(topology, ground_count=3, replica_count=3))
    physics.server.discard_models()
    fleet.start_machines()
    fleet.wait_until_healthy()
    assert fleet.api.retry_command("cut", "cut-fuel-valve").body["executed_frame"] == expected["executed_frame"]
    assert len(fleet.api.get_aircraft()["processes"]) == 14
    assert physics.wait_for_levels() == (0, True)
