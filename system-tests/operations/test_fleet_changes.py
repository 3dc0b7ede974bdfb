"""Changes of the fleet file and of the secret keep every command and every airframe."""

import collections
import random
import shutil
import signal
import time
from dataclasses import replace

import pytest

from launcher import (
    FINAL_STATES,
    PHYSICS_ADDRESS,
    CreateFleet,
    Fleet,
    Json,
    RecordingPhysics,
    Topology,
    require_setup,
    wait_until,
)
from launcher.changes import add_administrator, change_topology, run_change
from launcher.network import apply_rules
from launcher.traffic import send_steady_commands

ONE_HOST = Topology(onboard_count=1, ground_count=1, has_external_physics=True)
SIX_HOSTS = replace(ONE_HOST, aircraft_count=4, onboard_count=6)
SIX_HOSTS_WITH_RIG = replace(SIX_HOSTS, has_airframe_host=True)
TWO_GATEWAYS = replace(SIX_HOSTS_WITH_RIG, ground_count=6, gateway_count=2, replica_count=3)


def start_flight(fleet: Fleet) -> None:
    fleet.start_machines()
    fleet.wait_until_healthy()


def execute_commands(fleet: Fleet, prefix: str = "first") -> list[Json]:
    """Each gateway gets the same IDs."""
    count = fleet.topology.aircraft_count
    return [
        fleet.get_api(aircraft).execute_command(
            f"{prefix}-{action}-{aircraft % (count // fleet.topology.gateway_count)}",
            action,
            aircraft=aircraft,
            value=value,
        )
        for aircraft in range(count)
        for action, value in (("release-cargo", None), ("cut-fuel-valve", None), ("set-heading", 45))
    ]


def assert_retries_are_recognized(fleet: Fleet, physics: RecordingPhysics, commands: list[Json]) -> None:
    names = ("state", "operator", "position", "stages")
    for expected in commands:
        options = {name: expected[name] for name in ("aircraft", "value")}
        actual = fleet.get_api(expected["aircraft"]).retry_command(expected["id"], expected["action"], **options).body
        assert [actual.get(name) for name in names] == [expected[name] for name in names]
    assert len(physics.effects) == sum(command["value"] is None for command in commands)


def list_airframes(physics: RecordingPhysics, aircraft_count: int) -> list[tuple[int, int]]:
    """Returns the session and the step of each aircraft's latest request."""
    latest = {request["aircraft"]: (request["session"], request["step"]) for request in list(physics.requests)}
    return [latest[aircraft] for aircraft in range(aircraft_count)]


def assert_airframes_continue(physics: RecordingPhysics, airframes: list[tuple[int, int]], first_index: int) -> None:
    """A blank airframe would begin with step 0."""
    for aircraft, (session, step) in enumerate(airframes):
        later = [request for request in physics.requests[first_index:] if request["aircraft"] == aircraft]
        assert {request["session"] for request in later} == {session}
        assert min(request["step"] for request in later) >= step


def list_served_counts(fleet: Fleet) -> list[int]:
    leaders = [fleet.get_leader(index) for index in range(fleet.topology.gateway_count)]
    return [len(leader.api.get_json("/v1/gateway")["active_aircraft"]) for leader in leaders]


def change_in_a_stop(fleet: Fleet, lane_count: int | None, has_new_secret: bool = False) -> None:
    fleet.stop_machines()
    fleet.add_machines(replace(fleet.topology, lane_count=lane_count))
    (fleet.root / "fleet.toml").write_text(fleet.topology.format_fleet_file())
    fleet.generate_keys(*["--new-secret"] * has_new_secret, has_new_secret=has_new_secret)


def list_lane_machines(fleet: Fleet, aircraft: int) -> list[str]:
    return [machine.address for machine in fleet.onboard if (aircraft, "actuator:surfaces") in machine.list_processes()]


