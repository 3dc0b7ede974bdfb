"""Commands of 41f8a46, which had no chains, after an upgrade and the loss of the journal."""

import itertools
import json
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from launcher import CreateFleet, Fleet, Topology, get_release, require_setup


@pytest.fixture
def fleet(start_fleet: CreateFleet, binary: Path) -> Fleet:
    """A flying fleet of the first release, and the file `backup` with its first command."""
    fleet = start_fleet(
        Topology(onboard_count=1, ground_count=1, fleet_settings={"version": 1}), get_release("41f8a46")
    )
    fleet.api.execute_command("first", "set-heading", value=45)
    fleet.binary = binary
    fleet.read_output("backup", "backup", "--data-directory", fleet.replicas[0].address)
    return fleet


def lose_journal(fleet: Fleet, loss: str) -> None:
    """`loss` contains "erase", "restore" or both. Starts every machine afterwards."""
    [gateway] = fleet.replicas
    gateway.stop()
    if "erase" in loss:
        gateway.erase_disk()
    if "restore" in loss:
        fleet.read_output("restore", "backup", "--data-directory", gateway.address)
    fleet.start_machines()


def upgrade_and_fly(fleet: Fleet, duration_s: float) -> None:
    fleet.stop_machines()
    fleet.start_machines()
    fleet.wait_until_healthy()
    time.sleep(duration_s)


@pytest.mark.parametrize("loss", ["restore", "erase"])
def test_release_that_only_the_actuators_log_has_does_not_execute_again(fleet: Fleet, loss: str) -> None:
    fleet.api.execute_command("drop-cargo", "release-cargo")
    logs = [fleet.onboard[0].get_data_directory(f"controller:{index}") / "entries" for index in range(2)]

    def post_expiring_setpoint(index: int) -> None:
        """An expiry is faster than an execution, and the controllers log it too."""
        fleet.api.retry_command(f"old-{index}", "set-airspeed", value=150, ttl_ms=1)

    with ThreadPoolExecutor(16) as executor:
        for first_index in itertools.count(0, 1000):
            list(executor.map(post_expiring_setpoint, range(first_index, first_index + 1000)))
            if all(b"drop-cargo" not in path.read_bytes() for path in logs):
                break
            require_setup(first_index < 80_000, "the controllers did not compact their logs within 80,000 commands")
    time.sleep(2)
    fleet.stop_machines()
    upgrade_time_ns = time.clock_gettime_ns(time.CLOCK_BOOTTIME)
    lose_journal(fleet, loss)
    time.sleep(15)
    assert fleet.api.post_command("drop-cargo", "release-cargo").status in (200, 503)
    fleet.stop_machines()
    events = map(json.loads, fleet.read_output("export", fleet.onboard[0].address).splitlines())
    times_ns = [event["time_ns"] for event in events if event["event"] == "executed" and event["id"] == "drop-cargo"]
    assert [time_ns < upgrade_time_ns for time_ns in times_ns] == [True]


def test_lost_command_stays_lost(fleet: Fleet) -> None:
    states = {}
    for command_id in ("drop-0", "drop-1", "drop-2"):
        with fleet.get_process("actuator:cargo").pause():
            fleet.api.retry_command(command_id, "release-cargo", ttl_ms=200, wait_ms=600)
        time.sleep(3)
        if (state := fleet.api.get_command(command_id, 12_000).body["state"]) in ("refused", "lost"):
            states[command_id] = state
    require_setup(states, "no command ended as 'refused' or 'lost'")
    upgrade_and_fly(fleet, 15)
    lose_journal(fleet, "erase")
    time.sleep(18)
    for command_id, state in states.items():
        assert fleet.api.retry_command(command_id, "release-cargo", ttl_ms=200).body["state"] == state


@pytest.mark.parametrize("has_flown", [True, False])
def test_refused_command_stays_refused(fleet: Fleet, has_flown: bool) -> None:
    with ThreadPoolExecutor(8) as executor:
        command_ids = [f"old-{index}" for index in range(400 if has_flown else 5)]
        replies = list(
            executor.map(lambda name: fleet.api.retry_command(name, "restart-engine", ttl_ms=1), command_ids)
        )
    if not has_flown:
        with fleet.get_process("channel:0").pause(), fleet.get_process("channel:1").pause():
            time.sleep(2)
            replies.append(fleet.api.retry_command("drop", "release-cargo"))
        require_setup(replies[-1].body.get("state") == "refused", f"expected a refusal, got {replies[-1]}")
    refused_ids = require_setup(
        [reply.body["id"] for reply in replies if reply.body["state"] == "refused"], "no refusal"
    )
    time.sleep(3)
    fleet.stop_machines()
    if has_flown:
        upgrade_and_fly(fleet, 3)
    lose_journal(fleet, "restore")
    time.sleep(23)
    if not has_flown:
        fleet.api.retry_command("drop", "release-cargo")
    assert {fleet.api.get_command(command_id).body.get("state") for command_id in refused_ids} == {"refused"}
