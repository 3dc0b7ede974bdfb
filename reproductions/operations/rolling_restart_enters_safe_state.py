"""The documented rolling restart puts an aircraft in its safe state, because `gerrow status` shows stopped processes
as healthy.

Steps: five onboard hosts, three replicas and an airframe host. For each onboard host in turn: wait until `gerrow
status` shows every process and replica healthy, stop the host with SIGTERM, and start it again, as `systemctl
restart gerrow` does. Then read the stored events. `--control` sleeps for 4 s before it asks for the status.

Promises: OPS-9, hosts can be restarted one at a time (docs/deployment.md, Rolling restart); FLT-2, one machine costs
no frame.

The cause and the fix are in journal/bug-048-rolling-restart.md.
"""

import json
import time

from deployment import get_aircraft_status, list_events, require_setup
from operator_procedures import IS_CONTROL, ReconfigurableDeployment, list_addresses, run_isolated

from fleet import HTTP_PORT, wait_until


def test_rolling_restart(binary: str) -> str | None:
    with ReconfigurableDeployment(binary) as fleet:
        fleet.write_fleet_file(1, list_addresses(1, 5), [list_addresses(11, 3)], airframe_hosts=list_addresses(21, 1))
        fleet.run_keygen()
        fleet.start_hosts()
        fleet.wait_for_steady_state()
        gateway_host = fleet.gateway_hosts[0]

        def is_status_healthy() -> bool:
            status = json.loads(
                fleet.require_success("status", "--json", "--gateway", f"http://{gateway_host}:{HTTP_PORT}")
            )
            return all(
                entry["health"] == "healthy" for entry in status["aircraft"][0]["processes"] + status["replica_states"]
            )

        first_missed_count, start_time_us = get_aircraft_status(gateway_host)["missed_frame_count"], time.time() * 1e6
        for host in fleet.onboard_hosts:
            time.sleep(4 if IS_CONTROL else 0)
            require_setup(
                wait_until(is_status_healthy, 20, 0.2), "gerrow status did not show every process healthy within 20 s"
            )
            print(f"{time.time() - start_time_us / 1e6:.2f} s: every process and replica is healthy; restarting {host}")
            fleet.terminate_hosts(host)
            fleet.start_hosts(host)
        time.sleep(6)
        missed_count = get_aircraft_status(gateway_host)["missed_frame_count"] - first_missed_count
        events = [
            event
            for event in list_events(gateway_host)
            if event["time_unix_us"] > start_time_us and "safe" in event["kind"]
        ]
        print(f"{missed_count} frames were missed; events: {[(event['kind'], event['cause']) for event in events]}")
        return f"the aircraft entered its safe state and missed {missed_count} frames" if events else None


run_isolated(test_rolling_restart)
