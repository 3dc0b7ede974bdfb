"""A gateway's replica moves to another machine while the fleet flies, as in docs/guides/live-changes.md."""

from dataclasses import replace

import pytest

from launcher import CreateFleet, Fleet, Machine, Topology, require_setup, wait_until
from launcher.changes import add_administrator, prepare_hosts, run_change
from launcher.network import drop_packets
from launcher.traffic import send_steady_commands

TOPOLOGY = Topology(aircraft_count=2, onboard_count=1, ground_count=3, replica_count=3)


def replace_machine(fleet: Fleet, old: Machine, ground_index: int) -> Machine:
    """Edits the fleet file, and starts the new machine."""
    indexes = list(fleet.topology.ground_indexes or range(fleet.topology.ground_count))
    indexes[fleet.replicas.index(old)] = ground_index
    [new] = prepare_hosts(fleet, replace(fleet.topology, ground_indexes=tuple(indexes)))
    return new


def has_gateway_process(machine: Machine) -> bool:
    return any(name == "gateway" for _, name in machine.list_processes())


def test_every_replica_is_replaced_in_turn_and_every_outcome_stays(start_fleet: CreateFleet) -> None:
    fleet = start_fleet(TOPOLOGY)
    originals, leader = fleet.replicas, fleet.get_leader()
    onboard_processes = fleet.onboard[0].list_processes()
    # Only the journal has a refused command.
    expected = fleet.api.post_command("late", "release-cargo", issued_at_ms=1).body
    assert expected["state"] == "refused"
    with send_steady_commands(fleet, [0, 1]):
        for index, old in enumerate(sorted(originals, key=lambda machine: machine is not leader)):
            if index == 1:
                old.kill()
            replace_machine(fleet, old, 3 + index)
            run_change(fleet, "apply", "fleet.toml")
    assert fleet.onboard[0].list_processes() == onboard_processes
    fleet.stop_machines()
    fleet.start_machines()
    # One of them has missed two replacements, and one its own.
    for machine in originals:
        machine.start()
    fleet.wait_until_healthy()
    wait_until(lambda: not any(map(has_gateway_process, originals)), "the replaced machines run no replica")
    for machine in fleet.replicas:
        assert machine.api.get_command("late").body == expected
        assert machine.api.execute_command(f"drop-{machine.address}", "release-cargo", aircraft=1)


def test_replacement_is_refused_while_another_replica_is_down(start_fleet: CreateFleet) -> None:
    fleet = start_fleet(TOPOLOGY)
    leader, (old, dead) = fleet.get_replica_roles()
    dead.kill()
    replace_machine(fleet, old, 3)
    wait_until(lambda: "unreachable" in str(leader.api.get_json("/v1/gateway")["replica_states"]), "it is unreachable")
    result = fleet.run_gerrow("apply", "fleet.toml", "--gateway", leader.api.url)
    assert (result.returncode, f"the replica on {dead.address} is not healthy" in result.stderr) == (2, True)
    assert leader.api.get_json("/v1/fleet")["revision"] == 0


def test_new_replica_forms_no_majority_with_one_peer(start_fleet: CreateFleet) -> None:
    fleet = start_fleet(replace(TOPOLOGY, aircraft_count=1, is_routed=True))
    add_administrator(fleet)
    leader, (old, other) = fleet.get_replica_roles()
    new = replace_machine(fleet, old, 3)
    with drop_packets([new], [other]):
        result = fleet.run_gerrow("apply", "fleet.toml", "--gateway", leader.api.url, "--timeout-s=3")
        assert (result.returncode, f"replica on {new.address} has not caught up" in result.stdout) == (3, True)
        wait_until(lambda: f"is waiting for the replica on {other.address}" in new.read_log(), "it waits")
        assert leader.api.retry_command("drop", "release-cargo").body["state"] == "executed"
    fleet.wait_until_healthy()
    assert new.api.get_command("drop").body["state"] == "executed"


def test_other_gateway_follows_a_replacement(start_fleet: CreateFleet) -> None:
    fleet = start_fleet(replace(TOPOLOGY, ground_count=6, gateway_count=2, has_tokens=True))
    add_administrator(fleet)
    new = replace_machine(fleet, fleet.replicas[3], 6)
    run_change(fleet, "apply", "fleet.toml")
    for machine in fleet.replicas[:3]:
        wait_until(lambda machine=machine: f"replaced by one on {new.address}" in machine.read_log(), "it is announced")
    # Bug 826: the new machine's latest attempt to connect may have been refused.
    assert new.api.send_request("GET", "/gateways/0/v1/gateway").status == 200
    assert new.api.execute_command("drop", "release-cargo", aircraft=1)
    result = fleet.run_gerrow("transfer", "1", "--to-gateway=0", "--gateway", new.api.url)
    assert (result.returncode, "is the last of gateway 1" in result.stderr) == (2, True), result.stderr


@pytest.mark.open_bug(711)
def test_gateway_has_a_spare_while_the_new_replica_catches_up(start_fleet: CreateFleet) -> None:
    fleet = start_fleet(replace(TOPOLOGY, aircraft_count=1, is_routed=True))
    add_administrator(fleet)
    leader, (old, other) = fleet.get_replica_roles()
    new = replace_machine(fleet, old, 3)
    with drop_packets([new], [other]):
        result = fleet.run_gerrow("apply", "fleet.toml", "--gateway", leader.api.url, "--timeout-s=3")
        require_setup(result.returncode == 3, f"expected a replacement in progress, got {result}")
        wait_until(lambda: f"is waiting for the replica on {other.address}" in new.read_log(), "it waits")
        other.kill()
        assert 200 in (leader.api.post_command("drop", "release-cargo").status for _ in range(2))
