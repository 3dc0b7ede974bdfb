"""A gateway's machine that was replaced, and then boots again with its old files."""

import time
from dataclasses import replace

import pytest

from launcher import CreateFleet, Fleet, Machine, Topology, wait_until
from launcher.changes import change_topology
from launcher.names import write_host_names
from launcher.network import apply_rules

TOPOLOGY = Topology(onboard_count=1, ground_count=3, replica_count=3)
STATUS_PORT = 6031


def keep_old_files(fleet: Fleet, machine: Machine) -> None:
    """The machine's later starts use today's fleet file and key file."""
    name = f"fleet-{machine.address}.toml"
    (fleet.root / name).write_text((fleet.root / "fleet.toml").read_text())
    command = [name if argument == "fleet.toml" else argument for argument in fleet.build_command(machine.address)]
    machine.build_command = lambda _: command


def assert_return_is_harmless(fleet: Fleet, old_machines: list[Machine]) -> None:
    for machine in old_machines:
        machine.start()
        machine.get_process("gateway")
    for index in range(50):
        body = fleet.api.get_json("/v1/aircraft")
        assert "unreachable" not in [replica["health"] for replica in body["replica_states"]]
        assert body["aircraft"][0]["mode"] != "unreachable"
        if index % 10 == 9:
            assert fleet.api.post_command(f"drop-{index}", "release-cargo").body["state"] == "executed"
        time.sleep(0.1)
    for machine in old_machines:
        assert machine.api.post_command("stray", "release-cargo").status == 503
    wait_until(lambda: "If that machine was replaced, stop it" in fleet.replicas[0].read_log(), "a warning")


@pytest.mark.parametrize("replacements", [[(0, 3, 2)], [(0, 3, 2), (0, 3, 4)]], ids=["one", "two"])
def test_machine_that_was_replaced_under_another_name_is_refused(
    start_fleet: CreateFleet, replacements: list[tuple[int, ...]]
) -> None:
    fleet = start_fleet(TOPOLOGY)
    old_machines = fleet.replicas[1:][: len(replacements)]
    for machine, ground_indexes in zip(old_machines, replacements, strict=True):
        machine.kill()
        keep_old_files(fleet, machine)
        change_topology(fleet, replace(TOPOLOGY, ground_indexes=ground_indexes))
        fleet.wait_until_healthy()
    # Otherwise they learn of their replacement, and stop their replicas.
    with apply_rules(f"tcp dport {STATUS_PORT} drop"):
        assert_return_is_harmless(fleet, old_machines)


def test_machine_that_was_replaced_under_its_own_name_is_refused(start_fleet: CreateFleet) -> None:
    old_address, new_address = replace(TOPOLOGY, ground_indexes=(2, 3)).ground_addresses
    write_host_names({old_address: "g2"})
    fleet = start_fleet(replace(TOPOLOGY, host_names={old_address: "g2"}))
    old_machine = fleet.replicas[2]
    old_machine.kill()
    keep_old_files(fleet, old_machine)
    # To the old machine, its name still means its own address.
    old_names = fleet.root / "old-hosts"
    old_names.write_text(f"{old_address} g2\n")
    mount_names = ["unshare", "--mount", "sh", "-c", 'mount --bind "$0" /etc/hosts && exec "$@"', str(old_names)]
    command = [*mount_names, *old_machine.build_command(old_address)]
    old_machine.build_command = lambda _: command
    write_host_names({new_address: "g2"})
    fleet.add_machines(replace(TOPOLOGY, ground_indexes=(0, 1, 3), host_names={new_address: "g2"}))
    fleet.start_machines()
    fleet.wait_until_healthy()
    assert_return_is_harmless(fleet, [old_machine])


@pytest.mark.open_bug(973)
@pytest.mark.parametrize("replica_count", [1, 3])
def test_gateway_can_move_to_one_other_machine(create_fleet: CreateFleet, replica_count: int) -> None:
    """OPS-11. b92710e could move a single gateway, and reduce three replicas to one."""
    fleet = create_fleet(Topology(onboard_count=1, ground_count=replica_count, replica_count=replica_count))
    (fleet.root / "fleet.toml").write_text(Topology(onboard_count=1, ground_indexes=(1,)).format_fleet_file())
    result = fleet.run_gerrow("keygen", "fleet.toml", "--secret-file=keys-1/fleet.secret", "--output-directory=keys-2")
    assert result.returncode == 0, result.stderr
