import hashlib
import math
import os
import shutil
import signal
import time
import urllib.error

import pytest
from pymavlink import mavutil
from pymavlink.dialects.v20 import common as mavlink

from fleet import TIMEOUT_S, wait_until

ACCEPTED, DENIED, FAILED = mavlink.MAV_RESULT_ACCEPTED, mavlink.MAV_RESULT_DENIED, mavlink.MAV_RESULT_FAILED
TEMPORARILY_REJECTED = mavlink.MAV_RESULT_TEMPORARILY_REJECTED
RELEASE_CARGO = (mavlink.MAV_CMD_DO_GRIPPER, 1, mavlink.GRIPPER_ACTION_RELEASE)
CUT_FUEL, RESTART_ENGINE = (mavlink.MAV_CMD_USER_1, 1), (mavlink.MAV_CMD_DO_ENGINE_CONTROL, 1)
CHANGE_ALTITUDE = mavlink.MAV_CMD_DO_CHANGE_ALTITUDE
COMMAND_OF_ANOTHER_DIALECT = 42007
SILENCE_S = 1.0


@pytest.fixture
def connect_client():
    clients = []

    def connect_client(port, target_system=1, **options):
        clients.append(mavutil.mavlink_connection(f"udpout:127.0.0.1:{port}", dialect="common", **options))
        clients[-1].target_system = target_system
        return clients[-1]

    yield connect_client
    for client in clients:
        client.close()


def receive_result(client, timeout_s=TIMEOUT_S):
    acknowledgement = client.recv_match(type="COMMAND_ACK", blocking=True, timeout=timeout_s)
    return acknowledgement and acknowledgement.result


def write_long(client, command, *parameters, confirmation=0):
    client.mav.command_long_send(client.target_system, 1, command, confirmation, *(parameters + (0,) * 7)[:7])


def send_long(client, command, *parameters, timeout_s=TIMEOUT_S, confirmation=0):
    write_long(client, command, *parameters, confirmation=confirmation)
    return receive_result(client, timeout_s)


def send_int(client, command, *parameters):
    parameters = (parameters + (0,) * 7)[:7]
    client.mav.command_int_send(client.target_system, 1, mavlink.MAV_FRAME_GLOBAL, command, 0, 0, *parameters)
    return receive_result(client)


