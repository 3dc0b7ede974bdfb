"""On a slow link that loses a call's first frames, MAVSDK times out, and takes the late result for its next call's.

Steps: one MAVSDK client, one gateway, and a relay that delays each datagram by 0.3 s. The relay drops the first three
of the four transmissions of a valid altitude. The client times out, and at once sends an altitude outside the envelope.
With --control nothing is dropped.

Promise: MAV-2, ACCEPTED means that the command executed.

Cause: a COMMAND_ACK names only the MAV_CMD, and MAVSDK does not count its attempts, so the gateway can't tell the last
from a first one. See journal/bug-126-mavlink-slow-link.md.
"""

import math
import socket
import struct
import threading
import time

from deployment import require_setup
from operator_clients import IS_CONTROL, MAVLINK_BASE_PORT, isolate_process, start_fleet

from fleet import run_main

ONE_WAY_DELAY_S, RELAY_PORT, VALID_ALTITUDE_M = 0.3, 8200, 3100


def relay_datagrams(relay: socket.socket, gateway_address: tuple[str, int]) -> None:
    client_address, remaining_drop_count = None, 0 if IS_CONTROL else 3
    while True:
        data, source = relay.recvfrom(4096)
        if source != gateway_address:
            client_address = source
            if remaining_drop_count and struct.pack("<f", VALID_ALTITUDE_M) in data:
                remaining_drop_count -= 1
                continue
        destination = client_address if source == gateway_address else gateway_address
        timer = threading.Timer(ONE_WAY_DELAY_S, relay.sendto, (data, destination))
        timer.daemon = True
        timer.start()


def test_late_acknowledgement(binary: str) -> str | None:
    from mavsdk import ComponentType, Configuration, Mavsdk
    from mavsdk.plugins.action import Action
    from mavsdk.plugins.action.action import ActionError

    def set_altitude(altitude_m: float) -> str:
        try:
            action.goto_location(math.nan, math.nan, altitude_m, math.nan)
        except ActionError as error:
            return error.result.name
        return "SUCCESS"

    isolate_process()
    configuration = Configuration.create_with_component_type(ComponentType.GROUND_STATION)
    with start_fleet(binary, gateway_count=1) as fleet, Mavsdk(configuration) as client:
        relay = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        relay.bind(("127.0.0.1", RELAY_PORT))
        gateway_address = (fleet.gateway_hosts[0], MAVLINK_BASE_PORT)
        threading.Thread(target=relay_datagrams, args=(relay, gateway_address), daemon=True).start()
        client.add_any_connection(f"udpout://127.0.0.1:{RELAY_PORT}")
        action = Action(require_setup(client.first_autopilot(10), "MAVSDK found no autopilot within 10 s"))
        time.sleep(5)
        results = [set_altitude(VALID_ALTITUDE_M), set_altitude(20000)]
        print(results)
        return f"MAV-2 broken: the valid and the invalid altitude got {results}" if results[1] == "SUCCESS" else None


run_main(test_late_acknowledgement)
