"""docs/guides/live-changes.md: `gerrow apply` performs an edit of the fleet file, or names why it can't."""

from dataclasses import replace

from launcher import CreateFleet, Topology
from launcher.changes import prepare_hosts


def test_aircraft_is_added_to_a_fleet_of_three_gateways(
    start_fleet: CreateFleet,
) -> None:
    fleet = start_fleet(Topology(aircraft_count=3, onboard_count=1, ground_count=3, gateway_count=3))
    prepare_hosts(fleet, replace(fleet.topology, aircraft_count=4))
    result = fleet.run_gerrow("apply", "fleet.toml", "--gateway", fleet.api.url)
    assert result.returncode == 0, result.stderr


def test_apply_names_a_signing_key_that_needs_a_restart(
    start_fleet: CreateFleet,
) -> None:
    fleet = start_fleet(Topology(onboard_count=1, ground_count=1, has_mavlink=True))
    prepare_hosts(fleet, replace(fleet.topology, has_mavlink_signing=True))
    result = fleet.run_gerrow("apply", "fleet.toml", "--gateway", fleet.api.url)
    assert "mavlink_signing_key_file" in result.stdout + result.stderr, result
