"""The bridge's side of the interface in docs/airframe.md."""

import json

import pytest
from bridge import FRAME_S, PALLET_MASS_KG, Bridge, parse_request, read_clock_s

REQUEST = {
    "version": 1,
    "aircraft": 0,
    "session": 1,
    "step": 0,
    "initial": {"altitude_m": 3000, "heading_deg": 90, "airspeed_m_s": 150},
    "controls": {"elevator": 0, "aileron": 0, "rudder": 0, "throttle": 0.5},
    "release_count": 0,
    "is_fuel_cut": False,
}


@pytest.fixture(params=["B747", "MD11"])
def bridge(request):
    return Bridge(request.param, None)


def send_request(bridge, **changes):
    return json.loads(bridge.answer_request(parse_request(json.dumps(REQUEST | changes).encode())))


def request_quantities(bridge, **changes):
    return send_request(bridge, **changes)["quantities"]


@pytest.mark.parametrize(
    ("control", "quantity"),
    [("elevator", "pitch_deg"), ("aileron", "roll_deg"), ("rudder", "heading_deg"), ("throttle", "airspeed_m_s")],
)
def test_positive_control_increases_its_quantity(bridge, control, quantity):
    initial = request_quantities(bridge)
    deflected = request_quantities(bridge, step=100, controls=REQUEST["controls"] | {control: 1})
    assert deflected[quantity] > initial[quantity] + 0.2


def test_repeated_and_reordered_requests_change_nothing(bridge):
    initial = request_quantities(bridge)
    released = request_quantities(bridge, step=2, release_count=1)
    assert initial["mass_kg"] - released["mass_kg"] == pytest.approx(PALLET_MASS_KG, abs=1)
    assert request_quantities(bridge, step=2, release_count=1) == released
    assert request_quantities(bridge, step=1) == released
    assert request_quantities(bridge, session=2) == initial


def test_p2_reply_to_an_old_step_has_the_applied_effects(bridge):
    expected = {"effect_count": 2, "release_count": 1, "is_fuel_cut": True}
    send_request(bridge, step=9, **expected)
    assert send_request(bridge, step=5)["applied_effects"] == expected
    late_release = expected | {"effect_count": 3, "release_count": 2, "effect_deadline_s": 0}
    assert send_request(bridge, step=10, **late_release)["applied_effects"] == expected | {"effect_count": 3}


def test_p2_new_model_has_no_applied_effects_until_it_has_taken_levels(bridge):
    levels = {"effect_count": 3, "release_count": 1, "is_fuel_cut": True}
    reply = send_request(bridge, step=9, **levels | {"release_count": 2, "effect_deadline_s": 0})
    assert reply["failed_effect"] == 3 and "applied_effects" not in reply
    assert send_request(bridge, step=10, **levels)["applied_effects"] == levels


def test_p4_late_request_changes_nothing(bridge):
    initial = send_request(bridge)
    assert request_quantities(bridge, step=9, deadline_s=initial["clock_s"]) == initial["quantities"]
    assert send_request(bridge, step=9, deadline_s=initial["clock_s"] + 60)["step"] == 9


def test_p3_effect_is_judged_by_its_first_arrival(bridge):
    initial_mass_kg = request_quantities(bridge)["mass_kg"]
    for step, effect_count, remaining_s, expected_count, expected_failure in [
        (1, 1, 0, 0, 1),
        (2, 1, 0, 0, 1),
        (3, 2, 60, 1, None),
        (4, 2, 0, 1, None),
    ]:
        effect = {"effect_count": effect_count, "release_count": 1, "effect_deadline_s": read_clock_s() + remaining_s}
        reply = send_request(bridge, step=step, **effect)
        assert round((initial_mass_kg - reply["quantities"]["mass_kg"]) / PALLET_MASS_KG) == expected_count
        assert reply["failed_effect"] == expected_failure


def test_p3_restarted_bridge_confirms_no_effect_that_it_has_not_judged(bridge):
    effect = {"effect_count": 1, "is_fuel_cut": True, "effect_deadline_s": read_clock_s()}
    first = send_request(bridge, step=500, deadline_s=read_clock_s(), **effect)
    assert first["step"] == 0
    second = send_request(bridge, step=500, **effect)
    assert (second["step"], second["failed_effect"], second["quantities"]) == (500, 1, first["quantities"])


@pytest.mark.parametrize("altitude_m", [100, 3000, 6000, 10_000])
def test_model_holds_its_altitude_in_the_steepest_turn_at_the_lowest_airspeed(bridge, altitude_m):
    """The limits are those of the reference autopilot, whose loops these follow."""
    airspeed_m_s = 90 + 0.005 * altitude_m
    initial = REQUEST["initial"] | {"altitude_m": altitude_m, "airspeed_m_s": airspeed_m_s + 30}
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


def test_fuel_cut_stops_one_engine_until_the_restart(bridge):
    engine_count = request_quantities(bridge)["running_engine_count"]
    assert request_quantities(bridge, step=50, is_fuel_cut=True)["running_engine_count"] == engine_count - 1
    assert request_quantities(bridge, step=100)["running_engine_count"] == engine_count


@pytest.mark.parametrize(
    ("changes", "expected_text"),
    [
        ({"version": 2}, "version is 2; expected 1"),
        ({"controls": {}}, "elevator"),
        ({"step": None}, "invalid field"),
        ({"controls": REQUEST["controls"] | {"rudder": float("nan")}}, "not finite"),
        ({"initial": REQUEST["initial"] | {"airspeed_m_s": 10}}, "can't be trimmed"),
    ],
)
def test_invalid_request_names_the_cause(bridge, changes, expected_text):
    with pytest.raises(ValueError, match=expected_text):
        request_quantities(bridge, **changes)
