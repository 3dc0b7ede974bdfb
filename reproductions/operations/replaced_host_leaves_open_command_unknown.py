"""A release that is open at an orderly stop stays `unknown` after its actuator's host is replaced without a move.

Steps, with five onboard hosts and an airframe host: a release waits for physics that doesn't reply, and all machines
get SIGTERM, the airframe's last. The cargo actuator's host is replaced, for which keygen requires no move.
With --control another onboard host is replaced. With --move the operator runs move-data although it is not required.

Promises: B2; docs/airframe.md, a command may stay `unknown` "unless the airframe's host and its actuator's both stopped
cleanly".
"""

import sys
import time

from deployment import get_json
from operations_support import change_fleet
from operator_procedures import (
    IS_CONTROL,
    ReconfigurableDeployment,
    execute_action,
    list_addresses,
    post_action,
    run_isolated,
)

from fleet import wait_until


def test_open_command(binary: str) -> str | None:
    [gateway], onboard_hosts, airframe_hosts = list_addresses(101, 1), list_addresses(1, 5), list_addresses(50, 1)
    with ReconfigurableDeployment(binary) as fleet:
        fleet.write_fleet_file(1, onboard_hosts, [[gateway]], airframe_hosts=airframe_hosts)
        fleet.run_keygen()
        fleet.start_hosts()
        fleet.wait_for_flight()
        execute_action(gateway, 0, "first", "release-cargo")
        [actuator_index] = [index for index, host in enumerate(onboard_hosts) if fleet.find_pid(host, "actuator:cargo")]
        time.sleep(3)
        fleet.physics.is_running = False
        time.sleep(0.2)
        post_action(gateway, 0, "drop", "release-cargo", 100)
        fleet.terminate_hosts(gateway, *onboard_hosts)
        fleet.terminate_hosts()
        fleet.physics.is_running = True
        [onboard_hosts[(actuator_index + IS_CONTROL) % 5]] = list_addresses(10, 1)
        settings = dict(airframe_hosts=airframe_hosts, is_move_forced="--move" in sys.argv)
        print("data moved:", change_fleet(fleet, 1, onboard_hosts, [[gateway]], **settings))
        fleet.start_hosts()
        fleet.wait_for_flight()
        path = "/v1/commands/drop"
        if not wait_until(lambda: get_json(gateway, path)["state"] in ("executed", "refused", "lost"), 20, 0.2):
            command = get_json(gateway, path)
            return f"the release is {command['state']!r} 20 s after the start: {command['reason']}"
    return None


run_isolated(test_open_command)
