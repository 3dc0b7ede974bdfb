"""The lists that a replica merges from several gateways."""

import contextlib
import http.client
import json

import pytest

from launcher import HTTP_PORT, CreateFleet, Topology, require_setup, wait_until
from launcher.changes import add_administrator, run_change

TOPOLOGY = Topology(aircraft_count=4, onboard_count=1, ground_count=2, gateway_count=2, has_tokens=True)


@pytest.mark.parametrize("aircraft_order", [[0, 3] * 6, [0] * 10, [3] * 2 + [0] * 10])
def test_transfer_between_two_pages_repeats_and_omits_no_command(start_fleet: CreateFleet, aircraft_order) -> None:
    """Bugs 993 and 1263."""
    fleet = start_fleet(TOPOLOGY)
    add_administrator(fleet)
    ids = []
    for index, aircraft in enumerate(aircraft_order):
        ids.append(f"turn-{index}")
        reply = fleet.api.retry_command(ids[-1], "set-heading", aircraft=aircraft, value=index)
        require_setup(reply.status == 200, f"{ids[-1]} has the status {reply.status}")
    page = fleet.api.get_json("/v1/commands?limit=4")
    run_change(fleet, "transfer", "0", "--to-gateway=1")
    wait_until(lambda: 0 in fleet.api.get_json("/v1/gateway")["other_gateways"][0]["active_aircraft"], "it has moved")
    rows = page["commands"] + fleet.api.list_commands(limit=4, before=page["next"])
    assert [row["id"] for row in rows] == ids[::-1]


@pytest.mark.open_bug(994)
def test_preference_for_changes_gives_a_version(start_fleet: CreateFleet) -> None:
    api = start_fleet(TOPOLOGY).api
    with contextlib.closing(http.client.HTTPConnection(api.address, HTTP_PORT, timeout=20)) as connection:
        connection.request("GET", "/v1/aircraft", headers=api.get_headers() | {"Prefer": "changes"})
        assert "version" in json.load(connection.getresponse())
