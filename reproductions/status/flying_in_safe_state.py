"""The status shows `flying` with alert `none` while the surface holds the safe output.

Steps: six onboard machines, three lanes, three replicas, and a separate airframe host with external physics. Drop
the packets between the airframe's host and the machines of two lanes. Every other link works. Read the status for 8
s.
With --control the machines of two channels are cut off instead, which also causes the safe state.

Promise (API-9, gateway.md "Alerts and metrics"): `alert` is `critical` in the safe state, and `none` only while flying.

The cause and the fix are in journal/bug-079-silent-surface-shown-flying.md.
"""

import sys
import time

from deployment import require_setup
from fault_injection import enter_private_namespaces
from routed_fleet import RoutedFleet

from fleet import run_main


def test_status_in_safe_state(binary: str) -> str | None:
    enter_private_namespaces()
    with RoutedFleet(binary) as fleet:
        fleet.start_hosts()
        fleet.wait_until_healthy()
        if "--control" in sys.argv:
            hosts = [fleet.find_processes(name)[0][0] for name in ("channel:0", "channel:1")]
            peers = fleet.onboard_hosts
        else:
            hosts, peers = [host for host, _ in fleet.find_processes("actuator:surfaces")][:2], fleet.airframe_hosts
        start_time, statuses = time.time(), []
        with fleet.drop_packets(hosts, peers):
            time.sleep(4)
            for index in range(20):
                statuses.append(fleet.get_json(fleet.gateway_hosts[index % 3], "/v1/aircraft/0"))
                time.sleep(0.2)
            changes = [entry for entry in fleet.list_effects() if entry["kind"] == "controls"]
        require_setup(changes[-1]["is_centered"], "the physics did not get the safe output")
        require_setup(
            changes[-1]["time"] < start_time + 1,
            f"the safe output began {changes[-1]['time'] - start_time:.1f} s after the cut",
        )
        wrong = [status for status in statuses if status["mode"] == "flying" or status["alert"] != "critical"]
        if wrong:
            status = wrong[-1]
            return (
                f"the physics got the safe output for 8 s, but {len(wrong)} of {len(statuses)} statuses of the last "
                "4 s show mode "
                f"{status['mode']!r}, alert {status['alert']!r}, missed_frame_count {status['missed_frame_count']} "
                f"and output {status['output']}"
            )
    return None


run_main(test_status_in_safe_state)
