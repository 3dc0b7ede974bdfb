"""External physics that store every step and effect. They run in their own process, which the load does not delay."""

import json
import multiprocessing
import os
import socket
import struct
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import dataclass, field
from pathlib import Path
from typing import TextIO

from launcher import PHYSICS_ADDRESS
from level_flight import LEVEL_FLIGHT
from physics_server import MAX_DATAGRAM_BYTES, Effect, PhysicsServer
from promise_check.clock import read_host_time_ns
from promise_check.flight import ACTUATOR_OF_ACTION, SECOND_NS, Json

# From <asm-generic/socket.h>; the `socket` module lacks it.
SO_TIMESTAMPNS = 35
TIMESPEC = struct.Struct("ll")
CONTROL_NAMES = ("elevator", "aileron", "throttle")


@dataclass(frozen=True)
class PhysicsRequest:
    time_ns: int
    controls: list[float]


@dataclass
class PhysicsLog:
    """One aircraft's. Each time is the kernel's receive timestamp, on the clock of the clients."""

    requests: list[PhysicsRequest] = field(default_factory=list)
    # With the fields of an `executed` event.
    effects: list[Json] = field(default_factory=list)
    model_start_times_ns: list[int] = field(default_factory=list)


@dataclass
class LogWriter:
    files: list[TextIO]
    arrival_ns: int = 0

    def write_entry(self, aircraft: int, kind: str, value: object) -> None:
        print(json.dumps([self.arrival_ns, kind, value]), file=self.files[aircraft])


class LoggingModel:
    """Holds an aircraft in level flight. Noise and setpoints vary its outputs."""

    def __init__(self, writer: LogWriter, aircraft: int) -> None:
        self.writer, self.aircraft = writer, aircraft
        writer.write_entry(aircraft, "model", None)

    def advance_steps(self, step_count: int, controls: dict[str, float]) -> None:
        self.writer.write_entry(self.aircraft, "controls", [controls[name] for name in CONTROL_NAMES])

    def apply_effect(self, effect: Effect) -> bool:
        execution = {"id": effect.command_id, "frame": effect.executed_frame, "bound_frame": effect.bound_frame}
        self.writer.write_entry(self.aircraft, "effect", execution | {"process": ACTUATOR_OF_ACTION[effect.name]})
        return True

    def get_quantities(self) -> dict[str, float]:
        return LEVEL_FLIGHT


def get_log_path(directory: Path, aircraft: int) -> Path:
    return directory / f"physics-{aircraft}.jsonl"


def read_physics_log(directory: Path, aircraft: int) -> PhysicsLog:
    log = PhysicsLog()
    with get_log_path(directory, aircraft).open() as file:
        for time_ns, kind, value in map(json.loads, file):
            if kind == "controls":
                log.requests.append(PhysicsRequest(time_ns, value))
            elif kind == "effect":
                log.effects.append(value | {"time_ns": time_ns})
            else:
                log.model_start_times_ns.append(time_ns)
    return log


def serve_requests(connection: socket.socket, directory: Path, aircraft_count: int) -> None:
    """Returns when an empty datagram arrives."""
    # Like the fleet's processes, where permitted: without replies, no effect starts.
    with suppress(PermissionError):
        os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
    # The narrowest of several readings, since this process can pause between the two clocks.
    clock_offset_ns = max(read_host_time_ns() - time.time_ns() for _ in range(100))
    with ExitStack() as stack:
        writer = LogWriter([stack.enter_context(get_log_path(directory, n).open("w")) for n in range(aircraft_count)])
        server = PhysicsServer(
            lambda aircraft, _: LoggingModel(writer, aircraft), read_clock_s=lambda: writer.arrival_ns / SECOND_NS
        )
        while (message := connection.recvmsg(MAX_DATAGRAM_BYTES, socket.CMSG_SPACE(TIMESPEC.size)))[0]:
            datagram, ((_, _, timestamp),), _, sender = message
            seconds, nanoseconds = TIMESPEC.unpack(timestamp)
            writer.arrival_ns = seconds * SECOND_NS + nanoseconds + clock_offset_ns
            reply = server.answer_request(json.loads(datagram)) | {"clock_s": read_host_time_ns() / SECOND_NS}
            # A send fails while the airframe's link is down.
            with suppress(OSError):
                connection.sendto(json.dumps(reply).encode(), sender)


@contextmanager
def run_physics(directory: Path, aircraft_count: int) -> Iterator[None]:
    with socket.socket(type=socket.SOCK_DGRAM) as connection:
        connection.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 22)
        connection.bind(PHYSICS_ADDRESS)
        process = multiprocessing.Process(target=serve_requests, args=(connection, directory, aircraft_count))
        process.start()
        try:
            yield
        finally:
            connection.sendto(b"", PHYSICS_ADDRESS)
            process.join()
