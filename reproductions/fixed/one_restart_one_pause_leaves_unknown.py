"""A setpoint stays `unknown` permanently if one lane pauses while one other lane restarts with its disk.

Steps: Pause one lane for 0.4 s, kill a second lane, and submit set-heading 0.05 s later. Repeat up to 8 times.
Got: The command is still `unknown` 8 s later, with every process healthy.
Expected: A definite outcome. docs/fault-model.md allows `unknown` only if two of three lanes restart together.
"""

import os
import signal
import threading
import time

from deployment import Deployment, get_json, submit_command

from fleet import run_main


def reproduce_fault(binary: str) -> str | None:
    with Deployment(binary, onboard_count=6, has_external_physics=True) as fleet:
        fleet.start_hosts()
        fleet.wait_for_flight()
        gateway, lane_hosts = fleet.gateway_hosts[0], fleet.onboard_hosts[3:]
        for attempt in range(8):
            paused_pid = fleet.get_pid(lane_hosts[attempt % 3], "actuator:surfaces")
            os.kill(paused_pid, signal.SIGSTOP)
            os.kill(fleet.get_pid(lane_hosts[(attempt + 1) % 3], "actuator:surfaces"), signal.SIGKILL)
            resume_timer = threading.Timer(0.4, os.kill, (paused_pid, signal.SIGCONT))
            resume_timer.start()
            time.sleep(0.05)
            reply = submit_command(gateway, f"turn-{attempt}", wait_ms=30000, value=95, ttl_ms=3000)
            resume_timer.join()
            if reply["state"] == "unknown":
                time.sleep(8)
                fleet.wait_for_flight()
                reply = get_json(gateway, f"/v1/commands/turn-{attempt}")
                if reply["state"] == "unknown":
                    return (
                        f"attempt {attempt}: the command is still unknown after 8 s, with no alert "
                        f"({reply['reason']}); "
                        f"aileron is {fleet.physics.get_latest()['controls']['aileron']:.2f} (0.54 if the command "
                        "executed)"
                    )
            submit_command(gateway, f"reset-{attempt}", wait_ms=30000, value=90)
            time.sleep(1.5)
            fleet.wait_for_flight()
    return None


if __name__ == "__main__":
    run_main(reproduce_fault)
