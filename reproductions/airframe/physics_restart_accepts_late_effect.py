"""After a quick restart of the external physics, a release takes effect seconds after its expiry.

Steps, on one onboard host with external physics whose `clock_s` counts from the start of the server (like Rust's
Instant::elapsed, Go's time.Since or Node's performance.now):
1. The aircraft flies for 10 s. The server restarts in 0.3 s, so its clock begins at 0 again.
2. 2 s later, release-cargo is submitted with ttl_ms = 500. The first request with the effect is delayed by 3 s.
With --control the server is not restarted.

Promises PHY-2 (with `clock_s`, late datagrams change nothing), API-4 (never after ttl_ms) and B3 (within 5 frames).

The cause and the fix are in journal/bug-006-physics-restart-late-effect.md.
"""

import time

from airframe_testbed import IS_CONTROL, Testbed, enter_testbed_namespaces, read_boottime_s
from deployment import require_setup, submit_command

from fleet import run_main

TTL_MS = 500


def test_late_effect_fails(binary: str) -> str | None:
    enter_testbed_namespaces()
    with Testbed(binary, onboard_count=1, has_airframe_host=False) as fleet:
        physics = fleet.physics
        physics.clock_origin_s = read_boottime_s()
        fleet.start_hosts()
        fleet.wait_for_flight()
        time.sleep(10)

        def restart_server(request: dict) -> None:
            time.sleep(0.3)
            physics.clock_origin_s, physics.models, physics.before_request = read_boottime_s(), {}, lambda request: None

        if not IS_CONTROL:
            physics.before_request = restart_server
        time.sleep(2)

        def delay_effect(request: dict) -> None:
            if "effect_deadline_s" in request:
                time.sleep(3)
                physics.before_request = lambda request: None

        physics.before_request = delay_effect
        submitted_s = read_boottime_s()
        submit_command(fleet.gateway, "release", "release-cargo", wait_ms=0, ttl_ms=TTL_MS)
        time.sleep(6)
        require_setup(
            any("effect_deadline_s" in request for request in physics.requests), "no request carried the effect"
        )
        reply = submit_command(fleet.gateway, "release", "release-cargo", ttl_ms=TTL_MS)
        delays_s = [effect["time_s"] - submitted_s for effect in physics.effects if effect["kind"] == "release"]
        if delays_s and delays_s[0] > 1:
            return (
                f"the cargo was released {delays_s[0]:.2f} s after a submission with ttl_ms = {TTL_MS}; the command is "
                f"{reply.get('state')!r} in frame {reply.get('executed_frame')}, bound to {reply.get('bound_frame')}"
            )
        print(f"the command is {reply.get('state')!r}")
        return None


run_main(test_late_effect_fails)
