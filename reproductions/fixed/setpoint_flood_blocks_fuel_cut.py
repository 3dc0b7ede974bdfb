"""One client that posts setpoints in a loop fills the aircraft's 256 command slots, which blocks another client's
fuel cut.

Steps: Post set-heading every 2 ms until a request gets 429, and continue. Post cut-fuel-valve to another replica,
with a retry every 50 ms for up to 10 s. Got: The cut is rejected with 429, or is queued behind the setpoints for
over 2 s. Expected: The cut executes within 2 s.
"""

import threading
import time

from deployment import Deployment, post_command, repeat_in_background, require_setup

from fleet import Json, run_main, wait_until


def reproduce_fault(binary: str) -> str | None:
    with Deployment(binary) as fleet:
        fleet.start_hosts()
        fleet.wait_for_flight()
        time.sleep(1)
        queue_full_event = threading.Event()

        def post_setpoint(index: int) -> None:
            if (
                post_command(fleet.gateway_hosts[0], f"h{index}", wait_ms=0, value=index % 360, is_new_id=True)[0]
                == 429
            ):
                queue_full_event.set()

        def post_fuel_cut() -> Json | None:
            status, reply = post_command(fleet.gateway_hosts[1], "cut", "cut-fuel-valve", wait_ms=15000)
            return reply if status == 200 else None

        with repeat_in_background(post_setpoint, 0.002):
            require_setup(queue_full_event.wait(60), "no set-heading request got HTTP status 429 within 60 s")
            start_s = time.monotonic()
            reply = wait_until(post_fuel_cut, 10, 0.05)
            delay_s = time.monotonic() - start_s
    if not reply or reply["state"] != "executed" or delay_s > 2:
        return (
            f"with retries, the fuel cut is {reply['state'] if reply else 'still rejected'} after {delay_s:.1f} "
            "s, expected executed within 2 s"
        )
    return None


if __name__ == "__main__":
    run_main(reproduce_fault)
