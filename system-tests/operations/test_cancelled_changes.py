"""docs/guides/live-changes.md: what remains after `gerrow changes --cancel`."""

import contextlib
import json
import shlex
import time

from launcher import CreateFleet, Fleet, Json, Topology, require_setup, wait_until


def get_change(fleet: Fleet) -> Json:
    change: Json = fleet.api.get_json("/v1/fleet")["changes"][0]
    return change


def cancel_waiting_change(fleet: Fleet, cause: str, *arguments: str) -> None:
    result = fleet.run_gerrow(*arguments, "--timeout-s=0", "--json", "--gateway", fleet.api.url)
    require_setup(result.returncode == 3, f"expected the exit code 3, got {result}")
    wait_until(lambda: cause in str(get_change(fleet)["waits"]), f"the change waits with {cause!r}")
    fleet.read_output("changes", "--cancel", json.loads(result.stdout)["change"]["id"], "--gateway", fleet.api.url)
    wait_until(lambda: get_change(fleet)["state"] != "running", "the change ends")


def test_cancelled_deployment_is_called_reversed_only_if_it_is(start_fleet: CreateFleet) -> None:
    fleet = start_fleet(Topology(onboard_count=5, ground_count=1))
    # The release describes itself, and can't run a process.
    release = fleet.replicas[0].directory / "releases" / "gerrow-next"
    release.parent.mkdir(exist_ok=True)
    release.write_text(f"#!/bin/sh\necho {shlex.quote(fleet.read_output('describe-build'))}\n")
    release.chmod(0o755)
    cancel_waiting_change(fleet, "is not healthy yet", "deploy", str(release))
    listing = fleet.read_output("changes", "--gateway", fleet.api.url)
    assert "reversed" not in listing or fleet.api.get_json("/v1/fleet")["releases"] == {}, listing


def test_fuel_actuator_leaves_a_dead_host_whose_drain_was_cancelled(start_fleet: CreateFleet) -> None:
    fleet = start_fleet(Topology(onboard_count=7, ground_count=1, has_airframe_host=True))
    machine = fleet.get_machine("actuator:fuel")
    with fleet.get_process("controller:1").pause():
        wait_until(lambda: not fleet.api.is_healthy(), "the controller is silent")
        cancel_waiting_change(fleet, "is not healthy", "drain", machine.address)
    fleet.wait_until_healthy()
    require_setup(fleet.get_machine("actuator:fuel") is machine, "the actuator has not moved")
    # A host that the gateway has never heard is dead only after 30 s.
    time.sleep(2)
    machine.cut_power()
    wait_until(lambda: not fleet.api.is_healthy(), "the host's processes are silent")
    with contextlib.suppress(TimeoutError):
        wait_until(fleet.api.is_healthy, "the aircraft has all its processes again", 15)
    reply = fleet.api.post_command("cut", "cut-fuel-valve", ttl_ms=2000, wait_ms=2000)
    assert reply.body.get("state") == "executed", (reply, fleet.api.get_json("/v1/fleet"))