@pytest.mark.parametrize(
    ("topologies", "expected_counts"),
    [
        pytest.param(
            [SIX_HOSTS_WITH_RIG, replace(TWO_GATEWAYS, onboard_count=9)], [2, 2], id="more_hosts_and_gateways"
        ),
        pytest.param([TWO_GATEWAYS, replace(TWO_GATEWAYS, ground_count=3, gateway_count=1)], [4], id="removed_gateway"),
        pytest.param(
            [SIX_HOSTS_WITH_RIG, replace(SIX_HOSTS_WITH_RIG, onboard_indexes=tuple(range(6, 11)))], [4], id="new_hosts"
        ),
        pytest.param(
            [replace(TWO_GATEWAYS, onboard_count=1, aircraft_count=count) for count in (4, 5)],
            [2, 3],
            id="added_aircraft",
        ),
        pytest.param(
            [Topology(has_external_physics=True), replace(ONE_HOST, onboard_count=5, ground_count=0, replica_count=3)],
            [1],
            id="from_up",
        ),
    ],
)
def test_applied_fleet_file_keeps_every_command_and_airframe(
    physics: RecordingPhysics, start_fleet: CreateFleet, topologies: list[Topology], expected_counts: list[int]
) -> None:
    fleet, topology = start_fleet(topologies[0]), topologies[1]
    commands = execute_commands(fleet)
    airframes, request_count = list_airframes(physics, topologies[0].aircraft_count), len(physics.requests)
    if not fleet.key_generation:
        fleet.stop_machines()
        (fleet.root / "keys-1").mkdir()
        shutil.copy(fleet.onboard[0].directory / "fleet.secret", fleet.root / "keys-1")
        fleet.key_generation = 1
        fleet.apply_topology(replace(ONE_HOST, ground_count=0))
        fleet.apply_topology(topology)
        start_flight(fleet)
    change_topology(fleet, topology)
    fleet.wait_until_healthy()
    assert list_served_counts(fleet) == expected_counts
    assert_retries_are_recognized(fleet, physics, commands)
    assert_airframes_continue(physics, airframes, request_count)
    for aircraft in range(fleet.topology.aircraft_count):
        fleet.get_api(aircraft).execute_command(f"climb-{aircraft}", "set-altitude", aircraft=aircraft, value=3100)


def test_gateway_is_added_and_removed_under_commands_and_knows_the_earlier_changes(start_fleet: CreateFleet) -> None:
    topology = Topology(aircraft_count=1, onboard_count=7, ground_count=1, has_airframe_host=True, has_tokens=True)
    fleet = start_fleet(topology)
    add_administrator(fleet)
    change_topology(fleet, topology := replace(topology, aircraft_count=2))
    run_change(fleet, "drain", fleet.onboard[0].address)
    wait_until(lambda: {name for _, name in fleet.onboard[0].list_processes()} <= {"airframe"}, "the host is empty")
    processes = [machine.list_processes() for machine in fleet.onboard]
    with send_steady_commands(fleet, [0, 1]):
        reply = change_topology(fleet, replace(topology, ground_count=2, gateway_count=2))
        assert (reply["plan"]["edits"], list_served_counts(fleet)) == (["add gateway 1"], [1, 1])
        assert [machine.list_processes() for machine in fleet.onboard] == processes
        [added, *_] = fleet.replicas[1].api.get_json("/v1/fleet")["hosts"]
        assert added["state"] == "drained"
        run_change(fleet, "drain", fleet.get_machine("channel:1", 1).address)
        change_topology(fleet, topology)
    assert (list_served_counts(fleet), fleet.api.get_json("/v1/gateway")["gateway_count"]) == ([2], 1)


