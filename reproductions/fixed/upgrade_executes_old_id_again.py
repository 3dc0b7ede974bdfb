"""After an upgrade from fleet file version 1, the setpoints are lost, and a retried release-cargo can execute a
second time.

Steps: On version 1, execute release-cargo and set-altitude 4500. Upgrade to three lanes and three replicas as
CHANGELOG.md describes. Start every host but the original gateway's. After 6 s, retry release-cargo with the same ID,
and start that host. Got: The altitude setpoint is 3000. If the old binary is commit 41f8a46, the record also has two
executions of the ID. Expected: One execution, and 4500. docs/deployment.md: "Hosts may start in any order".
GERROW_41F8A46 is the path of the binary that runs before the upgrade, by default the same binary.
"""

import json
import os
import signal
import time

from deployment import Deployment, require_executed, retry_request

from fleet import run_main

COMMANDS_PATH = "/v1/aircraft/0/commands?wait_ms=12000"
RELEASE_COMMAND = {"id": "flight-12-drop", "action": "release-cargo"}


def reproduce_fault(binary: str) -> str | None:
    old_binary = os.path.abspath(os.environ.get("GERROW_41F8A46", binary))
    with Deployment(old_binary, onboard_count=6, gateway_count=1, version=1) as fleet:
        [gateway] = fleet.gateway_hosts
        fleet.start_hosts()
        fleet.wait_for_flight()
        time.sleep(1)
        for command in (RELEASE_COMMAND, {"id": "climb", "action": "set-altitude", "value": 4500}):
            require_executed(retry_request(gateway, "POST", COMMANDS_PATH, command))
        time.sleep(2)
        fleet.stop_hosts(signal_number=signal.SIGTERM)
        fleet.binary = binary
        fleet.configure_hosts(onboard_count=6, gateway_count=3)
        fleet.start_hosts(*fleet.onboard_hosts, *fleet.gateway_hosts[1:])
        time.sleep(6)
        reply = retry_request(fleet.gateway_hosts[1], "POST", COMMANDS_PATH, RELEASE_COMMAND)
        fleet.start_hosts(gateway)
        time.sleep(8)
        altitude_m = retry_request(gateway, "GET", "/v1/aircraft/0")["setpoints"]["altitude_m"]
        fleet.stop_hosts(signal_number=signal.SIGTERM)
        events = map(json.loads, fleet.run_gerrow("export", *fleet.hosts).stdout.splitlines())
    frames = [
        event["frame"] for event in events if event["event"] == "executed" and event["id"] == RELEASE_COMMAND["id"]
    ]
    if len(frames) != 1 or altitude_m != 4500:
        return (
            f"the retry is {reply.get('state')}; the ID executed in frames {frames}, expected one frame; "
            f"altitude_m is {altitude_m}, expected 4500"
        )
    return None


if __name__ == "__main__":
    run_main(reproduce_fault)
