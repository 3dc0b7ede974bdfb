"""The bridge's models. ../test_physics_server.py tests its protocol."""

import json

import pytest
from bridge import FRAME_S, PALLET_MASS_KG, Bridge

INITIAL = {"altitude_m": 3000, "heading_deg": 90, "airspeed_m_s": 150}
CONTROLS = {"elevator": 0, "aileron": 0, "throttle": 0.5}


@pytest.fixture(params=["B747", "MD11"])
def bridge(request):
    return Bridge(request.param, None)


def send_request(bridge, **fields):
    memory_id = bridge.server.get_or_create_aircraft(0, 1).memory_id
    request = {"version": 2, "aircraft": 0, "session": 1, "request_number": 1, "memory_id": memory_id}
    return json.loads(bridge.server.answer_datagram(json.dumps(request | fields).encode()))


def request_quantities(bridge, step=0, controls=CONTROLS, initial=INITIAL, effects=()):
    seed, advance = {"initial": initial, "effects": effects}, {"step": step, "controls": controls}
    return send_request(bridge, seed=seed, advance=advance)["model"]["quantities"]


def execute_command(bridge, sequence, effect):
    command = {"device": "any", "sequence": sequence, "operation": "execute", "command_id": "a", "effect": effect}
    command |= {"arguments": {}, "digest": "01", "bound_frame": 1, "last_frame": 6, "deadline_s": 1e12}
    return send_request(bridge, command=command)["command"]["status"]


@pytest.mark.parametrize(
    ("control", "quantity"),
    [("elevator", "pitch_deg"), ("aileron", "roll_deg"), ("rudder", "heading_deg"), ("throttle", "airspeed_m_s")],
)
def test_positive_control_increases_its_quantity(bridge, control, quantity):
    initial = request_quantities(bridge)
    deflected = request_quantities(bridge, step=100, controls=CONTROLS | {control: 1})
    assert deflected[quantity] > initial[quantity] + 0.2


@pytest.mark.parametrize("altitude_m", [100, 3000, 6000, 10_000])
def test_model_holds_its_altitude_in_the_steepest_turn_at_the_lowest_airspeed(bridge, altitude_m):
    """The limits are those of the reference autopilot, whose loops these follow."""
    airspeed_m_s = 90 + 0.005 * altitude_m
    initial = INITIAL | {"altitude_m": altitude_m, "airspeed_m_s": airspeed_m_s + 30}
    state = previous = request_quantities(bridge, initial=initial)
    pitch_integrator_deg, elevator_integrator = state["pitch_deg"], 0
    for step in range(1, 9000):
        climb_error_m_s = 0.12 * (altitude_m - state["altitude_m"]) - state["climb_rate_m_s"]
        pitch_integrator_deg += 0.08 * climb_error_m_s * FRAME_S
        pitch_error_deg = min(20, pitch_integrator_deg + 0.4 * climb_error_m_s) - state["pitch_deg"]
        elevator_integrator += 0.02 * pitch_error_deg * FRAME_S
        pitch_rate_deg_s = (state["pitch_deg"] - previous["pitch_deg"]) / FRAME_S
        controls = {
            "elevator": elevator_integrator + 0.08 * pitch_error_deg - 0.12 * pitch_rate_deg_s,
            "aileron": 0.06 * ((25 if step > 5000 else 0) - state["roll_deg"]),
            "rudder": 0,
            "throttle": min(1, max(0, 0.5 + 0.3 * (airspeed_m_s - state["airspeed_m_s"]))),
        }
        previous, state = state, request_quantities(bridge, step=step, controls=controls)
        assert state["altitude_m"] == pytest.approx(altitude_m, abs=60), step
    assert state["airspeed_m_s"] < airspeed_m_s + 2


def test_effects_change_the_mass_and_the_engines_also_of_the_next_model(bridge):
    initial = request_quantities(bridge)
    actions = ["release-cargo", "restart-engine", "release-cargo", "cut-fuel-valve", "deploy-parachute"]
    assert [execute_command(bridge, *command) for command in enumerate(actions, 1)] == ["applied"] * 4 + ["failed"]
    effects = send_request(bridge)["model"]["effects"]
    for model in (bridge, Bridge(bridge.model_name, None)):
        quantities = request_quantities(model, step=50, effects=effects)
        assert round((initial["mass_kg"] - quantities["mass_kg"]) / PALLET_MASS_KG) == 2
        assert quantities["running_engine_count"] == initial["running_engine_count"] - 1
        execute_command(model, 9, "restart-engine")
        assert request_quantities(model, step=100)["running_engine_count"] == initial["running_engine_count"]


@pytest.mark.parametrize(
    ("changes", "expected_text"),
    [
        ({"initial": {}}, "altitude_m"),
        ({"step": None}, "invalid field"),
        ({"step": 1, "controls": CONTROLS | {"rudder": float("nan")}}, "not finite"),
        ({"initial": INITIAL | {"airspeed_m_s": 10}}, "can't be trimmed"),
    ],
)
def test_invalid_request_names_the_cause(bridge, changes, expected_text):
    with pytest.raises(ValueError, match=expected_text):
        request_quantities(bridge, **changes)
