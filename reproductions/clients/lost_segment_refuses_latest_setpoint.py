"""One lost TCP segment makes `gerrow uplink` date a setpoint before its predecessor, so the latest one is `refused`.

Steps: the link from the gateway to the client loses 1% of its packets. Run `gerrow uplink 0 set-heading VALUE` up to
1,000 times, each after the previous one has exited. With --control no packet is lost.

Promises: B2 and B3 (no refusal at 1% loss; uplink order); API-6 is meant to refuse only the older setpoint.

Cause: `fetch_gateway_time_ms` in client/mod.rs subtracts the whole duration of `GET /v1/gateway`, including the 200 ms
retransmission of its reply. The previous setpoint was issued only about 50 ms earlier.
"""

import json
import subprocess

from deployment import get_aircraft_status, require_setup
from operator_clients import IS_CONTROL, isolate_process, start_fleet

from fleet import HTTP_PORT, run_main

COMMAND_COUNT = 1000


def test_sequential_setpoints(binary: str) -> str | None:
    isolate_process()
    with start_fleet(binary, gateway_count=1) as fleet:
        host = fleet.gateway_hosts[0]
        if not IS_CONTROL:
            rule = f"tcp sport {HTTP_PORT} numgen random mod 100 < 1 drop"
            table = f"table ip link {{ chain input {{ type filter hook input priority 0; {rule}; }}; }}"
            subprocess.run(["nft", "-f", "-"], input=table, text=True, check=True)
        for index in range(COMMAND_COUNT):
            heading_deg = 80 + index % 20
            result = fleet.run_gerrow(
                "uplink", "0", "set-heading", str(heading_deg), "--json", "--gateway", f"http://{host}:{HTTP_PORT}"
            )
            require_setup(result.returncode in (0, 1), f"uplink exited with {result.returncode}: {result.stderr}")
            command = json.loads(result.stdout)
            if result.returncode == 1:
                print(command, get_aircraft_status(host)["mode"])
                require_setup("later" in command["reason"], f"unexpected reason {command['reason']!r}")
                return f"setpoint {index}, the latest, is {command['state']}: {command['reason']}"
        return None


run_main(test_sequential_setpoints)
