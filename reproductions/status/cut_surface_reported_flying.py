"""The surface holds the safe output for as long as a cut lasts, and the gateway reports a healthy flight.

Steps, on six onboard hosts (three lanes), one airframe host, one gateway host and external physics:
1. Datagrams between the airframe host and the three lanes' hosts are dropped for 12 s.
2. From 5 s on, the requests at the physics and the aircraft's status are sampled.
With --control there is no cut.

Promises API-9 (the alert is `critical` in the safe state, and `none` only while flying) and B4 (a frame without an
output is marked missed).

The cause and the fix are in journal/bug-079-silent-surface-shown-flying.md.
"""

import time

from airframe_testbed import IS_CONTROL, Testbed, drop_datagrams, enter_testbed_namespaces, read_boottime_s

from fleet import run_main

SAFE_CONTROLS = dict(elevator=0.0, aileron=0.0, rudder=0.0, throttle=0.35)


def test_safe_state_is_reported(binary: str) -> str | None:
    enter_testbed_namespaces()
    with Testbed(binary) as fleet:
        fleet.start_hosts()
        fleet.wait_for_flight()
        time.sleep(2)
        missed_before = fleet.get_status()["missed_frame_count"]
        if not IS_CONTROL:
            drop_datagrams(fleet.airframe_hosts, fleet.onboard_hosts[3:])
            drop_datagrams(fleet.onboard_hosts[3:], fleet.airframe_hosts)
        time.sleep(5)
        start_s, statuses = read_boottime_s(), []
        for _ in range(14):
            time.sleep(0.5)
            statuses.append(fleet.get_status())
        requests = [request for request in list(fleet.physics.requests) if request["time_s"] > start_s]
        safe_count = sum(request["controls"] == SAFE_CONTROLS for request in requests)
        healthy_count = sum(status["mode"] == "flying" and status["alert"] == "none" for status in statuses)
        summary = (
            f"{safe_count} of {len(requests)} requests at the physics had the safe output; {healthy_count} of "
            f"{len(statuses)} "
            f"statuses had mode 'flying' and alert 'none'; missed_frame_count rose by "
            f"{statuses[-1]['missed_frame_count'] - missed_before}"
        )
        print(summary)
        return summary if requests and safe_count == len(requests) and healthy_count else None


run_main(test_safe_state_is_reported)
