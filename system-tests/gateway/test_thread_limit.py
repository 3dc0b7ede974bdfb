"""A gateway that can't start all of its threads."""

import contextlib
import os
import shutil
from pathlib import Path

from launcher import Fleet, Topology, wait_until
from launcher.processes import run_program

MAX_THREAD_COUNT = 1000
# The limit counts the threads of a user across all namespaces, so each run has its own user.
USER_ID = 1_000_000 + os.getpid()
SWITCH_USER = ["setpriv", f"--reuid={USER_ID}", f"--regid={USER_ID}", "--clear-groups", "--pdeathsig=KILL"]


class UnprivilegedGatewayFleet(Fleet):
    def build_command(self, address: str) -> list[str]:
        return [*(SWITCH_USER if address in self.topology.ground_addresses else []), *super().build_command(address)]


def set_thread_limit(pid: int, thread_count: int) -> None:
    run_program(*SWITCH_USER, "prlimit", "--pid", str(pid), f"--nproc={thread_count}:")


def test_telemetry_is_stored_after_a_start_at_the_limit_of_threads(binary: Path) -> None:
    """Bug 1041. The limit rises by one thread after each failed start."""
    topology = Topology(onboard_count=1, ground_count=1)
    fleet = UnprivilegedGatewayFleet(Path(shutil.copy(binary, "/run")), Path("/run/fleet"), topology)
    with contextlib.ExitStack() as exit_stack:
        exit_stack.enter_context(contextlib.closing(fleet))
        exit_stack.callback(fleet.print_logs)
        run_program("chown", "-R", f"{USER_ID}:{USER_ID}", fleet.root)
        fleet.start_machines()
        fleet.wait_until_healthy()
        [machine] = fleet.replicas
        assert machine.supervisor
        supervisor_pid = machine.supervisor.pid
        first_limit = len(os.listdir(f"/proc/{supervisor_pid}/task")) + 4
        set_thread_limit(supervisor_pid, first_limit)
        machine.get_process("gateway").kill()

        def raise_limit_until_started() -> bool:
            set_thread_limit(supervisor_pid, first_limit + machine.read_log().count("ended (exit status"))
            return fleet.api.send_request("GET", "/v1/aircraft/0", timeout_s=1).body.get("mode") == "flying"

        wait_until(raise_limit_until_started, "the gateway starts", 60, 0.1)
        for pid in supervisor_pid, machine.get_process("gateway").pid:
            set_thread_limit(pid, MAX_THREAD_COUNT)
        fleet.wait_until_healthy()
        start_ms = fleet.api.get_json("/v1/gateway")["time_unix_ms"]

        def has_new_point() -> bool:
            points = fleet.api.send_request("GET", "/v1/aircraft/0/telemetry?duration_ms=5000").body.get("points", [])
            return any(point["time_unix_ms"] > start_ms for point in points)

        wait_until(has_new_point, "a new point is stored", 15, 0.1)
