"""docs/internals/move.md: a process that doesn't start on its new host moves on to another."""

import contextlib
import socket
import time

import pytest

from launcher import CreateFleet, Topology, require_setup, wait_until


@pytest.mark.parametrize("spare_index", [1, pytest.param(0, marks=pytest.mark.open_bug(1683))])
def test_fuel_actuator_leaves_a_dead_host_while_one_spare_cannot_start_it(
    start_fleet: CreateFleet, spare_index: int
) -> None:
    """Another program has the spare's UDP ports. A stalled disk has the same effect, after 60 s instead of 3 s."""
    fleet = start_fleet(Topology(onboard_count=8, ground_count=1, has_airframe_host=True))
    spares = [machine for machine in fleet.onboard if not machine.list_processes()]
    require_setup(len(spares) == 2, f"expected 2 unused hosts, got {spares}")
    with contextlib.ExitStack() as stack:
        for port in range(6000, 6300):
            # The supervisor may have this port.
            with contextlib.suppress(OSError):
                stack.enter_context(socket.socket(type=socket.SOCK_DGRAM)).bind((spares[spare_index].address, port))
        # A host that the gateway has never heard is dead only after 30 s.
        time.sleep(2)
        fleet.get_machine("actuator:fuel").kill()
        wait_until(lambda: not fleet.api.is_healthy(), "the host's processes are silent")
        with contextlib.suppress(TimeoutError):
            wait_until(fleet.api.is_healthy, "the aircraft has all its processes again", 20)
        reply = fleet.api.post_command("cut", "cut-fuel-valve", ttl_ms=2000, wait_ms=2000)
    assert reply.body.get("state") == "executed", (reply, fleet.api.get_json("/v1/fleet"))
