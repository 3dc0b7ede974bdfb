"""External physics with the rules of integrations/jsbsim/bridge.py, including the optional key `applied_effects`."""

import json
import math

from airframe_testbed import PhysicsModel, ReferencePhysics, read_boottime_s

from fleet import LEVEL_FLIGHT


class ReportingPhysics(ReferencePhysics):
    has_applied_effects = True
    is_running = True

    def serve_requests(self) -> None:
        while True:
            datagram, sender = self.socket.recvfrom(4096)
            request = json.loads(datagram)
            self.before_request(request)
            if not self.is_running:
                continue
            request["time_s"] = read_boottime_s()
            model = self.models.get(request["aircraft"])
            if model is None or model.session != request["session"]:
                model = self.models[request["aircraft"]] = PhysicsModel(request["session"], 0)
            is_on_time = self.read_clock_s() < request.get("deadline_s", math.inf)
            request["is_applied"] = request["step"] > model.step and is_on_time
            if request["is_applied"]:
                self.apply_request(model, request)
            applied = {key: getattr(model, key) for key in ("effect_count", "release_count", "is_fuel_cut")}
            request["levels"] = (*applied.values(), model.failed_effect)
            self.requests.append(request)
            self.before_reply(request)
            reply = dict(version=1, session=model.session, step=model.step, quantities=LEVEL_FLIGHT)
            reply |= dict(failed_effect=model.failed_effect, clock_s=self.read_clock_s())
            reply |= dict(applied_effects=applied) if self.has_applied_effects else {}
            self.socket.sendto(json.dumps(reply).encode(), sender)
