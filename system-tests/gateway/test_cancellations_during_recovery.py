"""API-5: a forwarded cancellation does not wait for the recovery of the gateway that has the command."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from launcher import CreateFleet, Topology, require_setup, wait_until
from launcher.network import drop_packets


@pytest.mark.parametrize("scope", ["/gateways/1", ""])
def test_cancellation_does_not_wait_for_the_recovery_of_the_serving_gateway(
    start_fleet: CreateFleet, scope: str
) -> None:
    """Gateway 1 restarts with an undelivered release. Its link returns 2 s after the cancellation is sent."""
    fleet = start_fleet(Topology(aircraft_count=2, onboard_count=1, ground_count=2, gateway_count=2))
    first, second = fleet.replicas
    with ThreadPoolExecutor() as executor:
        with drop_packets([second], fleet.onboard):
            submission = first.api.post_command("drop", "release-cargo", aircraft=1, wait_ms=0, ttl_ms=20_000)
            require_setup(submission.status == 200, f"the release got {submission}")
            second.kill()
            second.start()
            wait_until(lambda: first.api.send_request("GET", "/v1/aircraft/1").status == 200, "gateway 0 forwards")
            cancellation = executor.submit(first.api.send_request, "DELETE", f"{scope}/v1/commands/drop")
            time.sleep(2)
        state = second.api.wait_for_final_state("drop", 25)["state"]
    require_setup(state in ("executed", "refused", "lost"), f"the release is {state}")
    assert state != "executed", cancellation.result()
