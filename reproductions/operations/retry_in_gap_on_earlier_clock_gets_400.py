"""On an empty journal and an earlier wall clock, the retry of an executed release gets 400 until it is fetched.

Steps: a release with `issued_at_ms` executes. The gateway loses its journal, and starts on a wall clock that is 60 s
behind while the ground link is down. The client repeats the request.
--control: the clock offset is 0, and the retry gets 503.

Promises: API-1 and DUR-3 (during a gap, an absent ID gets 503). A 400 means that the command was not accepted.
"""

import shutil
import time

from airframe_testbed import IS_CONTROL, Testbed, drop_datagrams, enter_testbed_namespaces
from deployment import post_command, require_executed, submit_command
from wall_clock import start_gateway_with_offset

from fleet import run_main


def test_retry(binary: str) -> str | None:
    enter_testbed_namespaces()
    with Testbed(binary, onboard_count=1, has_airframe_host=False) as fleet:
        fleet.start_hosts()
        fleet.wait_for_flight()
        issued_at_ms = int(time.time() * 1000)
        require_executed(submit_command(fleet.gateway, "drop", "release-cargo", issued_at_ms=issued_at_ms))
        fleet.stop_hosts(fleet.gateway)
        shutil.rmtree(fleet.get_gateway_directory(fleet.gateway))
        drop_datagrams([fleet.gateway], fleet.onboard_hosts)
        start_gateway_with_offset(fleet, fleet.gateway, 0 if IS_CONTROL else -60)
        time.sleep(2)
        status, reply = post_command(fleet.gateway, "drop", "release-cargo", issued_at_ms=issued_at_ms)
        summary = f"release_count is {fleet.physics.count_effects('release')}, and the retry got {status} {reply}"
        print(summary)
        return summary if status == 400 else None


run_main(test_retry)