@pytest.mark.parametrize(
    ("topology", "expected"),
    [
        pytest.param(replace(ONE_HOST, aircraft_count=2, lane_count=3), "stop every machine", id="lanes"),
        pytest.param(
            replace(ONE_HOST, aircraft_count=2, ground_count=2, gateway_count=2), "`gerrow keygen", id="gateways"
        ),
    ],
)
def test_apply_names_the_step_that_must_precede_it(
    physics: RecordingPhysics, start_fleet: CreateFleet, topology: Topology, expected: str
) -> None:
    fleet = start_fleet(replace(ONE_HOST, aircraft_count=2))
    (fleet.root / "next.toml").write_text(topology.format_fleet_file())
    result = fleet.run_gerrow("apply", "next.toml", "--gateway", fleet.api.url)
    assert (result.returncode, expected in result.stderr) == (2, True), result.stderr
    assert fleet.api.get_json("/v1/fleet")["revision"] == 0


@pytest.mark.parametrize(
    ("old_topology", "topology"),
    [
        pytest.param(SIX_HOSTS_WITH_RIG, replace(TWO_GATEWAYS, onboard_count=9), id="more_hosts_and_gateways"),
        pytest.param(replace(SIX_HOSTS, onboard_count=1), SIX_HOSTS, id="more_hosts"),
        pytest.param(
            replace(TWO_GATEWAYS, onboard_count=1),
            replace(TWO_GATEWAYS, onboard_count=1, aircraft_count=5),
            id="added_aircraft",
        ),
    ],
)
def test_fleet_that_is_changed_in_a_stop_without_apply_keeps_every_command(
    physics: RecordingPhysics, start_fleet: CreateFleet, old_topology: Topology, topology: Topology
) -> None:
    fleet = start_fleet(old_topology)
    commands = execute_commands(fleet)
    fleet.stop_machines()
    assert "run `gerrow apply`" in fleet.apply_topology(topology)
    start_flight(fleet)
    assert_retries_are_recognized(fleet, physics, commands)


@pytest.mark.parametrize(
    ("lane_counts", "has_new_secret", "is_journal_lost"),
    [((1, 3), False, False), ((3, 1), False, False), ((3, 3), True, False), ((1, 3), True, True)],
)
def test_lanes_and_secret_change_in_a_stop_after_changes_in_flight(
    physics: RecordingPhysics,
    start_fleet: CreateFleet,
    lane_counts: tuple[int, int],
    has_new_secret: bool,
    is_journal_lost: bool,
) -> None:
    topology = replace(SIX_HOSTS_WITH_RIG, aircraft_count=2, lane_count=lane_counts[0])
    fleet = start_fleet(topology)
    drained = fleet.get_machine("controller:1")
    change_topology(fleet, replace(topology, aircraft_count=3, onboard_count=7))
    fleet.run_gerrow("drain", drained.address, "--gateway", fleet.api.url)
    run_change(fleet, "rotate-keys")
    commands, controller_machine = execute_commands(fleet), fleet.get_machine("controller:1")
    airframes, request_count = list_airframes(physics, 3), len(physics.requests)
    change_in_a_stop(fleet, lane_counts[1], has_new_secret)
    if is_journal_lost:
        shutil.rmtree(fleet.replicas[0].get_data_directory("gateway"))
    start_flight(fleet)
    wait_until(lambda: [len(list_lane_machines(fleet, number)) for number in range(3)] == [lane_counts[1]] * 3, "lanes")
    assert fleet.get_machine("controller:1") is controller_machine is not drained
    if not is_journal_lost:
        assert_retries_are_recognized(fleet, physics, commands)
    assert_airframes_continue(physics, airframes, request_count)
    run_change(fleet, "rotate-keys")
    if lane_counts[1] == 3:
        # No machine is left without which the aircraft can't fly.
        next(machine for machine in fleet.onboard if machine.address in list_lane_machines(fleet, 0)).kill()
    for aircraft in range(3):
        fleet.api.execute_command(f"climb-{aircraft}", "set-altitude", aircraft=aircraft, value=3100)
    assert len(physics.effects) == 6


