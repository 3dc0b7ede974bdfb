"""docs/guides/live-changes.md: `gerrow apply` retires a parked aircraft, and no other."""

from dataclasses import replace

import pytest

from launcher import CreateFleet, Fleet, Topology, require_setup, wait_until
from launcher.changes import add_administrator, prepare_hosts, run_change


def write_retirement(fleet: Fleet, aircraft: int) -> None:
    prepare_hosts(fleet, replace(fleet.topology, fleet_settings={"retired_aircraft": [aircraft]}))


@pytest.mark.parametrize("has_unknown_command", [False, True])
def test_retirement_completes_after_a_power_cut(start_fleet: CreateFleet, has_unknown_command: bool) -> None:
    fleet = start_fleet(Topology(aircraft_count=2, onboard_count=1, ground_count=1))
    [machine] = fleet.onboard
    with machine.keep_process_down("actuator:cargo", 1):
        if has_unknown_command:
            fleet.api.post_command("drop", "release-cargo", aircraft=1, ttl_ms=3000, wait_ms=300)
        machine.cut_power()
    machine.start()
    fleet.wait_until_healthy()
    if has_unknown_command:
        reason = "its device has no record"
        wait_until(
            lambda: reason in (fleet.api.get_command("drop").body["reason"] or ""),
            "the outcome is unknown",
        )
    run_change(fleet, "park", "1")
    write_retirement(fleet, 1)
    result = fleet.run_gerrow("apply", "fleet.toml", "--timeout-s=10", "--gateway", fleet.api.url)
    require_setup(result.returncode in (0, 3), result.stderr)
    assert result.returncode == 0, (
        result.stdout,
        fleet.api.post_command("cut", "cut-fuel-valve", aircraft=1),
    )


def test_restored_gateway_retires_no_aircraft_that_is_no_longer_parked(
    start_fleet: CreateFleet,
) -> None:
    fleet = start_fleet(Topology(aircraft_count=2, onboard_count=1, ground_count=1, is_routed=True))
    [gateway], [machine] = fleet.replicas, fleet.onboard
    add_administrator(fleet)
    run_change(fleet, "park", "1")
    fleet.read_output("backup", "journal.backup", "--data-directory", gateway.address)
    run_change(fleet, "park", "1", "--undo")
    write_retirement(fleet, 1)
    arguments = ("apply", "fleet.toml", "--timeout-s=1", "--gateway", gateway.api.url)
    require_setup(
        "is not parked" in fleet.run_gerrow(*arguments).stderr,
        "the retirement is refused",
    )
    gateway.stop()
    gateway.erase_disk()
    fleet.read_output("restore", "journal.backup", "--data-directory", gateway.address)
    with fleet.isolate_machines(gateway):
        gateway.start()
        add_administrator(fleet)
        fleet.run_gerrow(*arguments)
    fleet.set_token(fleet.token)

    def is_settled() -> bool:
        overview = fleet.api.get_json("/v1/fleet")
        is_idle = all(change["state"] != "running" for change in overview["changes"])
        return is_idle and fleet.api.get_aircraft(0)["mode"] == "flying"

    wait_until(is_settled, "the gateway hears its aircraft, and no change runs")
    assert (1, "channel:0") in machine.list_processes()
