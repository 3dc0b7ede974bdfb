import hashlib
import math
import os
import signal

import pytest
from pymavlink import mavutil
from pymavlink.dialects.v20 import common as mavlink

from fleet import TIMEOUT_S, wait_until

ACCEPTED, DENIED, FAILED = mavlink.MAV_RESULT_ACCEPTED, mavlink.MAV_RESULT_DENIED, mavlink.MAV_RESULT_FAILED
RELEASE_CARGO = (mavlink.MAV_CMD_DO_GRIPPER, 1, mavlink.GRIPPER_ACTION_RELEASE)
REARM_COMMAND = mavlink.MAV_CMD_USER_2
SILENCE_S = 1.0


@pytest.fixture
def connect_client():
    clients = []

    def connect_client(port):
        clients.append(mavutil.mavlink_connection(f"udpout:127.0.0.1:{port}", dialect="common"))
        return clients[-1]

    yield connect_client
    for client in clients:
        client.close()


def receive_result(client, timeout_s=TIMEOUT_S):
    acknowledgement = client.recv_match(type="COMMAND_ACK", blocking=True, timeout=timeout_s)
    return acknowledgement and acknowledgement.result


def send_long(client, command, *parameters, timeout_s=TIMEOUT_S):
    client.mav.command_long_send(1, 1, command, 0, *(parameters + (0,) * 7)[:7])
    return receive_result(client, timeout_s)


def send_int(client, command, *parameters):
    client.mav.command_int_send(1, 1, mavlink.MAV_FRAME_GLOBAL, command, 0, 0, *(parameters + (0,) * 7)[:7])
    return receive_result(client)


def restart_gateway(fleet):
    os.kill(fleet.get_gateway_pid(), signal.SIGKILL)
    fleet.wait_until_flying()


def test_telemetry_reaches_a_client_that_has_sent_a_mavlink_1_heartbeat(fleet, connect_client):
    client = connect_client(fleet.mavlink_base_port)
    client.mav.heartbeat_send(mavlink.MAV_TYPE_GCS, mavlink.MAV_AUTOPILOT_INVALID, 0, 0, 0, force_mavlink1=True)
    heartbeat, position, attitude = (
        client.recv_match(type=name, blocking=True, timeout=TIMEOUT_S)
        for name in ("HEARTBEAT", "GLOBAL_POSITION_INT", "ATTITUDE")
    )
    assert (heartbeat.get_srcSystem(), heartbeat.system_status) == (1, mavlink.MAV_STATE_ACTIVE)
    assert position.alt / 1000 == pytest.approx(3000, abs=50)
    assert position.vy / 100 == pytest.approx(150, abs=15)
    assert math.degrees(attitude.yaw) == pytest.approx(90, abs=10)


@pytest.mark.parametrize("send_command", [send_long, send_int])
def test_each_action_executes_with_one_final_acknowledgement(fleet, connect_client, send_command):
    client = connect_client(fleet.mavlink_base_port + 1)
    for command in [
        (mavlink.MAV_CMD_DO_CHANGE_ALTITUDE, 3300),
        (mavlink.MAV_CMD_CONDITION_YAW, 120),
        (mavlink.MAV_CMD_DO_CHANGE_SPEED, mavlink.SPEED_TYPE_AIRSPEED, 140),
        RELEASE_CARGO,
        (mavlink.MAV_CMD_USER_1, 1),
        (mavlink.MAV_CMD_DO_ENGINE_CONTROL, 1),
    ]:
        assert send_command(client, *command) == ACCEPTED
    assert receive_result(client, SILENCE_S) is None

    expected_setpoints = {"altitude_m": 3300, "heading_deg": 120, "airspeed_m_s": 140}
    wait_until(lambda: fleet.send_request("aircraft/1")["setpoints"] == expected_setpoints, "the new setpoints")
    for actuator, action in {"cargo": "release-cargo", "fuel": "cut-fuel-valve", "engine": "restart-engine"}.items():
        assert fleet.list_executed_ids(f"actuator:{actuator}") == [f"mavlink-1-{action}-1"]


