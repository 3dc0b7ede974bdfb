"""docs/reference/slow-hosts.md: a dead host's processes move, and a failed deployment is reversed."""

import contextlib
import shlex
import time

import pytest

from launcher import CreateFleet, Topology, require_setup, wait_until


@pytest.mark.parametrize("is_host_dead", [False, pytest.param(True, marks=pytest.mark.open_bug(1681))])
def test_fuel_cut_executes_after_a_host_dies_during_a_failing_canary(
    start_fleet: CreateFleet, is_host_dead: bool
) -> None:
    fleet = start_fleet(Topology(onboard_count=7, ground_count=1, has_airframe_host=True))
    release = fleet.replicas[0].directory / "releases" / "gerrow-next"
    release.parent.mkdir(exist_ok=True)
    # The release describes itself, and can't run a process.
    release.write_text(f"#!/bin/sh\necho {shlex.quote(fleet.read_output('describe-build'))}\n")
    release.chmod(0o755)
    canary_machine, fuel_machine = fleet.get_machine("channel:0"), fleet.get_machine("actuator:fuel")
    require_setup(canary_machine is not fuel_machine, "channel:0 shares the fuel actuator's host")
    # A host that the gateway has never heard is dead only after 30 s.
    time.sleep(2)
    result = fleet.run_gerrow("deploy", release, "--canary=0", "--timeout-s=0", "--gateway", fleet.api.url)
    require_setup(result.returncode == 3, f"expected the exit code 3, got {result}")
    wait_until(lambda: "channel:0 of aircraft 0 ended" in canary_machine.read_log(), "the release fails")
    if is_host_dead:
        fuel_machine.kill()
    wait_until(lambda: fleet.api.get_json("/v1/fleet")["changes"][0]["failure"], "the deployment fails")
    with contextlib.suppress(TimeoutError):
        wait_until(fleet.api.is_healthy, "the aircraft has all its processes again", 10)
    reply = fleet.api.post_command("cut", "cut-fuel-valve", ttl_ms=2000, wait_ms=2000)
    assert reply.body.get("state") == "executed", (reply, fleet.api.get_json("/v1/fleet")["changes"])
