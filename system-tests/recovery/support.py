"""Steps that the tests of the recovery share."""

import contextlib
import shutil
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

import pytest

from launcher import FINAL_STATES, Fleet, Json, Topology, require_setup, wait_until

SINGLE_GATEWAY = Topology(onboard_count=1, ground_count=1)


@contextlib.contextmanager
def pause_processes(fleet: Fleet, *names: str) -> Iterator[None]:
    with contextlib.ExitStack() as exit_stack:
        for name in names:
            exit_stack.enter_context(fleet.get_process(name).pause())
        yield


def submit_open_command(fleet: Fleet, command_id: str, action: str) -> None:
    reply = fleet.api.post_command(command_id, action, wait_ms=0, ttl_ms=60_000)
    require_setup(reply.body.get("state") in ("queued", "sent", "bound"), f"expected an open command, got {reply}")


def wait_for_final_command(fleet: Fleet, command_id: str) -> Json:
    def find_final_command() -> Json | None:
        command = fleet.api.get_command(command_id).body
        return command if command.get("state") in FINAL_STATES else None

    with contextlib.suppress(TimeoutError):
        return wait_until(find_final_command, f"{command_id} is final", 20, 0.1)
    pytest.fail(f"{command_id} has no final state after 20 s: {fleet.api.get_command(command_id)}")


def wait_for_id_prefix(fleet: Fleet) -> str:
    return str(wait_until(lambda: fleet.api.send_request("GET", "/v1/gateway").body.get("id_prefix"), "an id_prefix"))


def restart_without_journal(fleet: Fleet) -> None:
    (machine,) = fleet.replicas
    machine.kill()
    shutil.rmtree(machine.get_data_directory("gateway"))
    machine.start()


def store_refusals(fleet: Fleet, command_count: int, action: str, aircraft_count: int = 1, **fields: float) -> None:
    """Spreads `command_count` expired commands over the first `aircraft_count` aircraft. All are refused."""

    def post_expired_command(index: int) -> None:
        aircraft, issued_at_ms = index % aircraft_count, round(time.time() * 1000) - 1000
        options: Json = {"aircraft": aircraft, "wait_ms": 0, "ttl_ms": 1, "issued_at_ms": issued_at_ms, **fields}
        # The rate limit answers with 429.
        wait_until(lambda: fleet.api.post_command(f"{index:064}", action, **options).status == 200, "status 200")

    with ThreadPoolExecutor(16) as executor:
        list(executor.map(post_expired_command, range(command_count)))
    wait_until(
        lambda: not any(fleet.api.list_commands(state=state) for state in ("queued", "unknown")), "all are refused"
    )
