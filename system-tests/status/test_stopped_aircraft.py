"""docs/reference/monitoring.md: `events_lost` means that observations may be missing."""

import signal
import time

import pytest

from launcher import CreateFleet, Topology, wait_until


@pytest.mark.parametrize("signal_name", ["SIGTERM", "SIGKILL"])
def test_failover_while_an_aircraft_is_stopped_reports_no_lost_events(
    start_fleet: CreateFleet, signal_name: str
) -> None:
    fleet = start_fleet(Topology(onboard_count=1, ground_count=3, replica_count=3))
    wait_until(lambda: len(fleet.api.list_events(kind="started")) >= 12, "the first events are stored")
    fleet.onboard[0].stop()
    # An event is stored after about 2 s.
    time.sleep(6)
    fleet.get_leader().stop(signal.Signals[signal_name])
    fleet.get_leader()
    fleet.start_machines()
    fleet.wait_until_healthy()
    time.sleep(4)
    assert fleet.api.list_events(kind="events_lost") == []
