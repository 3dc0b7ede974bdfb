"""docs/reference/slow-hosts.md: a dead host's processes move about 6 s after its crash."""

import contextlib
import time

import pytest

from launcher import CreateFleet, Fleet, Json, Topology, require_setup, wait_until


def list_hosts(fleet: Fleet) -> list[Json]:
    hosts: list[Json] = fleet.api.get_json("/v1/fleet")["hosts"]
    return hosts


@pytest.mark.parametrize("has_running_change", [False, True])
def test_fuel_actuator_leaves_a_dead_host(start_fleet: CreateFleet, has_running_change: bool) -> None:
    fleet = start_fleet(Topology(onboard_count=7, ground_count=1, has_airframe_host=True))
    fleet.api.execute_command("drop", "release-cargo")
    # A host that the gateway has never heard is dead only after 30 s.
    time.sleep(2)
    fleet.get_machine("actuator:fuel").cut_power()
    if has_running_change:
        result = fleet.run_gerrow("rotate-keys", "--timeout-s=0", "--gateway", fleet.api.url)
        require_setup(result.returncode == 3, f"expected the exit code 3, got {result}")
    wait_until(
        lambda: any(host["condition"] == "dead" for host in list_hosts(fleet)),
        "the host is dead",
    )
    with contextlib.suppress(TimeoutError):
        wait_until(fleet.api.is_healthy, "the aircraft has all its processes again", 10)
    reply = fleet.api.post_command("cut", "cut-fuel-valve", ttl_ms=3000, wait_ms=3000)
    assert reply.body.get("state") == "executed", (
        reply,
        fleet.api.get_json("/v1/fleet"),
    )
