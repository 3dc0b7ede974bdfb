"""OPS-2: a restore undoes no cancellation."""

import pytest

from launcher import CreateFleet, Topology, require_setup
from launcher.network import drop_packets


@pytest.mark.open_bug(1003)
def test_cancelled_command_that_the_aircraft_never_saw_stays_cancelled_after_a_restore(
    start_fleet: CreateFleet,
) -> None:
    fleet = start_fleet(Topology(onboard_count=1, ground_count=1))
    [gateway] = fleet.replicas
    snapshot = gateway.take_snapshot()
    with drop_packets([gateway], fleet.onboard):
        # It can't be signed once the aircraft's processes count as silent.
        fleet.api.post_command("probe", "set-heading", wait_ms=3500, value=10, ttl_ms=3000)
        fleet.api.post_command("drop", "release-cargo", wait_ms=0)
        fleet.api.cancel_command("drop")
        reason = fleet.api.get_command("drop", wait_ms=10_000).body["reason"]
        require_setup(str(reason).startswith("refusal pending"), f"the reason is {reason}")
        gateway.kill()
    gateway.restore_snapshot(snapshot)
    gateway.start()
    reply = fleet.api.retry_command("drop", "release-cargo")
    require_setup(reply.status == 200, f"the retry got {reply}")
    assert fleet.api.wait_for_final_state("drop", 15)["state"] != "executed"
