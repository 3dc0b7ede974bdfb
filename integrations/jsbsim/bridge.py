"""Serves JSBSim's physics to gerrow's airframe processes, over the UDP interface of docs/airframe.md."""

import argparse
import csv
import json
import math
import socket
import sys
import time
from dataclasses import dataclass
from pathlib import Path
from typing import Any, TextIO

import jsbsim

INTERFACE_VERSION = 1
FRAME_S = 0.02
FOOT_M = 0.3048
POUND_KG = 0.45359237
EARTH_RADIUS_M = 6_371_000
MAX_REQUEST_BYTES = 4096
MAX_AIRCRAFT_COUNT = 400
# One minute. A request that is further ahead would block the other aircraft, so the rest is skipped.
MAX_STEP_COUNT = 3000
# JSBSim's transports have no cargo point mass, so a release takes this mass out of the last fuel tank.
PALLET_MASS_KG = 250
TANK_PROPERTIES = {"B747": "propulsion/tank[4]/contents-lbs", "MD11": "propulsion/tank[3]/contents-lbs"}
# Both clean wings stall at a lift coefficient of 1.2, inside the reference autopilot's envelope. The flaps, which add
# up to FLAP_LIFT_COEFFICIENT, therefore carry what level flight needs above this one.
MAX_CLEAN_LIFT_COEFFICIENT = 0.7
FLAP_LIFT_COEFFICIENT = 1.5


@dataclass(frozen=True)
class Request:
    aircraft: int
    session: int
    step: int
    initial: dict[str, float]
    controls: dict[str, float]
    effect_count: int
    release_count: int
    is_fuel_cut: bool
    deadline_s: float
    effect_deadline_s: float | None


def read_clock_s() -> float:
    return time.clock_gettime(time.CLOCK_BOOTTIME)


def parse_numbers(values: dict[str, Any], names: list[str]) -> dict[str, float]:
    numbers = {name: float(values[name]) for name in names}
    if not all(map(math.isfinite, numbers.values())):
        raise ValueError(f"{numbers} has a value that is not finite")
    return numbers


def parse_request(datagram: bytes) -> Request:
    """Raises ValueError, with the cause, if the datagram is not a request of INTERFACE_VERSION."""
    try:
        fields = json.loads(datagram)
        if fields["version"] != INTERFACE_VERSION:
            raise ValueError(f"version is {fields['version']!r}; expected {INTERFACE_VERSION}")
        return Request(
            aircraft=int(fields["aircraft"]),
            session=int(fields["session"]),
            step=int(fields["step"]),
            initial=parse_numbers(fields["initial"], ["altitude_m", "heading_deg", "airspeed_m_s"]),
            controls=parse_numbers(fields["controls"], ["elevator", "aileron", "rudder", "throttle"]),
            effect_count=int(fields.get("effect_count", 0)),
            release_count=int(fields["release_count"]),
            is_fuel_cut=bool(fields["is_fuel_cut"]),
            deadline_s=float(fields.get("deadline_s", math.inf)),
            effect_deadline_s=float(fields["effect_deadline_s"]) if "effect_deadline_s" in fields else None,
        )
    except (KeyError, TypeError, OverflowError, RecursionError) as error:
        raise ValueError(f"missing or invalid field: {error}") from error


