"""An orderly restart after write errors of the airframe's disk reopens a cut fuel valve.

Steps, with one onboard host, a gateway host, and external physics without `applied_effects`:
1. The airframe's data directory becomes read-only, as after a disk error.
2. A fuel cut takes effect at the physics. Its outcome waits for the disk.
3. The onboard host stops with SIGTERM, the disk is repaired, and the host starts. /dev/shm is kept, and has the effect.
With --control the disk is repaired 2 s before the stop.

Promises PHY-1 and B2. Unlike known issue 293, no host loses power or a disk.
"""

import subprocess
import time

from deployment import get_json, require_setup
from operations_support import list_effect_levels
from operator_procedures import (
    IS_CONTROL,
    ReconfigurableDeployment,
    execute_action,
    list_addresses,
    post_action,
    run_isolated,
)

[ONBOARD_HOST], [GATEWAY_HOST] = list_addresses(1, 1), list_addresses(101, 1)


def test_fuel_cut(binary: str) -> str | None:
    with ReconfigurableDeployment(binary) as fleet:
        fleet.write_fleet_file(1, [ONBOARD_HOST], [[GATEWAY_HOST]])
        fleet.run_keygen()
        fleet.start_hosts()
        fleet.wait_for_flight()
        execute_action(GATEWAY_HOST, 0, "turn", "set-heading", value=45)
        time.sleep(3)
        data_directory = fleet.root / ONBOARD_HOST / "data/aircraft-0/airframe"
        subprocess.run(["mount", "-o", "bind,ro", data_directory, data_directory], check=True)
        post_action(GATEWAY_HOST, 0, "cut", "cut-fuel-valve", 3000)
        require_setup(fleet.physics.get_latest()["is_fuel_cut"], "the fuel cut did not reach the physics")
        if not IS_CONTROL:
            fleet.terminate_hosts(ONBOARD_HOST)
        subprocess.run(["umount", "--lazy", data_directory], check=True)
        if IS_CONTROL:
            time.sleep(2)
            fleet.terminate_hosts(ONBOARD_HOST)
        fleet.start_hosts(ONBOARD_HOST)
        fleet.wait_for_flight()
        time.sleep(8)
        if not fleet.physics.get_latest()["is_fuel_cut"]:
            state = get_json(GATEWAY_HOST, "/v1/commands/cut").get("state")
            return f"the physics got (release_count, is_fuel_cut) = {list_effect_levels(fleet.physics)}; state {state}"
    return None


run_isolated(test_fuel_cut)
