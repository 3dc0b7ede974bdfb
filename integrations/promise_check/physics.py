"""External physics that store every request. They run in their own process, so that the load does not delay them."""

import json
import math
import multiprocessing
import os
import socket
import struct
import time
from collections import defaultdict
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from promise_check.clock import read_host_time_ns
from promise_check.flight import SECOND_NS

# From <asm-generic/socket.h>; the `socket` module lacks it.
SO_TIMESTAMPNS = 35
TIMESPEC = struct.Struct("ll")
CONTROL_NAMES = ("elevator", "aileron", "throttle")
CONSTANT_QUANTITIES = {"load_factor": 1, "mass_kg": 60_000, "running_engine_count": 2} | dict.fromkeys(
    ("climb_rate_m_s", "pitch_deg", "roll_deg", "north_m", "east_m", "roll_rate_deg_s"), 0
)


@dataclass(frozen=True)
class PhysicsRequest:
    """`time_ns` is the kernel's receive timestamp, on the clock of the flight record."""

    time_ns: int
    controls: list[float]
    session: int
    effect_count: int
    release_count: int
    is_fuel_cut: bool
    effect_deadline_s: float | None = None

    def get_effect_state(self) -> tuple[int, int, int, bool]:
        return self.session, self.effect_count, self.release_count, self.is_fuel_cut


@dataclass
class Model:
    """One aircraft's step and effects, without what arrived after its deadline."""

    session: int | None = None
    step: int = 0
    last_effect: int = 0
    failed_effect: int | None = None
    # Counts the effects that occurred. A request's `effect_count` also numbers the failed ones.
    effect_count: int = 0
    release_count: int = 0
    is_fuel_cut: bool = False

    def apply_request(self, request: dict[str, Any], arrival_s: float) -> bool:
        """Returns False if the request gets only a reply: it is late, or its `step` is not above the model's."""
        number, effect_deadline_s = request["effect_count"], request.get("effect_deadline_s")
        if request["session"] != self.session:
            self.session, self.step, self.failed_effect = request["session"], 0, None
            self.last_effect = number - (effect_deadline_s is not None)
        if arrival_s >= request.get("deadline_s", math.inf) or request["step"] <= self.step:
            return False
        if number != self.last_effect:
            is_late = effect_deadline_s is not None and arrival_s >= effect_deadline_s
            self.effect_count += number - self.last_effect - is_late
            if is_late or number == self.failed_effect:
                self.failed_effect = number if is_late else None
        self.step, self.last_effect = request["step"], number
        if effect_deadline_s is None or number != self.failed_effect:
            self.release_count, self.is_fuel_cut = request["release_count"], request["is_fuel_cut"]
        return True


def get_request_path(directory: Path, aircraft: int) -> Path:
    return directory / f"physics-{aircraft}.jsonl"


def read_requests(directory: Path, aircraft: int) -> list[PhysicsRequest]:
    with get_request_path(directory, aircraft).open() as file:
        return [PhysicsRequest(*json.loads(line)) for line in file]


def serve_requests(server: socket.socket, directory: Path, aircraft_count: int) -> None:
    """Holds every aircraft in its initial state until an empty datagram arrives. Noise and setpoints vary outputs."""
    # Like the fleet's processes, where permitted: without replies, no effect starts.
    with suppress(PermissionError):
        os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
    # The narrowest of several readings, since this process can pause between the two clocks.
    clock_offset_ns = max(read_host_time_ns() - time.time_ns() for _ in range(100))
    models: defaultdict[int, Model] = defaultdict(Model)
    with ExitStack() as stack:
        files = [stack.enter_context(get_request_path(directory, n).open("w")) for n in range(aircraft_count)]
        while (message := server.recvmsg(4096, socket.CMSG_SPACE(TIMESPEC.size)))[0]:
            datagram, ((_, _, timestamp),), _, sender = message
            request = json.loads(datagram)
            seconds, nanoseconds = TIMESPEC.unpack(timestamp)
            time_ns = seconds * SECOND_NS + nanoseconds + clock_offset_ns
            model = models[request["aircraft"]]
            is_applied = model.apply_request(request, time_ns / SECOND_NS)
            reply = {name: request[name] for name in ("version", "session")} | {
                "step": model.step,
                "failed_effect": model.failed_effect,
                "clock_s": read_host_time_ns() / SECOND_NS,
                "quantities": request["initial"] | CONSTANT_QUANTITIES,
            }
            server.sendto(json.dumps(reply).encode(), sender)
            if is_applied:
                controls = [request["controls"][name] for name in CONTROL_NAMES]
                row = [time_ns, controls, model.session, model.effect_count, model.release_count, model.is_fuel_cut]
                print(json.dumps([*row, request.get("effect_deadline_s")]), file=files[request["aircraft"]])


@contextmanager
def run_physics(directory: Path, aircraft_count: int) -> Iterator[str]:
    """Yields the server's address."""
    with socket.socket(type=socket.SOCK_DGRAM) as server:
        server.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)
        server.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 22)
        server.bind(("127.0.0.1", 0))
        process = multiprocessing.Process(target=serve_requests, args=(server, directory, aircraft_count))
        process.start()
        try:
            yield "{}:{}".format(*server.getsockname())
        finally:
            server.sendto(b"", server.getsockname())
            process.join()