class Aircraft:
    """One JSBSim instance, trimmed for level flight at the initial values of its first request."""

    def __init__(self, model_name: str, request: Request) -> None:
        self.session = request.session
        # A reply with a request's step would confirm its effect, so the step stays 0 until a request is applied.
        self.step = 0
        self.first_step = request.step
        self.effect_count = 0
        self.failed_effect: int | None = None
        self.release_count = 0
        self.is_fuel_cut = False
        # False while `release_count` and `is_fuel_cut` are defaults, which the airframe must not adopt.
        self.has_levels = False
        self.tank_property = TANK_PROPERTIES[model_name]
        self.physics = physics = jsbsim.FGFDMExec(None)
        physics.load_model(model_name)
        physics.set_dt(FRAME_S)
        physics["ic/h-sl-ft"] = request.initial["altitude_m"] / FOOT_M
        physics["ic/psi-true-deg"] = request.initial["heading_deg"]
        physics["ic/vt-fps"] = request.initial["airspeed_m_s"] / FOOT_M
        physics["gear/gear-cmd-norm"] = physics["gear/gear-pos-norm"] = 0
        physics.run_ic()
        physics["propulsion/set-running"] = -1
        try:
            physics.do_trim(1)
        except jsbsim.TrimFailureError as error:
            raise ValueError(f"{model_name} can't be trimmed at {request.initial}") from error
        # The first step after a trim clears the engines' cutoff, so it must precede any fuel cut.
        physics.run()
        self.engine_count = physics.get_propulsion().get_num_engines()

    def advance_to(self, request: Request) -> None:
        physics, controls = self.physics, request.controls
        # In JSBSim, a positive elevator lowers the nose and a positive rudder yaws to the left.
        physics["fcs/elevator-cmd-norm"] = -controls["elevator"]
        physics["fcs/aileron-cmd-norm"] = controls["aileron"]
        physics["fcs/rudder-cmd-norm"] = -controls["rudder"]
        for engine_index in range(self.engine_count):
            physics[f"fcs/throttle-cmd-norm[{engine_index}]"] = controls["throttle"]
        physics["fcs/flap-cmd-norm"] = self.compute_flap_command()
        if self.accept_effect(request):
            self.apply_discretes(request)
        for _ in range(min(request.step - max(self.step, self.first_step), MAX_STEP_COUNT)):
            physics.run()
        self.step = request.step

    def compute_flap_command(self) -> float:
        physics = self.physics
        lift_coefficient: float = physics["inertia/weight-lbs"] / max(1.0, physics["aero/qbar-area"])
        return min(1.0, max(0.0, (lift_coefficient - MAX_CLEAN_LIFT_COEFFICIENT) / FLAP_LIFT_COEFFICIENT))

    def accept_effect(self, request: Request) -> bool:
        """Returns False while the request's unconfirmed effect is one that first arrived after its deadline."""
        is_new, self.effect_count = request.effect_count != self.effect_count, request.effect_count
        if is_new:
            is_late = request.effect_deadline_s is not None and read_clock_s() >= request.effect_deadline_s
            self.failed_effect = request.effect_count if is_late else None
        return request.effect_deadline_s is None or self.failed_effect is None

    def apply_discretes(self, request: Request) -> None:
        physics = self.physics
        if request.release_count > self.release_count:
            released_lb = (request.release_count - self.release_count) * PALLET_MASS_KG / POUND_KG
            physics[self.tank_property] = max(0.0, physics[self.tank_property] - released_lb)
        # The total goes back after a failed effect or a stale checkpoint.
        self.release_count, self.has_levels = request.release_count, True
        if request.is_fuel_cut != self.is_fuel_cut:
            # The valve belongs to the second engine. For `set-running`, the value is the engine's index.
            physics["propulsion/active_engine"] = 1
            physics["propulsion/cutoff_cmd"] = request.is_fuel_cut
            if not request.is_fuel_cut:
                physics["propulsion/set-running"] = 1
            self.is_fuel_cut = request.is_fuel_cut

    def get_quantities(self) -> dict[str, float]:
        physics = self.physics
        return {
            "altitude_m": physics["position/h-sl-meters"],
            "heading_deg": physics["attitude/psi-deg"],
            "airspeed_m_s": physics["velocities/vt-fps"] * FOOT_M,
            "climb_rate_m_s": physics["velocities/h-dot-fps"] * FOOT_M,
            "pitch_deg": physics["attitude/theta-deg"],
            "roll_deg": physics["attitude/phi-deg"],
            "north_m": physics["position/lat-gc-rad"] * EARTH_RADIUS_M,
            "east_m": physics["position/long-gc-rad"] * 2e7 / math.pi,
            "roll_rate_deg_s": math.degrees(physics["velocities/p-rad_sec"]),
            "load_factor": physics["accelerations/Nz"],
            "mass_kg": physics["inertia/weight-lbs"] * POUND_KG,
            "running_engine_count": sum(
                physics[f"propulsion/engine[{engine_index}]/set-running"] for engine_index in range(self.engine_count)
            ),
        }


