"""`gerrow deploy`, `rollback` and `park` on a fleet that flies and takes commands."""

import contextlib
import json
import shlex
import subprocess
from dataclasses import replace
from pathlib import Path

import pytest

from launcher import CreateFleet, Fleet, Machine, Topology, wait_until
from launcher.traffic import send_steady_commands

TOPOLOGY = Topology(aircraft_count=2, onboard_count=6, ground_count=1, has_airframe_host=True)
MARKER = b"next build"


def write_release(fleet: Fleet, content: bytes, is_staged: bool = True) -> Path:
    path = (fleet.replicas[0].directory / "releases" if is_staged else fleet.root) / "gerrow-next"
    path.parent.mkdir(exist_ok=True)
    path.write_bytes(content)
    path.chmod(0o755)
    return path


def write_next_build(fleet: Fleet, is_staged: bool = True) -> Path:
    return write_release(fleet, fleet.binary.read_bytes() + MARKER, is_staged)


def write_script(fleet: Fleet, description: str) -> Path:
    """The release describes itself, and can't run a process."""
    return write_release(fleet, f"#!/bin/sh\necho {shlex.quote(description)}\n".encode())


def run_change(fleet: Fleet, *arguments: str | Path, expected_code: int = 0) -> subprocess.CompletedProcess[str]:
    result = fleet.run_gerrow(*arguments, "--gateway", fleet.api.url)
    assert result.returncode == expected_code, result.stdout + result.stderr
    return result


def list_upgrade_flags(fleet: Fleet, aircraft: int, machines: list[Machine]) -> list[tuple[str, bool]]:
    """Returns the name of each process of `aircraft`, and whether it runs the next build."""
    flags, offset = [], fleet.binary.stat().st_size
    for machine in machines:
        for (number, name), process in machine.list_processes().items():
            # The process may have exited.
            path = f"/proc/{process.pid}/exe"
            with contextlib.suppress(FileNotFoundError, ProcessLookupError), open(path, "rb") as executable:
                executable.seek(offset)
                flags += [(name, executable.read(len(MARKER)) == MARKER)] if number == aircraft else []
    return flags


def count_upgraded_processes(fleet: Fleet, aircraft: int) -> int:
    return sum(is_upgraded for _, is_upgraded in list_upgrade_flags(fleet, aircraft, fleet.onboard))


def assert_promises_hold(fleet: Fleet) -> None:
    result = fleet.check_records()
    assert result.returncode == 0, result.stdout + result.stderr


def test_build_rolls_out_after_its_canary_and_rolls_back(start_fleet: CreateFleet) -> None:
    fleet = start_fleet(TOPOLOGY)
    release = write_next_build(fleet)
    with send_steady_commands(fleet, [0, 1]):
        output = run_change(fleet, "deploy", release, "--canary=1", "--observation-s=1").stdout
        assert output.index("aircraft 1: restart") < output.index("completed") < output.index("aircraft 0: restart")
        assert [count_upgraded_processes(fleet, aircraft) for aircraft in (0, 1)] == [14, 14]
        run_change(fleet, "rollback", release, "--aircraft=0")
        assert "0 steps" in run_change(fleet, "rollback", release, "--aircraft=0").stdout
    assert [count_upgraded_processes(fleet, aircraft) for aircraft in (0, 1)] == [0, 14]
    assert list(fleet.api.get_json("/v1/fleet")["releases"].values()) == [[1]]
    assert_promises_hold(fleet)


@pytest.mark.quiet_cores
def test_rollout_costs_no_frame(start_fleet: CreateFleet) -> None:
    fleet = start_fleet(TOPOLOGY)
    release = write_next_build(fleet)
    expected = [fleet.api.get_aircraft(aircraft)["missed_frame_count"] for aircraft in (0, 1)]
    run_change(fleet, "deploy", release)
    assert [fleet.api.get_aircraft(aircraft)["missed_frame_count"] for aircraft in (0, 1)] == expected


