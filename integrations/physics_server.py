"""The server's side of physics protocol 2 (docs/reference/physics-protocol.md): device memory, deadlines and steps.

A server supplies a `Model`, and passes each datagram to `PhysicsServer.answer_datagram`.
"""

import json
import math
import secrets
import time
from collections import defaultdict
from collections.abc import Callable, Mapping
from dataclasses import dataclass, field
from typing import Any, Protocol

Json = dict[str, Any]

PROTOCOL_VERSION = 2
MAX_DATAGRAM_BYTES = 65_535
FRAME_S = 0.02
MAX_OUTCOME_COUNT = 64
# One minute. A request that is further ahead would block the other aircraft, so the rest is skipped.
MAX_STEP_COUNT = 3000


def read_clock_s() -> float:
    return time.clock_gettime(time.CLOCK_BOOTTIME)


@dataclass(frozen=True)
class Effect:
    name: str
    arguments: Json
    command_id: str
    sequence: int
    bound_frame: int
    executed_frame: int


class Model(Protocol):
    """One aircraft's physics."""

    def advance_steps(self, step_count: int, controls: dict[str, float]) -> None:
        """Holds `controls` for `step_count` steps of FRAME_S."""

    def apply_effect(self, effect: Effect) -> bool:
        """Returns whether the effect has occurred. No command causes a second call."""

    def get_quantities(self) -> Mapping[str, float | None]:
        """Returns the true value of each sensor field by name, or None for one that can't be measured."""


@dataclass
class Device:
    """The memory of one actuator's device."""

    # No command up to this sequence number starts any more.
    settled_through: int = 0
    invalidated: set[int] = field(default_factory=set)
    # The last MAX_OUTCOME_COUNT commands that started, by sequence number.
    outcomes: dict[int, Json] = field(default_factory=dict)
    evicted_through: int = 0
    # A sequence number and a digest.
    high_water_mark: tuple[int, str] = (0, "")
    is_mark_proven: bool = False

    def get_status(self, sequence: int) -> Json:
        if sequence in self.outcomes:
            return self.outcomes[sequence]
        if sequence <= self.evicted_through:
            return {"status": "evicted"}
        is_invalidated = sequence <= self.settled_through or sequence in self.invalidated
        return {"status": "invalidated" if is_invalidated else "executable"}

    def store_outcome(self, effect: Effect, digest: str, has_occurred: bool) -> None:
        frames = {"bound_frame": effect.bound_frame, "executed_frame": effect.executed_frame}
        self.outcomes[effect.sequence] = {"status": "applied" if has_occurred else "failed", **frames}
        if len(self.outcomes) > MAX_OUTCOME_COUNT:
            self.evicted_through = min(self.outcomes)
            del self.outcomes[self.evicted_through]
        self.high_water_mark = max(self.high_water_mark, (effect.sequence, digest))
        self.settle_through(effect.sequence)

    def invalidate_command(self, sequence: int) -> None:
        self.invalidated.add(sequence)
        if len(self.invalidated) > MAX_OUTCOME_COUNT:
            self.settle_through(min(self.invalidated))

    def settle_through(self, sequence: int) -> None:
        self.settled_through = sequence
        self.invalidated = {other for other in self.invalidated if other > sequence}


