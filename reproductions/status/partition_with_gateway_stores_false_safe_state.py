"""A partition of the gateway and one lane's host from all others stores `safe_state_entered`; the aircraft flies on.

Steps (six onboard hosts, one gateway): each lane's host is partitioned in turn for 4 s, together with the gateway.
--control: the gateway stays connected to the majority.

Promise: docs/events.md (`safe_state_entered`).
"""

import sys
import time

from deployment import require_setup
from fault_injection import enter_private_namespaces
from routed_fleet import RoutedFleet

from fleet import run_main


def test_safe_state_events(binary: str) -> str | None:
    enter_private_namespaces()
    with RoutedFleet(binary, gateway_count=1) as fleet:
        fleet.start_hosts()
        fleet.wait_until_healthy()
        gateway = fleet.gateway_hosts[0]
        fleet.post_command(gateway, "turn", "set-heading", value=120)
        time.sleep(2)
        start_time = time.time()
        for host in [host for host in fleet.hosts if any("surfaces" in name for _, name in fleet.list_children(host))]:
            minority = [host] if "--control" in sys.argv else [host, gateway]
            print(f"{time.time() - start_time:.1f} s:", [name for _, name in fleet.list_children(host)])
            with fleet.drop_packets(minority, [other for other in fleet.hosts if other not in minority]):
                time.sleep(4)
            time.sleep(3)
        controls = [entry for entry in fleet.list_effects() if entry["kind"] == "controls"][-1]
        require_setup(not controls["is_centered"] and controls["time"] < start_time, "the physics got the safe output")
        events = fleet.get_json(gateway, "/v1/history/events?kind=safe_state_entered")["events"]
        entries = [(round(event["time_unix_us"] / 1e6 - start_time, 1), event["cause"]) for event in events]
        return f"safe_state_entered without a safe output at the physics: {entries}" if entries else None


run_main(test_safe_state_events)
