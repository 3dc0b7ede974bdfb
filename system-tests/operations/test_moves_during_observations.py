"""docs/reference/slow-hosts.md: a dead host's processes move about 6 s after its crash."""

import contextlib
import time

import pytest

from launcher import CreateFleet, Topology, require_setup, wait_until


@pytest.mark.parametrize("observation_s", [1, 600])
def test_fuel_actuator_leaves_a_dead_host_while_another_is_observed(
    start_fleet: CreateFleet, observation_s: int
) -> None:
    fleet = start_fleet(Topology(onboard_count=7, ground_count=1, has_airframe_host=True))
    release = fleet.replicas[0].directory / "releases" / "gerrow-next"
    release.parent.mkdir(exist_ok=True)
    release.write_bytes(fleet.binary.read_bytes() + b"next build")
    release.chmod(0o755)
    fuel_machine = fleet.get_machine("actuator:fuel")
    processes = {machine: machine.list_processes() for machine in fleet.onboard if machine is not fuel_machine}
    # A host that the gateway has never heard is dead only after 30 s.
    time.sleep(2)
    options = ("--canary=0", f"--observation-s={observation_s}", "--timeout-s=0", "--gateway", fleet.api.url)
    result = fleet.run_gerrow("deploy", release, *options)
    require_setup(result.returncode == 3, f"expected the exit code 3, got {result}")
    wait_until(
        lambda: any(machine.list_processes() != earlier for machine, earlier in processes.items()),
        "another host restarts its processes",
    )
    fuel_machine.cut_power()
    wait_until(
        lambda: any(host["condition"] == "dead" for host in fleet.api.get_json("/v1/fleet")["hosts"]),
        "the host is dead",
    )
    with contextlib.suppress(TimeoutError):
        wait_until(fleet.api.is_healthy, "the aircraft has all its processes again", 12)
    reply = fleet.api.post_command("cut", "cut-fuel-valve", ttl_ms=3000, wait_ms=3000)
    assert reply.body.get("state") == "executed", (reply, fleet.api.get_json("/v1/fleet"))