@dataclass
class Aircraft:
    """A model and its devices, which are lost together."""

    session: int
    memory_id: str = field(default_factory=lambda: secrets.token_hex(8))
    # None until a request seeds it.
    model: Model | None = None
    step: int = 0
    effects: list[Json] = field(default_factory=list)
    devices: defaultdict[str, Device] = field(default_factory=lambda: defaultdict(Device))

    def handle_command(self, model: Model, command: Json, now_s: float) -> Json:
        device, sequence, operation = self.devices[command["device"]], int(command["sequence"]), command["operation"]
        is_executable = device.get_status(sequence)["status"] == "executable"
        if operation == "execute" and is_executable and now_s < command["deadline_s"]:
            remaining_frames = int((command["deadline_s"] - now_s) / FRAME_S)
            frames = command["bound_frame"], max(command["bound_frame"], command["last_frame"] - remaining_frames)
            effect = Effect(command["effect"], command["arguments"], command["command_id"], sequence, *frames)
            device.store_outcome(effect, str(command["digest"]), has_occurred := model.apply_effect(effect))
            if has_occurred:
                self.count_effect(effect)
        elif operation == "invalidate" and is_executable:
            device.invalidate_command(sequence)
        elif operation == "raise_mark" and now_s < command["deadline_s"]:
            mark = int(command["mark"]["sequence"]), str(command["mark"]["digest"])
            if mark >= device.high_water_mark:
                device.high_water_mark = mark
                device.is_mark_proven |= bool(command["is_proof"])
        mark_sequence, digest = device.high_water_mark
        return device.get_status(sequence) | {
            "mark": {"sequence": mark_sequence, "digest": digest} if digest else None,
            "is_mark_proven": device.is_mark_proven,
        }

    def count_effect(self, effect: Effect) -> None:
        def select_choices(arguments: Json) -> Json:
            return {name: value for name, value in arguments.items() if isinstance(value, str | bool)}

        identity = {"name": effect.name, "arguments": effect.arguments}
        key = effect.name, select_choices(effect.arguments)
        earlier = [total for total in self.effects if (total["name"], select_choices(total["arguments"])) == key]
        count = sum(total["count"] for total in earlier) + 1
        others = [total for total in self.effects if total not in earlier]
        self.effects = [*others, identity | {"count": count, "last_sequence": effect.sequence}]


@dataclass
class PhysicsServer:
    # Takes the aircraft's number, and the request's `seed`.
    create_model: Callable[[int, Json], Model]
    # The minimum and the maximum of each control that the models have. With None, a law may have any.
    control_ranges: Mapping[str, tuple[float, float]] | None = None
    max_aircraft_count: int = 4000
    read_clock_s: Callable[[], float] = read_clock_s
    fleet: dict[int, Aircraft] = field(default_factory=dict)

    def answer_datagram(self, datagram: bytes) -> bytes:
        """Raises ValueError, with the cause, if the datagram is not a valid request."""
        try:
            return json.dumps(self.answer_request(json.loads(datagram))).encode()
        except (KeyError, TypeError, OverflowError, RecursionError) as error:
            raise ValueError(f"missing or invalid field: {error}") from error

    def answer_request(self, request: Json) -> Json:
        reply: Json = {"version": PROTOCOL_VERSION, "control_ranges": self.control_ranges}
        if request["version"] != PROTOCOL_VERSION:
            return reply
        aircraft = self.get_or_create_aircraft(int(request["aircraft"]), int(request["session"]))
        # A request for another memory has its deadlines on another clock, and its seed may be stale.
        if request["memory_id"] == aircraft.memory_id:
            reply = {"version": PROTOCOL_VERSION} | self.apply_request(aircraft, request)
        if aircraft.model is not None:
            quantities = dict(aircraft.model.get_quantities())
            reply["model"] = {"step": aircraft.step, "quantities": quantities, "effects": aircraft.effects}
        reply |= {key: request[key] for key in ("aircraft", "request_number")}
        return reply | {"memory_id": aircraft.memory_id, "clock_s": self.read_clock_s()}

    def get_or_create_aircraft(self, number: int, session: int) -> Aircraft:
        if number not in self.fleet and len(self.fleet) >= self.max_aircraft_count:
            raise ValueError(f"more than {self.max_aircraft_count} aircraft")
        if number not in self.fleet or self.fleet[number].session != session:
            self.fleet[number] = Aircraft(session)
        return self.fleet[number]

    def apply_request(self, aircraft: Aircraft, request: Json) -> Json:
        if aircraft.model is None and "seed" in request:
            aircraft.effects = list(request["seed"]["effects"])
            aircraft.model = self.create_model(request["aircraft"], request["seed"])
        if aircraft.model is None:
            return {}
        if "command" in request:
            return {"command": aircraft.handle_command(aircraft.model, request["command"], self.read_clock_s())}
        advance = request.get("advance")
        if advance and advance["step"] > aircraft.step and self.read_clock_s() < advance.get("deadline_s", math.inf):
            aircraft.model.advance_steps(min(advance["step"] - aircraft.step, MAX_STEP_COUNT), advance["controls"])
            aircraft.step = advance["step"]
        return {}
