"""API-5, DUR-3: a cancellation for another gateway's command does not wait for the receiving gateway's own aircraft."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from launcher import CreateFleet, Topology, require_setup, wait_until
from launcher.network import drop_packets


@pytest.mark.parametrize("scope", ["/gateways/1", ""])
def test_cancellation_does_not_wait_for_the_recovery_of_the_receiving_gateway(
    start_fleet: CreateFleet, scope: str
) -> None:
    """Gateway 0 restarts without a link to its aircraft. The actuator resumes 1.5 s after the cancellation is sent."""
    fleet = start_fleet(Topology(aircraft_count=2, onboard_count=1, ground_count=2, gateway_count=2))
    first, second = fleet.replicas
    first.stop()
    with drop_packets([first], fleet.onboard), ThreadPoolExecutor() as executor:
        first.start()
        wait_until(lambda: first.api.send_request("GET", "/v1/aircraft/1").status == 200, "gateway 0 forwards")
        with fleet.get_machine("actuator:cargo", 1).keep_process_down("actuator:cargo", 1):
            submission = first.api.post_command("drop", "release-cargo", aircraft=1, wait_ms=0)
            require_setup(submission.status == 200, f"the release got {submission}")
            executor.submit(first.api.send_request, "DELETE", f"{scope}/v1/commands/drop")
            time.sleep(1.5)
        state = second.api.wait_for_final_state("drop", 15)["state"]
    require_setup(state in ("executed", "refused", "lost"), f"the release is {state}")
    assert state != "executed"