class Bridge:
    def __init__(self, model_name: str, log_file: TextIO | None) -> None:
        self.model_name = model_name
        self.fleet: dict[int, Aircraft] = {}
        self.log_writer = csv.writer(log_file) if log_file else None
        self.has_log_header = False

    def answer_request(self, request: Request) -> bytes:
        aircraft = self.fleet.get(request.aircraft)
        if aircraft is None and len(self.fleet) >= MAX_AIRCRAFT_COUNT:
            raise ValueError(f"more than {MAX_AIRCRAFT_COUNT} aircraft")
        if aircraft is None or aircraft.session != request.session:
            aircraft = self.fleet[request.aircraft] = Aircraft(self.model_name, request)
        if request.step > aircraft.step and read_clock_s() < request.deadline_s:
            aircraft.advance_to(request)
        quantities = aircraft.get_quantities()
        self.log_row({"aircraft": request.aircraft, "step": aircraft.step, **request.controls, **quantities})
        reply = {"version": INTERFACE_VERSION, "session": aircraft.session, "step": aircraft.step}
        outcome = {"quantities": quantities, "failed_effect": aircraft.failed_effect, "clock_s": read_clock_s()}
        applied_effects = {
            "effect_count": aircraft.effect_count,
            "release_count": aircraft.release_count,
            "is_fuel_cut": aircraft.is_fuel_cut,
        }
        levels = {"applied_effects": applied_effects} if aircraft.has_levels else {}
        return json.dumps(reply | outcome | levels).encode()

    def log_row(self, row: dict[str, float]) -> None:
        if self.log_writer:
            if not self.has_log_header:
                self.log_writer.writerow(row.keys())
                self.has_log_header = True
            self.log_writer.writerow(row.values())

    def serve_requests(self, server: socket.socket) -> None:
        """Runs until the socket is closed or the process is interrupted."""
        last_error = ""
        while True:
            datagram, sender = server.recvfrom(MAX_REQUEST_BYTES)
            try:
                server.sendto(self.answer_request(parse_request(datagram)), sender)
            except ValueError as error:
                # A wrong request repeats 50 times a second.
                if str(error) != last_error:
                    last_error = str(error)
                    print(f"ignored a request: {error}", file=sys.stderr)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--listen", default="127.0.0.1:5550", help="UDP address; port 0 picks a free one")
    parser.add_argument("--model", type=str.upper, choices=TANK_PROPERTIES, default="B747")
    parser.add_argument("--log", type=Path, help="new CSV file for the controls and true quantities of each step")
    arguments = parser.parse_args()
    jsbsim.FGJSBBase().debug_lvl = 0  # type: ignore[no-untyped-call]

    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as server:
        try:
            host, port = arguments.listen.rsplit(":", 1)
            server.bind((host, int(port)))
        except (OSError, ValueError, OverflowError) as error:
            parser.error(f"can't listen on {arguments.listen} (expected a free HOST:PORT): {error}")
        try:
            log_file = arguments.log.open("x", newline="", buffering=1) if arguments.log else None
        except OSError as error:
            parser.error(f"can't create the log: {error}")
        print("listening on {}:{}".format(*server.getsockname()), flush=True)
        try:
            Bridge(arguments.model, log_file).serve_requests(server)
        except KeyboardInterrupt:
            pass
    return 0


if __name__ == "__main__":
    sys.exit(main())
