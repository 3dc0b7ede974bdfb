"""docs/guides/live-changes.md: after `gerrow rotate-keys` has exited with 0, the earlier authority is of no use."""

import json
import time

import pytest

from launcher import CreateFleet, Fleet, Json, Topology, require_setup, wait_until
from launcher.changes import restart_in_turn, run_change


def get_change(fleet: Fleet) -> Json:
    change: Json = fleet.api.get_json("/v1/fleet")["changes"][0]
    return change


def cancel_rotation_in_first_step(fleet: Fleet) -> None:
    """A silent process keeps the first step open."""
    with fleet.get_process("sensor:0").pause():
        result = fleet.run_gerrow("rotate-keys", "--timeout-s=0", "--json", "--gateway", fleet.api.url)
        change_id = json.loads(result.stdout)["change"]["id"]
        wait_until(
            lambda: "is not healthy yet" in str(get_change(fleet)["waits"]),
            "the first step is open",
        )
        fleet.read_output("changes", "--cancel", change_id, "--gateway", fleet.api.url)
    wait_until(lambda: get_change(fleet)["state"] == "cancelled", "the change ends")


@pytest.mark.parametrize(
    "has_cancelled_rotation",
    [False, True],
)
def test_earlier_authority_executes_no_command_after_a_rotation(
    start_fleet: CreateFleet, has_cancelled_rotation: bool
) -> None:
    fleet = start_fleet(Topology(onboard_count=5, ground_count=1))
    [gateway] = fleet.replicas
    if has_cancelled_rotation:
        cancel_rotation_in_first_step(fleet)
    fleet.generate_keys("--rotate-authority")
    restart_in_turn([gateway])
    require_setup(
        run_change(fleet, "rotate-keys")["change"]["state"] == "completed",
        "the rotation completes",
    )
    gateway.stop()
    fleet.key_generation -= 1
    gateway.start()
    deadline_s = time.monotonic() + 6
    while time.monotonic() < deadline_s:
        assert fleet.api.post_command("drop", "release-cargo", wait_ms=500).status != 200
        time.sleep(0.1)
