"""Host names that resolve late, wrongly or not at all, and addresses that change."""

from dataclasses import replace

import pytest

from launcher import CreateFleet, Fleet, Machine, Process, Topology, wait_until
from launcher.names import open_silent_name_server, write_host_names
from launcher.network import run_ip_commands


def add_names(topology: Topology, addresses: list[str]) -> Topology:
    return replace(topology, host_names={address: f"host{index}" for index, address in enumerate(addresses)})


def list_processes(machines: list[Machine]) -> list[dict[tuple[int, str], Process]]:
    return [machine.list_processes() for machine in machines]


def wait_for_log(machine: Machine, text: str) -> None:
    wait_until(lambda: text in machine.read_log(), f"{machine} logs {text!r}")


def wait_until_flying(fleet: Fleet) -> None:
    wait_until(lambda: fleet.api.send_request("GET", "/v1/aircraft/0").body.get("accepts_commands"), "the flight")


def test_name_that_begins_to_resolve_restarts_no_process(create_fleet: CreateFleet) -> None:
    topology = Topology(onboard_count=6, ground_count=3, replica_count=3)
    topology = add_names(topology, topology.onboard_addresses[:1])
    write_host_names({})
    fleet = create_fleet(topology)
    late, *others = fleet.machines
    fleet.start_machines()
    wait_until_flying(fleet)
    processes = list_processes(others)
    write_host_names(topology.host_names)
    fleet.wait_until_healthy()
    assert fleet.get_machine("actuator:cargo") is late
    assert fleet.api.post_command("drop", "release-cargo").body["state"] == "executed"
    assert list_processes(others) == processes


def test_onboard_host_flies_while_the_name_server_is_silent_about_the_ground(create_fleet: CreateFleet) -> None:
    topology = Topology(onboard_count=1, ground_count=3, replica_count=3)
    write_host_names({})
    with open_silent_name_server():
        [machine] = create_fleet(add_names(topology, topology.ground_addresses)).onboard
        machine.start()
        wait_for_log(machine, "1 aircraft flying")


def test_fleet_restarts_without_a_name_server_and_ignores_a_wrong_one(start_fleet: CreateFleet) -> None:
    topology = Topology(onboard_count=3, replica_count=3)
    topology = add_names(topology, topology.addresses)
    write_host_names(topology.host_names)
    fleet = start_fleet(topology)
    for path in (machine.directory / "addresses.toml" for machine in fleet.machines):
        wait_until(path.exists, f"{path} exists")
    fleet.stop_machines()
    write_host_names({})
    fleet.start_machines()
    fleet.wait_until_healthy()
    processes = list_processes(fleet.machines)
    write_host_names({address.replace("127.77", "127.78"): name for address, name in topology.host_names.items()})
    for machine in fleet.machines:
        wait_for_log(machine, "where it does not answer")
    assert fleet.api.post_command("drop", "release-cargo").body["state"] == "executed"
    assert list_processes(fleet.machines) == processes


def test_replica_with_a_new_address_joins_its_running_peers(start_fleet: CreateFleet) -> None:
    topology = Topology(onboard_count=1, ground_count=3, replica_count=3)
    topology = add_names(topology, topology.ground_addresses)
    write_host_names(topology.host_names)
    fleet = start_fleet(topology)
    fleet.api.execute_command("drop-1", "release-cargo")
    fleet.replicas[2].kill()
    others = fleet.machines[:3]
    processes = list_processes(others)
    topology = replace(topology, ground_indexes=(0, 1, 3))
    fleet.add_machines(add_names(topology, topology.ground_addresses))
    write_host_names(fleet.topology.host_names)
    fleet.start_machines()
    fleet.wait_until_healthy()
    assert fleet.replicas[2].api.url in fleet.api.get_json("/v1/gateway")["replicas"]
    assert fleet.replicas[2].api.get_command("drop-1").body["state"] == "executed"
    assert list_processes(others) == processes


@pytest.mark.parametrize("process_name", ["actuator:cargo", "airframe"])
def test_machine_that_gets_another_address_in_flight_returns(start_fleet: CreateFleet, process_name: str) -> None:
    topology = Topology(onboard_count=6, ground_count=1, is_routed=True)
    topology = add_names(topology, topology.onboard_addresses)
    write_host_names(topology.host_names)
    fleet = start_fleet(topology)
    machine = fleet.onboard[0 if process_name == "actuator:cargo" else 5]
    others = [other for other in fleet.machines if other is not machine]
    processes, old_address = list_processes(others), machine.address
    subnet = old_address.removesuffix(".2")
    commands = [f"address del {old_address}/24 dev eth0", f"address add {subnet}.3/24 dev eth0"]
    run_ip_commands(*commands, f"route add default via {subnet}.1", namespace=old_address)
    write_host_names(
        {address.replace(old_address, f"{subnet}.3"): name for address, name in topology.host_names.items()}
    )
    for other in others:
        wait_for_log(other, f"has the address {subnet}.3")
    fleet.wait_until_healthy()
    assert fleet.api.post_command("drop", "release-cargo").body["state"] == "executed"
    assert list_processes(others) == processes


def test_host_flies_although_its_own_name_resolves_to_loopback_as_on_debian(create_fleet: CreateFleet) -> None:
    topology = Topology(onboard_count=2, is_routed=True)
    topology = add_names(topology, topology.addresses)
    write_host_names({})
    fleet = create_fleet(topology)

    def build_command(address: str) -> list[str]:
        """As deploy/gerrow.service, it has no --name."""
        hosts_file = fleet.root / f"hosts-{address}"
        lines = (f"{other} {name}\n" for other, name in topology.host_names.items())
        hosts_file.write_text("".join(lines).replace(address, "127.0.1.1"))
        command = [argument for argument in fleet.build_command(address) if not argument.startswith("--name")]
        return ["sh", "-ec", f'mount --bind {hosts_file} /etc/hosts; exec "$@"', "sh", *command]

    for machine in fleet.machines:
        machine.build_command = build_command
    fleet.start_machines()
    fleet.wait_until_healthy()
    assert fleet.api.post_command("drop", "release-cargo").body["state"] == "executed"