def test_release_survives_an_empty_disk_and_a_restart_of_every_host_without_the_gateway(
    start_fleet: CreateFleet,
) -> None:
    fleet = start_fleet(replace(TOPOLOGY, aircraft_count=1))
    release = write_next_build(fleet, is_staged=False)
    assert "no host has release" in run_change(fleet, "deploy", release, "--timeout-s=8", expected_code=3).stdout
    assert count_upgraded_processes(fleet, 0) == 0
    run_change(fleet, "deploy", write_next_build(fleet))
    fleet.stop_machines()
    fleet.onboard[3].erase_disk()
    for machine in set(fleet.machines) - set(fleet.replicas):
        machine.start()

    def is_upgraded() -> bool:
        flags = list_upgrade_flags(fleet, 0, fleet.onboard[:3] + fleet.onboard[4:])
        assert [
            name for name, runs_release in flags if not runs_release and not name.startswith(("airframe", "relay:"))
        ] == []
        return count_upgraded_processes(fleet, 0) == 14

    wait_until(is_upgraded, "every process runs the release")
    wait_until(lambda: fleet.onboard[3].read_log().count("comes to this host") >= 4, "the host has its configuration")
    wait_until(lambda: fleet.onboard[3].read_log().count("1 aircraft flying") == 2, "the aircraft flies")


def test_release_that_fails_on_its_canary_is_reversed(start_fleet: CreateFleet) -> None:
    fleet = start_fleet(TOPOLOGY)
    release = write_script(fleet, fleet.read_output("describe-build"))
    with send_steady_commands(fleet, [0, 1]):
        output = run_change(fleet, "deploy", release, "--canary=1", expected_code=1).stdout
    assert "of aircraft 1 on host" in output and "aircraft 0" not in output
    fleet.wait_until_healthy()
    assert fleet.api.get_json("/v1/fleet")["releases"] == {}


def test_release_with_another_interface_is_refused(start_fleet: CreateFleet) -> None:
    fleet = start_fleet(Topology())
    description = json.loads(fleet.read_output("describe-build")) | {"interface_hash": "0"}
    result = run_change(fleet, "deploy", write_script(fleet, json.dumps(description)), expected_code=2)
    assert "every machine must stop" in result.stderr
    assert "only lane" in run_change(fleet, "deploy", fleet.binary, expected_code=2).stderr
    assert fleet.api.get_json("/v1/fleet")["revision"] == 0


def test_law_changes_for_one_parked_aircraft_and_keeps_its_setpoints(start_fleet: CreateFleet) -> None:
    fleet = start_fleet(TOPOLOGY)
    release = write_release(fleet, fleet.binary.read_bytes().replace(b"reference-auto", b"rewritten-auto") + MARKER)
    assert "one aircraft at a time" in run_change(fleet, "deploy", release, expected_code=2).stderr
    assert "gerrow park" in run_change(fleet, "deploy", release, "--aircraft=0", expected_code=2).stderr
    expected = fleet.api.execute_command("drop", "release-cargo")
    fleet.api.execute_command("climb", "set-altitude", value=3500)
    with send_steady_commands(fleet, [1]):
        run_change(fleet, "park", "0")
        run_change(fleet, "deploy", release, "--aircraft=0")
        run_change(fleet, "park", "0", "--undo")
        assert [count_upgraded_processes(fleet, aircraft) for aircraft in (0, 1)] == [14, 0]
        fleet.wait_until_healthy()
        assert fleet.api.get_aircraft(0)["setpoints"]["altitude_m"] == 3500
        assert fleet.api.post_command("drop", "release-cargo").body == expected
        fleet.api.execute_command("restart", "restart-engine")
        run_change(fleet, "rollback", release, "--aircraft=0", "--in-flight")
    fleet.wait_until_healthy()
    assert_promises_hold(fleet)
    # Each build recomputes the outputs of its own law, and skips the others.
    for binary in (fleet.binary, release):
        fleet.binary = binary
        assert "Partial replay" in fleet.read_output("replay", *fleet.topology.addresses, "--aircraft=0")
