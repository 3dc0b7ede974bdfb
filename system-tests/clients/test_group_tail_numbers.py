"""CLI-1: the exit code of a group's fuel cut depends only on the selected aircraft."""

from launcher import CreateFleet, Topology, require_setup, wait_until

TOPOLOGY = Topology(
    aircraft_count=4,
    onboard_count=1,
    ground_count=6,
    gateway_count=2,
    replica_count=3,
    fleet_settings={"tail_numbers.2": "N2GF", "tail_numbers.3": "N3GF"},
)


def test_executed_fuel_cuts_exit_with_0_while_another_gateway_has_no_majority(start_fleet: CreateFleet) -> None:
    """The second gateway serves both aircraft."""
    fleet = start_fleet(TOPOLOGY)
    for machine in fleet.replicas[1:3]:
        machine.kill()
    wait_until(lambda: not fleet.replicas[0].api.get_json("/v1/gateway").get("id_prefix"), "gateway 0 has no leader")
    urls = ",".join(machine.api.url for machine in fleet.replicas)
    result = fleet.run_gerrow("uplink", "N2GF,N3GF", "cut-fuel-valve", "--yes", "--timeout-ms=6000", "--gateway", urls)
    require_setup("2 executed" in result.stdout, result.stdout + result.stderr)
    assert result.returncode == 0, result.stderr
