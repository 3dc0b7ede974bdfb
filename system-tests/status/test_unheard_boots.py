"""docs/reference/monitoring.md: `events_lost` is stored if every computer restarted while the gateway was down."""

import signal
import time

import pytest

from launcher import CreateFleet, Topology, require_setup, wait_until


@pytest.mark.parametrize(
    "is_stopped_first", [False, pytest.param(True, marks=[pytest.mark.open_bug(1700), pytest.mark.intermittent])]
)
def test_boot_that_no_gateway_has_heard_is_reported_as_lost_events(
    start_fleet: CreateFleet, is_stopped_first: bool
) -> None:
    fleet = start_fleet(Topology(onboard_count=1, ground_count=1))
    [gateway], [onboard] = fleet.replicas, fleet.onboard
    wait_until(lambda: len(fleet.api.list_events(kind="started")) >= 12, "the first events are stored")
    if is_stopped_first:
        onboard.stop()
        # An event is stored after about 2 s.
        time.sleep(6)
    gateway.kill()
    if is_stopped_first:
        onboard.start()
    time.sleep(3)
    onboard.get_process("actuator:cargo").send_signal(signal.SIGKILL)
    time.sleep(2)
    onboard.kill()
    fleet.start_machines()
    fleet.wait_until_healthy()
    time.sleep(5)
    restarts = [event for event in fleet.api.list_events(kind="restarted") if event["process"] == "actuator:cargo"]
    require_setup(len(restarts) == 1, f"expected only the cargo actuator's last restart, got {restarts}")
    assert fleet.api.list_events(kind="events_lost") != []
