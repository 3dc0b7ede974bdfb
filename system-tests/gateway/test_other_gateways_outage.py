"""DUR-3: the outage of one gateway delays no fuel cut or cancellation for the aircraft of another."""

import time

import pytest

from launcher import CreateFleet, Topology, require_setup, wait_until


@pytest.mark.parametrize("selection", ["all", "0,1"])
@pytest.mark.parametrize("replica_count", [1, 3])
def test_group_fuel_cut_reaches_the_aircraft_of_a_working_gateway(
    start_fleet: CreateFleet, selection: str, replica_count: int
) -> None:
    """Bug 1520. The second gateway is down, or has one of its three replicas."""
    fleet = start_fleet(
        Topology(
            aircraft_count=2,
            onboard_count=1,
            ground_count=2 * replica_count,
            gateway_count=2,
            replica_count=replica_count,
        )
    )
    urls = ",".join(machine.api.url for machine in fleet.replicas)
    arguments = ("uplink", selection, "cut-fuel-valve", "--yes", "--timeout-ms=6000", "--gateway", urls)
    fleet.read_output(*arguments)
    for machine in fleet.replicas[replica_count:][:2]:
        machine.kill()
    wait_until(lambda: fleet.api.send_request("GET", "/v1/aircraft/1").status == 503, "gateway 1 is unavailable")
    last_api = fleet.replicas[-1].api
    wait_until(lambda: not last_api.send_request("GET", "/v1/gateway").body.get("id_prefix"), "it has no leader")
    result = fleet.run_gerrow(*arguments)
    states = [command["state"] for command in fleet.api.list_commands(aircraft=0)]
    assert states == ["executed"] * 2, result.stdout + result.stderr


def test_cancellation_does_not_wait_for_a_paused_third_gateway(start_fleet: CreateFleet) -> None:
    fleet = start_fleet(Topology(aircraft_count=3, onboard_count=1, ground_count=3, gateway_count=3))
    with fleet.get_process("actuator:cargo", 2).pause():
        submission = fleet.api.post_command("drop", "release-cargo", aircraft=2, wait_ms=0)
        require_setup(submission.status == 200, f"the release got {submission}")
        with fleet.replicas[1].pause():
            start_s = time.monotonic()
            cancellation = fleet.api.cancel_command("drop")
            duration_s = time.monotonic() - start_s
    require_setup(cancellation.status == 200, f"the cancellation got {cancellation}")
    assert duration_s < 0.5


def test_fuel_cut_does_not_wait_for_the_owner_of_another_aircraft_in_its_batch(start_fleet: CreateFleet) -> None:
    """The fleet has no aircraft 7."""
    fleet = start_fleet(Topology(aircraft_count=2, onboard_count=1, ground_count=2, gateway_count=2))
    commands = [{"aircraft": aircraft, "id": f"cut-{aircraft}", "action": "cut-fuel-valve"} for aircraft in (0, 7)]
    with fleet.replicas[1].pause():
        start_s = time.time()
        reply = fleet.api.send_request("POST", "/v1/commands", {"commands": commands})
    require_setup(reply.status == 200 and reply.body["results"][0]["status"] == 200, f"the batch got {reply}")
    assert reply.body["results"][0]["command"]["stages"][0]["time_unix_us"] / 1e6 - start_s < 0.5
