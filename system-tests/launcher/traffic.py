"""Commands in the background of a test."""

import contextlib
import threading
import uuid
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

from .api import FINAL_STATES, Json
from .fleet import Fleet
from .processes import wait_until

ACTIONS: list[tuple[str, Json]] = [("release-cargo", {}), ("set-heading", {"value": 90}), ("restart-engine", {})]


def follow_command(fleet: Fleet, command_id: str, aircraft: int, action_index: int) -> Json:
    """Submits the command to one replica after another until it has a final state."""
    action, fields = ACTIONS[action_index % len(ACTIONS)]

    def post_command() -> Json | None:
        options = fields | {"aircraft": aircraft, "ttl_ms": 60_000, "wait_ms": 2000}
        replies = (machine.api.post_command(command_id, action, **options).body for machine in fleet.replicas)
        return next((body for body in replies if body.get("state") in FINAL_STATES), None)

    return wait_until(post_command, f"{action} {command_id} of aircraft {aircraft} has a final state", 70)


@contextlib.contextmanager
def send_steady_commands(fleet: Fleet, aircraft_numbers: list[int]) -> Iterator[None]:
    """Sends each aircraft one command after another. Then asserts that each has executed, and keeps its outcome."""
    stop_event = threading.Event()

    def send_commands(aircraft: int) -> None:
        commands: list[Json] = []
        is_last_round = had_several_gateways = False
        while not is_last_round:
            is_last_round = stop_event.wait(0.1)
            had_several_gateways |= fleet.topology.gateway_count > 1
            commands += [follow_command(fleet, uuid.uuid4().hex, aircraft, index) for index in range(len(ACTIONS))]
        assert [command for command in commands if command["state"] != "executed"] == []
        for index, command in enumerate(commands):
            retried = follow_command(fleet, command["id"], aircraft, index)
            if had_several_gateways:
                # After a transfer, another gateway's journal has other event IDs.
                retried["event_id"] = command["event_id"]
            assert retried == command, (retried, command)

    with ThreadPoolExecutor(len(aircraft_numbers)) as executor:
        results = executor.map(send_commands, aircraft_numbers)
        try:
            yield
        finally:
            stop_event.set()
        list(results)
