"""A fleet file is accepted after the restart that `gerrow apply` has advised."""

import pytest

from launcher import CreateFleet, Topology, require_setup
from launcher.changes import restart_in_turn


@pytest.mark.parametrize("restarted_indexes", [(0, 1), (1,)])
def test_signing_key_of_one_gateway_is_accepted_after_its_restart(
    start_fleet: CreateFleet, restarted_indexes: tuple[int, ...]
) -> None:
    fleet = start_fleet(Topology(aircraft_count=2, onboard_count=1, ground_count=2, gateway_count=2, has_mavlink=True))
    # The last table is that of gateway 1.
    (fleet.root / "fleet.toml").write_text(
        fleet.topology.format_fleet_file() + 'mavlink_signing_key_file = "mavlink.key"\n'
    )
    arguments = ("apply", "fleet.toml", "--gateway", fleet.api.url)
    advice = fleet.run_gerrow(*arguments).stderr
    require_setup("of gateway 1" in advice and "restart that gateway's machines" in advice, advice)
    restart_in_turn([fleet.replicas[index] for index in restarted_indexes])
    fleet.wait_until_healthy()
    result = fleet.run_gerrow(*arguments)
    assert result.returncode == 0, result.stderr
