"""DUR-3: a fuel cut under a generated ID does not wait for the import of the aircraft's history."""

import time

import pytest

from launcher import CreateFleet, Fleet, Topology, require_setup, wait_until


def get_id_prefix(fleet: Fleet) -> str:
    return wait_until(lambda: fleet.api.send_request("GET", "/v1/gateway").body.get("id_prefix"), "an `id_prefix`")


def time_cut_after_journal_loss(fleet: Fleet) -> float:
    for machine in fleet.replicas:
        machine.kill()
        machine.erase_disk()
    start_s = time.monotonic()
    fleet.start_machines()
    assert fleet.api.post_command(f"{get_id_prefix(fleet)}cut", "cut-fuel-valve").body.get("state") == "executed"
    return time.monotonic() - start_s


@pytest.mark.quiet_cores
def test_long_history_does_not_delay_a_fuel_cut_after_a_journal_loss(start_fleet: CreateFleet) -> None:
    fleet = start_fleet(Topology(onboard_count=1, ground_count=3, replica_count=3))
    baseline_s, prefix = time_cut_after_journal_loss(fleet), get_id_prefix(fleet)
    for index in range(10_000):
        reply = fleet.api.post_command(f"{prefix}{index}", "restart-engine", wait_ms=9000 if index % 20 == 19 else 0)
        require_setup(reply.status == 200, f"command {index}: {reply}")
    assert time_cut_after_journal_loss(fleet) <= baseline_s + 1
