"""The retirement of a reachable aircraft leaves no gap in the history."""

import time
from dataclasses import replace

import pytest

from launcher import CreateFleet, Topology


@pytest.mark.parametrize("delay_s", [8, 0])
def test_retirement_after_an_addition_and_a_transfer_leaves_no_gap(start_fleet: CreateFleet, delay_s: int) -> None:
    fleet = start_fleet(Topology(aircraft_count=2, onboard_count=1, ground_count=2, gateway_count=2))
    topology, options = replace(fleet.topology, aircraft_count=3), ("--gateway", fleet.api.url)
    (fleet.root / "fleet.toml").write_text(topology.format_fleet_file())
    fleet.read_output("apply", "fleet.toml", *options)
    fleet.api.retry_command("drop", "release-cargo", aircraft=2)
    fleet.read_output("transfer", "2", "--to-gateway=0", *options)
    fleet.read_output("park", "2", *options)
    time.sleep(delay_s)
    topology = replace(topology, fleet_settings={"retired_aircraft": [2]})
    (fleet.root / "fleet.toml").write_text(topology.format_fleet_file())
    fleet.read_output("apply", "fleet.toml", *options)
    time.sleep(3)
    assert fleet.api.get_json("/v1/commands")["incomplete_aircraft"] == []
