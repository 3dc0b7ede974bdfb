"""Checks that a gateway without its journal checks a setpoint against the setpoints that are flown.

Steps (one onboard host, one gateway): airspeed 106 executes, which allows 3,200 m. The ground link fails for 2 s,
during which the gateway restarts on an empty disk, and `gerrow uplink 0 set-altitude 10000` is run. Expected:
`refused`, since that altitude needs 140 m/s; a single gateway shows that as `unknown` until the link returns. With
`--control` the gateway keeps its disk.

Promise: LIM-1, "A conflict with the other setpoint is refused."

The steps name the failure that the script detects. Its cause and its fix are in
journal/bug-138-envelope-unchecked-after-journal-loss.md.
"""

import subprocess
import time

from deployment import Deployment, get_json, require_executed, require_setup, submit_command
from ground_core_support import (
    IS_CONTROL,
    drop_matching_packets,
    enter_isolated_environment,
    erase_directory,
    get_setpoints,
    restart_gateway,
)

from fleet import HTTP_PORT, run_main, wait_until


def test_altitude_conflict(binary: str) -> str | None:
    enter_isolated_environment()
    with Deployment(binary, gateway_count=1) as fleet:
        fleet.start_hosts()
        fleet.wait_for_steady_state()
        gateway = fleet.gateway_hosts[0]
        require_executed(submit_command(gateway, "slow", "set-airspeed", value=106))
        time.sleep(2)
        with drop_matching_packets(f"ip daddr {gateway} ip protocol udp", f"ip saddr {gateway} ip protocol udp"):
            restart_gateway(fleet, gateway, lambda: IS_CONTROL or erase_directory(fleet.get_gateway_directory(gateway)))
            require_setup(
                wait_until(lambda: "time_unix_ms" in get_json(gateway, "/v1/gateway"), 5),
                "the gateway did not restart within 5 s",
            )
            client = subprocess.Popen(
                [binary, "uplink", "0", "set-altitude", "10000", "--gateway", f"http://{gateway}:{HTTP_PORT}"],
                stdin=subprocess.DEVNULL,
                stdout=subprocess.PIPE,
                stderr=subprocess.STDOUT,
                text=True,
            )
            time.sleep(2)
        print(client.communicate(timeout=30)[0].strip())
        time.sleep(1)
        setpoints = get_setpoints(gateway)
        if client.returncode == 0 or setpoints["altitude_m"] != 3000:
            return f"uplink exited with {client.returncode}; the setpoints are {setpoints}, expected altitude_m 3000"
    return None


run_main(test_altitude_conflict)
