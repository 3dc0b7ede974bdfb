"""Every job of docs/guides/live-changes.md in turn, on one fleet whose machines have their own network namespaces."""

from dataclasses import replace

from launcher import CreateFleet, Topology, wait_until
from launcher.changes import add_administrator, prepare_hosts, run_change
from launcher.traffic import send_steady_commands

TOPOLOGY = Topology(
    aircraft_count=2,
    onboard_count=6,
    ground_count=6,
    gateway_count=2,
    replica_count=3,
    has_airframe_host=True,
    is_routed=True,
)


def test_fleet_changes_in_every_way_and_its_record_shows_no_violation(start_fleet: CreateFleet) -> None:
    fleet = start_fleet(TOPOLOGY)
    add_administrator(fleet)

    def apply_settings(**settings: object) -> None:
        prepare_hosts(fleet, replace(fleet.topology, **settings))
        run_change(fleet, "apply", "fleet.toml")

    drained = fleet.onboard[1]
    with send_steady_commands(fleet, [0]):
        apply_settings(aircraft_count=3, fleet_settings={"tail_numbers.2": "N412GF"})
        with send_steady_commands(fleet, [2]):
            run_change(fleet, "park", "1")
            apply_settings(fleet_settings={"tail_numbers.2": "N412GF", "retired_aircraft": [1]})
            apply_settings(onboard_count=8)
            assert run_change(fleet, "drain", drained.address)["plan"]["pinned"] == []
            wait_until(lambda: {name for _, name in drained.list_processes()} <= {"airframe"}, "the host is empty")
            apply_settings(onboard_indexes=(0, 2, 3, 4, 5, 6, 7))
            apply_settings(ground_indexes=(0, 6, 2, 3, 4, 5))
            run_change(fleet, "transfer", "N412GF", "--to-gateway=0")
            run_change(fleet, "rotate-keys")
    fleet.wait_until_healthy()
    assert run_change(fleet, "apply", "fleet.toml")["plan"]["steps"] == []
    fleet.stop_machines()
    result = fleet.run_gerrow("check", *fleet.machines_by_address)
    assert result.returncode == 0, result.stdout + result.stderr
