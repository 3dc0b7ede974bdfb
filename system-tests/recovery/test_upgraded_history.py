"""The journal and the controllers' logs that each release has written open whole."""

import shutil
from pathlib import Path

import pytest

from launcher import CreateFleet, Fleet, Json, Topology, get_release, require_setup, wait_until

# A command that is fetched from the controllers of any release has these fields.
FETCHED_FIELDS = ("id", "aircraft", "action", "value", "state", "bound_frame", "executed_frame")


def list_commands_by_id(fleet: Fleet) -> dict[str, Json]:
    return {command["id"]: command for command in fleet.api.list_commands()}


@pytest.mark.parametrize("commit", ["41f8a46", "7151f6f", "829db40", "b92710e"])
@pytest.mark.parametrize("is_journal_kept", [True, False])
def test_commands_outlive_an_upgrade(
    start_fleet: CreateFleet, binary: Path, commit: str, is_journal_kept: bool
) -> None:
    fleet = start_fleet(Topology(aircraft_count=2), get_release(commit))
    (machine,) = fleet.machines
    fleet.api.execute_command("climb", "set-altitude", value=3200)
    fleet.api.execute_command("drop", "release-cargo")
    fleet.api.execute_command("Kurs Süd", "set-heading", aircraft=1, value=180)
    expected = list_commands_by_id(fleet)
    with fleet.get_process("controller:0", 1).pause(), fleet.get_process("controller:1", 1).pause():
        reply = fleet.api.post_command("open", "release-cargo", aircraft=1, wait_ms=200, ttl_ms=60_000)
        require_setup(reply.body.get("state") in ("sent", "bound"), f"expected a signed, open command, got {reply}")
        machine.kill()
    if not is_journal_kept:
        shutil.rmtree(machine.get_data_directory("gateway"))
        # One controller's outcomes count only if their signatures are still valid.
        for aircraft in range(2):
            shutil.rmtree(machine.get_data_directory("controller:1", aircraft))

    fleet.binary = binary
    machine.start()
    wait_until(lambda: fleet.api.get_command("drop").status == 200, "the gateway has the release", 30, 0.1)
    wait_until(lambda: not any(fleet.api.get_aircraft(index)["gaps"] for index in range(2)), "no gap is left", 30, 0.1)
    actual = list_commands_by_id(fleet)
    for command_id, command in expected.items():
        for field in command if is_journal_kept else FETCHED_FIELDS:
            assert actual[command_id][field] == command[field], f"{field} of {command_id}"
    assert fleet.api.post_command("drop", "release-cargo").body["executed_frame"] == expected["drop"]["executed_frame"]
    newer = fleet.api.execute_command("newer", "release-cargo", aircraft=1)
    if is_journal_kept:
        assert newer["position"] > actual["open"]["position"]
        state = fleet.api.get_command("open", wait_ms=5000).body["state"]
        assert state in ("refused", "lost", "unknown")
