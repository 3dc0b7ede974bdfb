"""A replica that resumes after a pause serves stale setpoints with a data_age_ms under 1,000.

Steps: Pause one replica. Execute set-altitude through another. After 3 s, request the aircraft's status from the
paused replica and resume it. Repeat up to 6 times. Got: The setpoints from before the pause, with data_age_ms under
1,000. Expected: The new setpoint, or a data_age_ms that includes the pause. docs/gateway.md: "A follower's telemetry
can be 0.4 s older than the leader's."
"""

import os
import signal
import threading
import time

from deployment import Deployment, get_aircraft_status, require_executed, submit_command

from fleet import run_main


def reproduce_fault(binary: str) -> str | None:
    with Deployment(binary, onboard_count=6, has_external_physics=True) as fleet:
        fleet.start_hosts()
        fleet.wait_for_flight()
        for attempt in range(6):
            paused_host, active_host = fleet.gateway_hosts[attempt % 3], fleet.gateway_hosts[(attempt + 1) % 3]
            altitude_m = 4100 + attempt
            pid = fleet.get_pid(paused_host, "gateway")
            os.kill(pid, signal.SIGSTOP)
            require_executed(
                submit_command(active_host, f"new-{attempt}", "set-altitude", wait_ms=30000, value=altitude_m)
            )
            time.sleep(3)
            threading.Timer(0.05, os.kill, (pid, signal.SIGCONT)).start()
            status = get_aircraft_status(paused_host)
            if (
                status.get("setpoints")
                and status["setpoints"]["altitude_m"] != altitude_m
                and status["data_age_ms"] < 1000
            ):
                return (
                    f"attempt {attempt}: set-altitude {altitude_m} executed 3 s earlier; got {status['setpoints']}, "
                    f"mode {status['mode']}, data_age_ms {status['data_age_ms']}"
                )
            time.sleep(1.5)
    return None


if __name__ == "__main__":
    run_main(reproduce_fault)