def test_added_removed_and_reordered_hosts_move_only_what_they_must(
    physics: RecordingPhysics, start_fleet: CreateFleet
) -> None:
    topology = replace(SIX_HOSTS_WITH_RIG, aircraft_count=6, fleet_settings={"automatic_moves": False})
    fleet = start_fleet(topology)
    airframes, request_count = list_airframes(physics, topology.aircraft_count), len(physics.requests)
    commands = execute_commands(fleet)

    def list_hosts() -> dict[tuple[int, str], set[str]]:
        """The three lanes have one name."""
        hosts = collections.defaultdict(set)
        for machine in fleet.onboard:
            for key in machine.list_processes():
                hosts[key].add(machine.address)
        return {key: addresses for key, addresses in hosts.items() if not key[1].startswith(("airframe", "relay:"))}

    def count_processes() -> dict[tuple[int, str], int]:
        return {key: len(addresses) for key, addresses in list_hosts().items()}

    expected_counts = count_processes()
    for indexes in [(0, 1, 2, 3, 4, 5, 6), (0, 1, 2, 3, 4, 5, 6, 7), (0, 1, 3, 4, 5, 6, 7), (5, 7, 0, 4, 1, 6, 3)]:
        old_hosts, old_addresses = list_hosts(), set(fleet.topology.addresses)
        change_topology(fleet, replace(topology, onboard_indexes=indexes))
        # A change is complete before its old processes have exited.
        wait_until(lambda: count_processes() == expected_counts, "no process runs on its old and its new host", 5)
        changed_addresses = old_addresses ^ set(fleet.topology.addresses)
        moves = [old_hosts[key] ^ addresses for key, addresses in list_hosts().items() if old_hosts[key] != addresses]
        assert bool(moves) == bool(changed_addresses)
        assert all(len(move) == 2 and move & changed_addresses for move in moves), moves
    assert_retries_are_recognized(fleet, physics, commands)
    assert_airframes_continue(physics, airframes, request_count)
    # The moved controllers alone now know the IDs.
    fleet.replicas[0].stop()
    shutil.rmtree(fleet.replicas[0].get_data_directory("gateway"))
    start_flight(fleet)
    for command in commands[::3]:
        reply = fleet.api.retry_command(command["id"], command["action"], aircraft=command["aircraft"])
        assert reply.body["executed_frame"] == command["executed_frame"]
    fleet.stop_machines()
    result = fleet.run_gerrow("check", *fleet.machines_by_address)
    assert result.returncode == 0, result.stdout + result.stderr


def make_random_change(generator: random.Random, fleet: Fleet, kind: str) -> None:
    topology, indexes = fleet.topology, list(fleet.topology.onboard_indexes)
    unused_index = len(fleet.machines_by_address)
    if kind in ("lanes", "secret"):
        change_in_a_stop(fleet, 3 if kind == "lanes" else topology.lane_count, kind == "secret")
        start_flight(fleet)
    elif kind == "aircraft":
        change_topology(fleet, replace(topology, aircraft_count=topology.aircraft_count + 1))
    elif kind == "gateway":
        count = 3 - topology.gateway_count
        change_topology(fleet, replace(topology, ground_indexes=(0, unused_index)[:count], gateway_count=count))
    else:
        indexes.insert(generator.randrange(len(indexes) + 1), unused_index)
        if kind == "replace":
            indexes.remove(generator.choice([index for index in indexes if index != unused_index]))
        generator.shuffle(indexes)
        change_topology(fleet, replace(topology, onboard_indexes=tuple(indexes)))