def test_zeroed_and_invalid_parameters_submit_nothing(fleet, connect_client):
    client = connect_client(fleet.mavlink_base_port)
    for command in [
        (mavlink.MAV_CMD_DO_GRIPPER,),
        (mavlink.MAV_CMD_DO_ENGINE_CONTROL,),
        (mavlink.MAV_CMD_USER_1,),
        (REARM_COMMAND,),
        (mavlink.MAV_CMD_DO_GRIPPER, 1, mavlink.GRIPPER_ACTION_GRAB),
        (mavlink.MAV_CMD_DO_GRIPPER, 1, math.nan),
        (mavlink.MAV_CMD_DO_CHANGE_ALTITUDE, math.nan),
        (mavlink.MAV_CMD_DO_CHANGE_ALTITUDE, 99_000),
        (mavlink.MAV_CMD_CONDITION_YAW, 10, 0, 0, 1),
        (mavlink.MAV_CMD_DO_CHANGE_SPEED, mavlink.SPEED_TYPE_GROUNDSPEED, 140),
        (mavlink.MAV_CMD_DO_REPOSITION, 0, 0, 0, 0, 47_000_000, 8_000_000, 3300),
    ]:
        assert (send_long(client, *command), send_int(client, *command)) == (DENIED, DENIED), command
    assert send_long(client, mavlink.MAV_CMD_NAV_LAND) == mavlink.MAV_RESULT_UNSUPPORTED
    client.mav.command_long_send(0, 0, mavlink.MAV_CMD_DO_GRIPPER, 0, 1, 0, 0, 0, 0, 0, 0)
    assert receive_result(client) == DENIED
    assert fleet.send_request("commands")["commands"] == []


def test_p2_cargo_is_released_once_when_acknowledgements_are_dropped(fleet, relay, connect_client):
    client = connect_client(relay.port)
    for _ in range(3):
        assert send_long(client, *RELEASE_CARGO, timeout_s=0.5) is None
    wait_until(lambda: relay.dropped_count, "a dropped acknowledgement")
    restart_gateway(fleet)
    relay.drops_acknowledgements = False
    assert send_long(client, *RELEASE_CARGO) == ACCEPTED
    assert fleet.list_executed_ids("actuator:cargo") == ["mavlink-0-release-cargo-1"]


def test_p2_rearm_permits_one_more_release_and_survives_a_restart(fleet, connect_client):
    client = connect_client(fleet.mavlink_base_port)
    assert send_long(client, REARM_COMMAND, 1, 2) == DENIED
    assert send_long(client, *RELEASE_CARGO) == ACCEPTED
    assert send_long(client, REARM_COMMAND, 1, 3) == DENIED
    assert [send_long(client, REARM_COMMAND, 1, 2) for _ in range(2)] == [ACCEPTED] * 2
    restart_gateway(fleet)
    assert send_long(client, *RELEASE_CARGO) == ACCEPTED
    assert send_long(client, REARM_COMMAND, 1, 2) == DENIED
    assert send_long(client, *RELEASE_CARGO) == ACCEPTED
    assert fleet.list_executed_ids("actuator:cargo") == ["mavlink-0-release-cargo-1", "mavlink-0-release-cargo-2"]


def test_p5_refusal_is_replayed_until_the_action_is_rearmed(fleet, connect_client):
    client = connect_client(fleet.mavlink_base_port)
    with fleet.pause_processes(0, "channel:0", "channel:1"):
        wait_until(lambda: fleet.send_request("aircraft/0")["healthy_channel_count"] == 1, "one healthy channel")
        assert send_long(client, *RELEASE_CARGO) == FAILED
    fleet.wait_until_flying()
    assert send_long(client, *RELEASE_CARGO) == FAILED
    assert send_long(client, REARM_COMMAND, 1, 2) == ACCEPTED
    assert send_long(client, *RELEASE_CARGO) == ACCEPTED
    assert fleet.list_executed_ids("actuator:cargo") == ["mavlink-0-release-cargo-2"]


def test_signing_rejects_unsigned_misdirected_and_replayed_commands(stopped_fleet, connect_client, tmp_path):
    fleet, gateway_key, key_file = stopped_fleet, os.urandom(32).hex(), tmp_path / "mavlink.key"
    key_file.touch(0o600)
    key_file.write_text(gateway_key + "\n")
    fleet.start_processes("--mavlink-signing-key-file", str(key_file))
    unsigned_client, misdirected_client, client = (connect_client(fleet.mavlink_base_port) for _ in range(3))
    misdirected_client.setup_signing(hashlib.sha256(f"{gateway_key}:1".encode()).digest())
    client.setup_signing(hashlib.sha256(f"{gateway_key}:0".encode()).digest())
    for rejected_client in (unsigned_client, misdirected_client):
        assert send_long(rejected_client, *RELEASE_CARGO, timeout_s=SILENCE_S) is None

    # pymavlink discards a reply that is not signed with its key.
    sent_frames = []
    client.mav.set_send_callback(lambda message: sent_frames.append(message.get_msgbuf()))
    assert send_long(client, mavlink.MAV_CMD_DO_CHANGE_ALTITUDE, 3100) == ACCEPTED
    client.write(sent_frames[0])
    assert receive_result(client, SILENCE_S) is None
    restart_gateway(fleet)
    client.write(sent_frames[0])
    assert receive_result(client, SILENCE_S) is None
    assert send_long(client, mavlink.MAV_CMD_DO_CHANGE_ALTITUDE, 3200) == ACCEPTED
    assert [command["value"] for command in fleet.send_request("commands")["commands"]] == [3200, 3100]
