"""A command whose actuator gets no CPU time executes more than 5 frames after its first binding.

Steps: stop `actuator:cargo` for 0.3 s, which is what a saturated core does to it, and submit `release-cargo` meanwhile.
With --control it is not stopped.

Promise: B3, "It then executes within 5 frames", counted from the first binding. From the acknowledged binding it holds.

Cause: the channels bind a command again in each frame until it has executed. journal/bug-106-late-on-saturated-cores.md
has the argument that no fix exists.
"""

import os
import signal
import sys
import threading

from deployment import Deployment, require_executed, submit_command

from fleet import run_main

WINDOW_FRAMES = 5


def test_first_binding(binary: str) -> str | None:
    with Deployment(binary) as fleet:
        fleet.start_hosts()
        fleet.wait_for_steady_state()
        pid = fleet.get_pid(fleet.onboard_hosts[0], "actuator:cargo")
        if "--control" not in sys.argv:
            os.kill(pid, signal.SIGSTOP)
        resumption = threading.Timer(0.3, os.kill, (pid, signal.SIGCONT))
        resumption.start()
        command = require_executed(submit_command(fleet.gateway_hosts[0], "drop", "release-cargo"))
        resumption.join()
    frame_count = command["executed_frame"] - command["first_bound_frame"]
    print(f"executed {command['executed_frame'] - command['bound_frame']} frames after its acknowledged binding")
    return f"executed {frame_count} frames after its first binding" if frame_count > WINDOW_FRAMES else None


run_main(test_first_binding)
