"""On a link with a round trip of 0.6 s, MAVSDK gets SUCCESS for a denied altitude and a denial for one that executes.

Steps: one MAVSDK client, one gateway, and a relay that delays each datagram by 0.3 s and loses none. Call
`goto_location` with valid altitudes and with altitudes outside the envelope, in turn. With --control the delay is
0.1 s.

Promise: MAV-2. A command gets one final COMMAND_ACK, and ACCEPTED means that it executed.

This is fixed: see journal/bug-126-mavlink-slow-link.md.
"""

import math
import socket
import threading
import time

from deployment import get_json, require_setup
from operator_clients import IS_CONTROL, MAVLINK_BASE_PORT, isolate_process, start_fleet

from fleet import run_main

ONE_WAY_DELAY_S = 0.1 if IS_CONTROL else 0.3


def relay_datagrams(relay: socket.socket, gateway_address: tuple[str, int]) -> None:
    client_address = None
    while True:
        data, source = relay.recvfrom(4096)
        if source != gateway_address:
            client_address = source
        timer = threading.Timer(
            ONE_WAY_DELAY_S, relay.sendto, (data, client_address if source == gateway_address else gateway_address)
        )
        timer.daemon = True
        timer.start()


def test_slow_link(binary: str) -> str | None:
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
    with (
        start_fleet(binary, gateway_count=1) as fleet,
        Mavsdk(Configuration.create_with_component_type(ComponentType.GROUND_STATION)) as client,
    ):
        host, relay = fleet.gateway_hosts[0], socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        relay.bind(("127.0.0.1", 8200))
        threading.Thread(target=relay_datagrams, args=(relay, (host, MAVLINK_BASE_PORT)), daemon=True).start()
        client.add_any_connection("udpout://127.0.0.1:8200")
        action = Action(require_setup(client.first_autopilot(10), "MAVSDK found no autopilot within 10 s"))
        time.sleep(3)
        results = {value: set_altitude(value) for index in range(5) for value in (3001 + index, 20000 + index)}
        time.sleep(2)
        executed_values = [command["value"] for command in get_json(host, "/v1/commands?state=executed")["commands"]][
            ::-1
        ]
        print(results, "executed:", executed_values)
        wrong_results = {
            value: result
            for value, result in results.items()
            if result != "TIMEOUT" and (result == "SUCCESS") != (value in executed_values)
        }
        return (
            f"MAV-2 broken: {len(wrong_results)} of {len(results)} calls got a wrong result: {wrong_results}"
            if wrong_results
            else None
        )


run_main(test_slow_link)
