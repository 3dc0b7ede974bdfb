"""An acknowledged effect must survive a change of the fleet, in any start order.

Steps, on two onboard hosts and one gateway host.
1. The second onboard host is stopped. release-cargo and cut-fuel-valve take effect.
2. The fleet is stopped, and gets a third onboard host. keygen requires no move.
3. All hosts start, the first onboard host 8 s after the others.
With --lost-disk all start together, and the first has an empty disk. With --control the fleet file is unchanged.
Promises: PHY-1 and OPS-9.
The cause and the fix are in journal/bug-331-ground-replica-is-skipped.md.
"""

import shutil
import sys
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
    onboard_hosts, [gateway] = list_addresses(1, 3), list_addresses(101, 1)
    with ReconfigurableDeployment(binary) as fleet:
        fleet.write_fleet_file(1, onboard_hosts[:2], [[gateway]])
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
        fleet.write_fleet_file(1, onboard_hosts[: 2 if IS_CONTROL else 3], [[gateway]])
        fleet.run_keygen()
        late_host = onboard_hosts[0]
        if has_lost_disk := "--lost-disk" in sys.argv:
            shutil.rmtree(fleet.root / late_host)
        fleet.start_hosts(*(host for host in fleet.hosts if host != late_host))
        time.sleep(0 if has_lost_disk else 8)
        fleet.start_hosts(late_host)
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
