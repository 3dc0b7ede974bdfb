"""DUR-6: replicas that are far apart."""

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
