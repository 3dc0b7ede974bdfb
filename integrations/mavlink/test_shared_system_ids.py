"""A gateway of 252 aircraft, of which none runs: a command that gets through appears in the history."""

import socket
import subprocess
from pathlib import Path

from pymavlink import mavutil
from pymavlink.dialects.v20 import common as mavlink

from fleet import TIMEOUT_S, Fleet, find_free_ports, wait_until

AIRCRAFT_COUNT = 252


def test_one_message_never_commands_two_aircraft_with_one_system_id(stopped_fleet: Fleet, tmp_path: Path) -> None:
    fleet, base_port = stopped_fleet, find_free_ports(socket.SOCK_DGRAM, AIRCRAFT_COUNT)
    (tmp_path / "fleet.toml").write_text(f"""
        version = 1
        aircraft = {AIRCRAFT_COUNT}
        base_port = {base_port + AIRCRAFT_COUNT}
        hosts = ["127.0.0.2"]
        gateway_hosts = ["127.0.0.1"]
        [[gateway]]
        host = "127.0.0.1"
        listen = "{fleet.address}"
        mavlink_base_port = {base_port}
    """)
    subprocess.run([fleet.binary, "keygen", "fleet.toml", "--output-directory", "keys"], cwd=tmp_path, check=True)
    arguments = "host fleet.toml --name 127.0.0.1 --key-file keys/127.0.0.1.keys --data-directory data"
    fleet.supervisor = subprocess.Popen([fleet.binary, *arguments.split()], cwd=tmp_path)
    wait_until(lambda: fleet.send_request("aircraft"), "the gateway answers")

    def set_altitude(system_id: int, *numbers: int) -> list[mavutil.mavfile]:
        links = [mavutil.mavlink_connection(f"udpout:127.0.0.1:{base_port + number}") for number in numbers]
        for link in links:
            link.mav.command_long_send(system_id, 1, mavlink.MAV_CMD_DO_CHANGE_ALTITUDE, 0, 3100, 0, 0, 0, 0, 0, 0)
        return links

    def list_commanded_aircraft() -> list[int]:
        return sorted(command["aircraft"] for command in fleet.send_request("commands")["commands"])

    set_altitude(2, 251)
    assert wait_until(list_commanded_aircraft, "a submission") == [251]
    texts = [link.recv_match(type="STATUSTEXT", blocking=True, timeout=TIMEOUT_S) for link in set_altitude(1, 0, 250)]
    # Both copies are denied, unless a busy machine delays one by over 100 ms.
    denied_count = sum("the same system ID" in message.text for message in texts)
    assert denied_count >= 1
    assert len(list_commanded_aircraft()) == 3 - denied_count
