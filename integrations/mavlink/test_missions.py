"""Missions, parameters, modes and arguments, on the aircraft of tests/support/courier.rs."""

import contextlib
import json
import os
import signal

import pytest
from mavsdk import ComponentType, Configuration, Mavsdk
from mavsdk.plugins.mission_raw import MissionRaw
from mavsdk.plugins.mission_raw.mission_raw import MissionRawError
from mavsdk.plugins.param import Param
from mavsdk.plugins.param.param import ParamError
from pymavlink import mavutil

from fleet import TIMEOUT_S, wait_until

WAYPOINT, LAND, CHANGE_SPEED, SET_MODE, REQUEST_MESSAGE, STOP_MOTOR = 16, 21, 178, 176, 512, 31010
ACCEPTED, DENIED, FAILED = 0, 2, 4


@pytest.fixture
def stopped_fleet(stopped_courier):
    return stopped_courier


@pytest.fixture
def system(fleet):
    with Mavsdk(Configuration.create_with_component_type(ComponentType.GROUND_STATION)) as client:
        client.add_any_connection(f"udpout://127.0.0.1:{fleet.mavlink_base_port}")
        yield client.first_autopilot(TIMEOUT_S)


def connect_link(fleet):
    link = mavutil.mavlink_connection(f"udpout:127.0.0.1:{fleet.mavlink_base_port}")
    link.mav.heartbeat_send(mavutil.mavlink.MAV_TYPE_GCS, 0, 0, 0, 0)
    return link


def receive_message(link, kind, condition=None):
    message = link.recv_match(type=kind, condition=condition, blocking=True, timeout=TIMEOUT_S)
    assert message is not None, kind
    return message


def send_command(link, command, *parameters):
    link.mav.command_long_send(1, 1, command, 0, *parameters, *[0] * (7 - len(parameters)))
    return receive_message(link, "COMMAND_ACK").result


def write_plan(path, waypoint_count, last_command=WAYPOINT):
    """Writes the file as QGroundControl does, with a change of speed after the first waypoint."""

    def create_item(command, frame, parameters):
        return {"type": "SimpleItem", "autoContinue": True, "command": command, "frame": frame, "params": parameters}

    items = [
        create_item(WAYPOINT, 3, [0, 0, 0, None, 47.3977419 + index / 100, 8.5455938, 500 + index])
        for index in range(waypoint_count)
    ]
    items[-1]["command"] = last_command
    items.insert(1, create_item(CHANGE_SPEED, 2, [0, 55, -1, 0, 0, 0, 0]))
    mission = {"version": 2, "firmwareType": 0, "vehicleType": 1, "plannedHomePosition": [47.39, 8.54, 100]}
    plan = {
        "fileType": "Plan",
        "version": 1,
        "groundStation": "QGroundControl",
        "mission": mission | {"items": [item | {"doJumpId": index + 1} for index, item in enumerate(items)]},
        "geoFence": {"version": 2, "circles": [], "polygons": []},
        "rallyPoints": {"version": 2, "points": []},
    }
    path.write_text(json.dumps(plan))
    return str(path)


def list_altitudes(fleet):
    return [row["altitude"] for row in fleet.send_request("aircraft/0/tables/route")["rows"]]


def wait_until_law_has(fleet, **expected):
    wait_until(lambda: expected.items() <= fleet.send_request("aircraft/0")["telemetry"].items(), str(expected))


def test_mavsdk_uploads_a_plan_and_reads_it_back(fleet, system, tmp_path):
    missions = MissionRaw(system)
    items = missions.import_qgroundcontrol_mission(write_plan(tmp_path / "route.plan", 250)).mission_items
    missions.upload_mission(items)
    rows = fleet.send_request("aircraft/0/tables/route")["rows"]
    assert rows[0] == {"latitude": 47.3977419, "longitude": 8.5455938, "altitude": 600, "airspeed": None}
    assert [(row["altitude"], row["airspeed"]) for row in rows[1:]] == [(600 + index, 55) for index in range(1, 250)]
    wait_until_law_has(fleet, row_count=250, altitude_sum=sum(range(600, 850)))

    def get_key(item):
        return item.seq, item.command, item.frame, item.param2, item.x, item.y, item.z

    assert list(map(get_key, missions.download_mission())) == list(map(get_key, items))
    for waypoint_count, last_command in [(3, LAND), (251, WAYPOINT)]:
        path = write_plan(tmp_path / "refused.plan", waypoint_count, last_command)
        with pytest.raises(MissionRawError):
            missions.upload_mission(missions.import_qgroundcontrol_mission(path).mission_items)
    assert len(list_altitudes(fleet)) == 250
    missions.clear_mission()
    assert list_altitudes(fleet) == missions.download_mission() == []


