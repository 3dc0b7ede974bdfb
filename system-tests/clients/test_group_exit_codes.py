"""CLI-1: a command for several aircraft exits with the highest code that its commands would have alone."""

from launcher import CreateFleet, Topology, require_setup


def test_value_outside_its_range_is_not_accepted(start_fleet: CreateFleet) -> None:
    """Bug 1524."""
    fleet = start_fleet(Topology(aircraft_count=2))
    arguments = ("set-heading", "400", "--id=turn-{aircraft}", "--gateway", fleet.api.url)
    require_setup(fleet.run_gerrow("uplink", "0", *arguments).returncode == 2, "one aircraft must give exit code 2")
    assert fleet.run_gerrow("uplink", "0,1", *arguments).returncode == 2
