"""After one replica of three is killed, MAVSDK's next setpoint times out and is never stored.

Steps: MAVSDK has a link to each replica, through relays that delay all links but one by 30 ms. It sets 3100 m (the
leader's link is fastest) and 3200 m (a follower's link is fastest). That follower is killed. MAVSDK sets 3100 m.
With --control the follower keeps running.

Promise: FLT-2, one faulty replica costs no command; MAV-2.

This is fixed: see journal/bug-306-command-after-replica-change.md.
"""

import math
import socket
import threading
import time

from deployment import get_json, require_setup
from operator_clients import IS_CONTROL, MAVLINK_BASE_PORT, isolate_process, start_fleet, wait_for_commands

from fleet import run_main

RELAY_BASE_PORT = 8200


def relay_datagrams(relay: socket.socket, host: str, delays_s: dict[str, float]) -> None:
    gateway_address, client_address = (host, MAVLINK_BASE_PORT), None
    while True:
        data, source = relay.recvfrom(4096)
        if source == gateway_address:
            relay.sendto(data, client_address)
        else:
            client_address = source
            threading.Timer(delays_s.get(host, 0.03), relay.sendto, (data, gateway_address)).start()


def test_replica_loss(binary: str) -> str | None:
    from mavsdk import ComponentType, Configuration, Mavsdk
    from mavsdk.plugins.action import Action
    from mavsdk.plugins.action.action import ActionError

    def set_altitude(altitude_m: float, fastest_host: str) -> str:
        delays_s.clear()
        delays_s[fastest_host] = 0
        time.sleep(0.3)
        try:
            action.goto_location(math.nan, math.nan, altitude_m, math.nan)
        except ActionError as error:
            return error.result.name
        return "SUCCESS"

    isolate_process()
    configuration, delays_s = Configuration.create_with_component_type(ComponentType.GROUND_STATION), {}
    with start_fleet(binary) as fleet, Mavsdk(configuration) as client:
        wait_for_commands(fleet)
        leader, (follower, _) = fleet.get_replica_roles()
        for port, host in enumerate(fleet.gateway_hosts, RELAY_BASE_PORT):
            relay = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
            relay.bind(("127.0.0.1", port))
            threading.Thread(target=relay_datagrams, args=(relay, host, delays_s), daemon=True).start()
            client.add_any_connection(f"udpout://127.0.0.1:{port}")
        action = Action(require_setup(client.first_autopilot(10), "MAVSDK found no autopilot within 10 s"))
        time.sleep(2)
        results = [set_altitude(3100, leader), set_altitude(3200, follower)]
        require_setup(results == ["SUCCESS"] * 2, f"the first two setpoints got {results}")
        if not IS_CONTROL:
            fleet.stop_hosts(follower)
        result = set_altitude(3100, leader)
        values = [row["value"] for row in reversed(get_json(leader, "/v1/commands")["commands"])]
        summary = f"the third setpoint got {result}; stored values: {values}"
        print(summary)
        return None if (result, len(values)) == ("SUCCESS", 3) else f"FLT-2 broken: {summary}"


run_main(test_replica_loss)