def test_mavsdk_reads_and_sets_parameters(fleet, system):
    parameters = Param(system)
    assert (parameters.get_param_float("MASS"), parameters.get_param_int("LOST_LINK_TIM~01")) == (400, 30)
    parameters.set_param_float("MASS", 612.5)
    parameters.set_param_int("LOST_LINK_TIM~01", 45)
    listed = parameters.get_all_params()
    values = {each.name: each.value for each in listed.float_params + listed.int_params}
    assert values == {"MASS": 612.5, "LOST_LINK_TIM~01": 45, "ELEVATION": 100}
    wait_until_law_has(fleet, mass=612.5)
    with contextlib.suppress(ParamError):
        parameters.set_param_float("MASS", 901)
    assert parameters.get_param_float("MASS") == 612.5
    expected = {"mass": 612.5, "lost_link_timeout": 45, "elevation": 100}
    # The status follows the lane's heartbeats, and the last one may be from between the two changes.
    wait_until(lambda: fleet.send_request("aircraft/0")["setpoints"]["parameters"] == expected, str(expected))
    assert fleet.send_request("commands")["commands"][0]["value"] == expected


def test_concurrent_changes_of_parameters_all_take_effect(fleet):
    link = connect_link(fleet)
    for name, value in [(b"mass", 500), (b"lost_link_tim~01", 77), (b"mass", 650)]:
        link.mav.param_set_send(1, 1, name, value, mavutil.mavlink.MAV_PARAM_TYPE_REAL32)
    assert [receive_message(link, "PARAM_VALUE").param_index for _ in range(3)] == [0, 1, 0]
    commands = fleet.send_request("commands?action=set-parameters")["commands"]
    expected = {"mass": 650, "lost_link_timeout": 77, "elevation": 100}
    assert (commands[0]["state"], commands[0]["value"]) == ("executed", expected)


def upload_items(link, altitudes, item_count):
    """Sends the first `item_count` items."""
    link.mav.mission_count_send(1, 1, len(altitudes))
    for index, altitude in enumerate(altitudes[:item_count]):
        receive_message(link, "MISSION_REQUEST_INT", f"MISSION_REQUEST_INT.seq=={index}")
        link.mav.mission_item_int_send(1, 1, index, 0, WAYPOINT, 0, 1, 0, 0, 0, 0, 470000000, 80000000, altitude)


@pytest.mark.parametrize(("victim", "item_count"), [("gateway", 100), ("gateway", 200), ("channels", 200)])
def test_kill_during_an_upload_leaves_the_old_route_or_the_new_one(fleet, victim, item_count):
    link, old, new = connect_link(fleet), [1000] * 200, [2000] * 200
    upload_items(link, old, 200)
    assert receive_message(link, "MISSION_ACK").type == ACCEPTED
    pids = [fleet.get_pid(0, f"channel:{index}") for index in range(3)]
    pids = [fleet.get_gateway_pid()] if victim == "gateway" else pids
    upload_items(link, new, item_count)
    for pid in pids:
        os.kill(pid, signal.SIGKILL)
    assert wait_until(lambda: list_altitudes(fleet), "the route") in ([old, new] if item_count == 200 else [old])
    wait_until(lambda: fleet.send_request("aircraft/0")["accepts_commands"], "that commands are accepted")
    upload_items(link := connect_link(fleet), [3000] * 200, 200)
    assert receive_message(link, "MISSION_ACK").type == ACCEPTED
    wait_until_law_has(fleet, altitude_sum=600_000)
    fleet.stop_processes()
    sums = {event["values"]["altitude_sum"] for event in fleet.export_events("telemetry")}
    assert {600_000} <= sums <= {0, 200_000, 400_000, 600_000}
    fleet.run_subcommand("replay", str(fleet.data_directory))


def test_modes_are_listed_set_and_reported(fleet):
    link = connect_link(fleet)
    assert send_command(link, REQUEST_MESSAGE, 435) == ACCEPTED
    assert send_command(link, SET_MODE, 1, 2) == DENIED
    assert send_command(link, SET_MODE, 1, 1) == FAILED
    upload_items(link, [700, 800, 900], 3)
    assert receive_message(link, "MISSION_ACK").type == ACCEPTED
    link.mav.srcSystem = 254
    assert send_command(link, SET_MODE, 1, 1) == ACCEPTED
    receive_message(link, "HEARTBEAT", "HEARTBEAT.custom_mode==1")
    receive_message(link, "MISSION_CURRENT", "MISSION_CURRENT.seq==2")


