"""JSBSim's DHC-6 Twin Otter, with the signals and effects that src/main.rs declares."""

import math

import jsbsim

from physics_server import FRAME_S, Effect, Json

FOOT_M = 0.3048
SUBSTEP_COUNT = 3
START_DEG = 61.174, -149.998
SIDES = ["Left", "Right"]
# The model has no cargo, so a release takes this weight out of the fuel.
PALLET_WEIGHT_LB = 400
PROPERTIES = {
    "gps_latitude": ("position/lat-geod-deg", 1.0),
    "gps_longitude": ("position/long-gc-deg", 1.0),
    "altitude": ("position/h-sl-meters", 1.0),
    "climb_rate": ("velocities/h-dot-fps", FOOT_M),
    "airspeed": ("velocities/vt-fps", FOOT_M),
    "roll": ("attitude/phi-deg", 1.0),
    "pitch": ("attitude/theta-deg", 1.0),
    "heading": ("attitude/psi-deg", 1.0),
    "sideslip": ("aero/beta-deg", 1.0),
    "radar_altitude": ("position/h-agl-ft", FOOT_M),
    **{f"engine_speeds_{index}": (f"propulsion/engine[{index}]/n1", 1.0) for index in range(len(SIDES))},
    **{f"body_rates_{index}": (f"velocities/{axis}-rad_sec", math.degrees(1)) for index, axis in enumerate("pqr")},
}


class Twin:
    def __init__(self, seed: Json) -> None:
        jsbsim.FGJSBBase().debug_lvl = 0  # type: ignore[no-untyped-call]
        self.empty_bays: set[str] = set()
        self.physics = physics = jsbsim.FGFDMExec(None)
        physics.load_model("DHC6")
        physics.set_dt(FRAME_S / SUBSTEP_COUNT)
        physics["ic/lat-geod-deg"], physics["ic/long-gc-deg"] = START_DEG
        physics["ic/h-sl-ft"] = seed["initial"]["altitude_m"] / FOOT_M
        physics["ic/psi-true-deg"] = seed["initial"]["heading_deg"]
        physics["ic/vt-fps"] = seed["initial"]["airspeed_m_s"] / FOOT_M
        physics.run_ic()
        physics["propulsion/set-running"] = -1
        physics["fcs/advance-cmd-norm[0]"] = physics["fcs/advance-cmd-norm[1]"] = 1
        # The first step clears the engines' cutoff, so it must precede any fuel cut.
        physics.run()
        for total in seed["effects"]:
            self.change_state(total["name"], total["arguments"])

    def advance_steps(self, step_count: int, controls: dict[str, float]) -> None:
        # In JSBSim, a positive elevator lowers the nose and a positive rudder yaws to the left.
        for name, sign in ("elevator", -1), ("aileron", 1), ("rudder", -1):
            self.physics[f"fcs/{name}-cmd-norm"] = sign * controls[name]
        for index in range(len(SIDES)):
            self.physics[f"fcs/throttle-cmd-norm[{index}]"] = controls[f"throttles_{index}"] / 100
        for _ in range(step_count * SUBSTEP_COUNT):
            self.physics.run()

    def apply_effect(self, effect: Effect) -> bool:
        self.change_state(effect.name, effect.arguments)
        return True

    def change_state(self, effect_name: str, arguments: Json) -> None:
        physics = self.physics
        if effect_name != "release-cargo":
            index = physics["propulsion/active_engine"] = SIDES.index(arguments["side"])
            is_cut = effect_name == "cut-fuel-valve"
            physics["propulsion/cutoff_cmd"] = physics[f"fcs/feather-cmd-norm[{index}]"] = is_cut
            if not is_cut:
                physics["propulsion/set-running"] = index
        elif arguments["bay"] not in self.empty_bays:
            self.empty_bays.add(arguments["bay"])
            for index in range(len(SIDES)):
                physics[f"propulsion/tank[{index}]/contents-lbs"] -= PALLET_WEIGHT_LB / len(SIDES)

    def get_quantities(self) -> dict[str, float]:
        return {name: self.physics[path] * scale for name, (path, scale) in PROPERTIES.items()}
