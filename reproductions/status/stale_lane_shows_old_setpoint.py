"""One lane without reports from the surface makes the status show setpoints that were replaced long ago.

Steps, on six onboard hosts (three lanes), one airframe host and one gateway host:
1. Datagrams from the airframe host to host 6 (lane 2) are dropped. Two lanes go on moving the surface.
2. set-heading 200 executes. From 3 s later, the aircraft's status is read every 0.1 s for 8 s.
With --control there is no cut.

Promises: FLT-2 and API-9 (one faulty lane changes nothing but the alert), and API-2 (`executed` follows the execution).

The cause and the fix are in journal/bug-080-stale-lane-report.md.
"""

import time

from airframe_testbed import IS_CONTROL, Testbed, drop_datagrams, enter_testbed_namespaces
from deployment import require_executed, submit_command

from fleet import run_main


def test_status_is_current(binary: str) -> str | None:
    enter_testbed_namespaces()
    with Testbed(binary, has_external_physics=False) as fleet:
        fleet.start_hosts()
        fleet.wait_for_flight()
        time.sleep(1)
        if not IS_CONTROL:
            drop_datagrams(fleet.airframe_hosts, fleet.onboard_hosts[5:])
        require_executed(submit_command(fleet.gateway, "turn", value=200))
        time.sleep(3)
        statuses = []
        for _ in range(80):
            time.sleep(0.1)
            statuses.append(fleet.get_status())
        stale = [status for status in statuses if status["setpoints"]["heading_deg"] != 200]
        if stale:
            return (
                f"3 to 11 s after heading 200 executed, {len(stale)} of {len(statuses)} statuses showed heading "
                f"{stale[-1]['setpoints']['heading_deg']}, with alert {stale[-1]['alert']!r} and data_age_ms "
                f"{stale[-1]['data_age_ms']}"
            )
        return None


run_main(test_status_is_current)