def test_other_argument_needs_another_ticket(fleet):
    link = connect_link(fleet)

    def receive_ticket(used_ticket):
        condition = f"NAMED_VALUE_INT.name=='TKT_FUEL' and NAMED_VALUE_INT.value!={used_ticket}"
        return receive_message(link, "NAMED_VALUE_INT", condition).value

    ticket = receive_ticket(0)
    results = [send_command(link, STOP_MOTOR, 1, 0, 0, 0, side, 0, ticket) for side in (0, 3, 1, 2)]
    assert results == [DENIED, DENIED, ACCEPTED, DENIED]
    assert send_command(link, STOP_MOTOR, 1, 0, 0, 0, 2, 0, receive_ticket(ticket)) == ACCEPTED
    commands = fleet.send_request("commands?action=stop-motor")["commands"]
    assert [command["value"] for command in commands] == [{"side": "Right"}, {"side": "Left"}]


def test_unsigned_client_reads_and_changes_nothing_by_default(stopped_fleet):
    stopped_fleet.start_processes()
    link = connect_link(stopped_fleet)
    link.mav.mission_count_send(1, 1, 2)
    assert receive_message(link, "MISSION_ACK").type == mavutil.mavlink.MAV_MISSION_DENIED
    link.mav.param_set_send(1, 1, b"MASS", 500, mavutil.mavlink.MAV_PARAM_TYPE_REAL32)
    assert receive_message(link, "PARAM_VALUE").param_value == 400
    assert stopped_fleet.send_request("commands")["commands"] == []


def execute_command(fleet, action, value):
    request = {"id": "later", "action": action, "value": value}
    assert fleet.send_request("aircraft/0/commands?wait_ms=10000", request)["state"] == "executed"


def list_command_ids(fleet):
    return [command["id"] for command in fleet.send_request("commands")["commands"]]


def test_retransmitted_clear_does_not_undo_a_later_route(fleet):
    """Bug 981."""
    link = connect_link(fleet)

    def clear_mission():
        link.mav.mission_clear_all_send(1, 1)
        return receive_message(link, "MISSION_ACK").type

    assert [clear_mission(), clear_mission()] == [ACCEPTED, ACCEPTED]
    execute_command(fleet, "set-route", [{"latitude": 47, "longitude": 8, "altitude": 900}])
    assert clear_mission() == mavutil.mavlink.MAV_MISSION_DENIED
    assert list_command_ids(fleet)[:-1] == ["later"]


def set_parameter(link, name, value):
    link.mav.param_set_send(1, 1, name, value, mavutil.mavlink.MAV_PARAM_TYPE_REAL32)
    return receive_message(link, "PARAM_VALUE").param_value


def test_retransmitted_parameter_does_not_undo_a_later_value(fleet):
    """Bug 981."""
    link = connect_link(fleet)
    assert [set_parameter(link, b"MASS", 500), set_parameter(link, b"MASS", 500)] == [500, 500]
    execute_command(fleet, "set-parameters", {"mass": 600, "lost_link_timeout": 30, "elevation": 100})
    assert [set_parameter(link, b"ELEVATION", 700), set_parameter(link, b"MASS", 500)] == [700, 600]
    assert len(list_command_ids(fleet)) == 3


def test_relative_altitude_is_above_the_acknowledged_home(fleet):
    """Bug 983."""
    link, frame = connect_link(fleet), mavutil.mavlink.MAV_FRAME_GLOBAL_RELATIVE_ALT
    for elevation_m in (1500, 2500, 3500):
        assert set_parameter(link, b"ELEVATION", elevation_m) == elevation_m
        link.mav.mission_count_send(1, 1, 1)
        link.mav.mission_item_int_send(1, 1, 0, frame, WAYPOINT, 0, 1, 0, 0, 0, 0, 470000000, 80000000, 300)
        assert receive_message(link, "MISSION_ACK").type == ACCEPTED
        assert list_altitudes(fleet) == [elevation_m + 300]


@pytest.mark.parametrize("altitude_m", [1100, 3100])
def test_item_of_an_upload_that_began_elsewhere_gets_no_earlier_result(fleet, altitude_m):
    """Bug 982. The parameter's reply follows any reply to the item."""
    link = connect_link(fleet)
    upload_items(link, [1000, 1100], 2)
    assert receive_message(link, "MISSION_ACK").type == ACCEPTED
    link.mav.mission_item_int_send(1, 1, 1, 0, WAYPOINT, 0, 1, 0, 0, 0, 0, 470000000, 80000000, altitude_m)
    link.mav.param_request_read_send(1, 1, b"MASS", -1)
    assert receive_message(link, ["MISSION_ACK", "PARAM_VALUE"]).get_type() == "PARAM_VALUE"
