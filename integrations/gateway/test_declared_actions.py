"""Declared settings, tables and arguments through the API, the command line, scenarios and the record."""

import json
import os
import subprocess
import urllib.error

import pytest

from fleet import TIMEOUT_S, wait_until

ROUTE = [
    {"latitude": 47 + index / 7, "longitude": -8.123456789012, "altitude": 600 + index, "airspeed": 55.5}
    for index in range(250)
]
SCENARIO = """
aircraft = 1
duration_s = 3
command = [
  { aircraft = 0, at_s = 0.2, action = "set-route", value = [{ latitude = 1, longitude = 2, altitude = 700 }] },
  { aircraft = 0, at_s = 0.2, action = "set-mode", value = "Route" },
  { aircraft = 0, at_s = 0.5, action = "lower-hook", value = { length = 12.5 } },
]
fault = [{ kind = "kill", target = "channel:1", at_s = 1.5, duration_ms = 100 }]
"""


@pytest.fixture
def fleet(stopped_courier):
    stopped_courier.start_processes()
    return stopped_courier


def run_program(binary, *arguments):
    result = subprocess.run([binary, *map(str, arguments)], capture_output=True, text=True, timeout=TIMEOUT_S * 2)
    return result.returncode, result.stdout + result.stderr


def test_command_line_sends_every_shape_and_the_route_outlives_a_restart(fleet, tmp_path):
    def send_command(*words):
        return run_program(fleet.binary, "uplink", "--gateway", fleet.url, "--yes", *words)

    (tmp_path / "route.json").write_text(json.dumps(ROUTE, indent=4))
    code, text = send_command(0, "set-mode", "route")
    assert code == 1
    assert "mode Route needs a route" in text
    for words in [
        ("all", "set-route", f"@{tmp_path}/route.json"),
        (0, "set-mode", "Route"),
        (0, "set-parameters", "mass=555", "lost_link_timeout=9", "elevation=0"),
        (0, "stop-motor", "side=Right"),
        (0, "lower-hook", "length=7.5"),
    ]:
        code, text = send_command(*words)
        assert code == 0, text
    wait_until(lambda: abs(fleet.send_request("aircraft/0")["samples"]["hook_length"] - 7.5) < 1e-6, "the hook")
    table = fleet.send_request("aircraft/0/tables/route")
    assert table["rows"] == ROUTE

    fleet.stop_processes()
    fleet.start_processes()
    expected = {"route": table["digest"], "mode": "Route"}
    wait_until(lambda: expected.items() <= fleet.send_request("aircraft/0")["setpoints"].items(), "the restoration")
    wait_until(lambda: fleet.send_request("aircraft/0")["telemetry"]["row_count"] == len(ROUTE), "the law's rows")
    fleet.stop_processes()
    assert all(event["rows"] == ROUTE for event in fleet.export_events("table"))
    assert run_program(fleet.binary, "replay", fleet.data_directory)[0] == 0

    code, text = run_program(os.environ["GERROW_BINARY"], "up", "--data-directory", fleet.data_directory)
    assert code == 2
    assert "action set-mode is missing" in text


def test_invalid_value_gets_400_with_its_row_and_field(fleet):
    for action, value, expected in [
        ("set-route", [*ROUTE[:3], ROUTE[3] | {"altitude": 5001}], "row 3: altitude 5001 of set-route is outside"),
        ("set-route", [*ROUTE, ROUTE[0]], "251 rows; expected at most 250"),
        ("set-route", [{"latitude": 1, "longitude": 2}], "needs a value for altitude"),
        ("stop-motor", {"side": "Up"}, "expected one of Left, Right"),
        ("set-parameters", {"mass": 500, "colour": 1}, "has no field"),
    ]:
        with pytest.raises(urllib.error.HTTPError) as error:
            fleet.send_request("aircraft/0/commands", {"id": "invalid", "action": action, "value": value})
        assert error.value.code == 400
        assert expected in json.load(error.value)["error"]
    assert fleet.send_request("aircraft/0/tables/route") == {"digest": None, "rows": []}


@pytest.mark.parametrize("subcommand", ["sim", "run"])
def test_scenario_commands_a_route_and_an_argument(stopped_courier, tmp_path, subcommand):
    (tmp_path / "scenario.toml").write_text(SCENARIO)
    arguments = [subcommand, tmp_path / "scenario.toml", "--output-directory", stopped_courier.data_directory]
    code, text = run_program(stopped_courier.binary, *arguments)
    assert code == 0, text
    assert stopped_courier.export_events("telemetry")[-1]["values"]["altitude_sum"] == 700
    assert [event["id"] for event in stopped_courier.export_events("executed")].count("scripted-2") == 1
    assert stopped_courier.export_events("sample")[-1]["values"][1] == 12.5


def test_drawn_scenarios_violate_no_promise(stopped_courier, tmp_path):
    code, text = run_program(stopped_courier.binary, "sim", "--seeds", "0..6", "--output-directory", tmp_path / "seeds")
    assert code == 0, text
