"""DUR-6: replicas that are far apart, or absent."""

import pytest

from launcher import CreateFleet, Machine, Topology, wait_until
from launcher.network import delay_packets


def wait_for_service(machines: list[Machine], command_id: str) -> None:
    def get_mode(machine: Machine) -> object:
        return machine.api.send_request("GET", "/v1/aircraft/0").body.get("mode")

    api = machines[0].api
    wait_until(lambda: api.post_command(command_id, "release-cargo").body.get("state") == "executed", command_id, 30)
    wait_until(lambda: all(get_mode(machine) == "flying" for machine in machines), "every replica shows 'flying'", 10)


@pytest.mark.parametrize("round_trip_s", [0.4, 0.6])
def test_distant_replicas_elect_a_leader_and_fail_over(start_fleet: CreateFleet, round_trip_s: float) -> None:
    fleet = start_fleet(Topology(onboard_count=1, ground_count=3, replica_count=3, is_routed=True))
    for machine in fleet.replicas:
        machine.kill()
    with delay_packets(fleet.replicas, fleet.replicas, round_trip_s / 2):
        fleet.start_machines()
        wait_for_service(fleet.replicas, "before-kill")
        leader = wait_until(
            lambda: next((other for other in fleet.replicas if other.api.read_metric("replica_is_leader", 3)), None),
            "a replica leads",
        )
        leader.kill()
        followers = [machine for machine in fleet.replicas if machine is not leader]
        wait_for_service(followers, "after-kill")
        assert [command["id"] for command in followers[1].api.list_commands()] == ["after-kill", "before-kill"]


def test_status_names_the_replica_for_which_two_empty_ones_wait(start_fleet: CreateFleet) -> None:
    """Bug 812. The tokens are in the absent replica's journal."""
    fleet = start_fleet(Topology(onboard_count=1, ground_count=3, replica_count=3, is_routed=True))
    *empty_machines, absent = fleet.replicas
    for machine in fleet.replicas:
        machine.kill()
    for machine in empty_machines:
        machine.erase_disk()
        machine.start()
    expected = f"are waiting for the replica on {absent.address}"
    wait_until(lambda: expected in empty_machines[0].read_log(), "the replicas wait")
    result = fleet.run_gerrow("status", "--gateway", empty_machines[0].api.url)
    assert (result.returncode, expected in result.stderr) == (2, True), result.stderr