@pytest.mark.parametrize("seed", range(3))
def test_random_changes_keep_every_release(physics: RecordingPhysics, start_fleet: CreateFleet, seed: int) -> None:
    generator = random.Random(seed)
    kinds = generator.sample(["add", "replace", "aircraft", "gateway", "gateway", "lanes", "secret"], 7)
    # An only lane can't leave its host.
    first, second = sorted(map(kinds.index, ["lanes", "replace"]))
    kinds[first], kinds[second] = "lanes", "replace"
    fleet = start_fleet(replace(SIX_HOSTS_WITH_RIG, aircraft_count=2, onboard_indexes=tuple(range(6)), lane_count=1))
    releases: list[Json] = []
    for change_index, kind in enumerate(kinds):
        for aircraft in range(fleet.topology.aircraft_count):
            reply = fleet.api.retry_command(f"{change_index}-{aircraft}", "release-cargo", aircraft=aircraft)
            releases.append(reply.body)
        make_random_change(generator, fleet, kind)
        for release in releases:
            reply = fleet.api.retry_command(release["id"], "release-cargo", aircraft=release["aircraft"])
            assert (reply.body["state"], reply.body["executed_frame"]) == ("executed", release["executed_frame"])
        assert len(physics.effects) == len(releases)


@pytest.mark.parametrize("has_flown", [False, True])
def test_power_cut_after_a_change_loses_nothing(
    physics: RecordingPhysics, start_fleet: CreateFleet, has_flown: bool
) -> None:
    topology = replace(ONE_HOST, onboard_count=2, ground_count=3, replica_count=3, disk_size_mib=128, has_tokens=True)
    fleet = start_fleet(topology)
    add_administrator(fleet)
    commands = execute_commands(fleet)
    drained = fleet.get_machine("controller:1")
    change_topology(fleet, replace(topology, onboard_count=4))
    run_change(fleet, "drain", drained.address)
    if has_flown:
        commands.append(fleet.api.execute_command("after-move", "release-cargo"))
    for machine in fleet.machines:
        machine.cut_power()
    assert all(path.stat().st_size for path in fleet.root.glob("*/data/**/controller-?/entries*"))
    fleet.start_machines()
    # Unlike `wait_until_healthy`, this imports no lost operator.
    wait_until(fleet.api.is_healthy, "a healthy fleet")
    assert_retries_are_recognized(fleet, physics, commands)


@pytest.mark.parametrize("change", ["lanes", "replaced_actuator_host"])
def test_command_that_is_open_at_an_orderly_stop_ends_after_the_change(
    physics: RecordingPhysics, start_fleet: CreateFleet, change: str
) -> None:
    topology = replace(ONE_HOST, onboard_count=5, has_airframe_host=True)
    fleet = start_fleet(topology)
    require_setup(fleet.get_machine("actuator:cargo") is fleet.onboard[0], "the first machine has no cargo actuator")
    fleet.api.execute_command("first", "release-cargo")
    with apply_rules(f"udp dport {PHYSICS_ADDRESS[1]} drop"):
        time.sleep(0.2)
        fleet.api.post_command("drop", "release-cargo", wait_ms=100)
        for machine in fleet.replicas + fleet.onboard:
            machine.stop()
        fleet.stop_machines()
    if change == "lanes":
        change_in_a_stop(fleet, 1)
        start_flight(fleet)
    else:
        change_topology(fleet, replace(topology, onboard_indexes=(9, 1, 2, 3, 4)))
    wait_until(lambda: fleet.api.get_command("drop").body.get("state") in FINAL_STATES, "a final state", 20)


@pytest.mark.parametrize("change", ["secret_and_restore", "secret", "lanes"])
def test_controllers_refill_a_lost_journal_after_a_change_of_keys(
    physics: RecordingPhysics, start_fleet: CreateFleet, change: str
) -> None:
    topology = replace(ONE_HOST, onboard_count=5)
    fleet = start_fleet(topology)
    [gateway] = fleet.replicas
    fleet.api.execute_command("drop-1", "release-cargo")
    fleet.read_output("backup", "backup", "--data-directory", gateway.address)
    fleet.api.execute_command("drop-2", "release-cargo")
    for index in range(20):
        fleet.api.execute_command(f"turn-{index}", "set-heading", value=index)
    fleet.stop_machines()
    if change == "lanes":
        change_in_a_stop(fleet, 1)
    else:
        fleet.generate_keys(has_new_secret=True)
    start_flight(fleet)
    fleet.api.execute_command("drop-3", "release-cargo")
    time.sleep(12)
    gateway.stop()
    if change == "secret_and_restore":
        fleet.read_output("restore", "backup", "--data-directory", gateway.address)
    else:
        gateway.erase_disk()
    start_flight(fleet)
    assert fleet.api.retry_command("drop-2", "release-cargo").body["state"] == "executed"
    assert physics.list_actions() == ["release-cargo"] * 3


