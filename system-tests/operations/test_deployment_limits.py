"""Layouts and changes that the operator's procedures don't cover."""

import shutil
import time
from dataclasses import replace

import pytest

from launcher import CreateFleet, Topology, require_setup
from launcher.changes import add_administrator, run_change
from launcher.network import translate_addresses

TOPOLOGY = Topology(onboard_count=1, ground_count=1)


@pytest.mark.open_bug(690)
def test_change_reaches_an_aircraft_behind_address_translation(create_fleet: CreateFleet) -> None:
    fleet = create_fleet(replace(TOPOLOGY, is_routed=True))
    with translate_addresses(fleet.onboard, fleet.replicas, "198.18.0.1"):
        fleet.start_machines()
        fleet.wait_until_healthy()
        fleet.api.execute_command("drop", "release-cargo")
        add_administrator(fleet)
        result = fleet.run_gerrow("rotate-keys", "--gateway", fleet.api.url, "--timeout-s=8")
    require_setup(result.returncode in (0, 3), f"expected a completed or running change, got {result.stderr}")
    assert result.returncode == 0, result.stdout + result.stderr


@pytest.mark.open_bug(780)
def test_aircraft_starts_without_its_gateway_after_a_new_secret(start_fleet: CreateFleet) -> None:
    fleet = start_fleet(TOPOLOGY)
    run_change(fleet, "rotate-keys")
    fleet.stop_machines()
    fleet.generate_keys("--new-secret", has_new_secret=True)
    [machine] = fleet.onboard
    machine.start()
    time.sleep(5)
    processes = machine.list_processes()
    fleet.start_machines()
    fleet.wait_until_healthy()
    assert (0, "channel:0") in processes


@pytest.mark.open_bug(781)
def test_single_gateway_that_is_given_by_address_can_change_it(start_fleet: CreateFleet) -> None:
    fleet = start_fleet(TOPOLOGY)
    [old_machine] = fleet.replicas
    old_machine.stop()
    fleet.add_machines(replace(TOPOLOGY, ground_indexes=(1,)))
    shutil.copytree(old_machine.directory, fleet.replicas[0].directory, dirs_exist_ok=True)
    (fleet.root / "fleet.toml").write_text(fleet.topology.format_fleet_file())
    result = fleet.run_gerrow("keygen", "fleet.toml", "--secret-file=keys-1/fleet.secret", "--output-directory=keys-2")
    assert result.returncode == 0, result.stderr
    fleet.key_generation = 2
    fleet.stop_machines()
    fleet.start_machines()
    fleet.wait_until_healthy()
