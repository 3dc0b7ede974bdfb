"""An acknowledged effect must survive a start that begins without any replica, in any start order.

Steps, on two onboard hosts and one gateway host:
1. The second onboard host is stopped. release-cargo and cut-fuel-valve take effect.
2. The other hosts are stopped with SIGTERM, and the airframe's host gets an empty disk.
3. The airframe's host starts, the second onboard host 12 s later, and the gateway's host 5 s after that.
With --control both onboard hosts start together. Only requests of the original `session` are judged.
Promises: PHY-1 and OPS-9.
The cause and the fix are in journal/bug-333-blank-start-skips-ground-replica.md.
"""

import shutil
import time
from itertools import groupby
from operator import itemgetter

from deployment import require_setup
from operator_procedures import (
    IS_CONTROL,
    ReconfigurableDeployment,
    execute_action,
    list_addresses,
    post_action,
    run_isolated,
)


def test_effects(binary: str) -> str | None:
    onboard_hosts, [gateway] = list_addresses(1, 2), list_addresses(101, 1)
    with ReconfigurableDeployment(binary) as fleet:
        fleet.write_fleet_file(1, onboard_hosts, [[gateway]])
        fleet.run_keygen()
        fleet.start_hosts()
        fleet.wait_for_flight()
        execute_action(gateway, 0, "turn", "set-heading", value=91)
        time.sleep(2)
        fleet.terminate_hosts(onboard_hosts[1])
        time.sleep(1.5)
        actions = ("release-cargo", "cut-fuel-valve")
        states = [post_action(gateway, 0, action, action)[1].get("state") for action in actions]
        session = fleet.physics.get_latest()["session"]
        fleet.terminate_hosts()
        shutil.rmtree(fleet.root / onboard_hosts[0])
        for host, delay_s in zip(fleet.hosts, (0, 17, 0) if IS_CONTROL else (12, 5, 0), strict=True):
            fleet.start_hosts(host)
            time.sleep(delay_s)
        fleet.wait_for_flight()
        time.sleep(3)
        requests = [request for request in list(fleet.physics.requests[0]) if request["session"] == session]
        levels = [level for level, _ in groupby(map(itemgetter("release_count", "is_fuel_cut"), requests))]
        expected = [(0, False), (1, False), (1, True)]
        require_setup(levels[:3] == expected, f"the physics did not get both effects: {levels}")
        summary = f"the commands were {states}, and their session got (release_count, is_fuel_cut) = {levels}"
        print(summary)
        return summary if "executed" in states and levels != expected else None


run_isolated(test_effects)
