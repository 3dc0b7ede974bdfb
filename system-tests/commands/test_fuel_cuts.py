"""A fuel cut's wait behind dead actuators is bounded, and no single fault drops it."""

import contextlib
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

import pytest

from launcher import Api, CreateFleet, Fleet, Topology, require_setup, wait_until
from launcher.network import delay_packets

TOPOLOGY = Topology(onboard_count=6, ground_count=3, replica_count=3, lane_count=3, is_routed=True)
MAX_WAIT_S = 2.2
CUT = "cut-fuel-valve"
ACTUATORS = {"release-cargo": "actuator:cargo", "set-heading": "actuator:surfaces", "restart-engine": "actuator:engine"}


@contextlib.contextmanager
def delay_ground_link(fleet: Fleet, round_trip_s: float) -> Iterator[None]:
    with delay_packets(fleet.replicas, fleet.onboard, round_trip_s / 2):
        time.sleep(3 * round_trip_s)
        fleet.wait_until_healthy()
        yield


@contextlib.contextmanager
def pause_actuators(fleet: Fleet, actions: list[str]) -> Iterator[None]:
    """Unlike a killed process, a paused one is not restarted. All three lanes have the surfaces' name."""
    names = [ACTUATORS[action] for action in actions]
    with contextlib.ExitStack() as exit_stack:
        for machine in fleet.onboard:
            for (_, name), process in machine.list_processes().items():
                if name.startswith(tuple(names)):
                    exit_stack.enter_context(process.pause())
        yield


def submit_actions(api: Api, *actions: str) -> None:
    """Each command's ID is its action."""
    for action in actions:
        fields = {"value": 100} if action == "set-heading" else {}
        reply = api.post_command(action, action, wait_ms=0, ttl_ms=60_000, **fields)
        require_setup(reply.status == 200, f"{action} was not accepted: {reply}")


def wait_for_states(api: Api, *command_ids: str) -> list[str | None]:
    return [api.get_command(command_id, wait_ms=15_000).body.get("state") for command_id in command_ids]


@pytest.mark.parametrize("round_trip_s", [0, 1.2])
@pytest.mark.parametrize("healthy_action", list(ACTUATORS))
def test_cut_passes_two_dead_actuators(start_fleet: CreateFleet, healthy_action: str, round_trip_s: float) -> None:
    fleet = start_fleet(TOPOLOGY)
    dead_actions = [action for action in ACTUATORS if action != healthy_action]
    with delay_ground_link(fleet, round_trip_s), pause_actuators(fleet, dead_actions):
        api = fleet.get_leader().api
        submit_actions(api, *ACTUATORS)
        start_s = time.monotonic()
        submit_actions(api, CUT)
        assert wait_for_states(api, CUT) == ["executed"]
        wait_s = time.monotonic() - start_s - round_trip_s
        print(f"{wait_s=:.2f}")
        assert wait_s <= MAX_WAIT_S
        assert wait_for_states(api, healthy_action) == ["executed"]


@pytest.mark.parametrize("failure_delay_s", [0, 1])
def test_failover_adds_only_its_own_duration(start_fleet: CreateFleet, failure_delay_s: float) -> None:
    fleet = start_fleet(TOPOLOGY)
    leader = fleet.get_leader()
    with pause_actuators(fleet, ["set-heading", "release-cargo"]):
        submit_actions(leader.api, "set-heading", "release-cargo", "restart-engine")
        start_s = time.monotonic()
        submit_actions(leader.api, CUT)
        time.sleep(failure_delay_s)
        failure_s = time.monotonic()
        leader.kill()
        api = fleet.get_leader().api
        wait_until(lambda: api.send_request("GET", "/v1/aircraft/0").body.get("accepts_commands"), "the takeover")
        failover_s = time.monotonic() - failure_s
        assert wait_for_states(api, CUT) == ["executed"]
        wait_s = time.monotonic() - start_s
        print(f"{wait_s=:.2f} {failover_s=:.2f}")
        assert wait_s <= MAX_WAIT_S + failover_s
        assert wait_for_states(api, "restart-engine") == ["executed"]


@pytest.mark.parametrize("actions", [[CUT, "set-heading"], ["release-cargo", "set-heading", CUT]], ids=",".join)
def test_outage_of_the_airframe_machine_costs_no_command(start_fleet: CreateFleet, actions: list[str]) -> None:
    fleet = start_fleet(TOPOLOGY)
    machine = fleet.onboard[-1]
    names = {name for _, name in machine.list_processes()}
    require_setup(len(names) == 2 and "airframe" in names, f"expected only a lane and the airframe, got {names}")
    with machine.pause():
        time.sleep(0.2)
        submit_actions(fleet.api, *actions)
        time.sleep(3)
    assert wait_for_states(fleet.api, *actions) == ["executed"] * len(actions)


@pytest.mark.parametrize("down_before_s", [0, 4])
def test_cut_outlasts_an_outage_of_its_actuator(start_fleet: CreateFleet, down_before_s: float) -> None:
    fleet = start_fleet(TOPOLOGY)
    with fleet.get_machine("actuator:fuel").keep_process_down("actuator:fuel"):
        time.sleep(down_before_s)
        submit_actions(fleet.api, CUT, "set-heading")
        time.sleep(3)
    assert wait_for_states(fleet.api, CUT, "set-heading") == ["executed"] * 2


@pytest.mark.parametrize(("action", "actuator"), [(CUT, "actuator:fuel"), ("release-cargo", "actuator:cargo")])
def test_restart_of_an_actuator_on_a_long_link_costs_no_round_trip(
    start_fleet: CreateFleet, action: str, actuator: str
) -> None:
    fleet, round_trip_s = start_fleet(TOPOLOGY), 1.2
    process = fleet.get_process(actuator)
    with delay_ground_link(fleet, round_trip_s):
        start_s = time.monotonic()
        submit_actions(fleet.api, action, "set-heading")
        time.sleep(round_trip_s / 2 - 0.2)
        process.kill()
        assert wait_for_states(fleet.api, action, "set-heading") == ["executed"] * 2
        assert time.monotonic() - start_s < 2 * round_trip_s


def test_full_queues_execute_with_few_signatures(start_fleet: CreateFleet) -> None:
    """Renewing whole queues overloads a gateway of many aircraft. The count of signatures shows that on any machine."""
    fleet, command_count = start_fleet(Topology()), 60
    with ThreadPoolExecutor(command_count) as executor:
        with fleet.get_process("actuator:cargo").pause():
            futures = [executor.submit(fleet.api.post_command, str(n), "release-cargo") for n in range(command_count)]
            time.sleep(3)
        assert [future.result().body.get("state") for future in futures] == ["executed"] * command_count
    fleet.stop_machines()
    signature_count = fleet.read_output("export", *fleet.topology.addresses).count('"expiry"')
    print(f"{signature_count=}")
    assert command_count <= signature_count <= 5 * command_count
