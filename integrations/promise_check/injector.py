"""Fails the processes of a fleet from outside, with signals and by replacing their data directories."""

import contextlib
import itertools
import os
import random
import shutil
import signal
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from pathlib import Path

from promise_check.client import TTL_MS, Client
from promise_check.clock import read_host_time_ns
from promise_check.flight import (
    ACTUATORS,
    CHANNELS,
    CONTROLLERS,
    END_OF_TIME_NS,
    GATEWAY,
    PROCESSES,
    SENSORS,
    SURFACES,
    Fault,
    Flight,
    Json,
    Violation,
)
from promise_check.formats import is_valid_status

RECOVERY_TIMEOUT_S = 20.0
STALE_DISK_AGE_S = 1.5
DISKS = ("keep", "stale", "empty")


@dataclass(frozen=True)
class Step:
    """Stops `targets` for `stop_s`. Then it continues them or, given a `disk`, kills them; the supervisor restarts.

    `killed` are stopped with them, and killed at once.
    """

    targets: tuple[str, ...]
    stop_s: float
    disk: str | None = None
    killed: tuple[str, ...] = ()


def list_aircraft_steps() -> list[Step]:
    steps = [Step((name,), 0, disk) for name in CHANNELS + CONTROLLERS + ACTUATORS for disk in DISKS]
    steps += [Step((name,), stop_s) for name in CHANNELS + CONTROLLERS + ACTUATORS for stop_s in (0.03, 1.0)]
    steps += [Step((name,), 0.5, "keep") for name in SENSORS]
    for targets in (CONTROLLERS, CHANNELS[:2], CHANNELS, (CHANNELS[2], CONTROLLERS[0])):
        steps += [Step(targets, 5.0), *(Step(targets, 0.3, disk) for disk in DISKS)]
    steps += [Step((name,), 4.0, disk) for name in ACTUATORS for disk in (None, "empty")]
    steps += [Step(targets, 0, disk) for targets in (PROCESSES, CONTROLLERS + ACTUATORS) for disk in DISKS]
    return steps


# The killed `surfaces` leaves a law's output on the airframe. With three computers stopped, its next boot has no clock.
SAFE_OUTPUT_STEPS = [
    Step(targets, 2.0, killed=(SURFACES,))
    for targets in ((*CHANNELS[:2], CONTROLLERS[0]), CHANNELS[1:], CHANNELS, CONTROLLERS, CHANNELS + CONTROLLERS)
]
# Each of these hits the named processes of one host, in every aircraft.
HOST_STEPS = [Step(PROCESSES, 0.03), Step(PROCESSES, 1.0, "empty")]
SHORT_AIRCRAFT_STEPS = [
    Step(CHANNELS[:1], 0.03),
    Step(CHANNELS[1:2], 0, "empty"),
    Step(CONTROLLERS[:1], 0, "stale"),
    Step(CONTROLLERS, 4.0, "empty"),
    Step(CHANNELS[:2], 5.0),
    Step(CHANNELS, 0.3, "empty"),
    Step((SURFACES,), 0, "stale"),
    Step(("actuator:cargo",), 0.3, "empty"),
]
GATEWAY_STEPS = [Step((GATEWAY,), 1.0), *(Step((GATEWAY,), 0.2, disk) for disk in DISKS)]
GATEWAY_AND_AIRCRAFT_STEPS = [
    *(Step((GATEWAY, *targets), 0.2, disk) for targets in (ACTUATORS, CONTROLLERS) for disk in DISKS[1:]),
    Step((GATEWAY, *PROCESSES), 0.2, "keep"),
]


class RecoveryTimeoutError(Exception):
    pass


def read_process_status(pid: int) -> tuple[str, int] | None:
    """Returns the state letter and the parent's pid."""
    try:
        state, parent_pid = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[:2]
    except OSError:
        return None
    return state, int(parent_pid)


def list_children(supervisor_pid: int) -> dict[tuple[int, str], int]:
    """Returns the pids by aircraft and name, from the command lines: `gerrow node AIRCRAFT NAME`."""
    children = {}
    for pid in (int(name) for name in os.listdir("/proc") if name.isdigit()):
        if (status := read_process_status(pid)) and status[1] == supervisor_pid:
            with contextlib.suppress(OSError, ValueError):
                _, _, aircraft, name, _ = Path(f"/proc/{pid}/cmdline").read_text().split("\0")
                children[int(aircraft), name] = pid
    return children


