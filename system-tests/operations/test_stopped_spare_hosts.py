"""docs/reference/slow-hosts.md: a dead host's processes move about 6 s after its crash."""

import contextlib
import time

import pytest

from launcher import CreateFleet, Topology, require_setup, wait_until


@pytest.mark.parametrize("spare_index", [1, 0])
def test_fuel_actuator_leaves_a_dead_host_while_one_spare_is_off(start_fleet: CreateFleet, spare_index: int) -> None:
    fleet = start_fleet(Topology(onboard_count=8, ground_count=1, has_airframe_host=True))
    spares = [machine for machine in fleet.onboard if not machine.list_processes()]
    require_setup(len(spares) == 2, f"expected 2 unused hosts, got {spares}")
    spares[spare_index].stop()
    # A host that the gateway has never heard is dead only after 30 s.
    time.sleep(2)
    fleet.get_machine("actuator:fuel").cut_power()
    wait_until(lambda: not fleet.api.is_healthy(), "the host's processes are silent")
    with contextlib.suppress(TimeoutError):
        wait_until(fleet.api.is_healthy, "the aircraft has all its processes again", 15)
    reply = fleet.api.post_command("cut", "cut-fuel-valve", ttl_ms=2000, wait_ms=2000)
    assert reply.body.get("state") == "executed", (reply, fleet.api.get_json("/v1/fleet"))