def add_ticket(client, command):
    """Returns `command` with the last ticket that `client` has received for it."""
    name = {RELEASE_CARGO: "TKT_CARGO", CUT_FUEL: "TKT_FUEL", RESTART_ENGINE: "TKT_ENGINE"}[command]
    return (*(command + (0,) * 6)[:7], client.messages[f"NAMED_VALUE_INT[{name}]"].value)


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
    client = connect_client(fleet.mavlink_base_port + 1, target_system=2)
    for command in [
        (mavlink.MAV_CMD_DO_CHANGE_ALTITUDE, 3300),
        (mavlink.MAV_CMD_CONDITION_YAW, 120),
        (mavlink.MAV_CMD_DO_CHANGE_SPEED, mavlink.SPEED_TYPE_AIRSPEED, 140),
        RELEASE_CARGO,
        RESTART_ENGINE,
        CUT_FUEL,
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
        (mavlink.MAV_CMD_USER_2, 1, 2),
        (*CUT_FUEL, 0, 0, 0, 0, 0, 0.5),
        (CHANGE_ALTITUDE,),
        (mavlink.MAV_CMD_DO_REPOSITION,),
        (mavlink.MAV_CMD_CONDITION_YAW,),
        (mavlink.MAV_CMD_DO_CHANGE_SPEED,),
        (CHANGE_ALTITUDE, 50),
        (CHANGE_ALTITUDE, 3300, 0, 5),
        (mavlink.MAV_CMD_CONDITION_YAW, 10, 30),
        (mavlink.MAV_CMD_DO_CHANGE_SPEED, mavlink.SPEED_TYPE_AIRSPEED, 90, -1),
        (mavlink.MAV_CMD_DO_CHANGE_SPEED, mavlink.SPEED_TYPE_AIRSPEED, 140, 80),
        (mavlink.MAV_CMD_DO_REPOSITION, -1, 0, 0, 0, 0, 0, 3300),
        (*RESTART_ENGINE, 1),
        (*CUT_FUEL, 0, 0, 0, 47, 8, 500),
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
    write_long(client, COMMAND_OF_ANOTHER_DIALECT)
    acknowledgement = client.recv_match(type="COMMAND_ACK", blocking=True, timeout=TIMEOUT_S)
    assert acknowledgement.command == COMMAND_OF_ANOTHER_DIALECT
    assert acknowledgement.result == mavlink.MAV_RESULT_UNSUPPORTED
    for command, parameter in [(mavlink.MAV_CMD_DO_GRIPPER, 1), (CHANGE_ALTITUDE, 3300)]:
        client.mav.command_long_send(0, 0, command, 0, parameter, 0, 0, 0, 0, 0, 0)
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


@pytest.mark.parametrize("send_command", [send_long, send_int])
def test_p2_ticket_permits_one_more_release_and_keeps_its_result_across_a_restart(fleet, connect_client, send_command):
    client = connect_client(fleet.mavlink_base_port)
    assert send_command(client, *RELEASE_CARGO) == ACCEPTED
    second_release = add_ticket(client, RELEASE_CARGO)
    assert [send_command(client, *second_release) for _ in range(2)] == [ACCEPTED] * 2
    assert client.messages["COMMAND_ACK"].result_param2 == second_release[-1]
    unused_release = add_ticket(client, RELEASE_CARGO)
    restart_gateway(fleet)
    assert send_long(client, *unused_release, timeout_s=SILENCE_S) is None
    assert [send_command(client, *second_release), send_command(client, *RELEASE_CARGO)] == [ACCEPTED, DENIED]
    assert len(fleet.list_executed_ids("actuator:cargo")) == 2


def test_p2_gap_leaves_an_action_unacknowledged_until_it_is_waived_and_blocks_no_setpoint(fleet, connect_client):
    client = connect_client(fleet.mavlink_base_port)
    assert [send_long(client, *RELEASE_CARGO), send_long(client, CHANGE_ALTITUDE, 3100)] == [ACCEPTED] * 2
    fleet.lose_command_history(0)
    assert send_long(client, *RELEASE_CARGO, timeout_s=SILENCE_S) is None
    assert send_long(client, CHANGE_ALTITUDE, 3200) == ACCEPTED
    assert [command["action"] for command in fleet.send_request("commands")["commands"]] == ["set-altitude"]
    fleet.run_subcommand("waive", "0", "cargo", "--yes", "--gateway", fleet.url)
    assert send_long(client, *RELEASE_CARGO) == ACCEPTED


def test_p5_refusal_is_replayed_and_a_ticket_tries_again(fleet, connect_client):
    client = connect_client(fleet.mavlink_base_port)
    with fleet.pause_processes(0, "channel:0", "channel:1"):
        wait_until(lambda: fleet.send_request("aircraft/0")["healthy_channel_count"] == 1, "one healthy channel")
        assert send_long(client, *RELEASE_CARGO) == FAILED
    fleet.wait_until_flying()
    assert send_long(client, *RELEASE_CARGO) == FAILED
    assert send_long(client, *add_ticket(client, RELEASE_CARGO)) == ACCEPTED
    assert len(fleet.list_executed_ids("actuator:cargo")) == 1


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


def test_one_message_on_two_links_commands_only_its_target(fleet, connect_client):
    clients = [connect_client(fleet.mavlink_base_port + number, target_system=2) for number in (0, 1)]
    for client in clients:
        write_long(client, *RELEASE_CARGO)
    assert [client.wait_heartbeat(timeout=TIMEOUT_S).get_srcSystem() for client in clients] == [1, 2]
    assert [receive_result(clients[1]), receive_result(clients[0], SILENCE_S)] == [ACCEPTED, None]
    assert fleet.list_executed_ids("actuator:cargo") == ["mavlink-1-release-cargo-1"]


def test_repeat_is_denied_once_the_action_is_undone_or_comes_from_another_client(fleet, connect_client):
    client = connect_client(fleet.mavlink_base_port)
    assert [send_long(client, *command) for command in (CUT_FUEL, CUT_FUEL, RESTART_ENGINE)] == [
        ACCEPTED,
        ACCEPTED,
        DENIED,
    ]
    restart = add_ticket(client, RESTART_ENGINE)
    assert [send_long(client, *restart), send_long(client, *CUT_FUEL)] == [ACCEPTED, DENIED]
    assert send_long(connect_client(fleet.mavlink_base_port, source_system=254), *restart) == DENIED
    assert send_long(client, *restart) == ACCEPTED
    fleet.send_request("aircraft/0/commands?wait_ms=15000", {"id": "cut", "action": "cut-fuel-valve"})
    assert [send_long(client, *restart), send_long(client, *add_ticket(client, CUT_FUEL))] == [DENIED, ACCEPTED]
    assert [len(fleet.list_executed_ids(f"actuator:{name}")) for name in ("fuel", "engine")] == [3, 1]


def test_acknowledgements_keep_the_order_and_a_retransmission_changes_nothing(fleet, connect_client):
    client = connect_client(fleet.mavlink_base_port)
    for altitude_m in (3100, 99_000, 3200):
        write_long(client, CHANGE_ALTITUDE, altitude_m)
    assert [receive_result(client) for _ in range(3)] == [ACCEPTED, DENIED, ACCEPTED]
    assert send_long(client, CHANGE_ALTITUDE, 3200, confirmation=1) == ACCEPTED
    assert send_long(client, CHANGE_ALTITUDE, 3100, confirmation=1) == mavlink.MAV_RESULT_TEMPORARILY_REJECTED
    assert [command["value"] for command in fleet.send_request("commands")["commands"]] == [3200, 3100]


def test_p3_command_expires_in_the_socket_of_a_paused_gateway(fleet, connect_client):
    client = connect_client(fleet.mavlink_base_port)
    with fleet.pause_processes(0, "gateway"):
        write_long(client, *RELEASE_CARGO)
        time.sleep(10.5)
    assert receive_result(client) == FAILED
    assert fleet.list_executed_ids("actuator:cargo") == []


def test_positions_continue_in_the_safe_state_and_on_the_aircraft_clock(fleet, connect_client):
    def receive_position():
        client = connect_client(fleet.mavlink_base_port)
        client.mav.heartbeat_send(mavlink.MAV_TYPE_GCS, mavlink.MAV_AUTOPILOT_INVALID, 0, 0, 0)
        return client.recv_match(type="GLOBAL_POSITION_INT", blocking=True, timeout=TIMEOUT_S)

    with fleet.pause_processes(0, "channel:0", "channel:1"):
        wait_until(lambda: fleet.send_request("aircraft/0")["mode"] == "safe_state", "the safe state")
        first, second = receive_position(), receive_position()
    assert second.lon > first.lon
    restart_gateway(fleet)
    assert 0 < (receive_position().time_boot_ms - second.time_boot_ms) % 2**32 < 2**31


@pytest.mark.parametrize("setpoint_count", [300, 5000])
def test_flood_of_setpoints_does_not_hold_up_a_fuel_cut(fleet, connect_client, setpoint_count):
    flooder, client = connect_client(fleet.mavlink_base_port), connect_client(fleet.mavlink_base_port)
    for index in range(setpoint_count):
        write_long(flooder, CHANGE_ALTITUDE, 3000 + index / 100)
        time.sleep(0.0005)
    # A full socket buffer may drop the request. Every repeat names the same command.
    assert any(send_long(client, *CUT_FUEL, timeout_s=0.5) == ACCEPTED for _ in range(6))


def list_values(fleet):
    return [command["value"] for command in fleet.send_request("commands")["commands"]]


def start_with_signing(fleet, tmp_path):
    """Returns the key of aircraft 0."""
    gateway_key, key_file = os.urandom(32).hex(), tmp_path / "mavlink.key"
    key_file.touch(0o600)
    key_file.write_text(gateway_key + "\n")
    fleet.start_processes("--mavlink-signing-key-file", str(key_file))
    return hashlib.sha256(f"{gateway_key}:0".encode()).digest()


def test_unsigned_client_gets_only_telemetry_once_tokens_are_required(stopped_fleet, connect_client):
    fleet = stopped_fleet
    fleet.start_processes(operator=("ada", "view"))
    client = connect_client(fleet.mavlink_base_port)
    assert [send_long(client, *RELEASE_CARGO), send_long(client, CHANGE_ALTITUDE, 3100)] == [DENIED] * 2
    assert client.recv_match(type="GLOBAL_POSITION_INT", blocking=True, timeout=TIMEOUT_S)
    assert list_values(fleet) == []


@pytest.mark.parametrize("keeps_journal", [True, False])
def test_retransmission_after_a_restart_undoes_no_later_setpoint(fleet, connect_client, keeps_journal):
    client = connect_client(fleet.mavlink_base_port)
    assert send_long(client, CHANGE_ALTITUDE, 3100) == ACCEPTED
    fleet.send_request("aircraft/0/commands?wait_ms=15000", {"id": "later", "action": "set-altitude", "value": 4000})
    fleet.stop_processes()
    if not keeps_journal:
        shutil.rmtree(fleet.data_directory / "data/gateway-0")
    fleet.start_processes("--mavlink-unsigned-setpoints")
    assert send_long(client, CHANGE_ALTITUDE, 3100, confirmation=1) == TEMPORARILY_REJECTED
    assert sorted(list_values(fleet)) == [3100, 4000]
    time.sleep(5)
    assert send_long(client, CHANGE_ALTITUDE, 3100) == ACCEPTED


def test_retransmission_gets_no_old_result_after_another_clients_setpoint(fleet, connect_client):
    client, other_client = (connect_client(fleet.mavlink_base_port, source_system=system) for system in (255, 254))
    assert [send_long(client, CHANGE_ALTITUDE, 3100), send_long(other_client, CHANGE_ALTITUDE, 4000)] == [ACCEPTED] * 2
    assert send_long(client, CHANGE_ALTITUDE, 3100, confirmation=1) == TEMPORARILY_REJECTED


def test_only_one_of_two_concurrent_releases_is_accepted(fleet, connect_client):
    clients = [connect_client(fleet.mavlink_base_port, source_system=system) for system in (255, 254)]
    with fleet.pause_processes(0, "gateway"):
        for client in clients:
            write_long(client, *RELEASE_CARGO)
    assert [receive_result(client) for client in clients] == [ACCEPTED, DENIED]


def test_another_clients_release_is_denied_after_the_loss_of_the_journal(fleet, connect_client):
    assert send_long(connect_client(fleet.mavlink_base_port), *RELEASE_CARGO) == ACCEPTED
    fleet.stop_processes()
    shutil.rmtree(fleet.data_directory / "data/gateway-0")
    fleet.start_processes()
    assert send_long(connect_client(fleet.mavlink_base_port, source_system=254), *RELEASE_CARGO) == DENIED


def test_http_client_cannot_take_the_id_of_an_attempt(fleet, connect_client):
    with pytest.raises(urllib.error.HTTPError, match="400"):
        fleet.send_request(
            "aircraft/0/commands", {"id": "mavlink-0-cut-fuel-valve-2", "action": "set-heading", "value": 9}
        )
    assert send_long(connect_client(fleet.mavlink_base_port), *CUT_FUEL) == ACCEPTED
    retry = {"id": "mavlink-0-cut-fuel-valve-1", "action": "cut-fuel-valve"}
    assert fleet.send_request("aircraft/0/commands", retry)["state"] == "executed"


def test_client_catches_up_with_a_timestamp_that_an_earlier_boot_accepted(stopped_fleet, connect_client, tmp_path):
    fleet = stopped_fleet
    key = start_with_signing(fleet, tmp_path)
    fast_client, client = (connect_client(fleet.mavlink_base_port) for _ in range(2))
    fast_client.setup_signing(key)
    fast_client.mav.signing.timestamp += 3600 * 100_000
    assert send_long(fast_client, CHANGE_ALTITUDE, 3100) == ACCEPTED
    restart_gateway(fleet)
    client.setup_signing(key)
    assert any(send_long(client, CHANGE_ALTITUDE, 3200, timeout_s=SILENCE_S) == ACCEPTED for _ in range(10))
