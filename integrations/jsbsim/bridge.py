"""Serves JSBSim's physics to gerrow's airframe processes; see docs/reference/physics-protocol.md."""

import argparse
import csv
import math
import socket
import sys
from collections.abc import Callable
from pathlib import Path
from typing import TextIO

import jsbsim

sys.path.append(str(Path(__file__).resolve().parents[1]))

from physics_server import FRAME_S, MAX_DATAGRAM_BYTES, Effect, Json, PhysicsServer

CONTROL_RANGES = {"elevator": (-1, 1), "aileron": (-1, 1), "rudder": (-1, 1), "throttle": (0, 1)}
FOOT_M = 0.3048
POUND_KG = 0.45359237
EARTH_RADIUS_M = 6_371_000
MAX_AIRCRAFT_COUNT = 400
# JSBSim's transports have no cargo point mass, so a release takes this mass out of the last fuel tank.
PALLET_MASS_KG = 250
TANK_PROPERTIES = {"B747": "propulsion/tank[4]/contents-lbs", "MD11": "propulsion/tank[3]/contents-lbs"}
# Both clean wings stall at a lift coefficient of 1.2, inside the reference autopilot's envelope. The flaps, which add
# up to FLAP_LIFT_COEFFICIENT, therefore carry what level flight needs above this one.
MAX_CLEAN_LIFT_COEFFICIENT = 0.7
FLAP_LIFT_COEFFICIENT = 1.5


def parse_numbers(values: Json, names: list[str]) -> dict[str, float]:
    numbers = {name: float(values[name]) for name in names}
    if not all(map(math.isfinite, numbers.values())):
        raise ValueError(f"{numbers} has a value that is not finite")
    return numbers


class Aircraft:
    """One JSBSim instance, trimmed for level flight at the initial values of its seed."""

    def __init__(self, model_name: str, seed: Json, log_row: Callable[[dict[str, float]], None] | None) -> None:
        initial = parse_numbers(seed["initial"], ["altitude_m", "heading_deg", "airspeed_m_s"])
        self.step = 0
        self.log_row = log_row
        self.is_fuel_cut = False
        self.tank_property = TANK_PROPERTIES[model_name]
        self.physics = physics = jsbsim.FGFDMExec(None)
        physics.load_model(model_name)
        physics.set_dt(FRAME_S)
        physics["ic/h-sl-ft"] = initial["altitude_m"] / FOOT_M
        physics["ic/psi-true-deg"] = initial["heading_deg"]
        physics["ic/vt-fps"] = initial["airspeed_m_s"] / FOOT_M
        physics["gear/gear-cmd-norm"] = physics["gear/gear-pos-norm"] = 0
        physics.run_ic()
        physics["propulsion/set-running"] = -1
        try:
            physics.do_trim(1)
        except jsbsim.TrimFailureError as error:
            raise ValueError(f"{model_name} can't be trimmed at {initial}") from error
        # The first step after a trim clears the engines' cutoff, so it must precede any fuel cut.
        physics.run()
        self.engine_count = physics.get_propulsion().get_num_engines()
        for total in seed["effects"]:
            self.change_state(total["name"], total["count"])

    def advance_steps(self, step_count: int, controls: dict[str, float]) -> None:
        physics = self.physics
        controls = parse_numbers(dict.fromkeys(CONTROL_RANGES, 0.0) | controls, list(CONTROL_RANGES))
        # In JSBSim, a positive elevator lowers the nose and a positive rudder yaws to the left.
        physics["fcs/elevator-cmd-norm"] = -controls["elevator"]
        physics["fcs/aileron-cmd-norm"] = controls["aileron"]
        physics["fcs/rudder-cmd-norm"] = -controls["rudder"]
        for engine_index in range(self.engine_count):
            physics[f"fcs/throttle-cmd-norm[{engine_index}]"] = controls["throttle"]
        physics["fcs/flap-cmd-norm"] = self.compute_flap_command()
        for _ in range(step_count):
            physics.run()
        self.step += step_count
        if self.log_row:
            self.log_row({"step": self.step, **controls, **self.get_quantities()})

    def compute_flap_command(self) -> float:
        physics = self.physics
        lift_coefficient: float = physics["inertia/weight-lbs"] / max(1.0, physics["aero/qbar-area"])
        return min(1.0, max(0.0, (lift_coefficient - MAX_CLEAN_LIFT_COEFFICIENT) / FLAP_LIFT_COEFFICIENT))

    def apply_effect(self, effect: Effect) -> bool:
        return self.change_state(effect.name, 1)

    def change_state(self, effect_name: str, effect_count: int) -> bool:
        """Returns False for an effect that these models don't have."""
        physics, is_fuel_cut = self.physics, effect_name == "cut-fuel-valve"
        if effect_name == "release-cargo":
            released_lb = effect_count * PALLET_MASS_KG / POUND_KG
            physics[self.tank_property] = max(0.0, physics[self.tank_property] - released_lb)
        elif not is_fuel_cut and effect_name != "restart-engine":
            return False
        elif is_fuel_cut != self.is_fuel_cut:
            # The valve belongs to the second engine. For `set-running`, the value is the engine's index.
            physics["propulsion/active_engine"] = 1
            physics["propulsion/cutoff_cmd"] = self.is_fuel_cut = is_fuel_cut
            if not is_fuel_cut:
                physics["propulsion/set-running"] = 1
        return True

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
        self.server = PhysicsServer(self.create_model, CONTROL_RANGES, MAX_AIRCRAFT_COUNT)
        self.log_writer = csv.writer(log_file) if log_file else None
        self.has_log_header = False

    def create_model(self, aircraft: int, seed: Json) -> Aircraft:
        def log_row(row: dict[str, float]) -> None:
            self.log_row({"aircraft": aircraft, **row})

        return Aircraft(self.model_name, seed, log_row if self.log_writer else None)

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
            datagram, sender = server.recvfrom(MAX_DATAGRAM_BYTES)
            try:
                server.sendto(self.server.answer_datagram(datagram), sender)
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
