"""A lane that only the gateway hears adds frames that the surface took to the missed count, and a false safe state.

Steps: for 6 s, partition the gateway's hosts and lane 2's host from all others. The other two lanes fly on. Heal, read
the count, kill the leader, and read it again. Control: the partition has lane 2's host alone on its side.
Promise: API-9; gateway.md, "The aircraft counts its missed frames"; events.md, "The surface misses only those that a
majority of lanes does".
"""

import sys
import time

from fault_injection import enter_private_namespaces
from routed_fleet import RoutedFleet

from fleet import run_main

IS_CONTROL = "--control" in sys.argv


def read_leader(fleet: RoutedFleet) -> str:
    texts = {host: fleet.get_json(host, "/metrics")["text"] for host in fleet.gateway_hosts}
    return next(host for host, text in texts.items() if "\ngerrow_replica_is_leader 1" in text)


def test_isolated_lane_inflates_missed_count(binary: str) -> str | None:
    enter_private_namespaces()
    with RoutedFleet(binary) as fleet:
        fleet.start_hosts()
        fleet.wait_until_healthy()
        time.sleep(4)
        start_s, leader = time.time(), read_leader(fleet)
        follower = next(host for host in fleet.gateway_hosts if host != leader)

        def get_missed_count() -> int:
            return fleet.get_json(follower, "/v1/aircraft/0")["missed_frame_count"]

        counts = [get_missed_count()]
        partition = [fleet.onboard_hosts[5]] + ([] if IS_CONTROL else fleet.gateway_hosts)
        with fleet.drop_packets(partition, [host for host in fleet.hosts if host not in partition]):
            time.sleep(6)
        time.sleep(5)
        counts.append(get_missed_count())
        fleet.stop_hosts(leader)
        time.sleep(4)
        counts.append(get_missed_count())
        events = fleet.list_pages(follower, f"/v1/history/events?since_ms={int(start_s * 1000)}", "events")
        causes = [event["cause"] for event in events if event["kind"] in ("frames_missed", "safe_state_entered")]
        fleet.stop_hosts(*set(fleet.gateway_hosts) - {leader})
        fleet.start_hosts(*fleet.gateway_hosts)
        fleet.wait_until_healthy()
        counts.append(get_missed_count())
        if any(entry.get("is_centered") and entry["time"] > start_s for entry in fleet.list_effects()):
            raise RuntimeError("the physics got the safe output")
        summary = f"missed_frame_count at the start, after the partition, a failover and a restart: {counts}; {causes}"
        print(summary)
        has_safe_state = any(event["kind"] == "safe_state_entered" for event in events)
        return summary if counts[1] - counts[0] > 100 or counts != sorted(counts) or has_safe_state else None


run_main(test_isolated_lane_inflates_missed_count)
