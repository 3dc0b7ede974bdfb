"""A gateway of 252 aircraft, of which none runs: a command that gets through waits for its aircraft."""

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
        mavlink_unsigned_setpoints = true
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

    def receive_texts(links: list[mavutil.mavfile]) -> list[str]:
        return [link.recv_match(type="STATUSTEXT", blocking=True, timeout=TIMEOUT_S).text for link in links]

    [submission_text] = receive_texts(set_altitude(2, 251))
    assert submission_text.startswith("unknown: nothing was stored")
    # Both copies are denied, unless a busy machine delays one by over 100 ms.
    assert any("the same system ID" in text for text in receive_texts(set_altitude(1, 0, 250)))
