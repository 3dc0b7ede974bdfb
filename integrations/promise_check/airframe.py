"""External physics that record what the actuators did to each airframe, and the clauses about those effects."""

import bisect
import itertools
import json
import socket
import struct
import threading
from collections.abc import Iterable, Iterator
from dataclasses import dataclass

from promise_check.clock import read_host_time_ns
from promise_check.flight import FRAME_NS, SURFACES, Flight, Violation

CONTROL_NAMES = ("elevator", "aileron", "throttle")
SAFE_OUTPUT = (0.0, 0.0, 0.35)
# 5 missed frames, 2 for the airframe to see the output, and 3 for this process to receive its request.
SAFE_OUTPUT_DELAY_NS = 10 * FRAME_NS
MAX_STALL_REQUEST_COUNT = 25
CARGO = "actuator:cargo"
CONSTANT_QUANTITIES = {"load_factor": 1, "mass_kg": 60_000, "running_engine_count": 2} | dict.fromkeys(
    ("climb_rate_m_s", "pitch_deg", "roll_deg", "north_m", "east_m", "roll_rate_deg_s"), 0
)


@dataclass(frozen=True)
class Effect:
    """One request of an airframe process. `time_ns` is when it was received, on the host's monotonic clock."""

    aircraft: int
    time_ns: int
    controls: list[float]
    release_count: int


class PhysicsServer:
    """Holds every aircraft in its initial state. The sensors' noise and the setpoints still vary the outputs."""

    def __init__(self) -> None:
        self.effects: list[Effect] = []
        self.socket = socket.socket(type=socket.SOCK_DGRAM)
        self.socket.bind(("127.0.0.1", 0))
        self.socket.settimeout(0.1)
        self.address = f"127.0.0.1:{self.socket.getsockname()[1]}"
        self.stop_event = threading.Event()
        self.thread = threading.Thread(target=self.serve_requests)

    def __enter__(self) -> "PhysicsServer":
        self.thread.start()
        return self

    def __exit__(self, *_: object) -> None:
        self.stop_event.set()
        self.thread.join()
        self.socket.close()

    def serve_requests(self) -> None:
        while not self.stop_event.is_set():
            try:
                datagram, sender = self.socket.recvfrom(4096)
            except TimeoutError:
                continue
            request = json.loads(datagram)
            if request["step"] > 0:
                controls = [request["controls"][name] for name in CONTROL_NAMES]
                self.effects.append(
                    Effect(request["aircraft"], read_host_time_ns(), controls, request["release_count"])
                )
            reply = {name: request[name] for name in ("version", "session", "step")}
            reply["quantities"] = request["initial"] | CONSTANT_QUANTITIES
            self.socket.sendto(json.dumps(reply).encode(), sender)


def encode_output(values: Iterable[float]) -> bytes:
    """Rounds to the law's 32-bit floats, whose decimal forms can differ between the export and a request."""
    return struct.pack("3f", *values)


def check_controls(flight: Flight, effects: list[Effect]) -> Iterator[Violation]:
    """The airframe sees a subsequence of the applied outputs, and the safe output between them."""
    outputs = [encode_output(event["output"]) for event in flight.applied]
    index = 0
    for effect in effects:
        if (controls := encode_output(effect.controls)) == encode_output(SAFE_OUTPUT):
            continue
        end_index = bisect.bisect_right(flight.applied, effect.time_ns, key=lambda event: event["time_ns"])
        try:
            index = outputs.index(controls, index, end_index)
        except ValueError:
            yield flight.report_violation("P1.controls", f"not applied since {flight.applied_frames[index]}: {effect}")


def is_safe_output_due(flight: Flight, time_ns: int) -> bool:
    """Returns whether `surfaces` has run for `SAFE_OUTPUT_DELAY_NS` without an output."""
    start_ns = time_ns - SAFE_OUTPUT_DELAY_NS
    index = bisect.bisect_right(flight.applied, time_ns, key=lambda event: event["time_ns"])
    if index == 0 or flight.applied[index - 1]["time_ns"] > start_ns:
        return False
    starts_ns = [event["time_ns"] for event in flight.by_name["started"] if event["process"] == SURFACES]
    for fault in flight.faults:
        if fault.target == SURFACES and fault.kind in ("pause", "kill") and fault.start_ns <= time_ns:
            restart_ns = min((ns for ns in starts_ns if ns > fault.start_ns), default=fault.end_ns)
            if (restart_ns if fault.kind == "kill" else fault.end_ns) > start_ns:
                return False
    return True


def check_safe_output(flight: Flight, effects: list[Effect]) -> Iterator[Violation]:
    def is_overdue(effect: Effect) -> bool:
        is_safe = encode_output(effect.controls) == encode_output(SAFE_OUTPUT)
        return not is_safe and is_safe_output_due(flight, effect.time_ns)

    for overdue in (list(group) for key, group in itertools.groupby(effects, is_overdue) if key):
        detail = f"{len(overdue)} requests without an output or the safe output, from {overdue[0]}"
        yield flight.report_violation("P5.safe_output", detail, len(overdue) < MAX_STALL_REQUEST_COUNT)


def check_releases(flight: Flight, effects: list[Effect]) -> Iterator[Violation]:
    """A kill can separate an execution's event from its effect."""
    times_ns = [event["time_ns"] for event in flight.by_name["executed"] if event["process"] == CARGO]
    kills_ns = [fault.start_ns for fault in flight.faults if (fault.target, fault.kind) == (CARGO, "kill")]
    interrupted_count = sum(any(abs(time_ns - kill_ns) < FRAME_NS for time_ns in times_ns) for kill_ns in kills_ns)
    if not len(times_ns) - interrupted_count <= effects[-1].release_count <= len(times_ns):
        detail = f"release_count is {effects[-1].release_count} after {len(times_ns)} executions"
        yield flight.report_violation("P2.effect", detail)


def check_airframe(flight: Flight, all_effects: list[Effect]) -> Iterator[Violation]:
    effects = [effect for effect in all_effects if effect.aircraft == flight.aircraft]
    if not effects or not flight.applied:
        yield flight.report_violation("P1.controls", "the airframe got no output")
        return
    for check in (check_controls, check_safe_output, check_releases):
        yield from check(flight, effects)
