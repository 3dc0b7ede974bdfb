"""The physics of every test on real processes: level flight, with a hold and a valve.

It also speaks protocol 1, because the tests of upgrades run earlier releases.
"""

import math
from collections.abc import Callable
from dataclasses import dataclass, field

from physics_server import Effect, Json, PhysicsServer, read_clock_s

LEVEL_FLIGHT = {
    "altitude_m": 3000.0,
    "heading_deg": 90.0,
    "airspeed_m_s": 150.0,
    "climb_rate_m_s": 0.0,
    "pitch_deg": 2.9,
    "roll_deg": 0.0,
    "north_m": 0.0,
    "east_m": 0.0,
    "roll_rate_deg_s": 0.0,
    "load_factor": 1.0,
    "mass_kg": 60000.0,
    "running_engine_count": 2.0,
}


@dataclass
class LevelFlight:
    # Takes the action of each effect.
    on_effect: Callable[[str], None]
    step: int = 0
    controls: dict[str, float] = field(default_factory=dict)
    effect_count: int = 0
    release_count: int = 0
    is_fuel_cut: bool = False

    def advance_steps(self, step_count: int, controls: dict[str, float]) -> None:
        self.step, self.controls = self.step + step_count, controls

    def apply_effect(self, effect: Effect) -> bool:
        self.count_effects(effect.name, 1)
        self.on_effect(effect.name)
        return True

    def get_quantities(self) -> dict[str, float]:
        return LEVEL_FLIGHT

    def count_effects(self, action: str, count: int) -> None:
        self.effect_count += count
        if action == "release-cargo":
            self.release_count += count
        else:
            self.is_fuel_cut = action == "cut-fuel-valve"

    def get_levels(self) -> Json:
        return {"effect_count": self.effect_count, "release_count": self.release_count, "is_fuel_cut": self.is_fuel_cut}


class LevelFlightServer:
    def __init__(self, on_effect: Callable[[int, str], None]) -> None:
        """`on_effect` takes the aircraft and the action of each effect."""
        self.on_effect = on_effect
        self.server = PhysicsServer(self.create_model)
        self.models: dict[int, LevelFlight] = {}
        # By aircraft: the `session` and the `failed_effect` of protocol 1.
        self.version_1_replies: dict[int, Json] = {}

    def create_model(self, aircraft: int, seed: Json) -> LevelFlight:
        model = LevelFlight(lambda action: self.on_effect(aircraft, action))
        for total in seed["effects"]:
            model.count_effects(total["name"], total["count"])
        self.models[aircraft] = model
        return model

    def discard_models(self) -> None:
        """Like a restart of the server. The next models therefore show what the airframes have stored."""
        self.server, self.models, self.version_1_replies = PhysicsServer(self.create_model), {}, {}

    def answer_request(self, request: Json) -> Json:
        # Session 0 is that of the probe for the server's version.
        is_version_1 = request["version"] == 1 and request["session"] != 0
        return self.answer_version_1(request) if is_version_1 else self.server.answer_request(request)

    def describe_step(self, request: Json) -> Json | None:
        """Returns the step and the controls of an answered request that has them, with its model's levels."""
        advance, model = request.get("advance", request), self.models.get(request["aircraft"])
        if model is None or "controls" not in advance or request["session"] == 0:
            return None
        return {**advance, "aircraft": request["aircraft"], "session": request["session"], **model.get_levels()}

    def answer_version_1(self, request: Json) -> Json:
        aircraft, now_s = request["aircraft"], read_clock_s()
        if self.version_1_replies.get(aircraft, {}).get("session") != request["session"]:
            self.version_1_replies[aircraft] = {"version": 1, "session": request["session"], "failed_effect": None}
            self.create_model(aircraft, {"effects": []})
        model, reply = self.models[aircraft], self.version_1_replies[aircraft]
        if request["step"] > model.step and now_s < request.get("deadline_s", math.inf):
            model.advance_steps(request["step"] - model.step, request["controls"])
            is_new, is_pending = request["effect_count"] != model.effect_count, "effect_deadline_s" in request
            if is_new:
                is_late, model.effect_count = (
                    now_s >= request.get("effect_deadline_s", math.inf),
                    request["effect_count"],
                )
                reply["failed_effect"] = model.effect_count if is_late else None
            if not is_pending or reply["failed_effect"] is None:
                actions = ["release-cargo"] * (request["release_count"] - model.release_count)
                if request["is_fuel_cut"] != model.is_fuel_cut or (is_new and is_pending and not actions):
                    actions.append("cut-fuel-valve" if request["is_fuel_cut"] else "restart-engine")
                model.release_count, model.is_fuel_cut = request["release_count"], request["is_fuel_cut"]
                for action in actions:
                    model.on_effect(action)
        return reply | {"step": model.step, "clock_s": now_s, "quantities": LEVEL_FLIGHT}
