"""While one process crash-loops, every event of its aircraft is stored up to 15 s late, including a safe state.

Steps: Every 50 ms, kill sensor:0 if it is running. After 4 s, pause two channels for 0.4 s. Poll for the
safe_state_entered event. Before the fix: The event is stored after about 15 s. Expected: At most 5 s. docs/events.md
states about 2 s.

The cause and the fix are in journal/bug-086-events-dropped-and-delayed.md.
"""

import os
import signal
import time

from deployment import Deployment, list_events, repeat_in_background

from fleet import run_main, wait_until


def reproduce_fault(binary: str) -> str | None:
    with Deployment(binary) as fleet:
        fleet.start_hosts()
        fleet.wait_for_flight()
        time.sleep(3)
        [host] = fleet.onboard_hosts

        def kill_sensor(_: int) -> None:
            if pid := fleet.find_pid(host, "sensor:0"):
                os.kill(pid, signal.SIGKILL)

        with repeat_in_background(kill_sensor, 0.05):
            time.sleep(4)
            pids = [fleet.get_pid(host, f"channel:{index}") for index in (0, 1)]
            start_s = time.monotonic()
            for signal_number in (signal.SIGSTOP, signal.SIGCONT):
                for pid in pids:
                    os.kill(pid, signal_number)
                time.sleep(0.4)
            events = wait_until(lambda: list_events(fleet.gateway_hosts[0], "kind=safe_state_entered"), 30, 0.1)
            delay_s = time.monotonic() - start_s
    if delay_s > 5:
        return (
            f"safe_state_entered was {'stored' if events else 'still missing'} after {delay_s:.1f} s, expected "
            "at most 5 s"
        )
    return None


if __name__ == "__main__":
    run_main(reproduce_fault)