def wait_until(is_done: Callable[[], bool], description: str, interval_s: float = 0.05) -> None:
    deadline = time.monotonic() + RECOVERY_TIMEOUT_S
    while not is_done():
        if time.monotonic() > deadline:
            raise RecoveryTimeoutError(f"expected within {RECOVERY_TIMEOUT_S} s: {description}")
        time.sleep(interval_s)


class Injector:
    def __init__(self, directories: dict[int, Path], client: Client, aircraft_count: int) -> None:
        """`directories` holds the data directory of each supervisor by its pid. The last one runs the gateway."""
        self.directories = directories
        self.client = client
        self.aircraft_count = aircraft_count
        self.step_indexes = itertools.count()
        self.faults: list[Fault] = []
        self.violations: list[Violation] = []

    def get_status(self, aircraft: int) -> Json:
        status, reply = self.client.send_request("GET", "/v1/aircraft")
        if status != 200:
            return {}
        if not is_valid_status(entry := reply["aircraft"][aircraft]) or entry["number"] != aircraft:
            self.violations.append(Violation("format.status", aircraft, f"invalid entry in /v1/aircraft: {entry}"))
        return dict(entry)

    def find_pids(self, aircraft: int, names: tuple[str, ...]) -> list[int]:
        """Waits until each pid is a live child of this check's supervisors, so that no other process gets a signal."""
        pids: dict[str, int] = {}

        def update_pids() -> bool:
            if GATEWAY in names:
                pids[GATEWAY] = list_children(list(self.directories)[-1]).get((0, GATEWAY), 0)
            pids.update({entry["name"]: entry["pid"] for entry in self.get_status(aircraft).get("processes", [])})
            statuses = [read_process_status(pids.get(name) or 0) for name in names]
            return all(status and status[0] != "Z" and status[1] in self.directories for status in statuses)

        wait_until(update_pids, f"a live pid for each of {names}")
        return [pids[name] for name in names]

    def get_data_directory(self, aircraft: int, name: str, pid: int) -> Path:
        _, supervisor_pid = read_process_status(pid) or ("", 0)
        path = "gateway-0" if name == GATEWAY else f"aircraft-{aircraft}/{name.replace(':', '-')}"
        return self.directories[supervisor_pid] / "data" / path

    def stop_processes(self, pids: list[int]) -> None:
        for pid in pids:
            os.kill(pid, signal.SIGSTOP)
        wait_until(lambda: all((read_process_status(pid) or "?")[0] == "T" for pid in pids), "stop", 0.001)

    def replace_disk(self, aircraft: int, name: str, pid: int) -> None:
        """Deletes the data directory, and restores the stale copy if there is one."""
        if (path := self.get_data_directory(aircraft, name, pid)).exists():
            shutil.rmtree(path)
        if path.with_suffix(".stale").exists():
            path.with_suffix(".stale").rename(path)

    def record_faults(self, aircraft: int, step: Step, start_ns: int) -> None:
        kind, end_ns = "kill" if step.disk else "pause", read_host_time_ns()
        for name in step.targets:
            numbers = range(self.aircraft_count) if name == GATEWAY else [aircraft]
            self.faults += [Fault(number, name, kind, step.disk, start_ns, end_ns) for number in numbers]

    def record_shutdown(self) -> None:
        """Several hosts stop one after another, so the last frames of their record have no majority."""
        for aircraft, name in itertools.product(range(self.aircraft_count), PROCESSES):
            self.faults.append(Fault(aircraft, name, "shutdown", None, read_host_time_ns(), END_OF_TIME_NS))

    def copy_disks(self, aircraft: int, names: tuple[str, ...], pids: list[int]) -> None:
        """The processes are stopped meanwhile, so that each copy is a state that its disk really had."""
        start_ns = read_host_time_ns()
        self.stop_processes(pids)
        for name, pid in zip(names, pids, strict=True):
            if (path := self.get_data_directory(aircraft, name, pid)).exists():
                shutil.copytree(path, path.with_suffix(".stale"))
        for pid in pids:
            os.kill(pid, signal.SIGCONT)
        self.record_faults(aircraft, Step(names, 0), start_ns)

    def inject_fault(self, aircraft: int, step: Step, pids: list[int]) -> None:
        killed_pids = self.find_pids(aircraft, step.killed) if step.killed else []
        start_ns = read_host_time_ns()
        if step.stop_s or step.disk != "keep":
            self.stop_processes(killed_pids + pids)
        for pid in killed_pids:
            os.kill(pid, signal.SIGKILL)
        self.record_faults(aircraft, Step(step.killed, 0, "keep"), start_ns)
        time.sleep(step.stop_s)
        if step.disk in ("stale", "empty"):
            for name, pid in zip(step.targets, pids, strict=True):
                self.replace_disk(aircraft, name, pid)
        for pid in pids:
            os.kill(pid, signal.SIGKILL if step.disk else signal.SIGCONT)
        self.record_faults(aircraft, step, start_ns)

    def inject_host_fault(self, supervisor_pid: int, step: Step) -> None:
        children = list_children(supervisor_pid)
        targets = {key: pid for key, pid in children.items() if key[1] in step.targets}
        if not targets:
            raise ValueError(f"the supervisor {supervisor_pid} has none of {step.targets}")
        start_ns = read_host_time_ns()
        self.stop_processes(list(targets.values()))
        time.sleep(step.stop_s)
        for (aircraft, name), pid in targets.items():
            if step.disk == "empty":
                self.replace_disk(aircraft, name, pid)
            os.kill(pid, signal.SIGKILL if step.disk else signal.SIGCONT)
        for aircraft, name in targets:
            self.record_faults(aircraft, Step((name,), step.stop_s, step.disk), start_ns)

    def run_host_steps(self, steps: list[Step]) -> None:
        """Applies each step to each host but the gateway's, one at a time."""
        for step, supervisor_pid in itertools.product(steps, list(self.directories)[:-1]):
            self.inject_host_fault(supervisor_pid, step)
            time.sleep(2.5)
            for aircraft in range(self.aircraft_count):
                with self.report_timeout(aircraft, step):
                    self.wait_for_recovery(aircraft)

    def wait_for_recovery(self, aircraft: int) -> None:
        def is_healthy() -> bool:
            status = self.get_status(aircraft)
            return status.get("mode") == "flying" and all(entry["health"] == "healthy" for entry in status["processes"])

        self.find_pids(aircraft, PROCESSES)
        wait_until(is_healthy, "the aircraft flies with every process healthy")

    def get_airspeed_setpoint(self, aircraft: int) -> float | None:
        setpoints = self.client.send_request("GET", f"/v1/aircraft/{aircraft}")[1].get("setpoints")
        return float(setpoints["airspeed_m_s"]) if setpoints else None

    def is_setpoint_lost(self, aircraft: int, step: Step, submitted_ns: int) -> bool:
        """Returns whether the gateway lost its disk too, while `step` erased every copy on the aircraft."""
        later_faults = [fault for fault in self.faults if fault.end_ns > submitted_ns]
        has_gateway_lost_disk = Flight(aircraft, [], later_faults, True).has_lost_disks([GATEWAY], 0, END_OF_TIME_NS)
        return (
            has_gateway_lost_disk and step.disk in DISKS[1:] and {*CHANNELS, *CONTROLLERS, SURFACES} <= {*step.targets}
        )

    def run_step(self, aircraft: int, step: Step) -> None:
        """Sets an airspeed just before the fault, after any stale copy, and expects the same one afterwards."""
        pids = self.find_pids(aircraft, step.targets)
        if step.disk == "stale":
            self.copy_disks(aircraft, step.targets, pids)
            time.sleep(STALE_DISK_AGE_S)
        index = next(self.step_indexes)
        airspeed_m_s = 145 + index / 16
        body = {"id": f"airspeed-{index}", "action": "set-airspeed", "value": airspeed_m_s, "ttl_ms": TTL_MS}
        exchange = self.client.submit_command(aircraft, body, wait_ms=3 * TTL_MS)
        self.inject_fault(aircraft, step, pids)
        time.sleep(1.5)
        self.wait_for_recovery(aircraft)
        if exchange.reply.get("state") == "executed" and not self.is_setpoint_lost(aircraft, step, exchange.start_ns):
            description = f"the acknowledged airspeed of {body['id']} is the setpoint"
            wait_until(lambda: self.get_airspeed_setpoint(aircraft) == airspeed_m_s, description)

    @contextlib.contextmanager
    def report_timeout(self, aircraft: int, step: Step) -> Iterator[None]:
        try:
            yield
        except RecoveryTimeoutError as error:
            detail = f"after {step}: {error}; status: {self.get_status(aircraft)}"
            self.violations.append(Violation("liveness.recovery", aircraft, detail))

    def run_steps(self, aircraft: int, steps: list[Step]) -> None:
        for step in steps:
            with self.report_timeout(aircraft, step):
                self.run_step(aircraft, step)


def deal_steps(steps: list[Step], aircraft_count: int, seed: int) -> list[list[Step]]:
    shuffled = random.Random(seed).sample(steps, len(steps))
    return [shuffled[aircraft::aircraft_count] for aircraft in range(aircraft_count)]
