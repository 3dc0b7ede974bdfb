"""PHY-1 and PHY-2: what a physics server keeps and gets while the airframe's host fails."""

import signal

import pytest

from launcher import FINAL_STATES, CreateFleet, Json, RecordingPhysics, Topology, wait_until

TOPOLOGY = Topology(onboard_count=1, ground_count=1, disk_size_mib=128, has_external_physics=True)


def test_bug_293_power_cut_undoes_no_unconfirmed_fuel_cut(physics: RecordingPhysics, start_fleet: CreateFleet) -> None:
    fleet = start_fleet(TOPOLOGY)
    [machine] = fleet.onboard
    machine.disk.sync_writes()
    with machine.get_process("airframe").inject_into_calls("pwrite64", "error=EIO"):
        fleet.api.post_command("cut", "cut-fuel-valve", wait_ms=0)
        wait_until(physics.list_actions, "the fuel cut")
        machine.signal_processes(signal.SIGSTOP)
    machine.cut_power()
    machine.start()
    fleet.wait_until_healthy()
    state = fleet.api.get_command("cut", wait_ms=15_000).body["state"]
    assert (physics.list_actions(), state) == (["cut-fuel-valve"], "executed")


def test_acknowledged_effects_survive_a_power_cut_that_includes_the_server(
    physics: RecordingPhysics, start_fleet: CreateFleet
) -> None:
    fleet = start_fleet(TOPOLOGY)
    for action in ("release-cargo", "cut-fuel-valve"):
        fleet.api.execute_command(action, action)
    fleet.onboard[0].cut_power()
    physics.server.discard_models()
    fleet.onboard[0].start()
    assert physics.wait_for_levels() == (1, True)


@pytest.mark.parametrize("signal_number", [signal.SIGTERM, signal.SIGKILL])
def test_bug_491_effect_whose_requests_are_lost_gets_an_outcome_after_a_restart(
    physics: RecordingPhysics, start_fleet: CreateFleet, signal_number: int
) -> None:
    fleet, lost_requests = start_fleet(TOPOLOGY), list[Json]()

    def lose_requests(request: Json) -> Json | None:
        if lost_requests or request.get("command", {}).get("operation") == "execute" or request.get("release_count"):
            lost_requests.append(request)
            return None
        return physics.server.answer_request(request)

    physics.answer_request = lose_requests
    fleet.api.post_command("drop", "release-cargo", wait_ms=0, ttl_ms=1000)
    wait_until(lambda: len(lost_requests) > 10, "the release's requests")
    fleet.onboard[0].stop(signal_number)
    physics.answer_request = physics.server.answer_request
    fleet.onboard[0].start()
    fleet.wait_until_healthy()
    state = fleet.api.get_command("drop", wait_ms=15_000).body["state"]
    assert state in FINAL_STATES
    assert physics.list_actions() == ["release-cargo"] * (state == "executed")


def test_server_of_version_1_is_refused_at_the_start(physics: RecordingPhysics, create_fleet: CreateFleet) -> None:
    physics.answer_request = physics.server.answer_version_1
    [machine] = create_fleet(Topology(has_external_physics=True)).machines
    machine.start()
    assert machine.wait_for_exit() == 2
    assert "its protocol version is 1; expected 2" in machine.read_log()