@pytest.mark.parametrize("has_one_log", [False, pytest.param(True, marks=pytest.mark.open_bug(477))])
def test_command_that_is_open_at_a_stop_ends_after_a_new_secret_and_a_restore(
    start_fleet: CreateFleet, has_one_log: bool
) -> None:
    """The built-in devices restart with their host, and then can't prove their marks."""
    fleet = start_fleet(Topology(onboard_count=1, ground_count=1))
    [onboard, gateway] = fleet.machines
    fleet.api.execute_command("first", "release-cargo")
    time.sleep(3)
    fleet.read_output("backup", "backup", "--data-directory", gateway.address)
    channels = [fleet.get_process(f"channel:{index}") for index in range(3)]
    controllers = [fleet.get_process("controller:1")] * has_one_log
    for process in channels + controllers:
        process.send_signal(signal.SIGSTOP)
    reply = fleet.api.post_command("drop", "release-cargo", wait_ms=300)
    require_setup(reply.body.get("state") == "sent", f"expected the state 'sent', got {reply}")
    gateway.stop()
    time.sleep(2.5)
    for process in channels:
        process.send_signal(signal.SIGCONT)
    time.sleep(1)
    require_setup(onboard.supervisor, "the machine has no supervisor").terminate()
    for process in controllers:
        process.kill()
    onboard.stop()
    fleet.generate_keys(has_new_secret=True)
    fleet.read_output("restore", "backup", "--data-directory", gateway.address)
    fleet.start_machines()
    time.sleep(25)
    assert fleet.api.post_command("cut", "cut-fuel-valve").body.get("state") == "executed"
    assert has_one_log or fleet.api.get_command("drop").body.get("state") in ("refused", "lost")


def test_only_host_of_a_changed_fleet_starts_after_the_loss_of_its_disk(start_fleet: CreateFleet) -> None:
    fleet = start_fleet(Topology(onboard_count=1))
    run_change(fleet, "rotate-keys")
    change_in_a_stop(fleet, 3, has_new_secret=True)
    start_flight(fleet)
    fleet.stop_machines()
    fleet.onboard[0].erase_disk()
    start_flight(fleet)
    fleet.api.execute_command("drop", "release-cargo")


def test_each_gateway_has_its_own_ids(physics: RecordingPhysics, start_fleet: CreateFleet) -> None:
    fleet = start_fleet(replace(ONE_HOST, aircraft_count=2, ground_count=2, gateway_count=2))
    for aircraft in (0, 1, 0, 1):
        assert (
            fleet.get_api(aircraft).post_command("drop", "release-cargo", aircraft=aircraft).body["state"] == "executed"
        )
    assert [effect.aircraft for effect in physics.effects] == [0, 1]


def test_documented_rolling_restart_enters_no_safe_state(start_fleet: CreateFleet) -> None:
    fleet = start_fleet(Topology(onboard_count=5, ground_count=3, replica_count=3, has_airframe_host=True))

    def are_processes_healthy() -> bool:
        return all(process["health"] == "healthy" for process in fleet.api.get_aircraft()["processes"])

    time.sleep(3)
    start_time_ms = int(time.time() * 1000)
    for machine in fleet.onboard:
        wait_until(are_processes_healthy, "every process is healthy", 20, 0.2)
        machine.stop()
        machine.start()
    time.sleep(6)
    assert fleet.api.list_events(kind="safe_state_entered", since_ms=start_time_ms) == []
