"""docs/guides/live-changes.md: the tail numbers of a gateway whose journal lacks their changes."""

import time

import pytest

from launcher import CreateFleet, Fleet, RecordingPhysics, Topology, require_setup, wait_until
from launcher.changes import restart_in_turn


def create_topology(*tail_numbers: str) -> Topology:
    settings = {f"tail_numbers.{aircraft}": name for aircraft, name in enumerate(tail_numbers)}
    return Topology(
        aircraft_count=2, onboard_count=1, ground_count=1, has_external_physics=True, fleet_settings=settings
    )


def write_tail_numbers(fleet: Fleet, *tail_numbers: str) -> None:
    (fleet.root / "fleet.toml").write_text(create_topology(*tail_numbers).format_fleet_file())


def apply_tail_numbers(fleet: Fleet, *tail_numbers: str) -> None:
    write_tail_numbers(fleet, *tail_numbers)
    fleet.read_output("apply", "fleet.toml", "--timeout-s=60", "--gateway", fleet.api.url)


def wait_for_survey(fleet: Fleet) -> None:
    fleet.wait_until_healthy()
    # The gateway asks a host that has not answered once a second.
    time.sleep(3)


@pytest.mark.parametrize("is_removed_by_restart", [False, True])
def test_stale_disk_returns_no_swapped_tail_number(
    physics: RecordingPhysics, start_fleet: CreateFleet, is_removed_by_restart: bool
) -> None:
    fleet = start_fleet(create_topology("N1GF", "N2GF"))
    [gateway] = fleet.replicas
    # Any completed change shows that the first tail numbers are stored.
    fleet.read_output("rotate-keys", "--gateway", fleet.api.url)
    snapshot = gateway.take_snapshot()
    if is_removed_by_restart:
        write_tail_numbers(fleet, "N2GF", "N1GF")
        restart_in_turn([gateway])
    else:
        apply_tail_numbers(fleet)
    apply_tail_numbers(fleet, "N2GF", "N1GF")
    wait_for_survey(fleet)
    gateway.stop()
    gateway.restore_snapshot(snapshot)
    write_tail_numbers(fleet, "N1GF", "N2GF")
    gateway.start()
    wait_for_survey(fleet)
    result = fleet.run_gerrow("uplink", "N1GF", "release-cargo", "--yes", "--gateway", fleet.api.url)
    assert physics.list_actions(0) == [], result.stdout


@pytest.mark.usefixtures("physics")
@pytest.mark.parametrize("is_applied_before_survey", [False, True])
def test_tail_numbers_that_are_applied_after_a_restore_stay(
    start_fleet: CreateFleet, is_applied_before_survey: bool
) -> None:
    """docs/guides/operator.md: after a restore, `gerrow apply` gives the gateway the later changes."""
    fleet = start_fleet(create_topology("N1GF", "N2GF"))
    [gateway], [onboard] = fleet.replicas, fleet.onboard
    fleet.read_output("backup", "journal.backup", "--data-directory", gateway.address)
    apply_tail_numbers(fleet, "N1GF", "N3GF")
    apply_tail_numbers(fleet, "N1GF", "N4GF")
    if is_applied_before_survey:
        onboard.stop()
    gateway.stop()
    gateway.erase_disk()
    fleet.read_output("restore", "journal.backup", "--data-directory", gateway.address)
    gateway.start()
    wait_until(lambda: fleet.api.send_request("GET", "/v1/fleet").status == 200, "the gateway has started")
    if not is_applied_before_survey:
        wait_for_survey(fleet)
    apply_tail_numbers(fleet, "N1GF", "N4GF")
    fleet.start_machines()
    wait_for_survey(fleet)
    result = fleet.run_gerrow("uplink", "N1GF", "cut-fuel-valve", "--yes", "--gateway", fleet.api.url)
    require_setup(result.returncode == 0 or "tail number" in result.stderr, result.stderr)
    assert result.returncode == 0, result.stderr
