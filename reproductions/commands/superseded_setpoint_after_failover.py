"""Checks that a delayed older setpoint is refused after a change of the leader.

Steps (three replicas): heading 200 executes. The airframe's host restarts on an empty disk, and the gateway restores
the heading. The leader is killed. A request for heading 100 then arrives whose `issued_at_ms` is 1 s earlier than
that of heading 200, with `ttl_ms` 120000, as a client's retry does. With `--control` the leader is not killed.

With `--cancelled`, the later setpoint is accepted and cancelled while both controllers are paused, and no disk is lost.

Promise: API-6, "A setpoint is refused if one of the same action with a later issued_at_ms was accepted."

The steps name the failure that the script detects. Its cause and its fix are in
journal/bug-024-issue-time-forgotten.md.
"""

import signal
import sys
import time

from deployment import (
    Deployment,
    get_json,
    require_executed,
    require_setup,
    retry_request,
    send_request,
    submit_command,
)
from ground_core_support import (
    IS_CONTROL,
    enter_isolated_environment,
    erase_directory,
    get_setpoints,
    read_unix_time_ms,
    restart_gateway,
    signal_processes,
    wait_for_final_state,
)

from fleet import run_main, wait_until


def test_order_of_issue(binary: str) -> str | None:
    enter_isolated_environment()
    with Deployment(binary, has_external_physics=True) as fleet:
        fleet.start_hosts()
        fleet.wait_for_steady_state()
        leader, (follower, _) = fleet.get_replica_roles()
        later_ms = read_unix_time_ms()
        if "--cancelled" in sys.argv:
            signal_processes(fleet, signal.SIGSTOP, "controller:0", "controller:1")
            submit_command(follower, "later", wait_ms=0, value=200, issued_at_ms=later_ms)
            send_request(follower, "DELETE", "/v1/commands/later")
            time.sleep(2)
            signal_processes(fleet, signal.SIGCONT, "controller:0", "controller:1")
            require_setup(
                wait_for_final_state(follower, "later")["state"] in ("refused", "lost"), "the cancellation failed"
            )
        else:
            require_executed(submit_command(follower, "later", value=200, issued_at_ms=later_ms))
            aircraft_hosts = fleet.onboard_hosts + fleet.airframe_hosts
            fleet.stop_hosts(*aircraft_hosts, signal_number=signal.SIGTERM)
            for host in aircraft_hosts:
                for directory in (fleet.root / host / "data").glob("aircraft-0/airframe*"):
                    erase_directory(directory)
            fleet.start_hosts(*aircraft_hosts)

            def is_restored() -> bool:
                commands = get_json(follower, "/v1/commands").get("commands", [])
                return any(command["restores"] == "later" and command["state"] == "executed" for command in commands)

            require_setup(wait_until(is_restored, 30, 0.1), "the heading was not restored within 30 s")
        if not IS_CONTROL:
            restart_gateway(fleet, leader)
        time.sleep(3)
        expected_deg = get_setpoints(follower)["heading_deg"]
        body = {
            "id": "earlier",
            "action": "set-heading",
            "value": 100,
            "issued_at_ms": later_ms - 1000,
            "ttl_ms": 120000,
        }
        earlier = retry_request(follower, "POST", "/v1/aircraft/0/commands?wait_ms=10000", body)
        time.sleep(1)
        heading_deg = get_setpoints(follower)["heading_deg"]
        if earlier.get("state") != "refused" or heading_deg != expected_deg:
            return (
                f"the setpoint with the earlier issued_at_ms has state {earlier.get('state')!r}, expected 'refused'; "
                f"heading_deg is {heading_deg}, expected {expected_deg}"
            )
    return None


run_main(test_order_of_issue)
